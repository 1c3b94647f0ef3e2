//! Spots the gadgets of circomlib that are made for BN254's field, by their constants.
//!
//! circom compiles them for any prime, without a word. In another field Baby Jubjub's base point is not on its curve, so
//! signatures and Pedersen hashes mean nothing, and a witness may never be found. The hashes compute, but with constants
//! that nobody chose or studied for that field.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use ark_ff::{BigInteger, PrimeField};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::SetupError;
use crate::run::{Constraint, Run};
use crate::sum::{Sum, Term, Wire};

/// The lowest 64 bits of the order of BN254's field.
const BN254_ORDER: u64 = 0x43e1_f593_f000_0001;

/// Baby Jubjub's a and d in Edwards form, and its A in Montgomery form.
const EDWARDS: [u64; 2] = [168_700, 168_696];
const MONTGOMERY: u64 = 168_698;
const AROUND_THE_CURVES: RangeInclusive<u64> = 168_690..=168_710;
/// A circuit with this many other coefficients in that range is counting, and may have the curve's by chance.
const COUNTING_MIN: usize = 3;

/// The lowest 64 bits of the first entry of Poseidon's mixing matrix, for each width from 2 to 17.
const POSEIDON: [u64; 16] = [
    0xbcec_a70b_d2af_7ad5,
    0xfedb_6859_2ba8_118b,
    0x8794_7223_ae51_08ad,
    0x4fc6_fdbc_f38d_7da1,
    0x0c87_b917_692a_4d18,
    0x1bca_45f3_9d33_7e9d,
    0x6ad8_47d4_430f_3f27,
    0xaa24_925d_158c_ac56,
    0x570d_e886_cf56_9098,
    0xb0f9_8fb7_99fe_fa2e,
    0x5fca_8653_9b27_2dc6,
    0x39ad_de25_5959_2592,
    0x33f1_bb20_30fe_ff68,
    0xb620_1c18_e1b5_6dfe,
    0x1839_3373_7a8b_8099,
    0xac1e_a3fc_ce1f_e938,
];
/// The same of the constant that is added to the first input. `--O2` can fold the matrix away, and leave only this.
const POSEIDON_ROUNDS: [u64; 16] = [
    0x3c1d_83ff_a604_cb81,
    0x5696_fff4_0956_e864,
    0xad47_f80c_8dcf_34d6,
    0xba73_3f28_4751_28cb,
    0x3b8a_7b40_c1df_f7c3,
    0xaca2_fd3e_fe51_2f79,
    0x19a3_959c_7f62_3703,
    0x742a_58e0_ec35_6be1,
    0x2d79_b847_b355_cf51,
    0x18a4_c1ac_e1d1_5418,
    0x482e_d3f9_b66e_1198,
    0xa95e_5b9d_b387_533a,
    0x6fdd_1c7c_87d4_c40c,
    0x5cbc_0593_4669_1a88,
    0x0c53_f036_a306_5b65,
    0x3d1d_001d_a58b_85a5,
];
/// The same of a coefficient that `--O2` leaves in each partial round of `poseidon_old`, whatever the inputs are. With the
/// widths from 2 to 4, it can fold both of the above away.
const POSEIDON_FOLDED: [u64; 3] = [0x7b4e_1f0f_1480_1c70, 0x451d_6ee8_5b4c_be9e, 0x73ba_9cfa_2c79_a72a];
/// The first round constants of MiMC7 and of MiMCSponge, after one of zero. The compiler adds a constant key to each, so
/// only their differences show.
const MIMC: [[&str; 3]; 2] = [
    [
        "20888961410941983456478427210666206549300505294776164667214940546594746570981",
        "15265126113435022738560151911929040668591755459209400716467504685752745317193",
        "8334177627492981984476504167502758309043212251641796197711684499645635709656",
    ],
    [
        "7120861356467848435263064379192047478074060781135320967663101236819528304084",
        "5024705281721889198577876690145313457398658950011302225525409148828000436681",
        "17980351014018068290387269214713820287804403312720763401943303895585469787384",
    ],
];

