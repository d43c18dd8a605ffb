//! Delivers the editions of the manifest that the registry has signed to every node.
//!
//! Each gateway's [`Publisher`] offers the committed edition on the links that nodes already keep
//! to it. Each node's [`Subscriber`] verifies an offer under the pinned registry key, fetches what
//! it lacks, and passes the edition to its driver as one of the [`Reloads`]. A gateway accepts
//! offers only until its store has an edition. In the other direction, each node reports its
//! edition, and a signer sends its uploaded enrollment. `message` defines what they exchange.
//!
//! This crate depends on `node`, `protocol`, `provision` and `transport`, and on no role.

mod message;
mod publication;
mod publisher;
mod reloads;
mod subscriber;
#[cfg(test)]
mod tests;

pub use message::GatewayFiles;
pub use publisher::Publisher;
pub use reloads::{Installer, Reload, Reloads};
pub use subscriber::Subscriber;
