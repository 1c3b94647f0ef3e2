//! Poseidon, rewritten so that a hash of two inputs takes about 157 rows.
//!
//! The usual form carries a state of `T` lanes through the rounds. Here the only values are the S-box inputs, and
//! **each is affine in `x` and `x^5` of the last `T` S-box inputs before its round**. That one rule covers the full
//! rounds, the partial rounds (by Cayley-Hamilton), and the ways between them, and such a sum takes `T − 1` rows.
//! The same sums are the quick way to hash outside the circuit, so both use them.

mod derive;
mod few;
mod lazy;
mod native;

use std::sync::OnceLock;

use ark_ff::PrimeField;
use tutti_circuit::{Builder, Gate, UNUSED, Variable};

pub(crate) use self::derive::{reference_constants, sums};
pub(crate) use self::few::Few;
pub(crate) use self::lazy::Reduced;
use self::native::NativeSum;

pub(crate) const FULL_ROUNDS: usize = 8;
/// A hash of five inputs has 48 S-boxes in its full rounds, and at most 60 in the others. The digest counts as one.
const SBOXES_MAX: usize = 109;

/// The hash of `T − 1` inputs: lane 0 of the permutation of `[0, inputs..]`, as in circomlib.
pub(crate) struct Poseidon<F, const T: usize> {
    first_constants: [F; T],
    /// Each S-box input after the first round's, and last the digest.
    sums: Vec<Sum<F, T>>,
    /// The same for hashing outside the circuit. The last of these, times the scale, is the digest.
    native_sums: Vec<NativeSum<F>>,
    digest_scale: F,
    /// For [`Backend::Ifma`](tutti_kernels::Backend), which alone has a solver.
    few: OnceLock<Option<Few<F>>>,
}

/// `constant + Σ linear[i]·x[first + i] + fifth[i]·x[first + i]^5`, over the S-box inputs `x`.
pub(crate) struct Sum<F, const T: usize> {
    first: usize,
    linear: Option<[F; T]>,
    fifth: [F; T],
    constant: F,
}

/// An input of the gadget: a gate's value on two variables. It shares the row that adds the first round's constant.
pub(crate) type Input<F> = (Gate<F>, Variable, Variable);

/// The input that is just one variable.
pub(crate) fn input<F: PrimeField>(variable: Variable) -> Input<F> {
    (Gate::ZERO.qa(F::ONE), variable, UNUSED)
}

impl<F: PrimeField, const T: usize> Poseidon<F, T> {
    pub fn gadget(&self, builder: &mut Builder<F>, inputs: &[Input<F>]) -> Variable {
        assert_eq!(inputs.len(), T - 1);
        // Lane 0 starts from a constant, which the sums have absorbed.
        let mut x = vec![UNUSED];
        for (&(gate, a, b), &constant) in inputs.iter().zip(&self.first_constants[1..]) {
            x.push(builder.compute(gate.qk(gate.qk + constant), a, b));
        }
        rows_of_sums(builder, &self.sums, x)
    }
}

/// The last sum, from the first round's S-box inputs `x`. One that is a constant is [`UNUSED`].
pub(crate) fn rows_of_sums<F: PrimeField, const T: usize>(
    builder: &mut Builder<F>,
    sums: &[Sum<F, T>],
    mut x: Vec<Variable>,
) -> Variable {
    for Sum { first, linear, fifth, constant } in sums {
        let linear = linear.unwrap_or([F::ZERO; T]);
        let terms: Vec<_> = (0..T).map(|i| (x[first + i], linear[i], fifth[i])).filter(|t| t.0 != UNUSED).collect();
        let [(a, qa, qa5), (b, qb, qb5), ref others @ ..] = terms[..] else { unreachable!("a hash has two inputs") };
        let mut sum = builder.compute(Gate::ZERO.qa(qa).qa5(qa5).qb(qb).qb5(qb5).qk(*constant), a, b);
        for &(b, qb, qb5) in others {
            sum = builder.compute(Gate::ZERO.qa(F::ONE).qb(qb).qb5(qb5), sum, b);
        }
        x.push(sum);
    }
    x[x.len() - 1]
}

#[cfg(test)]
mod tests {
    use ark_crypto_primitives::sponge::poseidon::{PoseidonConfig, PoseidonSponge};
    use ark_crypto_primitives::sponge::{CryptographicSponge, FieldBasedCryptographicSponge};
    use tutti_kernels::{Backend, Scalar};

    use super::*;

    /// Compares the hash and its gadget with arkworks' round-by-round permutation. Returns the gadget's rows.
    fn compare<F: Scalar, const T: usize>(partial_rounds: usize) -> usize {
        let poseidon = Poseidon::<F, T>::new(partial_rounds);
        let mut builder = Builder::new();
        let variables: Vec<_> = (1..T).map(|_| builder.input()).collect();
        let digest = poseidon.gadget(&mut builder, &variables.iter().copied().map(input).collect::<Vec<_>>());
        let program = builder.finish();

        let (constants, matrix) = reference_constants(T, partial_rounds);
        let config = PoseidonConfig::new(FULL_ROUNDS, partial_rounds, 5, matrix, constants.clone(), T - 1, 1);
        let edges = [F::ZERO, F::ONE, F::NEG_ONE].map(|value| vec![value; T]);
        for inputs in edges.iter().chain(&constants[..8]).map(|values| &values[1..]) {
            let mut sponge = PoseidonSponge::new(&config);
            sponge.state[1..].copy_from_slice(inputs);
            sponge.squeeze_native_field_elements(1);
            let witness = program.witness(&variables.iter().copied().zip(inputs.to_vec()).collect::<Vec<_>>()).unwrap();
            assert_eq!([poseidon.hash(inputs), witness.values[digest as usize]], [sponge.state[0]; 2]);
        }
        // Each count takes another way to the hashes.
        for count in [3, 67, 300] {
            let rows = || edges.iter().chain(&constants).cycle().take(count);
            let columns: Vec<Vec<F>> = (1..T).map(|lane| rows().map(|row| row[lane]).collect()).collect();
            let columns: Vec<_> = columns.iter().map(Vec::as_slice).collect();
            let one_by_one: Vec<F> = rows().map(|row| poseidon.hash(&row[1..])).collect();
            for backend in Backend::available() {
                assert_eq!(backend.run(2, || poseidon.hash_columns(&columns)), one_by_one, "{count} on {backend}");
            }
        }
        program.template().rows.len()
    }

    #[test]
    fn the_sums_are_the_permutation() {
        assert_eq!([compare::<ark_bn254::Fr, 3>(57), compare::<ark_bn254::Fr, 6>(60)], [157, 514]);
        assert_eq!([compare::<ark_bls12_381::Fr, 3>(56), compare::<ark_bls12_381::Fr, 6>(57)], [155, 499]);
    }
}
