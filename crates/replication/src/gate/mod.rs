//! The boot gate: a replica stays out of Raft until it has recovered every promise that its disk
//! may have lost.
//!
//! Raft assumes that a disk never goes back in time, and a replica cannot tell that its own did.
//! So every start is treated as a possible rollback. `tests/gate_model` checks these rules, and
//! shows a lost command when any one is weakened:
//!
//! - **G1.** Probe all other replicas, not a majority.
//! - **G2.** Probe twice, and use the second sweep only if no boot id changed.
//! - **G3.** Persist the highest reported ballot.
//! - **G4.** Copy the log up to the highest reported log id.
//! - **G5.** Instead of G1 and G2, have the leader commit a new entry, and use its ballot and log id.
//! - **G6.** G1 may omit a replica that an operator has declared lost since this start.
//! - **G7.** After G1, stay out while a witness holds a checkpoint that the highest log lacks. Without
//!   a running peer, first wait for the witnesses.
//! - **G8.** G1 may omit a dead replica if a marker proves that the disk is as the last process left it. So that
//!   no older marker can, the peers that G1 asks, or a running majority before G5, must see this start.

mod cold_start;
mod declaration;
mod history;
mod legacy_history;
mod lineage;
mod marker;
mod marker_file;
mod new_entry;
mod outdated_state;
mod plan;
mod sweep;
#[cfg(test)]
pub(crate) mod tests;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;

pub(crate) use self::cold_start::ColdStart;
pub(crate) use self::declaration::{Declarations, LOSS_VERSION, UNSUPPORTED_LOSS_CAUSE};
pub(crate) use self::history::compare_with_peer;
pub(crate) use self::legacy_history::{Comparison, hash_entries};
pub(crate) use self::lineage::StartReport;
pub(crate) use self::marker::{LogPosition, Marker};
use self::new_entry::LeaderMismatch;
pub(crate) use self::new_entry::commit_empty_entry;
pub(crate) use self::outdated_state::prepare_replacement;
use self::outdated_state::{download_state, install_state};
use self::plan::{RETRY_DELAY, RecoveryPlan};
use self::sweep::{SweepError, sweep_twice};
use crate::blocking::run_blocking;
use crate::catch_up::copy_log;
use crate::error::{CopyError, DIFFERENT_HISTORIES_CAUSE, Error};
use crate::fork::find_recorded_fork;
use crate::log::{LogStore, Record};
use crate::peer_table::PeerTable;
use crate::probe::Prober;
use crate::rpc::PeerClient;
use crate::snapshot_space::DownloadPurpose;
use crate::status::{GateState, StatusPublisher};
use crate::storage::Storage;
use crate::types::{Ballot, ClusterIdentity, Vote};

/// Only an operator ends a mismatch or a full disk, and each attempt may add an entry to the leader's log.
const BLOCKED_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct BootGate {
    pub prober: Arc<Prober>,
    pub storage: Arc<Storage>,
    pub peers: Arc<PeerTable>,
    pub status: Arc<StatusPublisher>,
    pub declarations: Arc<Declarations>,
    pub cold_start: Arc<ColdStart>,
    /// `ReplicaConfig::outdated_state_key`, until the state is replaced.
    pub outdated_state_key: Mutex<Option<Bytes>>,
}

