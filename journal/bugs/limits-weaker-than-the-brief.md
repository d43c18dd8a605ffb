# Documented limits that are weaker than the brief

An independent model compared the limits that the manual of 0.2.0 admits with the brief. Each one that is weaker is a bug, unless no fix is possible. This is the state of each.
"Possible, not built" means that the bug is open. A verdict without a link is an argument from the manual and the design: nothing was prototyped or model-checked for it.

## An acknowledged request is signed or refused, and never lost

| limit | state |
| --- | --- |
| Stale disks on a majority of gateways lose requests unnoticed. So does a rollback of a single gateway. | No fix while a majority suffices to commit: every copy may be gone, and an old disk is a valid earlier state. Since then, [witnesses](../decisions/witnesses.md) detect most such rollbacks. |
| So does a rollback of a gateway's disk and manifest to when it was the only one, or of all gateways of an earlier list. | [Partly fixed](editions-rolled-back-with-the-disk.md): its peers tell it. No fix while none of them reaches it. Since replaced by [witnesses](../decisions/witnesses.md). |
| A single gateway takes damage to its last write for an incomplete write, and drops it. | Nothing can recover the only copy. Detection is possible, not built: a second synced write before each acknowledgement would tell the two apart. Since [built](last-write-of-a-sole-voter.md). |
| `declare-lost` can lose requests if another disk was rolled back. | No fix: the two disks may have held the only copies. [The model](../decisions/restart-beside-a-dead-peer.md) shows the loss. The command refuses if it finds a disk empty or damaged. |
| That declaration ends when the other gateways restart. | Possible, not built, and a lasting one would prolong the risk above. |
| With one of three or two of five gateways dead, or one dead while all others restart, a restart stops the cluster until an operator acts. | No safe fix while a disk may be stale: in [the model](../decisions/restart-beside-a-dead-peer.md), skipping the dead peer loses a commit. For one dead of five, skipping is safe if at most one disk is stale; that weaker guarantee was not adopted. |
| Such a restart also waits for a listed gateway that has never run. | Not fixed. A stale disk cannot tell it from one that has joined since, and a rule that omitted it [lost requests](omitted-gateway-had-joined.md). Since then, a gateway [runs before its edition](../decisions/learners-before-the-edition.md). |
| If the leader dies within a membership change and only a leaving voter has its last entries, no election succeeds. | [Fixed](leaving-voter-blocked-the-election.md): that voter relays them, unless its peers have already voted for a higher ballot. Letting it campaign [loses a commit](../decisions/membership.md). |
| One of three gateways that dies during a re-key cannot be declared lost. | Open: [possible, not built](declaration-during-a-change.md). A replacement with its key ends the outage. Gone with [re-keying in place](../decisions/learners-before-the-edition.md). |
| A restore loses later requests, outcomes and cancellations, and later exclusions that no signer holds. | No fix: it is for the loss of a majority of the disks, and a backup cannot hold what came after it. Fixed around it: [enrollments return](restore-loses-enrollments.md) once their members connect, and [an incomplete disk is refused](restore-of-an-incomplete-disk.md). |
| A backup holds no keys and no manifest. | Keys are left out on purpose. The manifest is now [in the log](../decisions/editions-in-the-log.md), and so in a backup. |
| After retention a request gets 404, and its idempotency key is free. | Intended: an operator sets it, and only finished requests are deleted. Early deletion by one wrong clock is [fixed](retention-and-wrong-clocks.md). A refused request now [keeps its key](../decisions/final-cancellation.md). |
| Progress needs a majority of the gateways and one honest coordinator. | No fix for the majority: two sides of a partition would give one request two outcomes. Signers that coordinate among themselves are possible, not built. |
| A malicious gateway can stop progress and blame, and lie to its clients. | Byzantine replication is possible, not built; it would replace Raft. No server can protect a caller that does not verify under a pinned key. |
| Policy, a deadline, a cancellation, a retirement or a stolen gateway key refuses a request although ten honest members are reachable. | Intended: each is an explicit refusal that a member, the caller or the registry has asked for. Refusals by [a withdrawn decline](stale-policy-declines.md) and [behind other requests' refusals](policy-refusals-opened-the-circuit.md) are fixed. So are replayed declines, except those of signers that run 0.2.0 or earlier, whose links are now [refused](../decisions/refused-links.md). |
| A refusal does not prove that no signature exists. | No fix: a coordinator that has t shares can withhold the signature. |

## A cheater is excluded within three attempts

| limit | state |
| --- | --- |
| The three attempts were counted at one coordinator, for one second of a case, and only while another set existed. | [Partly fixed](attempts-across-coordinators.md): once f + 1 members have accused, the count covers all honest coordinators, whatever sets exist. A case that stays open allows [two attempts for each request](simulator-search-after-the-fixes.md). |
| A leader change discarded accusations. | [Fixed](accusations-lost-with-a-leader.md). |
| Until a proof reaches the leader, each coordinator may select the cheater. | [No fix](attempts-across-coordinators.md): each silent coordinator requires another dispatch. No member has observed the share by then. `known_issue_k1_cheater_spoils_an_attempt_at_each_coordinator_that_cannot_report` |
| Behind a backlog of share checks, a cancelled request selected a known cheater again. | [Fixed](cancellation-readmits-a-cheater.md). |
| Other requests in flight are spoiled too. | No fix while a group signs concurrently: their packages left before the first invalid share arrived. |
| A member that cheats only for a colluding coordinator is never excluded. | No fix: no honest node receives the share. |
| A share that came over 10 s after the timeouts led to no exclusion. | [Fixed](dropped-share-checks.md). |
| A ban dismissed all open cases of its coordinator. | [Fixed](cases-after-a-ban.md). Such a case waits for every member's answer, and that entry shows why no rule keeps both promises there. |
| A coordinator's crash loses the invalid shares that it has not reported. | Storing finished proofs is possible, not built. [No fix](shares-lost-with-a-coordinator.md) for shares in flight. `request_is_signed_although_a_crash_loses_its_unreported_invalid_share` |
| Two invalid shares that cancel go unnoticed. | Possible, not built. It takes a check of every share of every successful round: 9,000 a second at the peak, where the brief calls 10,000 a failure. The signature is valid, and no attempt is spoiled. |
| Silence, delay, declines, unsigned garbage and a stalling coordinator are only routed around. | No fix: they leave no proof, and a slow member must never count as guilty. |

## An equivocating coordinator is blamed, and no member

| limit | state |
| --- | --- |
| An equivocation goes unnoticed if its headers do not meet within the windows. | [Partly fixed](lost-headers.md): headers outlast a signer's crash, and the leader keeps them while it has room. Longer windows on disk are possible, not built; no bounded store covers every pause. `late_header_bans_its_coordinator_only_within_8192_rounds` |
| An equivocation that is found after an exclusion undoes nothing. | Partly fixed: the leader [waits 4 s for every member](objection-timeout.md), now [only of the round](../decisions/bound-rounds.md), and [no wait suffices for every run](cases-after-a-ban.md). Readmitting the member, which did sign an invalid share, is possible, not built. |
| During an upgrade, a ban dismissed only its own round's cases. | That is [now the rule](cases-after-a-ban.md), since the brief spares members only for the equivocated round. |

## Scale and isolation

| limit | state |
| --- | --- |
| Floods by a peer, a token holder or anyone who reaches a port can slow other groups. | Partly fixed: [idle connections](idle-connections-block-links.md), [the API's memory](api-memory-outside-budgets.md), [unread HTTP/2 bodies](unread-http2-bodies.md), [list calls](abandoned-lists-block-gateway.md) and [forged headers](forged-header-debt.md). Further limits for each client are possible, not built. No node can prevent a flood that fills its link. |
| Requests that members keep declining delay others of the same group, requester and format. | [Partly fixed](remaining-delays.md): a new request is dispatched at once behind up to 15 others. Dispatching each is possible, not built, and would give up the bound on the dispatches of a group that cannot sign. `known_issue_k4_transient_declines_of_16_requests_delay_another` |
| 0.2.0 ran on at most 400 machines, and misses some of its own targets. | Possible, not done. Only 0.1.0 ran on 1,000 machines, and the fixes since 0.2.0 were tested on one. |

## Limits of the trust model

No fix is possible for these.

- t members can sign anything, and more than f can stop their group: that is the threshold. Replacing excluded members needs a key rotation, which the brief leaves out.
- A stolen operator key signs as its owner does, so it can get that member excluded. A bundle proves only what a key signed.
- A stolen requester key or token authorizes what its owner could, until it is withdrawn.
- A restored or cloned memory image holds the same nonces. Without a VM generation counter or trusted hardware, the copy cannot tell that it is one. A crash, which the brief names, loses the nonces and is safe.
