//! Lowers the scheduling priority of the calling thread.

/// From Linux 6.12, a thread that wakes preempts one with a longer slice at once. The default is 3 ms at most.
#[cfg(target_os = "linux")]
const SLICE_NANOSECONDS: u64 = 20_000_000;

/// Does nothing where the kernel refuses, or on another system, whose priorities belong to the process.
pub(super) fn yield_to_other_threads(nice_increment: i32) {
    #[cfg(target_os = "linux")]
    if let Ok(nice) = rustix::process::getpriority_process(None) {
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: libc::SCHED_BATCH as u32,
            sched_flags: 0,
            sched_nice: (nice + nice_increment).min(19),
            sched_priority: 0,
            sched_runtime: SLICE_NANOSECONDS,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the kernel only reads `attributes`, whose `size` is its length.
        #[expect(unsafe_code, reason = "no library wraps this call")]
        unsafe {
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::process::getpriority_process;

    #[test]
    fn only_the_calling_thread_gets_a_lower_priority() {
        let nice = getpriority_process(None).unwrap();
        let thread = std::thread::spawn(|| {
            super::yield_to_other_threads(3);
            getpriority_process(None).unwrap()
        });
        assert_eq!(thread.join().unwrap(), (nice + 3).min(19));
        assert_eq!(getpriority_process(None).unwrap(), nice);
    }
}
