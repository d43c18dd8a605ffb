# The HAProxy file blocked, truncated and wrongly repeated calls

Found by an independent model's check of the API. Each test is in `operations/proxy_rules.rs`, starts with `stock_tool_haproxy_`, and fails with the earlier file.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| 2,000 connected callers got no response for 310 s. | Each call needs a slot in both tiers, and `maxconn` was only global. | Each frontend has its own limit. | `serves_more_waiting_callers_than_it_has_connections` |
| 1,000 calls that waited for one stalled group blocked all groups, even after their callers had left. | A `wait` could hold any slot for 300 s. | Above half of the slots, `wait` is lowered to 2 s and connections are closed. `abortonclose` frees abandoned calls. | the same |
| While no gateway was ready, calls went to a hung one. | The last backend had no checks. | It checks `/healthz`. | `avoids_a_hung_gateway_while_none_is_ready` |
| A pause of 200 ms truncated a download. | `shutdown-sessions` also ends a response that has begun. | A small response is passed on whole. A large one is discarded and fetched again without the fast checks. | `completes_a_download_across_a_pause` |
| A reader at 64 kB/s got 7.6 of 11.2 MB. | Socket buffers of megabytes accepted data so seldom that the gateway saw a stall. | They are limited to 128 KiB towards the caller and 32 KiB from the gateway. | `buffers_little_of_a_download` |
| A revocation with an `Idempotency-Key` was repeated and got 404. | The list of paths not to repeat missed `/v1/tokens/ID`. | The file lists what may be repeated: `GET` and single submissions. | `repeats_no_call_that_ignores_its_key` |

A first limit of 256 KiB for both buffers passed at 64 kB/s, and still cut a reader at 48 kB/s.

Another model's check of these fixes found two more faults. HAProxy 2.6 ignores `Connection: close` over HTTP/2, so 4,000 such callers still kept every slot; the file
now offers only HTTP/1.1 (`offers_only_http1`). And a second fetch that picked a gateway just as it hung waited 30 s, and then 5 s, where the earlier file repeated it after about 100 ms.
A second fetch whose response has not begun after 150 ms is now repeated, once (`repeats_a_hung_second_fetch_before_the_download_timeout`, `completes_a_download_that_always_begins_late`).

Rejected without a trial: a higher `maxconn` alone only moves the limit, and a limit for each group fails with several stalled groups and
with `GET /v1/requests/ID`, which names none.

Costs: a gateway builds a large response twice, or three times if that takes over 150 ms. A download moves at most about 256 KiB for each round trip to the caller, and 64 KiB for each to the gateway. The proxy needs 18,000
file descriptors. A busy proxy returns 202 before `wait` has passed.

## Small responses

An independent model's check of the clients still found 11 of 6,610 responses of 227 kB truncated while gateways paused. `wait-for-body` also ends when the gateway's connection does, and the part that had arrived was
passed on. The second tier now compares it with `Content-Length` and answers 503, which the first tier repeats. The same run then truncated none of 6,925. Test: `repeats_a_small_response_whose_gateway_hangs`.

## Very slow readers

With the smaller buffers, a reader at 16 kB/s still lost a response of over 2 MB, which the earlier file's socket buffers had absorbed up to about 7 MB. HAProxy's own buffers move 256 KiB at a time,
and must hold a repeatable body of 200 kB, so no setting shows a gateway finer progress. The proxy now adds a `Via` header. For such a call with a valid token, a gateway waits 310 s for progress, as the proxy does.
The header gives a token holder nothing: reading slowly holds the same memory for longer. A reader at 2 kB/s for 200 s then got all 11.2 MB, and 2.0 MB without the header.

A longer wait alone would let 20 stopped downloads take a token's memory for five minutes. So it applies only while under half of the memory for responses and for calls is in use.

An independent model's check of the clients found that this was not enough. A response that needed more than the free memory was refused and never counted, so one stopped download gave another token 503 for up to 310 s.
Any refusal by either budget now suspends the longer wait for 30 s, so the stopped download ends within 20 s of it (`stalled_response_behind_a_proxy_is_discarded_after_another_token_is_refused`).

Tests: `stock_tool_haproxy_completes_a_download_for_a_very_slow_reader` and `stalled_response_behind_a_proxy_is_discarded_while_its_memory_is_needed`.

## What remains

- A gateway that is short of memory cannot tell a very slow reader behind the proxy from a stopped one, and cuts both
  (`known_issue_k29_slow_reader_behind_a_proxy_loses_its_response_while_memory_is_short`).
- If a gateway hangs in the middle of a large response, the caller waits 5 s for the truncation. A response that has begun cannot be repeated, and a hang begins like a pause, which must not end it
  (`known_issue_k24_stock_tool_haproxy_truncates_a_download_whose_gateway_hangs`).
- While no gateway passes the fast checks, as in an election, a call that goes to the hung one is repeated after about 4 s. The earlier file did the same
  (`known_issue_k30_stock_tool_haproxy_waits_for_a_gateway_that_hangs_during_an_election`).
