//! What the operator keeps between batches.

mod bookkeeping;
mod flat;
mod pages;
mod store;
mod tile;
mod tiles;
mod write;

use std::fmt;
use std::path::Path;

use bytes::BufMut;
use rayon::prelude::*;
use tutti_circuit::batch::{Reader, to_word};

use self::store::{Opened, Store};
use self::tile::Raw;
use self::tiles::Tree;
use crate::disk::read;
use crate::payment::leaf_word;
use crate::rules::Rules;
use crate::tree::{History, ROOT, Write};
use crate::{Account, Checkpoint, CheckpointWords, DEPTH, FileError, Funds, Leaf, PaymentField};

const NAME_BYTES: usize = 16;

/// The accounts, their tree, and the hash of the payments so far. A clone costs next to nothing.
///
/// `R` is the field for the circuit `payments`, and [`RollupRules`](crate::RollupRules) for `rollup`.
pub struct State<R> {
    /// What signatures must name. For `payments` that is the chain id.
    pub(crate) domain: u128,
    pub(crate) tally: Tally,
    pub(crate) tree: Tree<R>,
    payments_hash: Raw,
}

/// What a state counts beside its tree. In `payments`, no batch changes this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// No account from this index on has a key.
    pub accounts: u32,
    /// In `rollup`, the sum of the balances.
    pub total: u128,
    /// In `rollup`, how many of the contract's requests have been served, which is the number of the next.
    pub requests: u64,
}

impl Tally {
    pub(crate) fn put(self, bytes: &mut Vec<u8>) {
        bytes.put_u32(self.accounts);
        bytes.put_u128(self.total);
        bytes.put_u64(self.requests);
    }

    pub(crate) fn read(reader: &mut Reader) -> Option<Self> {
        let (accounts, total) = (reader.u32().ok()?, u128::from_be_bytes(*reader.array().ok()?));
        Some(Tally { accounts, total, requests: reader.u64().ok()? })
    }
}

impl Funds {
    pub(crate) fn put(self, bytes: &mut Vec<u8>) {
        bytes.put_u32(self.nonce);
        bytes.put_u64(self.balance);
    }

    pub(crate) fn read(reader: &mut Reader) -> Option<Self> {
        Some(Funds { nonce: reader.u32().ok()?, balance: reader.u64().ok()? })
    }
}

impl<F: PaymentField> State<F> {
    /// A copy of the accounts, by index.
    pub fn accounts(&self) -> Vec<Account<F>> {
        let leaves = (0..self.tally.accounts).into_par_iter().map(|index| self.tree.leaf(index));
        leaves.map(|Leaf { keys, funds: [funds, _] }| Account { key: keys, funds }).collect()
    }

    /// The chain that signatures must name.
    pub fn chain_id(&self) -> u64 {
        self.domain as u64
    }
}

impl<R: Rules> State<R> {
    /// [`State::of_leaves`], with what those count.
    pub(crate) fn of_counted_leaves(leaves: Vec<Leaf<R::Field>>, tally: Tally, domain: u128) -> Self {
        assert!(leaves.len() <= 1 << (DEPTH - R::LEAF_HEIGHT), "the leaves must fit in the tree");
        let hash_all = |(left, right): (Vec<_>, Vec<_>)| R::hash_columns(&left, &right);
        let key_hashes = hash_all(leaves.par_iter().map(|leaf| leaf.keys.into()).unzip());
        let mut levels =
            vec![hash_all((key_hashes, leaves.par_iter().map(|leaf| leaf_word::<R::Field>(leaf.funds)).collect()))];
        for (level, height) in (R::LEAF_HEIGHT..DEPTH).enumerate() {
            let children = |pair: &[_]| (pair[0], pair.get(1).copied().unwrap_or(R::empty(height)));
            levels.push(hash_all(levels[level].par_chunks(2).map(children).unzip()));
        }
        let node = |(height, index): (usize, u32)| {
            Some(levels[height - R::LEAF_HEIGHT].get(index as usize).copied().unwrap_or(R::empty(height)))
        };
        let tree = Tree::of_nodes(node, |index| Some(leaves.get(index as usize).copied().unwrap_or_default()));
        State::new(domain, tally, tree.expect("no node is missing"), R::Field::default())
    }

