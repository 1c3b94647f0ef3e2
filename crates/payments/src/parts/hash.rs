//! `H(left, right) = Poseidon2(left, right)[0] + left`: the authors' permutation of width 2, in their compression mode.
//!
//! It has 8 full rounds and 56 partial ones, and the constants of June 2023. An S-box takes one row less than the
//! width, so here it takes one.
//!
//! No domains are separated, so **a circuit must fix each path's depth and each chain's length, or hash it.**
//! `H` resists collisions and preimages. It serves as a random oracle only if one input is a constant or another hash.
//!
//! ```
//! use tutti_circuit::Builder;
//! use tutti_payments::parts::{Fr, hash};
//!
//! let mut builder = Builder::new();
//! let (left, right) = (builder.input(), builder.input());
//! let parent = hash::gadget(&mut builder, left, right);
//! let witness = builder.finish().witness(&[(left, Fr::from(1)), (right, Fr::from(2))])?;
//! assert_eq!(witness.values[parent as usize], hash::compress(Fr::from(1), Fr::from(2)));
//! # Ok::<(), tutti_circuit::Unsatisfied>(())
//! ```

use std::ops::{Add, Range};
use std::sync::{LazyLock, OnceLock};

use ark_ff::AdditiveGroup;
use rayon::prelude::*;
use tutti_circuit::{Builder, Gate, Variable};
use tutti_kernels::{Backend, Expr, Formula};

use super::Fr;
use crate::poseidon::{FULL_ROUNDS, Few, Reduced, Sum, reference_constants, rows_of_sums, sums};

/// The rows of [`gadget`].
pub const ROWS: usize = 74;
/// The rows of [`level`].
pub const LEVEL_ROWS: usize = 154;

const PARTIAL_ROUNDS: usize = 56;
/// Below this many hashes, compiling a formula costs more than it saves.
const FORMULA_ROWS_MIN: usize = 32;
/// For so many hashes, [`Few`] is quicker than a formula, and than one hash after another.
const FEW_ROWS: Range<usize> = 4..256;

static PERMUTATION: LazyLock<Permutation> = LazyLock::new(Permutation::new);

/// `H(left, right)`. For many that do not need each other, [`compress_all`] is several times faster.
pub fn compress(left: Fr, right: Fr) -> Fr {
    PERMUTATION.compress([left, right].map(Reduced::new), Reduced::new, Reduced::fifth_power).element()
}

/// [`compress`] of each row of two columns. It uses all threads, and vector lanes if there are any.
///
/// # Panics
/// If the columns differ in length.
pub fn compress_all(left: &[Fr], right: &[Fr]) -> Vec<Fr> {
    assert_eq!(left.len(), right.len(), "each hash has two inputs");
    let permutation = &*PERMUTATION;
    if FEW_ROWS.contains(&left.len())
        && Backend::current() == Backend::Ifma
        && let Some(few) = permutation.few.get_or_init(|| Few::new(&permutation.sums))
    {
        let (x0, x1): (Vec<_>, Vec<_>) = left.iter().zip(right).map(|(&l, &r)| mix([l, r]).into()).unzip();
        let lane_0 = few.hash_columns(&[&x0, &x1], &permutation.constants[0]);
        return lane_0.into_iter().zip(left).map(|(lane_0, left)| lane_0 + left).collect();
    }
    if left.len() < FORMULA_ROWS_MIN || Backend::current() == Backend::Portable {
        return left.par_iter().zip(right).map(|(&left, &right)| compress(left, right)).collect();
    }
    let (formula, mut hashes) = (Formula::new(left.len()), vec![Fr::ZERO; left.len()]);
    let inputs = [left, right].map(|column| formula.column(column));
    permutation.compress(inputs, |constant| formula.constant(constant), Expr::pow5).store(&mut hashes);
    hashes
}

