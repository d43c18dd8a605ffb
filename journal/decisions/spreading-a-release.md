# Spreading a release over coordinators and members

**Problem.** On 60 machines a release of 500 packages took four times its limit of 135 ms, and one of 10,000 over three times its 0.82 s. [The tables](bursts-on-separate-machines.md) show where the time went.
TCP's receive window was the largest cause. This entry covers what the leader and the coordinators added to it.

Three setups gave the figures. Triples are half, 90% and the last, in ms from the call.

| setup | what it is |
| --- | --- |
| machines | The full topology on 60 machines. Each figure is from one run, and other roles changed between runs. |
| tunnel | 126 signers on 18 CPUs of a Xeon with IFMA, with real packet delays (`experiments/delayed-tun`) and data in RAM. Two or three of a group's members often share a CPU. |
| model | `crates/coordinator/src/tests/releases.rs`: the state machine with scripted members, on a virtual clock. Each change was switched off by itself there. |

## What the traces showed

| guess | finding |
| --- | --- |
| A pacing rate delays the first attempts. | Wrong: that setting no longer exists. |
| The pools run dry. | Right, for three reasons. Parts were uneven, such as 43 to 121 of six or 97 to 208 of three, and a coordinator starts only 168 packages from pools of 128. It used distant members' commitments as soon as the near ones' ended. And pools stayed at 128 with two coordinators left, or were still filling after a zone's return. |
| An even 333 shares for each member is best. | Wrong. A share takes about 0.15 ms of a machine, so a near member signs all 500 before a distant one's 250 have arrived. |
| The excess over 500 is covering sets and hedges. | Mostly it was retries, which won under 5% of the requests without a fault. Covering sets came from the first 16 requests of *each chunk* of a call, which counted as single ones: up to 390 in a release of 10,000. |
| The last members are slower machines. | They share a machine with other members of the group. Two take 0.3 ms for a share, and three 0.4 to 0.5. |
| A release of 10,000 delays other groups at the members. | Wrong. Their attempts took 3 to 6 ms more. Their two commits took 30 to 60 ms more each, while the release entered the log. |

## Changes

| change | its own effect |
| --- | --- |
| A release has one class, also its first requests and its short chunks. | Tunnel: 7 to 26 covering sets in a release of 500, then 0 to 3. |
| The leader fills each coordinator to an equal part. | Tunnel, four coordinators: parts of 86 to 201, then 115 to 136. |
| Selection compares the members' finishing times, at the rates that their shares have shown. | Model, 6,400 packages through four coordinators with four slow members: 1,170 ms, then 709, against a limit of about 600. With one coordinator and its pools as the limit, nothing. |
| A release waits up to half a distant round trip for a near member's commitments, and requests them earlier. | Model, 200 packages from pools of 128: the last starts at 81 ms, then 4. A near member that withholds its commitments costs 39 ms. |
| A signer moves the nonces of absent coordinators to the other pools, up to twice their size. A new link gets the fill steps of the full ones. | Not timed by itself. The total of nonces and the highest rate of filling are unchanged. |
| Up to 384 requests at each coordinator, a release may hold three quarters of its class's credit, in place of half. | Tunnel, 10,000 packages: 1,656 to 1,905 ms, then 1,502 to 1,648. The later build has cheaper shares too. |
| While commits are short, a release has at most 512 KiB in the log. | Not timed by itself. Its own queue had lengthened all commits, which passed for a longer path and allowed 2 MiB and more. |
| A near member that falls silent is pinged, and replaced in all its attempts if it does not answer. | Model, a near member pauses at a random time: a median of 256 and a slowest of 422 ms, then 240 and 312. In the tunnel, 2 to 3% of the requests are now retried for a near member that was only busy. |
| A retry that a risen margin had postponed starts when that margin ends. | Model: one run in 243 took 751 ms, for a backoff of 500. Now none of 1,200 exceeds 443. On the machines, such a backoff probably ended the release of 989 ms. |
| Retries that start together share their members. | No gain in the model, which has no TCP. On the machines, 170 retried results had waited 30 to 70 ms, probably because small packets had used up congestion windows of 16 to 18. |
| The last two members of an attempt get 1.5 times the others' queueing. | Tunnel: 14% of the requests were retried for a distant member that was about to answer, then 7%. Since signers serve each coordinator for a whole quantum, it is 10%. |

