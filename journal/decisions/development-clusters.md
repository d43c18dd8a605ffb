# Ports and process lifetime of development clusters

## Ports

A cluster's ports are written into its manifest by one process and bound later by others, and a port is
unbound again whenever a test kills its node. Several clusters run at once, and the full topology holds
17,500 connections.

| option | why not, or why |
| --- | --- |
| Bind port 0 and close it | The port is in the ephemeral range, where any outgoing connection may take it. |
| A loopback address per cluster | Only Linux routes all of 127.0.0.0/8 without set-up. |
| A lease file per block of ports | A directory that nobody deletes holds its lease forever. |
| A shared cursor over 10,000 to 32,767 that skips bound ports | Chosen. A port comes up again only after about 22,000 others. |

## Lifetime

A killed test must not leave 2,500 processes behind. `PR_SET_PDEATHSIG` needs `unsafe`, is Linux only, and
fires when the spawning thread ends, not the process. Instead the nodes join the process group of a
one-line shell watchdog, which kills its group when a pipe from the supervisor closes.

## A race that the design missed

One of 14 parallel tests failed with "another process is using it" on a data directory that it had just
initialized. A `flock` belongs to the open file, and a child that another thread is spawning holds every
descriptor until `exec`. Locks are now released explicitly, and ports are probed without listening.
