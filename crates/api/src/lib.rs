//! The HTTP API of a gateway: authentication, validation, admission control and look-ups.
//!
//! Every gateway answers every call. It proposes commands to the replicated log and reads its own
//! applied state. This crate may depend on `store`, `replication` and the library crates, and never
//! on a role. It does not dispatch requests.
//!
//! - `server` accepts connections. `routes` has the route table, from which the OpenAPI document is
//!   generated, and one file of handlers for each resource.
//! - `acceptance` is the state machine that admits new requests and orders their proposals.
//! - `authentication` and `id_tokens` identify the caller. `barrier` makes a read linearizable, and
//!   `outcomes` lets a call wait for its result.
//! - `request_body`, `request_view` and `problem` are the JSON of requests, results and errors.
//! - `body`, `call_memory` and `connection_monitor` bound what a client can occupy.
//!
//! Each part owns its state, and imports neither `server` nor `routes`. `routes/parts.rs`
//! constructs the parts.

pub mod acceptance;
mod acceptance_driver;
mod arrival;
mod authentication;
mod barrier;
mod body;
mod call_memory;
mod call_source;
mod command_log;
mod config;
mod connection_monitor;
mod context;
mod disk_space;
mod edition_service;
mod expected_revision;
mod extract;
mod group_binding;
mod history_relay;
mod id_tokens;
mod isolation;
mod job_queue;
mod jobs;
mod json_writer;
mod limits;
mod lingering_stream;
mod local_state;
mod memory_budget;
mod metrics;
mod openapi;
mod outcomes;
mod problem;
mod proposer;
mod readiness;
mod request_body;
mod request_view;
mod response_meter;
mod returned_enrollments;
mod routes;
mod routing;
mod serve_error;
mod server;
mod threads;
mod tls;
mod unread_body;
mod uploader;

pub use authentication::{create_admin_token_command, generate_token};
pub use command_log::{CommandLog, LogError};
pub use config::{AdmissionLimits, HttpConfig, HttpOptions, TlsFiles};
pub use context::ApiContext;
pub use edition_service::{EditionService, PublicationError};
pub use group_binding::confirm_rejection;
pub use history_relay::HistoryRelay;
pub use metrics::ApiMetrics;
pub use problem::Problem;
pub use readiness::find_unreadiness;
pub use request_body::NewRequest;
pub use serve_error::ServeError;
pub use server::ApiServer;

/// Binds `config.listen` and serves on threads of its own, as many as the caller's runtime has.
/// No load of calls can then delay the caller's tasks by more than their share of the cores.
pub async fn serve(config: HttpConfig, context: ApiContext) -> Result<ApiServer, ServeError> {
    ApiServer::start(&config, context)
}
