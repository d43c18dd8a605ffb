//! Coordinators that answer each dispatch as a test's function says, after a delay.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use frostproof_evidence::fixture::derive_member_key;
use frostproof_protocol::{MemberMask, wire::*, *};

use crate::harness::Harness;

pub const ROUND_TRIP_MS: u64 = 80;

#[derive(Clone, Copy, PartialEq)]
pub enum Reply {
    Sign { latency_ms: u64 },
    SixMembersDecline,
    SixMembersAreOffline,
    SixMembersAreSilent,
    SixMembersDeclineByPolicy,
    ReplayPolicyDeclines,
    Unable,
}

pub const SIGN: Reply = Reply::Sign {
    latency_ms: ROUND_TRIP_MS,
};

#[derive(Default)]
pub struct CoordinatorModel {
    replies: BTreeMap<(Duration, usize), ((PublicKey, Dispatch), Reply)>,
    pub dispatch_count: usize,
}

impl CoordinatorModel {
    pub fn run(
        &mut self,
        harness: &mut Harness,
        duration_ms: u64,
        mut choose_reply: impl FnMut(PublicKey, &Dispatch) -> Reply,
    ) {
        for _ in 0..duration_ms {
            while let Some(dispatch) = harness.dispatches.pop_front() {
                let reply = choose_reply(dispatch.0, &dispatch.1);
                let delay = Duration::from_millis(match reply {
                    Reply::Sign { latency_ms } => latency_ms,
                    _ => 2 * ROUND_TRIP_MS,
                });
                self.dispatch_count += 1;
                self.replies.insert(
                    (harness.elapsed + delay, self.dispatch_count),
                    (dispatch, reply),
                );
            }
            harness.advance_clock(1);
            let due_replies = self
                .replies
                .extract_if(..(harness.elapsed, usize::MAX), |_, _| true);
            for (_, (dispatch, reply)) in due_replies {
                if let Reply::Sign { .. } = reply {
                    harness.return_signature(&dispatch);
                    continue;
                }
                if reply == Reply::SixMembersDeclineByPolicy {
                    report_policy_declines(harness, &dispatch, 0..6);
                    continue;
                }
                if reply == Reply::ReplayPolicyDeclines {
                    replay_policy_declines(harness, &dispatch, 0..6);
                    continue;
                }
                if reply == Reply::Unable {
                    let request_id = dispatch.1.request_id;
                    harness.send_as_coordinator(
                        dispatch.0,
                        CoordinatorToGateway::Unable { request_id },
                    );
                    continue;
                }
                let get_mask =
                    |expected| MemberMask::from_bits(if reply == expected { 0b11_1111 } else { 0 });
                let message = CoordinatorToGateway::Blocked {
                    request_id: dispatch.1.request_id,
                    offline_mask: get_mask(Reply::SixMembersAreOffline),
                    declined_mask: get_mask(Reply::SixMembersDecline),
                    silent_mask: get_mask(Reply::SixMembersAreSilent),
                    declines: Vec::new(),
                    decline_reasons: Vec::new(),
                };
                harness.send_as_coordinator(dispatch.0, message);
            }
        }
    }
}

pub fn create_decline(dispatch: &Dispatch) -> PolicyDecline {
    PolicyDecline {
        descriptor_hash: dispatch.descriptor_hash,
        statement_hash: dispatch.statement.compute_hash(),
        requester_key: dispatch.authorization.requester_key,
        request_id: dispatch.request_id,
        reason: PolicyReason::RequesterNotAllowed,
    }
}

pub fn report_policy_declines(
    harness: &mut Harness,
    dispatch: &(PublicKey, Dispatch),
    members: Range<u8>,
) {
    harness.set_current_declines(&create_decline(&dispatch.1), members.clone());
    replay_policy_declines(harness, dispatch, members);
}

/// Reports declines that `members` have signed, whatever their present policies.
pub fn replay_policy_declines(
    harness: &mut Harness,
    (coordinator, dispatch): &(PublicKey, Dispatch),
    members: Range<u8>,
) {
    let body = create_decline(dispatch);
    let group = harness
        .manifest
        .get_group_by_hash(&body.descriptor_hash)
        .unwrap();
    let declines = members.map(|index| {
        let identifier = &group.descriptor.members[usize::from(index)].identifier;
        (
            index,
            Signed::sign(body, &derive_member_key(group, identifier)),
        )
    });
    let message = CoordinatorToGateway::PolicyDeclined {
        request_id: dispatch.request_id,
        declines: declines.collect(),
    };
    harness.send_as_coordinator(*coordinator, message);
}
