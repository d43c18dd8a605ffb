//! Rule G8: a process that restarts with its disk intact has forgotten nothing, and needs no dead peer.
//!
//! The *marker* proves that. It is a file in memory, which outlasts the process and does not go back with the
//! disk. It holds the end of the durable log, and the [`Lineage`] that shows the marker itself to be current.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::MissedTickBehavior;

use super::lineage::{Lineage, StartReport};
use super::marker_file::MarkerFile;
use crate::config::ReplicaConfig;
use crate::failover::FailoverHandle;
use crate::history::History;
use crate::log::LogIndex;
use crate::membership::{Membership, PublicKey};
use crate::probe::{PROBE_TIMEOUT, Prober};
use crate::rpc::{PeerClient, Request, Response};
use crate::storage::Storage;
use crate::types::{Ballot, LogId};

/// The feature version that has `Request::ReportStart`.
const REPORT_VERSION: u32 = 4;
/// A crash this soon after a peer's failure still waits for that peer.
const TICK_INTERVAL: Duration = Duration::from_millis(20);
const TICKS_PER_RUNNING_REPORT: u64 = 5;

/// Covers every promise that the replica has made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogPosition {
    incarnation: Option<u128>,
    ballot: Option<Ballot>,
    last_log_id: Option<LogId>,
}

impl LogPosition {
    pub fn from_index(index: &LogIndex) -> Self {
        Self {
            incarnation: index.metadata.identity.map(|identity| identity.incarnation),
            ballot: index.metadata.vote.map(|vote| vote.ballot),
            last_log_id: index.get_last_log_id(),
        }
    }

    fn has_reached(&self, other: &Self) -> bool {
        self.incarnation == other.incarnation
            && self.ballot >= other.ballot
            && self.last_log_id >= other.last_log_id
    }
}

pub(crate) struct Marker {
    state: Mutex<(LogPosition, Lineage)>,
    /// Without it, the reports still make the peers refuse each earlier marker.
    file: Option<MarkerFile>,
    confirming_vouchers: SetOnce<BTreeSet<PublicKey>>,
}

impl Marker {
    /// Call it while no write to the log is in progress. Each later one updates the marker.
    pub fn open(config: &ReplicaConfig, storage: &Storage, boot_id: u128) -> Arc<Self> {
        let opened = config.marker_file.as_ref().and_then(|path| {
            let warn = |error: &io::Error| tracing::warn!(?path, %error, "cannot open the restart marker; a restart will wait for dead peers");
            MarkerFile::open::<(LogPosition, Lineage)>(path).inspect_err(warn).ok()
        });
        let (file, stored) = opened.unzip();
        let position = LogPosition::from_index(&storage.log.lock_index());
        let previous = stored.flatten().and_then(|(expected, lineage)| {
            let is_intact =
                position.has_reached(&expected) && !storage.gate.get_record().is_incomplete;
            if !is_intact {
                tracing::warn!(
                    ?position,
                    ?expected,
                    "the disk is not the one that the last process left; recovering from peers"
                );
            }
            is_intact.then_some(lineage)
        });
        let own_key = config.peers[config.node_index].public_key;
        let marker = Arc::new(Self {
            state: Mutex::new((position, Lineage::start(own_key, boot_id, previous))),
            file,
            confirming_vouchers: SetOnce::new(),
        });
        storage.log.set_marker(marker.clone());
        marker
    }

    fn update_state<T>(
        &self,
        update: impl FnOnce(&mut LogPosition, &mut Lineage) -> T,
    ) -> io::Result<T> {
        let state = &mut *self.state.lock();
        let result = update(&mut state.0, &mut state.1);
        (self.file.as_ref()).map_or(Ok(()), |file| file.write_value(state))?;
        Ok(result)
    }

    fn read_lineage<T>(&self, read: impl FnOnce(&Lineage) -> T) -> T {
        read(&self.state.lock().1)
    }

    /// Call it once the log is durable up to `position`, and before that is acknowledged.
    pub fn record_position(&self, position: LogPosition) -> io::Result<()> {
        self.update_state(|stored, _| *stored = position)
    }

    pub(super) fn pass_gate(&self) -> io::Result<()> {
        self.update_state(|_, lineage| lineage.pass_gate())
    }

    /// Returns this replica's report, which reflects that of the peer.
    pub fn answer_report(&self, key: PublicKey, report: StartReport) -> io::Result<StartReport> {
        self.update_state(|_, lineage| {
            lineage.receive_report(key, report);
            if let Some(vouchers) = lineage
                .get_confirming_vouchers()
                .filter(|_| !self.confirming_vouchers.initialized())
            {
                let _ = self.confirming_vouchers.set(vouchers.clone());
            }
            lineage.create_report()
        })
    }

