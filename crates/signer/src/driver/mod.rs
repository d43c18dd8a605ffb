//! Connects the state machine to links, clocks, signals, the disk and the policy hook.
//!
//! One thread does all of it but the disk.

mod bundle_directory;
mod clock;
mod file_watch;
mod heap;
mod policy_hook;
mod storage;

use std::{pin::pin, sync::Arc, time::Instant};

use anyhow::Context;
use frostproof_distribution::{Reload, Reloads, Subscriber};
use frostproof_node::{
    Dialers, EncodedMessage, LinkTable, PeerEvent, ReloadSignal, VmGeneration, disable_core_dumps,
    init_logging, lock_data_directory, serve_metrics, wait_for_shutdown,
};
use frostproof_protocol::{
    Manifest, PublicKey, get_public_key,
    wire::{MAX_FRAME_BYTES, decode_message},
};
use frostproof_provision::{
    ManifestUpdate, approvals::Approvals, load_key_shares, load_node_manifest, load_signing_key,
};
use frostproof_transport::{Identity, LinkEvent, LinkOptions};
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
};

use self::{
    bundle_directory::BundleDirectory, clock::Clock, file_watch::FileWatch,
    policy_hook::HookRunner, storage::Storage,
};
use crate::{
    Config, Hooks, Incoming, Keyring, Metrics, Outgoing, Output, Policy, PolicyVerdict, Signer,
    SignerOptions, Time, VerificationResult,
};

/// Also the most events that are handled between two slices of work.
const EVENT_CHANNEL_CAPACITY: usize = 256;

/// Runs a signer until SIGTERM or SIGINT. SIGHUP reloads the manifest, shares, approvals and policy.
pub fn run(config: Config, hooks: impl Hooks<Signer>) -> anyhow::Result<()> {
    init_logging(&config.log);
    config.validate()?;
    disable_core_dumps().context("cannot disable core dumps")?;
    let _lock = lock_data_directory(&config.data_dir)?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    // A spawned task is woken through the run queue; the `block_on` future needs a system call.
    let result = runtime.block_on(runtime.spawn(serve(config, Box::new(hooks))));
    runtime.shutdown_background();
    result?
}

async fn serve(config: Config, hooks: Box<dyn Hooks<Signer>>) -> anyhow::Result<()> {
    let shutdown = wait_for_shutdown();
    let reload_signal = ReloadSignal::install();
    let vm_generation = VmGeneration::open(config.vmclock_device.as_deref())?;
    let approvals_watch = FileWatch::new(config.get_approvals_path());
    let keyring = load_keyring(&config, &config.policy, None)?;
    let manifest = keyring.manifest.clone();
    let operator_key = get_public_key(&keyring.operator_key);
    let metrics = Metrics::default();
    let storage = Storage::start(
        config.data_dir.clone(),
        operator_key,
        metrics.audit_log_errors.clone(),
    )?;
    let _metrics_server = match config.metrics_listen {
        Some(listen) => {
            let (ready, storage) = (metrics.ready.clone(), storage.clone());
            let is_ready = move || ready.get() == 1 && storage.is_available(Instant::now());
            Some(serve_metrics(listen, Arc::new(metrics.build_registry()), is_ready).await?)
        }
        None => None,
    };
    let thread_pool = (config.worker_threads.filter(|count| count.get() > 1))
        .map(|count| (rayon::ThreadPoolBuilder::new().num_threads(count.get().into())).build())
        .transpose()
        .context("cannot start worker_threads")?;
    let (event_sender, events) = mpsc::channel(EVENT_CHANNEL_CAPACITY);
    let dialers = Dialers::new(
        Identity::new(&keyring.operator_key),
        LinkOptions {
            max_frame_bytes: MAX_FRAME_BYTES,
            ..LinkOptions::default()
        },
        hooks.get_connector(),
        event_sender,
    );
    tracing::info!(%operator_key, group_count = keyring.memberships.len(), "signer started");
    let (bundles, stored_evidence_ids) = BundleDirectory::open(&config.data_dir);
    let options = SignerOptions {
        stored_evidence_ids,
        limits: config.limits,
        policy: config.policy.clone(),
        metrics: metrics.clone(),
        thread_pool,
    };
    let reloads = Reloads::new(
        reload_signal,
        &config.key_file,
        watch::Sender::new(manifest.clone()),
    );
    let driver = Driver {
        subscriber: Subscriber::start_for_signer(reloads.get_installer(), operator_key),
        approvals_watch,
        updates: JoinSet::new(),
        signer: Signer::new(
            keyring,
            options,
            Box::new(vm_generation.create_rng()),
            hooks,
        ),
        clock: Clock::start(),
        hook_runner: config.policy.hook.clone().map(HookRunner::new),
        hook_queries: JoinSet::new(),
        bundles,
        config,
        manifest,
        metrics,
        dialers,
        links: LinkTable::default(),
        verifications: JoinSet::new(),
        storage,
        vm_generation,
    };
    driver.run_loop(events, reloads, shutdown).await
}

