# Two checks exempted more than their cause required

An independent reader compared the checks with their history.

## The simulator's delivery bound

**Problem.** After seed 7004902 had failed, no seed with a lasting partition had a delivery bound, for any node or time. That turned off P4's count of attempts and P6's timely objections, also on the forwarding path.

**Fix.** Those seeds have the bound again. Only a node whose route to the current leader is severed is exempt: for good if no follower reaches both, and otherwise for 3 s from the partition or the term, after which its bound is two hops.
The bound of before cannot hold for a node without a path, which is what seed 7004902 had met.

**Result.** That seed passes, and so do all 3,098 seeds below 200,000 that have a lasting partition and no other fault.

**Test.** `partition_exempts_only_the_coordinator_that_it_cuts_off_meanwhile`.

## The refusal `restored`

**Problem.** After a restore, `check-calls.py` accepted that refusal for any request.

**Fix.** The request must have been possibly pending in the backup. A backup is a prefix of the log, so it ends after the first call of each request in it. No client may have seen an outcome before that, or before the backup's start, and no recorded call may return the code.

**Result.** A real restore under load, with 13 such refusals among 3,145 calls, passes. `--self-test` has a new mutation, which the earlier rule missed.
