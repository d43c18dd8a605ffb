# A rerun of `--retry-refused` ignores its signed replacement

**Found by** an independent model's check of the rule that keeps a cancellation while clocks are unknown. It is a regression of that rule, and open, with no test yet.

**Symptom.** Cancel a pending release, and replace it with `sign --retry-refused`. Kill one of five gateways and restart another. Within a minute of the cancellation, the same command through
that gateway exits with 3, although the replacement is signed. Through the first gateway that is upgraded from 0.2.0 it still did after 70 s.

**Cause.** `client_commands/reattachment.rs` stops at a cancellation that it cannot date, and never looks up the next key. Following a replacement that exists needs no clock.
