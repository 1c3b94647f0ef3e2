//! Judges operations, and puts those that it takes into blocks. It has no state that the blocks' files do not give.
//!
//! An operation's place is fixed when it is taken, so one that is valid then is valid in its batch.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tokio::sync::{MutexGuard, oneshot};
use tokio::time::{Instant, timeout_at};
use tracing::info;
use tutti_payments::{BRIDGE_RECORDS_MAX, CheckpointWords, Invalid, Kind, Operation, Overlay, RollupRules};

use super::blocks::{self, Log};
use super::contract::Request;
use super::returned::Returned;
use super::{Accounts, Shared};
use crate::block_file::{self, Contents, Owners};
use crate::filling::Seals;
use crate::folder::{Folder, exists};

/// So many closed blocks are remembered, to answer an operation that is posted again. No more may wait for their seals.
const BLOCKS_REMEMBERED: usize = 8;
/// More than the blocks that can be in flight.
const ENDS_REMEMBERED: u64 = 64;
/// Posts are gathered for one sync until they have so many operations.
const GROUP_OPERATIONS_ENOUGH: usize = 2048;

#[derive(Clone, Copy)]
pub struct Policy {
    pub cadence: Duration,
    /// How many operations fit in a block.
    pub slots: usize,
    pub unsettled_max: u64,
    pub least_payment_fee: u32,
    pub least_withdrawal_fee: u32,
}

/// The block that has an operation, or why none does.
pub type Verdict = Result<u64, Refusal>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    Invalid(Invalid),
    /// Only the contract's queue may give a request.
    Unsigned,
    FeeTooLow {
        least: u32,
    },
    /// The open block has all the withdrawals and requests that it may.
    BridgeFull,
    /// Too many blocks wait for the cluster.
    Backlog,
    /// Too many blocks wait for the settler.
    Unsettled,
    /// The operations that a rewind has returned go first.
    Rewinding,
    /// It was signed for an account that a reorg has given to somebody else.
    Barred,
}

/// Operations that came together, and the way to answer.
pub type Post = (Vec<Operation>, oneshot::Sender<Vec<Verdict>>);

/// Group commit: all the posts that have come during one sync share the next.
pub async fn commit_posts(mempool: Shared, mut posts: tokio::sync::mpsc::Receiver<Post>) -> Result<()> {
    let mut due = mempool.lock().await.due;
    loop {
        let first = timeout_at(due, posts.recv()).await.ok().map(|post| post.context("the routes have stopped"));
        let mut mempool = unless_stopped(&mempool).await;
        let (mut operations, mut answers, mut next) = (Vec::new(), Vec::new(), first.transpose()?);
        while let Some((more, answer)) = next {
            answers.push((more.len(), answer));
            operations.extend(more);
            next = (operations.len() < GROUP_OPERATIONS_ENOUGH).then(|| posts.try_recv().ok()).flatten();
        }
        let mut verdicts = tokio::task::block_in_place(|| mempool.commit(&operations))?.into_iter();
        for (count, answer) in answers {
            let _ = answer.send(verdicts.by_ref().take(count).collect()); // Its client may have gone.
        }
        due = mempool.due;
    }
}

/// Once the mempool has stopped this never returns, so the sequencer exits with the error of whatever stopped it.
pub async fn unless_stopped(mempool: &Shared) -> MutexGuard<'_, Mempool> {
    match Some(mempool.lock().await).filter(|mempool| !mempool.is_stopped) {
        Some(mempool) => mempool,
        None => std::future::pending().await,
    }
}

#[derive(Default)]
struct Block {
    operations: Vec<Operation>,
    /// The place of each signed one, by its sender and its nonce.
    places: HashMap<(u32, u32), usize>,
    /// How many are not payments.
    bridge_records: u32,
    /// Of the open block's sign-ups.
    owners: Owners,
}

impl Block {
    fn push(&mut self, operation: Operation) {
        if operation.kind.is_signed() {
            self.places.insert((operation.from, operation.nonce), self.operations.len());
        }
        self.bridge_records += u32::from(operation.kind != Kind::Payment);
        self.operations.push(operation);
    }

    fn of(operations: Vec<Operation>) -> Self {
        let mut block = Block::default();
        operations.into_iter().for_each(|operation| block.push(operation));
        block
    }

    fn has(&self, operation: &Operation) -> bool {
        let place = self.places.get(&(operation.from, operation.nonce));
        place.is_some_and(|&place| Operation { signature: operation.signature, ..self.operations[place] } == *operation)
    }
}

