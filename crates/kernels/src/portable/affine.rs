//! A batch of point additions on arkworks' field arithmetic, for points of every kind.

use ark_ff::{AdditiveGroup, Field};

use crate::element::branchless::Branchless;
use crate::element::coordinate::Coordinate;
use crate::element::stored::Stored;
use crate::interface::batch::{Batch, LANES};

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

/// Does the batch. Coordinates stay scaled: a chord's slope does not see the scale, and only its square needs it.
pub(crate) fn add<G: Stored>(batch: &mut Batch<G::Point>) {
    let (slots, product) = forward::<G>(batch);
    let mut inverse = product.inverse_quickly().expect("no denominator is zero");
    for slot in slots.iter().rev() {
        let [x1, y1] = G::split(&batch.sums[slot.target]);
        let slope = slot.rise * inverse;
        inverse *= slot.run;
        let x = G::root_scale(slope).square().minus(slot.x_sum);
        batch.sums[slot.target] = G::join([x, (slope * x1.minus(x)).minus(y1)]);
    }
}

/// Does the additions that need no slope. Gives slots for the others, and the product of their denominators.
fn forward<G: Stored>(batch: &mut Batch<G::Point>) -> (Vec<Slot<G::BaseField>>, G::BaseField) {
    let (zero, additions) = (G::BaseField::ZERO, batch.groups.as_flattened());
    let (mut slots, mut product) = (Vec::with_capacity(additions.len()), G::BaseField::ONE);
    for (index, addition) in additions.iter().enumerate() {
        let target = addition.target();
        if index > 0 && additions[index - 1].target() == target {
            continue; // Padding.
        }
        let sources = if index < LANES * batch.base_groups { batch.bases } else { &*batch.sums };
        let ([x1, y1], [x2, y2]) = (G::split(&batch.sums[target]), G::split(&sources[addition.source()]));
        let y2 = y2.negated_if(addition.subtracts());
        let (rise, run) = if y2.equals(zero) {
            continue;
        } else if y1.equals(zero) {
            batch.sums[target] = G::join([x2, y2]);
            continue;
        } else if !x1.equals(x2) {
            (y2.minus(y1), x2.minus(x1))
        } else if y1 == y2 {
            let square = x1.square() * G::UNSCALE;
            (square.double() + square, y1.double())
        } else {
            batch.sums[target] = G::join([zero, zero]);
            continue;
        };
        slots.push(Slot { target, rise: rise * product, run, x_sum: x1.plus(x2) });
        product *= run;
    }
    (slots, product)
}

/// The curve's endomorphism, which multiplies each point's x by β.
pub(crate) fn rotate<G: Stored>(points: &mut [G::Point]) {
    for point in points {
        let x = &mut point.as_mut()[0];
        *x = (G::BaseField::from_words(*x) * G::ENDO_COEFFS[0]).words();
    }
}
