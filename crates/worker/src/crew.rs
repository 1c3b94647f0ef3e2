//! The compute threads as one rayon pool. Each runs tasks of its own, and steals parts of the others' while it has none.
//!
//! A task is not a job of the pool. If it were, a thread that waits for a part of one task could pick up the whole of
//! another, and the first would then wait for both.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuildError};
use tutti_kernels::IdleThreads;

use crate::pools::new_pool;

pub(crate) struct Crew {
    idle: IdleThreads,
    /// One thread that blocks on behalf of the idle ones. A lone compute thread has nobody to help, and needs none.
    lookout: Option<ThreadPool>,
    clock: Mutex<CoreClock>,
}

impl Crew {
    /// Starts threads that each run `serve`. A panic in it stops the process.
    pub fn start(
        threads: usize,
        nice: i32,
        serve: impl Fn(&Crew) + Send + Sync + 'static,
    ) -> Result<(), ThreadPoolBuildError> {
        let crew = Crew {
            idle: IdleThreads::default(),
            lookout: (threads > 1).then(|| new_pool("lookout", 1, 0)).transpose()?,
            clock: Mutex::new(CoreClock::new(threads as u32, Instant::now())),
        };
        // The pool's handle can be dropped, since a pool lives until its jobs return.
        new_pool("prove", threads, nice)?.spawn_broadcast(move |_| {
            crew.idle.adopt();
            serve(&crew);
        });
        Ok(())
    }

    /// Helps the other threads until `wait` returns, and sleeps while they have nothing to steal.
    pub fn help_until(&self, wait: impl FnOnce() + Send) {
        match &self.lookout {
            // A thread that waits for a job in another pool goes on stealing in its own.
            Some(lookout) => self.idle.count_during(|| lookout.install(wait)),
            None => wait(),
        }
    }

    /// Runs a task, and gives the time that it has had of the cores.
    pub fn timed<T>(&self, task: impl FnOnce() -> T) -> (T, Duration) {
        let start = self.clock.lock().count(1, Instant::now());
        let result = task();
        (result, self.clock.lock().count(-1, Instant::now()) - start)
    }
}

/// The virtual time of *processor sharing*: the running tasks have even shares of the cores. So a task that was helped
/// does not make its worker look faster, and the tasks' times add up to what the leader should expect of the machine.
struct CoreClock {
    cores: u32,
    tasks: u32,
    read_at: Instant,
    reading: Duration,
}

impl CoreClock {
    fn new(cores: u32, now: Instant) -> Self {
        CoreClock { cores, tasks: 0, read_at: now, reading: Duration::ZERO }
    }

    /// Reads the clock, and counts so many more tasks from now on.
    fn count(&mut self, more_tasks: i32, now: Instant) -> Duration {
        self.reading += ((now - self.read_at) * self.cores).checked_div(self.tasks).unwrap_or_default();
        self.read_at = now;
        self.tasks = self.tasks.strict_add_signed(more_tasks);
        self.reading
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use parking_lot::Condvar;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(120);

    #[test]
    fn a_task_is_charged_for_the_cores_that_others_leave_it() {
        let start = Instant::now();
        let mut clock = CoreClock::new(8, start);
        let mut count = |tasks, second| clock.count(tasks, start + Duration::from_secs(second)).as_secs();
        assert_eq!([count(2, 5), count(-1, 6), count(-1, 7), count(1, 100)], [0, 4, 12, 12]);
    }

    /// A number that threads raise, and wait for.
    #[derive(Default)]
    struct Count(Mutex<u32>, Condvar);

    impl Count {
        fn raise_and_reach(&self, goal: u32) -> bool {
            let mut count = self.0.lock();
            *count += 1;
            self.1.notify_all();
            self.1.wait_while_for(&mut count, |count| *count < goal, PATIENCE);
            *count >= goal
        }
    }

    #[test]
    fn a_thread_that_becomes_idle_joins_a_task_that_has_begun() {
        let (sender, receiver) = mpsc::channel();
        let [begun, halves, ended] = <[Count; 3]>::default();
        let serve = move |crew: &Crew| {
            if rayon::current_thread_index() == Some(0) {
                let met =
                    rayon::join(|| begun.raise_and_reach(2) && halves.raise_and_reach(2), || halves.raise_and_reach(2));
                ended.raise_and_reach(2);
                _ = sender.send(met);
            } else {
                begun.raise_and_reach(2);
                crew.help_until(|| _ = ended.raise_and_reach(2));
            }
        };
        Crew::start(2, 0, serve).unwrap();
        assert_eq!(receiver.recv_timeout(2 * PATIENCE), Ok((true, true)), "the two halves should run at once");
    }
}
