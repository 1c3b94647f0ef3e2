//! Circuits made of circomlib's templates, as they are and as steps, on each curve for which they are valid.

use std::path::Path;
use std::thread;

use ark_ff::PrimeField;
use serde::Deserialize;
use serde_json::Value;
use tutti_circom::{Circom, Files, Limits, Lowered, RunBy};
use tutti_circuit::{Circuit, Example, check, dry_run};

use crate::{assert_same_witness_by, assert_says, compiler, number, setup};

type Bn254 = ark_bn254::Fr;
type Bls12_381 = ark_bls12_381::Fr;

// journal/circom.md has these counts.

#[test]
fn poseidon() {
    assert_eq!(run::<Bn254, _>("poseidon", "bn128", "--O1", [11]), [165]);
    assert_eq!(run::<Bn254, _>("poseidon", "bn128", "--O2", [6]), [165]);
}

#[test]
fn fifth_powers_on_bls12_381() {
    assert_eq!(run::<Bls12_381, _>("quintic", "bls12381", "--O1", [11]), [165]);
}

#[test]
fn gadgets_that_are_made_for_bn254_are_refused_on_bls12_381() {
    let cases = [
        ("poseidon", "Poseidon"),
        ("old_poseidon", "Poseidon"),
        ("smt", "Poseidon"),
        ("eddsa", "Baby Jubjub (EdDSA, Pedersen) and Poseidon"),
        ("bn254_gadgets", "Baby Jubjub (EdDSA, Pedersen) and MiMC and Poseidon"),
    ];
    side_by_side(cases, |(name, gadgets)| {
        let dir = tempfile::tempdir().unwrap();
        for optimisation in ["--O1", "--O2"] {
            let r1cs = compiler::compile(name, "bls12381", optimisation, dir.path());
            assert_says(setup::<Bls12_381>(&r1cs, None, 12), &format!("circomlib's {gadgets}, which"));
            assert_says(setup::<Bls12_381>(&r1cs, None, 12), "`--prime bn128`");
        }
    });
}

/// The compiler has one thread, and takes seconds for each case.
fn side_by_side<T: Send>(cases: impl IntoIterator<Item = T>, check: impl Fn(T) + Sync) {
    let check = &check;
    thread::scope(|scope| cases.into_iter().for_each(|case| _ = scope.spawn(move || check(case))));
}

/// Lowers, on BLS12-381, a circuit with this body, the inputs `a` and `b`, and the output `out`.
fn lower_on_bls12_381(library: &str, body: &str, optimisation: &str) -> Result<(), tutti_circom::SetupError> {
    let dir = tempfile::TempDir::new().unwrap();
    let (source, file) = (
        format!(
            "pragma circom 2.1.0; include \"circomlib/circuits/{library}.circom\"; \
             template T() {{ signal input a, b; signal output out; {body} }} component main = T();"
        ),
        dir.path().join("gadget.circom"),
    );
    std::fs::write(&file, source).unwrap();
    compiler::compile_file(file.to_str().unwrap(), "bls12381", optimisation, dir.path());
    setup::<Bls12_381>(&file.with_extension("r1cs"), None, 12).map(drop)
}

#[test]
fn a_gadget_is_known_whatever_constants_the_compiler_has_folded_into_it() {
    let cases = [
        ("mimc", "out <== MiMC7(91)(a, 1);", "MiMC"),
        ("mimc", "out <== MiMC7(2)(a, b);", "MiMC"),
        ("mimc", "out <== MiMC7(2)(a, 3 ** 99);", "MiMC"),
        ("mimc", "out <== MiMC7(2)(a + 5, 7);", "MiMC"),
        ("mimcsponge", "signal outs[1] <== MiMCSponge(1, 3, 1)([a], b); out <== outs[0];", "MiMC"),
        ("mimc", "out <== MultiMiMC7(1, 91)([a], 7);", "MiMC"),
        ("mimcsponge", "signal outs[1] <== MiMCSponge(2, 220, 1)([a, b], -3 ** 99); out <== outs[0];", "MiMC"),
        ("poseidon_old", "out <== Poseidon(2)([1, a]);", "Poseidon"),
        ("poseidon_old", "out <== Poseidon(2)([a + 1, b]);", "Poseidon"),
        ("babyjub", "BabyCheck()(a, b); out <== a * b * 168701;", "Baby Jubjub"),
        ("babyjub", "signal x; (x, out) <== BabyAdd()(a, b, 3 ** 99, 5 ** 99);", "Baby Jubjub"),
        ("montgomery", "signal sum[2] <== MontgomeryAdd()([a, b], [b, a]); out <== sum[1];", "Baby Jubjub"),
        ("montgomery", "signal sum[2] <== MontgomeryAdd()([a, b], [3 ** 99, 7]); out <== sum[1];", "Baby Jubjub"),
        ("montgomery", "signal sum[2] <== MontgomeryAdd()([3 ** 99, 7], [a, b]); out <== sum[0] + 99;", "Baby Jubjub"),
        ("montgomery", "signal sum[2] <== MontgomeryDouble()([a + 3 ** 99, b]); out <== sum[1];", "Baby Jubjub"),
        ("bitify", "signal x <== a * a - 99; signal y <== a * (b + 5); out <== a * (x + y + 7);", "no gadget"),
        ("bitify", "out <== a * b * 168698;", "no gadget"),
    ];
    side_by_side(cases, |(library, body, gadget)| {
        for optimisation in ["--O1", "--O2"] {
            let found =
                lower_on_bls12_381(library, body, optimisation).err().map_or("no gadget".into(), |it| it.to_string());
            assert!(found.contains(gadget), "`{body}` with {optimisation}: {found}");
        }
    });
}

