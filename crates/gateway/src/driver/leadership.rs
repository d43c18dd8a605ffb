//! Runs the state machine during each term in which this replica leads.

use std::{pin::pin, sync::Arc, time::Duration};

use frostproof_node::get_unix_ms;
use frostproof_protocol::{
    Manifest, PublicKey, Role,
    wire::{decode_message, encode_message},
};
use frostproof_replication::{Replica, Status};
use frostproof_store::{ClusterView, Command, StoreEvent, StoreReader};
use frostproof_transport::LinkEvent;
use tokio::{sync::watch, time::Instant};

use super::{
    link_events::LinkEvents,
    links::Links,
    term::{Term, TermEvent, receive_term_event},
};
use crate::{Gateway, Hooks, Metrics, Now, Output};

const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// A leader with pending requests that hears from no coordinator for this long lets another
/// gateway lead, which may reach one (P2). It exceeds the time that a refusal needs (S3).
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(8);

pub(super) struct LeaderDriver<H> {
    pub(super) replica: Replica,
    pub(super) reader: StoreReader,
    pub(super) manifest: watch::Receiver<Arc<Manifest>>,
    pub(super) cluster_view: watch::Sender<Arc<ClusterView>>,
    pub(super) retention: Option<Duration>,
    pub(super) metrics: Metrics,
    pub(super) hooks: H,
    pub(super) links: Links,
    pub(super) started_at: Instant,
    pub(super) term: Option<Term>,
}

impl<H: Hooks> LeaderDriver<H> {
    pub(super) async fn run(mut self, mut link_events: LinkEvents) {
        let mut status = self.replica.watch_status();
        status.mark_changed();
        let mut ticker = tokio::time::interval(TICK_INTERVAL);
        ticker.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut timer = pin!(tokio::time::sleep_until(self.started_at));
        let mut events = Vec::new();
        loop {
            let deadline = self.get_deadline();
            // A timer that fires early costs one empty pass, which is cheaper than a reset per event.
            if let Some(deadline) =
                deadline.filter(|deadline| timer.is_elapsed() || *deadline < timer.deadline())
            {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                biased;
                Ok(()) = status.changed() => self.handle_status(&status.borrow_and_update()),
                Ok(()) = self.manifest.changed() => self.handle_manifest(),
                _ = ticker.tick() => self.handle_tick(),
                () = link_events.receive_events(&mut events) => {
                    events.drain(..).for_each(|event| self.handle_link_event(event));
                }
                event = receive_term_event(&mut self.term) => self.handle_term_event(event),
                () = &mut timer, if deadline.is_some() => {}
            }
            let now = self.get_now();
            if let Some(term) = &mut self.term {
                term.start_verifications(now);
            }
            while let Some(event) = self.term.as_mut().and_then(Term::try_receive_event) {
                self.handle_term_event(event);
            }
            if self
                .get_deadline()
                .is_some_and(|deadline| deadline <= Instant::now())
            {
                self.update_gateway(|gateway, now| gateway.handle_timeout(now));
            }
            self.perform_outputs();
        }
    }

    fn get_deadline(&self) -> Option<Instant> {
        Some(self.started_at + self.term.as_ref()?.gateway.get_next_timeout()?)
    }

    fn get_now(&self) -> Now {
        Now {
            monotonic: self.started_at.elapsed(),
            unix_ms: get_unix_ms(),
        }
    }

    fn update_gateway(&mut self, update: impl FnOnce(&mut Gateway, Now)) {
        let now = self.get_now();
        if let Some(term) = &mut self.term {
            update(&mut term.gateway, now);
        }
    }

    /// A leader that only lost contact with the majority keeps its term, in case contact resumes.
    fn handle_status(&mut self, status: &Status) {
        self.term.take_if(|term| term.number != status.term);
        let Some(number) = status.leading_term.filter(|_| self.term.is_none()) else {
            return;
        };
        let now = self.get_now();
        let subscription = self.reader.subscribe();
        let mut gateway = Gateway::new(
            number,
            self.manifest.borrow().clone(),
            self.reader.clone(),
            self.metrics.clone(),
            now,
        );
        subscription
            .initial_events
            .into_iter()
            .for_each(|event| gateway.handle_store_event(now, event));
        // Coordinators first: the announcements to thousands of signers must not delay dispatching.
        let manifest = self.manifest.borrow().clone();
        let mut peers: Vec<PublicKey> = self.links.iter_peers().collect();
        peers.sort_by_cached_key(|peer| manifest.get_coordinator(peer).is_none());
        peers
            .into_iter()
            .for_each(|peer| gateway.handle_connect(now, peer));
        self.term = Some(Term::new(
            number,
            gateway,
            self.replica.clone(),
            subscription.events,
        ));
    }

    fn handle_manifest(&mut self) {
        let manifest = self.manifest.borrow_and_update().clone();
        self.update_gateway(|gateway, _| gateway.handle_manifest(manifest));
    }

