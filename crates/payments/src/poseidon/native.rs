//! Poseidon outside the circuit: the same sums, with fewer products.
//!
//! Each S-box input `x` is kept as `x/λ`, with the `λ` that makes the last factor of its sum 1. Factors of 0 are left out.

use std::ops::Range;

use rayon::prelude::*;
use tutti_circuit::fifth_power;
use tutti_kernels::{Backend, Formula, Scalar};

use super::{Few, Poseidon, SBOXES_MAX, Sum, lazy};

/// Below this many hashes, compiling a formula costs more than it saves.
const FORMULA_ROWS_MIN: usize = 16;
/// For so many hashes, [`Few`] is quicker than a formula, and than one hash after another.
const FEW_ROWS: Range<usize> = 4..256;

/// `constant + values[unscaled] + Σ factor·values[index]`. Value `2k` is the kept input of S-box `k`, and `2k + 1` its fifth power.
pub(super) struct NativeSum<F> {
    constant: F,
    unscaled: usize,
    scaled: Vec<(usize, F)>,
    /// The constant and the factors again, as [`lazy::sum`] takes them.
    lazy: (lazy::Words, Vec<(usize, lazy::Factor)>),
}

/// The sums, and the `λ` of the last one.
pub(super) fn rescale<F: Scalar, const T: usize>(sums: &[Sum<F, T>]) -> (Vec<NativeSum<F>>, F) {
    let (mut scales, mut rescaled) = (vec![F::ONE; 2 * T], Vec::new());
    for Sum { first, linear, fifth, constant } in sums {
        let factors = linear.unwrap_or([F::ZERO; T]).into_iter().zip(*fifth).flat_map(<[F; 2]>::from);
        let terms = (2 * first..).zip(factors).filter(|(_, factor)| !factor.is_zero());
        let mut scaled = Vec::from_iter(terms.map(|(index, factor)| (index, factor * scales[index])));
        let (unscaled, scale) = scaled.pop().expect("no S-box after the first round has a constant input");
        let inverse = F::ONE / scale;
        scaled.iter_mut().for_each(|(_, factor)| *factor *= inverse);
        let constant = inverse * constant;
        let factors = scaled.iter().map(|&(index, factor)| (index, lazy::factor(factor))).collect();
        let lazy = ((constant * F::from(2).pow([128])).montgomery_words(), factors);
        rescaled.push(NativeSum { constant, unscaled, scaled, lazy });
        scales.extend([scale, fifth_power(scale)]);
    }
    (rescaled, scales[scales.len() - 2])
}

impl<F: Scalar, const T: usize> Poseidon<F, T> {
    pub fn hash(&self, inputs: &[F]) -> F {
        assert_eq!(inputs.len(), T - 1);
        let mut sboxes = [[lazy::Words::default(); 2]; SBOXES_MAX];
        for (lane, &input) in (1..).zip(inputs) {
            let x = (input + self.first_constants[lane]).montgomery_words();
            sboxes[lane] = [x, lazy::fifth_power::<F>(x)];
        }
        for (next, NativeSum { unscaled, lazy: (constant, scaled), .. }) in (T..).zip(&self.native_sums) {
            let values = sboxes.as_flattened();
            let terms = scaled.iter().map(|(index, factor)| (&values[*index], factor));
            let x = lazy::sum::<F>(values[*unscaled], *constant, terms);
            sboxes[next] = [x, lazy::fifth_power::<F>(x)];
        }
        lazy::element::<F>(sboxes[T + self.native_sums.len() - 1][0]) * self.digest_scale
    }

    /// The hash of each row, given a column for each input. It uses all threads, and vector lanes if there are any.
    pub fn hash_columns(&self, columns: &[&[F]]) -> Vec<F> {
        assert_eq!(columns.len(), T - 1);
        let rows = columns[0].len();
        if FEW_ROWS.contains(&rows)
            && Backend::current() == Backend::Ifma
            && let Some(few) = self.few.get_or_init(|| Few::new(&self.sums))
        {
            return few.hash_columns(columns, &self.first_constants[1..]);
        }
        if rows < FORMULA_ROWS_MIN || Backend::current() == Backend::Portable {
            let inputs = |row| columns.iter().map(|column| column[row]).collect::<Vec<F>>();
            return (0..rows).into_par_iter().map(|row| self.hash(&inputs(row))).collect();
        }
        let formula = Formula::new(rows);
        let mut values = vec![formula.constant(F::ZERO); 2];
        for (column, &constant) in columns.iter().zip(&self.first_constants[1..]) {
            let x = formula.column(column) + constant;
            values.extend([x, x.pow5()]);
        }
        for NativeSum { constant, unscaled, scaled, .. } in &self.native_sums {
            let x =
                scaled.iter().fold(values[*unscaled] + *constant, |sum, &(index, factor)| sum + values[index] * factor);
            values.extend([x, x.pow5()]);
        }
        let mut digests = vec![F::ZERO; rows];
        (values[values.len() - 2] * self.digest_scale).store(&mut digests);
        digests
    }
}
