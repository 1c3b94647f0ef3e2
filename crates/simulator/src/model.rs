//! A model of the proof system, with its dependencies, sizes and blind spots but none of its mathematics.
//!
//! A reply is a hash of all that the real one depends on. The combiner notices a wrong reply no sooner than the real
//! one can: a wrong commitment goes into the challenges, and shows only when the proof is verified.

use bytes::Bytes;
use tutti_protocol::{KeySetId, Reuse, Task, TaskId, TaskSet, TaskTable};
use tutti_records::{QueueName, Seed};

/// The task whose reply is the slice's running product.
pub const PRODUCT: TaskId = TaskId(4);
/// The task whose reply the combiner can check at once.
pub const VALUES: TaskId = TaskId(15);
/// The tasks that have nothing to do in a slice with no fifth power.
pub const FIFTH_POWERS: [TaskId; 3] = [TaskId(6), TaskId(7), TaskId(8)];
const QUOTIENT_LOW: TaskId = TaskId(11);
const OPENING: TaskId = TaskId(16);

/// The prover's tasks, with their sizes on BN254, and their costs for payments in slices of 2^18 rows. With `plain`
/// gates, two commitments are left out.
pub fn tasks(plain: bool) -> TaskTable {
    tasks_with_points_of(32, plain)
}

pub(crate) fn tasks_with_points_of(point_bytes: usize, plain: bool) -> TaskTable {
    let (witness, product) = (TaskId::WITNESS, PRODUCT);
    let [high, wire_cosets, product_cosets, low] = [FIFTH_POWERS[0], TaskId(9), TaskId(10), QUOTIENT_LOW];
    let step = |name, round, needs: &[TaskId], cost| {
        let needs = needs.iter().copied().collect();
        Task { name, round, challenges: round, needs, needs_key: false, cost, reply_bytes: 0 }
    };
    let msm =
        |name, round, needs| Task { needs_key: true, reply_bytes: point_bytes, ..step(name, round, &[needs], 1.0) };
    let high_msm =
        |name| Task { challenges: 0, reply_bytes: if plain { 0 } else { point_bytes }, ..msm(name, 2, high) };
    let tasks = vec![
        step("witness", 0, &[], 0.6),
        Task { cost: 0.55, ..msm("a", 0, witness) },
        Task { cost: 0.55, ..msm("b", 0, witness) },
        Task { cost: 0.6, ..msm("c", 0, witness) },
        Task { reply_bytes: 32, ..step("product", 1, &[witness], 0.21) },
        msm("z", 1, product),
        Task { challenges: 0, ..step("quotient_high", 2, &[witness], 1.65) },
        high_msm("h3"),
        high_msm("h4"),
        Task { challenges: 0, ..step("wire_cosets", 2, &[witness], 0.25) },
        Task { challenges: 1, ..step("product_cosets", 2, &[product], 0.25) },
        step("quotient_low", 2, &[wire_cosets, product_cosets], 1.1),
        msm("r1", 2, low),
        msm("r2", 2, low),
        msm("r3", 2, low),
        Task { reply_bytes: 512, ..step("values", 3, &[product], 0.12) },
        Task { cost: 1.15, ..msm("opening", 4, product) },
    ];
    let quotient = if plain { low.into() } else { TaskSet::from(high) | low };
    let reuse = Reuse { task: OPENING, of: quotient, cost_without: 2.0 };
    with_sums(TaskTable::new(vec!["wires", "product", "quotient", "values", "opening"], tasks).with_reuse(reuse))
}

