//! Zeroed arrays of plain data, on huge pages when they are large enough to fill some.
//!
//! Buckets, bases and twiddles are read all over, so with 4 KiB pages a kernel waits on the TLB.

use std::alloc::{Layout, handle_alloc_error};
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicUsize, Ordering};

use bytemuck::{Pod, Zeroable};
use memmap2::MmapMut;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The allocator would keep a buffer this large after it is freed, in an arena that only one thread reuses.
pub(crate) const MAPPED_BYTES_MIN: usize = 1 << 20;
/// The most that [`note_freed_for_good`] leaves with the allocator.
const FREED_BYTES_MAX: usize = 4 << 20;

/// A fixed-length array that starts as zeros, on a cache line. It never holds more memory than its length needs.
pub(crate) struct Buffer<T> {
    storage: Storage,
    /// The first item's offset in the storage.
    start: usize,
    len: usize,
    item: PhantomData<T>,
}

enum Storage {
    /// The allocator serves small buffers, and reuses their pages without new faults.
    ///
    /// They are aligned by hand. For an aligned block, glibc looks for a larger hole than that block leaves when it is
    /// freed, so a heap of equal blocks would fill with holes that nothing reuses.
    Heap(Box<[u8]>),
    Mapped(MmapMut),
}

/// A cache line.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Line([u64; 8]);

impl<T: Pod> Buffer<T> {
    /// `len` zeroed items. A large buffer's pages cost nothing until they are touched.
    pub(crate) fn zeroed(len: usize) -> Self {
        let bytes = len.checked_mul(size_of::<T>()).expect("a buffer's size fits in a word");
        let (storage, start) = if bytes < MAPPED_BYTES_MIN {
            let block = bytemuck::try_zeroed_slice_box::<u8>(bytes + align_of::<Line>() - 1);
            let block = block.unwrap_or_else(|()| out_of_memory(bytes));
            let start = block.as_ptr().addr().wrapping_neg() % align_of::<Line>();
            (Storage::Heap(block), start)
        } else {
            let map = MmapMut::map_anon(bytes + HUGE_PAGE_BYTES).unwrap_or_else(|_| out_of_memory(bytes));
            let start = map.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES;
            // Only advice: where the kernel declines, small pages serve.
            #[cfg(target_os = "linux")]
            let _ = map.advise_range(memmap2::Advice::HugePage, start, bytes);
            (Storage::Mapped(map), start)
        };
        Self { storage, start, len, item: PhantomData }
    }
}

/// Asks for huge pages for a vector's spare capacity, before it is filled. That spares most of its page faults.
pub fn advise_huge_pages<T>(vector: &mut Vec<T>) {
    let spare = vector.spare_capacity_mut().as_mut_ptr_range();
    let start = spare.start.addr().next_multiple_of(HUGE_PAGE_BYTES);
    let bytes = spare.end.addr().saturating_sub(start) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    #[cfg(target_os = "linux")]
    // SAFETY: the range is empty or inside the vector's memory, and this advice changes none of its bytes.
    unsafe {
        libc::madvise(spare.start.with_addr(start).cast(), bytes, libc::MADV_HUGEPAGE);
    }
    let _ = bytes;
}

/// Has the allocator, too, give every large block back to the system when it is freed. Call it once, at the start of a
/// process that must keep to a memory budget.
///
/// By default glibc raises its bound for that as blocks are freed, up to 32 MiB. It then keeps each freed table of a
/// slice in the arena of the thread that made it, which came to over 150 MiB with slices of 2^21 rows.
pub fn unmap_large_blocks_when_freed() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `mallopt` takes two integers, and holds the allocator's lock while it changes a setting.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, MAPPED_BYTES_MIN as i32);
        // Otherwise the heap would shrink and grow again for each block just below that size.
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 * MAPPED_BYTES_MIN as i32);
    }
}

/// Gives the allocator's free pages back to the system. Call it after work whose small blocks will not be needed again,
/// such as building a circuit.
pub fn release_free_heap() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `malloc_trim` takes an integer, and holds each arena's lock while it releases pages that are not in use.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Says that so many bytes were freed to make room for something else, and [releases the heap](release_free_heap) every few
/// MiB. The allocator keeps the pages of small blocks, and a large block is mapped afresh, so it could not reuse them.
pub fn note_freed_for_good(bytes: usize) {
    static FREED_BYTES: AtomicUsize = AtomicUsize::new(0);
    if FREED_BYTES.fetch_add(bytes, Ordering::Relaxed) + bytes >= FREED_BYTES_MAX {
        FREED_BYTES.store(0, Ordering::Relaxed);
        release_free_heap();
    }
}

/// Has all threads allocate from one heap, so that what one has freed serves the others. Call it before they start.
///
/// By default glibc gives each thread an arena, which stays as large as it has ever been. Work that moves from thread to
/// thread then takes its memory again in each.
pub fn share_one_heap_between_threads() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `mallopt` takes two integers, and holds the allocator's lock while it changes a setting.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}

/// Has the calling function put its stack frame on a cache line.
///
/// Otherwise the compiler aligns a frame to only 16 bytes, and the vectors that it spills may straddle two lines. Whether
/// they do depends on the callers' frames, so a kernel's speed would change with code far away from it.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub(crate) fn align_stack() {
    std::hint::black_box(&std::mem::MaybeUninit::<Line>::uninit());
}

/// Asks for a cache line to be brought to the second-level cache, where the processor has an instruction for that.
#[inline(always)]
pub(crate) fn prefetch<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch is only a hint, at any address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(address.cast());
    }
    let _ = address;
}

/// As [`prefetch`], for all the lines of an item.
#[inline(always)]
pub(crate) fn prefetch_all<T>(address: *const T) {
    for offset in (0..size_of::<T>()).step_by(size_of::<Line>()) {
        prefetch(address.wrapping_byte_add(offset));
    }
}

/// As [`prefetch_all`], to the first-level cache.
#[inline(always)]
pub(crate) fn prefetch_soon<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..size_of::<T>()).step_by(size_of::<Line>()) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: a prefetch is only a hint, at any address.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address.wrapping_byte_add(offset).cast()) };
    }
    let _ = address;
}

/// Aborts, as any failed allocation does. A panic could be caught, and taken for a circuit's verdict on its input.
fn out_of_memory(bytes: usize) -> ! {
    handle_alloc_error(Layout::array::<u8>(bytes).unwrap_or(Layout::new::<u8>()))
}

impl<T: Pod> Deref for Buffer<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        let bytes: &[u8] = match &self.storage {
            Storage::Heap(block) => block,
            Storage::Mapped(map) => map,
        };
        bytemuck::cast_slice::<u8, T>(&bytes[self.start..][..self.len * size_of::<T>()])
    }
}

impl<T: Pod> DerefMut for Buffer<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        let bytes: &mut [u8] = match &mut self.storage {
            Storage::Heap(block) => block,
            Storage::Mapped(map) => map,
        };
        bytemuck::cast_slice_mut::<u8, T>(&mut bytes[self.start..][..self.len * size_of::<T>()])
    }
}
