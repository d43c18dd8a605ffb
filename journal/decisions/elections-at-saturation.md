# Why saturated gateways hold elections

**Problem.** Elections without a fault had been seen at CPU saturation, and were put down to late heartbeats.

**Trace.** Five gateways, four coordinators and 500 signers shared 12 CPUs of a busy machine, and were offered 9,000 requests/s, several times their capacity. The first 46 s had seven transfers and seven episodes of elections.

- **Every transfer was one for slowness.** The leader expected a wait of 170 to 1,300 ms under itself, and mostly a fraction of that under a follower. It does more work than they do, so its successor became as slow.
- **Four of the episodes began 0.2 to 0.6 s after such a transfer.** A transfer gets 50 ms and three times the fastest follower's delay. But its notice waits in the slow leader's own queues, and the successor must first store the leader's log.
  In the two that were read in full, the leader gave up before the successor had started. Two or three followers then campaigned within 110 ms, and a leader stood 0.3 to 0.75 s after the transfer began.
- The other three followed no transfer. They were not traced, since the sampler of the threads' run queues did not outlast the run.

So the transfer is the needless step, and the election only its fallback. After one, a successor keeps the leadership until it has been fast for 5 s, and most transfers were 5 to 7 s apart.

**Options.** None was built, since this machine could not have shown its effect on `slow-machine`.

| option | doubt |
| --- | --- |
| Double those 5 s whenever the old leader recovers within two seconds of its transfer. **Try this first.** | That is what tells load from a fault, which stays with the replica. But a short fault looks the same, and delays the reaction to the next one. |
| Add the leader's own delay to a transfer's time | It hides the elections, and keeps the transfers. A blocked disk would be left later. |
| Count a delay as load while the replication thread is busy | A starved CPU also makes it busy, so the threshold would be fitted to one machine. |
