//! The tree above the cut, before the batch and after it: the rows of a branch, and those of the head.
//!
//! A batch has only the paths of its own accounts. So of a subtree with no touched entry, a prover knows just the root.
//! Such a root may be *shifted* to any value, the same in both trees, and the entries below it count for nothing.
//!
//! Nodes are numbered as in a heap: the root is 1, and the children of `n` are `2n` and `2n + 1`.

use tutti_circuit::{BatchValues, Builder, Gate, Step, UNUSED, Variable};

use super::{Bits, Evaluation, absorb, hash};
use crate::cut::memory::{Products, TIME_SHIFT, times_per_word};
use crate::payment::shifted;
use crate::poseidon::input;
use crate::{Cut, DEPTH, PaymentField};

/// How many values pass from slot to slot: the payments hash, the digest and the time.
pub(crate) const SLOT_STATE: usize = 3;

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
pub(crate) fn branch_step<F: PaymentField>(cut: Cut, time_bits: u32) -> (Step<F>, BranchInputs) {
    let mut builder = Builder::new();
    let (mut products, mut number) = (Products::given(&mut builder), builder.input());
    let state_in = [&products.carried()[..], &[number]].concat();
    let (mut entries, mut leaves) = (Vec::new(), Vec::new());
    for _ in 0..cut.entries_per_branch() {
        let [old, change] = [(); 2].map(|()| builder.input());
        let (bits, time) = Bits::with_number(&mut builder, "last time", time_bits as usize);
        let touched = builder.labelled("touched", |builder| is_not_zero(builder, time));
        let new = builder.labelled("new entry", |builder| {
            let change = builder.mul(touched, change);
            builder.add(old, change)
        });
        // The roots do not fix an untouched entry's value. In the products, it could be chosen to make both zero.
        builder.labelled("fingerprints", |builder| {
            let first = builder.add(products.r, number);
            let last = builder.add_scaled(first, shifted::<F>(1, TIME_SHIFT), time);
            products.multiply_if(builder, touched, [[last, new], [first, old]]);
            number = builder.compute(Gate::ZERO.qa(1).qk(1), number, UNUSED);
        });
        entries.push(EntryInputs { time: bits, change });
        leaves.push(Node { values: [old, new], times: time, given: old });
    }
    let times_hash = builder.labelled("hash of the last times", |builder| {
        let words = leaves.chunks(times_per_word::<F>(time_bits)).map(|leaves| {
            let append = |word, time| builder.add_scaled(time, shifted::<F>(1, time_bits), word);
            leaves.iter().map(|leaf| leaf.times).reduce(append).expect("a chunk is not empty")
        });
        let words = Vec::from_iter(words);
        absorb(builder, &words)
    });
    let (Node { values: [old, new], times, .. }, nodes) = hash_up(&mut builder, &leaves);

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
    /// Constants: the digest and the time before the first slot.
    pub first_clock: [Variable; 2],
    /// What leaves the last slot.
    pub end: [Variable; SLOT_STATE],
    /// For each size, an exit for what leaves its last slot, and a return for what enters the slot after that.
    pub switchboard: Vec<[[Variable; SLOT_STATE]; 2]>,
    /// What enters the first collector: the challenge, and constants.
    pub products: Products<Variable>,
    /// With blobs, the constants that an [`Evaluation`] starts with, after its point.
    pub evaluation: Vec<Variable>,
    /// A constant: the first entry's number.
    pub first_number: Variable,
}

/// Two checkpoints, and with blobs the point, the value and the count.
pub(crate) fn public_inputs(blobs: bool) -> u32 {
    if blobs { 7 } else { 4 }
}

/// The rows of slice 0. It reserves the public inputs, and shares all of the [`Head`] but its `nodes` and its `path`.
pub(crate) fn head_step<F: PaymentField>(cut: Cut, sizes: u32, blobs: bool) -> (Step<F>, Head) {
    let mut builder = Builder::new();
    let mut constant =
        |value| builder.labelled("starts", |builder| builder.compute(Gate::ZERO.qk(value), UNUSED, UNUSED));
    let [digest, time, first_number, reads, writes] = [F::ZERO, F::ZERO, F::ZERO, F::ONE, F::ONE].map(&mut constant);
    let [_point, starts @ ..] = Evaluation::start(F::ZERO).carried();
    let evaluation = if blobs { starts.map(constant).to_vec() } else { Vec::new() };

    let branches = Vec::from_iter((0..cut.branches()).map(|_| [(); 4].map(|()| builder.input())));
    let leaves = branches.iter().map(|&[old, new, times, _]| Node { values: [old, new], times, given: old });
    let (mut top, mut nodes) = hash_up(&mut builder, &Vec::from_iter(leaves));
    nodes.truncate(branches.len());
    let mut path = Vec::new();
    for _ in cut.top_height()..DEPTH {
        let sibling = builder.input();
        top = parent(&mut builder, [top.values, [sibling; 2]], top.times);
        path.push([sibling, top.given]);
    }

    let claimed_roots = [(); 2].map(|()| builder.input());
    let end @ [_, last_digest, _] = [(); SLOT_STATE].map(|()| builder.input());
    let products = builder.labelled("challenge", |builder| {
        let times_hashes = branches.iter().map(|&[.., times_hash]| times_hash);
        let r = absorb(builder, &Vec::from_iter([last_digest].into_iter().chain(claimed_roots).chain(times_hashes)));
        Products { r, s: hash(builder, input(r), input(r)), reads, writes }
    });
    let switchboard = Vec::from_iter((0..sizes).map(|_| [(); 2].map(|()| end.map(|_| builder.input()))));

    // If one branch is the whole tree, `top` has that branch's ports. The roots need ports of their own.
    let roots =
        builder.labelled("node", |builder| top.values.map(|root| builder.compute(Gate::ZERO.qa(1), root, UNUSED)));
    let first_clock = [digest, time];
    let shared = [
        branches.as_flattened(),
        &roots,
        &claimed_roots,
        &first_clock,
        &end,
        switchboard.as_flattened().as_flattened(),
        &products.carried(),
        &evaluation,
        &[first_number],
    ];
    let batch = BatchValues { reserved: public_inputs(blobs), ..BatchValues::default() };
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
        first_number,
    };
    (step, head)
}

/// The root above a power of two of leaves, and each node's [`Node::given`], by number.
fn hash_up<F: PaymentField>(builder: &mut Builder<F>, leaves: &[Node]) -> (Node, Vec<Variable>) {
    let mut nodes = [&vec![Node::default(); leaves.len()], leaves].concat();
    for number in (1..leaves.len()).rev() {
        let (left, right) = (nodes[2 * number], nodes[2 * number + 1]);
        let times = builder.labelled("node", |builder| builder.add(left.times, right.times));
        nodes[number] = parent(builder, [left.values, right.values], times);
    }
    (nodes[1], nodes.iter().map(|node| node.given).collect())
}

fn parent<F: PaymentField>(builder: &mut Builder<F>, [left, right]: [[Variable; 2]; 2], times: Variable) -> Node {
    let hashes = builder.labelled("node", |builder| [0, 1].map(|k| hash(builder, input(left[k]), input(right[k]))));
    let given = builder.input();
    let shift = builder.hint(&[times, given, hashes[0]], 1, |read, shift| {
        shift[0] = if read[0].is_zero() { read[1] - read[2] } else { F::ZERO };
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
