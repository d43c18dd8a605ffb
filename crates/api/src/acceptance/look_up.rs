//! Answers calls from the store: repeated calls, and rejections of requests that may be stored.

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
    pub id: RequestId,
    pub statement_hash: Hash,
    /// The answer unless the request is stored.
    pub rejection: Option<Problem>,
    /// What this call proposed. The log may commit that twice, and report the second response.
    pub proposed: Option<Box<(RequestHeader, RequestOrigin)>>,
}

pub struct LookUp<Call>(pub(super) Vec<WaitingCall<Call>>);

impl<Call> LookUp<Call> {
    /// `reader` must have passed a read barrier that began after this look-up was emitted.
    pub fn run(
        self,
        reader: Result<StoreReader, Problem>,
        manifest: &Manifest,
    ) -> impl Iterator<Item = (Call, Answer)> {
        self.0.into_iter().map(move |waiting| {
            let WaitingCall { call, id, statement_hash, rejection, proposed } = waiting;
            let answer = reader.as_ref().map_err(Problem::clone).and_then(|reader| {
                let Some(stored) = reader.get_request(&id)? else {
                    let detail = "the request with this idempotency key was rejected or deleted during the call";
                    return Err(rejection.unwrap_or_else(|| Problem::new(ErrorCode::Unavailable, detail)));
                };
                let mut request = acknowledge_replay(stored, statement_hash, manifest)?;
                request.is_replayed = (proposed.as_deref()).is_none_or(|(header, origin)| *header != request.header || Some(origin) != request.origin.as_ref());
                Ok(request)
            });
            (call, answer)
        })
    }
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
