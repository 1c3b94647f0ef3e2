//! A model of the proof system, with its dependencies, sizes and blind spots but none of its mathematics.
//!
//! A reply is a hash of all that the real one depends on. The combiner notices a wrong reply no sooner than the real
//! one can: a wrong commitment goes into the challenges, and shows only when the proof is verified.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{
    KeySetId, Reuse, SliceId, SliceReplies, SrsId, Task, TaskId, TaskSet, TaskTable, Verdict, first_of_sum,
    whole_groups,
};
use tutti_records::{KeySetRecord, QueueName, Seed, StateTransition};

use crate::{Flaw, Keys, Scenario};

/// The task whose reply is the slice's running product.
pub const PRODUCT: TaskId = TaskId(4);
/// The task whose reply the combiner can check at once.
pub const VALUES: TaskId = TaskId(15);
/// The tasks that have nothing to do in a slice with no fifth power.
pub const FIFTH_POWERS: [TaskId; 3] = [TaskId(6), TaskId(7), TaskId(8)];
const QUOTIENT_LOW: TaskId = TaskId(11);
const OPENING: TaskId = TaskId(16);

/// An input is a word, a byte for its [`Input`], and padding.
const INPUT_HEAD_BYTES: usize = 9;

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

fn total(words: impl Iterator<Item = u64>) -> u64 {
    words.fold(0, u64::wrapping_add)
}

fn is_well_formed(reply: &[u8]) -> bool {
    reply.last() == Some(&0)
}

/// The cost of all the work on one slice.
pub fn slice_cost(table: &TaskTable) -> f64 {
    table.with_needs(table.replies()).iter().map(|task| f64::from(table[task].cost)).sum()
}

pub fn queue_name(queue: usize) -> QueueName {
    queue.to_string().into()
}

/// What the ledger holds of the set at this place in the scenario.
pub fn key_set_record(scenario: &Scenario, keys: usize) -> KeySetRecord {
    let set = &scenario.keys[keys];
    KeySetRecord {
        name: keys.to_string(),
        manifest: [keys as u8; 32],
        chain: set.chain.map_or([0xff; 32], |chain| [chain; 32]),
        srs: srs_id(set).0,
        slices: set.workload.slices(),
        ..KeySetRecord::default()
    }
}

pub fn set_id(keys: usize) -> KeySetId {
    KeySetId::of(&[keys as u8; 32])
}

/// The place in the scenario of the set with this manifest.
pub fn keys_of(manifest: &[u8; 32]) -> usize {
    manifest[0].into()
}

/// It takes as many bytes in a report as a real one.
pub fn srs_id(keys: &Keys) -> SrsId {
    SrsId(u64::MAX - u64::from(keys.srs))
}

