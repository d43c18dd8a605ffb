# An exclusion waited for members that could not object

**Problem.** After f + 1 accusations the leader waited [up to 4 s](../bugs/objection-timeout.md) for every other member, since any might hold a second package of the round (P6).
One paused member that had no part in the round delayed each exclusion in its groups by those 4 s.

**Decision.** The round id encodes the group and the selected members, and a signer declines a package that differs. The leader then waits only for the selected members.

| option | verdict |
| --- | --- |
| Wait only for the selected members, with no binding | Breaks P6: see the simulator below. |
| A new signed header | Signers and checkers of 0.3.0 would need a second format. |
| 64 bits of a hash of the group and the set, in `boot_id` | The first idea. With a salt that the coordinator chooses, a collision costs about 2^42 hashes at 4,000 groups. Without one, a group of 40 members has enough sets for a collision. |
| The member mask XOR 8 bytes of the descriptor hash | Chosen. Two sets of one group never collide. Two groups of n members can if their hashes agree in 64 - n bits, so the leader checks that no other group of the manifest fits the id. Nothing rests on a probability. |
| Also count a member's envelope for the same package as its answer | Not built. It needs a new transcript and t - 1 more signature checks, and helps only if a member stops within 0.2 s of its share. An accomplice would withhold its share and cause the same delay. And a member that has signed the first package and then seen a second one could no longer object. |

Bit 52 of the counter marks a bound id, since 0.3.0 counts from 0 and accepts counters below 2^53. The other 8 bytes of `boot_id` stay random for each process.

## Why a silent selected member still costs 4 s

**P6 needs that wait, and P3 does not.** A bundle proves the member's own signed invalid share against the package that it signed, so no timeout can get an honest member excluded.
P6 promises more: no member is blamed for a round in which members signed different packages. The round id binds the set, but not the commitments or the message. So the coordinator can still give one selected member
a second package under the same id, and that member's header is then the only proof. An exclusion is never undone, so the leader must hear that member first.

It cannot tell a paused member from a distant one that holds such a header, or from a cheater's accomplice that will never answer. The wait therefore has a bound, which P4 needs: 3 s for the longest supported round trip, and the second
that a header may wait for its report. `selected_member_that_objects_after_the_timeout_causes_a_ban_and_undoes_no_exclusion` shows both sides of it. Coordinators omit the accused in that group meanwhile, so the wait delays the record, and does not let the cheater spoil more attempts.

| alternative | result |
| --- | --- |
| Wait 100 ms for connected members, and not for others, as 0.2.0 did | Built. It [broke P6](../bugs/objection-timeout.md) when the holders of the second package were 160 ms away. |
| Wait for no member outside the round, without the binding | Built. It broke P6 in 6 of 4,000 seeds. It would not have helped a round with a silent selected member either. |
| Let another coordinator's case against the same member decide | Built and kept. That round may have no silent member, so its case is sent 100 ms after the first starts to wait. It helps only if such a case exists. |
| Count an envelope as the answer | Not built; see above. A member that was paused before its share has sent none. |
| A timeout from the member's measured round trips | Not built. A holder that is paused or cut off is late by any amount, so a shorter timeout only widens the exception to P6. |

The lab reports these rounds apart, as `silent_round_exclusion_delay`, and the others as `responsive_round_exclusion_delay`. It reads the selected members from the round id of the cheater's first invalid share,
and compares them with the injected faults, never with the delay. `exclusion_delay` still has both.

## Members of 0.3.0

They sign a package that does not match its id, so the leader must know that a silent member is upgraded. A link of version 4 shows that. The leader remembers it for an offline member only if that link was open during its term:
a signer that goes back to 0.3.0 signs nothing until a leader has sent it the exclusions, and this leader would then have seen the new link. So a member that was lost together with the previous leader is still awaited.

At first, a link of version 4 counted at once. With real processes, a member of 0.3.0 signed a second package, was killed and came back upgraded while the case waited for it. Its new link ended the wait:
the cheater was excluded after 785 ms, and the member's header banned the coordinator after 1,428 ms. Restarted with 0.3.0, the member prevented the exclusion.

| rule | verdict |
| --- | --- |
| Await every member for 4 s after its first link of a term | It slows exclusions after each failover. Most seeds of the simulator end their faults sooner, and would no longer test the short wait. |
| Fix the awaited members when the case opens | It misses a case that opens while the upgraded member's first header report is on its way. |
| Await a member for 4 s after a link of version 4 follows one of version 3 | Chosen. The member gets as long to object as any other, and a cluster without 0.3.0 is unaffected. |

Two gaps remain, both only if the leader has not seen the link of version 3. The leader may have restarted while the member was being upgraded. Or the member may go back to 0.3.0 and reach only a deposed leader.
Awaiting every offline member would close the second, and bring back the 4 s beside each dead one.
Its header reports then ban the coordinator, but may come after the exclusion of a member that did cheat.

## The simulator

`reuse_round_id` sends a member outside each package a second one under the same id. The first check of the invariant applied only to seeds without faults, and 4,000 seeds did not fail it even without the signer's check.
It now applies to every exclusion that commits within 4 s of its case, with any faults: no honest member of the group signs another package of that round, before or after.

| program | seeds | a member excluded for a round with two signed packages |
| --- | --- | --- |
| without the signer's check | 4,000 | 6 |
| with it | 4,000, and 30,000 from 9,000,000 | 0 |

The earlier check, that a timely first answer with an equivocation prevents the exclusion, now covers the selected members.

With 14 signers of 0.3.0 as processes under the new gateways and coordinators, the cheater was excluded. With `reuse_round_id` added, the coordinator was banned and no member excluded.

## Measurements

20 groups of 10 of 15, 45 signers, a round trip of 80 ms and 30 requests a second, on four CPUs of a busy machine. Three members cheat while two others are paused. The runs alternate, and each has 5 to 8 exclusions.
0.3.0 is a release build, and the new program a development build at optimization level 1.

| first invalid share to exclusion, ms | 0.3.0 | bound rounds |
| --- | --- | --- |
| slowest | 4,216; 4,185; 4,226; 4,198; 4,195 | 212; 210; 270; 217; 215 |
| median | 4,182; 4,179; 215; 193; 196 | 208; 195; 237; 195; 205 |

Three earlier pairs ran beside a compilation. Their slowest were 4,286, 4,274 and 4,346 ms with 0.3.0, and 265, **4,812** and 224 ms with bound rounds. The p99 wait of that slow run was 3 s, and its records were not kept.
Probably its retries selected a paused member, for which the leader must still wait. None of the ten runs above had such a case.
