//! A circuit at several capacities, so that a batch costs what it holds.
//!
//! A *size* is the circuit's first so many slices, with the others idle. Each size has a verifying key of its own. A slice
//! has the same template and the same witness at every size, and only its links may differ. No link is read before the first
//! challenge, so the work that is done while a batch fills serves whichever size the batch ends at.
//!
//! A size is named by its count of active slices, and a batch's size is the count of inputs in its [`Split`](crate::Split).

use std::collections::BTreeMap;
use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::{Layout, Link, ShapeError, SliceId};

/// No circuit has more sizes. More than about twelve save little, and each takes a contract.
pub const SIZES_MAX: u32 = 64;

/// One capacity of a circuit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    /// Slices `0..active` are proven, and the others are idle.
    pub active: u32,
    /// What those slices have room for, in the circuit's own unit: payments, or steps.
    pub capacity: u64,
}

/// A circuit's sizes, the smallest first. The last is the whole circuit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sizes(Vec<Size>);

impl Sizes {
    /// The sizes of a circuit that is always proven whole.
    pub fn one(size: Size) -> Self {
        Sizes(vec![size])
    }

    /// Picks `count` sizes from all the places where a circuit can end. `possible` has the smallest first, and ends with
    /// the whole circuit.
    ///
    /// The `k`th size is the smallest that holds `(k / count)²` of the whole, as far as each must differ from the others.
    /// So the steps are fine among small batches, where one step is a large part of the cost.
    ///
    /// # Panics
    /// If a possible size does not have more slices and more capacity than the one before.
    pub fn choose(possible: impl IntoIterator<Item = Size>, count: u32) -> Result<Self, ShapeError> {
        let possible = Vec::from_iter(possible);
        assert!(possible.is_sorted_by(|a, b| a.active < b.active && a.capacity < b.capacity), "sizes must grow");
        let count_max = SIZES_MAX.min(possible.len() as u32);
        if !(1..=count_max).contains(&count) {
            return Err(ShapeError::Sizes { count, count_max });
        }
        let (whole, count) = (possible[possible.len() - 1].capacity, u64::from(count));
        let mut first_unused = 0;
        let pick = |k: u64| {
            let wanted = (whole * k * k).div_ceil(count * count);
            let last_allowed = possible.len() - 1 - (count - k) as usize;
            let index = possible.partition_point(|size| size.capacity < wanted).clamp(first_unused, last_allowed);
            first_unused = index + 1;
            possible[index]
        };
        Ok(Sizes((1..=count).map(pick).collect()))
    }

    /// The smallest size with room for so many payments or steps.
    pub fn smallest_for(&self, fill: u64) -> Option<Size> {
        self.iter().copied().find(|size| size.capacity >= fill)
    }

    /// The place in the list of the size with so many active slices.
    pub fn position(&self, active: usize) -> Option<usize> {
        self.iter().position(|size| size.active as usize == active)
    }

    /// All but the whole circuit.
    pub fn smaller(&self) -> &[Size] {
        &self[..self.len() - 1]
    }
}

impl Deref for Sizes {
    type Target = [Size];

    fn deref(&self) -> &[Size] {
        &self.0
    }
}

/// The layouts of a circuit that lays out all of its slices at once, at each of its sizes.
pub struct SizedLayouts<F> {
    whole: Vec<Layout<F>>,
    /// The links that differ from the whole circuit's, by the size's active slices and then by slice.
    other_links: BTreeMap<(u32, SliceId), Vec<Link>>,
}

impl<F: Clone> SizedLayouts<F> {
    /// `lay_out` gives the layouts for so many active slices. A slice must get the same template each time.
    pub fn new(sizes: &Sizes, lay_out: impl Fn(u32) -> Vec<Layout<F>>) -> Self {
        let whole = lay_out(sizes[sizes.len() - 1].active);
        let mut other_links = BTreeMap::new();
        for size in sizes.smaller() {
            for (slice, (layout, in_whole)) in (0..).zip(lay_out(size.active).into_iter().zip(&whole)) {
                if layout.links != in_whole.links {
                    other_links.insert((size.active, slice), layout.links);
                }
            }
        }
        SizedLayouts { whole, other_links }
    }

    /// For [`Circuit::layout`](crate::Circuit::layout).
    pub fn layout(&self, slice: SliceId) -> Layout<F> {
        self.whole[slice as usize].clone()
    }

    /// For [`Circuit::links_at`](crate::Circuit::links_at).
    pub fn links_at(&self, active: u32, slice: SliceId) -> Option<Vec<Link>> {
        self.other_links.get(&(active, slice)).cloned()
    }
}