pub struct Mempool {
    pub policy: Policy,
    /// As the open block leaves them: the state after the block `sealed`, and all later operations on top.
    pub accounts: Overlay<RollupRules>,
    sealed: u64,
    seals: mpsc::Receiver<(u64, Accounts)>,
    /// Where the latest blocks end. Earlier ones have receipts.
    ends: BTreeMap<u64, CheckpointWords>,
    /// The last closed blocks, by number.
    closed: BTreeMap<u64, Block>,
    open: Block,
    log: Log,
    /// How many of the open block's operations are on disk. Between calls, all are.
    synced: usize,
    /// When the open block closes.
    due: Instant,
    /// The contract's next requests, in order.
    pub waiting: VecDeque<Request>,
    /// How many requests the contract has had, final or not. Until that is known, it may be any number.
    pub tail: u64,
    pub returned: Returned,
    /// The last block that the contract has.
    pub settled: u64,
    /// The sequencer is about to exit, as after a write that has failed. Memory and disk may then differ.
    is_stopped: bool,
}

impl Mempool {
    /// Takes up the folder's blocks. `state` is the accounts after the block `proven`.
    pub fn recover(
        folder: Folder,
        policy: Policy,
        proven: u64,
        mut state: Accounts,
    ) -> Result<(Self, Seals<RollupRules>)> {
        let last = blocks::recover(&folder)?.max(proven);
        let (mut ends, mut closed) = (BTreeMap::from([(proven, state.checkpoint_words())]), BTreeMap::new());
        for block in proven.min(last.saturating_sub(BLOCKS_REMEMBERED as u64)) + 1..=last {
            let path = folder.block(block);
            if block <= proven && !exists(&path)? {
                continue;
            }
            let Contents { operations, is_checked, .. } = block_file::read::<RollupRules>(&path)?;
            if block > proven {
                let damaged = |(index, why)| anyhow!("operation {index} of {} is invalid: {why}", path.display());
                state.apply(&operations).map_err(damaged)?;
                let signatures =
                    if is_checked { Vec::new() } else { Overlay::new(&state).check_signatures(&operations) };
                (0..).zip(signatures).try_for_each(|(index, verdict)| verdict.map_err(|why| damaged((index, why))))?;
                ends.insert(block, state.checkpoint_words());
            }
            closed.insert(block, Block::of(operations));
        }
        let (sender, seals) = mpsc::channel();
        let mempool = Mempool {
            policy,
            accounts: Overlay::new(&state),
            sealed: proven,
            seals,
            ends,
            closed,
            open: Block::default(),
            returned: Returned::read(folder.clone())?,
            log: Log::new(folder, last + 1),
            synced: 0,
            due: Instant::now() + policy.cadence,
            waiting: VecDeque::new(),
            tail: u64::MAX,
            settled: 0,
            is_stopped: false,
        };
        Ok((mempool, sender))
    }

    /// The open block's number, and its operations so far, and the owners of their sign-ups.
    pub fn open_block(&self) -> (u64, &[Operation], &Owners) {
        (self.log.block(), &self.open.operations, &self.open.owners)
    }

    /// The latest block that ends at this checkpoint, unless that is so old that only its receipt knows.
    pub fn block_ending_at(&mut self, checkpoint: CheckpointWords) -> Option<u64> {
        self.hear_of_seals();
        self.ends.iter().rev().find(|&(_, &end)| end == checkpoint).map(|(&block, _)| block)
    }

    /// Takes nothing more.
    pub fn stop(&mut self) {
        self.is_stopped = true;
    }

    /// Closes the open block if it is due, serves the requests that wait, and judges each operation by itself.
    /// It returns once all that it has taken is on disk.
    pub fn commit(&mut self, operations: &[Operation]) -> Result<Vec<Verdict>> {
        self.is_stopped = true;
        self.hear_of_seals();
        if self.due <= Instant::now() {
            // The cadence does not drift, unless a whole beat was missed.
            let next = Some(self.due + self.policy.cadence).filter(|&next| next > Instant::now());
            self.close()?;
            self.due = next.unwrap_or(self.due);
        }
        self.serve_waiting()?;
        let mut verdicts = Vec::with_capacity(operations.len());
        for (operation, signature) in operations.iter().zip(self.accounts.check_signatures(operations)) {
            verdicts.push(self.judge(operation, signature));
            self.serve_waiting()?;
        }
        self.sync()?;
        self.returned.put_away_if_done()?;
        self.is_stopped = false;
        Ok(verdicts)
    }

