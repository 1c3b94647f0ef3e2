//! The contract with the exported verifier, the packer's blobs, and proofs of the circuit itself.

use std::sync::{Arc, LazyLock};

use ark_ff::AdditiveGroup;
use revm::primitives::U256;
use tutti_circuit::Circuit;
use tutti_circuit::batch::to_word;
use tutti_payments::Kind::{Payment, Withdrawal};
use tutti_payments::parts::Fr;
use tutti_payments::parts::signature::{BadSignature, Signed};
use tutti_payments::{
    Blobs, Bridge, Funds, Kind, Leaf, Operation, Packing, Params, Rollup, RollupRules, State, escape_from_file,
    rebuild_rollup,
};
use tutti_prover::{Bls12_381, CoordinatorKey, Secrets, SliceKey, prove};

use crate::abi::*;
use crate::evm::{InvalidProof, compile};
use crate::ideal::{Batch, Settlement};
use crate::world::*;

/// No point of the subgroup has this `x`.
const BAD_KEY: u8 = 2;

struct Keys {
    circuit: Arc<Rollup>,
    coordinator: Arc<CoordinatorKey<Bls12_381>>,
    slices: Vec<SliceKey<Bls12_381>>,
    verifier: Vec<u8>,
}

static KEYS: LazyLock<Keys> = LazyLock::new(|| {
    let params = Params::new(14, 16, Some(4)).for_rollup().with_best_cut::<RollupRules>(None).unwrap();
    let (circuit, secrets) = (Arc::new(Rollup::new(params).unwrap()), Secrets::from_seed(b"Rollup.sol"));
    let (shape, coordinator) = (circuit.shape(), Arc::new(CoordinatorKey::generate(&secrets, &*circuit).unwrap()));
    let slices = (0..shape.active).map(|slice| SliceKey::generate(&secrets, &shape, slice)).collect();
    let verifier = compile(&tutti_solidity::verifier(&coordinator.verifying_key()).unwrap(), "TuttiVerifier");
    Keys { circuit, coordinator, slices, verifier }
});

/// Packs whatever the circuit allows, proves it, and takes the world's state to its end.
fn proven(world: &mut World, operations: &[Operation]) -> (Settlement, Blobs) {
    let id = world.view(lastBatchIdCall {}) + 1;
    let mut packer = world.state.packer(Packing { unchecked: true, ..Packing::default() });
    packer.extend(operations).unwrap();
    let sealed = packer.seal();
    let proven = prove(KEYS.circuit.clone(), KEYS.coordinator.clone(), &KEYS.slices, id, &sealed.bytes).unwrap();
    world.state = Batch::prove(&world.state, operations).unwrap().end;
    let (blobs, inputs) = (sealed.blobs.unwrap(), Vec::from_iter(proven.public_inputs.into_iter().map(number)));
    (Settlement::carrying(&blobs, id, &inputs, &proven.proof), blobs)
}

#[test]
fn after_lies_are_refused_and_the_operator_vanishes_everyone_leaves_with_the_published_data() {
    let (mut world, archive) = (World::with_verifier(&KEYS.verifier), tempfile::tempdir().unwrap());
    world.sign_up(ALICE, 1000).unwrap();
    world.sign_up(BOB, 0).unwrap();
    world.deposit(BOB, 2, 500).unwrap();
    let requests = world.waiting().unwrap();
    let (first, first_blobs) = proven(&mut world, &requests);
    world.submit(&first).unwrap();

    // Nobody owns account 3 yet. Its future owner gets the payment.
    let signed = [world.signed(ALICE, Payment, [1, 3], 100, 2), world.signed(BOB, Withdrawal, [2, 2], 50, 1)];
    world.sign_up(STRANGER, 7).unwrap();
    world.send(BOB, requestExitCall { index: 2 }).unwrap();
    let (start, operations) = (world.state.clone(), [&signed[..], &world.waiting().unwrap()].concat());
    let (second, second_blobs) = proven(&mut world, &operations);
    refuses_lies(&world, &Batch::prove(&start, &operations).unwrap(), &second);
    world.submit(&second).unwrap();
    reverts(world.submit(&second), AlreadySettled { lastBatchId: 2 });

    world.deposit(ALICE, 1, 11).unwrap();
    world.freeze();

    // The stranger has the blobs, and takes all else from the chain.
    let sign_ups = world.requests.iter().filter(|request| request.record >> 124 == Kind::SignUp as u128);
    let pairs = Vec::from_iter(
        sign_ups.map(|request| [U256::from(request.record), request.key].map(|word| word.to_be_bytes::<32>())),
    );
    let files =
        [("1.blobs", first_blobs, &pairs[..2]), ("2.blobs", second_blobs, &pairs[2..])].map(|(name, blobs, pairs)| {
            let file = archive.path().join(name);
            std::fs::write(&file, blobs.bytes()).unwrap();
            std::fs::write(Bridge::path(&file), pairs.as_flattened().as_flattened()).unwrap();
            file
        });
    let (state, end) = (archive.path().join("state"), [world.view(rootCall {}), world.view(paymentsHashCall {})]);
    rebuild_rollup(&state, &files, end.map(|word| word.to_be_bytes())).unwrap();
    world.send(STRANGER, refundCall { number: 5 }).unwrap();
    let fee = SIGN_UP_FEE;
    let wallets = [
        (TREASURER, WALLET + 3 * fee + 30),
        (ALICE, WALLET - fee - 120),
        (BOB, WALLET - fee - 10),
        (STRANGER, WALLET - fee + 100),
    ];
    for (index, (owner, gwei)) in (0..).zip(wallets) {
        world.send(STRANGER, escape_call(index, escape_from_file(&state, index).unwrap().0)).unwrap();
        world.send(owner, claimCall { index, to: owner }).unwrap();
        assert_eq!(world.ether(owner), wei(gwei));
    }
    assert_eq!(world.ether(world.contract), U256::ZERO);
}

