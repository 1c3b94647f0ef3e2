//! Steps that the cluster runs, against the same steps run by `pack`, and as `.wtns` files.

use std::io::Cursor;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};

use ark_bn254::Fr;
use bytes::Bytes;
use proptest::prelude::*;
use serde_json::{Value, json};
use tempfile::TempDir;
use tutti_circom::{Circom, Files, Limits, Lowered, PackError, RunBy};
use tutti_circuit::batch::without_checksum;
use tutti_circuit::{Circuit, Recipe, check, is_node_asset, split_in_pieces};
use tutti_testing::damaged;

use crate::steps::{CAPACITY, changed, start};
use crate::{assert_same_witness, assert_says, compiler, is_the_batchs_fault, setup};

/// The purse, with a constraint on `spin`, so that the compiler keeps that input and the solver serves.
static FILES: LazyLock<Files> = LazyLock::new(|| {
    // A static is never dropped, so these files go where cargo will clear them away.
    let dir = PathBuf::from(env!("CARGO_TARGET_TMPDIR")).join("solvable-purse");
    std::fs::create_dir_all(&dir).unwrap();
    let changes = [("spun === spin;", "spun === spin; signal square <== spin * spin;")];
    Files::find(&compiler::compile_changed("purse", &changes, &dir))
});
static RECIPE: LazyLock<Recipe> =
    LazyLock::new(|| Lowered::<Fr>::new(&FILES, Some(CAPACITY)).unwrap().cut(8, None).unwrap());
static PURSE: LazyLock<Circom<Fr>> = LazyLock::new(|| Circom::new(&RECIPE).unwrap());

/// Steps of the purse that each spend 10, in different parts, and give their states.
fn inputs(balance: i32, steps: i32) -> Value {
    let step = |k: i32| {
        let spends = json!([{"amount": k, "fee": 1}, {"amount": 7 - k, "fee": 2}]);
        json!({"spends": spends, "spin": k, "step_out": [balance - 10 * k]})
    };
    json!({"step_in": [balance], "steps": Vec::from_iter((1..=steps).map(step))})
}

fn pack(circuit: &Circom<Fr>, inputs: &Value) -> Result<Bytes, PackError> {
    circuit.pack_steps(inputs.to_string().as_bytes(), RunBy::Cluster)
}

fn pack_as_hints(circuit: &Circom<Fr>, inputs: &Value) -> Bytes {
    circuit.pack_steps(inputs.to_string().as_bytes(), Limits::default()).unwrap()
}

/// What the cluster would say of steps that `pack` has taken. The solver must not change that.
fn verdict(circuit: &Circom<Fr>, inputs: &Value) -> Result<(), tutti_circuit::Broken> {
    let [by_wasm, by_solver] =
        [RunBy::Cluster, RunBy::ClusterSkippingAsserts].map(|it| verdict_by(it, circuit, inputs));
    assert_eq!(format!("{by_wasm:?}"), format!("{by_solver:?}"));
    by_wasm
}

fn verdict_by(run_by: RunBy, circuit: &Circom<Fr>, inputs: &Value) -> Result<(), tutti_circuit::Broken> {
    check(circuit, &circuit.split(&circuit.pack_steps(inputs.to_string().as_bytes(), run_by).unwrap()).unwrap())
}

#[test]
fn workers_find_the_witness_that_pack_would_at_every_length_and_size() {
    // A slice holds several steps, about one, or a part of one.
    for (rows_log2, sizes) in [(8, 1), (8, 3), (6, 1), (5, 4), (5, CAPACITY)] {
        let recipe = Lowered::<Fr>::new(&FILES, Some(CAPACITY)).unwrap().with_sizes(sizes).cut(rows_log2, None);
        let circuit = Arc::new(Circom::<Fr>::new(&recipe.unwrap()).unwrap());
        for steps in 1..=CAPACITY as i32 {
            // The balance ends at 0, where no further step is valid: padding must not need one.
            let inputs = inputs(10 * steps, steps);
            let whole = assert_same_witness(&circuit, &inputs);

            let mut packer = circuit.step_packer(&start(&inputs), RunBy::Cluster).unwrap();
            let mut body = Vec::new();
            for step in inputs["steps"].as_array().unwrap() {
                assert!(packer.extend(&[Default::default()]).is_err(), "a bad step is refused, and leaves no trace");
                packer.extend(&[step.as_object().unwrap().clone()]).unwrap();
                body.extend(packer.take().unwrap());
            }
            let early = circuit.clone().splitter().advance(&body).unwrap().len();
            assert!(early + 2 >= (circuit.shape().active * steps as u32 / CAPACITY) as usize, "{early} were early");
            body.extend(packer.finish().unwrap());
            assert_eq!(body, whole);
            assert_eq!(
                split_in_pieces(circuit.clone().splitter(), &whole, vec![7; whole.len()]),
                circuit.split(&whole)
            );
        }
    }
}

