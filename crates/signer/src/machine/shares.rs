//! From an approved round to its share, which leaves only once its audit record is durable (P10).
//!
//! Approval emits the record, and the share is computed while the disk syncs. The nonce stays in its
//! pool until that computation starts, so a round that waits holds no secret.

use std::{collections::VecDeque, mem, sync::Arc};

use frostproof_protocol::{
    CommitmentPackage, Group, Hash, PublicKey, RoundHeader, ShareEnvelope, Signed,
    wire::{DeclineReason, RoundOutcome, SignRequest, SignerToCoordinator, TrafficClass},
};

use super::{
    Signer, Time,
    envelope::create_envelopes,
    jobs::{Placement, Stage},
    link::CoordinatorLink,
    nonce_pool::NonceOrder,
    verification::{RoundBatch, VerifiedRound},
};
use crate::{Cause, Outgoing, SignedRound};

struct Approval {
    group: Arc<Group>,
    statement_hash: Hash,
    class: TrafficClass,
    /// The audit batch that holds the record of the statement.
    audit_batch_number: u64,
}

impl Approval {
    /// Beside a burst, the coordinator has only a few commitments for all other groups. Backfill is
    /// no burst, since it does not end soon.
    fn can_defer_replacement(&self, link: &CoordinatorLink) -> bool {
        self.class != TrafficClass::Backfill && link.has_only_rounds_of(&self.group.descriptor_hash)
    }
}

struct ApprovedRound {
    approval: Approval,
    round: VerifiedRound,
}

/// What the reply needs of a round whose nonce is consumed. The thread that signed has freed the rest.
struct ConsumedRound {
    approval: Approval,
    request: SignRequest,
    package: CommitmentPackage,
    header: Signed<RoundHeader>,
    commitment_index: usize,
}

impl From<ApprovedRound> for ConsumedRound {
    fn from(ApprovedRound { approval, round }: ApprovedRound) -> Self {
        Self {
            approval,
            request: round.request,
            package: round.package,
            header: round.header,
            commitment_index: round.commitment_index,
        }
    }
}

impl ConsumedRound {
    fn get_coordinator(&self) -> PublicKey {
        self.request.round_id.coordinator_key
    }
}

#[derive(Default)]
pub(super) struct ShareQueue {
    /// By class.
    approved_rounds: [VecDeque<ApprovedRound>; TrafficClass::ALL.len()],
    /// Shares that wait for the audit log.
    held_shares: Vec<(ConsumedRound, Signed<ShareEnvelope>)>,
}

impl ShareQueue {
    pub fn count_approved_rounds(&self, class: TrafficClass) -> usize {
        self.approved_rounds[class as usize].len()
    }

    pub fn push_batch(&mut self, batch: RoundBatch, audit_batch_number: u64) {
        let rounds = batch.rounds.into_iter().map(|round| ApprovedRound {
            approval: Approval {
                group: batch.statement.group.clone(),
                statement_hash: batch.statement.statement_hash,
                class: batch.class,
                audit_batch_number,
            },
            round,
        });
        self.approved_rounds[batch.class as usize].extend(rounds);
    }

    pub fn remove_coordinator(&mut self, coordinator: &PublicKey) {
        for rounds in &mut self.approved_rounds {
            rounds.retain(|approved| approved.round.get_coordinator() != *coordinator);
        }
        (self.held_shares).retain(|(round, _)| round.get_coordinator() != *coordinator);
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
        if !is_low {
            self.replay_detector.forget_statements();
        }
        self.audit_quota.low_free_bytes = is_low.then_some(free_bytes);
        self.metrics.disk_low.set(is_low.into());
    }

    pub(super) fn start_audit_sync(&mut self) {
        if (self.share_queue.approved_rounds.iter()).any(|rounds| !rounds.is_empty()) {
            self.flush_audit_records();
        }
    }

    /// Signs all approved rounds before it returns.
    pub(super) fn sign_approved_rounds(&mut self) {
        for class in TrafficClass::ALL {
            self.sign_quantum(class, Placement::Inline, usize::MAX);
        }
    }

