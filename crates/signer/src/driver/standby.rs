//! Lets the runtime's only thread make a call that is normally short but may hang.
//!
//! Handing the call to another thread costs two wake-ups. Here the thread leaves the runtime and makes
//! the call itself, and a standby thread runs the tasks only if the call takes long.

use std::{io, os::fd::OwnedFd, sync::Arc, task::Waker, thread, time::Duration};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::{
    runtime::Runtime,
    sync::{Mutex, mpsc},
};

/// Longer than a scheduler tick, so that setting the timer reprograms no hardware.
pub(super) const TAKEOVER_DELAY: Duration = Duration::from_millis(10);

/// Returns the task to wake, which needs no system call from inside the runtime.
pub(super) type BlockingCall = Box<dyn FnOnce() -> Option<Waker> + Send>;

/// Runs the future from `create_future`, and the calls that are sent to its argument.
pub(super) fn run_with_standby<F>(
    create_future: impl FnOnce(mpsc::Sender<BlockingCall>) -> F,
) -> anyhow::Result<F::Output>
where
    F: Future<Output: Send> + Send + 'static,
{
    let runtime = Arc::new(
        tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?,
    );
    let timer = Arc::new(timerfd_create(
        TimerfdClockId::Monotonic,
        TimerfdFlags::CLOEXEC,
    )?);
    let call_lock = Arc::new(Mutex::new(()));
    // The thread keeps the runtime until the process ends, so no blocked task delays the exit.
    thread::Builder::new().name("standby".to_owned()).spawn({
        let (runtime, timer, call_lock) = (runtime.clone(), timer.clone(), call_lock.clone());
        move || run_standby(&runtime, &timer, &call_lock)
    })?;
    let (sender, mut calls) = mpsc::channel::<BlockingCall>(1);
    let mut task = runtime.spawn(create_future(sender));
    let mut waker: Option<Waker> = None;
    loop {
        let next_call = runtime.block_on(async {
            waker.into_iter().for_each(Waker::wake);
            tokio::select! {
                biased;
                Some(call) = calls.recv() => Ok((call, call_lock.lock().await)),
                result = &mut task => Err(result),
            }
        });
        let (call, _guard) = match next_call {
            Ok(next_call) => next_call,
            Err(result) => return Ok(result?),
        };
        set_timer(&timer, TAKEOVER_DELAY)?;
        waker = call();
        set_timer(&timer, Duration::ZERO)?;
    }
}

fn run_standby(runtime: &Runtime, timer: &OwnedFd, call_lock: &Mutex<()>) {
    loop {
        rustix::io::retry_on_intr(|| rustix::io::read(timer, &mut [0; 8]))
            .expect("a timer is readable");
        drop(runtime.block_on(call_lock.lock()));
    }
}

/// A `delay` of zero stops the timer.
fn set_timer(timer: &OwnedFd, delay: Duration) -> io::Result<()> {
    let setting = Itimerspec {
        it_interval: Timespec::default(),
        it_value: delay.try_into().map_err(io::Error::other)?,
    };
    timerfd_settime(timer, TimerfdTimerFlags::empty(), &setting)?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[test]
    fn tasks_run_during_a_hung_call_and_return_to_their_thread_afterwards() {
        let main_thread_id = thread::current().id();
        run_with_standby(async move |calls| {
            for _ in 0..3 {
                let (start_sender, started) = oneshot::channel();
                let (end_sender, ended) = std::sync::mpsc::channel();
                let call = move || {
                    start_sender.send(thread::current().id()).unwrap();
                    ended.recv_timeout(Duration::from_secs(120)).unwrap();
                    None
                };
                assert!(calls.try_send(Box::new(call)).is_ok());
                assert_eq!(started.await.unwrap(), main_thread_id);
                tokio::time::sleep(Duration::from_millis(1)).await;
                end_sender.send(()).unwrap();
                while thread::current().id() != main_thread_id {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            }
        })
        .unwrap();
    }
}
