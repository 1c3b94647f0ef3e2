//! Which slice proves what, when the tree is cut.
//!
//! ```text
//! head   collectors   tree slices | hash hash plain hash plain | hash hash plain hash hash plain plain | ...
//! wait for the seal               | the first size ends here ^ | the second ends here                ^ |
//! ```
//!
//! A *size* is a prefix of the slices, and a *band* is what one size adds to the size before. Within a band, hash
//! slices and plain slices are each as full as they can be, and are numbered in the order in which a batch fills them.

use std::ops::Range;

use tutti_circuit::{Footprint, RareSlices, Shape, SliceId};

use crate::gadgets::{Checked, Gates, Rows, collected_values};
use crate::{Cut, Params};

/// What a slice proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// The public inputs, the tree above the branches, and the challenge.
    Head,
    /// The fingerprints of some slots' accesses, and the binding of their records to blobs.
    Collector,
    /// Some branches.
    Tree,
    /// Some slots: a hash slice, or one with whole payments.
    Slots,
    /// The signatures of some slots: a plain slice.
    Signatures,
}

/// The numbers that fix a [`Map`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct Counts {
    pub capacity: u32,
    /// At most as many as there are slices with slots.
    pub sizes: u32,
    pub per_slice: u32,
    /// The signatures in a plain slice, unless each slot checks its own.
    pub per_plain: Option<u32>,
    pub collectors: u32,
    pub tree_slices: u32,
}

impl Counts {
    /// `None` if the head, or a step of a collector, a tree slice or a plain slice, does not fit in a slice.
    pub fn new<R: Gates>(
        rows: &Rows<R>,
        params: Params,
        cut: Cut,
        [capacity, per_slice]: [u32; 2],
        checked: Checked,
    ) -> Option<Self> {
        let Params { rows_log2, sizes, .. } = params;
        rows.head(cut, sizes).count_max(rows_log2)?;
        Some(Counts {
            capacity,
            sizes,
            per_slice,
            per_plain: match checked {
                Checked::InTheSlot => None,
                Checked::InAPlainSlice => {
                    Some(whole_steps::<R>(rows.signature.count_max(rows_log2)?)).filter(|&places| places > 0)?.into()
                }
            },
            collectors: capacity
                .div_ceil(per_slice)
                .div_ceil(rows.collector(per_slice, time_bits(capacity)).count_max(rows_log2)?),
            tree_slices: (cut.branches() as u32).div_ceil(rows.branch(cut, time_bits(capacity)).count_max(rows_log2)?),
        })
    }

    pub fn slices_with_slots(self) -> u32 {
        self.capacity.div_ceil(self.per_slice)
    }

    /// How many slices wait for the seal. They come first.
    pub fn late_slices(self) -> u32 {
        1 + self.collectors + self.tree_slices
    }

    /// The slots of each band. Size `k` of `K` has about `(k/K)²` of them all, so the small sizes lie closest.
    pub fn bands(self) -> impl Iterator<Item = Range<u64>> {
        let (slices, sizes) = (u64::from(self.slices_with_slots()), u64::from(self.sizes));
        let end = move |k: u64| (slices * k * k).div_ceil(sizes * sizes).max(k) * u64::from(self.per_slice);
        (0..sizes).map(move |k| end(k)..end(k + 1))
    }

    /// How many slices with slots a band has, and how many plain ones.
    pub fn slices_in(self, band: &Range<u64>) -> [u64; 2] {
        let slots = band.end - band.start;
        [slots / u64::from(self.per_slice), self.per_plain.map_or(0, |each| slots.div_ceil(each.into()))]
    }

    /// How many slices the largest size has.
    pub fn active(self) -> u64 {
        u64::from(self.late_slices()) + self.bands().flat_map(|band| self.slices_in(&band)).sum::<u64>()
    }

    /// A collector has a step for each of so many slices with slots.
    pub fn steps_per_collector(self) -> u32 {
        self.slices_with_slots().div_ceil(self.collectors)
    }
}

/// Rounds a count of slots down to whole steps.
pub(crate) fn whole_steps<R: Gates>(slots: u32) -> u32 {
    slots - slots % R::SLOTS_PER_STEP
}

/// Enough bits for the time of a full batch's last access.
pub(crate) fn time_bits(capacity: u32) -> u32 {
    capacity.ilog2() + 2
}

/// Every slice of the largest size.
#[derive(Debug)]
pub(crate) struct Map {
    pub cut: Cut,
    pub counts: Counts,
    pub blobs: bool,
    pub has_tally: bool,
    /// From the smallest.
    pub sizes: Vec<Extent>,
    /// Each slice's role, and the slots that it has rows for.
    slices: Vec<(Role, Range<u64>)>,
    with_slots: Vec<SliceId>,
    plain: Vec<SliceId>,
}

/// Where a size ends.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Extent {
    pub slots: u64,
    pub active: u32,
}