fn load_keyring(
    config: &Config,
    policy: &Policy,
    update: Option<&ManifestUpdate>,
) -> anyhow::Result<Keyring> {
    load_node_manifest(&config.manifest, &config.data_dir, update, |manifest| {
        let approvals = Approvals::load(&config.get_approvals_path())?;
        policy.check_names(&manifest, &approvals)?;
        let operator_key = load_signing_key(&config.key_file)?;
        let shares = load_key_shares(&config.shares_file)?;
        Keyring::new(manifest, operator_key, &shares, &approvals).with_context(|| {
            let (manifest, shares_file) = (config.manifest.display(), config.shares_file.display());
            format!("key_file or shares_file {shares_file} does not match manifest {manifest}")
        })
    })
}

fn load_update(
    config: &Config,
    update: &ManifestUpdate,
    signer_key: &PublicKey,
) -> anyhow::Result<(Keyring, Policy)> {
    let policy = match &config.source_path {
        Some(path) => Config::load(path)?.policy,
        None => config.policy.clone(),
    };
    let keyring = load_keyring(config, &policy, Some(update))?;
    anyhow::ensure!(
        get_public_key(&keyring.operator_key) == *signer_key,
        "key_file holds another operator key, which needs a restart"
    );
    Ok((keyring, policy))
}

struct Driver {
    signer: Signer,
    clock: Clock,
    config: Config,
    manifest: Arc<Manifest>,
    metrics: Metrics,
    dialers: Dialers,
    links: LinkTable,
    subscriber: Arc<Subscriber>,
    approvals_watch: FileWatch,
    /// At most one reload runs at a time.
    updates: JoinSet<(Reload, anyhow::Result<(Keyring, Policy)>)>,
    verifications: JoinSet<VerificationResult>,
    bundles: BundleDirectory,
    storage: Storage,
    vm_generation: VmGeneration,
    hook_runner: Option<Arc<HookRunner>>,
    hook_queries: JoinSet<(u64, PolicyVerdict)>,
}

impl Driver {
    async fn run_loop(
        mut self,
        mut events: mpsc::Receiver<LinkEvent>,
        mut reloads: Reloads,
        shutdown: impl Future<Output = ()>,
    ) -> anyhow::Result<()> {
        self.update_dialers();
        let mut shutdown = pin!(shutdown);
        let mut timer = pin!(tokio::time::sleep_until(Instant::now().into()));
        loop {
            let now = self.poll_environment();
            self.signer.handle_timeout(now);
            self.perform_outputs();

            let deadline = self.signer.get_next_timeout();
            let has_work = deadline.is_some_and(|deadline| deadline <= now.monotonic);
            if has_work {
                // The links write this slice's replies before the next slice starts.
                tokio::task::yield_now().await;
            } else if let Some(deadline) = deadline.map(|at| self.clock.get_instant(at).into())
                && deadline != timer.deadline()
            {
                timer.as_mut().reset(deadline);
            }
            // An approval changes nothing unless a term waits for it.
            let awaits_approval = self.metrics.unapproved_groups.get() > 0;
            tokio::select! {
                           biased;
                           () = &mut shutdown => break,
                           reload = reloads.wait_for_reload(), if self.updates.is_empty() => {
                               self.start_update(reload);
                           }
                           () = self.approvals_watch.wait_for_change(),
                               if awaits_approval && self.updates.is_empty() =>
                           {
                               self.start_update(reloads.start_reload());
                           }
                           Some(result) = self.updates.join_next() => {
                               let (reload, update) = result?;
                               reload.finish(self.apply_update(update));
            tokio::spawn(heap::trim_heap());
                           }
                           Some(result) = self.hook_queries.join_next() => {
                               let (query_id, verdict) = result?;
                               let now = self.poll_environment();
                               self.signer.handle_policy_verdict(now, query_id, verdict);
                           }
                           batch_number = self.storage.wait_for_sync() => {
                               self.signer.handle_audit_log_synced(self.clock.get_time(), batch_number);
                           }
                           Some(evidence) = self.bundles.loaded_bundles.recv() => {
                               self.signer.handle_loaded_bundle(self.clock.get_time(), evidence);
                           }
                           Some(result) = self.verifications.join_next() => {
                               let now = self.poll_environment();
                               self.signer.handle_verification(now, result?);
                           }
                           Some(event) = events.recv() => self.handle_event(event),
                           () = async {}, if has_work => {}
                           () = &mut timer, if deadline.is_some() && !has_work => {}
                       }
            for _ in 0..EVENT_CHANNEL_CAPACITY {
                let Ok(event) = events.try_recv() else { break };
                self.handle_event(event);
            }
        }
        self.signer.handle_shutdown(self.clock.get_time());
        self.perform_outputs();
        tokio::task::yield_now().await;
        self.storage.stop();
        Ok(())
    }

