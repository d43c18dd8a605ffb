//! Starts and stops the tasks of a replica.

use std::sync::Arc;

use frostproof_transport::LinkEvent;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use crate::applier::{Raft, RaftApplier};
use crate::begin_term::begin_terms;
use crate::compaction::compact_log;
use crate::failover::FailoverDriver;
use crate::fork::ForkDetector;
use crate::leader_router::LEADER_RETRY_DELAY;
use crate::log_pins::renew_pins;
use crate::membership_change::{MembershipDriver, PreparationCall};
use crate::node::Node;
use crate::periodic_probes::probe_periodically;
use crate::proposal_queue::{Proposal, ProposalClass};
use crate::raft_network::RaftNetwork;
use crate::read_barrier::BarrierSender;
use crate::revocation::exchange_reports;
use crate::{Error, GateState};

pub(crate) struct NodeInputs {
    pub link_events: mpsc::Receiver<LinkEvent>,
    /// Indexed by `ProposalClass`.
    pub proposals: [mpsc::Receiver<Proposal>; 2],
    pub preparations: mpsc::Receiver<PreparationCall>,
    pub barriers: mpsc::Receiver<BarrierSender>,
    /// Closing the channel stops the node too.
    pub stop: mpsc::Receiver<()>,
}

/// Runs until the node is told to stop or fails. A failure is published before the tasks end.
pub(crate) async fn run_tasks(
    node: Arc<Node>,
    inputs: NodeInputs,
    failure: watch::Sender<Option<Error>>,
) {
    let NodeInputs {
        link_events,
        proposals,
        preparations,
        barriers,
        mut stop,
    } = inputs;
    let mut tasks = JoinSet::new();
    spawn_task(&node, &mut tasks, |node| async move {
        Some(node.server.serve_requests(link_events).await)
    });
    spawn_task(&node, &mut tasks, |node| async move {
        Some(compact_log(&node.config, &node.storage, &node.raft).await)
    });
    spawn_task(&node, &mut tasks, |node| async move {
        let retained_log_bytes = node.config.settings.retained_log_bytes;
        renew_pins(&node.storage, &node.peers, retained_log_bytes).await;
        None
    });
    spawn_task(&node, &mut tasks, |node| async move {
        Some(node.storage.gate.wait_for_failure().await.into())
    });
    spawn_task(&node, &mut tasks, |node| async move {
        run_raft(&node).await.err()
    });
    spawn_task(&node, &mut tasks, |node| async move {
        let [live, backfill] = proposals;
        tokio::join!(
            biased;
            node.proposals.commit_proposals(ProposalClass::Live, live),
            node.proposals.commit_proposals(ProposalClass::Backfill, backfill),
        );
        None
    });
    spawn_task(&node, &mut tasks, |node| async move {
        node.barriers.serve_barriers(barriers).await;
        None
    });
    spawn_task(&node, &mut tasks, |node| async move {
        node.preparations.serve_calls(preparations).await;
        None
    });
    spawn_task(&node, &mut tasks, |node| async move {
        Some(probe_periodically(&node.prober, &node.status, &node.raft).await)
    });
    spawn_task(&node, &mut tasks, |node| async move {
        let reports = (node.prober.marker).report_periodically(&node.prober, &node.failover);
        reports.await.err().map(Error::from)
    });
    spawn_task(&node, &mut tasks, |node| async move {
        node.leader_reports.broadcast_reports().await;
        None
    });
    spawn_task(&node, &mut tasks, |node| async move {
        tokio::join!(
            exchange_reports(&node.peers),
            node.headers.exchange_headers()
        );
        None
    });

    tokio::select! {
        Some(result) = tasks.join_next() => {
            if let Some(error) = result.unwrap_or_else(|panic| Some(Error::from_fatal(panic))) {
                tracing::error!(%error, "replication failed");
                failure.send_replace(Some(error));
            }
        }
        _ = stop.recv() => {}
    }
    tasks.shutdown().await;
    node.status
        .update(|status| (status.leader_index, status.leading_term) = (None, None));
    if let Some(raft) = node.raft.get() {
        let _ = raft.shutdown().await;
    }
}

fn spawn_task<F>(
    node: &Arc<Node>,
    tasks: &mut JoinSet<Option<Error>>,
    create_task: impl FnOnce(Arc<Node>) -> F,
) where
    F: Future<Output = Option<Error>> + Send + 'static,
{
    tasks.spawn(create_task(node.clone()));
}

/// Passes the boot gate, then takes part in Raft until it fails.
async fn run_raft(node: &Node) -> Result<(), Error> {
    let (identity, node_id) = node.gate.pass_gate().await?;
    node.failover.set_node_id(node_id);
    let raft = Raft::new(
        node_id as u64,
        Arc::new(node.config.settings.build_raft_config()?),
        RaftNetwork {
            peers: node.peers.clone(),
            storage: node.storage.clone(),
            failover: node.failover.clone(),
        },
        node.storage.log.clone(),
        RaftApplier {
            applier: node.storage.applier.clone(),
            identity,
        },
    );
    let raft = raft.await.map_err(Error::from_fatal)?;
    let raft = node.raft.get_or_init(|| raft);
    // A declaration may have arrived after the gate's last sweep.
    (node.gate.declarations.raise_vote().await).map_err(Error::from_fatal)?;
    node.status.set_gate_state(GateState::WaitingForLeader);
    let open_gate = async {
        while node.barriers.wait_for_barrier().await.is_err() {
            tokio::time::sleep(LEADER_RETRY_DELAY).await;
        }
        node.status.set_gate_state(GateState::Open);
        MembershipDriver::new(
            &node.prober,
            &node.failover,
            &node.status,
            &node.preparations,
            &node.verdicts,
            raft,
            node.config.witnesses.as_deref(),
        )
        .run()
        .await
    };
    let failover = FailoverDriver {
        handle: &node.failover,
        raft,
        peers: &node.peers,
        storage: &node.storage,
        status: &node.status,
    };
    let fork_detector = ForkDetector {
        prober: &node.prober,
        barriers: &node.barriers,
        status: &node.status,
        verdicts: &node.verdicts,
    };
    tokio::select! {
        error = failover.run() => Err(error),
        error = fork_detector.run() => Err(error),
        never = begin_terms(raft, &node.storage.applier, node.status.subscribe(), node.config.witnesses.as_deref()) => match never {},
        error = open_gate => Err(error.into()),
    }
}
