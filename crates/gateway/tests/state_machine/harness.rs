use std::{
    collections::{HashMap, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use frostproof_evidence::fixture::{Fixture, derive_node_key};
use frostproof_gateway::{Edition, Gateway, Metrics, Output, Time, Verdict};
use frostproof_protocol::{wire::*, *};
use frostproof_replication::AppliedPosition;
use frostproof_store::*;
use tokio::sync::mpsc;

pub const NO_DEADLINE: u64 = u64::MAX;

/// `group-0` has real shares. The key of `group-1` and `group-2` is a plain Ed25519 key, so that a
/// scripted coordinator can sign.
pub struct Harness {
    pub fixture: Fixture,
    pub manifest: Arc<Manifest>,
    pub gateway: Gateway,
    pub metrics: Metrics,
    pub reader: StoreReader,
    pub coordinators: [PublicKey; 2],
    pub paused_coordinator: Option<PublicKey>,
    pub dispatches: VecDeque<(PublicKey, Dispatch)>,
    /// One entry for each message that carried `dispatches`.
    pub batch_sizes: Vec<(PublicKey, TrafficClass, usize)>,
    pub outputs: Vec<Output>,
    pub is_answering_queries: bool,
    /// The members' answers to `QueryDecline`, by operator key.
    current_declines: HashMap<(PublicKey, DeclineQuery), CurrentDecline>,
    /// The last credit that each coordinator granted.
    credits: HashMap<PublicKey, Credit>,
    pub elapsed: Duration,
    pub wall_clock_offset_ms: u64,
    /// Applies to the gateway's own proposals.
    pub commit_delay: Duration,
    /// Each with the time of its commit.
    pub uncommitted_commands: VecDeque<(Duration, Command)>,
    /// These apply to the requests that are submitted next.
    pub priority: Priority,
    pub padding_bytes: usize,
    pub requester_key: PublicKey,
    pub is_dsse: bool,
    pub accepted_at_unix_ms: u64,
    /// Alternates between 0 and 1, so that a group's consecutive calls differ in their time of acceptance.
    call_offsets_ms: HashMap<String, u64>,
    store: Store<MemoryBackend>,
    events: mpsc::UnboundedReceiver<StoreEvent>,
    log_index: u64,
}

pub fn get_node_key(name: &str) -> PublicKey {
    get_public_key(&derive_node_key(name))
}

impl Harness {
    pub fn new() -> Self {
        Self::with_store(Store::create_in_memory())
    }

    pub fn with_store(store: Store<MemoryBackend>) -> Self {
        Self::with_group_count(store, 3)
    }

    /// The groups from `group-3` on have real shares too.
    pub fn with_group_count(store: Store<MemoryBackend>, group_count: usize) -> Self {
        Self::with_fixture(store, Fixture::new(group_count, 16, 10, 15))
    }

    pub fn with_fixture(store: Store<MemoryBackend>, fixture: Fixture) -> Self {
        let mut document = fixture.manifest.get_document().clone();
        for group in &mut document.groups[1..3] {
            group.group_key = get_node_key(&group.id);
        }
        let manifest = Arc::new(Manifest::new(document).unwrap());
        let (reader, metrics) = (store.get_reader(), Metrics::default());
        let now = Time {
            monotonic: Duration::ZERO,
            unix_ms: 0,
        };
        let (gateway, events) = Gateway::new(
            manifest.clone(),
            &derive_node_key("leader"),
            reader.clone(),
            metrics.clone(),
            now,
            [].into_iter(),
        );
        let mut harness = Self {
            gateway,
            events,
            coordinators: ["coordinator-0", "coordinator-1"].map(get_node_key),
            paused_coordinator: None,
            dispatches: VecDeque::new(),
            batch_sizes: Vec::new(),
            outputs: Vec::new(),
            is_answering_queries: true,
            current_declines: HashMap::new(),
            credits: HashMap::new(),
            elapsed: Duration::ZERO,
            wall_clock_offset_ms: 0,
            commit_delay: Duration::ZERO,
            uncommitted_commands: VecDeque::new(),
            priority: Priority::Normal,
            padding_bytes: 0,
            requester_key: PublicKey([0; 32]),
            is_dsse: false,
            accepted_at_unix_ms: 0,
            call_offsets_ms: HashMap::new(),
            log_index: 0,
            fixture,
            manifest,
            metrics,
            reader,
            store,
        };
        harness.change_leader();
        harness
    }

    /// Makes `group-1` list the requester and the format of the requests that are submitted next.
    pub fn list_requester(&mut self) {
        let mut document = self.manifest.get_document().clone();
        let name: Name = "client".parse().unwrap();
        (self.requester_key, self.is_dsse) = (get_node_key(&name), true);
        document.groups[1].requesters.push(name.clone());
        document.requesters.push(
            RequesterEntry {
                name,
                key: self.requester_key,
                retired: false,
                former_gateway: None,
            }
            .into(),
        );
        self.manifest = Arc::new(Manifest::new(document).unwrap());
        self.gateway.handle_manifest(self.manifest.clone());
    }

    /// Adds copies of `group-1` with their own keys, and returns their names.
    pub fn add_groups(&mut self, count: usize) -> Vec<String> {
        let mut document = self.manifest.get_document().clone();
        let names = Vec::from_iter((0..count).map(|index| format!("added-{index}")));
        for name in &names {
            let mut group = document.groups[1].clone();
            (group.id, group.group_key) = (name.parse().unwrap(), get_node_key(name));
            document.groups.push(group);
        }
        self.manifest = Arc::new(Manifest::new(document).unwrap());
        self.gateway.handle_manifest(self.manifest.clone());
        names
    }

    /// Commits `document`, which the gateway does not load yet.
    pub fn commit_edition(&mut self, document: ManifestDocument) -> Arc<Manifest> {
        let manifest = Arc::new(Manifest::new(document).unwrap());
        let commands = Edition::from(manifest.clone()).create_commands(&self.reader, None);
        for command in commands.unwrap().unwrap().into_sequence() {
            self.commit_command(command);
        }
        manifest
    }

    pub fn publish_edition(&mut self, document: ManifestDocument) {
        self.manifest = self.commit_edition(document);
        self.gateway.handle_manifest(self.manifest.clone());
    }

    pub fn get_now(&self) -> Time {
        Time {
            monotonic: self.elapsed,
            unix_ms: self.elapsed.as_millis() as u64 + self.wall_clock_offset_ms,
        }
    }

    pub fn change_leader(&mut self) {
        self.start_standby();
        self.start_term();
    }

    pub fn start_standby(&mut self) {
        let signers = self.manifest.get_document().signers.iter();
        let (mut gateway, events) = Gateway::new(
            self.manifest.clone(),
            &derive_node_key("leader"),
            self.reader.clone(),
            self.metrics.clone(),
            self.get_now(),
            (self.coordinators.into_iter()).chain(signers.map(|signer| signer.key)),
        );
        gateway.inherit_transfer_counts(&self.gateway);
        (self.gateway, self.events) = (gateway, events);
    }

    pub fn start_term(&mut self) {
        self.gateway.start_term(self.get_now(), self.log_index + 1);
        self.process_outputs();
    }

    pub fn submit_request(&mut self, group: &str, label: &str, deadline_unix_ms: u64) -> RequestId {
        let id = self.commit_request(group, label, deadline_unix_ms);
        *self.call_offsets_ms.entry(group.to_owned()).or_default() ^= 1;
        self.process_outputs();
        id
    }

    /// Consecutive requests belong to one call.
    pub fn commit_request(&mut self, group: &str, label: &str, deadline_unix_ms: u64) -> RequestId {
        let offset_ms = self.call_offsets_ms.get(group).copied().unwrap_or(0);
        let group: Name = group.parse().unwrap();
        let payload = [label.as_bytes(), &vec![0; self.padding_bytes]]
            .concat()
            .into();
        let statement = match self.is_dsse {
            true => Statement::Dsse {
                payload_type: "text/plain".to_owned(),
                payload,
            },
            false => Statement::Raw { payload },
        };
        let id = derive_request_id(&group, label);
        let header = RequestHeader {
            id,
            group,
            idempotency_key: None,
            release: None,
            priority: self.priority,
            statement_hash: statement.compute_hash(),
            authorization: RequesterSignature {
                requester_key: self.requester_key,
                signature: Signature([0; 64]),
            },
            accepted_at_unix_ms: self.accepted_at_unix_ms + offset_ms,
            deadline_unix_ms: deadline_unix_ms.saturating_add(offset_ms),
        };
        let origin = self
            .manifest
            .get_group(&header.group)
            .map(|group| RequestOrigin {
                descriptor_hash: group.descriptor_hash,
                call_id: 0,
                token_id: String::new(),
                caller: None,
            });
        let request = Arc::new(Request { header, statement });
        self.commit_command(match origin {
            Some(origin) => Command::Accept { request, origin },
            None => Command::Submit(request),
        });
        id
    }

    pub fn get_result(&self, id: RequestId) -> Option<RequestResult> {
        Some(
            self.reader
                .get_request(&id)
                .unwrap()
                .unwrap()
                .outcome?
                .result,
        )
    }

    pub fn return_signature(&mut self, dispatch: &(PublicKey, Dispatch)) {
        let verdict = self.verify_returned_signature(dispatch);
        verdict
            .into_iter()
            .for_each(|verdict| self.deliver_verdict(verdict));
    }

    pub fn deliver_verdict(&mut self, verdict: Verdict) {
        self.gateway.handle_verdict(self.get_now(), verdict);
        self.process_outputs();
    }

    /// Returns `None` if the gateway ignores the signature.
    pub fn verify_returned_signature(
        &mut self,
        (coordinator, dispatch): &(PublicKey, Dispatch),
    ) -> Option<Verdict> {
        let group = self
            .manifest
            .get_group_by_hash(&dispatch.descriptor_hash)
            .unwrap();
        let signature = sign_message(
            &derive_node_key(group.get_id()),
            &frostproof_formats::build_message(&dispatch.statement),
        );
        self.gateway.handle_coordinator_message(
            self.get_now(),
            *coordinator,
            CoordinatorToGateway::Signed {
                request_id: dispatch.request_id,
                signature,
                attempt_count: 1,
                attempts: vec![],
            },
        );
        Some(self.gateway.poll_verification()?.run())
    }

    pub fn set_current_declines(&mut self, body: &PolicyDecline, members: Range<u8>) {
        let group = self.manifest.get_group_by_hash(&body.descriptor_hash);
        let (query, reason) = (DeclineQuery::from(body), body.reason);
        for (index, member) in group.unwrap().descriptor.iter_members() {
            let key = (member.operator_key, query);
            match members.contains(&index) {
                true => (self.current_declines).insert(
                    key,
                    CurrentDecline {
                        reason,
                        age_ms: 0,
                        hook_duration_ms: 0,
                    },
                ),
                false => self.current_declines.remove(&key),
            };
        }
    }

    /// Repeats the coordinator's last credit, or grants what the leader assumes at first.
    pub fn send_heartbeat(&mut self, sender: PublicKey, ready_signer_count: u32) {
        let credit = self.credits.get(&sender).copied().unwrap_or(Credit {
            request_count: 1024,
            size_bytes: u64::MAX,
        });
        let status = CoordinatorToGateway::Status {
            ready_signer_count,
            credit,
        };
        self.send_as_coordinator(sender, status);
    }

    pub fn send_as_coordinator(&mut self, sender: PublicKey, message: CoordinatorToGateway) {
        if let CoordinatorToGateway::Status { credit, .. } = message {
            self.credits.insert(sender, credit);
        }
        self.gateway
            .handle_coordinator_message(self.get_now(), sender, message);
        self.process_outputs();
    }

    pub fn send_as_signer(&mut self, sender: PublicKey, message: SignerToGateway) {
        self.gateway
            .handle_signer_message(self.get_now(), sender, message);
        self.process_outputs();
    }

    pub fn advance_clock(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.elapsed += Duration::from_millis(1);
            for coordinator in self.coordinators {
                if Some(coordinator) != self.paused_coordinator {
                    self.send_heartbeat(coordinator, 15);
                }
            }
        }
    }

    pub fn process_outputs(&mut self) {
        loop {
            while let Some((_, command)) =
                (self.uncommitted_commands).pop_front_if(|(time, _)| *time <= self.elapsed)
            {
                self.commit_command(command);
            }
            while let Some(verification) = self.gateway.poll_verification() {
                (self.gateway).handle_verdict(self.get_now(), verification.run());
            }
            match self.gateway.poll_output() {
                Some(Output::Propose(command)) => (self.uncommitted_commands)
                    .push_back((self.elapsed + self.commit_delay, *command)),
                Some(Output::ProposeResults(_, commands)) => {
                    let committed_at = self.elapsed + self.commit_delay;
                    (self.uncommitted_commands)
                        .extend(commands.into_iter().map(|command| (committed_at, command)))
                }
                Some(Output::SendToCoordinator(
                    key,
                    GatewayToCoordinator::DispatchBatch(batch),
                )) => {
                    self.batch_sizes
                        .push((key, batch.class, batch.requests.len()));
                    (self.dispatches)
                        .extend(batch.into_dispatches().map(|dispatch| (key, dispatch)))
                }
                Some(Output::SendToSigner(
                    key,
                    GatewayToSigner::QueryDecline { query, sent_at_us },
                )) if self.is_answering_queries => {
                    let decline = self.current_declines.get(&(key, query)).copied();
                    let message = SignerToGateway::DeclineStatus {
                        query,
                        sent_at_us,
                        decline,
                    };
                    (self.gateway).handle_signer_message(self.get_now(), key, message)
                }
                Some(output) => self.outputs.push(output),
                None if self
                    .gateway
                    .get_next_timeout()
                    .is_some_and(|time| time <= self.elapsed) =>
                {
                    self.gateway.handle_timeout(self.get_now())
                }
                None => return,
            }
        }
    }

    pub fn commit_command(&mut self, command: Command) {
        self.log_index += 1;
        self.store
            .apply_commands(
                vec![command],
                AppliedPosition {
                    index: self.log_index,
                    metadata: vec![],
                },
            )
            .unwrap();
        while let Ok(event) = self.events.try_recv() {
            self.gateway.handle_store_event(self.get_now(), event);
        }
    }
}
