//! Requests of one statement that six members deny, each with one hook process that all rounds join.

use std::collections::{BTreeMap, HashMap};

use frostproof_gateway::Output;
use frostproof_protocol::{wire::*, *};

use crate::{
    coordinator_model::replay_policy_declines,
    harness::{Harness, NO_DEADLINE},
};

const HOOK_DURATIONS_MS: [u64; 6] = [2500, 3000, 3500, 4000, 4500, 4900];

/// A coordinator's state of one request.
struct Collection {
    dispatch: Dispatch,
    denial_times_ms: [Option<u64>; 6],
    has_asked_again: bool,
}

impl Collection {
    /// Like a coordinator, first asks once more for the denials that are over a second old.
    fn try_finish(&mut self, now_ms: u64) -> bool {
        if !self.denial_times_ms.contains(&None)
            && !std::mem::replace(&mut self.has_asked_again, true)
        {
            for time_ms in &mut self.denial_times_ms {
                time_ms.take_if(|time_ms| *time_ms + 1000 < now_ms);
            }
        }
        !self.denial_times_ms.contains(&None)
    }
}

#[derive(Default)]
struct ClusterModel {
    /// By coordinator key and request id.
    collections: BTreeMap<(PublicKey, RequestId), Collection>,
    hook_end_times_ms: [Option<u64>; 6],
    /// By member index and request id.
    denial_times_ms: HashMap<(usize, RequestId), u64>,
}

impl ClusterModel {
    fn handle_outputs(&mut self, harness: &mut Harness, now_ms: u64) {
        for output in std::mem::take(&mut harness.outputs) {
            match output {
                Output::SendToCoordinator(key, GatewayToCoordinator::Cancel { request_id }) => {
                    self.collections.remove(&(key, request_id));
                }
                Output::SendToSigner(key, GatewayToSigner::QueryDecline { query, sent_at_us }) => {
                    let group = harness.manifest.get_group("group-1").unwrap();
                    let mut members = group.descriptor.members.iter();
                    let index = members
                        .position(|member| member.operator_key == key)
                        .unwrap();
                    let decline =
                        (self.denial_times_ms.get(&(index, query.request_id))).map(|time_ms| {
                            CurrentDecline {
                                reason: PolicyReason::DeniedByHook,
                                age_ms: now_ms - time_ms,
                                hook_duration_ms: HOOK_DURATIONS_MS[index],
                            }
                        });
                    harness.send_as_signer(
                        key,
                        SignerToGateway::DeclineStatus {
                            query,
                            sent_at_us,
                            decline,
                        },
                    );
                }
                Output::SendToSigner(key, GatewayToSigner::Ping) => {
                    harness.send_as_signer(key, SignerToGateway::Pong)
                }
                _ => {}
            }
        }
    }

    fn run_hooks(&mut self, harness: &mut Harness, now_ms: u64) {
        for (key, dispatch) in harness.dispatches.drain(..) {
            (self.collections.entry((key, dispatch.request_id))).or_insert(Collection {
                dispatch,
                denial_times_ms: [None; 6],
                has_asked_again: false,
            });
        }
        for (index, end_ms) in self.hook_end_times_ms.iter_mut().enumerate() {
            for ((_, id), collection) in &mut self.collections {
                if collection.denial_times_ms[index].is_none()
                    && now_ms == *end_ms.get_or_insert(now_ms + HOOK_DURATIONS_MS[index])
                {
                    collection.denial_times_ms[index] = Some(now_ms);
                    self.denial_times_ms.insert((index, *id), now_ms);
                }
            }
            end_ms.take_if(|end_ms| *end_ms == now_ms);
        }
        for ((key, _), collection) in
            (self.collections).extract_if(.., |_, collection| collection.try_finish(now_ms))
        {
            replay_policy_declines(harness, &(key, collection.dispatch), 0..6);
        }
    }
}

/// Submits one request a second, and returns the longest wait for a refusal, or for the end at 120 s.
fn measure_max_wait_ms(request_count: u64) -> u64 {
    let (mut harness, mut model) = (Harness::new(), ClusterModel::default());
    harness.is_answering_queries = false;
    let (mut requests, mut max_wait_ms) = (Vec::new(), 0);
    for now_ms in 0..120_000 {
        if now_ms % 1000 == 0 && now_ms / 1000 < request_count {
            let id = harness.submit_request("group-1", &now_ms.to_string(), NO_DEADLINE);
            requests.push((id, now_ms));
        }
        model.handle_outputs(&mut harness, now_ms);
        model.run_hooks(&mut harness, now_ms);
        requests.retain(|(id, _)| harness.reader.get_pending_request(id).is_some());
        if let Some((_, submitted_at_ms)) = requests.first() {
            max_wait_ms = max_wait_ms.max(now_ms - submitted_at_ms);
        }
        harness.advance_clock(1);
    }
    max_wait_ms
}

#[test]
#[should_panic(expected = "known issue: requests of one statement wait for further hook runs")]
fn known_issue_k8_requests_of_one_statement_wait_for_further_hook_runs() {
    const MAX_SINGLE_WAIT_MS: u64 = 3 * HOOK_DURATIONS_MS[5];
    assert!(measure_max_wait_ms(1) <= MAX_SINGLE_WAIT_MS);
    // The first denials of a request may come from hook runs that began before it, which do not count.
    assert!(
        measure_max_wait_ms(30) <= 2 * MAX_SINGLE_WAIT_MS,
        "known issue: requests of one statement wait for further hook runs"
    );
}
