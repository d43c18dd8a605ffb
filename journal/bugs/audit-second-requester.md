# The audit log omitted a statement's second requester

**Found by** an independent model's check of the signer.

**Symptom.** A second requester had one of the last 4,096 statements signed. The signer logged only a `repeated` count, so `audit search --requester` showed no use of that key.

**Cause.** The signer recognized a repetition by the group and the statement alone.

**Fix.** The requester's key is part of that comparison. The request id is not: a coordinator can invent any number of ids, and could grow the log with one authorization.

**Cost.** One record and one sync for each further requester of a statement.

**Test.** `logs_each_requester_of_a_statement_before_its_first_share`.