#[test]
fn a_montgomery_sum_with_a_fixed_point_is_refused_on_bls12_381() {
    let body = "signal sum[2] <== MontgomeryAdd()([a, b], [3 ** 99, 5 ** 99]); out <== sum[1];";
    let lowered = lower_on_bls12_381("montgomery", body, "--O1");
    assert!(lowered.is_err(), "a fixed point hides the curve");
}

#[test]
fn eddsa() {
    assert_eq!(run::<Bn254, _>("eddsa", "bn128", "--O1", [16, 12]), [10_120; 2]);
}

#[test]
fn sha256() {
    assert_eq!(run::<Bn254, _>("sha256", "bn128", "--O1", [18]), [73_684]);
}

#[test]
fn sha256_on_bls12_381() {
    assert_eq!(run::<Bls12_381, _>("sha256", "bls12381", "--O1", [15]), [73_684]);
}

#[test]
fn sparse_merkle_tree() {
    assert_eq!(run::<Bn254, _>("smt", "bn128", "--O1", [14, 10]), [6_093; 2]);
}

#[derive(Deserialize)]
struct Reference {
    inputs: Value,
    witnesses: Vec<Vec<String>>,
}

/// Compiles a circuit, and [checks it](check_in_slices) in slices of each size.
fn run<F: PrimeField, const N: usize>(name: &str, prime: &str, optimisation: &str, rows_log2: [u32; N]) -> [u64; N] {
    let dir = tempfile::tempdir().unwrap();
    let r1cs = compiler::compile(name, prime, optimisation, dir.path());
    let wasm = Files::find(&r1cs).wasm;
    let reference = compiler::node(&["tests/js/circom-reference.js", name, prime, wasm.to_str().unwrap()]);
    let reference = serde_json::from_slice(&reference).unwrap();
    rows_log2.map(|rows_log2| check_in_slices::<F>(&r1cs, &reference, optimisation, rows_log2))
}

/// Checks a part-filled batch of steps, and then the first step alone as an ordinary circuit. In some cases a slice
/// holds many steps, and in others a step spans many slices. Returns the rows of a step.
fn check_in_slices<F: PrimeField>(r1cs: &Path, reference: &Reference, optimisation: &str, rows_log2: u32) -> u64 {
    let (files, Reference { inputs, witnesses }) = (Files::find(r1cs), reference);
    let witnesses: Vec<Vec<F>> = witnesses.iter().map(|wires| wires.iter().map(|w| number(w)).collect()).collect();
    let count = witnesses.len();
    assert!(count >= 3);

    let lowered = Lowered::<F>::new(&files, Some(count as u32 + 2)).unwrap();
    let rows = lowered.body_rows();
    let mut recipe = lowered.cut(rows_log2, None).unwrap();
    let fuelled = Circom::<F>::new(&recipe).unwrap();
    // With no fuel for its wasm, the cluster must solve each step from the constraints.
    recipe.params.get_mut("in_cluster").into_iter().for_each(|cluster| cluster["limits"]["fuel_max"] = 0.into());
    let steps = Circom::<F>::new(&recipe).unwrap();
    let n = steps.params().steps.unwrap().state_length as usize;
    let split = steps.split(&steps.pack_steps(inputs.to_string().as_bytes(), Limits::default()).unwrap()).unwrap();
    let expected = [&witnesses[0][1 + n..][..n], &witnesses[count - 1][1..][..n], &[F::from(count as u64)]];
    assert_eq!(split.public_inputs, expected.concat());
    check(&steps, &split).unwrap();
    // With --O2 the compiler may remove an input's wire, and then only the wasm can run the step.
    if optimisation == "--O1" && rows <= 4 << rows_log2 {
        assert!(steps.params().in_cluster.unwrap().is_solvable);
        let mut inputs = inputs.clone();
        for (step, wires) in witnesses.iter().enumerate() {
            inputs["steps"][step]["step_out"] = wires[1..=n].iter().map(F::to_string).collect();
        }
        assert_same_witness_by(RunBy::ClusterSkippingAsserts, &steps, &inputs);
        assert_same_witness_by(RunBy::Cluster, &fuelled, &inputs);
    }

    let ordinary = setup::<F>(r1cs, None, rows_log2.min(rows.ilog2() - 2)).unwrap();
    let mut first = inputs["steps"][0].clone();
    first["step_in"] = inputs["step_in"].clone();
    let batch = ordinary.pack_witness(&compiler::witness(r1cs, &first.to_string(), "first.wtns")).unwrap();
    assert_eq!(ordinary.pack_input(first.to_string().as_bytes(), None, Limits::default()).unwrap(), batch);
    let split = ordinary.split(&batch).unwrap();
    assert_eq!(split.public_inputs, witnesses[0][1..=2 * n]);
    check(&ordinary, &split).unwrap();
    [steps, ordinary].iter().for_each(run_dummy_inputs);
    rows
}

/// Every slice's dummy inputs must take it to the end of its plan.
fn run_dummy_inputs<F: PrimeField>(circuit: &Circom<F>) {
    for slice in 0..circuit.shape().active {
        let Ok(Example::DummyInputs(inputs)) = circuit.example(slice) else { panic!("slice {slice} has no example") };
        assert_eq!(Vec::from_iter(inputs.iter().map(|input| dry_run(circuit, slice, input))), [Ok(()), Ok(())]);
    }
}
