//! Answers calls from the store: repeated calls and rejections. Neither has a command of its own
//! that shows the token to be valid, so the token is checked here, after a read barrier.

use std::mem;

use frostproof_protocol::{Hash, Manifest, Priority, RequestId};
use frostproof_store::{GroupBinding, RequestHeader, RequestOrigin, RequestStatus, StoreReader};

use super::{Acknowledged, Answer, calls::AnswerSlot};
use crate::{
    group_binding::{create_mismatch_problem, resolve_request_group},
    problem::{ErrorCode, Problem},
};

/// Holds no payload, because it outlives a call whose client disconnects.
pub(super) struct WaitingRequest {
    pub slot: AnswerSlot,
    pub token_hash: Hash,
    pub id: RequestId,
    pub statement_hash: Hash,
    pub priority: Priority,
    /// The answer unless the request is stored.
    pub rejection: Option<Box<Problem>>,
    /// What this call proposed. The log may commit that twice, and report the second response.
    pub proposed: Option<Box<(RequestHeader, RequestOrigin)>>,
}

/// A request whose answer does not depend on the stored ones.
struct RejectedRequest {
    slot: AnswerSlot,
    token_hash: Hash,
    problem: Problem,
}

#[derive(Default)]
pub struct LookUp {
    /// Set while the next look-up of that priority waits for this one.
    priority: Option<Priority>,
    /// Whether the local store holds each request's own command, whose commit replaces the barrier.
    follows_commits: bool,
    waiting_requests: Vec<WaitingRequest>,
    rejected_requests: Vec<RejectedRequest>,
}

pub struct LookUpResult {
    /// Of the look-up that has ended. `None` if no other waits for it.
    pub(super) priority: Option<Priority>,
    pub(super) answers: Vec<(AnswerSlot, Answer)>,
    archived_requests: Vec<WaitingRequest>,
}

/// Repeated requests whose outcomes are in the object store. The next look-up does not wait for it.
pub(crate) struct ArchiveLookUp(Vec<WaitingRequest>);

/// One look-up of each priority runs at a time. The requests that arrive meanwhile share the next
/// one, and its read barrier.
#[derive(Default)]
pub(super) struct LookUpQueue {
    /// Indexed by `Priority`.
    next: [LookUp; 2],
    is_running: [bool; 2],
    /// These wait for no barrier, and so for no other look-up.
    applied_requests: Vec<WaitingRequest>,
}

impl LookUpQueue {
    pub fn push_request(&mut self, waiting: WaitingRequest) {
        self.next[waiting.priority as usize]
            .waiting_requests
            .push(waiting);
    }

    /// The local store must hold a command that was proposed for `waiting`.
    pub fn push_applied_request(&mut self, waiting: WaitingRequest) {
        self.applied_requests.push(waiting);
    }

    /// Answers with `problem`, unless the token turns out to be revoked.
    pub fn push_rejection(
        &mut self,
        slot: AnswerSlot,
        token_hash: Hash,
        priority: Priority,
        problem: Problem,
    ) {
        (self.next[priority as usize].rejected_requests).push(RejectedRequest {
            slot,
            token_hash,
            problem,
        });
    }

    pub fn poll_look_up(&mut self) -> Option<LookUp> {
        if !self.applied_requests.is_empty() {
            return Some(LookUp {
                follows_commits: true,
                waiting_requests: mem::take(&mut self.applied_requests),
                ..LookUp::default()
            });
        }
        let priority = [Priority::Normal, Priority::Backfill]
            .into_iter()
            .find(|priority| {
                let next = &self.next[*priority as usize];
                let is_empty =
                    next.waiting_requests.is_empty() && next.rejected_requests.is_empty();
                !is_empty && !self.is_running[*priority as usize]
            })?;
        self.is_running[priority as usize] = true;
        Some(LookUp {
            priority: Some(priority),
            ..mem::take(&mut self.next[priority as usize])
        })
    }

    pub fn end_look_up(&mut self, priority: Priority) {
        let was_running = mem::take(&mut self.is_running[priority as usize]);
        assert!(was_running, "no look-up is running");
    }
}

impl LookUp {
    pub fn needs_barrier(&self) -> bool {
        !self.follows_commits
    }

    /// Returns a result without answers, which lets the next look-up start beside this one.
    pub fn detach(&mut self) -> LookUpResult {
        LookUpResult {
            priority: self.priority.take(),
            answers: Vec::new(),
            archived_requests: Vec::new(),
        }
    }

