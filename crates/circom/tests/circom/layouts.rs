//! Slots chain a step's values by their places, so what a step gives must be laid out as what it takes.

use ark_bn254::Fr;
use serde_json::json;
use tempfile::TempDir;
use tutti_circom::{Circom, Limits, SetupError};
use tutti_circuit::Circuit;

use crate::{assert_says, compiler, setup};

const AFTER: &str = "bus After() { signal balance; signal count; }";

fn ledger_with(changes: &[(&str, &str)]) -> Result<Circom<Fr>, SetupError> {
    let dir = TempDir::new().unwrap();
    setup::<Fr>(&compiler::compile_changed("ledger", changes, dir.path()), Some(2), 6)
}

#[test]
fn fields_in_another_order_or_with_other_names_are_refused() {
    let state = [(AFTER, "bus After() { signal count; signal balance; }")];
    assert_says(ledger_with(&state), "`step_out.count` would become the next one's `step_in.balance`");
    let sums = [("FeesAfter() { signal paid; signal squares; }", "FeesAfter() { signal squares; signal paid; }")];
    assert_says(ledger_with(&sums), "`batch_out.squares` would become the next one's `batch_in.paid`");
    let renamed = [(AFTER, "bus After() { signal left; signal count; }"), ("step_out.balance", "step_out.left")];
    assert_says(ledger_with(&renamed), "`step_out.left` would become");
}

#[test]
fn arrays_of_other_dimensions_are_refused() {
    let dir = TempDir::new().unwrap();
    let r1cs = compiler::compile("transposing", "bn128", "--O1", dir.path());
    assert_says(setup::<Fr>(&r1cs, Some(2), 6), "`step_out[1][0]` would become the next one's `step_in[0][2]`");
}

#[test]
fn a_bus_is_chained_to_its_like_or_to_a_flat_array() {
    let flat = [
        ("output After() step_out", "signal output step_out[2]"),
        ("step_out.balance", "step_out[0]"),
        ("step_out.count", "step_out[1]"),
    ];
    for changes in [&[][..], &flat] {
        let circuit = ledger_with(changes).unwrap();
        let inputs = json!({"step_in": {"balance": 10, "count": 1000}, "steps": [{"fee": 1}, {"fee": 1}]});
        let batch = circuit.pack_steps(inputs.to_string().as_bytes(), Limits::default()).unwrap();
        assert_eq!(circuit.split(&batch).unwrap().public_inputs[2..4], [8, 1002].map(Fr::from));
    }
}

#[test]
fn a_field_that_is_given_twice_does_not_stand_in_for_a_missing_input() {
    let dir = TempDir::new().unwrap();
    let r1cs = compiler::compile_changed(
        "ledger",
        &[("signal input fee;", "signal input fee; input Before() leg;")],
        dir.path(),
    );
    let (plain, steps) = (setup::<Fr>(&r1cs, None, 6).unwrap(), setup::<Fr>(&r1cs, Some(2), 6).unwrap());
    let input = json!({"step_in": [1, 2], "batch_in": [0, 0], "leg": [2, 3], "leg.count": 5});
    assert_says(plain.pack_input(input.to_string().as_bytes(), None, Limits::default()), "`leg.count` is given twice");
    for (step, words) in [
        (json!({"leg": [2, 3], "leg.count": 5}), "`leg.count` is given twice"),
        (json!({"leg": [2, 3], "step_in.count": 2}), "no private input named `step_in.count`"),
    ] {
        let inputs = json!({"step_in": [1, 2], "steps": [step]});
        assert_says(steps.pack_steps(inputs.to_string().as_bytes(), Limits::default()), words);
    }
}
