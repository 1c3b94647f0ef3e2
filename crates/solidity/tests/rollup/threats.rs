//! Negative tests, with the ideal verifier. `main.rs` says which is for which threat.

use alloy_sol_types::SolCall;
use ark_ff::{AdditiveGroup, Field};
use revm::context::TxEnv;
use revm::primitives::{Address, TxKind, U256};
use tutti_payments::Kind::{Deposit, Exit, Payment, SignUp, Withdrawal};
use tutti_payments::parts::Fr;
use tutti_payments::{BRIDGE_RECORDS_MAX, Operation, TOTAL_MAX};

use crate::abi::*;
use crate::evm::InvalidProof;
use crate::ideal::{Batch, Published, horner};
use crate::world::*;

const LAST_INDEX: u32 = (1 << 24) - 1;

#[test]
pub fn a_request_that_could_not_be_proven_is_refused() {
    let mut world = World::new();
    for key in [U256::ZERO, order(), U256::MAX] {
        reverts(world.pay(ALICE, wei(SIGN_UP_FEE), signUpCall { key }), InvalidKey {});
    }
    let sign_up = signUpCall { key: order() - U256::ONE };
    reverts(world.pay(ALICE, wei(SIGN_UP_FEE - 1), sign_up.clone()), BelowSignUpFee { fee: SIGN_UP_FEE });
    reverts(world.pay(ALICE, wei(SIGN_UP_FEE) + U256::ONE, sign_up.clone()), NotWholeGwei {});
    reverts(world.pay(ALICE, wei(TOTAL_MAX + 1), sign_up.clone()), TooMuchEther {});
    world.pay(ALICE, wei(SIGN_UP_FEE), sign_up).unwrap();
    reverts(world.pay(ALICE, wei(1) - U256::ONE, depositCall { index: 1 }), NotWholeGwei {});
    reverts(world.deposit(ALICE, 1, TOTAL_MAX + 1 - SIGN_UP_FEE), TooMuchEther {});
    world.deposit(ALICE, 1, TOTAL_MAX - SIGN_UP_FEE).unwrap();
    reverts(world.deposit(ALICE, 1, 1), TooMuchEther {});

    // Ether that is forced on the contract stops no exit.
    world.chain.account(world.contract).info.balance += wei(1 << 60);
    world.send(ALICE, requestExitCall { index: 1 }).unwrap();
    world.serve().unwrap();
    world.send(ALICE, claimCall { index: 1, to: ALICE }).unwrap();
    assert_eq!((world.ether(ALICE), world.owed(0)), (wei(WALLET - SIGN_UP_FEE), SIGN_UP_FEE));
}

#[test]
fn a_flood_of_requests_is_drained_for_less_gas_than_it_took() {
    let mut world = World::with_two_users();
    let asking: u64 = (0..10_000).map(|_| world.deposit(ALICE, 1, 1).unwrap().gas).sum();
    world.send(BOB, requestExitCall { index: 2 }).unwrap();
    let waiting = world.waiting().unwrap();
    let batches = waiting.chunks(BRIDGE_RECORDS_MAX as usize);
    let serving: u64 = batches.map(|batch| world.settle_operations(batch).unwrap().gas).sum();
    assert!(10 * serving < asking, "{serving} gas against {asking}");
    assert_eq!((world.view(headCall {}), world.owed(2)), (10_003, 1000));
}

#[test]
pub fn after_the_last_index_only_sign_ups_revert() {
    let mut world = World::with_two_users();
    // `accountCount` follows the operator's address in its word.
    world.overwrite(3, |word| word | U256::from(LAST_INDEX) << 160);
    assert_eq!(world.view(accountCountCall {}), LAST_INDEX);
    world.sign_up(STRANGER, 5).unwrap();
    reverts(world.sign_up(ALICE, 5), NoIndexLeft {});
    world.send(STRANGER, requestExitCall { index: LAST_INDEX }).unwrap();
    world.deposit(STRANGER, LAST_INDEX, 7).unwrap();
    world.serve().unwrap();
    world.freeze();
    world.send(ALICE, escape_of(&world.state, LAST_INDEX)).unwrap();
    emits(
        world.send(STRANGER, claimCall { index: LAST_INDEX, to: BOB }),
        Claimed { index: LAST_INDEX, to: BOB, amount: 12 },
    );
}

