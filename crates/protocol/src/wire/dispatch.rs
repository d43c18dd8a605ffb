//! Between a gateway and a coordinator. Only the gateway leader sends more than pings; a coordinator answers on
//! the link with the highest announced term.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{AttemptCounts, DeclineQuery, DeclineReason, DeclineStatus, TrafficClass};
use crate::{
    Hash, Identifier, MemberIndex, MemberMask, PolicyDecline, Priority, PublicKey, RequestId,
    RequesterSignature, Signature, Signed, Statement, Transcript,
};

/// The most attempts that one [`CoordinatorToGateway::Signed`] describes.
pub const MAX_ATTEMPT_SUMMARY_COUNT: usize = 16;

/// The most signers in one [`CoordinatorToGateway::SlowSigners`].
pub const MAX_SLOW_SIGNER_COUNT: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum GatewayToCoordinator {
    /// Starts a term or a link. The coordinator drops the requests and open cases of earlier
    /// announcements and resends its unacknowledged transcripts. All bans, exclusions and open
    /// cases follow, and then dispatches.
    Leader {
        term: u64,
    },
    /// Idempotent. A repeat lets the coordinator resend a result or ask declining members again.
    Dispatch(Box<Dispatch>),
    /// The request is finished. Shares of its started attempts are still checked.
    Cancel {
        request_id: RequestId,
    },
    /// The accused is a proven cheater. New attempts of `request_id` wait for the outcome (P4).
    CaseOpened {
        case_id: Hash,
        descriptor_hash: Hash,
        accused: MemberIndex,
        request_id: RequestId,
    },
    CaseClosed {
        case_id: Hash,
    },
    Excluded {
        descriptor_hash: Hash,
        member: MemberIndex,
    },
    Banned {
        coordinator_key: PublicKey,
    },
    /// The envelopes of `identifiers` need no resending. Follows the `CaseOpened` of each case that
    /// they opened; if there was none, no case will be decided for them.
    TranscriptAcknowledged {
        package_hash: Hash,
        /// The coordinator may have added envelopes to the transcript since it was sent.
        identifiers: Vec<Identifier>,
    },
    /// Follows `PolicyDeclined`. The coordinator relays it to the members, which the leader may not
    /// reach.
    QueryDecline {
        query: Box<DeclineQuery>,
        nonce: Hash,
    },
    /// Replaces the members that no attempt of the group may select, because no checker could prove
    /// their exclusion. A dispatch that none has preceded since `Leader` has no such members.
    OmitMembers {
        descriptor_hash: Hash,
        member_mask: MemberMask,
    },
    /// Equivalent to one `Dispatch` for each request.
    DispatchBatch(DispatchBatch),
    /// From any gateway. The coordinator answers at once, with [`CoordinatorToGateway::Pong`].
    Ping {
        sent_at_us: u64,
    },
    /// Relays another coordinator's [`CoordinatorToGateway::SignerStalled`].
    SignerStalled(PublicKey),
    /// Follows `Leader`, if the leader and each link on the way know the next two messages.
    CountsAttempts,
    /// P4: one more attempt of the request may select from `member_mask`, and no other may start.
    /// Precedes each dispatch but a request's first, and answers an [`AttemptReport`] that has candidates.
    PermitAttempt {
        request_id: RequestId,
        /// Increases with each such message of a term.
        serial: u64,
        member_mask: MemberMask,
    },
    /// Another coordinator has the request too. The receiver answers with an [`AttemptReport`].
    RecallPermits {
        request_id: RequestId,
    },
}

/// Requests of one group and one class.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DispatchBatch {
    pub descriptor_hash: Hash,
    pub class: TrafficClass,
    /// Whether several attempts of one request may start together.
    pub allows_extra_sets: bool,
    pub requests: Vec<DispatchedRequest>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DispatchedRequest {
    pub request_id: RequestId,
    pub statement: Statement,
    pub authorization: RequesterSignature,
}

impl DispatchBatch {
    /// In a `Dispatch`, `Backfill` also stands for any request that may have no extra sets.
    pub fn into_dispatches(self) -> impl Iterator<Item = Dispatch> {
        let priority = if self.allows_extra_sets && self.class != TrafficClass::Backfill {
            Priority::Normal
        } else {
            Priority::Backfill
        };
        self.requests.into_iter().map(move |request| Dispatch {
            request_id: request.request_id,
            descriptor_hash: self.descriptor_hash,
            statement: request.statement,
            authorization: request.authorization,
            priority,
        })
    }
}

