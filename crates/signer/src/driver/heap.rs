//! Tunes glibc's heap. See `journal/decisions/signer-regression.md`, `journal/decisions/manifest-delivery.md` and
//! `journal/decisions/signer-batches.md`.

use std::{hint::black_box, time::Duration};

/// By then the previous edition and the buffers of its successor's transfer are freed.
const TRIM_DELAY: Duration = Duration::from_millis(100);

/// glibc trims an arena whenever a block of this size is freed in it.
const TRIMMING_BLOCK_BYTES: usize = 64 << 10;
/// glibc's default for both the trim threshold and the padding.
const DEFAULT_TOP_BYTES: i32 = 128 << 10;
/// Above what a worker allocates for a quantum.
const BUSY_TRIM_THRESHOLD_BYTES: i32 = 1536 << 10;
/// Above a batch's buffers, and below a full header window.
const MMAP_THRESHOLD_BYTES: i32 = 1 << 20;

macro_rules! set_option {
    ($name:ident, $value:expr) => {
        let _value: i32 = $value;
        // SAFETY: `mallopt` takes no pointer, and locks the heap.
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        #[expect(unsafe_code, reason = "no library wraps this call")]
        unsafe {
            libc::mallopt(libc::$name, _value);
        }
    };
}

/// A round's large allocations merge all fast bins anyway, which touches their chunks a second time.
pub(super) fn disable_fast_bins() {
    set_option!(M_MXFAST, 0);
}

/// Lets each arena keep the pages of one job for the next, until [`trim_thread_arena`].
pub(super) fn retain_free_pages() {
    // Setting any of these ends glibc's own adjustment of the others.
    set_option!(M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES);
    set_option!(M_TRIM_THRESHOLD, BUSY_TRIM_THRESHOLD_BYTES);
    set_option!(M_TOP_PAD, DEFAULT_TOP_BYTES);
}

/// Returns the free pages at the top of this thread's arena, which [`release_free_pages`] does not reach.
/// Until [`retain_free_pages`], so does each later large `free`.
pub(super) fn trim_thread_arena() {
    set_option!(M_TRIM_THRESHOLD, DEFAULT_TOP_BYTES);
    set_option!(M_TOP_PAD, 0);
    drop(black_box(Vec::<u8>::with_capacity(TRIMMING_BLOCK_BYTES)));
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
