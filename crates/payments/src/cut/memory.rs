//! The entries as a memory, outside the circuit: what the packer, the leader and a worker work out of it.
//!
//! The `k`th payment of a batch, from 0, debits at time `2k + 1` and credits at time `2k + 2`. Each of those is an
//! *access*: it reads an entry as it was last written, and writes it again. The batch's start writes at time 0.

use rustc_hash::FxHashMap;
use tutti_kernels::{Formula, running_product};

use super::Cut;
use crate::clock::{Access, Clock, TIME_SHIFT, packed, times_per_word};
use crate::field::{over_radix, radix};
use crate::rules::Move;
use crate::tree::Place;
use crate::{PaymentField, Rules};

const TUPLES_PER_ROW: usize = 8;

/// The old value and the new of each access that `payments` make. `node` gives the tree at each time from their start.
pub(crate) fn values<R: Rules>(
    cut: Cut,
    payments: &[R::Operation],
    node: impl Fn(Place, u32) -> R::Field,
) -> impl Iterator<Item = [R::Field; 2]> {
    let accounts = payments.iter().flat_map(R::accounts);
    (0..).zip(accounts).map(move |(time, account)| [time, time + 1].map(|time| node(cut.entry_of(account), time)))
}

/// What a batch has done to an entry. If `time` is 0 the entry is *untouched*, and its values are not known.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Change<F> {
    /// That of its last write.
    pub time: u32,
    pub old: F,
    pub new: F,
}

/// The entries, as far as a batch has come.
pub(crate) struct Memory<F> {
    pub cut: Cut,
    pub entries: Vec<Change<F>>,
    pub clock: Clock<F>,
    /// Whether each branch has an entry that is touched.
    touched: Vec<bool>,
}

impl<F: PaymentField> Memory<F> {
    pub fn new(cut: Cut, domain: u128) -> Self {
        Memory {
            cut,
            entries: vec![Change::default(); cut.entries()],
            clock: Clock { domain, ..Clock::default() },
            touched: vec![false; cut.branches()],
        }
    }

    /// Makes the accesses of some payments, which have these [`values`], and gives the clock after each too.
    pub fn play<R: Rules<Field = F>>(
        &mut self,
        moves: &[Move<R>],
        mut values: impl Iterator<Item = [F; 2]>,
    ) -> (Vec<[Access<F>; 2]>, Vec<Clock<F>>) {
        let before = self.clock;
        let mut access = |account| self.access(account, values.next().expect("each access has its values"));
        let accesses = Vec::from_iter(moves.iter().map(|played| R::accounts(&played.operation).map(&mut access)));
        let clocks = R::clocks(before, moves, &accesses);
        self.clock = clocks.last().copied().unwrap_or(before);
        (accesses, clocks)
    }

    /// Makes the next access, and leaves the digest to the caller. `old` counts only if the entry is untouched.
    pub fn access(&mut self, account: u32, [old, new]: [F; 2]) -> Access<F> {
        let entry = self.index(account);
        let change = &mut self.entries[entry];
        if change.time == 0 {
            (change.old, change.new) = (old, old);
            self.touched[entry >> self.cut.branch_log2] = true;
        }
        let access = Access { entry: entry as u32, gap: self.clock.time - change.time, old: change.new, new };
        self.clock.time += 1;
        (change.time, change.new) = (self.clock.time, new);
        access
    }

    pub fn has_touched(&self, account: u32) -> bool {
        self.entries[self.index(account)].time > 0
    }

    /// The branches that have an entry which is touched.
    pub fn touched_branches(&self) -> impl Iterator<Item = usize> {
        (0..self.touched.len()).filter(|&branch| self.touched[branch])
    }

