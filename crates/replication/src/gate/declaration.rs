//! Rule G6: an operator declares replicas lost, so that the others start without them.
//!
//! The quorum stays the same. A sweep carries the fences, so every replica that it counts has
//! persisted them before it answers.

use std::sync::Arc;

use openraft::raft::VoteRequest;
use parking_lot::Mutex;

use super::sweep::{Sweep, SweepError};
use crate::Error;
use crate::blocking::run_blocking;
use crate::error::CallError;
use crate::gate_record::{Fence, Fences};
use crate::history::compute_incarnation_term;
use crate::leader_router::LEADER_RETRY_DELAY;
use crate::membership::{NODE_ID_LIMIT, PublicKey};
use crate::probe::Prober;
use crate::rpc::Request;
use crate::types::{Ballot, LogId, TypeConfig, Vote};
use crate::witnesses::Witnesses;

/// The feature version of [`Request::CheckLossSupport`].
pub(crate) const LOSS_VERSION: u32 = 5;
pub(crate) const UNSUPPORTED_LOSS_CAUSE: &str = "--accept-data-loss needs a cluster that has completed its upgrade to this release, since it could not otherwise refuse the pending requests and revoke the tokens; restore the cluster from a remaining data directory with `frostproof gateway restore`";

impl From<SweepError> for CallError {
    fn from(error: SweepError) -> Self {
        match error {
            SweepError::Blocked(state) => {
                Self::Rejected(format!("every other gateway must be running: {state}"))
            }
            SweepError::Fatal(error) => Self::Failed(error.to_string()),
        }
    }
}

pub(crate) struct Declarations {
    prober: Arc<Prober>,
    /// The replicas that were declared lost since this start.
    lost_keys: Mutex<Vec<PublicKey>>,
    witnesses: Option<Arc<dyn Witnesses>>,
}

impl Declarations {
    pub fn new(prober: Arc<Prober>, witnesses: Option<Arc<dyn Witnesses>>) -> Self {
        Self {
            prober,
            lost_keys: Mutex::default(),
            witnesses,
        }
    }

    /// Returns the ballot that G3 has to reach.
    pub(super) fn get_min_ballot(&self) -> Option<Ballot> {
        let term = self.prober.storage.gate.get_min_term();
        (term > 0).then_some(Ballot { term, node_id: 0 })
    }

    /// On return, this replica helps no leader of an earlier incarnation, even after a restart.
    pub async fn start_incarnation(&self, term: u64) -> Result<(), CallError> {
        let gate = self.prober.storage.gate.clone();
        (run_blocking(move || gate.raise_min_term(term)).await).map_err(CallError::from_failure)?;
        self.raise_vote().await
    }

    /// Does for a replica that has passed the gate what G3 does for the others. A leader steps down.
    pub async fn raise_vote(&self) -> Result<(), CallError> {
        let (Some(raft), Some(min_ballot)) = (self.prober.raft.get(), self.get_min_ballot()) else {
            return Ok(());
        };
        // No replica has this node id. A leader that voted for its own would not step down.
        let ballot = Ballot {
            node_id: NODE_ID_LIMIT - 1,
            ..min_ballot
        };
        loop {
            let own_vote = self.prober.storage.log.lock_index().metadata.vote;
            if own_vote.is_some_and(|vote| vote.ballot >= min_ballot) {
                return Ok(());
            }
            let vote = Vote {
                ballot,
                is_committed: false,
            };
            // Raft grants it unless an election has changed `own_vote`, which lifts the leader's lease.
            let request = VoteRequest::<TypeConfig> {
                vote: vote.into(),
                last_log_id: Some(LogId { ballot, index: 0 }.into()),
                leadership_transfer_from: own_vote.map(Into::into),
            };
            if !(raft.vote(request).await.map_err(CallError::from_failure)?).vote_granted {
                tokio::time::sleep(LEADER_RETRY_DELAY).await;
            }
        }
    }

    pub async fn check_own_loss_support(&self) -> Result<(), CallError> {
        match self.prober.storage.applier.can_accept_loss().await? {
            true => Ok(()),
            false => Err(CallError::Rejected(UNSUPPORTED_LOSS_CAUSE.to_owned())),
        }
    }

    /// One remaining state suffices, since the next leader's log contains all that it has applied.
    async fn check_loss_support(&self, sweep: &Sweep) -> Result<(), CallError> {
        let mut result = self.check_own_loss_support().await;
        for (client, _) in &sweep.peers {
            if client.get_feature_version() < LOSS_VERSION {
                let cause = format!("{} runs an earlier release", client.name);
                return Err(CallError::Rejected(format!(
                    "{cause}: {UNSUPPORTED_LOSS_CAUSE}"
                )));
            }
            if result.is_err() {
                result = client.call(Request::CheckLossSupport).await.map(drop);
            }
        }
        result
    }

