# A cursor revealed other groups' release labels

**Found by** an independent model's check of the API.

**How it showed.** `?release=LABEL&limit=1` had a `next_cursor` exactly if a group outside the token's scope had used the label.

**Cause.** The next entry of the index became the cursor before its group was checked. Hidden entries also used up the page's scan limit of 10,000.

**Fix.** A page ends at a visible request, and only visible ones count against the scan limit. Hidden ones never end a page with a `release` filter. After each 250,000 requests that it skips,
the scan changes between the label's index and that of the token's groups, and the end of either ends it.

**Failed attempt.** The first fix ended the page after 250,000 hidden requests, which still confirmed a larger label.

**Rejected.** Scanning only the token's own groups reveals nothing, but a token for many groups would page through its whole history to find one release.

**Cost.** One page can read about twice the smaller of the label's requests and the token's history. The duration of a call still grows with the label's size.

**Tests.** `cursor_does_not_reveal_the_release_of_another_group` and `cursor_does_not_reveal_a_release_of_over_250_000_requests_in_another_group`.