impl From<Dispatch> for DispatchBatch {
    fn from(dispatch: Dispatch) -> Self {
        Self {
            descriptor_hash: dispatch.descriptor_hash,
            class: dispatch.priority.into(),
            allows_extra_sets: dispatch.priority == Priority::Normal,
            requests: vec![DispatchedRequest {
                request_id: dispatch.request_id,
                statement: dispatch.statement,
                authorization: dispatch.authorization,
            }],
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dispatch {
    pub request_id: RequestId,
    pub descriptor_hash: Hash,
    pub statement: Statement,
    pub authorization: RequesterSignature,
    pub priority: Priority,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum CoordinatorToGateway {
    Signed {
        request_id: RequestId,
        signature: Signature,
        attempt_count: u32,
        attempts: Vec<AttemptSummary>,
    },
    /// Sent once policy declines and exclusions together leave fewer than t members.
    PolicyDeclined {
        request_id: RequestId,
        declines: Vec<(MemberIndex, Signed<PolicyDecline>)>,
    },
    /// A hint that fewer than t members are usable here, or that the queue is full. The gateway
    /// tries the next coordinator without waiting for its timeout.
    Unable {
        request_id: RequestId,
    },
    /// Resent until acknowledged.
    Transcript(Box<Transcript>),
    // Tag 4 was the heartbeat of release 0.1.0.
    /// The currently demoted signers, for display only.
    SlowSigners(Vec<SlowSigner>) = 5,
    /// The heartbeat, which goes to every gateway, and at once on a new link. A coordinator is
    /// working if `ready_signer_count` is not zero.
    Status {
        /// The signers that have offered commitments on their links, or zero while none answers.
        ready_signer_count: u32,
        credit: Credit,
    },
    /// Ends the answer to [`GatewayToCoordinator::Leader`], after the recent results. Lists the
    /// requests that are still running, which the leader adopts or cancels.
    Retained {
        request_ids: Vec<RequestId>,
    },
    /// Every set needs a member that is offline or has failed this request. Sent once per dispatch.
    /// The coordinator keeps the request, and retries it with backoff.
    Blocked {
        request_id: RequestId,
        offline_mask: MemberMask,
        declined_mask: MemberMask,
        /// The members that are overdue, or whose replies were unusable.
        silent_mask: MemberMask,
        declines: Vec<(MemberIndex, Signed<PolicyDecline>)>,
        /// The transient declines, for display only.
        decline_reasons: Vec<(MemberIndex, DeclineReason)>,
    },
    /// A member's unverified answer to `QueryDecline`.
    DeclineStatus {
        operator_key: PublicKey,
        status: Box<Signed<DeclineStatus>>,
    },
    /// Equivalent to one `Signed` for each element.
    SignedBatch(Vec<SignedRequest>),
    Pong {
        sent_at_us: u64,
        /// The time from a dispatch to its result in a typical group, without queueing. Zero if unknown.
        signing_time_us: u32,
    },
    /// An unverified hint that the signer with this operator key has just missed a timeout.
    SignerStalled(PublicKey),
    /// Starts the answer to [`GatewayToCoordinator::Leader`], if the coordinator obeys permits.
    CountsAttempts,
    AttemptReport(AttemptReport),
    /// P4: a covering set of a first dispatch is the third unverified attempt of these members.
    ThirdAttempt {
        request_id: RequestId,
        member_mask: MemberMask,
    },
    /// To each gateway but the leader: a member may have three attempts of this request. If the
    /// receiver comes to lead, it permits no further one before it has the reports.
    SharedRequest(RequestId),
}

/// P4: the sender starts no further attempt of the request without a new permit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AttemptReport {
    pub request_id: RequestId,
    /// Of the last [`GatewayToCoordinator::PermitAttempt`] for any request, or 0 before the first.
    pub serial: u64,
    /// The attempts in which each member's share is missing, unchecked or invalid.
    pub counts: AttemptCounts,
    /// Unless it is empty, the sender waits for a permit for t of these members.
    pub candidate_mask: MemberMask,
    /// The members that answer nothing on their link to the sender, not even a ping.
    pub silent_mask: MemberMask,
    /// The members that the sender has heard since it was last denied a permit.
    pub responsive_mask: MemberMask,
}

/// The fields of [`CoordinatorToGateway::Signed`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedRequest {
    pub request_id: RequestId,
    pub signature: Signature,
    pub attempt_count: u32,
    pub attempts: Vec<AttemptSummary>,
}

impl From<SignedRequest> for CoordinatorToGateway {
    fn from(result: SignedRequest) -> Self {
        Self::Signed {
            request_id: result.request_id,
            signature: result.signature,
            attempt_count: result.attempt_count,
            attempts: result.attempts,
        }
    }
}

/// How much a leader may have dispatched to a coordinator, and neither had answered nor cancelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Credit {
    pub request_count: u32,
    /// The sum of the statements' sizes.
    pub size_bytes: u64,
}

impl Credit {
    /// Both ends apply this, so that no grant makes a request wait forever.
    pub fn raise_to_minimum(self) -> Self {
        Self {
            request_count: self.request_count.max(32),
            size_bytes: self.size_bytes.max(4 * crate::MAX_PAYLOAD_BYTES as u64),
        }
    }
}

/// A coordinator's unverified account of one attempt, for display only. Bit i of each mask is
/// member index i.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct AttemptSummary {
    /// Milliseconds from the coordinator's receipt of the dispatch.
    pub start_offset_ms: u32,
    pub selected_mask: MemberMask,
    /// Members that had not answered when the request finished.
    pub silent_mask: MemberMask,
    pub declined_mask: MemberMask,
    pub invalid_mask: MemberMask,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SlowSigner {
    pub operator_key: PublicKey,
    pub round_trip_ms: u32,
    pub failure_count: u32,
}
