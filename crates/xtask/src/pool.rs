//! Runs steps side by side, each on a thread of its own, when [`Schedule`] says so. A failure stops no other step.
//!
//! A low priority alone cannot keep a build from starving a timed step, since workers prove at the lowest priority of all.
//! So the steps that compute are also moved off the reserved cores, whenever the number of those changes. A timed step may
//! run anywhere. journal/ci-pool.md has the options.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{self, Sender};
use std::thread;

use anyhow::{Result, anyhow};
use rustix::process::Pid;
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity};
use xshell::Shell;

use crate::processes;
use crate::schedule::{Kind, Schedule, Step};
use crate::steps::Steps;

/// A step, and its work.
pub struct Job<'a> {
    pub step: Step,
    work: Work<'a>,
}

type Work<'a> = Box<dyn FnOnce(&Turn) -> Result<()> + Send + 'a>;

/// What a step has while it runs.
pub struct Turn {
    /// A shell of its own, which it may move.
    pub sh: Shell,
    /// As many as it asked for, unless the machine has fewer.
    pub cores: usize,
    events: Sender<Event>,
}

enum Event {
    Made(String),
    Ended { index: usize, passed: bool },
}

impl<'a> Job<'a> {
    pub fn new(
        name: &str,
        kind: Kind,
        (cores, seconds): (usize, u32),
        work: impl FnOnce(&Turn) -> Result<()> + Send + 'a,
    ) -> Self {
        let step = Step { name: name.into(), kind, cores, seconds, needs: Vec::new(), products: Vec::new() };
        Self { step, work: Box::new(work) }
    }

    pub fn after(mut self, needs: impl IntoIterator<Item: ToString>) -> Self {
        self.step.needs.extend(needs.into_iter().map(|need| need.to_string()));
        self
    }
}

impl Turn {
    /// Lets the steps begin that wait only for this product.
    pub fn announce(&self, product: String) {
        self.events.send(Event::Made(product)).expect("the pool outlasts its steps");
    }
}

/// Does all the jobs that it can, and records them in `steps`. A job that never gets what it needs is recorded too.
pub fn run(sh: &Shell, jobs: Vec<Job>, steps: &Steps) -> Result<()> {
    let allowed = sched_getaffinity(None)?;
    let machine = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
    // A container's quota may be less than the cores that it may run on.
    let cores = thread::available_parallelism()?.get().min(machine.len());
    let (list, mut works): (Vec<_>, Vec<_>) = jobs.into_iter().map(|job| (job.step, Some(job.work))).unzip();
    let mut schedule = Schedule::new(list, cores);
    let (events, news) = mpsc::channel();
    let mut computing = BTreeMap::<usize, Pid>::new();
    thread::scope(|scope| {
        loop {
            let begun = schedule.begin_next();
            let mut unreserved = CpuSet::new();
            machine[schedule.reserved_cores()..cores].iter().for_each(|&core| unreserved.set(core));
            computing.values().for_each(|&thread| processes::confine(thread, &unreserved));
            for index in begun {
                let Step { name, kind, cores, .. } = schedule.step(index).clone();
                let work = works[index].take().expect("a step begins once");
                let turn = Turn { sh: sh.clone(), cores, events: events.clone() };
                let (settled, thread) = mpsc::channel();
                scope.spawn(move || {
                    let share = take_share(kind, &unreserved);
                    settled.send(gettid()).expect("the pool waits for this");
                    let work = || catch_unwind(AssertUnwindSafe(|| work(&turn))).map_err(|_| anyhow!("it panicked"))?;
                    let passed = steps.run(&name, || share.and_then(|()| work())).is_some();
                    turn.events.send(Event::Ended { index, passed }).expect("the pool outlasts its steps");
                });
                let thread = thread.recv().expect("the step has begun");
                computing.extend((kind != Kind::Timed).then_some((index, thread)));
            }
            if schedule.is_idle() {
                return;
            }
            match news.recv().expect("the pool holds a sender") {
                Event::Made(product) => schedule.handle_product(product),
                Event::Ended { index, passed } => {
                    computing.remove(&index);
                    schedule.handle_end(index, passed);
                }
            }
        }
    });
    schedule.held_up().for_each(|(step, lack)| steps.leave_out(&step.name, lack));
    Ok(())
}

/// Linux keeps a priority and a set of cores for each thread, and the programs that a thread starts inherit both.
fn take_share(kind: Kind, unreserved: &CpuSet) -> Result<()> {
    let niceness = match kind {
        Kind::Timed => return Ok(()),
        Kind::Build => 5,
        Kind::Computing => 15, // A ninth of a build's share for each thread, of which a test may have many.
    };
    rustix::process::nice(niceness)?;
    Ok(sched_setaffinity(None, unreserved)?)
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::process::{Command, Stdio};

    use anyhow::{bail, ensure};

    use super::*;

    fn outcome(jobs: Vec<Job>) -> Result<()> {
        let steps = Steps::begin();
        run(&Shell::new()?, jobs, &steps)?;
        steps.finish()
    }

    #[test]
    fn a_failure_or_a_panic_stops_only_the_steps_that_need_that_step() {
        let jobs = vec![
            Job::new("fails", Kind::Build, (1, 9), |turn| {
                turn.announce("early part".into());
                bail!("on purpose")
            }),
            Job::new("panics", Kind::Timed, (1, 1), |_| panic!("on purpose")),
            Job::new("goes on", Kind::Timed, (1, 1), |_| Ok(())).after(["early part"]),
            Job::new("left out", Kind::Computing, (1, 1), |_| Ok(())).after(["fails"]),
        ];
        let error = outcome(jobs).unwrap_err().to_string();
        assert!(error.ends_with(": fails; panics. Steps that could not run: 1"), "{error}");
    }

    #[test]
    fn a_running_builds_grandchild_leaves_the_cores_that_a_timed_step_reserves() {
        let cores = thread::available_parallelism().unwrap().get();
        if cores == 1 {
            return; // The two steps would not run at once.
        }
        let ((tell, told), (release, released)) = (mpsc::channel(), mpsc::channel::<()>());
        let build = move |turn: &Turn| {
            let mut child = Command::new("sh");
            child.args(["-c", "sh -c 'echo $$; exec cat'; true"]).stdin(Stdio::piped()).stdout(Stdio::piped());
            let mut child = child.spawn()?;
            let pid = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap()?;
            tell.send(Pid::from_raw(pid.parse()?))?;
            turn.announce("grandchild".into());
            _ = released.recv();
            Ok(child.wait().map(drop)?)
        };
        let timed = move |_: &Turn| {
            let (_until_the_end, grandchild) = (release, told.recv()?);
            ensure!(sched_getaffinity(grandchild)?.count() as usize == cores - 1);
            ensure!(sched_getaffinity(None)?.count() as usize >= cores);
            Ok(())
        };
        let timed = Job::new("timed", Kind::Timed, (1, 1), timed).after(["grandchild"]);
        outcome(vec![Job::new("build", Kind::Build, (1, 1), build), timed]).unwrap();
    }
}
