# Suspicions about the store that did not reproduce

They come from reviews of the code.

| suspicion | what was tried | result |
| --- | --- | --- |
| A gateway runs out of file descriptors during an apply, and exits. | 1,200 idle connections to each of its listeners, under limits of 256 and 1,024 files, with new and repeated requests. | It used at most 165 and 549 descriptors, and answered all 60 calls. The listeners' shares leave a reserve. Many links with valid keys were not tried. An exit loses nothing. |
| After a failed fsync, the index's journal relies on advisory eviction from the page cache. | `lock_evicts_the_files_from_the_page_cache`, which passes. No real device error was available. | If a page survived the eviction, a later power loss would leave a hole. The journal is now [cut there](torn-index-journal.md), so the gateway replays its log, recovers from its peers or exits. The signer's audit log was not examined. |
| Retention reads inside apply, and stalls it. | Deletion of 20,000 requests at the full rate, after a restart, beside sequential calls. | The slowest of 870 calls took 75 ms, and the median 13 ms, against about 10 ms without deletion. A slow disk was not tried. |

Two defences had no test that fails without them. `generation_is_durable_before_current_names_it` now covers the directory sync before `CURRENT`, and
`gap_before_the_newest_journal_is_refused` the detection of a gap between journals.
