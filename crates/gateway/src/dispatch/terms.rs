//! Limits an open circuit to the requesters and formats whose requests have failed.
//!
//! Members decline the terms that they have not approved, which says nothing about other terms.

use std::collections::{BTreeMap, BTreeSet};

use frostproof_protocol::{Format, PublicKey};

use super::request::{PendingRequest, RequestKey};

/// A requester's key and a format. All jobs of a publisher have its key here.
pub(super) type Terms = (PublicKey, Format);

enum TermsState {
    /// Only `probe_key` passes the open circuit, so a backlog costs one probe.
    Probing {
        probe_key: RequestKey,
        waiting_keys: BTreeSet<RequestKey>,
    },
    Failed,
}

/// What one group has tried since its last signature. The manifest bounds the number of terms.
#[derive(Default)]
pub(super) struct TriedTerms {
    states: BTreeMap<Terms, TermsState>,
}

impl TriedTerms {
    /// Returns whether `pending` passes the open circuit, as the first request of its terms.
    pub(super) fn admit_request(&mut self, pending: &PendingRequest) -> bool {
        let state = (self.states.entry(get_terms(pending))).or_insert(TermsState::Probing {
            probe_key: pending.key,
            waiting_keys: BTreeSet::new(),
        });
        match state {
            TermsState::Probing { probe_key, .. } if *probe_key == pending.key => true,
            TermsState::Probing { waiting_keys, .. } => {
                waiting_keys.insert(pending.key);
                false
            }
            TermsState::Failed => false,
        }
    }

    pub(super) fn has_failed(&self, pending: &PendingRequest) -> bool {
        matches!(
            self.states.get(&get_terms(pending)),
            Some(TermsState::Failed)
        )
    }

    pub(super) fn record_failure(&mut self, pending: &PendingRequest) {
        self.states.insert(get_terms(pending), TermsState::Failed);
    }

    /// If `pending` was the probe of its terms, returns the waiting request that takes its place.
    pub(super) fn remove_request(&mut self, pending: &PendingRequest) -> Option<RequestKey> {
        let terms = get_terms(pending);
        let TermsState::Probing {
            probe_key,
            waiting_keys,
        } = self.states.get_mut(&terms)?
        else {
            return None;
        };
        waiting_keys.remove(&pending.key);
        if *probe_key != pending.key {
            return None;
        }
        let successor = waiting_keys.pop_first();
        match successor {
            Some(key) => *probe_key = key,
            None => drop(self.states.remove(&terms)),
        }
        successor
    }

    /// Returns the requests that the circuit has suspended although their terms have not failed.
    pub(super) fn list_waiting_keys(&self) -> Vec<RequestKey> {
        let sets = self.states.values().filter_map(|state| match state {
            TermsState::Probing { waiting_keys, .. } => Some(waiting_keys),
            TermsState::Failed => None,
        });
        sets.flatten().copied().collect()
    }
}

pub(super) fn get_terms(pending: &PendingRequest) -> Terms {
    let request = &pending.request;
    let requester_key = (pending.job.as_ref())
        .map_or(request.header.authorization.requester_key, |job| {
            job.token.publisher_key
        });
    (requester_key, request.statement.get_format())
}
