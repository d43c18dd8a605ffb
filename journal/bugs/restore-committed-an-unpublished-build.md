# A restore committed a build that was never published

**Problem.** An independent check added a gateway with one build of edition 3, and published a corrected build. A later restore on that gateway committed the first build. A retired group signed again, and the other gateways never became ready.

**Cause.** The restore compared only serials, and preferred the `manifest` file when they were equal. It also recorded that file in `data_dir` before it had read the source, so the right file would then have been refused.

**Fix.** The restore records nothing until it has decided.

| the file | result |
| --- | --- |
| The same serial, another content | The committed edition wins, and is marked as committed so that a start prefers it too. |
| The same, but it lists other gateways, or the committed edition does not verify | The restore fails and names the conflict. The operator may have meant a separate cluster, and the original may still run. |
| A later serial | It must be a valid successor of the committed edition, which was not checked. The restore says that it uses the file. |
| The same serial as an edition that is only in a directory's log | The restore fails and names the conflict. |

A valid later file that was never published is still committed. The restore cannot tell it from an edition that was published after the backup, or built for new gateways.

**Cost.** A separate cluster with other gateways needs a later serial.

**Test.** `restore_keeps_the_committed_edition_against_a_build_that_was_never_published`.
