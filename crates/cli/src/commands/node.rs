//! `frostproof gateway`, `frostproof coordinator` and `frostproof signer`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use frostproof_coordinator as coordinator;
use frostproof_gateway as gateway;
use frostproof_signer as signer;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a gateway: the HTTP API and the replicated log
    #[command(args_conflicts_with_subcommands = true, arg_required_else_help = true)]
    Gateway {
        #[command(flatten)]
        arguments: Option<NodeArguments>,
        #[command(subcommand)]
        command: Option<GatewayCommand>,
    },
    /// Run a coordinator, which schedules signing rounds
    Coordinator(NodeArguments),
    /// Run a signer, which holds one organization's key shares
    Signer(NodeArguments),
}

#[derive(clap::Args)]
pub struct NodeArguments {
    /// The node's TOML configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(clap::Subcommand)]
pub enum GatewayCommand {
    /// Create the gateway cluster and print its admin token; run it once, on one stopped gateway
    Init(NodeArguments),
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Gateway { arguments, command } => match (arguments, command) {
                (_, Some(GatewayCommand::Init(NodeArguments { config }))) => {
                    println!("{}", gateway::initialize(gateway::Config::load(config)?)?);
                    eprintln!(
                        "Created the cluster. Store this admin token: it is shown only once."
                    );
                }
                (Some(NodeArguments { config }), None) => {
                    gateway::run(gateway::Config::load(config)?, gateway::NoHooks)?;
                }
                (None, None) => unreachable!("clap requires --config or a subcommand"),
            },
            Self::Coordinator(NodeArguments { config }) => {
                coordinator::run(coordinator::Config::load(config)?, coordinator::NoHooks)?;
            }
            Self::Signer(NodeArguments { config }) => {
                signer::run(signer::Config::load(config)?, signer::NoHooks)?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}
