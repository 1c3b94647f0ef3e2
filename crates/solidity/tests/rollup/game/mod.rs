//! A seeded game against the real contract: users, reorgs, and an operator who in two games of three also cheats.
//!
//! No player knows which transactions should revert. `branch.rs` checks the promises after each that does not. In the end
//! the operator vanishes, and everyone must get out.

mod branch;

use std::collections::BTreeMap;

use alloy_sol_types::SolCall;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use revm::primitives::{Address, U256};
use tutti_payments::{Kind, Operation, RollupRules, State};

use self::branch::{Action, Branch, second_address};
use crate::abi::*;
use crate::ideal::Batch;
use crate::world::*;

/// Long blocks, so that games reach freezes.
const BLOCK_SECONDS: u64 = DAY / 2;
const FINALITY_BLOCKS: usize = 3;
pub const SEEDS: u64 = 24;

/// `ROLLUP_SEEDS` plays more games.
#[test]
fn every_promise_holds_after_every_step() {
    let mut seen = BTreeMap::new();
    for seed in 0..std::env::var("ROLLUP_SEEDS").map_or(SEEDS, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        play(seed).into_iter().for_each(|what| *seen.entry(what).or_insert(0) += 1);
    }
    println!("{seen:?}");
    let transactions =
        ["signUp", "deposit", "requestExit", "claim", "escape", "refund", "allow", "changeVerifier", "settle"];
    for what in transactions.into_iter().chain(["reverted", "reorg", "three in flight", "frozen early", "unprovable"]) {
        assert!(seen.get(what).is_some_and(|&count| count >= 3), "the games hardly reach `{what}`: {seen:?}");
    }
}

/// Returns what happened. It panics with the name of a promise that is broken.
pub fn play(seed: u64) -> Vec<&'static str> {
    let now = Branch::new();
    let mut game = Game {
        rng: ChaCha8Rng::seed_from_u64(seed),
        is_honest: seed.is_multiple_of(3),
        unit: if seed % 4 == 3 { 1 << 51 } else { 10 },
        users: [ALICE, BOB, now.world.reverter, now.world.reenterer],
        blocks: vec![(now.clone(), Vec::new())],
        states: vec![now.world.state.clone()],
        now,
        pool: Vec::new(),
        proofs: Vec::new(),
        seen: Vec::new(),
    };
    let cheating = if game.is_honest { 0 } else { 4 };
    let weights: [(Move, u32); 7] = [
        (Game::use_the_contract, 6),
        (Game::sign, 3),
        (Game::next_block, 3),
        (Game::pack, 3),
        (Game::settle, game.rng.random_range(1..4)),
        (Game::cheat, cheating),
        (Game::reorg, 1),
    ];
    for _ in 0..game.rng.random_range(50..300) {
        weights.choose_weighted(&mut game.rng, |&(_, weight)| weight).unwrap().0(&mut game);
    }
    game.leave();
    game.seen
}

type Move = fn(&mut Game);

struct Game {
    rng: ChaCha8Rng,
    is_honest: bool,
    /// Deposits are multiples of so many gwei. With a large unit, they reach the cap.
    unit: u64,
    users: [Address; 4],
    now: Branch,
    /// The start and the transactions of each block after the last final one.
    blocks: Vec<(Branch, Vec<Action>)>,
    /// Signed operations, not all of them valid.
    pool: Vec<Operation>,
    /// The sequencer's batches, each from the end of the one before.
    proofs: Vec<Batch>,
    /// Those that a cheat can start from.
    states: Vec<State<RollupRules>>,
    seen: Vec<&'static str>,
}

impl Game {
    fn send(&mut self, action: Action) -> bool {
        let succeeded = self.now.apply(&action);
        self.seen.push(if succeeded { action.name() } else { "reverted" });
        if succeeded {
            self.blocks.last_mut().unwrap().1.push(action);
        }
        succeeded
    }

    fn call<C: SolCall>(&mut self, from: Address, value: U256, call: C) -> bool {
        let name = C::SIGNATURE.split('(').next().unwrap();
        self.send(Action::Call { name, from, value, data: call.abi_encode() })
    }

    fn next_block(&mut self) {
        // Three quiet spells outlast a notice.
        let is_quiet = self.now.world.waiting().is_some_and(|waiting| waiting.is_empty()) && self.rng.random_bool(0.5);
        self.now.world.chain.time += if is_quiet { 10 * DAY } else { BLOCK_SECONDS };
        self.blocks.push((self.now.clone(), Vec::new()));
        self.blocks.drain(..self.blocks.len().saturating_sub(FINALITY_BLOCKS + 1));
    }

