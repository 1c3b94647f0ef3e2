//! The tasks that a slice's work is cut into, and what each needs and costs. A task runs to completion.
//!
//! ```text
//! Witness ─┬─▶ A, B, C
//!          ├─▶ QuotientHigh ─▶ H3, H4
//!          ├─▶ WireCosets ───────────────┐
//!          └─▶ Product ─┬▶ ProductCosets ┴─▶ QuotientLow ─▶ R1, R2, R3
//!                       └▶ Z, Values, Opening
//! ```
//!
//! An arrow means "on the same machine, before". No task needs another's MSM. Only the witness and the product are sure
//! to stay in memory: what the other tasks leave is a cache, and a task that finds it gone works it out again.

use std::any::TypeId;

use tutti_protocol::{Reuse, SliceReplies, TaskId, TaskSet, TaskTable};
use tutti_verifier::encoding::WORD_BYTES;

use crate::{Bn254, Curve, compressed};

/// What the opening costs more without the quotient's parts, on BN254 and on BLS12-381: a residue, and the fixed
/// polynomials on its coset.
const RESIDUE_AT_ALPHA_MSMS: [f32; 2] = [2.0, 1.05];

/// A round of SPEC.md.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Round {
    /// 1: commit to the wires.
    Wires,
    /// 2: commit to the running product.
    Product,
    /// 3: commit to the quotient.
    Quotient,
    /// 4: evaluate at alpha.
    Values,
    /// 5: open.
    Opening,
}

impl Round {
    /// The rounds, in order.
    pub const ALL: [Round; 5] = [Round::Wires, Round::Product, Round::Quotient, Round::Values, Round::Opening];

    /// Their names in timelines and metrics.
    pub const NAMES: [&str; 5] = ["wires", "product", "quotient", "values", "opening"];
}

/// One part of a slice's work. The commitments are named as in SPEC.md and docs/internals/quotient.md.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Task {
    /// Builds the witness and checks every gate. It alone can refuse an input.
    Witness,
    /// Commits to wire A.
    A,
    /// Commits to wire B.
    B,
    /// Commits to wire C.
    C,
    /// Works out the running product, and replies with `p_i`.
    Product,
    /// Commits to the running product.
    Z,
    /// Works out the fifth powers' part of the quotient. With plain gates there is nothing to do.
    QuotientHigh,
    /// Commits to `H_3`.
    H3,
    /// Commits to `H_4`.
    H4,
    /// Takes the wires, and the fixed polynomials that no cache has, to their cosets before any challenge is known, if
    /// memory is ample.
    WireCosets,
    /// Does the same for the running product, while round 2 has yet to end.
    ProductCosets,
    /// Works out the three residues, from which the combiner forms `H_0`, `H_1` and `H_2`.
    QuotientLow,
    /// Commits to the residue on coset 1.
    R1,
    /// Commits to the residue on coset 2.
    R2,
    /// Commits to the residue on coset 3.
    R3,
    /// Replies with the 16 values at alpha.
    Values,
    /// Commits to the slice's part of `Πx`.
    Opening,
}

impl Task {
    /// Every task, each after those that it needs.
    pub const ALL: [Task; 17] = {
        use Task::*;
        [
            Witness,
            A,
            B,
            C,
            Product,
            Z,
            QuotientHigh,
            H3,
            H4,
            WireCosets,
            ProductCosets,
            QuotientLow,
            R1,
            R2,
            R3,
            Values,
            Opening,
        ]
    };

    /// The tasks of a circuit's slices, in order. With plain gates `H_3` and `H_4` are zero, and have no task.
    pub fn of_circuit(plain_gates: bool) -> impl Iterator<Item = Task> {
        Task::ALL.into_iter().filter(move |task| !(plain_gates && matches!(task, Task::H3 | Task::H4)))
    }

    /// The tasks as the scheduler sees them. Those that a circuit lacks keep their places, but nothing needs them.
    pub fn table<G: Curve>(plain_gates: bool) -> TaskTable {
        let describe = |task: Task| {
            let is_present = Task::of_circuit(plain_gates).any(|present| present == task);
            tutti_protocol::Task {
                name: task.name(),
                round: task.round() as usize,
                challenges: task.challenges_needed(),
                needs: task.needs().iter().map(|needed| needed.id()).collect(),
                needs_key: task.needs_key(),
                cost: task.cost_msms::<G>(),
                reply_bytes: if is_present { task.reply_bytes::<G>() } else { 0 },
            }
        };
        let high = if plain_gates { TaskSet::NONE } else { Task::QuotientHigh.id().into() };
        let cost_without = on_curve::<G>(RESIDUE_AT_ALPHA_MSMS);
        let reuse = Reuse { task: Task::Opening.id(), of: high | Task::QuotientLow.id(), cost_without };
        let summable = Task::ALL.into_iter().filter(|task| task.is_summable()).map(Task::id).collect();
        TaskTable::new(Round::NAMES.to_vec(), Task::ALL.map(describe).to_vec())
            .with_reuse(reuse)
            .with_sums(summable, compressed::add::<G>)
    }

