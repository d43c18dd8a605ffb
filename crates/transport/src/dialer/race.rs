//! Races a peer's endpoints until one has a session (RFC 8305, section 5).
//!
//! Each round dials every endpoint that has no attempt in progress, so one that hangs delays no other's retry.

use std::{
    collections::{HashMap, HashSet},
    future::pending,
    io,
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{
    sync::{Mutex, Notify},
    time::{Instant, sleep, sleep_until},
};

use super::{
    backoff::Backoff,
    endpoints::{Endpoint, EndpointTable},
};
use crate::{
    BoxedStream, Connector, LinkOptions, StreamFuture,
    error::LinkError,
    handshake::{self, Session},
};

/// RFC 8305's Connection Attempt Delay.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

pub(super) struct Handshaker {
    pub config: Arc<rustls::ClientConfig>,
    pub options: LinkOptions,
    pub connector: Arc<dyn Connector>,
}

/// What the attempts of one race share.
#[derive(Default)]
struct Race {
    round_started: Notify,
    /// Held from an attempt's hello on. A listener replaces a peer's link with its next one, so a loser's
    /// hello would end the winner's link.
    hello_lock: Mutex<()>,
}

impl Handshaker {
    pub async fn race_endpoints(
        &self,
        addresses: &[String],
        endpoints: &mut EndpointTable,
        backoff: &mut Backoff,
    ) -> (Endpoint, Session) {
        let race = &Race::default();
        let mut attempts = FuturesUnordered::new();
        let mut pending_endpoints = HashSet::new();
        // Of the current round. `None` before the first.
        let mut dialed_endpoints: Option<HashSet<Endpoint>> = None;
        let mut next_attempt_at = None;
        let mut has_round_reached_listener = false;
        let mut last_errors = HashMap::new();
        loop {
            let next_endpoint = dialed_endpoints.as_ref().and_then(|dialed| {
                (endpoints.list_endpoints(addresses).into_iter()).find(|endpoint| {
                    !dialed.contains(endpoint) && !pending_endpoints.contains(endpoint)
                })
            });
            let is_round_complete = next_endpoint.is_none();
            let attempt_delay = async {
                if let Some(deadline) = next_attempt_at {
                    sleep_until(deadline).await;
                }
                next_endpoint
            };
            tokio::select! {
                biased;
                Some((endpoint, result)) = attempts.next() => {
                    pending_endpoints.remove(&endpoint);
                    let error: LinkError = match result {
                        Ok(session) => return (endpoint, session),
                        Err(error) => error,
                    };
                    next_attempt_at = None;
                    has_round_reached_listener |= !matches!(error, LinkError::Connect(_));
                    backoff.record_failure(!has_round_reached_listener);
                    log_new_error(&mut last_errors, endpoint, &error);
                }
                () = endpoints.wait_for_answer() => {}
                Some(endpoint) = attempt_delay => {
                    next_attempt_at = Some(Instant::now() + ATTEMPT_DELAY);
                    dialed_endpoints.get_or_insert_default().insert(endpoint.clone());
                    pending_endpoints.insert(endpoint.clone());
                    attempts.push(async move {
                        let result = self.connect_session(&endpoint.socket_address, race).await;
                        (endpoint, result)
                    });
                }
                () = backoff.wait_for_round(), if is_round_complete => {
                    backoff.start_delay();
                    endpoints.start_lookups(addresses);
                    dialed_endpoints = Some(HashSet::new());
                    has_round_reached_listener = false;
                    race.round_started.notify_waiters();
                }
            }
        }
    }

    async fn connect_session(
        &self,
        socket_address: &str,
        race: &Race,
    ) -> Result<Session, LinkError> {
        handshake::limit_duration(&self.options, async {
            let stream =
                (self.connect_stream(socket_address, race).await).map_err(LinkError::Connect)?;
            let stream = handshake::connect_tls(stream, self.config.clone()).await?;
            let _hello_guard = race.hello_lock.lock().await;
            handshake::exchange_hellos(stream, &self.options).await
        })
        .await
    }

    /// The kernel repeats a SYN after a second at best, and up to 8 s before Linux 6.15. So each later round
    /// sends a new one. The first connection stays open, since the round trip may be longer than a round.
    async fn connect_stream(&self, socket_address: &str, race: &Race) -> io::Result<BoxedStream> {
        let mut first = self.connector.connect(socket_address);
        let mut latest: StreamFuture<'_> = Box::pin(pending());
        loop {
            let next_round = async {
                sleep(ATTEMPT_DELAY).await;
                race.round_started.notified().await;
            };
            tokio::select! {
                biased;
                result = &mut first => return result,
                result = &mut latest => return result,
                () = next_round => latest = self.connector.connect(socket_address),
            }
        }
    }
}

/// One line per cause, not one per retry.
fn log_new_error(
    last_errors: &mut HashMap<Endpoint, String>,
    endpoint: Endpoint,
    error: &LinkError,
) {
    let error = error.to_string();
    if last_errors.get(&endpoint) != Some(&error) {
        let Endpoint {
            address,
            socket_address,
        } = &endpoint;
        tracing::warn!(
            address,
            socket_address,
            error,
            "cannot establish a link; retrying"
        );
        last_errors.insert(endpoint, error);
    }
}
