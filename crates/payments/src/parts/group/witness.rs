//! A group's witness. The running sums come first, with one shared inversion, and the places are then solved side by side.

use ark_ec::twisted_edwards::Projective;
use ark_ec::{AdditiveGroup, CurveConfig};
use ark_ed_on_bls12_381::JubjubConfig;
use ark_ff::{Field, PrimeField};
use rayon::prelude::*;
use tutti_circuit::{Variable, Witness};
use tutti_kernels::{Column, Formula, batch_invert};

use super::rows::{POSITIONS, Z_DIGITS};
use super::{Group, ONE, PLACE, POSITION, place_start, position_start, reaching};
use crate::parts::multipliers::{Multipliers, digits, halves, signed};
use crate::parts::signature::{BadSignature, Secret, Signed, challenges, verify_all};
use crate::parts::subgroup::{BASE, D, eighths, points_with_x};
use crate::parts::{Fr, table};
use crate::signature::reduced;
use crate::{Point, lanes};

/// The first signature of a group that is bad.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("in place {place} of its group, {why}")]
pub struct Refused {
    /// Its index among the signatures that were given.
    pub place: usize,
    /// What is wrong with it.
    pub why: BadSignature,
}

/// All that a prover chooses.
struct Choices {
    /// For each place, an eighth of `R8` and of the key.
    eighths: Vec<[Point<Fr>; 2]>,
    /// That of `B8`, and then the two of each place.
    terms: Vec<Term>,
}

/// A point times a number.
struct Term {
    point: Point<Fr>,
    /// The lowest first.
    digits: Vec<i8>,
}

impl Group {
    /// The slice's witness, from the chain before its first signature. The places beyond `signed` are unfed.
    ///
    /// It gives a witness even if a signature is bad, and then says which. That witness satisfies the rows and the
    /// copies only if all that is wrong is out of their sight: `R8`'s `y`, or a multiple of `L` in `S`.
    ///
    /// # Panics
    /// If there are more signatures than places, or an odd number.
    pub fn witness(&self, chain: Fr, signed: &[Signed]) -> (Witness<Fr>, Result<(), Refused>) {
        assert!(signed.len().is_multiple_of(2) && signed.len() <= self.places as usize, "whole pairs fill the places");
        let multipliers = Multipliers::draw(chain, &challenges(signed));
        let (choices, is_well_formed) = self.choose(signed, &multipliers);
        let mut witness = self.inputs(&choices);

        let (positions, places) = witness.values.split_at_mut(place_start(0) as usize);
        let positions = &mut positions[position_start(0) as usize..];
        let solved = lanes::solve_program(&POSITION.0, positions).and(lanes::solve_program(&PLACE.0, places));
        solved.expect("every point of the subgroup has a table, and no step there divides by zero");

        let is_valid = is_well_formed && witness.values[reaching(self.places, 0).quartic.r as usize] == Fr::ZERO;
        let verdicts = if is_valid { Vec::new() } else { verify_all(signed) };
        let refused = verdicts.into_iter().enumerate().find_map(|(place, it)| Some(Refused { place, why: it.err()? }));
        (witness, refused.map_or(Ok(()), Err))
    }

    /// An honest prover's choices. Also whether every point is in the subgroup, and every `S` is reduced.
    /// `B8` stands in for any other point, and fills the unfed places.
    fn choose(&self, all: &[Signed], multipliers: &[Multipliers]) -> (Choices, bool) {
        let points = points_with_x(all.iter().flat_map(|signed| [signed.signature.r8[0], signed.key]));
        let is_well_formed = all.iter().zip(points.as_chunks().0).all(|(Signed { signature, .. }, [r8, key])| {
            *r8 == Some(signature.r8) && key.is_some() && signature.s.into_bigint() < Secret::MODULUS
        });
        let base = [BASE.x, BASE.y];
        let mut points = Vec::from_iter(points.into_iter().map(|point| point.unwrap_or(base)));
        points.resize(2 * self.places as usize, base);
        let eighths = eighths(points.iter().copied()).as_chunks().0.to_vec();

        let responses = all.iter().zip(multipliers).map(|(it, own)| reduced(it.signature.s) * Secret::from(own.z));
        let s = -responses.sum::<Secret>() * JubjubConfig::COFACTOR_INV;
        let mut terms = vec![Term::new(base, &halves(&signed(s)).0)];
        for (place, (&[r8_eighth, _], &[_, key])) in eighths.iter().zip(points.as_chunks().0).enumerate() {
            let Multipliers { z, w } = multipliers.get(place).copied().unwrap_or_default();
            terms.extend([Term::new(r8_eighth, &[z]), Term::new(key, &w)]);
        }
        (Choices { eighths, terms }, is_well_formed)
    }

