# Nodes loaded an edition that changed or deleted a requester's key

**Found by** a review of the specification, which corrected the page and not the code.

**Symptom.** An edition built without `--previous` could re-key a requester, or delete the entry that lists a gateway's key as stolen.

**Cause.** The update rules left requesters out, because one leaves a signer's extract when none of its groups lists it.

**Fix.** Gateways and coordinators refuse a deleted or re-keyed requester, and signers a re-keyed one. The keys are recorded in
`loaded-edition-details.json`, since 0.2.0 rejects a new field in `loaded-edition.json`.

**Cost.** A second file, and a second hash of the manifest at each load. The first start after an upgrade has no requesters to compare.

**Tests.** Two new cases of `start_and_reload_may_add_and_retire_but_not_delete_or_redefine`. `replaced_requester_key_needs_approval` had loaded such an
edition by SIGHUP, and now restarts the nodes without their records; its assertions are unchanged.