#[test]
pub fn no_request_can_be_altered_swapped_repeated_dropped_or_invented() {
    let mut world = World::with_two_users();
    world.sign_up(STRANGER, 5).unwrap();
    world.deposit(ALICE, 1, 7).unwrap();
    world.send(BOB, requestExitCall { index: 2 }).unwrap();
    world.deposit(BOB, 2, 9).unwrap();
    let honest = Batch::prove(&world.state.clone(), &world.waiting().unwrap()).unwrap();
    let mut refused_at = |pair: usize, edit: &dyn Fn(&mut Vec<Operation>)| {
        let mut operations = honest.operations.clone();
        edit(&mut operations);
        let error = NotTheNextRequest { pair: U256::from(pair), number: 2 + pair as u64 };
        reverts(world.settle(&Batch::forge(&honest.start, &operations)), error);
    };
    for (k, kind) in [SignUp, Deposit, Exit].into_iter().enumerate() {
        refused_at(k, &|all| all[k].to ^= 1);
        refused_at(k, &|all| all[k].fee = 1);
        refused_at(k, &|all| all[k].kind = if kind == Deposit { Exit } else { Deposit });
        refused_at(k, &|all| (all[k].from, all[k].key) = (0, Fr::ZERO));
        if kind != Exit {
            refused_at(k, &|all| all[k].amount += 1);
        }
        refused_at(k, &|all| all.swap(k, k + 1));
        refused_at(k + 1, &|all| all.insert(k, all[k]));
        refused_at(k, &|all| _ = all.remove(k));
        refused_at(4, &|all| all.push(all[k]));
    }
    let mut another_key = honest.operations.clone();
    another_key[0].key = key(OPERATOR);
    reverts(world.settle(&Batch::prove(&honest.start, &another_key).unwrap()), InvalidPair { pair: U256::ZERO });

    world.settle(&honest).unwrap();
    reverts(world.settle_operations(&honest.operations[1..2]), NotTheNextRequest { pair: U256::ZERO, number: 6 });
}

/// A payment, a withdrawal, an exit and a sign-up, in a batch that is not settled yet.
fn mixed_batch() -> (World, Batch) {
    let mut world = World::with_two_users();
    world.send(BOB, requestExitCall { index: 2 }).unwrap();
    world.sign_up(STRANGER, 5).unwrap();
    let signed = [world.signed(ALICE, Payment, [1, 2], 100, 2), world.signed(BOB, Withdrawal, [2, 2], 50, 1)];
    let batch = Batch::prove(&world.state.clone(), &[&signed[..], &world.waiting().unwrap()].concat()).unwrap();
    (world, batch)
}

