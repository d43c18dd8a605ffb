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

## What remains

If the head file goes back with the log, the disk equals that of a signer that wrote less, and no local rule can tell them apart. That is a whole `data_dir` that goes back, a disk that loses a synced write in a power loss within about 30 s, or someone who rewrites both files.
`--expect-hash` covers those, up to the last hash that the operator kept. The last option above could fix it, so it is the known issue K59.

## Cost

One write of 512 bytes to the page cache for each sync, which took 0.8 to 0.9 µs in a Python loop. No signing run was timed.
A backup that is copied during a write can have a later head than log. The loss that it then shows is real, but ends that member's lists.
