# One lost segment ended every listing

**Found by** an independent check.

**How it showed.** After `restore --accept-data-loss` of a backup with one damaged segment, the page that reached that segment got 503 and no cursor, for good. The older requests were readable by id and in no list, and no group's history could be exported.

**Cause.** A page returned the first error of any request's read.

**Fix.** A page passes a lost request, and names it in `lost_items` with the id and statement hash from the index file. `frostproof requests` prints the rest and exits with 1, Python raises `IncompleteListError` after the last item, and the console shows a note.
`history export` lists the statement as `unfinished`, since the check would otherwise accuse the registry of having signed it secretly.

A page skips only a segment that is lost to the cluster: the gateway has no peer, or each peer has answered that it has no copy. Skipping any unreadable segment would be simpler, but a client that gets 503 finds the whole page at another gateway, and an older client ignores the new field.
Recording the accepted loss in the log was not chosen. It would miss a loss without a restore, and would have to be undone by a repair.

**Cost.** A client of 0.4.0 gets a list without the lost requests, where it got an error. While a peer is down, a page with a lost segment still gets 503.

**Found beside it.** A list of pending requests took exactly one candidate more than a page scans. If retention deleted one of them during the page, the candidates ended first, and the page had no cursor. They are now read in chunks, without an end of their own.

**Tests.** `listing_passes_a_segment_only_once_no_gateway_has_it_and_names_its_requests`, `lists_serve_what_survived_and_name_the_lost_requests`, `test_listing_yields_later_pages_before_it_raises_for_lost_requests`,
and `pending_candidates_do_not_end_after_the_scan_limit_of_a_page`.
