//! A batch of point additions on arkworks' field arithmetic, for points of every kind.

use ark_ff::{AdditiveGroup, Field};

use crate::msm::Group;
use crate::msm::batch::{Batch, LANES};
use crate::msm::group::Coordinate;

/// Does the batch. Coordinates stay scaled: a chord's slope does not see the scale, only its square does.
pub(crate) fn add<G: Group>(batch: &mut Batch<G::Point>) {
    let zero = G::BaseField::ZERO;
    let slots: &mut [G::Point] = bytemuck::cast_slice_mut(whole_points::<G>(batch.scratch));
    let mut targets = Vec::with_capacity(LANES * batch.groups.len());
    let mut product = G::BaseField::ONE;
    let mut last_target = usize::MAX;
    for (index, addition) in batch.groups.as_flattened().iter().enumerate() {
        let target = addition.target();
        if std::mem::replace(&mut last_target, target) == target {
            continue; // Padding.
        }
        let sources = if index < LANES * batch.base_groups { batch.bases } else { &*batch.sums };
        let ([x1, y1], [x2, y2]) = (G::split(&batch.sums[target]), G::split(&sources[addition.source()]));
        let y2 = [y2, zero - y2][usize::from(addition.subtracts())];
        let (rise, run) = if y2 == zero {
            continue;
        } else if y1 == zero {
            batch.sums[target] = G::join([x2, y2]);
            continue;
        } else if x1 != x2 {
            (y2 - y1, x2 - x1)
        } else if y1 == y2 {
            let square = x1.square() * G::UNSCALE;
            (square.double() + square, y1.double())
        } else {
            batch.sums[target] = G::join([zero, zero]);
            continue;
        };
        slots[2 * targets.len()] = G::join([rise * product, run]);
        slots[2 * targets.len() + 1] = G::join([x1 + x2, zero]);
        targets.push(target);
        product *= run;
    }

    let mut inverse = product.inverse_quickly().expect("no factor is zero");
    for (target, slot) in targets.into_iter().zip(slots.chunks_exact(2)).rev() {
        let ([numerator, run], [x_sum, _]) = (G::split(&slot[0]), G::split(&slot[1]));
        let [x1, y1] = G::split(&batch.sums[target]);
        let slope = numerator * inverse;
        inverse *= run;
        let x = G::scale(slope.square()) - x_sum;
        batch.sums[target] = G::join([x, slope * (x1 - x) - y1]);
    }
}

fn whole_points<G: Group>(lines: &mut [crate::buffer::Line]) -> &mut [u8] {
    let bytes: &mut [u8] = bytemuck::cast_slice_mut(lines);
    let len = bytes.len() - bytes.len() % size_of::<G::Point>();
    &mut bytes[..len]
}
