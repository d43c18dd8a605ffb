//! What the checker is given.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
    sync::Arc,
};

use frostproof_protocol::{Group, Manifest, Name, PublicKey, RequestId};
use serde::{Deserialize, Serialize};

use crate::{
    adversary::{Behavior, BehaviorEntry},
    faults::Fault,
    history::{HistoryEvent, RequestState},
    records::{
        AnnouncementRecord, AttemptRecord, AuditRecord, CaseRecord, EnvelopeRecord,
        InjectionRecord, InvalidShareRecord, Record,
    },
};

/// A node with only these behaviors follows the protocol.
const HONEST_BEHAVIORS: [&str; 1] = ["slow"];
/// A node with one of these behaviors may never answer a case.
const UNRESPONSIVE_BEHAVIORS: [&str; 2] = ["ignore_case", "silent"];

/// One whole run, in memory.
#[derive(Clone)]
pub struct RunHistory {
    pub manifest: Arc<Manifest>,
    pub conditions: Conditions,
    /// In the order of their occurrence. Payloads must come from `load::build_payload`.
    pub client_events: Vec<HistoryEvent>,
    /// By node name.
    pub records: BTreeMap<String, NodeRecords>,
    pub final_state: FinalState,
}

/// What was injected into the run. Each entry weakens what the promises require.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Conditions {
    /// The names of each node's behaviors.
    pub behaviors: BTreeMap<String, BTreeSet<String>>,
    /// Nodes that lost their memory at least once, and with it any report not yet delivered.
    pub crashed_nodes: BTreeSet<String>,
    /// Nodes that any fault has hit. It may have hidden an attempt from the leader's count (P4).
    #[serde(default)]
    pub disturbed_nodes: BTreeSet<String>,
    /// Nodes that returned with an empty or old disk.
    #[serde(default)]
    pub stale_disk_nodes: BTreeSet<String>,
    /// Nodes that were down, cut off or unable to sign at the end.
    pub stopped_nodes: BTreeSet<String>,
    /// The time within which a case reaches every coordinator, if links are reliable. Without it,
    /// P4 limits another coordinator's further attempts only once it has received the case.
    pub case_delivery_ms: Option<u64>,
    /// Only the simulator knows these.
    #[serde(skip)]
    pub delivery_exceptions: Vec<DeliveryException>,
}

/// A time in which a node had no direct link to the gateway leader.
#[derive(Clone, Debug)]
pub struct DeliveryException {
    pub node_key: PublicKey,
    pub unix_ms: Range<u64>,
    /// Whether a follower must forward its messages, which then take two hops.
    pub is_forwarded: bool,
}

impl Conditions {
    /// Returns the longest time that a message between the leader and a node takes, if it is sent within
    /// `unix_ms`. `is_node` identifies the node by its key.
    pub fn find_delivery_bound_ms(
        &self,
        is_node: impl Fn(&PublicKey) -> bool,
        unix_ms: Range<u64>,
    ) -> Option<u64> {
        let hop_ms = self.case_delivery_ms?;
        (self.delivery_exceptions.iter())
            .filter(|item| item.unix_ms.start < unix_ms.end && unix_ms.start < item.unix_ms.end)
            .filter(|item| is_node(&item.node_key))
            .try_fold(hop_ms, |_, item| item.is_forwarded.then_some(2 * hop_ms))
    }

    pub fn from_behaviors(entries: &[BehaviorEntry]) -> Self {
        let mut conditions = Self::default();
        for entry in entries {
            let names = conditions.behaviors.entry(entry.node.to_string());
            let name = match &entry.behavior {
                Behavior::Silent(silent) if silent.is_answering_cases() => "withhold_share",
                behavior => behavior.get_name(),
            };
            (names.or_default()).insert(name.to_owned());
        }
        conditions
    }