    /// What signatures must name: the chain id in `payments`, and the contract's domain in `rollup`.
    pub fn domain(&self) -> u128 {
        self.domain
    }

    /// The same state, for signatures that name another domain.
    pub fn with_domain(self, domain: u128) -> Self {
        State { domain, ..self }
    }

    /// What the state counts.
    pub fn tally(&self) -> Tally {
        self.tally
    }

    /// An account's nonce and balance, if there is such an account.
    pub fn funds(&self, account: u32) -> Option<Funds> {
        Some(self.leaf_of(account)?.funds[side::<R>(account)])
    }

    /// The leaf that has an account, if there is such an account. In `rollup`, there is one at every index of the tree.
    pub fn leaf_of(&self, account: u32) -> Option<Leaf<R::Field>> {
        self.has(account).then(|| self.tree.leaf(account >> R::LEAF_HEIGHT))
    }

    pub(crate) fn has(&self, account: u32) -> bool {
        account < if R::HAS_BRIDGE { 1 << DEPTH } else { self.tally.accounts }
    }

    /// Reads the accounts that some operations name, on all threads.
    pub(crate) fn read_ahead(&self, operations: &[R::Operation]) {
        self.tree.read_ahead(operations.iter().flat_map(R::accounts).map(|account| account >> R::LEAF_HEIGHT));
    }

    /// Sets leaves that are distinct and in order, and hashes their paths again.
    pub(crate) fn set_leaves(&mut self, leaves: &[(u32, Leaf<R::Field>)]) {
        let writes = leaves.iter().map(|&(index, leaf)| Write { index, time: 0, entry: leaf.into() }).collect();
        let history = History::<R>::new(writes, |place| self.tree.node(place));
        self.advance(leaves, &history);
    }

    /// Moves on to the end of a history that started from this tree. `leaves` are those that it wrote, in order.
    pub(crate) fn advance(&mut self, leaves: &[(u32, Leaf<R::Field>)], history: &History<R>) {
        self.tree.write(leaves, |place| history.node(place, u32::MAX).expect("the history has each path"));
    }

    /// Reads a state's file, and checks all of it. The state then does not depend on the file.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let mut state = Self::open(path)?;
        state.tree.read_all().map(|()| state)
    }

    /// A state that reads from its file only what it needs. Trust nothing that came of it until [`State::check`] passes.
    pub(crate) fn open(path: &Path) -> Result<Self, FileError> {
        let expect = |found: StateKind| match StateKind::of::<R>() {
            expected if found == expected => Ok(()),
            expected => Err(FileError::OtherKind {
                path: path.into(),
                found: found.to_string(),
                expected: expected.to_string(),
            }),
        };
        if let Some(kind) = flat::kind(path)? {
            return expect(kind)
                .and_then(|()| flat::decode(&read(path)?).ok_or_else(|| FileError::Damaged(path.into())));
        }
        let opened = Opened::new(path)?;
        expect(opened.kind).and_then(|()| opened.into_state())
    }

    /// [`State::save`], with no record.
    pub(crate) fn write(&self, path: &Path) -> Result<(), FileError> {
        self.write_once(path, None, || true)
    }

    /// [`State::write`], which does most of its work before it asks `may_commit`, and leaves the old state if that says no.
    /// If the file holds the state `likely`, its tiles need not be read to learn which differ.
    pub(crate) fn write_once(
        &self,
        path: &Path,
        likely: Option<&Self>,
        may_commit: impl FnOnce() -> bool,
    ) -> Result<(), FileError> {
        if is_written_afresh(path)? {
            return if may_commit() { self.write_afresh(path) } else { Ok(()) };
        }
        let head = |state: &Self| (state.domain, state.tally, state.checkpoint());
        if head(&Self::open(path)?) == head(self) {
            self.check()
        } else {
            write::update(path, self, likely, may_commit)
        }
    }

    /// Writes a new file in the place of whatever is at `path`.
    pub(crate) fn write_afresh(&self, path: &Path) -> Result<(), FileError> {
        write::create(path, self)
    }

    fn new(domain: u128, tally: Tally, tree: Tree<R>, payments_hash: R::Field) -> Self {
        State { domain, tally, tree, payments_hash: Raw::of(payments_hash) }
    }

    fn stored(
        domain: u128,
        tally: Tally,
        Checkpoint { root, payments_hash }: Checkpoint<R::Field>,
        store: Store,
    ) -> Self {
        State::new(domain, tally, Tree::stored(root, store), payments_hash)
    }

    pub(crate) fn payments_hash(&self) -> R::Field {
        self.payments_hash.element()
    }

    /// Sets what a batch changes beside the tree.
    pub(crate) fn set_end(&mut self, tally: Tally, payments_hash: R::Field) {
        (self.tally, self.payments_hash) = (tally, Raw::of(payments_hash));
    }

    /// Where the next batch starts.
    pub fn checkpoint(&self) -> Checkpoint<R::Field> {
        Checkpoint { root: self.tree.node(ROOT), payments_hash: self.payments_hash() }
    }

    /// The same, as a receipt's public inputs have it.
    pub fn checkpoint_words(&self) -> CheckpointWords {
        [self.tree.node(ROOT), self.payments_hash()].map(to_word)
    }

    /// Reads the whole of an [opened](State::open) state, keeps none of it, and fails if a part could not be read.
    pub(crate) fn check_all(&self) -> Result<(), FileError> {
        self.tree.check_all()
    }

    /// Fails if a part of an [opened](State::open) state could not be read.
    pub(crate) fn check(&self) -> Result<(), FileError> {
        self.tree.check()
    }
}