    /// Replaces some blocks that are not final. Most of their transactions return, in any order.
    fn reorg(&mut self) {
        let undone = self.blocks.split_off(self.rng.random_range(0..self.blocks.len()));
        self.now = undone[0].0.clone();
        self.blocks.push((self.now.clone(), Vec::new()));
        (1..undone.len()).for_each(|_| self.next_block());
        let mut actions = Vec::from_iter(undone.into_iter().flat_map(|(_, actions)| actions));
        actions.retain(|_| self.rng.random_bool(0.7));
        actions.shuffle(&mut self.rng);
        actions.into_iter().for_each(|action| _ = self.send(action));
        self.seen.push("reorg");
    }

    fn any_user(&mut self) -> Address {
        *self.users.choose(&mut self.rng).unwrap()
    }

    /// An account, and somebody who is most often its owner.
    fn any_account(&mut self) -> (u32, Address) {
        let index = self.rng.random_range(0..self.now.owners.len());
        (index as u32, if self.rng.random_ratio(7, 8) { self.now.owners[index] } else { self.any_user() })
    }

    fn use_the_contract(&mut self) {
        let ((index, caller), newcomer) = (self.any_account(), self.any_user());
        let dust = U256::from(self.rng.random_ratio(1, 10));
        let (value, nothing) = (wei(self.unit * self.rng.random_range(0..90)) + dust, U256::ZERO);
        let verifier = self.now.world.reverter;
        match self.rng.random_range(0..11) {
            0 | 1 => {
                let odd_keys = [U256::ZERO, U256::from(2), order()];
                let key = odd_keys.get(self.rng.random_range(0..12)).copied().unwrap_or(number(key(newcomer)));
                self.call(newcomer, value, signUpCall { key })
            }
            2 | 3 => self.call(caller, value, depositCall { index }),
            4 => self.call(caller, nothing, requestExitCall { index }),
            5 => self.call(caller, nothing, claimCall { index, to: caller }),
            6 => self.call(caller, nothing, claimCall { index, to: second_address(caller) }),
            7 => self.escape(index),
            8 => {
                let number = self.rng.random_range(0..=self.now.world.requests.len() as u64);
                self.call(caller, nothing, refundCall { number })
            }
            9 => self.call(GOVERNOR, nothing, allowCall { verifier, isAllowed: true }),
            _ => self.call(OPERATOR, nothing, changeVerifierCall { verifier }),
        };
    }

    /// Now and then it asks for a gwei too much.
    fn escape(&mut self, index: u32) -> bool {
        let mut call = escape_of(&self.now.rebuilt, index);
        call.words += U256::from(self.rng.random_ratio(1, 4)) << (128 * (index % 2) + 32);
        self.call(STRANGER, U256::ZERO, call)
    }

    fn tip(&self) -> &State<RollupRules> {
        self.proofs.last().map_or(&self.states[0], |batch| &batch.end)
    }

    fn sign(&mut self) {
        let (from, signer) = self.any_account();
        let (funds, domain) = (self.tip().funds(from).unwrap(), self.tip().domain());
        // The receiver may have no owner yet.
        let receiver = self.rng.random_range(0..=self.now.owners.len() as u32);
        let (kind, to) = if self.rng.random_ratio(2, 3) { (Kind::Payment, receiver) } else { (Kind::Withdrawal, from) };
        let (amount, fee) = (self.rng.random_range(0..funds.balance + 3), self.rng.random_range(0..3));
        let draft = Operation { kind, from, to, amount, fee, nonce: funds.nonce, ..Operation::default() };
        self.pool.push(sign(signer, draft, domain + u128::from(self.rng.random_ratio(1, 8))));
    }

    /// The sequencer proves a batch on top of those in flight, with the requests that are final.
    fn pack(&mut self) {
        let (start, finalized) = (self.tip().clone(), &self.blocks[0].0.world);
        let numbers = (start.tally().requests as usize..finalized.requests.len()).take(4);
        let mut operations = Vec::from_iter(numbers.map(|number| finalized.serving(number).unwrap()));
        for &signed in self.pool.iter().rev().take(4) {
            operations.insert(self.rng.random_range(0..=operations.len()), signed);
        }
        let mut end = start.clone();
        operations.retain(|&operation| {
            let proven = Batch::prove(&end, &[operation]).map(|batch| end = batch.end).is_some();
            // A cheat may have built on a request that a reorg has undone.
            assert!(proven || operation.kind.is_signed() || !self.is_honest, "promise: every request can be served");
            proven
        });
        if !operations.is_empty() {
            self.proofs.push(Batch::prove(&start, &operations).unwrap());
        }
    }

