//! The gateway process: starts the store, the replica, the links and the HTTP API.

mod announced_term;
mod archive_stores;
mod audit_heads;
mod awaited_repairs;
mod backup;
mod backup_directory;
mod clock_queries;
mod divergence;
mod documents;
mod edition_files;
mod edition_loader;
mod edition_log;
mod expiring_requests;
mod gateway_links;
mod installed_editions;
mod leadership;
mod link_events;
mod marker_file;
mod operator;
mod peer_links;
mod peers;
mod repair;
mod restore;
mod restore_edition;
mod retention;
mod scrub;
mod segments;
mod setup;
mod spare_members;
mod staging;
mod state_metrics;
mod term;
mod view_publisher;
mod witness_links;

use std::{num::NonZeroUsize, pin::pin, sync::Arc};

use anyhow::Context;
use frostproof_api::{ApiContext, ApiMetrics, HttpConfig};
use frostproof_distribution::{Publisher, Reloads, Subscriber};
use frostproof_node::{
    ReloadSignal, disable_core_dumps, init_logging, lock_data_directory_with,
    raise_open_file_limit, restart_process, serve_metrics, wait_for_shutdown,
};
use frostproof_protocol::{Manifest, PublicKey, get_public_key, wire::MAX_FRAME_BYTES};
use frostproof_provision::load_signing_key;
use frostproof_replication::Replica;
use frostproof_store::{Scrubber, SegmentMaintenance, Store};
use frostproof_transport::{
    Authorizer, Identity, LinkOptions, TcpAcceptor, spawn_listener_with_acceptor,
};
use prometheus_client::registry::Registry;
use tokio::{
    runtime::{Builder, Handle},
    sync::watch,
};

pub use self::backup::{BackupOptions, BackupReport, write_backup, write_backup_with};
pub use self::operator::{declare_lost, recover_admin_token, skip_witnesses};
pub use self::repair::{RepairReport, repair_segments};
pub use self::restore::{restore_backup, restore_source};
#[cfg(feature = "bulk-load")]
pub use self::setup::import_commands;
pub use self::setup::{initialize, initialize_with_token};
use self::{
    awaited_repairs::{Unrepairable, take_outdated_state_key, write_outdated_state_key},
    documents::DocumentSender,
    edition_files::EditionFiles,
    edition_loader::{EditionLoader, FILE_CHECK_INTERVAL, LoaderEvent},
    edition_log::EditionLog,
    leadership::{DriverInputs, LeaderDriver, create_ticker},
    link_events::create_link_channels,
    setup::{STATE_DIRECTORY_NAME, build_running_config},
    witness_links::WitnessLinks,
};
use crate::{Config, Gateway, Hooks, Metrics, dispatch::MAX_CREDIT_BYTES};

const MAX_DEFAULT_WORKER_THREADS: NonZeroUsize = NonZeroUsize::new(8).unwrap();
/// One more than blame uses.
const MIN_VERIFICATION_THREADS: usize = 4;

/// Runs a gateway until SIGTERM or SIGINT. SIGHUP reloads the manifest and the HTTPS certificate.
pub fn run(config: Config, hooks: impl Hooks<Gateway>) -> anyhow::Result<()> {
    frostproof_node::defer_reloads();
    init_logging(&config.log);
    disable_core_dumps().context("cannot disable core dumps")?;
    raise_open_file_limit().context("cannot raise the open file limit")?;
    let segment_directory =
        Store::get_segment_directory(&config.data_dir.join(STATE_DIRECTORY_NAME));
    let _lock = lock_data_directory_with(&config.data_dir, Some(&segment_directory))?;
    restore::finish_interrupted_restore(&config.data_dir)?;
    staging::remove_abandoned_directories(&config.data_dir)?;
    let default_worker_threads =
        std::thread::available_parallelism()?.min(MAX_DEFAULT_WORKER_THREADS);
    let thread_count = config
        .worker_threads
        .unwrap_or(default_worker_threads)
        .get();
    let runtime = Builder::new_multi_thread()
        .worker_threads(thread_count)
        .enable_all()
        .build()?;
    // The state machine, the coordinators' links and the proposals never queue behind the tasks of
    // thousands of signers or HTTP calls. The blocking threads verify signatures and shares.
    let driver_runtime = Builder::new_multi_thread()
        .thread_name("leader")
        .worker_threads(1)
        .max_blocking_threads(thread_count.max(MIN_VERIFICATION_THREADS))
        .enable_all()
        .build()?;
    runtime.block_on(serve(config, hooks, driver_runtime.handle()))
}

