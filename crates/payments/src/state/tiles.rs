//! The tree of accounts, in *tiles*: each has the nodes of a few levels below one node, and a lowest one has the leaves too.
//!
//! Copies of a tree share the tiles that neither has changed, and a tile is read from the [`Store`] when it is first
//! needed. So a copy costs nothing, and all other work follows the accounts that it names. journal/state.md has the figures.

use std::marker::PhantomData;
use std::sync::Arc;

use rayon::prelude::*;

use super::store::Store;
use super::tile::{Link, Raw, Tile, below, column, floor, is_lowest, position, raw_leaf};
use crate::rules::Rules;
use crate::tree::{Place, ROOT};
use crate::{DEPTH, FileError, Leaf};

/// Fewer leaves than this are not worth other threads.
const PARALLEL_LEAVES_MIN: usize = 64;

/// The leaves and the nodes. A part with no accounts takes no room.
pub(crate) struct Tree<R> {
    rules: PhantomData<R>,
    root: Raw,
    top: Link,
    store: Option<Arc<Store>>,
}

impl<R: Rules> Tree<R> {
    pub fn empty() -> Self {
        Tree { rules: PhantomData, root: Raw::of(R::empty(DEPTH)), top: Link::new(), store: None }
    }

    /// A tree that reads its tiles when they are needed. Trust nothing that came of it until [`Tree::check`] has passed.
    pub(super) fn stored(root: R::Field, store: Store) -> Self {
        Tree { rules: PhantomData, root: Raw::of(root), top: Link::new(), store: Some(Arc::new(store)) }
    }

    /// The tree with these nodes and leaves, unless one of them is missing.
    pub fn of_nodes(
        node: impl Fn(Place) -> Option<R::Field> + Sync,
        leaf: impl Fn(u32) -> Option<Leaf<R::Field>> + Sync,
    ) -> Option<Self> {
        Some(Tree {
            rules: PhantomData,
            root: Raw::of(node(ROOT)?),
            top: Self::build(ROOT, &node, &leaf)?,
            store: None,
        })
    }

    fn build(
        root: Place,
        node: &(impl Fn(Place) -> Option<R::Field> + Sync),
        leaf: &(impl Fn(u32) -> Option<Leaf<R::Field>> + Sync),
    ) -> Option<Link> {
        if node(root)? == R::empty(root.0) {
            return Some(Link::new());
        }
        let mut tile = Tile::new::<R, _>(
            root,
            &mut (),
            |(), place| node(place).map(Raw::of),
            |(), index| leaf(index).map(raw_leaf),
        )?;
        if !is_lowest::<R>(root.0) {
            let children = Vec::from_iter(below(root, floor::<R>(root.0))).into_par_iter();
            tile.children = children.map(|child| Self::build(child, node, leaf)).collect::<Option<Vec<_>>>()?.into();
        }
        Some(Arc::new(tile).into())
    }

    /// Fails if a tile could not be read. An empty one has then stood in for it.
    pub fn check(&self) -> Result<(), FileError> {
        self.store.as_ref().map_or(Ok(()), |store| store.check())
    }

    /// [`Tree::check`] for every tile. It keeps no lowest one.
    pub fn check_all(&self) -> Result<(), FileError> {
        if let Some(store) = &self.store {
            self.tiles_unlike(&Self::empty())
                .into_par_iter()
                .for_each(|root| _ = store.fetch::<R>(root, Raw::of(self.node(root))));
        }
        self.check()
    }

    /// Reads every tile, and lets go of the store.
    pub fn read_all(&mut self) -> Result<(), FileError> {
        self.tiles_unlike(&Self::empty()).into_par_iter().for_each(|root| _ = self.tile(root));
        self.check()?;
        self.store = None;
        Ok(())
    }

    /// Reads the tiles above some leaves, on all threads.
    pub fn read_ahead(&self, leaves: impl IntoIterator<Item = u32>) {
        if self.store.is_some() {
            let mut leaves = Vec::from_iter(leaves);
            leaves.sort_unstable();
            leaves.into_par_iter().with_min_len(PARALLEL_LEAVES_MIN).for_each(|index| _ = self.leaf(index));
        }
    }

    /// A place beyond the tree is empty.
    pub fn node(&self, place @ (height, index): Place) -> R::Field {
        if index >> (DEPTH - height) > 0 {
            R::empty(height)
        } else if place == ROOT {
            self.root.element()
        } else {
            let (tile, top) = self.tile_with(place);
            tile.nodes[position(top, place)].element()
        }
    }

    /// A leaf beyond the tree is empty.
    pub fn leaf(&self, index: u32) -> Leaf<R::Field> {
        if index >> (DEPTH - R::LEAF_HEIGHT) > 0 {
            return Leaf::default();
        }
        let (tile, top) = self.tile_with((R::LEAF_HEIGHT, index));
        let Leaf { keys, funds } = tile.leaves[column(top, (R::LEAF_HEIGHT, index))];
        Leaf { keys: keys.map(Raw::element), funds }
    }

    pub(super) fn tile(&self, (top, index): Place) -> &Tile {
        self.tile_with((top - 1, 2 * index)).0
    }

