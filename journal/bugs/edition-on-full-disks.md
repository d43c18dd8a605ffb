# On full disks, an edition and a restart of the leader stopped all reads

**Found by** an independent model's check of [an earlier fix](rekey-beside-a-full-disk.md).

**Cause.** Each serial appends a membership entry. Full disks refused it, and so the next term's blank entry too.

**Fix.** The leader postpones that entry until a majority of voters can lead. The cost is that it also waits while they reach no majority themselves.

**Test.** `full_disks_serve_reads_after_a_new_serial_and_a_restart_of_the_leader`.

**Further cases.** The leader counted a silent peer, and its own full disk, as able to store the entry; that test hung once under load. A full disk also refused the empty entry that a restarting
gateway asks for, which would block the next term's reads in the same way. That was found by reading, and `full_disk_accepts_the_empty_entry_of_a_gate` covers it.

That test still hung in 1 of 40 runs: a full disk refused entries that it already held, which a new leader sends while it searches for the end of a log. The follower then never received
the leader's blank entry, and served no reads. It now accepts them; see `full_disk_accepts_an_entry_that_it_already_holds`.

An independent model's check then found that a restarted gateway with a full disk refused to copy the empty entry that it had asked for, so a rolling restart ended all reads. The gate now copies empty entries below the reserve, and retries
other copies once a second, which adds up to one empty entry a second to its peers' logs. `replica_at_its_disk_reserve_copies_the_empty_entry_of_its_gate` covers it.
