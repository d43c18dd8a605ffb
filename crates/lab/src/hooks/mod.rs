//! The lab's hook objects. A node's hooks are a chain of interceptors: its behaviors in file order,
//! then the recorder. They do no I/O and get time and randomness from outside, so the same objects
//! work under a role's driver and around its bare state machine.

mod chain;
mod coordinator;
mod recorder;
mod signer;

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use frostproof_protocol::{Group, Manifest, Name, PublicKey, RequestId, RoundId, SigningKey};
use frostproof_transport::Connector;
use rand::{RngExt, rngs::StdRng};

pub use chain::Chain;
pub use coordinator::CoordinatorRole;
pub use frostproof_signer::Time;
pub use signer::{EnvelopeRound, SignerPacket, SignerRole};

use crate::{
    adversary::BehaviorEntry,
    records::{InjectionRecord, Record, RecordSink, format_round_id},
};

/// Parsing it a second time would delay the start of a node that only records, and rarely needs it.
pub type LazyManifest = LazyLock<Arc<Manifest>, Box<dyn FnOnce() -> Arc<Manifest> + Send>>;

/// Everything that a node's hooks are built from.
pub struct HookContext {
    pub key: SigningKey,
    pub manifest: LazyManifest,
    /// The entries that name this node.
    pub behaviors: Vec<BehaviorEntry>,
    /// Returns time zero of the behaviors in Unix milliseconds, once it is set.
    pub get_time_zero: Box<dyn Fn() -> Option<u64> + Send>,
    /// Converts a coordinator's monotonic time, which is all that its hooks are given.
    pub get_unix_ms: Box<dyn Fn(Duration) -> u64 + Send>,
    pub rng: StdRng,
    pub sink: RecordSink,
    /// If false, only injections are recorded.
    pub is_recording: bool,
    pub connector: Arc<dyn Connector>,
}

/// The message types of one role.
pub trait Role: 'static {
    type Incoming: Send;
    type Outgoing: Send;
}

/// One stage of a [`Chain`]. Each method defaults to honest behavior. What it delivers or sends
/// goes to the next stage, and after the last one to the state machine or the peer.
pub trait Interceptor<R: Role>: Send {
    fn intercept_incoming(&mut self, step: &mut Step<R>, peer: PublicKey, message: R::Incoming) {
        step.deliver(peer, message);
    }

    fn intercept_outgoing(&mut self, step: &mut Step<R>, peer: PublicKey, packet: R::Outgoing) {
        step.send(peer, packet);
    }

    /// Returns the monotonic time at which `handle_timeout` is due.
    fn get_next_timeout(&self) -> Option<Duration> {
        None
    }

    fn handle_timeout(&mut self, _step: &mut Step<R>) {}
}

pub enum Effect<R: Role> {
    Deliver(R::Incoming),
    Send(R::Outgoing),
}

/// What an interceptor can see and do during one call.
pub struct Step<'a, R: Role> {
    pub now: Time,
    pub node: &'a mut HookContext,
    /// `None` for the recorder.
    entry: Option<&'a BehaviorEntry>,
    effects: Vec<(Duration, PublicKey, Effect<R>)>,
}

impl<R: Role> Step<'_, R> {
    pub fn deliver(&mut self, peer: PublicKey, message: R::Incoming) {
        self.schedule_effect(Duration::ZERO, peer, Effect::Deliver(message));
    }

    pub fn send(&mut self, peer: PublicKey, packet: R::Outgoing) {
        self.schedule_effect(Duration::ZERO, peer, Effect::Send(packet));
    }

    /// The effect is dropped if the link to `peer` ends first.
    pub fn schedule_effect(&mut self, delay: Duration, peer: PublicKey, effect: Effect<R>) {
        self.effects.push((delay, peer, effect));
    }

    /// Decides whether the behavior applies now, from its start time, group and probability. With
    /// `None`, for a message that belongs to no group, only an entry without a `group` applies.
    pub fn draw_trigger(&mut self, group: Option<&Name>) -> bool {
        self.entry.is_some_and(|entry| {
            let has_started =
                |zero_ms: u64| self.now.unix_ms >= zero_ms.saturating_add(entry.start_ms);
            entry.group.as_ref().is_none_or(|id| Some(id) == group)
                && (self.node.get_time_zero)().is_some_and(has_started)
                && self.node.rng.random_bool(entry.probability)
        })
    }

    pub fn record_injection(&self, group: &Group, request_id: RequestId, round_id: &RoundId) {
        self.write_injection(group, request_id, format_round_id(round_id));
    }

    /// For misbehavior that precedes the request's rounds.
    pub fn record_request_injection(&self, group: &Group, request_id: RequestId) {
        self.write_injection(group, request_id, String::new());
    }

    fn write_injection(&self, group: &Group, request_id: RequestId, round_id: String) {
        if let Some(entry) = self.entry {
            (self.node.sink)(Record::Injection(InjectionRecord {
                unix_ms: self.now.unix_ms,
                group: group.get_id().clone(),
                request_id,
                round_id,
                behavior: entry.behavior.get_name().to_owned(),
            }));
        }
    }
}
