//! The leader reaches through a follower the coordinators and members that it lacks (P2, P4).

use std::{collections::BTreeSet, mem, sync::Arc, time::Duration};

use frostproof_gateway::{
    Document, FollowerReport, FollowerToLeader, LeaderToFollower, Output, REACHABILITY_INTERVAL,
    Reachability,
};
use frostproof_protocol::{MemberMask, wire::*, *};

use crate::{
    blame::{create_round, send_accusations, submit_transcript},
    harness::{Harness, NO_DEADLINE, get_node_key},
};

const INTERVAL_MS: u64 = REACHABILITY_INTERVAL.as_millis() as u64;

/// `gateways[0]` leads. Peers send heartbeats and answer pings, except on `cut_links`.
struct Cluster {
    gateways: [Harness; 3],
    keys: [PublicKey; 3],
    node_indexes: [usize; 3],
    /// While set, the followers report that they reach no peer.
    are_reports_empty: bool,
    /// The index of a gateway, and a peer or another gateway. The link stays open.
    cut_links: BTreeSet<(usize, PublicKey)>,
    /// The coordinators whose large message the followers are receiving.
    sending_keys: Vec<PublicKey>,
    ready_signer_count: u32,
    /// The peer and the follower of each route that the leader has opened.
    routes: Vec<(PublicKey, PublicKey)>,
    /// The first transfer that the leader has asked for, and its time.
    successor: Option<(usize, Duration)>,
}

impl Cluster {
    fn new() -> Self {
        let names = ["gateway-0", "gateway-1", "gateway-2"];
        let keys = names.map(get_node_key);
        let mut gateways = [(); 3].map(|()| Harness::new());
        for (index, harness) in gateways.iter_mut().enumerate() {
            let mut document = harness.manifest.get_document().clone();
            document.gateways =
                Vec::from_iter(names.iter().zip(keys).map(|(name, key)| GatewayEntry {
                    name: name.parse().unwrap(),
                    key,
                    address: format!("{name}:1"),
                    replication_address: format!("{name}:2"),
                }));
            harness.manifest = Arc::new(Manifest::new(document).unwrap());
            harness.start_standby();
            for key in keys.into_iter().filter(|key| *key != keys[index]) {
                harness.gateway.handle_connect(harness.get_now(), key);
            }
        }
        gateways[0].start_term();
        gateways
            .iter_mut()
            .for_each(|harness| harness.outputs.clear());
        Self {
            gateways,
            keys,
            node_indexes: [0, 1, 2],
            are_reports_empty: false,
            cut_links: BTreeSet::new(),
            sending_keys: Vec::new(),
            ready_signer_count: 15,
            routes: Vec::new(),
            successor: None,
        }
    }

    /// The leader has a pending request, and hears no coordinator.
    fn with_isolated_leader() -> Self {
        let mut cluster = Self::new();
        cluster.gateways[0].submit_request("group-1", "a", NO_DEADLINE);
        cluster.gateways[0].dispatches.clear();
        (cluster.cut_links).extend(cluster.gateways[0].coordinators.map(|key| (0, key)));
        cluster
    }

    /// No follower can forward, and only the followers reach member 1.
    fn without_forwarding() -> Self {
        let mut cluster = Self::new();
        for key in [cluster.keys[1], cluster.keys[2], cluster.get_member_key(1)] {
            cluster.disconnect_at_leader(key);
        }
        cluster
    }

    fn get_successor_and_seconds(&self) -> Option<(usize, u64)> {
        (self.successor).map(|(node_index, time)| (node_index, time.as_secs()))
    }

    fn get_member_key(&self, index: usize) -> PublicKey {
        let group = self.gateways[0].manifest.get_group("group-0").unwrap();
        group.descriptor.members[index].operator_key
    }

    fn find_follower_index(&self, peer: PublicKey) -> usize {
        let (_, follower) = self.routes.iter().rfind(|route| route.0 == peer).unwrap();
        self.keys.iter().position(|key| key == follower).unwrap()
    }

