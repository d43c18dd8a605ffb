# Restarts of coordinators and signers

**Problem.** After all coordinators restarted, the longest wait was [the downtime and 1.9 s](coordinator-batches.md), against a limit of 1 s. A rolling restart may add 200 ms. `mass-restart` and `rolling-restart` now cover these roles.

| cause | change |
| --- | --- |
| While no coordinator has signers, the leader sends requests to any. Each reported them as blocked, which opens a circuit, and that releases two requests for each signature. The busiest groups ended 0.8 s after the others. | A coordinator reports nothing as blocked while its signers connect. |
| Each new signer caused a pass over all blocked requests. | One pass for each heartbeat. |
| A group whose members were offline waited for its next probe, for up to 1 s. | One coordinator keeps the probe. The first version let all keep it, which would have given a returning cheater six attempts at once. |
| A stopping coordinator was silent for 130 ms while it closed its signers' links, and lost its requests. | It first reports no signers, and finishes its requests. |

Added wait in milliseconds, with 90 signers, 150 groups and 300 requests/s on 12 CPUs of a busy machine, one run each. The downtime is 3,000. Each row has its own changes, but the second has the first three together.

| fault | before | after | limit |
| --- | --- | --- | --- |
| One coordinator is stopped and started. | 76 | 19 | 200 |
| All are killed. | 4,552 | 4,192 | 4,000 |
| A third of the signers are killed. | not run | 3,169, with the first version | 4,000 |

In the second row, the first attempts start 0.5 s after the processes: up to 250 ms until a signer dials, and three round trips. The backlog of 1,000 requests then takes 0.6 s.

## The full topology on one machine

There the limit is missed by far, and the changes show no effect. A first pair, 6.5 s before and over 10 s after with compilers on all CPUs, looked like a regression. Three further pairs did not repeat it.
They ran the first fault of `mass-restart` for 16 s, with 2,500 signers on 32 CPUs, of which other programs took 5 to 10. Each program had its own lab, and the later one has other changes too.

| program | added wait, ms | repeated dispatches |
| --- | --- | --- |
| before | 8,650; 9,630; 7,853 | 11,588; 25,911; 10,178 |
| after | 8,479; 9,042; 8,455 | 8,936; 16,155; 10,423 |

With 1,000 signers on 12 CPUs it was 7.9 and 6.8 s.
A profile of that last run shows all CPUs busy from the restart on:

- **Redialing costs as much as signing.** Each signer dials six coordinators five times a second, which took 3.8 cores, or 120 µs for a refused dial. It continues for each coordinator that has not started yet.
- The manifest is loaded six times, and 6,000 handshakes and pools take an estimated 7 s of CPU time.
- The oldest requests were dispatched two or three times, since their first results took over a second.

On separate machines the first two are spread over the signers. Two things were not built. A signer without coordinators could dial only one at a time, and hurry once that answers; it would then find a single returning one only after 1.5 s.
And the leader could divide its window among coordinators that have no signers yet, which each get all of it.

The lab starts one process after another, each in 14 ms. So a third of 2,500 signers stay down for up to 15 s, and `mass-restart` can meet its second limit only with about 200 signers or fewer.
