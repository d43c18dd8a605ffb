//! Creates the parts of a replica, and gives each the others that it needs. No part imports this module.

use std::sync::{Arc, OnceLock};

use frostproof_transport::{ADDRESS_DIRECTORY_NAME, Connector};
use tokio::sync::{mpsc, watch};

use crate::applier::Raft;
use crate::byte_window::ByteWindow;
use crate::commit::Committer;
use crate::config::ReplicaConfig;
use crate::failover::FailoverHandle;
use crate::fork::PeerVerdicts;
use crate::gate::{BootGate, ColdStart, Declarations};
use crate::headers::{HeaderExchange, HeaderTable};
use crate::leader_report::LeaderReports;
use crate::leader_router::LeaderRouter;
use crate::membership_change::Preparations;
use crate::peer_table::PeerTable;
use crate::probe::Prober;
use crate::proposal_queue::Proposal;
use crate::proposals::ProposalBatcher;
use crate::read_barrier::ReadBarriers;
use crate::rpc::{IncomingBatches, PeerDialer};
use crate::server::{RaftServer, RequestServer};
use crate::snapshot_transfer::SnapshotInstaller;
use crate::status::StatusPublisher;
use crate::storage::Storage;

pub(crate) struct Node {
    pub config: ReplicaConfig,
    pub storage: Arc<Storage>,
    pub peers: Arc<PeerTable>,
    /// Set after the boot gate.
    pub raft: Arc<OnceLock<Raft>>,
    pub status: Arc<StatusPublisher>,
    pub failover: Arc<FailoverHandle>,
    pub prober: Arc<Prober>,
    pub leader_reports: Arc<LeaderReports>,
    pub proposals: Arc<ProposalBatcher>,
    pub barriers: Arc<ReadBarriers>,
    pub headers: Arc<HeaderExchange>,
    pub preparations: Arc<Preparations>,
    pub verdicts: Arc<PeerVerdicts>,
    pub gate: BootGate,
    pub server: RequestServer,
}

impl Node {
    pub fn new(
        config: ReplicaConfig,
        storage: Storage,
        connector: Arc<dyn Connector>,
        proposal_queues: [mpsc::WeakSender<Proposal>; 2],
    ) -> Self {
        let settings = &config.settings;
        let storage = Arc::new(storage);
        let mut dialer = PeerDialer::new(&config.signing_key, settings, connector);
        dialer.options.address_directory = Some(config.data_dir.join(ADDRESS_DIRECTORY_NAME));
        let peers = Arc::new(PeerTable::new(&config, dialer, storage.gate.clone()));
        let raft = Arc::<OnceLock<Raft>>::default();
        let status = Arc::<StatusPublisher>::default();
        let failover = Arc::new(FailoverHandle::new(&config));
        let headers = Arc::new(HeaderExchange {
            table: Arc::new(HeaderTable::new(
                config.header_verifier.clone(),
                peers.dialer.revoked_keys.clone(),
                storage.gate.get_theft_proofs(),
            )),
            peers: peers.clone(),
            gate: storage.gate.clone(),
        });
        let prober = Arc::new(Prober::new(
            &config,
            storage.clone(),
            peers.clone(),
            headers.clone(),
            raft.clone(),
        ));
        let declarations = Arc::new(Declarations::new(prober.clone(), config.witnesses.clone()));
        let cold_start = Arc::new(ColdStart::new(config.witnesses.clone()));
        let leader_reports = Arc::new(LeaderReports {
            latest: watch::Sender::default(),
            peers: peers.clone(),
            status: status.subscribe(),
        });
        let router = LeaderRouter::new(raft.clone(), status.subscribe());
        let proposals = Arc::new(ProposalBatcher {
            committer: Committer::new(
                router.clone(),
                storage.clone(),
                peers.clone(),
                failover.clone(),
            ),
            queues: proposal_queues,
            large_window: ByteWindow::new(),
            request_timeout: settings.request_timeout,
        });
        let preparations = Arc::new(Preparations::new(
            router.clone(),
            peers.clone(),
            settings.request_timeout,
        ));
        let barriers = Arc::new(ReadBarriers {
            router,
            peers: peers.clone(),
            applier: storage.applier.clone(),
            request_timeout: settings.request_timeout,
        });
        let gate = BootGate {
            prober: prober.clone(),
            storage: storage.clone(),
            peers: peers.clone(),
            status: status.clone(),
            declarations: declarations.clone(),
            cold_start: cold_start.clone(),
            outdated_state_key: config.outdated_state_key.clone().into(),
        };
        let verdicts = Arc::<PeerVerdicts>::default();
        let raft_server = RaftServer {
            raft: raft.clone(),
            storage: storage.clone(),
            prober: prober.clone(),
            failover: failover.clone(),
            proposals: proposals.clone(),
            verdicts: verdicts.clone(),
            snapshot_installer: SnapshotInstaller::new(storage.clone(), peers.clone()),
            staged_batches: IncomingBatches::default(),
            max_log_bytes: settings.max_log_bytes,
        };
        let server = RequestServer {
            storage: storage.clone(),
            peers: peers.clone(),
            prober: prober.clone(),
            declarations,
            cold_start,
            failover: failover.clone(),
            leader_reports: leader_reports.clone(),
            proposals: proposals.clone(),
            barriers: barriers.clone(),
            headers: headers.clone(),
            preparations: preparations.clone(),
            raft_server,
        };
        Self {
            config,
            storage,
            peers,
            raft,
            status,
            failover,
            prober,
            leader_reports,
            proposals,
            barriers,
            headers,
            preparations,
            verdicts,
            gate,
            server,
        }
    }
}