    fn disconnect_at_leader(&mut self, key: PublicKey) {
        let leader = &mut self.gateways[0];
        leader.gateway.handle_disconnect(leader.get_now(), key);
        self.cut_links.insert((0, key));
    }

    fn run(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / INTERVAL_MS {
            for (index, harness) in self.gateways.iter_mut().enumerate() {
                harness.elapsed += REACHABILITY_INTERVAL;
                for key in harness.coordinators {
                    if !self.cut_links.contains(&(index, key)) {
                        harness.send_heartbeat(key, self.ready_signer_count);
                    }
                }
            }
            let [leader, followers @ ..] = &mut self.gateways;
            let (now, mut reports) = (leader.get_now(), Vec::new());
            for (index, follower) in (1..).zip(followers) {
                let gateway = &mut follower.gateway;
                for key in gateway.select_ping_targets(now, |signer| {
                    !leader.gateway.is_signer_reachable(&signer.key)
                }) {
                    follower
                        .outputs
                        .push(Output::SendToSigner(key, GatewayToSigner::Ping));
                }
                gateway.send_relay_heartbeats(&self.sending_keys);
                let reachability = gateway.update_reachability(now).clone();
                reports.push(FollowerReport {
                    node_index: self.node_indexes[index],
                    key: self.keys[index],
                    reachability: match self.are_reports_empty {
                        true => Reachability::default(),
                        false => reachability,
                    },
                });
            }
            leader.gateway.update_routes(now, &reports);
            let successor = leader
                .gateway
                .select_successor(self.node_indexes[0], &reports);
            self.successor = self
                .successor
                .or(successor.map(|index| (index, now.monotonic)));
            self.exchange_messages();
        }
    }

    /// Leaves the outputs for peers in each harness.
    fn exchange_messages(&mut self) {
        for index in [0, 1, 2, 0, 1, 2] {
            self.gateways[index].process_outputs();
            let (now, sender) = (self.gateways[index].get_now(), self.keys[index]);
            for output in mem::take(&mut self.gateways[index].outputs) {
                match output {
                    Output::SendToFollower(key, message) => {
                        if let LeaderToFollower::Open(id) = message {
                            self.routes.push((id.peer, key));
                        }
                        let index = self.keys.iter().position(|other| *other == key).unwrap();
                        if !self.cut_links.contains(&(0, key)) {
                            (self.gateways[index].gateway)
                                .handle_leader_message(sender, true, message);
                        }
                    }
                    Output::SendToLeader(..) if self.cut_links.contains(&(0, sender)) => {}
                    Output::SendToLeader(_, message) => {
                        (self.gateways[0].gateway).handle_follower_message(now, sender, message)
                    }
                    Output::SendToSigner(key, GatewayToSigner::Ping) => {
                        if !self.cut_links.contains(&(index, key)) {
                            (self.gateways[index].gateway).handle_signer_message(
                                now,
                                key,
                                SignerToGateway::Pong,
                            );
                        }
                    }
                    output => self.gateways[index].outputs.push(output),
                }
            }
        }
    }
}

#[test]
fn isolated_leader_signs_through_a_follower_and_keeps_its_term() {
    let mut cluster = Cluster::with_isolated_leader();
    cluster.run(5 * INTERVAL_MS);
    assert_eq!(cluster.routes.len(), 0);
    cluster.run(3 * INTERVAL_MS);
    assert_eq!(cluster.routes.len(), 2);
    // It waits as long again for reports of cheaters (P4).
    cluster.run(8 * INTERVAL_MS);
    let index = cluster.find_follower_index(cluster.routes[0].0);
    let follower = &mut cluster.gateways[index];
    let dispatch = follower.dispatches.pop_front().unwrap();
    assert!(
        follower.outputs.iter().any(|output| matches!(output,
        Output::SendToCoordinator(key, GatewayToCoordinator::Leader { .. }) if *key == dispatch.0))
    );
    follower.return_signature(&dispatch);
    cluster.run(15_000);
    assert!(
        cluster.gateways[0]
            .get_result(dispatch.1.request_id)
            .is_some()
    );
    assert_eq!((cluster.routes.len(), cluster.successor), (2, None));
}

