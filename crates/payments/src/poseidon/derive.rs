//! Finds the coefficients of each [`Sum`] from Poseidon's reference constants, by linear algebra.

use ark_crypto_primitives::sponge::poseidon::find_poseidon_ark_and_mds;
use ark_ff::PrimeField;
use tutti_circuit::fifth_power;
use tutti_kernels::Scalar;

use super::native::rescale;
use super::{FULL_ROUNDS, Poseidon, SBOXES_MAX, Sum};

impl<F: Scalar, const T: usize> Poseidon<F, T> {
    /// With the reference constants from the Grain generator.
    pub fn new(partial_rounds: usize) -> Self {
        let (constants, matrix) = reference_constants::<F>(T, partial_rounds);
        let sums = sums(&constants, [&matrix; 2], Some(constants[0][0]));
        let (native_sums, digest_scale) = rescale(&sums);
        let first_constants = std::array::from_fn(|lane| constants[0][lane]);
        Poseidon { first_constants, sums, native_sums, digest_scale, few: Default::default() }
    }
}

/// Runs the rounds on symbols, from the first round's S-box inputs. The first of those may be a constant.
/// The matrices are those that end a partial round, and a full one.
pub(crate) fn sums<F: PrimeField, const T: usize>(
    constants: &[Vec<F>],
    matrices: [&[Vec<F>]; 2],
    first_input: Option<F>,
) -> Vec<Sum<F, T>> {
    let rounds = constants.len();
    let is_full = |round| round < FULL_ROUNDS / 2 || (rounds - FULL_ROUNDS / 2..rounds).contains(&round);
    let mut state: [Form<F>; T] = std::array::from_fn(Form::output);
    if let Some(input) = first_input {
        state[0] = Form { constant: fifth_power(input), outputs: [F::ZERO; SBOXES_MAX] };
    }
    // The input of each partial round's S-box. The lanes that skip the S-box are worked out from these.
    let mut inputs: Vec<Option<Form<F>>> = vec![None; T];
    let mut sums = Vec::new();
    for round in 1..=rounds {
        let constant = |lane| constants.get(round).map_or(F::ZERO, |constants: &Vec<F>| constants[lane]);
        let matrix = matrices[usize::from(is_full(round - 1))];
        state = std::array::from_fn(|lane| Form::mix(&matrix[lane], &state, constant(lane)));
        let first = inputs.len() - T;
        for lane in &mut state[..if is_full(round) { T } else { 1 }] {
            sums.push(Sum::new(lane, first, &inputs[first..][..T]));
            let input = std::mem::replace(lane, Form::output(inputs.len()));
            inputs.push((!is_full(round)).then_some(input));
        }
    }
    sums
}

/// The constants of each round, and the matrix.
pub(crate) fn reference_constants<F: PrimeField>(width: usize, partial_rounds: usize) -> (Vec<Vec<F>>, Vec<Vec<F>>) {
    find_poseidon_ark_and_mds(F::MODULUS_BIT_SIZE.into(), width - 1, FULL_ROUNDS as u64, partial_rounds as u64, 0)
}

/// An affine form in the S-box outputs.
#[derive(Clone)]
struct Form<F> {
    constant: F,
    outputs: [F; SBOXES_MAX],
}

impl<F: PrimeField> Form<F> {
    fn output(sbox: usize) -> Self {
        Form { constant: F::ZERO, outputs: std::array::from_fn(|index| if index == sbox { F::ONE } else { F::ZERO }) }
    }

    fn mix(scales: &[F], forms: &[Self], constant: F) -> Self {
        let sum = |part: &dyn Fn(&Self) -> F| forms.iter().zip(scales).map(|(form, scale)| part(form) * scale).sum();
        let outputs = std::array::from_fn(|sbox| sum(&|form| form.outputs[sbox]));
        Form { constant: constant + sum(&|form| form.constant), outputs }
    }
}

impl<F: PrimeField, const T: usize> Sum<F, T> {
    /// Writes `target` over the outputs and the known `inputs` of the S-boxes from `first` on.
    fn new(target: &Form<F>, first: usize, inputs: &[Option<Form<F>>]) -> Self {
        let outputs: [_; T] = std::array::from_fn(|index| Form::output(first + index));
        let known: Vec<_> = (0..T).rev().filter_map(|index| Some((index, inputs[index].as_ref()?))).collect();
        let basis: Vec<_> = outputs.iter().chain(known.iter().map(|&(_, form)| form)).collect();
        let scales = solve(&basis, target);

        let (mut linear, mut constant) = ([F::ZERO; T], target.constant);
        for (&(index, form), &scale) in known.iter().zip(&scales[T..]) {
            linear[index] = scale;
            constant -= scale * form.constant;
        }
        let linear = (linear != [F::ZERO; T]).then_some(linear);
        Sum { first, linear, fifth: std::array::from_fn(|index| scales[index]), constant }
    }
}

/// Scales that combine `basis` into `target`, up to a constant, by Gauss-Jordan elimination. It prefers earlier forms.
fn solve<F: PrimeField>(basis: &[&Form<F>], target: &Form<F>) -> Vec<F> {
    let equation = |sbox| basis.iter().chain([&target]).map(|form| form.outputs[sbox]).collect();
    let mut equations: Vec<Vec<F>> = (0..SBOXES_MAX).map(equation).collect();
    let mut pivots: Vec<Option<Vec<F>>> = Vec::new();
    for unknown in 0..basis.len() {
        let pivot = equations.iter().find_map(|equation| {
            let scale = equation[unknown].inverse()?;
            Some(equation.iter().map(|&x| x * scale).collect::<Vec<_>>())
        });
        for equation in equations.iter_mut().chain(pivots.iter_mut().flatten()) {
            let scale = equation[unknown];
            if let Some(pivot) = pivot.as_ref().filter(|_| !scale.is_zero()) {
                equation.iter_mut().zip(pivot).for_each(|(x, y)| *x -= scale * y);
            }
        }
        pivots.push(pivot);
    }
    assert!(equations.iter().all(|equation| equation[basis.len()].is_zero()), "the window determines the target");
    pivots.iter().map(|pivot| pivot.as_ref().map_or(F::ZERO, |pivot| pivot[basis.len()])).collect()
}