/// `H(left, right)`, in [`ROWS`] rows.
pub fn gadget(builder: &mut Builder<Fr>, left: Variable, right: Variable) -> Variable {
    let [k0, k1] = PERMUTATION.first_constants();
    let x = [Gate::ZERO.qa(2).qb(1).qk(k0), Gate::ZERO.qa(1).qb(2).qk(k1)];
    let x = x.map(|gate| builder.compute(gate, left, right));
    rounds(builder, x, left)
}

/// One level of a Merkle path, for a node's old value and its new one, in [`LEVEL_ROWS`] rows.
/// The caller must have constrained `is_right` to be 0 or 1.
///
/// Gives the input that takes the sibling's value, and the old and the new parent. The rows say that both parents have
/// one sibling, but **that input is in no row**, so it must not be used for anything else.
pub fn level(builder: &mut Builder<Fr>, is_right: Variable, [old, new]: [Variable; 2]) -> (Variable, [Variable; 2]) {
    let [k0, k1] = PERMUTATION.first_constants();
    let sibling = builder.input();
    // The prover gives right − left for the old path, and the new path adds the node's change to its side.
    let difference = builder.hint(&[is_right, old, sibling], 1, |read, difference| {
        difference[0] = if read[0] == Fr::ZERO { read[2] - read[1] } else { read[1] - read[2] };
    })[0];
    let shift = builder.mul(is_right, difference);
    let left = builder.sub(old, shift);
    let x = [Gate::ZERO.qa(3).qb(1).qk(k0), Gate::ZERO.qa(3).qb(2).qk(k1)];
    let x = x.map(|gate| builder.compute(gate, left, difference));

    let change = builder.sub(new, old);
    let [new_left, new_x0] = [(left, 1), (x[0], 2)].map(|(before, weight_on_the_left)| {
        let more = builder.compute(Gate::ZERO.qa(weight_on_the_left).qm(-1), change, is_right);
        builder.add(before, more)
    });
    let new_x1 = builder.compute(Gate::ZERO.qa(2).qb(-3).qk(k1 - k0.double()), new_x0, new_left);
    (sibling, [rounds(builder, x, left), rounds(builder, [new_x0, new_x1], new_left)])
}

/// The hash, from the first round's S-box inputs.
fn rounds(builder: &mut Builder<Fr>, x: [Variable; 2], left: Variable) -> Variable {
    let lane_0 = rows_of_sums(builder, &PERMUTATION.sums, x.to_vec());
    // Without this term, anyone could invert the hash.
    builder.labelled("the left input is added", |builder| builder.add(lane_0, left))
}

struct Permutation {
    /// Those of each round. A partial round's second is zero.
    constants: Vec<Vec<Fr>>,
    sums: Vec<Sum<Fr, 2>>,
    /// For [`Backend::Ifma`], which alone has a solver.
    few: OnceLock<Option<Few<Fr>>>,
}

impl Permutation {
    fn new() -> Self {
        // The generator is Poseidon's, but a partial round draws only one constant.
        let mut drawn = reference_constants::<Fr>(2, PARTIAL_ROUNDS).0.into_iter().flatten();
        let mut draw = |wanted: bool| if wanted { drawn.next().expect("Poseidon draws more") } else { Fr::ZERO };
        let rounds = 0..FULL_ROUNDS + PARTIAL_ROUNDS;
        let constants = Vec::from_iter(rounds.map(|round| vec![draw(true), draw(Self::is_full(round))]));
        let [partial, full] = [3, 2].map(|corner| [[2, 1], [1, corner]].map(|row| row.map(Fr::from).to_vec()));
        Permutation { sums: sums(&constants, [&partial, &full], None), constants, few: OnceLock::new() }
    }

    fn is_full(round: usize) -> bool {
        !(FULL_ROUNDS / 2..FULL_ROUNDS / 2 + PARTIAL_ROUNDS).contains(&round)
    }

    fn first_constants(&self) -> [Fr; 2] {
        [self.constants[0][0], self.constants[0][1]]
    }