With the first five, the median release on the machines went from 330 to 247 ms, and 10,000 packages from 2,116 to 1,945.

## Retries for members that were only busy

On the machines, two releases without a fault then took 1.50 and 1.62 attempts for each package. The guess was that the ping waited behind the member's work. The trace showed that the awaited members had sent that coordinator no share for 100 to 160 ms, while they served the others' turns, and a pong could never lengthen a timeout.
Such retries also selected a member that had just paused, which caused the third attempts of another release. One request of it waited until 457 ms, probably because a risen margin explained a member that no ping had tested.

Now a quiet member is pinged before its first package. If it answers, it may send no share for twice the service time of the other coordinators' turns. Every overdue member of a release is pinged again, and one that has stalled counts as unresponsive.

| setup | before | after |
| --- | --- | --- |
| Tunnel, 14 releases of 500: retries, and the median | 1,243, 197 ms | 187, 206 ms |
| Tunnel, 3 releases of 10,000 | 882, 1,807 ms | 104, 1,799 ms |
| Tunnel, 5% of the signers paused, 20 releases: retries, median and slowest | 3,055, 229, 496 ms | 2,214, 288, 519 ms |
| The same, 30 releases | 4,784, 229, 739 ms | 2,440, 214, 477 ms |
| Model with turns, no fault: attempts for each package, and the median | 1.75, 200 ms | 1.21, 200 ms |
| Model, a distant member paused before the release: median and slowest | 278, 360 ms | 238, 324 ms |
| Model, a distant member pauses during it | 270, 409 ms | 265, 467 ms |
| Model, a near member answers pings and withholds shares | 223, 296 ms | 287, 388 ms |
| Model, a distant member does so | 279, 370 ms | 336, 467 ms |

The tunnel's earlier build was a few commits older. **The retries were not what set a release's time:** the change saves attempts, and the medians differ by less than two runs do.
It costs about 60 ms where a member that is not yet demoted withholds its shares, since nothing tells that one from a busy one. A group is far more often busy than that.
A fixed allowance of up to 165 ms failed the test of a withholding member with one coordinator, where there are no turns. With six, that test's bound of 230 ms does not hold.
Only counting a stalled member as unresponsive gave 4,447 retries, 237 and 471 ms in the run of 30.

## Rejected, by arithmetic

| option | why |
| --- | --- |
| Standing pools of 512 | The coordinators would hold 82 MB each, and replacing the pools would take half a core of an idle cluster. |
| Batches of 8 or 16, for a finer balance | About 5 ms for members that share a machine. But each is a packet in each direction, and the congestion window counts packets. |
| Hold back a third of a release until the near members have shown their rates | It gains only where three near members share a machine, and costs the other releases 5 to 10 ms. |
| Ping every member when a release starts | It helps only if a near member has paused in the last few hundred ms, in under 2% of the releases. |
| A more cautious prior, so that near members sign less | For 5,000 random groups on the machines' placement, at 0.15 and 0.2 ms for a share, the last share's mean time is 191 and 228 ms now, 193 and 225 with 440 packages for a near member, and 202 and 234 with an even split. Distant members share machines too. |
| Twice the others' queueing | A distant member that withholds its shares would cost 30 to 50 ms more. |

## What stands in the way

A set is fixed when its attempt starts, and all 500 start within 25 ms. No distant member has answered by then, so members that share a machine get their full parts: two distant ones finish at 180 to 200 ms and three at 260, against 145 to 165 for the others.
A member that pauses in the middle of a release costs its detection, a round trip and the retried shares, so that release stays above 300 ms.
Of a release of 10,000, the call and its response take 0.6 s on those machines, and the members' shares at least 0.8 s.
