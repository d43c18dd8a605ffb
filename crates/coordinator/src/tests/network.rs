//! Coordinators, scripted signers and the gateway's end of their links, on one virtual clock.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    ops::Range,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use frostproof_dealer::{DealerOptions, Deployment};
use frostproof_formats::build_message;
use frostproof_protocol::{
    Group, Manifest, MemberMask, Priority, PublicKey, RequestId, RequesterSignature, Signature,
    Statement, get_public_key, verify_signature,
    wire::{
        CoordinatorToGateway, CoordinatorToSigner, Dispatch, DispatchBatch, GatewayToCoordinator,
        SignerToCoordinator, TrafficClass,
    },
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{
    lossy_stream::{LinkConditions, LossyStream},
    scripted_signer::{Behavior, INITIAL_POOL_SIZE, MODEL_VALID_SHARE, ScriptedSigner},
};
use crate::{
    AttemptKind, Coordinator, Event, ExtraSets, Input, Job, JobResult, Metrics, Output,
    PreparedRound, RoundInput, SchedulingConfig,
    job::{Outcome, Work},
};

const PREPARE_TIME: Duration = Duration::from_micros(150);
const STALL_TIME: Duration = Duration::from_millis(250);
const SLICE_MESSAGE_COUNT: usize = 8;
const OTHER_JOB_TIME: Duration = Duration::from_micros(50);

pub fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Returns the default settings with one signing set per attempt, as in ROAST.
pub fn create_single_set_config() -> SchedulingConfig {
    SchedulingConfig {
        extra_sets: ExtraSets::Never,
        // The scripted gateway does not wait for credit.
        max_pending_requests: 20_000,
        ..SchedulingConfig::default()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cryptography {
    Real,
    /// Shares are constants, so that many thousands of requests run in a second.
    Modelled,
}

enum Delivery {
    ToSigner(usize, Rc<CoordinatorToSigner>),
    ToCoordinator(Input),
    JobResult(JobResult),
    /// The index of a shared CPU, and the number of messages that its time slice has served.
    SliceEnd(usize, usize),
    /// A signer index, and whether that signer is the receiver.
    Segment(usize, bool),
}

/// Serves its signers in round-robin order, one time slice each.
#[derive(Clone, Default)]
pub struct SharedCpu {
    /// Signer indices. The first one is running.
    run_queue: VecDeque<usize>,
    /// By signer index: each message with the index of its coordinator.
    messages: HashMap<usize, Vec<(usize, Rc<CoordinatorToSigner>)>>,
}

pub struct RequestRecord {
    pub dispatch: Dispatch,
    pub dispatched_at: Duration,
    pub latency: Option<Duration>,
    pub attempt_count: u32,
}

pub struct Network {
    pub now: Duration,
    pub rng: StdRng,
    pub manifest: Arc<Manifest>,
    pub coordinators: Vec<Coordinator>,
    pub signers: Vec<ScriptedSigner>,
    pub requests: Vec<RequestRecord>,
    pub signed_count: usize,
    pub events: Vec<(Duration, Event)>,
    /// The gateway that dispatches. The others lose all messages but `Status`.
    pub leader_index: usize,
    /// The last one that each gateway received.
    pub statuses: HashMap<PublicKey, CoordinatorToGateway>,
    pub retained_ids: Vec<RequestId>,
    /// All but `Signed`, `Status`, `CountsAttempts` and `Retained`.
    pub gateway_messages: Vec<CoordinatorToGateway>,
    pub closed_links: Vec<PublicKey>,
    /// Requests for commitments, and pings.
    pub control_message_count: usize,
    pub package_send_times: Vec<Duration>,
    /// For each job that checks shares, the time since the last reply to its attempt.
    pub share_check_delays: Vec<Duration>,
    /// The mean of an exponentially distributed delay before an idle signer runs.
    pub mean_wakeup_delay: Duration,
    /// The probability that a share is delayed by `STALL_TIME`, whatever came before it.
    pub stall_probability: f64,
    /// By signer index. The other signers' links have a constant delay.
    pub link_conditions: HashMap<usize, LinkConditions>,
    /// Large payloads share one uplink.
    pub uplink_time_per_mib: Duration,
    /// Signer i runs on the CPU with index i modulo their count. If empty, each has its own.
    pub shared_cpus: Vec<SharedCpu>,
    /// The time that a shared CPU needs for one message, and for one context switch.
    pub shared_message_time: Duration,
    /// A signer's pongs overtake its queued packages.
    pub has_worker_threads: bool,
    uplink_busy_until: Duration,
    cryptography: Cryptography,
    signer_indices: HashMap<PublicKey, usize>,
    /// By coordinator index and round counter. Modelled rounds all use the first real one.
    rounds: HashMap<(usize, u64), Arc<PreparedRound>>,
    model_round: Option<Arc<PreparedRound>>,
    /// By coordinator index and round counter.
    last_reply_times: HashMap<(usize, u64), Duration>,
    deliveries: BTreeMap<(Duration, u64), (usize, Delivery)>,
    delivery_count: u64,
    /// By coordinator index and the fields of `Delivery::Segment`.
    streams: HashMap<(usize, usize, bool), LossyStream<Delivery>>,
}

impl Network {
    /// Creates one coordinator and one group, in which signer i is member i.
    pub fn new(config: SchedulingConfig) -> Self {
        Self::with_groups(config, 1, 15, Cryptography::Real)
    }

    pub fn with_groups(
        config: SchedulingConfig,
        group_count: usize,
        signer_count: usize,
        cryptography: Cryptography,
    ) -> Self {
        let options = DealerOptions {
            group_count,
            signer_count,
            coordinator_count: 1,
            ..DealerOptions::default()
        };
        Self::with_deployment(
            config,
            &Deployment::generate(&options).unwrap(),
            cryptography,
            1,
        )
    }

    pub fn with_deployment(
        config: SchedulingConfig,
        deployment: &Deployment,
        cryptography: Cryptography,
        seed: u64,
    ) -> Self {
        let manifest = Arc::new(Manifest::new(deployment.document.clone()).unwrap());
        let mut rng = StdRng::seed_from_u64(seed);
        let coordinators = (deployment.coordinator_keys.iter())
            .map(|key| Coordinator::new(config.clone(), key.clone(), manifest.clone(), &mut rng))
            .collect();
        let signers = (deployment.signer_keys.iter().zip(&deployment.shares))
            .map(|(key, shares)| {
                let shares = (cryptography == Cryptography::Real).then(|| shares.clone());
                ScriptedSigner::new(key.clone(), shares)
            })
            .collect();
        Self {
            now: Duration::ZERO,
            rng,
            manifest,
            coordinators,
            signers,
            requests: Vec::new(),
            signed_count: 0,
            events: Vec::new(),
            leader_index: 0,
            statuses: HashMap::new(),
            retained_ids: Vec::new(),
            gateway_messages: Vec::new(),
            closed_links: Vec::new(),
            control_message_count: 0,
            package_send_times: Vec::new(),
            share_check_delays: Vec::new(),
            mean_wakeup_delay: Duration::ZERO,
            stall_probability: 0.0,
            link_conditions: HashMap::new(),
            uplink_time_per_mib: ms(25),
            shared_cpus: Vec::new(),
            shared_message_time: Duration::ZERO,
            has_worker_threads: false,
            uplink_busy_until: Duration::ZERO,
            cryptography,
            signer_indices: (deployment.signer_keys.iter().map(get_public_key).zip(0..)).collect(),
            rounds: HashMap::new(),
            model_round: None,
            last_reply_times: HashMap::new(),
            deliveries: BTreeMap::new(),
            delivery_count: 0,
            streams: HashMap::new(),
        }
    }

    pub fn set_behavior(&mut self, signer_indices: Range<usize>, behavior: Behavior) {
        for signer in &mut self.signers[signer_indices] {
            signer.behavior = behavior;
        }
    }

    /// Unlike `Behavior::Silent` alone, this also drops the replies to the signer's queued packages.
    pub fn pause_signer(&mut self, signer_index: usize) {
        self.signers[signer_index].behavior = Behavior::Silent;
        let signer_key = self.get_signer_key(signer_index);
        let last_arrival_at = self.now + self.signers[signer_index].round_trip / 2;
        self.deliveries.retain(|(time, _), (_, delivery)| {
            *time <= last_arrival_at
                || !matches!(delivery, Delivery::ToCoordinator(Input::Signer(key, _)) if *key == signer_key)
        });
    }

    pub fn set_round_trip(&mut self, signer_indices: Range<usize>, round_trip: Duration) {
        for signer in &mut self.signers[signer_indices] {
            signer.round_trip = round_trip;
        }
    }

    /// Announces a leader, connects all signers and lets the first pings return.
    pub fn start(&mut self) {
        for gateway in &self.manifest.clone().get_document().gateways {
            for coordinator_index in 0..self.coordinators.len() {
                self.deliver_input(coordinator_index, Input::Connected(gateway.key));
            }
        }
        self.broadcast_from_gateway(GatewayToCoordinator::Leader { term: 1 });
        for signer_index in 0..self.signers.len() {
            self.connect_signer(signer_index);
        }
        self.run_for(ms(4000));
    }

    /// Starts new links, as after a restart of the signer.
    pub fn connect_signer(&mut self, signer_index: usize) {
        let key = self.get_signer_key(signer_index);
        self.signers[signer_index].nonces.clear();
        for coordinator_index in 0..self.coordinators.len() {
            self.deliver_input(coordinator_index, Input::Connected(key));
            let signer = &mut self.signers[signer_index];
            let message = SignerToCoordinator::Commitments {
                commitments: signer.create_commitments(INITIAL_POOL_SIZE, &mut self.rng),
                replaces_pool: false,
            };
            self.deliver_input(coordinator_index, Input::Signer(key, message));
        }
    }

    pub fn get_signer_key(&self, signer_index: usize) -> PublicKey {
        get_public_key(&self.signers[signer_index].key)
    }

    pub fn get_gateway_key(&self, gateway_index: usize) -> PublicKey {
        self.manifest.get_document().gateways[gateway_index].key
    }

    pub fn get_group(&self, group_index: usize) -> &Arc<Group> {
        self.manifest
            .get_group(&format!("group-{group_index}"))
            .unwrap()
    }

    pub fn get_metrics(&self) -> &Metrics {
        self.coordinators[0].get_metrics()
    }

    /// Returns the start time, the member mask and the kind of each attempt.
    pub fn list_attempts(&self) -> Vec<(Duration, MemberMask, AttemptKind)> {
        (self.events.iter())
            .filter_map(|&(time, event)| match event {
                Event::AttemptStarted {
                    selected_mask,
                    kind,
                    ..
                } => Some((time, selected_mask, kind)),
                Event::InvalidShareObserved { .. } | Event::CaseAnnounced { .. } => None,
            })
            .collect()
    }

    pub fn broadcast_from_gateway(&mut self, message: GatewayToCoordinator) {
        for coordinator_index in 0..self.coordinators.len() {
            let input = Input::Gateway(self.get_gateway_key(self.leader_index), message.clone());
            self.deliver_input(coordinator_index, input);
        }
    }

    /// Returns the index of a new request, which is not dispatched yet.
    pub fn create_request(&mut self, group_index: usize, priority: Priority) -> usize {
        let request_id = RequestId((self.requests.len() as u128).to_le_bytes());
        let dispatch = Dispatch {
            request_id,
            descriptor_hash: self.get_group(group_index).descriptor_hash,
            statement: Statement::Dsse {
                payload_type: "text/plain".to_owned(),
                payload: request_id.to_string().into(),
            },
            authorization: RequesterSignature {
                requester_key: self.get_gateway_key(0),
                signature: Signature([0; 64]),
            },
            priority,
        };
        self.requests.push(RequestRecord {
            dispatch,
            dispatched_at: self.now,
            latency: None,
            attempt_count: 0,
        });
        self.requests.len() - 1
    }

    pub fn dispatch_request(&mut self, coordinator_index: usize, request_index: usize) {
        let dispatch = Box::new(self.requests[request_index].dispatch.clone());
        let message = GatewayToCoordinator::Dispatch(dispatch);
        self.deliver_input(
            coordinator_index,
            Input::Gateway(self.get_gateway_key(self.leader_index), message),
        );
    }

    /// Dispatches new requests to the first coordinator, and returns their indices.
    pub fn submit_requests(&mut self, group_index: usize, count: usize) -> Range<usize> {
        for _ in 0..count {
            let request_index = self.create_request(group_index, Priority::Normal);
            self.dispatch_request(0, request_index);
        }
        self.requests.len() - count..self.requests.len()
    }

    /// Like [`Self::submit_requests`], in one batch of `class`.
    pub fn submit_batch(
        &mut self,
        group_index: usize,
        class: TrafficClass,
        count: usize,
    ) -> Range<usize> {
        self.submit_batch_to(0, group_index, class, count)
    }

    pub fn submit_batch_to(
        &mut self,
        coordinator_index: usize,
        group_index: usize,
        class: TrafficClass,
        count: usize,
    ) -> Range<usize> {
        let requests = Vec::from_iter((0..count).flat_map(|_| {
            let request_index = self.create_request(group_index, Priority::Normal);
            DispatchBatch::from(self.requests[request_index].dispatch.clone()).requests
        }));
        let message = GatewayToCoordinator::DispatchBatch(DispatchBatch {
            descriptor_hash: self.get_group(group_index).descriptor_hash,
            class,
            allows_extra_sets: true,
            requests,
        });
        self.deliver_input(
            coordinator_index,
            Input::Gateway(self.get_gateway_key(self.leader_index), message),
        );
        self.requests.len() - count..self.requests.len()
    }

    /// Signs one request in the first group.
    pub fn sign_request(&mut self) -> &RequestRecord {
        let request_index = self.submit_requests(0, 1).start;
        self.wait_until_signed();
        &self.requests[request_index]
    }

    pub fn get_max_latency(&self, request_indices: Range<usize>) -> Duration {
        let requests = self.requests[request_indices].iter();
        requests
            .map(|request| request.latency.unwrap())
            .max()
            .unwrap()
    }

    pub fn wait_until_signed(&mut self) {
        let deadline = self.now + ms(120_000);
        while self.signed_count < self.requests.len() {
            assert!(
                self.run_next_event(deadline),
                "{} of {} requests are signed",
                self.signed_count,
                self.requests.len()
            );
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(self.now + duration);
    }

    pub fn run_until(&mut self, deadline: Duration) {
        while self.run_next_event(deadline) {}
        self.now = deadline;
    }

    /// Returns false if no event is due by `deadline`.
    fn run_next_event(&mut self, deadline: Duration) -> bool {
        let next_timeout = (self.coordinators.iter().zip(0..))
            .filter_map(|(coordinator, index)| Some((coordinator.get_next_timeout()?, index)))
            .min()
            .filter(|(time, _)| *time <= deadline);
        let limit = next_timeout.map_or(deadline, |(time, _)| time);
        if let Some(entry) = self
            .deliveries
            .first_entry()
            .filter(|entry| entry.key().0 <= limit)
        {
            let ((time, _), (coordinator_index, delivery)) = entry.remove_entry();
            self.now = self.now.max(time);
            self.handle_delivery(coordinator_index, delivery);
        } else if let Some((time, coordinator_index)) = next_timeout {
            self.now = self.now.max(time);
            self.coordinators[coordinator_index].handle_timeout(self.now);
            self.flush_outputs(coordinator_index);
        } else {
            return false;
        }
        true
    }

    pub fn deliver_input(&mut self, coordinator_index: usize, input: Input) {
        if let Input::Signer(_, SignerToCoordinator::Reply { round_counter, .. }) = input {
            (self.last_reply_times).insert((coordinator_index, round_counter), self.now);
        }
        self.coordinators[coordinator_index].handle_input(self.now, input);
        self.flush_outputs(coordinator_index);
    }

    fn schedule_delivery(&mut self, time: Duration, coordinator_index: usize, delivery: Delivery) {
        self.delivery_count += 1;
        (self.deliveries).insert((time, self.delivery_count), (coordinator_index, delivery));
    }

    fn send_on_link(
        &mut self,
        sent_at: Duration,
        coordinator_index: usize,
        signer_index: usize,
        delivery: Delivery,
    ) {
        let round_trip = self.signers[signer_index].round_trip;
        let Some(&conditions) = self.link_conditions.get(&signer_index) else {
            return self.schedule_delivery(sent_at + round_trip / 2, coordinator_index, delivery);
        };
        let is_to_signer = matches!(delivery, Delivery::ToSigner(..));
        let key = (coordinator_index, signer_index, is_to_signer);
        let stream = self.streams.entry(key).or_default();
        for time in stream.send_message(sent_at, delivery, round_trip, conditions, &mut self.rng) {
            let delivery = Delivery::Segment(signer_index, is_to_signer);
            self.schedule_delivery(time, coordinator_index, delivery);
        }
    }

    fn handle_delivery(&mut self, coordinator_index: usize, delivery: Delivery) {
        match delivery {
            Delivery::Segment(signer_index, is_to_signer) => {
                let key = (coordinator_index, signer_index, is_to_signer);
                let stream = self.streams.get_mut(&key).unwrap();
                for delivery in stream.receive_messages(self.now) {
                    self.handle_delivery(coordinator_index, delivery);
                }
            }
            Delivery::ToCoordinator(input) => self.deliver_input(coordinator_index, input),
            Delivery::JobResult(result) => {
                self.coordinators[coordinator_index].handle_job_results(self.now, [result]);
                self.flush_outputs(coordinator_index);
            }
            Delivery::ToSigner(signer_index, message) if self.shared_cpus.is_empty() => {
                self.deliver_to_signer(coordinator_index, signer_index, &message);
            }
            Delivery::ToSigner(signer_index, message) => {
                let cpu_index = signer_index % self.shared_cpus.len();
                let cpu = &mut self.shared_cpus[cpu_index];
                let messages = cpu.messages.entry(signer_index).or_default();
                messages.push((coordinator_index, message));
                if messages.len() == 1 {
                    cpu.run_queue.push_back(signer_index);
                    if cpu.run_queue.len() == 1 {
                        self.start_slice(cpu_index);
                    }
                }
            }
            Delivery::SliceEnd(cpu_index, message_count) => {
                let cpu = &mut self.shared_cpus[cpu_index];
                let signer_index = cpu.run_queue.pop_front().unwrap();
                let messages = cpu.messages.get_mut(&signer_index).unwrap();
                let served_messages = Vec::from_iter(messages.drain(..message_count));
                cpu.run_queue
                    .extend((!messages.is_empty()).then_some(signer_index));
                self.start_slice(cpu_index);
                for (coordinator_index, message) in served_messages {
                    self.deliver_to_signer(coordinator_index, signer_index, &message);
                }
            }
        }
    }

    fn start_slice(&mut self, cpu_index: usize) {
        let cpu = &self.shared_cpus[cpu_index];
        if let Some(signer_index) = cpu.run_queue.front() {
            let message_count = cpu.messages[signer_index].len().min(SLICE_MESSAGE_COUNT);
            let time = self.now + self.shared_message_time * (message_count as u32 + 1);
            self.schedule_delivery(time, 0, Delivery::SliceEnd(cpu_index, message_count));
        }
    }

    fn deliver_to_signer(
        &mut self,
        coordinator_index: usize,
        signer_index: usize,
        message: &CoordinatorToSigner,
    ) {
        let package = match message {
            CoordinatorToSigner::Sign(request) => (self.model_round.as_ref())
                .or_else(|| {
                    self.rounds
                        .get(&(coordinator_index, request.round_id.counter))
                })
                .map(|round| (&round.package, round.header.body.package_hash)),
            _ => None,
        };
        let delay = self
            .mean_wakeup_delay
            .mul_f64(-(1.0 - self.rng.random::<f64>()).ln());
        let signer = &mut self.signers[signer_index];
        if signer.busy_until < self.now {
            signer.busy_until = self.now + delay;
        }
        if let Some(reply) = signer.handle_message(message, package, &self.manifest, &mut self.rng)
        {
            let is_round_reply = matches!(reply, SignerToCoordinator::Reply { .. });
            let is_stalled = self.stall_probability > 0.0
                && is_round_reply
                && self.rng.random_bool(self.stall_probability);
            let is_immediate =
                self.has_worker_threads && matches!(reply, SignerToCoordinator::Pong { .. });
            let sent_at = if is_immediate {
                self.now
            } else {
                signer.busy_until
            } + STALL_TIME * is_stalled.into()
                + signer.reply_delay * is_round_reply.into();
            let input = Input::Signer(get_public_key(&signer.key), reply);
            let delivery = Delivery::ToCoordinator(input);
            self.send_on_link(sent_at, coordinator_index, signer_index, delivery);
        }
    }

    fn flush_outputs(&mut self, coordinator_index: usize) {
        while let Some(mut jobs) = self.coordinators[coordinator_index].poll_jobs(0) {
            let job = jobs.remove(0);
            let duration = match job.work {
                Work::Prepare(..) => PREPARE_TIME,
                Work::Aggregate(..) => OTHER_JOB_TIME,
                Work::CheckShares(..) => {
                    let replied_at = self.last_reply_times[&(coordinator_index, job.round_counter)];
                    self.share_check_delays.push(self.now - replied_at);
                    OTHER_JOB_TIME
                }
            };
            let result = match self.cryptography {
                Cryptography::Real => job.run(),
                Cryptography::Modelled => self.model_job(job),
            };
            if let (Cryptography::Real, Outcome::Prepared(Ok(round))) =
                (self.cryptography, &result.outcome)
            {
                (self.rounds).insert((coordinator_index, result.round_counter), round.clone());
            }
            self.schedule_delivery(
                self.now + duration,
                coordinator_index,
                Delivery::JobResult(result),
            );
        }
        let outputs = std::iter::from_fn(|| self.coordinators[coordinator_index].poll_output());
        for output in Vec::from_iter(outputs.flat_map(Output::split_rounds)) {
            match output {
                Output::Signers(keys, message) => {
                    let is_control = !matches!(message, CoordinatorToSigner::Sign(_));
                    self.control_message_count += usize::from(is_control);
                    self.package_send_times
                        .extend((!is_control).then_some(self.now));
                    let mut sent_at = self.now;
                    if let CoordinatorToSigner::Sign(request) = &message
                        && let size_mib @ 1.. = request.statement.get_size_bytes() >> 20
                    {
                        sent_at = self.uplink_busy_until.max(self.now)
                            + self.uplink_time_per_mib * (size_mib * keys.len()) as u32;
                        self.uplink_busy_until = sent_at;
                    }
                    let message = Rc::new(message);
                    for key in keys {
                        let signer_index = self.signer_indices[&key];
                        let delivery = Delivery::ToSigner(signer_index, message.clone());
                        self.send_on_link(sent_at, coordinator_index, signer_index, delivery);
                    }
                }
                Output::Gateway(key, status @ CoordinatorToGateway::Status { .. }) => {
                    self.statuses.insert(key, status);
                }
                Output::Gateway(key, _) if key != self.get_gateway_key(self.leader_index) => {}
                Output::Gateway(key, CoordinatorToGateway::SignerStalled(signer_key)) => {
                    for index in
                        (0..self.coordinators.len()).filter(|index| *index != coordinator_index)
                    {
                        let input =
                            Input::Gateway(key, GatewayToCoordinator::SignerStalled(signer_key));
                        self.schedule_delivery(
                            self.now + ms(1),
                            index,
                            Delivery::ToCoordinator(input),
                        );
                    }
                }
                Output::Gateway(_, message) => self.handle_gateway_message(message),
                Output::CloseLink(key) => self.closed_links.push(key),
                Output::Event(event) => self.events.push((self.now, event)),
            }
        }
    }

    fn handle_gateway_message(&mut self, message: CoordinatorToGateway) {
        match message {
            CoordinatorToGateway::Retained { request_ids } => self.retained_ids = request_ids,
            CoordinatorToGateway::Signed {
                request_id,
                signature,
                attempt_count,
                ..
            } => {
                let request = &mut self.requests[u128::from_le_bytes(request_id.0) as usize];
                if self.cryptography == Cryptography::Real {
                    let group = self
                        .manifest
                        .get_group_by_hash(&request.dispatch.descriptor_hash);
                    let message = build_message(&request.dispatch.statement);
                    verify_signature(&group.unwrap().descriptor.group_key, &message, &signature)
                        .unwrap();
                }
                if request.latency.is_none() {
                    request.latency = Some(self.now - request.dispatched_at);
                    request.attempt_count = attempt_count;
                    self.signed_count += 1;
                }
            }
            CoordinatorToGateway::CountsAttempts => {}
            message => self.gateway_messages.push(message),
        }
    }

    /// An invalid share is reported as malformed, because only the judge can build a proof.
    fn model_job(&mut self, job: Job) -> JobResult {
        let outcome = match job.work {
            Work::Prepare(input, header_signer) => {
                let template = self.model_round.get_or_insert_with(|| {
                    let mut signer =
                        ScriptedSigner::new(self.signers[0].key.clone(), Some(Vec::new()));
                    let commitments = vec![(0, signer.create_commitments(1, &mut self.rng)[0])];
                    let input = RoundInput {
                        commitments,
                        ..input.clone()
                    };
                    Arc::new(input.prepare(&header_signer).unwrap())
                });
                Outcome::Prepared(Ok(Arc::new(PreparedRound {
                    input,
                    ..(**template).clone()
                })))
            }
            Work::Aggregate(_, shares, _) => {
                let is_valid = shares.iter().all(|share| *share == MODEL_VALID_SHARE);
                Outcome::Aggregated(is_valid.then_some(Signature([0; 64])))
            }
            Work::CheckShares(check) => Outcome::SharesChecked(check.find_culprits(|mask| {
                check
                    .iter_envelopes(mask)
                    .all(|(_, envelope)| envelope.body.share.0 == MODEL_VALID_SHARE)
            })),
        };
        JobResult {
            round_counter: job.round_counter,
            outcome,
        }
    }
}
