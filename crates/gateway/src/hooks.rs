//! The extension point through which a test harness observes a gateway.

use std::sync::Arc;

use frostproof_transport::{Connector, TcpConnector};

use crate::Output;

pub trait Hooks: Send + 'static {
    /// Called before the driver performs `output`.
    fn handle_output(&mut self, _output: &Output) {}

    /// Returns the connector for the links to the other gateways.
    fn get_connector(&self) -> Arc<dyn Connector> {
        Arc::new(TcpConnector)
    }
}

/// The production hooks.
pub struct NoHooks;

impl Hooks for NoHooks {}
