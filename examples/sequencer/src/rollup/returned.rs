//! The operations of the blocks that a rewind has taken apart. They go back in their old order, each old request giving
//! its place to the chain's request of that number, so that only what depended on a changed request is lost.

use std::collections::{HashMap, VecDeque};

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
    /// The key that each account had signed up with, in the old blocks so far.
    old_keys: HashMap<u32, ark_bls12_381::Fr>,
}

impl Returned {
    pub fn read(folder: Folder) -> Result<Self> {
        let folder = Some(folder).filter(|folder| folder.returned().exists());
        let operations = folder.as_ref().map_or(Ok(Vec::new()), |folder| blocks::read(&folder.returned()))?.into();
        Ok(Returned { folder, operations, old_keys: HashMap::new() })
    }

    pub fn is_empty(&self) -> bool {
        self.operations.is_empty()
    }

    /// The next signed operation, unless the chain's next `request` goes before it.
    ///
    /// It drops one whose sender or receiver is somebody else now. The signatures of the others are as good as they were.
    pub fn next_before(&mut self, request: Option<Operation>, accounts: &Overlay<RollupRules>) -> Option<Operation> {
        loop {
            let next @ Operation { kind, from, to, nonce, key, .. } = *self.operations.front()?;
            let has_changed = |index| {
                self.old_keys.get(&index).is_some_and(|&old| accounts.account(index).is_none_or(|now| now.0 != old))
            };
            match kind.is_signed() {
                true if !has_changed(from) && !has_changed(to) => return Some(next),
                true => warn!(
                    from,
                    nonce, "a returned operation is dropped, since a reorg has undone a sign-up that it names"
                ),
                false if request.is_some_and(|request| request.nonce <= nonce) => return None,
                false => self.old_keys.extend((kind == Kind::SignUp).then_some((from, key))),
            }
            self.operations.pop_front();
        }
    }

    /// Moves on from the operation that [`Returned::next_before`] gave.
    pub fn pop(&mut self, verdict: Result<(), Refusal>) {
        match (self.operations.pop_front(), verdict) {
            // It was taken before a crash.
            (_, Err(Refusal::Invalid(Invalid::Nonce { nonce, expected }))) if nonce < expected => {}
            (Some(Operation { from, nonce, .. }), Err(Refusal::Invalid(why))) => {
                warn!(from, nonce, "a returned operation is dropped, since {why}");
            }
            _ => {}
        }
    }

    /// Call this only when all that was taken is on disk.
    pub fn put_away_if_done(&mut self) -> Result<()> {
        if let Some(folder) = self.folder.take_if(|_| self.operations.is_empty()) {
            let kept = folder.abandon(&folder.returned(), "returned")?;
            info!(
                "the returned operations that are still valid are in blocks again, and {} has them all",
                kept.display()
            );
        }
        Ok(())
    }
}
