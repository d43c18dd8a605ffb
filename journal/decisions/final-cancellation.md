# A cancellation is final

**Problem.** `sign --retry-refused` replaced a cancellation that preceded its start, and kept one that followed it. No message orders a process's start against a commit, so clocks decided.
Seven rounds of fixes ([history](../bugs/retry-refused-and-cancellation.md)) added wall clocks, a monotonic age in a header and a delay in `cancel`, and left three known issues.
Retention and restores also forgot cancellations.

| option | result |
| --- | --- |
| More clock rules | Each earlier one had a case that resembled a pause. |
| A log position as the run's start | The call that fetches it can be late. |
| Never replace a cancellation; the user names a generation | Chosen. The arguments decide, and a rerun has the same arguments. |

**The keys.** Generation 0 has the earlier keys, so a rerun finds the requests of 0.3.0, and follows a replacement that 0.3.0 made of a cancellation. Other generations add `-gN`.
A generation inside the hashed label could collide with another release label.

**Gaps.** Retention keeps refusals, so a chain of replacements loses only a signed request. That is a predecessor only for `openpgp`, when it is dated in the future.

- A look-up goes on past one absent key, and past a signed `openpgp` request whatever its date. Otherwise the passing of that date would hide the replacement.
- A postdated replacement of a postdated signature is an error that names `--generation`, so no gap has two keys. Looking up all 101 keys took 16.6 s for a new file in an earlier trial.
- The same look-ahead covers one refusal that 0.3.0 has deleted. The listing that covered more is gone.

**minisign.** The comment's key covered the file's signature, which changes once retention has deleted the file's request. It now covers the file's statement and name.
It is looked up first, so a cancelled file's digest is not signed again, and a stored comment yields the whole signature file. The earlier key is looked up too, but is never used for a new request.

**Restores.** A backup cannot know of a later cancellation, so a restore refuses what is pending as `restored`. Keeping those requests would need a record outside the lost cluster.
Both clients of 0.3.0 read the code as a string.

**Declared losses.** `declare-lost --accept-data-loss` had the same bug, which an independent check showed: the one intact disk held the request, and only the lost ones its cancellation.

| option | result |
| --- | --- |
| The new leader proposes the refusals | Dispatch would have to wait for that commit, and submissions race with it. The store would need a record of the last incarnation. |
| Every replica applies `RefusePending` with the first entry of a higher incarnation | Chosen. No leader acts before it has applied that entry. The entry has no time, so such a refusal bears the time of its acceptance. |

A restore applies the same command. A lost revocation revives its token. Revoking all tokens, as a restore does, would stop every pipeline after each such declaration, so the operator is told to repeat it.

**Cost,** in look-ups for a new file:

| format | plain, before and after | `--retry-refused`, before and after |
| --- | --- | --- |
| `dsse`, `sshsig`, `raw` | 0, 0 | 1, 2 |
| `openpgp` | 2, 3 | 2, 4 |
| `minisign` | 0, 3 | 2, 8 |

Before, a retry also read the status twice, and after any deletion made a listing or five times these look-ups. `cancel` exits a second sooner.

**Tests.** The tests of the clock rules went with them. The outage test cancelled a request to get a refusal; `retry_replaces_a_refusal_after_an_outage` lets it expire, and has an outage of 18 s.
