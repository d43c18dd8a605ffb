//! From an approved round to its share, which leaves only once its audit record is durable (P10).
//!
//! Approval emits the record, and the next slice computes the share while the disk syncs. The nonce
//! stays in its pool until then, so a round that waits holds no secret.

use frostproof_protocol::{
    ShareEnvelope, Signed,
    wire::{DeclineReason, RoundOutcome, SignerToCoordinator},
};

use super::{Signer, Time, envelope::create_envelope, verification::VerifiedRound};
use crate::{Outgoing, SignedRound};

pub(super) struct ApprovedRound {
    pub round: VerifiedRound,
    /// The audit batch that holds the record of the round's statement.
    pub batch_number: u64,
    /// Keeps the replies of all links in the order of service.
    pub sequence_number: u64,
}

impl Signer {
    /// Reports that the batches of [`super::Output::AppendAuditLog`] up to `batch_number` are durable.
    pub fn handle_audit_log_synced(&mut self, now: Time, batch_number: u64) {
        self.advance_time(now);
        self.audit_buffer.mark_synced(batch_number);
        self.release_shares();
    }

    /// While the audit log is unavailable, every round is declined, also those that wait for it.
    pub fn set_audit_log_available(&mut self, is_available: bool) {
        self.is_audit_log_available = is_available;
        if !is_available {
            self.release_shares();
        }
    }

    pub(super) fn start_audit_sync(&mut self) {
        if self
            .links
            .values()
            .any(|link| !link.approved_rounds.is_empty())
        {
            self.flush_audit_records();
        }
    }

    /// Returns whether there was any round to sign.
    pub(super) fn sign_approved_rounds(&mut self) -> bool {
        let mut rounds = Vec::new();
        for link in self.links.values_mut() {
            for approved in link.approved_rounds.drain(..) {
                let round = &approved.round;
                let commitment = &round.request.commitments[round.commitment_index].1;
                rounds.push((link.pool.take_nonce(commitment), approved));
            }
        }
        if rounds.is_empty() {
            return false;
        }
        let keyring = &*self.keyring;
        let results = self.map_in_parallel(rounds, |(nonce, approved)| {
            let result = nonce.map(|nonce| create_envelope(keyring, &approved.round, nonce));
            (approved, result)
        });
        for (approved, result) in results {
            let peer = approved.round.get_coordinator();
            let link = (self.links.get_mut(&peer)).expect("the round was taken from this link");
            self.metrics.self_checks.inc_by(result.is_some().into());
            match result {
                Some(Ok(envelope)) => link.held_shares.push((approved, envelope)),
                Some(Err(error)) => {
                    link.release_request(&approved.round.request);
                    let group = approved.round.group.get_id();
                    tracing::error!(%group, %error, "withholding a share; the key share in memory or the hardware may be faulty");
                    self.send_reply(&approved.round, Err(DeclineReason::SelfCheckFailed));
                }
                None => {
                    let request = &approved.round.request;
                    link.release_request(request);
                    self.decline_round(peer, request, DeclineReason::UnknownCommitment);
                }
            }
        }
        self.release_shares();
        true
    }

    fn release_shares(&mut self) {
        let synced_batch_number = self.audit_buffer.get_synced_batch_number();
        let is_durable = |approved: &ApprovedRound| approved.batch_number <= synced_batch_number;
        let mut shares = Vec::new();
        for link in self.links.values_mut() {
            let first_index = shares.len();
            shares.extend(link.held_shares.extract_if(.., |(approved, _)| {
                is_durable(approved) || !self.is_audit_log_available
            }));
            for (approved, _) in &shares[first_index..] {
                link.release_request(&approved.round.request);
            }
        }
        shares.sort_by_key(|(approved, _)| approved.sequence_number);
        for (approved, envelope) in shares {
            let envelope = is_durable(&approved).then_some(envelope);
            self.send_reply(
                &approved.round,
                envelope.ok_or(DeclineReason::AuditLogUnavailable),
            );
        }
    }

    /// Replies to a round whose nonce is consumed.
    fn send_reply(
        &mut self,
        round: &VerifiedRound,
        result: Result<Signed<ShareEnvelope>, DeclineReason>,
    ) {
        let peer = round.get_coordinator();
        let replacement = self.create_replacement(peer);
        let (outcome, signed_round) = match result {
            Ok(envelope) => {
                self.metrics.shares.inc();
                let signed_round = SignedRound {
                    group: &round.group,
                    statement_hash: round.statement_hash,
                    package: &round.package,
                    header: &round.header,
                    commitment: &round.package.commitments[round.commitment_index],
                };
                (RoundOutcome::Share(envelope), Some(signed_round))
            }
            Err(reason) => {
                self.metrics.count_decline(reason);
                (RoundOutcome::Decline(reason), None)
            }
        };
        let reply = Outgoing::Coordinator(SignerToCoordinator::Reply {
            round_counter: round.request.round_id.counter,
            outcome,
            replacement,
        });
        (self.hooks).intercept_outgoing(self.now, peer, reply, signed_round, &mut self.actions);
    }
}
