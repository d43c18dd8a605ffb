//! Key files, manifests and approvals.

mod loading;
mod terms;