/// Each lie has true openings, and a proof at the point that the lie gives.
#[test]
pub fn the_blobs_the_list_and_the_fees_must_be_those_that_were_proven() {
    let (mut world, batch) = mixed_batch();
    let mut tell = |lie: &dyn Fn(&mut Published)| {
        let mut told = batch.published();
        lie(&mut told);
        let settlement = batch.settlement(&mut world, &told);
        world.submit(&settlement)
    };
    let one_gwei = U256::ONE << 48;
    reverts(tell(&|told| told.records[0] += 1 << 48), InvalidProof {});
    reverts(tell(&|told| told.records.swap(0, 1)), InvalidProof {});
    reverts(tell(&|told| told.records.truncate(3)), InvalidProof {});
    reverts(tell(&|told| told.records.clear()), WrongBlobCount { needed: U256::ONE });
    reverts(tell(&|told| told.fees += 1), InvalidProof {});
    reverts(tell(&|told| told.fees = 0), InvalidProof {});
    for record in [0, 2] {
        reverts(tell(&|told| told.bridge[record] += one_gwei), InvalidProof {});
    }
    reverts(tell(&|told| told.bridge[0] ^= U256::from(3)), InvalidProof {});
    reverts(tell(&|told| _ = told.bridge.drain(..2)), InvalidProof {});
    reverts(tell(&|told| told.bridge.truncate(4)), InvalidProof {});
    reverts(tell(&|told| told.bridge.extend_from_within(..2)), InvalidProof {});

    // These lists have the true one's value at every point.
    for word in 0..6 {
        reverts(tell(&|told| told.bridge[word] += order()), InvalidPair { pair: U256::from(word / 2) });
    }
    reverts(tell(&|told| _ = told.bridge.splice(..0, [U256::ZERO; 2])), InvalidPair { pair: U256::ZERO });
    reverts(tell(&|told| told.bridge.push(U256::ZERO)), InvalidPair { pair: U256::from(3) });

    reverts(tell(&|told| told.bridge[1] = U256::ONE), InvalidPair { pair: U256::ZERO });
    reverts(tell(&|told| told.bridge[0] = U256::from(told.records[0])), InvalidPair { pair: U256::ZERO });
    let mut settlement = batch.settlement(&mut world, &batch.published());
    settlement.call.bridge[0] += one_gwei;
    reverts(world.submit(&settlement), InvalidOpening { blob: U256::ZERO });

    world.settle(&batch).unwrap();
    assert_eq!([0, 1, 2].map(|index| world.owed(index)), [3 * SIGN_UP_FEE + 30, 0, 1090]);
}

#[test]
fn keys_cannot_be_chosen_once_the_point_is_known() {
    let mut world = World::new();
    for user in [ALICE, BOB] {
        world.sign_up(user, 1000).unwrap();
    }
    let honest = Batch::prove(&world.state.clone(), &world.waiting().unwrap()).unwrap();
    let (told, mut operations) = (honest.published(), honest.operations.clone());
    let point = honest.point(&mut world, &told);

    // The operator takes Alice's account, and Bob's key makes up the difference.
    operations[0].key = key(OPERATOR);
    operations[1].key -= (key(OPERATOR) - key(ALICE)) * point.square();
    let theft = Batch::prove(&world.state, &operations).unwrap();
    let value = |list: &Published| horner(list.bridge.iter().copied().map(element), point);
    assert_eq!(value(&theft.published()), value(&told));
    assert_eq!(theft.end.checkpoint().payments_hash, honest.end.checkpoint().payments_hash);

    let settlement = theft.settlement(&mut world, &told);
    reverts(world.submit(&settlement), InvalidProof {});
    world.settle(&honest).unwrap();
}

#[test]
pub fn a_batch_counts_once_and_only_for_this_contract_on_this_chain() {
    let mut world = World::with_two_users();
    let withdrawal = world.signed(ALICE, Withdrawal, [1, 1], 100, 0);
    for (id, contract) in [(1, world.contract), (world.chain.id, STRANGER)] {
        let elsewhere = tutti_payments::domain_of(id, contract.into());
        let batch = Batch::prove(&world.state.clone().with_domain(elsewhere), &[sign(ALICE, withdrawal, elsewhere)]);
        reverts(world.settle(&batch.unwrap()), InvalidProof {});
    }
    let batch = Batch::prove(&world.state, &[withdrawal]).unwrap();
    let mut fork = world.clone();
    fork.chain.id += 1;
    reverts(fork.settle(&batch), InvalidProof {});

    let settlement = batch.settlement(&mut world, &batch.published());
    world.submit(&settlement).unwrap();
    reverts(world.submit(&settlement), AlreadySettled { lastBatchId: 2 });
    reverts(world.settle(&batch), InvalidProof {});
    assert_eq!(world.owed(1), 100);
}

