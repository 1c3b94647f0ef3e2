//! Precomputation for fixed-base MSMs. A *shifted copy* of a key holds each of its points times a power of two, so that
//! an MSM needs fewer windows. They are made for the expected slices' keys, where memory is free.
//!
//! The copies take as long to make as a whole slice takes to prove, so no task makes them: the worker does, a part at a
//! time, while it has nothing else to do. For the same reason they get only memory that a usual batch leaves alone.

use std::sync::Arc;

use tutti_circuit::SliceId;
use tutti_kernels::{Bases, Scalar, Shifting};

use super::{Lease, MemoryPool, State, plan, readers};
use crate::keys::KeyId;
use crate::slice::rounds::Fixed;
use crate::slice::rounds::wires::ShiftedKey;

/// A key's copies are made in this many parts, so that a part takes less time than an MSM.
const PARTS: usize = 16;

/// The copies of one slice's key.
pub struct ShiftedCopies<F: Scalar> {
    /// The loaded key that the copies were made from. They are used with no other, so a key that is read from disk
    /// again gets new copies too.
    key: KeyId,
    pub bytes: usize,
    progress: Progress<F>,
}

enum Progress<F: Scalar> {
    /// `None` while a thread is making a part.
    Unfinished(Option<Shifting<F::Group>>),
    Ready(Arc<ShiftedKey<F::Group>>),
}

impl<F: Scalar> MemoryPool<F> {
    /// Makes the next part of an expected slice's copies. False if there is nothing to make, or no room.
    pub fn shift_key(&self, slice: SliceId, key: KeyId, bases: &Bases<F::Group>) -> bool {
        let Some((fixed, shifting)) = self.change(|state| state.take_unfinished(self.budget_bytes, slice, key)) else {
            return false;
        };
        let progress = match shifting.advance(bases, bases.len().div_ceil(PARTS)) {
            Ok(rows) => Progress::Ready(Arc::new(ShiftedKey::new(&fixed.prepared, rows))),
            Err(shifting) => Progress::Unfinished(Some(shifting)),
        };
        // If the copies were dropped meanwhile, they stay dropped.
        let is_waiting =
            |copies: &&mut ShiftedCopies<F>| copies.key == key && matches!(copies.progress, Progress::Unfinished(None));
        if let Some(copies) = self.state().copies.get_mut(&slice).filter(is_waiting) {
            copies.progress = progress;
        }
        true
    }
}

impl<F: Scalar> Lease<F> {
    /// The copies of this key, if they are ready.
    pub fn shifted_key(&self, slice: SliceId, key: KeyId) -> Option<Arc<ShiftedKey<F::Group>>> {
        match self.pool.state().copies.get(&slice)? {
            ShiftedCopies { key: made_from, progress: Progress::Ready(shifted), .. } if *made_from == key => {
                Some(shifted.clone())
            }
            _ => None,
        }
    }
}

type Unfinished<F> = (Arc<Fixed<F>>, Shifting<<F as Scalar>::Group>);

impl<F: Scalar> State<F> {
    pub(super) fn copies_bytes(&self) -> usize {
        self.copies.values().map(|copies| copies.bytes).sum()
    }

    /// Drops the copies of slices that are no longer expected, and as many others as the runs need the room of.
    pub(super) fn drop_excess_copies(&mut self, budget_bytes: usize) {
        self.copies.retain(|slice, _| self.expected.contains(slice));
        if self.copies.is_empty() {
            return;
        }
        let bytes_max = plan::bytes_for_copies(&self.sizes, budget_bytes, &self.demand(), &readers(self.loaded()));
        while self.copies_bytes() > bytes_max {
            self.copies.pop_last();
        }
    }

    /// Takes a slice's unfinished copies to work on, and begins them if there is room.
    fn take_unfinished(&mut self, budget_bytes: usize, slice: SliceId, key: KeyId) -> Option<Unfinished<F>> {
        let fixed = self.fixed.get(&slice).filter(|_| self.expected.contains(&slice))?.clone();
        if self.copies.get(&slice).is_none_or(|copies| copies.key != key) {
            self.copies.remove(&slice);
            let runs = self.demand().runs.max(plan::runs_with_slack(self.expected.len()));
            let demand = self.sizes.demand_of(runs);
            let bytes_max = plan::bytes_for_copies(&self.sizes, budget_bytes, &demand, &readers(self.loaded()));
            // A key's copies seldom fill their share of the room, and what they leave goes to the keys that come after
            // it.
            let room = bytes_max.saturating_sub(self.copies_bytes()) / (self.expected.len() - self.copies.len());
            let copy_bytes = fixed.prepared.shifted_points() * Bases::<F::Group>::POINT_BYTES;
            let shifting = Shifting::new(self.sizes.rows, plan::copies_within(room / copy_bytes)?);
            let bytes = shifting.copies() * copy_bytes;
            self.copies.insert(slice, ShiftedCopies { key, bytes, progress: Progress::Unfinished(Some(shifting)) });
        }
        match &mut self.copies.get_mut(&slice)?.progress {
            Progress::Unfinished(shifting) => Some((fixed, shifting.take()?)),
            Progress::Ready(_) => None,
        }
    }
}
