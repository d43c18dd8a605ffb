# A request of 8 MiB caused an election

**Found by** an independent model's check of the core.

**Symptom.** On a machine with three to six runnable threads per core, eight new clusters held 9 elections during 120 requests of 8 MiB, mostly at the first ones.

**Cause.** One thread sends the heartbeats and copies the frames. The scheduler's statistics, sampled every 4 ms, showed the leader's thread busy throughout the 100 ms before an election, at one page fault
per 10 ms of CPU time. That fits first writes to huge pages. Each command was copied in single steps of up to 8 MiB: at encoding, at decoding, and when the receive buffer doubled. The failure timeout is 50 ms.

**Fix.** A message over 2 MiB is encoded on a blocking thread, and so is a proposal or a staged batch decoded. The receive buffer grows by a factor of 16, so its largest copy is about 1 MiB.
A large append is still decoded in place, since appends must stay in order and only a follower receives them.

**Result.** Nine clusters held 1 election during 135 such requests, six of them beside clusters without the fix. Before that election the leader's thread had run for 10 ms and waited for a CPU for 65 ms.
A leader that is starved like that is replaced whatever it serves.

**Cost.** A peer that has sent 64 KiB of a frame makes its receiver reserve about 1 MiB, and one that has sent that much the whole frame.

**Tests.** The unit tests in `crates/replication/src/rpc/large_frames.rs`, and `no_reallocation_copies_much_of_a_large_frame`. None times the heartbeats.
