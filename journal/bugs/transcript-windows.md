# Large proofs held back small ones

The journal suspected it, and a test of the state machine confirmed it. A coordinator had one window of 16 MiB for unacknowledged transcripts. Two of the largest filled it, and another group's small report then waited up to 2 s for their timeout.

Each size class now has its own window. Large reports of different groups still take turns in theirs.

Test: `small_proof_does_not_wait_for_unacknowledged_large_ones`.
