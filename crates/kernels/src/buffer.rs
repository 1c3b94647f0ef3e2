//! Zeroed arrays of plain data, on huge pages when they are large enough to fill some.
//!
//! Buckets, bases and twiddles are read all over, so with 4 KiB pages a kernel waits on the TLB.

use std::ops::{Deref, DerefMut};

use bytemuck::Pod;
use memmap2::MmapMut;

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Below this size the allocator serves a buffer, and reuses its pages without new faults.
const MAPPED_BYTES_MIN: usize = 2 * HUGE_PAGE_BYTES;

/// A fixed-length array that starts as zeros. It never holds more memory than its length needs.
pub(crate) struct Buffer<T>(Storage<T>);

enum Storage<T> {
    Heap(Box<[T]>),
    Mapped { map: MmapMut, start: usize, len: usize },
}

impl<T: Pod> Buffer<T> {
    /// `len` zeroed items. A large buffer's pages cost nothing until they are touched.
    pub(crate) fn zeroed(len: usize) -> Self {
        let bytes = len.checked_mul(size_of::<T>()).expect("a buffer's size fits in a word");
        if bytes < MAPPED_BYTES_MIN {
            return Self(Storage::Heap(bytemuck::zeroed_slice_box(len)));
        }
        let map = MmapMut::map_anon(bytes + HUGE_PAGE_BYTES).expect("out of memory");
        let start = map.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES;
        // Only advice: where the kernel declines, small pages serve.
        #[cfg(target_os = "linux")]
        let _ = map.advise_range(memmap2::Advice::HugePage, start, bytes);
        Self(Storage::Mapped { map, start, len })
    }
}

impl<T: Pod> Deref for Buffer<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        match &self.0 {
            Storage::Heap(items) => items,
            Storage::Mapped { map, start, len } => bytemuck::cast_slice(&map[*start..][..len * size_of::<T>()]),
        }
    }
}

impl<T: Pod> DerefMut for Buffer<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        match &mut self.0 {
            Storage::Heap(items) => items,
            Storage::Mapped { map, start, len } => {
                bytemuck::cast_slice_mut(&mut map[*start..][..*len * size_of::<T>()])
            }
        }
    }
}

impl<T: Pod> Clone for Buffer<T> {
    fn clone(&self) -> Self {
        let mut copy = Self::zeroed(self.len());
        copy.copy_from_slice(self);
        copy
    }
}
