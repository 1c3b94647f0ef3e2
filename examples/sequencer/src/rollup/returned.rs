//! The operations of the blocks that a rewind has taken apart. They go back in their old order, and each old request gives
//! its place to the chain's request of that number. A reorg may have moved a request back, so an operation that is invalid
//! in its place has a second try, after all the chain's requests. Only then is it dropped.
//!
//! An operation names its accounts by index, and a reorg may give an index to somebody else. Such an operation is *barred*:
//! it is still validly signed, and anyone who has seen it could post it again. If nobody has the index now, the bar ends
//! when its old owner signs up there again.
//!
//! A stranger's sign-up that is settled already cannot be undone. That account is then paid nothing more, and withdraws nothing.
//! The holder of its key can still pay its balance to another account.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::fmt::Display;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tracing::{info, warn};
use tutti_payments::{Invalid, Kind, Operation, Overlay, RollupRules};

use super::contract::Request;
use super::mempool::Refusal;
use crate::block_file::{self, Contents, Owners};
use crate::folder::{Folder, exists, read_checked, write_checked};

pub struct Returned {
    folder: Folder,
    /// Until it has been put away.
    has_file: bool,
    /// Whether every line of that file had a checksum. If not, the signatures must be checked again.
    pub is_checked: bool,
    operations: VecDeque<Operation>,
    /// Those that wait for their second try. `None` during that.
    deferred: Option<Vec<Operation>>,
    /// The key that each account had signed up with, in the old blocks so far.
    old_keys: HashMap<u32, ark_bls12_381::Fr>,
    old_owners: Owners,
    /// The accounts that have another owner now, until their operations are among the barred.
    changed_hands: HashSet<u32>,
    /// Each with the owners whose return ends the bar. With none, it is for good.
    barred: BTreeMap<Signed, Owners>,
    is_barred_saved: bool,
    strangers: BTreeSet<Stranger>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Stranger {
    index: u32,
}

/// All that an operation's signature covers.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Signed {
    record: u128,
    nonce: u32,
}

impl Signed {
    fn of(operation: &Operation) -> Signed {
        Signed { record: operation.record(), nonce: operation.nonce }
    }
}

impl Returned {
    pub fn read(folder: Folder) -> Result<Self> {
        let has_file = exists(folder.returned())?;
        let Contents { operations, owners, is_checked } = match has_file {
            true => block_file::read::<RollupRules>(&folder.returned())?,
            false => block_file::parse::<RollupRules>(&[])?,
        };
        let barred: Vec<(Signed, Owners)> = read_checked(&folder.barred())?.unwrap_or_default();
        Ok(Returned {
            strangers: read_checked(&folder.strangers())?.unwrap_or_default(),
            folder,
            has_file,
            is_checked,
            operations: operations.into(),
            deferred: Some(Vec::new()),
            old_keys: HashMap::new(),
            old_owners: owners,
            changed_hands: HashSet::new(),
            barred: barred.into_iter().collect(),
            is_barred_saved: true,
        })
    }

    pub fn bars(&self, operation: &Operation) -> bool {
        let index = if operation.kind == Kind::Withdrawal { operation.from } else { operation.to };
        self.barred.contains_key(&Signed::of(operation)) || self.strangers.contains(&Stranger { index })
    }

    /// Records that a stranger has this account for good.
    pub fn bar_stranger(&mut self, index: u32) -> Result<()> {
        self.strangers.insert(Stranger { index });
        write_checked(&self.folder.strangers(), &self.strangers)
    }

    /// Call this for each request that enters a block.
    pub fn hear_of(&mut self, &Request { operation, owner }: &Request) {
        if owner.zip(self.old_owners.get(&operation.from)).is_some_and(|(new, &old)| new != old) {
            self.changed_hands.insert(operation.from);
        }
        let Some(new) = owner else { return };
        self.barred.retain(|_, awaited| {
            let Some(old) = awaited.remove(&operation.from) else { return true };
            self.is_barred_saved = false;
            if old != new {
                awaited.clear();
            }
            old != new || !awaited.is_empty()
        });
    }

