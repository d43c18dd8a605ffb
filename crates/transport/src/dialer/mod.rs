//! Keeps one outgoing link established.

mod backoff;
mod endpoints;
mod race;
#[cfg(test)]
mod tests;

use std::{future::pending, sync::Arc};

use tokio::{sync::watch, time::Instant};
use tokio_util::sync::CancellationToken;

pub use self::backoff::DialerGroup;
use self::{
    backoff::Backoff,
    endpoints::{Endpoint, EndpointTable},
    race::Handshaker,
};
use crate::{
    Connector, EventSink, Identity, LinkOptions, PeerKey, TaskGuard, connection::Connection,
    handshake::Session,
};

/// Dials `address` (`host:port`), expects `peer_key` there, and redials with jittered backoff until
/// the guard or the receiver of `events` is dropped.
pub fn spawn_dialer(
    identity: Identity,
    address: String,
    peer_key: PeerKey,
    options: LinkOptions,
    connector: Arc<dyn Connector>,
    events: impl Into<EventSink>,
) -> TaskGuard {
    let group = DialerGroup::default();
    spawn_dialer_in_group(
        identity,
        watch::channel(vec![address]).1,
        peer_key,
        options,
        connector,
        events,
        group,
    )
}

/// Like [`spawn_dialer`], but the backoff depends on the other links of `group`.
///
/// `addresses` is not empty, and the first is preferred. The dialer leaves an address, even one that is no
/// longer listed, only once another has completed a handshake. So a mistaken address ends no link.
pub fn spawn_dialer_in_group(
    identity: Identity,
    addresses: watch::Receiver<Vec<String>>,
    peer_key: PeerKey,
    options: LinkOptions,
    connector: Arc<dyn Connector>,
    events: impl Into<EventSink>,
    group: DialerGroup,
) -> TaskGuard {
    let address_file =
        (options.address_directory.as_ref()).map(|directory| directory.join(hex::encode(peer_key)));
    let mut dialer = Dialer {
        addresses,
        endpoints: EndpointTable::new(connector.clone(), address_file),
        backoff: Backoff::new(&options, group.clone()),
        handshaker: Handshaker {
            config: identity.build_client_config(peer_key),
            options,
            connector,
        },
    };
    let events = events.into();
    TaskGuard::spawn(|cancellation| async move {
        dialer.maintain_link(&events, &group, &cancellation).await;
    })
}

struct Dialer {
    addresses: watch::Receiver<Vec<String>>,
    endpoints: EndpointTable,
    backoff: Backoff,
    handshaker: Handshaker,
}

impl Dialer {
    async fn maintain_link(
        &mut self,
        events: &EventSink,
        group: &DialerGroup,
        cancellation: &CancellationToken,
    ) {
        let mut preferred_session = None;
        loop {
            let (endpoint, session) = match preferred_session.take() {
                Some(session) => session,
                None => tokio::select! {
                    biased;
                    () = cancellation.cancelled() => return,
                    () = events.wait_until_closed() => return,
                    session = self.connect_session(None) => session,
                },
            };
            tracing::debug!(%endpoint, "link established");
            self.endpoints.record_success(&endpoint);
            let connected_at = Instant::now();
            let connection = Connection::new(session, &self.handshaker.options, &group.tick_origin);
            let closing = cancellation.child_token();
            let serve = async {
                let _link_guard = group.count_link();
                let reason = (connection.run(events, &closing, || group.record_frame())).await;
                tracing::info!(address = endpoint.address, %reason, "link ended");
                closing.cancel();
            };
            let search = async {
                let search = self.connect_session(Some(&endpoint.address));
                let session = closing.run_until_cancelled(search).await;
                closing.cancel();
                session
            };
            ((), preferred_session) = tokio::join!(serve, search);
            self.backoff.record_lost_link(connected_at.elapsed());
        }
    }

    /// While there is a link to `linked_address`, only the preferred address is dialed, if it is another.
    async fn connect_session(&mut self, linked_address: Option<&str>) -> (Endpoint, Session) {
        loop {
            let listed = self.addresses.borrow_and_update().clone();
            let candidates = match linked_address {
                Some(address) if address == listed[0] => Vec::new(),
                Some(_) => listed[..1].to_vec(),
                None => self.endpoints.append_last_working_address(&listed),
            };
            let race = async {
                if candidates.is_empty() {
                    return pending().await;
                }
                let (endpoints, backoff) = (&mut self.endpoints, &mut self.backoff);
                // Boxed, so that thousands of established links do not each hold the state of a race.
                Box::pin((self.handshaker).race_endpoints(&candidates, endpoints, backoff)).await
            };
            let change = async {
                (self
                    .addresses
                    .wait_for(|addresses| *addresses != listed)
                    .await)
                    .is_ok()
            };
            tokio::select! {
                biased;
                true = change => self.backoff.skip_delay(),
                session = race => return session,
            }
        }
    }
}