    /// Returns the time, and updates the state of the audit log. Call it before a share can be made.
    fn poll_environment(&mut self) -> Time {
        self.vm_generation.restart_if_changed();
        let now = self.clock.get_time();
        let is_available = self
            .storage
            .is_available(self.clock.get_instant(now.monotonic));
        self.signer.set_audit_log_available(is_available);
        now
    }

    fn handle_event(&mut self, event: LinkEvent) {
        let now = self.clock.get_time();
        let Some(event) = self.subscriber.filter_event(event) else {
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
        let message = match self.manifest.get_coordinator(&peer) {
            Some(_) => decode_message(frame).map(Incoming::Coordinator),
            None => decode_message(frame).map(Incoming::Gateway),
        };
        match message {
            Ok(message) => self.signer.handle_message(now, peer, message),
            Err(error) => {
                tracing::warn!(%peer, %error, "closing a link after a malformed frame");
                self.metrics.malformed_messages.inc();
                self.links.close_link(&peer);
            }
        }
    }

    fn update_dialers(&mut self) {
        let document = self.manifest.get_document();
        let gateways = document
            .gateways
            .iter()
            .map(|node| (node.key, &node.address));
        let coordinators = (document.coordinators.iter())
            .filter(|node| !node.retired)
            .map(|node| (node.key, &node.address));
        self.dialers.set_targets(gateways.chain(coordinators));
    }

    fn perform_outputs(&mut self) {
        while let Some(output) = self.signer.poll_output() {
            match output {
                Output::Send { peer, message } => {
                    // P5: a restored copy holds nonces that the original may have used.
                    self.vm_generation.restart_if_changed();
                    match message {
                        Outgoing::Coordinator(message) => self
                            .links
                            .send_message(&peer, &EncodedMessage::new(message)),
                        Outgoing::Gateway(message) => self
                            .links
                            .send_message(&peer, &EncodedMessage::new(message)),
                    }
                }
                Output::AppendAuditLog {
                    batch_number,
                    records,
                } => self.storage.append_records(batch_number, records),
                Output::SaveEvidence { file_name, json } => {
                    self.storage.save_evidence(file_name, json);
                }
                Output::Bundle(operation) => self.bundles.queue_operation(operation),
                Output::Verify(job) => {
                    self.verifications.spawn_blocking(|| job.run());
                }
                Output::QueryPolicyHook { query_id, query } => {
                    let runner = self.hook_runner.clone().expect("the policy has a hook");
                    (self.hook_queries)
                        .spawn(async move { (query_id, runner.get_verdict(&query).await) });
                }
            }
        }
    }

    fn start_update(&mut self, reload: Reload) {
        let (config, signer_key) = (self.config.clone(), self.signer.get_operator_key());
        self.updates.spawn_blocking(move || {
            let update = load_update(&config, &reload.update, &signer_key);
            (reload, update)
        });
    }

    fn apply_update(
        &mut self,
        update: anyhow::Result<(Keyring, Policy)>,
    ) -> anyhow::Result<Arc<Manifest>> {
        let (keyring, policy) = update.inspect_err(|_| _ = self.metrics.reload_errors.inc())?;
        let now = self.clock.get_time();
        self.manifest = keyring.manifest.clone();
        self.hook_runner = policy.hook.clone().map(HookRunner::new);
        // The state machine queries the new hook for the rounds that were waiting.
        self.hook_queries = JoinSet::new();
        self.signer.handle_reload(now, keyring, policy);
        self.update_dialers();
        Ok(self.manifest.clone())
    }
}
