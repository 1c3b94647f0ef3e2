//! Step circuits: what a batch claims, and what is refused with which words.

use std::io::{Cursor, Write};
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};

use ark_bn254::Fr;
use ark_ff::{BigInteger, PrimeField};
use bytes::Bytes;
use proptest::prelude::*;
use rayon::prelude::*;
use serde_json::{Value, json};
use tempfile::TempDir;
use tutti_circom::{BatchStart, Circom, Files, Limits, Lowered, PackError, SetupError, Sink};
use tutti_circuit::batch::without_checksum;
use tutti_circuit::{Broken, Circuit, Split, check, split_in_pieces};
use tutti_testing::damaged;

use crate::{assert_says, assert_slices_cannot_be_swapped, compiler, is_the_batchs_fault, setup};

pub const CAPACITY: u32 = 9;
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

pub fn start(inputs: &Value) -> BatchStart {
    BatchStart { step_in: inputs["step_in"].clone(), batch_constants: inputs.get("batch_constants").cloned() }
}

pub fn changed(mut inputs: Value, change: impl FnOnce(&mut Value)) -> Value {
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
        assert!(without_checksum(&pack(&inputs).unwrap()).len() <= PURSE.batch_bytes_max());
        assert_eq!(split(&inputs).public_inputs, [10 * steps, 0, steps].map(Fr::from));
        check(&*PURSE, &split(&inputs)).unwrap();
    }
}

#[test]
fn steps_that_come_one_at_a_time_fill_slices_early_and_make_the_same_batch() {
    let circuit = Arc::new(setup::<Fr>(&FILES.r1cs, Some(CAPACITY), 7).unwrap());
    for count in [1, 5, CAPACITY as usize] {
        let inputs = inputs(100, count);
        let mut packer = circuit.step_packer(&start(&inputs), LIMITS).unwrap();
        let mut splitter = circuit.clone().splitter();
        let (mut body, mut early) = (Vec::new(), 0);
        for step in inputs["steps"].as_array().unwrap() {
            assert!(packer.extend(&[Default::default()]).is_err(), "a bad step is refused, and leaves no trace");
            packer.extend(&[step.as_object().unwrap().clone()]).unwrap();
            body.extend(packer.take().unwrap());
            early += splitter.advance(&body).unwrap().len();
        }
        // Only slice 0, a slice that is part full, and those after it wait for the end.
        assert!(early + 2 >= circuit.shape().active as usize * count / CAPACITY as usize, "{early} slices were early");
        body.extend(packer.finish().unwrap());
        let whole = circuit.pack_steps(inputs.to_string().as_bytes(), LIMITS).unwrap();
        assert_eq!(body, whole);
        assert_eq!(split_in_pieces(circuit.clone().splitter(), &whole, vec![7; whole.len()]), circuit.split(&whole));
    }
}

#[test]
fn a_batch_takes_the_smallest_size_that_holds_it_and_no_size_ends_anywhere_else() {
    // With the larger slices, the smallest size is slice 0 alone. With the smaller, a step spans several.
    for (rows_log2, count) in [(8, 3), (5, 4), (5, CAPACITY)] {
        let recipe =
            Lowered::<Fr>::new(&FILES, Some(CAPACITY)).unwrap().with_sizes(count).cut(rows_log2, None).unwrap();
        let circuit = Arc::new(Circom::<Fr>::new(&recipe).unwrap());
        assert_eq!(circuit.sizes().len(), count as usize);
        for steps in 1..=CAPACITY {
            let inputs = inputs(100, steps as usize);
            let (mut packer, mut body) = (circuit.step_packer(&start(&inputs), LIMITS).unwrap(), Vec::new());
            for step in inputs["steps"].as_array().unwrap() {
                packer.extend(&[step.as_object().unwrap().clone()]).unwrap();
                body.extend(packer.take().unwrap());
            }
            body.extend(packer.finish().unwrap());
            let split = split_in_pieces(circuit.clone().splitter(), &body.clone().into(), vec![3; body.len()]).unwrap();
            assert_eq!(split.inputs.len() as u32, circuit.sizes().smallest_for(steps.into()).unwrap().active);
            assert_eq!(split.public_inputs, [100, 100 - 10 * steps, steps].map(Fr::from));
            check(&*circuit, &split).unwrap();

            // The end and the count. A higher start would be a true claim, with a larger private spend.
            for index in [1, 2] {
                let (mut forged, mut first_input) = (split.clone(), split.inputs[0].to_vec());
                forged.public_inputs[index] += Fr::from(1);
                first_input[32 * index + 31] += 1;
                forged.inputs[0] = first_input.into();
                let broken = check(&*circuit, &forged).unwrap_err();
                assert!(matches!(broken, Broken::Copy { .. } | Broken::Gate { .. }), "{steps} steps: {broken}");
            }
        }
    }
}

