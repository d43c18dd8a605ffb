# One wrong clock prolonged a token

**Found by** an independent model's check of the clients.

**Symptom.** A token for 5 s, issued through a gateway whose clock was a day ahead, worked for a day on the others.

**Cause.** Its stored expiry was that gateway's time plus the lifetime.

**Fix.** The lifetime starts at the cluster's time, which is the gateway's own unless a majority of the clocks differs by over a minute.

**Cost.** The gateway with the wrong clock rejects such a token, as it does those that the others issue.

**Test.** `lifetime_starts_at_the_time_of_the_majority`.