    /// Call this before a block is written, since nothing else on disk says which accounts have changed hands.
    pub fn save_barred(&mut self) -> Result<()> {
        if !self.changed_hands.is_empty() {
            let changed = std::mem::take(&mut self.changed_hands);
            let names_one =
                |it: &&Operation| it.kind.is_signed() && [it.from, it.to].iter().any(|i| changed.contains(i));
            let operations = self.operations.iter().chain(self.deferred.iter().flatten());
            self.barred.extend(operations.filter(names_one).map(|it| (Signed::of(it), Owners::new())));
            self.is_barred_saved = false;
        }
        if !self.is_barred_saved {
            write_checked(&self.folder.barred(), &Vec::from_iter(&self.barred))?;
            self.is_barred_saved = true;
        }
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.operations.is_empty() && self.deferred.as_ref().is_none_or(Vec::is_empty)
    }

    /// The next signed operation, unless one of the chain's first `tail` requests goes before it, final yet or not.
    ///
    /// It gives none whose sender or receiver is somebody else now. The signatures of the others are as good as they were.
    pub fn next(&mut self, accounts: &Overlay<RollupRules>, tail: u64) -> Option<Operation> {
        loop {
            if let Some(deferred) = self.deferred.take_if(|_| self.operations.is_empty()).filter(|it| !it.is_empty()) {
                let last_request =
                    Operation { kind: Kind::Deposit, nonce: tail.saturating_sub(1) as u32, ..Default::default() };
                self.operations.extend([last_request].into_iter().chain(deferred));
            }
            let next @ Operation { kind, from, to, nonce, key, .. } = *self.operations.front()?;
            let has_changed = |index| {
                let has_another_key = |&old| accounts.account(index).is_none_or(|now| now.0 != old);
                self.changed_hands.contains(&index) || self.old_keys.get(&index).is_some_and(has_another_key)
            };
            match kind.is_signed() {
                true if has_changed(from) || has_changed(to) || self.bars(&next) => {
                    if self.deferred.is_none() {
                        let awaited = [from, to].into_iter().filter(|&index| has_changed(index)).map(|index| {
                            let is_free = accounts.account(index).is_some_and(|(key, _)| key == Default::default());
                            self.old_owners.get(&index).filter(|_| is_free).map(|&owner| (index, owner))
                        });
                        let awaited = awaited.collect::<Option<_>>().unwrap_or_default();
                        self.barred.entry(Signed::of(&next)).or_insert(awaited);
                        self.is_barred_saved = false;
                    }
                    self.defer(&"a reorg has undone a sign-up that it names")
                }
                true => return Some(next),
                false if accounts.tally().requests < tail.min(u64::from(nonce) + 1) => return None,
                false => {
                    self.old_keys.extend((kind == Kind::SignUp).then_some((from, key)));
                    self.operations.pop_front();
                }
            }
        }
    }

    /// Moves on from the operation that [`Returned::next`] gave.
    pub fn pop(&mut self, verdict: Result<(), Refusal>) {
        match verdict {
            // It was taken before a crash.
            Err(Refusal::Invalid(Invalid::Nonce { nonce, expected })) if nonce < expected => {
                _ = self.operations.pop_front()
            }
            Err(Refusal::Invalid(why)) => self.defer(&why),
            _ => _ = self.operations.pop_front(),
        }
    }

    fn defer(&mut self, why: &dyn Display) {
        let operation @ Operation { from, nonce, .. } = self.operations.pop_front().expect("it was the next");
        match &mut self.deferred {
            Some(deferred) => deferred.push(operation),
            None => warn!(from, nonce, "a returned operation is dropped, since {why}"),
        }
    }

    /// Call this only when all that was taken is on disk.
    pub fn put_away_if_done(&mut self) -> Result<()> {
        if self.is_empty() && std::mem::take(&mut self.has_file) {
            let kept = self.folder.abandon(&self.folder.returned(), "returned")?;
            info!(
                "the returned operations that are still valid are in blocks again, and {} has them all",
                kept.display()
            );
        }
        Ok(())
    }
}