#[test]
fn coordinator_that_is_lost_to_all_gateways_gets_no_route() {
    let mut cluster = Cluster::with_isolated_leader();
    for index in 1..3 {
        (cluster.cut_links).extend(cluster.gateways[0].coordinators.map(|key| (index, key)));
    }
    cluster.run(3000);
    assert_eq!((cluster.routes.len(), cluster.successor), (0, None));
}

#[test]
fn route_needs_the_coordinator_in_most_reports_but_not_in_all() {
    for (pattern, expects_route) in [([false, false, true], true), ([false, true, true], false)] {
        let mut cluster = Cluster::with_isolated_leader();
        for are_reports_empty in pattern.repeat(20) {
            cluster.are_reports_empty = are_reports_empty;
            cluster.run(INTERVAL_MS);
        }
        assert_eq!(!cluster.routes.is_empty(), expects_route, "{pattern:?}");
    }
}

#[test]
fn leader_that_reads_late_opens_no_route() {
    let mut cluster = Cluster::with_isolated_leader();
    for key in cluster.gateways[0].coordinators.repeat(5) {
        cluster.gateways[0].send_heartbeat(key, 15);
        (cluster.gateways.iter_mut())
            .for_each(|harness| harness.elapsed += Duration::from_millis(375));
        cluster.run(INTERVAL_MS);
    }
    assert_eq!(cluster.routes.len(), 0);
}

#[test]
fn unanswered_dispatches_try_every_follower_but_only_if_their_coordinator_has_signers() {
    for (ready_signer_count, expected_count) in [(0, 0), (15, 4)] {
        let mut cluster = Cluster::new();
        cluster.ready_signer_count = ready_signer_count;
        cluster.gateways[0].submit_request("group-1", "a", NO_DEADLINE);
        cluster.run(30_000);
        assert_eq!(BTreeSet::from_iter(&cluster.routes).len(), expected_count);
    }
}

#[test]
fn route_moves_when_its_follower_loses_the_coordinator_or_the_leader() {
    for is_leader_lost in [false, true] {
        let mut cluster = Cluster::with_isolated_leader();
        cluster.run(500);
        let coordinator = cluster.routes[0].0;
        let index = cluster.find_follower_index(coordinator);
        cluster.cut_links.insert(match is_leader_lost {
            true => (0, cluster.keys[index]),
            false => (index, coordinator),
        });
        cluster.run(4500);
        assert_ne!(cluster.find_follower_index(coordinator), index);
    }
}

#[test]
fn new_direct_link_replaces_a_route_after_the_transfer_that_it_would_restart() {
    let mut cluster = Cluster::with_isolated_leader();
    cluster.run(500);
    let coordinator = cluster.routes[0].0;
    let index = cluster.find_follower_index(coordinator);
    assert!(
        cluster.gateways[0]
            .outputs
            .contains(&Output::Disconnect(coordinator))
    );
    let now = cluster.gateways[0].get_now();
    cluster.gateways[0].gateway.handle_connect(now, coordinator);
    cluster.cut_links = [(index, coordinator)].into();
    cluster.sending_keys = vec![coordinator];
    for (duration_ms, is_closed) in [(3000, false), (100, true)] {
        cluster.run(duration_ms);
        let outputs = &cluster.gateways[index].outputs;
        assert_eq!(
            outputs.contains(&Output::Disconnect(coordinator)),
            is_closed
        );
        cluster.sending_keys.clear();
    }
    assert_eq!(cluster.routes.len(), 2);
}

