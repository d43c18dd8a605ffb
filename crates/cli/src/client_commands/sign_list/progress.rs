//! The progress of `sign --from` on standard error: a bar on a terminal, and otherwise lines for a log.

use std::{
    io::{IsTerminal, stdout},
    time::{Duration, Instant},
};

use indicatif::{HumanCount, HumanDuration, ProgressBar, ProgressStyle};

use crate::client_commands::output::print_diagnostic;

const LOG_INTERVAL: Duration = Duration::from_secs(10);

pub struct Progress {
    /// Its position is in bytes of the input, since the number of lines is not known beforehand.
    bar: ProgressBar,
    line_count: u64,
    logged_at: Instant,
}

impl Progress {
    pub fn new(input_bytes: Option<u64>) -> Self {
        let template = input_bytes.map_or("{spinner} {msg}", |_| "{wide_bar} {msg}");
        let style = ProgressStyle::with_template(template).expect("the template is valid");
        // The results would overwrite the bar.
        let bar = match stdout().is_terminal() {
            true => ProgressBar::hidden(),
            false => ProgressBar::no_length().with_style(style),
        };
        if let Some(input_bytes) = input_bytes {
            bar.set_length(input_bytes);
        }
        Self {
            bar,
            line_count: 0,
            logged_at: Instant::now(),
        }
    }

    pub fn count_line(&mut self, size_bytes: u64) {
        self.line_count += 1;
        self.bar.inc(size_bytes);
    }

    pub fn print_diagnostic(&self, line: &str) {
        self.bar.suspend(|| print_diagnostic(line));
    }

    pub fn draw_status(&mut self) {
        let bar = &self.bar;
        let status = format_status(self.line_count, bar.position(), bar.length(), bar.elapsed());
        if !bar.is_hidden() {
            bar.set_message(status);
        } else if self.logged_at.elapsed() >= LOG_INTERVAL {
            print_diagnostic(&status);
            self.logged_at = Instant::now();
        }
    }

    /// Removes the bar, and returns the time and the rate of the whole run.
    pub fn finish(self) -> String {
        self.bar.finish_and_clear();
        let seconds = self.bar.elapsed().as_secs_f64();
        let rate = HumanCount((self.line_count as f64 / seconds) as u64);
        format!("{seconds:.1} s, {rate} lines/s")
    }
}

fn format_status(
    line_count: u64,
    finished_bytes: u64,
    input_bytes: Option<u64>,
    elapsed: Duration,
) -> String {
    let rate = HumanCount((line_count as f64 / elapsed.as_secs_f64()) as u64);
    let status = format!("{} lines, {rate}/s", HumanCount(line_count));
    let Some(input_bytes) = input_bytes.filter(|_| finished_bytes > 0) else {
        return status;
    };
    let fraction = (finished_bytes as f64 / input_bytes as f64).min(1.0);
    let remaining = HumanDuration(elapsed.mul_f64(1.0 / fraction - 1.0));
    format!(
        "{status}, {:.0}%, {remaining} left",
        (100.0 * fraction).floor()
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remaining_time_needs_the_size_of_the_input_and_a_result() {
        let format = |line_count, input_bytes| {
            format_status(line_count, line_count, input_bytes, Duration::from_secs(60))
        };
        assert_eq!(format(120_000, None), "120,000 lines, 2,000/s");
        assert_eq!(format(0, Some(10)), "0 lines, 0/s");
        assert_eq!(
            format(120_000, Some(480_000)),
            "120,000 lines, 2,000/s, 25%, 3 minutes left"
        );
    }
}
