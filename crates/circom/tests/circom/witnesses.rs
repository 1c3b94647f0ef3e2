//! An ordinary circuit's witnesses and files, sound and damaged, and the words that the damaged ones get.

use std::path::PathBuf;
use std::sync::LazyLock;

use ark_bn254::Fr;
use bytes::Bytes;
use proptest::prelude::*;
use serde_json::Value;
use tempfile::{NamedTempFile, TempDir};
use tutti_circom::{Circom, Files, KIND, Limits, Lowered, PackError, SetupError};
use tutti_circuit::batch::without_checksum;
use tutti_circuit::{BatchError, Circuit, Recipe, check};
use tutti_testing::damaged;

use crate::{assert_says, compiler, is_the_batchs_fault, setup};

/// Where wire 0 is in a `.wtns` file.
const WIRES_OFFSET: usize = 76;

struct Factors {
    r1cs: PathBuf,
    circuit: Circom<Fr>,
    /// For 5·7, and for 6·6, which makes a divisor zero.
    witnesses: [Vec<u8>; 2],
}

static FACTORS: LazyLock<Factors> = LazyLock::new(|| {
    // A static is never dropped, so these files go where cargo will clear them away.
    let dir = PathBuf::from(env!("CARGO_TARGET_TMPDIR")).join("factors");
    std::fs::create_dir_all(&dir).unwrap();
    let r1cs = compiler::compile("factors", "bn128", "--O1", &dir);
    let inputs = [r#"{"product": 35, "factors": [5, 7]}"#, r#"{"product": 36, "factors": [6, 6]}"#];
    let witnesses = inputs.map(|inputs| std::fs::read(compiler::witness(&r1cs, inputs, "factors.wtns")).unwrap());
    Factors { circuit: setup(&r1cs, None, 6).unwrap(), witnesses, r1cs }
});

fn pack_for(circuit: &Circom<Fr>, witness: &[u8]) -> Result<Bytes, PackError> {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, witness).unwrap();
    circuit.pack_witness(file.path())
}

fn pack(witness: &[u8]) -> Result<Bytes, PackError> {
    pack_for(&FACTORS.circuit, witness)
}

fn with_wire_changed(wire: usize) -> Vec<u8> {
    let mut witness = FACTORS.witnesses[0].clone();
    witness[WIRES_OFFSET + 32 * wire] ^= 2;
    witness
}

/// Sets up a copy of the `.r1cs` that has no `.sym` beside it.
fn setup_bytes(r1cs: &[u8]) -> Result<Circom<Fr>, SetupError> {
    let dir = TempDir::new().unwrap();
    std::fs::write(dir.path().join("copy.r1cs"), r1cs).unwrap();
    setup(dir.path(), None, 6)
}

#[test]
fn the_public_inputs_are_the_outputs_and_then_the_inputs() {
    for (witness, expected) in FACTORS.witnesses.iter().zip([[0, 35], [1, 36]]) {
        let split = FACTORS.circuit.split(&pack(witness).unwrap()).unwrap();
        assert_eq!(split.public_inputs, expected.map(Fr::from));
        check(&FACTORS.circuit, &split).unwrap();
    }
}

#[test]
fn any_wrong_wire_is_named_with_its_constraint() {
    assert_says(pack(&with_wire_changed(0)), "does not start with the constant 1");
    assert_says(pack(&with_wire_changed(2)), "does not hold: (main.factors[0]) * (main.factors[1]) = main.product");
    for wire in 1..FACTORS.circuit.params().wires as usize {
        assert_says(pack(&with_wire_changed(wire)), "main.");
    }
    let nameless = setup_bytes(&std::fs::read(&FACTORS.r1cs).unwrap()).unwrap();
    assert_says(pack_for(&nameless, &with_wire_changed(2)), "does not hold: (wire 3) * (wire 4) = wire 2");
}