#[test]
fn leader_reports_no_signing_delay_while_a_large_message_arrives_directly_or_on_a_route() {
    /// Returns the answer, with a round trip of zero.
    fn send_ping(harness: &mut Harness) -> CoordinatorToGateway {
        let now = harness.get_now();
        harness.gateway.ping_coordinators(now);
        CoordinatorToGateway::Pong {
            sent_at_us: now.monotonic.as_micros() as u64,
            signing_time_us: 200_000,
        }
    }
    const DELAY: Option<Duration> = Some(Duration::from_millis(200));

    let mut cluster = Cluster::new();
    cluster.run(100);
    let key = cluster.gateways[0].coordinators[0];
    for (harness, expected) in cluster
        .gateways
        .iter_mut()
        .zip([Some(Duration::ZERO), DELAY])
    {
        let pong = send_ping(harness);
        harness.send_as_coordinator(key, pong);
        assert_eq!(harness.gateway.get_signing_delay(&[]), DELAY);
        assert_eq!(harness.gateway.get_signing_delay(&[key]), expected);
    }

    let mut cluster = Cluster::with_isolated_leader();
    cluster.run(500);
    let pong = send_ping(&mut cluster.gateways[0]);
    cluster.exchange_messages();
    let index = cluster.find_follower_index(key);
    cluster.gateways[index].send_as_coordinator(key, pong);
    cluster.exchange_messages();
    for (sending_keys, expected) in [(vec![key], Some(Duration::ZERO)), (vec![], DELAY)] {
        cluster.sending_keys = sending_keys;
        cluster.run(INTERVAL_MS);
        assert_eq!(cluster.gateways[0].gateway.get_signing_delay(&[]), expected);
    }
}

#[test]
fn only_signers_that_answer_a_follower_get_a_route() {
    let mut cluster = Cluster::new();
    let [reachable, dead] = [0, 1].map(|index| cluster.get_member_key(index));
    cluster
        .cut_links
        .extend([(1, reachable), (1, dead), (2, dead)]);
    for key in [reachable, dead] {
        cluster.disconnect_at_leader(key);
    }
    cluster.run(5000);
    assert_eq!(cluster.routes, [(reachable, cluster.keys[2])]);
    assert!(cluster.gateways[0].gateway.is_signer_reachable(&reachable));
    assert!(matches!(
        cluster.gateways[2].outputs[..],
        [Output::SendToSigner(key, GatewayToSigner::Leader { .. })] if key == reachable
    ));
}

#[test]
fn case_reaches_a_member_whose_link_to_the_leader_is_closed_or_dead() {
    for (is_closed, duration_ms) in [(true, 1500), (false, 6500)] {
        let mut cluster = Cluster::new();
        let member = cluster.get_member_key(1);
        cluster.cut_links.insert((0, member));
        if is_closed {
            cluster.disconnect_at_leader(member);
        }
        let leader = &mut cluster.gateways[0];
        let round = create_round(leader, b"m", 0);
        submit_transcript(leader, &round, &round.create_invalid_proof(0));
        cluster.run(duration_ms);
        assert_eq!(cluster.routes.len(), 1);
        let outputs = &cluster.gateways[cluster.find_follower_index(member)].outputs;
        assert!(outputs.iter().any(
            |output| matches!(output, Output::SendDocument(keys, Document::Case(_)) if *keys == [member])
        ));
    }
}

#[test]
fn member_that_answers_pings_but_no_case_gets_no_route() {
    let mut cluster = Cluster::new();
    let leader = &mut cluster.gateways[0];
    let round = create_round(leader, b"m", 0);
    submit_transcript(leader, &round, &round.create_invalid_proof(0));
    cluster.run(20_000);
    assert_eq!((cluster.routes.len(), cluster.successor), (0, None));
}

#[test]
fn only_the_leader_opens_a_route_and_only_its_follower_speaks_for_the_peer() {
    let mut cluster = Cluster::with_isolated_leader();
    let (peer, now) = (
        cluster.gateways[0].coordinators[0],
        cluster.gateways[0].get_now(),
    );
    let id = frostproof_gateway::RouteId {
        peer,
        term: 9,
        number: 1,
    };
    let follower = &mut cluster.gateways[1].gateway;
    for message in [
        LeaderToFollower::Open(id),
        LeaderToFollower::ToCoordinator(id, GatewayToCoordinator::Leader { term: 9 }),
    ] {
        follower.handle_leader_message(cluster.keys[2], false, message);
        let expected = Output::SendToLeader(cluster.keys[2], FollowerToLeader::Closed(id));
        assert_eq!(
            [follower.poll_output(), follower.poll_output()],
            [Some(expected), None]
        );
    }
    let request_ids = vec![RequestId([7; 16])];
    let message =
        FollowerToLeader::FromCoordinator(id, CoordinatorToGateway::Retained { request_ids });
    let leader = &mut cluster.gateways[0].gateway;
    leader.handle_follower_message(now, cluster.keys[1], message);
    assert_eq!(leader.poll_output(), None);
}

