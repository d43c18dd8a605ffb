//! The gateway leader's messages, and the periodic reports to the gateways.

use std::time::Duration;

use frostproof_protocol::{
    Hash, PublicKey,
    wire::{CoordinatorToGateway, DispatchBatch, GatewayToCoordinator, TrafficClass},
};

use super::Coordinator;
use crate::{Event, Output};

impl Coordinator {
    pub(super) fn handle_gateway_message(
        &mut self,
        now: Duration,
        key: PublicKey,
        message: GatewayToCoordinator,
    ) {
        match message {
            GatewayToCoordinator::Leader { term } => {
                if self.is_gateway(&key) && self.gateways.accept_leader(key, term) {
                    self.send_status(now);
                    self.hand_over_attempts(now);
                    self.gateways.send_handover(now, self.requests.list_ids());
                    self.transcripts.handle_new_leader();
                    self.open_cases.handle_new_leader(now);
                    self.omissions.handle_new_leader();
                }
            }
            GatewayToCoordinator::Ping { sent_at_us } => {
                if self.is_gateway(&key) {
                    self.gateway_watch.record_ping(now, key);
                    let signing_time = self.signers.get_typical_round_trip();
                    let pong = CoordinatorToGateway::Pong {
                        sent_at_us,
                        signing_time_us: signing_time.as_micros().try_into().unwrap_or(u32::MAX),
                    };
                    self.outputs.push_back(Output::Gateway(key, pong));
                }
            }
            _ if self.gateways.get_leader() != Some(key) => {}
            GatewayToCoordinator::Dispatch(dispatch) => self.handle_batch(now, (*dispatch).into()),
            GatewayToCoordinator::DispatchBatch(batch) => self.handle_batch(now, batch),
            GatewayToCoordinator::Cancel { request_id } => {
                if let Some(serial) = self.requests.find_serial(&request_id) {
                    self.requests.cancel(now, serial, &self.attempts);
                }
                self.cancel_permit(now, request_id);
            }
            GatewayToCoordinator::CountsAttempts => self.permits.record_counting_leader(),
            GatewayToCoordinator::PermitAttempt {
                request_id,
                serial,
                member_mask,
            } => self.handle_permit(now, request_id, serial, member_mask),
            GatewayToCoordinator::RecallPermits { request_id } => {
                self.handle_recall(now, request_id)
            }
            GatewayToCoordinator::CaseOpened {
                case_id,
                descriptor_hash,
                accused,
                request_id,
            } => {
                if let Some(group_index) = self.groups.find_index(&descriptor_hash)
                    && let Some(signer_index) =
                        self.groups.find_signer_index(&descriptor_hash, accused)
                {
                    self.signers.mark_cheater(signer_index);
                    self.open_cases.add_case(now, case_id, group_index, accused);
                }
                self.holds.add_case(now, case_id, request_id);
                let boot_id = self.identity.boot_id;
                (self.outputs).push_back(Output::Event(Event::CaseAnnounced { boot_id, case_id }));
            }
            GatewayToCoordinator::CaseClosed { case_id } => {
                self.open_cases.remove_case(case_id);
                self.release_hold(case_id);
            }
            GatewayToCoordinator::Excluded {
                descriptor_hash,
                member,
            } => {
                self.groups
                    .exclude_member(descriptor_hash, member, &mut self.signers);
            }
            GatewayToCoordinator::Banned { coordinator_key } => {
                if coordinator_key == self.identity.public_key && !self.identity.is_banned {
                    tracing::error!("this coordinator's key is banned for equivocation");
                    self.identity.is_banned = true;
                    self.requests.clear();
                }
            }
            GatewayToCoordinator::TranscriptAcknowledged {
                package_hash,
                identifiers,
            } => {
                if self
                    .transcripts
                    .acknowledge_envelopes(package_hash, &identifiers)
                {
                    self.release_hold(package_hash);
                }
            }
            GatewayToCoordinator::OmitMembers {
                descriptor_hash,
                member_mask,
            } => self.omissions.set_mask(descriptor_hash, member_mask),
            GatewayToCoordinator::SignerStalled(key) => {
                if let Some(signer_index) = self.signers.find_index(&key) {
                    self.signers.handle_stall_hint(now, signer_index);
                }
            }
            GatewayToCoordinator::QueryDecline { query, nonce } => {
                self.relay_decline_query(query, nonce)
            }
        }
    }

