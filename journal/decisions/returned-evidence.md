# Exclusions that a restore loses

## Problem

Back up, let a member be excluded, restore, and restart that member and the coordinators. The coordinators select it again, the other
members still decline packages that list it, and the group hangs. A lost ban likewise sends requests to a coordinator that all decline.

## Options

Compared by reasoning, not measured.

| option | verdict |
| --- | --- |
| Signers forget what the leader does not list | A gateway could then reinstate any cheater, against B5. |
| A decline names the excluded member | It is an unproven claim, so one member could remove any other. The store would still lack the evidence. |
| Signers return the bundles from memory | A signer in 2,000 groups could hold 10,000 messages, and a restart of all members would lose the exclusion. |
| **Signers keep the bundles on disk, and only their ids in memory** | Chosen. |

## Details that mattered

- **No new acknowledgement.** The leader announces each commit to the group anyway. A signer has one bundle in flight and rotates
  through the rest, so one that the leader cannot verify does not block the others.
- **One bundle per exclusion.** A member can be excluded again before the old bundle returns. The store keeps the first, and the
  signer replaces its own with the leader's. Otherwise it would return its own forever.
- **No case is opened.** A case is refused if its coordinator is banned, and that ban may be the later event (B5). So the leader calls
  the offline checker's function, and a new command stores the result. Ten members that return a bundle cost one verification.
- **A signer of 0.1.0 returns nothing.** One upgraded member of the group is enough.
