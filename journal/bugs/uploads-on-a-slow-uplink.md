# The clients aborted their own uploads

**Found by** an independent model's check of the clients.

**Symptom.** Over 20 Mbit/s, `sign --format openpgp` signed none of eight files of 3 MiB in 60 s. They need 15 s.

**Cause.** Eight uploads shared the link, and each had 5 s for its whole exchange. A pending request was polled by uploading it again.
By reading, probes waited behind an upload on its HTTP/2 connection, which causes hedges.

**Fix.**

- Both clients add the time of the body at 128 kbit/s to the response timeout, up to the gateway's 120 s. The gateway ends a body that stalls.
- The Rust client times a download out only when it stalls.
- A Rust batch uploads at most 8 MiB of statements at a time, so it succeeds wherever one largest payload does. Python uploads one chunk at a time.
- Both poll an acknowledged request of over 2 KiB by its id.
- Bodies of over 8 KiB have connections of their own in the Rust client.

| uplink | files | protocol | time | uploaded, with headers | base64 |
| --- | --- | --- | --- | --- | --- |
| 20 Mbit/s | 8 of 3 MiB | HTTP | 16 s | 40 MB | 34 MB |
| 20 Mbit/s | 8 of 3 MiB | HTTPS | 15 s | 36 MB | 34 MB |
| 5 Mbit/s | 3 of 7.9 MiB | either | 57 s | 35 MB | 33 MB |
| 2 Mbit/s | 8 of 1 MiB | HTTP | 55 s | 14 MB | 11 MB |

Each row is one run of a development build of `sign`.

**Options not taken.** Watching the upload's progress in the client fails, because socket buffers and proxies take megabytes at once.
`envelope=false` would save downloads, but gateways of 0.1.0 reject it.

**Cost.** Large files overlap less on a fast link. If only the connection of a large upload is lost silently, or a client has one URL and
that hangs, the attempt ends after up to 125 s in place of 5 s. A hedge still leaves a silent gateway as before.

**Tests.** These failed before the fix: `upload_may_outlast_the_response_timeout` in both languages, `download_may_outlast_the_response_timeout`,
`large_uploads_do_not_share_the_uplink`, `batch_polls_a_large_request_by_id` and `test_batch_polls_large_requests_by_id`.

## Hedges shared the slow link

An independent model's check of the clients, over a link that drops packets, found that three URLs signed no file of 8 MiB at 1.5 Mbit/s where one URL needed 64 s. The upload filled the
link's queue, one probe was dropped while another gateway's passed, and the hedge halved the rate. No copy ended within the gateway's 120 s.

Once a gateway has answered a probe during an upload, both clients now need a silence that grows with the body, up to 6 s. Cancelling the hedge when the gateway answers again was
rejected: each false alarm would still take part of the link, and Python cannot stop an attempt's thread.

**Cost.** An upload of over 256 KiB leaves a gateway that hangs in its course up to 6 s later.

**Tests.** `upload_is_hedged_after_a_hang_but_not_after_a_lost_probe` and `test_lost_probe_causes_no_hedge_of_an_upload`.
