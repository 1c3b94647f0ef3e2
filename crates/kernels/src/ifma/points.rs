//! Eight coordinates at a time, for the algorithms on single points.
//!
//! R is 84p on BN254 and far more on BLS12-381, so products meet the bound that [`Coordinates`] asks for.

use super::field::{Columns, Lanes};
use super::modulus::Modulus;
use super::vector::{Vector, each, ifma};
use crate::buffer::align_stack;
use crate::element::coordinate::Coordinate;
use crate::element::stored::Stored;
use crate::interface::coordinates::Coordinates;
use crate::interface::points::PointJob;

pub(super) fn run<G, const N: usize, const W: usize>(job: PointJob<G>)
where
    G: Stored<BaseField: Modulus<N> + Coordinate<Words = [u64; W]>>,
{
    job.run::<Loose<G::BaseField, N, W>>();
}

/// A method of the closure, since the compiler then builds it with the closure's module: in parallel with the others.
trait WithIfma<T> {
    unsafe fn with_ifma(self) -> T;
}

impl<T, Work: FnOnce() -> T> WithIfma<T> for Work {
    ifma! {
        #[inline(never)]
        unsafe fn with_ifma(self) -> T {
            align_stack();
            self()
        }
    }
}

/// Loose lanes, of elements that take `W` words in memory.
#[derive(Clone, Copy)]
struct Loose<F, const N: usize, const W: usize>(Lanes<F, N>);

impl<G, const N: usize, const W: usize> Coordinates<G> for Loose<G::BaseField, N, W>
where
    G: Stored<BaseField: Modulus<N> + Coordinate<Words = [u64; W]>>,
{
    /// Rippled.
    type Factor = Lanes<G::BaseField, N>;

    const LANES: usize = 8;

    #[inline(always)]
    fn enter<T>(work: impl FnOnce() -> T) -> T {
        // SAFETY: the vector backend is only chosen on a processor that has its features.
        unsafe { work.with_ifma() }
    }

    #[inline(always)]
    fn load(words: &[[u64; W]; 8]) -> Self {
        let mut by_word = [[0; 8]; W];
        each!(word in 0..W => each!(lane in 0..8 => by_word[word][lane] = words[lane][word]));
        let mut vectors = [Vector::ZERO; W];
        each!(word in 0..W => vectors[word] = Vector::new(by_word[word]));
        Loose(Lanes::from_words(&vectors))
    }

    #[inline(always)]
    fn store(self) -> [[u64; W]; 8] {
        let vectors = self.0.canonical().to_words::<W>();
        let mut words = [[0; W]; 8];
        each!(word in 0..W => each!(lane in 0..8 => words[lane][word] = vectors[word].words()[lane]));
        words
    }

    #[inline(always)]
    fn plus(self, other: Self) -> Self {
        Loose(self.0 + other.0)
    }

    #[inline(always)]
    fn minus<const K: u64>(self, other: Self) -> Self {
        Loose(self.0 + Lanes::p_times::<K>() - other.0)
    }

    #[inline(always)]
    fn factor(self) -> Self::Factor {
        self.0.ripple()
    }

    #[inline(always)]
    fn product(a: Self::Factor, b: Self::Factor) -> Self {
        Loose(a * b)
    }

    #[inline(always)]
    fn square(a: Self::Factor) -> Self {
        let mut columns = Columns::before_clearing(N);
        columns.start_with_square(&a);
        each!(i in 0..N => columns.clear(i));
        Loose(columns.finish())
    }

    #[inline(always)]
    fn sum_of_products(a: Self::Factor, b: Self::Factor, c: Self::Factor, d: Self::Factor) -> Self {
        let mut columns = Columns::before_clearing(N);
        each!(i in 0..N => {
            columns.add_row(i, a.0[i], &b);
            columns.add_row(i, c.0[i], &d);
            columns.clear(i);
        });
        Loose(columns.finish())
    }

    #[inline(always)]
    fn blend(self, lanes: u8, other: Self) -> Self {
        Loose(self.0.blend(lanes, other.0))
    }

    #[inline(always)]
    fn zeros(self) -> u8 {
        !self.0.canonical().nonzero()
    }
}
