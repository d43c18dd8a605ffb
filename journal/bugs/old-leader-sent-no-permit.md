# Requests waited for permits from a leader of release 0.4.0

**Found by** an independent check. It came with the [count of attempts](../decisions/counting-attempts.md) and was never released.

**Symptom.** The leadership passed to a gateway of 0.4.0, and the retained requests waited 4.6 s, against 0.1 s with old coordinators.

**Cause.** A coordinator concluded that its leader sends no permits only from a dispatch. An adoption sends none, so the requests waited until their leases ended.

**Fix.** It also concludes that 500 ms after an announcement without `CountsAttempts`, and queues the waiting requests.

**Cost.** Such a request still waits those 500 ms.

**Test.** `shared_request_continues_under_a_leader_that_sends_no_permits_and_no_dispatch`.
