//! What each function costs, as a whole transaction at Osaka's prices, and a settlement at Glamsterdam's too.
//! `--nocapture` prints the figures.

use revm::context::TxEnv;
use revm::primitives::hardfork::SpecId;
use revm::primitives::{TxKind, U256};
use tutti_payments::{BLOBS_MAX, BRIDGE_RECORDS_MAX, Kind, Operation, RECORDS_PER_BLOB};

use crate::abi::*;
use crate::ideal::Batch;
use crate::world::*;

#[path = "../../../../settler/src/gas.rs"]
mod settlers;

/// What a real verifier adds, with its proof's calldata.
pub const VERIFIER_MAX: u64 = 600_000;
/// What a sign-up or a deposit may add with Osaka's prices, and so may a withdrawal or an exit.
const PAIR_MAX: u64 = 10_000;

#[track_caller]
pub fn record(what: &str, gas: u64, gas_max: u64) {
    println!("{gas:>9}  {what}");
    assert!(gas <= gas_max, "{what} takes {gas} gas");
}

#[test]
fn each_function_stays_within_its_gas() {
    let mut world = World::with_two_users();
    let data = creation(ALICE, OPERATOR, TREASURER).into();
    let deployed = world.chain.run(TxEnv { kind: TxKind::Create, data, gas_limit: 5_000_000, ..TxEnv::default() });
    record("deployment", deployed.tx_gas_used(), 3_000_000);
    let sent = |what, sent: Sent, gas_max| record(what, sent.unwrap().gas, gas_max);
    sent("signUp", world.sign_up(STRANGER, 1000), 120_000);
    sent("deposit", world.deposit(ALICE, 1, 1000), 70_000);
    sent("requestExit", world.send(ALICE, requestExitCall { index: 1 }), 70_000);
    world.serve().unwrap();
    sent("claim", world.send(ALICE, claimCall { index: 1, to: ALICE }), 40_000);
    sent(
        "settle, with one payment",
        world.settle_operations(&[world.signed(BOB, Kind::Payment, [2, 1], 1, 1)]),
        130_000,
    );
    sent("allow", world.send(GOVERNOR, allowCall { verifier: ALICE, isAllowed: true }), 50_000);
    world.chain.time += 30 * DAY;
    sent("changeVerifier", world.send(OPERATOR, changeVerifierCall { verifier: ALICE }), 40_000);
    sent("setOperator", world.send(GOVERNOR, setOperatorCall { operator: BOB, lastBatchId: 9 }), 40_000);
    world.deposit(BOB, 2, 1000).unwrap();
    world.freeze();
    sent("escape", world.send(BOB, escape_of(&world.state, 2)), 350_000);
    sent("refund", world.send(BOB, refundCall { number: 5 }), 45_000);
}

#[test]
fn the_worst_settlement_fits_in_half_a_transaction() {
    let (base, lists) = worst_settlements(SpecId::OSAKA);
    record("settle, with six blobs", base, 500_000);
    for (kind, gas) in lists {
        record(&format!("each {kind:?} in a settlement"), (gas - base) / u64::from(BRIDGE_RECORDS_MAX), PAIR_MAX);
        record(&format!("a full list of {kind:?}, with the ideal verifier"), gas, (1 << 23) - VERIFIER_MAX);
    }
}

/// A call can pass on only 63 parts in 64 of its gas.
#[test]
fn the_settlers_gas_limit_covers_the_worst_settlements_before_and_after_glamsterdam() {
    for fork in [SpecId::OSAKA, SpecId::AMSTERDAM] {
        let ((base, lists), pairs) = (worst_settlements(fork), BRIDGE_RECORDS_MAX as usize);
        record(&format!("{fork:?}: six blobs"), base, settlers::BASE_DEFAULT * 63 / 64 - VERIFIER_MAX);
        for (kind, gas) in lists {
            let payouts = if matches!(kind, Kind::Withdrawal | Kind::Exit) { pairs } else { 0 };
            record(&format!("{fork:?}: a full list of {kind:?}"), gas - base, settlers::limit(0, pairs, payouts));
            assert!(settlers::limit(settlers::BASE_DEFAULT, pairs, payouts) < settlers::LIMIT_MAX);
        }
    }
    assert_eq!(settlers::limit(u64::MAX, 1, 1), 1 << 24);
}

/// The gas for six full blobs, and for those with as many pairs of each kind as the packer allows, each for another account.
fn worst_settlements(fork: SpecId) -> (u64, [(Kind, u64); 4]) {
    let (mut world, amount) = (World::with_two_users(), 0x0101_0101_0101);
    world.chain.fork = fork;
    let accounts = 3..3 + BRIDGE_RECORDS_MAX;
    let settle = |world: &mut World, mut operations: Vec<Operation>| {
        operations.iter_mut().for_each(|operation| operation.amount = amount);
        let payment = Operation { from: 1, to: 2, fee: 1, ..Operation::default() };
        operations.resize((BLOBS_MAX * RECORDS_PER_BLOB) as usize, payment);
        // The root and the payments hash must change, as a real batch's do.
        let mut batch = Batch::forge(&world.state, &operations);
        batch.end = Batch::prove(
            &world.state,
            &[world.serving(0).map(|first| Operation { kind: Kind::Deposit, ..first }).unwrap()],
        )
        .unwrap()
        .end;
        world.settle(&batch).unwrap().gas
    };
    let base = settle(&mut world, Vec::new());
    let lists = [Kind::SignUp, Kind::Deposit, Kind::Withdrawal, Kind::Exit].map(|kind| {
        let mut operations = Vec::new();
        for index in accounts.clone() {
            match kind {
                Kind::SignUp => {
                    _ = world
                        .pay(ALICE, wei(amount + SIGN_UP_FEE), signUpCall { key: order() - U256::from(index) })
                        .unwrap()
                }
                Kind::Deposit => _ = world.deposit(ALICE, index, amount).unwrap(),
                Kind::Exit => _ = world.send(ALICE, requestExitCall { index }).unwrap(),
                _ => operations.push(Operation { kind, from: index, to: index, fee: 0x101, ..Operation::default() }),
            }
        }
        operations.extend(world.waiting().unwrap());
        (kind, settle(&mut world, operations))
    });
    (base, lists)
}
