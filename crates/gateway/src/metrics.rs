//! The metrics of the leader's state machine.

use prometheus_client::{metrics::counter::Counter, registry::Registry};

#[derive(Clone, Debug, Default)]
pub struct Metrics {
    pub dispatches: Counter,
    pub redispatches: Counter,
    pub invalid_results: Counter,
    pub coordinator_demotions: Counter,
    pub share_verifications: Counter,
    pub rejected_submissions: Counter,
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
        ] {
            registry.register(format!("frostproof_{name}"), help, counter.clone());
        }
        metrics
    }
}
