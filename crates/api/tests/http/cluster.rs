//! A leader, and a follower that applies the log only at a read barrier.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use base64::{Engine, engine::general_purpose::STANDARD};
use bytes::Bytes;
use frostproof_api::*;
use frostproof_distribution::{Publisher, Reloads};
use frostproof_evidence::fixture::{Fixture, derive_node_key};
use frostproof_protocol::{
    Format, GatewayEntry, Manifest, MemberMask, RequesterEntry, Signature, get_public_key,
    wire::{decode_message, encode_message},
};
use frostproof_replication::{AppliedPosition, Committed, GateState, ProposalClass, Status};
use frostproof_store::{
    Command, MemoryBackend, Outcome, RequestResult, Response, Store, StoreReader, pack_responses,
    unpack_command,
};
use futures::future::BoxFuture;
use prometheus_client::registry::Registry;
use reqwest::{Method, RequestBuilder, header::HeaderMap};
use serde_json::{Value, json};
use tokio::sync::watch;

pub const ADMIN_TOKEN: &str = "admin-token";
pub const SIGNATURE: Signature = Signature([7; 64]);

struct Log {
    commands: Vec<Command>,
    /// Each gateway's store and the number of commands that it has applied.
    stores: [(Store<MemoryBackend>, usize); 2],
}

impl Log {
    fn apply_log(&mut self, gateway_index: usize) -> std::io::Result<Vec<Response>> {
        let (store, applied_count) = &mut self.stores[gateway_index];
        let commands = self.commands[*applied_count..].to_vec();
        if commands.is_empty() {
            return Ok(Vec::new());
        }
        *applied_count = self.commands.len();
        let position = AppliedPosition {
            index: *applied_count as u64,
            metadata: Vec::new(),
        };
        store.apply_commands(commands, position)
    }

    fn commit_command(&mut self, command: Command) -> Response {
        self.commands.push(command);
        self.apply_log(0).unwrap()[0]
    }
}

pub struct ModelReplica {
    log: Arc<Mutex<Log>>,
    gateway_index: usize,
    pub is_partitioned: AtomicBool,
    /// While partitioned, calls wait for a leader in place of failing.
    pub is_blocking: AtomicBool,
    /// Proposals fail, and read barriers do not.
    pub is_disk_full: AtomicBool,
    /// Read barriers wait for this lock.
    pub barrier_lock: tokio::sync::Mutex<()>,
    pub started_barrier_count: tokio::sync::watch::Sender<usize>,
    /// Commits each proposal twice and returns the second response, as after a retry.
    pub is_duplicating: AtomicBool,
    /// Is committed between the two copies of the next command.
    pub intervening_command: Mutex<Option<Command>>,
    /// Is committed just before the next proposal.
    pub overtaking_command: Mutex<Option<Command>>,
    /// The next proposal waits for it twice, so that a test can act in between.
    pub proposal_barrier: Mutex<Option<Arc<tokio::sync::Barrier>>>,
    /// Commits each request first as the equal request of another call.
    pub is_racing: AtomicBool,
    /// Stores requests as release 0.1.0 did.
    pub omits_origin: AtomicBool,
    pub voter_count: AtomicUsize,
}

fn get_inner_command(command: &Command) -> &Command {
    match command {
        Command::Authorized { command, .. } | Command::UnlessExpired { command, .. } => {
            get_inner_command(command)
        }
        _ => command,
    }
}

impl ModelReplica {
    fn commit_packed_command(&self, encoded: Bytes) -> Bytes {
        let mut commands = Vec::new();
        unpack_command(&encoded, &mut commands).unwrap();
        pack_responses(&Vec::from_iter(
            commands
                .into_iter()
                .map(|command| self.commit_command(command)),
        ))
    }

    fn commit_command(&self, mut command: Command) -> Response {
        if self.omits_origin.load(Ordering::Relaxed)
            && let Command::Accept { request, .. } = get_inner_command(&command)
        {
            command = Command::Submit(request.clone());
        }
        let mut log = self.log.lock().unwrap();
        if self.is_racing.load(Ordering::Relaxed)
            && let Command::Accept {
                request,
                mut origin,
            } = get_inner_command(&command).clone()
        {
            origin.call_id ^= 1;
            log.commit_command(Command::Accept { request, origin });
        }
        if let Some(intervening) = self.intervening_command.lock().unwrap().take() {
            log.commit_command(command.clone());
            log.commit_command(intervening);
        }
        if self.is_duplicating.load(Ordering::Relaxed) {
            log.commit_command(command.clone());
        }
        log.commit_command(command)
    }

