# A damaged index was served as a complete store

**Found by** two independent models' checks, of the core and of suspected losses.

**How it showed.** With one flipped bit in the index's table list, or without `keyspaces/1/current` or the journal, a gateway deleted tables,
became ready, and answered 404 for signed requests or 401 for valid tokens. Its snapshots and backups had valid digests, so the loss spread
to each replaced gateway. Without `state/CURRENT`, a store with tokens but no request was deleted. The conversion from store version 1 deleted
the original without checking the copy.

**Cause.** fjall creates what is missing and deletes what is not listed. It stores the hash of each table list but never compares it, and it
recovers its sequence number only if a journal exists. The store called it first and checked afterwards, and nothing compared the records with
the checkpoint's totals.

**Fix.**

- `backend/index_files.rs` runs before fjall opens an existing generation of either format. It requires the files that fjall would recreate,
  verifies the hash of both table lists, and creates an empty journal if there is none. fjall's version is pinned for that.
- Other generations are removed only after the current one has opened. Without `CURRENT`, any table, journal entry or segment counts as data.
- `completeness.rs` counts the entries of each export, import and conversion against the totals. A gateway whose export is short exits.
- A store that 0.2.0 has already shortened has valid hashes again. Each start therefore compares the pending requests, exclusions and bans with
  the totals, and reads 65 evenly spaced requests. A full count would make a restart grow with the history; `gateway backup` does one.

**Not chosen.** A count of tokens and uploads in the checkpoint: both releases reject a longer checkpoint. Those tables have only the checksums.

**Cost.** A start reads the journals twice. A conversion reads its copy once more. A backup that an earlier release took from a shortened store
is refused. An update of fjall needs a comparison of two file formats.

**Tests.** `crates/store/tests/damaged_files/` removes, truncates and flips bits in each file, and opens the result twice. Two fixtures of the
conversion tests were stores that no release writes (requests without a checkpoint, and no keyspace), and now have both.
