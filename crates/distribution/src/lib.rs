//! Delivers the editions of the manifest that the registry has signed to every node.
//!
//! Each gateway's [`Publisher`] offers its edition on the links that nodes already keep to it. Each
//! node's [`Subscriber`] verifies an offer under the pinned registry key, fetches what it lacks, and
//! passes the edition to its driver as one of the [`Reloads`]. Gateways subscribe to each other, so
//! signed editions need no log entry. No state machine sees any of this traffic. In the other
//! direction, a signer sends its uploaded enrollment.
//!
//! This crate depends on no role.

mod message;
mod publication;
mod publisher;
mod reloads;
mod subscriber;
#[cfg(test)]
mod tests;

pub use publisher::Publisher;
pub use reloads::{EditionSource, InstallationFailure, Installer, Reload, Reloads};
pub use subscriber::Subscriber;