    /// Gateways need no entry: the final state is read from a cluster that has a majority.
    pub fn add_fault(&mut self, fault: &Fault, nodes: &[String]) {
        use crate::faults::FaultAction::{Cut, Pause, Rollback, Wipe};

        self.disturbed_nodes.extend(nodes.iter().cloned());
        if fault.action.is_crash() {
            self.crashed_nodes.extend(nodes.iter().cloned());
        }
        if matches!(fault.action, Wipe | Rollback) {
            self.stale_disk_nodes.extend(nodes.iter().cloned());
        }
        let is_stopping = fault.action.is_crash() || matches!(fault.action, Pause | Cut);
        if is_stopping && fault.duration_s.is_none() {
            self.stopped_nodes.extend(nodes.iter().cloned());
        }
    }

    pub(super) fn is_honest(&self, node: &str) -> bool {
        let mut names = self.behaviors.get(node).into_iter().flatten();
        names.all(|name| HONEST_BEHAVIORS.contains(&name.as_str()))
    }

    pub(super) fn is_disturbed(&self, node: &str) -> bool {
        self.disturbed_nodes.contains(node) || self.crashed_nodes.contains(node)
    }

    /// Returns whether the node is honest and reachable at the end.
    pub(super) fn is_available(&self, node: &str) -> bool {
        self.is_honest(node) && !self.stopped_nodes.contains(node)
    }

    /// Returns whether all that the node observed must have reached a gateway by the end.
    pub(super) fn is_reliable(&self, node: &str) -> bool {
        self.is_available(node) && !self.crashed_nodes.contains(node)
    }

    /// Returns whether a signer holds the header of each round that it signed, and can report it.
    pub(crate) fn has_headers(&self, node: &str) -> bool {
        self.is_available(node) && !self.stale_disk_nodes.contains(node)
    }

    /// Returns whether a signer answers each case by the end.
    pub(crate) fn is_answering_cases(&self, node: &str) -> bool {
        let mut behaviors = self.behaviors.get(node).into_iter().flatten();
        !self.stopped_nodes.contains(node)
            && !behaviors.any(|behavior| UNRESPONSIVE_BEHAVIORS.contains(&behavior.as_str()))
    }

    pub(super) fn count_available_members(&self, group: &Group) -> usize {
        let names = group.member_names.iter();
        names.filter(|name| self.is_available(name)).count()
    }
}

/// The records of one node, over all its restarts, in the order of their occurrence.
#[derive(Clone, Debug, Default)]
pub struct NodeRecords {
    pub envelopes: Vec<EnvelopeRecord>,
    /// Each with the number of `envelopes` that are known to precede its sync.
    pub audit_records: HashMap<AuditRecord, usize>,
    pub attempts: Vec<AttemptRecord>,
    pub invalid_shares: Vec<InvalidShareRecord>,
    pub announcements: Vec<AnnouncementRecord>,
    pub cases: Vec<CaseRecord>,
    pub injections: Vec<InjectionRecord>,
}

impl NodeRecords {
    pub fn push_record(&mut self, record: Record) {
        match record {
            Record::Envelope(record) => self.envelopes.push(record),
            Record::Audit(record) => {
                self.audit_records
                    .entry(record)
                    .or_insert(self.envelopes.len());
            }
            Record::Attempt(record) => self.attempts.push(record),
            Record::InvalidShare(record) => self.invalid_shares.push(record),
            Record::Announcement(record) => self.announcements.push(record),
            Record::Case(record) => self.cases.push(record),
            Record::Injection(record) => self.injections.push(record),
        }
    }
}

/// What a gateway holds after the run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FinalState {
    pub requests: Vec<StoredRequest>,
    pub exclusions: Vec<StoredExclusion>,
    pub bans: Vec<StoredBan>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredRequest {
    pub id: RequestId,
    pub group: Name,
    pub idempotency_key: Option<String>,
    pub state: RequestState,
    /// Base64.
    pub signature: Option<String>,
    /// The cause of a refusal.
    pub code: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredExclusion {
    pub group: Name,
    pub member: Name,
    pub unix_ms: u64,
    /// The bundle file.
    pub bundle_json: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredBan {
    pub coordinator: Name,
    pub unix_ms: u64,
    /// The bundle file.
    pub bundle_json: String,
}
