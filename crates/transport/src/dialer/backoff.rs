//! When a dialer starts its next round of attempts (`journal/decisions/dialing.md`).

use std::{
    sync::{Arc, Mutex, MutexGuard, OnceLock},
    time::Duration,
};

use tokio::{
    sync::watch,
    time::{Instant, sleep_until},
};

use crate::LinkOptions;

/// The longest backoff of a node that has no link of a group, while the listener is down. Such a dial
/// costs no handshake, and the node has no other work.
const URGENT_BACKOFF: Duration = Duration::from_millis(250);
/// With this many links to interchangeable peers, the node can still lose two.
const SUFFICIENT_LINK_COUNT: usize = 3;
/// A further link waits for up to this many further backoffs, within the longest one. The handshakes of a listener
/// that restarts quickly then take a part of its peers' CPUs, and not all (`journal/decisions/zone-return.md`).
const MAX_EXTRA_BACKOFF_FACTOR: f64 = 3.0;
/// The links of hung peers stay up. So the extra backoff ends when no link has received a frame for this long.
const MAX_SILENCE: Duration = Duration::from_secs(1);

/// The dialers of one node for the peers of one role.
#[derive(Clone, Debug, Default)]
pub struct DialerGroup {
    links: watch::Sender<GroupLinks>,
    last_frame_at: Arc<Mutex<Option<Instant>>>,
    has_interchangeable_peers: bool,
    /// One wake-up of an idle node sends the heartbeats of all these links.
    pub(super) tick_origin: Arc<OnceLock<Instant>>,
}

#[derive(Debug, Default)]
struct GroupLinks {
    count: usize,
    /// When `count` last rose from 0.
    first_link_at: Option<Instant>,
}

impl DialerGroup {
    /// Redials a lost peer less often while others are connected. That suits coordinators, but not
    /// gateways, of which a restarted one may become the leader.
    pub fn for_interchangeable_peers() -> Self {
        Self {
            has_interchangeable_peers: true,
            ..Self::default()
        }
    }

    /// The link counts until the guard is dropped.
    pub(super) fn count_link(&self) -> impl Drop {
        self.links.send_modify(|links| {
            if links.count == 0 {
                links.first_link_at = Some(Instant::now());
            }
            links.count += 1;
        });
        scopeguard::guard((), |()| self.links.send_modify(|links| links.count -= 1))
    }

    pub(super) fn record_frame(&self) {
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

    async fn wait_for_links(&self, condition: impl FnMut(&GroupLinks) -> bool) {
        let _ = self.links.subscribe().wait_for(condition).await;
    }
}

pub(super) struct Backoff {
    group: DialerGroup,
    min_delay: Duration,
    max_delay: Duration,
    delay: Duration,
    was_connected: bool,
    /// False if the last failure followed a TCP handshake, so that a retry costs the listener CPU time.
    is_listener_down: bool,
    /// `None` if the next round may start at once.
    deadlines: Option<Deadlines>,
}

struct Deadlines {
    urgent: Instant,
    regular: Instant,
    extended: Instant,
}

impl Backoff {
    pub fn new(options: &LinkOptions, group: DialerGroup) -> Self {
        Self {
            group,
            min_delay: options.min_reconnect_backoff,
            max_delay: options.max_reconnect_backoff,
            delay: options.min_reconnect_backoff,
            was_connected: false,
            is_listener_down: true,
            deadlines: None,
        }
    }

    /// Starts the delay before the next round, and doubles the one after it.
    pub fn start_delay(&mut self) {
        let (now, jitter) = (Instant::now(), rand::random_range(0.5..1.0));
        let regular = now + self.delay.mul_f64(jitter);
        let extra_factor = match self.group.has_interchangeable_peers && self.was_connected {
            true => rand::random_range(0.0..MAX_EXTRA_BACKOFF_FACTOR),
            false => 0.0,
        };
        self.deadlines = Some(Deadlines {
            urgent: now + URGENT_BACKOFF.mul_f64(jitter),
            regular,
            extended: (regular + self.delay.mul_f64(extra_factor))
                .min(now + self.max_delay.mul_f64(jitter)),
        });
        self.delay = self.delay.saturating_mul(2).min(self.max_delay);
    }

    pub fn skip_delay(&mut self) {
        self.deadlines = None;
    }

    pub fn record_failure(&mut self, is_listener_down: bool) {
        self.is_listener_down = is_listener_down;
    }

    pub fn record_lost_link(&mut self, lifetime: Duration) {
        self.was_connected = true;
        // A peer that closes every link at once is a failure too.
        self.is_listener_down = lifetime >= self.max_delay;
        if self.is_listener_down {
            self.delay = self.min_delay;
        }
        self.start_delay();
    }

