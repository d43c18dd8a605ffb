//! The leader's part: the peers that it reaches through a follower.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use frostproof_flow::PING_TIMEOUT;
use frostproof_protocol::PublicKey;

use super::{FollowerReport, LeaderToFollower, RouteId};
use crate::{Output, REACHABILITY_INTERVAL};

#[derive(Default)]
pub(crate) struct Routes {
    /// The gateways to which this one has a link that can forward.
    followers: BTreeMap<PublicKey, Follower>,
    routes: BTreeMap<PublicKey, Route>,
    /// For each peer that only followers reach, for how long that has been so, less the time in which
    /// it has not. One late heartbeat then does not restart a confirmation.
    confirmed_times: BTreeMap<PublicKey, Duration>,
    opened_count: u64,
    outputs: VecDeque<Output>,
}

#[derive(Default)]
struct Follower {
    route_count: usize,
    /// Its last heartbeat, or the start of its first route.
    heard_at: Duration,
    sending_keys: Vec<PublicKey>,
}

pub(super) struct Route {
    pub id: RouteId,
    pub follower: PublicKey,
    pub opened_at: Duration,
    /// Whether the peer has opened a link to this gateway since.
    pub has_direct_link: bool,
}

impl Routes {
    pub(crate) fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Even a standby sends these.
    pub(crate) fn push_output(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub(crate) fn contains(&self, peer: &PublicKey) -> bool {
        self.routes.contains_key(peer)
    }

    pub(super) fn find_route(&self, peer: &PublicKey) -> Option<&Route> {
        self.routes.get(peer)
    }

    pub(super) fn set_direct_link(&mut self, peer: &PublicKey, has_direct_link: bool) {
        if let Some(route) = self.routes.get_mut(peer) {
            route.has_direct_link = has_direct_link;
        }
    }

    pub(super) fn is_open(&self, follower: &PublicKey, id: &RouteId) -> bool {
        (self.routes.get(&id.peer))
            .is_some_and(|route| (&route.follower, &route.id) == (follower, id))
    }

    pub(crate) fn has_follower(&self, key: &PublicKey) -> bool {
        self.followers.contains_key(key)
    }

    pub(super) fn add_follower(&mut self, key: PublicKey) {
        self.followers.entry(key).or_default();
    }

    /// Its routes must be closed.
    pub(super) fn remove_follower(&mut self, key: &PublicKey) {
        let route_count = self
            .followers
            .remove(key)
            .map_or(0, |state| state.route_count);
        assert_eq!(route_count, 0, "follower {key} still has routes");
    }

    pub(super) fn list_peers(&self, follower: &PublicKey) -> Vec<PublicKey> {
        let routes = self
            .routes
            .values()
            .filter(|route| route.follower == *follower);
        routes.map(|route| route.id.peer).collect()
    }

    pub(super) fn record_heartbeat(
        &mut self,
        now: Duration,
        key: PublicKey,
        sending_keys: Vec<PublicKey>,
    ) {
        match self
            .followers
            .get_mut(&key)
            .filter(|state| state.route_count > 0)
        {
            Some(state) => (state.heard_at, state.sending_keys) = (now, sending_keys),
            None => self.push_output(Output::SendToFollower(key, LeaderToFollower::CloseAll)),
        }
    }

    /// Returns whether a large message of the route's peer is arriving at its follower.
    pub(super) fn is_sending(&self, route: &Route) -> bool {
        self.followers[&route.follower]
            .sending_keys
            .contains(&route.id.peer)
    }

    pub(crate) fn is_any_sending(&self) -> bool {
        self.routes.values().any(|route| self.is_sending(route))
    }

    /// Returns each follower that has routes, and whether its heartbeats have ended.
    pub(super) fn list_used_followers(&self, now: Duration) -> Vec<(PublicKey, bool)> {
        (self
            .followers
            .iter()
            .filter(|(_, state)| state.route_count > 0))
        .map(|(key, state)| (*key, now >= state.heard_at + PING_TIMEOUT))
        .collect()
    }

    /// Returns the first follower after the peer's present one, cyclically, for which `is_reached`
    /// holds. So successive routes try every follower.
    pub(super) fn select_follower(
        &self,
        peer: &PublicKey,
        reports: &[FollowerReport],
        is_reached: impl Fn(&FollowerReport) -> bool,
    ) -> Option<PublicKey> {
        let present = self.routes.get(peer).map(|route| route.follower);
        (reports.iter())
            .filter(|report| Some(report.key) != present && self.has_follower(&report.key))
            .filter(|report| is_reached(report))
            .map(|report| report.key)
            .min_by_key(|key| (Some(*key) < present, *key))
    }

    /// Call it once per interval, with each peer that needs a route and its confirmation time.
    /// Returns those whose need has lasted that long.
    pub(super) fn confirm_needs<T>(
        &mut self,
        needs: BTreeMap<PublicKey, (Duration, T)>,
    ) -> Vec<(PublicKey, T)> {
        self.confirmed_times.retain(|peer, time| {
            if !needs.contains_key(peer) {
                *time = time.saturating_sub(REACHABILITY_INTERVAL);
            }
            !time.is_zero()
        });
        let confirmed = needs.into_iter().filter(|(peer, (confirmation_time, _))| {
            let time = self.confirmed_times.entry(*peer).or_default();
            *time += REACHABILITY_INTERVAL;
            *time > *confirmation_time
        });
        confirmed.map(|(peer, (_, value))| (peer, value)).collect()
    }

    /// The peer must have no route. Its direct link is closed, so that a new one shows its recovery.
    pub(super) fn open_route(
        &mut self,
        now: Duration,
        term: u64,
        peer: PublicKey,
        follower: PublicKey,
    ) {
        self.opened_count += 1;
        let id = RouteId {
            peer,
            term,
            number: self.opened_count,
        };
        let route = Route {
            id,
            follower,
            opened_at: now,
            has_direct_link: false,
        };
        assert!(
            self.routes.insert(peer, route).is_none(),
            "peer {peer} has a route"
        );
        self.confirmed_times.remove(&peer);
        let state = self
            .followers
            .get_mut(&follower)
            .expect("the follower has a link");
        if state.route_count == 0 {
            (state.heard_at, state.sending_keys) = (now, Vec::new());
        }
        state.route_count += 1;
        self.outputs.extend([
            Output::Disconnect(peer),
            Output::SendToFollower(follower, LeaderToFollower::Open(id)),
        ]);
    }

    pub(super) fn close_route(&mut self, peer: &PublicKey) -> Option<Route> {
        let route = self.routes.remove(peer)?;
        (self
            .followers
            .get_mut(&route.follower)
            .expect("the follower has a link"))
        .route_count -= 1;
        self.push_output(Output::SendToFollower(
            route.follower,
            LeaderToFollower::Close(route.id),
        ));
        Some(route)
    }

    /// Addresses an output to the follower if its peer has a route. The outputs for the forwarded
    /// receivers of a document are queued.
    pub(crate) fn route_output(&mut self, output: Output) -> Output {
        let (route, message) = match output {
            Output::SendToCoordinator(peer, message)
                if let Some(route) = self.routes.get(&peer) =>
            {
                (route, LeaderToFollower::ToCoordinator(route.id, message))
            }
            Output::SendToSigner(peer, message) if let Some(route) = self.routes.get(&peer) => {
                (route, LeaderToFollower::ToSigner(route.id, message))
            }
            Output::Disconnect(peer) if let Some(route) = self.routes.get(&peer) => {
                (route, LeaderToFollower::Close(route.id))
            }
            Output::SendDocument(mut peers, document) => {
                for peer in peers.extract_if(.., |peer| self.routes.contains_key(peer)) {
                    let route = &self.routes[&peer];
                    let message = LeaderToFollower::Document(route.id, document);
                    self.outputs
                        .push_back(Output::SendToFollower(route.follower, message));
                }
                return Output::SendDocument(peers, document);
            }
            output => return output,
        };
        Output::SendToFollower(route.follower, message)
    }
}
