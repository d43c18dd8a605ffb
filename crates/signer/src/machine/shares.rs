//! From an approved round to its share, which leaves only once its audit record is durable (P10).
//!
//! Approval emits the record, and the next slice computes the share while the disk syncs. The nonce
//! stays in its pool until then, so a round that waits holds no secret.

use std::{mem, sync::Arc};

use frostproof_protocol::{
    PublicKey, ShareEnvelope, Signed,
    wire::{DeclineReason, RoundOutcome, SignerToCoordinator},
};

use super::{
    Signer, Time,
    envelope::create_envelopes,
    verification::{AuthorizedStatement, RoundBatch, VerifiedRound},
};
use crate::{Cause, Outgoing, SignedRound};

struct ApprovedRound {
    statement: Arc<AuthorizedStatement>,
    round: VerifiedRound,
    /// The audit batch that holds the record of `statement`.
    audit_batch_number: u64,
}

#[derive(Default)]
pub(super) struct ShareQueue {
    approved_rounds: Vec<ApprovedRound>,
    /// Shares that wait for the audit log.
    held_shares: Vec<(ApprovedRound, Signed<ShareEnvelope>)>,
}

impl ShareQueue {
    pub fn has_approved_rounds(&self) -> bool {
        !self.approved_rounds.is_empty()
    }

    pub fn push_batch(&mut self, batch: RoundBatch, audit_batch_number: u64) {
        self.approved_rounds
            .extend(batch.rounds.into_iter().map(|round| ApprovedRound {
                statement: batch.statement.clone(),
                round,
                audit_batch_number,
            }));
    }

    pub fn remove_coordinator(&mut self, coordinator: &PublicKey) {
        let is_kept = |approved: &ApprovedRound| approved.round.get_coordinator() != *coordinator;
        self.approved_rounds.retain(is_kept);
        self.held_shares.retain(|(approved, _)| is_kept(approved));
    }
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

    /// Reports the free space of the audit log's file system.
    pub fn set_free_disk_bytes(&mut self, free_bytes: u64) {
        let is_low = free_bytes < self.limits.min_free_disk_bytes;
        if is_low && self.audit_quota.low_free_bytes.is_none() {
            tracing::warn!(
                free_bytes,
                "the audit log's disk is below limits.min_free_disk_bytes"
            );
        }
        self.audit_quota.low_free_bytes = is_low.then_some(free_bytes);
        self.metrics.disk_low.set(is_low.into());
    }

    pub(super) fn start_audit_sync(&mut self) {
        if self.share_queue.has_approved_rounds() {
            self.flush_audit_records();
        }
    }

    pub(super) fn sign_approved_rounds(&mut self) {
        let rounds: Vec<_> = (mem::take(&mut self.share_queue.approved_rounds).into_iter())
            .map(|approved| {
                let pool = &mut self.get_link(&approved.round.get_coordinator()).pool;
                (
                    pool.take_nonce(approved.round.get_own_commitment()),
                    approved,
                )
            })
            .collect();
        let keyring = &*self.keyring;
        let results = self.map_in_parallel(rounds, |(nonce, approved)| {
            let result = nonce
                .map(|nonce| create_envelopes(keyring, vec![(&approved.round, nonce)]).remove(0));
            (approved, result)
        });
        for (approved, result) in results {
            self.metrics.self_checks.inc_by(result.is_some().into());
            match result {
                Some(Ok(envelope)) => self.share_queue.held_shares.push((approved, envelope)),
                Some(Err(error)) => {
                    let group = approved.statement.group.get_id();
                    tracing::error!(%group, %error, "withholding a share; the key share in memory or the hardware may be faulty");
                    self.send_reply(approved, Err(DeclineReason::SelfCheckFailed));
                }
                None => {
                    let round = approved.round;
                    self.decline_round(
                        round.get_coordinator(),
                        &round.request,
                        DeclineReason::UnknownCommitment,
                    );
                }
            }
        }
        self.release_shares();
    }

    fn release_shares(&mut self) {
        let synced_batch_number = self.audit_buffer.get_synced_batch_number();
        let is_durable =
            |approved: &ApprovedRound| approved.audit_batch_number <= synced_batch_number;
        let has_failed = !self.is_audit_log_available;
        let mut shares = mem::take(&mut self.share_queue.held_shares);
        for (approved, envelope) in
            shares.extract_if(.., |(approved, _)| has_failed || is_durable(approved))
        {
            let envelope = is_durable(&approved).then_some(envelope);
            self.send_reply(approved, envelope.ok_or(DeclineReason::AuditLogUnavailable));
        }
        self.share_queue.held_shares = shares;
    }

    /// Replies to a round whose nonce is consumed.
    fn send_reply(
        &mut self,
        approved: ApprovedRound,
        result: Result<Signed<ShareEnvelope>, DeclineReason>,
    ) {
        let ApprovedRound {
            statement, round, ..
        } = approved;
        let peer = round.get_coordinator();
        let link = self
            .links
            .get_mut(&peer)
            .expect("rounds end with their link");
        link.release_request(&round.request);
        // Beside a burst, the coordinator has only a few commitments for all other groups.
        let is_deferred = result.is_ok()
            && link.has_only_rounds_of(&round.request.descriptor_hash)
            && link.pool.defer_replacement(&self.nonce_source);
        let replacement = match is_deferred {
            true => None,
            false => link
                .pool
                .create_replacement(self.now.monotonic, &mut self.nonce_source),
        };
        let (outcome, signed_round) = match result {
            Ok(envelope) => {
                self.metrics.shares.inc();
                let signed_round = SignedRound {
                    group: &statement.group,
                    statement_hash: statement.statement_hash,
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
        self.send_message(peer, reply, signed_round.map(Cause::Round));
    }
}
