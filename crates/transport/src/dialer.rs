//! Keeps one outgoing link established.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until},
};
use tokio_util::sync::CancellationToken;

use crate::{
    Connector, EventSink, Identity, LinkOptions, PeerKey, TaskGuard,
    connection::Connection,
    error::LinkError,
    handshake::{self, Session},
};

/// With this many links of a group up, a further one is not urgent: the node can still lose two.
const SUFFICIENT_LINK_COUNT: usize = 3;
/// Such a link waits for up to this many further backoffs. The handshakes and nonce pools of a restarted
/// listener then take a part of its peers' CPUs, and not all (`journal/zone-return.md`).
const MAX_EXTRA_BACKOFF_FACTOR: f64 = 3.0;
/// The links of hung peers stay up. So the extra backoff ends when no link has received a frame for this long.
const MAX_SILENCE: Duration = Duration::from_secs(1);

/// Counts the established links of dialers whose peers can replace each other.
#[derive(Clone, Debug, Default)]
pub struct DialerGroup {
    link_count: watch::Sender<usize>,
    last_frame_at: Arc<Mutex<Option<Instant>>>,
}

impl DialerGroup {
    /// The link counts until the guard is dropped.
    fn count_link(&self) -> impl Drop {
        self.link_count.send_modify(|link_count| *link_count += 1);
        scopeguard::guard((), |()| {
            self.link_count.send_modify(|link_count| *link_count -= 1)
        })
    }

    fn record_frame(&self) {
        *self.lock_last_frame_at() = Some(Instant::now());
    }

    fn lock_last_frame_at(&self) -> MutexGuard<'_, Option<Instant>> {
        self.last_frame_at
            .lock()
            .expect("dialer group lock is poisoned")
    }

    async fn wait_for_silence(&self) {
        let get_deadline = || self.lock_last_frame_at().map(|at| at + MAX_SILENCE);
        while let Some(deadline) = get_deadline().filter(|deadline| *deadline > Instant::now()) {
            sleep_until(deadline).await;
        }
    }

    /// Extends a `backoff` that has passed, for as long as enough other links are up and one receives frames.
    async fn extend_backoff(&self, backoff: Duration) {
        let mut link_counts = self.link_count.subscribe();
        tokio::select! {
            _ = link_counts.wait_for(|link_count| *link_count < SUFFICIENT_LINK_COUNT) => {}
            () = self.wait_for_silence() => {}
            () = sleep(backoff.mul_f64(rand::random_range(0.0..MAX_EXTRA_BACKOFF_FACTOR))) => {}
        }
    }
}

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

/// Like [`spawn_dialer`], but a link that was lost is redialed less often while `group` has enough others.
///
/// `addresses` is not empty, and the first is preferred. The dialer leaves an address, even one that is no
/// longer listed, only once another has completed a handshake. So a mistaken address ends no link.
pub fn spawn_dialer_in_group(
    identity: Identity,
    mut addresses: watch::Receiver<Vec<String>>,
    peer_key: PeerKey,
    options: LinkOptions,
    connector: Arc<dyn Connector>,
    events: impl Into<EventSink>,
    group: DialerGroup,
) -> TaskGuard {
    let dialer = Dialer {
        config: identity.build_client_config(peer_key),
        options,
        connector,
        events: events.into(),
        group,
        is_connected: watch::Sender::default(),
    };
    TaskGuard::spawn(|cancellation| async move {
        let mut next_address = addresses.borrow().first().cloned();
        while let Some(address) = next_address {
            let cancellation = cancellation.child_token();
            let dial = async {
                dialer.maintain_link(&address, &cancellation).await;
                cancellation.cancel();
            };
            let search = async {
                let search = dialer.find_next_address(&address, &mut addresses);
                let next_address = cancellation.run_until_cancelled(search).await;
                cancellation.cancel();
                next_address
            };
            ((), next_address) = tokio::join!(dial, search);
        }
    })
}

struct Dialer {
    config: Arc<rustls::ClientConfig>,
    options: LinkOptions,
    connector: Arc<dyn Connector>,
    events: EventSink,
    group: DialerGroup,
    is_connected: watch::Sender<bool>,
}

