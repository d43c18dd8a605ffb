//! A follower's part: it passes messages between the leader and the peers that the leader has named.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use frostproof_protocol::PublicKey;

use super::{FollowerToLeader, LeaderToFollower, RouteId};
use crate::Output;

#[derive(Default)]
pub(crate) struct Relay {
    /// By peer, the leader and its route.
    routes: BTreeMap<PublicKey, (PublicKey, RouteId)>,
    outputs: VecDeque<Output>,
}

impl Relay {
    pub(crate) fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// `can_open` says whether `sender` leads, and this gateway has a link to the route's peer.
    pub(super) fn handle_leader_message(
        &mut self,
        sender: PublicKey,
        message: LeaderToFollower,
        can_open: impl FnOnce(&RouteId) -> bool,
    ) {
        let (id, output) = match message {
            LeaderToFollower::Open(id) if can_open(&id) => {
                self.routes.insert(id.peer, (sender, id));
                return;
            }
            LeaderToFollower::Open(id) => return self.report_closed(sender, id),
            LeaderToFollower::CloseAll => return self.remove_gateway(&sender),
            LeaderToFollower::Close(id) => (id, Output::Disconnect(id.peer)),
            LeaderToFollower::ToCoordinator(id, message) => {
                (id, Output::SendToCoordinator(id.peer, message))
            }
            LeaderToFollower::ToSigner(id, message) => (id, Output::SendToSigner(id.peer, message)),
            LeaderToFollower::Document(id, document) => {
                (id, Output::SendDocument(vec![id.peer], document))
            }
        };
        match self.routes.get(&id.peer) == Some(&(sender, id)) {
            true => self.outputs.push_back(output),
            false => self.report_closed(sender, id),
        }
    }

    /// Does nothing unless `peer` is forwarded.
    pub(crate) fn forward_message(
        &mut self,
        peer: &PublicKey,
        create_message: impl FnOnce(RouteId) -> FollowerToLeader,
    ) {
        if let Some(&(leader, id)) = self.routes.get(peer) {
            (self.outputs).push_back(Output::SendToLeader(leader, create_message(id)));
        }
    }

    pub(super) fn remove_peer(&mut self, peer: &PublicKey) {
        if let Some((leader, id)) = self.routes.remove(peer) {
            self.report_closed(leader, id);
        }
    }

    pub(super) fn remove_gateway(&mut self, key: &PublicKey) {
        for (peer, (leader, id)) in self.routes.extract_if(.., |_, route| route.0 == *key) {
            self.outputs.extend([
                Output::Disconnect(peer),
                Output::SendToLeader(leader, FollowerToLeader::Closed(id)),
            ]);
        }
    }

    pub(super) fn send_heartbeats(&mut self, sending_keys: &[PublicKey]) {
        for leader in BTreeSet::from_iter(self.routes.values().map(|route| route.0)) {
            let sending_keys = sending_keys.to_vec();
            let message = FollowerToLeader::Heartbeat { sending_keys };
            self.outputs
                .push_back(Output::SendToLeader(leader, message));
        }
    }

    fn report_closed(&mut self, leader: PublicKey, id: RouteId) {
        (self.outputs).push_back(Output::SendToLeader(leader, FollowerToLeader::Closed(id)));
    }
}