    /// N2: each nonce leaves its pool here, on the state machine's thread, and stays with one round.
    pub(super) fn sign_quantum(
        &mut self,
        class: TrafficClass,
        placement: Placement,
        round_count: usize,
    ) {
        let round_count = round_count.min(self.share_queue.count_approved_rounds(class));
        let mut rounds = Vec::with_capacity(round_count);
        let mut nonces = Vec::with_capacity(round_count);
        for _ in 0..round_count {
            let approved = (self.share_queue.approved_rounds[class as usize].pop_front())
                .expect("the rounds were counted");
            let (peer, round) = (approved.round.get_coordinator(), &approved.round);
            match (self.get_link(&peer).pool).take_nonce(round.get_own_commitment()) {
                Some(nonce) => {
                    nonces.push(nonce);
                    rounds.push(approved);
                }
                None => self.decline_round(peer, &round.request, DeclineReason::UnknownCommitment),
            }
        }
        if rounds.is_empty() {
            return;
        }
        let orders = match placement {
            Placement::Inline => Vec::new(),
            Placement::Worker => self.order_replacements(&rounds),
        };
        let (keyring, started_link_count) = (self.keyring.clone(), self.started_link_count);
        let compute = move || {
            let inputs = rounds.iter().map(|approved| &approved.round).zip(nonces);
            let envelopes = create_envelopes(&keyring, inputs.collect());
            let replacements = (orders.into_iter())
                .map(|(peer, order)| (peer, order.derive_nonces()))
                .collect::<Vec<_>>();
            let rounds = Vec::from_iter(rounds.into_iter().map(ConsumedRound::from));
            (rounds, envelopes, replacements)
        };
        self.run_stage(
            (class, Stage::Signing, placement),
            compute,
            move |signer, (rounds, envelopes, replacements)| {
                for (peer, nonces) in replacements {
                    if let Some(link) = signer.links.get_mut(&peer) {
                        link.pool.extend_reserve(nonces);
                    }
                }
                assert_eq!(rounds.len(), envelopes.len());
                signer.metrics.self_checks.inc_by(rounds.len() as u64);
                for (round, result) in rounds.into_iter().zip(envelopes) {
                    if signer.has_link_since(&round.get_coordinator(), started_link_count) {
                        signer.hold_share(round, result);
                    }
                }
                signer.release_shares();
            },
        );
    }

    /// Orders the replacements of `rounds` that their replies cannot defer.
    fn order_replacements(&mut self, rounds: &[ApprovedRound]) -> Vec<(PublicKey, NonceOrder)> {
        let mut orders = Vec::new();
        for (peer, link) in &mut self.links {
            let mut own_rounds =
                (rounds.iter()).filter(|approved| approved.round.get_coordinator() == *peer);
            let Some(first) = own_rounds.next() else {
                continue;
            };
            let mut count = 1 + own_rounds.count();
            if first.approval.can_defer_replacement(link) {
                count = count
                    .saturating_sub(link.pool.count_deferrable_replacements(&self.nonce_source));
            }
            let order =
                (link.pool).order_replacements(self.now.monotonic, count, &mut self.nonce_source);
            orders.extend(order.map(|order| (*peer, order)));
        }
        orders
    }

    fn hold_share(
        &mut self,
        round: ConsumedRound,
        result: Result<Signed<ShareEnvelope>, frostproof_frost::Error>,
    ) {
        match result {
            Ok(envelope) => self.share_queue.held_shares.push((round, envelope)),
            Err(error) => {
                let group = round.approval.group.get_id();
                tracing::error!(%group, %error, "withholding a share; the key share in memory or the hardware may be faulty");
                self.send_reply(&round, Err(DeclineReason::SelfCheckFailed));
            }
        }
    }

    fn release_shares(&mut self) {
        let synced_batch_number = self.audit_buffer.get_synced_batch_number();
        let mut shares = mem::take(&mut self.share_queue.held_shares);
        shares.retain(|(round, envelope)| {
            if round.approval.audit_batch_number <= synced_batch_number {
                self.send_reply(round, Ok(*envelope));
            } else if self.is_audit_log_available {
                return true;
            } else {
                self.send_reply(round, Err(DeclineReason::AuditLogUnavailable));
            }
            false
        });
        self.share_queue.held_shares = shares;
    }

    fn send_reply(
        &mut self,
        round: &ConsumedRound,
        result: Result<Signed<ShareEnvelope>, DeclineReason>,
    ) {
        let (approval, peer, now) = (&round.approval, round.get_coordinator(), self.now.monotonic);
        let is_beside_release = approval.class == TrafficClass::Single && !self.can_fill_reserves();
        let link = (self.links.get_mut(&peer)).expect("rounds end with their link");
        link.release_request(&round.request);
        let replacement = if result.is_err() || is_beside_release {
            link.pool.create_replacement(now, &mut self.nonce_source)
        } else if approval.can_defer_replacement(link)
            && link.pool.defer_replacement(&self.nonce_source)
        {
            None
        } else if approval.class == TrafficClass::Single && self.workers.is_idle() {
            link.pool.create_replacement(now, &mut self.nonce_source)
        } else {
            link.pool.take_replacement(now)
        };
        let (outcome, signed_round) = match result {
            Ok(envelope) => {
                self.metrics.shares.inc();
                let signed_round = SignedRound {
                    group: &approval.group,
                    statement_hash: approval.statement_hash,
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
