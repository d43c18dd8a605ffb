//! Flow control that the gateway, the coordinator and the signer share.
//!
//! Nothing here performs I/O or reads a clock, and the crate depends on no other.

mod circuit_breaker;
mod cost;
mod fair_queue;
mod latency;
mod log_window;
mod reserve;
mod timers;

pub use circuit_breaker::CircuitBreaker;
pub use cost::{Cost, ROUND_COST, SizeClass, compute_cost};
pub use fair_queue::FairQueue;
pub use latency::{LatencyEstimator, compute_outlier_threshold};
pub use log_window::{PAUSE_FACTOR, WINDOW_BYTES};
pub use reserve::subtract_reserve;
pub use timers::Timers;
