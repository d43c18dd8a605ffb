//! What passes through a coordinator's hooks.

use std::{sync::Arc, time::Duration};

use frostproof_flow::Cost;
use frostproof_node::{Actions, Hooks, StateMachine};
use frostproof_protocol::Manifest;

use crate::{Coordinator, Input, Job, JobResult, Output};

/// Attempt starts and invalid shares arrive as [`Output::Event`].
impl StateMachine for Coordinator {
    type Time = Duration;
    type Input = Input;
    type Output = Output;
    type Cause<'a> = &'a Manifest;
}

/// A [`Coordinator`] whose inputs and outputs pass through hooks. The driver's contract is the same.
pub struct HookedCoordinator<H> {
    coordinator: Coordinator,
    hooks: H,
    actions: Actions<Coordinator>,
}

impl<H: Hooks<Coordinator>> HookedCoordinator<H> {
    pub fn new(coordinator: Coordinator, hooks: H) -> Self {
        Self {
            coordinator,
            hooks,
            actions: Actions::default(),
        }
    }

    pub fn get_coordinator(&self) -> &Coordinator {
        &self.coordinator
    }

    pub fn handle_manifest(&mut self, now: Duration, manifest: Arc<Manifest>) {
        self.coordinator.handle_manifest(now, manifest);
        self.forward_messages(now);
    }

    pub fn handle_input(&mut self, now: Duration, input: Input) {
        if let Input::Connected(peer) | Input::Disconnected(peer) = input {
            self.hooks.observe_disconnect(peer);
        }
        self.hooks.intercept_input(now, input, &mut self.actions);
        self.forward_messages(now);
    }

    pub fn handle_shutdown(&mut self, now: Duration) {
        self.coordinator.handle_shutdown(now);
        self.forward_messages(now);
    }

    pub fn handle_job_results(&mut self, now: Duration, results: Vec<JobResult>) {
        self.coordinator.handle_job_results(now, results);
        self.forward_messages(now);
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        if (self.hooks.get_next_timeout()).is_some_and(|deadline| deadline <= now) {
            self.hooks.handle_timeout(now, &mut self.actions);
            self.forward_messages(now);
        }
        self.coordinator.handle_timeout(now);
        self.forward_messages(now);
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        (self.coordinator.get_next_timeout().into_iter())
            .chain(self.hooks.get_next_timeout())
            .min()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.actions.outputs.pop_front()
    }

    pub fn poll_jobs(&mut self, max_cost: Cost) -> Option<Vec<Job>> {
        self.coordinator.poll_jobs(max_cost)
    }

    fn forward_messages(&mut self, now: Duration) {
        loop {
            if let Some(output) = self.coordinator.poll_output() {
                let manifest = self.coordinator.get_manifest();
                (self.hooks).intercept_output(now, output, manifest, &mut self.actions);
            } else if let Some(input) = self.actions.inputs.pop_front() {
                self.coordinator.handle_input(now, input);
            } else {
                return;
            }
        }
    }
}
