# A ban dismisses all of its coordinator's cases

Problem: in simulator seed 76193, a coordinator was banned for round 4, and 136 ms later a cheater was excluded for its round 11, which was equivocated too (P6). No honest holder of the other header
answered within the 100 ms for objections. The member had cheated, so P3 held, and so did B5, which limits P6 to known equivocation. But the leader knew enough to distrust that round.

An earlier failure of this kind was answered by exempting seeds with lasting partitions from that clause of the checker. That was a wrong diagnosis: this seed has no such partition. The exemption is gone.

| option | verdict |
| --- | --- |
| After a ban, wait for every member's answer | A silent member keeps the case open forever, and a holder that has crashed has lost its header. |
| The leader proposes no exclusion for a banned coordinator's case | The case never closes, and an exclusion that is already proposed can commit after the ban. |
| The store closes all of the coordinator's cases when it applies the ban | Chosen. It already refuses new ones. |

The cost is to P4: a cheater whose case is open at that moment is excluded only when it cheats under another coordinator. That gives a malicious coordinator nothing new, since it could always dismiss a case by signing a
second header for its round.

Replicas must agree, so the old rule holds at command version 1, and its two tests now run at that version.

This rule broke P4, and was replaced: see [cases-after-a-ban.md](../bugs/cases-after-a-ban.md).
