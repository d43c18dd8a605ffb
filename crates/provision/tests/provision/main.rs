//! Key files, manifests and approvals.

mod incremental;
mod loading;
mod terms;
mod transitions;
