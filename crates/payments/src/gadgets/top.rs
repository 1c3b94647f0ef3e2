//! The tree above the cut, before the batch and after it: the rows of a branch, and those of the head.
//!
//! A batch has only the paths of its own accounts. So of a subtree with no touched entry, a prover knows just the root.
//! Such a root may be *shifted* to any value, the same in both trees, and the entries below it count for nothing.
//!
//! Nodes are numbered as in a heap: the root is 1, and the children of `n` are `2n` and `2n + 1`.

use ark_ff::{AdditiveGroup, Field, Zero};
use tutti_circuit::{BatchValues, Builder, Gate, Step, UNUSED, Variable};

use super::{Bits, Evaluation, Gates};
use crate::clock::{TIME_SHIFT, times_per_word};
use crate::cut::memory::Products;
use crate::payment::shifted;
use crate::{Cut, DEPTH, PaymentField};

/// One place in both trees.
#[derive(Clone, Copy, Default)]
struct Node {
    /// Before the batch, and after it.
    values: [Variable; 2],
    /// The sum of the last times of the entries below. It cannot wrap round, so it is zero only if they are untouched.
    times: Variable,
    /// The input that takes its value, if it is untouched.
    given: Variable,
}

/// The inputs of a branch.
pub(crate) struct BranchInputs {
    pub entries: Vec<EntryInputs>,
    /// By number, each entry's old value, and the value of each other node if it is untouched.
    pub nodes: Vec<Variable>,
}

pub(crate) struct EntryInputs {
    /// That of its last write, or 0.
    pub time: Bits,
    /// Its new value, less its old.
    pub change: Variable,
}

/// The rows of a branch. The step carries the [`Products`], and then the number of its first entry.
/// It shares its old root, its new root, the sum of its last times, and their hash.
pub(crate) fn branch_step<R: Gates>(cut: Cut, time_bits: u32) -> (Step<R::Field>, BranchInputs) {
    let mut builder = Builder::new();
    let (mut products, mut number) = (Products::given(&mut builder), builder.input());
    let state_in = [&products.carried()[..], &[number]].concat();
    let (mut entries, mut leaves) = (Vec::new(), Vec::new());
    for _ in 0..cut.entries_per_branch() {
        let [old, change] = [(); 2].map(|()| builder.input());
        let (bits, time) = R::number(&mut builder, "last time", time_bits as usize);
        let touched = builder.labelled("touched", |builder| is_not_zero(builder, time));
        let new = builder.labelled("new entry", |builder| {
            let change = builder.mul(touched, change);
            builder.add(old, change)
        });
        // The roots do not fix an untouched entry's value. In the products, it could be chosen to make both zero.
        builder.labelled("fingerprints", |builder| {
            let first = builder.add(products.r, number);
            let last = builder.add_scaled(first, shifted::<R::Field>(1, TIME_SHIFT), time);
            products.multiply_if(builder, touched, [[last, new], [first, old]]);
            number = builder.compute(Gate::ZERO.qa(1).qk(1), number, UNUSED);
        });
        entries.push(EntryInputs { time: bits, change });
        leaves.push(Node { values: [old, new], times: time, given: old });
    }
    let times_hash = builder.labelled("hash of the last times", |builder| {
        let words = leaves.chunks(times_per_word::<R::Field>(time_bits)).map(|leaves| {
            let append = |word, time| builder.add_scaled(time, shifted::<R::Field>(1, time_bits), word);
            leaves.iter().map(|leaf| leaf.times).reduce(append).expect("a chunk is not empty")
        });
        let words = Vec::from_iter(words);
        R::absorb_rows(builder, &words)
    });
    let (Node { values: [old, new], times, .. }, nodes) = hash_up::<R>(&mut builder, &leaves);

    let (state_out, shared) = ([&products.carried()[..], &[number]].concat(), vec![old, new, times, times_hash]);
    let step = Step { program: builder.finish(), state_in, state_out, batch: BatchValues::default(), shared };
    (step, BranchInputs { entries, nodes })
}

/// The head's variables. Its rows hold for any inputs: it is the copies that give them meaning.
pub(crate) struct Head {
    /// What each branch shares.
    pub branches: Vec<[Variable; 4]>,
    /// By number, the value of each node above the branches, if it is untouched.
    pub nodes: Vec<Variable>,
    /// For each level from the top of the entries to the root: the right child, and the parent if it is untouched.
    pub path: Vec<[Variable; 2]>,
    /// The old root and the new, as they are hashed from the branches.
    pub roots: [Variable; 2],
    /// The same, as the challenge takes them.
    pub claimed_roots: [Variable; 2],
    /// Constants: the digest and the time before the first slot, and any chain and fees.
    pub first_clock: Vec<Variable>,
    /// What leaves the last slot.
    pub end: Vec<Variable>,
    /// For each size, an exit for what leaves its last slot, and a return for what enters the slot after that.
    pub switchboard: Vec<[Vec<Variable>; 2]>,
    /// What enters the first collector: the challenge, and constants.
    pub products: Products<Variable>,
    /// With blobs, the constants that an [`Evaluation`] starts with, after its point.
    pub evaluation: Vec<Variable>,
    /// The constants that any [`Tally`](super::Tally) starts with.
    pub tally: Vec<Variable>,
    /// With a tally, what else the challenge takes: the old payments hash, and the hash of all the timings.
    pub hashed: Vec<Variable>,
    /// A constant: the first entry's number.
    pub first_number: Variable,
}

/// Two checkpoints; with blobs the point, the value and the count; with a tally the domain, the fees and the bridge's value.
pub(crate) fn public_inputs<R: Gates>(blobs: bool) -> u32 {
    4 + 3 * u32::from(blobs) + 3 * u32::from(R::HAS_TALLY)
}

