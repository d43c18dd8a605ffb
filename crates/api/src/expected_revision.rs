//! The precondition of a call that replaces a stored value. A call can reach a gateway after its
//! client has repeated it elsewhere and has made later calls.

use axum::{extract::FromRequestParts, http::request::Parts};
use frostproof_store::StoreReader;

use crate::{
    arrival::ArrivalRevision,
    extract::parse_header,
    problem::{ErrorCode, Problem},
};

/// A header, since release 0.4.0 rejects an unknown field or query parameter.
const REVISION_FIELD: &str = "If-Revision";

#[derive(Clone, Copy)]
pub(crate) struct ExpectedRevision(pub Option<u64>);

impl ExpectedRevision {
    /// The caller's command must conflict unless `stored_revision` is still the stored one.
    pub fn check_revision(
        self,
        arrival: ArrivalRevision,
        reader: &StoreReader,
        stored_revision: u64,
    ) -> Result<(), Problem> {
        match self.0 {
            Some(expected) if expected != stored_revision => Err(Problem::new(
                ErrorCode::RevisionChanged,
                format!(
                    "{REVISION_FIELD} is {expected}, but the stored revision is {stored_revision}: another call has changed the value"
                ),
            )),
            Some(_) => Ok(()),
            None => arrival.check_revision(reader, stored_revision),
        }
    }
}

impl<S: Sync> FromRequestParts<S> for ExpectedRevision {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _state: &S) -> Result<Self, Problem> {
        parse_header(&parts.headers, REVISION_FIELD).map(Self)
    }
}
