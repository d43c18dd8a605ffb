//! Writes log lines on a thread of their own, so that a stalled reader cannot stop a node.
//!
//! A caller normally waits for its line, which is then not lost in an exit, an `exec` or a crash
//! that follows. That wait has a budget.

use std::{
    collections::VecDeque,
    io::{self, Write},
    mem,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    thread,
    time::{Duration, Instant},
};

const MAX_QUEUED_BYTES: usize = 1 << 20;
/// All callers together wait this long in each period, at most.
const WAIT_BUDGET: Duration = Duration::from_secs(1);
const BUDGET_PERIOD: Duration = Duration::from_secs(60);
const THREAD_NAME: &str = "log-writer";

#[derive(Default)]
pub(crate) struct LogWriter {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    lines: VecDeque<Vec<u8>>,
    queued_bytes: usize,
    accepted_count: u64,
    written_count: u64,
    dropped_count: u64,
    /// From the end of a wait by its timeout until the next line is written.
    is_stalled: bool,
    remaining_budget: Duration,
    period_start: Option<Instant>,
}

impl LogWriter {
    pub(crate) fn start(output: impl Write + Send + 'static) -> Arc<Self> {
        let writer = Arc::<Self>::default();
        let thread_writer = writer.clone();
        (thread::Builder::new().name(THREAD_NAME.to_owned()))
            .spawn(move || thread_writer.write_lines(output))
            .expect("a starting process can create a thread");
        writer
    }

    fn write_lines(&self, mut output: impl Write) {
        loop {
            let mut state = (self
                .changed
                .wait_while(self.lock_state(), |state| state.lines.is_empty()))
            .expect("lock is not poisoned");
            let line = state.lines.pop_front().expect("a line is queued");
            drop(state);
            // There is no other place to report the failure.
            let _ = output.write_all(&line);

            let mut state = self.lock_state();
            state.queued_bytes -= line.len();
            state.written_count += 1;
            state.is_stalled = false;
            self.changed.notify_all();
            if state.lines.is_empty() && state.dropped_count > 0 {
                let line_count = mem::take(&mut state.dropped_count);
                // This thread must not wait for its own line.
                state.is_stalled = true;
                drop(state);
                tracing::error!(
                    line_count,
                    "dropped log lines while standard error was blocked"
                );
            }
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("lock is not poisoned")
    }
}

impl Write for &LogWriter {
    /// `line` is one whole event.
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (mut state, now) = (self.lock_state(), Instant::now());
        if state.queued_bytes >= MAX_QUEUED_BYTES {
            state.dropped_count += 1;
            return Ok(line.len());
        }
        state.lines.push_back(line.to_vec());
        state.queued_bytes += line.len();
        state.accepted_count += 1;
        self.changed.notify_all();

        if (state.period_start).is_none_or(|start| now >= start + BUDGET_PERIOD) {
            (state.period_start, state.remaining_budget) = (Some(now), WAIT_BUDGET);
        }
        if !state.is_stalled {
            let (line_number, timeout) = (state.accepted_count, state.remaining_budget);
            let (mut state, result) = (self.changed)
                .wait_timeout_while(state, timeout, |state| state.written_count < line_number)
                .expect("lock is not poisoned");
            state.remaining_budget = state.remaining_budget.saturating_sub(now.elapsed());
            state.is_stalled |= result.timed_out();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
