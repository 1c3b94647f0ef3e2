//! SPEC.md's "Finding a slice at fault", after the final verification has failed.

use std::ops::Range;

use ark_ec::short_weierstrass::Projective;
use ark_ec::{AdditiveGroup, CurveGroup, VariableBaseMSM};
use tutti_protocol::SliceId;
use tutti_verifier::domain::root_of_unity;
use tutti_verifier::{Point, Weights};

use super::draft::{Draft, value_of_f};
use crate::pieces::{PARTS, weights_in_sum};
use crate::{Curve, Task};

/// The slices that fail (9), the opening check for one slice, found by bisection. Slices whose errors cancel may be
/// missed, but then they do the proof no harm. With sums, only all the slices together can be checked, so a fault
/// gives `None`.
pub(super) fn culprits<C: Curve>(draft: &Draft<C>) -> Option<Vec<SliceId>> {
    let all = 0..draft.replies.len();
    if holds(draft, all.clone()) {
        return Some(Vec::new());
    }
    (!draft.replies.has_sums()).then(|| bisect(draft, all))
}

/// The culprits among `slices`, which are known to fail together.
fn bisect<C: Curve>(draft: &Draft<C>, slices: Range<usize>) -> Vec<SliceId> {
    if slices.len() == 1 {
        return vec![slices.start as SliceId];
    }
    let middle = slices.start.midpoint(slices.end);
    let (left, right) = (slices.start..middle, middle..slices.end);
    if holds(draft, left.clone()) {
        return bisect(draft, right);
    }
    let in_right = || if holds(draft, right.clone()) { Vec::new() } else { bisect(draft, right) };
    let (in_left, in_right) = rayon::join(|| bisect(draft, left), in_right);
    [in_left, in_right].concat()
}

/// Whether the sum of (9) over `slices` holds.
fn holds<C: Curve>(draft: &Draft<C>, slices: Range<usize>) -> bool {
    let (replies, keys) = (&draft.replies[slices.clone()], &draft.key.slices[slices.clone()]);
    let sum = |task| replies.iter().map(|reply| reply.point(task)).sum::<Projective<C::G1>>();
    let msm = |points: Vec<Point<C>>, scalars: Vec<C::Scalar>| Projective::msm_unchecked(&points, &scalars);
    let constants = |values| msm(keys.iter().map(|[.., r_i]| *r_i).collect(), values);
    let z = msm(replies.iter().map(|reply| reply.point(Task::Z)).collect(), draft.carries[slices].to_vec());

    let fixed = (0..10).map(|k| keys.iter().map(|points| points[k]).sum());
    let wires = [Task::A, Task::B, Task::C].map(sum);
    let quotient = PARTS.map(sum);
    let no_w = Projective::ZERO;
    let commitments: Vec<_> = fixed.chain(wires).chain([z, no_w]).chain(quotient).collect();
    let weights = Weights { h: weights_in_sum(draft.shape.rows_log2, draft.weights.h), ..draft.weights };
    let f = msm(Projective::normalize_batch(&commitments), weights.iter().take(commitments.len()).collect());

    let f = f - constants(replies.iter().map(|reply| value_of_f(&draft.weights, &reply.values)).collect());
    let z = z - constants(replies.iter().map(|reply| reply.values.z_next).collect());
    let (opening, alpha) = (sum(Task::Opening), draft.challenges.alpha);
    let next_row = alpha * root_of_unity::<C::Scalar>(draft.key.verifying.rows_log2);
    let constant = -(f + opening * alpha) * next_row - z * alpha;
    let by_power = [constant, f + z + opening * (alpha + next_row), -opening, Projective::ZERO];
    draft.key.verifying.vanishes(by_power.map(CurveGroup::into_affine))
}