    /// If `needs_barrier`, `reader` must have passed a read barrier that began after this look-up was emitted.
    pub fn run(self, reader: Result<StoreReader, Problem>, manifest: &Manifest) -> LookUpResult {
        let get_reader = || reader.as_ref().map_err(Problem::clone);
        let rejections = self.rejected_requests.into_iter().map(|rejected| {
            let check = get_reader().and_then(|reader| check_token(reader, &rejected.token_hash));
            (rejected.slot, check.and(Err(rejected.problem)))
        });
        let (mut answers, mut archived_requests) = (Vec::from_iter(rejections), Vec::new());
        for waiting in self.waiting_requests {
            match get_reader().and_then(|reader| waiting.find_answer(reader, manifest)) {
                Err(problem) if problem.needs_archive => archived_requests.push(waiting),
                answer => answers.push((waiting.slot, answer)),
            }
        }
        LookUpResult {
            priority: self.priority,
            answers,
            archived_requests,
        }
    }
}

impl LookUpResult {
    /// A caller whose store has an archive must run the result.
    pub(crate) fn take_archive_look_up(&mut self) -> Option<ArchiveLookUp> {
        Some(ArchiveLookUp(mem::take(&mut self.archived_requests)))
            .filter(|look_up| !look_up.0.is_empty())
    }
}

impl ArchiveLookUp {
    /// `get_reader` is called for each request, and may stop waiting for the object store.
    pub(crate) fn run<'a>(
        self,
        get_reader: impl Fn() -> &'a StoreReader,
        manifest: &Manifest,
    ) -> LookUpResult {
        let answers = (self.0.into_iter()).map(|waiting| {
            let answer = waiting.find_answer(get_reader(), manifest);
            (waiting.slot, answer)
        });
        LookUpResult {
            priority: None,
            answers: answers.collect(),
            archived_requests: Vec::new(),
        }
    }
}

impl WaitingRequest {
    fn find_answer(&self, reader: &StoreReader, manifest: &Manifest) -> Answer {
        let stored = reader.get_request(&self.id);
        let token_check = check_token(reader, &self.token_hash);
        // A conflict shows without the request's segment.
        if stored.is_err()
            && let Some(summary) = reader.get_request_summary(&self.id)?
        {
            token_check.clone()?;
            if summary.statement_hash != self.statement_hash {
                let detail = format!(
                    "the idempotency key was used in group {} with different content",
                    summary.group
                );
                return Err(Problem::new(ErrorCode::IdempotencyKeyReused, detail));
            }
        }
        let stored = stored?;
        match (stored, self.proposed.as_deref()) {
            // This call's own command is stored, so its token was valid after the call began.
            (Some(mut stored), Some((header, origin)))
                if stored.header == *header && stored.origin.as_ref() == Some(origin) =>
            {
                stored.outcome = stored.outcome.filter(|_| token_check.is_ok());
                Acknowledged::from_stored(stored, manifest).map(Box::new)
            }
            (Some(stored), _) => {
                token_check?;
                acknowledge_replay(stored, self.statement_hash, manifest)
            }
            (None, proposed) => {
                token_check?;
                if let Some((header, origin)) = proposed
                    && let Some(GroupBinding::Descriptor(bound_hash)) =
                        reader.get_group_binding(&header.group)
                    && bound_hash != origin.descriptor_hash
                {
                    return Err(create_mismatch_problem(&header.group));
                }
                let detail =
                    "the request with this idempotency key was rejected or deleted during the call";
                Err((self.rejection.as_deref().cloned())
                    .unwrap_or_else(|| Problem::from_unavailable(detail)))
            }
        }
    }
}

/// The driver has checked the expiry by its own clock, and the barrier has updated the running time.
fn check_token(reader: &StoreReader, token_hash: &Hash) -> Result<(), Problem> {
    let token = (reader.get_token(token_hash)).filter(|token| !reader.has_token_expired(token, 0));
    token.map(drop).ok_or_else(Problem::from_revoked_token)
}

fn acknowledge_replay(stored: RequestStatus, statement_hash: Hash, manifest: &Manifest) -> Answer {
    if stored.header.statement_hash != statement_hash {
        let RequestHeader {
            idempotency_key,
            group,
            ..
        } = stored.header;
        let key = idempotency_key.unwrap_or_default();
        let detail =
            format!("idempotency key {key:?} was used in group {group} with different content");
        return Err(Problem::new(ErrorCode::IdempotencyKeyReused, detail));
    }
    Ok(Box::new(Acknowledged {
        is_replayed: true,
        ..Acknowledged::from_stored(stored, manifest)?
    }))
}

impl Acknowledged {
    pub(crate) fn from_stored(stored: RequestStatus, manifest: &Manifest) -> Result<Self, Problem> {
        Ok(Self {
            group: resolve_request_group(manifest, &stored)?,
            header: stored.header,
            origin: stored.origin,
            outcome: stored.outcome,
            is_replayed: false,
        })
    }
}
