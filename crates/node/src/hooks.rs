//! Interception points for recording, delays and adversaries. Production uses [`NoHooks`].

use std::{collections::VecDeque, sync::Arc, time::Duration};

use frostproof_protocol::PublicKey;
use frostproof_transport::{Connector, TcpConnector};

/// What passes through the hooks of one role.
pub trait StateMachine: 'static {
    type Time: Copy;
    type Input;
    type Output;
    /// What the state machine knows about an output beyond its contents.
    type Cause<'a>;
}

/// What has passed the hooks, and is not intercepted again.
pub struct Actions<M: StateMachine> {
    pub inputs: VecDeque<M::Input>,
    pub outputs: VecDeque<M::Output>,
}

impl<M: StateMachine> Default for Actions<M> {
    fn default() -> Self {
        Self {
            inputs: VecDeque::new(),
            outputs: VecDeque::new(),
        }
    }
}

/// Every method defaults to honest behavior. A hook drops a message by not passing it on, and delays
/// one by passing it on from [`Hooks::handle_timeout`].
pub trait Hooks<M: StateMachine>: Send + 'static {
    /// Returns the connector for the links that the node dials.
    fn get_connector(&self) -> Arc<dyn Connector> {
        Arc::new(TcpConnector)
    }

    fn intercept_input(&mut self, _now: M::Time, input: M::Input, actions: &mut Actions<M>) {
        actions.inputs.push_back(input);
    }

    fn intercept_output(
        &mut self,
        _now: M::Time,
        output: M::Output,
        _cause: M::Cause<'_>,
        actions: &mut Actions<M>,
    ) {
        actions.outputs.push_back(output);
    }

    /// Called when the link to `peer` ends. Messages that were delayed for it are obsolete.
    fn observe_disconnect(&mut self, _peer: PublicKey) {}

    /// Returns the monotonic time at which [`Hooks::handle_timeout`] is due.
    fn get_next_timeout(&self) -> Option<Duration> {
        None
    }

    fn handle_timeout(&mut self, _now: M::Time, _actions: &mut Actions<M>) {}
}

#[derive(Clone, Copy, Debug, Default)]
pub struct NoHooks;

impl<M: StateMachine> Hooks<M> for NoHooks {}
