//! The verdict on each promise.

use std::{collections::BTreeMap, fmt};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

const MAX_EXAMPLE_COUNT: usize = 5;

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
pub enum Promise {
    P1,
    P2,
    P3,
    /// An observed cheater is excluded, on the evidence of one attempt.
    P4Exclusion,
    /// A coordinator does not select a cheater that it has seen, unless S2 requires it.
    P4Selection,
    /// At most two further attempts start before the case is decided.
    P4Attempts,
    /// One cheater spoils at most three attempts of a request, unless a fault hides some from the leader.
    P4Spoiled,
    P5,
    P6,
    P7,
    P8,
    P10,
}

/// Each promise with its label, its summary, and the items that its check counts.
const DESCRIPTIONS: [(Promise, &str, &str, &str); 12] = [
    (Promise::P1, "P1", "signatures verify", "signatures"),
    (
        Promise::P2,
        "P2",
        "no acknowledged request is lost",
        "requests",
    ),
    (
        Promise::P3,
        "P3",
        "exclusions are proven and just",
        "exclusions",
    ),
    (
        Promise::P4Exclusion,
        "P4a",
        "observed cheaters are excluded",
        "cheaters",
    ),
    (
        Promise::P4Selection,
        "P4b",
        "seen cheaters are not selected",
        "attempts",
    ),
    (
        Promise::P4Attempts,
        "P4c",
        "at most two further attempts",
        "invalid shares",
    ),
    (
        Promise::P4Spoiled,
        "P4d",
        "a cheater spoils at most three",
        "invalid shares",
    ),
    (Promise::P5, "P5", "no nonce is reused", "envelopes"),
    (
        Promise::P6,
        "P6",
        "equivocation is the coordinator's",
        "rounds and bans",
    ),
    (
        Promise::P7,
        "P7",
        "retries return the same result",
        "replies",
    ),
    (
        Promise::P8,
        "P8",
        "only authorized messages are signed",
        "messages",
    ),
    (
        Promise::P10,
        "P10",
        "audit records precede their shares",
        "envelopes",
    ),
];

#[derive(Clone, Debug, Default, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct PromiseResult {
    /// Zero if the run has nothing to which the promise applies, or no records of it.
    pub checked_count: u64,
    pub violation_count: u64,
    /// The violations that more time could resolve, such as a request that is still pending.
    pub unfinished_count: u64,
    pub examples: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct CheckReport {
    pub promises: BTreeMap<Promise, PromiseResult>,
    /// Counts that are not violations, such as cheaters that nobody observed.
    pub notes: BTreeMap<String, u64>,
}

impl CheckReport {
    pub fn list_broken_promises(&self) -> Vec<Promise> {
        let results = self.promises.iter();
        let broken = results.filter(|(_, result)| result.violation_count > 0);
        broken.map(|(promise, _)| *promise).collect()
    }

    pub fn is_passed(&self) -> bool {
        self.list_broken_promises().is_empty()
    }

    /// Returns whether some violation would remain however long the cluster ran on.
    pub fn has_safety_violation(&self) -> bool {
        (self.promises.values()).any(|result| result.violation_count > result.unfinished_count)
    }

    pub fn get_checked_count(&self, promise: Promise) -> u64 {
        (self.promises.get(&promise)).map_or(0, |result| result.checked_count)
    }

    pub(super) fn add_checked(&mut self, promise: Promise, count: usize) {
        self.promises.entry(promise).or_default().checked_count += count as u64;
    }

    pub(super) fn add_violation(&mut self, promise: Promise, description: String) {
        let result = self.promises.entry(promise).or_default();
        result.violation_count += 1;
        if result.examples.len() < MAX_EXAMPLE_COUNT {
            result.examples.push(description);
        }
    }

    pub(super) fn add_unfinished(&mut self, promise: Promise, description: String) {
        self.add_violation(promise, description);
        self.promises.entry(promise).or_default().unfinished_count += 1;
    }

    pub(super) fn add_note(&mut self, name: &str, count: usize) {
        if count > 0 {
            *self.notes.entry(name.to_owned()).or_default() += count as u64;
        }
    }

    pub(super) fn merge(mut self, other: Self) -> Self {
        for (promise, other) in other.promises {
            let result = self.promises.entry(promise).or_default();
            result.checked_count += other.checked_count;
            result.violation_count += other.violation_count;
            result.unfinished_count += other.unfinished_count;
            result.examples.extend(other.examples);
            result.examples.truncate(MAX_EXAMPLE_COUNT);
        }
        for (name, count) in other.notes {
            *self.notes.entry(name).or_default() += count;
        }
        self
    }
}

impl fmt::Display for CheckReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (promise, label, summary, items) in DESCRIPTIONS {
            let result = self.promises.get(&promise).cloned().unwrap_or_default();
            let verdict = match (result.violation_count, result.checked_count) {
                (0, 0) => format!("not exercised: no {items}"),
                (0, count) => format!("holds: {count} {items}"),
                (count, _) => format!("BROKEN: {count} violations"),
            };
            writeln!(formatter, "{label:<5}{summary:<38}{verdict}")?;
            for example in &result.examples {
                writeln!(formatter, "       {example}")?;
            }
        }
        for (name, count) in &self.notes {
            writeln!(formatter, "note: {name}: {count}")?;
        }
        Ok(())
    }
}