    /// For each branch, the hash of its entries' last times.
    pub fn times_hashes<R: Rules<Field = F>>(&self, time_bits: u32) -> Vec<F> {
        let word = |entries: &[Change<F>]| packed(entries.iter().map(|entry| entry.time.into()), time_bits);
        // Branches that are untouched have one hash, and in a tree with few accounts they are most.
        let (mut lists, mut places) = (Vec::new(), FxHashMap::default());
        let place = |(number, branch): (usize, &[Change<F>])| {
            *places.entry(self.touched[number].then_some(number)).or_insert_with(|| {
                lists.push(branch.chunks(times_per_word::<F>(time_bits)).map(word).collect());
                lists.len() - 1
            })
        };
        let places = Vec::from_iter(self.entries.chunks(self.cut.entries_per_branch()).enumerate().map(place));
        let hashes = R::absorb(&lists);
        places.into_iter().map(|place| hashes[place]).collect()
    }

    /// An account beyond the entries wraps round. Its payment is invalid, and it is for a worker to say so.
    fn index(&self, account: u32) -> usize {
        self.cut.entry_of(account).1 as usize % self.entries.len()
    }
}

/// The challenge, and the products of the fingerprints so far: field elements, or the variables that have them.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Products<T> {
    pub r: T,
    pub s: T,
    pub reads: T,
    pub writes: T,
}

impl<T: Copy> Products<T> {
    /// In the order in which a step carries them.
    pub fn carried(&self) -> [T; 4] {
        [self.r, self.s, self.reads, self.writes]
    }
}

impl<F: PaymentField> Products<F> {
    /// Draws a batch's challenge from the words that the head hashes.
    pub fn start<R: Rules<Field = F>>(words: Vec<F>) -> Self {
        let r = R::absorb(&[words])[0];
        Products { r, s: R::hash(r, r), reads: F::ONE, writes: F::ONE }
    }

    /// Takes in some reads and writes.
    pub fn multiply(&mut self, Tuples { reads, writes }: &Tuples<F>) {
        self.reads *= self.product(&reads.0, &reads.1);
        self.writes *= self.product(&writes.0, &writes.1);
    }

    /// That of some tuples' fingerprints. Each row of a formula takes several, so that little is left to multiply after it.
    fn product(&self, tags: &[F], values: &[F]) -> F {
        let (rows, radix) = (tags.len() / TUPLES_PER_ROW, radix::<F>());
        let rest = (rows * TUPLES_PER_ROW..tags.len()).map(|k| tags[k] * radix + values[k] * self.s + self.r).product();
        if rows == 0 {
            return rest;
        }
        let (formula, mut products) = (Formula::new(rows), vec![F::ZERO; rows]);
        let fingerprints = (0..TUPLES_PER_ROW).map(|k| {
            let [tag, value] = [tags, values].map(|all| formula.column(&all[k * rows..][..rows]));
            tag * radix + value * self.s + self.r
        });
        fingerprints.fold(formula.constant(F::ONE), |product, fingerprint| product * fingerprint).store(&mut products);
        running_product(&mut products) * rest
    }
}

/// Reads and writes that wait for the challenge, as columns for vector lanes: the tags [`over_radix`], and the values.
#[derive(Default)]
pub(crate) struct Tuples<F> {
    reads: (Vec<F>, Vec<F>),
    writes: (Vec<F>, Vec<F>),
}

impl<F: PaymentField> Tuples<F> {
    /// The access must be one that a [`Memory`] made at the time `now`.
    pub fn push_access(&mut self, Access { entry, gap, old, new }: Access<F>, now: u32) {
        self.push(entry, [(now - gap - 1, old), (now, new)]);
    }

    /// The batch's end reads the last value, and its start wrote the first.
    pub fn push_change(&mut self, entry: u32, Change { time, old, new }: Change<F>) {
        self.push(entry, [(time, new), (0, old)]);
    }

    fn push(&mut self, entry: u32, read_and_write: [(u32, F); 2]) {
        for ((tags, values), (time, value)) in [&mut self.reads, &mut self.writes].into_iter().zip(read_and_write) {
            tags.push(over_radix(u64::from(entry) + (u64::from(time) << TIME_SHIFT)));
            values.push(value);
        }
    }
}
