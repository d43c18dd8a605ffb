//! Collects the policy declines that let the gateway refuse a request (S3).

use std::time::Duration;

use frostproof_protocol::wire::CoordinatorToGateway;

use super::Coordinator;
use crate::{AttemptKind, attempts::Progress, member_mask::has_member};

impl Coordinator {
    /// Returns whether signed policy declines and exclusions leave fewer than t members, if those
    /// of `assumed_mask` decline too.
    pub(super) fn is_declined_by_policy(&self, serial: u64, assumed_mask: u64) -> bool {
        let request = &self.requests[serial];
        let group = &self.groups[request.group_index];
        let declined_mask = request.policy_declines.get_mask();
        declined_mask != 0
            && (declined_mask | assumed_mask | group.excluded_mask).count_ones() as usize
                > group.group.descriptor.get_fault_tolerance()
    }

    /// Starts an attempt with the members that have not been asked, if their answers could complete a
    /// refusal, even if fewer than t are usable. The gateway adds up no declines across reports.
    pub(super) fn try_ask_remaining_members(
        &mut self,
        now: Duration,
        serial: u64,
        usable_mask: u64,
        progress: &Progress,
    ) -> bool {
        let request = &self.requests[serial];
        let usable_mask = usable_mask & !progress.unverified_mask;
        let unasked_mask = usable_mask & !request.answered_mask;
        if self.is_declined_by_policy(serial, 0)
            || !self.is_declined_by_policy(serial, unasked_mask)
        {
            return false;
        }
        let candidates = self.collect_candidates_except(now, serial, progress, 0);
        let other_mask = candidates.build_mask(|item| item.has_capacity && !item.rank.is_cheater)
            & !(unasked_mask | progress.unverified_mask);
        (candidates.fill_set([unasked_mask, other_mask]))
            .map(|mask| self.start_attempt(now, serial, &candidates, mask, AttemptKind::Fallback))
            .is_some()
    }

    pub(super) fn report_policy_declines(&mut self, serial: u64) {
        if self.is_declined_by_policy(serial, 0)
            && let Some(request) = self.requests.remove(serial)
        {
            let mut declines = request.policy_declines.list_declines();
            declines.retain(|(member, _)| {
                !has_member(self.groups[request.group_index].excluded_mask, *member)
            });
            self.gateways
                .send_to_leader(CoordinatorToGateway::PolicyDeclined {
                    request_id: request.dispatch.request_id,
                    declines,
                });
        }
    }
}