#[test]
fn constants_accumulators_buses_and_sonobes_names_give_the_same_witness() {
    let point = |y: u32, x: [u32; 2]| json!({"x": x, "y": y});
    let fees = json!({"step_in": [50], "batch_constants": [3, 10], "steps": [
        {"amount": 1, "step_out": [51], "batch_out": [3, 1]},
        {"amount": 2, "step_out": [53], "batch_out": [9, 12]},
    ]});
    let buses = json!({"step_in": [point(1, [2, 3]), point(4, [5, 6])], "batch_constants": point(7, [8, 9]), "steps": [
        {"factor": 10, "step_out": [10, 2, 3, 40, 5, 6], "batch_out": point(7, [8, 9])},
    ]});
    let sonobe = json!({"ivc_input": [2], "steps": [{"external_inputs": [3, 1], "ivc_output": [7]}]});
    // With 2^3 rows, the head of `fees` reaches into slice 1.
    for (name, inputs, least_rows_log2) in [("fees", fees, 3), ("bus_state", buses, 5), ("sonobe", sonobe, 2)] {
        let dir = TempDir::new().unwrap();
        let r1cs = compiler::compile(name, "bn128", "--O1", dir.path());
        for (capacity, rows_log2) in [(2, least_rows_log2), (5, least_rows_log2), (5, least_rows_log2 + 2)] {
            assert_same_witness(&setup::<Fr>(&r1cs, Some(capacity), rows_log2).unwrap(), &inputs);
        }
    }
}

#[test]
fn pack_reads_only_the_signals_names_and_a_node_only_the_files_that_it_keeps() {
    let with_only = |is_kept: fn(&str) -> bool| {
        let read = |name: &String| if is_kept(name) { RECIPE.assets.read(name).unwrap() } else { Bytes::new() };
        let files = RECIPE.assets.hashes().keys().map(|name| (name.clone(), read(name)));
        let source = Arc::new(std::collections::BTreeMap::from_iter(files));
        let assets = tutti_circuit::Assets::new(RECIPE.assets.hashes().clone(), source);
        Circom::<Fr>::new(&Recipe { assets, ..RECIPE.clone() }).unwrap()
    };
    let (client, node) = (with_only(|name| name == "signals"), with_only(is_node_asset));
    check(&node, &node.split(&pack(&client, &inputs(100, 5)).unwrap()).unwrap()).unwrap();
}

#[test]
fn the_first_bad_step_or_wrong_state_is_named_by_its_own_slice() {
    for rows_log2 in [5, 8] {
        let circuit = setup::<Fr>(&FILES.r1cs, Some(CAPACITY), rows_log2).unwrap();
        for step in 0..8 {
            let wrong = changed(inputs(100, 8), |v| v["steps"][step]["step_out"] = json!([1]));
            assert_says(verdict(&circuit, &wrong), &format!("step {step}: its step_out is not the one"));
            let overdrawn = inputs(10 * step as i32 + 5, 8);
            assert_says(
                verdict(&circuit, &overdrawn),
                &format!("step {step}: an assertion failed, in template Num2Bits"),
            );
        }
    }
}

#[test]
fn a_wrong_accumulator_is_not_called_a_wrong_state() {
    let dir = TempDir::new().unwrap();
    let circuit = setup::<Fr>(&compiler::compile("fees", "bn128", "--O1", dir.path()), Some(2), 5).unwrap();
    let step = json!({"amount": 1, "step_out": [51], "batch_out": [3, 2]});
    let inputs = json!({"step_in": [50], "batch_constants": [3, 10], "steps": [step]});
    assert_says(verdict(&circuit, &inputs), "step 0: its batch_out is not the one");
    assert_says(circuit.pack_steps(inputs.to_string().as_bytes(), Limits::default()), "step 0: its batch_out");
}

