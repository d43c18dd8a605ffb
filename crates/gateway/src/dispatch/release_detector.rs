//! Finds the releases among one group's small live requests, by their times of acceptance.

use frostproof_protocol::RequestId;

use super::{MIN_MARGIN, TURN_SIZE};

#[derive(Default)]
pub(super) struct ReleaseDetector {
    /// Of the current run: the consecutive requests that have one time of acceptance.
    run_unix_ms: u64,
    run_length: usize,
    /// The requests of the run that count as single ones so far.
    single_ids: Vec<RequestId>,
    /// The time of the last run that was longer than `TURN_SIZE`.
    release_unix_ms: Option<u64>,
}

impl ReleaseDetector {
    /// Returns `None` for a single request. For one of a release, returns the earlier requests that
    /// have turned out to belong to it.
    ///
    /// Each chunk of a call has its own time, and chunks mix in the log. So a short run also belongs
    /// to a long one that is within `MIN_MARGIN` of it.
    pub fn record_request(
        &mut self,
        id: RequestId,
        accepted_at_unix_ms: u64,
    ) -> Option<Vec<RequestId>> {
        if std::mem::replace(&mut self.run_unix_ms, accepted_at_unix_ms) != accepted_at_unix_ms {
            self.run_length = 0;
            self.single_ids.clear();
        }
        self.run_length += 1;
        if self.run_length > TURN_SIZE {
            self.release_unix_ms = Some(accepted_at_unix_ms);
        }
        let is_near = |unix_ms: u64| {
            u128::from(unix_ms.abs_diff(accepted_at_unix_ms)) < MIN_MARGIN.as_millis()
        };
        if self.release_unix_ms.is_some_and(is_near) {
            return Some(std::mem::take(&mut self.single_ids));
        }
        self.single_ids.push(id);
        None
    }
}
