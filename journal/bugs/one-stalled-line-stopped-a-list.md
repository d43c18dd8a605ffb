# One stalled line stopped `sign --from -` (K49)

Found by an independent check. Lines arrived slowly through a pipe, one named a group without members, and the run ended with "no line was signed".

- **Cause.** A signature counted when its line was printed. Lines are printed in order, so the signed ones waited behind the stalled one for its whole timeout.
- **Fix.** The client records when a batch last got a signature, and the command asks it.
- **Cost.** None.
- **Tests.** `signature_counts_while_its_result_waits_for_an_earlier_request`, and `timeout_of_one_line_stops_the_run_only_if_no_later_line_was_signed_meanwhile`, which replaces the expected failure.
