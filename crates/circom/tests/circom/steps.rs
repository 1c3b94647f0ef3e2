//! Step circuits: what a batch claims, and what is refused with which words.

use std::path::PathBuf;
use std::sync::LazyLock;

use ark_bn254::Fr;
use ark_ff::{BigInteger, PrimeField};
use bytes::Bytes;
use proptest::prelude::*;
use rayon::prelude::*;
use serde_json::{Value, json};
use tempfile::TempDir;
use tutti_circom::{Circom, Files, Limits, Lowered, PackError, SetupError};
use tutti_circuit::{Broken, Circuit, Split, check};
use tutti_testing::damaged;

use crate::{assert_says, assert_slices_cannot_be_swapped, compiler, is_the_batchs_fault, setup};

const CAPACITY: u32 = 9;
const LIMITS: Limits = Limits { fuel_max: 10_000_000, memory_mib_max: 16 };

static FILES: LazyLock<Files> = LazyLock::new(|| {
    // A static is never dropped, so these files go where cargo will clear them away.
    let dir = PathBuf::from(env!("CARGO_TARGET_TMPDIR")).join("purse");
    std::fs::create_dir_all(&dir).unwrap();
    Files::find(&compiler::compile("purse", "bn128", "--O1", &dir))
});
/// A slice holds about three and a half steps.
static PURSE: LazyLock<Circom<Fr>> = LazyLock::new(|| setup(&FILES.r1cs, Some(CAPACITY), 8).unwrap());

/// Steps that each spend 10.
fn inputs(balance: u32, steps: usize) -> Value {
    let step = json!({"spends": [{"amount": 4, "fee": true}, {"amount": "0x6", "fee": "-1"}], "spin": 3});
    json!({"step_in": [balance], "steps": vec![step; steps]})
}

fn pack(inputs: &Value) -> Result<Bytes, PackError> {
    PURSE.pack_steps(inputs.to_string().as_bytes(), LIMITS)
}

fn split(inputs: &Value) -> Split<Fr> {
    PURSE.split(&pack(inputs).unwrap()).unwrap()
}

fn changed(mut inputs: Value, change: impl FnOnce(&mut Value)) -> Value {
    change(&mut inputs);
    inputs
}

/// The purse, with other bytes in place of one of its files.
fn setup_with(bytes: &[u8], file: fn(&mut Files) -> &mut PathBuf) -> Result<Circom<Fr>, SetupError> {
    let other = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&other, bytes).unwrap();
    let mut files = FILES.clone();
    *file(&mut files) = other.path().into();
    Circom::new(&Lowered::<Fr>::new(&files, Some(CAPACITY))?.cut(8, None)?)
}

#[test]
fn a_batch_of_any_length_holds_and_claims_its_own_end_and_count() {
    for steps in 1..=CAPACITY {
        // The balance ends at 0, where no further step is valid: padding must not need one.
        let inputs = inputs(10 * steps, steps as usize);
        assert!(pack(&inputs).unwrap().len() <= PURSE.batch_bytes_max());
        assert_eq!(split(&inputs).public_inputs, [10 * steps, 0, steps].map(Fr::from));
        check(&*PURSE, &split(&inputs)).unwrap();
    }
}

#[test]
fn the_count_of_steps_cannot_be_another() {
    let batch = pack(&inputs(100, 5)).unwrap();
    let count_at = 32 + 4 + 4 * PURSE.shape().active as usize + 3 * 32 - 1;
    assert_eq!(batch[count_at], 5);
    for claimed in [0, 4, 6] {
        let mut forged = batch.to_vec();
        forged[count_at] = claimed;
        assert!(check(&*PURSE, &PURSE.split(&forged.into()).unwrap()).is_err());
    }
    // The states are the same throughout, so only the counts tell these two batches apart.
    let free = json!({"spends": vec![json!({"amount": 0, "fee": 0}); 2], "spin": 0});
    let [mut mixed, other] = [5, 4].map(|steps| split(&json!({"step_in": [9], "steps": vec![&free; steps]})));
    mixed.inputs[1..].clone_from_slice(&other.inputs[1..]);
    assert!(matches!(check(&*PURSE, &mixed), Err(Broken::Copy { .. })));
}

#[test]
fn valid_slices_that_disagree_at_any_boundary_break_a_copy() {
    assert_slices_cannot_be_swapped(&PURSE, &split(&inputs(100, 5)), &split(&inputs(200, 5)));
}

#[test]
fn a_step_that_only_passes_its_state_on_is_refused() {
    for optimisation in ["--O0", "--O1", "--O2"] {
        let dir = TempDir::new().unwrap();
        let r1cs = compiler::compile("unchanging", "bn128", optimisation, dir.path());
        assert_says(setup::<Fr>(&r1cs, Some(1), 8), "step_out is only its step_in");
        setup::<Fr>(&r1cs, None, 8).unwrap();
    }
}

#[test]
fn sonobes_names_work_too() {
    let dir = TempDir::new().unwrap();
    let circuit = setup::<Fr>(&compiler::compile("sonobe", "bn128", "--O1", dir.path()), Some(3), 4).unwrap();
    let steps = json!([{"external_inputs": [3, 1], "ivc_output": [7]}, {"external_inputs": [10, 2]}]);
    let batch = circuit.pack_steps(json!({"ivc_input": [2], "steps": steps}).to_string().as_bytes(), LIMITS);
    let split = circuit.split(&batch.unwrap()).unwrap();
    assert_eq!(split.public_inputs, [2, 72, 2].map(Fr::from));
    check(&circuit, &split).unwrap();
}

