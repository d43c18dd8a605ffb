//! The result of a scenario: its figures beside its targets.

use std::{collections::BTreeMap, fmt, path::Path};

use anyhow::Result;
use frostproof_client::{Equivocation, Exclusion};
use serde::{Deserialize, Serialize};

use super::{Figures, Scenario, blame_delays::add_blame_delays, definition::Target};
use crate::{check::CheckReport, directory::RECORDS_DIRECTORY_NAME, faults::FaultRecord};

pub const REPORT_VERSION: u32 = 1;

#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    pub version: u32,
    pub scenario: Scenario,
    /// Broken promises and crashed nodes. A run with any has no result.
    pub violations: Vec<String>,
    /// `None` until the digests of nodes on other machines have been collected.
    pub check: Option<CheckReport>,
    pub targets: Vec<TargetResult>,
    pub figures: Figures,
    /// A serialized [`LoadReport`](crate::load::LoadReport), with the latency of each second.
    pub load: serde_json::Value,
    /// For nodes on other machines, the faults as they were scheduled.
    pub faults: Vec<FaultRecord>,
    pub exclusions: Vec<Exclusion>,
    pub equivocations: Vec<Equivocation>,
    /// The nodes' metrics after the load, summed by role.
    pub metrics: BTreeMap<String, BTreeMap<String, f64>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct TargetResult {
    pub id: String,
    pub figure: String,
    /// Such as `<= 200`.
    pub limit: String,
    /// `None` if the figure or its limit was not measured.
    pub is_met: Option<bool>,
}

impl Report {
    pub fn has_result(&self) -> bool {
        self.violations.is_empty() && self.check.as_ref().is_none_or(CheckReport::is_passed)
    }

    /// Derives all that depends on the nodes' records in the cluster's `directory`, and compares
    /// the figures with the targets. It can be repeated once more records have been collected.
    pub fn evaluate(&mut self, directory: &Path) -> Result<()> {
        add_blame_delays(self, directory)?;
        let records_directory = directory.join(RECORDS_DIRECTORY_NAME);
        self.figures.add_injections(&records_directory)?;
        if self.scenario.record {
            self.figures.add_case_count(&records_directory)?;
            self.figures
                .add_rank_recovery(&records_directory, &self.faults)?;
        }
        let targets = self.scenario.targets.iter();
        self.targets = targets
            .map(|target| evaluate_target(target, &self.figures))
            .collect();
        Ok(())
    }
}

fn evaluate_target(target: &Target, figures: &Figures) -> TargetResult {
    let value = figures.get_value(&target.figure);
    let (operator, limit) = match (&target.at_most, &target.at_least) {
        (Some(limit), _) => ("<=", limit.compute_value(figures)),
        (None, limit) => (
            ">=",
            limit
                .as_ref()
                .map_or(f64::NAN, |limit| limit.compute_value(figures)),
        ),
    };
    let is_met = match target.at_most {
        Some(_) => value.is_finite() && value <= limit,
        None => value >= limit,
    };
    TargetResult {
        id: target.id.clone(),
        figure: target.figure.clone(),
        limit: format!("{operator} {}", format_value(limit)),
        is_met: (!value.is_nan() && !limit.is_nan()).then_some(is_met),
    }
}

fn format_value(value: f64) -> String {
    match value.abs() {
        _ if value.is_nan() => "-".to_owned(),
        magnitude if magnitude >= 1000.0 || value.fract() == 0.0 => format!("{value:.0}"),
        magnitude if magnitude >= 10.0 => format!("{value:.1}"),
        _ => format!("{value:.3}"),
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_figure = |name: &str| format_value(self.figures.get_value(name));
        for name in self.figures.0.keys() {
            writeln!(formatter, "     {name:<46}{:>10}", format_figure(name))?;
        }
        match &self.check {
            Some(check) => writeln!(formatter, "\n{check}")?,
            None => writeln!(
                formatter,
                "\nThe promises are undecided: pass the machines' digests to `report`\n"
            )?,
        }
        for TargetResult {
            id,
            figure,
            limit,
            is_met,
        } in &self.targets
        {
            let verdict = match is_met {
                _ if !self.has_result() => "no result",
                Some(true) => "met",
                Some(false) => "MISSED",
                None => "not measured",
            };
            let value = format_figure(figure);
            writeln!(
                formatter,
                "{id:<5}{figure:<46}{value:>10}  {limit:<10} {verdict}"
            )?;
        }
        for violation in &self.violations {
            writeln!(formatter, "VIOLATION: {violation}")?;
        }
        Ok(())
    }
}
