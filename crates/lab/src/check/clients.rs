//! Decides P1, P2 and P7 from the clients' history and the stored requests.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use ed25519_dalek::VerifyingKey;
use frostproof_protocol::{Group, Hash, Manifest};
use rayon::prelude::*;

use super::{
    CheckReport, Conditions, Digest, FinalState, Promise, StoredRequest,
    digest::compute_message_fingerprint,
};
use crate::{
    history::{HistoryEvent, Reply, RequestState},
    load::{build_message, is_signature_valid},
};

/// Everything that concerns one idempotency key.
struct Request<'a> {
    key: &'a str,
    group: &'a str,
    payload_bytes: usize,
    /// Each with the time of its arrival.
    replies: Vec<(u64, &'a Reply)>,
    stored: Vec<&'a StoredRequest>,
}

struct GroupState<'a> {
    group: &'a Group,
    key: Option<VerifyingKey>,
    excluded_count: usize,
    /// Whether P2's conditions for progress hold at the end.
    can_sign: bool,
}

pub(super) fn check_requests(
    digest: &mut Digest,
    manifest: &Manifest,
    conditions: &Conditions,
    events: &[HistoryEvent],
    final_state: &FinalState,
) {
    let mut report = CheckReport::default();
    let requests = collect_requests(events, final_state, &mut report);
    let groups = summarize_groups(manifest, conditions, final_state);
    let (messages, report) = (requests.par_iter())
        .fold(
            || (Vec::new(), CheckReport::default()),
            |(mut messages, mut report), request| {
                let message = build_message(request.key, request.payload_bytes);
                messages.push(compute_message_fingerprint(
                    request.group,
                    &Hash::digest(&message),
                ));
                let group = groups.get(request.group);
                request.check_signatures(group, &message, &mut report);
                request.check_completion(group, &mut report);
                request.check_consistency(&mut report);
                (messages, report)
            },
        )
        .chain([(Vec::new(), report)])
        .reduce(Default::default, |(mut messages, report), other| {
            messages.extend(other.0);
            (messages, report.merge(other.1))
        });
    digest.history_count += 1;
    digest.authorized_messages.extend(messages);
    digest.report = std::mem::take(&mut digest.report).merge(report);
}

fn collect_requests<'a>(
    events: &'a [HistoryEvent],
    final_state: &'a FinalState,
    report: &mut CheckReport,
) -> Vec<Request<'a>> {
    let mut requests = Vec::new();
    let (mut indexes, mut keys_by_id) = (HashMap::new(), HashMap::new());
    for event in events {
        match event {
            HistoryEvent::Sent {
                group,
                key,
                payload_bytes,
                ..
            } => {
                indexes.entry(key.as_str()).or_insert_with(|| {
                    requests.push(Request {
                        key,
                        group,
                        payload_bytes: *payload_bytes,
                        replies: Vec::new(),
                        stored: Vec::new(),
                    });
                    requests.len() - 1
                });
            }
            HistoryEvent::Received {
                unix_ms,
                key,
                reply,
                ..
            } => {
                match indexes.get(key.as_str()) {
                    Some(&index) => requests[index].replies.push((*unix_ms, reply)),
                    None => report.add_violation(
                        Promise::P7,
                        format!("key {key} has a reply but was never sent"),
                    ),
                }
                if let Some(id) = &reply.id {
                    let first_key = *keys_by_id.entry(id).or_insert(key);
                    if first_key != key {
                        let description = format!("keys {first_key} and {key} share the id {id}");
                        report.add_violation(Promise::P7, description);
                    }
                }
            }
            HistoryEvent::Start { .. } | HistoryEvent::Failed { .. } => {}
        }
    }
    for stored in &final_state.requests {
        let key = stored.idempotency_key.as_deref().unwrap_or_default();
        match indexes.get(key) {
            Some(&index) => requests[index].stored.push(stored),
            None => report.add_note("stored requests of other clients", 1),
        }
    }
    requests
}

fn summarize_groups<'a>(
    manifest: &'a Manifest,
    conditions: &Conditions,
    final_state: &FinalState,
) -> HashMap<&'a str, GroupState<'a>> {
    let mut excluded = BTreeMap::<_, BTreeSet<_>>::new();
    for exclusion in &final_state.exclusions {
        excluded
            .entry(&exclusion.group)
            .or_default()
            .insert(&exclusion.member);
    }
    let mut coordinators = manifest.get_document().coordinators.iter();
    let has_coordinator = coordinators.any(|entry| conditions.is_available(&entry.name));
    let summarize_group = |group: &'a Group| GroupState {
        group,
        key: VerifyingKey::from_bytes(&group.descriptor.group_key.0).ok(),
        excluded_count: excluded.get(group.get_id()).map_or(0, BTreeSet::len),
        can_sign: has_coordinator
            && conditions.count_available_members(group) >= group.descriptor.threshold.into(),
    };
    let groups = manifest.get_groups().iter();
    groups
        .map(|(id, group)| (&**id, summarize_group(group)))
        .collect()
}

