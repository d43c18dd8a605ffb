//! Flow control that the roles, replication and the transport share: the fair queue, the circuit
//! breaker, the failure detector, the latency estimator and timers, one module each.
//!
//! `timing` has the inputs from which timeouts are derived. Nothing here performs I/O or reads a
//! clock, and the crate depends on no other of the workspace.

mod circuit_breaker;
mod cost;
mod failure_detector;
mod fair_queue;
mod latency;
mod log_window;
mod reserve;
mod time;
mod timers;
mod timing;

pub use circuit_breaker::CircuitBreaker;
pub use cost::{Cost, ROUND_COST, SizeClass, compute_cost};
pub use failure_detector::{FailureDetector, ObservedTime, ObserverClock, compute_timeout_limit};
pub use fair_queue::FairQueue;
pub use latency::{LatencyEstimator, compute_outlier_threshold};
pub use log_window::{PAUSE_FACTOR, WINDOW_BYTES};
pub use reserve::subtract_reserve;
pub use time::Time;
pub use timers::Timers;
pub use timing::{
    COORDINATOR_HEARTBEAT_INTERVAL, COORDINATOR_PING_INTERVAL, MAX_ELECTION_TIME, MAX_FSYNC_TIME,
    MAX_RECONNECT_BACKOFF, MAX_ROUND_TRIP, PING_TIMEOUT, SILENCE_TIMEOUT, WIDE_AREA_ROUND_TRIP,
    compute_reconnect_time,
};
