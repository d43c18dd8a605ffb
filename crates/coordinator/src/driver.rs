//! Connects the state machine to links, timers, signals and the thread pool.

use std::{collections::BTreeMap, num::NonZeroUsize, rc::Rc, sync::Arc, time::Duration};

use anyhow::Context;
use frostproof_distribution::{Reloads, Subscriber};
use frostproof_flow::{Cost, ROUND_COST, SizeClass, compute_cost};
use frostproof_node::{
    Dialers, EncodedMessage, LinkTable, PeerEvent, ReloadSignal, VmGeneration, Witness,
    disable_core_dumps, init_logging, lock_data_directory, raise_open_file_limit, serve_metrics,
    wait_for_shutdown,
};
use frostproof_protocol::{
    Manifest, PublicKey, Role, get_public_key,
    wire::{
        CoordinatorToGateway, CoordinatorToSigner, MAX_FRAME_BYTES, RoundBatch, SignedRequest,
        decode_message,
    },
};
use frostproof_provision::{MinimumSerial, load_signing_key};
use frostproof_transport::{
    ADDRESS_DIRECTORY_NAME, Identity, Link, LinkEvent, LinkOptions, ListenerGuard, TcpAcceptor,
    spawn_listener_with_acceptor,
};
use prometheus_client::registry::Registry;
use tokio::{
    sync::{mpsc, watch},
    time::Instant,
};

use crate::{
    Config, Coordinator, HookedCoordinator, Hooks, Input, Job, JobResult, Output,
    editions::{load_initial_edition, reload_editions},
    requests::MAX_BATCH_SIZE,
};

/// These threads only move bytes. Jobs have their own, which start on demand.
const MAX_LINK_THREAD_COUNT: usize = 8;
const EVENT_QUEUE_LENGTH: usize = 1024;
/// In one message. The leader verifies them before it reads the next.
const MAX_RESULT_COUNT: usize = 256;
/// About half a millisecond of work: ten times the cost of waking another thread, and too little to
/// delay the other requests.
const MAX_INLINE_COST: Cost = 8 * ROUND_COST;
/// One batch of statements of up to 4 KiB.
const JOB_CHUNK_COST: Cost = MAX_BATCH_SIZE as Cost * compute_cost(4 << 10);
/// Holds 1,024 commitments, or a batch of replies.
const MAX_SIGNER_FRAME_BYTES: usize = 128 << 10;

/// A large package counts as in transfer for at least this long, since its signer must also hash it.
const MIN_TRANSFER_TIME: Duration = Duration::from_millis(200);

/// Runs a coordinator until SIGTERM or SIGINT. SIGHUP reloads the manifest.
pub fn run(config: Config, hooks: impl Hooks<Coordinator>) -> anyhow::Result<()> {
    frostproof_node::defer_reloads();
    init_logging(&config.log);
    config.scheduling.validate()?;
    disable_core_dumps().context("cannot disable core dumps")?;
    raise_open_file_limit().context("cannot raise the limit on open files")?;
    let _lock = lock_data_directory(&config.data_dir)?;
    let worker_count = (config.worker_threads)
        .or_else(|| std::thread::available_parallelism().ok())
        .map_or(1, NonZeroUsize::get);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(worker_count.min(MAX_LINK_THREAD_COUNT))
        .max_blocking_threads(worker_count + 1)
        .enable_all()
        .build()
        .context("cannot start the runtime")?;
    let reload_signal = runtime.block_on(async { ReloadSignal::install() });
    // On a worker thread, the driver wakes link tasks and jobs without a system call.
    runtime.block_on(runtime.spawn(serve(config, hooks, reload_signal)))?
}