/// Something in a run that [`check`] looks at.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Clue {
    /// A coefficient near Baby Jubjub's.
    Near(u64),
    /// One constraint has a and d, and no other such coefficient.
    EdwardsEquation,
    /// A factor is 1 + d·x, or 1 − d·x. Every sum of two points has both, even where a fixed point has hidden a.
    EdwardsDivisor {
        is_sum: bool,
    },
    /// A is a constant term, as in every sum of two points, or is folded into one.
    MontgomeryTerm,
    Mimc,
    Poseidon,
}

pub(crate) fn are_valid_in<F: PrimeField>() -> bool {
    F::MODULUS.as_ref()[0] == BN254_ORDER
}

pub(crate) fn clues<F: PrimeField>(run: &Run<F>) -> BTreeSet<Clue> {
    // In a field of one word, as tests have, any two coefficients may differ as MiMC's do.
    if are_valid_in::<F>() || F::MODULUS_BIT_SIZE <= u64::BITS {
        return BTreeSet::new();
    }
    let values: FxHashSet<F> = run.coefficients().flat_map(|value| [value, -value]).chain([F::ZERO]).collect();
    let mut clues: BTreeSet<_> = values.iter().filter_map(|&value| near_the_curves(value)).map(Clue::Near).collect();
    if !clues.is_empty() {
        clues.extend(run.constraints().flat_map(curve_clues));
    }
    clues.extend(has_folded_montgomery_sum(run).then_some(Clue::MontgomeryTerm));
    clues.extend(values.iter().any(is_poseidons).then_some(Clue::Poseidon));
    let mut gaps = MIMC.iter().flat_map(|constants| {
        let [first, second, third] = constants.map(|digits| F::from_str(digits).ok().expect("it is a number"));
        [first, second - first, third - second]
    });
    clues.extend(gaps.any(|gap| values.iter().any(|&value| values.contains(&(value + gap)))).then_some(Clue::Mimc));
    clues
}

fn near_the_curves<F: PrimeField>(value: F) -> Option<u64> {
    let small = [value, -value].map(F::into_bigint).into_iter().find(|number| number.num_bits() <= u64::BITS)?;
    Some(small.as_ref()[0]).filter(|number| AROUND_THE_CURVES.contains(number))
}

fn curve_clues<F: PrimeField>(Constraint { a, b, c }: Constraint<F>) -> impl Iterator<Item = Clue> {
    let terms = [&a, &b, &c].into_iter().flat_map(|sum| sum.iter());
    let near = Vec::from_iter(terms.filter_map(|(term, value)| Some((term, near_the_curves(value)?))));
    let is_edwards = BTreeSet::from_iter(near.iter().map(|&(_, value)| value)) == EDWARDS.into();
    let is_montgomery = near.contains(&(Term::One, MONTGOMERY));
    let clues = [is_edwards.then_some(Clue::EdwardsEquation), is_montgomery.then_some(Clue::MontgomeryTerm)];
    clues.into_iter().chain([&a, &b].map(edwards_divisor)).flatten()
}

fn edwards_divisor<F: PrimeField>(factor: &Sum<F>) -> Option<Clue> {
    let (constants, others): (Vec<_>, Vec<_>) = factor.iter().partition(|&(term, _)| term == Term::One);
    let (&[(_, constant)], &[(_, coefficient)]) = (&constants[..], &others[..]) else { return None };
    let d = constant * F::from(EDWARDS[1]);
    [d, -d].contains(&coefficient).then_some(Clue::EdwardsDivisor { is_sum: coefficient == d })
}

/// A sum of two points has three constraints on its slope s:
///
/// ```text
/// s·(x2 − x1) = y2 − y1        s·s = A + x1 + x2 + x3        s·(x1 − x3) = y1 + y3
/// ```
///
/// A constant coordinate hides A in the second, but shows in a factor of the others, and so can be taken out again.
fn has_folded_montgomery_sum<F: PrimeField>(run: &Run<F>) -> bool {
    // For each wire that is squared: that constraint's constant term, and those of the wire's other factors.
    let mut slopes = FxHashMap::<Wire, (F, Vec<F>)>::default();
    for Constraint { a, b, c } in run.constraints() {
        if let Some(slope) = lone_wire(&a).filter(|&wire| lone_wire(&b) == Some(wire) && !constant_in(&c).is_zero()) {
            slopes.insert(slope, (constant_in(&c), Vec::new()));
        }
    }
    if slopes.is_empty() {
        return false;
    }
    for Constraint { a, b, .. } in run.constraints().filter(|it| lone_wire(&it.a) != lone_wire(&it.b)) {
        for (one, other) in [(&a, &b), (&b, &a)] {
            if let Some((_, factors)) = lone_wire(one).and_then(|wire| slopes.get_mut(&wire)) {
                factors.push(constant_in(other));
            }
        }
    }
    let multiples = |k: F| [F::ZERO, k, -k, k.double(), -k.double()];
    let curves = [F::from(MONTGOMERY), -F::from(MONTGOMERY)];
    slopes.values().any(|(constant, factors)| {
        let &[first, second] = &factors[..] else { return false };
        multiples(first).iter().any(|x| multiples(second).iter().any(|y| curves.contains(&(*constant + x + y))))
    })
}

