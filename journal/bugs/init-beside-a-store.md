# `gateway init` accepted a directory with a store

**Found by** an independent model's check of upgrades and setup.

**How it showed.** With `log/` missing and `state/` intact, the command printed a new admin token. The gateway then refused every start, because the
two came from different initializations.

**Cause.** Only the replication crate checked for data, and it sees only `log/`.

**Fix.** The command first looks for a table, journal entry or value segment in `state/`, without opening it. The empty store of a gateway that was
started too early is still accepted.

**Test.** `init_refuses_a_store_without_its_log`.
