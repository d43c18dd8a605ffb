# Timings of the commands and the single calls

The scenarios measure the service under load. This entry covers what one user waits for, and what was slowest against its limit.

Release build of 39e2627 (`scripts/release/build-release`), on 12 CPUs of a 32-CPU AMD EPYC (Zen 5) virtual machine. The commands
and `frostproof dev` (3 gateways, 2 coordinators, 15 signers, one 10-of-15 group) shared those CPUs, over loopback. Other
work used 0.7 of the first 10 CPUs at the start and all 10 at the end, so the worst of each three may be disturbed. The
machine's load average was 11 to 16. The HTTP client was Python's `http.client`, on one connection to `gateway-0`.
`cargo run --release -p frostproof-check --example generate_bundles DIRECTORY` writes the checker's input.

| interface | wall time, three runs | CPU time of the command |
| --- | --- | --- |
| `POST .../requests?wait=30`, 256 bytes, median of 200 in sequence | 5.2, 5.8, 6.4 ms | |
| the same with 1 MiB, median of 10 | 46, 47, 59 ms | |
| `POST /v1/batches?wait=120`, 10,000 of 256 bytes in one group | 2.8, 2.9, 3.1 s | |
| `sign`, one file of 4 KiB | 19, 21, 34 ms | 0.01 s |
| `sign`, 5,000 files of 4 KiB | 1.6, 1.7, 2.6 s | 1.3 s |
| the same again, all already signed | 0.08, 0.08, 0.11 s | 0.4 s |
| `verify`, 5,000 files | 0.07, 0.08, 0.10 s | 0.4 s |
| `sign`, one file of 2 GB in the page cache | 1.45, 1.53, 1.57 s | 2.2 s |
| the same with `--format sshsig` (SHA-512) | 3.8, 4.1, 4.2 s | 4.8 s |
| `frostproof-check`, one bundle, manifest of 4,000 groups (22 MB) | 0.16, 0.19, 0.22 s | 0.2 s |
| `frostproof-check`, 2,000 bundles, the same manifest | 0.80, 0.94, 1.33 s | 5.6 s |

## Limits

| interface | limit | gap before |
| --- | --- | --- |
| `sign`, 2 GB | SHA-256 at 1.43 GB/s (`openssl speed`): 1.4 s | 1.5 times, and 2.9 times if the file had an outdated signature |
| `sign`, 5,000 files | The cluster, which signed a batch at about 3,400 a second: 1.5 s | little |
| `frostproof-check`, 2,000 bundles | 2.7 ms of CPU each. Each point's subgroup check and the judge must stay on the reference libraries. | left |

## Changes

Old (e0048fe) and new were run alternately.

| change | case | before | after |
| --- | --- | --- | --- |
| A second thread reads ahead while the first hashes | 2 GB, `dsse` | 2.10, 2.17, 2.27 s | 1.45, 1.53, 1.57 s |
| the same | 2 GB, `sshsig` | 4.6, 4.8, 5.2 s | 3.8, 4.1, 4.2 s |
| Both changes: the check of an existing signature also remembers the digest | 2 GB, changed since it was signed | 3.8, 4.1, 4.1 s | 1.39, 1.46, 1.60 s |

By itself, remembering the digest saves one pass, about 1.8 s: the old difference between the two `dsse` cases. Reading ahead
needs a free core. With 5 to 7 of 10 CPUs busy, `sshsig` took 4.0 to 4.6 s against 3.1 to 5.8 s before, which is no gain. A
memory map would avoid the copy, but needs `unsafe`, and a file that is truncated meanwhile would kill the process.

The first version read a small file into an empty buffer, which raised the system time for 5,000 files from 0.10 to 0.16 s.
The buffer now starts at 64 KiB.

## A wrong guess

A build from `cargo install --git` used 30% more CPU in `verify`. The suspect was `codegen-units = 1`, which had just been
set. A profile showed `curve25519-dalek`'s AVX2 backend: that command ignores `.cargo/config.toml`. The manual now says so.
