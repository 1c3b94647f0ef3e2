//! Multi-scalar multiplication, in steps that a caller can stop between.
//!
//! Pippenger's method: a [`plan`] cuts the scalars into windows of signed [`digits`], each point goes into the
//! one of a window's [`buckets`] that its digit names, and all additions are done a [`batch`] at a time.

mod bases;
pub(crate) mod batch;
mod buckets;
pub(crate) mod coordinate;
pub(crate) mod digits;
mod group;
mod multiples;
mod plan;
mod sums;

use std::cell::RefCell;

use ark_ec::short_weierstrass::Projective;
use ark_ff::{AdditiveGroup, PrimeField};
use rayon::prelude::*;

use crate::{Backend, buffer::Line};
pub use bases::Bases;
use batch::BATCH_LEN;
use buckets::{QUEUE_LEN_MAX, Workspace};
use digits::{BLOCK_LEN, Digits};
pub use group::Group;
use plan::{Plan, Task};

/// The scalars whose digits are queued at a time. Windows that are filled side by side take turns this often.
const TURN_LEN: usize = 256;
const _: () = assert!(BATCH_LEN + TURN_LEN <= QUEUE_LEN_MAX);

thread_local! {
    static WORKSPACE: RefCell<Workspace> = RefCell::default();
}

/// A sum of points times scalars, under way. It borrows nothing, so it can be put aside and taken up later.
pub struct Msm<G: Group> {
    backend: Backend,
    plan: Plan,
    digits: Digits<G::ScalarField>,
    tasks_done: usize,
    /// Each window's sum, from the tasks that are done.
    sums: Vec<Projective<G>>,
}

impl<G: Group> Msm<G> {
    /// Copies the scalars, into as much memory as a column. Zeros and small values of either sign make the steps cheap.
    pub fn start(scalars: &[G::ScalarField]) -> Self {
        let used = |scalars: &[G::ScalarField]| scalars.iter().rposition(|scalar| *scalar != G::ScalarField::ZERO);
        let blocks = scalars.par_chunks(BLOCK_LEN).enumerate();
        let len = blocks.filter_map(|(block, scalars)| Some(block * BLOCK_LEN + used(scalars)? + 1)).max().unwrap_or(0);
        let (backend, plan) = (Backend::current(), Self::plan(len));
        let digits = Digits::new(scalars, len, plan.windows, backend);
        Self { backend, digits, tasks_done: 0, sums: vec![Projective::ZERO; plan.windows.count], plan }
    }

    /// Does a task on each thread, and gives the sum once none is left. At 2^21 points a task is a fifteenth of all.
    ///
    /// Every step needs the same `bases`.
    ///
    /// # Panics
    /// If a scalar other than zero has no point.
    pub fn step(&mut self, bases: &Bases<G>) -> Option<Projective<G>> {
        assert!(self.digits.len() <= bases.len(), "{} scalars for {} points", self.digits.len(), bases.len());
        let left = &self.plan.tasks[self.tasks_done..];
        let tasks = &left[..left.len().min(rayon::current_num_threads())];
        let sums: Vec<_> = tasks.par_iter().with_max_len(1).map(|task| self.window_sums(task, bases)).collect();
        for (task, sums) in tasks.iter().zip(sums) {
            self.sums[task.windows.clone()].iter_mut().zip(sums).for_each(|(total, sum)| *total += sum);
        }
        self.tasks_done += tasks.len();
        (self.tasks_done == self.plan.tasks.len()).then(|| self.total())
    }

    /// The share of the tasks that is done, from 0 to 1.
    pub fn progress(&self) -> f32 {
        self.tasks_done as f32 / self.plan.tasks.len() as f32
    }

    /// Has each thread of the pool take and touch the memory that it keeps for MSMs of `len` points.
    pub fn warm(len: usize) {
        let buckets = Self::plan(len).task_buckets();
        rayon::broadcast(|_| WORKSPACE.with_borrow_mut(|workspace| workspace.warm::<G>(buckets)));
    }

    /// About how much that is, for one thread.
    pub fn thread_bytes(len: usize) -> usize {
        let (scratch, sums) = Workspace::lines::<G>(Self::plan(len).task_buckets());
        (scratch + sums) * size_of::<Line>() * 9 / 8
    }

    fn plan(len: usize) -> Plan {
        Plan::new(len, G::ScalarField::MODULUS_BIT_SIZE as usize, rayon::current_num_threads())
    }

    fn window_sums(&self, task: &Task, bases: &Bases<G>) -> Vec<Projective<G>> {
        let bits = self.plan.windows.bucket_bits();
        WORKSPACE.with_borrow_mut(|workspace| {
            let mut buckets = workspace.buckets::<G>(task.windows.len() << bits, &bases.points, self.backend);
            for run in self.digits.runs(task.blocks.clone(), TURN_LEN) {
                for (set, window) in task.windows.clone().enumerate() {
                    self.digits.list(run.clone(), window, set << bits, buckets.queue());
                    if buckets.queue().len() > BATCH_LEN - TURN_LEN / 2 {
                        buckets.advance(self.digits.rows(run.start / BLOCK_LEN + 1, window));
                    }
                }
            }
            buckets.weighted_sums(bits)
        })
    }

    fn total(&self) -> Projective<G> {
        self.sums.iter().enumerate().rev().fold(Projective::ZERO, |higher, (window, sum)| {
            self.plan.windows.span(window).fold(higher, |higher, _| higher.double()) + sum
        })
    }
}
