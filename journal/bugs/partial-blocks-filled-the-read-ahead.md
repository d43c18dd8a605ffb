# Partial blocks filled the read-ahead of `sign_in_order`

Found by an independent check in the Python client, and then by reading in the Rust client, which `sign --from` uses.

- **Symptom.** With 10 requests a second, an outage of 25 s of their group failed five requests, although the timeout was 600 s. `sign --from -` of release 0.4.0 failed 189 of 300.
- **Cause.** The bounds counted a block of one request like one of 1,000. So a slow input filled the window with 16 or 32 small blocks, and the oldest were ended to let later ones pass. Python had this since it submits partial blocks, and Rust also in release 0.4.0.
- **Fix.** A block weighs its requests or its bytes, whichever fill more of a block. That alone would allow thousands of small blocks, each with its own calls. So a block waits longer for requests the more blocks are unfinished, and their number grows with the square root of the outage: about 200 in 600 s.
- **Cost.** After such an outage of 600 s, a request of a slow input waits up to 6 s for its submission. Its result would wait for the earlier ones anyway.
- **Tests.** `test_slow_input_loses_no_request_in_an_outage_of_its_group` and `slow_sequence_is_submitted_in_an_outage_in_few_blocks_and_loses_no_request`.
