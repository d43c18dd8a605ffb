//! Connects the state machine to links, clocks, signals, the disk and the policy hook.
//!
//! One thread does all of it but the disk and the jobs, whose threads start on demand and end when idle.

mod archiver;
mod bundle_directory;
mod clock;
mod event_loop;
mod file_watch;
mod head_reporter;
mod header_file;
mod heap;
mod history_responder;
mod job_proofs;
mod keyring_loader;
mod policy_hook;
mod priority;
mod reply_buffer;
mod spill_file;
mod standby;
mod storage;
mod worker_pools;

use std::{
    pin::pin,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::Context;
use frostproof_distribution::{Reloads, Subscriber};
use frostproof_node::{
    Dialers, ReloadSignal, VmGeneration, Witness, disable_core_dumps, init_logging,
    lock_data_directory, serve_metrics, wait_for_shutdown,
};
use frostproof_protocol::{Manifest, get_public_key, wire::MAX_FRAME_BYTES};
use frostproof_provision::{EnrollmentFile, MinimumSerial, approvals::Decisions};
use frostproof_transport::{ADDRESS_DIRECTORY_NAME, Identity, LinkOptions};
use tokio::sync::{Notify, mpsc, watch};

use self::{
    bundle_directory::BundleDirectory,
    event_loop::{Environment, EventLoop},
    file_watch::FileWatch,
    head_reporter::HeadReporter,
    history_responder::HistoryResponder,
    keyring_loader::{KeyringLoader, ReloadCause},
    policy_hook::HookRunner,
    spill_file::SpillFile,
    standby::{BlockingCall, run_with_standby},
    storage::Storage,
    worker_pools::WorkerPools,
};
use crate::{
    Config, Hooks, Metrics, Signer, SignerOptions,
    audit::{AUDIT_DIRECTORY, find_indexed_statements},
    metrics::ConditionGauge,
};

const RELOAD_RETRY_DELAY: Duration = Duration::from_secs(5);

/// Runs a signer until SIGTERM or SIGINT. SIGHUP reloads the manifest, shares, approvals and policy.
pub fn run(config: Config, hooks: impl Hooks<Signer>) -> anyhow::Result<()> {
    heap::disable_fast_bins();
    frostproof_node::defer_reloads();
    init_logging(&config.log);
    config.validate()?;
    disable_core_dumps().context("cannot disable core dumps")?;
    let _lock = lock_data_directory(&config.data_dir)?;
    run_with_standby(|calls| serve(config, Box::new(hooks), calls))?
}

async fn serve(
    config: Config,
    hooks: Box<dyn Hooks<Signer>>,
    calls: mpsc::Sender<BlockingCall>,
) -> anyhow::Result<()> {
    let mut shutdown = pin!(wait_for_shutdown());
    let reload_signal = ReloadSignal::install();
    let vm_generation = VmGeneration::open(config.vmclock_device.as_deref())?;
    let decisions_path = Decisions::get_path(&config.key_file, &config.get_approvals_path());
    let approvals_changed = Arc::new(Notify::new());
    let approvals_watch = FileWatch::new(
        [config.get_approvals_path(), decisions_path.clone()],
        approvals_changed.clone(),
    );
    let metrics = Metrics::default();
    let (loader, mut keyring) =
        KeyringLoader::load_at_start(config.clone(), metrics.reload_errors.clone())?;
    keyring.report_unapproved_groups(&decisions_path);
    let manifest = keyring.manifest.clone();
    let minimum_serial = MinimumSerial::read(&config.data_dir);
    if let Err(error) = minimum_serial.check_edition(&manifest) {
        tracing::warn!(%error, "data_dir lacks the last edition; dialing no coordinator until it arrives");
    }
    let operator_key = get_public_key(&keyring.operator_key);
    let storage = Storage::start(
        config.data_dir.clone(),
        operator_key,
        metrics.audit_log_errors.clone(),
        calls,
    )?;
    let _metrics_server = match config.metrics_listen {
        Some(listen) => {
            let (ready, storage) = (metrics.ready.clone(), storage.clone());
            let is_log_available = move || storage.is_available(Instant::now());
            let log_gauge = ConditionGauge(Arc::new(is_log_available.clone()));
            let is_ready = move || ready.get() == 1 && is_log_available();
            let ready_gauge = ConditionGauge(Arc::new(is_ready.clone()));
            let registry = metrics.build_registry(ready_gauge, log_gauge);
            Some(serve_metrics(listen, Arc::new(registry), is_ready).await?)
        }
        None => None,
    };
    let thread_count = match config.worker_threads {
        Some(count) => count.get().into(),
        None => thread::available_parallelism()?.get(),
    };
    let identity = Identity::new(&keyring.operator_key);
    let heads = HeadReporter::start(
        config.data_dir.join(AUDIT_DIRECTORY),
        manifest.get_document().deployment_id.clone(),
        keyring.operator_key.clone(),
    );
    let history = HistoryResponder::new(
        config.data_dir.join(AUDIT_DIRECTORY),
        keyring.operator_key.clone(),
        heads.clone(),
    );
    let connector = hooks.get_connector();
    tracing::info!(%operator_key, group_count = keyring.memberships.len(), "signer started");
    let (bundle_sender, mut loaded_bundles) = mpsc::channel(1);
    let (bundles, stored_evidence_ids, verified_exclusions) =
        BundleDirectory::open(&config.data_dir, storage.clone(), bundle_sender);
    // The storage thread fails on the same error, so the signer declines all rounds while it lasts.
    let mut stored_headers = header_file::read_headers(&config.data_dir).unwrap_or_else(|error| {
        tracing::error!(data_dir = %config.data_dir.display(), %error, "cannot read the stored round headers");
        Vec::new()
    });
    stored_headers.append(&mut storage.take_recovered_headers());
    let audit_directory = config.data_dir.join(AUDIT_DIRECTORY);
    let options = SignerOptions {
        statement_lookup: Some(Arc::new(move |hashes| {
            find_indexed_statements(&audit_directory, hashes)
        })),
        stored_evidence_ids,
        verified_exclusions,
        stored_headers,
        spill_store: Some(Arc::new(SpillFile::new(config.data_dir.clone()))),
        limits: (config.limits)
            .derive_pool_size(keyring.manifest.get_document().coordinators.len()),
        policy: config.policy.clone(),
        metrics: metrics.clone(),
        worker_count: if thread_count > 1 { thread_count } else { 0 },
    };
    let mut reloads = Reloads::new(
        reload_signal,
        &config.key_file,
        watch::Sender::new(manifest.clone()),
    );
    let signer = Signer::new(
        keyring,
        options,
        Box::new(vm_generation.create_rng()),
        hooks,
    );
    let environment = Environment {
        manifest: manifest.clone(),
        metrics: metrics.clone(),
        subscriber: Subscriber::start_for_signer(
            reloads.get_installer(),
            operator_key,
            EnrollmentFile::get_uploaded_path(&config.key_file, &config.get_approvals_path()),
        ),
        witness: Witness::open_for_signer(&config.data_dir, {
            let storage = storage.clone();
            move || storage.is_congested()
        }),
        history,
        bundles,
        storage: storage.clone(),
        heads: heads.clone(),
        vm_generation,
        approvals_watch,
        job_directory: config.data_dir.join("jobs"),
        worker_pools: WorkerPools::new(thread_count),
        hook_runner: config.policy.hook.clone().map(HookRunner::new),
    };
    let event_loop = EventLoop::new(signer, environment);
    let mut event_task = tokio::spawn(event_loop.clone().run());
    let options = LinkOptions {
        max_frame_bytes: MAX_FRAME_BYTES,
        // All signers lose a node at once. Their dials are spread over half of this.
        min_reconnect_backoff: Duration::from_millis(500),
        address_directory: Some(config.data_dir.join(ADDRESS_DIRECTORY_NAME)),
        ..LinkOptions::default()
    };
    let events = event_loop.create_event_sink();
    let create_dialers = || {
        Dialers::new(
            identity.clone(),
            options.clone(),
            connector.clone(),
            events.clone(),
        )
    };
    let mut dialers = [
        create_dialers(),
        create_dialers().with_interchangeable_targets(),
    ];
    update_dialers(&mut dialers, &manifest, minimum_serial);

    let apply_reloads = async {
        let mut loader = loader;
        loop {
            let (cause, reload) = tokio::select! {
                reload = reloads.wait_for_reload() => (ReloadCause::Request, reload),
                () = approvals_changed.notified() => (ReloadCause::ApprovalsChange, reloads.start_reload()),
                () = tokio::time::sleep(RELOAD_RETRY_DELAY), if loader.needs_retry() => {
                    (ReloadCause::Retry, reloads.start_reload())
                }
            };
            let decisions_path = decisions_path.clone();
            let load = move || {
                let mut update = loader.load_update(cause, &reload.update);
                if let Ok(keyring) = &mut update {
                    keyring.report_unapproved_groups(&decisions_path);
                }
                (update, reload, loader)
            };
            let (update, reload);
            (update, reload, loader) = match tokio::task::spawn_blocking(load).await {
                Ok(result) => result,
                Err(error) => break error,
            };
            metrics.reload_errors.inc_by(update.is_err().into());
            reloads.set_memory_only(loader.is_memory_only);
            let is_signal =
                matches!(cause, ReloadCause::Request) && reload.update.delivered.is_none();
            reload.finish(update.map(|keyring| {
                let manifest = keyring.manifest.clone();
                event_loop.apply_reload(keyring, is_signal.then(|| loader.get_policy()));
                update_dialers(&mut dialers, &manifest, minimum_serial);
                manifest
            }));
            tokio::spawn(heap::trim_heap());
        }
    };
    let mut apply_reloads = pin!(apply_reloads);
    loop {
        tokio::select! {
            () = &mut shutdown => break,
            error = &mut apply_reloads => return Err(error.into()),
            result = &mut event_task => return Ok(result?),
            Some(evidence) = loaded_bundles.recv() => {
                event_loop.update_signer(|signer, now| signer.handle_loaded_bundle(now, evidence));
            }
        }
    }
    event_loop.update_signer(Signer::handle_shutdown);
    event_loop.cancel_hook_queries().await;
    tokio::task::yield_now().await;
    storage.stop();
    heads.report_last_head().await;
    Ok(())
}

/// P8: an edition below `minimum_serial` may list a revoked requester, so it gets no coordinator.
fn update_dialers(
    [gateway_dialers, coordinator_dialers]: &mut [Dialers; 2],
    manifest: &Manifest,
    minimum_serial: MinimumSerial,
) {
    let is_current = minimum_serial.check_edition(manifest).is_ok();
    let document = manifest.get_document();
    let gateways = document
        .gateways
        .iter()
        .map(|node| (node.key, &node.address));
    let coordinators = (document.coordinators.iter())
        .filter(|node| is_current && !node.retired)
        .map(|node| (node.key, &node.address));
    gateway_dialers.set_targets(gateways);
    coordinator_dialers.set_targets(coordinators);
}
