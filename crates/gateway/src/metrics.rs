//! The metrics of the leader's state machine.

use std::sync::atomic::AtomicU64;

use prometheus_client::{
    metrics::{
        counter::Counter,
        gauge::Gauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

#[derive(Clone, Debug, Default)]
pub struct Metrics {
    pub dispatches: Counter,
    pub redispatches: Counter,
    pub adopted_requests: Counter,
    pub accepted_links: Counter,
    pub invalid_results: Counter,
    pub coordinator_demotions: Counter,
    pub share_verifications: Counter,
    pub rejected_submissions: Counter,
    pub refused_requests: Counter,
    pub backfill_window_requests: Gauge,
    pub signing_duration: SigningDuration,
    pub running_time_seconds: Gauge<f64, AtomicU64>,
    pub clock_offset_seconds: Gauge<f64, AtomicU64>,
}

/// The time from a request's acceptance to its verified signature, in seconds.
#[derive(Clone, Debug)]
pub struct SigningDuration(pub Histogram);

impl Default for SigningDuration {
    fn default() -> Self {
        Self(Histogram::new(exponential_buckets(0.004, 2.0, 16)))
    }
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self::default();
        for (name, help, counter) in [
            (
                "dispatches",
                "Requests sent to a coordinator",
                &metrics.dispatches,
            ),
            (
                "redispatches",
                "Dispatches after a request's first",
                &metrics.redispatches,
            ),
            (
                "adopted_requests",
                "Requests that a coordinator kept from an earlier leader or link",
                &metrics.adopted_requests,
            ),
            (
                "gateway_accepted_links",
                "Links that signers and coordinators have opened",
                &metrics.accepted_links,
            ),
            (
                "invalid_results",
                "Coordinator results that failed verification",
                &metrics.invalid_results,
            ),
            (
                "coordinator_demotions",
                "Demotions of a late or failing coordinator",
                &metrics.coordinator_demotions,
            ),
            (
                "share_verifications",
                "Checks of a member's share",
                &metrics.share_verifications,
            ),
            (
                "rejected_submissions",
                "Transcripts, accusations and headers that failed verification",
                &metrics.rejected_submissions,
            ),
            (
                "gateway_refused_requests",
                "Acknowledged requests that were refused",
                &metrics.refused_requests,
            ),
        ] {
            registry.register(format!("frostproof_{name}"), help, counter.clone());
        }
        registry.register(
            "frostproof_gateway_signing_duration_seconds",
            "Time from a request's acceptance to its verified signature",
            metrics.signing_duration.0.clone(),
        );
        registry.register(
            "frostproof_gateway_backfill_window_requests",
            "The limit of backfill in flight, when this gateway last dispatched any",
            metrics.backfill_window_requests.clone(),
        );
        registry.register(
            "frostproof_gateway_running_time_seconds",
            "The replicated time that measures retention, deadlines and token lifetimes",
            metrics.running_time_seconds.clone(),
        );
        registry.register(
            "frostproof_gateway_clock_offset_seconds",
            "This gateway's wall clock minus the leader's, at the last tick",
            metrics.clock_offset_seconds.clone(),
        );
        metrics
    }
}
