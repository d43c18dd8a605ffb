//! The link to the gateway leader.

use std::time::Duration;

use frostproof_protocol::{
    PublicKey, Role,
    wire::{CoordinatorToGateway, GatewayToCoordinator, MAX_SLOW_SIGNER_COUNT, SlowSigner},
};

use super::Coordinator;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);

impl Coordinator {
    pub(super) fn handle_gateway_message(
        &mut self,
        now: Duration,
        key: PublicKey,
        message: GatewayToCoordinator,
    ) {
        let is_leader = self.gateways.get_leader() == Some(key);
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
        if self.is_gateway(&key) && self.gateways.accept_leader(key, term) {
            self.send_status(now);
            let mut request_ids = Vec::from_iter(self.request_serials.keys().copied());
            request_ids.sort_unstable();
            self.gateways.send_handover(now, request_ids);
            self.resend_transcripts(now, true);
            self.next_report_at = now + REPORT_INTERVAL;
        }
    }

    pub(super) fn is_gateway(&self, key: &PublicKey) -> bool {
        (self.manifest.get_peer(key)).is_some_and(|peer| peer.role == Role::Gateway)
    }

    pub(super) fn send_to_leader(&mut self, message: CoordinatorToGateway) {
        self.gateways.send_to_leader(message);
    }

    pub(super) fn send_status(&mut self, now: Duration) {
        let get_timeout = |index: usize| {
            let link = &self.signers[index].link;
            link.is_ready
                .then(|| link.get_timeout(now, self.margin.get_margin(now)))
        };
        if let Some(index) = self
            .reachability
            .select_signer(now, self.signers.len(), get_timeout)
        {
            self.send_ping(now, index);
        }
        let is_working = !self.reachability.is_isolated(now);
        self.gateways
            .send_status(now, self.ready_signer_count * u32::from(is_working));
        if now >= self.next_report_at {
            self.next_report_at = now + REPORT_INTERVAL;
            self.send_slow_signers(now);
            self.resend_transcripts(now, false);
            if self.gateways.is_handover_expired(now) {
                self.remove_all_requests();
            }
        }
        self.metrics
            .has_leader
            .set(self.gateways.get_leader().is_some().into());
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
        self.gateways.send_slow_signers(slow_signers);
    }
}
