# A stopping coordinator dropped the invalid shares that it held

**Problem.** An independent reader noted that SIGTERM ends a coordinator as soon as its requests are finished. A test confirmed it: the process ended with an unacknowledged transcript, so a rolling restart could spare a cheater its case.

**Cause.** Only pending requests delayed the exit. Queued checks, deferred transcripts and unacknowledged ones exist only in that process.

**Fix.** They delay it too, within the same limit of a second, and a stopping process defers no transcript.

**Test.** `stopping_process_waits_for_the_acknowledgement_of_an_invalid_share`.

## A lead that was no bug

The same reader found that `OpenCase` looks for a ban under the case's key, which holds a hash of the coordinator's key and never matches. That is the purpose of the hash: a ban must not dismiss, or keep out, a case about another round (P4).
The look-up still decides the commands of release 0.2.0, whose keys are not hashed, so it stays. A banned coordinator's case needs every possible holder's answer, which keeps P6.
