//! Collects the policy declines that let the gateway refuse a request, and relays their confirmation (S3).

use std::time::Duration;

use frostproof_protocol::{
    Hash, MemberMask, Signed,
    wire::{CoordinatorToGateway, CoordinatorToSigner, DeclineQuery, DeclineStatus},
};

use super::{Coordinator, permits::Permission};
use crate::{AttemptKind, Output, attempts::Progress};

impl Coordinator {
    /// Returns whether signed policy declines and exclusions leave fewer than t members, if those
    /// of `assumed_mask` decline too.
    pub(super) fn is_declined_by_policy(&self, serial: u64, assumed_mask: MemberMask) -> bool {
        let request = &self.requests[serial];
        let group = &self.groups[request.group_index];
        let declined_mask = request.policy_declines.get_mask();
        !declined_mask.is_empty()
            && (declined_mask | assumed_mask | group.excluded_mask).len()
                > group.group.descriptor.get_fault_tolerance()
    }

    /// Starts an attempt with the members that have not been asked, if their answers could complete a
    /// refusal, even if fewer than t are usable. The gateway adds up no declines across reports.
    pub(super) fn try_ask_remaining_members(
        &mut self,
        now: Duration,
        serial: u64,
        usable_mask: MemberMask,
        progress: &Progress,
    ) -> bool {
        let request = &self.requests[serial];
        let unasked_mask = usable_mask & !request.answered_mask;
        if self.is_declined_by_policy(serial, MemberMask::EMPTY)
            || !self.is_declined_by_policy(serial, unasked_mask)
        {
            return false;
        }
        let candidates = self.collect_candidates_except(now, serial, progress, MemberMask::EMPTY);
        let other_mask = candidates.build_mask(|item| item.has_capacity && !item.rank.is_cheater)
            & !unasked_mask;
        let select_set = |mask: MemberMask| {
            (candidates.fill_set([unasked_mask & mask, other_mask & mask]))
                .filter(|mask| !(unasked_mask & *mask).is_empty())
        };
        match self.obtain_permission(now, serial, unasked_mask | other_mask, select_set) {
            Permission::Granted(mask) => {
                self.start_attempt(now, serial, &candidates, mask, AttemptKind::Fallback);
                true
            }
            Permission::Requested => true,
            Permission::Denied => false,
        }
    }

    pub(super) fn report_policy_declines(&mut self, serial: u64) {
        if self.is_declined_by_policy(serial, MemberMask::EMPTY)
            && let Some(request) = self.requests.remove(serial)
        {
            let mut declines = request.policy_declines.list_declines();
            declines.retain(|(member, _)| {
                !self.groups[request.group_index]
                    .excluded_mask
                    .contains(*member)
            });
            self.gateways
                .send_to_leader(CoordinatorToGateway::PolicyDeclined {
                    request_id: request.dispatch.request_id,
                    declines,
                });
        }
    }

    pub(super) fn relay_decline_query(&mut self, query: Box<DeclineQuery>, nonce: Hash) {
        let Some(group_index) = self.groups.find_index(&query.descriptor_hash) else {
            return;
        };
        let (group, mut keys) = (&self.groups[group_index], Vec::new());
        for (member, signer_index) in group.iter_members() {
            let signer = &mut self.signers[signer_index];
            if !group.excluded_mask.contains(member) && signer.get_ready_link().is_some() {
                let count = &mut signer.get_link_mut().pending_query_count;
                *count = count.saturating_add(1);
                keys.push(signer.key);
            }
        }
        let message = CoordinatorToSigner::QueryDecline { query, nonce };
        self.outputs.push_back(Output::Signers(keys, message));
    }

    /// Returns `None` if the signer has answered all queries already.
    pub(super) fn relay_decline_status(
        &mut self,
        signer_index: usize,
        status: Box<Signed<DeclineStatus>>,
    ) -> Option<()> {
        let signer = &mut self.signers[signer_index];
        let count = &mut signer.get_link_mut().pending_query_count;
        *count = count.checked_sub(1)?;
        self.gateways
            .send_to_leader(CoordinatorToGateway::DeclineStatus {
                operator_key: signer.key,
                status,
            });
        Some(())
    }
}
