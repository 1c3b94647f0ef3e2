//! One branch of the chain, with its own account of what has happened there, and the promises that must hold.

use std::collections::{BTreeMap, BTreeSet};

use alloy_sol_types::{SolCall, SolEvent};
use revm::primitives::{Address, U256};
use tutti_payments::{Kind, Operation, RollupRules, State, TOTAL_MAX};

use crate::abi::*;
use crate::ideal::{Batch, Published};
use crate::world::*;

/// A transaction, which a reorg may send again.
pub enum Action {
    Call { name: &'static str, from: Address, value: U256, data: Vec<u8> },
    Settle(Published, Box<Batch>),
}

impl Action {
    pub fn name(&self) -> &'static str {
        match self {
            Action::Call { name, .. } => name,
            Action::Settle(..) => "settle",
        }
    }
}

#[derive(Clone)]
pub struct Branch {
    pub world: World,
    /// By index.
    pub owners: Vec<Address>,
    /// From the blobs and the `Requested` events alone.
    pub rebuilt: State<RollupRules>,
    /// Every operation that a settled proof was of.
    history: Vec<Operation>,
    escaped: BTreeSet<u32>,
    refunded: BTreeSet<usize>,
    noticed_at: Option<u64>,
}

impl Branch {
    pub fn new() -> Self {
        let (world, (history, escaped, refunded, noticed_at)) = (World::new(), Default::default());
        Branch { rebuilt: world.state.clone(), world, owners: vec![TREASURER], history, escaped, refunded, noticed_at }
    }

    /// Whether the contract should be frozen.
    pub fn is_overdue(&self) -> bool {
        let oldest = self.world.requests.get(self.served().count());
        oldest.is_some_and(|request| self.world.chain.time > request.time + 7 * DAY)
    }

    /// Sends a transaction, and returns whether it succeeded.
    pub fn apply(&mut self, action: &Action) -> bool {
        match action {
            Action::Call { name, from, value, data } => {
                let Ok(done) = self.world.transact(*from, *value, data.clone(), Vec::new()) else { return false };
                self.note_call(name, *from, data, &done);
            }
            Action::Settle(told, batch) => {
                let (settlement, was_overdue) = (batch.settlement(&mut self.world, told), self.is_overdue());
                if self.world.submit(&settlement).is_err() {
                    return false;
                }
                assert!(!was_overdue, "promise: a freeze is final");
                self.note_settlement(told, batch);
            }
        }
        self.check_ether();
        true
    }

    fn note_call(&mut self, name: &str, from: Address, data: &[u8], done: &Done) {
        let now = self.world.chain.time;
        match name {
            "signUp" => self.owners.push(from),
            "escape" => _ = self.escaped.insert(escapeCall::abi_decode(data).unwrap().index),
            "refund" => _ = self.refunded.insert(refundCall::abi_decode(data).unwrap().number as usize),
            "allow" => _ = self.noticed_at.get_or_insert(now),
            "changeVerifier" => {
                assert!(self.noticed_at.is_some_and(|time| now >= time + 30 * DAY), "promise: an exit beats an upgrade")
            }
            _ => {}
        }
        let has_left = !self.escaped.is_empty() || !self.refunded.is_empty();
        assert!(!has_left || self.is_overdue(), "promise: escapes and refunds wait for the freeze");
        for request in done.logs.iter().filter_map(|log| Requested::decode_log(log).ok()) {
            let index = Operation::of_record(request.record).unwrap().from as usize;
            assert_eq!(self.owners.get(index), Some(&from), "promise: only the owner requests");
            let mut trial = self.world.clone();
            let batch = trial.waiting().and_then(|waiting| Batch::prove(&trial.state, &waiting));
            let batch = batch.filter(|batch| batch.end.tally().total <= TOTAL_MAX.into());
            assert!(batch.is_some_and(|batch| trial.settle(&batch).is_ok()), "promise: every request can be served");
        }
    }

    fn note_settlement(&mut self, told: &Published, batch: &Batch) {
        assert_eq!(batch.start.domain(), self.rebuilt.domain(), "promise: only signatures for this contract count");
        assert_eq!(batch.start.checkpoint(), self.rebuilt.checkpoint(), "promise: batches chain");
        self.history.extend(&batch.operations);
        self.world.state = batch.end.clone();

        let asked = |served: &Operation| {
            Operation { amount: if served.kind == Kind::Exit { 0 } else { served.amount }, ..*served }.record()
        };
        let queued = self.world.requests.iter().take(self.served().count()).map(|request| request.record);
        assert!(self.served().map(asked).eq(queued), "promise: requests are served in order");

        let waiting = &self.world.requests[self.rebuilt.tally().requests as usize..];
        let keys = waiting.iter().filter(|request| !request.key.is_zero()).map(|request| element(request.key));
        let applied = self.rebuilt.apply_records_with(&told.records, keys);
        let end = [self.world.view(rootCall {}), self.world.view(paymentsHashCall {})];
        let is_same = applied.is_ok() && self.rebuilt.checkpoint_words().map(U256::from_be_bytes) == end;
        assert!(is_same, "promise: the chain's data rebuild the state");
    }

    fn served(&self) -> impl Iterator<Item = &Operation> {
        self.history.iter().filter(|operation| !operation.kind.is_signed())
    }

    fn check_ether(&mut self) {
        // In gwei, by index. A payment may have gone to an index beyond the last.
        let last = self.history.iter().map(|operation| operation.to).fold(self.owners.len() as u32, u32::max);
        let mut held = Vec::from_iter((0..=last).map(|index| {
            let balance =
                if self.escaped.contains(&index) { 0 } else { self.world.state.funds(index).unwrap().balance };
            balance + self.world.owed(index)
        }));
        for (number, request) in self.world.requests.iter().enumerate().skip(self.served().count()) {
            let Operation { from, amount, .. } = Operation::of_record(request.record).unwrap();
            held[from as usize] += if self.refunded.contains(&number) { 0 } else { amount };
        }
        assert_eq!(
            self.world.ether(self.world.contract),
            wei(held.iter().sum()),
            "promise: ether = balances + queued + owed"
        );

        // What each user should have outside the contract, if its wealth has changed only by fees and by signed payments.
        let mut outside = BTreeMap::from(
            [TREASURER, ALICE, BOB, self.world.reverter, self.world.reenterer].map(|user| (user, i128::from(WALLET))),
        );
        let mut add = |index: u32, gwei: i128| {
            self.owners.get(index as usize).into_iter().for_each(|owner| *outside.get_mut(owner).unwrap() += gwei);
        };
        let sign_ups = (1..self.owners.len() as u32).map(|index| (index, 0, SIGN_UP_FEE));
        let fees = self.history.iter().map(|operation| (operation.from, 0, operation.fee_gwei()));
        let payments = self.history.iter().filter(|operation| operation.kind == Kind::Payment);
        for (from, to, gwei) in sign_ups.chain(fees).chain(payments.map(|paid| (paid.from, paid.to, paid.amount))) {
            add(from, -i128::from(gwei));
            add(to, gwei.into());
        }
        (0..).zip(held).for_each(|(index, gwei)| add(index, -i128::from(gwei)));
        for (user, gwei) in outside {
            let ether = self.world.ether(user) + self.world.ether(second_address(user));
            assert_eq!(ether, wei(gwei as u64), "promise: each user keeps their own");
        }
    }
}

/// Another address of a user's, which takes ether quietly.
pub fn second_address(user: Address) -> Address {
    user.create(7)
}
