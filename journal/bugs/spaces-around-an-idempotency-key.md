# One idempotency key named two requests

**Found by** an independent model's reading of the Rust client, and then reproduced on a cluster.

**Symptom.** With the key `" v1"`, `Client::submit` and `Client::sign_batch` created two requests, and the first took the key `"v1"`.
A later test by an independent model found that `submit` also rejected a key outside ASCII, which has the same fix.

**Cause.** The single call carries the key in a header, and HTTP strips the white space around a header's value.

**Fix.** The Rust client sends such a key in a batch of one item, as the Python client sends every key. Rejecting or trimming the key
would break callers, since the API allows it. The command line derives its keys, which have no spaces.

**Cost.** A request that an earlier Rust client submitted singly under such a key is found under the trimmed key only.

**Test.** `spaces_around_an_idempotency_key_are_part_of_it_in_every_call` failed before the fix.
