# A rerun reported a refusal that had been replaced

**Found by** an independent check. A pipeline's file was refused, an operator signed it with `--retry-refused`, and the unchanged pipeline exited with 3 again. If the replacement was cancelled, it advised `--retry-refused`.

**Cause.** Without the option, `sign` used the first key of the chain, and a look-up stopped at a refusal.

**Fix.** The option now decides only whether a new request is made. When the first key replays a refusal, the job looks up the chain and attaches to its end.
Without the option a cancellation still ends the chain, so a replacement that 0.3.0 made of one is not followed.

**Cost.** Looking up first would add a call for each new file. This way only a file with an earlier refusal pays: a look-up for each key, one more, and a second submission.
Once retention has deleted a signed replacement, the refusal is the chain's end again.

**Tests.** `plain_rerun_reattaches_to_the_replacement_of_a_refusal`. `openpgp_rerun_reattaches_whatever_the_modification_time` had expected the replaced refusal. It now expects the refusal before the replacement, and the signature after it.
