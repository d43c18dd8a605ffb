# Calls in progress outlived the revocation of their token

**Found by** an independent model's check of the API, and by reading the journal's list of doubts.

**How it showed.** `PUT /v1/manifest` installed its edition although the token was revoked during the verification. A waiting call returned a signature and its
payload minutes after the revocation. A gateway that knew a leader, but needed over 250 ms for a read barrier, served `/v1/status` to a revoked token.

**Cause.** Only commands carry their token through the log. Everything else checked the token once, at the start.

**Fix.** A publication passes a read barrier and checks the token between verification and installation; that instant orders it against a revocation. A wait withholds an outcome
that arrives after the revocation and answers 202, since a 401 would hide the acknowledgement. Status and metrics use the local token table only while no leader is known.
At command version 1, a token call passes the same barrier just before its proposal.

**What cannot be fixed.** A gateway without a leader cannot learn of a revocation, and its status must stay readable, so it uses the tokens that it last knew.
Answering 503 there was built and undone: it broke the promise that the status needs no leader, and an independent model's check found that `frostproof status` then hid an outage's cause.
No other rule helps: a partitioned gateway receives the same messages whether or not the others have revoked the token, so it must answer both cases alike. A `DELETE` that waited for every gateway
would let one dead gateway block the revocation of a stolen token. A time limit on the local table would only move the 503 to long outages. Test: `known_issue_revoked_token_reads_the_status_of_a_gateway_without_a_leader`.
While a gateway runs 0.1.0 the log has no conditional command, so two admins whose revocations commit concurrently still revoke each other; `recover-token` repairs that.
If upgraded gateways refused such revocations, clients would repeat them on the old ones, whose token table is up to a second old, so the race would get wider. And while the
last old gateway is down, a stolen admin token could not be revoked. Test: `known_issue_concurrent_revocations_at_command_version_1`.

**Cost.** `/v1/status` is 503 on a gateway that knows a leader and cannot catch up within 5 s. `/readyz` and `metrics_listen` still answer.
An independent model's check of the fix found that, with a full disk, this 503 blamed the leader. It now comes after 1 s and names the disk (`failure_names_a_blocked_disk`). That check expected a 200,
which would accept revoked tokens for as long as the disk is full.

**Tests.** `edition_is_not_installed_after_the_revocation_of_its_token`, `waiting_call_gets_no_signature_after_the_revocation_of_its_token`,
`revoked_admin_revokes_nobody_on_a_lagging_gateway_at_command_version_1`, `revoked_token_reads_no_status_on_a_lagging_gateway_that_has_a_leader`.