    async fn reach_leader(&self) -> Result<(), LogError> {
        tokio::task::yield_now().await;
        if self.is_partitioned.load(Ordering::Relaxed) {
            if self.is_blocking.load(Ordering::Relaxed) {
                std::future::pending::<()>().await;
            }
            return Err(LogError("no leader is known".into()));
        }
        Ok(())
    }
}

impl CommandLog for ModelReplica {
    fn propose(
        &self,
        _: ProposalClass,
        commands: Vec<Bytes>,
    ) -> BoxFuture<'_, Result<Committed, LogError>> {
        Box::pin(async move {
            self.reach_leader().await?;
            if self.is_disk_full.load(Ordering::Relaxed) {
                return Err(LogError("it timed out".into()));
            }
            let barrier = self.proposal_barrier.lock().unwrap().take();
            if let Some(barrier) = barrier {
                barrier.wait().await;
                barrier.wait().await;
            }
            if let Some(command) = self.overtaking_command.lock().unwrap().take() {
                self.log.lock().unwrap().commit_command(command);
            }
            let responses =
                (commands.into_iter()).map(|command| self.commit_packed_command(command));
            Ok(Committed {
                responses: responses.collect(),
                is_applied: self.gateway_index == 0,
            })
        })
    }

    fn read_barrier(&self) -> BoxFuture<'_, Result<(), LogError>> {
        Box::pin(async {
            self.reach_leader().await?;
            self.started_barrier_count.send_modify(|count| *count += 1);
            drop(self.barrier_lock.lock().await);
            let result = self.log.lock().unwrap().apply_log(self.gateway_index);
            result
                .map(drop)
                .map_err(|error| LogError(error.to_string()))
        })
    }

    fn get_status(&self) -> Status {
        if self.is_partitioned.load(Ordering::Relaxed) {
            let gate = GateState::WaitingForPeer {
                peer: "gateway-0".into(),
            };
            return Status {
                gate,
                ..Status::default()
            };
        }
        let voter_names = (0..self.voter_count.load(Ordering::Relaxed))
            .map(|index| (index, format!("gateway-{index}")));
        Status {
            leader_index: Some(0),
            leading_term: (self.gateway_index == 0).then_some(1),
            voter_names: Arc::new(voter_names.collect()),
            gate: GateState::Open,
            is_disk_blocked: self.is_disk_full.load(Ordering::Relaxed),
            ..Status::default()
        }
    }
}

pub struct Reply {
    pub status: u16,
    pub headers: HeaderMap,
    pub text: String,
    /// Null unless the body is JSON.
    pub json: Value,
}

impl Reply {
    pub async fn fetch(request: RequestBuilder) -> Self {
        let response = request.send().await.unwrap();
        let (status, headers) = (response.status().as_u16(), response.headers().clone());
        let text = response.text().await.unwrap();
        let json = serde_json::from_str(&text).unwrap_or_default();
        Self {
            status,
            headers,
            text,
            json,
        }
    }

    #[track_caller]
    pub fn expect_status(self, status: u16) -> Value {
        assert_eq!(self.status, status, "{}", self.text);
        self.json
    }

    /// Returns the `detail`.
    #[track_caller]
    pub fn expect_problem(self, status: u16, code: &str) -> String {
        let is_retryable = matches!(status, 429 | 503);
        assert_eq!(
            (self.status, self.json["code"].as_str()),
            (status, Some(code)),
            "{}",
            self.text
        );
        assert_eq!(self.headers["content-type"], "application/problem+json");
        assert_eq!(self.headers.contains_key("retry-after"), is_retryable);
        assert_eq!(self.json["retryable"], is_retryable);
        assert_eq!(self.json.get("id").is_some(), status == 409);
        self.json["detail"].as_str().unwrap().to_owned()
    }
}

pub fn create_client_builder() -> reqwest::ClientBuilder {
    #[expect(deprecated, reason = "ring is the provider of this workspace")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    reqwest::Client::builder().no_proxy()
}

/// One gateway as seen with one token.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    pub url: String,
    token: String,
}

impl Client {
    pub fn with_token(&self, token: &str) -> Self {
        Self {
            token: token.into(),
            ..self.clone()
        }
    }

