# The API held gigabytes outside its budgets

**Found by** an independent model's check of the API.

**How it showed.** Each of these took 2 to 4 GiB, and the first aborted a gateway under a memory cap: waiting batches of tiny items, a burst of list calls, unfinished
headers, and unread HTTP/2 responses of under 64 KiB.

**Cause.** A call was charged for its input, whatever it caused. Its charge ended with the handler, and a response was charged only on the connection's thread, where pages piled up.

**Fix.** A batch is charged for each item before any is parsed. A page, a bundle or a signed request is encoded and charged in the job that builds it, so the number of workers bounds what is uncharged.
A call's charge covers its headers, and lasts until its response is written. HTTP/1 buffers have 32 KiB. A response that may hold an acknowledgement or a new token is
charged even beyond the call budget, since a 503 would lose it. Rejections cannot be refused, so their number is bounded by closing the connections that hold many.

**Cost.** Headers of over 32 KiB are refused. Uploads are read in smaller pieces, and a large response is copied once more. The speed was not measured.

**Tests.** `items_of_waiting_batches_count_against_the_call_memory`, `burst_of_list_calls_stays_within_the_memory_budgets`, `rejects_large_headers`,
`unread_small_responses_count_against_the_call_memory_until_a_timeout`, `unread_response_without_a_token_loses_its_connection`,
`too_many_unread_rejections_close_only_the_connection_that_holds_them`.
