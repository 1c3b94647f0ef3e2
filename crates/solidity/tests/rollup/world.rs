//! A chain with the contract on it, and the people who use it.

use std::cell::Cell;
use std::sync::LazyLock;

use alloy_sol_types::{SolCall, SolError, SolEvent, SolValue};
use ark_ff::PrimeField;
use revm::context::TxEnv;
use revm::primitives::hardfork::SpecId;
use revm::primitives::{Address, B256, Log, TxKind, U256};
use tutti_circuit::batch::{from_word, to_word};
use tutti_payments::parts::Fr;
use tutti_payments::parts::signature::{Secret, Signed, keys};
use tutti_payments::{Escape, Kind, Operation, RollupRules, State, WHOLE_BALANCE};

use crate::abi::*;
use crate::evm::{Chain, compile};
use crate::ideal::{Batch, Settlement};

pub const GOVERNOR: Address = Address::repeat_byte(0x60);
pub const OPERATOR: Address = Address::repeat_byte(0x61);
pub const TREASURER: Address = Address::repeat_byte(0x62);
pub const ALICE: Address = Address::repeat_byte(0xa1);
pub const BOB: Address = Address::repeat_byte(0xb0);
pub const STRANGER: Address = Address::repeat_byte(0x57);

pub const DAY: u64 = 86_400;
pub const SIGN_UP_FEE: u64 = 3;
/// What each of them starts with, in gwei.
pub const WALLET: u64 = 1 << 62;
/// Osaka's limit for a transaction.
const GAS_MAX: u64 = 1 << 24;

static ROLLUP: LazyLock<Vec<u8>> = LazyLock::new(|| compile(&tutti_solidity::rollup(), "Rollup"));
static HELPER: LazyLock<Vec<u8>> =
    LazyLock::new(|| compile(concat!(include_str!("../../Poseidon2.sol"), include_str!("Helper.sol")), "Helper"));

thread_local! {
    /// The code that this thread's worlds get in place of the real one, and the block number that wakes a mutant in it.
    pub static PLANTED: Cell<Option<(&'static [u8], u64)>> = const { Cell::new(None) };
}

/// A transaction that succeeded, or else what it reverted with.
pub type Sent = Result<Done, Vec<u8>>;

#[derive(Debug)]
pub struct Done {
    pub gas: u64,
    pub logs: Vec<Log>,
}

/// What a `Requested` event says, and when.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub record: u128,
    pub key: U256,
    pub time: u64,
}

/// A clone is a fork of the chain.
#[derive(Clone)]
pub struct World {
    pub chain: Chain,
    pub contract: Address,
    /// A user that takes no ether.
    pub reverter: Address,
    /// A user that calls again when it is paid.
    pub reenterer: Address,
    /// The state that the last batch of [`World::settle`] ended at.
    pub state: State<RollupRules>,
    pub requests: Vec<Request>,
}

impl World {
    /// With the ideal verifier.
    pub fn new() -> Self {
        Self::with_verifier(&HELPER)
    }

    pub fn with_verifier(verifier: &[u8]) -> Self {
        let mut chain = Chain::new(SpecId::OSAKA);
        (chain.sender, chain.time, chain.id) = (GOVERNOR, 1_800_000_000, 31_337);
        chain.block_number = PLANTED.get().map_or(0, |(_, number)| number);
        let [verifier, reverter, reenterer] = [verifier, &HELPER, &HELPER].map(|code| chain.deploy(code));
        chain.call(reenterer, &reenterCall {}).unwrap();
        for user in [OPERATOR, TREASURER, ALICE, BOB, STRANGER, reverter, reenterer] {
            chain.account(user).info.balance = wei(WALLET);
        }
        let contract = chain.deploy(&creation(verifier, OPERATOR, TREASURER));
        let mut world = World { chain, contract, reverter, reenterer, state: State::empty(0), requests: Vec::new() };
        world.state = State::empty(world.view(domainCall {}).to());
        world
    }

    /// Alice has account 1 and Bob account 2, with 1,000 gwei each. Requests 0 and 1 are served.
    pub fn with_two_users() -> Self {
        let mut world = World::new();
        for user in [ALICE, BOB] {
            world.sign_up(user, 1000).unwrap();
        }
        world.serve().unwrap();
        world
    }

    pub fn deploy_ideal_verifier(&mut self) -> Address {
        self.chain.deploy(&HELPER)
    }

    pub fn send(&mut self, from: Address, call: impl SolCall) -> Sent {
        self.pay(from, U256::ZERO, call)
    }

    pub fn pay(&mut self, from: Address, value: U256, call: impl SolCall) -> Sent {
        self.transact(from, value, call.abi_encode(), Vec::new())
    }

    pub fn transact(&mut self, from: Address, value: U256, data: Vec<u8>, blob_hashes: Vec<B256>) -> Sent {
        let (caller, to, value, data) = if [self.reverter, self.reenterer].contains(&from) {
            (STRANGER, from, U256::ZERO, actCall { target: self.contract, value, data: data.into() }.abi_encode())
        } else {
            (from, self.contract, value, data)
        };
        let mut transaction = TxEnv { caller, kind: TxKind::Call(to), value, data: data.into(), ..TxEnv::default() };
        transaction.gas_limit = GAS_MAX;
        if !blob_hashes.is_empty() {
            transaction = TxEnv { tx_type: 3, blob_hashes, max_fee_per_blob_gas: 1, ..transaction };
        }
        let result = self.chain.run(transaction);
        if !result.is_success() {
            return Err(result.into_output().unwrap_or_default().to_vec());
        }
        let done = Done { gas: result.tx_gas_used(), logs: result.into_logs() };
        for event in done.logs.iter().filter_map(|log| Requested::decode_log(log).ok()) {
            assert_eq!(event.number, self.requests.len() as u64);
            self.requests.push(Request { record: event.record, key: event.key, time: self.chain.time });
        }
        Ok(done)
    }