    /// Ends the effect of all earlier checkpoints, and keeps the lost log's ballots from being reused.
    /// Every replica applies the loss command with the next leader's first entry.
    async fn accept_loss(&self, sweep: &Sweep) -> Result<(), CallError> {
        self.check_loss_support(sweep).await?;
        let reported_incarnation = (self.witnesses.as_ref())
            .map_or(Ok(0), |witnesses| witnesses.get_reported_incarnation())
            .map_err(CallError::Rejected)?;
        let highest_term = sweep.find_highest_ballot().map_or(0, |ballot| ballot.term);
        let term = compute_incarnation_term(highest_term, reported_incarnation)
            .map_err(CallError::Rejected)?;
        self.start_incarnation(term).await?;
        for (client, _) in &sweep.peers {
            client.call(Request::StartIncarnation(term)).await?;
        }
        Ok(())
    }

    /// Returns the keys that G1 may omit: those that were declared lost, and have not returned.
    pub(super) fn list_lost_keys(&self) -> Vec<PublicKey> {
        let mut lost_keys = self.lost_keys.lock().clone();
        lost_keys.retain(|key| self.prober.is_fenced(key));
        lost_keys
    }

    pub async fn accept_declaration(&self, fences: &Fences) -> Result<(), Error> {
        self.prober.store_fences(fences).await?;
        self.lost_keys
            .lock()
            .extend(fences.iter().map(|fence| fence.key));
        Ok(())
    }

    /// Checks the declaration, and passes it to all remaining replicas.
    pub async fn declare_lost(
        &self,
        names: &[String],
        accepts_data_loss: bool,
    ) -> Result<(), CallError> {
        let reject = |cause: String| Err(CallError::Rejected(cause));
        let own_name = &self.prober.peers.own_name;
        let mut lost_keys = Vec::new();
        for name in names {
            let mut clients = self.prober.peers.list_clients();
            clients.retain(|client| client.name == *name);
            if clients.is_empty() {
                return reject(format!("{name} is not a peer of {own_name}"));
            }
            // A name has two keys while its key is being replaced.
            let previous_count = lost_keys.len();
            for client in clients {
                if self
                    .prober
                    .probe_peer(&client)
                    .await
                    .map_err(SweepError::Fatal)?
                    .is_none()
                {
                    lost_keys.push(client.public_key);
                }
            }
            if lost_keys.len() == previous_count {
                return reject(format!("{name} is running"));
            }
        }

        let sweep = Sweep::run(&self.prober, &lost_keys).await?;
        let incarnation = sweep.find_identity(&self.prober)?.incarnation;
        let membership = sweep
            .find_membership()
            .unwrap_or_else(|| self.prober.peers.initial_membership.clone());
        for voters in &membership.voter_sets {
            let is_remaining =
                |node_id: &&u64| !lost_keys.contains(&membership.members[*node_id].public_key);
            let remaining_count = voters.iter().filter(is_remaining).count();
            if remaining_count * 2 <= voters.len() {
                return reject(format!(
                    "{remaining_count} of {} voters would remain, which is no majority; start a replacement with the lost key, or else restore the cluster from a remaining data directory",
                    voters.len()
                ));
            }
        }
        let incomplete = (sweep.peers.iter())
            .map(|(client, probe)| (&client.name, client.public_key, probe))
            .chain([(own_name, self.prober.peers.own_key, &sweep.own)])
            .find(|(_, key, probe)| probe.record.is_incomplete && membership.has_voter(key));
        if let Some((name, ..)) = incomplete.filter(|_| !accepts_data_loss) {
            return reject(format!(
                "the disk of {name} was found empty or damaged, so acknowledged requests, cancellations and token revocations may exist only on the lost machine; repeat with --accept-data-loss to continue without them, which refuses the pending requests and revokes all tokens and trusted publishers"
            ));
        }

        if accepts_data_loss {
            self.accept_loss(&sweep).await?;
        }
        tracing::warn!(
            ?names,
            accepts_data_loss,
            "an operator declared gateways lost"
        );
        let declaration_id = rand::random();
        let fences: Fences = (lost_keys.into_iter())
            .map(|key| Fence {
                incarnation,
                key,
                declaration_id,
            })
            .collect();
        (self.accept_declaration(&fences).await).map_err(SweepError::Fatal)?;
        for (client, _) in &sweep.peers {
            client
                .call(Request::AcceptDeclaration(fences.clone()))
                .await?;
        }
        Ok(())
    }
}
