//! Counters and gauges. No label depends on the number of signers or groups.

use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};

use crate::{AttemptKind, failure::Failure};

/// Clones share their values.
#[derive(Clone, Debug, Default)]
pub struct Metrics {
    pub share_verifications: Counter,
    /// Indexed by `AttemptKind as usize`.
    pub attempts: [Counter; AttemptKind::ALL.len()],
    pub signatures: Counter,
    pub member_timeouts: Counter,
    pub declines: Counter,
    pub malformed_messages: Counter,
    pub invalid_shares: Counter,
    pub dropped_share_checks: Counter,
    pub unable_requests: Counter,
    pub pending_requests: Gauge,
    pub live_attempts: Gauge,
    pub retained_attempts: Gauge,
    pub ready_signers: Gauge,
    pub demoted_signers: Gauge,
    pub queueing_delay_microseconds: Gauge,
    pub timeout_margin_microseconds: Gauge,
    /// 1 while a gateway leader is known.
    pub has_leader: Gauge,
    pub is_warm: Gauge,
}

impl Metrics {
    pub(crate) fn count_failure(&self, failure: Failure) {
        match failure {
            Failure::Timeout => self.member_timeouts.inc(),
            Failure::Decline(_) | Failure::PolicyDecline => self.declines.inc(),
            Failure::InvalidCommitment | Failure::MalformedEnvelope => {
                self.malformed_messages.inc()
            }
            Failure::Disconnect | Failure::SuspectedShare | Failure::InvalidShare => return,
        };
    }

    pub fn register(&self, registry: &mut Registry) {
        registry.register(
            "frostproof_share_verifications",
            "Share equations that were checked, each for one share or one sum of shares",
            self.share_verifications.clone(),
        );
        let registry = registry.sub_registry_with_prefix("frostproof_coordinator");
        for kind in AttemptKind::ALL {
            registry.register(
                format!("{}_attempts", kind.get_name()),
                "Attempts of this kind that were started",
                self.attempts[kind as usize].clone(),
            );
        }
        #[rustfmt::skip]
        let counters = [
            ("signatures", "Signatures sent to the gateway", &self.signatures),
            ("member_timeouts", "Shares that did not arrive within the member's timeout", &self.member_timeouts),
            ("declines", "Packages that a member declined", &self.declines),
            ("malformed_messages", "Undecodable frames, invalid commitments and unverifiable envelopes", &self.malformed_messages),
            ("invalid_shares", "Shares proven invalid", &self.invalid_shares),
            ("dropped_share_checks", "Expired packages whose link ended before a share could be checked", &self.dropped_share_checks),
            ("unable_requests", "Dispatches answered as unable or blocked", &self.unable_requests),
        ];
        for (name, help, counter) in counters {
            registry.register(name, help, counter.clone());
        }
        #[rustfmt::skip]
        let gauges = [
            ("pending_requests", "Dispatched requests that are not finished", &self.pending_requests),
            ("live_attempts", "Attempts in flight that have not failed or timed out", &self.live_attempts),
            ("retained_attempts", "Attempts held in memory", &self.retained_attempts),
            ("ready_signers", "Connected signers that have offered commitments", &self.ready_signers),
            ("demoted_signers", "Signers that rank after the healthy ones", &self.demoted_signers),
            ("queueing_delay_microseconds", "Median delay of replies beyond their round trips, or more if its tail is long", &self.queueing_delay_microseconds),
            ("timeout_margin_microseconds", "Time that a timeout adds to a member's round trip", &self.timeout_margin_microseconds),
            ("has_leader", "1 while a gateway leader is known", &self.has_leader),
            ("is_warm", "1 once the signers have connected after the start", &self.is_warm),
        ];
        for (name, help, gauge) in gauges {
            registry.register(name, help, gauge.clone());
        }
    }
}