    pub fn view<C: SolCall>(&mut self, call: C) -> C::Return {
        C::abi_decode_returns(&self.chain.read(self.contract, &call.abi_encode())).unwrap()
    }

    pub fn owed(&mut self, index: u32) -> u64 {
        self.view(accountsCall { index }).owed
    }

    pub fn ether(&mut self, of: Address) -> U256 {
        self.chain.account(of).info.balance
    }

    /// With the user's own key, and with so much beyond the fee.
    pub fn sign_up(&mut self, user: Address, gwei: u64) -> Sent {
        self.pay(user, wei(gwei + SIGN_UP_FEE), signUpCall { key: number(key(user)) })
    }

    pub fn deposit(&mut self, user: Address, index: u32, gwei: u64) -> Sent {
        self.pay(user, wei(gwei), depositCall { index })
    }

    /// The operation that serves a request, unless its key is no element of the field.
    pub fn serving(&self, number: usize) -> Option<Operation> {
        let Request { record, key, .. } = self.requests[number];
        let operation = Operation::of_record(record)?;
        let amount = if operation.kind == Kind::Exit { WHOLE_BALANCE } else { operation.amount };
        Some(Operation { amount, nonce: number as u32, key: from_word(&key.to_be_bytes())?, ..operation })
    }

    pub fn waiting(&mut self) -> Option<Vec<Operation>> {
        (self.view(headCall {}) as usize..self.requests.len()).map(|number| self.serving(number)).collect()
    }

    /// Settles a batch of all the requests that wait.
    pub fn serve(&mut self) -> Sent {
        let waiting = self.waiting().unwrap();
        self.settle_operations(&waiting)
    }

    pub fn settle_operations(&mut self, operations: &[Operation]) -> Sent {
        self.settle(&Batch::prove(&self.state, operations).expect("the batch is valid"))
    }

    /// As an honest operator does.
    pub fn settle(&mut self, batch: &Batch) -> Sent {
        let settlement = batch.settlement(self, &batch.published());
        self.submit(&settlement).inspect(|_| self.state = batch.end.clone())
    }

    pub fn submit(&mut self, settlement: &Settlement) -> Sent {
        self.submit_as(OPERATOR, settlement)
    }

    pub fn submit_as(&mut self, from: Address, Settlement { call, blob_hashes }: &Settlement) -> Sent {
        self.transact(from, U256::ZERO, call.abi_encode(), blob_hashes.clone())
    }

    /// The treasury asks to exit, and nobody serves that.
    pub fn freeze(&mut self) {
        self.send(TREASURER, requestExitCall { index: 0 }).unwrap();
        self.chain.time += 7 * DAY + 1;
    }

    /// Signs with the user's key, for the sender's next nonce.
    pub fn signed(&self, user: Address, kind: Kind, [from, to]: [u32; 2], amount: u64, fee: u32) -> Operation {
        let nonce = self.state.funds(from).unwrap().nonce;
        sign(user, Operation { kind, from, to, amount, fee, nonce, ..Operation::default() }, self.state.domain())
    }

    /// Sets a word of the contract's storage, to reach a state that would take too many transactions.
    pub fn overwrite(&mut self, slot: u64, change: impl FnOnce(U256) -> U256) {
        let word = self.chain.account(self.contract).storage.entry(U256::from(slot)).or_default();
        *word = change(*word);
    }
}

/// The code that deploys a rollup.
pub fn creation(verifier: Address, operator: Address, treasurer: Address) -> Vec<u8> {
    let code = PLANTED.get().map_or_else(|| &ROLLUP[..], |(code, _)| code);
    [code, &(verifier, operator, treasurer, SIGN_UP_FEE).abi_encode()].concat()
}

pub fn escape_of(state: &State<RollupRules>, index: u32) -> escapeCall {
    escape_call(index, state.escape(index).unwrap())
}

pub fn escape_call(index: u32, Escape { keys_hash, words, path, .. }: Escape) -> escapeCall {
    let [keys_hash, words] = [keys_hash, words].map(U256::from_be_bytes);
    escapeCall {
        index,
        keysHash: keys_hash,
        words,
        path: std::array::from_fn(|level| U256::from_be_bytes(path[level])),
    }
}

pub fn secret(user: Address) -> Secret {
    Secret::from_be_bytes_mod_order(user.as_slice())
}

pub fn key(user: Address) -> Fr {
    keys(&[secret(user)])[0]
}

pub fn sign(user: Address, draft: Operation, domain: u128) -> Operation {
    Operation { signature: Signed::new(secret(user), draft.message(domain)).signature, ..draft }
}

pub fn wei(gwei: u64) -> U256 {
    U256::from(gwei) * U256::from(1_000_000_000)
}

pub fn number(element: Fr) -> U256 {
    U256::from_be_bytes(to_word(element))
}

pub fn element(number: U256) -> Fr {
    Fr::from_be_bytes_mod_order(&number.to_be_bytes::<32>())
}

/// `r`.
pub fn order() -> U256 {
    U256::from_limbs(Fr::MODULUS.0)
}

#[track_caller]
pub fn reverts<E: SolError>(sent: Sent, error: E) {
    assert_eq!(sent.err().map(hex::encode), Some(hex::encode(error.abi_encode())), "expected {}", E::SIGNATURE);
}

#[track_caller]
pub fn emits<E: SolEvent>(sent: Sent, event: E) {
    assert!(sent.unwrap().logs.iter().any(|log| log.data == event.encode_log_data()), "expected {}", E::SIGNATURE);
}