async fn serve(
    config: Config,
    hooks: impl Hooks<Gateway>,
    driver_runtime: &Handle,
) -> anyhow::Result<()> {
    let mut shutdown = pin!(wait_for_shutdown());
    let reload_signal = ReloadSignal::install();
    let node_key = load_signing_key(&config.key_file)?;
    let own_key = get_public_key(&node_key);
    // While the state loads, the kernel accepts the peers, which would otherwise all keep dialing.
    let acceptor = TcpAcceptor::bind_with_copies(config.listen)
        .with_context(|| format!("cannot bind listen {}", config.listen))?;
    let describe_failure = || {
        format!(
            "cannot use the data in {}. If its disk is full, enlarge it and delete nothing in this directory. \
             If it is damaged and the other gateways hold the data, move it aside, and they refill it",
            config.data_dir.display()
        )
    };
    let archive_stores = archive_stores::ArchiveStores::new(&config);
    let archive = archive_stores.open_archive()?;
    let state_directory = config.data_dir.join(STATE_DIRECTORY_NAME);
    let store =
        Store::open_with_archive(&state_directory, archive).with_context(describe_failure)?;
    store.manage_disk_space(setup::get_reserved_disk_bytes(&config));
    let reader = store.get_reader();
    let (scrubber, maintenance) = (Scrubber::new(&store), SegmentMaintenance::new(&store));
    archive_stores.check_segments_are_reachable(&maintenance)?;
    let repair_guard = scrubber.enable_repairs();
    let mut damage = pin!(store.wait_for_damage());
    let files = EditionFiles::new(&config);
    let build_config =
        |manifest: &Manifest| build_running_config(&config, manifest, node_key.clone());
    let editions = files.load_initial_editions(|manifest| build_config(manifest).map(drop))?;
    // The boot gate asks the gateways of the latest edition, whether or not it is committed.
    let latest = editions.candidate.as_ref().unwrap_or(&editions.running);
    let (mut replica_config, initial_serial) =
        (build_config(latest)?, latest.get_document().serial);
    replica_config.marker_file = marker_file::locate_marker_file(&config.data_dir, &own_key)
        .inspect_err(|error| tracing::warn!(%error, "no restart marker; a restart will wait for dead gateways"))
        .ok();
    replica_config.outdated_state_key =
        take_outdated_state_key(&state_directory).with_context(describe_failure)?;
    let has_restarted = replica_config.outdated_state_key.is_some();
    if latest.find_former_gateway(&own_key).is_some() {
        tracing::warn!(
            key_file = %config.key_file.display(),
            "the manifest lists this gateway's key as replaced; it takes part only until it has left the voters"
        );
    }
    let manifest = watch::Sender::new(editions.running);
    let witnesses = Arc::new(WitnessLinks::new(
        &node_key,
        &config.key_file,
        manifest.subscribe(),
    ));
    replica_config.witnesses = Some(witnesses.clone());
    let replica =
        match Replica::start_with_connector(replica_config, store, hooks.get_connector()).await {
            // The advice to empty the directory must not accompany an error that is not the data's.
            Err(error @ frostproof_replication::Error::Listen(_)) => {
                return Err(error).context("replication_listen");
            }
            result => result.with_context(describe_failure)?,
        };

    let reloads = Reloads::new(reload_signal, &config.key_file, manifest.clone());
    let publisher = Publisher::open(reloads.get_installer(), &config.data_dir);
    let subscriber = Subscriber::start_for_gateway(publisher.clone());
    let mut loader = EditionLoader {
        own_key,
        files: files.clone(),
        reader: reader.clone(),
        replica: replica.clone(),
        publisher: publisher.clone(),
        subscriber: subscriber.clone(),
        reloads,
        manifest: manifest.clone(),
        state: watch::Sender::default(),
        source: editions.source,
        initial_serial,
        pending_peers: None,
        ticker: create_ticker(FILE_CHECK_INTERVAL),
    };
    loader.start(editions.candidate);
    let log = Arc::new(EditionLog {
        own_key,
        replica: replica.clone(),
        reader: reader.clone(),
        files,
        publisher: publisher.clone(),
        manifest: manifest.subscribe(),
        load_state: loader.state.subscribe(),
        publication_lock: Arc::default(),
    });
    let (dialed_sender, dialed_events) =
        tokio::sync::mpsc::channel(peer_links::EVENT_CHANNEL_CAPACITY);
    tokio::spawn(peer_links::dial_gateways(
        subscriber,
        node_key.clone(),
        hooks.get_connector(),
        config.data_dir.clone(),
        manifest.subscribe(),
        dialed_sender,
    ));

    tokio::spawn(retention::publish_setting(
        own_key,
        config.retention_days,
        replica.clone(),
        reader.clone(),
    ));

    let mut registry = Registry::default();
    let metrics = Metrics::register(&mut registry);
    let api_metrics = ApiMetrics::register(&mut registry);
    let cluster_view = watch::Sender::default();
    tokio::spawn(installed_editions::commit_installed_editions(
        log.clone(),
        cluster_view.subscribe(),
    ));
    registry.register_collector(Box::new(state_metrics::StateCollector {
        reader: reader.clone(),
        log: log.clone(),
        status: replica.watch_status(),
        manifest: manifest.subscribe(),
        cluster_view: cluster_view.subscribe(),
        data_dir: config.data_dir.clone(),
        min_free_disk_bytes: config.http.admission.min_free_disk_bytes,
    }));
    let scrub = scrub::ScrubTask::new(scrubber, replica.clone(), &mut registry);
    let mut repair_task = tokio::spawn(scrub.clone().repair_awaited_values(has_restarted));
    tokio::spawn(expiring_requests::verify_expiring_requests(
        reader.clone(),
        manifest.subscribe(),
    ));
    let mut divergence_task = tokio::spawn(divergence::wait_for_divergence(
        replica.clone(),
        reader.clone(),
    ));
    tokio::spawn(scrub.run(reader.get_totals().accepted_count));
    let segments =
        segments::SegmentTasks::new(maintenance, replica.clone(), reader.clone(), &mut registry);
    tokio::spawn(segments.run(archive_stores));
    spare_members::SpareMemberTask {
        replica: replica.clone(),
        reader: reader.clone(),
        manifest: manifest.subscribe(),
        cluster_view: cluster_view.subscribe(),
    }
    .spawn(&mut registry);
    let registry = Arc::new(registry);
    let _metrics_server = match config.metrics_listen {
        Some(listen) => {
            let log = log.clone();
            let is_ready = move || log.is_ready();
            Some(
                serve_metrics(listen, registry.clone(), is_ready)
                    .await
                    .with_context(|| format!("cannot bind metrics_listen {listen}"))?,
            )
        }
        None => None,
    };

    let (event_router, link_events) =
        create_link_channels(manifest.subscribe(), driver_runtime.clone());
    let link_options = LinkOptions {
        max_frame_bytes: MAX_FRAME_BYTES,
        max_queued_bytes: 2 * MAX_CREDIT_BYTES,
        ..LinkOptions::default()
    };
    let listener = spawn_listener_with_acceptor(
        Identity::new(&node_key),
        acceptor,
        create_authorizer(manifest.subscribe()),
        link_options,
        event_router,
    )?;

    let history = Arc::<frostproof_api::HistoryRelay>::default();
    let api_context = ApiContext {
        history: history.clone(),
        replica: Arc::new(replica.clone()),
        editions: log.clone(),
        reader: reader.clone(),
        manifest: manifest.subscribe(),
        publisher: publisher.clone(),
        node_key: node_key.clone(),
        registry,
        metrics: api_metrics,
        cluster_view: cluster_view.subscribe(),
        data_dir: config.data_dir.clone(),
        extra_routes: frostproof_console::build_router(),
    };
    let http_config = HttpConfig {
        listen: config.http_listen,
        options: config.http.clone(),
    };
    let api_server = frostproof_api::serve(http_config, api_context).await?;

    let audit_heads = audit_heads::AuditHeads::open(&config.data_dir, manifest.subscribe());
    tokio::spawn(audit_heads.clone().save_periodically());
    let driver = LeaderDriver::new(DriverInputs {
        node_key: node_key.clone(),
        replica: replica.clone(),
        documents: DocumentSender::new(reader.clone(), Handle::current()),
        reader,
        manifest: manifest.subscribe(),
        cluster_view,
        local_running_time: retention::load_local_running_time(
            &config.data_dir.join(setup::LOG_DIRECTORY_NAME),
        ),
        witnesses: witnesses.clone(),
        history,
        audit_heads: audit_heads.clone(),
        metrics,
        hooks,
        started_at: tokio::time::Instant::now(),
    });
    let mut driver_task = driver_runtime.spawn(driver.run(link_events, dialed_events, publisher));
    let mut witness_task = tokio::spawn(witnesses.run(log));
    tracing::info!(http_listen = %config.http_listen, "gateway started");

    let mut manifests = manifest.subscribe();
    loop {
        tokio::select! {
            () = &mut shutdown => break,
            error = replica.wait_for_failure() => {
                if error == frostproof_replication::Error::AddedAgain {
                    tracing::warn!("this gateway was removed and is listed again; restarting");
                    restart_process();
                }
                return Err(error).context(format!("the replica in {} stopped", config.data_dir.display()));
            }
            error = &mut damage => return Err(error).with_context(describe_failure),
            cause = &mut repair_task => match cause? {
                Unrepairable::DeletedAtPeer(key) => {
                    tracing::error!("a peer has deleted the damaged requests; restarting to replace this gateway's state");
                    write_outdated_state_key(&state_directory, &key).with_context(describe_failure)?;
                    restart_process();
                }
                Unrepairable::OnlyCopy(value_count) => {
                    let cause = anyhow::anyhow!(
                        "{value_count} values of recent requests fail their checksum, and this gateway has neither a peer nor a provable copy in its log: restore a backup"
                    );
                    return Err(cause).with_context(describe_failure);
                }
            },
            sequence = &mut divergence_task => {
                let cause = anyhow::anyhow!(
                    "its state has diverged: a majority of the gateways stores another request with sequence {}",
                    sequence?
                );
                return Err(cause).with_context(describe_failure);
            }
            cause = &mut witness_task => anyhow::bail!("the cluster was rolled back: {}", cause?),
            result = &mut driver_task => return Ok(result?),
            Ok(()) = manifests.changed() => listener.close_unauthorized_links(),
            event = loader.wait_for_event() => {
                let is_reload = matches!(event, LoaderEvent::Reload(_));
                loader.handle_event(event);
                if is_reload && let Err(error) = api_server.reload_certificate() {
                    tracing::error!(%error, "reload refused; keeping the previous certificate");
                }
            }
        }
    }
    replica.resign().await;
    api_server.stop().await;
    // Otherwise a command that waits for a repair would keep the replica from stopping.
    drop(repair_guard);
    replica.shutdown().await;
    audit_heads.save_heads().await;
    Ok(())
}

fn create_authorizer(manifest: watch::Receiver<Arc<Manifest>>) -> Authorizer {
    Arc::new(move |key| {
        let manifest = manifest.borrow();
        manifest
            .get_peer(&PublicKey(*key))
            .is_some_and(|peer| !peer.retired)
    })
}
