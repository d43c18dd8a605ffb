//! `simulate`.

use std::{cell::Cell, num::NonZeroUsize, path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};

use super::print_report;
use crate::simulator::{run_isolation_seed, run_needed_cheater_seed, run_seed, run_seeds};

thread_local! {
    static CURRENT_SEED: Cell<u64> = const { Cell::new(0) };
}

#[derive(clap::Args)]
#[command(after_help = "Exit status: 1 if a seed failed.")]
pub struct Arguments {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    count: u64,
    /// The default is the core count
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Search for bursts and misbehavior in one group that delay other groups
    #[arg(long)]
    isolation: bool,
    /// Search for a fourth spoiled attempt in groups that have no set without a cheater
    #[arg(long, conflicts_with = "isolation")]
    needed_cheater: bool,
    /// Print every message, commit and fault to standard error
    #[arg(long, conflicts_with = "count")]
    trace: bool,
    /// Write the report to this file or to `-`
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

impl Arguments {
    pub fn run(self) -> Result<ExitCode> {
        let Self { seed, count, .. } = self;
        let end_seed = (seed.checked_add(count))
            .with_context(|| format!("--seed {seed} plus --count {count} exceeds 64 bits"))?;
        let thread_count = self
            .threads
            .map_or_else(std::thread::available_parallelism, Ok)?;
        // A release build aborts on a panic, so only the hook can name the seed.
        let default_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |info| {
            eprintln!("seed {} panicked", CURRENT_SEED.get());
            default_hook(info);
        }));
        let summary = run_seeds(seed..end_seed, thread_count.get(), |seed| {
            CURRENT_SEED.set(seed);
            let run = if self.isolation {
                run_isolation_seed
            } else if self.needed_cheater {
                run_needed_cheater_seed
            } else {
                run_seed
            };
            let report = run(seed, self.trace);
            if let Some(failure) = report.failure.as_ref().filter(|_| count > 1) {
                eprintln!("seed {seed} failed: {failure}");
            }
            report
        })?;
        print_report(&summary, self.json.as_deref())?;
        Ok(ExitCode::from(u8::from(summary.failure_count > 0)))
    }
}
