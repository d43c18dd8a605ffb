//! The signer's Prometheus metrics. Every label has a fixed set of values.

use std::{
    fmt::{self, Debug},
    sync::Arc,
};

use prometheus_client::{
    encoding::{EncodeMetric, MetricEncoder},
    metrics::{MetricType, counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};

type ReasonCounters = Family<[(&'static str, String); 1], Counter>;

/// A gauge of 0 or 1 that is evaluated at each scrape, because a hung disk causes no event.
#[derive(Clone)]
pub(crate) struct ConditionGauge(pub Arc<dyn Fn() -> bool + Send + Sync>);

impl Debug for ConditionGauge {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ConditionGauge")
    }
}

impl EncodeMetric for ConditionGauge {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        encoder.encode_gauge(&i64::from(self.0()))
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Gauge
    }
}

/// Clones share their values.
#[derive(Clone, Debug, Default)]
pub struct Metrics {
    pub share_verifications: Counter,
    pub self_checks: Counter,
    pub shares: Counter,
    pub authorization_checks: Counter,
    declines: ReasonCounters,
    policy_declines: ReasonCounters,
    pub accusations: Counter,
    pub clock_jumps: Counter,
    pub malformed_messages: Counter,
    pub audit_log_errors: Counter,
    pub disk_low: Gauge,
    pub reload_errors: Counter,
    pub unapproved_groups: Gauge,
    pub accused_groups: Gauge,
    pub excluded_groups: Gauge,
    pub banned_coordinators: Gauge,
    pub connected_coordinators: Gauge,
    pub manifest_serial: Gauge,
    /// The exported gauge also requires an available audit log.
    pub ready: Gauge,
}

impl Metrics {
    pub(crate) fn count_decline(&self, reason: impl Debug) {
        count_reason(&self.declines, reason);
    }

    pub(crate) fn count_policy_decline(&self, reason: impl Debug) {
        count_reason(&self.policy_declines, reason);
    }

    pub(crate) fn build_registry(
        &self,
        ready: ConditionGauge,
        audit_log_available: ConditionGauge,
    ) -> Registry {
        let mut registry = Registry::with_prefix("frostproof");
        macro_rules! register {
            ($registry:ident, $($field:ident: $help:literal,)*) => {
                $($registry.register(stringify!($field), $help, self.$field.clone());)*
            };
        }
        register!(
            registry,
            share_verifications: "Checks of a share in a case",
            self_checks: "Checks of this signer's own share before it is sent",
        );
        let signer = registry.sub_registry_with_prefix("signer");
        register!(
            signer,
            shares: "Signature shares sent",
            authorization_checks: "Messages with a valid authorization and package",
            declines: "Rounds declined for a transient reason",
            policy_declines: "Rounds declined by this organization's policy",
            accusations: "Accusations of other members",
            clock_jumps: "Clock jumps that dropped all nonces",
            malformed_messages: "Frames that could not be decoded",
            audit_log_errors: "Failed attempts to write the audit log",
            disk_low: "1 while the audit log's disk is below limits.min_free_disk_bytes",
            reload_errors: "Reloads that were refused",
            unapproved_groups: "Groups with a requester or format that is not approved",
            accused_groups: "Groups with a proof against this signer",
            excluded_groups: "Groups that excluded this signer",
            banned_coordinators: "Coordinators with a proof of equivocation",
            connected_coordinators: "Coordinators with an established link",
            manifest_serial: "Serial number of the loaded manifest",
        );
        signer.register("ready", "1 while /readyz answers 200", ready);
        let help = "0 while writes to the audit log fail or hang";
        signer.register("audit_log_available", help, audit_log_available);
        registry
    }
}

fn count_reason(counters: &ReasonCounters, reason: impl Debug) {
    counters
        .get_or_create(&[("reason", format!("{reason:?}"))])
        .inc();
}