    /// A witness in which only the inputs of each position and each place are set.
    fn inputs(&self, Choices { eighths, terms }: &Choices) -> Witness<Fr> {
        let multiples = table::multiples(&Vec::from_iter(terms.iter().map(|term| term.point)));
        let (tables, sums) = (table::fit(&multiples), Sums::new(terms, &multiples));
        let digit_values = [-3, -2, -1, 0, 1, 2, 3].map(Fr::from);
        let digit = |term: usize, j: usize| digit_values[(terms[term].digits[j] + 3) as usize];

        // On all threads, since the page faults are a good part of a witness's time.
        let mut values: Vec<_> = rayon::iter::repeat_n(Fr::ZERO, self.variables() as usize).collect();
        values[ONE as usize] = Fr::ONE;
        let (program, position) = &*POSITION;
        let blocks = values[position_start(0) as usize..].chunks_mut(program.template().variables as usize);
        for (j, values) in blocks.take(POSITIONS).enumerate() {
            let higher = (j + 1 < POSITIONS).then(|| sums.r_and_y(terms.len() - 1, j + 1));
            set(values, position.before, higher.unwrap_or([Fr::ZERO, Fr::ONE]));
            set(values, [position.after.quartic.r, position.after.y], sums.r_and_y(0, j));
            values[position.digit as usize] = digit(0, j);
        }

        let (program, place) = &*PLACE;
        let blocks = values[place_start(0) as usize..].par_chunks_mut(program.template().variables as usize);
        blocks.enumerate().for_each(|(index, values)| {
            for (j, before) in place.before.iter().enumerate() {
                set(values, before.variables(), sums.quartic(2 * index, j));
            }
            for (k, rows) in place.terms.iter().enumerate() {
                let term = 1 + 2 * index + k;
                set(values, place.eighths[k], eighths[index][k]);
                set(values, rows.table, tables[term]);
                for (j, sum) in rows.sums.iter().enumerate() {
                    set(values, [sum.quartic.r, sum.y], sums.r_and_y(term, j));
                    values[rows.digits[j] as usize] = digit(term, j);
                }
            }
        });
        Witness { values }
    }
}

impl Term {
    /// The number is given in base `W`, the lowest first.
    fn new(point: Point<Fr>, number: &[i128]) -> Self {
        Term { point, digits: number.iter().flat_map(|&half| digits(half, 7, Z_DIGITS)).map(|d| d as i8).collect() }
    }
}

/// The running sum after each digit of each term.
struct Sums {
    /// Where each term's sums start.
    starts: Vec<usize>,
    /// `r`, `r²`, `v` and `y`.
    columns: [Column<Fr>; 4],
}

impl Sums {
    fn new(terms: &[Term], multiples: &[table::Multiples]) -> Self {
        let mut count = 0;
        let starts = Vec::from_iter(terms.iter().map(|term| {
            count += term.digits.len();
            count - term.digits.len()
        }));
        let [mut x, mut y, mut z] = [(); 3].map(|()| vec![Fr::ZERO; count]);
        let mut sum = Projective::<JubjubConfig>::ZERO;
        for j in (0..POSITIONS).rev() {
            sum = sum.double().double().double() - sum;
            for ((term, multiples), start) in terms.iter().zip(multiples).zip(&starts) {
                match term.digits.get(j) {
                    None => continue,
                    Some(0) => {}
                    Some(&digit @ 1..) => sum += multiples[digit as usize - 1],
                    Some(&digit) => sum -= multiples[-digit as usize - 1],
                }
                (x[start + j], y[start + j], z[start + j]) = (sum.x, sum.y, sum.z);
            }
        }

        // No point of the subgroup has y = 0.
        let formula = Formula::new(count);
        let mut inverses = (formula.column(&y) * formula.column(&z)).collect();
        batch_invert(&mut inverses);
        let formula = Formula::new(count);
        let [x, y, z, inverse] = [&x[..], &y, &z, &inverses].map(|column| formula.column(column));
        let (r, y) = (x * z * inverse, y.square() * inverse);
        let rr = r.square();
        let v = formula.constant(Fr::ONE) - rr - rr * y.square() * D.double();
        Sums { starts, columns: formula.collect([r, rr, v, y]) }
    }

    fn quartic(&self, term: usize, j: usize) -> [Fr; 3] {
        [0, 1, 2].map(|column| self.columns[column][self.starts[term] + j])
    }

    fn r_and_y(&self, term: usize, j: usize) -> [Fr; 2] {
        [0, 3].map(|column| self.columns[column][self.starts[term] + j])
    }
}

fn set<const N: usize>(values: &mut [Fr], variables: [Variable; N], to: [Fr; N]) {
    variables.into_iter().zip(to).for_each(|(variable, value)| values[variable as usize] = value);
}
