//! SPEC.md's "Finding a slice at fault", after the final verification has failed.

use ark_ec::short_weierstrass::Projective;
use ark_ec::{AdditiveGroup, CurveGroup, VariableBaseMSM};
use ark_ff::Field;
use tutti_protocol::{SliceId, Verdict};
use tutti_verifier::domain::root_of_unity;
use tutti_verifier::{Point, Weights};

use super::draft::{Draft, value_of_f};
use crate::pieces::{PARTS, weights_in_sum};
use crate::{Curve, Task};

/// Who is at fault for a proof that does not verify.
pub(super) fn verdict<C: Curve>(draft: &Draft<C>) -> Verdict {
    match culprits(draft) {
        Ok(culprits) if culprits.is_empty() && draft.last_carry != C::Scalar::ONE => Verdict::Inconsistent,
        Ok(culprits) => Verdict::Suspect(culprits),
        Err(untraced) => untraced,
    }
}

/// The slices that fail (9), the opening check for one slice, found by bisection. Slices whose errors cancel may be
/// missed, but then they do the proof no harm. Slices that share sums can be checked only together, so a fault among those
/// gives [`Verdict::Untraced`].
fn culprits<C: Curve>(draft: &Draft<C>) -> Result<Vec<SliceId>, Verdict> {
    let groups = draft.replies.whole_groups();
    let failing = if holds(draft, &groups) { Vec::new() } else { bisect(draft, &groups) };
    let (alone, tied): (Vec<_>, Vec<_>) = failing.into_iter().partition(|group| group.len() == 1);
    if tied.is_empty() { Ok(alone.concat()) } else { Err(Verdict::Untraced(tied.concat())) }
}

/// Whether the sum of (9) over just these slices holds. It cannot be checked if they share a sum with others.
pub(super) fn hold_alone<C: Curve>(draft: &Draft<C>, slices: &[SliceId]) -> bool {
    let mut groups = draft.replies.whole_groups();
    groups.retain(|group| group.iter().any(|slice| slices.contains(slice)));
    groups.iter().flatten().all(|slice| slices.contains(slice)) && holds(draft, &groups)
}

/// The culprits among `groups`, which are known to fail together.
fn bisect<C: Curve>(draft: &Draft<C>, groups: &[Vec<SliceId>]) -> Vec<Vec<SliceId>> {
    if groups.len() == 1 {
        return groups.to_vec();
    }
    let (left, right) = groups.split_at(groups.len() / 2);
    if holds(draft, left) {
        return bisect(draft, right);
    }
    let in_right = || if holds(draft, right) { Vec::new() } else { bisect(draft, right) };
    let (in_left, in_right) = rayon::join(|| bisect(draft, left), in_right);
    [in_left, in_right].concat()
}

/// Whether the sum of (9) over the slices of these groups holds.
fn holds<C: Curve>(draft: &Draft<C>, groups: &[Vec<SliceId>]) -> bool {
    let slices = groups.iter().flatten().map(|&slice| slice as usize);
    let replies = Vec::from_iter(slices.clone().map(|slice| &draft.replies[slice]));
    let keys = Vec::from_iter(slices.clone().map(|slice| &draft.key.slices[slice]));
    let carries = Vec::from_iter(slices.map(|slice| draft.carries[slice]));
    let sum = |task| replies.iter().map(|reply| reply.point(task)).sum::<Projective<C::G1>>();
    let msm = |points: Vec<Point<C>>, scalars: Vec<C::Scalar>| Projective::msm_unchecked(&points, &scalars);
    let constants = |values| msm(keys.iter().map(|[.., r_i]| *r_i).collect(), values);
    let z = msm(replies.iter().map(|reply| reply.point(Task::Z)).collect(), carries);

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
