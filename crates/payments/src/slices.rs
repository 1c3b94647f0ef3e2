//! Which slice proves what, whether the tree is cut or not.

mod map;

use std::ops::Range;
use std::sync::Arc;

use tutti_circuit::SliceId;

pub use self::map::Role;
pub(crate) use self::map::{Counts, Map, time_bits, whole_steps};
use crate::Arrangement;

#[derive(Clone, Debug)]
pub(crate) enum Slices {
    Uncut(Arrangement),
    Cut(Arc<Map>),
}

impl Slices {
    pub fn map(&self) -> Option<&Arc<Map>> {
        match self {
            Slices::Uncut(_) => None,
            Slices::Cut(map) => Some(map),
        }
    }

    pub fn capacity(&self) -> u32 {
        match self {
            Slices::Uncut(arrangement) => arrangement.capacity,
            Slices::Cut(map) => map.counts.capacity,
        }
    }

    pub fn has_blobs(&self) -> bool {
        match self {
            Slices::Uncut(arrangement) => arrangement.has_blobs(),
            Slices::Cut(map) => map.blobs,
        }
    }

    pub fn has_plain_slices(&self) -> bool {
        match self {
            Slices::Uncut(arrangement) => arrangement.hash_slices > 0,
            Slices::Cut(map) => map.counts.per_plain.is_some(),
        }
    }

    /// The slices before this one need the batch's end.
    pub fn first_early(&self) -> SliceId {
        match self {
            Slices::Uncut(arrangement) => arrangement.binding_slices.max(1),
            Slices::Cut(map) => map.counts.late_slices(),
        }
    }

    /// How many slices prove a batch that fills this many slots.
    pub fn active_for(&self, slots: u32) -> u32 {
        match self {
            Slices::Uncut(arrangement) => arrangement.active() as u32,
            Slices::Cut(map) => map.sizes[map.size_for(slots.into())].active,
        }
    }

    pub fn role(&self, slice: SliceId) -> Role {
        match self {
            Slices::Uncut(arrangement) if arrangement.is_binding(slice) => Role::Collector,
            Slices::Uncut(arrangement) if arrangement.is_plain(slice) => Role::Signatures,
            Slices::Uncut(_) => Role::Slots,
            Slices::Cut(map) => map.role(slice),
        }
    }

    /// The slots that a slice has rows for.
    pub fn slots(&self, slice: SliceId) -> Range<u64> {
        match self {
            Slices::Uncut(arrangement) => arrangement.payments(slice),
            Slices::Cut(map) => map.slots(slice),
        }
    }
}
