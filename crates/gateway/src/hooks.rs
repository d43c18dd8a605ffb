//! The extension point through which a test harness observes a gateway.

use crate::Output;

pub trait Hooks: Send + 'static {
    /// Called before the driver performs `output`.
    fn handle_output(&mut self, _output: &Output) {}
}

/// The production hooks.
pub struct NoHooks;

impl Hooks for NoHooks {}
