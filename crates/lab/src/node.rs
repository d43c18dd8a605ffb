//! The command line of a node process, and what it runs.

use std::{
    cell::Cell,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, bail};
use frostproof::cluster::{Node, NodeRole};
use frostproof_protocol::json::parse_json;
use frostproof_provision::{load_signing_key, read_manifest};
use frostproof_transport::{Connector, TcpConnector};

use crate::{
    crash_points::CrashPoints,
    delay::DelayingConnector,
    directory::{RECORDS_DIRECTORY_NAME, read_time_zero},
    forging_gateway::ForgingGateway,
    harness::StartOptions,
    hooks::{Chain, HookContext, LazyManifest},
    network::{FaultyConnector, RedirectingConnector, parse_redirect},
    records::create_file_sink,
    regions::is_near_signer,
};

/// The command line holds the node's behaviors, so that running it again restores them.
pub fn build_node_command(
    program: &Path,
    directory: &Path,
    node: &Node,
    options: &StartOptions,
    region: Option<usize>,
) -> Vec<String> {
    let mut command = node.build_command(program);
    command.insert(1, "node".to_owned());
    let plain_length = command.len();
    let is_distant = match (&options.regions, region) {
        (Some(regions), Some(region)) => {
            let round_trips = regions.list_round_trips(region);
            let values_us = round_trips.map(|round_trip| round_trip.as_micros().to_string());
            command.push(format!("--region-round-trips-us={}", values_us.join(",")));
            false
        }
        (Some(_), None) => true,
        (None, _) => node.role == NodeRole::Signer && !is_near_signer(&node.name),
    };
    if is_distant && options.round_trip_ms > 0.0 {
        command.push(format!("--round-trip-ms={}", options.round_trip_ms));
    }
    let entries = options.behaviors.iter();
    let entries: Vec<_> = entries.filter(|entry| *entry.node == *node.name).collect();
    let is_recording = options.record && node.role != NodeRole::Gateway;
    let has_chain = is_recording || !entries.is_empty();
    if options.has_relayed_links() {
        command.push(format!("--link-rules={}", directory.display()));
    }
    if has_chain || options.has_relayed_links() {
        command.push(format!("--name={}", node.name));
    }
    if has_chain {
        command.push(format!("--dir={}", directory.display()));
        command.push(format!("--behaviors={}", serde_json::json!(entries)));
        command.extend(is_recording.then(|| "--record".to_owned()));
    }
    let is_plain_signer = node.role == NodeRole::Signer && command.len() == plain_length;
    if let Some(program) = options.signer_program.as_ref().filter(|_| is_plain_signer) {
        command.splice(..3, [program.display().to_string()]);
    }
    command
}

#[derive(clap::Args)]
pub struct NodeArguments {
    role: String,
    #[arg(long)]
    config: PathBuf,
    #[arg(long)]
    round_trip_ms: Option<f64>,
    #[arg(long, requires = "name")]
    dir: Option<PathBuf>,
    #[arg(long, default_value = "")]
    name: String,
    /// A JSON array
    #[arg(long, default_value = "[]")]
    behaviors: String,
    #[arg(long)]
    record: bool,
    /// A directory whose files name protocol steps at which to crash
    #[arg(long)]
    crash_points: Option<PathBuf>,
    /// For a gateway: a JSON object with the forgery that it dispatches in each group
    #[arg(long, conflicts_with_all = ["crash_points", "link_rules", "round_trip_ms"])]
    forgeries: Option<String>,
    /// The directory that holds the rules for link faults
    #[arg(long, requires = "name", conflicts_with = "crash_points")]
    link_rules: Option<PathBuf>,
    /// Dial TARGET in place of the manifest's ADDRESS
    #[arg(long, value_name = "ADDRESS=TARGET", value_parser = parse_redirect)]
    redirect: Vec<(String, String)>,
    /// From this node to each region
    #[arg(long, requires = "link_rules", value_delimiter = ',')]
    region_round_trips_us: Vec<u64>,
}

/// An honest node on delayed or faulty links.
struct ConnectorHooks(Arc<dyn Connector>);

impl<M: frostproof_node::StateMachine> frostproof_node::Hooks<M> for ConnectorHooks {
    fn get_connector(&self) -> Arc<dyn Connector> {
        self.0.clone()
    }
}

