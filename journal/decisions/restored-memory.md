# What a restored signer can consult

## Problem

A signer's unused nonces are in memory. A restored copy that signs another package with one of them gives a coordinator an equation for the key share (P5).
Release 0.4.0 detected only a VM generation counter, and called the rest inherent. An independent check asked whether it is. The budget was no further sync or round trip for each share.

## Two kinds of restore

**A process or container checkpoint** restores the memory, but not the kernel. So the kernel can tell.

| option | verdict |
| --- | --- |
| Compare the audit log's end on disk with the one in memory | The first idea, since each share follows a write anyway. It misses a checkpoint that includes the container's files, a copy on another machine, and a coordinator, which has no log. |
| The kernel's boot id | It misses a restore on the same machine. |
| The process id, or `MADV_WIPEONFORK` | A checkpoint tool restores the id, and a restore is no fork. |
| The start time in `/proc/self/stat` | It would do, but needs `/proc` and a formatted read for each message. |
| **The inode number and change time of a pipe that the process holds** | Chosen. The tool must create the pipe again, and no system call sets either value. One `statx`, with no disk. |

The check is in `VmGeneration::restart_if_changed`, which both roles already call after computing a message and before sending it.

**A virtual machine's snapshot** restores the kernel and the clocks too, and the disk with them, since a file system does not survive otherwise. No fix exists without the hypervisor's help.
Take the state just before a package arrives. The original receives package A, and the copy package B, from a coordinator that has kept both ends of the connection.
All that the copy can read is in the snapshot or comes from that coordinator, so its run equals one in which A was never sent, and in that run it must answer.

| option | why it fails |
| --- | --- |
| Fresh hardware randomness | The copies then differ, but neither knows of the other, and the commitment has already fixed the nonce. |
| Commit to the nonce only after the message is known | The share still depends on the other members' commitments, which follow. The window only gets shorter, for a further round trip. |
| A lease from the gateways | The copy measures the lease with its restored clock. |
| Ask a third party to consume the nonce | Sound, but it is a round trip and a durable write for each share, and that party could then leak the key with a coordinator. |
| The host's time, from the real-time clock or a PTP device | It is the hypervisor's help again, like the counter, and whether it goes back is a setting of each hypervisor. Not built. |

## Cost

One `statx` for each input and each message of a signer, and for each batch of messages of a coordinator. In a Python loop on a busy machine, the call took 1.2 µs, against about 500 µs for a single round. No signing run was timed.

## What was not shown

No real checkpoint was restored: CRIU 3.17 does not start on the kernel at hand (`Unexpected rt vDSO area bounds`).
`restored_process_withholds_its_share_without_a_vm_generation_counter` imitates the restore. It creates the process's pipes again between the computation of a share and its sending.