#[test]
fn the_keys_fix_a_steps_fuel_and_pack_serves_a_step_that_needs_more() {
    let dir = TempDir::new().unwrap();
    // The constraints give no square root.
    let changes = [("spun === spin;", "signal square <== spin * spin; spun * spun === square;")];
    let files = Files::find(&compiler::compile_changed("purse", &changes, dir.path()));
    let mut recipe = Lowered::<Fr>::new(&files, Some(CAPACITY)).unwrap().cut(8, None).unwrap();
    recipe.params["in_cluster"]["limits"]["fuel_max"] = json!(1_000_000);
    let circuit = Circom::<Fr>::new(&recipe).unwrap();
    assert!(!circuit.params().in_cluster.unwrap().is_solvable);
    assert_same_witness(&circuit, &inputs(100, 5));

    let slow = changed(inputs(100, 5), |v| v["steps"][4]["spin"] = json!(100_000));
    assert_says(verdict(&circuit, &slow), "step 4: it ran more than 1000000 wasm");
    check(&circuit, &circuit.split(&pack_as_hints(&circuit, &slow)).unwrap()).unwrap();
}

#[test]
fn an_output_that_the_constraints_leave_open_is_the_wasms() {
    let dir = TempDir::new().unwrap();
    let circuit = setup::<Fr>(&compiler::compile("ratio", "bn128", "--O1", dir.path()), Some(4), 4).unwrap();
    assert!(circuit.params().in_cluster.unwrap().is_solvable);
    let ending_at = |total: u32| {
        let steps = [(6, 2, 3), (0, 5, 4), (0, 0, total)].map(|(a, b, end)| json!({"a": a, "b": b, "step_out": [end]}));
        json!({"step_in": [0], "steps": steps})
    };
    assert_same_witness(&circuit, &ending_at(12));
    assert_says(verdict(&circuit, &ending_at(5)), "step 2: its step_out is not the one");
}

#[test]
fn a_sum_with_two_sets_of_bits_is_the_wasms_unless_the_constraints_refuse_one() {
    let dir = TempDir::new().unwrap();
    let circuit = setup::<Fr>(&compiler::compile("halves", "bn128", "--O1", dir.path()), Some(2), 11).unwrap();
    let step = |low: &str, high: &str, end: u32| json!({"step_in": [0], "steps": [{"low": low, "high": high, "step_out": [end]}]});
    // The halves of the field's order plus 1.
    let (low, high) = ("0x2833e84879b9709143e1f593f0000002", "0x60c89ce5c263405370a08b6d0302b0ba");
    assert_same_witness(&circuit, &step(low, high, 0));
    assert_says(verdict(&circuit, &step(low, high, 1)), "step 0: its step_out is not the one");

    // With next to no fuel, only the solver can pass this step.
    let strict = [("    sum ===", "    AliasCheck()(bits);\n    sum ===")];
    let files = Files::find(&compiler::compile_changed("halves", &strict, dir.path()));
    let mut recipe = Lowered::<Fr>::new(&files, Some(2)).unwrap().cut(12, None).unwrap();
    recipe.params["in_cluster"]["limits"]["fuel_max"] = json!(1000);
    let circuit = Circom::<Fr>::new(&recipe).unwrap();
    assert_says(verdict_by(RunBy::Cluster, &circuit, &step("1", "0", 1)), "more than 1000 wasm");
    verdict_by(RunBy::ClusterSkippingAsserts, &circuit, &step("1", "0", 1)).unwrap();
}

#[test]
fn an_input_that_the_compiler_has_dropped_is_still_checked() {
    let dir = TempDir::new().unwrap();
    let changes = [("signal input a, b;", "signal input a, b, copy; copy === step_in[0];")];
    let circuit = setup::<Fr>(&compiler::compile_changed("ratio", &changes, dir.path()), Some(2), 5).unwrap();
    let with_copy = |copy: u32| json!({"step_in": [1], "steps": [{"a": 6, "b": 2, "copy": copy, "step_out": [4]}]});
    assert_same_witness(&circuit, &with_copy(1));
    assert_says(verdict(&circuit, &with_copy(2)), "step 0: an assertion failed");
}

#[test]
fn a_step_that_breaks_only_an_assert_is_refused_by_the_cluster_too() {
    let dir = TempDir::new().unwrap();
    let changes = [("signal input a, b;", "signal input a, b; assert(a != 8);")];
    let circuit = setup::<Fr>(&compiler::compile_changed("ratio", &changes, dir.path()), Some(2), 5).unwrap();
    let halving = |a: u32| json!({"step_in": [1], "steps": [{"a": a, "b": 2, "step_out": [1 + a / 2]}]});
    assert_same_witness(&circuit, &halving(6));
    assert_says(
        circuit.pack_steps(halving(8).to_string().as_bytes(), Limits::default()),
        "step 0: an assertion failed",
    );
    assert_says(verdict_by(RunBy::Cluster, &circuit, &halving(8)), "step 0: an assertion failed");
    verdict_by(RunBy::ClusterSkippingAsserts, &circuit, &halving(8)).unwrap();
}

