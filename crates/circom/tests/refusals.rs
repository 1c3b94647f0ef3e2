//! What is refused, and with which words: circuits, inputs, batches, and damaged bytes of each.

mod compiler;

use std::sync::LazyLock;

use ark_bn254::Fr;
use ark_ff::{BigInteger, PrimeField};
use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tutti_circom::{Circom, Files, Limits, LoadError, Params};
use tutti_circuit::{BatchError, Broken, Circuit, Split, check};

/// Three steps to a slice, in three slices of four.
const PARAMS: Params =
    Params { rows_log2: 8, slices: 4, steps: Some(9), limits: Limits { fuel_max: 10_000_000, memory_mib_max: 16 } };

static FILES: LazyLock<Files> = LazyLock::new(|| files("purse"));
static PURSE: LazyLock<Circom<Fr>> = LazyLock::new(|| Circom::new(PARAMS, &FILES).unwrap());

fn files(name: &str) -> Files {
    let dir = tempfile::tempdir().unwrap();
    Files::read(&compiler::compile(name, "bn128", "--O1", dir.path())).unwrap()
}

/// Steps that each spend 10.
fn inputs(balance: u32, steps: usize) -> Value {
    let step = json!({"spends": [{"amount": 4, "fee": true}, {"amount": "0x6", "fee": "-1"}], "spin": 3});
    json!({"step_in": [balance], "steps": vec![step; steps]})
}

fn pack(inputs: &Value) -> Result<Bytes, String> {
    PURSE.pack(inputs.to_string().as_bytes()).map(Bytes::from).map_err(|error| error.to_string())
}

fn split(inputs: &Value) -> Split<Fr> {
    PURSE.split(&pack(inputs).unwrap()).unwrap()
}

fn changed(mut inputs: Value, change: impl FnOnce(&mut Value)) -> Value {
    change(&mut inputs);
    inputs
}

#[track_caller]
fn assert_says<T>(result: Result<T, impl ToString>, words: &str) {
    let message = result.err().expect("it was accepted").to_string();
    assert!(message.contains(words), "{message}");
}

#[test]
fn a_batch_of_any_length_holds_and_claims_its_own_end() {
    assert_eq!((PURSE.capacity(), PURSE.shape().active), (9, 3));
    for steps in 1..=9 {
        // The balance ends at 0, where no further step is valid: padding must not need one.
        let inputs = inputs(10 * steps as u32, steps);
        assert!(pack(&inputs).unwrap().len() <= PURSE.batch_bytes_max());
        assert_eq!(split(&inputs).public_inputs, [Fr::from(10 * steps as u32), Fr::from(0), Fr::from(steps as u32)]);
        check(&*PURSE, &split(&inputs)).unwrap();
    }
}

#[test]
fn the_count_of_steps_cannot_be_another() {
    for claimed in [0, 4, 6] {
        let mut split = split(&inputs(100, 5));
        split.public_inputs[2] = Fr::from(claimed);
        assert_eq!(check(&*PURSE, &split), Err(Broken::PublicInput { index: 2 }));
    }
    // Slice 0 is full in both, and the states are the same, so only the counts tell the two batches apart.
    let free = |steps| json!({"step_in": [9], "steps": vec![json!({"spends": vec![json!({"amount": 0, "fee": 0}); 2], "spin": 0}); steps]});
    let mut mixed = split(&free(5));
    mixed.inputs[1..].clone_from_slice(&split(&free(4)).inputs[1..]);
    assert!(matches!(check(&*PURSE, &mixed), Err(Broken::Copy { .. })));
}

#[test]
fn a_step_that_only_passes_its_state_on_is_refused() {
    for optimisation in ["--O0", "--O1", "--O2"] {
        let dir = tempfile::tempdir().unwrap();
        let files = Files::read(&compiler::compile("unchanging", "bn128", optimisation, dir.path())).unwrap();
        assert_says(Circom::<Fr>::new(PARAMS, &files), "step_out is only its step_in");
    }
}

#[test]
fn a_circuit_that_cannot_serve_is_told_why() {
    let load = |params, files: &Files| Circom::<Fr>::new(params, files);
    let no_step = files("no_step");
    assert_says(load(Params { rows_log2: 6, ..PARAMS }, &FILES), "use --rows-log2 7 or more");
    assert_says(load(Params { steps: Some(13), ..PARAMS }, &FILES), "needs 5 slices and has 4");
    assert_says(load(Params { slices: 3, ..PARAMS }, &FILES), "power of two");
    assert_says(load(PARAMS, &no_step), "no step circuit");
    assert_says(load(PARAMS, &Files { wasm: no_step.wasm, ..FILES.clone() }), "of different circuits");
    assert_says(load(Params { limits: Limits { memory_mib_max: 0, ..PARAMS.limits }, ..PARAMS }, &FILES), "0 MiB");
    assert_says(Circom::<ark_bls12_381::Fr>::new(PARAMS, &FILES), "another curve");

    let mut r1cs = [&FILES.r1cs[..], &4u32.to_le_bytes(), &0u64.to_le_bytes()].concat();
    r1cs[8] += 1;
    assert!(matches!(load(PARAMS, &Files { r1cs: r1cs.into(), ..FILES.clone() }), Err(LoadError::CustomGates)));
}

