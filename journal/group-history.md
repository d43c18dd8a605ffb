# Proving a group's history from its members' lists

**Problem.** A key's holder can sign without logging, and a registry with a malicious coordinator and a requester's key can have the members sign outside its log. The members' audit logs had every such statement, but nobody could collect or combine them.

## Options

| question | option | result |
| --- | --- | --- |
| What a member signs | One digest of the whole list | Not built. The signer would keep state between pages, and a gateway's failure would restart the list. |
| | Each page, with both of its cursors | Chosen. Any gateway relays any page, and the signer keeps nothing. |
| What names the group | The descriptor's hash | Not built. An audit record has only the group's id, so the signer would have to map one to the other, or sign an empty list for a hash that a gateway pairs with another id. |
| | The id | Chosen. It needs no manifest, so `audit history` works on a stopped signer too. |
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