    /// A key never changes, so a signature that was good before this group's sign-ups is good after them.
    fn judge(&mut self, operation: &Operation, signature: Result<(), Invalid>) -> Verdict {
        let least = match operation.kind {
            Kind::Payment => self.policy.least_payment_fee,
            Kind::Withdrawal => self.policy.least_withdrawal_fee,
            _ => return Err(Refusal::Unsigned),
        };
        let verdict = self.accounts.judge(operation).and(signature);
        match (verdict, signature) {
            (Err(Invalid::Nonce { .. }), Ok(())) if let Some(block) = self.block_with(operation) => Ok(block),
            (Err(Invalid::Nonce { .. }), Err(why)) | (Err(why), _) => Err(Refusal::Invalid(why)),
            _ if self.returned.bars(operation) => Err(Refusal::Barred),
            _ if operation.fee < least => Err(Refusal::FeeTooLow { least }),
            _ if !self.returned.is_empty() => Err(Refusal::Rewinding),
            // A request waits behind all these blocks, and the contract freezes if that takes too long.
            _ if self.log.block() - self.settled > self.policy.unsettled_max => Err(Refusal::Unsettled),
            _ => self.add(*operation).map(|()| self.log.block()),
        }
    }

    fn block_with(&self, operation: &Operation) -> Option<u64> {
        let closed = self.closed.iter().map(|(&number, block)| (number, block));
        closed.chain([(self.log.block(), &self.open)]).find(|(_, block)| block.has(operation)).map(|(number, _)| number)
    }

    fn add(&mut self, operation: Operation) -> Result<(), Refusal> {
        if self.log.block() > self.sealed + BLOCKS_REMEMBERED as u64 {
            return Err(Refusal::Backlog);
        }
        if operation.kind != Kind::Payment && self.open.bridge_records == BRIDGE_RECORDS_MAX {
            return Err(Refusal::BridgeFull);
        }
        self.accounts.push(operation).map_err(Refusal::Invalid)?;
        self.open.push(operation);
        Ok(())
    }

    /// Adds all that goes before users' posts and that there is room for, and closes each block that fills.
    fn serve_waiting(&mut self) -> Result<()> {
        loop {
            if self.open.operations.len() >= self.policy.slots {
                self.close()?;
            }
            let returned = self.returned.next(&self.accounts, self.tail);
            let request = self.waiting.front().map(|request| request.operation);
            let Some(operation) = returned.or(request) else { return Ok(()) };
            if returned.is_some() && !self.returned.is_checked {
                self.check_returned_signature(&operation)?;
            }
            match self.add(operation) {
                Err(Refusal::Backlog) => return Ok(()),
                // At the pace of the cadence, a flood of requests could keep one waiting until the contract froze.
                Err(Refusal::BridgeFull) => self.close()?,
                verdict if returned.is_some() => self.returned.pop(verdict),
                Err(why) => bail!("request {} cannot be served: {why:?}", operation.nonce),
                Ok(()) => {
                    let request = self.waiting.pop_front().expect("it was the next");
                    self.open.owners.extend(request.owner.map(|owner| (operation.from, owner)));
                    self.returned.hear_of(&request);
                }
            }
        }
    }

    /// A sender with no key has not signed up yet, and the operation is refused for that.
    fn check_returned_signature(&self, operation @ &Operation { from, nonce, .. }: &Operation) -> Result<()> {
        let has_key = self.accounts.account(from).is_some_and(|(key, _)| key != Default::default());
        ensure!(
            !has_key || self.accounts.check_signatures(&[*operation])[0].is_ok(),
            "returned.json is damaged: account {from} did not sign the operation with the nonce {nonce}. Mend that from \
             the blocks in abandoned/, or delete it"
        );
        Ok(())
    }

    fn sync(&mut self) -> Result<()> {
        self.returned.save_barred()?;
        if self.synced < self.open.operations.len() {
            self.log.append(&self.open.operations[self.synced..], &self.open.owners)?;
            self.synced = self.open.operations.len();
        }
        Ok(())
    }

    /// An empty block stays open, since settling it would cost gas for nothing.
    fn close(&mut self) -> Result<()> {
        self.due = Instant::now() + self.policy.cadence;
        if !self.open.operations.is_empty() {
            self.sync()?;
            let block = self.log.block();
            self.log.close()?;
            info!(block, operations = self.open.operations.len(), "closed");
            self.closed.insert(block, std::mem::take(&mut self.open));
            self.closed.retain(|&number, _| number + BLOCKS_REMEMBERED as u64 > block);
            self.synced = 0;
        }
        Ok(())
    }

    /// Puts the accounts on top of the latest state that the packer has made, so that the two share their memory.
    fn hear_of_seals(&mut self) {
        while let Ok((block, state)) = self.seals.try_recv() {
            // A block that is proven again may be older than all that are remembered.
            let is_new = block > self.sealed;
            self.sealed = self.sealed.max(block);
            self.ends.retain(|&number, _| number + ENDS_REMEMBERED > block);
            if self.ends.insert(block, state.checkpoint_words()).is_none() && is_new {
                self.accounts = Overlay::new(&state);
                let later = self.closed.range(block + 1..).map(|(_, block)| block).chain([&self.open]);
                for &operation in later.flat_map(|block| &block.operations) {
                    self.accounts.push(operation).expect("it was valid after the same blocks");
                }
            }
        }
    }
}
