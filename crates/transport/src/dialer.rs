//! Keeps one outgoing link established.

use std::sync::Arc;

use tokio::time::Instant;

use crate::{
    Connector, EventSink, Identity, LinkOptions, PeerKey, TaskGuard, connection::Connection,
    handshake,
};

/// Dials `address` (`host:port`, resolved at each dial), expects `peer_key` there, and redials with
/// jittered backoff until the guard or the receiver of `events` is dropped.
pub fn spawn_dialer(
    identity: Identity,
    address: String,
    peer_key: PeerKey,
    options: LinkOptions,
    connector: Arc<dyn Connector>,
    events: impl Into<EventSink>,
) -> TaskGuard {
    let events = events.into();
    let config = identity.build_client_config(peer_key);
    TaskGuard::spawn(|cancellation| async move {
        let mut backoff = options.min_reconnect_backoff;
        let mut last_dial_error = None;
        while !events.is_closed() {
            let dialed_at = Instant::now();
            let handshake = handshake::limit_duration(&options, async {
                let stream = connector.connect(&address).await?;
                handshake::connect_session(stream, config.clone(), &options).await
            });
            let backoff_start = match cancellation.run_until_cancelled(handshake).await {
                None => return,
                Some(Ok(session)) => {
                    tracing::debug!(address, "link established");
                    last_dial_error = None;
                    let connected_at = Instant::now();
                    let connection = Connection::new(session, &options);
                    let reason = connection.run(&events, &cancellation).await;
                    tracing::info!(address, %reason, "link ended");
                    // A peer that closes every link at once is a failure too.
                    if connected_at.elapsed() >= options.max_reconnect_backoff {
                        backoff = options.min_reconnect_backoff;
                    }
                    Instant::now()
                }
                Some(Err(error)) => {
                    // One line per cause, not one per retry.
                    let error = error.to_string();
                    if last_dial_error.as_ref() != Some(&error) {
                        tracing::warn!(address, error, "cannot establish a link; retrying");
                        last_dial_error = Some(error);
                    }
                    // A dial that timed out has already waited.
                    dialed_at
                }
            };
            let delay = tokio::time::sleep_until(
                backoff_start + backoff.mul_f64(rand::random_range(0.5..1.0)),
            );
            if cancellation.run_until_cancelled(delay).await.is_none() {
                return;
            }
            backoff = backoff.saturating_mul(2).min(options.max_reconnect_backoff);
        }
    })
}
