# Seven simulator seeds failed the stricter count of spoiled attempts

**Found by** 100,000 seeds from 7,000,000 on commit 7588f31. No other check failed, nor did any of 200 isolation seeds.

**Symptom.** A cheater spoiled four or more attempts of a request after f + 1 members had accused it.

| seeds | cause | state |
| --- | --- | --- |
| 7021505, 7043041, 7066034, 7073166, 7085638 | The lab stamped a signer's records with its wall clock, which the simulator makes jump, and the checker compares the times of different signers. | Fixed: signers' records use the same true time as coordinators'. These seeds pass. |
| 7037670 | The third of three accusers could send to nobody for 26 s, and no set without the cheater existed. Each time its 5 s suspension ended, it was selected again. | Fixed in the coordinator. |
| 7024068 | A slow cheater answered four attempts after its exclusion. All had started before it sent its first share. | The count was wrong, and is replaced. |

## An accusation that reaches nobody

No node can tell that run from one in which the third member is down, and has observed nothing. There, omitting the accused for good would be an exclusion without f + 1 accusations.

| option | verdict |
| --- | --- |
| Accusers tell the coordinators | A new message, which in this seed would not have arrived either. |
| Accusers decline packages that list the accused | One accusation would act as an exclusion, and the cheater would still send its share. |
| Suspend the accused while its case is open | An exclusion without accusations. |
| The leader counts spoiled attempts for each request | Each leader change resets the count, and a cheater that delays its shares is counted too late. |
| Each request has two attempts with the accused, and its id assigns them to coordinators | Chosen. It needs no message, and holds across leader changes. Every new request still tries the accused. |

An attempt that the accused declines, or answers with a valid share, is not counted. One that it leaves unanswered is, since it may answer later.

**Cost.** While a case stays open for over 5 s and a group has no set without the accused, a request waits if it has used both attempts, or if both of its coordinators are down or banned. The group then has fewer than t honest members,
so P2 allows that. A coordinator that restarts forgets its attempts. One that holds 1,024 counted attempts of a group omits its accused members until their cases close.

**Tests.** `crates/coordinator/src/tests/open_cases.rs`.

## The count

It dated an attempt by the cheater's share. The cheater chooses that time, so no product could pass: it holds back its shares until it is accused. The checker now dates an attempt by its start, and by the share only if the start has no record.
It also lost three exemptions: accusers that crash later, groups that end with fewer than f + 1 members running, and a banned coordinator's correct rounds beside a silent member.

A second reader found that count too weak: attempts in flight gave a product three more, and a start in the accusation's millisecond was skipped. If any spoiled attempt starts in or after that millisecond, those in flight now count too.

## The zone-loss wave

One of three full-size waves failed the old count with six shares, on a starved host. Its records were not kept. Four starved runs of the unfixed product, with 120 signers on four CPUs and 6 to 12% cheaters, did not repeat it, but showed the likely cause.
In them 1,027 requests got an invalid share after f + 1 accusations, up to three each. Every one of those attempts had started before the accusations, in one case by 12 s: a paused cheater answers its whole backlog at once.
The other candidate is an exclusion that took longer than the suspension, as that wave's p99 of 6 s did. The limit above covers it.

One of those three waves, on a starved host, had a p99 wait of 19.9 s, which was not traced. Three waves at fb11eb4, whose host took at most 5% of the CPU time, showed neither that nor a failed check.

## The next search

With these changes and [stored answers](accusations-lost-with-a-leader.md), 100,000 seeds from 8,000,000 and 60 isolation seeds passed. An earlier pass over the first 25,000 had found seed 8005047, which that entry describes.

## A partition that the checker did not know

With release 0.3.0, seeds 7024068 and 7037670 pass. One of 8,000 later seeds, 7004902, failed the count of further attempts: a coordinator started a third one 0.5 s after the case had opened.
It was cut off from the leader for another 3.9 s, so it could not know. The checker assumed a bound on every frame's delay in a seed without faults, and overlooked that a lasting partition is drawn apart from those.
Such a seed now has no bound. The attempts of a coordinator that has received the case still count.