    pub fn build_anonymous(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.url))
    }

    pub fn build_call(&self, method: Method, path: &str) -> RequestBuilder {
        self.build_anonymous(method, path).bearer_auth(&self.token)
    }

    pub async fn get(&self, path: &str) -> Reply {
        Reply::fetch(self.build_call(Method::GET, path)).await
    }

    pub async fn post(&self, path: &str, body: impl ToString) -> Reply {
        Reply::fetch(self.build_call(Method::POST, path).body(body.to_string())).await
    }

    pub async fn get_request(&self, request: &Value) -> Reply {
        self.get(&format!("/v1/requests/{}", get_id(request))).await
    }

    pub async fn submit_request(
        &self,
        group: &str,
        key: &str,
        body: &Value,
        wait_seconds: u32,
    ) -> Reply {
        let call = self.build_call(
            Method::POST,
            &format!("/v1/groups/{group}/requests?wait={wait_seconds}"),
        );
        Reply::fetch(call.header("Idempotency-Key", key).body(body.to_string())).await
    }

    pub async fn issue_token(&self, groups: Value) -> Value {
        self.post("/v1/tokens", json!({"name": "pipeline", "groups": groups}))
            .await
            .expect_status(201)
    }
}

pub fn get_id(object: &Value) -> &str {
    object["id"].as_str().unwrap()
}

pub fn create_dsse_body(payload: impl AsRef<[u8]>) -> Value {
    json!({"format": "dsse", "payload_type": "text/plain", "payload": STANDARD.encode(payload)})
}

pub fn merge_fields(mut object: Value, mut fields: Value) -> Value {
    object
        .as_object_mut()
        .unwrap()
        .append(fields.as_object_mut().unwrap());
    object
}

/// Runs any manifest that is published, whatever has happened to the token.
struct ModelEditions(watch::Sender<Arc<Manifest>>);

impl frostproof_api::EditionService for ModelEditions {
    fn publish_edition(
        &self,
        body: Bytes,
        _: Option<frostproof_protocol::Signature>,
        _: frostproof_protocol::Hash,
        _: Vec<frostproof_protocol::Name>,
    ) -> BoxFuture<'static, Result<u64, frostproof_api::PublicationError>> {
        let result = Manifest::from_json(&body).map(|manifest| {
            let serial = manifest.get_document().serial;
            self.0.send_replace(Arc::new(manifest));
            serial
        });
        Box::pin(
            async move { result.map_err(|error| PublicationError::Refused(error.to_string())) },
        )
    }

    fn wait_for_load(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn get_load_failure(&self) -> Option<String> {
        None
    }
}

/// `group-0` and `group-1` accept token clients; `group-2` accepts only the requester `client`.
pub struct Cluster {
    pub fixture: Fixture,
    pub manifest: watch::Sender<Arc<Manifest>>,
    pub cluster_view: watch::Sender<Arc<frostproof_store::ClusterView>>,
    pub reader: StoreReader,
    log: Arc<Mutex<Log>>,
}

pub struct Gateway {
    pub server: ApiServer,
    pub client: Client,
    pub replica: Arc<ModelReplica>,
}

impl Cluster {
    pub fn new() -> Self {
        Self::with_command_version(frostproof_store::COMMAND_VERSION)
    }

    pub fn with_command_version(version: u32) -> Self {
        let fixture = Fixture::new(3, 15, 10, 15);
        let mut document = fixture.manifest.get_document().clone();
        for group in &mut document.groups {
            group.max_payload_bytes = frostproof_protocol::PayloadLimit::MAX;
        }
        for name in ["client", "gateway-0", "gateway-1"] {
            let key = get_public_key(&derive_node_key(name));
            document.requesters.push(
                RequesterEntry {
                    name: name.parse().unwrap(),
                    key,
                    retired: false,
                    former_gateway: None,
                }
                .into(),
            );
        }
        for requester in &document.requesters[1..] {
            let RequesterEntry { name, key, .. } = &**requester;
            let address = format!("{name}.invalid:1");
            document.gateways.push(GatewayEntry {
                name: name.clone(),
                key: *key,
                replication_address: address.clone(),
                address,
            });
        }
        for (group, requester_count) in document.groups.iter_mut().zip([3, 3, 1]) {
            group.formats = vec![Format::Dsse, Format::Sshsig];
            group.requesters = document.requesters[..requester_count]
                .iter()
                .map(|entry| entry.name.clone())
                .collect();
        }
        let mut log = Log {
            commands: Vec::new(),
            stores: [(); 2].map(|()| (Store::create_in_memory_at_version(version), 0)),
        };
        log.commit_command(create_admin_token_command(ADMIN_TOKEN));
        Self {
            fixture,
            manifest: watch::Sender::new(Arc::new(Manifest::new(document).unwrap())),
            cluster_view: watch::Sender::default(),
            reader: log.stores[0].0.get_reader(),
            log: Arc::new(Mutex::new(log)),
        }
    }

    pub async fn start(options: HttpOptions) -> (Self, Gateway, Gateway) {
        Self::new().start_gateways(options).await
    }

