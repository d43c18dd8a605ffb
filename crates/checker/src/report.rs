//! The result for one bundle file, as text and as JSON.

use std::{fmt, path::Path};

use frostproof_evidence::{MAX_BUNDLE_BYTES, parse_bundle_json};
use frostproof_protocol::{Canonical, Hash};
use frostproof_provision::files::{Access, read_file};
use serde::Serialize;

use crate::{CheckError, Checker, Finding, Role};

const LINE_WIDTH: usize = 100;

/// The greatest over all bundles decides the exit status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Proven,
    NotProven,
    /// The manifest lacks an entry that the bundle needs.
    Unchecked,
    Unreadable,
}

impl Outcome {
    pub fn get_exit_status(self) -> u8 {
        match self {
            Self::Proven => 0,
            Self::NotProven => 1,
            Self::Unchecked | Self::Unreadable => 2,
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct BundleReport {
    pub file: String,
    pub verdict: Outcome,
    /// What is proven, or else why nothing is.
    pub summary: String,
    pub evidence_id: Option<Hash>,
    pub finding: Option<Finding>,
    pub proves: Vec<String>,
    pub does_not_prove: Vec<&'static str>,
}

impl Checker<'_> {
    pub fn check_file(&self, path: &Path) -> BundleReport {
        let create_report = |verdict, summary, evidence_id| BundleReport {
            file: path.display().to_string(),
            verdict,
            summary,
            evidence_id,
            finding: None,
            proves: Vec::new(),
            does_not_prove: Vec::new(),
        };
        let evidence = read_file(path, Access::Public, MAX_BUNDLE_BYTES as u64)
            .map_err(|error| error.to_string())
            .and_then(|bytes| parse_bundle_json(&bytes).map_err(|error| error.to_string()));
        let evidence = match evidence {
            Ok(evidence) => evidence,
            Err(cause) => return create_report(Outcome::Unreadable, cause, None),
        };
        let evidence_id = Some(evidence.compute_hash());
        match self.check_evidence(&evidence) {
            Ok(finding) => {
                let report = create_report(Outcome::Proven, finding.format_summary(), evidence_id);
                BundleReport {
                    proves: finding.list_proven_facts(),
                    does_not_prove: finding.list_limits().to_vec(),
                    finding: Some(finding),
                    ..report
                }
            }
            Err(cause @ CheckError::IncompleteManifest { .. }) => {
                create_report(Outcome::Unchecked, cause.to_string(), evidence_id)
            }
            Err(cause) => create_report(Outcome::NotProven, cause.to_string(), evidence_id),
        }
    }
}

impl fmt::Display for BundleReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = match self.verdict {
            Outcome::Proven => "PROVEN",
            Outcome::NotProven => "NOT PROVEN",
            Outcome::Unchecked => "UNCHECKED",
            Outcome::Unreadable => "UNREADABLE",
        };
        let headline = format!("{}: {verdict}: {}", self.file, self.summary);
        writeln!(formatter, "{}", escape_control_characters(&headline))?;
        if let Some(evidence_id) = self.evidence_id {
            writeln!(formatter, "Evidence id: {evidence_id}")?;
        }
        let Some(finding) = &self.finding else {
            return formatter.write_str(match self.verdict {
                Outcome::NotProven => "This file establishes nothing against anyone.\n",
                _ => "This is not a verdict: the check lacks its input.\n",
            });
        };

        writeln!(formatter, "\nWhat this bundle proves:")?;
        for (number, fact) in (1..).zip(&self.proves) {
            write_list_item(formatter, &format!("  {number}. "), fact)?;
        }
        writeln!(formatter, "\nWhat it does not prove:")?;
        for limit in &self.does_not_prove {
            write_list_item(formatter, "   - ", limit)?;
        }
        writeln!(formatter, "\nKey fingerprints that this result relies on:")?;
        for holder in finding.list_keys() {
            let role = match holder.role {
                Role::Accused => "accused",
                Role::Accuser => "accuser",
                Role::Coordinator => "coordinator",
                Role::Group => "group",
                Role::Reporter => "reporter",
            };
            writeln!(formatter, "  {}  {role:<7}  {holder}", holder.fingerprint)?;
        }
        Ok(())
    }
}

fn write_list_item(formatter: &mut fmt::Formatter<'_>, marker: &str, text: &str) -> fmt::Result {
    let options = textwrap::Options::new(LINE_WIDTH)
        .initial_indent(marker)
        .subsequent_indent("     ")
        .word_splitter(textwrap::WordSplitter::NoHyphenation)
        .break_words(false);
    writeln!(formatter, "{}", textwrap::fill(text, options))
}

/// Keeps text from an untrusted file on one line, and out of the terminal's control.
pub fn escape_control_characters(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}
