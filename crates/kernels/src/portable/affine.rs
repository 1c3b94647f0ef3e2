//! A batch of sums of points on arkworks' field arithmetic, for points of every kind.

use ark_ff::{AdditiveGroup, Field};

use crate::buffer::prefetch;
use crate::element::branchless::Branchless;
use crate::element::coordinate::Coordinate;
use crate::element::stored::Stored;
use crate::interface::batch::{Batch, Turn};

/// What the forward pass leaves for the backward pass, for one addition.
struct Slot<F> {
    target: usize,
    /// The slope's numerator times the denominators before it.
    rise: F,
    /// The slope's denominator.
    run: F,
    /// x1 + x2.
    x_sum: F,
}

pub(crate) fn sum<G: Stored>(batch: &mut Batch<G::Point>) {
    batch.turn_by_turn::<G>(add::<G>);
}

/// Does a turn. Coordinates stay scaled: a chord's slope does not see the scale, and only its square needs it.
pub(crate) fn add<G: Stored>(turn: &mut Turn<G::Point>) {
    let (slots, product) = forward::<G>(turn);
    let mut inverse = product.inverse_quickly().expect("no denominator is zero");
    let mut next_terms = turn.next_terms.iter();
    for slot in slots.iter().rev() {
        next_terms.next().inspect(|term| prefetch(&turn.points[term.index()]));
        let [x1, y1] = G::split(&turn.sums[slot.target]);
        let slope = slot.rise * inverse;
        inverse *= slot.run;
        let x = G::root_scale(slope).square().minus(slot.x_sum);
        turn.sums[slot.target] = G::join([x, (slope * x1.minus(x)).minus(y1)]);
    }
}

/// Does the additions that need no slope. Gives slots for the others, and the product of their denominators.
fn forward<G: Stored>(turn: &mut Turn<G::Point>) -> (Vec<Slot<G::BaseField>>, G::BaseField) {
    let zero = G::BaseField::ZERO;
    let (mut slots, mut product) = (Vec::with_capacity(turn.terms.len()), G::BaseField::ONE);
    for (target, term) in turn.terms.iter().enumerate() {
        let ([x1, y1], [x2, y2]) = (G::split(&turn.sums[target]), G::split(&turn.points[term.index()]));
        let y2 = y2.negated_if(term.is_negative());
        let (rise, run) = if y2.equals(zero) {
            continue;
        } else if y1.equals(zero) {
            turn.sums[target] = G::join([x2, y2]);
            continue;
        } else if !x1.equals(x2) {
            (y2.minus(y1), x2.minus(x1))
        } else if y1 == y2 {
            let square = x1.square() * G::UNSCALE;
            (square.double() + square, y1.double())
        } else {
            turn.sums[target] = G::join([zero, zero]);
            continue;
        };
        slots.push(Slot { target, rise: rise * product, run, x_sum: x1.plus(x2) });
        product *= run;
    }
    (slots, product)
}
