# A cursor revealed other groups' release labels

**Found by** an independent model's check of the API.

**How it showed.** `?release=LABEL&limit=1` had a `next_cursor` exactly if a group outside the token's scope had used the label.

**Cause.** The next entry of the index became the cursor before its group was checked. Hidden entries also used up the page's scan limit of 10,000.

**Fix.** A page ends at a visible request, and only visible ones count against the scan limit. Hidden ones have a bound of 250,000, nine times a release wave, so a label with more
requests than that can still be confirmed.

**Rejected.** Scanning only the token's own groups reveals nothing, but a token for many groups would page through its whole history to find one release.

**Test.** `cursor_does_not_reveal_the_release_of_another_group`.
