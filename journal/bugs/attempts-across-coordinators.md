# A cheater spoiled ten attempts of one request

The journal suspected it, and an independent model reproduced it. For 2 s, packets to the gateways were dropped while the leader's dispatches still arrived. The leader hedged one request to four or five coordinators, none of
which heard of the others' proofs, and the cheater spoiled 8 to 10 attempts. The limit of three was local to a coordinator. So is the API's `attempt_count`, which `docs/api.md` now says.

| change, each added to the last | spoiled attempts in that scenario |
| --- | --- |
| No further dispatch while the leader hears no coordinator, and no covering sets for one | 1 to 4; over three in 4 of 12 runs. TCP resumed the other links before that of the coordinator with the proof. |
| After such a silence, wait for the coordinators that hold the request, as long as the silence lasted | Over three in 2 of 16. The leader had handed over to a follower whose links resumed first. |
| A new leader treats each inherited request as held by any coordinator | 1 to 3 in 24 of 24. |

The history checker's P4d counted one dispatch, and excused attempts for which no other set existed. It now also counts all honest coordinators together, with no such excuse, from the moment at which f + 1 members
have accused. In the simulator that found two more causes:

- Seed 4485: a coordinator whose link to the leader was half-open selected an excluded member every second, although it had proven each share invalid. It now does so only when a leader repeats the dispatch.
- Seed 5867: a share whose check was skipped, because its sender had just been reported, counted as no failure. The request retried with the same set five times in 150 ms.

Seed 5867 also showed that a case can stay open after f + 1 accusations, and the cheater was then used again where no other set existed. [That is now limited too](simulator-search-after-the-fixes.md).

Before any proof reaches the leader, no bound is possible. Each coordinator that fails without a word has used t of n members, and P2 requires another dispatch. After five of those, some member of a 10-of-15 group has been in four attempts,
whatever the sets. In 6,000 seeds, 44 requests had more than three spoiled attempts with some before the accusations. In 4,000 seeds after the first change, none of those was in a seed without faults.

Cost: hedged and inherited requests get no covering sets and the weight of `backfill` at their coordinator. After a silence of all coordinators, one that stays silent delays its requests by up to 5 s more.

The tests are in `crates/gateway/tests/state_machine/cheater_attempts.rs`, with `proven_cheater_spoils_no_further_attempt_until_a_leader_repeats_the_dispatch` and `share_that_is_skipped_as_already_reported_counts_as_a_failure`.

## Behind a backlog of reports

An independent model's check of blame made one cheater necessary in 4,000 groups. The leader judges 500 shares a second, so it had no case for up to 23 s, and repeated each dispatch about once a second.
Each repetition let the coordinator select the cheater again, although it held its own proof: up to 39 spoiled attempts of one request, whose transcripts lengthened the backlog.

A coordinator now omits a member from the group's attempts until the leader acknowledges its report. That is recorded with the transcript, so it outlasts a cancellation and a leader change. The acknowledgement follows the case's announcement,
whose limit then applies. A lost transcript is sent again, and a dismissed one is acknowledged, so the request goes on. The coordinator's own checks have the same backlog, so a known cheater is also omitted while its share of a failed attempt awaits its check.
[That wait also outlasts a cancellation](cancellation-readmits-a-cheater.md).

Omitting the member only from the requests that it had spoiled was not enough: each other request of the group still lost an attempt at each coordinator. The omission is no exclusion, since any answer of the leader ends it.
The cost is a longer wait in a group that has no set without the cheater. Each coordinator still needs a proof of its own, so the backlog leaves at least one spoiled attempt for each that is tried.

The tests are `proven_cheater_spoils_no_further_attempt_while_its_report_is_unacknowledged` and `known_cheater_spoils_no_further_attempt_while_its_share_awaits_a_check`.

In that scenario, on a starved host, the worst request then had 5 spoiled attempts in one run and 9 in another. At most 3 shares came over a second after that coordinator's proof, where an open case allows 2. The third was not traced; a slow cheater's attempt in flight would explain it.
