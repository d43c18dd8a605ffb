//! Keeps an unanswered package as long as its link, so that a share is checked however late it is (P4).

use std::time::Duration;

use frostproof_flow::Cost;
use frostproof_protocol::wire::RoundOutcome;

use super::Coordinator;
use crate::{Output, attempts::MAX_RETAINED_COST, failure::Failure};

impl Coordinator {
    /// Frees the capacity that the attempt's pending members hold.
    pub(super) fn expire_attempt(&mut self, round_counter: u64) {
        self.record_stalls(round_counter);
        let attempt = &mut self.attempts[round_counter];
        let mask = std::mem::take(&mut attempt.pending_mask);
        attempt.expired_mask |= mask;
        let attempt = &self.attempts[round_counter];
        for slot in attempt.iter_slots(mask) {
            (self.signers).release_round(slot.signer_index, round_counter, attempt);
            let link = self.signers[slot.signer_index].get_link_mut();
            link.expired_rounds.insert(round_counter, attempt.cost);
        }
        self.advance_attempt(round_counter);
    }

    /// `outcome` is `None` at the end of the link. Returns `None` if the round has not expired there.
    pub(super) fn settle_expired_round(
        &mut self,
        now: Duration,
        signer_index: usize,
        round_counter: u64,
        outcome: Option<&RoundOutcome>,
    ) -> Option<()> {
        let link = self.signers[signer_index].get_link_mut();
        link.expired_rounds.remove(&round_counter)?;
        (self.metrics.dropped_share_checks).inc_by(outcome.is_none().into());
        self.attempts.reactivate(round_counter);
        let attempt = &mut self.attempts[round_counter];
        let member = (attempt.iter_slots(attempt.expired_mask))
            .find(|slot| slot.signer_index == signer_index)
            .expect("a link lists only the rounds in which it expired")
            .member;
        // So old a reply says nothing about the signer's latency or health.
        if let Some(RoundOutcome::Share(envelope)) = outcome
            && attempt.try_add_envelope(member, *envelope)
            && let Some(request) = self.requests.get_mut(attempt.request_serial)
        {
            request.record_share(attempt.summary_index, member);
        }
        if let Some(RoundOutcome::PolicyDecline(decline)) = outcome
            && let Some(request) = self.requests.get_mut(attempt.request_serial)
        {
            request.add_policy_decline(now, member, &self.signers[signer_index].key, **decline);
            request.record_failure(attempt.summary_index, member, Failure::PolicyDecline);
        }
        attempt.expired_mask.remove(member);
        self.advance_attempt(round_counter);
        Some(())
    }

    /// A signer drops its rounds with its link, so closing the link is how a package is withdrawn.
    pub(super) fn limit_unanswered_packages(&mut self, now: Duration) {
        while let Some(round_counter) = self.attempts.find_evictable(self.checks.get_total_cost()) {
            self.expire_attempt(round_counter);
        }
        while self.attempts.get_inactive_cost() > MAX_RETAINED_COST {
            let (size_bytes, signer_index) = (self.signers.iter().enumerate())
                .map(|(index, signer)| {
                    (
                        signer
                            .iter_expired_rounds()
                            .map(|entry| entry.1)
                            .sum::<Cost>(),
                        index,
                    )
                })
                .max()
                .expect("an attempt has members");
            let key = self.signers[signer_index].key;
            tracing::warn!(peer_key = %key, size_bytes, "closing a link with too many unanswered packages");
            self.outputs.push_back(Output::CloseLink(key));
            self.disconnect_signer(now, signer_index);
        }
    }
}