/// The same on BLS12-381, with the costs that were measured there.
pub(crate) fn measured_tasks() -> TaskTable {
    const COSTS: [f32; 17] =
        [0.2, 0.4, 0.4, 0.55, 0.11, 1.0, 0.9, 1.0, 1.0, 0.25, 0.14, 0.55, 1.0, 1.0, 1.0, 0.08, 1.12];
    let table = tasks_with_points_of(48, false);
    let tasks = table.tasks().iter().zip(COSTS).map(|(task, cost)| Task { cost, ..task.clone() }).collect();
    let reuse = Reuse { task: OPENING, of: TaskSet::from(FIFTH_POWERS[0]) | QUOTIENT_LOW, cost_without: 1.05 };
    with_sums(TaskTable::new(table.rounds().to_vec(), tasks).with_reuse(reuse))
}

/// Lets workers add up every commitment but the running product's.
pub(crate) fn with_sums(table: TaskTable) -> TaskTable {
    let summable = table.select(|task| task.needs_key && task.name != "z");
    table.with_sums(summable, |replies| {
        let sum = total(replies.iter().map(|reply| word(reply)));
        replies.iter().all(|reply| is_well_formed(reply)).then(|| padded(sum, replies[0].len()).into())
    })
}

pub fn total(words: impl Iterator<Item = u64>) -> u64 {
    words.fold(0, u64::wrapping_add)
}

pub fn is_well_formed(reply: &[u8]) -> bool {
    reply.last() == Some(&0)
}

/// The cost of all the work on one slice.
pub fn slice_cost(table: &TaskTable) -> f64 {
    table.with_needs(table.replies()).iter().map(|task| f64::from(table[task].cost)).sum()
}

pub fn queue_name(queue: usize) -> QueueName {
    queue.to_string().into()
}

pub fn set_id(keys: usize) -> KeySetId {
    KeySetId::of(&[keys as u8; 32])
}

/// The place in the scenario of the set with this manifest.
pub fn keys_of(manifest: &[u8; 32]) -> usize {
    manifest[0].into()
}

pub fn mix(words: impl IntoIterator<Item = u64>) -> u64 {
    words.into_iter().fold(0x243f_6a88_85a3_08d3, |state: u64, word| {
        let state = (state ^ word).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        (state ^ state >> 29).wrapping_mul(0x94d0_49bb_1331_11eb).rotate_left(31)
    })
}

/// A number from 0 to 1 that follows from these words.
pub fn share(words: impl IntoIterator<Item = u64>) -> f64 {
    mix(words) as f64 / u64::MAX as f64
}

/// What stands for a batch's id and seed in its challenges. Each job has a seed of its own, so a proof is right only for the
/// job that the ledger has saved under that id.
pub fn with_seed(id: u64, job: tutti_protocol::JobId) -> u64 {
    mix([id, job.0])
}

/// The seed that a leader draws for this job.
pub fn seed_of(job: tutti_protocol::JobId) -> Seed {
    Seed::insecure(tutti_records::digest(&job.0.to_le_bytes()))
}

/// The first eight bytes, which are all that matters of any model value.
pub fn word(bytes: &[u8]) -> u64 {
    bytes.first_chunk().map_or(0, |&word| u64::from_le_bytes(word))
}

/// A value as a reply of this length.
pub fn padded(word: u64, bytes: usize) -> Vec<u8> {
    let mut padded = word.to_le_bytes().to_vec();
    padded.resize(bytes, 0);
    padded
}

/// The reply to [`VALUES`]: nine scalars that are the slice's own, and seven that depend only on its gates.
pub fn values(own: u64, selectors: u64) -> Bytes {
    [padded(own, 32).repeat(9), padded(selectors, 32).repeat(7)].concat().into()
}

/// What a slice's input does to the worker that builds its witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Input {
    Valid,
    Invalid,
    Fatal,
    Endless,
}

impl Input {
    pub fn of(bytes: &[u8]) -> Input {
        [Input::Valid, Input::Invalid, Input::Fatal, Input::Endless][usize::from(bytes[8])]
    }
}

/// The right reply, given the first word of the slice's input and just the challenges that the task depends on.
pub fn true_value(input: u64, task: TaskId, challenges: &[u64]) -> u64 {
    mix([input, task.0.into()].into_iter().chain(challenges.iter().copied()))
}
