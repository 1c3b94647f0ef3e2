//! The operations of the blocks that a rewind has taken apart. They go back in their old order, and each old request gives
//! its place to the chain's request of that number. A reorg may have moved a request back, so an operation that is invalid
//! in its place has a second try, after all the chain's requests. Only then is it dropped.

use std::collections::{HashMap, VecDeque};
use std::fmt::Display;

use anyhow::Result;
use tracing::{info, warn};
use tutti_payments::{Invalid, Kind, Operation, Overlay, RollupRules};

use super::blocks;
use super::mempool::Refusal;
use crate::folder::Folder;

pub struct Returned {
    /// Until its file has been put away.
    folder: Option<Folder>,
    operations: VecDeque<Operation>,
    /// Those that wait for their second try. `None` during that.
    deferred: Option<Vec<Operation>>,
    /// The key that each account had signed up with, in the old blocks so far.
    old_keys: HashMap<u32, ark_bls12_381::Fr>,
}

impl Returned {
    pub fn read(folder: Folder) -> Result<Self> {
        let folder = Some(folder).filter(|folder| folder.returned().exists());
        let operations = folder.as_ref().map_or(Ok(Vec::new()), |folder| blocks::read(&folder.returned()))?.into();
        Ok(Returned { folder, operations, deferred: Some(Vec::new()), old_keys: HashMap::new() })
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
                self.old_keys.get(&index).is_some_and(|&old| accounts.account(index).is_none_or(|now| now.0 != old))
            };
            match kind.is_signed() {
                true if has_changed(from) || has_changed(to) => {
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
        if self.is_empty()
            && let Some(folder) = self.folder.take()
        {
            let kept = folder.abandon(&folder.returned(), "returned")?;
            info!(
                "the returned operations that are still valid are in blocks again, and {} has them all",
                kept.display()
            );
        }
        Ok(())
    }
}
