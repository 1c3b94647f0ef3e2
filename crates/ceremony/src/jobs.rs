//! Running a step's independent jobs: on all cores, again after a kill, and on several machines.
//!
//! A job leaves one file, which appears whole or not at all. That is all the state there is. A restart does the jobs
//! that left none, and machines that share a store each take a range. Doing a job twice gives the same bytes.

use std::num::NonZeroUsize;
use std::str::FromStr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use tutti_kernels::Backend;

use crate::store::numbered;
use crate::{Error, Store};

/// How often a machine that waits for the others looks for their outputs.
const POLL_PAUSE: Duration = Duration::from_secs(1);
/// The least time without a new output after which a waiting machine does the missing jobs itself.
const PATIENCE_MIN: Duration = Duration::from_secs(15);

/// Hears how a step is getting on.
pub trait Progress: Sync {
    /// A step begins. It has `total` units of work, of which `done` were done before.
    fn begin(&self, title: &str, total: u64, done: u64);

    /// So many more units are done.
    fn advance(&self, units: u64);
}

/// Nobody is listening.
impl Progress for () {
    fn begin(&self, _: &str, _: u64, _: u64) {}

    fn advance(&self, _: u64) {}
}

/// One of several equal ranges of each step's jobs, written `K/N` with K from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    index: u32,
    count: u32,
}

impl Part {
    const WHOLE: Part = Part { index: 0, count: 1 };
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers = text.split_once('/').and_then(|(k, n)| k.parse::<u32>().ok().zip(n.parse().ok()));
        let numbers = numbers.filter(|&(k, n)| (1..=n).contains(&k));
        numbers.map(|(k, count)| Part { index: k - 1, count }).ok_or("write K/N, with K from 1 to N")
    }
}

/// How to run the heavy steps.
#[derive(Clone, Copy)]
pub struct Runner<'a> {
    /// How many threads compute.
    pub threads: NonZeroUsize,
    /// Do only this range of the jobs, and leave the result to a later run that has no part.
    pub part: Option<Part>,
    /// Who hears of the progress.
    pub progress: &'a dyn Progress,
}

/// A step whose jobs each leave a file.
pub(crate) struct Step<'a> {
    pub title: &'a str,
    /// A folder that holds only this step's outputs. Whoever can write to it is trusted.
    pub outputs: &'a Store,
    /// Each job's units of work.
    pub sizes: Vec<u64>,
    pub job: &'a (dyn Fn(usize) -> Result<Vec<u8>, Error> + Sync),
}