#[test]
fn steps_may_follow_one_another_in_a_pipe() {
    let inputs = inputs(100, 5);
    let lines = format!("{{\"step_in\": [100]}}{}", format!("\n{}", inputs["steps"][0]).repeat(5));
    for json in [lines, inputs.to_string()] {
        let mut written = Vec::new();
        let batch = PURSE.stream_steps(Cursor::new(json.clone()), &mut written, LIMITS).unwrap();
        assert_eq!(batch, pack(&inputs).unwrap());
        assert_eq!(batch, written);
        assert_eq!(batch, PURSE.pack_steps(json.as_bytes(), LIMITS).unwrap());
    }
}

#[test]
fn one_step_too_many_fails_the_whole_batch_from_a_file_or_a_pipe() {
    let json = inputs(1000, CAPACITY as usize).to_string() + &inputs(1000, 1)["steps"][0].to_string();
    assert_says(PURSE.pack_steps(json.as_bytes(), LIMITS), "not 10, so none was packed");

    let mut written = Vec::new();
    assert_says(PURSE.stream_steps(Cursor::new(json.clone()), &mut written, LIMITS), "not 10, so none was packed");
    assert!(PURSE.split(&written.into()).is_err());

    let dir = TempDir::new().unwrap();
    let file = dir.path().join("batch");
    assert_says(PURSE.stream_steps_to(Cursor::new(json), Sink::File(&file), LIMITS), "none was packed");
    assert!(!file.exists());
}

#[test]
fn a_batch_has_constants_and_accumulators_of_its_own() {
    let dir = TempDir::new().unwrap();
    for (optimisation, rows_log2) in [("--O1", 4), ("--O2", 5)] {
        let r1cs = compiler::compile("fees", "bn128", optimisation, dir.path());
        let circuit = Arc::new(setup::<Fr>(&r1cs, Some(6), rows_log2).unwrap());
        assert_eq!(circuit.state_length(), 1);
        let pack = |inputs: &Value| circuit.pack_steps(inputs.to_string().as_bytes(), LIMITS);
        let inputs = json!({"step_in": [50], "batch_constants": [3, 10], "steps": [{"amount": 1}, {"amount": 2}, {"amount": 4}]});
        let split = circuit.split(&pack(&inputs).unwrap()).unwrap();
        assert_eq!(split.public_inputs, [50, 57, 3, 3, 10, 21, 124].map(Fr::from));
        check(&*circuit, &split).unwrap();

        // The constants are known from the start, so they keep no slice waiting.
        let mut packer = circuit.step_packer(&start(&inputs), LIMITS).unwrap();
        packer.extend(&vec![inputs["steps"][0].as_object().unwrap().clone(); 5]).unwrap();
        let mut body = packer.take().unwrap().to_vec();
        assert!(!circuit.clone().splitter().advance(&body).unwrap().is_empty());
        body.extend(packer.finish().unwrap());
        check(&*circuit, &circuit.split(&body.into()).unwrap()).unwrap();

        let with = |change: fn(&mut Value)| pack(&changed(inputs.clone(), change));
        let other_rate = circuit.split(&with(|v| v["batch_constants"][0] = json!(4)).unwrap()).unwrap();
        assert_eq!(other_rate.public_inputs, [50, 57, 3, 4, 10, 28, 124].map(Fr::from));
        let mixed = Split { inputs: [&split.inputs[..1], &other_rate.inputs[1..]].concat(), ..split };
        assert!(matches!(check(&*circuit, &mixed), Err(Broken::Copy { .. })));
        let given = with(|v| v["steps"][1] = json!({"amount": 2, "step_out": [53], "batch_out": [9, 12]}));
        assert_eq!(given.unwrap(), pack(&inputs).unwrap());
        assert_says(with(|v| v["steps"][1]["step_out"] = json!([53])), "step 1: `batch_out` takes 2 values, not 0");
        assert_says(with(|v| v["batch_constants"] = json!(null)), "`batch_constants` takes 2 values, not 0");
        assert_says(with(|v| v["steps"][0]["batch_in"] = json!([0, 0])), "no private input named `batch_in`");
    }
}

