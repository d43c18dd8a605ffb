//! Runs the state machine in the task that has an input for it, so that a round crosses no channel.
//!
//! One task runs at a time, so the lock is never contended. One task of its own serves the timer,
//! the audit log's syncs and any backlog.

use std::{
    collections::HashMap,
    future::poll_fn,
    path::PathBuf,
    pin::{Pin, pin},
    sync::{Arc, Mutex, MutexGuard, Weak},
    task::{Context, Poll, Waker},
    time::Duration,
};

use frostproof_distribution::Subscriber;
use frostproof_node::{EncodedMessage, LinkTable, PeerEvent, PreciseTimer, VmGeneration, Witness};
use frostproof_protocol::{
    Manifest, PublicKey,
    wire::{AuditHeadMessage, HistoryMessage, decode_message},
};
use frostproof_transport::{EventSink, LinkEvent};
use tokio::{
    runtime::Handle,
    task::{AbortHandle, JoinSet, coop::unconstrained},
    time::Sleep,
};

use super::{
    bundle_directory::BundleDirectory, clock::Clock, file_watch::FileWatch,
    head_reporter::HeadReporter, history_responder::HistoryResponder, job_proofs::save_job_proof,
    policy_hook::HookRunner, reply_buffer::ReplyBuffer, storage::Storage,
    worker_pools::WorkerPools,
};
use crate::{Incoming, Keyring, Metrics, Outgoing, Output, Policy, Signer, Time};

/// One slice verifies what has arrived, and the next signs it while the disk syncs.
const SLICES_PER_POLL: usize = 2;

/// What the state machine's outputs act on.
pub(super) struct Environment {
    pub manifest: Arc<Manifest>,
    pub metrics: Metrics,
    pub subscriber: Arc<Subscriber>,
    pub witness: Witness,
    pub history: Arc<HistoryResponder>,
    pub bundles: BundleDirectory,
    /// Holds the proofs of CI jobs.
    pub job_directory: PathBuf,
    pub storage: Storage,
    pub heads: Arc<HeadReporter>,
    pub vm_generation: VmGeneration,
    pub approvals_watch: FileWatch,
    pub worker_pools: WorkerPools,
    pub hook_runner: Option<Arc<HookRunner>>,
}

#[derive(Clone)]
pub(super) struct EventLoop(Arc<Mutex<State>>);

struct State {
    this: Weak<Mutex<Self>>,
    signer: Signer,
    environment: Environment,
    clock: Clock,
    links: LinkTable,
    reply_buffer: ReplyBuffer,
    hook_queries: JoinSet<()>,
    /// By query id.
    hook_abort_handles: HashMap<u64, AbortHandle>,
    synced_batch_number: u64,
    /// Wakes [`EventLoop::run`].
    waker: Waker,
    timer: Pin<Box<Sleep>>,
    /// Of `timer`, by `clock`.
    timer_deadline: Option<Duration>,
    /// For `approvals_watch`. It causes most wake-ups of an idle signer, and `timer` would double them.
    watch_timer: PreciseTimer,
    /// Inputs then only queue their work, so that all links are read between slices.
    has_backlog: bool,
}

impl EventLoop {
    pub fn new(signer: Signer, environment: Environment) -> Self {
        Self(Arc::new_cyclic(|this| {
            Mutex::new(State {
                this: this.clone(),
                signer,
                environment,
                clock: Clock::start(),
                links: LinkTable::default(),
                reply_buffer: ReplyBuffer::default(),
                hook_queries: JoinSet::new(),
                hook_abort_handles: HashMap::new(),
                synced_batch_number: 0,
                waker: Waker::noop().clone(),
                timer: Box::pin(tokio::time::sleep(Duration::MAX)),
                timer_deadline: None,
                watch_timer: PreciseTimer::default(),
                has_backlog: true,
            })
        }))
    }

    pub async fn run(self) {
        loop {
            poll_fn(|context| self.lock_state().poll_backlog(context)).await;
            // The links write the replies of these slices before the next ones start.
            tokio::task::yield_now().await;
        }
    }

    pub fn create_event_sink(&self) -> EventSink {
        let event_loop = self.clone();
        EventSink::Handler(Arc::new(move |events| {
            event_loop
                .update_state(|state, now| events.for_each(|event| state.handle_event(now, event)));
        }))
    }

    pub fn update_signer(&self, update: impl FnOnce(&mut Signer, Time)) {
        self.update_state(|state, now| update(&mut state.signer, now));
    }

