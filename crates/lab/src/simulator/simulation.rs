//! The state of one simulated cluster, and its event loop.

use std::{
    collections::BTreeMap,
    fmt,
    hash::{DefaultHasher, Hash, Hasher},
    sync::Arc,
    time::Duration,
};

use frostproof_dealer::Deployment;
use frostproof_protocol::Manifest;
use frostproof_store::JobRecord;
use rand::{SeedableRng, rngs::StdRng};

use super::{
    Counters, SeedReport,
    acceptance::ApiProcess,
    behaviors::draw_behaviors,
    clients::Clients,
    editions::EditionMonitor,
    log::{Log, Proposal},
    network::Network,
    node::{Node, NodeEvent, NodeIndex, create_nodes},
    plan::{MAX_STEADY_LINK_DELAY, Plan},
    publisher::replace_client_by_job,
    revocations::PERMANENT_TOKEN,
    running_time::TimeMonitor,
};
use crate::{adversary::BehaviorEntry, check::Conditions};

const START_UNIX_MS: u64 = 1_800_000_000_000;
/// A seed with more events fails as a livelock.
const MAX_EVENT_COUNT: u64 = 2_000_000;

pub(super) enum Event {
    /// Dropped if the node's process has ended since.
    Node {
        node: NodeIndex,
        boot_count: u32,
        event: NodeEvent,
    },
    Commit(Proposal),
    ElectLeader,
    CallGateway {
        request_index: usize,
    },
    CompareReachability,
    InjectFault,
    StartLastingPartition,
    Restart(NodeIndex),
    Resume(NodeIndex),
}

pub(super) struct Simulation {
    pub plan: Plan,
    pub deployment: Deployment,
    pub manifest: Arc<Manifest>,
    /// Set if the client is a CI job.
    pub job: Option<Arc<JobRecord>>,
    pub behaviors: Vec<BehaviorEntry>,
    pub conditions: Conditions,
    pub rng: StdRng,
    pub now: Duration,
    /// The gateways, then the coordinators, then the signers.
    pub nodes: Vec<Node>,
    pub network: Network,
    pub log: Log,
    /// With resource limits, when the log has replicated all that was proposed.
    pub log_busy_until: Duration,
    pub clients: Clients,
    pub time: TimeMonitor,
    pub editions: EditionMonitor,
    pub apis: BTreeMap<NodeIndex, ApiProcess>,
    pub counters: Counters,
    /// By time, then in order of scheduling.
    events: BTreeMap<(Duration, u64), Box<Event>>,
    event_count: u64,
    trace_hasher: DefaultHasher,
    is_traced: bool,
}

/// Converts simulated time to the time of a correct wall clock.
pub(super) fn to_unix_ms(time: Duration) -> u64 {
    START_UNIX_MS + time.as_millis() as u64
}

