# Some files of a `sign` command delayed the others

Found by an independent model's check of the clients.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| While one `minisign` request stayed pending, no other file got its signature. | The comments' requests started only after all files' requests had ended. | A file's next request joins the running batch. | `unfinished_file_does_not_delay_the_minisign_comments_of_others` |
| At its timeout, a run on a slow uplink reported signed requests as pending. | Their polls waited behind all remaining uploads. | Polls overtake uploads that wait for the uplink. Python polls between chunks. | `acknowledged_request_is_polled_before_the_remaining_uploads`, in both languages |
| By reading, 32 pending `openpgp` requests of an earlier run blocked the rest. | Each kept its slot until its result. | They take turns, and a poll that has the last slot does not wait. | `pending_request_does_not_keep_the_only_permit` |

**Cost.** While 32 or more reattached requests are pending, the command makes up to 320 look-ups a second.
