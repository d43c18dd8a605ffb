//! Answers calls from the store: repeated calls and rejections. Neither has a command of its own
//! that shows the token to be valid, so the token is checked here, after a read barrier.

use frostproof_protocol::{Hash, Manifest, RequestId};
use frostproof_store::{RequestHeader, RequestOrigin, RequestStatus, StoreReader};

use super::{Acknowledged, Answer};
use crate::{
    group_binding::resolve_request_group,
    problem::{ErrorCode, Problem},
};

/// Holds no payload, because it outlives a call whose client disconnects.
pub(super) struct WaitingCall<Call> {
    pub call: Call,
    pub token_hash: Hash,
    pub id: RequestId,
    pub statement_hash: Hash,
    /// The answer unless the request is stored.
    pub rejection: Option<Problem>,
    /// What this call proposed. The log may commit that twice, and report the second response.
    pub proposed: Option<Box<(RequestHeader, RequestOrigin)>>,
}

/// A call whose answer depends on no stored request.
pub(super) struct RejectedCall<Call> {
    pub call: Call,
    pub token_hash: Hash,
    pub problem: Problem,
}

pub struct LookUp<Call> {
    pub(super) waiting_calls: Vec<WaitingCall<Call>>,
    pub(super) rejected_calls: Vec<RejectedCall<Call>>,
}

impl<Call> Default for LookUp<Call> {
    fn default() -> Self {
        Self {
            waiting_calls: Vec::new(),
            rejected_calls: Vec::new(),
        }
    }
}

impl<Call> LookUp<Call> {
    pub(super) fn is_empty(&self) -> bool {
        self.waiting_calls.is_empty() && self.rejected_calls.is_empty()
    }

    /// `reader` must have passed a read barrier that began after this look-up was emitted.
    pub fn run(
        self,
        reader: Result<StoreReader, Problem>,
        manifest: &Manifest,
    ) -> Vec<(Call, Answer)> {
        let get_reader = || reader.as_ref().map_err(Problem::clone);
        let rejections = self.rejected_calls.into_iter().map(|rejected| {
            let check = get_reader().and_then(|reader| check_token(reader, &rejected.token_hash));
            (rejected.call, check.and(Err(rejected.problem)))
        });
        let answers = self.waiting_calls.into_iter().map(|waiting| {
            let answer = get_reader().and_then(|reader| waiting.find_answer(reader, manifest));
            (waiting.call, answer)
        });
        rejections.chain(answers).collect()
    }
}

impl<Call> WaitingCall<Call> {
    fn find_answer(&self, reader: &StoreReader, manifest: &Manifest) -> Answer {
        let stored = reader.get_request(&self.id)?;
        let token_check = check_token(reader, &self.token_hash);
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
            (None, _) => {
                token_check?;
                let detail =
                    "the request with this idempotency key was rejected or deleted during the call";
                Err((self.rejection.clone()).unwrap_or_else(|| Problem::from_unavailable(detail)))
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
