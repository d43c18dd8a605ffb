//! One signer process, with a scripted coordinator and gateway on loopback.

use std::{
    collections::VecDeque,
    fs,
    path::PathBuf,
    process::{ExitStatus, Stdio},
    sync::Arc,
    time::Duration,
};

use frostproof_dealer::{Addresses, DealerOptions};
use frostproof_protocol::{
    SigningKey,
    wire::{
        CoordinatorToSigner, GatewayToSigner, RoundOutcome, SignRequest, SignerToCoordinator,
        WireCommitment, decode_message, encode_message,
    },
};
use frostproof_provision::{save_key_shares, save_manifest, save_signing_key};
use frostproof_signer::{
    audit::{AUDIT_DIRECTORY, read_log},
    fixture::{Peers, create_statement},
};
use frostproof_transport::{
    Acceptor, Identity, Link, LinkEvent, LinkOptions, ListenerGuard, TcpAcceptor,
    spawn_listener_with_acceptor,
};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
    sync::mpsc,
};

/// Only a failing test waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(120);

pub async fn wait_for<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TIMEOUT, future).await.unwrap()
}

pub struct Listener {
    events: mpsc::Receiver<LinkEvent>,
    link: Option<Link>,
    _guard: ListenerGuard,
}

impl Listener {
    fn start(key: &SigningKey, acceptor: TcpAcceptor) -> Self {
        let (sender, events) = mpsc::channel(4096);
        let (identity, options) = (Identity::new(key), LinkOptions::default());
        let guard =
            spawn_listener_with_acceptor(identity, acceptor, Arc::new(|_| true), options, sender);
        Self {
            events,
            link: None,
            _guard: guard.unwrap(),
        }
    }

    pub async fn accept_link(&mut self) {
        loop {
            if let LinkEvent::Connected(link) = wait_for(self.events.recv()).await.unwrap() {
                self.link = Some(link);
                return;
            }
        }
    }

    /// Waits for the end of the link and for its successor, in either order. Fails on any message
    /// but commitments.
    pub async fn expect_reconnect(&mut self) {
        let mut link_event_count = 0;
        while link_event_count < 2 {
            match wait_for(self.events.recv()).await.unwrap() {
                LinkEvent::Frame(_, frame) => {
                    let message = decode_message(&frame).unwrap();
                    assert!(
                        matches!(message, SignerToCoordinator::Commitments { .. }),
                        "{message:?}"
                    );
                    continue;
                }
                LinkEvent::Connected(link) => self.link = Some(link),
                LinkEvent::Disconnected(_) => {}
            }
            link_event_count += 1;
        }
    }

    pub fn send_frame(&self, frame: impl Into<Vec<u8>>) {
        self.link
            .as_ref()
            .unwrap()
            .send(frame.into().into())
            .unwrap();
    }

    pub async fn receive_frame(&mut self) -> Vec<u8> {
        let current_id = self.link.as_ref().unwrap().get_id();
        loop {
            match wait_for(self.events.recv()).await.unwrap() {
                // Reports of the stored checkpoints and of the manifest's serial.
                LinkEvent::Frame(_, frame) if matches!(frame[0], 0xfe | 0xff) => {}
                LinkEvent::Frame(id, frame) if id == current_id => return frame.into(),
                LinkEvent::Disconnected(id) if id == current_id => panic!("the link ended"),
                _ => {}
            }
        }
    }
}

pub struct Cluster {
    pub peers: Peers,
    pub coordinator: Listener,
    pub gateway: Listener,
    pub pool: VecDeque<WireCommitment>,
    /// Received, and not yet returned.
    outcomes: VecDeque<RoundOutcome>,
    pub program: PathBuf,
    process: Option<(Child, mpsc::UnboundedReceiver<String>)>,
    directory: TempDir,
}

impl Cluster {
    /// Writes the signer's files, with `settings` appended to its configuration.
    pub fn create(settings: &str) -> Self {
        let [coordinator, gateway] =
            [(); 2].map(|()| TcpAcceptor::bind(([127, 0, 0, 1], 0).into()).unwrap());
        let get_addresses =
            |acceptor: &TcpAcceptor| vec![acceptor.get_local_address().unwrap().to_string()];
        let peers = Peers::new(&DealerOptions {
            group_count: 24,
            // The benchmark also runs release 0.1.0.
            max_payload_bytes: Default::default(),
            coordinator_count: 1,
            gateway_count: 1,
            addresses: Addresses {
                coordinators: get_addresses(&coordinator),
                gateways: get_addresses(&gateway),
                ..Addresses::default()
            },
            ..DealerOptions::default()
        });
        let cluster = Self {
            coordinator: Listener::start(&peers.deployment.coordinator_keys[0], coordinator),
            gateway: Listener::start(&peers.deployment.gateway_keys[0], gateway),
            peers,
            pool: VecDeque::new(),
            outcomes: VecDeque::new(),
            program: env!("CARGO_BIN_EXE_frostproof-signer").into(),
            process: None,
            directory: tempfile::tempdir().unwrap(),
        };
        let deployment = &cluster.peers.deployment;
        save_manifest(cluster.get_path("manifest.json"), &deployment.document).unwrap();
        save_signing_key(cluster.get_path("key.json"), &deployment.signer_keys[0]).unwrap();
        save_key_shares(cluster.get_path("shares.json"), &deployment.shares[0]).unwrap();
        let approvals = cluster.peers.create_approvals(0);
        approvals
            .save(&cluster.get_path("key.approvals.json"))
            .unwrap();
        cluster.write_config(settings);
        cluster
    }

