//! The `frostproof` command, and the development clusters that it shares with the lab.
//!
//! This crate owns argument parsing and terminal output. It may depend on every crate but `lab`,
//! `peers` and `fuzzing`. Each subcommand has a file, and a variant in the `Command` enum of its
//! directory or of this file.
//!
//! - `client_commands` call the HTTP API through the client crate, or verify its results.
//! - `commands` create keys, build and approve manifests, read audit logs and run the nodes.
//! - `cluster` lays out and supervises the processes of `frostproof dev`.
//! - `bin` has the signing programs that git and rpm call in place of `ssh-keygen` and `gpg`.

// Replaces `println!` and its siblings, which panic if a write fails.
#[macro_use]
extern crate frostproof_node;

mod allocator;
mod client_commands;
pub mod cluster;
mod commands;

use std::{ffi::OsString, process::ExitCode};

pub use allocator::RoleAllocator;
use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use client_commands::signing_programs::find_signing_program;

/// Threshold signing for package registries, with provable exclusion of cheating members.
#[derive(Parser)]
#[command(name = "frostproof", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Client(Box<client_commands::Command>),
    /// Run a small local cluster with dealer keys, and print how to use it
    Dev(commands::dev::Command),
    #[command(flatten)]
    Node(commands::node::Command),
    /// Generate node keys and import key shares
    #[command(subcommand)]
    Keys(commands::keys::Command),
    /// Build, publish, enroll in and approve editions of the manifest
    #[command(subcommand)]
    Manifest(commands::manifest::Command),
    /// Verify and search a signer's audit log
    #[command(subcommand)]
    Audit(commands::audit::Command),
}

/// Runs the command line `arguments`, whose first item is the program name.
pub fn run_from(arguments: impl IntoIterator<Item = impl Into<OsString> + Clone>) -> ExitCode {
    run_program(arguments.into_iter().map(Into::into).collect()).unwrap_or_else(|error| {
        frostproof_node::report_exit_error(&error);
        ExitCode::FAILURE
    })
}

fn run_program(arguments: Vec<OsString>) -> Result<ExitCode> {
    // Most commands read a key, a key share or a token.
    frostproof_node::disable_core_dumps().context("cannot disable core dumps")?;
    if let Some(run_signing_program) = find_signing_program(&arguments) {
        return run_signing_program(arguments).map(|()| ExitCode::SUCCESS);
    }
    let exit_code = match Arguments::parse_from(arguments).command {
        Command::Dev(command) => command.run(),
        Command::Node(command) => command.run(),
        Command::Client(command) => command.run(),
        Command::Keys(command) => command.run(),
        Command::Audit(command) => command.run(),
        Command::Manifest(command) => command.run(),
    }?;
    frostproof_node::output::check_output()?;
    Ok(exit_code)
}
