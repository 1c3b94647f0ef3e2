//! What each task costs. The prover's figures are the first guess, and reports correct them.

use std::time::Duration;

use tutti_protocol::{SliceId, TaskId, TaskSet};

use crate::Workload;

/// A report counts as at most this many times slower or faster than its forecast. A task that was paused says little
/// about its worker's speed.
pub(crate) const TIME_RATIO_MAX: f32 = 4.0;
/// The most by which a report is taken to be closer to what its task cost when the batch began. It outweighs the bias of
/// noise, and not a real error of a cost.
const ANCHOR_PULL_MAX: f32 = 1.05;
/// The cost of a task with nothing to do. It is not zero, since times are divided by costs.
const EMPTY_TASK_COST: f32 = 0.01;
/// A witness may take this many times as long as is expected, and at least the time below. A limit that is too short
/// costs a check. One that is too long lets a batch that hangs its witness keep workers from other batches.
const WITNESS_LIMIT_FACTOR: f32 = 4.0;
const WITNESS_LIMIT_MIN: Duration = Duration::from_secs(1);
/// What is left of a limit that slow witnesses have raised, after each proof that has none.
const WITNESS_LIMIT_DECAY: f32 = 0.9;

/// A task's time on a worker is its cost here, times that worker's pace.
#[derive(Clone, Debug)]
pub(crate) struct Costs {
    pub workload: Workload,
    by_task: Vec<f32>,
    /// The same when a batch last ended.
    anchors: Vec<f32>,
    /// For each task and each count of slices: the summed cost of those among so many in which it has something to do.
    slices_by_task: Vec<Vec<f32>>,
    /// The time for a witness that recent proofs have shown to be needed.
    witness_limit_learned: Duration,
    /// The seconds that one core would take for a full batch, by each of the last two proofs. The latest comes first.
    batch_seconds: [Option<f32>; 2],
}

/// What a proven batch took.
pub(crate) struct Proven {
    pub slices: usize,
    /// The cost of the tasks that this leader had reports of, and their time.
    pub work: f32,
    pub work_seconds: f32,
    pub longest_witness: Duration,
    /// Whether its witnesses needed a longer limit than they began with.
    pub was_limit_raised: bool,
}

impl Costs {
    pub fn new(workload: Workload) -> Costs {
        let by_task = Vec::from_iter(workload.tasks.tasks().iter().map(|task| task.cost));
        let slices_with = |task| {
            let slices = workload.slice_costs.iter().zip(&*workload.empty_tasks);
            let mut sums = vec![0.0];
            for (slice, (cost, empty)) in slices.enumerate() {
                sums.push(if empty.contains(task) { sums[slice] } else { sums[slice] + cost });
            }
            sums
        };
        Costs {
            anchors: by_task.clone(),
            by_task,
            slices_by_task: workload.tasks.select(|_| true).iter().map(slices_with).collect(),
            witness_limit_learned: Duration::ZERO,
            batch_seconds: [None; 2],
            workload,
        }
    }

    pub fn slices(&self) -> u32 {
        self.workload.slice_costs.len() as u32
    }

    /// The cost of an ordinary slice's longest task.
    pub fn longest_task(&self) -> f32 {
        self.by_task.iter().copied().fold(0.0, f32::max)
    }

    /// The cost of just these tasks.
    pub fn of(&self, slice: SliceId, tasks: TaskSet) -> f32 {
        let empty = tasks & self.workload.empty_tasks[slice as usize];
        let cost = self.of_ordinary_slice(tasks - empty) + empty.iter().count() as f32 * EMPTY_TASK_COST;
        cost * self.workload.slice_costs[slice as usize]
    }

    /// The cost of just these tasks on a worker that has `done` those, and so may have less to reuse than is usual.
    pub fn after(&self, slice: SliceId, tasks: TaskSet, done: TaskSet) -> f32 {
        // An empty task leaves nothing to reuse, so it is not missed.
        let done = done | self.workload.empty_tasks[slice as usize];
        self.of(slice, tasks)
            + self.workload.tasks.cost_without_reuse(tasks, done) * self.workload.slice_costs[slice as usize]
    }

