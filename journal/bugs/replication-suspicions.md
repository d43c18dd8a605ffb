# Suspicions about replication that remain as they are

An independent model's check of the core named these without tracing them. Each was tried on three gateway processes, on a machine with two to four times as many runnable threads as cores.

| suspicion | result |
| --- | --- |
| A request of 8 MiB causes an election. | Reproduced: four times in 121 such requests, and never in 294 small ones. Under `strace` no election came. It was [traced and fixed](large-request-caused-an-election.md) later. |
| With a majority at its disk reserve, the others answer `unavailable`, not `disk_full`. | Reproduced, and correct: the command is in the leader's log, so its outcome is unknown. Both codes are a retryable 503, and the full gateways fail `/readyz` with the cause. Reads worked on all three. After space was freed, signing resumed without a restart, and all 15 acknowledged requests were signed. |
| Free space falls below the reserve. | By 3 MiB, with commands of 1 MB. The reserve is checked before a write, and exists to absorb that write and the next log segment. |

**A round trip above 750 ms** is [served up to 1.1 s](slow-links-between-gateways.md).
