//! From an invalid signature to a report: the search for culprits, its budget, and P4's limits.

mod check_queue;
mod culprits;
mod holds;
mod open_cases;
mod permits;
mod transcripts;

pub use self::{
    check_queue::{CheckQueue, Urgency},
    culprits::{Culprit, Findings, ShareCheck},
    holds::Holds,
    open_cases::OpenCases,
    permits::Permits,
    transcripts::Transcripts,
};