#[test]
pub fn a_recipient_that_reverts_or_reenters_harms_nobody() {
    let mut world = World::with_two_users();
    let (reverter, reenterer) = (world.reverter, world.reenterer);
    for (user, index) in [(reverter, 3), (reenterer, 4)] {
        world.sign_up(user, 100).unwrap();
        world.send(user, requestExitCall { index }).unwrap();
    }
    world.serve().unwrap();
    reverts(world.send(reverter, claimCall { index: 3, to: reverter }), PaymentFailed {});
    reverts(world.send(reverter, claimCall { index: 3, to: world.contract }), PaymentFailed {});
    reverts(world.send(reverter, claimCall { index: 3, to: Address::ZERO }), ZeroAddress {});
    let logs = world.send(reenterer, claimCall { index: 4, to: reenterer }).unwrap().logs;
    assert_eq!((logs.len(), world.ether(reenterer)), (2, wei(WALLET - SIGN_UP_FEE)), "the second claim gets nothing");

    world.settle_operations(&[world.signed(ALICE, Payment, [1, 3], 1, 0)]).unwrap();
    world.send(reverter, claimCall { index: 3, to: STRANGER }).unwrap();
    assert_eq!(world.ether(STRANGER), wei(WALLET + 100));
    assert_eq!(world.ether(world.contract), wei(2000 + 4 * SIGN_UP_FEE));
}

#[test]
fn proofs_in_flight_outlive_a_reorg_unless_it_changes_their_requests() {
    let mut before_finality = World::with_two_users();
    let mut world = before_finality.clone();
    let mut in_flight: Vec<Batch> = Vec::new();
    for gwei in [1, 2, 3] {
        world.deposit(ALICE, 1, gwei).unwrap();
        let (start, request) = (in_flight.last().map_or(&world.state, |batch| &batch.end), world.requests.len() - 1);
        in_flight.push(Batch::prove(start, &[world.serving(request).unwrap()]).unwrap());
    }
    // The first reorg undoes a later request and a settlement.
    let mut undone = world.clone();
    undone.deposit(BOB, 2, 4).unwrap();
    undone.settle(&in_flight[0]).unwrap();
    world.deposit(ALICE, 1, 5).unwrap();
    in_flight.iter().for_each(|batch| _ = world.settle(batch).unwrap());

    // The second one replaces the second deposit, so the operator must rewind.
    for gwei in [1, 9, 3] {
        before_finality.deposit(ALICE, 1, gwei).unwrap();
    }
    let mut world = before_finality;
    world.settle(&in_flight[0]).unwrap();
    reverts(world.settle(&in_flight[1]), NotTheNextRequest { pair: U256::ZERO, number: 3 });
    let skipping = in_flight[2].settlement(&mut world, &in_flight[2].published());
    let [start, now] =
        [&in_flight[2].start, &world.state].map(|state| state.checkpoint_words().map(U256::from_be_bytes));
    let error = NotTheNextState { lastBatchId: 2, root: now[0], paymentsHash: now[1] };
    reverts(
        world.transact(OPERATOR, U256::ZERO, skipping.starting_at(start).abi_encode(), skipping.blob_hashes),
        error,
    );
    world.serve().unwrap();
    assert_eq!(world.state.funds(1).unwrap().balance, 1013);
}

#[test]
pub fn only_the_owner_uses_an_index_so_a_reorg_that_swaps_sign_ups_loses_nothing() {
    for (first, second) in [(ALICE, BOB), (BOB, ALICE)] {
        let mut world = World::new();
        for user in [first, second] {
            world.sign_up(user, 10).unwrap();
        }
        world.deposit(first, 1, 5).unwrap();
        for index in [0, 1, 3, (1 << 24) + 2] {
            reverts(world.deposit(second, index, 5), NotOwner {});
            reverts(world.send(second, requestExitCall { index }), NotOwner {});
            reverts(world.send(second, claimCall { index, to: second }), NotOwner {});
        }
    }
}

