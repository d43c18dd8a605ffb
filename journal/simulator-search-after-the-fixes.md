# Seven simulator seeds failed the stricter count of spoiled attempts

**Found by** 100,000 seeds from 7,000,000 on commit 7588f31. No other check failed, nor did any of 200 isolation seeds.

**Symptom.** A cheater spoiled four or more attempts of a request after f + 1 members had accused it.

| seeds | cause | state |
| --- | --- | --- |
| 7021505, 7043041, 7066034, 7073166, 7085638 | The lab stamped a signer's records with its wall clock, which the simulator makes jump, and the checker compares the times of different signers. | Fixed: signers' records use the same true time as coordinators'. These seeds pass. |
| 7037670 | One of the accusers could not reach the leader for over 10 s, and no set without the cheater existed. | Open; the seed still fails. |
| 7024068 | By its trace, the cheater's shares came late, for attempts that several coordinators had started before the accusations. | Open; the seed still fails. |

The open ones are the [known limit](attempts-across-coordinators.md) that coordinators learn of a cheater only from the leader. The checker was not loosened for them.
