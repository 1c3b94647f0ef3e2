//! Measures how long the machine keeps a cluster's nodes waiting for a core or a disk.
//!
//! A node's timers run meanwhile, so a stall can cause a refusal that is no fault of the cluster's. A node that is slow
//! by its own doing is asleep or at work, and neither counts as a stall.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use procfs::process::{Task, all_processes};

const SAMPLE_PERIOD: Duration = Duration::from_millis(100);
/// A sample that takes longer than this was itself held up.
const SAMPLE_TIME_MAX: Duration = Duration::from_millis(300);
/// A stall's effects are over this long after it: a new leader has been chosen, and has met its workers.
const AFTERMATH: Duration = Duration::from_secs(10);

/// Dropping it ends the measuring.
pub struct Stalls(Arc<Mutex<Sampler>>);

struct Sampler {
    dir: PathBuf,
    sampled: Instant,
    awake: BTreeSet<Thread>,
    /// When each stall ended, and how long it was.
    stalls: Vec<(Instant, Duration)>,
}

/// A thread's id, its processor time, and how often it has gone to sleep. If it is awake in two samples, and these are the
/// same, it has done nothing but wait between them.
type Thread = (i32, u64, Option<u64>);

impl Stalls {
    /// Watches the processes that run in `dir`.
    pub fn watch(dir: &Path) -> Stalls {
        let dir = dir.canonicalize().unwrap();
        let sampler = Sampler { dir, sampled: Instant::now(), awake: BTreeSet::new(), stalls: Vec::new() };
        let stalls = Stalls(Arc::new(Mutex::new(sampler)));
        let sampler = Arc::downgrade(&stalls.0);
        std::thread::spawn(move || {
            while let Some(sampler) = sampler.upgrade() {
                sampler.lock().unwrap().sample();
                std::thread::sleep(SAMPLE_PERIOD);
            }
        });
        stalls
    }

    /// The length of all the stalls that can have affected a request that was `sent` then.
    pub fn around(&self, sent: Instant) -> Duration {
        let mut sampler = self.0.lock().unwrap();
        sampler.sample(); // Its thread may still be held up.
        sampler.stalls.iter().filter(|&&(ended, _)| ended + AFTERMATH >= sent).map(|&(_, length)| length).sum()
    }
}

impl Sampler {
    fn sample(&mut self) {
        let (awake, now) = (awake_threads(&self.dir), Instant::now());
        if now - self.sampled > SAMPLE_TIME_MAX || !awake.is_disjoint(&self.awake) {
            self.stalls.push((now, now - self.sampled));
        }
        (self.sampled, self.awake) = (now, awake);
    }
}

/// The threads that are not asleep, of the processes that run in `dir`.
fn awake_threads(dir: &Path) -> BTreeSet<Thread> {
    let processes = all_processes().unwrap().flatten().filter(|it| it.cwd().is_ok_and(|cwd| cwd.starts_with(dir)));
    let describe = |thread: Task| {
        let stat = thread.stat().ok().filter(|stat| matches!(stat.state, 'R' | 'D'))?;
        Some((thread.tid, stat.utime + stat.stime, thread.status().ok()?.voluntary_ctxt_switches))
    };
    processes.filter_map(|process| process.tasks().ok()).flatten().flatten().filter_map(describe).collect()
}
