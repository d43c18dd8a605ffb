//! Metrics that are read from the gateway's state at each scrape.

use std::{fmt, path::PathBuf, sync::Arc};

use frostproof_node::{get_free_disk_bytes, get_unix_ms};
use frostproof_protocol::Manifest;
use frostproof_replication::Status;
use frostproof_store::{ClusterView, StoreReader};
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, NoLabelSet},
    metrics::MetricType,
};
use tokio::sync::watch;

use super::edition_log::EditionLog;

/// The values of the label `spare_members`. A group with -1 or fewer cannot sign.
const SPARE_MEMBER_LABELS: [&str; 7] = ["negative", "0", "1", "2", "3", "4", "5+"];

pub(super) struct StateCollector {
    pub(super) reader: StoreReader,
    pub(super) log: Arc<EditionLog>,
    pub(super) status: watch::Receiver<Status>,
    pub(super) manifest: watch::Receiver<Arc<Manifest>>,
    pub(super) cluster_view: watch::Receiver<Arc<ClusterView>>,
    pub(super) data_dir: PathBuf,
    pub(super) min_free_disk_bytes: u64,
}

impl fmt::Debug for StateCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("StateCollector")
    }
}

impl StateCollector {
    /// Counts the groups that are not retired. The result is indexed as [`SPARE_MEMBER_LABELS`].
    fn count_groups(
        &self,
        manifest: &Arc<Manifest>,
        view: &ClusterView,
    ) -> [i64; SPARE_MEMBER_LABELS.len()] {
        let mut group_counts = [0; SPARE_MEMBER_LABELS.len()];
        for (spare_count, count) in self.reader.count_groups_by_spare_members(manifest, view) {
            let index = usize::try_from(spare_count + 1).unwrap_or(0);
            group_counts[index.min(SPARE_MEMBER_LABELS.len() - 1)] += count as i64;
        }
        group_counts
    }
}

impl Collector for StateCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let reader = &self.reader;
        let status = self.status.borrow().clone();
        let manifest = self.manifest.borrow().clone();
        let view = self.cluster_view.borrow().clone();
        let (totals, pending) = (reader.get_totals(), reader.get_total_pending_load());
        let oldest_pending_age_ms = (reader.get_oldest_pending_unix_ms())
            .map_or(0, |unix_ms| get_unix_ms().saturating_sub(unix_ms));
        let coordinators = view.coordinators.iter();
        let coordinator_count = coordinators.filter(|entry| entry.is_connected).count();
        // A file system that cannot be queried also rejects requests, so it must raise the alert.
        let free_disk_bytes = get_free_disk_bytes(&self.data_dir).unwrap_or(0);
        #[rustfmt::skip]
        let gauges: [(_, _, u64); _] = [
            ("evidence_bytes", "The stored size of all bundles and open cases", totals.evidence_bytes),
            ("gateway_pending_requests", "Acknowledged requests that are not finished", pending.request_count as u64),
            ("gateway_pending_bytes", "The size of the pending requests' statements", pending.size_bytes as u64),
            ("gateway_oldest_pending_age_seconds", "The age of the oldest pending request, or 0", oldest_pending_age_ms / 1000),
            ("gateway_stored_requests", "Requests that retention has not deleted", totals.accepted_count - totals.pruned_count),
            ("gateway_open_cases", "Proofs of an invalid share that await accusations", reader.get_open_case_count() as u64),
            ("gateway_exclusions", "Exclusions over all groups", reader.read_exclusions(<[_]>::len) as u64),
            ("gateway_banned_coordinators", "Coordinators with a proof of equivocation", reader.list_bans().len() as u64),
            ("gateway_boot_gate_open", "1 once this gateway has joined the cluster", status.gate.is_open().into()),
            ("gateway_has_leader", "1 while this gateway knows a leader", status.leader_index.is_some().into()),
            ("gateway_ready", "1 while /readyz answers 200", self.log.is_ready().into()),
            ("gateway_is_leader", "1 while this gateway leads", status.leading_term.is_some().into()),
            ("gateway_is_slow", "1 while this follower is much slower than the other gateways", status.is_slow.into()),
            ("gateway_manifest_serial", "Serial number of the loaded manifest", manifest.get_document().serial),
            ("gateway_connected_signers", "Signers with a link to the leader", view.connected_signer_count.into()),
            ("gateway_offline_signers", "Signers without a link to the leader", view.offline_signers.len() as u64),
            ("gateway_offline_gateways", "Voters that the leader does not hear, or that cannot serve", view.offline_gateways.len() as u64),
            ("gateway_connected_coordinators", "Coordinators with a link to the leader", coordinator_count as u64),
            ("gateway_disk_free_bytes", "Free space of the data directory's file system", free_disk_bytes),
            ("gateway_disk_min_free_bytes", "The free space below which new requests are rejected", self.min_free_disk_bytes),
        ];
        for (name, help, value) in gauges {
            encoder
                .encode_descriptor(&format!("frostproof_{name}"), help, None, MetricType::Gauge)?
                .encode_gauge(&(value as f64))?;
        }

        let help = "Leader changes that this gateway has seen, handovers included";
        (encoder.encode_descriptor(
            "frostproof_gateway_elections",
            help,
            None,
            MetricType::Counter,
        )?)
        .encode_counter::<NoLabelSet, _, u64>(&status.election_count, None)?;

        let mut family = encoder.encode_descriptor(
            "frostproof_gateway_groups",
            "Groups by members that are not excluded, minus the threshold",
            None,
            MetricType::Gauge,
        )?;
        for (label, group_count) in SPARE_MEMBER_LABELS
            .iter()
            .zip(self.count_groups(&manifest, &view))
        {
            family
                .encode_family(&[("spare_members", *label)])?
                .encode_gauge(&group_count)?;
        }
        Ok(())
    }
}
