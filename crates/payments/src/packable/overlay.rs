//! A state's accounts as some operations would leave them, with nothing hashed.

use rustc_hash::FxHashMap;

use crate::state::side;
use crate::{Funds, Invalid, Leaf, Packable, State, Tally};

/// Leaves, each with its index, in order.
type Changes<F> = Vec<(u32, Leaf<F>)>;

/// A state, and operations on top of it that no batch has yet. A mempool judges operations with this, by the very rules
/// of a [`Packer`](crate::Packer): [`Overlay::check_signatures`] for many at once, and then [`Overlay::push`] for each.
pub struct Overlay<R: Packable> {
    pub(crate) state: State<R>,
    pub(crate) tally: Tally,
    /// By the leaf's index.
    changed: FxHashMap<u32, Leaf<R::Field>>,
}

impl<R: Packable> Overlay<R> {
    /// It keeps a copy of the state, which costs next to nothing.
    pub fn new(state: &State<R>) -> Self {
        Overlay { state: state.clone(), tally: state.tally, changed: FxHashMap::default() }
    }

    /// What the state would count.
    pub fn tally(&self) -> Tally {
        self.tally
    }

    /// Checks each signature alone, against its sender's key here, on all threads.
    pub fn check_signatures(&self, operations: &[R::Operation]) -> Vec<Result<(), Invalid>> {
        let with_sender = |&operation| (operation, self.leaf(R::accounts(&operation)[0]).unwrap_or_default());
        R::verify_all(self.state.domain, &Vec::from_iter(operations.iter().map(with_sender)))
    }

    /// Applies each rule of the circuit's and of the packer's, but the signature's. It returns the operation with whatever
    /// its writer has left to the packer.
    pub fn judge(&self, operation: &R::Operation) -> Result<R::Operation, Invalid> {
        let operation = R::complete(*operation, self);
        self.check(&operation)?;
        R::admit(&operation, self).map(|()| operation)
    }

    /// [Judges](Overlay::judge) an operation, and adds it if it passes.
    pub fn push(&mut self, operation: R::Operation) -> Result<R::Operation, Invalid> {
        self.judge(&operation).inspect(|operation| self.apply(operation))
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

impl<R: Packable> State<R> {
    /// Advances past operations whose signatures are known to be good, and makes no batch. If [`Overlay::push`] refuses
    /// one, this gives its index and the reason, and the state is as it was.
    pub fn apply(&mut self, operations: &[R::Operation]) -> Result<(), (usize, Invalid)> {
        self.read_ahead(operations);
        self.apply_each(operations, |overlay, &operation| overlay.push(operation))
    }

    /// `push` applies each item to an overlay, and says which operation that was.
    pub(crate) fn apply_each<T>(
        &mut self,
        items: &[T],
        mut push: impl FnMut(&mut Overlay<R>, &T) -> Result<R::Operation, Invalid>,
    ) -> Result<(), (usize, Invalid)> {
        let mut overlay = Overlay::new(self);
        let operations =
            items.iter().enumerate().map(|(index, item)| push(&mut overlay, item).map_err(|why| (index, why)));
        let operations = operations.collect::<Result<Vec<_>, _>>()?;
        let ((tally, leaves), start) = (overlay.into_changes(), self.payments_hash());
        let hash = || operations.iter().fold(start, |so_far, operation| R::hash(so_far, R::data(operation)));
        let (payments_hash, ()) = rayon::join(hash, || self.set_leaves(&leaves));
        self.set_end(tally, payments_hash);
        Ok(())
    }
}
