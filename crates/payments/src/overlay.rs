//! A state's accounts as some operations would leave them, with nothing hashed.

use rustc_hash::FxHashMap;

use crate::rules::Leaf;
use crate::state::side;
use crate::{Funds, Invalid, Packable, State, Tally};

/// Leaves, each with its index, in order.
type Changes<F> = Vec<(u32, Leaf<F>)>;

pub struct Overlay<'a, R: Packable> {
    pub(crate) state: &'a State<R>,
    pub(crate) tally: Tally,
    /// By the leaf's index.
    changed: FxHashMap<u32, Leaf<R::Field>>,
}

impl<'a, R: Packable> Overlay<'a, R> {
    pub(crate) fn new(state: &'a State<R>) -> Self {
        Overlay { state, tally: state.tally, changed: FxHashMap::default() }
    }

    /// Has the state read some accounts, on all threads.
    pub(crate) fn read_ahead(&self, accounts: impl Iterator<Item = u32>) {
        self.state.tree.read_ahead(accounts.map(|account| account >> R::LEAF_HEIGHT));
    }

    /// The leaf that has an account. `None` if there is no such account.
    pub(crate) fn leaf(&self, account: u32) -> Option<Leaf<R::Field>> {
        self.changed.get(&(account >> R::LEAF_HEIGHT)).copied().or_else(|| self.state.leaf_of(account))
    }

    pub(crate) fn leaf_mut(&mut self, account: u32) -> Option<&mut Leaf<R::Field>> {
        let index = account >> R::LEAF_HEIGHT;
        self.state.has(account).then(|| self.changed.entry(index).or_insert_with(|| self.state.tree.leaf(index)))
    }

    pub(crate) fn funds(&self, account: u32) -> Option<Funds> {
        Some(self.leaf(account)?.funds[side::<R>(account)])
    }

    /// Applies each of the circuit's rules but the signature's.
    pub(crate) fn check(&self, operation: &R::Operation) -> Result<(), Invalid> {
        let [sender, receiver] = R::accounts(operation).map(|account| self.leaf(account));
        R::check(operation, sender, receiver)
    }

    /// It checks nothing.
    pub(crate) fn apply(&mut self, operation: &R::Operation) {
        let [from, to] = R::accounts(operation);
        if let Some(leaf) = self.leaf_mut(from) {
            R::debit(operation, leaf);
        }
        if let Some(leaf) = self.leaf_mut(to) {
            R::credit(operation, leaf);
        }
        R::count(operation, &mut self.tally);
    }

    /// The tally, and each leaf that was named, in order.
    pub(crate) fn into_changes(self) -> (Tally, Changes<R::Field>) {
        let mut leaves = Vec::from_iter(self.changed);
        leaves.sort_unstable_by_key(|&(index, _)| index);
        (self.tally, leaves)
    }
}
