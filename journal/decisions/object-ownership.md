# Which objects a cluster owns, and which it may delete

Problem: in 0.4.0 an original deleted [a restored cluster's objects](../bugs/restored-cluster-shared-its-objects.md), [a change of the store](../bugs/change-of-store-lost-segments.md) lost segments, and [deleted requests stayed](../bugs/deleted-requests-stayed-in-the-store.md).
The store holds the only copy, so a wrong deletion is a loss, and a missed one is a leak. The options below were compared by argument, and only the chosen ones were built.

## Ownership

| option | verdict |
| --- | --- |
| A restore refuses a store that has its original's objects | That is the normal recovery, with an unchanged configuration. |
| The restored cluster pins the objects with a marker | An original of 0.4.0 ignores it, and a newer one could not delete its payloads. |
| A restore rewrites the incarnation in each record | It renames every file, so no earlier backup could repair the cluster, and the next backup would copy everything. |
| **The prefix is the running cluster's, and the rest of the name is the content's** | Chosen. No record changes, and a cluster that was never restored keeps its names. Any prefix can supply an object, since its hash is verified. |

Copying only in the background would keep a restore from a data directory fast. But the restored cluster may not run for days, while its original deletes. So the restore copies, and the background only finishes what failed, such as cold objects.
CopyObject would spare the transfers, but cannot cross stores, needs hard links in a directory, and verifies nothing.

A killed restore leaves its prefix. Recording that id, so that the next restore deletes it, was dropped: a machine snapshot from during a restore would later delete a live cluster's prefix.

## Deletion

| option | verdict |
| --- | --- |
| Delete each object that has no record | A lagging gateway lacks the newest records. |
| The same, below the number of recorded segments | The first plan. But a rolled-back or cloned cluster has the same prefix and reuses the numbers, so its retention deletes the other history's only copies. With this rule, `lagging_or_rolled_back_gateway_deletes_no_object_that_it_does_not_know` fails. |
| The same, for objects older than the period | A copy of the store resets the times. |
| Keep each deleted segment in the replicated state | It needs a command version, and grows every snapshot. |
| **Each gateway notes the hashes whose deletion it has applied** | Chosen. 8 bytes for each segment, in a sparse file. It needs no read barrier, and works before a raise. |

So an object stays if every gateway that had its segment is replaced before the deletion succeeds. It is logged.

## An accepted loss

`declare-lost --accept-data-loss` keeps the incarnation id, and so the prefix.

- Objects that the lost log had written have other hashes, and are kept and logged.
- Objects that it had deleted have records again. An acknowledged period had deleted those requests, so no promise is broken. The listing notes them as missing, they get 503, and a backup can repair them. Retention reads only index files, so it can delete them again.
- A gateway that had applied the deletion checks the record again before each one. It reconciles only while it has a leader, so one that was cut off does not delete what a repair has put back.

## A change of the store

| option | verdict |
| --- | --- |
| Refuse to start until the new store has every object | It blocks the documented rolling change, needs the store at the start, and leaves the copying to the operator. |
| Only report missing objects, and ask the peers | It works only while a peer still has the old store. This remains the fallback. |
| **Remember the old settings, read through, and copy** | Chosen. The file holds the path of the secret, and not the secret. |