pub fn mix(words: impl IntoIterator<Item = u64>) -> u64 {
    words.into_iter().fold(0x243f_6a88_85a3_08d3, |state: u64, word| {
        let state = (state ^ word).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        (state ^ state >> 29).wrapping_mul(0x94d0_49bb_1331_11eb).rotate_left(31)
    })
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

/// What is to be proven: the batch at this place in the scenario, split for one set of keys.
#[derive(Clone, Debug)]
pub struct Statement {
    pub index: usize,
    pub queue: usize,
    pub keys: usize,
    /// The chain that it belongs to, and its states.
    pub link: Option<(u8, StateTransition)>,
    pub flaw: Option<Flaw>,
    /// If the client will change the batch before it seals it, the first slice that will differ.
    pub differs_from: Option<SliceId>,
    pub slices: u32,
    pub input_bytes: usize,
    pub table: Arc<TaskTable>,
}

impl Statement {
    /// The batch as its client has it, this long after its first submission.
    pub fn new(scenario: &Scenario, index: usize, keys: usize, age: Duration) -> Statement {
        let (batch, set) = (&scenario.batches[index], &scenario.keys[keys]);
        let interruption = batch.filling.and_then(|filling| filling.interruption);
        let coming_change = interruption.filter(|it| age < it.after && it.changed_from.is_some());
        let slices = batch.size.unwrap_or(set.workload.slices());
        // The batch may have been written with other keys in mind, which have more slices.
        let flaw = coming_change.map_or(batch.flaw, |change| change.first_flaw).map(|flaw| match flaw {
            Flaw::Payment(slice) => Flaw::Payment(slice % slices),
            Flaw::PaymentsFrom(slice) => Flaw::PaymentsFrom(slice % slices),
            Flaw::Poison(slice) => Flaw::Poison(slice % slices),
            Flaw::HangsFrom(slice) => Flaw::HangsFrom(slice % slices),
            Flaw::Copy => Flaw::Copy,
        });
        Statement {
            index,
            queue: batch.queue,
            keys,
            link: set.chain.zip(batch.link),
            flaw,
            differs_from: coming_change.and_then(|change| change.changed_from),
            slices,
            input_bytes: ((scenario.machines.input_bytes as f64 * set.slice_size) as usize).max(INPUT_HEAD_BYTES),
            table: set.workload.tasks.clone(),
        }
    }

    pub fn body(&self) -> Bytes {
        padded(self.index as u64, 300).into()
    }

    pub fn inputs(&self) -> Vec<(SliceId, Bytes)> {
        self.inputs_of(0..self.slices)
    }

    /// Only an input's first few bytes matter, so all of them are windows on one buffer. The last slice comes first in
    /// it, so that no input depends on a later slice.
    pub fn inputs_of(&self, slices: Range<SliceId>) -> Vec<(SliceId, Bytes)> {
        let mut buffer = vec![0; INPUT_HEAD_BYTES * self.slices as usize + self.input_bytes];
        for (slice, head) in (0..self.slices).rev().zip(buffer.chunks_mut(INPUT_HEAD_BYTES)) {
            head[..8].copy_from_slice(&self.seed(slice).to_le_bytes());
            head[8] = self.input(slice) as u8;
        }
        let buffer = Bytes::from(buffer);
        slices
            .map(|slice| {
                (slice, buffer.slice(INPUT_HEAD_BYTES * (self.slices - 1 - slice) as usize..).slice(..self.input_bytes))
            })
            .collect()
    }

    /// The coordinator's own check.
    pub fn check(&self, slice: Option<SliceId>) -> Result<(), String> {
        let is_seen = slice.is_none_or(|slice| self.input(slice) != Input::Valid);
        let subject = slice.map_or("the batch".into(), |slice| format!("slice {slice}"));
        self.flaw.filter(|_| is_seen).map_or(Ok(()), |flaw| Err(format!("{subject} is invalid: {flaw:?}")))
    }

    /// Whether the circuit's code crashes or hangs on this slice, so that its check has no answer.
    pub fn crashes_on(&self, slice: SliceId) -> bool {
        matches!(self.input(slice), Input::Fatal | Input::Endless)
    }

    pub fn combine(&self, id: u64, round: usize, replies: &[Arc<SliceReplies>], verifies: bool) -> Verdict {
        let due: TaskSet = (0..=round).map(|round| self.table.replies_of(round)).collect();
        let reply = |slice: SliceId, task: TaskId| &replies[slice as usize][task.index()];
        let cells = (0..self.slices).flat_map(|slice| due.iter().map(move |task| (slice, task)));
        let is_in_sum = |(slice, task)| first_of_sum(reply(slice, task)).is_some();
        let given = |slice, task| if is_in_sum((slice, task)) { 0 } else { word(reply(slice, task)) };
        let malformed: Vec<_> =
            cells.clone().filter(|&it| !is_in_sum(it) && !is_well_formed(reply(it.0, it.1))).collect();
        if !malformed.is_empty() {
            return Verdict::Malformed(malformed);
        }
        let mut challenges = Vec::new();
        for round in 0..=round {
            challenges.push(self.challenge(id, &challenges, round, given));
        }
        let is_last = round + 1 == self.table.rounds().len();
        let checked = if is_last && verifies { due } else { self.table.replies_of(round) & VALUES };
        let error = |slice, task| given(slice, task).wrapping_sub(self.value(slice, task, &challenges));
        let adds_up = |&task: &TaskId| total((0..self.slices).map(|slice| error(slice, task))) == 0;
        let checked = checked - (checked & self.table.summable()).iter().filter(adds_up).collect::<TaskSet>();
        let checked_replies =
            cells.filter(|it| checked.contains(it.1)).map(|(slice, task)| (slice, reply(slice, task)));
        let fails =
            |group: &Vec<SliceId>| checked.iter().any(|task| total(group.iter().map(|&it| error(it, task))) != 0);
        let failing = whole_groups(self.slices, checked_replies).into_iter().filter(fails);
        let (suspects, tied): (Vec<_>, Vec<_>) = failing.partition(|group| group.len() == 1);
        let is_inconsistent = verifies && self.flaw == Some(Flaw::Copy);
        let last = Bytes::from(padded(challenges[round], 32));
        match is_last {
            _ if !tied.is_empty() => Verdict::Untraced(tied.concat()),
            _ if !suspects.is_empty() => Verdict::Suspect(suspects.concat()),
            true if is_inconsistent => Verdict::Inconsistent,
            true => Verdict::Proven(last),
            false => Verdict::Next(vec![last; self.slices as usize]),
        }
    }

    /// The one proof that verifies for this batch under this id.
    pub fn proof(&self, id: u64) -> Bytes {
        let mut challenges = Vec::new();
        for round in 0..self.table.rounds().len() {
            challenges.push(self.challenge(id, &challenges, round, |slice, task| self.value(slice, task, &challenges)));
        }
        padded(challenges[challenges.len() - 1], 32).into()
    }

    fn seed(&self, slice: SliceId) -> u64 {
        let will_change = self.differs_from.is_some_and(|first| first <= slice);
        mix([self.index as u64, self.keys as u64, slice.into()]) ^ u64::from(will_change)
    }

    fn input(&self, slice: SliceId) -> Input {
        match self.flaw {
            Some(Flaw::Payment(bad)) if bad == slice => Input::Invalid,
            Some(Flaw::PaymentsFrom(bad)) if bad <= slice => Input::Invalid,
            Some(Flaw::Poison(bad)) if bad == slice => Input::Fatal,
            Some(Flaw::HangsFrom(bad)) if bad <= slice => Input::Endless,
            _ => Input::Valid,
        }
    }

    fn value(&self, slice: SliceId, task: TaskId, challenges: &[u64]) -> u64 {
        true_value(self.seed(slice), task, &challenges[..self.table[task].challenges])
    }

    fn challenge(&self, id: u64, earlier: &[u64], round: usize, value: impl Fn(SliceId, TaskId) -> u64) -> u64 {
        let tasks = self.table.replies_of(round);
        let totals = tasks.iter().map(|task| total((0..self.slices).map(|slice| value(slice, task))));
        mix([id].into_iter().chain(earlier.last().copied()).chain(totals))
    }
}

/// The right reply, given the first word of the slice's input and just the challenges that the task depends on.
pub fn true_value(input: u64, task: TaskId, challenges: &[u64]) -> u64 {
    mix([input, task.0.into()].into_iter().chain(challenges.iter().copied()))
}
