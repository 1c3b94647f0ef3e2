//! The tasks that a slice's work is cut into, and what each needs and costs. A task runs to completion.
//!
//! ```text
//! Witness ─┬─▶ A, B, C
//!          ├─▶ Product ──────┬─▶ Z, Values
//!          │                 ▼
//!          │               QuotientLow ─▶ H0, H1, H2, Opening
//!          │                 ▲
//!          └─▶ QuotientHigh ─┴─▶ H3, H4
//! ```
//!
//! An arrow means "on the same machine, before". No task needs another's MSM.

use tutti_protocol::{SliceReplies, TaskId, TaskTable};
use tutti_verifier::encoding::WORD_BYTES;

use crate::{Curve, compressed};

/// The cost of a task with nothing to do. It is not zero, since times are divided by costs.
const EMPTY_TASK_MSMS: f32 = 0.01;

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

/// One part of a slice's work. The commitments are named as in SPEC.md.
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
    /// Works out the rest of the quotient.
    QuotientLow,
    /// Commits to `H_0`.
    H0,
    /// Commits to `H_1`.
    H1,
    /// Commits to `H_2`.
    H2,
    /// Replies with the 16 values at alpha.
    Values,
    /// Commits to the slice's part of `Πx`.
    Opening,
}

impl Task {
    /// Every task, each after those that it needs.
    pub const ALL: [Task; 15] = {
        use Task::*;
        [Witness, A, B, C, Product, Z, QuotientHigh, H3, H4, QuotientLow, H0, H1, H2, Values, Opening]
    };

    /// The tasks of a circuit's slices, in order. With plain gates `H_3` and `H_4` are zero, and have no task.
    pub fn of_circuit(plain_gates: bool) -> impl Iterator<Item = Task> {
        Task::ALL.into_iter().filter(move |task| !(plain_gates && matches!(task, Task::H3 | Task::H4)))
    }

    /// The tasks as the scheduler sees them. Those that a circuit lacks keep their places, but nothing needs them.
    pub fn table<G: Curve>(plain_gates: bool) -> TaskTable {
        let describe = |task: Task| {
            let is_present = Task::of_circuit(plain_gates).any(|present| present == task);
            let has_nothing_to_do = plain_gates && task == Task::QuotientHigh;
            tutti_protocol::Task {
                name: task.name(),
                round: task.round() as usize,
                challenges: task.challenges_needed(),
                needs: task.needs().iter().map(|needed| needed.id()).collect(),
                needs_key: task.needs_key(),
                cost: if has_nothing_to_do { EMPTY_TASK_MSMS } else { task.cost_msms() },
                reply_bytes: if is_present { task.reply_bytes::<G>() } else { 0 },
            }
        };
        TaskTable::new(Round::NAMES.to_vec(), Task::ALL.map(describe).to_vec())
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
            Task::QuotientLow => "quotient_low",
            Task::H0 => "h0",
            Task::H1 => "h1",
            Task::H2 => "h2",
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
            QuotientHigh | H3 | H4 | QuotientLow | H0 | H1 | H2 => Round::Quotient,
            Values => Round::Values,
            Opening => Round::Opening,
        }
    }

    /// How many rounds' challenges the task needs. The high part of the quotient needs none, so a worker can compute it
    /// while it waits for an earlier round to end.
    pub fn challenges_needed(self) -> usize {
        match self {
            Task::QuotientHigh | Task::H3 | Task::H4 => 0,
            task => task.round() as usize,
        }
    }

    /// All the tasks that must have run on the same machine before this one, directly or not, in order.
    pub fn needs(self) -> &'static [Task] {
        use Task::*;
        match self {
            Witness => &[],
            A | B | C | Product | QuotientHigh => &[Witness],
            Z | Values => &[Witness, Product],
            H3 | H4 => &[Witness, QuotientHigh],
            QuotientLow => &[Witness, Product, QuotientHigh],
            H0 | H1 | H2 | Opening => &[Witness, Product, QuotientHigh, QuotientLow],
        }
    }

    /// Whether the task needs the slice's key. Those that do are one MSM each, and reply with a point.
    pub fn needs_key(self) -> bool {
        use Task::*;
        match self {
            A | B | C | Z | H0 | H1 | H2 | H3 | H4 | Opening => true,
            Witness | Product | QuotientHigh | QuotientLow | Values => false,
        }
    }

    /// The task's time, in MSMs of the slice's size, once those that it needs have run.
    ///
    /// Measured for payments in slices of 2^18 rows with warm caches, by the `share` example.
    pub fn cost_msms(self) -> f32 {
        use Task::*;
        match self {
            Witness => 0.39,
            A | B => 0.56,
            C => 0.65,
            Product => 0.21,
            QuotientHigh => 1.8,
            QuotientLow => 1.8,
            Z | H0 | H1 | H2 | H3 | H4 => 1.0,
            Values => 0.12,
            Opening => 1.15,
        }
    }

    /// The length of the task's reply on curve `G`.
    pub fn reply_bytes<G: Curve>(self) -> usize {
        use Task::*;
        match self {
            Witness | QuotientHigh | QuotientLow => 0,
            Product => WORD_BYTES,
            Values => 16 * WORD_BYTES,
            A | B | C | Z | H0 | H1 | H2 | H3 | H4 | Opening => compressed::point_bytes::<G>(),
        }
    }
}
