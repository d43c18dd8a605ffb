//! Admitted requests wait here in fair order, because the log behind it is first in, first out.

use std::{sync::Arc, time::Duration};

use frostproof_flow::{FairQueue, PAUSE_FACTOR, ROUND_COST, SizeClass, WINDOW_BYTES, compute_cost};
use frostproof_protocol::{Group, Hash, Name, Priority};
use frostproof_store::{
    Command, CommandExpiry, EXPIRY_COMMAND_VERSION, JobRecord, Request, RequestHeader,
    RequestOrigin, RuleChoice, StoreReader,
};

use super::{
    Authorizer,
    submission::ValidRequest,
    window::{MAX_ADDED_BYTES, Reservation, Window},
};
use crate::limits::{CallSize, SMALL_BODY_BYTES};

/// About what a command holds beside its statement.
const HEADER_BYTES: usize = 320;
/// From this duration of a commit on, waiting for a second one delays a release more than sending
/// twice the bytes delays other calls.
const LONG_COMMIT_DURATION: Duration = Duration::from_millis(30);
/// Below this duration, a quarter to a half of a window commits a release faster than its members sign it.
const SHORT_COMMIT_DURATION: Duration = Duration::from_millis(10);

/// Each has its own queue and window, so that no request waits for a much larger one to leave the
/// window, and no live request for backfill. The first is the most urgent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ProposalLane {
    SmallCall,
    LargeCall,
    /// In a large call, and its bytes cost more than its round.
    LargePayload,
    Backfill,
    LargeBackfill,
}

impl ProposalLane {
    const ALL: [Self; 5] = [
        Self::SmallCall,
        Self::LargeCall,
        Self::LargePayload,
        Self::Backfill,
        Self::LargeBackfill,
    ];

    pub fn from_request(request: &ValidRequest, call_size: CallSize) -> Self {
        let size_class = SizeClass::from_size_bytes(request.fields.statement.get_size_bytes());
        match (request.fields.priority, call_size, size_class) {
            (Priority::Normal, CallSize::Small, _) => Self::SmallCall,
            (Priority::Normal, CallSize::Large, SizeClass::Small) => Self::LargeCall,
            (Priority::Normal, CallSize::Large, SizeClass::Large) => Self::LargePayload,
            (Priority::Backfill, _, SizeClass::Small) => Self::Backfill,
            (Priority::Backfill, _, SizeClass::Large) => Self::LargeBackfill,
        }
    }

    pub fn has_large_payloads(self) -> bool {
        matches!(self, Self::LargePayload | Self::LargeBackfill)
    }
}

/// The part of a window that one proposal holds.
pub struct WindowPermit {
    pub(super) lane: ProposalLane,
    reservation: Reservation,
}

struct LaneQueue {
    requests: FairQueue<Name, ValidRequest>,
    window: Window,
}

pub(super) struct ProposalQueue {
    /// Indexed by `ProposalLane`.
    lanes: [LaneQueue; ProposalLane::ALL.len()],
    /// Whether commits were short when the lane of large calls was last idle. Its own queue lengthens
    /// the commits of all lanes, which must not pass for a longer path.
    had_short_commits: bool,
    /// That lane's commits have become long. It drains, and then one proposal measures the path alone.
    is_probing_path: bool,
}

/// Requests for one log entry.
pub struct Proposal {
    permit: WindowPermit,
    pub(super) requests: Vec<ValidRequest>,
}

pub struct AuthorizedProposal {
    pub(super) permit: WindowPermit,
    /// The store's count before the commit.
    accepted_count: u64,
    command_version: u32,
    pub(super) requests: Vec<ProposedRequest>,
}

pub(super) struct ProposedRequest {
    pub request: Arc<Request>,
    pub origin: RequestOrigin,
    pub group: Arc<Group>,
    /// Another gateway committed it while it was queued here, so it needs no command.
    pub is_stored: bool,
    token_hash: Hash,
    /// Set if this command must store the job.
    job: Option<Arc<JobRecord>>,
    rule_choice: Option<Box<RuleChoice>>,
    expiry: CommandExpiry,
}