    /// `policy` is set if it was read again, which may also have changed the hook's program.
    pub fn apply_reload(&self, keyring: Keyring, policy: Option<Policy>) {
        self.update_state(|state, now| {
            state.environment.manifest = keyring.manifest.clone();
            // The operator approves a new group just before its first request arrives.
            let expected_at = (!keyring.unapproved_groups.is_empty()).then_some(now.monotonic);
            state
                .environment
                .approvals_watch
                .set_change_expected_at(expected_at);
            if let Some(policy) = policy {
                state.environment.hook_runner = policy.hook.clone().map(HookRunner::new);
                state.signer.handle_reload(now, keyring, policy);
            } else if state.signer.handle_keyring(now, keyring) {
                return;
            }
            // The state machine queries the hook again for the rounds that were waiting.
            state.hook_queries = JoinSet::new();
        });
    }

    /// Kills the policy hook's processes, which would outlive the signer.
    pub async fn cancel_hook_queries(&self) {
        let mut queries = std::mem::take(&mut self.lock_state().hook_queries);
        queries.shutdown().await;
    }

    fn update_state(&self, update: impl FnOnce(&mut State, Time)) {
        let mut state = self.lock_state();
        let now = state.poll_environment();
        update(&mut state, now);
        state.perform_outputs();
        if !state.has_backlog {
            state.run_slices(now);
            if state.has_backlog {
                state.waker.wake_by_ref();
            }
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("the state machine has not panicked")
    }
}

impl State {
    /// Is ready while work is due.
    fn poll_backlog(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.waker.clone_from(context.waker());
        let now = self.poll_environment();
        self.run_slices(now);
        match self.has_backlog {
            true => Poll::Ready(()),
            false => Poll::Pending,
        }
    }

    fn run_slices(&mut self, mut now: Time) {
        let is_due =
            |deadline: Option<Duration>, now: Time| deadline.is_some_and(|at| at <= now.monotonic);
        for _ in 0..SLICES_PER_POLL {
            if !is_due(self.signer.get_next_timeout(), now) {
                break;
            }
            self.signer.handle_timeout(now);
            self.perform_outputs();
            now = self.clock.get_time();
        }
        let batch_number = self
            .environment
            .storage
            .poll_synced_batch_number(&self.waker);
        if batch_number != self.synced_batch_number {
            self.synced_batch_number = batch_number;
            self.environment.heads.handle_sync();
            self.signer.handle_audit_log_synced(now, batch_number);
            self.perform_outputs();
        }
        self.signer.flush_early(now);
        self.perform_outputs();
        let poll_deadline = self.environment.approvals_watch.poll_files(now.monotonic);
        let deadline = self.signer.get_next_timeout();
        self.has_backlog = is_due(deadline, now) || self.set_timers(deadline, poll_deadline);
    }

    /// Returns whether either deadline has passed.
    fn set_timers(&mut self, deadline: Option<Duration>, poll_deadline: Duration) -> bool {
        if deadline != self.timer_deadline || self.timer.is_elapsed() {
            self.timer_deadline = deadline;
            // After a `reset` to a later time, tokio would still wake the thread at the earlier one.
            self.timer.set(match deadline {
                Some(deadline) => tokio::time::sleep_until(self.clock.get_instant(deadline).into()),
                None => tokio::time::sleep(Duration::MAX),
            });
        }
        let poll_at = self.clock.get_instant(poll_deadline);
        let timers = poll_fn(|context| match self.timer.as_mut().poll(context) {
            Poll::Ready(()) => Poll::Ready(()),
            Poll::Pending => (self.watch_timer.poll_deadline(context, poll_at))
                .map(|result| result.expect("a timerfd can be created and set")),
        });
        // Without `unconstrained`, a task that has used up its budget would register no waker.
        (pin!(unconstrained(timers)).poll(&mut Context::from_waker(&self.waker))).is_ready()
    }

    /// Returns the time, and updates the state of the audit log. Call it before a share can be made.
    fn poll_environment(&mut self) -> Time {
        self.environment.vm_generation.restart_if_changed();
        let now = self.clock.get_time();
        let is_available = self
            .environment
            .storage
            .is_available(self.clock.get_instant(now.monotonic));
        self.signer.set_audit_log_available(is_available);
        if let Some(free_bytes) = self.environment.storage.take_free_disk_bytes() {
            self.signer.set_free_disk_bytes(free_bytes);
        }
        now
    }

    fn handle_event(&mut self, now: Time, event: LinkEvent) {
        let Environment {
            subscriber,
            witness,
            ..
        } = &self.environment;
        let Some(event) = (subscriber.filter_event(event)).and_then(|event| {
            witness.filter_event(event, |key| {
                self.environment.manifest.get_coordinator(key).is_none()
            })
        }) else {
            return;
        };
        self.links.push_event(event);
        while let Some(event) = self.links.poll_event() {
            match event {
                PeerEvent::Connected(peer) => self.signer.handle_connect(now, peer),
                PeerEvent::Disconnected(peer) => self.signer.handle_disconnect(now, peer),
                PeerEvent::Frame(peer, frame) => self.handle_frame(now, peer, &frame),
            }
            self.perform_outputs();
        }
    }

