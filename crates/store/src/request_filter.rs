//! What a listing selects.

use std::ops::{Range, RangeInclusive};

use frostproof_formats::{Subjects, get_subjects};
use frostproof_protocol::{Name, PublicKey, RequestId, Statement};

use crate::{RequestHeader, RequestOrigin, RequestResult, RequestStatus};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestState {
    Pending,
    Signed,
    Refused,
}

/// A request must match each field.
#[derive(Clone, Debug, Default)]
pub struct RequestFilter {
    pub group: Option<Name>,
    pub release: Option<String>,
    pub state: Option<RequestState>,
    pub token_id: Option<String>,
    /// A range that holds few requests, since all of them are read for each page.
    pub ids: Option<RangeInclusive<RequestId>>,
    /// `ALGORITHM:HEX`, in lower case. One subject must have both this and `name`.
    pub digest: Option<String>,
    pub name: Option<String>,
    pub requester: Option<RequesterFilter>,
    pub accepted_unix_ms: Option<Range<u64>>,
}

/// A request must match any field.
#[derive(Clone, Debug, Default)]
pub struct RequesterFilter {
    /// Of the authorization.
    pub key: Option<PublicKey>,
    pub caller_name: String,
    /// Of the tokens with that name, for the requests that were stored without their caller.
    pub token_ids: Vec<String>,
    /// Of the trusted publishers whose requester key is `key`. Their jobs authorize with keys of their own.
    pub publisher_ids: Vec<String>,
}

impl RequestStatus {
    pub fn get_state(&self) -> RequestState {
        match self.outcome.as_ref().map(|outcome| &outcome.result) {
            None => RequestState::Pending,
            Some(RequestResult::Signed { .. }) => RequestState::Signed,
            Some(RequestResult::Refused { .. }) => RequestState::Refused,
        }
    }
}

impl RequestFilter {
    pub(crate) fn has_subject(&self) -> bool {
        self.digest.is_some() || self.name.is_some()
    }

    /// Whether it has a text that a caller could guess, to learn what other groups have signed.
    pub(crate) fn has_guessable_label(&self) -> bool {
        self.has_subject() || self.release.is_some() || self.requester.is_some()
    }

    /// Ignores `digest` and `name`.
    pub(crate) fn matches_status(&self, status: &RequestStatus) -> bool {
        let (header, origin) = (&status.header, status.origin.as_ref());
        (self.group.as_ref()).is_none_or(|group| *group == header.group)
            && (self.release.is_none() || self.release == header.release)
            && (self.token_id.as_ref())
                .is_none_or(|id| origin.is_some_and(|origin| origin.token_id == *id))
            && (self.ids.as_ref()).is_none_or(|ids| ids.contains(&header.id))
            && self.state.is_none_or(|state| state == status.get_state())
            && (self.requester.as_ref()).is_none_or(|requester| requester.matches(header, origin))
            && self.matches_time(header.accepted_at_unix_ms)
    }

    pub(crate) fn matches_time(&self, accepted_at_unix_ms: u64) -> bool {
        (self.accepted_unix_ms.as_ref()).is_none_or(|times| times.contains(&accepted_at_unix_ms))
    }

    pub(crate) fn select_subjects(&self, statement: &Statement) -> Subjects {
        get_subjects(statement).select_subjects(|subject| {
            (self.name.is_none() || self.name.as_deref() == subject.get_name())
                && (self.digest.as_ref())
                    .is_none_or(|digest| subject.iter_digests().any(|other| other == digest))
        })
    }
}

impl RequesterFilter {
    pub(crate) fn matches(&self, header: &RequestHeader, origin: Option<&RequestOrigin>) -> bool {
        self.key == Some(header.authorization.requester_key)
            || origin.is_some_and(|origin| self.publisher_ids.contains(&origin.token_id))
            || origin.is_some_and(|origin| match &origin.caller {
                Some(caller) => caller.name == self.caller_name,
                None => self.token_ids.contains(&origin.token_id),
            })
    }
}
