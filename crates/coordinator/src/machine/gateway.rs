//! The link to the gateway leader.

use std::time::Duration;

use frostproof_protocol::{
    PublicKey, Role,
    wire::{
        COORDINATOR_HEARTBEAT_INTERVAL_MS, CoordinatorToGateway, GatewayToCoordinator,
        MAX_SLOW_SIGNER_COUNT, SlowSigner,
    },
};

use super::{Coordinator, Timer};
use crate::Output;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(COORDINATOR_HEARTBEAT_INTERVAL_MS);
const STATUS_INTERVAL: Duration = Duration::from_secs(1);

pub struct Leader {
    pub key: PublicKey,
    term: u64,
    next_heartbeat_at: Duration,
    next_status_at: Duration,
    has_slow_signers: bool,
}

impl Coordinator {
    pub(super) fn handle_gateway_message(
        &mut self,
        now: Duration,
        key: PublicKey,
        message: GatewayToCoordinator,
    ) {
        let is_leader = self.leader.as_ref().is_some_and(|leader| leader.key == key);
        match message {
            GatewayToCoordinator::Leader { term } => self.handle_leader(now, key, term),
            _ if !is_leader => {}
            GatewayToCoordinator::Dispatch(dispatch) => self.handle_dispatch(now, *dispatch),
            GatewayToCoordinator::Cancel { request_id } => {
                self.remove_request(request_id);
            }
            GatewayToCoordinator::CaseOpened {
                case_id,
                descriptor_hash,
                accused,
                request_id,
            } => self.handle_open_case(now, case_id, descriptor_hash, accused, request_id),
            GatewayToCoordinator::CaseClosed { case_id } => self.remove_hold(case_id),
            GatewayToCoordinator::Excluded {
                descriptor_hash,
                member,
            } => self.exclude_member(descriptor_hash, member),
            GatewayToCoordinator::Banned { coordinator_key } => {
                if coordinator_key == self.public_key && !self.is_banned {
                    tracing::error!("this coordinator's key is banned for equivocation");
                    self.is_banned = true;
                    self.remove_all_requests();
                }
            }
            GatewayToCoordinator::TranscriptAcknowledged {
                package_hash,
                identifiers,
            } => {
                self.handle_transcript_acknowledgement(package_hash, &identifiers);
            }
        }
    }

    /// Holds outlast a leader change: P4's limit still applies, and they expire within a second.
    fn handle_leader(&mut self, now: Duration, key: PublicKey, term: u64) {
        let is_gateway =
            (self.manifest.get_peer(&key)).is_some_and(|peer| peer.role == Role::Gateway);
        if !is_gateway
            || self
                .leader
                .as_ref()
                .is_some_and(|leader| term < leader.term)
        {
            return;
        }
        self.remove_all_requests();
        self.leader = Some(Leader {
            key,
            term,
            next_heartbeat_at: now,
            next_status_at: now,
            has_slow_signers: false,
        });
        self.metrics.has_leader.set(1);
        self.resend_transcripts(now, true);
        self.handle_heartbeat_timer(now, now);
    }

    pub(super) fn disconnect_gateway(&mut self, key: PublicKey) {
        if self.leader.take_if(|leader| leader.key == key).is_some() {
            self.remove_all_requests();
            self.metrics.has_leader.set(0);
            self.metrics.pending_requests.set(0);
        }
    }

    pub(super) fn send_to_leader(&mut self, message: CoordinatorToGateway) {
        if let Some(leader) = &self.leader {
            self.outputs.push_back(Output::Gateway(leader.key, message));
        }
    }

    pub(super) fn handle_heartbeat_timer(&mut self, now: Duration, deadline: Duration) {
        let Some(leader) =
            (self.leader.as_mut()).filter(|leader| leader.next_heartbeat_at == deadline)
        else {
            return;
        };
        leader.next_heartbeat_at = now + HEARTBEAT_INTERVAL;
        let is_status_due = now >= leader.next_status_at;
        self.set_timer(now + HEARTBEAT_INTERVAL, Timer::Heartbeat);
        self.send_to_leader(CoordinatorToGateway::Heartbeat {
            ready_signer_count: self.ready_signer_count,
        });
        if is_status_due {
            self.send_slow_signers(now);
            self.resend_transcripts(now, false);
        }
        let metrics = &self.metrics;
        metrics.pending_requests.set(self.requests.len() as i64);
        metrics.live_attempts.set(self.live_attempt_count as i64);
        metrics.retained_attempts.set(self.attempts.len() as i64);
        metrics.ready_signers.set(self.ready_signer_count.into());
        metrics
            .demoted_signers
            .set(self.demoted_signers.len() as i64);
        (metrics.timeout_margin_microseconds).set(self.margin.get_margin(now).as_micros() as i64);
    }

    fn send_slow_signers(&mut self, now: Duration) {
        self.demoted_signers.retain(|&signer_index| {
            let signer = &self.signers[signer_index];
            signer.demotion.is_demoted(now) && !signer.is_cheater
        });
        let slow_signers: Vec<_> = (self.demoted_signers.iter())
            .take(MAX_SLOW_SIGNER_COUNT)
            .map(|&signer_index| {
                let signer = &self.signers[signer_index];
                SlowSigner {
                    operator_key: signer.key,
                    round_trip_ms: signer.link.latency.get_share_latency(now).as_millis() as u32,
                    failure_count: signer.demotion.failure_count,
                }
            })
            .collect();
        let Some(leader) = &mut self.leader else {
            return;
        };
        leader.next_status_at = now + STATUS_INTERVAL;
        // An empty list is sent once, to clear the last one.
        let has_slow_signers = !slow_signers.is_empty();
        if std::mem::replace(&mut leader.has_slow_signers, has_slow_signers) || has_slow_signers {
            self.send_to_leader(CoordinatorToGateway::SlowSigners(slow_signers));
        }
    }
}