/// Checks the parts of a state's file that [`State::check_all`] does not read. No save may come meanwhile.
pub(crate) fn check_pages(path: &Path) -> Result<(), FileError> {
    if flat::kind(path)?.is_some() { Ok(()) } else { store::check_pages(path) }
}

/// Fails if a save would find the file at `path` damaged, whichever accounts it wrote. Call it before a batch is sealed.
pub(crate) fn check_before_saving(path: &Path) -> Result<(), FileError> {
    if is_written_afresh(path)? { Ok(()) } else { store::check_bookkeeping(path) }
}

fn is_written_afresh(path: &Path) -> Result<bool, FileError> {
    Ok(!tutti_files::is_file(path)? || flat::kind(path)?.is_some())
}

/// Which of its leaf's accounts this is.
pub(crate) fn side<R: Rules>(account: u32) -> usize {
    account as usize % (1 << R::LEAF_HEIGHT)
}

impl<R: Rules> Clone for State<R> {
    fn clone(&self) -> Self {
        State { tree: self.tree.clone(), ..*self }
    }
}

impl<R: Rules> PartialEq for State<R> {
    fn eq(&self, other: &Self) -> bool {
        (self.domain, self.tally, self.payments_hash) == (other.domain, other.tally, other.payments_hash)
            && self.tree == other.tree
    }
}

impl<R: Rules> Eq for State<R> {}

impl<R: Rules> fmt::Debug for State<R> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let State { domain, tally, .. } = self;
        let mut f = f.debug_struct("State");
        f.field("domain", domain).field("tally", tally).field("checkpoint", &self.checkpoint()).finish_non_exhaustive()
    }
}

/// The names of a state's circuit and of its curve.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct StateKind([[u8; NAME_BYTES]; 2]);

impl StateKind {
    pub fn of<R: Rules>() -> Self {
        StateKind([R::KIND, <R::Field as PaymentField>::NAME].map(padded))
    }

    /// It reads only the file's head.
    pub fn of_file(path: &Path) -> Result<Self, FileError> {
        flat::kind(path)?.map_or_else(|| Ok(Opened::new(path)?.kind), Ok)
    }

    fn to_bytes(self) -> Vec<u8> {
        self.0.concat()
    }

    fn from_bytes(bytes: &[u8; 2 * NAME_BYTES]) -> Option<Self> {
        Some(StateKind(bytes.as_chunks().0.try_into().ok()?))
    }
}

impl fmt::Display for StateKind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [circuit, curve] = self.0.map(|name| String::from_utf8_lossy(&name).replace('\0', ""));
        write!(f, "`{circuit}` on {curve}")
    }
}

fn padded(name: &str) -> [u8; NAME_BYTES] {
    std::array::from_fn(|k| name.as_bytes().get(k).copied().unwrap_or(0))
}
