//! What the API needs from the replicated log.

use std::time::Duration;

use bytes::Bytes;
use frostproof_replication::{Committed, ProposalClass, Replica, Route, Status};
use futures::future::BoxFuture;

/// The log cannot serve the call now. The outcome of a proposal is unknown.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct LogError(pub String);

/// Implemented by [`Replica`], and by modelled logs in tests. The API applies its own timeouts.
pub trait CommandLog: Send + Sync + 'static {
    /// Returns the state machine's responses once `commands` are durable on a majority (D1).
    fn propose(
        &self,
        class: ProposalClass,
        commands: Vec<Bytes>,
    ) -> BoxFuture<'_, Result<Committed, LogError>>;

    /// Returns once the local state contains every command that was committed before the call.
    fn read_barrier(&self) -> BoxFuture<'_, Result<(), LogError>>;

    fn get_status(&self) -> Status;

    /// A log that has no distances between its replicas ignores it.
    fn record_call(&self, _client_round_trips: &[(usize, Duration)]) {}

    fn get_route(&self) -> Option<Route> {
        None
    }
}

impl CommandLog for Replica {
    fn propose(
        &self,
        class: ProposalClass,
        commands: Vec<Bytes>,
    ) -> BoxFuture<'_, Result<Committed, LogError>> {
        Box::pin(async move {
            self.propose_in_class(class, commands)
                .await
                .map_err(|error| LogError(error.to_string()))
        })
    }

    fn read_barrier(&self) -> BoxFuture<'_, Result<(), LogError>> {
        Box::pin(async { self.read_barrier().await.map_err(|error| LogError(error.0)) })
    }

    fn get_status(&self) -> Status {
        Replica::get_status(self)
    }

    fn record_call(&self, client_round_trips: &[(usize, Duration)]) {
        Replica::record_call(self, client_round_trips);
    }

    fn get_route(&self) -> Option<Route> {
        Replica::get_route(self)
    }
}