async fn serve(
    config: Config,
    hooks: impl Hooks<Coordinator>,
    reload_signal: ReloadSignal,
) -> anyhow::Result<()> {
    let mut shutdown = std::pin::pin!(wait_for_shutdown());
    let vm_generation = VmGeneration::open(config.vmclock_device.as_deref())?;
    let key = load_signing_key(&config.key_file)?;
    let public_key = get_public_key(&key);
    // While the manifest loads, the kernel accepts the signers, and queues their first TLS messages.
    let acceptor = TcpAcceptor::bind_with_copies(config.listen)?;
    let edition = load_initial_edition(&config, &public_key)?;
    let manifest = edition.manifest.clone();

    let identity = Identity::new(&key);
    let (manifest_sender, mut manifests) = watch::channel(manifest.clone());
    let (signer_sender, mut signer_events) = mpsc::channel(EVENT_QUEUE_LENGTH);
    let (gateway_sender, mut gateway_events) = mpsc::channel(EVENT_QUEUE_LENGTH);
    // The state machine bounds the number of unfinished jobs.
    let (result_sender, mut job_results) = mpsc::unbounded_channel();
    let listener = listen_for_signers(
        &config,
        &identity,
        acceptor,
        manifests.clone(),
        signer_sender,
    )?;
    let reloads = Reloads::new(reload_signal, &config.key_file, manifest_sender);
    let subscriber = Subscriber::start_for_coordinator(reloads.get_installer());
    tokio::spawn(reload_editions(config.clone(), reloads, edition.is_saved));
    let options = LinkOptions {
        max_frame_bytes: MAX_FRAME_BYTES,
        // A restarted gateway may become the leader at once.
        max_reconnect_backoff: Duration::from_millis(250),
        // Heartbeats on a link that fails in one direction would hide that from the
        // leader. There are few of these links, so frequent probes cost nothing.
        idle_timeout: Duration::from_secs(10),
        address_directory: Some(config.data_dir.join(ADDRESS_DIRECTORY_NAME)),
        ..LinkOptions::default()
    };
    let mut dialers = Dialers::new(identity, options, hooks.get_connector(), gateway_sender);
    let mut update_dialers = |manifest: &Manifest| {
        let gateways = manifest.get_document().gateways.iter();
        dialers.set_targets(gateways.map(|gateway| (gateway.key, &gateway.address)));
    };
    update_dialers(&manifest);

    let coordinator = Coordinator::new(
        config.scheduling,
        key,
        manifest,
        &mut vm_generation.create_rng(),
    );
    let metrics = coordinator.get_metrics().clone();
    let mut _metrics_server = None;
    if let Some(listen) = config.metrics_listen {
        let mut registry = Registry::default();
        metrics.register(&mut registry);
        let is_ready = move || metrics.has_leader.get() == 1 && metrics.is_warm.get() == 1;
        _metrics_server = Some(serve_metrics(listen, Arc::new(registry), is_ready).await?);
    }
    tracing::info!(listen = %listener.get_local_address(), "coordinator started");

    let mut driver = Driver {
        machine: HookedCoordinator::new(coordinator, hooks),
        started_at: Instant::now(),
        links: LinkTable::default(),
        large_send_times: BTreeMap::new(),
        transcript_send_times: BTreeMap::new(),
        subscriber,
        witness: Witness::open(&config.data_dir),
        result_sender,
        vm_generation,
    };
    let mut timer = std::pin::pin!(tokio::time::sleep_until(driver.started_at));
    loop {
        let stop_deadline = driver.machine.get_coordinator().get_stop_deadline();
        if stop_deadline.is_some_and(|deadline| deadline <= driver.get_time()) {
            return Ok(());
        }
        tokio::select! {
            Some(results) = job_results.recv() => {
                driver.machine.handle_job_results(driver.get_time(), results);
            }
            Some(event) = signer_events.recv() => driver.handle_event(Role::Signer, event),
            Some(event) = gateway_events.recv() => driver.handle_event(Role::Gateway, event),
            () = &mut timer => {}
            Ok(()) = manifests.changed() => {
                let manifest = manifests.borrow_and_update().clone();
                update_dialers(&manifest);
                listener.close_unauthorized_links();
                driver.machine.handle_manifest(driver.get_time(), manifest);
            }
            () = &mut shutdown, if stop_deadline.is_none() => {
                driver.machine.handle_shutdown(driver.get_time());
            }
        }
        // All that has arrived meanwhile shares one write per link. It also precedes the timeouts,
        // so that a reply that has already arrived does not count as late.
        for (role, events) in [
            (Role::Signer, &mut signer_events),
            (Role::Gateway, &mut gateway_events),
        ] {
            for event in (0..events.len()).map_while(|_| events.try_recv().ok()) {
                driver.handle_event(role, event);
            }
        }
        while let Ok(results) = job_results.try_recv() {
            driver
                .machine
                .handle_job_results(driver.get_time(), results);
        }
        driver.report_drained_links();
        driver.report_transcript_transfers();
        driver.machine.handle_timeout(driver.get_time());
        driver.run_jobs();
        driver.flush_outputs();
        if let Some(timeout) = driver.machine.get_next_timeout()
            && (timer.is_elapsed() || timer.deadline() != driver.started_at + timeout)
        {
            timer.as_mut().reset(driver.started_at + timeout);
        }
    }
}

