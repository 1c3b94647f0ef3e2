//! Runs one step of a long chore, and keeps the record of how each went.

use std::fs::File;
use std::io::Write;
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use xshell::{Cmd, Shell};

use crate::{processes, watchdog};

/// The closing table leaves out the steps that passed in less time.
const NOTABLE: Duration = Duration::from_secs(10);
/// A step that takes longer has hung. The slowest, a first build of the tests, takes a quarter of this on 32 cores.
const STEP_TIME_MAX: Duration = Duration::from_secs(30 * 60);
/// A machine with fewer cores than this gets more time, in proportion.
const CORES_FOR_STEP_TIME: u32 = 16;
/// How much of a killed command's output its error repeats.
const LAST_LINES: usize = 12;
/// How many lines an error gives to each failed test, trial or case, and how many to a run's violations.
const REASON_LINES_MAX: usize = 8;

/// The record of a chore's steps. A step that fails does not end the chore.
pub struct Steps {
    began: Instant,
    step_time_max: Duration,
    ended: Mutex<Vec<Step>>,
    left_out: AtomicUsize,
}

struct Step {
    name: String,
    start: Duration,
    took: Duration,
    cpu_seconds: u64,
    passed: bool,
}

impl Steps {
    pub fn begin() -> Self {
        let cores = thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
        let step_time_max = STEP_TIME_MAX * CORES_FOR_STEP_TIME / cores.min(CORES_FOR_STEP_TIME);
        Self { began: Instant::now(), step_time_max, ended: Mutex::default(), left_out: AtomicUsize::new(0) }
    }

    /// Does a step, and returns its result if it passes. A step that hangs is killed, and fails.
    pub fn run<T>(&self, name: &str, work: impl FnOnce() -> Result<T>) -> Option<T> {
        let start = self.began.elapsed();
        println!("== {name}: begins at {} s", start.as_secs());
        let result = watchdog::limit(name, self.step_time_max, work);
        let took = self.began.elapsed() - start;
        match &result {
            Ok(_) => println!("== {name}: passed in {} s", took.as_secs()),
            Err(error) => println!("== {name}: FAILED in {} s: {error:#}", took.as_secs()),
        }
        let step =
            Step { name: name.to_owned(), start, took, cpu_seconds: processes::cpu_seconds(), passed: result.is_ok() };
        self.ended.lock().expect("no step panics").push(step);
        result.ok()
    }

    pub fn leave_out(&self, name: &str, lack: &str) {
        println!("== {name}: could not run without `{lack}`");
        self.left_out.fetch_add(1, Ordering::Relaxed);
    }

    pub fn passed(&self) -> Vec<String> {
        let ended = self.ended.lock().expect("no step panics");
        ended.iter().filter(|step| step.passed).map(|step| step.name.clone()).collect()
    }

    /// Prints the table of times, and fails unless every step has passed.
    pub fn finish(self) -> Result<()> {
        let mut steps = self.ended.into_inner().expect("no step panics");
        steps.sort_by_key(|step| step.start);
        println!("== {} s in all. The longer steps:\nbegan  took   CPU", self.began.elapsed().as_secs());
        for step in steps.iter().filter(|step| step.took >= NOTABLE || !step.passed) {
            let Step { name, start, took, cpu_seconds, passed } = step;
            let verdict = if *passed { "" } else { "  FAILED" };
            println!("{:5} {:5} {cpu_seconds:5}  {name}{verdict}", start.as_secs(), took.as_secs());
        }
        let mut failed: Vec<_> = steps.iter().filter(|step| !step.passed).map(|step| step.name.as_str()).collect();
        failed.sort_unstable();
        let left_out = self.left_out.into_inner();
        ensure!(
            failed.is_empty() && left_out == 0,
            "these steps failed, as their output above shows: {}. Steps that could not run: {left_out}",
            failed.join("; ")
        );
        Ok(())
    }
}

/// Runs a command, and prints its output in one piece once it has ended, so that no neighbour's output breaks its lines.
pub fn run_quietly(sh: &Shell, command: Cmd) -> Result<()> {
    // A file, since a pipe would be held open by any process that a test has left behind.
    let scratch = sh.create_temp_dir()?;
    let log = scratch.path().join("log");
    let mut file = File::options().create(true).append(true).open(&log)?;
    writeln!(file, "$ {command}")?;
    let child = Command::from(command).stdin(Stdio::null()).stdout(file.try_clone()?).stderr(file).spawn()?;
    let status = processes::wait(child)?;
    let output = sh.read_binary_file(log)?;
    std::io::stdout().write_all(&output)?;
    if status.success() {
        return Ok(());
    }
    println!(); // It may have been killed in the middle of a line.
    let output = String::from_utf8_lossy(&output);
    let mut lines = failures(&output);
    if lines.is_empty() || status.code().is_none() {
        lines.extend(last_words(&output));
    }
    bail!("{status}, after this output:\n  | {}", lines.join("\n  | "))
}