#[test]
fn a_batch_does_not_fit_keys_that_have_its_constraints_and_another_wasm() {
    let with = |change: (&str, &str), sizes| {
        let dir = TempDir::new().unwrap();
        let files = Files::find(&compiler::compile_changed("ratio", &[change], dir.path()));
        let recipe = Lowered::<Fr>::new(&files, Some(8)).unwrap().with_sizes(sizes).cut(5, None).unwrap();
        (std::fs::read(&files.r1cs).unwrap(), Circom::<Fr>::new(&recipe).unwrap())
    };
    let halving = json!({"step_in": [1], "steps": [{"a": 6, "b": 2, "step_out": [4]}]});
    for (change, sizes) in [(("input a, b;", "input a, b; assert(a != 8);"), 1), ((": 7 ", ": 9 "), 2)] {
        let ((old_r1cs, old), (new_r1cs, new)) = (with(("", ""), sizes), with(change, sizes));
        assert!(old_r1cs == new_r1cs);
        for (own, other) in [(&old, &new), (&new, &old)] {
            assert_says(other.split(&assert_same_witness(own, &halving)), "for another circuit");
        }
    }
}

/// Keys with no mark of vetting are from before the header depended on the wasm.
#[test]
fn steps_are_run_by_no_wasm_that_their_batch_does_not_name() {
    let names = RECIPE.assets.hashes().keys().filter(|name| !name.starts_with("vetted-"));
    let assets = names.map(|name| (name.clone(), RECIPE.assets.read(name).unwrap())).collect();
    let early = Arc::new(Circom::<Fr>::new(&Recipe { assets, ..RECIPE.clone() }).unwrap());
    for run_by in [RunBy::Cluster, RunBy::ClusterSkippingAsserts] {
        let json = inputs(100, 5).to_string();
        let of_steps = PURSE.pack_steps(json.as_bytes(), run_by).unwrap();
        assert_says(early.clone().splitter().finish(&of_steps), "Pack it again");
        let mut saved = early.clone().splitter();
        saved.expect_saved();
        assert_says(check(&*early, &saved.finish(&of_steps).unwrap()), "Pack it again");

        let packed_again = early.pack_steps(json.as_bytes(), run_by).unwrap();
        check(&*early, &early.clone().splitter().finish(&packed_again).unwrap()).unwrap();
    }
}

#[test]
fn setup_knows_the_smallest_slices_in_which_the_cluster_runs_a_step() {
    let lowered = Lowered::<Fr>::new(&FILES, Some(CAPACITY)).unwrap();
    let least = lowered.rows_log2_to_run_steps().unwrap();
    let runs_steps = |rows_log2| lowered.estimate(rows_log2, None).unwrap().in_cluster.is_some();
    assert_eq!([least - 1, least].map(runs_steps), [false, true]);
}

#[test]
fn pack_runs_steps_that_give_no_state_and_steps_that_span_many_slices() {
    let without =
        |step: usize| changed(inputs(100, 5), |v| drop(v["steps"][step].as_object_mut().unwrap().remove("step_out")));
    let piped = |inputs: Value| PURSE.stream_steps(Cursor::new(inputs.to_string()), Vec::new(), RunBy::Cluster);
    let hints = pack_as_hints(&PURSE, &inputs(100, 5));
    assert_eq!([0, 3].map(|step| pack(&PURSE, &without(step)).unwrap()), [&hints; 2]);
    // In a pipe, the first step decides.
    assert_eq!(piped(without(0)).unwrap(), hints);
    assert_eq!(piped(without(3)).unwrap(), pack(&PURSE, &inputs(100, 5)).unwrap());
    assert_says(piped(changed(without(3), |v| v["steps"][3]["spends"][0]["fee"] = json!(99))), "step 3: an assertion");
    let misleading = changed(without(3), |v| v["steps"][2]["step_out"] = json!([1]));
    assert_says(piped(misleading), "step 2: its step_out is not the one");

    let thin = setup::<Fr>(&FILES.r1cs, Some(CAPACITY), 4).unwrap();
    assert_eq!(pack(&thin, &inputs(100, 5)).unwrap(), pack_as_hints(&thin, &inputs(100, 5)));
}

