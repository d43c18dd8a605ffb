//! The leader reaches a coordinator or a signer that it lacks through a follower (P2, P4).
//!
//! A *route* replaces the peer's link. The follower passes on the leader's announcement, so the peer
//! takes it for the leader and needs no knowledge of routes (`journal/decisions/forwarding.md`).

mod messages;
mod relay;
mod routes;

use std::{collections::BTreeMap, time::Duration};

use frostproof_protocol::{PublicKey, Role};
use frostproof_transport::LinkVersion;

pub use self::messages::{FollowerToLeader, LeaderToFollower, RouteId};
pub(crate) use self::{relay::Relay, routes::Routes};
use crate::{Gateway, Output, REACHABILITY_INTERVAL, Reachability, Time};

/// Exceeds the age of a follower's report, which may still list a coordinator that is lost to all.
const URGENT_CONFIRMATION_TIME: Duration = REACHABILITY_INTERVAL.saturating_mul(3);
/// A peer that has just started has this long to reach the leader too, unless a request needs it.
const CONFIRMATION_TIME: Duration = Duration::from_secs(1);
/// A coordinator whose link works only at times changes its route no more often.
const MIN_ROUTE_AGE: Duration = Duration::from_secs(1);
/// Each route starts with an announcement, and with the signer's recent headers.
const MAX_NEW_ROUTES_PER_INTERVAL: usize = 100;

/// From a voter that the leader hears.
#[derive(Clone, Debug)]
pub struct FollowerReport {
    pub node_index: usize,
    pub key: PublicKey,
    pub reachability: Reachability,
}

impl Gateway {
    /// A gateway counts as connected while this one has a link of version 4 to its `address`.
    pub fn handle_connect(&mut self, now: Time, peer: PublicKey) {
        self.context.now = now;
        self.routes.set_direct_link(&peer, true);
        match self.context.manifest.get_peer(&peer).map(|peer| peer.role) {
            Some(Role::Gateway) => self.routes.add_follower(peer),
            Some(Role::Signer) if self.routes.contains(&peer) => self.close_route(peer),
            _ if self.routes.contains(&peer) => {}
            _ => self.attach_peer(peer),
        }
    }

    pub fn handle_disconnect(&mut self, now: Time, peer: PublicKey) {
        self.context.now = now;
        if self.routes.has_follower(&peer) {
            self.close_routes(&peer);
            self.routes.remove_follower(&peer);
            self.relay.remove_gateway(&peer);
        } else if self.routes.contains(&peer) {
            self.routes.set_direct_link(&peer, false);
        } else {
            self.relay.remove_peer(&peer);
            self.detach_peer(peer);
        }
    }

    /// For the end of a link that `gateway` has opened to this one.
    pub fn handle_leader_disconnect(&mut self, gateway: PublicKey) {
        self.relay.remove_gateway(&gateway);
    }

    /// `is_leader` says whether the replica follows `sender`.
    pub fn handle_leader_message(
        &mut self,
        sender: PublicKey,
        is_leader: bool,
        message: LeaderToFollower,
    ) {
        let context = &self.context;
        self.relay.handle_leader_message(sender, message, |id| {
            is_leader
                && self.term.is_none()
                && (context.connected_signers.contains(&id.peer)
                    || context.connected_coordinators.contains(&id.peer))
        });
    }

    pub fn handle_follower_message(
        &mut self,
        now: Time,
        sender: PublicKey,
        message: FollowerToLeader,
    ) {
        self.context.now = now;
        match message {
            FollowerToLeader::Heartbeat { sending_keys } => {
                (self.routes).record_heartbeat(now.monotonic, sender, sending_keys)
            }
            FollowerToLeader::Closed(id)
            | FollowerToLeader::FromCoordinator(id, _)
            | FollowerToLeader::FromSigner(id, _)
                if !self.routes.is_open(&sender, &id) => {}
            FollowerToLeader::Closed(id) => self.close_route(id.peer),
            FollowerToLeader::FromCoordinator(id, message) => {
                self.process_coordinator_message(now, id.peer, message)
            }
            FollowerToLeader::FromSigner(id, message) => {
                self.process_signer_message(now, id.peer, message)
            }
        }
    }

    /// A follower's driver calls this every [`REACHABILITY_INTERVAL`], with the coordinators from
    /// which it is receiving a large message.
    pub fn send_relay_heartbeats(&mut self, sending_keys: &[PublicKey]) {
        self.relay.send_heartbeats(sending_keys);
    }