impl Dialer {
    /// Returns the preferred address once it answers or, while `current` has no link, any other that does.
    async fn find_next_address(
        &self,
        current: &str,
        addresses: &mut watch::Receiver<Vec<String>>,
    ) -> String {
        loop {
            let candidates = addresses.borrow_and_update().clone();
            let search = async {
                loop {
                    for (index, address) in candidates.iter().enumerate() {
                        if index > 0 {
                            sleep(self.options.max_reconnect_backoff).await;
                        }
                        let is_useful =
                            address != current && (index == 0 || !*self.is_connected.borrow());
                        // Boxed, so that thousands of dialers do not each hold a second handshake's state.
                        if is_useful && Box::pin(self.connect_session(address)).await.is_ok() {
                            return address.clone();
                        }
                    }
                    sleep(self.options.max_reconnect_backoff).await;
                }
            };
            tokio::select! {
                biased;
                Ok(()) = addresses.changed() => {}
                address = search, if candidates != [current] => return address,
                else => std::future::pending().await,
            }
        }
    }

    async fn connect_session(&self, address: &str) -> Result<Session, LinkError> {
        handshake::limit_duration(&self.options, async {
            let stream = self.connector.connect(address).await?;
            handshake::connect_session(stream, self.config.clone(), &self.options).await
        })
        .await
    }

    async fn maintain_link(&self, address: &str, cancellation: &CancellationToken) {
        let Self {
            options,
            events,
            group,
            ..
        } = self;
        let mut backoff = options.min_reconnect_backoff;
        let mut last_dial_error = None;
        let mut was_connected = false;
        while !events.is_closed() {
            let dialed_at = Instant::now();
            let handshake = self.connect_session(address);
            let backoff_start = match cancellation.run_until_cancelled(handshake).await {
                None => return,
                Some(Ok(session)) => {
                    tracing::debug!(address, "link established");
                    last_dial_error = None;
                    was_connected = true;
                    let _link_guard = group.count_link();
                    let connected_at = Instant::now();
                    let connection = Connection::new(session, options);
                    self.is_connected.send_replace(true);
                    let reason = connection
                        .run(events, cancellation, || group.record_frame())
                        .await;
                    self.is_connected.send_replace(false);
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
            let wait = async {
                sleep_until(backoff_start + backoff.mul_f64(rand::random_range(0.5..1.0))).await;
                if was_connected {
                    group.extend_backoff(backoff).await;
                }
            };
            if cancellation.run_until_cancelled(wait).await.is_none() {
                return;
            }
            backoff = backoff.saturating_mul(2).min(options.max_reconnect_backoff);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    /// Returns the extension of `backoff` while another link of `group` keeps receiving frames.
    async fn measure_extension(group: &DialerGroup, backoff: Duration) -> Duration {
        let started_at = Instant::now();
        let mut wait = std::pin::pin!(group.extend_backoff(backoff));
        group.record_frame();
        while timeout(MAX_SILENCE / 2, &mut wait).await.is_err() {
            assert!(started_at.elapsed() < backoff * 4);
            group.record_frame();
        }
        started_at.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn backoff_is_extended_only_while_enough_links_are_up() {
        let (group, second) = (DialerGroup::default(), Duration::from_secs(1));
        let mut links = Vec::from_iter((0..SUFFICIENT_LINK_COUNT).map(|_| group.count_link()));
        assert!(measure_extension(&group, second).await <= second * 3);
        group.record_frame();
        let mut wait = std::pin::pin!(group.extend_backoff(second * 10_000_000));
        assert!(timeout(Duration::ZERO, &mut wait).await.is_err());
        links.pop();
        assert!(timeout(Duration::ZERO, wait).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn links_to_hung_peers_delay_no_reconnection() {
        let (group, started_at) = (DialerGroup::default(), Instant::now());
        let _links = Vec::from_iter((0..SUFFICIENT_LINK_COUNT).map(|_| group.count_link()));
        for _ in 0..10 {
            group.extend_backoff(Duration::from_secs(2)).await;
        }
        assert!(started_at.elapsed().is_zero());

        let mut wait = std::pin::pin!(group.extend_backoff(Duration::from_secs(10_000_000)));
        for _ in 0..4 {
            group.record_frame();
            assert!(timeout(MAX_SILENCE / 2, &mut wait).await.is_err());
        }
        assert!(timeout(MAX_SILENCE, wait).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue: a restarted listener waits for an extended backoff")]
    async fn known_issue_busy_links_delay_the_reconnection_to_a_restarted_listener() {
        let group = DialerGroup::default();
        let _links = Vec::from_iter((0..SUFFICIENT_LINK_COUNT).map(|_| group.count_link()));
        let backoff = LinkOptions::default().max_reconnect_backoff;
        // Each of these dialers exceeds the limit with a probability of 2 in 3.
        for _ in 0..100 {
            let delay = backoff + measure_extension(&group, backoff).await;
            assert!(
                delay <= 2 * backoff,
                "known issue: a restarted listener waits for an extended backoff: {delay:?}"
            );
        }
    }
}
