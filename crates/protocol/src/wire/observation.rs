//! Between a gateway and a signer. Except for pings, only the gateway leader sends, and a signer
//! answers on the link with the highest announced term.

use std::{fmt, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Accusation, Canonical, Case, EquivocationProof, Evidence, ExclusionBundle, Hash, PolicyDecline,
    PolicyReason, PublicKey, RequestId, RoundHeader, Signed, Transcript,
};

/// The most headers in one [`SignerToGateway::Headers`].
pub const MAX_HEADER_BATCH_SIZE: usize = 1024;

/// How long a signer keeps a header for resending. Its reports can go to a deposed leader or into a
/// half-open link until the transport has closed that link (100 s) and dialed again (17 s).
pub const HEADER_RETENTION: Duration = Duration::from_secs(120);

/// A signer spreads the headers that it resends over at most this time.
pub const MAX_HEADER_RESEND_TIME: Duration = Duration::from_secs(60);

/// After f + 1 accusations, the time that the other members have to show equivocation. It covers a round
/// trip of 3 s, and the second that a header may wait for its report.
pub const OBJECTION_TIMEOUT: Duration = Duration::from_secs(4);

/// The most ids in one [`SignerToGateway::FetchEvidence`].
pub const MAX_EVIDENCE_FETCH_COUNT: usize = 4;

/// The most ids in one [`GatewayToSigner::Leader`]. It leaves 256 bytes of a frame for the other fields,
/// and for those that forwarding adds.
pub const MAX_LEADER_ID_COUNT: usize = (super::MAX_FRAME_BYTES - 256) / size_of::<Hash>();

/// A [`LeaderPart`] has 1 MiB of ids.
const PART_ID_COUNT: usize = 1 << 15;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum GatewayToSigner {
    /// Starts a term or a link, and lists all bans and the exclusions of the signer's groups. The
    /// signer fetches those that it lacks, and resends its recent headers and any equivocation
    /// proofs, because a new leader holds none of them. Open cases follow.
    Leader { term: u64, evidence_ids: Vec<Hash> },
    /// A fetched or newly committed exclusion or ban.
    Evidence(Evidence),
    /// Resent until the signer answers or the case is closed.
    Case(Box<Case>),
    /// From the leader if a case is overdue, and from a follower while the leader does not reach the signer.
    Ping,
    /// Precedes a refusal by policy.
    QueryDecline {
        query: DeclineQuery,
        /// By the leader's monotonic clock.
        sent_at_us: u64,
    },
    /// Precedes the dispatch of a job's first request in a group, and answers `FetchJobToken`.
    JobToken(Arc<JobToken>),
    /// Consecutive parts replace a `Leader` with over `MAX_LEADER_ID_COUNT` ids. Since link version 5.
    LeaderPart(LeaderPart),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeaderPart {
    pub term: u64,
    /// The index of its first id in the whole list.
    pub start_index: u64,
    /// The length of the whole list.
    pub total_count: u64,
    pub evidence_ids: Vec<Hash>,
}

impl GatewayToSigner {
    /// Returns a `Leader`, or its parts if it would exceed a frame. A signer of 0.4.0 gets no part, since
    /// with an incomplete list it would sign beside excluded members.
    pub fn create_announcement(term: u64, evidence_ids: Vec<Hash>) -> Vec<Self> {
        if evidence_ids.len() <= MAX_LEADER_ID_COUNT {
            return vec![Self::Leader { term, evidence_ids }];
        }
        let create_part = |(index, ids): (usize, &[Hash])| {
            Self::LeaderPart(LeaderPart {
                term,
                start_index: (index * PART_ID_COUNT) as u64,
                total_count: evidence_ids.len() as u64,
                evidence_ids: ids.to_vec(),
            })
        };
        (evidence_ids
            .chunks(PART_ID_COUNT)
            .enumerate()
            .map(create_part))
        .collect()
    }
}

/// A CI job's ID token, which is bound to `job_key`. The signer verifies all three fields.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct JobToken {
    pub job_key: PublicKey,
    /// The requester key of the rule that the token matches.
    pub publisher_key: PublicKey,
    pub token: String,
}

impl fmt::Debug for JobToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the token of job {}", self.job_key)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SignerToGateway {
    FetchEvidence {
        evidence_ids: Vec<Hash>,
    },
    /// Headers that the signer verified. Sent within a second, and never empty.
    Headers(Vec<Signed<RoundHeader>>),
    CaseAnswer {
        case_id: Hash,
        answer: CaseAnswer,
    },
    /// Two conflicting headers that one signer received.
    Equivocation(Box<EquivocationProof>),
    Transcript(Box<Transcript>),
    /// An exclusion that the leader's list lacks. Resent until the leader announces it. A ban that
    /// the list lacks is returned as `Equivocation`.
    Exclusion(Box<ExclusionBundle>),
    /// Goes to the sender of the `Ping`.
    Pong,
    /// Goes to the sender of the `QueryDecline`. All other messages go to the leader.
    DeclineStatus {
        query: DeclineQuery,
        /// Copied from the `QueryDecline`, since the answers to several can be in flight.
        sent_at_us: u64,
        decline: Option<CurrentDecline>,
    },
    /// The hook took `SLOW_HOOK_DURATION` or more to deny the request, whose dispatch may have ended
    /// meanwhile.
    SlowDenial(RequestId),
    /// A round of this group has an authorization by an unknown key.
    FetchJobToken {
        descriptor_hash: Hash,
        job_key: PublicKey,
    },
}

/// The shortest lease of a dispatch.
pub const SLOW_HOOK_DURATION: Duration = Duration::from_secs(5);

/// Identifies a request, as a [`PolicyDecline`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct DeclineQuery {
    pub descriptor_hash: Hash,
    pub statement_hash: Hash,
    pub requester_key: PublicKey,
    pub request_id: RequestId,
}

impl From<&PolicyDecline> for DeclineQuery {
    fn from(decline: &PolicyDecline) -> Self {
        Self {
            descriptor_hash: decline.descriptor_hash,
            statement_hash: decline.statement_hash,
            requester_key: decline.requester_key,
            request_id: decline.request_id,
        }
    }
}

/// A signer's latest decline of a request under its policy in force, unless it has allowed the
/// statement since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CurrentDecline {
    pub reason: PolicyReason,
    /// By the signer's monotonic clock.
    pub age_ms: u64,
    /// How long the hook ran, or 0 if a rule declined.
    pub hook_duration_ms: u64,
}

/// A signer's answer to a query that a coordinator has relayed. The signer signs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeclineStatus {
    pub query: DeclineQuery,
    /// Copied from the query. A coordinator cannot predict it, so it cannot collect answers ahead.
    pub nonce: Hash,
    pub decline: Option<CurrentDecline>,
}

impl Canonical for DeclineStatus {
    const DOMAIN_TAG: &'static str = "frostproof/v1/decline-status";
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CaseAnswer {
    Accuse(Box<Signed<Accusation>>),
    Equivocation(Box<EquivocationProof>),
    /// The signer is the accused, or its verdict was not "invalid".
    Abstain,
}