#[test]
fn public_signals_in_another_order_are_refused() {
    let dir = TempDir::new().unwrap();
    let r1cs = compiler::compile("misordered", "bn128", "--O1", dir.path());
    assert_says(setup::<Fr>(&r1cs, Some(2), 5), "in that order");
    std::fs::remove_file(r1cs.with_extension("sym")).unwrap();
    assert_says(setup::<Fr>(&r1cs, Some(2), 5), "compile with --sym");
}

#[test]
fn a_step_whose_state_is_private_is_refused() {
    let dir = TempDir::new().unwrap();
    // In the second, the public input has the other name that a state may have.
    for changes in [&[][..], &[("fee", "ivc_input")]] {
        let r1cs = compiler::compile_changed("private_state", changes, dir.path());
        assert_says(setup::<Fr>(&r1cs, Some(2), 5), "`step_in` is a private input");
    }
}

#[test]
fn private_constants_or_accumulators_are_refused_whatever_an_old_sym_file_says() {
    let dir = TempDir::new().unwrap();
    let old_sym = std::fs::read(compiler::compile("fees", "bn128", "--O1", dir.path()).with_extension("sym")).unwrap();
    for (private, public) in [("batch_constants", "batch_in, other]"), ("batch_in", "other, batch_constants]")] {
        let declaration = format!("signal input {private}[2];");
        let with_other = format!("{declaration} signal input other[2];");
        let changes = [(&*declaration, &*with_other), ("batch_in, batch_constants]", public)];
        let r1cs = compiler::compile_changed("fees", &changes, dir.path());
        std::fs::write(r1cs.with_extension("sym"), &old_sym).unwrap();
        assert_says(setup::<Fr>(&r1cs, Some(2), 5), &format!("`{private}` is a private input"));
    }
}

#[test]
fn a_step_whose_output_is_not_its_step_out_is_refused() {
    let dir = TempDir::new().unwrap();
    let other_output = "signal step_out[1]; signal output paid <== fee[0] * step_in[0];";
    let changes = [("public [fee]", "public [step_in]"), ("signal output step_out[1];", other_output)];
    let r1cs = compiler::compile_changed("private_state", &changes, dir.path());
    assert_says(setup::<Fr>(&r1cs, Some(2), 5), "public signals are not step_out");
    std::fs::remove_file(r1cs.with_extension("sym")).unwrap();
    assert_says(setup::<Fr>(&r1cs, Some(2), 5), "compile with --sym");
}

