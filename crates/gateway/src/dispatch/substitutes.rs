//! Finds the gateway whose key the members accept as the substitute for a replaced key.
//!
//! A gateway substitutes its key only while it leads, so each further key costs a leadership transfer.

use std::collections::{BTreeMap, BTreeSet};

use frostproof_protocol::{GatewayEntry, Group, Name, PublicKey, RequestId, get_public_key};

use super::{Dispatcher, FULL_TIMEOUT};
use crate::context::Context;

/// Limits the time from the start of a term to a transfer to 640 s.
const MAX_BACKOFF_EXPONENT: u32 = 6;

#[derive(Default)]
pub(super) struct Substitutes {
    /// The requests for which the group or its members do not accept this gateway's key, each with the
    /// other gateways' keys that the members have declined too.
    declined_keys: BTreeMap<RequestId, BTreeSet<PublicKey>>,
    /// The number of this process's earlier terms that ended with the request in `declined_keys`.
    transfer_counts: BTreeMap<RequestId, u32>,
}

impl Substitutes {
    pub(super) fn require_other_key(&mut self, id: RequestId, declined_keys: BTreeSet<PublicKey>) {
        self.declined_keys.insert(id, declined_keys);
    }

    pub(super) fn remove_request(&mut self, id: &RequestId) {
        self.declined_keys.remove(id);
    }
}

/// Returns the group's requesters that are other gateways.
pub(super) fn iter_other_gateways<'a>(
    context: &'a Context,
    group: &'a Group,
) -> impl Iterator<Item = &'a GatewayEntry> {
    let own_key = get_public_key(&context.node_key);
    (context.manifest.get_document().gateways.iter())
        .filter(move |entry| entry.key != own_key && group.requester_keys.contains(&entry.key))
}

impl Dispatcher {
    /// A member's manifest may not list this gateway yet. No member confirms such a decline.
    pub(crate) fn record_unauthorized_decline(&mut self, id: RequestId) {
        if (self.requests.get(&id)).is_some_and(|pending| pending.is_reauthorized) {
            self.substitutes.declined_keys.entry(id).or_default();
        }
    }

    pub(crate) fn inherit_transfer_counts(&mut self, previous: &Self) {
        let mut counts = previous.substitutes.transfer_counts.clone();
        for id in previous.substitutes.declined_keys.keys() {
            *counts.entry(*id).or_default() += 1;
        }
        counts.retain(|id, _| self.requests.contains_key(id));
        self.substitutes.transfer_counts = counts;
    }

    /// Returns nothing at the start of a term, so that each leader has time to refuse expired requests.
    /// That time doubles with each transfer that has not finished the request.
    pub(crate) fn list_needed_requesters(&self, context: &Context) -> BTreeSet<Name> {
        let term_duration =
            (context.now.monotonic).saturating_sub(self.coordinators.term_started_at);
        let is_due = |id| {
            let count = self.substitutes.transfer_counts.get(id).copied();
            term_duration >= FULL_TIMEOUT * (2 << count.unwrap_or(0).min(MAX_BACKOFF_EXPONENT))
        };
        let due_entries = (self.substitutes.declined_keys.iter())
            .filter(|(id, _)| is_due(*id))
            .map(|(id, keys)| (self.requests[id].group_index, keys));
        (BTreeSet::from_iter(due_entries).into_iter())
            .filter_map(|(index, keys)| Some((self.groups[index].entry.as_ref()?, keys)))
            .flat_map(|(group, keys)| {
                iter_other_gateways(context, group).filter(|entry| !keys.contains(&entry.key))
            })
            .map(|entry| entry.name.clone())
            .collect()
    }
}
