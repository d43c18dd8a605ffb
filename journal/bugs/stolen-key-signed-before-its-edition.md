# A stolen key's request was signed after the gateways had revoked the key

**Problem.** An independent check left a request of one gateway pending, and revoked that gateway's key with an installed header, or with a publication that failed. Both other gateways logged the revocation.
When the signers returned, the request was signed.

**Cause.** The dispatcher asked only the committed manifest. The replica's own list of stolen keys, which needs no commit, closed links and did nothing else.

**Fix.** The driver gives that list to the state machine in each pass, before any verdict or dispatch. Requests of such a key are cancelled at the coordinators and refused as `authorization_revoked`, also those that arrive later.
A new leader adopts no retained signature for one. That refusal commits only under a committed edition, so until there is one the request is withheld, where it used to be dispatched.
A peer's unsigned report of a theft does not count, since a stolen gateway could then have other gateways' requests refused.

**Cost.** One read lock in each pass of the driver, and a look-up in a set that is usually empty for each request.

**Tests.** `requests_of_a_stolen_key_are_refused_before_its_edition_commits`, `requests_of_a_stolen_key_are_withheld_until_an_edition_is_committed`, `new_leader_accepts_no_retained_signature_for_a_stolen_key`.
