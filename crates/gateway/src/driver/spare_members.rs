//! Proposes the leader's reports of spare members, and exports the names that alerts show.

use std::{fmt, io, sync::Arc, time::Duration};

use frostproof_node::get_unix_ms;
use frostproof_protocol::{Manifest, Name};
use frostproof_replication::{LeaderScope, ProposalClass, Replica};
use frostproof_store::{ClusterView, Command, SpareReport, StoreReader};
use itertools::Itertools;
use prometheus_client::{
    collector::Collector, encoding::DescriptorEncoder, metrics::MetricType, registry::Registry,
};
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::spare_members::{OutageTracker, SettledOutages, count_spare_members};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A command with these takes well under a millisecond to apply.
const GROUPS_PER_COMMAND: usize = 128;
/// Bounds the series of each metric: of this many groups, exclusions or bans.
const MAX_NAMED_COUNT: usize = 10;

/// A group, one of its unavailable members, and the group's spare count.
type UnavailableMember = (Name, Name, i32);

pub(super) struct SpareMemberTask {
    pub(super) replica: Replica,
    pub(super) reader: StoreReader,
    pub(super) manifest: watch::Receiver<Arc<Manifest>>,
    pub(super) cluster_view: watch::Receiver<Arc<ClusterView>>,
}

struct NameCollector {
    reader: StoreReader,
    manifest: watch::Receiver<Arc<Manifest>>,
    unavailable_members: watch::Receiver<Vec<UnavailableMember>>,
}

impl SpareMemberTask {
    pub(super) fn spawn(self, registry: &mut Registry) {
        let sender = watch::Sender::default();
        registry.register_collector(Box::new(NameCollector {
            reader: self.reader.clone(),
            manifest: self.manifest.clone(),
            unavailable_members: sender.subscribe(),
        }));
        tokio::spawn(async move {
            loop {
                sleep(CHECK_INTERVAL).await;
                if let Err(error) = self.report_during_term(&sender).await {
                    tracing::error!(%error, "cannot report spare members");
                }
                sender.send_replace(Vec::new());
            }
        });
    }

    /// Returns unless this gateway leads and has a view.
    async fn report_during_term(
        &self,
        sender: &watch::Sender<Vec<UnavailableMember>>,
    ) -> io::Result<()> {
        let (term, started_at) = (self.get_leading_term(), Instant::now());
        let (mut tracker, mut last_inputs) = (OutageTracker::new(Duration::ZERO), None);
        while term.is_some() && self.get_leading_term() == term {
            let (view, manifest) = (
                self.cluster_view.borrow().clone(),
                self.manifest.borrow().clone(),
            );
            if !view.is_reported() {
                break;
            }
            let outages = tracker.observe_view(&view, started_at.elapsed());
            // The feed has each exclusion and edition, and each report that was applied, but no enrollment.
            let reader = self.reader.clone();
            let inputs = (
                outages.clone(),
                spawn_blocking(move || reader.read_feed_end()).await??,
                self.reader.get_enrollment_revision(),
            );
            if last_inputs.as_ref() != Some(&inputs) && self.reader.is_committed_edition(&manifest)
            {
                let reader = self.reader.clone();
                let (reports, members) =
                    spawn_blocking(move || compare_groups(&reader, &manifest, &outages)).await??;
                sender.send_replace(members);
                last_inputs = self.propose_reports(reports).await.then_some(inputs);
            }
            sleep(CHECK_INTERVAL).await;
        }
        Ok(())
    }

    fn get_leading_term(&self) -> Option<impl PartialEq + use<>> {
        self.replica.watch_status().borrow().leading_term
    }

    /// Returns whether all were committed.
    async fn propose_reports(&self, reports: Vec<SpareReport>) -> bool {
        for reports in reports.chunks(GROUPS_PER_COMMAND) {
            let (started_at, unix_ms) = (Instant::now(), get_unix_ms());
            let command = Command::ReportSpareMembers {
                unix_ms,
                reports: reports.to_vec(),
            };
            // Under a later leader, a group's mask can have changed and returned.
            let proposal = (self.replica).propose_in_scope(
                ProposalClass::Live,
                vec![command.encode()],
                LeaderScope::OwnTerm,
            );
            if self.get_leading_term().is_none() || proposal.await.is_err() {
                return false;
            }
            // A region's loss changes most groups, and requests then need the log most.
            sleep(started_at.elapsed()).await;
        }
        true
    }
}

