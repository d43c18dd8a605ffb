# Why the signers cost more than in 0.1.0

Problem: on separate machines the signers took 4.6 ms per signature against 3.0 ms for 0.1.0, and the largest held 11.0 to 11.7 MB against 9.9 MB
([gateway-capacity.md](gateway-capacity.md)). The guess was that short steps had measured the filling of the nonce pools. That was the smallest of four causes.

## Method

Three clusters run at the same time on the same four CPUs of an AMD EPYC with IFMA, and differ only in the signer's program or its disk. Each has 6 coordinators with
`extra_sets = "never"`, and 28 or 34 signers with 36 rounds/s each, as 9,000 requests/s give the full topology. Each cell is three steps of 8 or 10 s, after the pools are full.
Compilers overloaded the other CPUs, so compare within a row. The virtual machine has no instruction or cycle counter; times are from `schedstat`.

## The causes

| cause | CPU per signature, ms: without it | with it | ratio |
| --- | --- | --- | --- |
| The sync of each audit record (P10), on a virtual disk against tmpfs | 3.71, 3.77, 3.76 | 4.93, 4.87, 5.08 | 1.32 |
| The code since 0.1.0, on tmpfs: the sync's system calls and standby timer, the stricter self-check, the queues | 3.66, 3.77, 3.75 | 4.06, 4.31, 4.29 | 1.13; 1.08 in another series |
| A measuring error: `--release` has link-time optimization in 0.1.0, and now only `--profile dist` has it | 4.06, 4.31, 4.29 | 4.32, 4.57, 4.50 | 1.06, and 1.1 MB |
| The first 8 s after the start, against 0.1.0 in its own first 8 s | | | 1.02 to 1.09, in two runs |

| per round, on the disk | 0.1.0 | before | after |
| --- | --- | --- | --- |
| context switches | 1.2 | 4.7 to 5.4 | 4.0 |
| disk operations | a few each second | 3 | 3 |
| kernel's share of the profile | 19% | 36% | not profiled |
| calls of the allocator | not counted | 73 | not counted |

## The roofline with P10

A C loop that writes one record to a preallocated file, 300 times for each row in rotation:

| calls | CPU, µs | sleeps |
| --- | --- | --- |
| a buffered write and `fdatasync` | 153 | 3 |
| **a direct write and `fdatasync`** | 103 | 3 |
| a direct write with `RWF_DSYNC` | 103 | 3 |
| 1 KiB in place of 4 KiB | 104 | 3 |
| a direct write, and `fdatasync` of an unmodified file | 69 | 2 |
| a direct write alone, as on a disk without a volatile cache | 50 | 1 |

The third sleep writes the inode's modification time, because this ext4 has no journal. Syncing another file avoids that, but no file system promises that it makes the record durable.

T4 allows 0.7 of the 300 to 350 µs that a round takes in 0.1.0, so 210 to 245 µs. The sync and the cryptography with warm caches take 207 µs before any TLS, socket or cache miss.
**So T4's limit for the signers is out of reach on such disks** while a signer has one round per sync. Only the members of the busiest groups have more:
by a model of Zipf traffic at 9,000/s, waiting 5 ms before each sync would save 15% of the syncs, or 4% of the CPU time. That was not built.

## Each change by itself

| change | before, ms | after, ms | memory | verdict |
| --- | --- | --- | --- | --- |
| **The signing thread syncs whenever no request is queued.** It did so only for one record, after a sync of under 1 ms. On the disk. | 4.78, 4.48, 4.77 | 4.45, 4.35, 4.64 | | Kept. It also removes a constant. |
| **Fewer allocations:** audit lines are encoded in place, and three vectors are sized at once | 3.46, 3.51, 3.68 | 3.38, 3.40, 3.52 | | Kept. |
| **Recent headers and statements store each key once** | 3.43, 3.51, 3.55 | 3.47, 3.46, 3.47 | -0.4 MB after 32 s | Kept. |
| Fat link-time optimization, and the parsing crates optimized for size | 3.47, 3.46, 3.47 | 3.36, 3.51, 3.49 | -0.6 MB | Replaced: see Memory. |
| **No fast bins in glibc's heap** | 3.22, 3.44, 3.51 | 3.05, 3.43, 3.44 | | Kept. A second series gained 2 to 5%. |
| A per-thread cache of 64 chunks in place of 7 | 3.05, 3.43, 3.44 | 3.14, 3.37, 3.38 | +0.7 MB | Rejected. |
| Fat link-time optimization alone | 3.58, 3.46, 3.93 | 3.45, 3.39, 3.84 | -0.1 MB | Part of `dist-signer`. A second series showed no gain. |
| **The profile `dist-signer`:** that, and all but the cryptography optimized for size | 3.80, 3.63, 3.73 | 3.93, 3.67, 3.83 | -1.4 MB | Kept, for 1 to 4% of the CPU time. |
| The signer's own crate optimized for size, with thin link-time optimization. On the disk. | 4.78, 4.48, 4.77 | 5.30, 5.01, 5.46 | none | Rejected. |
| Profile-guided optimization (`experiments/profile-guided-signer/`) | 3.58, 3.46, 3.93 | 3.18, 3.24, 3.64 | -1.6 MB | Rejected, though it gains most. |

A profile lets the compiler turn conditional moves into branches, also in the libraries' constant-time code, and stable Cargo cannot exempt a crate. It would also make the
release depend on a training run, so that nobody could reproduce its checksum.

The first change has a price. A ping or a round that arrives during such a sync waits for it, for up to 10 ms where it was about 1 ms. The round's own sync could not have started earlier.

## Together

With the first four rows of that table:

| audit logs on | 0.1.0, ms | before, in the release profile | after | ratio to 0.1.0 |
| --- | --- | --- | --- | --- |
| a virtual disk | 3.11, 3.11, 3.03 | 4.97, 4.69, 4.84 | 4.25, 4.13, 4.21 | from 1.57 to 1.36 |
| tmpfs | 2.98, 3.00, 3.11 | | 3.30, 3.24, 3.26 | from 1.20 to 1.08 |

On separate machines at 9,000/s, where a sync takes about 165 µs, the ratio fell from 1.55 to between 1.38 and 1.45, and is 1.05 to 1.09 on tmpfs
([gateway-capacity.md](gateway-capacity.md#runs-of-60-s)). **The regression is reduced, not removed.** Most of what remains is the price of P10, which 0.1.0 did not keep.

## Memory

We first optimized only the parsers for size, since the small clusters then stayed under 10 MB. That was wrong: on separate machines the largest signer held 11.1 MB.
The figures below follow the size of the executable, which is on ext4 there and was on tmpfs here. Each is from 22 s at 900/s with releases of 500, and six coordinators.

| build | code and data, MB | largest signer, MB |
| --- | --- | --- |
| 0.1.0 | 5.2 | 9.9 |
| the parsers optimized for size | 5.9 | 11.1 |
| **all but the cryptography** | 4.7 | 9.7, 9.6 |

The margin is small, and a longer run uses it up: a signer keeps each header for 120 s, in about 150 bytes. The whole wave was not run with this build.