    pub async fn start_gateways(self, options: HttpOptions) -> (Self, Gateway, Gateway) {
        let config = HttpConfig {
            listen: ([127, 0, 0, 1], 0).into(),
            options,
        };
        let leader = self.start_gateway(0, config.clone()).await.unwrap();
        let follower = self.start_gateway(1, config).await.unwrap();
        // The follower has now passed a barrier, so it accepts submissions from its lagging state.
        follower.client.get("/v1/groups").await.expect_status(200);
        (self, leader, follower)
    }

    pub async fn start_gateway(
        &self,
        gateway_index: usize,
        config: HttpConfig,
    ) -> Result<Gateway, ServeError> {
        let replica = Arc::new(ModelReplica {
            log: self.log.clone(),
            gateway_index,
            is_partitioned: false.into(),
            is_disk_full: AtomicBool::default(),
            is_blocking: false.into(),
            barrier_lock: Default::default(),
            started_barrier_count: Default::default(),
            is_duplicating: false.into(),
            intervening_command: Mutex::default(),
            overtaking_command: Mutex::default(),
            proposal_barrier: Mutex::default(),
            is_racing: false.into(),
            omits_origin: false.into(),
            voter_count: 1.into(),
        });
        let mut registry = Registry::default();
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let data_dir = directory.path();
        let signal = frostproof_node::ReloadSignal::install();
        let reloads = Reloads::new(signal, &data_dir.join("node.key"), self.manifest.clone());
        let context = ApiContext {
            publisher: Publisher::open(reloads.get_installer(), data_dir),
            replica: replica.clone(),
            editions: Arc::new(ModelEditions(self.manifest.clone())),
            reader: self.log.lock().unwrap().stores[gateway_index]
                .0
                .get_reader(),
            manifest: self.manifest.subscribe(),
            node_key: derive_node_key(&format!("gateway-{gateway_index}")),
            metrics: ApiMetrics::register(&mut registry),
            registry: Arc::new(registry),
            cluster_view: self.cluster_view.subscribe(),
            data_dir: data_dir.into(),
            history: Default::default(),
            extra_routes: Default::default(),
        };
        tokio::spawn(async move {
            let _directory = directory;
            std::future::pending::<()>().await
        });
        let server = serve(config, context).await?;
        let http = create_client_builder().build().unwrap();
        let url = format!("http://{}", server.get_local_address());
        Ok(Gateway {
            server,
            client: Client {
                http,
                url,
                token: ADMIN_TOKEN.into(),
            },
            replica,
        })
    }

    pub fn commit_command(&self, command: Command) {
        assert_eq!(
            self.log.lock().unwrap().commit_command(command),
            Response::Applied
        );
    }

    /// Commits the head of `manifest` without its records, and lets both gateways run it.
    pub fn commit_edition(&self, manifest: Manifest) {
        let revision = (self.reader.get_edition_head()).map_or(0, |head| head.revision) + 1;
        let encoded_id = encode_message(&(revision, [0u8; 32]));
        self.commit_command(Command::CommitEdition {
            id: decode_message(&encoded_id).unwrap(),
            change_count: 0,
            serial: manifest.get_document().serial,
            digest: manifest.get_digest(),
        });
        self.manifest.send_replace(manifest.into());
    }

    pub fn fail_follower_reads(&self) {
        self.log.lock().unwrap().stores[1].0.fail_reads();
    }

    pub fn replicate_log(&self) {
        self.log.lock().unwrap().apply_log(1).unwrap();
    }

    pub fn finish_request(&self, id: &str, result: RequestResult) {
        let outcome = Outcome {
            finished_at_unix_ms: 1,
            result,
        };
        self.commit_command(Command::Finish {
            request_id: id.parse().unwrap(),
            outcome,
        });
    }

    pub fn sign_request(&self, id: &str) {
        let attempt = frostproof_protocol::wire::AttemptSummary {
            start_offset_ms: 0,
            selected_mask: MemberMask::from_bits(0x3ff),
            silent_mask: MemberMask::from_bits(0b100),
            declined_mask: MemberMask::EMPTY,
            invalid_mask: MemberMask::EMPTY,
        };
        let coordinator = "coordinator-0".parse().unwrap();
        self.finish_request(
            id,
            RequestResult::Signed {
                signature: SIGNATURE,
                coordinator,
                attempt_count: 1,
                attempts: vec![attempt],
            },
        );
    }

    pub async fn wait_until_pending(&self, request_count: usize) {
        let wait = async {
            while self.reader.get_total_pending_load().request_count != request_count {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), wait)
            .await
            .unwrap();
    }
}
