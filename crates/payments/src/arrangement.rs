//! Which slice proves what, when the tree is not [cut](crate::Cut).
//!
//! A quarter of a payment's rows check its signature on the curve, and have no fifth power. A slice with only such
//! rows is *plain*, and about a quarter cheaper to prove. So the slices come in *groups*: a few *hash slices*, which
//! have all the other rows of some consecutive payments, and then one plain slice with those payments' signatures.
//!
//! ```text
//! slice       0       1        2        3       4        5        6
//! kind        hash    hash     hash     plain   hash     hash     plain
//! payments    0..15   15..30   30..45   0..45   45..60   60..75   45..75
//! ```
//!
//! The slices are numbered in the order in which a batch fills them. The last group may have fewer hash slices.
//! With very few slices, or very small ones, groups cost more than they save. Then each slice has *whole* payments.
//!
//! With blobs, a few *binding slices* come before all those. They are plain, and evaluate the payments' records at the
//! batch's point. They must wait for the batch's end. So must slice 0, which has the public inputs, and is one of them.

use std::cmp::Reverse;
use std::ops::Range;

use tutti_circuit::{PLAIN_SLICE_COST, SliceId, Step};

use crate::gadgets::{Checked, binding_step, signature_step, slot_step};
use crate::{Params, PaymentField};

/// How a circuit spreads payments over its slices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrangement {
    /// The most payments in a batch.
    pub capacity: u32,
    /// How many payments each slice has slots for, unless it is plain.
    pub per_slice: u32,
    /// How many hash slices a group has, or zero if each slice has whole payments.
    pub hash_slices: u32,
    /// How many binding slices come first, or zero without blobs.
    pub binding_slices: u32,
}

impl Arrangement {
    /// Makes the choices that `params` leave open. Of the arrangements that fit in the slices it takes the one that
    /// holds the most, and then the cheapest. It is for the caller to check that the result does fit.
    pub(crate) fn choose<F: PaymentField>(params: Params) -> Self {
        if let (Some(capacity), Some(per_slice), Some(hash_slices)) =
            (params.capacity, params.per_slice, params.hash_slices)
        {
            return Arrangement { capacity, per_slice, hash_slices, binding_slices: 0 }.with_binding::<F>(params);
        }
        let count_max = |step: Step<F>| step.count_max(params.rows_log2);
        let whole_max = count_max(slot_step(params.chain_id, Checked::InTheSlot, params.blobs).0);
        let hashes_max = count_max(slot_step(params.chain_id, Checked::InAPlainSlice, params.blobs).0);
        let signatures_max = count_max(signature_step().0);
        let whole = Self::beside_the_binding::<F>(params, |params| Self::whole(params, whole_max));
        let grouped = Self::beside_the_binding::<F>(params, |params| Self::grouped(params, hashes_max, signatures_max));
        let badness = |arrangement: Self| {
            let slices_missing = arrangement.active().saturating_sub(params.slices.into());
            (slices_missing, Reverse(arrangement.capacity), arrangement.cost())
        };
        match params.hash_slices {
            Some(0) => whole,
            Some(_) => grouped,
            None if whole_max > 0 && whole.per_slice > whole_max => grouped,
            None if badness(grouped) < badness(whole) => grouped,
            None => whole,
        }
    }

    /// Lets `arrange` have all the slices that the binding does not need.
    fn beside_the_binding<F: PaymentField>(params: Params, arrange: impl Fn(Params) -> Self) -> Self {
        let mut reserved = 0;
        loop {
            let slices = params.slices.saturating_sub(reserved).max(1);
            let arrangement = arrange(Params { slices, ..params }).with_binding::<F>(params);
            if arrangement.binding_slices <= reserved {
                return arrangement;
            }
            reserved += 1;
        }
    }

    /// Adds as many binding slices as the slots need, if there are blobs.
    fn with_binding<F: PaymentField>(self, params: Params) -> Self {
        if !params.blobs {
            return self;
        }
        let steps_max = binding_step::<F>(1).count_max(params.rows_log2) / self.per_slice;
        Arrangement { binding_slices: self.slices_with_slots().div_ceil(steps_max.max(1)), ..self }
    }

    fn whole(params: Params, per_slice_max: u32) -> Self {
        let per_slice = per_slice(params, per_slice_max);
        let capacity = capacity(params, per_slice, params.slices);
        Arrangement { capacity, per_slice, hash_slices: 0, binding_slices: 0 }
    }

