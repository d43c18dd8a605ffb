//! The commands that call the HTTP API or verify its results, one file each.

mod attestation_options;
mod cancel;
pub(crate) mod connection;
mod events;
mod evidence;
mod exclusions;
mod file_format;
mod file_selection;
mod group_client;
mod group_key;
mod groups;
mod history;
mod input_file;
mod key_chain;
pub(crate) mod openpgp_key;
pub(crate) mod output;
mod public_key;
mod publishers;
mod reattachment;
mod request_options;
mod requests;
mod retention;
pub(crate) mod runtime;
mod sign;
mod sign_jobs;
mod sign_list;
mod sign_report;
mod signature_path;
pub(crate) mod signing_programs;
mod status;
mod tokens;
mod verify;

use std::process::ExitCode;

use anyhow::Result;
use clap::Subcommand;
use tokio::runtime::Builder;

#[derive(Subcommand)]
pub enum Command {
    /// Sign files, and write each verified signature beside its file
    Sign(sign::Arguments),
    /// Verify the signatures of files
    Verify(verify::Arguments),
    /// Print a group's public key
    PublicKey(public_key::Arguments),
    /// Show a gateway's view of the cluster
    Status(status::Arguments),
    /// List groups, or show one group's members
    Groups(groups::Arguments),
    /// List requests, or show one
    Requests(requests::Arguments),
    /// Cancel pending requests, by id or by release
    Cancel(cancel::Arguments),
    /// List excluded members and banned coordinators
    Exclusions(exclusions::Arguments),
    /// Print or follow exclusions, bans, editions, token changes and losses of spare members
    Events(events::Arguments),
    /// Export evidence for an outside checker
    #[command(subcommand)]
    Evidence(evidence::Command),
    /// Export what proves that a group's history is complete
    #[command(subcommand)]
    History(history::Command),
    /// Issue, list and revoke tokens, with the admin token
    #[command(subcommand)]
    Tokens(tokens::Command),
    /// Add, list and remove trusted publishers, with the admin token
    #[command(subcommand)]
    Publishers(publishers::Command),
    /// Show or set how long finished requests are kept, with the admin token
    Retention(retention::Arguments),
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        let builder = match &self {
            Self::Sign(arguments) if arguments.has_list() => Builder::new_multi_thread(),
            _ => Builder::new_current_thread(),
        };
        runtime::run_future_with(builder, async {
            match self {
                Self::Sign(arguments) => return arguments.run().await,
                Self::Verify(arguments) => return arguments.run().await,
                Self::PublicKey(arguments) => arguments.run().await,
                Self::Status(arguments) => arguments.run().await,
                Self::Groups(arguments) => arguments.run().await,
                Self::Requests(arguments) => arguments.run().await,
                Self::Cancel(arguments) => arguments.run().await,
                Self::Exclusions(arguments) => arguments.run().await,
                Self::Events(arguments) => arguments.run().await,
                Self::Evidence(command) => command.run().await,
                Self::History(command) => command.run().await,
                Self::Retention(arguments) => arguments.run().await,
                Self::Publishers(command) => command.run().await,
                Self::Tokens(command) => command.run().await,
            }
            .map(|()| ExitCode::SUCCESS)
        })?
    }
}
