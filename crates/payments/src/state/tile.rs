//! One tile of the tree of accounts, and where it has each node.

use std::sync::{Arc, OnceLock};

use tutti_kernels::Scalar;

use crate::Leaf;
use crate::rules::Rules;
use crate::tree::Place;

/// A lowest tile has `2^LEAVES_LOG2` leaves. Three such tiles fill a page of the store.
pub(super) const LEAVES_LOG2: usize = 3;
/// Any other tile has this many levels, and fills a page.
const LEVELS: usize = 6;

/// A field element's words as they are in memory. With these, a type that holds a tree needs no bound on its rules.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Raw([u64; 4]);

impl Raw {
    pub fn of<F: Scalar>(element: F) -> Self {
        Raw(element.montgomery_words())
    }

    pub fn element<F: Scalar>(self) -> F {
        F::from_montgomery_words(self.0).expect("the words came from an element")
    }

    pub fn to_bytes(self) -> [u8; 32] {
        self.0.map(u64::to_le_bytes).as_flattened().try_into().expect("an element has four words")
    }

    /// `None` if these are not the bytes of an element of `F`.
    pub fn from_bytes<F: Scalar>(bytes: &[u8; 32]) -> Option<Self> {
        F::from_montgomery_words(std::array::from_fn(|k| u64::from_le_bytes(bytes.as_chunks().0[k]))).map(Raw::of)
    }
}

pub(super) fn raw_leaf<F: Scalar>(Leaf { keys, funds }: Leaf<F>) -> Leaf<Raw> {
    Leaf { keys: keys.map(Raw::of), funds }
}

/// A tile is named by the place of the node above it, its *root*.
#[derive(Clone, Debug)]
pub(super) struct Tile {
    /// Level by level, from the root's two children down.
    pub nodes: Box<[Raw]>,
    /// A lowest tile has one for each node of its last level. Any other has none.
    pub leaves: Box<[Leaf<Raw>]>,
    /// Any other has one for each node of its last level.
    pub children: Box<[Link]>,
}

/// If this is not set, the tile is empty, or is as the store has it.
pub(super) type Link = OnceLock<Arc<Tile>>;

/// The height of the last level of the tiles whose roots have the height `top`.
pub(super) fn floor<R: Rules>(top: usize) -> usize {
    let lowest = R::LEAF_HEIGHT + LEAVES_LOG2;
    if top == lowest { R::LEAF_HEIGHT } else { lowest + (top - lowest - 1) / LEVELS * LEVELS }
}

pub(super) fn is_lowest<R: Rules>(top: usize) -> bool {
    floor::<R>(top) == R::LEAF_HEIGHT
}

/// The places at one height below a node.
pub(super) fn below((top, index): Place, height: usize) -> impl Iterator<Item = Place> {
    (index << (top - height)..(index + 1) << (top - height)).map(move |index| (height, index))
}

/// Which of its level a node is, in a tile whose root has the height `top`.
pub(super) fn column(top: usize, (height, index): Place) -> usize {
    index as usize % (1 << (top - height))
}

/// Where such a tile has that node.
pub(super) fn position(top: usize, place: Place) -> usize {
    (1 << (top - place.0)) - 2 + column(top, place)
}

impl Tile {
    /// Takes the tile's nodes from `source` in their order, and then its leaves.
    pub fn new<R: Rules, S>(
        root @ (top, _): Place,
        source: &mut S,
        node: impl Fn(&mut S, Place) -> Option<Raw>,
        leaf: impl Fn(&mut S, u32) -> Option<Leaf<Raw>>,
    ) -> Option<Self> {
        let width = 1 << (top - floor::<R>(top));
        let (leaf_count, child_count) = if is_lowest::<R>(top) { (width, 0) } else { (0, width) };
        let (mut nodes, mut leaves) = (Vec::with_capacity(2 * width - 2), Vec::with_capacity(leaf_count));
        for place in (floor::<R>(top)..top).rev().flat_map(|height| below(root, height)) {
            nodes.push(node(source, place)?);
        }
        for (_, index) in below(root, floor::<R>(top)).take(leaf_count) {
            leaves.push(leaf(source, index)?);
        }
        Some(Tile { nodes: nodes.into(), leaves: leaves.into(), children: vec![Link::new(); child_count].into() })
    }
}
