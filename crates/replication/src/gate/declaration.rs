//! Rule G6: an operator declares replicas lost, so that the others start without them.
//!
//! The quorum stays the same. A sweep carries the fences, so every replica that it counts has
//! persisted them before it answers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use super::sweep::{Sweep, SweepError};
use crate::Error;
use crate::error::CallError;
use crate::gate_record::{Fence, Fences};
use crate::history::{HISTORY_VERSION, compute_incarnation_term};
use crate::membership::PublicKey;
use crate::probe::Prober;
use crate::rpc::Request;
use crate::types::Ballot;
use crate::witnesses::Witnesses;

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
    /// The first term of the incarnation that a declaration has begun since this start, or 0.
    min_term: AtomicU64,
    witnesses: Option<Arc<dyn Witnesses>>,
}

impl Declarations {
    pub fn new(prober: Arc<Prober>, witnesses: Option<Arc<dyn Witnesses>>) -> Self {
        Self {
            prober,
            lost_keys: Mutex::default(),
            min_term: AtomicU64::default(),
            witnesses,
        }
    }

    /// Returns the ballot that G3 has to reach. The replicas in Raft need one from the gate for a
    /// majority, so each later leader is of the new incarnation.
    pub(super) fn get_min_ballot(&self) -> Option<Ballot> {
        let term = self.min_term.load(Ordering::Relaxed);
        (term > 0).then_some(Ballot { term, node_id: 0 })
    }

    pub fn start_incarnation(&self, term: u64) {
        self.min_term.fetch_max(term, Ordering::Relaxed);
    }

    /// Ends the effect of all earlier checkpoints, and keeps the lost log's ballots from being reused.
    async fn accept_loss(&self, sweep: &Sweep) -> Result<(), CallError> {
        let reported_incarnation = (self.witnesses.as_ref())
            .map_or(Ok(0), |witnesses| witnesses.get_reported_incarnation())
            .map_err(CallError::Rejected)?;
        let highest_term = sweep.find_highest_ballot().map_or(0, |ballot| ballot.term);
        let term = compute_incarnation_term(highest_term, reported_incarnation)
            .map_err(CallError::Rejected)?;
        self.start_incarnation(term);
        for (client, _) in &sweep.peers {
            if client.get_feature_version() >= HISTORY_VERSION {
                client.call(Request::StartIncarnation(term)).await?;
            }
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
                "the disk of {name} was found empty or damaged, so acknowledged requests, cancellations and token revocations may exist only on the lost machine; repeat with --accept-data-loss to continue without them and refuse the pending requests, and then repeat recent revocations"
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
