# A ban dismissed the cases of correct rounds

Found by an independent model that tried to reproduce two untraced infinite exclusion delays. A coordinator equivocated in one round of one group. Its ban dismissed 11 to 20 cases of
other groups, each with 14 accusations, and the cheater stayed a member. The cause was the rule of [ban-dismissal.md](../decisions/ban-dismissal.md), which protects P6 when a second header is still unknown.

A ban now dismisses only its own round's cases. The others continue, but an exclusion then needs the answer of every member that could have signed, with no timeout. An answer rules out a second header
at that member, now that [headers outlast a crash](lost-headers.md), which was the earlier objection to this option. The history checker's rule is unchanged: no exclusion for an equivocated round after the ban.

| how to keep the case | verdict |
| --- | --- |
| Change what `Ban` applies | Replicas of two releases would diverge. |
| A new command | Needs command version 3, so it ends the way back to 0.2.0 and does nothing during an upgrade. |
| Keep it in the leader's memory and import the bundle | Lost at a leader change. |
| Store the case under the hash of the coordinator's key | Chosen. `Ban` closes the cases of its round, and those whose key holds the banned key. Every release treats the key as opaque otherwise. |

The store no longer refuses a case that commits after its round's ban, so the leader repeats that ban. Cases that a leader of 0.2.0 opened are still dismissed.

## What remains impossible

Take two runs in which f + 1 honest members accuse, and one further member M says nothing for a time T. In the first, M is an accomplice, and P4 demands the exclusion. In the second, M is honest and paused,
and has signed another package of that round, so P6 forbids it. The leader receives the same messages in both, for any T. A quorum does not help, because one holder suffices for P6 and the coordinator chooses it.
So every rule breaks one promise in one of the runs. The choice here:

| the coordinator | rule | what can break |
| --- | --- | --- |
| has no proven equivocation | Wait 4 s. | P6, if every holder is silent for longer. The excluded member did sign an invalid share. |
| is banned | Wait for M. | P4, until M answers. The case stays open, the accused is the last choice everywhere, and its next invalid share under another coordinator excludes it. |

Neither can exclude an honest member. The second gives the adversary nothing, since the coordinator could have signed a second header for that round.

Tests: `case_outlasts_a_ban_for_another_round_and_is_decided_by_the_last_member` replaces the test of the old rule. The checker's P4a exempted all rounds of a banned coordinator. It now exempts equivocated
rounds, and groups with a member that is stopped or ignores cases; one that only withholds shares is no excuse. The simulator also reads the [stored answers](accusations-lost-with-a-leader.md), and
lets a case stay open only if each missing one is such a member's. Without that exemption no product could pass both P4a and P6, by the two runs above.

A second reading looked for a way around the two runs, and found none:

| idea | verdict |
| --- | --- |
| Wait only for the members of the case's package | The coordinator can list any member in a second package, beside invented commitments. |
| Do not wait for a member that is itself accused | An accomplice that never cheats keeps the case open just as well, and the accused one may hold the other header. |
| Exclude after a longer timeout | It breaks P6 for a holder that is paused for longer. |
| Count answers from all terms | [Done](accusations-lost-with-a-leader.md). |
