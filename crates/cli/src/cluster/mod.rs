//! Development clusters: a directory of dealer keys and configuration, and one process per node.
//!
//! ```text
//! DIRECTORY/cluster.json   manifest.json   client-0.key   registry.key
//!           nodes/NAME/    config.toml, node.key, registry.pub; a signer's shares, approvals and extract
//!           data/NAME/     the node's data_dir
//!           logs/NAME.log
//! ```

mod description;
mod layout;
mod ports;
mod process_group;
mod supervisor;

pub use description::{Cluster, GroupInfo, Node, NodeRole};
pub use layout::{ClusterOptions, merge_tables};
pub use ports::reserve_ports;
pub use process_group::ProcessGroup;
pub use rustix::process::Signal;
pub use supervisor::Supervisor;
