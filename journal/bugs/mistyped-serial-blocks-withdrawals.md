# A mistyped serial blocked every later withdrawal

**Found by** an independent model's check of the operator's procedures.

**Symptom.** After one `approve` with a file that had serial 33 for 3, every `approve` and `enroll` failed until the registry reached serial 33.

**Cause.** `node.decisions.json` held one serial, taken from an unsigned file, and both commands refused any lower one before they looked at the terms.

**Fix.** The file records each withdrawal's group, terms and serial. A lower serial is refused only if it lists one of those terms again, and `approve` then still applies and records its withdrawals.

**Rejected.** Recording only a serial that the signer has loaded: a withdrawal that precedes the reload would then have no protection.

**Cost.** To approve a term again that was withdrawn under a mistyped serial, the operator deletes its entry, as the error says. `approve` with an outdated edition offers to withdraw the terms that it lacks.

**Test.** `mistyped_serial_blocks_only_the_terms_that_were_withdrawn_under_it`.
