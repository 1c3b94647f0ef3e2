//! Runs the steps of a long chore, some of them side by side, and says how long each took.

use std::fs::File;
use std::io::Write;
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use xshell::{Cmd, Shell};

/// The closing table leaves out the steps that passed in less time.
const NOTABLE: Duration = Duration::from_secs(10);

/// Some work for [`side_by_side`].
pub type Job<'a> = Box<dyn FnOnce(&Shell) + Send + 'a>;

/// The record of a chore's steps. A step that fails does not end the chore.
pub struct Steps {
    began: Instant,
    ended: Mutex<Vec<Step>>,
}

struct Step {
    name: String,
    start: Duration,
    took: Duration,
    passed: bool,
}

impl Steps {
    pub fn begin() -> Self {
        Self { began: Instant::now(), ended: Mutex::default() }
    }

    /// Does a step, and returns its result if it passes.
    pub fn run<T>(&self, name: &str, work: impl FnOnce() -> Result<T>) -> Option<T> {
        let start = self.began.elapsed();
        println!("== {name}: begins at {} s", start.as_secs());
        let result = work();
        let took = self.began.elapsed() - start;
        match &result {
            Ok(_) => println!("== {name}: passed in {} s", took.as_secs()),
            Err(error) => println!("== {name}: FAILED in {} s: {error:#}", took.as_secs()),
        }
        let step = Step { name: name.to_owned(), start, took, passed: result.is_ok() };
        self.ended.lock().expect("no step panics").push(step);
        result.ok()
    }

    /// Prints the table of times, and fails if any step has.
    pub fn finish(self) -> Result<()> {
        let mut steps = self.ended.into_inner().expect("no step panics");
        steps.sort_by_key(|step| step.start);
        println!("== {} s in all. The longer steps:\nbegan  took", self.began.elapsed().as_secs());
        for Step { name, start, took, passed } in steps.iter().filter(|step| step.took >= NOTABLE || !step.passed) {
            println!("{:5} {:5}  {name}{}", start.as_secs(), took.as_secs(), if *passed { "" } else { "  FAILED" });
        }
        let failed: Vec<_> = steps.iter().filter(|step| !step.passed).map(|step| step.name.as_str()).collect();
        ensure!(failed.is_empty(), "these steps failed, as their output above shows: {}", failed.join("; "));
        Ok(())
    }
}

/// Does the jobs in order, up to `lanes` at once.
pub fn side_by_side<'a>(sh: &Shell, lanes: usize, jobs: impl IntoIterator<Item = Job<'a>>) {
    let waiting = Mutex::new(Vec::from_iter(jobs).into_iter());
    let take_next = || waiting.lock().expect("taking a job cannot panic").next();
    thread::scope(|scope| {
        for _ in 0..lanes {
            let sh = sh.clone();
            scope.spawn(move || {
                while let Some(job) = take_next() {
                    job(&sh);
                }
            });
        }
    });
}

/// Runs a command, and prints its output in one piece once it has ended, so that no neighbour's output breaks its lines.
pub fn run_quietly(sh: &Shell, command: Cmd) -> Result<()> {
    // A file, since a pipe would be held open by any process that a test has left behind.
    let scratch = sh.create_temp_dir()?;
    let log = scratch.path().join("log");
    let mut file = File::options().create(true).append(true).open(&log)?;
    writeln!(file, "$ {command}")?;
    let status = Command::from(command).stdin(Stdio::null()).stdout(file.try_clone()?).stderr(file).status()?;
    std::io::stdout().write_all(&sh.read_binary_file(log)?)?;
    ensure!(status.success(), "{status}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use xshell::cmd;

    use super::*;

    #[test]
    fn a_failed_step_fails_the_chore_and_stops_no_other() {
        let (sh, steps) = (Shell::new().unwrap(), Steps::begin());
        assert_eq!(steps.run("first", || run_quietly(&sh, cmd!(sh, "false"))), None);
        assert_eq!(steps.run("second", || run_quietly(&sh, cmd!(sh, "true"))), Some(()));
        assert!(steps.finish().unwrap_err().to_string().ends_with(": first"));
    }

    #[test]
    fn every_job_runs_and_the_lanes_run_at_once() {
        let (both, done) = (&Barrier::new(2), &Mutex::new(Vec::new()));
        let job = |number| -> Job {
            Box::new(move |_| {
                both.wait();
                done.lock().unwrap().push(number);
            })
        };
        side_by_side(&Shell::new().unwrap(), 2, (0..4).map(job));
        done.lock().unwrap().sort_unstable();
        assert_eq!(*done.lock().unwrap(), [0, 1, 2, 3]);
    }
}
