//! What is to be proven, and the combiner's verdict on the replies, in the [model](crate::model) of the proof system.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{SliceId, SliceReplies, TaskId, TaskSet, TaskTable, Verdict, first_of_sum, whole_groups};
use tutti_records::StateTransition;

use crate::model::{Input, VALUES, is_well_formed, mix, padded, total, true_value, word};
use crate::{Flaw, Scenario};

/// An input is a word, a byte for its [`Input`], and padding.
const INPUT_HEAD_BYTES: usize = 9;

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
