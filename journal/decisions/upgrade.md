# Upgrading a running 0.1.0

## Problem

The signers belong to 2,500 organizations and upgrade last, so a 0.2.0 registry must work with 0.1.0 signers and clients for
months. `testdata/releases/` shows that stored files open, but no test ran two releases together. 0.2.0 changes the links, the
elections, the boot gate and the log's commands.

## Options

| option | verdict |
| --- | --- |
| A cargo test that builds the last release | It needs that release's source and a second build of the workspace. |
| Peers scripted to send version 1 messages | The unit tests have some. They share the new code's assumptions about the old code. |
| A script that takes two program directories | Chosen: `scripts/check/check-upgrade.py`. It runs before a release, and not in CI. |

## Method

The old lab writes a cluster of 8 groups, 15 signers and 2 coordinators. The old load generator (50 requests/s), command line and
Python client run throughout. The script follows the changelog's steps. It takes the first gateway back to 0.1.0 once. After each
gateway it kills the leader twice and pauses it twice. After each gateway and coordinator, and twice among the signers, a new
signer cheats and must be excluded. So until the signers' turn, all accusations come from 0.1.0.

At the end every gateway must return the documents that 0.1.0 returned before the upgrade, apart from added fields. Each audit log
must contain its last hash from 0.1.0, both releases' checkers must prove each bundle, and the history checker must pass.

## Results

All runs were on one busy machine, and all but the last with development builds of 0.2.0.

| gateways | leaders lost | exclusions | runs of the command line, Python, load generator | failed runs |
| --- | --- | --- | --- | --- |
| 3 | 16 | 8 | 513, 109, 16 | 0 |
| 5 | 24 | 10 | 355, 88, 24 | 0 |
| 3, with the step back | 17 | 8 | 307, 74, 18 | 0 |
| 5, with the step back | 25 | 10 | 729, 182, 23 | 0 |
| 5, with the step back, to the archive's build of 3cda8b5 | 25 | 10 | 547, 113, 23 | 0 |

Leadership passed in all four directions between the releases. The history checker ran only in the last three runs, on 3,918, 5,011 and 5,011 requests:
the first lacked `behaviors.json`, and the second used the new lab, which cannot read the old lab's records.

The setup guide of 0.1.0 also passed, once and by hand, with 0.2.0 for the registry's nodes and commands and 0.1.0 for the members'
and the client's. It covers a new group, a new signer and a replaced coordinator.

## What the runs showed

- An upgraded gateway dials the others' `address` for manifest delivery. A gateway of 0.1.0 rejects that and logs a warning. It does no harm.
- The changelog lacked several steps, found by comparing the two manuals: the disk reserve, the stricter start, the lower bound of
  `max_pending_bytes`, cursors across releases, and manifests that the old clients cannot read.

Not covered: the full topology, separate machines, and partitions while the releases are mixed.
