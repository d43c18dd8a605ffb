//! The modelled replicated log. It keeps what `frostproof-replication` guarantees and no more:
//! committed commands have one order, but proposals are unordered, may be lost with their term, and
//! may be committed again later. A deposed leader runs on until it learns of the next term.

use std::{collections::BTreeMap, time::Duration};

use frostproof_gateway::{FollowerReport, Gateway, REACHABILITY_INTERVAL};
use frostproof_protocol::{
    Hash, RequestId,
    wire::{GatewayToSigner, encode_message},
};
use frostproof_replication::AppliedPosition;
use frostproof_store::{Command, MemoryBackend, Response, Store, StoreEvent, StoreReader};
use frostproof_transport::LinkVersion;
use rand::{RngExt, seq::IndexedRandom};
use tokio::sync::mpsc::UnboundedReceiver;

use super::{
    node::{NodeEvent, NodeIndex, Process},
    plan::{draw_delay, draw_duration},
    simulation::{Event, Simulation},
};

const PROPOSAL_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) struct Log {
    pub commands: Vec<Command>,
    /// Applies each command at its commit.
    store: Store<MemoryBackend>,
    store_events: UnboundedReceiver<StoreEvent>,
    pub leader: Option<NodeIndex>,
    term: u64,
    /// The start and the leader of each term.
    pub term_starts: Vec<(Duration, NodeIndex)>,
    /// By evidence id. The times in the store come from gateway clocks, which jump.
    pub evidence_commit_times: BTreeMap<Hash, Duration>,
    pub finish_times: BTreeMap<RequestId, Duration>,
    /// By case id.
    pub case_package_hashes: BTreeMap<Hash, Hash>,
    /// By case id.
    pub case_commit_times: BTreeMap<Hash, Duration>,
}

pub(super) struct Proposal {
    proposer: NodeIndex,
    /// The proposer retries while this term lasts. A client's submission has none.
    term: Option<u64>,
    command: Command,
}

/// A gateway process. It starts empty and replays the log.
pub(super) struct Replica {
    store: Store<MemoryBackend>,
    applied_count: usize,
    /// Set while it believes that it leads.
    pub term: Option<u64>,
    pub gateway: Gateway,
    store_events: UnboundedReceiver<StoreEvent>,
}

impl Replica {
    pub fn get_reader(&self) -> StoreReader {
        self.store.get_reader()
    }
}

impl Log {
    pub fn new() -> Self {
        let store = Store::create_in_memory();
        Self {
            commands: Vec::new(),
            store_events: store.get_reader().subscribe().events,
            store,
            leader: None,
            term: 0,
            term_starts: Vec::new(),
            evidence_commit_times: BTreeMap::new(),
            finish_times: BTreeMap::new(),
            case_package_hashes: BTreeMap::new(),
            case_commit_times: BTreeMap::new(),
        }
    }

    pub fn get_reader(&self) -> StoreReader {
        self.store.get_reader()
    }
}

/// Applies the commands of `log` from `start_index` on, as one batch.
fn apply_suffix(
    store: &mut Store<MemoryBackend>,
    log: &[Command],
    start_index: usize,
) -> Vec<Response> {
    let position = AppliedPosition {
        index: log.len() as u64,
        metadata: Vec::new(),
    };
    (store.apply_commands(log[start_index..].to_vec(), position)).expect("memory does not fail")
}

fn get_command_name(command: &Command) -> &'static str {
    match command {
        Command::Accept { .. } => "submit",
        Command::Authorized { command, .. }
        | Command::UnlessRuleReplaced { command, .. }
        | Command::WithJob { command, .. }
        | Command::UnlessExpired { command, .. } => get_command_name(command),
        Command::Finish { .. } | Command::FinishAt { .. } => "finish",
        Command::OpenCase(_) => "open case",
        Command::SaveAnswers { .. } => "save answers",
        Command::Exclude { .. } => "exclude",
        Command::ImportExclusion { .. } => "import exclusion",
        Command::Ban { .. } => "ban",
        Command::CommitEdition { .. } => "edition",
        Command::InEdition { .. } => "refusal by edition",
        Command::Tick { .. } => "tick",
        Command::SetRetention(_) => "set retention",
        Command::PruneExpired { .. } => "prune",
        _ => "other",
    }
}

impl Simulation {
    pub fn create_standby(
        &self,
        index: NodeIndex,
        store: Store<MemoryBackend>,
        applied_count: usize,
    ) -> Process {
        let node = &self.nodes[index];
        let now = node.read_clock(self.now);
        let (mut gateway, store_events) = Gateway::new(
            self.get_loaded_manifest(index),
            &self.deployment.gateway_keys[index],
            store.get_reader(),
            node.gateway_metrics.clone(),
            now,
            node.links.keys().copied(),
        );
        for peer in node.links.keys() {
            gateway.record_link_version(now, *peer, LinkVersion::V4);
        }
        Process::Gateway(Box::new(Replica {
            store,
            applied_count,
            term: None,
            gateway,
            store_events,
        }))
    }