    /// The tasks that have nothing to do in a slice with no fifth powers.
    pub fn of_fifth_powers() -> TaskSet {
        [Task::QuotientHigh, Task::H3, Task::H4].into_iter().map(Task::id).collect()
    }

    /// A place for each task's reply, before any has come.
    pub fn no_replies() -> SliceReplies {
        vec![Default::default(); Task::ALL.len()]
    }

    /// The task's place in the [table](Task::table), and among a slice's replies.
    pub fn id(self) -> TaskId {
        TaskId(self as u8)
    }

    /// The task's name in logs and flags.
    pub fn name(self) -> &'static str {
        match self {
            Task::Witness => "witness",
            Task::A => "a",
            Task::B => "b",
            Task::C => "c",
            Task::Product => "product",
            Task::Z => "z",
            Task::QuotientHigh => "quotient_high",
            Task::H3 => "h3",
            Task::H4 => "h4",
            Task::WireCosets => "wire_cosets",
            Task::ProductCosets => "product_cosets",
            Task::QuotientLow => "quotient_low",
            Task::R1 => "r1",
            Task::R2 => "r2",
            Task::R3 => "r3",
            Task::Values => "values",
            Task::Opening => "opening",
        }
    }

    /// The round whose reply the task belongs to.
    pub fn round(self) -> Round {
        use Task::*;
        match self {
            Witness | A | B | C => Round::Wires,
            Product | Z => Round::Product,
            QuotientHigh | H3 | H4 | WireCosets | ProductCosets | QuotientLow | R1 | R2 | R3 => Round::Quotient,
            Values => Round::Values,
            Opening => Round::Opening,
        }
    }

    /// How many rounds' challenges the task needs. Much of round 3 needs fewer than its round has, so a worker can
    /// compute that while it waits for an earlier round to end.
    pub fn challenges_needed(self) -> usize {
        match self {
            Task::QuotientHigh | Task::H3 | Task::H4 | Task::WireCosets => 0,
            Task::ProductCosets => 1,
            task => task.round() as usize,
        }
    }

    /// All the tasks that must have run on the same machine before this one, directly or not, in order.
    pub fn needs(self) -> &'static [Task] {
        use Task::*;
        match self {
            Witness => &[],
            A | B | C | Product | QuotientHigh | WireCosets => &[Witness],
            Z | ProductCosets | Values | Opening => &[Witness, Product],
            H3 | H4 => &[Witness, QuotientHigh],
            QuotientLow => &[Witness, Product, WireCosets, ProductCosets],
            R1 | R2 | R3 => &[Witness, Product, WireCosets, ProductCosets, QuotientLow],
        }
    }

    /// Whether the task needs the slice's key. Those that do are one MSM each, and reply with a point.
    pub fn needs_key(self) -> bool {
        use Task::*;
        match self {
            A | B | C | Z | R1 | R2 | R3 | H3 | H4 | Opening => true,
            Witness | Product | QuotientHigh | WireCosets | ProductCosets | QuotientLow | Values => false,
        }
    }

    /// Whether the proof needs only the sum of the slices' replies. Each `[z_i]` has a weight, which is known too late.
    pub fn is_summable(self) -> bool {
        self.needs_key() && self != Task::Z
    }

    /// The task's time on curve `G`, in MSMs of the slice's size, once those that it needs have run.
    ///
    /// Measured for payments in slices of 2^18 rows with warm caches, by the `share` example. An MSM takes about twice
    /// as long on BLS12-381, and work in the scalar field takes the same time, so that work weighs half as much there.
    pub fn cost_msms<G: Curve>(self) -> f32 {
        use Task::*;
        on_curve::<G>(match self {
            Witness => [0.6, 0.2],
            A | B => [0.55, 0.4],
            C => [0.6, 0.55],
            Product => [0.21, 0.11],
            QuotientHigh => [1.65, 0.9],
            WireCosets => [0.25, 0.25],
            ProductCosets => [0.25, 0.14],
            QuotientLow => [1.1, 0.55],
            Z | R1 | R2 | R3 | H3 | H4 => [1.0, 1.0],
            Values => [0.12, 0.08],
            Opening => [1.15, 1.12],
        })
    }

    /// The length of the task's reply on curve `G`.
    pub fn reply_bytes<G: Curve>(self) -> usize {
        use Task::*;
        match self {
            Witness | QuotientHigh | WireCosets | ProductCosets | QuotientLow => 0,
            Product => WORD_BYTES,
            Values => 16 * WORD_BYTES,
            A | B | C | Z | R1 | R2 | R3 | H3 | H4 | Opening => compressed::point_bytes::<G>(),
        }
    }
}

fn on_curve<G: Curve>([bn254, bls12_381]: [f32; 2]) -> f32 {
    if TypeId::of::<G>() == TypeId::of::<Bn254>() { bn254 } else { bls12_381 }
}