/// Each test, trial or case that failed, with the indented lines under it, then the first violations and exceptions.
fn failures(output: &str) -> Vec<String> {
    let lines = Vec::from_iter(output.lines());
    let indented = |after: usize| lines[after + 1..].iter().take_while(|line| line.starts_with(' ')).count();
    let (mut failed, mut others) = (Vec::new(), Vec::new());
    for (at, &line) in lines.iter().enumerate() {
        if line.contains(" FAILED") && !line.starts_with("test result:") && !line.starts_with(' ') {
            failed.extend(lines[at..=at + indented(at)].iter().take(REASON_LINES_MAX));
        } else if line.starts_with("VIOLATION") {
            others.push(line);
        } else if line.starts_with("Traceback ") {
            others.extend(lines.get(at + indented(at) + 1));
        }
    }
    failed.into_iter().chain(others.into_iter().take(REASON_LINES_MAX)).map(str::to_owned).collect()
}

/// The end of a command's output, and the tests that it called slow and gave no result for.
fn last_words(output: &str) -> Vec<String> {
    let lines = Vec::from_iter(output.lines());
    let tests = || lines.iter().filter_map(|line| line.strip_prefix("test ")?.split_once(' '));
    let has_ended = |name| tests().any(|(other, news)| other == name && news.contains("... "));
    let running = tests().filter(|&(name, news)| news.starts_with("has been running") && !has_ended(name));
    let last = lines[lines.len().saturating_sub(LAST_LINES)..].iter().map(|&line| line.to_owned());
    last.chain(running.map(|(name, _)| format!("still running: {name}"))).collect()
}

#[cfg(test)]
mod tests {
    use xshell::cmd;

    use super::*;

    #[test]
    fn a_failed_step_fails_the_chore_and_stops_no_other() {
        let (sh, steps) = (Shell::new().unwrap(), Steps::begin());
        assert_eq!(steps.run("first", || run_quietly(&sh, cmd!(sh, "false"))), None);
        assert_eq!(steps.run("second", || run_quietly(&sh, cmd!(sh, "true"))), Some(()));
        assert!(steps.finish().unwrap_err().to_string().contains(": first."));
    }

    #[test]
    fn a_step_that_hangs_is_killed_with_its_descendants_and_described() {
        let sh = Shell::new().unwrap();
        // The pipe stays open until the grandchild, which has left the process group, has ended too.
        let hang = || Ok(cmd!(sh, "sh -c 'setsid sleep 600 & wait'").read()?);
        let error = watchdog::limit("hang", Duration::from_secs(10), hang).unwrap_err().to_string();
        assert!(error.contains("it hung") && error.contains("threads: 1 sleep"), "{error}");
    }

    #[test]
    fn a_killed_programs_unfinished_tests_are_named() {
        let sh = Shell::new().unwrap();
        let script = "for name in a ab; do echo test $name has been running for over 60 seconds; done; \
                      echo test ab - should panic ... ok; kill -KILL $$";
        let error = run_quietly(&sh, cmd!(sh, "sh -c {script}")).unwrap_err().to_string();
        assert!(error.ends_with("... ok\n  | still running: a"), "{error}");
    }

    #[test]
    fn a_failed_programs_error_names_what_failed_and_why() {
        let sh = Shell::new().unwrap();
        let repeated = |output: &str| {
            let command = cmd!(sh, "sh -c 'printenv OUTPUT; exit 1'").env("OUTPUT", output);
            let error = run_quietly(&sh, command).unwrap_err().to_string();
            Vec::from_iter(error.split("\n  | ").skip(1).map(str::to_owned)).join("\n")
        };
        let trial = "Trial 1, all-kept with 3: FAILED; see there\n    VIOLATION of P8: late";
        assert_eq!(repeated(&format!("Trial 0: passed\n{trial}\ntest sound holds ... ok\n  as it should")), trial);
        let run = "Faults: 3\nVIOLATION of P1: lost\nTraceback (most recent call last):\n  File\nKeyError: 1\nEnd";
        assert_eq!(repeated(run), "VIOLATION of P1: lost\nKeyError: 1");
        assert!(repeated("no cluster started").ends_with("\nno cluster started"));
    }

    #[test]
    fn a_steps_time_counts_its_grandchildren() {
        let sh = Shell::new().unwrap();
        // The kernel ends the loop once that has had two seconds of a processor.
        run_quietly(&sh, cmd!(sh, "sh -c '(ulimit -t 2; while :; do :; done); true'")).unwrap();
        assert!(processes::cpu_seconds() >= 1);
    }
}