    fn handle_batch(&mut self, now: Duration, batch: DispatchBatch) {
        self.permits.record_dispatch();
        self.omissions.handle_dispatch(&batch.descriptor_hash);
        let (group_index, class) = (self.groups.find_index(&batch.descriptor_hash), batch.class);
        let group_index = group_index.filter(|_| !self.identity.is_banned);
        for dispatch in batch.into_dispatches() {
            let request_id = dispatch.request_id;
            let is_accepted = self.requests.try_repeat(&dispatch)
                || self.gateways.resend_result(&dispatch)
                || group_index
                    .is_some_and(|index| self.requests.try_insert(now, dispatch, index, class));
            if !is_accepted {
                self.metrics.unable_requests.inc();
                (self.gateways).send_to_leader(CoordinatorToGateway::Unable { request_id });
            }
        }
        if let Some(group_index) = group_index {
            self.refill_pools(now, group_index);
        }
    }

    pub(super) fn release_hold(&mut self, id: Hash) {
        if let Some(request_id) = self.holds.remove_hold(id)
            && let Some(serial) = self.requests.find_serial(&request_id)
        {
            self.requests.enqueue(serial);
        }
    }

    pub(super) fn send_transcripts(&mut self, now: Duration) {
        while let Some(transcript) = self.transcripts.poll_transcript(now) {
            self.gateways
                .send_to_leader(CoordinatorToGateway::Transcript(Box::new(transcript)));
        }
    }

    pub(super) fn send_status(&mut self, now: Duration) {
        let Self {
            gateways,
            signers,
            attempts,
            requests,
            metrics,
            ..
        } = self;
        self.warm_up.update_state(now, &self.manifest, signers);
        let is_warm = self.warm_up.is_warm();
        // The pings of new links are recent, and their handshakes delay the gateways' pings.
        if self.gateway_watch.take_overdue_ping(now) && is_warm {
            tracing::info!("a gateway's ping is overdue; pinging all signers");
            signers.ping_all(now);
        }
        // Thousands may become ready at once, and each pass visits all requests.
        let ready_indices = signers.take_newly_ready();
        if !ready_indices.is_empty() {
            requests.enqueue_blocked(|group_index| {
                (self.groups[group_index].iter_members())
                    .any(|(_, signer_index)| ready_indices.contains(&signer_index))
            });
        }
        let is_working = signers.check_reachability(now)
            && is_warm
            && !self.identity.is_banned
            && self.stop_deadline.is_none();
        gateways.send_status(now, signers.get_ready_count() * u32::from(is_working));
        // An invalid share that this process holds is known nowhere else (P4).
        let is_idle = requests.len() == 0 && self.checks.is_idle() && self.transcripts.is_empty();
        if let Some(deadline) = self.stop_deadline.as_mut().filter(|_| is_idle) {
            *deadline = gateways.get_next_status_time().min(*deadline);
        }
        if gateways.is_handover_expired(now) {
            requests.clear();
        }
        metrics
            .has_leader
            .set(gateways.get_leader().is_some().into());
        metrics.is_warm.set(is_warm.into());
        metrics.ready_signers.set(signers.get_ready_count().into());
        metrics.pending_requests.set(requests.len() as i64);
        metrics.retained_attempts.set(attempts.len() as i64);
        metrics
            .queueing_delay_microseconds
            .set(signers.get_queueing_delay().as_micros() as i64);
        metrics
            .timeout_margin_microseconds
            .set(signers.get_timeout_margin(TrafficClass::Single).as_micros() as i64);
        if gateways.is_report_due(now) {
            // A signer that stays silent frees its part of the uplink without any event.
            requests.enqueue_deferred();
            requests.prune_cancelled(attempts);
            gateways.send_slow_signers(now, signers.list_slow_signers());
            metrics.demoted_signers.set(signers.count_demoted() as i64);
            metrics.live_attempts.set(
                attempts
                    .iter()
                    .filter(|(_, attempt)| attempt.is_live)
                    .count() as i64,
            );
        }
    }
}
