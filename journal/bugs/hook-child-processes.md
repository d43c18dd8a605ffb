# A hook's children outlived it, and turned `allow` into a decline

**Found by** an independent model's check of signers.

**Symptom.** A script's hung command survived each timeout, without bound. A script that started a background command and printed `allow` timed out.

**Cause.** Only the direct child was killed, and the signer waited for the end of the output before it waited for the exit.

**Fix.** Each query has its own process group, which a timeout, a reload or SIGTERM kills. Once the process has exited and there is output, the signer
reads what the pipe holds and decides. The background commands of a hook that has answered are left alone.

**Tests.** `children_of_an_interrupted_hook_are_killed`, `verdict_counts_while_a_child_holds_the_output_or_relays_it`.