    /// Cancel safe.
    pub async fn wait_for_round(&self) {
        let (Some(deadlines), group) = (&self.deadlines, &self.group) else {
            return;
        };
        let urgent = async {
            sleep_until(deadlines.urgent).await;
            // Peers that stopped together return together. If each node stopped hurrying at its first link,
            // no peer would have all nodes.
            let is_recent = |at: Instant| at.elapsed() < self.max_delay;
            let is_urgent =
                |links: &GroupLinks| links.count == 0 || links.first_link_at.is_some_and(is_recent);
            group.wait_for_links(is_urgent).await;
        };
        let regular = async {
            sleep_until(deadlines.regular).await;
            tokio::select! {
                () = group.wait_for_links(|links| links.count < SUFFICIENT_LINK_COUNT) => {}
                () = group.wait_for_silence() => {}
            }
        };
        tokio::select! {
            () = urgent, if self.is_listener_down => {}
            () = regular => {}
            () = sleep_until(deadlines.extended) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Returns a backoff that has just lost a link which its peer closed at once.
    fn start_backoff(group: &DialerGroup, delay: Duration) -> Backoff {
        let options = LinkOptions {
            min_reconnect_backoff: delay,
            max_reconnect_backoff: delay,
            ..LinkOptions::default()
        };
        let mut backoff = Backoff::new(&options, group.clone());
        backoff.record_lost_link(Duration::ZERO);
        backoff
    }

    /// Returns the remaining delay while another link of the group keeps receiving frames.
    async fn measure_delay(backoff: &Backoff) -> Duration {
        let started_at = Instant::now();
        backoff.group.record_frame();
        while (timeout(MAX_SILENCE / 2, backoff.wait_for_round()).await).is_err() {
            assert!(started_at.elapsed() <= backoff.max_delay * 4);
            backoff.group.record_frame();
        }
        started_at.elapsed()
    }

    /// Moves the extended deadline beyond the end of the test, and waits for the regular one.
    async fn enter_extension(backoff: &mut Backoff) {
        let deadlines = backoff.deadlines.as_mut().unwrap();
        deadlines.extended += SECOND * 1_000_000;
        sleep_until(deadlines.regular).await;
        backoff.group.record_frame();
    }

    #[tokio::test(start_paused = true)]
    async fn backoff_is_extended_only_while_enough_links_are_up() {
        let group = DialerGroup::for_interchangeable_peers();
        let mut links = Vec::from_iter((0..SUFFICIENT_LINK_COUNT).map(|_| group.count_link()));
        assert!(measure_delay(&start_backoff(&group, SECOND)).await <= SECOND * 4);
        let mut backoff = start_backoff(&group, SECOND);
        enter_extension(&mut backoff).await;
        let mut wait = std::pin::pin!(backoff.wait_for_round());
        assert!(timeout(MAX_SILENCE / 4, &mut wait).await.is_err());
        links.pop();
        assert!(timeout(Duration::ZERO, wait).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn links_to_hung_peers_delay_no_reconnection() {
        let group = DialerGroup::for_interchangeable_peers();
        let _links = Vec::from_iter((0..SUFFICIENT_LINK_COUNT).map(|_| group.count_link()));
        for _ in 0..10 {
            let backoff = start_backoff(&group, SECOND);
            assert!(timeout(SECOND, backoff.wait_for_round()).await.is_ok());
        }

        let mut backoff = start_backoff(&group, SECOND);
        enter_extension(&mut backoff).await;
        let mut wait = std::pin::pin!(backoff.wait_for_round());
        for _ in 0..4 {
            group.record_frame();
            assert!(timeout(MAX_SILENCE / 2, &mut wait).await.is_err());
        }
        assert!(timeout(MAX_SILENCE, wait).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn stopped_listener_is_urgent_until_the_group_has_had_a_link_for_one_backoff() {
        let group = DialerGroup::default();
        let mut backoff = start_backoff(&group, SECOND * 2);
        assert!(measure_delay(&backoff).await >= SECOND);

        backoff.record_failure(true);
        backoff.start_delay();
        assert!(measure_delay(&backoff).await <= URGENT_BACKOFF);

        let link = group.count_link();
        backoff.start_delay();
        assert!(measure_delay(&backoff).await <= URGENT_BACKOFF);

        sleep(SECOND * 2).await;
        backoff.start_delay();
        let mut wait = std::pin::pin!(backoff.wait_for_round());
        assert!(timeout(SECOND / 2, &mut wait).await.is_err());
        drop(link);
        assert!(timeout(Duration::ZERO, wait).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn busy_links_delay_no_reconnection_beyond_the_longest_backoff() {
        let group = DialerGroup::for_interchangeable_peers();
        let _links = Vec::from_iter((0..SUFFICIENT_LINK_COUNT).map(|_| group.count_link()));
        let max_delay = LinkOptions::default().max_reconnect_backoff;
        for _ in 0..100 {
            let delay = measure_delay(&start_backoff(&group, max_delay)).await;
            assert!(delay <= max_delay, "{delay:?}");
        }
    }
}
