# Re-keying a single gateway stopped the service

**Found by** an independent model's check of the operator's procedures.

**Symptom.** The edition was accepted, the membership never changed, and no correction reached the signers.

**Cause.** Nodes fetch editions only from listed gateways, and nothing required a running one to stay listed.

**Fix.** A gateway refuses a delivered edition that keeps none of the current gateway keys, unless it lists one of them as stolen.

**Cost.** Replacing all gateways takes two editions.

**Test.** `edition_that_keeps_no_gateway_is_refused` in `crates/gateway/src/driver/editions.rs`.
