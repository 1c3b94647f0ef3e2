//! One coordinate at a time, always reduced, and without arkworks' branches.

use crate::element::branchless::Branchless;
use crate::element::coordinate::Coordinate;
use crate::element::stored::{Stored, Words};
use crate::interface::coordinates::Coordinates;
use crate::interface::points::PointJob;

pub(crate) fn run<G: Stored>(job: PointJob<G>) {
    job.run::<One<G::BaseField>>();
}

#[derive(Clone, Copy)]
struct One<F>(F);

impl<G: Stored> Coordinates<G> for One<G::BaseField> {
    type Factor = G::BaseField;

    const LANES: usize = 1;

    /// These loops are small enough to compile as one function.
    #[inline(always)]
    fn enter<T>(work: impl FnOnce() -> T) -> T {
        work()
    }

    fn load(words: &[Words<G>; 8]) -> Self {
        One(G::BaseField::from_words(words[0]) * G::UNSCALE)
    }

    fn store(self) -> [Words<G>; 8] {
        [G::root_scale(G::root_scale(self.0)).words(); 8]
    }

    #[inline(always)]
    fn plus(self, other: Self) -> Self {
        One(self.0.plus(other.0))
    }

    #[inline(always)]
    fn minus<const K: u64>(self, other: Self) -> Self {
        One(self.0.minus(other.0))
    }

    #[inline(always)]
    fn factor(self) -> G::BaseField {
        self.0
    }

    fn product(a: G::BaseField, b: G::BaseField) -> Self {
        One(a.times(b))
    }

    fn square(a: G::BaseField) -> Self {
        One(a.times(a))
    }

    fn sum_of_products(a: G::BaseField, b: G::BaseField, c: G::BaseField, d: G::BaseField) -> Self {
        One(a.times(b).plus(c.times(d)))
    }

    #[inline(always)]
    fn blend(self, lanes: u8, other: Self) -> Self {
        One(self.0.or_if(lanes & 1 == 1, other.0))
    }

    fn zeros(self) -> u8 {
        let words = [self.0.words()];
        u8::from(bytemuck::cast_slice::<_, u64>(&words).iter().fold(0, |any, word| any | word) == 0)
    }
}
