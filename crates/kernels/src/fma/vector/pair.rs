//! Two vectors in lockstep. A product is long chains of operations that wait for each other, and a processor looks too
//! few instructions ahead to overlap one product with the next. Here each operation has an independent twin beside it.

use bytemuck::{Pod, Zeroable};

use super::Vector;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Pair<V>([V; 2]);

macro_rules! on_both {
    ($(fn $name:ident(self $(, $other:ident)*);)*) => {$(
        #[inline(always)]
        fn $name(self $(, $other: Self)*) -> Self {
            Self([self.0[0].$name($($other.0[0]),*), self.0[1].$name($($other.0[1]),*)])
        }
    )*};
}

impl<V: Vector> Vector for Pair<V> {
    type Interleaved = Self;

    fn available() -> bool {
        V::available()
    }

    #[inline(always)]
    fn enter<T>(work: impl FnOnce() -> T) -> T {
        V::enter(work)
    }

    #[inline(always)]
    fn splat(value: f64) -> Self {
        let half = V::splat(value);
        Self([half, half])
    }

    on_both! {
        fn add(self, other);
        fn sub(self, other);
        fn mul(self, other);
        fn mul_add(self, factor, addend);
        fn floor(self);
        fn and(self, other);
        fn or(self, other);
    }

    #[inline(always)]
    fn shift_left(self, bits: u32) -> Self {
        Self([self.0[0].shift_left(bits), self.0[1].shift_left(bits)])
    }

    #[inline(always)]
    fn shift_right(self, bits: u32) -> Self {
        Self([self.0[0].shift_right(bits), self.0[1].shift_right(bits)])
    }

    #[inline(always)]
    fn any_negative(self) -> bool {
        self.0[0].or(self.0[1]).any_negative()
    }

    #[inline(always)]
    unsafe fn load_pair(at: impl Fn(usize) -> *const u64) -> [Self; 2] {
        // SAFETY: the caller vouches for the words of both halves.
        let [low, high] = unsafe { [V::load_pair(&at), V::load_pair(|lane| at(V::LANES + lane))] };
        [Self([low[0], high[0]]), Self([low[1], high[1]])]
    }

    #[inline(always)]
    unsafe fn store_pair(at: impl Fn(usize) -> *mut u64, [first, second]: [Self; 2]) {
        // SAFETY: the caller vouches for the words of both halves.
        unsafe {
            V::store_pair(&at, [first.0[0], second.0[0]]);
            V::store_pair(|lane| at(V::LANES + lane), [first.0[1], second.0[1]]);
        }
    }

    #[inline(always)]
    fn prefetch<T>(address: *const T) {
        V::prefetch(address);
    }
}
