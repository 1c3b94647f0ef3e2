//! Round 3: the five pieces of the quotient of SPEC.md (3), as values on the domain.
//!
//! The quotient is `⌊N / (X^T − 1)⌋`, which is linear in `N`. So each group of terms is taken only to as many
//! [`cosets`] as its own degree needs:
//!
//! | Terms | Degree below | Cosets beside the domain | Reach | Stage |
//! |---|---|---|---|---|
//! | fifth powers | 6T | 5 | `H_0` to `H_4` | [`high`] |
//! | `Qm·A·B`, and the product rule | 4T | 3 | `H_0` to `H_2` | [`low`] |
//! | `Qa·A + Qb·B + Qc·C`, and `L_0·(Z − W)` | 2T | 1 | `H_0` | [`low`] |
//! | `Qk`, and the public inputs | T | 0 | nothing | |

mod cosets;
mod high;
mod low;
mod room;

use std::ops::ControlFlow;
use std::sync::Arc;

pub(super) use cosets::shift;
pub(super) use room::{Room, Tenant};
use tutti_kernels::{Column, Expr, Scalar};

use self::high::High;
use self::low::Terms;
use super::Slice;
use super::product::Product;
use super::stage::{Pace, Stage};
use crate::told::{Carrying, Mixing};

/// One run's quotient, as far as it has come.
pub(super) struct Quotient<F: Scalar> {
    slice: Arc<Slice<F>>,
    high: Stage<High<F>>,
    low: Stage<Arc<[Column<F>; 3]>>,
}

impl<F: Scalar> Quotient<F> {
    fn new(slice: Arc<Slice<F>>) -> Self {
        Quotient { slice, high: Stage::Waiting, low: Stage::Waiting }
    }

    /// `H_3` and `H_4`, which need no challenge. With plain gates they are zero, and there are none.
    pub fn high(&mut self, pace: &mut Pace) -> ControlFlow<(), Option<Arc<[Column<F>; 2]>>> {
        if self.slice.tables().plain {
            return ControlFlow::Continue(None);
        }
        let stage = self.high.begin(|meter| high::high(self.slice.clone(), meter));
        stage.advance(pace).map_continue(|high| Some(high.pieces.clone()))
    }

    /// `H_0`, `H_1` and `H_2`. The challenges must stay the same until [`Quotient::forget_challenges`].
    pub fn low(
        &mut self,
        product: Arc<Product<F>>,
        (mixing, carrying): (Mixing<F>, Carrying<F>),
        pace: &mut Pace,
    ) -> ControlFlow<(), Arc<[Column<F>; 3]>> {
        if matches!(self.low, Stage::Waiting) {
            if matches!(self.high, Stage::Done(High { leftovers: None, .. })) {
                // An earlier attempt used up the leftovers, so they must be made again.
                self.high = Stage::Waiting;
            }
            let terms = Terms { high: self.high(pace)?, slice: self.slice.clone(), product, mixing, carrying };
            let leftovers = if let Stage::Done(high) = &mut self.high { high.leftovers.take() } else { None };
            self.low.begin(|meter| low::low(terms, leftovers, meter));
        }
        self.low.advance(pace).map_continue(|pieces| pieces.clone())
    }

    pub fn is_done(&self) -> bool {
        matches!(self.low, Stage::Done(_))
    }

    pub fn forget_challenges(&mut self) {
        self.low = Stage::Waiting;
    }

    /// Lets go of all but what a resting run holds.
    fn shed(&mut self) {
        self.high.abandon();
        self.low.abandon();
        if let Stage::Done(High { leftovers: Some(leftovers), .. }) = &mut self.high {
            leftovers.wires = Default::default();
        }
    }
}

/// `Σ columns[k]·weights[k]`, over at least one column.
pub(super) fn weighted<'a, F: Scalar>(columns: &[Expr<'a, F>], weights: &[F]) -> Expr<'a, F> {
    let terms = columns.iter().zip(weights).map(|(&column, &weight)| column * weight);
    terms.reduce(|sum, term| sum + term).expect("there is a column")
}
