//! Circuits that others have published, unmodified. bench/circom/sizes.sh runs them at full size.

use ark_bn254::Fr;
use tutti_circuit::{Circuit, check};

use crate::{assert_slices_cannot_be_swapped, compiler, number, setup};

/// A batch is at most this part of its witness. A change to the lowering can spoil that and nothing else.
const SHRINKS_BY: u64 = 200;

#[test]
fn maci() {
    split("maci-small", 15, 202_939);
}

#[test]
fn zk_email() {
    split("email-small", 17, 817_596);
}

#[test]
fn circomlib_rollup() {
    split("rollup-small", 14, 91_846);
}

/// `rows_in_one_run` is what lowering the whole circuit at once gives. Runs may cost 2% more.
fn split(name: &str, rows_log2: u32, rows_in_one_run: u64) {
    let r1cs = compiler::published(name);
    let circuit = setup::<Fr>(&r1cs, None, rows_log2).unwrap();
    assert!(circuit.params().rows <= rows_in_one_run * 102 / 100, "{} rows", circuit.params().rows);

    let [first, second] = [1, 2].map(|seed| {
        let witness = r1cs.with_extension(format!("{seed}.wtns"));
        let batch = circuit.pack_witness(&witness).unwrap();
        assert!(batch.len() as u64 * SHRINKS_BY <= witness.metadata().unwrap().len(), "{} bytes", batch.len());

        let split = circuit.split(&batch).unwrap();
        let public = std::fs::read(r1cs.with_extension(format!("{seed}.public.json"))).unwrap();
        let public: Vec<String> = serde_json::from_slice(&public).unwrap();
        assert_eq!(split.public_inputs, Vec::from_iter(public.iter().map(|text| number::<Fr>(text))));
        check(&circuit, &split).unwrap();
        split
    });
    assert_slices_cannot_be_swapped(&circuit, &first, &second);
}

/// An audit lowers again on another machine, and must get the same.
#[test]
fn setup_does_not_depend_on_the_number_of_threads() {
    let files = tutti_circom::Files::find(&compiler::published("rollup-small"));
    let [one, many] = [1, 7].map(|threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        pool.install(|| tutti_circom::Lowered::<Fr>::new(&files, None).unwrap().cut(15, None).unwrap())
    });
    assert_eq!(one, many);
}