#[test]
fn leadership_moves_for_a_peer_only_if_its_follower_cannot_forward_and_work_has_stalled() {
    let mut cluster = Cluster::with_isolated_leader();
    for key in [cluster.keys[1], cluster.keys[2]] {
        cluster.disconnect_at_leader(key);
    }
    cluster.run(2000);
    assert!(matches!(cluster.successor, Some((1, time)) if time.as_millis() < 1200));

    let mut cluster = Cluster::without_forwarding();
    cluster.run(15_000);
    assert_eq!(cluster.successor, None);
    let leader = &mut cluster.gateways[0];
    let round = create_round(leader, b"m", 0);
    submit_transcript(leader, &round, &round.create_invalid_proof(0));
    cluster.run(12_000);
    assert!(matches!(cluster.successor, Some((1, time)) if time.as_secs() == 26));
}

#[test]
fn stalled_group_moves_the_leadership_only_while_a_member_answers_a_follower() {
    for (answer_duration_ms, expected) in [(u64::MAX, Some((1, 15))), (3000, None), (0, None)] {
        let mut cluster = Cluster::without_forwarding();
        let member = cluster.get_member_key(1);
        for elapsed_ms in (0..30_000).step_by(INTERVAL_MS as usize) {
            if elapsed_ms == answer_duration_ms {
                cluster.cut_links.extend([(1, member), (2, member)]);
            }
            let leader = &mut cluster.gateways[0];
            if elapsed_ms == 5000 {
                leader.submit_request("group-0", "a", NO_DEADLINE);
            }
            while let Some((coordinator, dispatch)) = leader.dispatches.pop_front() {
                let message = CoordinatorToGateway::Blocked {
                    request_id: dispatch.request_id,
                    offline_mask: MemberMask::from_bits(0b11_1111),
                    declined_mask: MemberMask::EMPTY,
                    silent_mask: MemberMask::EMPTY,
                    declines: Vec::new(),
                    decline_reasons: Vec::new(),
                };
                leader.send_as_coordinator(coordinator, message);
            }
            cluster.run(INTERVAL_MS);
        }
        assert_eq!(
            cluster.get_successor_and_seconds(),
            expected,
            "the member answers for {answer_duration_ms} ms"
        );
    }
}

#[test]
fn inherited_case_moves_the_leadership_even_if_members_have_answered_an_earlier_leader() {
    for accusers in [0..0, 1..7] {
        let mut cluster = Cluster::new();
        let member = cluster.get_member_key(1);
        let leader = &mut cluster.gateways[0];
        let round = create_round(leader, b"m", 0);
        let proof = round.create_invalid_proof(0);
        submit_transcript(leader, &round, &proof);
        send_accusations(leader, &round, &proof, accusers.clone());
        cluster.run(200);
        // The new term has no links to the followers.
        cluster.gateways[0].change_leader();
        cluster.disconnect_at_leader(member);
        cluster.run(15_000);
        let successor = cluster.get_successor_and_seconds();
        assert_eq!(successor, Some((1, 11)), "accusers {accusers:?}");
    }
}

#[test]
fn successive_transfers_skip_no_follower() {
    for (node_indexes, expected) in [([0, 1, 2], 1), ([1, 0, 2], 2), ([2, 1, 0], 0)] {
        let mut cluster = Cluster::with_isolated_leader();
        cluster.node_indexes = node_indexes;
        for key in [cluster.keys[1], cluster.keys[2]] {
            cluster.disconnect_at_leader(key);
        }
        cluster.run(2000);
        assert_eq!(cluster.get_successor_and_seconds(), Some((expected, 1)));
    }
}
