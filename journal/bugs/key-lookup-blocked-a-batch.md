# One group's failing key look-up timed out a whole batch

**Found by** an independent model's check of the clients.

**Symptom.** In a batch of several groups without pinned keys, one group whose look-up kept getting 503 made every request time out unsubmitted.

**Cause.** Both clients fetched all keys one after another, each with the batch's whole timeout, before the first submission.

**Fix.** Up to 32 look-ups run beside the submissions, and a group's requests are submitted once its key is known. A look-up that
has failed for the look-up timeout goes to the back of the queue.

**Rejected.** Submitting without the key would get statements signed whose signatures the client cannot verify or return.

**Cost.** Up to 32 further connections, and in Python as many threads. Groups that are queued behind 32 failing ones wait for one look-up timeout.

**Tests.** `failing_key_lookup_delays_no_other_group_of_a_batch` in both languages.
