# A signer's own files blocked the edition that revoked a stolen key

**Found by** three independent models' checks, of blame, recovery and upgrades.

**Symptom.** With the documented policy and `--registry-gateways`, signers refused the edition that removed a gateway, and all later ones.
`manifest approve` could withdraw a requester that the policy named, after which the signer did not start.

**Cause.** A policy's requester had to be in the extract or the approvals, and a removed one is in neither. More widely, each delivery read
the configuration, the key, the shares, the approvals and the record of editions, and any error refused the edition.

**Fix.** `KeyringLoader` keeps the last valid policy, shares and approvals. A delivered edition fails only for a fault of its own; it takes
effect even if it cannot be saved. An unknown requester is an error only for a reload that adds its name.

**Rejected.** Remembering removed names in `data_dir` would keep the error at a start, but a signer with an empty or old disk, or one that
0.2.0 left in this state, could then not start. Keeping them in the approvals needs a field that 0.2.0 rejects.

**Cost.** A misspelled requester gets only a warning at a start. An edited policy no longer takes effect at the next delivery.

**Tests.** `policy_that_names_a_removed_requester_blocks_no_edition_approval_or_start`, `invalid_local_files_block_no_delivered_edition`.
`unknown_requester_allows_nothing_and_no_reload_adds_one` replaces the case that required the start to fail.
