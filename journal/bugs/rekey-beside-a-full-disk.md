# A re-key beside a full disk stopped all commits

**Found by** an independent model's check of recovery.

**Symptom.** One follower of three gateways was below its disk reserve, and the other was re-keyed. It left the voters, and every commit then needed the full disk.

**Cause.** The full disk accepted membership entries, so in an idle cluster it counted as caught up.

**Fix.** It refuses them, and a replica has caught up only if it holds the last one. The old key then stays until its successor runs or the disk has room.
A follower that hangs before it stores that entry does not count either.

**Cost.** A membership change needs a majority with free space.

**Test.** `voter_stays_while_a_full_disk_would_be_needed_without_it` in `crates/replication/tests/operations/membership.rs`.
It replaces the check's script, which stops the old gateway although it has not left the voters. Only one disk can then store a command.
