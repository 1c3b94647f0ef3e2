//! The exported verifier on the EVM, against every vector of the spec.

mod evm;

use std::collections::HashMap;

use alloy_sol_types::SolError;
use evm::{Chain, InvalidProof, Receipt, compile, unhex, verifyCall};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use revm::primitives::hardfork::SpecId;
use revm::primitives::{Address, U256};
use serde::Deserialize;

const BN254_GAS_MAX: u64 = 440_000;

#[derive(Deserialize)]
struct Vectors {
    valid: Vec<Vector>,
    invalid: Vec<Vector>,
}

#[derive(Deserialize)]
struct Vector {
    name: String,
    key: String,
    #[serde(flatten)]
    receipt: Receipt,
}

/// Another proof of the statement of the valid vector with this name, with the masks of HIDING.md.
#[derive(Deserialize)]
struct Masked {
    name: String,
    proof: String,
}

fn read<T: serde::de::DeserializeOwned>(name: &str) -> T {
    let path = format!("{}/../../docs/protocol/vectors/{name}.json", env!("CARGO_MANIFEST_DIR"));
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

/// The valid vectors come first without masks, and then with them.
fn vectors(curve: &str) -> Vectors {
    let mut vectors: Vectors = read(curve);
    for Masked { name, proof } in read::<Vec<Masked>>(&format!("hiding-{curve}")) {
        let unmasked = vectors.valid.iter().find(|vector| vector.name == name).unwrap();
        let (key, receipt) = (unmasked.key.clone(), Receipt { proof, ..unmasked.receipt.clone() });
        vectors.valid.push(Vector { name: format!("{name}, masked"), key, receipt });
    }
    vectors
}

fn deploy(chain: &mut Chain, key: &[u8]) -> Address {
    chain.deploy(&compile(&tutti_solidity::verifier(key).unwrap(), "TuttiVerifier"))
}

/// Checks each vector, and returns the most gas that a valid one cost.
fn check_vectors(curve: &str) -> u64 {
    let Vectors { valid, invalid } = vectors(curve);
    let mut chain = Chain::new(SpecId::OSAKA);
    let mut verifiers = HashMap::new();
    let mut verify = |vector: &Vector| {
        let verifier = *verifiers.entry(vector.key.clone()).or_insert_with(|| deploy(&mut chain, &unhex(&vector.key)));
        chain.call(verifier, &vector.receipt.to_call())
    };
    for vector in &invalid {
        assert!(verify(vector).is_err(), "accepted: {}", vector.name);
    }
    let gas = valid.iter().map(|vector| {
        let gas = verify(vector).unwrap_or_else(|reverted| panic!("{reverted:x?}: {}", vector.name));
        println!("{curve}, {}: {gas} gas", vector.name);
        gas
    });
    gas.max().unwrap()
}

#[test]
fn every_bn254_vector_gets_its_answer_within_the_gas_budget() {
    let gas = check_vectors("bn254");
    assert!(gas <= BN254_GAS_MAX, "{gas} gas");
}

#[test]
fn every_bls12_381_vector_gets_its_answer() {
    check_vectors("bls12-381");
}

/// No vector has the real batch's shape. A wrong proof costs what a right one does, since it fails only at the end.
#[test]
fn the_real_shape_is_within_the_gas_budget() {
    let gas = ["bn254", "bls12-381"].map(|curve| {
        let vector = &vectors(curve).valid[0];
        let mut key = unhex(&vector.key);
        [key[31], key[63], key[95]] = [21, 9, 4];
        let mut chain = Chain::new(SpecId::OSAKA);
        let verifier = deploy(&mut chain, &key);
        let call = verifyCall { publicInputs: vec![U256::MAX >> 3; 4], ..vector.receipt.to_call() };
        let reverted = chain.call(verifier, &call).unwrap_err();
        assert_eq!(reverted.data, InvalidProof::SELECTOR);
        println!("{curve}, 512 x 2^21 rows, 4 inputs: {} gas", reverted.gas);
        reverted.gas
    });
    assert!(gas[0] <= BN254_GAS_MAX, "{gas:?} gas");
}

#[test]
fn a_change_to_any_word_is_rejected() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for curve in ["bn254", "bls12-381"] {
        let vector = &vectors(curve).valid[0];
        let mut chain = Chain::new(SpecId::OSAKA);
        let verifier = deploy(&mut chain, &unhex(&vector.key));
        let call = vector.receipt.to_call();
        for word in 0..call.proof.len() / 32 {
            let mut proof = call.proof.to_vec();
            proof[32 * word + rng.random_range(0..32)] ^= 1 << rng.random_range(0..8);
            let changed = verifyCall { proof: proof.into(), ..call.clone() };
            assert!(chain.call(verifier, &changed).is_err(), "{curve}: word {word}");
        }
        for input in 0..call.publicInputs.len() {
            let mut changed = call.clone();
            changed.publicInputs[input] ^= U256::ONE;
            assert!(chain.call(verifier, &changed).is_err(), "{curve}: input {input}");
        }
    }
}

#[test]
fn a_chain_without_the_bls12_381_precompiles_accepts_nothing() {
    let vector = &vectors("bls12-381").valid[0];
    let mut chain = Chain::new(SpecId::CANCUN);
    let verifier = deploy(&mut chain, &unhex(&vector.key));
    assert!(chain.call(verifier, &vector.receipt.to_call()).is_err());
}

/// The pairing precompile takes infinity, and such a key would accept forgeries.
#[test]
fn a_key_with_infinity_in_g2_or_of_the_wrong_length_is_not_exported() {
    for (curve, g2_bytes) in [("bn254", 128), ("bls12-381", 256)] {
        let mut key = unhex(&vectors(curve).valid[0].key);
        assert!(tutti_solidity::verifier(&key[1..]).is_err());
        let last = key.len() - g2_bytes;
        key[last..].fill(0);
        assert!(tutti_solidity::verifier(&key).is_err());
    }
}
