//! Signals, restarts and resource limits.

use std::{
    env, io,
    os::unix::process::CommandExt,
    process::{self, Command},
    sync::{
        Arc, LazyLock, Once,
        atomic::{AtomicBool, Ordering},
    },
};

use nix::sys::signal::{SIGHUP, SigSet};
use signal_hook::{
    consts::{SIGINT, SIGTERM},
    flag,
};
use tokio::signal::unix::{Signal, SignalKind, signal};

static HAS_SHUTDOWN_SIGNAL: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);
static IS_RESTARTING: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Installs handlers for SIGTERM and SIGINT at once, and returns a future that completes on either.
///
/// # Panics
///
/// Outside a tokio runtime.
pub fn wait_for_shutdown() -> impl Future<Output = ()> + Send + 'static {
    let mut terminate = install_handler(SignalKind::terminate());
    let mut interrupt = install_handler(SignalKind::interrupt());
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(|| {
        for signal in [SIGTERM, SIGINT] {
            // The opposite order of `restart_process`, so that one side sees the other's flag.
            flag::register(signal, HAS_SHUTDOWN_SIGNAL.clone())
                .and_then(|_| flag::register_conditional_shutdown(signal, 0, IS_RESTARTING.clone()))
                .expect("SIGTERM and SIGINT can be handled");
        }
    });
    async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    }
}

/// Executes this program again with the same arguments and process id, or exits with status 1.
/// After a SIGTERM or SIGINT, which `exec` would forget, it exits with status 0 instead.
pub fn restart_process() -> ! {
    IS_RESTARTING.store(true, Ordering::SeqCst);
    if HAS_SHUTDOWN_SIGNAL.load(Ordering::SeqCst) {
        process::exit(0);
    }
    // `exec` resets the handler and keeps the mask.
    defer_reloads();
    // The program's own path fails once an upgrade has replaced the file.
    let mut arguments = env::args_os();
    let error = Command::new("/proc/self/exe")
        .arg0(arguments.next().unwrap_or_default())
        .args(arguments)
        .exec();
    tracing::error!(%error, "cannot restart");
    process::exit(1);
}

/// Keeps a SIGHUP pending until [`ReloadSignal::install`], where it would terminate the process.
/// Call it before the first thread starts.
pub fn defer_reloads() {
    (SigSet::from(SIGHUP).thread_block()).expect("SIGHUP can be blocked");
}

/// The stream of SIGHUP signals.
#[derive(Debug)]
pub struct ReloadSignal(Signal);

impl ReloadSignal {
    /// Call it on a thread that does not end: after [`defer_reloads`], only that thread and those
    /// that it spawns receive SIGHUP.
    ///
    /// # Panics
    ///
    /// Outside a tokio runtime.
    pub fn install() -> Self {
        let signal = install_handler(SignalKind::hangup());
        (SigSet::from(SIGHUP).thread_unblock()).expect("SIGHUP can be unblocked");
        Self(signal)
    }

    /// Completes if a signal has arrived since the last call completed. Cancel safe.
    pub async fn wait_for_reload(&mut self) {
        self.0.recv().await;
    }
}

fn install_handler(kind: SignalKind) -> Signal {
    signal(kind).expect("SIGTERM, SIGINT and SIGHUP can be handled")
}

/// Keeps nonces and key shares out of core dumps (N1).
pub fn disable_core_dumps() -> io::Result<()> {
    // Linux ignores RLIMIT_CORE when `core_pattern` is a pipe, as it is with systemd-coredump.
    #[cfg(target_os = "linux")]
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
    rlimit::Resource::CORE.set(0, 0)
}

/// Raises the soft limit on open files to the hard limit, and returns the new limit.
pub fn raise_open_file_limit() -> io::Result<u64> {
    rlimit::increase_nofile_limit(u64::MAX)
}
