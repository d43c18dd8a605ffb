# Sharing a signer among coordinators and groups

Problem: a signer served coordinators in turn, but its rate limit and its hook's processes went to whoever asked first. A coordinator that replayed
more than 4,096 old authorizations took them all. Within one link, a group waited behind another's burst, and behind the hashing of its large
statements. And members with a rate limit gave each token to whichever retry came next, so ten of them rarely agreed on a statement.
`experiments/round-robin-signer/` has the replaced code.

All three resources now have the same queue: the fair queue over coordinators, and within it over groups. A flat queue over pairs was rejected,
because a coordinator chooses how many groups it uses.

## The rate limit

15 members at 600 statements a minute with a burst of 10, two coordinators. Signatures per second over about 34 s, one run each. All
rows but the first include the gateway's circuit breaker.

| design | 3,000 requests in 3 s | 30 requests/s |
| --- | --- | --- |
| 0.1.0: decline unless a token is there | 0.3 | 4.2 |
| every declined statement keeps its position in the queue for 10 s | 10.0 | 5.4 |
| the same for 3 s, and a statement that returns has its first age | 10.4 | 5.4 |
| a round waits up to a second; only an owner's first declined statement keeps a position (chosen) | 10.2 | 9.9 |

The wrong guess was that the oldest statement had lost its position. What helped was to stop giving tokens to declined statements, which the
gateway then suspends. One position for each owner remains, since at one statement a second or less no round ever waits.

A loss: with a backlog of only 300, 0.1.0 finished in about 20 s with 16.5 attempts per signature, because blind retries use all 15 members' tokens. The
second design took 28 s with 3.4. A replaying coordinator can still empty the `burst`; a reserve against that would keep an honest coordinator from using it.

## The hook

A fair queue alone makes a newcomer wait for a running process, which may take 5 s. So a coordinator may run four processes for each free slot, and one
of its groups two. Of 16 slots, a lone group gets 11. Verdicts were cached by statement alone, although the hook sees the requester; the key now has both.

## Large statements

Four hashes and a JSON parse of 8 MiB would stop the signing thread for tens of milliseconds, by estimate. A message that costs more than a slice is verified
on another thread, one at a time. Judging a large case or bundle still happens on the signing thread.

## Several packages in one message

The coordinator's driver merges the packages of one request for each signer, and the link splits them again for a signer of 0.1.0. So the coordinator's state machine
knows no versions, and the simulator does not see the merging. With 2.31 attempts per signature, signers took 1.6 to 1.8 times the CPU time of one attempt (three runs, 500
signers at 180 requests/s). No variant without merging was measured.