fn lone_wire<F: PrimeField>(sum: &Sum<F>) -> Option<Wire> {
    let mut terms = sum.iter();
    let (Some((Term::Linear(wire), _)), None) = (terms.next(), terms.next()) else { return None };
    Some(wire)
}

fn constant_in<F: PrimeField>(sum: &Sum<F>) -> F {
    sum.iter().find(|&(term, _)| term == Term::One).map_or(F::ZERO, |(_, constant)| constant)
}

/// A circuit that emulates BN254's field has the constants in pieces, and is sound.
fn is_poseidons<F: PrimeField>(value: &F) -> bool {
    let number = value.into_bigint();
    let mut constants = POSEIDON.iter().chain(&POSEIDON_ROUNDS).chain(&POSEIDON_FOLDED);
    number.num_bits() > u64::BITS && constants.any(|&lowest| lowest == number.as_ref()[0])
}

/// Fails if the clues of a whole circuit show a gadget.
pub(crate) fn check(clues: &BTreeSet<Clue>) -> Result<(), SetupError> {
    let has = |clue| clues.contains(&clue);
    let others =
        AROUND_THE_CURVES.filter(|&near| has(Clue::Near(near)) && !EDWARDS.contains(&near) && near != MONTGOMERY);
    let has_divisors = [true, false].into_iter().all(|is_sum| has(Clue::EdwardsDivisor { is_sum }));
    let has_constants = EDWARDS.map(Clue::Near).into_iter().all(has) || has_divisors || has(Clue::MontgomeryTerm);
    let gadgets = [
        (
            "Baby Jubjub (EdDSA, Pedersen)",
            has(Clue::EdwardsEquation) || (has_constants && others.count() < COUNTING_MIN),
        ),
        ("MiMC", has(Clue::Mimc)),
        ("Poseidon", has(Clue::Poseidon)),
    ];
    let found = Vec::from_iter(gadgets.into_iter().filter_map(|(name, is_there)| is_there.then_some(name)));
    if found.is_empty() { Ok(()) } else { Err(SetupError::Bn254Gadgets(found.join(" and "))) }
}

#[cfg(test)]
mod tests {
    use ark_bls12_381::Fr;

    use super::*;
    use crate::run::RunBuilder;

    /// Each pair is the coefficient of a wire and the constant term, in one constraint.
    fn is_refused(pairs: impl IntoIterator<Item = [u64; 2]>) -> bool {
        let constraint = |[k, constant]: [u64; 2]| {
            let c = [(Term::Linear(1), Fr::from(k)), (Term::One, constant.into())].into_iter().collect();
            Constraint { a: Sum::default(), b: Sum::default(), c }
        };
        let mut run = RunBuilder::new();
        run.extend(Vec::from_iter(pairs.into_iter().map(constraint)));
        check(&clues(&run.finish::<Fr>().unwrap())).is_err()
    }

    #[test]
    fn a_circuit_that_has_a_gadgets_constant_by_chance_is_not_refused() {
        let alone = |constant| [1, constant];
        assert!(is_refused(EDWARDS.map(alone)) && is_refused([alone(MONTGOMERY)]));
        for step in [1, 2, 4, 100] {
            let table = (0..200_000).step_by(step).map(alone);
            assert!(!is_refused(table.clone()), "a table in steps of {step}");
            assert!(is_refused(table.chain([EDWARDS])), "the curve's equation, beside a table in steps of {step}");
        }
        assert!(!is_refused(POSEIDON.map(alone)), "one word of each constant");
    }
}
