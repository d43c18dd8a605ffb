//! A timer for short delays and for idle processes. tokio's timers round up to a millisecond, and wake the process once
//! more for each level of their timing wheel. A timerfd does neither.

use std::{
    io,
    os::fd::OwnedFd,
    task::{Context, Poll, ready},
    time::Instant,
};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::{Interest, unix::AsyncFd};

/// It opens its descriptor at the first wait.
#[derive(Default)]
pub struct PreciseTimer {
    descriptor: Option<AsyncFd<OwnedFd>>,
    deadline: Option<Instant>,
}

impl PreciseTimer {
    pub fn poll_deadline(
        &mut self,
        context: &mut Context<'_>,
        deadline: Instant,
    ) -> Poll<io::Result<()>> {
        loop {
            let remaining = deadline.saturating_duration_since(Instant::now());
            if remaining.is_zero() {
                return Poll::Ready(Ok(()));
            }
            let descriptor = match &mut self.descriptor {
                Some(descriptor) => descriptor,
                empty => empty.insert(open_descriptor()?),
            };
            if self.deadline.replace(deadline) != Some(deadline) {
                // Setting the timer also resets its expiration count, so it is never read.
                let setting = Itimerspec {
                    it_interval: Timespec::default(),
                    it_value: remaining.try_into().map_err(io::Error::other)?,
                };
                timerfd_settime(&*descriptor, TimerfdTimerFlags::empty(), &setting)?;
            }
            ready!(descriptor.poll_read_ready(context))?.clear_ready();
        }
    }
}

fn open_descriptor() -> io::Result<AsyncFd<OwnedFd>> {
    let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
    let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
    // SAFETY: an `OwnedFd` keeps one open descriptor until it is dropped, and nothing else has it.
    #[expect(unsafe_code, reason = "tokio has no safe way to register a descriptor")]
    Ok(unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?)
}