    /// Stands in for the followers' reports, and for the transfer of leadership.
    pub fn compare_reachability(&mut self) {
        self.schedule_event(REACHABILITY_INTERVAL, Event::CompareReachability);
        let Some(leader) = self.log.leader.filter(|_| self.is_log_available()) else {
            return;
        };
        for index in self.list_running_majority() {
            let now = self.nodes[index].read_clock(self.now);
            (self.nodes[index].process).update_replica(|replica| {
                replica.gateway.ping_coordinators(now);
                replica.gateway.send_relay_heartbeats(&[]);
            });
            self.flush_outputs(index);
        }
        let (mut reports, mut successor) = (Vec::new(), None);
        let mut reachable_keys = Vec::from_iter(self.nodes.iter().map(|node| node.key));
        (self.nodes[leader].process).update_replica(|replica| {
            reachable_keys.retain(|key| replica.gateway.is_signer_reachable(key))
        });
        for index in self
            .list_running_majority()
            .into_iter()
            .filter(|index| *index != leader)
        {
            let now = self.nodes[index].read_clock(self.now);
            let (key, mut ping_targets) = (self.nodes[index].key, Vec::new());
            (self.nodes[index].process).update_replica(|replica| {
                ping_targets = (replica.gateway)
                    .select_ping_targets(now, |signer| !reachable_keys.contains(&signer.key));
                reports.push(FollowerReport {
                    node_index: index,
                    key,
                    reachability: replica.gateway.update_reachability(now).clone(),
                })
            });
            for key in ping_targets {
                self.send_frame(index, &key, encode_message(&GatewayToSigner::Ping));
            }
        }
        let now = self.nodes[leader].read_clock(self.now);
        (self.nodes[leader].process).update_replica(|replica| {
            replica.gateway.update_routes(now, &reports);
            successor = replica.gateway.select_successor(leader, &reports)
        });
        self.flush_outputs(leader);
        if let Some(successor) = successor {
            self.record_occurrence("log: handover", leader);
            self.depose_leader();
            self.start_term(successor);
        }
    }

    pub fn propose_command(&mut self, proposer: NodeIndex, term: Option<u64>, command: Command) {
        let (name, command_name) = (&self.nodes[proposer].name, get_command_name(&command));
        self.print_trace(format_args!("{name} proposes {command_name}"));
        self.trigger_fault(&command);
        self.race_with_deletion(&command);
        let delay = self.draw_commit_delay([command.clone()]);
        let proposal = Proposal {
            proposer,
            term,
            command,
        };
        self.schedule_event(delay, Event::Commit(proposal));
    }

    pub fn commit_proposal(&mut self, proposal: Proposal) {
        let proposer = proposal.proposer;
        let is_stale = proposal.term.is_some_and(|term| term != self.log.term);
        // Another leader's proposal commits only if it was replicated or is forwarded.
        if !self.is_log_available() || is_stale && self.rng.random() {
            let mut is_retried = false;
            (self.nodes[proposer].process).update_replica(|replica| {
                is_retried = replica.term.is_some() && replica.term == proposal.term
            });
            return match is_retried {
                true => self.schedule_event(PROPOSAL_RETRY_DELAY, Event::Commit(proposal)),
                false => self.record_occurrence("log: proposal lost", proposer),
            };
        }
        if is_stale {
            self.record_occurrence("log: commit for a deposed leader", proposer);
        }
        self.append_command(proposer, proposal.command.clone());
        if self.now < self.plan.heal_time && self.rng.random_bool(0.1) {
            self.record_occurrence("log: proposal repeated", proposer);
            let delay = draw_duration(&mut self.rng, 1..2000);
            self.schedule_event(delay, Event::Commit(proposal));
        }
    }

    /// Elects a leader if there is none, or it is stopped or paused.
    pub fn elect_leader(&mut self) {
        if (self.log.leader).is_some_and(|leader| self.nodes[leader].is_running()) {
            return;
        }
        self.depose_leader();
        match self.list_running_majority().choose(&mut self.rng) {
            Some(&leader) => self.start_term(leader),
            None => self.schedule_election(),
        }
    }

    pub fn schedule_election(&mut self) {
        let timeout = draw_duration(&mut self.rng, 10..800);
        self.schedule_event(timeout, Event::ElectLeader);
    }

    pub fn depose_leader(&mut self) {
        if let Some(leader) = self.log.leader.take() {
            let delay = draw_duration(&mut self.rng, 1..3000);
            self.schedule_node_event(delay, leader, NodeEvent::EndTerm(self.log.term));
        }
    }

    pub fn end_term(&mut self, index: NodeIndex, number: u64) {
        let process = std::mem::replace(&mut self.nodes[index].process, Process::Stopped);
        let replica = match process {
            Process::Gateway(replica) if replica.term.is_some_and(|term| term <= number) => replica,
            process => return self.nodes[index].process = process,
        };
        let mut standby = self.create_standby(index, replica.store, replica.applied_count);
        standby.update_replica(|next| next.gateway.inherit_transfer_counts(&replica.gateway));
        self.nodes[index].process = standby;
        if self.log.leader.is_some_and(|leader| leader != index) {
            self.record_occurrence("log: two leaders at once", index);
        }
    }