impl Runner<'_> {
    /// Does this machine's jobs that have no output yet: all of the step's, unless it has a part.
    pub(crate) fn run(&self, step: &Step) -> Result<(), Error> {
        self.run_missing(step, &self.own_jobs(&step.sizes)).map(drop)
    }

    /// [`Runner::run`], and then waits until every job has an output. If the other machines go quiet for twice as long
    /// as a job took here, it does their jobs too.
    pub(crate) fn run_to_the_end(&self, step: &Step) -> Result<(), Error> {
        let patience = PATIENCE_MIN.max(2 * self.run_missing(step, &self.own_jobs(&step.sizes))?);
        let mut missing = without_output(step, &Vec::from_iter(0..step.sizes.len()))?;
        if missing.is_empty() {
            return Ok(());
        }
        self.progress.begin("Waiting for the other parts", missing.len() as u64, 0);
        let mut last_output = Instant::now();
        while !missing.is_empty() && last_output.elapsed() < patience {
            std::thread::sleep(POLL_PAUSE);
            let still_missing = without_output(step, &missing)?;
            if still_missing.len() < missing.len() {
                self.progress.advance((missing.len() - still_missing.len()) as u64);
                last_output = Instant::now();
            }
            missing = still_missing;
        }
        if missing.is_empty() { Ok(()) } else { self.run_missing(step, &self.in_takeover_order(missing)).map(drop) }
    }

    /// All waiting machines take over at about the same time. Each starts at another of the missing jobs, so that they
    /// do those side by side, and each then finds the rest done.
    fn in_takeover_order(&self, mut missing: Vec<usize>) -> Vec<usize> {
        let Part { index, count } = self.part.unwrap_or(Part::WHOLE);
        let first = missing.len() * index as usize / count as usize;
        missing.rotate_left(first);
        missing
    }

    /// Does each of `jobs` once, and stops at the first error. A job gets a thread pool of its own, so that no more
    /// jobs hold memory than there are threads.
    pub(crate) fn for_each(
        &self,
        jobs: &[usize],
        work: impl Fn(usize) -> Result<(), Error> + Sync,
    ) -> Result<(), Error> {
        let threads = self.threads.get();
        let pools = threads.min(jobs.len());
        let next = AtomicUsize::new(0);
        let failure = OnceLock::new();
        let take_jobs = || {
            while let (None, Some(&job)) = (failure.get(), jobs.get(next.fetch_add(1, Ordering::Relaxed))) {
                if let Err(error) = work(job) {
                    let _another_came_first = failure.set(error);
                }
            }
        };
        let backend = Backend::current();
        std::thread::scope(|scope| {
            for pool in 0..pools {
                scope.spawn(move || backend.run((threads + pool) / pools, take_jobs));
            }
        });
        failure.into_inner().map_or(Ok(()), Err)
    }

    /// Runs the little that comes before or after a step's jobs, on as many threads.
    pub(crate) fn install<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        Backend::current().run(self.threads.get(), work)
    }

    /// Does those of `jobs` that have no output, and returns the longest time that one took.
    fn run_missing(&self, step: &Step, jobs: &[usize]) -> Result<Duration, Error> {
        let missing = without_output(step, jobs)?;
        let units = |jobs: &[usize]| jobs.iter().map(|&job| step.sizes[job]).sum::<u64>();
        self.progress.begin(step.title, units(jobs), units(jobs) - units(&missing));
        let longest = Mutex::new(Duration::ZERO);
        self.for_each(&missing, |job| {
            let start = Instant::now();
            // Another machine may have taken the job over since the listing.
            if self.part.is_none() || !step.outputs.has(&numbered(job))? {
                step.outputs.write(&numbered(job), (step.job)(job)?)?;
            }
            self.progress.advance(step.sizes[job]);
            let mut longest = longest.lock().expect("no thread panics with the lock");
            *longest = start.elapsed().max(*longest);
            Ok(())
        })?;
        Ok(longest.into_inner().expect("no thread panics with the lock"))
    }

    /// The jobs that begin in this machine's share of the units.
    fn own_jobs(&self, sizes: &[u64]) -> Vec<usize> {
        let Part { index, count } = self.part.unwrap_or(Part::WHOLE);
        let total: u128 = sizes.iter().map(|&size| u128::from(size)).sum();
        let mut before = 0;
        let is_own = |&job: &usize| {
            let owner = before * u128::from(count) / total;
            before += u128::from(sizes[job]);
            owner == u128::from(index)
        };
        (0..sizes.len()).filter(is_own).collect()
    }
}

fn without_output(step: &Step, jobs: &[usize]) -> Result<Vec<usize>, Error> {
    let done = step.outputs.list()?;
    Ok(jobs.iter().copied().filter(|&job| !done.contains(&numbered(job))).collect())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_parts_take_each_job_once_and_about_equal_work(
            sizes in prop::collection::vec(1..1000u64, 1..200),
            count in 1..70u32,
        ) {
            let runner = |index| Runner { threads: NonZeroUsize::MIN, part: Some(Part { index, count }), progress: &() };
            let parts: Vec<_> = (0..count).map(|index| runner(index).own_jobs(&sizes)).collect();
            prop_assert_eq!(parts.concat(), Vec::from_iter(0..sizes.len()));
            let most = sizes.iter().sum::<u64>() / u64::from(count) + 1000;
            prop_assert!(parts.iter().all(|jobs| jobs.iter().map(|&job| sizes[job]).sum::<u64>() <= most));
        }

        #[test]
        fn a_dead_machines_jobs_are_all_begun_at_once(jobs in 1..32usize, dead in 0..64u32) {
            let runner = |index| Runner { threads: NonZeroUsize::MIN, part: Some(Part { index, count: 64 }), progress: &() };
            let missing = Vec::from_iter(100..100 + jobs);
            let alive = (0..64).filter(|&index| index != dead);
            let mut begun: Vec<_> = alive.map(|index| runner(index).in_takeover_order(missing.clone())[0]).collect();
            begun.dedup();
            prop_assert_eq!(begun, missing);
        }
    }
}