impl ProposalQueue {
    pub fn new() -> Self {
        let create_lane = |lane| LaneQueue {
            requests: match lane {
                // Consecutive requests of one group are signed together.
                ProposalLane::Backfill => FairQueue::new(|_| 256 * ROUND_COST),
                _ => FairQueue::default(),
            },
            window: Window::default(),
        };
        Self {
            lanes: ProposalLane::ALL.map(create_lane),
            had_short_commits: false,
            is_probing_path: false,
        }
    }

    pub fn push_request(&mut self, lane: ProposalLane, request: ValidRequest) {
        let LaneQueue { requests, window } = &self.lanes[lane as usize];
        if lane == ProposalLane::LargeCall && requests.is_empty() && window.is_empty() {
            self.had_short_commits =
                (self.find_least_base()).is_some_and(|base| base < SHORT_COMMIT_DURATION);
            self.is_probing_path &= self.had_short_commits;
        }
        let cost = compute_cost(request.fields.statement.get_size_bytes());
        (self.lanes[lane as usize].requests).push_back(
            request.group.get_id().clone(),
            request,
            cost,
        );
    }

    pub fn pop_request(&mut self, lane: ProposalLane) -> Option<ValidRequest> {
        Some(self.lanes[lane as usize].requests.pop()?.1)
    }

    pub fn poll_proposal(&mut self) -> Option<Proposal> {
        let lane = ProposalLane::ALL.into_iter().find(|lane| {
            let LaneQueue { requests, window } = &self.lanes[*lane as usize];
            !requests.is_empty()
                && match *lane == ProposalLane::LargeCall && self.is_probing_path {
                    true => window.is_empty(),
                    false => window.has_capacity(self.get_min_window_bytes(*lane)),
                }
        })?;
        let (mut requests, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < SMALL_BODY_BYTES
            && let Some(request) = self.pop_request(lane)
        {
            size_bytes += HEADER_BYTES + request.fields.statement.get_size_bytes();
            size_bytes += (request.caller.as_ref()).map_or(0, |caller| caller.get_claim_bytes());
            requests.push(request);
        }
        let reservation = self.lanes[lane as usize].window.reserve_bytes(size_bytes);
        let permit = WindowPermit { lane, reservation };
        Some(Proposal { permit, requests })
    }

    pub fn record_commit(&mut self, permit: &WindowPermit, duration: Duration) {
        // The duration of a large payload is mostly its own transfer.
        if !permit.lane.has_large_payloads() {
            let had_short_window = self.has_short_window(permit.lane);
            let max_added_bytes = match had_short_window {
                true => WINDOW_BYTES / 4,
                false => MAX_ADDED_BYTES,
            };
            let window = &mut self.lanes[permit.lane as usize].window;
            window.record_commit(&permit.reservation, duration, max_added_bytes);
            if had_short_window {
                self.update_path_probe(&permit.reservation, duration);
            }
        }
    }

    /// Only a commit that had no queue of its lane before it may end the short window.
    fn update_path_probe(&mut self, reservation: &Reservation, duration: Duration) {
        if !reservation.is_first {
            self.is_probing_path |= !self.has_short_window(ProposalLane::LargeCall);
        } else if std::mem::take(&mut self.is_probing_path) {
            self.had_short_commits = duration < SHORT_COMMIT_DURATION;
        }
    }

    fn find_least_base(&self) -> Option<Duration> {
        (self
            .lanes
            .iter()
            .filter_map(|lane| lane.window.get_base_duration()))
        .min()
    }

    fn has_short_window(&self, lane: ProposalLane) -> bool {
        // An idle lane keeps its short duration after the leader has moved away.
        lane == ProposalLane::LargeCall
            && self.had_short_commits
            && (self.is_probing_path
                || self.lanes[lane as usize].window.get_base_duration()
                    < Some(LONG_COMMIT_DURATION))
    }

    fn get_min_window_bytes(&self, lane: ProposalLane) -> usize {
        match lane {
            ProposalLane::Backfill => WINDOW_BYTES / 2,
            _ if self.has_short_window(lane) => WINDOW_BYTES / 4,
            ProposalLane::LargeCall if self.find_least_base() >= Some(LONG_COMMIT_DURATION) => {
                2 * WINDOW_BYTES
            }
            _ => WINDOW_BYTES,
        }
    }

    pub fn release_permit(&mut self, permit: WindowPermit) {
        (self.lanes[permit.lane as usize].window).release_bytes(permit.reservation);
    }
}

impl Proposal {
    pub fn get_priority(&self) -> Priority {
        self.requests[0].fields.priority
    }