#[test]
pub fn a_request_that_waits_over_seven_days_freezes_the_contract_for_good() {
    let mut world = World::with_two_users();
    world.chain.time += 365 * DAY;
    assert!(!world.view(frozenCall {}), "no request waits");
    world.send(ALICE, requestExitCall { index: 1 }).unwrap();
    let exit = world.waiting().unwrap();

    // Neither other batches nor later requests put the deadline off.
    world.chain.time += 7 * DAY;
    world.settle_operations(&[world.signed(BOB, Payment, [2, 1], 1, 0)]).unwrap();
    world.deposit(BOB, 2, 5).unwrap();
    let mut in_time = world.clone();
    in_time.settle_operations(&exit).unwrap();
    in_time.chain.time += 7 * DAY;
    assert!(!in_time.view(frozenCall {}), "the deposit has seven days of its own");

    world.chain.time += 1;
    world.send(GOVERNOR, setOperatorCall { operator: OPERATOR, lastBatchId: 0 }).unwrap();
    reverts(world.serve(), Frozen {});
    reverts(world.settle_operations(&[]), Frozen {});
    reverts(world.sign_up(STRANGER, 1), Frozen {});
    reverts(world.deposit(BOB, 2, 1), Frozen {});
    reverts(world.send(BOB, requestExitCall { index: 2 }), Frozen {});
    world.send(ALICE, escape_of(&world.state, 1)).unwrap();
    world.send(ALICE, claimCall { index: 1, to: ALICE }).unwrap();
    assert_eq!(world.ether(ALICE), wei(WALLET - SIGN_UP_FEE + 1));
}

#[test]
pub fn an_escape_counts_once_and_only_for_the_last_root() {
    let mut world = World::with_two_users();
    let stale = escape_of(&world.state, 2);
    world
        .settle_operations(&[world.signed(BOB, Payment, [2, 1], 300, 0), world.signed(ALICE, Payment, [1, 3], 1, 0)])
        .unwrap();
    let [alice, bob] = [1, 2].map(|index| escape_of(&world.state, index));
    reverts(world.send(ALICE, alice.clone()), NotFrozen {});
    world.freeze();

    reverts(world.send(BOB, stale), InvalidPath {});
    reverts(world.send(BOB, escapeCall { index: 2, ..alice.clone() }), InvalidPath {});
    reverts(world.send(BOB, escapeCall { words: bob.words + (U256::ONE << 32), ..bob.clone() }), InvalidPath {});
    reverts(world.send(BOB, escapeCall { words: bob.words + order(), ..bob.clone() }), InvalidPath {});
    for level in 0..23 {
        let mut call = bob.clone();
        call.path[level] += U256::ONE;
        reverts(world.send(BOB, call), InvalidPath {});
    }
    reverts(world.send(BOB, escape_of(&world.state, 3)), NoSuchAccount {});
    for (call, amount) in [(alice, 1299), (bob, 700)] {
        emits(world.send(STRANGER, call.clone()), Escaped { index: call.index, amount });
        reverts(world.send(STRANGER, call.clone()), AlreadyEscaped {});
        reverts(world.send(STRANGER, escapeCall { index: call.index + (1 << 24), ..call.clone() }), NoSuchAccount {});
        assert_eq!(world.owed(call.index), amount);
    }
}

#[test]
pub fn a_freeze_refunds_each_unserved_request_once() {
    let mut world = World::with_two_users();
    world.deposit(ALICE, 1, 7).unwrap();
    world.sign_up(STRANGER, 9).unwrap();
    reverts(world.send(ALICE, refundCall { number: 2 }), NotFrozen {});
    world.freeze();
    for number in [0, 1, 5, u64::MAX] {
        reverts(world.send(ALICE, refundCall { number }), NotWaiting {});
    }
    for number in [4, 2, 3] {
        emits(world.send(BOB, refundCall { number }), Refunded { number });
        reverts(world.send(BOB, refundCall { number }), AlreadyRefunded {});
    }
    assert!(world.view(frozenCall {}));
    assert_eq!([0, 1, 2, 3].map(|index| world.owed(index)), [3 * SIGN_UP_FEE, 7, 0, 9]);
}

