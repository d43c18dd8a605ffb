# Members approve requesters and formats

An enrollment covers a group's descriptor, but not who may request signatures. So whoever delivered a signer's manifest could replace a
requester's key under the same name, or add the format `raw`, and every member signed.

| option | verdict |
| --- | --- |
| Put the terms into the descriptor | Rotating a requester's key would need a new group key. |
| Trust the first manifest, and record it in `data_dir` | An empty disk would trust whatever manifest it finds. |
| List keys in `[policy]` | Safe only for operators who opt in, and a signer of 0.1 rejects unknown settings. |
| **A file beside the operator key, written only by commands that show the terms** | Chosen. |

Three details came from looking for other ways to widen the terms:

- A requester is approved with its name. Policies name requesters, so swapping the names of two approved keys would bypass one.
- Approvals are stored by group key. Otherwise the same key under another group id would look like a new group.
- `manifest enroll` in a script approves only new groups. Otherwise a draft that adds one group could widen all the others unseen.
  That first left two holes. With `--online` the script approved an extract that nobody could have read, so it now needs `--yes`. And to a
  signer of 0.1.0, which has no approvals, every group looked new; an earlier enrollment file without an approvals file now approves nothing.
  Requiring `--yes` everywhere would be simpler, but a setup script written for 0.1.0 would then produce signers that decline everything.

A policy that named a requester also made a signer refuse the edition that removed it, which blocked a revocation. A name that the
approvals know is now accepted.
