//! Shares an MSM's tasks with the threads that are idle, or become so while it runs.
//!
//! While there is work for one more thread, one *invitation* waits among the pool's jobs. The thread that steals it joins
//! in, and leaves the next. So a pool that is busy pays nothing.

use std::iter;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Mutex, PoisonError};

use ark_ec::short_weierstrass::Projective;
use ark_ff::AdditiveGroup;
use rayon::Scope;

use super::task::Task;
use crate::{Group, threads};

/// Does all the tasks, and gives the sum of each of the MSM's `sets` of buckets.
pub(super) fn sums_of_sets<G: Group>(tasks: &[Task<G>], sets: usize) -> Vec<Projective<G>> {
    let sums = Mutex::new(vec![Projective::ZERO; sets]);
    let shared = Shared { tasks, next_task: AtomicUsize::new(0), is_inviting: AtomicBool::new(false), sums };
    rayon::in_place_scope(|scope| shared.work(scope));
    shared.sums.into_inner().unwrap_or_else(PoisonError::into_inner)
}

struct Shared<'a, G: Group> {
    tasks: &'a [Task<'a, G>],
    next_task: AtomicUsize,
    is_inviting: AtomicBool,
    sums: Mutex<Vec<Projective<G>>>,
}

impl<G: Group> Shared<'_, G> {
    /// Takes tasks that nobody has begun, and then joins the one that has the most left, while that pays.
    fn work<'s>(&'s self, scope: &Scope<'s>) {
        let fresh = iter::from_fn(|| self.tasks.get(self.next_task.fetch_add(1, Ordering::Relaxed)));
        let neediest = || self.tasks.iter().filter(|task| task.wants_help()).max_by_key(|task| task.share_of_helper());
        for task in fresh.chain(iter::from_fn(neediest)) {
            let parts = task.work(&|| self.invite(scope));
            let mut sums = self.sums.lock().unwrap_or_else(PoisonError::into_inner);
            sums[task.sets.clone()].iter_mut().zip(parts).for_each(|(sum, part)| *sum += part);
        }
    }

    fn invite<'s>(&'s self, scope: &Scope<'s>) {
        let has_work =
            || self.next_task.load(Ordering::Relaxed) < self.tasks.len() || self.tasks.iter().any(Task::wants_help);
        if threads::is_any_idle() && has_work() && !self.is_inviting.swap(true, Ordering::Relaxed) {
            scope.spawn(|scope| {
                self.is_inviting.store(false, Ordering::Relaxed);
                // Otherwise this thread only waits for a part of its own work, and must soon go on with that.
                if threads::is_any_idle() {
                    self.work(scope);
                }
            });
        }
    }
}
