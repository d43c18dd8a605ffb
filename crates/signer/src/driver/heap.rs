//! Tunes glibc's heap. See `journal/signer-regression.md` and `journal/manifest-delivery.md`.

use std::time::Duration;

/// By then the previous edition and the buffers of its successor's transfer are freed.
const TRIM_DELAY: Duration = Duration::from_millis(100);

/// A round's large allocations merge all fast bins anyway, which touches their chunks a second time.
pub(super) fn disable_fast_bins() {
    // SAFETY: `mallopt` takes no pointer, and locks the heap.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[expect(unsafe_code, reason = "no library wraps this call")]
    unsafe {
        libc::mallopt(libc::M_MXFAST, 0);
    }
}

pub(super) async fn trim_heap() {
    tokio::time::sleep(TRIM_DELAY).await;
    release_free_pages();
}

/// Returns the free pages between allocations to the kernel, which glibc never does by itself.
pub(super) fn release_free_pages() {
    // SAFETY: `malloc_trim` takes no pointer and has no precondition.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[expect(unsafe_code, reason = "no library wraps this call")]
    unsafe {
        libc::malloc_trim(0);
    }
}