    /// The cost of the `wanted` tasks and of all that they need, leaving out those that the worker has `done`.
    pub fn remaining(&self, slice: SliceId, wanted: TaskSet, done: TaskSet) -> f32 {
        self.after(slice, self.workload.tasks.with_needs(wanted) - done, done)
    }

    /// The cost of all the work on an ordinary slice.
    pub fn whole_slice(&self) -> f32 {
        self.of_ordinary_slice(self.workload.tasks.with_needs(self.workload.tasks.replies()))
    }

    /// How many times as long as an ordinary slice this one takes.
    pub fn against_ordinary(&self, slice: SliceId) -> f32 {
        self.of(slice, self.workload.tasks.with_needs(self.workload.tasks.replies())) / self.whole_slice()
    }

    /// The cost of all the work on a batch of the largest size.
    pub fn whole_batch(&self) -> f32 {
        self.batch(self.slices() as usize)
    }

    /// The cost of all the work on a batch of so many slices.
    pub fn batch(&self, slices: usize) -> f32 {
        self.of_first_slices(slices, self.workload.tasks.with_needs(self.workload.tasks.replies()))
    }

    /// The part of that which needs a challenge.
    pub fn after_seal(&self, slices: usize) -> f32 {
        let table = &self.workload.tasks;
        self.of_first_slices(slices, table.with_needs(table.replies()) - table.possible_with(0))
    }

    fn of_first_slices(&self, slices: usize, tasks: TaskSet) -> f32 {
        tasks.iter().map(|task| self.by_task[task.index()] * self.slices_by_task[task.index()][slices]).sum()
    }

    /// Corrects a task's cost, given that it took `time_ratio` times as long as was forecast for this slice.
    pub fn learn(&mut self, slice: SliceId, task: TaskId, time_ratio: f32, rate: f32) {
        if self.workload.empty_tasks[slice as usize].contains(task) {
            return;
        }
        // A report shows only the product of a cost and a pace. With no anchor, noise pushes the costs down and the paces
        // up, the further the more reports a worker sends.
        let (cost, anchor) = (&mut self.by_task[task.index()], self.anchors[task.index()]);
        let pull = (anchor / *cost).sqrt().clamp(1.0 / ANCHOR_PULL_MAX, ANCHOR_PULL_MAX);
        *cost *= (pull * time_ratio.clamp(1.0 / TIME_RATIO_MAX, TIME_RATIO_MAX)).powf(rate);
    }

    /// Scales the learned costs so that their sum is again the sum of the prover's figures, and returns the factor that
    /// every pace must now be multiplied by. Reports show only the product of a cost and a pace, so without this the
    /// costs could rise for ever while the paces fell. Tasks that the circuit never runs learn nothing, and are left out.
    pub fn normalise(&mut self) -> f32 {
        let table = &self.workload.tasks;
        let is_run = |task: &TaskId| self.slices_by_task[task.index()][self.slices() as usize] > 0.0;
        let run = TaskSet::from_iter(table.with_needs(table.replies()).iter().filter(is_run));
        let nominal: f32 = run.iter().map(|task| table[task].cost).sum();
        let drift = self.of_ordinary_slice(run) / nominal;
        run.iter().for_each(|task| self.by_task[task.index()] /= drift);
        self.anchors.clone_from(&self.by_task);
        drift
    }

    /// The time that a worker usually gives the circuit's code for one witness, if a task of cost 1 takes `task_time`.
    pub fn witness_limit(&self, slice: SliceId, task_time: Duration) -> Duration {
        let expected = task_time.mul_f32(self.of(slice, TaskId::WITNESS.into()));
        expected.mul_f32(WITNESS_LIMIT_FACTOR).max(WITNESS_LIMIT_MIN).max(self.witness_limit_learned)
    }

    /// The seconds that one core would take for a full batch, by the quicker of the last two proofs. So one slow proof
    /// causes no refusal and calls no worker, and one quick proof ends the refusals.
    pub fn batch_seconds(&self) -> Option<f32> {
        self.batch_seconds.into_iter().flatten().reduce(f32::min)
    }

