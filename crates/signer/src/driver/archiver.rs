//! Compresses and indexes closed audit segments, on a thread that runs only while there are any.

use std::{
    path::PathBuf,
    sync::{Arc, Mutex},
    thread,
};

use crate::audit::archive_segments;

/// The lowest priority: the work can wait for the end of a backfill.
const NICE_INCREMENT: i32 = 19;

#[derive(Default)]
struct State {
    /// The segment that the log appends to.
    open_index: u64,
    is_running: bool,
}

pub(super) struct Archiver {
    directory: PathBuf,
    state: Arc<Mutex<State>>,
}

impl Archiver {
    pub fn new(directory: PathBuf) -> Self {
        let state = Arc::default();
        Self { directory, state }
    }

    /// Does nothing unless `open_index` is new. So a failed pass is repeated when the next segment
    /// starts, and signing depends on none.
    pub fn archive_segments_before(&self, open_index: u64) {
        let mut state = self.state.lock().expect("the archiver has not panicked");
        if state.open_index == open_index {
            return;
        }
        state.open_index = open_index;
        if state.is_running || open_index == 1 {
            return;
        }
        let (directory, shared) = (self.directory.clone(), self.state.clone());
        let run_passes = move || {
            super::priority::yield_to_other_threads(NICE_INCREMENT);
            let mut open_index = open_index;
            loop {
                if let Err(error) = archive_segments(&directory, open_index) {
                    tracing::warn!(directory = %directory.display(), %error, "cannot compress or index the closed audit segments");
                }
                let mut state = shared.lock().expect("the audit thread has not panicked");
                state.is_running = state.open_index != open_index;
                if !state.is_running {
                    return;
                }
                open_index = state.open_index;
            }
        };
        let builder = thread::Builder::new().name("audit-archive".to_owned());
        match builder.spawn(run_passes) {
            Ok(_) => state.is_running = true,
            Err(error) => {
                tracing::warn!(%error, "cannot start the thread that compresses audit segments")
            }
        }
    }
}