    fn handle_frame(&mut self, now: Time, peer: PublicKey, frame: &[u8]) {
        let message = match self.environment.manifest.get_coordinator(&peer) {
            Some(_) => decode_message(frame).map(Incoming::Coordinator),
            None => match (
                HistoryMessage::decode_frame(frame),
                self.links.get_link(&peer),
            ) {
                (Some(HistoryMessage::Query { id, query }), Some(link)) => {
                    let keyring = self.signer.get_keyring();
                    return (self.environment.history).handle_query(
                        keyring,
                        link.clone(),
                        id,
                        query,
                    );
                }
                (None, Some(link))
                    if let Some(AuditHeadMessage::Stored(head)) =
                        AuditHeadMessage::decode_frame(frame) =>
                {
                    return self.environment.heads.handle_stored_head(link, head);
                }
                _ => decode_message(frame).map(Incoming::Gateway),
            },
        };
        match message {
            Ok(message) => self.signer.handle_message(now, peer, message),
            Err(error) => {
                tracing::warn!(%peer, %error, "closing a link after a malformed frame");
                self.environment.metrics.malformed_messages.inc();
                self.links.close_link(&peer);
            }
        }
    }

    fn perform_outputs(&mut self) {
        while let Some(output) = self.signer.poll_output() {
            match output {
                Output::Send { peer, message } => match message {
                    Outgoing::Coordinator(message) => self.reply_buffer.push_message(peer, message),
                    Outgoing::Gateway(message) => {
                        self.environment.vm_generation.restart_if_changed();
                        (self.links).send_message(&peer, &EncodedMessage::new(message));
                    }
                },
                Output::AppendAuditLog {
                    batch_number,
                    records,
                    headers,
                } => self.environment.storage.append_records(
                    batch_number,
                    records,
                    headers,
                    self.signer.has_backlog(),
                ),
                Output::SaveEvidence { file_name, json } => {
                    self.environment.storage.save_evidence(file_name, json);
                }
                Output::Bundle(operation) => self.environment.bundles.queue_operation(operation),
                Output::FetchIssuerKeys(issuer) => self.start_key_fetch(issuer),
                Output::SaveJobProof { token_hash, json } => {
                    let directory = self.environment.job_directory.clone();
                    tokio::task::spawn_blocking(move || {
                        if let Err(error) = save_job_proof(&directory, token_hash, &json) {
                            tracing::error!(%token_hash, %error, "cannot save a job's proof");
                        }
                    });
                }
                Output::RunJob(job) => {
                    let event_loop = self.get_event_loop();
                    let handle = self.environment.worker_pools.spawn_job(job);
                    tokio::spawn(async move {
                        if let Ok(result) = handle.await {
                            event_loop
                                .update_signer(|signer, now| signer.handle_job_result(now, result));
                        }
                    });
                }
                Output::QueryPolicyHook {
                    query_id,
                    query,
                    preempted_id,
                } => {
                    let runner = self
                        .environment
                        .hook_runner
                        .clone()
                        .expect("the policy has a hook");
                    let event_loop = self.get_event_loop();
                    while self.hook_queries.try_join_next().is_some() {}
                    self.hook_abort_handles
                        .retain(|_, handle| !handle.is_finished());
                    if let Some(handle) =
                        preempted_id.and_then(|id| self.hook_abort_handles.remove(&id))
                    {
                        handle.abort();
                    }
                    let handle = self.hook_queries.spawn(async move {
                        let verdict = runner.get_verdict(&query).await;
                        event_loop.update_signer(|signer, now| {
                            signer.handle_policy_verdict(now, query_id, verdict)
                        });
                    });
                    self.hook_abort_handles.insert(query_id, handle);
                }
            }
        }
        for (peer, message) in self.reply_buffer.drain_messages() {
            // P5: a restored copy holds nonces that the original may have used.
            self.environment.vm_generation.restart_if_changed();
            (self.links).send_message(&peer, &EncodedMessage::new(message));
        }
    }

    fn start_key_fetch(&self, issuer: String) {
        let (event_loop, runtime) = (self.get_event_loop(), Handle::current());
        let finish = move |issuer: String, result| {
            runtime.spawn(async move {
                event_loop
                    .update_signer(|signer, now| signer.handle_issuer_keys(now, &issuer, result));
            });
        };
        frostproof_oidc::start_fetch(issuer, finish);
    }

    fn get_event_loop(&self) -> EventLoop {
        EventLoop(self.this.upgrade().expect("the caller holds the state"))
    }
}
