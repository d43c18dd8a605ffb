//! Interception points for recording and for adversaries. Production uses [`NoHooks`].

use std::{collections::VecDeque, sync::Arc, time::Duration};

use frostproof_protocol::{Manifest, SigningKey};
use frostproof_transport::{Connector, TcpConnector};

use crate::{Coordinator, Input, Job, JobResult, Output};

/// What a hook can read and do.
pub struct HookContext<'a> {
    pub now: Duration,
    pub manifest: &'a Arc<Manifest>,
    pub key: &'a SigningKey,
    inputs: &'a mut VecDeque<Input>,
    outputs: &'a mut VecDeque<Output>,
}

impl HookContext<'_> {
    /// Passes `input` to the state machine, without intercepting it again.
    pub fn deliver_input(&mut self, input: Input) {
        self.inputs.push_back(input);
    }

    /// Passes `output` to the network, without intercepting it again.
    pub fn send_output(&mut self, output: Output) {
        self.outputs.push_back(output);
    }
}

/// A hook drops a message by not forwarding it, and delays one by forwarding it from
/// [`Hooks::handle_timeout`]. Attempt starts and invalid shares arrive as [`Output::Event`].
pub trait Hooks: Send + 'static {
    fn intercept_input(&mut self, context: &mut HookContext<'_>, input: Input) {
        context.deliver_input(input);
    }

    fn intercept_output(&mut self, context: &mut HookContext<'_>, output: Output) {
        context.send_output(output);
    }

    /// Returns when [`Hooks::handle_timeout`] is to be called next.
    fn get_next_timeout(&self) -> Option<Duration> {
        None
    }

    fn handle_timeout(&mut self, _context: &mut HookContext<'_>) {}

    /// Returns the connector for the links to the gateways.
    fn get_connector(&self) -> Arc<dyn Connector> {
        Arc::new(TcpConnector)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct NoHooks;

impl Hooks for NoHooks {}

/// A [`Coordinator`] whose inputs and outputs pass through hooks. The driver's contract is the same.
pub struct HookedCoordinator<H> {
    coordinator: Coordinator,
    hooks: H,
    inputs: VecDeque<Input>,
    outputs: VecDeque<Output>,
}

impl<H: Hooks> HookedCoordinator<H> {
    pub fn new(coordinator: Coordinator, hooks: H) -> Self {
        Self {
            coordinator,
            hooks,
            inputs: VecDeque::new(),
            outputs: VecDeque::new(),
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
        self.call_hooks(now, |hooks, context| hooks.intercept_input(context, input));
        self.forward_messages(now);
    }

    pub fn handle_job_result(&mut self, now: Duration, result: JobResult) {
        self.coordinator.handle_job_result(now, result);
        self.forward_messages(now);
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        if (self.hooks.get_next_timeout()).is_some_and(|deadline| deadline <= now) {
            self.call_hooks(now, H::handle_timeout);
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
        self.outputs.pop_front()
    }

    pub fn poll_job(&mut self) -> Option<Job> {
        self.coordinator.poll_job()
    }

    fn forward_messages(&mut self, now: Duration) {
        loop {
            if let Some(output) = self.coordinator.poll_output() {
                self.call_hooks(now, |hooks, context| {
                    hooks.intercept_output(context, output)
                });
            } else if let Some(input) = self.inputs.pop_front() {
                self.coordinator.handle_input(now, input);
            } else {
                return;
            }
        }
    }

    fn call_hooks(&mut self, now: Duration, call: impl FnOnce(&mut H, &mut HookContext<'_>)) {
        let mut context = HookContext {
            now,
            manifest: self.coordinator.get_manifest(),
            key: self.coordinator.get_signing_key(),
            inputs: &mut self.inputs,
            outputs: &mut self.outputs,
        };
        call(&mut self.hooks, &mut context);
    }
}
