//! Circuits made of circomlib's templates, on both curves, against snarkjs's witnesses.

mod compiler;

use ark_ff::PrimeField;
use serde::Deserialize;
use serde_json::Value;
use tutti_circom::{Circom, Files, Limits, Params};
use tutti_circuit::{Circuit, check};

type Bn254 = ark_bn254::Fr;
type Bls12_381 = ark_bls12_381::Fr;

// Keys depend on the rows. If a count changes here, keys that users have made no longer fit.

#[test]
fn poseidon() {
    assert_eq!(run::<Bn254>("poseidon", "bn128", "--O1", 11), 166);
    assert_eq!(run::<Bn254>("poseidon", "bn128", "--O2", 11), 166);
    assert_eq!(run::<Bls12_381>("poseidon", "bls12381", "--O1", 11), 166);
}

#[test]
fn eddsa() {
    assert_eq!(run::<Bn254>("eddsa", "bn128", "--O1", 16), 10_121);
    assert_eq!(run::<Bls12_381>("eddsa", "bls12381", "--O1", 16), 10_121);
}

#[test]
fn sha256() {
    assert_eq!(run::<Bn254>("sha256", "bn128", "--O1", 18), 73_685);
    assert_eq!(run::<Bls12_381>("sha256", "bls12381", "--O1", 18), 73_685);
}

#[test]
fn sparse_merkle_tree() {
    assert_eq!(run::<Bn254>("smt", "bn128", "--O1", 14), 6_094);
    assert_eq!(run::<Bls12_381>("smt", "bls12381", "--O1", 14), 6_094);
}

#[derive(Deserialize)]
struct Reference {
    inputs: Value,
    witnesses: Vec<Vec<String>>,
}

/// Checks each step's wires, and then a part-filled batch of all the steps. Returns the rows of a step.
fn run<F: PrimeField>(name: &str, prime: &str, optimisation: &str, rows_log2: u32) -> usize {
    let dir = tempfile::tempdir().unwrap();
    let files = Files::read(&compiler::compile(name, prime, optimisation, dir.path())).unwrap();
    let wasm = dir.path().join(format!("{name}_js/{name}.wasm"));
    let reference = compiler::node(&["tests/js/circom-reference.js", name, prime, wasm.to_str().unwrap()]);
    let Reference { inputs, witnesses } = serde_json::from_slice(&reference).unwrap();
    let witnesses: Vec<Vec<F>> = witnesses.iter().map(|wires| wires.iter().map(|w| number(w)).collect()).collect();
    assert!(witnesses.len() >= 3);

    let params = Params { rows_log2, slices: 4, steps: None, limits: Limits::default() };
    let circuit = Circom::<F>::from_recipe(&params.recipe(files)).unwrap();
    let n = circuit.step().state_length();
    for (step, expected) in inputs["steps"].as_array().unwrap().iter().zip(&witnesses) {
        let step = step.as_object().unwrap();
        let signals = circuit.step().signals(step.keys().map(String::as_str)).unwrap();
        let values: Vec<F> = step.values().flat_map(numbers).collect();
        assert_eq!(&circuit.step().wires(&expected[1 + n..][..n], &signals, &values).unwrap(), expected);
    }

    let split = circuit.split(&circuit.pack(inputs.to_string().as_bytes()).unwrap().into()).unwrap();
    let (first, last) = (&witnesses[0][1 + n..][..n], &witnesses[witnesses.len() - 1][1..][..n]);
    assert_eq!(split.public_inputs, [first, last, &[F::from(witnesses.len() as u64)]].concat());
    assert!(witnesses.len() < circuit.capacity());
    check(&circuit, &split).unwrap();
    circuit.rows_per_step()
}

fn numbers<F: PrimeField>(value: &Value) -> Vec<F> {
    match value {
        Value::Array(items) => items.iter().flat_map(numbers).collect(),
        _ => vec![number(value.to_string().trim_matches('"'))],
    }
}

fn number<F: PrimeField>(text: &str) -> F {
    text.parse().unwrap_or_else(|_| panic!("{text} is no number"))
}