impl BootGate {
    /// Returns the identity and this replica's node id, once it may take part in Raft.
    pub async fn pass_gate(&self) -> Result<(ClusterIdentity, usize), Error> {
        if let Some(state) = find_recorded_fork(&self.prober) {
            self.status.set_gate_state(state);
            return std::future::pending().await;
        }
        self.confirm_restored_peers().await?;
        loop {
            let leader_mismatch = LeaderMismatch::default();
            let plan = tokio::select! {
                biased;
                plan = self.plan_by_sweeps(&leader_mismatch) => plan?,
                plan = new_entry::plan_recovery(&self.prober, &leader_mismatch) => plan?,
            };
            if self.recover_log(&plan).await? {
                plan.assert_recovered(&self.storage.log);
                self.check_replica_count()?;
                self.prober.update_peers();
                if let Some(node_id) = self.peers.find_node_id(&self.peers.own_key) {
                    self.storage.set_incomplete(false).await?;
                    self.prober.marker.pass_gate()?;
                    return Ok((plan.identity, node_id));
                }
                self.status.set_gate_state(GateState::WaitingForMembership);
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Until this returns, the listener accepts no peer. A peer's word that it runs would end the wait of
    /// G7, and a closed gate still lets peers copy the state.
    async fn confirm_restored_peers(&self) -> io::Result<()> {
        if !self.storage.gate.has_unconfirmed_peers() {
            return Ok(());
        }
        let (history, serial) = (
            self.prober.get_histories().logged,
            self.peers.get_membership().serial,
        );
        while let Err(state) = self.cold_start.check_restored_history(&history, serial) {
            self.status.set_gate_state(state);
            tokio::time::sleep(RETRY_DELAY).await;
        }
        let gate = self.storage.gate.clone();
        run_blocking(move || gate.set_unconfirmed_peers(false)).await
    }

    /// Rules G1, G2, G7 and G8. Waits for as long as a peer does not answer.
    async fn plan_by_sweeps(
        &self,
        leader_mismatch: &LeaderMismatch,
    ) -> Result<RecoveryPlan, Error> {
        let mut previous_state = GateState::Probing;
        loop {
            let marker = &self.prober.marker;
            let result = tokio::select! {
                biased;
                () = marker.wait_for_confirmation(), if marker.get_confirming_vouchers().is_none() => continue,
                result = sweep_twice(&self.prober, &self.declarations, &self.cold_start) => result,
            };
            let state = match result {
                Ok(plan) => return Ok(plan),
                Err(SweepError::Blocked(state @ GateState::WaitingForPeer { .. })) => {
                    leader_mismatch.lock().clone().unwrap_or(state)
                }
                Err(SweepError::Blocked(state)) => state,
                Err(SweepError::Fatal(error)) => return Err(error),
            };
            // A running leader can have a checkpoint stored between a sweep and its check.
            if !matches!(state, GateState::RolledBack { .. }) || state == previous_state {
                self.status.set_gate_state(state.clone());
            }
            previous_state = state;
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Returns whether the log has reached the target.
    async fn recover_log(&self, plan: &RecoveryPlan) -> Result<bool, Error> {
        let log = &self.storage.log;
        if log.lock_index().metadata.identity.is_none() {
            log.write_records(vec![Record::Identity(plan.identity)])
                .await?;
            self.prober.publish_link_identity();
        }
        let last_log_id = log.lock_index().get_last_log_id();
        if let Some((target, source)) = &plan.target {
            let Ok(is_same) = history::has_same_log_ids(&self.prober, source, *target).await else {
                return Ok(false);
            };
            if !is_same || (plan.is_target_new && last_log_id >= Some(*target)) {
                self.status.set_gate_state(GateState::PeerMismatch {
                    peer: source.name.clone(),
                    cause: DIFFERENT_HISTORIES_CAUSE.to_owned(),
                });
                tokio::time::sleep(BLOCKED_RETRY_DELAY).await;
                return Ok(false);
            }
        }
        persist_ballot(log, plan.ballot).await?;
        let is_state_outdated = self.replace_outdated_state().await?;
        let last_log_id = log.lock_index().get_last_log_id();
        let Some((target, source)) =
            (plan.target.as_ref()).filter(|(target, _)| Some(*target) > last_log_id)
        else {
            return Ok(true);
        };
        let dialer = &self.peers.dialer;
        let copy = copy_log(
            &self.storage,
            dialer,
            plan.identity,
            source,
            *target,
            is_state_outdated,
        );
        self.run_copy(source, copy).await
    }

    /// Tries each source once, and returns whether the state stays outdated. The replica then goes on,
    /// since the others may need its vote and its log.
    async fn replace_outdated_state(&self) -> Result<bool, Error> {
        let Some(key) = self.outdated_state_key.lock().clone() else {
            return Ok(false);
        };
        let report_source = |source: &PeerClient| _ = self.report_copy(source);
        match download_state(
            &self.prober,
            key,
            DownloadPurpose::Replacement,
            report_source,
        )
        .await
        {
            Ok((state, sink)) => {
                install_state(&self.storage, state, sink).await?;
                persist_ballot(&self.storage.log, None).await?;
                *self.outdated_state_key.lock() = None;
                Ok(false)
            }
            Err(cause) => {
                tracing::error!(
                    cause,
                    "cannot replace the outdated state; keeping it for now"
                );
                Ok(true)
            }
        }
    }

    /// Publishes the state unless the disk is known to be too full. Returns whether it has space.
    fn report_copy(&self, source: &PeerClient) -> bool {
        let has_space = self.storage.check_snapshot_space().is_ok();
        if has_space {
            self.status.set_gate_state(GateState::Copying {
                peer: source.name.clone(),
            });
        }
        has_space
    }

    /// Returns whether `copy` has succeeded.
    async fn run_copy(
        &self,
        source: &PeerClient,
        copy: impl Future<Output = Result<(), CopyError>>,
    ) -> Result<bool, Error> {
        // A full disk tries too, since it may lack only empty entries.
        let has_space = self.report_copy(source);
        match copy.await {
            Ok(()) => Ok(persist_ballot(&self.storage.log, None)
                .await
                .map(|()| true)?),
            Err(CopyError::Storage(error)) => Err(error.into()),
            Err(CopyError::Peer(_)) if !has_space => {
                self.status.set_gate_state(GateState::WaitingForDiskSpace);
                tokio::time::sleep(BLOCKED_RETRY_DELAY).await;
                Ok(false)
            }
            Err(CopyError::Peer(error)) => {
                tracing::warn!(peer = source.name, %error, "cannot copy the log; probing again");
                Ok(false)
            }
        }
    }

    /// A membership without keys takes them from the configuration.
    fn check_replica_count(&self) -> Result<(), Error> {
        let configured_count = self.peers.initial_membership.members.len();
        match self.storage.get_membership() {
            Some(stored)
                if !stored.has_keys() && stored.voter_sets[0].len() != configured_count =>
            {
                Err(Error::InvalidConfig(format!(
                    "it lists {configured_count} replicas, but the cluster has {}, and that cannot change until all of them are upgraded",
                    stored.voter_sets[0].len()
                )))
            }
            _ => Ok(()),
        }
    }
}

/// The ballot is stored as not committed: this replica has no word from its leader, and if the
/// ballot is its own, it must not resume leading with a log that may be older.
async fn persist_ballot(log: &LogStore, ballot: Option<Ballot>) -> io::Result<()> {
    let ballot = {
        let index = log.lock_index();
        // A log that was rebuilt from an applied state can be ahead of its replica's vote.
        (ballot.max(index.get_last_log_id().map(|log_id| log_id.ballot)))
            .filter(|ballot| Some(*ballot) > index.metadata.vote.map(|vote| vote.ballot))
    };
    match ballot {
        Some(ballot) => {
            log.write_records(vec![Record::Vote(Vote {
                ballot,
                is_committed: false,
            })])
            .await
        }
        None => Ok(()),
    }
}
