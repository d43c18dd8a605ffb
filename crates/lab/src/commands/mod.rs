//! The command line.

mod check;
mod cluster;
mod demo;
mod issuer;
mod load;
mod run;
mod simulate;

use std::{ffi::OsString, io::Write, path::Path, process::ExitCode};

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use frostproof_protocol::json::parse_json;
use serde::{Serialize, de::DeserializeOwned};

use crate::node::NodeArguments;

/// Clusters, adversaries, load and benchmarks for frostproof.
#[derive(Parser)]
#[command(name = "frostproof-lab", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Sign a release, exclude a cheater, ban a coordinator, and verify the evidence
    Demo(demo::Arguments),
    /// Write the keys and configuration of a cluster
    Init(cluster::InitArguments),
    /// Run one process per node until SIGTERM
    Up(cluster::UpArguments),
    /// Set time zero for the behaviors and faults
    Arm(cluster::ArmArguments),
    /// Print totals over the running nodes as JSON
    Stats(cluster::StatsArguments),
    /// Send open-loop load to a running cluster, and verify every signature
    Load(load::Arguments),
    /// Run a whole scenario, and print its figures beside its targets
    Run(run::RunArguments),
    /// Evaluate a finished run again, with the records collected since
    Report(run::ReportArguments),
    /// Decide the promises P1 to P8 and P10 from the history of a run
    Check(check::Arguments),
    /// Run the state machines of all roles in a deterministic simulation with faults
    Simulate(simulate::Arguments),
    /// Run a local issuer of CI jobs' ID tokens, and print the variables of such a job
    Issuer(issuer::Arguments),
    #[command(hide = true)]
    Node(NodeArguments),
}

/// Runs the command line `arguments`, whose first item is the program name.
pub fn run_from(arguments: impl IntoIterator<Item = impl Into<OsString> + Clone>) -> ExitCode {
    run_command(Arguments::parse_from(arguments).command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn run_command(command: Command) -> Result<ExitCode> {
    // A cluster's description holds its token.
    frostproof_node::disable_core_dumps().context("cannot disable core dumps")?;
    let exit_code = match command {
        Command::Demo(arguments) => run_async(arguments.run()),
        Command::Init(arguments) => arguments.run(),
        Command::Up(arguments) => run_async(arguments.run()),
        Command::Arm(arguments) => arguments.run(),
        Command::Stats(arguments) => run_async(arguments.run()),
        Command::Load(arguments) => run_async(arguments.run()),
        Command::Run(arguments) => run_async(arguments.run()),
        Command::Report(arguments) => arguments.run(),
        Command::Check(arguments) => run_async(arguments.run()),
        Command::Simulate(arguments) => arguments.run(),
        Command::Issuer(arguments) => arguments.run(),
        Command::Node(arguments) => arguments.run(),
    }?;
    frostproof_node::output::check_output()?;
    Ok(exit_code)
}

fn run_async(command: impl Future<Output = Result<ExitCode>>) -> Result<ExitCode> {
    /// Enough for 25,000 requests/s. More would only compete with the nodes.
    const MAX_WORKER_COUNT: usize = 8;
    frostproof_node::raise_open_file_limit()?;
    let core_count = std::thread::available_parallelism()?.get();
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(core_count.min(MAX_WORKER_COUNT))
        // Nodes are started from the main thread, so they do not inherit this.
        .on_thread_start(crate::load::raise_thread_priority)
        .enable_all()
        .build()?
        .block_on(command)
}

/// Drops `command` on SIGTERM or SIGINT, which stops its nodes and removes its temporary files.
async fn run_until_signal(command: impl Future<Output = Result<ExitCode>>) -> Result<ExitCode> {
    tokio::select! {
        result = command => result,
        () = frostproof_node::wait_for_shutdown() => anyhow::bail!("interrupted by a signal"),
    }
}

/// Parses a `--set KEY=VALUE`. A value that is not TOML is a string.
fn parse_setting(text: &str) -> Result<toml::Table> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    let value = (value.trim().parse()).unwrap_or_else(|_| toml::Value::from(value));
    Ok(format!("{key} = {value}").parse()?)
}

fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let read = || anyhow::Ok(parse_json(&std::fs::read(path)?)?);
    read().with_context(|| path.display().to_string())
}

/// The path `-` is standard output.
fn write_json_file(path: &Path, value: &impl Serialize) -> Result<()> {
    let text = serde_json::to_string_pretty(value)? + "\n";
    match path == Path::new("-") {
        true => std::io::stdout().write_all(text.as_bytes()),
        false => std::fs::write(path, text),
    }
    .with_context(|| format!("cannot write {}", path.display()))
}

/// Prints `report` as text, unless its JSON goes to standard output.
fn print_report(
    report: &(impl Serialize + std::fmt::Display),
    json_path: Option<&Path>,
) -> Result<()> {
    if json_path != Some(Path::new("-")) {
        writeln!(std::io::stdout(), "{}", report.to_string().trim_end())?;
    }
    json_path.map_or(Ok(()), |path| write_json_file(path, report))
}
