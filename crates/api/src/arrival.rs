//! What this gateway had applied when a call arrived. A call without its optional precondition is bound
//! to that, since the gateway can be suspended while its client repeats the call and makes later ones.
//!
//! The gateway may instead have lagged when the call arrived. So a change fails only a call that was
//! delayed, with 503, and a repetition succeeds. Each extractor must precede the one that waits for a
//! read barrier.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{
    extract::{FromRef, FromRequestParts},
    http::request::Parts,
};
use frostproof_store::{RequestStatus, StoreReader, TokenRecord, Totals};
use tokio::time::Instant;

use crate::{extract::Path, local_state::LocalState, problem::Problem};

/// The shortest retention period, and less than a client takes to give up a call.
const MIN_DELAY: Duration = Duration::from_secs(1);
/// A resumed gateway reads the calls in its sockets against a state that is more than a tick old.
const MIN_RUNNING_DELAY_MS: u64 = 2000;

#[derive(Clone, Copy)]
pub(crate) struct ArrivalTime {
    instant: Instant,
    running_ms: u64,
}

impl ArrivalTime {
    pub fn now(reader: &StoreReader) -> Self {
        Self {
            instant: Instant::now(),
            running_ms: reader.get_running_ms(),
        }
    }

    fn is_call_delayed(self, reader: &StoreReader) -> bool {
        self.instant.elapsed() >= MIN_DELAY
            || reader.get_running_ms() >= self.running_ms + MIN_RUNNING_DELAY_MS
    }
}

#[derive(Clone, Copy)]
pub(crate) struct ArrivalRevision {
    pub time: ArrivalTime,
    pub revision: u64,
}

impl ArrivalRevision {
    pub fn check_revision(self, reader: &StoreReader, stored_revision: u64) -> Result<(), Problem> {
        match self.revision != stored_revision && self.time.is_call_delayed(reader) {
            true => Err(Problem::from_unavailable(format!(
                "the revision has changed from {} to {stored_revision} during the call",
                self.revision
            ))),
            false => Ok(()),
        }
    }
}

pub(crate) struct Arrival {
    time: ArrivalTime,
    retention_revision: u64,
    publisher_change_count: u64,
}

impl<S: Sync> FromRequestParts<S> for Arrival
where
    Arc<LocalState>: FromRef<S>,
{
    type Rejection = Infallible;

    async fn from_request_parts(_parts: &mut Parts, router: &S) -> Result<Self, Infallible> {
        let reader = &Arc::<LocalState>::from_ref(router).reader;
        Ok(Self {
            time: ArrivalTime::now(reader),
            retention_revision: reader.get_retention_policy().revision,
            publisher_change_count: reader.get_publisher_change_count(),
        })
    }
}

impl Arrival {
    pub fn get_retention_revision(&self) -> ArrivalRevision {
        ArrivalRevision {
            time: self.time,
            revision: self.retention_revision,
        }
    }

    /// Fails if a publisher that equals `record` may have been added or removed since. Blocks.
    pub fn check_publisher(
        &self,
        reader: &StoreReader,
        record: &TokenRecord,
    ) -> Result<(), Problem> {
        if reader.get_publisher_change_count() == self.publisher_change_count
            || !self.time.is_call_delayed(reader)
        {
            return Ok(());
        }
        let is_equal =
            |other: &TokenRecord| other.name == record.name && other.scope == record.scope;
        // In this order, so that a concurrent removal hides none.
        match reader.list_tokens().iter().any(|other| is_equal(other))
            || (reader.list_revoked_tokens()?.iter()).any(|other| is_equal(&other.record))
        {
            true => Err(Problem::from_unavailable(
                "an equal publisher may have been added or removed during the call",
            )),
            false => Ok(()),
        }
    }
}

/// For a call whose path has a request's id.
pub(crate) struct RequestArrival {
    time: ArrivalTime,
    totals: Totals,
    may_have_been_stored: bool,
}

impl<S: Send + Sync> FromRequestParts<S> for RequestArrival
where
    Arc<LocalState>: FromRef<S>,
{
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, router: &S) -> Result<Self, Infallible> {
        let reader = &Arc::<LocalState>::from_ref(router).reader;
        let path = Path::<String>::from_request_parts(parts, router).await;
        let id = path.ok().and_then(|Path(id)| id.parse().ok());
        Ok(Self {
            time: ArrivalTime::now(reader),
            totals: reader.get_totals(),
            may_have_been_stored: id.is_some_and(|id| reader.may_contain_request(&id)),
        })
    }
}

impl RequestArrival {
    /// Fails if `stored` may have the id of an earlier request that retention has deleted since.
    pub fn check_request(
        &self,
        reader: &StoreReader,
        stored: &RequestStatus,
    ) -> Result<(), Problem> {
        let min_earlier_sequence = match self.may_have_been_stored {
            true => self.totals.pruned_count,
            false => self.totals.accepted_count,
        };
        match stored.header.idempotency_key.is_some()
            && stored.sequence >= self.totals.accepted_count
            && reader.get_totals().pruned_count > min_earlier_sequence
            && self.time.is_call_delayed(reader)
        {
            true => Err(Problem::from_unavailable(
                "the request's idempotency key may have been reused during the call",
            )),
            false => Ok(()),
        }
    }
}
