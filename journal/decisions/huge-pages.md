# Transparent huge pages in gateways and coordinators

**Problem.** In a profile of releases of 500, clearing pages was the largest function of a coordinator (94 of 590 µs per signature) and of a gateway's HTTP jobs (56 of 89).
mimalloc asks for huge pages, a release is a burst of fresh memory on threads that were idle, and the first write to a huge page stalls its thread. In a virtual machine whose guest
returns free blocks of 2 MiB to its host, as here, the host must also map the page again.

## Options

300 signers with real packet delays ([the method](receive-windows.md#method)), on 32 virtual CPUs of a Xeon. Each figure is the time from the call until half of a release's packages had started an attempt, in ms, for one release.

| option | releases | median |
| --- | --- | --- |
| Huge pages, as in 0.4.0 | 92, 56, 61, 53, 33, 24; 86, 68, 85, 31, 39, 24; 68, 53, 38, 38, 63, 19 | 53 |
| mimalloc never returns memory | 77, 60, 61, 33, 37, 34 | 49 |
| **No huge pages** | 26, 30, 25, 20, 18, 23; 24, 26, 24, 25, 20, 21; 37, 22, 21, 28, 23, 23 | 24 |

The first guess was that memory is returned between releases. Keeping it changed little: the first releases touch new pages anyway, since each thread has its own for each size class.

## Cost

| | with huge pages | without |
| --- | --- | --- |
| three releases of 10,000, ms | 1,881 to 1,986 | 1,624 to 1,683 |
| `bulk` with 15 signers, three alternating runs: a coordinator's CPU per signature, µs | 171 to 173 | 180 to 184 |
| the gateways' | 124 to 127 | 128 to 132 |
| signed/s | 16,813, 16,402, 16,605 | 18,078, 16,072, 13,379 |
| the largest coordinator and gateway, MB | 190 and 440 | 100 and 345 |

So these two roles take 3 to 6% more CPU time, about 1% of a signature's. The rates scatter too much to compare, since compilers shared the machine. No machine without virtualization was measured.
`MIMALLOC_ALLOW_THP=2` in a node's environment restores huge pages.