    /// The settler sends the next few proofs. Only an operator that cheats ever has to rewind.
    fn settle(&mut self) {
        let settled = self.now.world.state.clone();
        let is_settled = |state: &State<RollupRules>| state.checkpoint() == settled.checkpoint();
        if is_settled(self.tip()) {
            return;
        }
        let next = self.proofs.iter().position(|batch| is_settled(&batch.start));
        let in_flight = next.map(|next| Vec::from_iter(self.proofs[next..].iter().take(4).cloned()));
        self.seen.extend(in_flight.iter().filter(|batches| batches.len() >= 3).map(|_| "three in flight"));
        let send = |batch: Batch| self.send(Action::Settle(batch.published(), batch.into()));
        if !in_flight.is_some_and(|batches| batches.into_iter().all(send)) && !self.now.is_overdue() {
            assert!(!self.is_honest, "promise: an honest batch settles");
            self.proofs = vec![Batch::prove(&self.now.world.state, &[]).unwrap()];
        }
    }

    /// The operator proves whatever the circuit lets it, and tells the contract whatever it likes.
    fn cheat(&mut self) {
        let ((index, _), thief) = (self.any_account(), self.any_user());
        let (rng, world) = (&mut self.rng, &self.now.world);
        let start = if rng.random_ratio(7, 8) { &world.state } else { self.states.choose(rng).unwrap() };
        let start = start.clone().with_domain(world.state.domain() + u128::from(rng.random_ratio(1, 6)));
        let first =
            (world.state.tally().requests as usize).saturating_add_signed(*[0, 0, 0, 1, -1].choose(rng).unwrap());
        let numbers = (first..world.requests.len()).take(rng.random_range(0..3));
        let mut operations = Vec::from_iter(numbers.filter_map(|number| world.serving(number)));
        if rng.random_ratio(1, 3) {
            operations.extend(self.pool[self.pool.len().saturating_sub(6)..].choose(rng));
        }
        let invented = Operation { from: index, to: index, amount: rng.random_range(1..9), ..Operation::default() };
        if rng.random_ratio(1, 6) {
            operations.push(Operation { kind: *Kind::ALL.choose(rng).unwrap(), key: key(thief), ..invented });
        }
        let place = rng.random_range(0..2 * operations.len().max(1));
        if let Some(operation) = operations.get_mut(place) {
            match rng.random_range(0..5) {
                0 => operation.amount ^= 1,
                1 => operation.to = index,
                2 => operation.from = index,
                _ => operation.key = key(thief),
            }
        }
        let Some(batch) = Batch::prove(&start, &operations) else { return self.seen.push("unprovable") };
        self.states.push(batch.end.clone());
        let mut told = batch.published();
        match rng.random_range(0..10) {
            0 => told.records.iter_mut().for_each(|record| *record ^= 1 << 24),
            1 => told.bridge.truncate(told.bridge.len().saturating_sub(2)),
            2 => told.bridge.extend([Operation { kind: Kind::Withdrawal, ..invented }.record(), 0].map(U256::from)),
            3 => told.fees += 1,
            _ => {}
        }
        self.send(Action::Settle(told, batch.into()));
    }

    /// The operator vanishes. One request is enough, and then everyone leaves with only what was published.
    fn leave(&mut self) {
        self.seen.extend(self.now.is_overdue().then_some("frozen early"));
        self.call(TREASURER, U256::ZERO, requestExitCall { index: 0 });
        (0..=7 * DAY / BLOCK_SECONDS).for_each(|_| self.next_block());
        for number in 0..self.now.world.requests.len() as u64 {
            self.call(STRANGER, U256::ZERO, refundCall { number });
        }
        let (owners, rebuilt) = (self.now.owners.clone(), self.now.rebuilt.clone());
        for (index, &owner) in (0..).zip(&owners) {
            self.escape(index);
            self.call(STRANGER, U256::ZERO, escape_of(&rebuilt, index));
            if !self.is_honest {
                self.cheat();
            }
            for to in [owner, second_address(owner)] {
                self.call(owner, U256::ZERO, claimCall { index, to });
            }
        }
        let owned: u128 = (0..owners.len() as u32).map(|index| u128::from(rebuilt.funds(index).unwrap().balance)).sum();
        let unowned = (rebuilt.tally().total - owned) as u64;
        assert_eq!(self.now.world.ether(self.now.world.contract), wei(unowned), "promise: everyone gets out");
    }
}