    fn check_isolation(&mut self) {
        let now = self.get_now();
        let Some(term) = &mut self.term else { return };
        term.isolated_tick_count = match term.gateway.is_isolated(now) {
            true => term.isolated_tick_count + 1,
            false => 0,
        };
        if TICK_INTERVAL * term.isolated_tick_count >= ISOLATION_TIMEOUT {
            term.isolated_tick_count = 0;
            tracing::warn!(
                "requests are pending and no coordinator responds; transferring leadership"
            );
            self.replica.request_leadership_transfer(None);
        }
    }

    fn handle_tick(&mut self) {
        self.check_isolation();
        let view = match &self.term {
            Some(term) => {
                let view = term.gateway.create_cluster_view();
                self.replica.publish_leader_report(encode_message(&view));
                Some(view)
            }
            None => {
                (self.replica.get_leader_report()).and_then(|report| decode_message(&report).ok())
            }
        };
        self.cluster_view
            .send_replace(Arc::new(view.unwrap_or_default()));
        let totals = self.reader.get_totals();
        if let Some(retention) = self
            .retention
            .filter(|_| totals.pruned_count < totals.accepted_count)
        {
            let finished_before_unix_ms =
                get_unix_ms().saturating_sub(retention.as_millis() as u64);
            let command = Command::Prune {
                finished_before_unix_ms,
            };
            if let Some(term) = &mut self.term {
                term.queue_command(&command);
            }
        }
    }

    fn handle_term_event(&mut self, event: TermEvent) {
        match event {
            TermEvent::Verdicts(verdicts) => self.update_gateway(|gateway, now| {
                (verdicts.into_iter()).for_each(|verdict| gateway.handle_verdict(now, verdict));
            }),
            TermEvent::Store(Some(event)) => {
                if let StoreEvent::Excluded(record) = &event {
                    tracing::warn!(group = %record.group, member = %record.member, evidence_id = %record.evidence_id, "member excluded");
                } else if let StoreEvent::Banned(record) = &event {
                    tracing::warn!(coordinator = %record.coordinator, evidence_id = %record.evidence_id, "coordinator banned");
                }
                self.update_gateway(|gateway, now| gateway.handle_store_event(now, event));
            }
            // Only a follower installs a snapshot.
            TermEvent::Store(None) => self.term = None,
        }
    }

    fn handle_link_event(&mut self, event: LinkEvent) {
        match event {
            LinkEvent::Connected(link) => {
                // Outputs name a peer, so they must reach its link before this one replaces it.
                self.perform_outputs();
                let peer = PublicKey(link.get_peer_key());
                let Some(role) = self.manifest.borrow().get_peer(&peer).map(|peer| peer.role)
                else {
                    return link.close();
                };
                if self.links.insert(link, role) {
                    self.update_gateway(|gateway, now| gateway.handle_disconnect(now, peer));
                }
                self.update_gateway(|gateway, now| gateway.handle_connect(now, peer));
            }
            LinkEvent::Disconnected(link_id) => {
                if let Some(peer) = self.links.remove(link_id) {
                    self.update_gateway(|gateway, now| gateway.handle_disconnect(now, peer));
                }
            }
            LinkEvent::Frame(link_id, frame) => {
                let now = self.get_now();
                let (Some((peer, role)), Some(Term { gateway, .. })) =
                    (self.links.get_peer(link_id), &mut self.term)
                else {
                    return;
                };
                let result = match role {
                    Role::Coordinator => decode_message(&frame)
                        .map(|message| gateway.handle_coordinator_message(now, peer, message)),
                    Role::Signer => decode_message(&frame)
                        .map(|message| gateway.handle_signer_message(now, peer, message)),
                    Role::Gateway => Ok(()),
                };
                if let Err(error) = result {
                    tracing::warn!(%peer, %error, "closing a link that sent a malformed message");
                    self.links.close_link(&peer);
                }
            }
        }
    }

    fn perform_outputs(&mut self) {
        let Some(term) = &mut self.term else { return };
        while let Some(output) = term.gateway.poll_output() {
            self.hooks.handle_output(&output);
            let (peers, frame) = match &output {
                Output::SendToCoordinator(peer, message) => {
                    (std::slice::from_ref(peer), encode_message(message))
                }
                Output::SendToSigners(peers, message) => (&peers[..], encode_message(message)),
                Output::Propose(command) => {
                    term.queue_command(command);
                    continue;
                }
                Output::Disconnect(peer) => {
                    self.links.close_link(peer);
                    continue;
                }
            };
            for link in peers.iter().filter_map(|peer| self.links.get_link(peer)) {
                // A link that cannot take the frame is closed, and its peer is brought up to date
                // when it reconnects.
                if link.send(frame.clone()).is_err() {
                    link.close();
                }
            }
        }
        term.propose_queued_commands();
    }
}
