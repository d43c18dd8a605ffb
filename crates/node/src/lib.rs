//! What the gateway, the coordinator and the signer share as processes: configuration files, links,
//! logging, output, the metrics endpoint, signals, resource and rate limits, and the data directory
//! lock.
//!
//! Each has a module. `hooks` defines where the lab intercepts a state machine, and `witness`
//! stores the gateways' checkpoints at a signer or a coordinator. This crate knows nothing about
//! signing, and depends on no frostproof crate except `protocol` and `transport`.

mod background;
mod bounded_listener;
mod checkpoint_files;
mod clock;
mod config;
mod data_directory;
mod dialers;
mod hooks;
mod link_table;
mod log_writer;
mod logging;
mod metrics;
pub mod output;
mod precise_timer;
mod process;
mod token_bucket;
mod vm_generation;
mod witness;

pub use background::spawn_background_job;
pub use bounded_listener::{BoundedListener, ConnectionPermit};
pub use clock::get_unix_ms;
pub use config::{ConfigError, deserialize_path, load_config, resolve_path};
pub use data_directory::{
    DataDirectoryLock, create_directory, get_free_disk_bytes, lock_data_directory,
    lock_data_directory_with,
};
pub use dialers::Dialers;
pub use hooks::{Actions, Hooks, NoHooks, StateMachine};
pub use link_table::{EncodedMessage, LinkTable, PeerEvent};
pub use logging::{LogConfig, LogFormat, LogLevel, init_logging, report_exit_error};
pub use metrics::{METRICS_CONTENT_TYPE, MetricsServer, encode_metrics, serve_metrics};
pub use precise_timer::PreciseTimer;
pub use process::{
    ReloadSignal, defer_reloads, disable_core_dumps, raise_open_file_limit, restart_process,
    wait_for_shutdown,
};
pub use token_bucket::TokenBucket;
pub use vm_generation::{GenerationRng, VmGeneration};
pub use witness::Witness;