    pub fn apply_log(&mut self, index: NodeIndex) {
        let now = self.nodes[index].read_clock(self.now);
        let Process::Gateway(replica) = &mut self.nodes[index].process else {
            return;
        };
        if replica.applied_count < self.log.commands.len() {
            apply_suffix(
                &mut replica.store,
                &self.log.commands,
                replica.applied_count,
            );
            replica.applied_count = self.log.commands.len();
        }
        while let Ok(event) = replica.store_events.try_recv() {
            replica.gateway.handle_store_event(now, event);
        }
        self.schedule_edition_load(index);
    }

    /// Returns the gateway's state after a read barrier, or `None` if it cannot answer.
    pub fn read_replica(&mut self, index: NodeIndex) -> Option<StoreReader> {
        if !self.nodes[index].is_running() || !self.is_log_available() {
            return None;
        }
        self.handle_node_event(index, NodeEvent::ApplyLog);
        if !self.editions.is_empty() {
            self.handle_node_event(index, NodeEvent::LoadEdition);
        }
        match &self.nodes[index].process {
            Process::Gateway(replica) => Some(replica.store.get_reader()),
            _ => None,
        }
    }

    /// Returns the running gateways, or none if they are not a majority.
    fn list_running_majority(&self) -> Vec<NodeIndex> {
        let gateway_count = self.plan.dealer.gateway_count;
        let mut gateways = Vec::from_iter(0..gateway_count);
        gateways.retain(|index| self.nodes[*index].is_running());
        if 2 * gateways.len() <= gateway_count {
            gateways.clear();
        }
        gateways
    }

    pub fn is_log_available(&self) -> bool {
        (self.log.leader).is_some_and(|leader| self.list_running_majority().contains(&leader))
    }

    fn start_term(&mut self, index: NodeIndex) {
        self.end_term(index, self.log.term);
        self.log.term += 1;
        self.log.leader = Some(index);
        self.log.term_starts.push((self.now, index));
        self.record_occurrence("log: term started", index);
        if self.log.get_reader().get_open_case_count() > 0 {
            self.record_occurrence("log: term started with an open case", index);
        }
        self.apply_log(index);
        let (term, now) = (self.log.term, self.nodes[index].read_clock(self.now));
        self.nodes[index].process.update_replica(|replica| {
            replica.term = Some(term);
            replica.gateway.start_term(now, term);
        });
        self.flush_outputs(index);
    }

    pub fn append_command(&mut self, proposer: NodeIndex, command: Command) -> Response {
        self.hash_trace(command.encode());
        self.print_trace(format_args!("commit {command:?}"));
        let (name, is_ban) = (
            get_command_name(&command),
            matches!(command, Command::Ban { .. }),
        );
        let log = &mut self.log;
        log.commands.push(command);
        let responses = apply_suffix(&mut log.store, &log.commands, log.commands.len() - 1);
        self.record_occurrence(&format!("commit: {name}, {:?}", responses[0]), proposer);
        self.editions.record_commit(&self.log.get_reader());
        while let Ok(event) = self.log.store_events.try_recv() {
            self.editions.record_event(&event, &self.log.get_reader());
            self.time.record_event(self.now, &event);
            let evidence_id = match event {
                StoreEvent::Excluded(record) => record.evidence_id,
                StoreEvent::Banned(record) => record.evidence_id,
                StoreEvent::CaseOpened(record) => {
                    let package_hash = record.case.header.body.package_hash;
                    self.log
                        .case_package_hashes
                        .insert(record.case_id, package_hash);
                    (self.log.case_commit_times.entry(record.case_id)).or_insert(self.now);
                    continue;
                }
                StoreEvent::Finished { request_id, .. } => {
                    self.log.finish_times.insert(request_id, self.now);
                    continue;
                }
                StoreEvent::CaseClosed(_) if is_ban => {
                    self.record_occurrence("commit: case dismissed", proposer);
                    continue;
                }
                _ => continue,
            };
            self.log.evidence_commit_times.insert(evidence_id, self.now);
        }
        self.time.check_state(self.now, &self.log.get_reader());
        // Followers apply when a client reads. A deposed leader may see some later commits.
        for index in 0..self.plan.dealer.gateway_count {
            let mut has_term = false;
            self.nodes[index]
                .process
                .update_replica(|replica| has_term = replica.term.is_some());
            if has_term && (self.log.leader == Some(index) || self.rng.random_bool(0.2)) {
                let delay = draw_delay(&mut self.rng, self.plan.max_commit_delay / 4);
                self.schedule_node_event(delay, index, NodeEvent::ApplyLog);
            }
        }
        responses[0]
    }
}
