# Where the audit log's end is recorded

## Problem

A log without its last write or its newest segments has the bytes of an intact, shorter one. `audit verify` called it intact, a search said that the member had not signed, and the signer signed lists of a group's statements that lacked some.
Only a record outside the log can show the loss.

## Options

| option | verdict |
| --- | --- |
| A head file that is synced with each write | It doubles the syncs that a share waits for. |
| **A head file that is written after each sync, and left to the kernel** | Chosen. It is never ahead of the durable log, so no crash raises a false alarm. |
| That file inside `audit/` | An old copy of that directory would bring its own. It is beside it. |
| Send the signed head to the gateways, and compare at a start | It would also show a `data_dir` that goes back as a whole. Not built: it needs a new link version, since a gateway of 0.4.0 closes a link on an unknown message, and replicated state for each of 2,500 signers. The member would also rely on the registry to keep it. |

## What a signer does with a loss

It must sign on, and the loss must outlast the next write of the head file. So the new segment continues from the lost hash, and names the surviving one. Putting the segments back then completes the chain, and 0.4.0 reports a gap.
The segment's number skips one, because a search and a list compare hashes only beside a gap in the numbers or between segments that they read anyway.

The first plan was that gap alone. Every later search would then have failed, also after a restore from a backup of a running signer. With the surviving hash, a search answers and adds a note.

## A disk that goes back as a whole

If the head file goes back with the log, the disk equals that of a signer that wrote less, and no local rule can tell them apart. So the last option above was built after all, with link version 5.

| question | choice | what lost |
| --- | --- | --- |
| Who keeps the head | Each gateway, in memory and in a file that it rewrites at most every 10 s. | The replicated log: 500 commands a second from 2,500 busy signers, and a rollback of the registry's site would take them too. Memory alone fails when a whole site loses power, which is when a disk loses a synced write. |
| When it is sent | 200 ms after a sync, at most every 5 s, and at a stop. Never by an idle signer. | With each share: a signature for each round, and the coordinator would have to pass it on. |
| Whether a start waits for it | No. The signer may continue the shorter chain, so it looks for the hash in its segment. | Waiting lets a silent registry stop a signer. Comparing only positions misses a log that has grown past the lost head. |
| How the loss is recorded | A file in `audit/`. | A new segment that continues from the lost hash, as above. The chain may have forked by then, and the writer would have to stop for it. |
| Old heads that a registry replays | Each head has the count of recorded rollbacks, and one below the log's is ignored. | A list of lost heads grows with each replay. |
| A second restore | Each head repeats the last 16 lost heads, and readers look for each in the log again. | The first version stored one loss and sent only the count. [A second restore then hid it](../bugs/second-restore-hid-a-rollback.md). |
| A new disk | The loss is recorded, and lists are still given, since each shows where the log starts. | Without lists, five new disks in a group's life would end its proofs for good. |

A signer replaces a gateway's head only after it has compared it, and has synced the record of a loss. It answers no query for a list during a comparison.

## What remains

Records that no gateway has heard of, or has not saved before its own crash (K59). Ending that needs another party's acknowledgement before each share leaves: a second wide-area round trip for each request, and a registry that can stop the signer.
A registry can also withhold a head. `--expect-hash` covers both, up to the last hash that the operator kept.

## Cost

One write of 512 bytes to the page cache for each sync, which took 0.8 to 0.9 µs in a Python loop. No signing run was timed.
A backup that is copied during a write can have a later head than log. The loss that it then shows is real, but ends that member's lists.
For the gateways' copies, a busy signer makes one signature and sends each gateway about 160 bytes every 5 s. It syncs nothing more. After a crash it reads its last segment once more.