#[test]
pub fn an_exit_on_day_22_of_a_notice_beats_the_new_verifier() {
    let mut world = World::with_two_users();
    let (verifier, start) = (world.deploy_ideal_verifier(), world.chain.time);
    let (allow, change) = (allowCall { verifier, isAllowed: true }, changeVerifierCall { verifier });
    reverts(world.send(OPERATOR, allow.clone()), NotGovernor {});
    reverts(world.send(OPERATOR, change.clone()), NotAllowed {});
    world.send(GOVERNOR, allow.clone()).unwrap();
    world.chain.time = start + 22 * DAY;
    world.send(ALICE, requestExitCall { index: 1 }).unwrap();
    world.send(GOVERNOR, allow.clone()).unwrap();

    for is_served in [true, false] {
        let mut world = world.clone();
        world.chain.time = start + 29 * DAY;
        if is_served {
            world.serve().unwrap();
        }
        world.chain.time = start + 30 * DAY - 1;
        reverts(world.send(OPERATOR, change.clone()), NotAllowed {});
        if !is_served {
            world.send(ALICE, escape_of(&world.state, 1)).unwrap();
        }
        emits(world.send(ALICE, claimCall { index: 1, to: ALICE }), Claimed { index: 1, to: ALICE, amount: 1000 });
        assert!(!world.view(isAllowedCall { verifier }));
        world.chain.time += 1;
        assert!(world.view(isAllowedCall { verifier }));
        reverts(world.send(GOVERNOR, change.clone()), NotOperator {});
        world.send(OPERATOR, change.clone()).unwrap();
        assert_eq!(world.settle_operations(&[]).is_ok(), is_served, "no verifier ends a freeze");
    }
}

#[test]
pub fn a_bar_counts_at_once_and_restarts_the_notice() {
    let mut world = World::with_two_users();
    let verifier = GOVERNOR.create(0);
    world.send(OPERATOR, changeVerifierCall { verifier }).unwrap();
    for is_allowed in [false, true] {
        world.send(GOVERNOR, allowCall { verifier, isAllowed: is_allowed }).unwrap();
        reverts(world.settle_operations(&[]), NotAllowed {});
        reverts(world.send(OPERATOR, changeVerifierCall { verifier }), NotAllowed {});
    }
    world.chain.time += 30 * DAY;
    world.send(OPERATOR, changeVerifierCall { verifier }).unwrap();
    world.settle_operations(&[]).unwrap();
}

#[test]
pub fn the_governor_replaces_a_stolen_key_that_settled_the_highest_id() {
    let mut world = World::with_two_users();
    world.send(ALICE, requestExitCall { index: 1 }).unwrap();
    let empty = Batch::prove(&world.state, &[]).unwrap();
    let highest = empty.settlement_as(u64::MAX, &mut world, &empty.published());
    reverts(world.submit_as(STRANGER, &highest), NotOperator {});
    world.submit(&highest).unwrap();
    let batch = Batch::prove(&world.state.clone(), &world.waiting().unwrap()).unwrap();
    let next = batch.settlement_as(2, &mut world, &batch.published());
    reverts(world.submit(&next), AlreadySettled { lastBatchId: u64::MAX });

    let replace = setOperatorCall { operator: STRANGER, lastBatchId: 1 };
    reverts(world.send(OPERATOR, replace.clone()), NotGovernor {});
    reverts(world.send(GOVERNOR, setOperatorCall { operator: Address::ZERO, ..replace }), ZeroAddress {});
    emits(world.send(GOVERNOR, replace), OperatorChanged { operator: STRANGER });
    reverts(world.submit(&highest), NotOperator {});
    let start = world.state.checkpoint_words().map(U256::from_be_bytes);
    world.transact(STRANGER, U256::ZERO, next.starting_at(start).abi_encode(), next.blob_hashes).unwrap();
    assert_eq!(world.owed(1), 1000);
}

#[test]
fn the_constructor_refuses_the_zero_address() {
    for place in 0..3 {
        let [verifier, operator, treasurer] = std::array::from_fn(|k| if k == place { Address::ZERO } else { ALICE });
        let data = creation(verifier, operator, treasurer).into();
        let result =
            World::new().chain.run(TxEnv { kind: TxKind::Create, data, gas_limit: 5_000_000, ..TxEnv::default() });
        reverts(Err(result.into_output().unwrap().to_vec()), ZeroAddress {});
    }
}
