//! Multi-scalar multiplication, in steps that a caller can stop between.
//!
//! Pippenger's method: a [`plan`] cuts the scalars into windows of signed [`digits`], each point goes into the
//! one of a window's [`buckets`] that its digit names, and all additions are done a [batch](crate::interface::batch) at a time.

mod bases;
mod buckets;
mod digits;
mod multiples;
mod plan;
mod sums;
mod task;

use std::iter;

use ark_ec::short_weierstrass::Projective;
use ark_ff::{AdditiveGroup, PrimeField};
pub use bases::Bases;
use buckets::Workspace;
use digits::Digits;
use plan::Plan;
use rayon::prelude::*;
use task::Task;

use crate::buffer::Line;
use crate::interface::Kernels;
use crate::interface::digits::BLOCK_LEN;
use crate::{Group, backend};

/// A sum of points times scalars, under way. It borrows nothing, so it can be put aside and taken up later.
pub struct Msm<G: Group> {
    kernels: &'static dyn Kernels<G>,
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
        let (kernels, plan) = (backend::kernels::<G>(), Self::plan(len));
        let digits = Digits::new(scalars, len, plan.windows, kernels);
        Self { kernels, digits, tasks_done: 0, sums: vec![Projective::ZERO; plan.windows.count], plan }
    }

    /// Does a task on each thread, and gives the sum once none is left. At 2^21 points a task is a fifteenth of all.
    ///
    /// Every step needs the same `bases`.
    ///
    /// # Panics
    /// If a scalar other than zero has no point.
    pub fn step(&mut self, bases: &Bases<G>) -> Option<Projective<G>> {
        assert!(self.digits.len() <= bases.len(), "{} scalars for {} points", self.digits.len(), bases.len());
        let threads = rayon::current_num_threads();
        let windows = self.plan.tasks[self.tasks_done..].iter().take(threads);
        let tasks: Vec<_> = windows.map(|windows| Task::new(windows.clone(), &self.digits)).collect();
        if !tasks.is_empty() {
            let parts =
                (0..threads).into_par_iter().with_max_len(1).flat_map_iter(|thread| self.work(thread, &tasks, bases));
            for (window, sum) in parts.collect::<Vec<_>>() {
                self.sums[window] += sum;
            }
        }
        self.tasks_done += tasks.len();
        (self.tasks_done == self.plan.tasks.len()).then(|| self.total())
    }

    /// The share of the tasks that is done, from 0 to 1.
    pub fn progress(&self) -> f32 {
        self.tasks_done as f32 / self.plan.tasks.len() as f32
    }

    /// Takes and touches the memory that one thread needs for MSMs of `len` points.
    pub fn warm(len: usize) {
        let buckets = Self::plan(len).task_buckets();
        let kernels = backend::kernels::<G>();
        Workspace::borrow(|workspace| workspace.warm(buckets, kernels));
    }

    /// About how much that is, for one thread of a pool of `threads`.
    pub fn thread_bytes(len: usize, threads: usize) -> usize {
        let plan = Plan::new(len, G::ScalarField::MODULUS_BIT_SIZE as usize, threads);
        let (scratch, sums) = Workspace::lines(plan.task_buckets(), backend::kernels::<G>());
        (scratch + sums) * size_of::<Line>() * 9 / 8
    }

    fn plan(len: usize) -> Plan {
        Plan::new(len, G::ScalarField::MODULUS_BIT_SIZE as usize, rayon::current_num_threads())
    }

    /// One thread's part in a step: its own task, and then whichever has the most left, while that is worth joining.
    fn work(&self, thread: usize, tasks: &[Task<G>], bases: &Bases<G>) -> Vec<(usize, Projective<G>)> {
        let own = Some(&tasks[thread % tasks.len()]).filter(|task| thread < tasks.len() || task.wants_help());
        let others = iter::from_fn(|| tasks.iter().filter(|task| task.wants_help()).max_by_key(|task| task.left()));
        own.into_iter()
            .chain(others)
            .flat_map(|task| task.windows.clone().zip(task.work(&bases.points, self.kernels)))
            .collect()
    }

    fn total(&self) -> Projective<G> {
        self.sums.iter().enumerate().rev().fold(Projective::ZERO, |higher, (window, sum)| {
            self.plan.windows.span(window).fold(higher, |higher, _| higher.double()) + sum
        })
    }
}
