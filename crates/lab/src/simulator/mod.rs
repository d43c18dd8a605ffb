//! The deterministic simulator: the production state machines of all three roles, on one thread,
//! over a modelled network and a modelled replicated log.
//!
//! A seed determines the topology, the behaviors, the requests, the faults and every delay. A
//! fault phase is followed by a healed phase, in which the behaviors stay active and all work must
//! finish. The history checker then decides the promises. Some seeds then run retention or publications under faults.

mod acceptance;
mod behaviors;
mod clients;
mod editions;
mod faults;
mod isolation;
mod log;
mod needed_cheaters;
mod network;
mod node;
mod objections;
mod partitions;
mod plan;
mod publisher;
mod resources;
mod revocations;
mod rollbacks;
mod running_time;
mod simulation;
#[cfg(test)]
mod tests;
mod verdict;

use std::{collections::BTreeMap, fmt, ops::Range, sync::Mutex};

use anyhow::Result;
use rand::RngExt;
use serde::Serialize;

use self::simulation::Simulation;

/// Further failures are only counted.
const MAX_LISTED_FAILURE_COUNT: usize = 1000;
const RETENTION_PHASE_PROBABILITY: f64 = 0.1;
const ROLLBACK_PHASE_PROBABILITY: f64 = 0.1;

/// How often each fault, behavior and protocol branch occurred.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Counters(pub BTreeMap<String, u64>);

impl Counters {
    fn add(&mut self, name: &str, count: u64) {
        if let Some(total) = self.0.get_mut(name) {
            *total += count;
        } else if count > 0 {
            self.0.insert(name.to_owned(), count);
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeedReport {
    /// Covers every frame, commit and fault, with its time.
    pub trace_hash: u64,
    pub counters: Counters,
    pub failure: Option<String>,
}

#[derive(Debug, Default, Serialize)]
pub struct Summary {
    pub seed_count: u64,
    pub failure_count: u64,
    /// By seed.
    pub failures: BTreeMap<u64, String>,
    /// Combines the seeds' trace hashes, independently of their order.
    pub trace_hash: u64,
    pub counters: Counters,
}

/// With `is_traced`, prints the plan and every event to standard error.
pub fn run_seed(seed: u64, is_traced: bool) -> SeedReport {
    Simulation::new(seed, is_traced).run(|simulation| {
        simulation.schedule_requests();
        if seed.is_multiple_of(4) {
            simulation.add_revocable_tokens();
        }
        simulation.schedule_faults();
        simulation.run_until_verdict()?;
        if simulation.rng.random_bool(RETENTION_PHASE_PROBABILITY) {
            simulation.run_retention_phase()?;
        } else if seed % 8 == 1 {
            simulation.run_edition_phase()?;
        }
        match simulation.rng.random_bool(ROLLBACK_PHASE_PROBABILITY) {
            true => simulation.create_rollback_phase().run_until_verdict(),
            false => Ok(()),
        }
    })
}

/// As [`run_seed`], for the search for isolation faults.
pub fn run_isolation_seed(seed: u64, is_traced: bool) -> SeedReport {
    Simulation::new_for_isolation(seed, is_traced).run(Simulation::check_isolation)
}

/// As [`run_seed`], for groups that have no set without a cheater.
pub fn run_needed_cheater_seed(seed: u64, is_traced: bool) -> SeedReport {
    Simulation::new_for_needed_cheater(seed, is_traced).run(Simulation::check_needed_cheater)
}

/// Runs `seeds` on `thread_count` threads, and calls `run` for each.
pub fn run_seeds(
    seeds: Range<u64>,
    thread_count: usize,
    run: impl Fn(u64) -> SeedReport + Sync,
) -> Result<Summary> {
    let (seeds, summary) = (Mutex::new(seeds), Mutex::new(Summary::default()));
    let take_seed = || seeds.lock().expect("no holder panics").next();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count);
    // A parallel iterator would start further seeds inside the checker's own parallel loops.
    pool.build()?.broadcast(|_| {
        while let Some(seed) = take_seed() {
            let report = run(seed);
            let mut summary = summary.lock().expect("no holder panics");
            summary.add_report(seed, report);
        }
    });
    Ok(summary.into_inner()?)
}

impl Summary {
    fn add_report(&mut self, seed: u64, report: SeedReport) {
        self.seed_count += 1;
        self.trace_hash ^= report.trace_hash;
        for (name, count) in &report.counters.0 {
            self.counters.add(name, *count);
        }
        if let Some(failure) = report.failure {
            self.failure_count += 1;
            if self.failures.len() < MAX_LISTED_FAILURE_COUNT {
                self.failures.insert(seed, failure);
            }
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, count) in &self.counters.0 {
            writeln!(formatter, "{count:>12}  {name}")?;
        }
        for (seed, failure) in &self.failures {
            writeln!(formatter, "seed {seed} FAILED: {failure}")?;
        }
        write!(
            formatter,
            "{} seeds, {} failed, trace hash {:016x}",
            self.seed_count, self.failure_count, self.trace_hash
        )
    }
}