    /// The tile that has a node, and the height of that tile's root.
    fn tile_with(&self, (height, index): Place) -> (&Tile, usize) {
        let (mut tile, mut top) = (self.top.get_or_init(|| self.read(ROOT, self.root)), DEPTH);
        while height < floor::<R>(top) {
            let child = (floor::<R>(top), index >> (floor::<R>(top) - height));
            let read = || self.read(child, tile.nodes[position(top, child)]);
            (tile, top) = (tile.children[column(top, child)].get_or_init(read), child.0);
        }
        (tile, top)
    }

    fn read(&self, root: Place, value: Raw) -> Arc<Tile> {
        let stored = self.store.as_ref().filter(|_| value != Raw::of(R::empty(root.0)));
        stored.and_then(|store| store.tile::<R>(root, value)).unwrap_or_else(|| {
            let empty = Tile::new::<R, _>(
                root,
                &mut (),
                |(), (height, _)| Some(Raw::of(R::empty(height))),
                |(), _| Some(Leaf::default()),
            );
            Arc::new(empty.expect("no node is missing"))
        })
    }

    /// Sets some leaves, which are distinct and in order. `node` gives the new value of each node above them.
    pub fn write(&mut self, leaves: &[(u32, Leaf<R::Field>)], node: impl Fn(Place) -> R::Field + Sync) {
        if !leaves.is_empty() {
            let mut top = std::mem::take(&mut self.top);
            self.write_below(&mut top, ROOT, self.root, leaves, &node);
            (self.top, self.root) = (top, Raw::of(node(ROOT)));
        }
    }

    fn write_below(
        &self,
        link: &mut Link,
        root @ (top, _): Place,
        old_value: Raw,
        leaves: &[(u32, Leaf<R::Field>)],
        node: &(impl Fn(Place) -> R::Field + Sync),
    ) {
        let mut tile = link.take().unwrap_or_else(|| self.read(root, old_value));
        let Tile { nodes, leaves: own_leaves, children } = Arc::make_mut(&mut tile);
        let by_node = |height: usize| {
            let above = move |&(index, _): &(u32, _)| (height, index >> (height - R::LEAF_HEIGHT));
            leaves.chunk_by(move |one, other| above(one) == above(other)).map(move |run| (above(&run[0]), run))
        };
        if is_lowest::<R>(top) {
            leaves.iter().for_each(|&(index, leaf)| own_leaves[column(top, (R::LEAF_HEIGHT, index))] = raw_leaf(leaf));
        } else {
            let take = |(child, run)| (std::mem::take(&mut children[column(top, child)]), child, run);
            let mut written = Vec::from_iter(by_node(floor::<R>(top)).map(take));
            let together = if leaves.len() < PARALLEL_LEAVES_MIN { written.len() } else { 1 };
            written.par_iter_mut().with_min_len(together).for_each(|(link, child, run)| {
                self.write_below(link, *child, nodes[position(top, *child)], run, node);
            });
            written.into_iter().for_each(|(link, child, _)| children[column(top, child)] = link);
        }
        for (place, _) in (floor::<R>(top)..top).flat_map(by_node) {
            nodes[position(top, place)] = Raw::of(node(place));
        }
        *link = tile.into();
    }

    /// The tiles whose roots have other values in `other`. It reads no lowest tile.
    pub(super) fn tiles_unlike(&self, other: &Self) -> Vec<Place> {
        let mut unlike = Vec::from_iter((self.root != other.root).then_some(ROOT));
        let mut tier = 0..unlike.len();
        while !tier.is_empty() && !is_lowest::<R>(unlike[tier.start].0) {
            let children = |&root: &Place| self.children_unlike(other, root);
            let children: Vec<_> = unlike[tier.clone()].par_iter().flat_map_iter(children).collect();
            unlike.extend(children);
            tier = tier.end..unlike.len();
        }
        unlike
    }

    /// The places of a tile's last level that have other values in `other`.
    fn children_unlike<'a>(&'a self, other: &'a Self, root @ (top, _): Place) -> impl Iterator<Item = Place> + 'a {
        let [ours, theirs] = [self, other].map(|tree| &tree.tile(root).nodes);
        below(root, floor::<R>(top)).filter(move |&place| ours[position(top, place)] != theirs[position(top, place)])
    }

    /// The indices of the leaves that differ from `other`'s, in order.
    pub fn leaves_unlike(&self, other: &Self) -> Vec<u32> {
        let lowest = self.tiles_unlike(other).into_par_iter().filter(|&(top, _)| is_lowest::<R>(top));
        lowest.flat_map_iter(|root| self.children_unlike(other, root).map(|(_, index)| index)).collect()
    }
}

impl<R: Rules> Clone for Tree<R> {
    fn clone(&self) -> Self {
        Tree { top: self.top.clone(), store: self.store.clone(), ..*self }
    }
}

/// It compares every node and leaf, and not only the roots.
impl<R: Rules> PartialEq for Tree<R> {
    fn eq(&self, other: &Self) -> bool {
        let is_same = |root| {
            let [ours, theirs] = [self, other].map(|tree| tree.tile(root));
            ours.nodes == theirs.nodes && ours.leaves == theirs.leaves
        };
        self.root == other.root && self.tiles_unlike(&Self::empty()).into_par_iter().all(is_same)
    }
}
