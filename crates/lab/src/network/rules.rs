//! The timed conditions of links, and the file through which all processes learn them.

use std::{
    collections::BTreeSet,
    ops::Range,
    path::{Path, PathBuf},
    sync::Mutex,
    time::Duration,
};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::{
    clock::get_unix_ms,
    json_lines::{JsonLinesWriter, read_json_lines},
};

const RULE_FILE_NAME: &str = "link-rules.jsonl";
/// A rule must be in the file this long before it starts.
const RELOAD_INTERVAL_MS: u64 = 300;

/// As seen from the faulty nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    #[default]
    Both,
    Send,
    Receive,
}

/// Of one direction of one connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkConditions {
    pub is_cut: bool,
    pub delay: Duration,
    pub loss_fraction: f64,
    pub seconds_per_byte: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkRule {
    pub unix_ms: Range<u64>,
    pub nodes: BTreeSet<String>,
    /// Empty for everything outside `nodes`.
    pub peers: BTreeSet<String>,
    pub direction: Direction,
    pub conditions: LinkConditions,
}

impl LinkRule {
    fn applies_to(&self, sender: &str, receiver: &str) -> bool {
        let is_selected = |node, peer| {
            self.nodes.contains(node)
                && match self.peers.is_empty() {
                    true => !self.nodes.contains(peer),
                    false => self.peers.contains(peer),
                }
        };
        (self.direction != Direction::Receive && is_selected(sender, receiver))
            || (self.direction != Direction::Send && is_selected(receiver, sender))
    }
}

pub fn append_link_rule(directory: &Path, rule: LinkRule) -> Result<()> {
    JsonLinesWriter::open(&directory.join(RULE_FILE_NAME))?.append_lines([rule])
}

pub fn read_link_rules(directory: &Path) -> Result<Vec<LinkRule>> {
    let path = directory.join(RULE_FILE_NAME);
    match path.exists() {
        true => read_json_lines(&path),
        false => Ok(Vec::new()),
    }
}

pub(super) struct RuleFile {
    path: PathBuf,
    cache: Mutex<Cache>,
}

#[derive(Default)]
struct Cache {
    expiry_unix_ms: u64,
    file_bytes: u64,
    rules: Vec<LinkRule>,
}

impl RuleFile {
    pub fn new(directory: &Path) -> Self {
        Self {
            path: directory.join(RULE_FILE_NAME),
            cache: Mutex::default(),
        }
    }

    /// Combines the rules that are in force now.
    pub fn get_conditions(&self, sender: &str, receiver: &str) -> LinkConditions {
        let unix_ms = get_unix_ms();
        let mut cache = self.cache.lock().expect("no holder has panicked");
        if unix_ms >= cache.expiry_unix_ms {
            cache.expiry_unix_ms = unix_ms + RELOAD_INTERVAL_MS;
            let file_bytes = self.path.metadata().map_or(0, |metadata| metadata.len());
            if std::mem::replace(&mut cache.file_bytes, file_bytes) != file_bytes {
                cache.rules = read_json_lines(&self.path).expect("only the lab writes the rules");
            }
        }
        combine_rules(&cache.rules, sender, receiver, unix_ms)
    }
}

/// Combines the rules that are in force at `unix_ms`.
pub fn combine_rules(
    rules: &[LinkRule],
    sender: &str,
    receiver: &str,
    unix_ms: u64,
) -> LinkConditions {
    let mut total = LinkConditions::default();
    for rule in rules {
        if rule.unix_ms.contains(&unix_ms) && rule.applies_to(sender, receiver) {
            total.is_cut |= rule.conditions.is_cut;
            total.delay += rule.conditions.delay;
            total.loss_fraction += (1.0 - total.loss_fraction) * rule.conditions.loss_fraction;
            total.seconds_per_byte = (total.seconds_per_byte).max(rule.conditions.seconds_per_byte);
        }
    }
    total
}
