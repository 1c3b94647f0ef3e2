//! Precomputation for fixed-base MSMs. A *shifted copy* of a key holds each of its points times a power of two, so that
//! an MSM needs fewer windows. The copies belong to the key, so every circuit that has that key uses them.
//!
//! They take as long to make as a whole slice takes to prove, so no task makes them: the worker does, a part at a time,
//! while it has nothing else to do. For the same reason they get only memory that a usual batch leaves alone.

use std::sync::Arc;

use ark_ec::short_weierstrass::Projective;
use tracing::debug;
use tutti_kernels::{Bases, Group, Scalar, Shifting};

use super::loaded::LoadedSlice;
use super::worth;
use crate::budget::{Cached, Size};
use crate::keys::copies::{Copies, ShiftedKey};
use crate::slice::rounds::basis::OnDomain;
use crate::slice::rounds::wires::RowSets;
use crate::slice::rounds::{Slice, wires};
use crate::{Curve, Reservation, SliceKey};

/// A key's copies are made in this many parts, so that a part takes less time than an MSM.
const PARTS: usize = 16;
/// With fewer copies than this, an MSM is no faster.
const COPIES_MIN: usize = 3;
/// So many copies give three quarters of what any number can. Memory then saves more as sums of the wires' points.
const COPIES_BEFORE_SUMS: usize = 5;
/// One for each window of a large MSM.
const COPIES_MAX: usize = 16;

impl<C: Curve> SliceKey<C> {
    /// The commitment to the polynomial with these values.
    pub(in crate::slice) fn commit(&self, values: &OnDomain<C::Scalar>) -> Projective<C::G1> {
        match self.shifted.get().as_ref().and_then(|copies| copies.finished.get()) {
            Some(shifted) => shifted.msm(values),
            None => self.bases.msm(values),
        }
    }

    /// The commitment to wire A, B or C: `column` 0, 1 or 2.
    pub(in crate::slice) fn commit_wire(
        &self,
        slice: &Slice<C::Scalar>,
        loaded: &LoadedSlice<C::Scalar>,
        column: usize,
    ) -> Projective<C::G1> {
        let copies = self.shifted.get();
        let sums = copies.as_ref().and_then(|copies| loaded.shifted_sets().get(copies, column));
        wires::commit_by_sets(slice, column, &self.bases, sums.as_deref()).unwrap_or_else(|| {
            let values = wires::by_row(slice, column);
            match copies.as_ref().and_then(|copies| copies.finished.get()) {
                Some(shifted) => shifted.msm_with_repeats(values),
                None => self.bases.msm_with_repeats(values),
            }
        })
    }

    /// Makes the next part of the key's copies, or of a slice's sums in them. False if there is nothing to make, or no
    /// room. The room is shared with `others` more keys that lack their copies.
    pub(in crate::slice) fn shift(&self, slice: &LoadedSlice<C::Scalar>, others: usize) -> bool {
        let Some(copies) = self.shifted.get_or_begin(slice, others) else { return false };
        slice.shifted_sets().switch_to(&copies);
        if copies.finished.get().is_some() {
            return (0..3).any(|column| sum_sets(slice, &copies, column, others).is_some());
        }
        let Some(shifting) = copies.unfinished().take() else { return false };
        match shifting.advance(&self.bases, self.bases.len().div_ceil(PARTS)) {
            Ok(finished) => _ = copies.finished.set(finished),
            Err(shifting) => *copies.unfinished() = Some(shifting),
        }
        true
    }
}

/// Makes one wire's sums, if they are missing. They leave the other keys room for their first copies.
fn sum_sets<F: Scalar>(
    slice: &LoadedSlice<F>,
    copies: &Arc<Copies<F::Group>>,
    column: usize,
    others: usize,
) -> Option<()> {
    let row_sets = slice.fixed.prepared.sets[column].as_ref()?;
    let bytes = |points: usize| points * Bases::<F::Group>::POINT_BYTES;
    let (own_bytes, for_others) =
        (bytes(copies.count * row_sets.count()), others * bytes(COPIES_BEFORE_SUMS * slice.sizes().rows));
    if slice.shifted_sets().get(copies, column).is_some() || own_bytes + for_others > slice.budget().bytes_to_spare() {
        return None;
    }
    let room = claim(slice, own_bytes)?;
    let sums = room.keep(Arc::new(row_sets.sums(copies.finished.get()?)), worth::SHIFTED_KEY / 2.0);
    slice.shifted_sets().insert(copies, column, sums)
}

fn claim<F: Scalar>(slice: &LoadedSlice<F>, bytes: usize) -> Option<Reservation> {
    slice.budget().claim(Size { bytes, is_pooled: false, is_lasting: true }, 0.0)
}

impl<G: Group> ShiftedKey<G> {
    fn get_or_begin<F: Scalar>(&self, slice: &LoadedSlice<F>, others: usize) -> Option<Arc<Copies<G>>> {
        let mut place = self.place();
        if let Some(copies) = place.as_ref().and_then(Cached::get) {
            return Some(copies);
        }
        // A key that has come late finds the room taken, and its first copies save more than the other keys' sums.
        let rows = slice.sizes().rows;
        slice
            .budget()
            .make_spare((1 + others) * COPIES_BEFORE_SUMS * rows * Bases::<G>::POINT_BYTES, worth::SHIFTED_KEY);
        // A key's copies seldom fill their share of the room, and what they leave goes to the keys that come after it.
        let points_max = slice.budget().bytes_to_spare() / (1 + others) / Bases::<G>::POINT_BYTES;
        let sums: usize = slice.fixed.prepared.sets.iter().flatten().map(RowSets::count).sum();
        let count_with_sums = points_max / (rows + sums);
        let count_max = count_with_sums.max(COPIES_BEFORE_SUMS.min(points_max / rows));
        if count_max < COPIES_MIN {
            return None;
        }
        let shifting = Shifting::new(rows, count_max.min(COPIES_MAX));
        let count = shifting.copies();
        let room = claim(slice, count * rows * Bases::<G>::POINT_BYTES)?;
        debug!(slice = slice.fixed.id, count, "making shifted copies of a key");
        let copies = Arc::new(Copies::new(shifting));
        *place = Some(room.keep(copies.clone(), worth::SHIFTED_KEY));
        Some(copies)
    }
}

impl<F: Scalar> LoadedSlice<F> {
    /// Whether the key that this slice was last precomputed with still has its copies.
    pub fn has_shifted_key(&self) -> bool {
        self.shifted_sets().has_copies()
    }
}