#[test]
fn a_witness_that_is_cut_short_or_foreign_is_told_why() {
    let witness = &FACTORS.witnesses[0];
    assert_says(
        pack(&witness[..WIRES_OFFSET + 32 * 100 + 5]),
        "cut short: it has 100 of its 209 wires, and constraint",
    );
    assert_says(pack(&witness[..20]), "no .wtns file");
    assert_says(pack(b"{}"), "no .wtns file");
    assert_says(
        pack(&[&witness[..WIRES_OFFSET + 32], &[0xff; 32], &witness[WIRES_OFFSET + 64..]].concat()),
        "wire 1 is",
    );
    assert_says(FACTORS.circuit.pack_steps(b"{}", Limits::default()), "make keys with --steps");

    let dir = TempDir::new().unwrap();
    let foreign = |prime| {
        let r1cs = compiler::compile("poseidon", prime, "--O1", dir.path());
        FACTORS.circuit.pack_witness(&compiler::witness(&r1cs, r#"{"step_in": [1, 2], "value": 3}"#, "other.wtns"))
    };
    assert_says(foreign("bn128"), "for another circuit: it has 522 wires, and this one 209, and constraint");
    assert_says(foreign("bls12381"), "another curve");
}

#[test]
fn a_circuit_that_cannot_serve_is_told_why() {
    let cut = |rows_log2, slices| Lowered::<Fr>::new(&Files::find(&FACTORS.r1cs), None)?.cut(rows_log2, Some(slices));
    assert_says(cut(6, 4), "needs 7 slices and has 4");
    assert_says(cut(6, 9), "power of two");
    assert_says(cut(1, 1024), "cannot have 2^1 rows");
    assert_says(setup::<ark_bls12_381::Fr>(&FACTORS.r1cs, None, 6), "another curve");
    assert_says(setup::<Fr>("nowhere.r1cs".as_ref(), None, 6), "cannot read nowhere.r1cs");

    let r1cs = std::fs::read(&FACTORS.r1cs).unwrap();
    assert_says(setup_bytes(&r1cs[..r1cs.len() - 1]), "cut short");
    let mut custom = [&r1cs[..], &4u32.to_le_bytes(), &0u64.to_le_bytes()].concat();
    custom[8] += 1;
    assert_says(setup_bytes(&custom), "custom gates");
}

#[test]
fn sections_that_say_nothing_may_be_there_or_not() {
    let dir = TempDir::new().unwrap();
    let compile = |changes: &[(&str, &str)]| std::fs::read(compiler::compile_changed("factors", changes, dir.path()));
    let pragma = ("2.1.0;", "2.1.0; pragma custom_templates;");
    let (plain, with_pragma) = (compile(&[]).unwrap(), compile(&[pragma]).unwrap());
    assert_eq!([plain[8], with_pragma[8]], [3, 5], "the counts of sections");

    // circom writes the labels last.
    let labels_at = plain.len() - 8 * FACTORS.circuit.params().wires as usize;
    let empty_labels = [&plain[..labels_at - 8], &[0; 8]].concat();
    let mut no_labels = plain[..labels_at - 12].to_vec();
    no_labels[8] -= 1;
    for r1cs in [with_pragma, empty_labels, no_labels] {
        let circuit = setup_bytes(&r1cs).unwrap();
        let split = circuit.split(&pack_for(&circuit, &FACTORS.witnesses[0]).unwrap()).unwrap();
        assert_eq!(split.public_inputs, [0, 35].map(Fr::from));
        check(&circuit, &split).unwrap();
    }
}

#[test]
fn a_custom_gate_is_refused() {
    let dir = TempDir::new().unwrap();
    assert_says(setup::<Fr>(&compiler::compile("custom_gate", "bn128", "--O1", dir.path()), None, 6), "custom gates");
}

#[test]
fn a_name_with_a_dot_finds_its_own_files() {
    let dir = TempDir::new().unwrap();
    let [old, new] = ["rollup.r1cs", "rollup.v2.r1cs"].map(|name| dir.path().join(name));
    [&old, &new].iter().for_each(|path| std::fs::write(path, "").unwrap());
    assert_eq!(Files::find(&dir.path().join("rollup.v2")).r1cs, new);
    assert_eq!(Files::find(&dir.path().join("rollup")).r1cs, old);
}

#[test]
fn a_file_that_is_named_is_never_taken_for_another() {
    let dir = TempDir::new().unwrap();
    for name in ["a.r1cs", "a.r1cs.r1cs", "b", "b.r1cs", "missing.r1cs.r1cs"] {
        std::fs::write(dir.path().join(name), "").unwrap();
    }
    for path in ["a.r1cs", "b", "missing.r1cs"].map(|name| dir.path().join(name)) {
        assert_eq!(Files::find(&path).r1cs, path);
    }
}

#[test]
fn a_recipe_with_no_active_slice_is_no_circuit() {
    let mut recipe = Lowered::<Fr>::new(&Files::find(&FACTORS.r1cs), None).unwrap().cut(8, None).unwrap();
    recipe.params["shape"]["active"] = 0.into();
    assert!(Circom::<Fr>::new(&recipe).is_err());
}

#[test]
fn a_batch_fits_only_the_cut_that_it_was_packed_for() {
    let other = setup::<Fr>(&FACTORS.r1cs, None, 7).unwrap();
    assert!(matches!(other.split(&pack(&FACTORS.witnesses[0]).unwrap()), Err(BatchError::OtherCircuit(_))));
}

fn stored_recipe(stored: &Value) -> Recipe {
    let asset =
        |(name, digits): (&String, &Value)| (name.clone(), hex::decode(digits.as_str().unwrap()).unwrap().into());
    let assets = stored["assets"].as_object().unwrap().iter().map(asset).collect();
    Recipe { assets, ..Recipe::new(KIND, &stored["params"]) }
}

/// These assets are circomlib's `BabyCheck`, from a build whose setup did not yet refuse that on BLS12-381.
#[test]
fn earlier_keys_for_a_gadget_of_bn254s_do_not_serve_on_bls12_381() {
    let stored: Value = serde_json::from_str(include_str!("../baby-check-on-bls12-381.json")).unwrap();
    let Ok(circuit) = Circom::<ark_bls12_381::Fr>::new(&stored_recipe(&stored)) else { return };
    let witness = NamedTempFile::new().unwrap();
    std::fs::write(&witness, hex::decode(stored["witness"].as_str().unwrap()).unwrap()).unwrap();
    let Ok(batch) = circuit.pack_witness(witness.path()) else { return };
    let verdict = check(&circuit, &circuit.split(&batch).unwrap());
    assert!(verdict.is_err(), "the keys serve, though their gadget is not valid");
}

/// Keys outlive releases: these assets were written by the first release that stored any, and must not be made anew.
#[test]
fn assets_of_format_1_still_serve() {
    let stored: Value = serde_json::from_str(include_str!("../factors-format-1.json")).unwrap();
    let circuit = Circom::<Fr>::new(&stored_recipe(&stored)).unwrap();
    assert_eq!(hex::encode(tutti_circuit::digest(&circuit).unwrap()), stored["circuit_digest"]);
    for (witness, batch) in FACTORS.witnesses.iter().zip(stored["batches"].as_array().unwrap()) {
        let packed = pack_for(&circuit, witness).unwrap();
        let as_stored = without_checksum(&packed);
        assert_eq!(hex::encode(&as_stored), *batch);
        assert_eq!(circuit.split(&as_stored.into()), circuit.split(&packed));
        check(&circuit, &circuit.split(&packed).unwrap()).unwrap();
    }
    assert_says(pack_for(&circuit, &with_wire_changed(2)), "main.product");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn a_damaged_batch_proves_nothing_false(batch in damaged(&without_checksum(&pack(&FACTORS.witnesses[0]).unwrap()))) {
        if let Ok(split) = FACTORS.circuit.split(&batch) {
            match check(&FACTORS.circuit, &split) {
                Ok(()) => prop_assert_eq!(split.public_inputs, [0, 35].map(Fr::from)),
                Err(broken) => prop_assert!(is_the_batchs_fault(&broken), "{broken:?}"),
            }
        }
    }
}

proptest! {
    #[test]
    fn a_damaged_witness_is_refused_or_holds(witness in damaged(&FACTORS.witnesses[1])) {
        if let Ok(batch) = pack(&witness) {
            prop_assert_eq!(check(&FACTORS.circuit, &FACTORS.circuit.split(&batch).unwrap()), Ok(()));
        }
    }

    #[test]
    fn a_damaged_circuit_never_panics(r1cs in damaged(&std::fs::read(&FACTORS.r1cs).unwrap())) {
        drop(setup_bytes(&r1cs).map(|circuit| pack_for(&circuit, &FACTORS.witnesses[0])));
    }
}