fn listen_for_signers(
    config: &Config,
    identity: &Identity,
    acceptor: TcpAcceptor,
    manifests: watch::Receiver<Arc<Manifest>>,
    events: mpsc::Sender<LinkEvent>,
) -> std::io::Result<ListenerGuard> {
    let minimum_serial = MinimumSerial::read(&config.data_dir);
    if let Err(error) = minimum_serial.check_edition(&manifests.borrow()) {
        tracing::warn!(%error, "data_dir lacks the last edition; admitting no signer until it arrives");
    }
    // A coordinator without signers gets no request.
    let is_authorized = Arc::new(move |key: &[u8; 32]| {
        let manifest = manifests.borrow();
        minimum_serial.check_edition(&manifest).is_ok()
            && (manifest.get_signer(&PublicKey(*key))).is_some_and(|signer| !signer.retired)
    });
    let options = LinkOptions {
        max_frame_bytes: MAX_SIGNER_FRAME_BYTES,
        max_links_per_peer: 1,
        ..LinkOptions::default()
    };
    spawn_listener_with_acceptor(identity.clone(), acceptor, is_authorized, options, events)
}

struct Driver<H> {
    machine: HookedCoordinator<H>,
    started_at: Instant,
    links: LinkTable,
    /// For each signer whose send queue may hold a large package, when the last one was sent.
    large_send_times: BTreeMap<PublicKey, Duration>,
    /// For each gateway that may still be receiving transcripts, when the first of them was sent.
    transcript_send_times: BTreeMap<PublicKey, Duration>,
    subscriber: Arc<Subscriber>,
    witness: Witness,
    result_sender: mpsc::UnboundedSender<Vec<JobResult>>,
    vm_generation: VmGeneration,
}

impl<H: Hooks<Coordinator>> Driver<H> {
    fn get_time(&self) -> Duration {
        self.started_at.elapsed()
    }

    fn handle_event(&mut self, role: Role, event: LinkEvent) {
        let now = self.get_time();
        let event = match role {
            Role::Gateway => (self.subscriber.filter_event(event))
                .and_then(|event| self.witness.filter_event(event, |_| true)),
            _ => Some(event),
        };
        let Some(event) = event else { return };
        self.links.push_event(event);
        while let Some(event) = self.links.poll_event() {
            match event {
                PeerEvent::Connected(key) => self.machine.handle_input(now, Input::Connected(key)),
                PeerEvent::Disconnected(key) => {
                    self.machine.handle_input(now, Input::Disconnected(key));
                    self.flush_outputs();
                }
                PeerEvent::Frame(key, frame) => self.handle_frame(now, role, key, &frame),
            }
        }
    }

    fn handle_frame(&mut self, now: Duration, role: Role, key: PublicKey, frame: &[u8]) {
        let input = if role == Role::Signer {
            decode_message(frame).map(|message| Input::Signer(key, message))
        } else {
            decode_message(frame).map(|message| Input::Gateway(key, message))
        };
        match input {
            Ok(input) => self.machine.handle_input(now, input),
            Err(error) => {
                tracing::warn!(peer_key = %key, %error, "closing a link");
                let metrics = self.machine.get_coordinator().get_metrics();
                metrics.malformed_messages.inc();
                self.links.close_link(&key);
            }
        }
    }

    /// Sends the packages of one request in one message. Hints trade bytes for the signer's CPU time,
    /// so a link that has not written its earlier frames gets few (journal/decisions/hints.md).
    fn send_to_signer(&self, messages: &[(PublicKey, Rc<EncodedMessage<CoordinatorToSigner>>)]) {
        let is_drained = (self.links.get_link(&messages[0].0)).is_none_or(Link::is_drained);
        for chunk in messages.chunk_by(|first, second| {
            let batches = get_rounds(first.1.get_message()).zip(get_rounds(second.1.get_message()));
            batches.is_some_and(|(first, second)| first.has_same_request(second))
        }) {
            let (key, message) = &chunk[0];
            let batch = match get_rounds(message.get_message()) {
                Some(first) if chunk.len() > 1 => {
                    let batches = chunk
                        .iter()
                        .filter_map(|item| get_rounds(item.1.get_message()));
                    let rounds = batches.cloned().flat_map(RoundBatch::into_rounds);
                    let merged = RoundBatch::new(first.class, rounds);
                    if is_drained {
                        merged
                    } else {
                        merged.strip_hints()
                    }
                }
                Some(batch) if !is_drained => batch.strip_hints(),
                _ => {
                    self.links.send_message(key, message);
                    continue;
                }
            };
            let message = EncodedMessage::new(CoordinatorToSigner::SignRounds(batch));
            self.links.send_message(key, &message);
        }
    }

