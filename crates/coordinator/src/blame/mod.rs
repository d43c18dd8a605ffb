//! From an invalid signature to a report: the search for culprits, its budget, and P4's holds.

mod check_queue;
mod culprits;
mod holds;
mod transcripts;

pub use self::{
    check_queue::{CheckQueue, Urgency},
    culprits::{Culprit, Findings, ShareCheck},
    holds::Holds,
    transcripts::Transcripts,
};