    /// The leader's driver calls this every [`REACHABILITY_INTERVAL`], before `select_successor`.
    pub fn update_routes(&mut self, now: Time, reports: &[FollowerReport]) {
        let Some(term) = self.term else { return };
        self.context.now = now;
        for (key, is_silent) in self.routes.list_used_followers(now.monotonic) {
            if is_silent {
                self.handle_disconnect(now, key);
                self.routes.push_output(Output::Disconnect(key));
            } else if reports.iter().all(|report| report.key != key) {
                self.close_routes(&key);
            }
        }
        let mut needs = self.check_coordinator_routes(reports);
        needs.append(&mut self.list_signer_needs(reports));
        for (peer, follower) in
            (self.routes.confirm_needs(needs).into_iter()).take(MAX_NEW_ROUTES_PER_INTERVAL)
        {
            let get_name = |key| {
                self.context
                    .manifest
                    .get_peer(key)
                    .map(|peer| tracing::field::display(&peer.name))
            };
            tracing::info!(
                peer = get_name(&peer),
                follower = get_name(&follower),
                "forwarding through a follower"
            );
            self.routes.close_route(&peer);
            self.detach_peer(peer);
            self.routes.open_route(now.monotonic, term, peer, follower);
            // The peer's release is unknown, so no exclusion may rely on it (P6).
            self.record_link_version(now, peer, LinkVersion::V3);
            self.attach_peer(peer);
        }
    }

    /// Ends the routes that a direct link can replace, and returns the coordinators that need a new one.
    fn check_coordinator_routes(
        &mut self,
        reports: &[FollowerReport],
    ) -> BTreeMap<PublicKey, (Duration, PublicKey)> {
        let (now, manifest) = (self.context.now.monotonic, self.context.manifest.clone());
        let min_timeout = self.dispatcher.take_leader_timeout();
        let reachable_keys = self
            .dispatcher
            .list_reachable_coordinators(now, min_timeout);
        self.is_isolated = self.dispatcher.is_isolated(now, min_timeout);
        let confirmation_time = match self.dispatcher.has_requests() {
            true => URGENT_CONFIRMATION_TIME,
            false => CONFIRMATION_TIME,
        };
        let mut needs = BTreeMap::new();
        for entry in &manifest.get_document().coordinators {
            let key = entry.key;
            let is_listed = |report: &FollowerReport| report.reachability.has_coordinator(&key);
            let mut is_lacking = !reachable_keys.contains(&key);
            if let Some(route) = self.routes.find_route(&key) {
                // Its heartbeats wait behind the transfer, which each change of the route would restart.
                if self.routes.is_sending(route) {
                    continue;
                }
                if route.has_direct_link && now >= route.opened_at + MIN_ROUTE_AGE {
                    self.close_route(key);
                    continue;
                }
                // While the follower hears it, its heartbeats are on their way.
                is_lacking &= self.dispatcher.has_ignored_dispatch(&key)
                    || !(reports.iter())
                        .any(|report| report.key == route.follower && is_listed(report));
            }
            if is_lacking
                && !entry.retired
                && !self.context.banned_coordinators.contains(&key)
                && let Some(follower) = self.routes.select_follower(&key, reports, is_listed)
            {
                needs.insert(key, (confirmation_time, follower));
            }
        }
        self.handover
            .set_own_reachability(&self.context, reachable_keys);
        needs
    }

    fn list_signer_needs(
        &self,
        reports: &[FollowerReport],
    ) -> BTreeMap<PublicKey, (Duration, PublicKey)> {
        let context = &self.context;
        let signers =
            (reports.iter()).flat_map(|report| report.reachability.iter_further_signers(context));
        let needs = signers.filter_map(|(index, key)| {
            let is_listed =
                |report: &FollowerReport| report.reachability.has_signer(context, index);
            Some((
                key,
                (
                    CONFIRMATION_TIME,
                    self.routes.select_follower(&key, reports, is_listed)?,
                ),
            ))
        });
        needs.collect()
    }

    fn close_routes(&mut self, follower: &PublicKey) {
        for peer in self.routes.list_peers(follower) {
            self.close_route(peer);
        }
    }

    fn close_route(&mut self, peer: PublicKey) {
        if let Some(route) = self.routes.close_route(&peer) {
            self.detach_peer(peer);
            if route.has_direct_link {
                self.attach_peer(peer);
            }
        }
    }
}
