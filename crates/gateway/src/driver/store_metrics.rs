//! Gauges that are read from the store at each scrape.

use std::fmt;

use frostproof_store::StoreReader;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::gauge::ConstGauge,
};

pub(super) struct StoreCollector(pub StoreReader);

impl fmt::Debug for StoreCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("StoreCollector")
    }
}

impl Collector for StoreCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let gauge = ConstGauge::new(self.0.get_totals().evidence_bytes.cast_signed());
        gauge.encode(encoder.encode_descriptor(
            "frostproof_evidence_bytes",
            "The stored size of all bundles and open cases",
            None,
            gauge.metric_type(),
        )?)
    }
}