    /// Only for `CallSize::Large` does `authorize_requests` read the disk.
    pub fn get_call_size(&self) -> CallSize {
        match self.permit.lane {
            ProposalLane::SmallCall => CallSize::Small,
            _ => CallSize::Large,
        }
    }

    /// Signs the missing authorizations. It comes last, so that rejections and repeated calls are cheap.
    pub fn authorize_requests(
        self,
        authorizer: &Authorizer,
        reader: &StoreReader,
    ) -> AuthorizedProposal {
        let is_large_payload = self.permit.lane.has_large_payloads();
        let mut last_job = None;
        let authorize_request = |request: ValidRequest| {
            let ValidRequest {
                id,
                group,
                fields,
                statement_hash,
                token,
                caller,
                job,
                expiry,
                call_id,
                accepted_at_unix_ms,
                ..
            } = request;
            let header = RequestHeader {
                id,
                group: group.get_id().clone(),
                idempotency_key: fields.idempotency_key,
                release: fields.release,
                priority: fields.priority,
                statement_hash,
                authorization: (fields.authorization)
                    .unwrap_or_else(|| authorizer.sign_authorization(&group, statement_hash)),
                accepted_at_unix_ms,
                deadline_unix_ms: accepted_at_unix_ms + 1000 * fields.deadline_seconds,
            };
            let is_stored =
                is_large_payload && matches!(reader.get_request_summary(&id), Ok(Some(_)));
            // An earlier command stores the job for this one only if both have the same conditions. A job
            // that is already stored can end before this commit.
            let (job, rule_choice) = job.unzip();
            let job = job.filter(|job| {
                let job_with_conditions =
                    (job.clone(), rule_choice.clone(), expiry, token.token_hash);
                !is_stored
                    && last_job.replace(job_with_conditions.clone()) != Some(job_with_conditions)
            });
            ProposedRequest {
                job,
                rule_choice,
                expiry,
                request: Arc::new(Request {
                    header,
                    statement: fields.statement,
                }),
                origin: RequestOrigin {
                    descriptor_hash: group.descriptor_hash,
                    call_id,
                    token_id: token.id.clone(),
                    caller,
                },
                group,
                is_stored,
                token_hash: token.token_hash,
            }
        };
        AuthorizedProposal {
            permit: self.permit,
            accepted_count: reader.get_totals().accepted_count,
            command_version: reader.get_command_version(),
            requests: self.requests.into_iter().map(authorize_request).collect(),
        }
    }
}

impl AuthorizedProposal {
    /// Returns how long the proposal keeps its permit after its commit.
    pub(super) fn compute_pause(
        &self,
        commit_duration: Duration,
        reader: &StoreReader,
    ) -> Option<Duration> {
        let is_log_shared = || {
            reader.get_totals().accepted_count > self.accepted_count + self.requests.len() as u64
        };
        (self.permit.lane.has_large_payloads() && is_log_shared())
            .then(|| commit_duration * PAUSE_FACTOR)
    }

    /// Returns whether the log ignores the expiries, so that the proposer must check them.
    pub fn lacks_expiries(&self) -> bool {
        self.command_version < EXPIRY_COMMAND_VERSION
    }

    pub fn has_expired(&self, reader: &StoreReader) -> bool {
        let (totals, running_ms) = (reader.get_totals(), reader.get_running_ms());
        (self.requests.iter()).any(|proposed| proposed.expiry.has_passed(&totals, running_ms))
    }

    /// May yield none.
    pub fn create_commands(&self) -> impl Iterator<Item = Command> {
        let requests = self.requests.iter().filter(|proposed| !proposed.is_stored);
        requests.map(|proposed| {
            let (request, origin) = (proposed.request.clone(), proposed.origin.clone());
            let mut command = Command::Accept { request, origin };
            if let Some(job) = proposed.job.clone() {
                command = Command::WithJob {
                    job,
                    command: Box::new(command),
                };
            }
            let rule_choice = proposed.rule_choice.as_deref().copied();
            (command.guard_submission(proposed.expiry, rule_choice, self.command_version))
                .require_token(proposed.token_hash)
        })
    }
}