    /// Round by round. The matrices take only additions, so this has about half the products of the sums.
    #[inline(always)]
    fn compress<T: Copy + Add<Output = T>>(
        &self,
        inputs: [T; 2],
        constant: impl Fn(Fr) -> T,
        fifth_power: impl Fn(T) -> T,
    ) -> T {
        let [mut a, mut b] = mix(inputs);
        for (round, constants) in self.constants.iter().enumerate() {
            a = fifth_power(a + constant(constants[0]));
            [a, b] = if Self::is_full(round) {
                mix([a, fifth_power(b + constant(constants[1]))])
            } else {
                let sum = a + b;
                [sum + a, sum + (b + b)]
            };
        }
        a + inputs[0]
    }
}

/// The matrix before the first round, and after each full one.
#[inline(always)]
fn mix<T: Copy + Add<Output = T>>([a, b]: [T; 2]) -> [T; 2] {
    let sum = a + b;
    [sum + a, sum + b]
}

#[cfg(test)]
mod tests {
    use ark_ff::{Field, MontFp};
    use tutti_circuit::fifth_power;

    use super::*;

    fn plain([left, right]: [Fr; 2]) -> Fr {
        PERMUTATION.compress([left, right], |constant| constant, fifth_power)
    }

    fn pairs() -> impl Iterator<Item = [Fr; 2]> + Clone {
        let edges = [Fr::ZERO, Fr::ONE, Fr::NEG_ONE];
        let edges = edges.into_iter().flat_map(move |left| edges.map(|right| [left, right]));
        edges.chain(PERMUTATION.constants.windows(2).map(|rounds| [rounds[0][0], rounds[1][0]]))
    }

    #[test]
    fn the_authors_test_vector_holds() {
        // Lane 0 of the permutation of (0, 1), from HorizenLabs/poseidon2 at bb476b9.
        let lane_0 = MontFp!("0x73c46dd530e248a87b61d19e67fa1b4ed30fc3d09f16531fe189fb945a15ce4e");
        assert_eq!(compress(Fr::ZERO, Fr::ONE), lane_0);
    }

    #[test]
    fn every_way_gives_the_plain_hash() {
        let mut builder = Builder::new();
        let variables = [builder.input(), builder.input()];
        let hash = gadget(&mut builder, variables[0], variables[1]);
        assert_eq!(builder.rows(), ROWS);
        let program = builder.finish();
        for pair @ [left, right] in pairs() {
            let witness = program.witness(&[(variables[0], left), (variables[1], right)]).unwrap();
            assert_eq!([compress(left, right), witness.values[hash as usize]], [plain(pair); 2]);
        }
        for count in [0, FEW_ROWS.start - 1, FEW_ROWS.start, FEW_ROWS.end - 1, FEW_ROWS.end, 1000] {
            let (left, right): (Vec<_>, Vec<_>) = pairs().cycle().take(count).map(<(_, _)>::from).unzip();
            let expected = Vec::from_iter(pairs().cycle().take(count).map(plain));
            for backend in Backend::available() {
                assert_eq!(backend.run(2, || compress_all(&left, &right)), expected, "{count} on {backend}");
            }
        }
    }

    #[test]
    fn a_level_hashes_both_nodes_with_one_sibling() {
        let mut builder = Builder::new();
        let [is_right, old, new] = [(); 3].map(|()| builder.input());
        let (sibling, parents) = level(&mut builder, is_right, [old, new]);
        assert_eq!(builder.rows(), LEVEL_ROWS);
        let program = builder.finish();
        for (nodes, [other, _]) in pairs().zip(pairs().skip(1)) {
            for side in [false, true] {
                let inputs = [(is_right, side.into()), (old, nodes[0]), (new, nodes[1]), (sibling, other)];
                let values = program.witness(&inputs).unwrap().values;
                let expected = nodes.map(|node| if side { compress(other, node) } else { compress(node, other) });
                assert_eq!(parents.map(|parent| values[parent as usize]), expected);
            }
        }
    }
}
