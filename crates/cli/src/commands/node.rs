//! `frostproof gateway`, `frostproof coordinator` and `frostproof signer`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use frostproof_coordinator as coordinator;
use frostproof_gateway as gateway;
use frostproof_signer as signer;

use super::gateway::GatewayCommand;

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
    pub(super) config: PathBuf,
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        if !matches!(self, Self::Signer(_)) {
            crate::RoleAllocator::enable_mimalloc();
        }
        match self {
            Self::Gateway { arguments, command } => match (arguments, command) {
                (_, Some(command)) => command.run()?,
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
