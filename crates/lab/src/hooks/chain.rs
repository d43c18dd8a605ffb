//! Passes messages through a node's interceptors, and holds the delayed ones.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use anyhow::{Context, Result};
use frostproof_protocol::PublicKey;

use super::{Effect, HookContext, Interceptor, Role, Step, Time};
use crate::adversary::{Behavior, BehaviorEntry};

/// Further delayed messages are dropped, as a full link would drop them.
const MAX_DELAYED_COUNT: usize = 1 << 16;

/// `Chain<SignerRole>` and `Chain<CoordinatorRole>` implement their role's `Hooks`.
pub struct Chain<R: Role> {
    pub(super) context: HookContext,
    stages: Vec<(Option<BehaviorEntry>, Box<dyn Interceptor<R>>)>,
    ready: VecDeque<QueuedEffect<R>>,
    /// By deadline, then in order of arrival.
    delayed: BTreeMap<(Duration, u64), QueuedEffect<R>>,
    next_sequence: u64,
}

struct QueuedEffect<R: Role> {
    stage_index: usize,
    peer: PublicKey,
    effect: Effect<R>,
}

impl<R: Role> Chain<R> {
    pub(super) fn build(
        mut context: HookContext,
        create_adversary: impl Fn(&Behavior) -> Option<Box<dyn Interceptor<R>>>,
    ) -> Result<Self> {
        let mut stages = Vec::new();
        for entry in std::mem::take(&mut context.behaviors) {
            let adversary = create_adversary(&entry.behavior).with_context(|| {
                let name = entry.behavior.get_name();
                format!(
                    "behavior {name} does not apply to the role of {}",
                    entry.node
                )
            })?;
            stages.push((Some(entry), adversary));
        }
        Ok(Self {
            context,
            stages,
            ready: VecDeque::new(),
            delayed: BTreeMap::new(),
            next_sequence: 0,
        })
    }

    /// Appends a stage that belongs to no behavior.
    pub fn push_stage(&mut self, stage: impl Interceptor<R> + 'static) {
        self.stages.push((None, Box::new(stage)));
    }

    /// Returns whether a stage may act on a message at `now`, or remember it for later. The waves'
    /// equivocator remembers nothing, so it is measured as an honest coordinator until it starts.
    pub(super) fn has_active_stage(&self, now: Time) -> bool {
        self.stages.iter().any(|(entry, _)| {
            entry.as_ref().is_none_or(|entry| {
                !matches!(entry.behavior, Behavior::Equivocate(_))
                    || ((self.context.get_time_zero)()).is_some_and(|zero_ms| {
                        now.unix_ms >= zero_ms.saturating_add(entry.start_ms)
                    })
            })
        })
    }

    pub(super) fn push_effect(&mut self, peer: PublicKey, effect: Effect<R>) {
        self.ready.push_back(QueuedEffect {
            stage_index: 0,
            peer,
            effect,
        });
    }

    /// Returns the next effect that has passed every stage.
    pub(super) fn poll_effect(&mut self, now: Time) -> Option<(PublicKey, Effect<R>)> {
        loop {
            let QueuedEffect {
                stage_index,
                peer,
                effect,
            } = self.ready.pop_front()?;
            if stage_index == self.stages.len() {
                return Some((peer, effect));
            }
            self.call_stage(now, stage_index, |stage, step| match effect {
                Effect::Deliver(message) => stage.intercept_incoming(step, peer, message),
                Effect::Send(packet) => stage.intercept_outgoing(step, peer, packet),
            });
        }
    }

    pub(super) fn get_next_deadline(&self) -> Option<Duration> {
        let stage_deadlines = self
            .stages
            .iter()
            .map(|(_, stage)| stage.get_next_timeout());
        let delay_deadline = self.delayed.keys().next().map(|(deadline, _)| *deadline);
        stage_deadlines.chain([delay_deadline]).flatten().min()
    }

    pub(super) fn expire_timers(&mut self, now: Time) {
        while let Some(entry) = self.delayed.first_entry()
            && entry.key().0 <= now.monotonic
        {
            self.ready.push_back(entry.remove());
        }
        for index in 0..self.stages.len() {
            let deadline = self.stages[index].1.get_next_timeout();
            if deadline.is_some_and(|deadline| deadline <= now.monotonic) {
                self.call_stage(now, index, |stage, step| stage.handle_timeout(step));
            }
        }
    }

    pub(super) fn drop_delayed_effects(&mut self, peer: PublicKey) {
        self.delayed.retain(|_, queued| queued.peer != peer);
    }

    fn call_stage(
        &mut self,
        now: Time,
        index: usize,
        call: impl FnOnce(&mut dyn Interceptor<R>, &mut Step<R>),
    ) {
        let (entry, stage) = &mut self.stages[index];
        let mut step = Step {
            now,
            node: &mut self.context,
            entry: entry.as_ref(),
            effects: Vec::new(),
        };
        call(stage.as_mut(), &mut step);
        for (delay, peer, effect) in step.effects {
            let queued = QueuedEffect {
                stage_index: index + 1,
                peer,
                effect,
            };
            if delay.is_zero() {
                self.ready.push_back(queued);
            } else if self.delayed.len() < MAX_DELAYED_COUNT {
                self.next_sequence += 1;
                let key = (now.monotonic + delay, self.next_sequence);
                self.delayed.insert(key, queued);
            }
        }
    }
}
