//! `frostproof-signer`: the same node as `frostproof signer`, without the code of other roles.

use std::{path::PathBuf, process::ExitCode};

use clap::Parser;
use frostproof_signer::{Config, NoHooks, run};

/// Run a signer, which holds one organization's key shares
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// The node's TOML configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

fn main() -> ExitCode {
    let config = Config::load(Arguments::parse().config);
    match config.and_then(|config| run(config, NoHooks)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            frostproof_node::report_exit_error(&error);
            ExitCode::FAILURE
        }
    }
}
