# Proving a group's history from its members' lists

**Problem.** A key's holder can sign without logging, and a registry with a malicious coordinator and a requester's key can have the members sign outside its log. The members' audit logs had every such statement, but nobody could collect or combine them.

## Options

| question | option | result |
| --- | --- | --- |
| What a member signs | One digest of the whole list | Not built. The signer would keep state between pages, and a gateway's failure would restart the list. |
| | Each page, with both of its cursors | Chosen. Any gateway relays any page, and the signer keeps nothing. |
| What names the group | The id | Built first, since an audit record has only the id. Wrong: see the independent check. |
| | The id and the descriptor's hash | Chosen. The signer answers only if its manifest pairs them, and its approvals have the hash. |
| Where a page ends | Between two segments | Not built. No page would compare the hashes across that boundary, and one segment can exceed a frame. |
| | Inside a segment, which the next page reads again | Chosen, at one more read for each page. |
| An authorization whose key the manifest lacks | Ignore the entry | Wrong: a removed requester's statement, or a CI job's, would vanish from the proof. |
| | Keep and mark it | Chosen. A lying member can then make the check exit with 1, and the report names it. |

**Wrong first drafts.** The export first listed the registry's requests only after the members' lists. A request that was signed in between was then reported as signed and in no list. Listing them only before has the opposite race. It now lists twice,
and the second pass stops at the first one's newest request. The checker first verified only the authorization of a listed requester. A CI job signs other bytes, so it would have ignored all of those entries.

## Figures

One run on 12 CPUs of a Zen 5 that compilers shared, with 15 signers whose logs held 200,100 statements.

| statements of the group | export | its files | check | its memory |
| --- | --- | --- | --- | --- |
| 100 | 0.6 s | 0.5 MB | 0.01 s | 4 MB |
| 200,000, in 2 million entries | 15.5 s | 958 MB | 13.9 s | 312 MB |

**Not done.** A CI job's entry does not carry its ID token, so the report cannot tell it from an invention. The issuer's key in such a proof would be the member's word too, unless f + 1 lists agree on it.

## Independent check

**A page was valid in any deployment.** Three members served two deployments with the same operator keys. The export of the second one, for a fresh nonce, was checked under the first one's trusted manifest: PROVEN, with none of its 18 statements and no lying member.
A page now signs the descriptor hash. The signer's manifest alone could not vouch for that hash, since the registry chooses both deployment ids and can copy the group into the second manifest. The approvals are the operator's own file, and keep a retired group.

**A slow member gave no list.** The client repeated a query after its response timeout of 3 s, although the gateway waits 20 s, and each repetition queued behind the first at the member. With unoptimized programs and 90,000 statements, two of three lists timed out. The client now waits as long as the gateway.

These held, with a group of 2-of-3 as separate processes: signers of 0.3.0 are named and give no list; their logs give lists after the upgrade; a retired group is proven; a request that a restore has lost is reported; and five exports during a backfill of 90,000 statements were all proven.