impl GroupState<'_> {
    fn is_below_threshold(&self) -> bool {
        self.excluded_count > self.group.descriptor.get_fault_tolerance()
    }
}

impl Request<'_> {
    /// Returns the state, the signature and the refusal code of each reply and stored copy.
    fn iter_results(&self) -> impl Iterator<Item = (RequestState, Option<&str>, Option<&str>)> {
        let replies = self.replies.iter().filter_map(|(_, reply)| {
            Some((
                reply.state?,
                reply.signature.as_deref(),
                reply.code.as_deref(),
            ))
        });
        let stored = self.stored.iter();
        replies
            .chain(stored.map(|item| (item.state, item.signature.as_deref(), item.code.as_deref())))
    }

    fn check_signatures(
        &self,
        group: Option<&GroupState>,
        message: &[u8],
        report: &mut CheckReport,
    ) {
        let signatures: BTreeSet<_> = (self.iter_results())
            .filter(|(state, signature, _)| *state == RequestState::Signed || signature.is_some())
            .map(|(_, signature, _)| signature.unwrap_or_default())
            .collect();
        report.add_checked(Promise::P1, signatures.len());
        let group_key = group.and_then(|group| group.key.as_ref());
        for signature in signatures {
            if !group_key.is_some_and(|key| is_signature_valid(key, message, signature)) {
                let Self { key, group, .. } = self;
                let description =
                    format!("key {key} of {group} has the invalid signature {signature:?}");
                report.add_violation(Promise::P1, description);
            }
        }
    }

    fn check_completion(&self, group: Option<&GroupState>, report: &mut CheckReport) {
        let mut replies = self.replies.iter();
        let Some((acknowledged_ms, id)) =
            replies.find_map(|(unix_ms, reply)| Some((unix_ms, reply.id.as_ref()?)))
        else {
            return report.add_note("requests never acknowledged", 1);
        };
        report.add_checked(Promise::P2, 1);
        let describe = |problem: &str| {
            let Self { key, group, .. } = self;
            format!(
                "request {id} (key {key} of {group}), acknowledged at {acknowledged_ms}, {problem}"
            )
        };
        if let Some((unix_ms, _)) = replies.find(|(_, reply)| reply.status == 404) {
            report.add_violation(Promise::P2, describe(&format!("got 404 at {unix_ms}")));
        }
        let Some(stored) = self.stored.first() else {
            return report.add_violation(Promise::P2, describe("is not stored"));
        };
        let is_below_threshold = group.is_some_and(GroupState::is_below_threshold);
        match (stored.state, stored.code.as_deref()) {
            (RequestState::Signed, _) => {}
            (RequestState::Pending, _)
                if group.is_some_and(|group| !group.can_sign) && !is_below_threshold =>
            {
                report.add_note("requests pending without enough honest nodes", 1);
            }
            (RequestState::Pending, _) => {
                report.add_unfinished(Promise::P2, describe("is still pending"))
            }
            (RequestState::Refused, Some("group_below_threshold")) if !is_below_threshold => {
                let problem = "was refused as group_below_threshold, but t members remain";
                report.add_violation(Promise::P2, describe(problem));
            }
            (RequestState::Refused, Some(code)) => {
                report.add_note(&format!("requests refused as {code}"), 1)
            }
            (RequestState::Refused, None) => {
                report.add_violation(Promise::P2, describe("was refused without a code"))
            }
        }
    }

    fn check_consistency(&self, report: &mut CheckReport) {
        report.add_checked(Promise::P7, self.replies.len());
        let stored_ids = Vec::from_iter(self.stored.iter().map(|stored| stored.id.to_string()));
        let reply_ids = self
            .replies
            .iter()
            .filter_map(|(_, reply)| reply.id.as_ref());
        let ids: BTreeSet<_> = reply_ids.chain(&stored_ids).collect();
        let is_final = |result: &(RequestState, _, _)| result.0 != RequestState::Pending;
        let results = Vec::from_iter(self.iter_results().filter(is_final));
        let is_stored_pending =
            (self.stored.iter()).any(|stored| stored.state == RequestState::Pending);
        let problem = if ids.len() > 1 || stored_ids.len() > 1 {
            format!("has more than one request: {ids:?}")
        } else if self
            .stored
            .iter()
            .any(|stored| *stored.group != *self.group)
        {
            "is stored for another group".to_owned()
        } else if let Some(pair) = results.windows(2).find(|pair| pair[0] != pair[1]) {
            format!("has different results: {pair:?}")
        } else if is_stored_pending && !results.is_empty() {
            format!("had the result {:?}, and is pending again", results[0])
        } else if self.replies.iter().any(|(_, reply)| reply.status == 422) {
            "got 422 for a retry with the same content".to_owned()
        } else {
            return;
        };
        report.add_violation(
            Promise::P7,
            format!("key {} of {} {problem}", self.key, self.group),
        );
    }
}
