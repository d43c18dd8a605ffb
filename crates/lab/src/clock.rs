//! Wall-clock time, which is the only clock that the lab's processes share.

use std::time::{Duration, SystemTime};

pub use frostproof_node::get_unix_ms;

pub fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub async fn sleep_until_unix_ms(unix_ms: u64) {
    tokio::time::sleep(Duration::from_millis(unix_ms).saturating_sub(get_unix_time())).await;
}
