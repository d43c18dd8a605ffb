//! The history checker: decides P1 to P8 and P10 from what a run left behind.
//!
//! [`check_history`] is a pure function. It first reduces each node's records, and the clients'
//! history, to a [`Digest`], and then decides over the merged digests. So each machine of a run can
//! reduce its own files, and only the digests need to be collected. `files` and `final_state`
//! hold all the I/O.

mod audit;
mod blame;
mod cheater_attempts;
mod clients;
mod digest;
mod evidence;
mod files;
mod final_state;
mod input;
mod nodes;
mod report;
#[cfg(test)]
mod tests;

use rayon::prelude::*;

pub use audit::preserve_audit_records;
pub use digest::Digest;
pub use files::{
    check_directory, digest_directory, is_final_state_outdated, write_conditions, write_digest,
};
pub use final_state::{collect_final_state, settle_cluster, write_final_state};
pub use input::{
    Conditions, DeliveryException, FinalState, NodeRecords, RunHistory, StoredBan, StoredExclusion,
    StoredRequest,
};
pub use report::{CheckReport, Promise, PromiseResult};

/// The final state must be that of a healed cluster that has had time to finish its work.
pub fn check_history(history: &RunHistory) -> CheckReport {
    let (manifest, conditions) = (&*history.manifest, &history.conditions);
    let mut digest = (history.records.par_iter())
        .map(|(node, records)| nodes::digest_records(conditions, node, records))
        .reduce(Digest::default, Digest::merge);
    let events = &history.client_events;
    clients::check_requests(
        &mut digest,
        manifest,
        conditions,
        events,
        &history.final_state,
    );
    evidence::check_bundles(&mut digest, manifest, &history.final_state);
    digest.decide_promises(manifest, conditions)
}
