# Searches listed nothing, or everything, without an error

**Found by** three independent checks that followed the guides' procedures for a leak.

**How it showed.** `requests --requester` found no request of a trusted publisher that the members verify, by its requester's name or key. `--digest sha3-256:HEX` found nothing for a signed digest.
`--token-id ''` listed every request, so the guide's pipeline cancelled every group's pending ones. The guide's commands revoked nothing if two tokens had one name.

**Cause.** A job authorizes with a key of its own, and that is the indexed one. The check of an algorithm's spelling ignored `-` but not `_`. An empty parameter counted as absent.

**Fix.** A requester's key also selects the publishers that have it, even removed ones, whose requests are indexed by their id. Spellings are compared without separators.
An empty `token_id` gets 400, and the command line and the Python client reject every empty filter. The guide loops over the tokens of a name.

**Cost.** A search by a requester's key reads the list of revoked tokens for each page.

**Tests.** `id_token_has_the_scope_of_its_publisher_until_that_is_removed`, `filter_that_cannot_be_meant_is_an_error`, `test_empty_filter_is_an_error`.