#[test]
fn pack_still_names_an_input_of_the_wrong_form() {
    let with = |change: fn(&mut Value)| pack(&PURSE, &changed(inputs(100, 5), change));
    assert_says(pack(&PURSE, &inputs(100, 0)), "1 to 9 steps, not 0");
    assert_says(pack(&PURSE, &inputs(100, 10)), "1 to 9 steps, not 10");
    assert_says(with(|v| v["step_in"] = json!([1, 2])), "`step_in` takes 1 values, not 2");
    assert_says(with(|v| v["steps"][0]["spun"] = json!(1)), "step 0: the circuit has no private input named `spun`");
    assert_says(with(|v| v["steps"][0]["step_in"] = json!([1])), "no private input named `step_in`");
    assert_says(
        with(|v| v["steps"][0]["spends"] = json!([])),
        "takes 5 private input values, not 1; give `spends[0].amount`",
    );
    assert_says(
        with(|v| v["steps"][2]["spun"] = json!(1)),
        "step 2 has other signals than step 0: only one of them has `spun`",
    );
    assert_says(with(|v| v["steps"][2]["spin"] = json!([1, 2])), "step 2: `spin` takes 1 values, not 2");
    assert_says(with(|v| v["steps"][4]["spin"] = json!("9".repeat(77))), "step 4: a value of `spin` is");
    let overlapping =
        |v: &mut Value| v["steps"][0] = json!({"spends": [1, 1, 6, 2], "spends[0].fee": 1, "step_out": [90]});
    assert_says(with(overlapping), "`spends[0].fee` is given twice");
}

#[test]
fn steps_may_come_as_one_wtns_each() {
    let dir = TempDir::new().unwrap();
    let r1cs = compiler::compile("fees", "bn128", "--O1", dir.path());
    let circuit = Circom::<Fr>::new(
        &Lowered::<Fr>::new(&Files::find(&r1cs), Some(6)).unwrap().with_sizes(2).cut(4, None).unwrap(),
    )
    .unwrap();
    let [first, second, dearer] =
        [(50, [0, 0], 3, 1), (51, [3, 1], 3, 2), (51, [3, 1], 4, 2)].map(|(state, sums, rate, amount)| {
            let input = json!({"step_in": [state], "batch_in": sums, "batch_constants": [rate, 10], "amount": amount});
            compiler::witness(&r1cs, &input.to_string(), &format!("{state}-{rate}.wtns"))
        });
    let inputs = json!({"step_in": [50], "batch_constants": [3, 10], "steps": [{"amount": 1}, {"amount": 2}]});
    assert_eq!(circuit.pack_step_witnesses(&[&first, &second]).unwrap(), pack_as_hints(&circuit, &inputs));

    for (files, step) in [(&[&second, &first], 0), (&[&first, &first], 1), (&[&first, &dearer], 1)] {
        let words = format!("step {step}, in {}: it does not start where", files[step].display());
        assert_says(circuit.pack_step_witnesses(files), &words);
    }
    assert_says(circuit.pack_step_witnesses(&[&first; 7]), "1 to 6 steps, not 7");
    let mut bytes = std::fs::read(&second).unwrap();
    bytes[76 + 32] += 1;
    std::fs::write(&second, &bytes).unwrap();
    assert_says(circuit.pack_step_witnesses(&[&first, &second]), "main.step_out[0]");
    std::fs::write(&second, &bytes[..bytes.len() - 1]).unwrap();
    assert_says(circuit.pack_step_witnesses(&[&first, &second]), "the witness is cut short");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn a_damaged_batch_of_steps_is_refused_or_true(batch in damaged(&without_checksum(&pack(&PURSE, &inputs(100, 5)).unwrap()))) {
        // A damaged step may spin for as long as its fuel lasts.
        static HASTY: LazyLock<Circom<Fr>> = LazyLock::new(|| {
            let mut recipe = RECIPE.clone();
            recipe.params["in_cluster"]["limits"]["fuel_max"] = json!(1_000_000);
            Circom::new(&recipe).unwrap()
        });
        if let Ok(split) = HASTY.split(&batch) {
            match check(&*HASTY, &split) {
                Ok(()) => prop_assert_eq!(&split.public_inputs[1..], [50, 5].map(Fr::from)),
                Err(broken) => prop_assert!(is_the_batchs_fault(&broken), "{broken:?}"),
            }
        }
    }
}
