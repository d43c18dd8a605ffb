//! Stops new requests before the data directory's file system fills (D1).

use std::{
    path::PathBuf,
    sync::Mutex,
    time::{Duration, Instant},
};

use crate::problem::{ErrorCode, Problem};

/// A disk cannot take a noticeable part of `min_free_disk_bytes` in this time.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct DiskMonitor {
    data_dir: PathBuf,
    min_free_bytes: u64,
    last_check: Mutex<Option<(Instant, Result<(), Problem>)>>,
}

impl DiskMonitor {
    pub fn new(data_dir: PathBuf, min_free_bytes: u64) -> Self {
        Self {
            data_dir,
            min_free_bytes,
            last_check: Mutex::default(),
        }
    }

    pub fn check_disk_space(&self) -> Result<(), Problem> {
        let mut last_check = self.last_check.lock().expect("disk check lock is poisoned");
        last_check.take_if(|(checked_at, _)| checked_at.elapsed() >= CHECK_INTERVAL);
        let (_, result) =
            last_check.get_or_insert_with(|| (Instant::now(), self.measure_disk_space()));
        result.clone()
    }

    fn measure_disk_space(&self) -> Result<(), Problem> {
        let free_bytes = frostproof_node::get_free_disk_bytes(&self.data_dir)?;
        let min_bytes = self.min_free_bytes;
        if free_bytes >= min_bytes {
            return Ok(());
        }
        let detail = format!(
            "this gateway's disk has {free_bytes} bytes free, below http.admission.min_free_disk_bytes ({min_bytes})"
        );
        Err(Problem::new(ErrorCode::DiskFull, detail))
    }
}
