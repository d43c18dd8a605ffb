# A rerun of `--retry-refused` ignored its signed replacement

**Found by** an independent model's check of the rule that keeps a cancellation while clocks are unknown. It was a regression of that rule.

**Symptom.** Cancel a pending release, and replace it with `sign --retry-refused`. Kill one of five gateways and restart another. Within a minute of the cancellation, the same command through
that gateway exited with 3, although the replacement was signed. Through the first gateway that is upgraded from 0.2.0 it still did after 70 s.

**Cause.** `client_commands/reattachment.rs` stopped at a cancellation that it could not date, and never looked up the next key.

**Fix.** At each refusal the run first looks up the next key, and follows a replacement that exists. Only the creation of a replacement depends on when the refusal happened.

**Cost.** One more look-up for a refusal that is kept. A run that began before a cancellation follows the replacement of a later run, if that exists at its look-up.

**Test.** `retry_attaches_to_the_replacement_of_a_cancellation_that_it_would_keep`. For that reason the outage test now lets its earlier run finish first, and checks that it has submitted nothing.
