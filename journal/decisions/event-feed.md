# The event feed

Problem: to learn of an exclusion, a ban, an edition or a lost member, a caller polled four lists and compared them, and none could be resumed from its end. Alerts gave a count and no name.
Nothing here was measured; the choices follow from the requirement that every gateway gives the same feed.

| where events come from | verdict |
| --- | --- |
| Merging the existing tables when a page is read | Not built. Tokens and editions have no common order, and an edition's predecessor is not stored. |
| Each gateway records what it sees | Not built. A cursor would work on one gateway only, and a replaced one would have no past. |
| **`apply` appends to one table** | Chosen. Accepting and finishing a request write nothing to it. A batch costs one more look-up in a hash table, and a tick one more write. |

## Spare members

Only the leader sees outages, so it proposes them. The state keeps each group's reported mask, and a report is a compare-and-swap on it. So a command that commits twice adds nothing, and a new leader
repeats nothing. It leaves every bit as it is until it has watched for 10 s, which is also how long an outage or its end must last. A member that keeps returning within 10 s is never reported.

An event for each signer, in place of each group, would be far smaller. But a scoped token must see only its groups, and expanding the event by the current manifest would change old pages with each edition.
So a signer in 100,000 groups yields 100,000 events, and those alone are deleted after a million more. A pass over the groups runs only when the settled outages or the feed have changed.

## Cursors

A number alone would skip events silently after a restore, which reuses numbers. The cursor therefore has a checksum of the event before it. The cluster's incarnation would also have invalidated the cursors that a restore leaves valid.

## Alerts

A label for each group and member would make up to 1.5 million series. The rules keep their expressions, which already handle replaced and unready gateways, and their descriptions query three metrics that name ten each.