/// An `.r1cs` has no names, so setup cannot tell that the other two files are from an earlier compilation.
#[test]
fn an_old_wasm_and_sym_give_no_batch_unless_the_r1cs_agrees_with_them() {
    let [old, new] = [(); 2].map(|()| TempDir::new().unwrap());
    let sound = [("public [fee]", "public [step_in]")];
    let r1cs = compiler::compile_changed("private_state", &sound, old.path());
    let bytes = |path: &std::path::Path| std::fs::read(path).unwrap();

    // With the two names swapped, the state is private. Yet all three files are then those of the sound step.
    let swapped = [sound[0], ("step_in", "was_state"), ("fee", "step_in"), ("was_state", "fee")];
    assert!(bytes(&compiler::compile_changed("private_state", &swapped, new.path())) == bytes(&r1cs));

    std::fs::copy(compiler::compile_changed("private_state", &[], new.path()), &r1cs).unwrap();
    let inputs = json!({"step_in": [5], "steps": [{"fee": 1}]}).to_string();
    assert_says(setup::<Fr>(&r1cs, Some(2), 5).unwrap().pack_steps(inputs.as_bytes(), LIMITS), "does not hold");
}

#[test]
fn a_state_that_is_a_bus_may_be_given_as_an_object() {
    let dir = TempDir::new().unwrap();
    let circuit = setup::<Fr>(&compiler::compile("bus_state", "bn128", "--O1", dir.path()), Some(2), 6).unwrap();
    let pack = |inputs: &Value| circuit.pack_steps(inputs.to_string().as_bytes(), LIMITS);
    let steps = json!([{"factor": 10}, {"factor": 2}]);
    let flat = pack(&json!({"step_in": [1, 2, 3, 4, 5, 6], "batch_constants": [7, 8, 9], "steps": steps})).unwrap();

    let point = |y: u32, x: [u32; 2]| json!({"x": x, "y": y});
    let (step_in, constants) = ([point(1, [2, 3]), point(4, [5, 6])], point(7, [8, 9]));
    let mut inputs = json!({"step_in": step_in, "batch_constants": constants, "steps": steps});
    assert_eq!(pack(&inputs).unwrap(), flat);
    inputs["steps"][0]["step_out"] = json!([point(10, [2, 3]), point(40, [5, 6])]);
    inputs["steps"][0]["batch_out"] = constants;
    assert_eq!(pack(&inputs).unwrap(), flat);

    let with = |change: fn(&mut Value)| pack(&changed(inputs.clone(), change));
    assert_says(with(|v| v["step_in"][1] = json!({"y": 4})), "`step_in` takes 6 values, not 4");
    assert_says(with(|v| v["step_in"][1]["x"] = json!([5])), "`step_in[1].x` takes 2 values, not 1");
    assert_says(with(|v| v["step_in"][1]["z"] = json!(0)), "`step_in[1].z` is no field");
    assert_says(with(|v| v["steps"][0]["step_out"][0]["y"] = json!(11)), "step 0: its step_out is not the one");
}

#[test]
fn a_circuit_that_is_compiled_again_during_setup_keeps_its_own_hash() {
    let dir = TempDir::new().unwrap();
    let files = Files { r1cs: dir.path().join("r1cs"), wasm: dir.path().join("wasm"), sym: FILES.sym.clone() };
    std::fs::copy(&FILES.r1cs, &files.r1cs).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&files.wasm).status().unwrap().success());
    // Setup opens the wasm after the .r1cs, and waits there until the pipe is closed.
    let Files { r1cs, wasm, .. } = files.clone();
    std::thread::spawn(move || {
        let mut pipe = std::fs::File::create(&wasm).unwrap();
        for path in [&r1cs, &wasm] {
            std::fs::remove_file(path).unwrap();
            std::fs::write(path, "another circuit").unwrap();
        }
        pipe.write_all(&std::fs::read(&FILES.wasm).unwrap()).unwrap();
    });
    let recipe = Lowered::<Fr>::new(&files, Some(2)).unwrap().cut(8, None).unwrap();
    assert_eq!(tutti_circom::Params::of(&recipe).unwrap().source, FILES.digest(true).unwrap());
}