/// The rows of slice 0. It reserves the public inputs, and shares all of the [`Head`] but its `nodes` and its `path`.
pub(crate) fn head_step<R: Gates>(cut: Cut, sizes: u32, blobs: bool) -> (Step<R::Field>, Head) {
    let mut builder = Builder::new();
    let mut constant =
        |value| builder.labelled("starts", |builder| builder.compute(Gate::ZERO.qk(value), UNUSED, UNUSED));
    let [digest, time, first_number, reads, writes] =
        [R::Field::ZERO, R::Field::ZERO, R::Field::ZERO, R::Field::ONE, R::Field::ONE].map(&mut constant);
    let [_point, starts @ ..] = Evaluation::start(R::Field::ZERO).carried();
    let evaluation = if blobs { starts.map(&mut constant).to_vec() } else { Vec::new() };
    let mut two_zeros_if = |wanted| if wanted { [R::Field::ZERO; 2].map(&mut constant).to_vec() } else { Vec::new() };
    let (first_clock, tally) =
        ([vec![digest, time], two_zeros_if(R::CARRIES_DOMAIN)].concat(), two_zeros_if(R::HAS_TALLY));

    let branches = Vec::from_iter((0..cut.branches()).map(|_| [(); 4].map(|()| builder.input())));
    let leaves = branches.iter().map(|&[old, new, times, _]| Node { values: [old, new], times, given: old });
    let (mut top, mut nodes) = hash_up::<R>(&mut builder, &Vec::from_iter(leaves));
    nodes.truncate(branches.len());
    let mut path = Vec::new();
    for _ in cut.top_height()..DEPTH {
        let sibling = builder.input();
        top = parent::<R>(&mut builder, [top.values, [sibling; 2]], top.times);
        path.push([sibling, top.given]);
    }

    let claimed_roots = [(); 2].map(|()| builder.input());
    let state = |builder: &mut Builder<_>| Vec::from_iter((0..R::SLOT_STATE).map(|_| builder.input()));
    let end = state(&mut builder);
    let hashed = if R::HAS_TALLY { vec![builder.input(), builder.input()] } else { Vec::new() };
    let products = builder.labelled("challenge", |builder| {
        let mut words = vec![end[1], claimed_roots[0], claimed_roots[1]];
        // A thin digest has no payment and no gap. The two payments hashes and the tally fix those.
        words.extend(R::HAS_TALLY.then_some(end[0]).iter().chain(&hashed));
        words.extend(branches.iter().map(|&[.., times_hash]| times_hash));
        let r = R::absorb_rows(builder, &words);
        Products { r, s: R::hash_rows(builder, r, r), reads, writes }
    });
    let switchboard = Vec::from_iter((0..sizes).map(|_| [(); 2].map(|()| state(&mut builder))));

    // If one branch is the whole tree, `top` has that branch's ports. The roots need ports of their own.
    let roots =
        builder.labelled("node", |builder| top.values.map(|root| builder.compute(Gate::ZERO.qa(1), root, UNUSED)));
    let shared = [
        branches.as_flattened(),
        &roots,
        &claimed_roots,
        &first_clock,
        &end,
        &switchboard.as_flattened().concat(),
        &products.carried(),
        &evaluation,
        &tally,
        &hashed,
        &[first_number],
    ];
    let batch = BatchValues { reserved: public_inputs::<R>(blobs), ..BatchValues::default() };
    let step = Step { program: builder.finish(), state_in: vec![], state_out: vec![], batch, shared: shared.concat() };
    let head = Head {
        branches,
        nodes,
        path,
        roots,
        claimed_roots,
        first_clock,
        end,
        switchboard,
        products,
        evaluation,
        tally,
        hashed,
        first_number,
    };
    (step, head)
}

/// The root above a power of two of leaves, and each node's [`Node::given`], by number.
fn hash_up<R: Gates>(builder: &mut Builder<R::Field>, leaves: &[Node]) -> (Node, Vec<Variable>) {
    let mut nodes = [&vec![Node::default(); leaves.len()], leaves].concat();
    for number in (1..leaves.len()).rev() {
        let (left, right) = (nodes[2 * number], nodes[2 * number + 1]);
        let times = builder.labelled("node", |builder| builder.add(left.times, right.times));
        nodes[number] = parent::<R>(builder, [left.values, right.values], times);
    }
    (nodes[1], nodes.iter().map(|node| node.given).collect())
}

fn parent<R: Gates>(builder: &mut Builder<R::Field>, [left, right]: [[Variable; 2]; 2], times: Variable) -> Node {
    let hashes = builder.labelled("node", |builder| [0, 1].map(|k| R::hash_rows(builder, left[k], right[k])));
    let given = builder.input();
    let shift = builder.hint(&[times, given, hashes[0]], 1, |read, shift| {
        shift[0] = if read[0].is_zero() { read[1] - read[2] } else { R::Field::ZERO };
    })[0];
    builder.labelled("shift only if untouched", |builder| builder.constrain(Gate::ZERO.qm(1), [times, shift, UNUSED]));
    Node { values: builder.labelled("node", |builder| hashes.map(|hash| builder.add(hash, shift))), times, given }
}

/// 0 if `number` is, and otherwise 1. Two rows.
fn is_not_zero<F: PaymentField>(builder: &mut Builder<F>, number: Variable) -> Variable {
    let inverse = builder.hint(&[number], 1, |read, inverse| inverse[0] = read[0].inverse().unwrap_or(F::ZERO))[0];
    let bit = builder.mul(number, inverse);
    builder.constrain(Gate::ZERO.qa(1).qm(-1), [number, bit, UNUSED]);
    bit
}
