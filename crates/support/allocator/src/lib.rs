//! The global allocator of an executable that contains both engines.
//!
//! The virtual engine misses the TLB on most events, so it runs faster on mimalloc, which uses transparent huge pages.
//! A live run has a process for each node, whose memory those pages would multiply, so it keeps the system's allocator
//! (`journal/decisions/virtual-engine-cpu-time.md`).

#[cfg(target_os = "linux")]
use mimalloc::MiMalloc;
// Only Linux has transparent huge pages, so other systems keep their allocator.
#[cfg(not(target_os = "linux"))]
use std::alloc::System as MiMalloc;
use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::atomic::{AtomicBool, Ordering},
};

/// Forwards to [`System`] until [`SwitchableAllocator::enable_huge_pages`], and then to mimalloc.
#[derive(Default)]
pub struct SwitchableAllocator {
    /// Never becomes false again. A thread that receives a block from another one therefore sees the value at its allocation,
    /// or a later one.
    is_mimalloc_enabled: AtomicBool,
}

impl SwitchableAllocator {
    pub const fn new() -> SwitchableAllocator {
        SwitchableAllocator { is_mimalloc_enabled: AtomicBool::new(false) }
    }

    /// Makes mimalloc serve all later allocations. The earlier blocks stay valid.
    pub fn enable_huge_pages(&self) {
        self.is_mimalloc_enabled.store(true, Ordering::Relaxed);
    }

    /// Returns the free memory to the system, and from now on each large block when it is freed. By default mimalloc keeps
    /// those for a second, which doubles the peak of a short phase that fills large vectors.
    pub fn stop_retaining_free_memory(&self) {
        #[cfg(target_os = "linux")]
        if self.is_mimalloc_enabled() {
            mimalloc::collect(true);
            mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 0);
        }
    }

    #[inline]
    fn is_mimalloc_enabled(&self) -> bool {
        self.is_mimalloc_enabled.load(Ordering::Relaxed)
    }

    #[inline]
    fn is_mimalloc_block(&self, _block: *mut u8) -> bool {
        cfg_select! {
            target_os = "linux" => {
                // SAFETY: `mi_any_heap_contains` accepts any pointer, and does not dereference it.
                self.is_mimalloc_enabled() && unsafe { mimalloc::sys::mi_any_heap_contains(_block.cast()) }
            }
            _ => false,
        }
    }
}

// SAFETY: each block is resized and freed by the allocator that returned it.
unsafe impl GlobalAlloc for SwitchableAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller guarantees a nonzero size.
        unsafe { if self.is_mimalloc_enabled() { MiMalloc.alloc(layout) } else { System.alloc(layout) } }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller guarantees a nonzero size.
        unsafe { if self.is_mimalloc_enabled() { MiMalloc.alloc_zeroed(layout) } else { System.alloc_zeroed(layout) } }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `block` is allocated with `layout`, and that `new_size` is valid.
        unsafe {
            match self.is_mimalloc_block(block) {
                true => MiMalloc.realloc(block, layout, new_size),
                false => System.realloc(block, layout, new_size),
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller guarantees that `block` is allocated with `layout`.
        unsafe {
            match self.is_mimalloc_block(block) {
                true => MiMalloc.dealloc(block, layout),
                false => System.dealloc(block, layout),
            }
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn blocks_from_before_and_after_the_switch_keep_their_allocator_and_contents() {
        for (size, alignment) in [(1, 1), (200, 64), (100_000, 4096), (40 << 20, 8)] {
            let allocator = SwitchableAllocator::new();
            let [layout, grown_layout] = [size, 3 * size].map(|size| Layout::from_size_align(size, alignment).unwrap());
            // SAFETY: each block is used within its size, and is freed once with its latest layout.
            unsafe {
                let system_block = allocator.alloc_zeroed(layout);
                allocator.enable_huge_pages();
                for (block, is_mimalloc_block) in [(system_block, false), (allocator.alloc_zeroed(layout), true)] {
                    *block.add(size - 1) += 7;
                    let block = allocator.realloc(block, layout, grown_layout.size());
                    assert_eq!(allocator.is_mimalloc_block(block), is_mimalloc_block, "size {size}");
                    assert_eq!((*block.add(size - 1), block.addr() % alignment), (7, 0), "size {size}");
                    allocator.dealloc(block, grown_layout);
                    allocator.stop_retaining_free_memory();
                }
            }
        }
    }
}