impl NodeArguments {
    pub fn run(self) -> Result<ExitCode> {
        if self.role != "signer" {
            frostproof::RoleAllocator::enable_mimalloc();
        }
        let crash_points = self
            .crash_points
            .clone()
            .map(|directory| CrashPoints { directory });
        let has_connector = self.round_trip_ms.is_some() || self.link_rules.is_some();
        match (self.role.as_str(), &self.dir, has_connector) {
            ("gateway", None, false) if let Some(crash_points) = crash_points => {
                frostproof_gateway::run(
                    frostproof_gateway::Config::load(&self.config)?,
                    crash_points,
                )?;
            }
            ("gateway", None, false) if let Some(forgeries) = &self.forgeries => {
                let config = frostproof_gateway::Config::load(&self.config)?;
                let hooks = ForgingGateway {
                    node_key: load_signing_key(&config.key_file)?,
                    manifest: read_manifest(&config.manifest)?,
                    forgeries: parse_json(forgeries.as_bytes())?,
                    real_token: None,
                };
                frostproof_gateway::run(config, hooks)?;
            }
            (role, None, false) => {
                let prefix = ["frostproof", role, "--config"].map(Path::new);
                return Ok(frostproof::run_from(
                    prefix.into_iter().chain([&*self.config]),
                ));
            }
            ("gateway", None, true) => {
                let config = frostproof_gateway::Config::load(&self.config)?;
                let hooks = ConnectorHooks(self.create_connector(&config.manifest)?);
                frostproof_gateway::run(config, hooks)?;
            }
            ("coordinator", None, true) => {
                let config = frostproof_coordinator::Config::load(&self.config)?;
                let hooks = ConnectorHooks(self.create_connector(&config.manifest)?);
                frostproof_coordinator::run(config, hooks)?;
            }
            ("signer", None, true) => {
                let config = frostproof_signer::Config::load(&self.config)?;
                let hooks = ConnectorHooks(self.create_connector(&config.manifest)?);
                frostproof_signer::run(config, hooks)?;
            }
            ("signer", Some(directory), _) => {
                let config = frostproof_signer::Config::load(&self.config)?;
                let context = self.create_context(directory, &config.key_file, &config.manifest)?;
                let mut chain = Chain::for_signer(context)?;
                if let Some(crash_points) = crash_points {
                    chain.push_stage(crash_points);
                }
                frostproof_signer::run(config, chain)?;
            }
            ("coordinator", Some(directory), _) => {
                let config = frostproof_coordinator::Config::load(&self.config)?;
                let context = self.create_context(directory, &config.key_file, &config.manifest)?;
                let mut chain = Chain::for_coordinator(context)?;
                if let Some(crash_points) = crash_points {
                    chain.push_stage(crash_points);
                }
                frostproof_coordinator::run(config, chain)?;
            }
            (role, ..) => bail!("role is {role:?}, which does not take these options"),
        }
        Ok(ExitCode::SUCCESS)
    }

    fn create_connector(&self, manifest: &Path) -> Result<Arc<dyn Connector>> {
        let connector: Arc<dyn Connector> = match self.round_trip_ms {
            None => Arc::new(TcpConnector),
            Some(round_trip_ms) => Arc::new(DelayingConnector {
                round_trip: Duration::try_from_secs_f64(round_trip_ms / 1000.0)?,
            }),
        };
        let connector = RedirectingConnector::wrap_connector(connector, &self.redirect);
        let Some(directory) = &self.link_rules else {
            return Ok(connector);
        };
        let manifest = read_manifest(manifest)?;
        let round_trips = self.region_round_trips_us.iter().copied();
        let round_trips = Vec::from_iter(round_trips.map(Duration::from_micros));
        Ok(Arc::new(FaultyConnector::new(
            connector,
            directory,
            &self.name,
            &manifest,
            &round_trips,
        )))
    }

    fn create_context(
        &self,
        directory: &Path,
        key_file: &Path,
        manifest: &Path,
    ) -> Result<HookContext> {
        let directory = directory.to_owned();
        let path = manifest.to_owned();
        let load_manifest =
            move || Arc::new(read_manifest(&path).expect("the node's manifest is valid"));
        let context = HookContext {
            key: load_signing_key(key_file)?,
            manifest: LazyManifest::new(Box::new(load_manifest)),
            behaviors: parse_json(self.behaviors.as_bytes())?,
            rng: rand::make_rng(),
            sink: create_file_sink(directory.join(RECORDS_DIRECTORY_NAME), self.name.clone()),
            get_time_zero: Box::new(move || read_time_zero(&directory)),
            get_unix_ms: create_time_converter(),
            is_recording: self.record,
            connector: self.create_connector(manifest)?,
        };
        if !context.behaviors.is_empty() {
            LazyManifest::force(&context.manifest);
        }
        Ok(context)
    }
}

/// A state machine's time precedes the call of its hooks by a varying delay. The smallest offset
/// seen has the least of it, so recorded intervals equal those that the state machine measured.
fn create_time_converter() -> Box<dyn Fn(Duration) -> u64 + Send> {
    let min_offset = Cell::new(Duration::MAX);
    Box::new(move |monotonic| {
        let offset = crate::clock::get_unix_time().saturating_sub(monotonic);
        min_offset.set(offset.min(min_offset.get()));
        (min_offset.get() + monotonic).as_millis() as u64
    })
}
