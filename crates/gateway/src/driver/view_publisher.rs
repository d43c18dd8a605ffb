//! Carries the leader's [`ClusterView`] to the API and the metrics of every gateway.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use frostproof_protocol::{
    Name,
    wire::{decode_message, encode_message},
};
use frostproof_replication::{Replica, Status};
use frostproof_store::{ClusterView, Outage};
use tokio::sync::watch;

use crate::{
    Gateway, Time,
    reports::{RECONNECT_PERIOD, create_offline_outage},
};

/// Also how long a leader or a follower must be missing before the view shows it.
const PUBLICATION_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct ViewPublisher {
    replica: Replica,
    sender: watch::Sender<Arc<ClusterView>>,
    /// The last view of any leader, which passes the start of each outage on to the next.
    last_view: Arc<ClusterView>,
    last_report: Bytes,
    updated_at: Duration,
    link_count: usize,
    /// By node id, since when a voter has not been heard.
    missing_voters: BTreeMap<usize, Time>,
}

impl ViewPublisher {
    pub(super) fn new(replica: Replica, sender: watch::Sender<Arc<ClusterView>>) -> Self {
        Self {
            replica,
            sender,
            last_view: Arc::default(),
            last_report: Bytes::new(),
            updated_at: Duration::ZERO,
            link_count: 0,
            missing_voters: BTreeMap::new(),
        }
    }

    pub(super) fn is_offline_at_leader(&self, signer_name: &Name) -> bool {
        self.last_view.offline_signers.contains_key(signer_name)
    }

    /// For a follower.
    pub(super) fn receive_view(&mut self, now: Time) {
        self.missing_voters.clear();
        let Some(report) = self.replica.get_leader_report() else {
            if now.monotonic >= self.updated_at + PUBLICATION_INTERVAL {
                self.sender.send_replace(Arc::default());
            }
            return;
        };
        if report != self.last_report {
            // The view of another release does not decode.
            self.last_view = Arc::new(decode_message(&report).unwrap_or_default());
            self.last_report = report;
        }
        self.updated_at = now.monotonic;
        self.sender.send_replace(self.last_view.clone());
    }

    /// For the leader. Does nothing unless the interval has passed or the links have changed.
    pub(super) fn publish_view(&mut self, now: Time, gateway: &mut Gateway) {
        self.update_missing_voters(now);
        if gateway.get_link_count() == self.link_count
            && now.monotonic < self.updated_at + PUBLICATION_INTERVAL
        {
            return;
        }
        (self.link_count, self.updated_at) = (gateway.get_link_count(), now.monotonic);
        let (mut view, previous) = (gateway.create_cluster_view(now), &self.last_view);
        let lacks_links = !view.offline_signers.is_empty() || !view.has_coordinator();
        if lacks_links && now.monotonic < RECONNECT_PERIOD {
            self.replica.publish_leader_report(Bytes::new());
            self.sender.send_replace(Arc::default());
            return;
        }
        view.offline_gateways = self.list_offline_gateways(now);
        keep_start_times(&mut view.offline_gateways, &previous.offline_gateways);
        keep_start_times(&mut view.offline_signers, &previous.offline_signers);
        for (group, outages) in &mut view.stalled_groups {
            if let Some(previous_outages) = previous.stalled_groups.get(group) {
                keep_start_times(outages, previous_outages);
            }
        }
        self.replica.publish_leader_report(encode_message(&view));
        self.last_view = Arc::new(view);
        self.sender.send_replace(self.last_view.clone());
    }

    fn update_missing_voters(&mut self, now: Time) {
        // The monitor updates the status under its own lock, so no borrow may span this call.
        let reports = self.replica.get_follower_reports();
        let status = self.replica.watch_status().borrow().clone();
        self.missing_voters = (list_missing_voters(&status, &reports).into_iter())
            .map(|id| (id, *self.missing_voters.get(&id).unwrap_or(&now)))
            .collect();
    }

    fn list_offline_gateways(&self, now: Time) -> BTreeMap<Name, Outage> {
        let voter_names = self.replica.watch_status().borrow().voter_names.clone();
        let outages = self.missing_voters.iter().filter_map(|(id, since)| {
            let name: Name = voter_names.get(id)?.parse().ok()?;
            (now.monotonic >= since.monotonic + PUBLICATION_INTERVAL
                || self.last_view.offline_gateways.contains_key(&name))
            .then(|| (name, create_offline_outage(since.unix_ms)))
        });
        outages.collect()
    }
}

fn list_missing_voters(status: &Status, reports: &[(usize, Bytes)]) -> Vec<usize> {
    (status.voter_names.keys().copied())
        .filter(|id| Some(*id) != status.leader_index)
        .filter(|id| reports.iter().all(|(sender_id, _)| sender_id != id))
        .collect()
}

fn keep_start_times(outages: &mut BTreeMap<Name, Outage>, previous: &BTreeMap<Name, Outage>) {
    for (name, outage) in outages {
        outage.since_unix_ms = previous.get(name).unwrap_or(outage).since_unix_ms;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_follower_without_a_report_is_missing() {
        let status = Status {
            leader_index: Some(0),
            voter_names: Arc::new((0..4).map(|id| (id, format!("gateway-{id}"))).collect()),
            ..Status::default()
        };
        assert_eq!(list_missing_voters(&status, &[(1, Bytes::new())]), [2, 3]);
    }
}
