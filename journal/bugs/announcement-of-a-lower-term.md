# A restored leader's announcement was lost

Found by an independent model's check of recovery. A cluster was restored from a backup while the old leader hung. The signers returned no exclusion to it, even after the old leader was killed.

A restore can lower the term. A signer discarded the new leader's list of evidence while a link with a higher term was open, and a leader announces itself only once per link.

A signer now keeps such a list, and applies it when that gateway has the highest term among its links. A coordinator had the same defect. It has also ignored the exclusions, bans and
cases that followed the announcement, so it closes that link when it loses the old leader, and gets all of them on the next.

Tests: `returns_a_bundle_to_a_restored_leader_once_the_link_of_a_higher_term_ends` and `reconnects_to_a_gateway_of_a_lower_term_once_the_leader_is_lost`.