    async fn exchange_reports(&self, client: &PeerClient) -> io::Result<()> {
        let request = Request::ReportStart(
            self.update_state(|_, lineage| lineage.create_report())?
                .into(),
        );
        let call = tokio::time::timeout(PROBE_TIMEOUT, client.data.send_request(request));
        if let Ok(Ok(Response::StartReport(report))) = call.await {
            self.answer_report(client.public_key, *report)?;
        }
        Ok(())
    }

    /// Returns whether the peer's process with `boot_id` has seen this one, or vouches for nobody.
    pub(super) async fn inform_peer(&self, client: &PeerClient, boot_id: u128) -> io::Result<bool> {
        let is_informed = || {
            is_earlier_release(client)
                || self
                    .read_lineage(|lineage| lineage.is_seen_by_process(&client.public_key, boot_id))
        };
        if !is_informed() && client.get_feature_version() >= REPORT_VERSION {
            self.exchange_reports(client).await?;
        }
        Ok(is_informed())
    }

    /// Returns whether a majority of running voters, without this replica, has seen this process.
    pub(super) fn is_seen_by_majority(&self, prober: &Prober, membership: &Membership) -> bool {
        // A membership without keys precedes every marker.
        !membership.has_keys()
            || membership.has_majority(|key| {
                self.read_lineage(|lineage| lineage.is_seen_by_running_peer(key))
                    || (prober.peers.find_client(key))
                        .is_some_and(|client| is_earlier_release(&client))
            })
    }

    pub(super) fn get_confirming_vouchers(&self) -> Option<&BTreeSet<PublicKey>> {
        self.confirming_vouchers.get()
    }

    pub(super) async fn wait_for_confirmation(&self) {
        self.confirming_vouchers.wait().await;
    }

    /// Exchanges reports with each peer at its own pace. Returns only on failure.
    pub async fn report_periodically(
        &self,
        prober: &Prober,
        failover: &FailoverHandle,
    ) -> io::Result<()> {
        let mut exchanges = FuturesUnordered::new();
        let mut called_keys = BTreeSet::new();
        let mut ticks = tokio::time::interval(TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut running_tick_count = 0;
        loop {
            tokio::select! {
                biased;
                Some((key, result)) = exchanges.next() => {
                    called_keys.remove::<PublicKey>(&key);
                    result?;
                    continue;
                }
                _ = ticks.tick() => {}
            }
            let is_due = running_tick_count % TICKS_PER_RUNNING_REPORT == 0;
            if !self.read_lineage(Lineage::is_gated) {
                running_tick_count += 1;
                self.select_vouchers(prober, failover)?;
            }
            for client in prober.peers.list_clients().into_iter().filter(|_| is_due) {
                if client.get_feature_version() >= REPORT_VERSION
                    && called_keys.insert(client.public_key)
                {
                    exchanges.push(async move {
                        (client.public_key, self.exchange_reports(&client).await)
                    });
                }
            }
        }
    }

    /// Any majority is safe. The peers that are up now are the likeliest to be up at the next start.
    fn select_vouchers(&self, prober: &Prober, failover: &FailoverHandle) -> io::Result<()> {
        // Until the history has term ids, release 0.3.0 can use the disk, and that reports no start.
        if !prober.storage.applier.read_history(History::has_term_ids) {
            return Ok(());
        }
        let membership = prober.peers.get_membership();
        let vouchers: BTreeSet<_> = (prober.peers.list_members().into_iter())
            .filter(|(node_id, _)| {
                failover.is_reachable(*node_id) && !membership.is_learner(*node_id as u64)
            })
            .map(|(_, client)| client.public_key)
            .collect();
        if !membership.has_majority(|key| *key == prober.peers.own_key || vouchers.contains(key))
            || self.read_lineage(|lineage| *lineage.get_vouchers() == vouchers)
        {
            return Ok(());
        }
        let clients = prober.peers.list_clients();
        let mut names = Vec::from_iter(
            clients
                .iter()
                .filter(|client| vouchers.contains(&client.public_key))
                .map(|client| client.name.as_str()),
        );
        names.sort_unstable();
        self.update_state(|_, lineage| {
            lineage.retain_peers(|key| clients.iter().any(|client| client.public_key == *key));
            lineage.set_vouchers(vouchers);
        })?;
        if self.file.is_some() {
            tracing::info!(
                peers = names.join(","),
                "a restart of this process needs only these peers"
            );
        }
        Ok(())
    }
}

fn is_earlier_release(client: &PeerClient) -> bool {
    client.data.is_connected() && client.get_feature_version() < REPORT_VERSION
}