/// Each lie has true openings at its own point, so only the verifier can refuse it.
fn refuses_lies(world: &World, batch: &Batch, honest: &Settlement) {
    let mut lies = [(); 4].map(|()| batch.published());
    lies[0].fees += 1;
    lies[1].records[0] ^= 1 << 24;
    lies[2].bridge[0] += U256::ONE << 48;
    lies[3].bridge.truncate(4);
    let with_real_proof = |world: &mut World, told| {
        let mut settlement = batch.settlement(world, told);
        settlement.call.proof = honest.call.proof.clone();
        world.submit(&settlement)
    };
    for told in &lies {
        reverts(with_real_proof(&mut world.clone(), told), InvalidProof {});
    }
    let truth = batch.published();
    with_real_proof(&mut world.clone(), &truth).unwrap();

    let (mut other_chain, mut other_contract) = (world.clone(), world.clone());
    other_chain.chain.id = 1;
    other_contract.contract = world.contract.create(1);
    *other_contract.chain.account(other_contract.contract) = other_contract.chain.account(world.contract).clone();
    for mut elsewhere in [other_chain, other_contract] {
        reverts(elsewhere.submit(honest), InvalidProof {});
    }
}

#[test]
fn a_key_off_the_curve_the_last_nonce_and_an_empty_exit_are_served() {
    assert_eq!(Signed { key: BAD_KEY.into(), ..Signed::default() }.verify(), Err(BadSignature::Key));
    let mut worlds = [World::with_verifier(&KEYS.verifier), World::new()];
    for world in &mut worlds {
        // Alice's sign-up is served, and she has since spent every nonce.
        world.sign_up(ALICE, 1000).unwrap();
        let leaf =
            Leaf { keys: [Fr::ZERO, key(ALICE)], funds: [Funds::default(), Funds { nonce: u32::MAX, balance: 1000 }] };
        world.state = State::of_leaves(vec![leaf], world.state.domain());
        let root = U256::from_be_bytes(to_word(world.state.checkpoint().root));
        world.overwrite(1, |_| root);
        world.overwrite(3, |word| word | U256::ONE << 192);
        assert_eq!((world.view(rootCall {}), world.view(headCall {})), (root, 1));

        world.send(ALICE, requestExitCall { index: 1 }).unwrap();
        world.pay(BOB, wei(SIGN_UP_FEE + 5), signUpCall { key: U256::from(BAD_KEY) }).unwrap();
        world.send(BOB, requestExitCall { index: 2 }).unwrap();
        world.send(TREASURER, requestExitCall { index: 0 }).unwrap();
    }
    let [mut world, mut ideal] = worlds;
    let requests = world.waiting().unwrap();
    let (settlement, _) = proven(&mut world, &requests);
    let gas = world.submit(&settlement).unwrap().gas;
    assert_eq!([0, 1, 2].map(|index| world.owed(index)), [2 * SIGN_UP_FEE, 1000, 5]);
    crate::gas::record("a real proof, beyond an ideal one", gas - ideal.serve().unwrap().gas, crate::gas::VERIFIER_MAX);
}
