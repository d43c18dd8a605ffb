# Forged header reports could occupy the leader

The threat model listed it, and a test of the state machine confirmed it. Reports are stored unverified, so one member could store 8,192 forged headers with one token of its failure budget. An accomplice then reported the true ones,
at two verifications each. An empty budget was not charged, so they could repeat that every 5 s.

The budget now goes into debt, and the forger is ignored for 5 s for each forgery. That keeps the long-run rate at the documented limit. One burst per colluder and term remains. Dropping a known forger's stored headers unverified
was rejected: honest members that reported the same header rely on that copy.

Test: `exposed_forger_stores_no_further_headers_until_it_has_paid_for_each`.