#[test]
fn the_count_of_steps_cannot_be_another() {
    let batch = Bytes::from(without_checksum(&pack(&inputs(100, 5)).unwrap()));
    let count_at = batch.len() - PURSE.split(&batch).unwrap().inputs[0].len() + 3 * 32 - 1;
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

/// A batch of one step, in a file and in a pipe, with some of its text changed.
fn pack_edited(from: &str, to: &str) -> [Result<Bytes, PackError>; 3] {
    let step = r#"{"spends": [{"amount": 4, "fee": 1}, {"amount": 6, "fee": -1}], "spin": 3}"#;
    let [listed, lines] =
        [format!(r#"{{"step_in": [100], "steps": [{step}]}}"#), format!(r#"{{"step_in": [100]}} {step}"#)].map(
            |json| {
                assert!(json.contains(from));
                json.replacen(from, to, 1)
            },
        );
    let piped = PURSE.stream_steps(Cursor::new(lines.clone()), Vec::new(), LIMITS);
    [PURSE.pack_steps(listed.as_bytes(), LIMITS), PURSE.pack_steps(lines.as_bytes(), LIMITS), piped]
}

#[test]
fn an_input_that_could_mean_two_things_is_refused() {
    for (from, to, words) in [
        (r#""spin": 3"#, r#""spin": 2, "spin": 3"#, "the key `spin` is repeated at line 1"),
        (r#""fee": 1"#, r#""fee": 1, "fee": 1"#, "the key `fee` is repeated at line 1"),
        ("[100]", r#"[100], "step_in": [200]"#, "duplicate field `step_in`"),
        (r#""spin": 3"#, r#""spin": 3, "spends[0].fee": 1"#, "`spends[0].fee` is given twice"),
        (r#""spin": 3"#, r#""spin": 3, "step_out": [90], "ivc_output": [1]"#, "`ivc_output` is given twice"),
        ("-1", r#""-+1""#, r#"`spends[1].fee` is "-+1""#),
        ("-1", r#""0x+1""#, r#"`spends[1].fee` is "0x+1""#),
        ("[100]", "[[100], []]", "`step_in` is a ragged array"),
        (r#""spin": 3"#, r#""spin": [3, []]"#, "`spin` is a ragged array"),
        ("}],", "}, []],", "`spends` is a ragged array"),
    ] {
        pack_edited(from, to).into_iter().for_each(|packed| assert_says(packed, words));
    }
}

#[test]
fn an_input_is_the_same_however_it_is_spelled() {
    let minus_one = (-Fr::from(1)).to_string();
    for (from, to) in [("-1", &*minus_one), ("100", r#""0X64""#), ("100", r#""0b1100100""#), ("{", "\u{feff}{")] {
        for packed in pack_edited(from, to) {
            assert_eq!(packed.unwrap(), pack(&inputs(100, 1)).unwrap(), "{to}");
        }
    }
}

/// Only circom 2.3 and later raise this exception, so the test makes each failed assertion of the purse raise it.
#[test]
fn a_division_by_zero_is_named() {
    // `i32.const CODE`, and then `return`.
    let [assertion, division] = [4, 8].map(|code| [0x41, code, 0x0f]);
    let original = std::fs::read(&FILES.wasm).unwrap();
    let mut wasm = original.clone();
    for (at, _) in original.windows(3).enumerate().filter(|&(_, bytes)| bytes == assertion) {
        wasm[at..at + 3].copy_from_slice(&division);
    }
    let circuit = setup_with(&wasm, |files| &mut files.wasm).unwrap();
    assert_says(circuit.pack_steps(inputs(5, 1).to_string().as_bytes(), LIMITS), "step 0: a division by zero");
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
    fn a_damaged_batch_is_refused_or_true(batch in damaged(&without_checksum(&pack(&inputs(100, 5)).unwrap()))) {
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