impl Simulation {
    pub fn new(seed: u64, is_traced: bool) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let plan = Plan {
            is_client_a_job: seed % 8 == 3,
            ..Plan::draw(&mut rng)
        };
        Self::from_plan(plan, rng, is_traced, |rng, plan, manifest| {
            draw_behaviors(rng, plan, manifest.get_document())
        })
    }

    /// Starts the nodes and elects a leader.
    pub fn from_plan(
        plan: Plan,
        mut rng: StdRng,
        is_traced: bool,
        draw_behaviors: impl FnOnce(&mut StdRng, &Plan, &Manifest) -> Vec<BehaviorEntry>,
    ) -> Self {
        let mut deployment =
            Deployment::generate(&plan.dealer).expect("the plan's topology is valid");
        let job = plan
            .is_client_a_job
            .then(|| replace_client_by_job(&mut deployment));
        let manifest = Arc::new(deployment.to_manifest());
        let behaviors = draw_behaviors(&mut rng, &plan, &manifest);
        let disturbed_nodes = (manifest.get_document().coordinators.iter())
            .filter(|_| plan.max_link_delay > MAX_STEADY_LINK_DELAY)
            .map(|entry| entry.name.to_string())
            .collect();
        let mut simulation = Self {
            manifest,
            job,
            conditions: Conditions {
                case_delivery_ms: plan.get_delivery_bound_ms(),
                disturbed_nodes,
                ..Conditions::from_behaviors(&behaviors)
            },
            nodes: create_nodes(&deployment),
            network: Network::default(),
            log: Log::new(),
            log_busy_until: Duration::ZERO,
            clients: Clients::default(),
            time: TimeMonitor::default(),
            editions: EditionMonitor::default(),
            apis: BTreeMap::new(),
            counters: Counters::default(),
            now: Duration::ZERO,
            events: BTreeMap::new(),
            event_count: 0,
            trace_hasher: DefaultHasher::new(),
            plan,
            deployment,
            behaviors,
            rng,
            is_traced,
        };
        simulation.print_trace(format_args!(
            "{:?}\n{:?}",
            simulation.plan, simulation.behaviors
        ));
        for node in 0..simulation.nodes.len() {
            simulation.start_node(node);
        }
        simulation.elect_leader();
        simulation.compare_reachability();
        simulation.add_token(PERMANENT_TOKEN);
        simulation
    }

    pub fn run(mut self, run_scenario: impl FnOnce(&mut Self) -> Result<(), String>) -> SeedReport {
        let failure = run_scenario(&mut self).err();

        for node in &self.nodes {
            node.count_metrics(&mut self.counters);
        }
        let (threshold, member_count) = (self.plan.dealer.threshold, self.plan.dealer.member_count);
        (self.counters).add(&format!("seed: {threshold}-of-{member_count}"), 1);
        self.counters.add("seed: events", self.event_count);
        (self.counters).add("seed: simulated seconds", self.now.as_secs());
        SeedReport {
            trace_hash: self.trace_hasher.finish(),
            counters: self.counters,
            failure,
        }
    }

    pub fn run_until(&mut self, end_time: Duration) -> Result<(), String> {
        while let Some(entry) = self.events.first_entry()
            && entry.key().0 <= end_time
        {
            if self.event_count > MAX_EVENT_COUNT {
                return Err(format!("over {MAX_EVENT_COUNT} events by {:?}", self.now));
            }
            self.now = entry.key().0;
            match *entry.remove() {
                Event::Node {
                    node,
                    boot_count,
                    event,
                } => {
                    if self.nodes[node].boot_count == boot_count {
                        self.handle_node_event(node, event);
                    }
                }
                Event::Commit(proposal) => self.commit_proposal(proposal),
                Event::ElectLeader => self.elect_leader(),
                Event::CallGateway { request_index } => self.call_gateway(request_index),
                Event::CompareReachability => self.compare_reachability(),
                Event::StartLastingPartition => self.start_lasting_partition(),
                Event::InjectFault => self.inject_fault(),
                Event::Restart(node) => self.start_node(node),
                Event::Resume(node) => self.resume_node(node),
            }
        }
        self.now = end_time;
        (self
            .time
            .violation
            .take()
            .or(self.editions.violation.take()))
        .map_or(Ok(()), Err)
    }

    pub fn schedule_event(&mut self, delay: Duration, event: Event) {
        self.event_count += 1;
        (self.events).insert((self.now + delay, self.event_count), Box::new(event));
    }

    pub fn schedule_node_event(&mut self, delay: Duration, node: NodeIndex, event: NodeEvent) {
        let event = Event::Node {
            node,
            boot_count: self.nodes[node].boot_count,
            event,
        };
        self.schedule_event(delay, event);
    }

    pub fn hash_trace(&mut self, item: impl Hash) {
        (self.now, item).hash(&mut self.trace_hasher);
    }

    pub fn print_trace(&self, text: fmt::Arguments<'_>) {
        if self.is_traced {
            // The write fails at the buffer's end, which also ends the formatting of a large payload.
            let mut line = std::io::Cursor::new([0; 4096]);
            let _ = std::io::Write::write_fmt(&mut line, text);
            let text = String::from_utf8_lossy(&line.get_ref()[..line.position() as usize]);
            eprintln!("{:10.6} {text}", self.now.as_secs_f64());
        }
    }

    /// Counts and traces an occurrence of `name` at `node`.
    pub fn record_occurrence(&mut self, name: &str, node: NodeIndex) {
        self.counters.add(name, 1);
        self.hash_trace((name, node));
        self.print_trace(format_args!("{} ** {name}", self.nodes[node].name));
    }
}