impl Map {
    pub fn new<R: Gates>(cut: Cut, counts: Counts, blobs: bool) -> Self {
        let runs = |role, slots: Range<u64>, each: u32| {
            slots.clone().step_by(each as usize).map(move |start| (role, start..slots.end.min(start + u64::from(each))))
        };
        let all_slots = 0..u64::from(counts.slices_with_slots()) * u64::from(counts.per_slice);
        let mut slices = vec![(Role::Head, 0..0)];
        slices.extend(runs(Role::Collector, all_slots, counts.steps_per_collector() * counts.per_slice));
        slices.extend((0..counts.tree_slices).map(|_| (Role::Tree, 0..0)));
        assert_eq!(slices.len() as u32, counts.late_slices(), "each collector has some slots");

        let mut sizes = Vec::new();
        for slots in counts.bands() {
            let mut band = Vec::from_iter(runs(Role::Slots, slots.clone(), counts.per_slice));
            band.extend(counts.per_plain.into_iter().flat_map(|each| runs(Role::Signatures, slots.clone(), each)));
            // A plain slice comes after every slice that has one of its slots, since those name a bad signature better.
            band.sort_by_key(|(role, slots)| (slots.end.next_multiple_of(counts.per_slice.into()), *role));
            slices.extend(band);
            sizes.push(Extent { slots: slots.end, active: slices.len() as u32 });
        }
        let all = |wanted| (0..).zip(&slices).filter(|(_, (role, _))| *role == wanted).map(|(id, _)| id).collect();
        Map {
            cut,
            counts,
            blobs,
            has_tally: R::HAS_TALLY,
            sizes,
            with_slots: all(Role::Slots),
            plain: all(Role::Signatures),
            slices,
        }
    }

    /// Bounds that need no rows to be built.
    pub fn footprint<R: Gates>(&self, shape: &Shape) -> Footprint {
        const BRANCH_LINKS: u32 = 4;
        // No slice has more links for its public inputs, its constants and the values that it carries.
        let other_links = if R::HAS_TALLY { 48 } else { 32 };
        // A collector's step has as many variables that are in no row as a slot shares with it.
        let (claim, collected) = (R::CLAIM_VALUES as u32, collected_values(true, R::HAS_TALLY) as u32);
        let Counts { sizes, per_slice, per_plain, collectors, .. } = self.counts;
        let (typical, steps) = (Footprint::typical(shape), self.counts.steps_per_collector());
        let of_head = self.cut.branches() as u32 * BRANCH_LINKS + 2 * R::SLOT_STATE as u32 * sizes + other_links;
        let of_collector = steps * per_slice * collected + other_links;
        let of_payments = (per_slice * (claim + collected)).max(per_plain.unwrap_or(0) * claim);
        Footprint {
            // The tree slices' template and the head's count as if they were common.
            templates: 3 + u32::from(per_plain.is_some()),
            // An entry and a node have a few more variables than their several hundred rows.
            variables: typical.variables + (typical.variables / 64).max(steps * collected),
            links: of_payments.max(self.branches_per_slice() as u32 * BRANCH_LINKS) + other_links,
            rare: Some(RareSlices { links: collectors.saturating_mul(of_collector).saturating_add(of_head) }),
            // Each digit of a range check has a gate of its own.
            gates: if R::HAS_TALLY { 4 * typical.gates } else { typical.gates },
            ..typical
        }
    }

    /// How many values a slot shares with its collector.
    pub fn collected_values(&self) -> usize {
        collected_values(self.blobs, self.has_tally)
    }

    pub fn time_bits(&self) -> u32 {
        time_bits(self.counts.capacity)
    }

    pub fn role(&self, slice: SliceId) -> Role {
        self.slices[slice as usize].0
    }

    /// The slots that a slice has rows for.
    pub fn slots(&self, slice: SliceId) -> Range<u64> {
        self.slices[slice as usize].1.clone()
    }

    pub fn collectors(&self) -> Range<SliceId> {
        1..1 + self.counts.collectors
    }

    pub fn tree_slices(&self) -> Range<SliceId> {
        self.collectors().end..self.counts.late_slices()
    }

    /// How many steps a tree slice has. Those of the last slice may be more than its branches.
    pub fn branches_per_slice(&self) -> usize {
        self.cut.branches().div_ceil(self.counts.tree_slices as usize)
    }

    /// The branches of a tree slice.
    pub fn branches(&self, slice: SliceId) -> Range<usize> {
        let start = (slice - self.tree_slices().start) as usize * self.branches_per_slice();
        start..self.cut.branches().min(start + self.branches_per_slice())
    }

    /// The smallest size that has this many slots.
    pub fn size_for(&self, slots: u64) -> usize {
        self.sizes.partition_point(|size| size.slots < slots)
    }

    pub fn slice_of(&self, slot: u64) -> SliceId {
        self.with_slots[(slot / u64::from(self.counts.per_slice)) as usize]
    }

    pub fn plain_slice_of(&self, slot: u64) -> Option<SliceId> {
        self.plain.get(self.plain.partition_point(|&slice| self.slots(slice).end <= slot)).copied()
    }

    pub fn collector_of(&self, slot: u64) -> SliceId {
        self.collectors().start + (slot / u64::from(self.counts.per_slice)) as u32 / self.counts.steps_per_collector()
    }
}
