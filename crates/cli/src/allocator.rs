//! The heap of a program that can run any role (`journal/decisions/gateway-capacity.md`).
//!
//! Gateways and coordinators free most blocks on another thread than the one that allocated them,
//! which is slow with glibc. mimalloc is faster there, but adds 9 MB to an idle signer.

#![expect(unsafe_code, reason = "`GlobalAlloc` is an unsafe trait")]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::atomic::{AtomicBool, Ordering},
};

use mimalloc::MiMalloc;

/// Never reset. Whatever passes a block to another thread also orders this flag's store before
/// that thread's load, so relaxed accesses suffice.
static IS_MIMALLOC_ENABLED: AtomicBool = AtomicBool::new(false);

/// The system's allocator until [`Self::enable_mimalloc`]. A block stays with the allocator that made it.
pub struct RoleAllocator;

impl RoleAllocator {
    pub fn enable_mimalloc() {
        IS_MIMALLOC_ENABLED.store(true, Ordering::Relaxed);
    }
}

fn is_mimalloc_enabled() -> bool {
    IS_MIMALLOC_ENABLED.load(Ordering::Relaxed)
}

fn is_mimalloc_block(pointer: *mut u8) -> bool {
    // SAFETY: the function accepts any address, and looks it up without dereferencing it.
    is_mimalloc_enabled() && unsafe { libmimalloc_sys::mi_any_heap_contains(pointer.cast()) }
}

// SAFETY: each method passes its caller's guarantees on unchanged, and a block is resized and
// freed only by the allocator that owns its address.
unsafe impl GlobalAlloc for RoleAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match is_mimalloc_enabled() {
            true => unsafe { MiMalloc.alloc(layout) },
            false => unsafe { System.alloc(layout) },
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match is_mimalloc_enabled() {
            true => unsafe { MiMalloc.alloc_zeroed(layout) },
            false => unsafe { System.alloc_zeroed(layout) },
        }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        match is_mimalloc_block(pointer) {
            true => unsafe { MiMalloc.dealloc(pointer, layout) },
            false => unsafe { System.dealloc(pointer, layout) },
        }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        match is_mimalloc_block(pointer) {
            true => unsafe { MiMalloc.realloc(pointer, layout, new_size) },
            false => unsafe { System.realloc(pointer, layout, new_size) },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn process_uses_no_transparent_huge_pages() {
        let layout = Layout::new::<u64>();
        // SAFETY: the block is freed once with its layout.
        unsafe { MiMalloc.dealloc(MiMalloc.alloc(layout), layout) };
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        assert!(status.contains("THP_enabled:\t0"), "{status}");
    }

    #[test]
    fn blocks_stay_with_their_allocator_after_the_switch() {
        const LARGE_BYTES: usize = 80 << 20;
        let layout = Layout::new::<u64>();
        // SAFETY: each block is used within its size, and freed once with its current layout.
        unsafe {
            let earlier = RoleAllocator.alloc(layout);
            RoleAllocator::enable_mimalloc();
            let later = RoleAllocator.alloc_zeroed(layout);
            for (block, expected) in [(earlier, false), (later, true)] {
                assert_eq!(is_mimalloc_block(block), expected);
                block.write(7);
                let block = RoleAllocator.realloc(block, layout, LARGE_BYTES);
                assert_eq!((block.read(), is_mimalloc_block(block)), (7, expected));
                let layout = Layout::from_size_align(LARGE_BYTES, layout.align()).unwrap();
                RoleAllocator.dealloc(block, layout);
            }
        }
    }
}