/// Also returns the unavailable members of the groups with the fewest spare ones.
fn compare_groups(
    reader: &StoreReader,
    manifest: &Arc<Manifest>,
    outages: &SettledOutages,
) -> io::Result<(Vec<SpareReport>, Vec<UnavailableMember>)> {
    let reported_masks = reader.read_unavailable_masks()?;
    let (mut reports, mut affected_groups) = (Vec::new(), Vec::new());
    let groups = (manifest.get_ordered_groups().iter()).zip(reader.list_unenrolled_masks(manifest));
    for (group, unenrolled_mask) in groups.filter(|(group, _)| !group.retired) {
        let reported_mask = reported_masks
            .get(group.get_id())
            .copied()
            .unwrap_or_default();
        let excluded_mask = reader.get_excluded_mask(&group.descriptor_hash);
        let report = outages.create_report(group, excluded_mask, reported_mask, || unenrolled_mask);
        let mask = report
            .as_ref()
            .map_or(reported_mask, |report| report.unavailable_mask)
            | unenrolled_mask;
        if !mask.is_empty() {
            affected_groups.push((count_spare_members(group, mask), group, mask));
        }
        reports.extend(report);
    }
    reports.sort_by(|left, right| left.group.cmp(&right.group));
    let weakest_groups = (affected_groups.into_iter())
        .k_smallest_by_key(MAX_NAMED_COUNT, |(spare_count, group, _)| {
            (*spare_count, group.get_id().clone())
        });
    let members = weakest_groups.flat_map(|(spare_count, group, mask)| {
        (group.member_names.iter().enumerate())
            .filter(move |(index, _)| mask.contains(*index))
            .map(move |(_, member)| (group.get_id().clone(), member.clone(), spare_count))
    });
    Ok((reports, members.collect()))
}

impl fmt::Debug for NameCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("NameCollector")
    }
}

impl Collector for NameCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let label_member = |group: &Name, member: &Name| {
            vec![("group", group.to_string()), ("member", member.to_string())]
        };
        let members = (self.unavailable_members.borrow().iter())
            .map(|(group, member, spare_count)| {
                (label_member(group, member), i64::from(*spare_count))
            })
            .collect_vec();
        let exclusions = self.reader.read_exclusions(|records| {
            (records.iter().rev().take(MAX_NAMED_COUNT))
                .map(|record| {
                    (
                        label_member(&record.group, &record.member),
                        (record.excluded_at_unix_ms / 1000) as i64,
                    )
                })
                .collect_vec()
        });
        let manifest = self.manifest.borrow().clone();
        let coordinators = manifest.get_document().coordinators.iter();
        let bans = (self
            .reader
            .list_bans()
            .into_iter()
            .rev()
            .take(MAX_NAMED_COUNT))
        .map(|record| (record.coordinator, record.banned_at_unix_ms / 1000))
        .chain(coordinators.map(|entry| (entry.name.clone(), 0)))
        .unique_by(|(name, _)| name.clone())
        .map(|(name, unix_seconds)| (vec![("coordinator", name.to_string())], unix_seconds as i64))
        .collect_vec();
        #[rustfmt::skip]
        let families = [
            ("weakest_group_spare_members", "On the leader, for each unavailable member of the ten groups with the fewest spare members, that number", members),
            ("exclusion_timestamp_seconds", "The Unix time of each of the last ten exclusions", exclusions),
            ("ban_timestamp_seconds", "The Unix time of each of the last ten bans, and 0 for the other coordinators", bans),
        ];
        for (name, help, series) in families {
            let name = format!("frostproof_gateway_{name}");
            let mut family = encoder.encode_descriptor(&name, help, None, MetricType::Gauge)?;
            for (labels, value) in series {
                family.encode_family(&labels)?.encode_gauge(&value)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use frostproof_evidence::fixture::Fixture;
    use frostproof_store::Store;

    use super::*;

    #[test]
    fn weakest_groups_name_members_that_have_not_enrolled() {
        let mut document = Fixture::new(1, 5, 4, 5).manifest.get_document().clone();
        document.signers[4].enrollment = None;
        let manifest = Arc::new(Manifest::new(document).unwrap());
        let store = Store::create_in_memory();
        let reader = store.get_reader();
        assert_eq!(reader.list_unenrolled_masks(&manifest)[0].len(), 1);
        let outages = OutageTracker::new(Duration::ZERO)
            .observe_view(&ClusterView::default(), Duration::from_secs(60));
        let (_, members) = compare_groups(&reader, &manifest, &outages).unwrap();
        let (group, signers) = (
            &manifest.get_ordered_groups()[0],
            &manifest.get_document().signers,
        );
        assert_eq!(
            members,
            [(group.get_id().clone(), signers[4].name.clone(), 0)]
        );
    }
}