    fn grouped(params: Params, per_slice_max: u32, signatures_max: u32) -> Self {
        let per_slice = per_slice(params, per_slice_max);
        let hash_slices = params.hash_slices.unwrap_or(signatures_max / per_slice).max(1);
        let plain_slices = params.slices.div_ceil(hash_slices.saturating_add(1));
        let capacity = capacity(params, per_slice, (params.slices - plain_slices).max(1));
        Arrangement { capacity, per_slice, hash_slices, binding_slices: 0 }
    }

    /// How many slices there is work for.
    pub fn active(&self) -> u64 {
        u64::from(self.binding_slices) + u64::from(self.slices_with_slots()) + u64::from(self.plain_slices())
    }

    /// How many of them have only signatures.
    pub fn plain_slices(&self) -> u32 {
        if self.hash_slices == 0 { 0 } else { self.slices_with_slots().div_ceil(self.hash_slices) }
    }

    /// Whether a slice has only signatures.
    pub fn is_plain(&self, slice: SliceId) -> bool {
        self.plain_slice_of(slice) == Some(slice)
    }

    /// Whether there is a binding.
    pub fn has_blobs(&self) -> bool {
        self.binding_slices > 0
    }

    /// Whether a slice has only the binding.
    pub fn is_binding(&self, slice: SliceId) -> bool {
        slice < self.binding_slices
    }

    /// The slots that an active slice has rows for. Each holds a payment, or padding.
    pub fn payments(&self, slice: SliceId) -> Range<u64> {
        let Some(index) = slice.checked_sub(self.binding_slices) else {
            let start = u64::from(slice) * self.slots_per_binding_slice();
            return start..self.slots().min(start + self.slots_per_binding_slice());
        };
        let per_slice = u64::from(self.per_slice);
        if self.hash_slices == 0 {
            return u64::from(index) * per_slice..u64::from(index + 1) * per_slice;
        }
        let per_group = u64::from(self.hash_slices) * per_slice;
        let (group, place) = (index / (self.hash_slices + 1), index % (self.hash_slices + 1));
        let group_start = u64::from(group) * per_group;
        let end_of = |slices: u32| group_start + u64::from(slices) * per_slice;
        if self.is_plain(slice) { group_start..end_of(place) } else { end_of(place)..end_of(place + 1) }
    }

    /// The slice that has a payment's slot: all of its rows, or all but those in a plain slice.
    pub fn slice_of(&self, payment: u64) -> SliceId {
        let index = (payment / u64::from(self.per_slice)) as u32;
        self.binding_slices + index + index.checked_div(self.hash_slices).unwrap_or(0)
    }

    /// The last slice of a slice's group, if there are groups.
    pub(crate) fn plain_slice_of(&self, slice: SliceId) -> Option<SliceId> {
        let index = slice.checked_sub(self.binding_slices)?;
        let group_end = self.binding_slices + (index + 1).next_multiple_of(self.hash_slices + 1);
        (self.hash_slices > 0).then(|| group_end.min(self.active() as u32) - 1)
    }

    /// The binding slice that has a slot's record.
    pub(crate) fn binding_slice_of(&self, slot: u64) -> SliceId {
        (slot / self.slots_per_binding_slice()) as SliceId
    }

    /// How many steps a binding slice has. Each takes the slots of one other slice.
    pub(crate) fn binding_steps(&self) -> u32 {
        self.slices_with_slots().div_ceil(self.binding_slices)
    }

    pub(crate) fn slots_per_binding_slice(&self) -> u64 {
        u64::from(self.binding_steps()) * u64::from(self.per_slice)
    }

    /// How many slots there are. That is the capacity, rounded up to whole slices.
    pub(crate) fn slots(&self) -> u64 {
        u64::from(self.slices_with_slots()) * u64::from(self.per_slice)
    }

    fn slices_with_slots(&self) -> u32 {
        self.capacity.div_ceil(self.per_slice)
    }

    pub(crate) fn cost(&self) -> f32 {
        self.slices_with_slots() as f32 + (self.plain_slices() + self.binding_slices) as f32 * PLAIN_SLICE_COST
    }
}

/// As many payments as were asked for, or as these slices hold. Blobs may hold fewer.
fn capacity(params: Params, per_slice: u32, slices_with_slots: u32) -> u32 {
    params.capacity.unwrap_or(per_slice.saturating_mul(slices_with_slots).min(params.capacity_max()))
}

/// As many slots as were asked for, or as fit.
fn per_slice(params: Params, per_slice_max: u32) -> u32 {
    params.per_slice.unwrap_or(per_slice_max.max(1)).min(params.capacity.unwrap_or(u32::MAX))
}
