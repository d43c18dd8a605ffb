# Large commands in the log

## Problem

With 100 Mbit/s between the gateways, 150 requests of 1 MiB caused 2.1 GiB of replication, and small requests timed out. There were two causes.

- Each replica let 64 batches into the log, whatever their size. A command that timed out there was still replicated, and its caller sent it again.
- Entries travel in log order, so a small entry waits for the transfer of every earlier one.

## Options

| option | verdict |
| --- | --- |
| A window in bytes for large commands | Needed: it ends the repetitions. Not enough, and not run alone: by calculation a small command still waits 170 ms per MiB ahead of it, with two followers. |
| Split a command into small entries | Not built. The applied state would have to hold partial commands across restarts, snapshots and leader changes. |
| Keep payloads outside the log, and order their hashes | Not built. A second durable store, with its own catch-up, deletion and boot gate. |
| Pieces that small frames overtake, on the entries' connection | Not built. Small frames still wait behind what TCP has in flight. |
| **Stage the batch on the followers, then append a reference** | Chosen. It only compresses the append: the follower restores the entry before Raft sees it, so nothing stored changes. |

The leader waits until a majority has the staged batch, and as long again for the other reachable followers. A follower that lacks it,
after a restart or because it runs release 0.1.0, gets the batch in the append as before.

Each replica has a window of 4 MiB for its own large commands, and the leader another for all of them, so replicas take turns. A command that
times out in its own replica's queue has cost no bytes. Its timeout starts again when it leaves the queue: under overload, every command
would otherwise start its transfer just before it expires.

## Result

`backlog_of_large_commands_is_sent_once_and_does_not_delay_small_ones`: three replicas under turmoil, each with one uplink of 100 Mbit/s that its
connections share equally. 90 commands of 1 MiB are proposed at once and repeated until they commit. Times are simulated, and writes take none. One run each.

| | large commands acknowledged | sent | longest wait of a small command |
| --- | --- | --- | --- |
| before | 15 in 60 s | 1,439 MiB | 5 s, the timeout |
| window and staging | 90 in 15.3 s | 243 MiB | 12 ms |
| the limit | 90 in 15.1 s | 240 MiB | |

## What is left

- Small entries still wait while a large one is written and applied.
- A network with one deep queue for all connections delays small commands by that queue.
- The follower that forwarded a command receives it back. Skipping that would save a third of the leader's bytes with three replicas.
