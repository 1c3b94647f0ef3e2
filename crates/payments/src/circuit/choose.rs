//! Setup's checks of the parameters, and its choice of the cut. It tries every cut on counts of rows, and builds none of them.

use tutti_circuit::{PLAIN_SLICE_COST, SIZES_MAX, Shape, ShapeError};

use crate::cut::ENTRIES_LOG2_MAX;
use crate::gadgets::{Checked, Rows};
use crate::slices::{Counts, time_bits, whole_steps};
use crate::{Arrangement, Cut, DEPTH, Design, Params, ParamsError, PaymentField, Payments};

/// Below this capacity a cut saves a few slices at best, and adds three that wait for the seal.
const CAPACITY_MIN: u32 = 256;
/// Every node builds one branch's rows, and keeps them. This makes them about 100,000.
const BRANCH_LOG2_MAX: u8 = 8;
/// A slice that waits for the seal counts this many times. It costs no more than another, but adds twice as much to the wait.
const LATE_SLICE_WEIGHT: f32 = 1.5;

impl Params {
    /// The same, with the cut that makes batches cheapest, if payments name no account from `accounts_max` on.
    /// A tiny capacity gets no cut, unless it has several sizes.
    pub fn with_best_cut<R: Design>(self, accounts_max: Option<u32>) -> Result<Self, ParamsError> {
        let accounts = accounts_max.unwrap_or(1 << DEPTH);
        if !(1..=1 << DEPTH).contains(&accounts) {
            return Err(ParamsError::Accounts { accounts });
        }
        self.check::<R>()?;
        let uncut = Params { cut: None, ..self };
        let arrangement = (self.sizes == 1 && !R::HAS_TALLY).then(|| Arrangement::choose::<R::Field>(uncut));
        if arrangement.is_some_and(|arrangement| arrangement.capacity < CAPACITY_MIN) {
            return Ok(uncut);
        }
        let depth = accounts.next_power_of_two().ilog2().max(2) as u8;
        let search = Search { params: self, depth, rows: Rows::<R>::new(self) };
        let capacity = self.capacity.unwrap_or_else(|| search.capacity_max());
        let Some(best) = search.best(capacity) else { return Ok(uncut) };
        let is_as_good = |other: Arrangement| {
            other.capacity > capacity
                || (other.capacity == capacity && (other.cost() <= best.cost || best.slices_missing > 0))
        };
        if arrangement.is_some_and(is_as_good) && Payments::<R>::new(uncut).is_ok() {
            return Ok(uncut);
        }
        let Candidate { cut, counts: Counts { per_slice, per_plain, .. }, .. } = best;
        let hash_slices = Some(per_plain.is_some().into());
        Ok(Params { cut: Some(cut), capacity: Some(capacity), per_slice: Some(per_slice), hash_slices, ..self })
    }

    /// The checks that need no rows.
    pub(super) fn check<R: Design>(self) -> Result<(), ParamsError> {
        let Params { rows_log2, slices, blobs, sizes, .. } = self;
        Shape { rows_log2, slices, active: 1, public_inputs: 0 }.checked()?;
        if self.capacity == Some(0) || self.per_slice == Some(0) {
            return Err(ParamsError::NoRoom);
        }
        if blobs && R::Field::NAME != ark_bls12_381::Fr::NAME {
            return Err(ParamsError::BlobsOnAnotherCurve);
        }
        if R::HAS_TALLY && (!blobs || self.hash_slices.is_none_or(|count| count == 0)) {
            return Err(ParamsError::NotForRollup);
        }
        if let Some(capacity) = self.capacity.filter(|&capacity| capacity > self.capacity_max()) {
            return Err(if blobs { ParamsError::TooManyBlobs { capacity } } else { ParamsError::TooManyPayments });
        }
        let slices_with_slots = self
            .capacity
            .map_or(slices, |capacity| capacity.div_ceil(self.per_slice.unwrap_or(1).max(R::SLOTS_PER_STEP)));
        let count_max = slices_with_slots.min(SIZES_MAX);
        if (1..=count_max).contains(&sizes) {
            Ok(())
        } else {
            Err(ShapeError::Sizes { count: sizes, count_max }.into())
        }
    }
}

struct Search<R> {
    params: Params,
    /// The entries must cover `2^depth` accounts.
    depth: u8,
    rows: Rows<R>,
}

struct Candidate {
    cut: Cut,
    counts: Counts,
    slices_missing: u64,
    /// In hash slices: that of a full batch, or the mean over the sizes.
    cost: f32,
}

impl<R: Design> Search<R> {
    /// The most payments that fit in the slices, and at least one for each size.
    fn capacity_max(&self) -> u32 {
        let fits = |capacity| {
            capacity <= self.params.sizes * R::SLOTS_PER_STEP
                || (capacity <= self.params.capacity_max()
                    && self.best(capacity).is_some_and(|best| best.slices_missing == 0))
        };
        (0..u32::BITS).rev().fold(0, |found, bit| if fits(found | 1 << bit) { found | 1 << bit } else { found })
    }

    fn best(&self, capacity: u32) -> Option<Candidate> {
        let cuts = (1..self.depth.min(ENTRIES_LOG2_MAX + 1)).flat_map(|entries_log2| {
            let height = self.depth - entries_log2;
            // Of two that cost the same, the first wins: larger branches leave the leader less to hash.
            (1..=entries_log2.min(BRANCH_LOG2_MAX)).rev().map(move |branch_log2| Cut {
                height,
                entries_log2,
                branch_log2,
            })
        });
        let is_allowed = |checked: &Checked| self.params.hash_slices.is_none_or(|count| Checked::of(count) == *checked);
        let places = [Checked::InTheSlot, Checked::InAPlainSlice].into_iter().filter(is_allowed);
        let candidates =
            places.flat_map(|checked| cuts.clone().filter_map(move |cut| self.weigh(capacity, cut, checked)));
        candidates.min_by(|a, b| a.slices_missing.cmp(&b.slices_missing).then(a.cost.total_cmp(&b.cost)))
    }

    /// `None` if some step does not fit in a slice.
    fn weigh(&self, capacity: u32, cut: Cut, checked: Checked) -> Option<Candidate> {
        let Params { rows_log2, slices, sizes, .. } = self.params;
        let slots_max = self.rows.slot(cut, time_bits(capacity), checked).count_max(rows_log2)? * R::SLOTS_PER_STEP;
        let per_slice = self.params.per_slice.unwrap_or(slots_max).min(capacity / sizes);
        let per_slice = whole_steps::<R>(per_slice).max(R::SLOTS_PER_STEP);
        if per_slice > slots_max {
            return None;
        }
        let counts = Counts::new(&self.rows, self.params, cut, [capacity, per_slice], checked)?;
        let cost_of = |[hash, plain]: [u64; 2]| hash as f32 + plain as f32 * PLAIN_SLICE_COST;
        let plain_collectors = if R::HAS_TALLY { 0 } else { counts.collectors };
        let late =
            LATE_SLICE_WEIGHT * cost_of([counts.late_slices() - plain_collectors, plain_collectors].map(u64::from));
        let bands =
            counts.bands().zip((1..=sizes).rev().map(|count| if R::IS_CUT_FOR_A_FULL_BATCH { sizes } else { count }));
        let early: f32 =
            bands.map(|(band, sizes_with_it)| cost_of(counts.slices_in(&band)) * sizes_with_it as f32).sum();
        let slices_missing = counts.active().saturating_sub(slices.into());
        Some(Candidate { cut, counts, slices_missing, cost: late + early / sizes as f32 })
    }
}
