//! Commitments as they travel from a worker: x and the parity of y, which saves a fifth of all that the worker sends.
//!
//! SPEC.md writes a reply's points in full, as a proof has them. Infinity is all zeros in both forms.

use ark_ec::CurveGroup;
use ark_ec::short_weierstrass::Projective;
use bytes::Bytes;
use tutti_kernels::Bases;
use tutti_verifier::Point;

use crate::Curve;

/// The length of a compressed point.
pub const fn point_bytes<C: Curve>() -> usize {
    Bases::<C::G1>::COMPRESSED_BYTES
}

/// A point as a reply.
pub fn compress<C: Curve>(point: Point<C>) -> Bytes {
    Bases::from_points(&[point]).compress().into()
}

/// Each reply's point, or `None` where the reply is not a point of the subgroup. The square roots are taken together.
pub fn decompress<C: Curve>(replies: &[&[u8]]) -> Vec<Option<Point<C>>> {
    let has_length = |reply: &[u8]| reply.len() == point_bytes::<C>();
    let is_finite = |reply: &[u8]| has_length(reply) && reply.iter().any(|&byte| byte != 0);
    let finite: Vec<_> = replies.iter().copied().filter(|reply| is_finite(reply)).collect();
    let mut points = decompress_finite::<C>(&finite).into_iter();
    let point = |reply: &&[u8]| match is_finite(reply) {
        true => points.next().flatten(),
        false => has_length(reply).then(Point::<C>::identity),
    };
    replies.iter().map(point).collect()
}

/// The sum of some replies' points as a reply, unless one of them is not a point of the subgroup.
pub fn add<C: Curve>(replies: &[Bytes]) -> Option<Bytes> {
    let points = decompress::<C>(&Vec::from_iter(replies.iter().map(|reply| &**reply)));
    let sum: Option<Projective<C::G1>> = points.into_iter().sum();
    sum.map(|sum| compress::<C>(sum.into_affine()))
}

/// One bad point fails the whole call to the kernels, so the bad ones are found by halving.
fn decompress_finite<C: Curve>(replies: &[&[u8]]) -> Vec<Option<Point<C>>> {
    match Bases::<C::G1>::decompress(&replies.concat()) {
        Ok(points) => (0..points.len()).map(|index| Some(points.point(index))).collect(),
        Err(_) if replies.len() == 1 => vec![None],
        Err(_) => replies.chunks(replies.len().div_ceil(2)).flat_map(decompress_finite::<C>).collect(),
    }
}
