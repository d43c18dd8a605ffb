# A backlog of cases slowed the release of a healthy group

**Found by** an independent check. It was the known issue K2.

**Symptom.** Eleven signers shared one CPU while a cheater was excluded from 2,000 groups. A release of 100 packages in a group without the cheater took up to 10 s, in place of 0.2 s.

**Cause.** Each slice of the signer's thread checked two cases and a bundle, [whatever rounds were queued](cases-starved-rounds.md). That is several times the work of the slice's rounds. The repeated attempts with the cheater tripled the load too.

**Fix.** While rounds are pending, and for 200 ms after the last, a slice's checks are followed by a pause of seven times their duration. The duration is measured, so this holds on a starved CPU and for any group size.
A case that finds no backlog is checked at once, and a conflicting header is still answered on arrival.

**First try.** The pause applied only while a round was queued at that moment. The releases took 0.7 to 1.1 s: a signer that waited for its sync or the next batch started checks, and so took the CPU from the others.

**Result.** The three releases took 0.3, 0.6 and 0.9 s, with 1,200 cases still open.

**Cost.** A signer with constant traffic works through a backlog of cases with an eighth of its thread, which is roughly 100 cases a second in groups of 15.

**Test.** `backlog_of_cases_yields_to_the_rounds_of_another_group`.
