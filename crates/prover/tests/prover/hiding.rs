//! What a proof gives away. docs/protocol/hiding.py runs further attacks on the model, whose bytes `vectors.rs` matches.

use ark_ff::AdditiveGroup;
use bytes::Bytes;
use tutti_circuit::batch::to_word;
use tutti_circuit::random::{Params, Random};
use tutti_protocol::Verdict;
use tutti_prover::{CoordinatorKey, Curve, KeyError, Secrets, Seed};
use tutti_verifier::domain::lagranges;
use tutti_verifier::{Challenges, Proof, Transcript, VerifyingKey};

use crate::cluster::Cluster;

tutti_testing::on_both_curves!(
    guessing_finds_a_private_value_unless_the_proof_is_masked,
    a_key_under_which_the_masks_would_vanish_is_refused,
);

/// The private value, which the attacker knows to be below [`GUESSES`].
const PIN: u64 = 42;
const GUESSES: u64 = 100;

fn guessing_finds_a_private_value_unless_the_proof_is_masked<C: Curve>() {
    for plain_gates in [false, true] {
        let mut cluster = Cluster::<C>::random(3, 2, plain_gates);
        cluster.split.inputs = inputs_with(&cluster, PIN);
        for (seed, expected) in [(None, vec![PIN]), (Some(Seed::random()), vec![])] {
            cluster.seed = seed;
            let Verdict::Proven(proof) = cluster.prove().verdict else { panic!("the batch is valid") };
            let found = [0, 1, 2].map(|wire| guesses_that_fit(&cluster, &proof, wire));
            assert!(found.iter().all(|found| *found == expected), "{found:?}");
        }
    }
}

/// The inputs of a random circuit of two slices, with another private value. Each input ends with the value that enters
/// its slice and the one that leaves it, and only the value between the two slices is private.
fn inputs_with<C: Curve>(cluster: &Cluster<C>, private: u64) -> Vec<Bytes> {
    let replace = |(input, bytes_from_end): (&Bytes, usize)| {
        let (mut input, start) = (input.to_vec(), input.len() - bytes_from_end);
        input[start..start + 32].copy_from_slice(&to_word(C::Scalar::from(private)));
        Bytes::from(input)
    };
    cluster.split.inputs.iter().zip([32, 64]).map(replace).collect()
}

/// The attack. For each guess it builds the witness, evaluates one wire's column at the proof's `(β, α)`, and compares
/// that with the value in the proof. It uses only the circuit, the verifying key, the statement and the proof.
fn guesses_that_fit<C: Curve>(cluster: &Cluster<C>, proof: &[u8], wire: usize) -> Vec<u64> {
    let (circuit, shape) = (&cluster.circuit, cluster.circuit.shape());
    let key = VerifyingKey::<C>::from_bytes(&cluster.key.verifying_key()).unwrap();
    let proof = Proof::<C>::from_bytes(proof).unwrap();
    let (Challenges { alpha, beta, .. }, _) =
        Transcript::new(&key, cluster.batch_id, &cluster.split.public_inputs).replay(&proof);
    let of_rows = lagranges(shape.rows_log2, shape.rows(), alpha);
    let of_slices = lagranges(shape.slices.ilog2(), shape.slices as usize, beta);

    let evaluate = |guess| {
        let mut sum = C::Scalar::ZERO;
        for (slice, input) in (0..).zip(inputs_with(cluster, guess)) {
            let witness = circuit.witness(slice, &input).unwrap();
            for (row, of_row) in circuit.layout(slice).unwrap().template.rows.iter().zip(&of_rows) {
                sum += witness.values[row.wires[wire] as usize] * of_row * of_slices[slice as usize];
            }
        }
        sum
    };
    (0..GUESSES).filter(|&guess| evaluate(guess) == proof.evaluations.to_array()[wire]).collect()
}

fn a_key_under_which_the_masks_would_vanish_is_refused<C: Curve>() {
    let circuit = Random::new(Params { rows_log2: 6, slices: 2, plain: false }).unwrap();
    let mut key = CoordinatorKey::<C>::generate(&Secrets::from_seed(b"tests"), &circuit).unwrap().to_bytes();
    assert!(CoordinatorKey::<C>::from_bytes(&key).is_ok());
    // The key ends with the 5M points `[τy^k]₁` and the 5M points `[τx·τy^k]₁`. This makes `[τy^M]₁` equal `[1]₁`.
    let (slices, size) = (2, C::POINT_BYTES);
    let one = key.len() - 10 * slices * size;
    key.copy_within(one..one + size, one + slices * size);
    assert_eq!(CoordinatorKey::<C>::from_bytes(&key).err(), Some(KeyError::CannotHide));
}