    pub async fn start(settings: &str) -> Self {
        let mut cluster = Self::create(settings);
        cluster.start_signer().await;
        cluster
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn write_config(&self, settings: &str) {
        let required = "manifest = 'manifest.json'\nkey_file = 'key.json'\nshares_file = 'shares.json'\ndata_dir = 'data'";
        fs::write(
            self.get_path("signer.toml"),
            format!("{required}\n{settings}"),
        )
        .unwrap();
    }

    pub fn spawn_signer(&mut self) {
        // With SIGXFSZ ignored, a write over the file size limit fails as on a full disk.
        self.spawn_command(
            Command::new("sh")
                .args(["-c", "trap '' XFSZ; exec \"$@\"", "sh"])
                .arg(&self.program)
                .arg("--config")
                .arg(self.get_path("signer.toml")),
        );
    }

    pub fn spawn_command(&mut self, command: &mut Command) {
        let mut child = command
            .env_remove("RUST_LOG")
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
        let (sender, receiver) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Ok(Some(line)) = lines.next_line().await {
                eprintln!("signer: {line}");
                let _ = sender.send(line);
            }
        });
        self.process = Some((child, receiver));
    }

    pub async fn start_signer(&mut self) {
        self.spawn_signer();
        self.announce_leader().await;
        self.accept_pool().await;
    }

    pub async fn announce_leader(&mut self) {
        self.gateway.accept_link().await;
        self.gateway
            .send_frame(encode_message(&GatewayToSigner::Leader {
                term: 1,
                evidence_ids: Vec::new(),
            }));
    }

    pub async fn accept_pool(&mut self) {
        self.coordinator.accept_link().await;
        self.pool.clear();
        self.outcomes.clear();
        assert_eq!(self.receive_message().await, None);
    }

    pub fn get_pid(&self) -> Pid {
        let (child, _) = self.process.as_ref().unwrap();
        Pid::from_raw(child.id().unwrap().cast_signed()).unwrap()
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(self.get_pid(), signal).unwrap();
    }

    pub async fn wait_for_exit(&mut self) -> ExitStatus {
        wait_for(self.process.take().unwrap().0.wait())
            .await
            .unwrap()
    }

    pub async fn wait_for_log(&mut self, text: &str) -> String {
        let (_, lines) = self.process.as_mut().unwrap();
        loop {
            let line = wait_for(lines.recv()).await.unwrap();
            if line.contains(text) {
                return line;
            }
        }
    }

    pub fn create_request(&mut self, group_index: usize, file_name: &str) -> SignRequest {
        let commitment = self.pool.pop_front().unwrap();
        (self.peers).create_request(0, group_index, commitment, create_statement(file_name))
    }

    pub fn send_request(&self, request: SignRequest) {
        let message = CoordinatorToSigner::Sign(Box::new(request));
        self.coordinator.send_frame(encode_message(&message));
    }

    /// Adds the message's commitments to the pool, and returns its outcome if it is a reply.
    pub async fn receive_message(&mut self) -> Option<RoundOutcome> {
        if self.outcomes.is_empty() {
            match decode_message(&self.coordinator.receive_frame().await).unwrap() {
                SignerToCoordinator::Commitments { commitments, .. } => {
                    self.pool.extend(commitments);
                }
                SignerToCoordinator::Reply {
                    outcome,
                    replacement,
                    ..
                } => {
                    self.pool.extend(replacement);
                    self.outcomes.push_back(outcome);
                }
                SignerToCoordinator::Replies(replies) => {
                    for reply in replies {
                        self.pool.extend(reply.replacement);
                        self.outcomes.push_back(reply.outcome);
                    }
                }
                SignerToCoordinator::Pong { .. } | SignerToCoordinator::DeclineStatus(_) => {}
            }
        }
        self.outcomes.pop_front()
    }

    pub async fn request_share(&mut self, group_index: usize, file_name: &str) -> RoundOutcome {
        let request = self.create_request(group_index, file_name);
        self.send_request(request);
        self.receive_outcome().await
    }

    pub async fn receive_outcome(&mut self) -> RoundOutcome {
        loop {
            if let Some(outcome) = self.receive_message().await {
                return outcome;
            }
        }
    }

    /// Verifies the audit log, and returns the names in its statements.
    pub fn read_logged_names(&self) -> Vec<String> {
        let mut names = Vec::new();
        read_log(&self.get_path("data").join(AUDIT_DIRECTORY), |entry| {
            names.extend(
                entry
                    .record
                    .event
                    .get_statement()
                    .map(|item| item.names.concat()),
            );
        })
        .unwrap();
        names
    }
}
