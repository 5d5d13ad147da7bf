//! Cache hints for an engine that runs more nodes than fit in the processor's caches. None changes any result.

use std::collections::VecDeque;

const CACHE_LINE_BYTES: usize = 64;

/// The initial capacity of the buffers that a node uses in every slot. Allocating them with the node puts them on its
/// memory pages, so that an event misses the TLB once and not for each buffer (`journal/decisions/virtual-engine-scale.md`).
pub const INITIAL_BUFFER_CAPACITY: usize = 3;

/// The most elements at the end of a vector that [`prefetch_vector`] loads.
const MAX_PREFETCHED_ELEMENT_COUNT: usize = 3;

/// The part of a node's state that [`crate::Node::prefetch_state`] loads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PrefetchStage {
    /// The node's own fields. This stage reads none of them.
    Fields,
    /// The heap buffers to which those fields point.
    Buffers,
}

/// Starts loading the cache lines that hold the `byte_count` bytes at `address`, which need not be valid.
#[inline(always)]
pub fn prefetch_bytes<T: ?Sized>(address: *const T, byte_count: usize) {
    let address = address.cast::<i8>();
    // The last byte is separate so that the loop has a constant length for a constant `byte_count`.
    for offset in (0..byte_count).step_by(CACHE_LINE_BYTES) {
        prefetch_line(address.wrapping_add(offset));
    }
    prefetch_line(address.wrapping_add(byte_count.saturating_sub(1)));
}

#[inline(always)]
pub fn prefetch_value<T>(value: &T) {
    prefetch_pointee(value);
}

/// Starts loading the `T` at `address`, which need not be valid.
#[inline(always)]
pub fn prefetch_pointee<T>(address: *const T) {
    if align_of::<T>() < CACHE_LINE_BYTES {
        return prefetch_bytes(address, size_of::<T>());
    }
    (0..size_of::<T>()).step_by(CACHE_LINE_BYTES).for_each(|offset| prefetch_line(address.wrapping_byte_add(offset)));
}

/// Starts loading the last elements of `vector` and the one that would be pushed next.
#[inline(always)]
pub fn prefetch_vector<T>(vector: &Vec<T>) {
    let end = vector.capacity().min(vector.len() + 1);
    let start = end.saturating_sub(MAX_PREFETCHED_ELEMENT_COUNT);
    if end > 0 {
        prefetch_bytes(vector.as_ptr().wrapping_add(start), (end - start) * size_of::<T>());
    }
}

/// Starts loading `element_count` elements from the front of `queue` on, whether or not they are occupied.
#[inline(always)]
pub fn prefetch_queue<T>(queue: &VecDeque<T>, element_count: usize) {
    prefetch_bytes(queue.as_slices().0, element_count * size_of::<T>());
}

/// Starts loading the cache line at `address`, which need not be valid.
#[inline(always)]
pub fn prefetch_line<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch never faults, whatever the address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast())
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Starts taking the cache line at `address`, which need not be valid, from other cores for a write.
#[inline(always)]
pub fn prefetch_line_for_write<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: `prefetchw` never faults, and x86-64 processors that do not implement it ignore it.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, readonly, preserves_flags))
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}