#[test]
fn a_circuit_that_is_no_step_is_told_why() {
    let dir = TempDir::new().unwrap();
    let no_step = Files::find(&compiler::compile("no_step", "bn128", "--O1", dir.path()));
    assert_says(setup::<Fr>(&no_step.r1cs, Some(1), 8), "no step circuit");
    assert_says(setup::<Fr>(&FILES.r1cs, Some(0), 8), "raise --steps");
    assert_says(setup_with(&std::fs::read(no_step.wasm).unwrap(), |files| &mut files.wasm), "of different circuits");
}

#[test]
fn a_wrong_input_is_named() {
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
    assert_says(PURSE.pack_witness("any.wtns".as_ref()), "these keys are for steps");
}

#[test]
fn given_states_change_nothing_and_must_be_true() {
    let claiming =
        |step: usize, end: u32| pack(&changed(inputs(100, 5), |v| v["steps"][step]["step_out"] = json!([end])));
    assert_eq!(claiming(1, 80).unwrap(), pack(&inputs(100, 5)).unwrap());
    assert_says(claiming(1, 1), "step 1: its step_out is not the one");
    assert_says(claiming(4, 51), "step 4: its step_out is not the one");
}

#[test]
fn the_limits_on_the_wasm_are_not_part_of_the_keys() {
    let slow = changed(inputs(100, 5), |v| v["steps"][4]["spin"] = json!(100_000)).to_string();
    assert_says(PURSE.pack_steps(slow.as_bytes(), LIMITS), "step 4: it ran more than 10000000 wasm");
    assert_says(PURSE.pack_steps(slow.as_bytes(), Limits { memory_mib_max: 0, ..LIMITS }), "more than 0 MiB");
    PURSE.pack_steps(slow.as_bytes(), Limits::default()).unwrap();
}

#[test]
fn a_wasm_that_disagrees_with_the_constraints_proves_nothing() {
    // Turns each coefficient of -1 into -2.
    let [minus_one, minus_two] = [-1, -2].map(|k| Fr::from(k).into_bigint().to_bytes_le());
    let original = std::fs::read(&FILES.r1cs).unwrap();
    let mut r1cs = original.clone();
    for (at, _) in original.windows(32).enumerate().filter(|&(_, bytes)| bytes == minus_one) {
        r1cs[at..at + 32].copy_from_slice(&minus_two);
    }
    let circuit = setup_with(&r1cs, |files| &mut files.r1cs).unwrap();
    assert_says(circuit.pack_steps(inputs(100, 1).to_string().as_bytes(), LIMITS), "step 0: constraint ");
}

/// In a hash chain no bit is free: other inputs would give another hash. So no damage can leave a true statement.
#[test]
fn a_full_batch_of_a_hash_chain_holds_with_no_bit_flipped_and_no_end_cut_off() {
    let dir = TempDir::new().unwrap();
    let circuit = setup::<Fr>(&compiler::compile("poseidon", "bn128", "--O1", dir.path()), Some(2), 7).unwrap();
    assert!(circuit.shape().active > 2);
    let inputs = json!({"step_in": [1, 2], "steps": [{"value": 3}, {"value": "-4"}]});
    let batch = circuit.pack_steps(inputs.to_string().as_bytes(), LIMITS).unwrap();
    check(&circuit, &circuit.split(&batch).unwrap()).unwrap();

    let is_refused = |batch: Bytes| match circuit.split(&batch) {
        Ok(split) => check(&circuit, &split).is_err_and(|broken| is_the_batchs_fault(&broken)),
        Err(_) => true,
    };
    let flipped = |bit: usize| {
        let mut batch = batch.to_vec();
        batch[bit / 8] ^= 1 << (bit % 8);
        Bytes::from(batch)
    };
    assert_eq!((0..8 * batch.len()).into_par_iter().find_first(|&bit| !is_refused(flipped(bit))), None);
    assert_eq!((0..batch.len()).find(|&length| !is_refused(batch.slice(..length))), None);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    /// The amounts are private and unbounded, so any first balance leads to any last one that has 32 bits.
    #[test]
    fn a_damaged_batch_is_refused_or_true(batch in damaged(&pack(&inputs(100, 5)).unwrap())) {
        if let Ok(split) = PURSE.split(&batch) {
            match check(&*PURSE, &split) {
                Ok(()) => {
                    prop_assert!(split.public_inputs[1].into_bigint().num_bits() <= 32);
                    prop_assert_eq!(split.public_inputs[2], Fr::from(5));
                }
                Err(broken) => prop_assert!(is_the_batchs_fault(&broken), "{broken:?}"),
            }
        }
    }

    #[test]
    fn a_slices_damaged_input_never_panics(
        damaged_inputs in Vec::from_iter(split(&inputs(100, 5)).inputs.iter().map(|input| damaged(input))),
    ) {
        (0..).zip(damaged_inputs).for_each(|(slice, input)| drop(PURSE.witness(slice, &input)));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn damaged_inputs_never_panic(json in damaged(inputs(100, 5).to_string().as_bytes())) {
        drop(PURSE.pack_steps(&json, LIMITS));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(60))]

    #[test]
    fn a_damaged_wasm_never_panics(wasm in damaged(&std::fs::read(&FILES.wasm).unwrap())) {
        let json = inputs(100, 1).to_string();
        drop(setup_with(&wasm, |files| &mut files.wasm).map(|circuit| circuit.pack_steps(json.as_bytes(), LIMITS)));
    }
}