#[test]
fn a_wrong_input_is_named_when_packing() {
    let with = |change: fn(&mut Value)| pack(&changed(inputs(100, 5), change));
    assert_says(pack(&inputs(35, 5)), "step 3: an assertion failed, in template Num2Bits_0 line: ");
    assert_says(pack(&inputs(100, 0)), "1 to 9 steps, not 0");
    assert_says(pack(&inputs(100, 10)), "1 to 9 steps, not 10");
    assert_says(with(|v| v["step_in"] = json!([1, 2])), "`step_in` takes 1 values, not 2");
    assert_says(with(|v| v["steps"][0]["spun"] = json!(1)), "step 0: the circuit has no private input named `spun`");
    assert_says(with(|v| v["steps"][0]["spends"] = json!([])), "takes 5 private input values, not 1");
    assert_says(with(|v| v["steps"][2]["spun"] = json!(1)), "step 2 has other signals");
    assert_says(with(|v| v["steps"][2]["spin"] = json!([1, 2])), "step 2: `spin` takes 1 values, not 2");
    assert_says(with(|v| v["steps"][4]["spin"] = json!(1e30)), "step 4: a value of `spin` is 1e+30");
    assert_says(with(|v| v["steps"][4]["spin"] = json!("9".repeat(77))), "below the field's order");
}

/// Packing runs no slice whose end is given, so these reach the workers.
#[test]
fn a_bad_step_or_a_false_claim_is_refused_by_its_own_slice() {
    let claiming = |end: u32, change: fn(&mut Value)| {
        let inputs = changed(inputs(100, 5), |v| v["steps"][4]["step_out"] = json!([end]));
        check(&*PURSE, &split(&changed(inputs, change)))
    };
    claiming(50, |_| ()).unwrap();
    assert_says(claiming(51, |_| ()), "slice 1: step 4: its step_out is not the one that the batch claims");
    assert_says(
        claiming(50, |v| v["steps"][3]["spends"][0]["fee"] = json!(99)),
        "slice 1: step 3: an assertion failed",
    );
    assert_says(claiming(50, |v| v["steps"][4]["spin"] = json!(1u64 << 60)), "step 4: it ran more than 10000000 wasm");
}

#[test]
fn valid_slices_that_disagree_at_any_boundary_break_a_copy() {
    let (honest, other) = (split(&inputs(100, 5)), split(&inputs(200, 5)));
    for slice in 1..3 {
        let mut mixed = honest.clone();
        mixed.inputs[slice] = other.inputs[slice].clone();
        assert!(matches!(check(&*PURSE, &mixed), Err(Broken::Copy { .. })), "slice {slice}");
    }
}

#[test]
fn a_wasm_that_disagrees_with_the_constraints_proves_nothing() {
    // Turns each coefficient of -1 into -2.
    let [minus_one, minus_two] = [-1, -2].map(|k| Fr::from(k).into_bigint().to_bytes_le());
    let mut r1cs = FILES.r1cs.to_vec();
    for (at, _) in FILES.r1cs.windows(32).enumerate().filter(|&(_, bytes)| bytes == minus_one) {
        r1cs[at..at + 32].copy_from_slice(&minus_two);
    }
    let circuit = Circom::<Fr>::new(PARAMS, &Files { r1cs: r1cs.into(), ..FILES.clone() }).unwrap();
    assert_says(circuit.pack(inputs(100, 9).to_string().as_bytes()), "of the R1CS does not hold");
    assert!(matches!(circuit.split(&pack(&inputs(100, 5)).unwrap()), Err(BatchError::OtherCircuit(_))));
}

#[test]
fn a_batch_with_too_many_steps_is_too_large() {
    let smaller = Circom::<Fr>::new(Params { steps: Some(6), ..PARAMS }, &FILES).unwrap();
    assert!(matches!(smaller.split(&pack(&inputs(100, 7)).unwrap()), Err(BatchError::TooLarge(_))));
}

fn mutations(bytes: &[u8], count: u64) -> impl Iterator<Item = Bytes> {
    (0..count).map(|seed| {
        let (mut rng, mut bytes) = (ChaCha8Rng::seed_from_u64(seed), bytes.to_vec());
        let at = rng.random_range(0..bytes.len());
        match rng.random_range(0..6) {
            0 => bytes.truncate(at),
            1 => bytes.insert(at, rng.random()),
            2 => bytes[at..].iter_mut().take(rng.random_range(1..10)).for_each(|byte| *byte = 0xff),
            _ => bytes[at] ^= 1 << rng.random_range(0..8),
        }
        bytes.into()
    })
}

/// Whatever `split` lets through is refused by a slice or is true, so no bad batch gets as far as a broken copy.
#[test]
fn damaged_batches_and_inputs_never_panic() {
    let inputs = inputs(100, 5);
    for batch in mutations(&pack(&inputs).unwrap(), 2000) {
        let checked = PURSE.split(&batch).map(|split| check(&*PURSE, &split));
        assert!(matches!(checked, Err(_) | Ok(Ok(()) | Err(Broken::Refused { .. }))), "{checked:?}");
    }
    for (slice, input) in (0..).zip(split(&inputs).inputs) {
        mutations(&input, 500).for_each(|input| drop(PURSE.witness(slice, &input)));
    }
    mutations(inputs.to_string().as_bytes(), 1000).for_each(|json| drop(PURSE.pack(&json)));
}

#[test]
fn damaged_files_never_panic() {
    let json = inputs(100, 1).to_string();
    let with_r1cs = mutations(&FILES.r1cs, 60).map(|r1cs| Files { r1cs, ..FILES.clone() });
    let with_wasm = mutations(&FILES.wasm, 60).map(|wasm| Files { wasm, ..FILES.clone() });
    for files in with_r1cs.chain(with_wasm) {
        drop(Circom::<Fr>::new(PARAMS, &files).map(|circuit| circuit.pack(json.as_bytes())));
    }
}