    fn report_drained_links(&mut self) {
        let now = self.get_time();
        let drained = self.large_send_times.extract_if(.., |key, sent_at| {
            now >= *sent_at + MIN_TRANSFER_TIME
                && self.links.get_link(key).is_none_or(Link::is_drained)
        });
        for (key, _) in drained {
            self.machine.handle_input(now, Input::Drained(key));
        }
    }

    /// Omits short transfers, so that a series of them cannot postpone the copy of a dropped transcript.
    fn report_transcript_transfers(&mut self) {
        let now = self.get_time();
        self.transcript_send_times.retain(|key, _| {
            (self.links.get_link(key)).is_some_and(Link::has_outgoing_bulk_transfer)
        });
        for (key, sent_at) in &self.transcript_send_times {
            if now >= *sent_at + MIN_TRANSFER_TIME {
                self.machine.handle_input(now, Input::Transferring(*key));
            }
        }
    }

    fn flush_outputs(&mut self) {
        let (mut signer_messages, mut results) = (Vec::new(), None::<(PublicKey, Vec<_>)>);
        while let Some(output) = self.machine.poll_output() {
            match output {
                Output::Signers(keys, message) => {
                    if let Some(request) =
                        get_rounds(&message).and_then(RoundBatch::get_first_round)
                        && SizeClass::from_size_bytes(request.statement.get_size_bytes())
                            == SizeClass::Large
                    {
                        let now = self.get_time();
                        self.large_send_times
                            .extend(keys.iter().map(|key| (*key, now)));
                    }
                    let message = Rc::new(EncodedMessage::new(message));
                    signer_messages.extend(keys.into_iter().map(|key| (key, message.clone())));
                }
                Output::Gateway(
                    key,
                    CoordinatorToGateway::Signed {
                        request_id,
                        signature,
                        attempt_count,
                        attempts,
                    },
                ) => {
                    self.send_results(results.take_if(|(other_key, batch)| {
                        *other_key != key || batch.len() == MAX_RESULT_COUNT
                    }));
                    results
                        .get_or_insert((key, Vec::new()))
                        .1
                        .push(SignedRequest {
                            request_id,
                            signature,
                            attempt_count,
                            attempts,
                        });
                }
                Output::Gateway(key, message) => {
                    self.send_results(results.take());
                    if let CoordinatorToGateway::Transcript(_) = message {
                        let now = self.get_time();
                        self.transcript_send_times.entry(key).or_insert(now);
                    }
                    self.links.send_message(&key, &EncodedMessage::new(message))
                }
                Output::CloseLink(key) => self.links.close_link(&key),
                Output::Event(_) => {}
            }
        }
        self.send_results(results);
        if !signer_messages.is_empty() {
            // A restored copy would sign other packages under the original's round ids.
            self.vm_generation.restart_if_changed();
        }
        // A link's task starts with its first frame, so the others must follow at once to share the write.
        signer_messages.sort_by_key(|(key, _)| *key);
        for messages in signer_messages.chunk_by(|first, second| first.0 == second.0) {
            self.send_to_signer(messages);
        }
    }

    fn send_results(&self, results: Option<(PublicKey, Vec<SignedRequest>)>) {
        if let Some((key, results)) = results {
            let message = EncodedMessage::new(CoordinatorToGateway::SignedBatch(results));
            self.links.send_message(&key, &message);
        }
    }

    /// Computes on this thread until it is busy, and gives the rest to the workers in chunks.
    fn run_jobs(&mut self) {
        let mut inline_cost = 0;
        while let Some(jobs) = self.machine.poll_jobs(JOB_CHUNK_COST) {
            let cost: Cost = jobs.iter().map(Job::estimate_cost).sum();
            if inline_cost + cost <= MAX_INLINE_COST {
                inline_cost += cost;
                let results = Job::run_batch(jobs);
                self.machine.handle_job_results(self.get_time(), results);
            } else {
                let result_sender = self.result_sender.clone();
                // A send fails only during shutdown.
                tokio::task::spawn_blocking(move || {
                    result_sender.send(Job::run_batch(jobs)).is_ok()
                });
            }
        }
    }
}

fn get_rounds(message: &CoordinatorToSigner) -> Option<&RoundBatch> {
    match message {
        CoordinatorToSigner::SignRounds(batch) => Some(batch),
        _ => None,
    }
}