    pub fn learn_from_proof(&mut self, proven: Proven) {
        // If an earlier leader had most of the reports, the rest are too few to go by.
        if proven.work > self.batch(proven.slices) / 2.0 {
            let seconds = proven.work_seconds / proven.work * self.whole_batch();
            self.batch_seconds = [Some(seconds), self.batch_seconds[0]];
        }
        // Later witnesses get twice the longest of this batch. Workers report time by the clock, pauses included, so
        // only a batch that needed a longer limit raises it.
        let mut needed = proven.longest_witness * 2;
        if !proven.was_limit_raised {
            needed = needed.min(self.witness_limit_learned);
        }
        self.witness_limit_learned = needed.max(self.witness_limit_learned.mul_f32(WITNESS_LIMIT_DECAY));
    }

    fn of_ordinary_slice(&self, tasks: TaskSet) -> f32 {
        tasks.iter().map(|task| self.by_task[task.index()]).sum()
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tutti_protocol::{Reuse, Task, TaskTable};

    use super::*;
    use crate::Tuning;
    use crate::workers::Pace;

    const HIGH: TaskId = TaskId(1);
    const OPENING: TaskId = TaskId(2);

    /// Two slices, of which the second has nothing to do in `HIGH`. The tasks cost 1, 2 and 4, or 12 without `HIGH`.
    fn costs() -> Costs {
        let task =
            |cost, needs| Task { name: "", round: 0, challenges: 0, needs, needs_key: false, cost, reply_bytes: 1 };
        let tasks =
            vec![task(1.0, TaskSet::NONE), task(2.0, TaskId::WITNESS.into()), task(4.0, TaskId::WITNESS.into())];
        let reuse = Reuse { task: OPENING, of: HIGH.into(), cost_without: 8.0 };
        let workload = Workload::even(TaskTable::new(vec!["only"], tasks).with_reuse(reuse), 2);
        Costs::new(Workload { empty_tasks: [TaskSet::NONE, HIGH.into()].into(), ..workload })
    }

    #[test]
    fn an_empty_task_costs_next_to_nothing_and_teaches_nothing() {
        let mut costs = costs();
        costs.learn(1, HIGH, 0.0, 1.0);
        assert_eq!([0, 1].map(|slice| costs.of(slice, HIGH.into())), [2.0, EMPTY_TASK_COST]);
        assert_eq!(costs.whole_batch(), 7.0 + 5.0);
    }

    /// Every report says that its task was a little quicker than forecast.
    #[test]
    fn a_task_that_is_never_run_does_not_make_the_others_drift() {
        let mut costs = costs();
        costs = Costs::new(Workload { empty_tasks: [HIGH.into(); 2].into(), ..costs.workload });
        for _ in 0..1000 {
            costs.learn(0, OPENING, 0.9, 1.0);
            costs.learn(0, TaskId::WITNESS, 0.9, 1.0);
            costs.normalise();
        }
        let cost = costs.of(0, OPENING.into());
        assert!((cost - 4.0).abs() < 0.01, "{cost}");
    }

    /// 64 workers of eight cores report on one batch.
    #[test]
    fn noise_does_not_push_a_cost_down() {
        let (mut costs, tuning, mut rng) = (costs(), Tuning::default(), ChaCha8Rng::seed_from_u64(0));
        let cost_of_witness = |costs: &Costs| costs.of(0, TaskId::WITNESS.into());
        let mut paces = [Pace::steady(1.0); 64];
        for _ in 0..1000 {
            for pace in &mut paces {
                let (cost, seconds) = (cost_of_witness(&costs), rng.random_range(0.65..1.35));
                costs.learn(0, TaskId::WITNESS, seconds / (cost * pace.recent), tuning.cost_learning_rate);
                *pace = pace.after(cost, seconds, 1, &tuning);
            }
        }
        let cost = cost_of_witness(&costs);
        assert!((0.9..1.1).contains(&cost), "{cost}");
    }

    #[test]
    fn a_stand_in_pays_for_what_it_cannot_reuse() {
        let (costs, opening) = (costs(), TaskSet::from(OPENING));
        assert_eq!(costs.remaining(0, opening, TaskSet::from(TaskId::WITNESS) | HIGH), 4.0);
        assert_eq!(costs.remaining(0, opening | HIGH, TaskSet::NONE), 7.0);
        assert_eq!(costs.remaining(0, opening, TaskSet::NONE), 13.0);
        assert_eq!(costs.remaining(1, opening, TaskSet::NONE), 5.0);
    }
}
