# Idle connections kept restarted members offline

**Found by** an independent model's check of the limits that this journal admitted.

**Symptom.** One client without a key held 6,000 idle connections to a coordinator's link port. Two restarted members stayed offline for as long as it did.

**Cause.** At 2,048 unfinished handshakes the listener stopped accepting, and each held its slot for 15 s. A member's dial timed out in the kernel's backlog.

**Fix.** Link and replication listeners now use the HTTP listener's table, which replaces unauthenticated connections. Its grace period is derived so that
a full backlog drains in a third of the handshake timeout. That is 1.25 s, less than a distant member's handshake, so the table
closes the oldest connection of the host that has the most.

**Failed attempt.** Without a limit on the rate of evictions, one slow handshake kept the grace period expired, and the listener closed connections as fast as
their client reopened them. The test with a paused clock never ended. The table now turns over at most once in each grace period.

**Cost.** If more honest peers than the limit connect at once, some repeat their handshake. A flood beyond the kernel's backlog still drops dials at random.

**Tests.** `first_dial_succeeds_behind_a_backlog_of_idle_connections` fails without the fix. `idle_connections_do_not_replace_a_slow_handshake_of_another_host`
guards the choice of the connection. `bounds_unauthenticated_connections` asserted the 15 s wait; it now asserts the replacement, and the timeout separately.

## Members that replace each other

An independent model's reading of this fix doubted the grace period under a low open-file limit. With a limit of 1,024 the table has 64 slots and 39 ms, so members that redial faster than
64 for each handshake duration close each other's handshakes before any finishes, with no attacker. In a test with 32 slots, 400 members with handshakes of 600 ms had not all connected after 60 s.

A quarter of the slots is now never replaced, so some handshakes always finish and the rest of the members find room. A longer grace period was rejected, since a backlog of idle connections would again outlast a dial.
The cost is that a flood can hold that quarter, and the grace period of the others is 0.9 s.

Test: `distant_members_that_outnumber_the_handshake_limit_all_connect`. `idle_connections_do_not_replace_a_slow_handshake_of_another_host` now fills the protected slots first.
