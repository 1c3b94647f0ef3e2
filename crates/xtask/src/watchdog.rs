//! Ends a step that has hung, and says what its processes were waiting for.
//!
//! A step's processes are those that its thread has started, with their descendants. A process group would not do: the
//! tests' nodes make groups of their own, and Ctrl-C would no longer reach the step.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Result, bail};

/// How long a step may take to fail once its processes are killed.
const GRACE: Duration = Duration::from_secs(60);
const LINE_CHARS_MAX: usize = 200;
const PROCESSES_SHOWN_MAX: usize = 30;

/// Does `work` on this thread, and fails if that takes longer than `time_max`.
///
/// If killing its processes does not end the work, this ends the whole program.
pub fn limit<T>(name: &str, time_max: Duration, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let own_thread = fs::canonicalize("/proc/thread-self")?;
    thread::scope(|scope| {
        let (working, ended) = mpsc::channel::<()>();
        let outlasts = move |time| ended.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
        let watchdog = scope.spawn(move || {
            outlasts(time_max).then(|| {
                let processes = kill_all(&own_thread);
                if outlasts(GRACE) {
                    println!("== {name}: FAILED: it hung, and outlived these processes:{processes}");
                    std::process::exit(1);
                }
                processes
            })
        });
        let result = work();
        drop(working);
        let Some(processes) = watchdog.join().expect("the watchdog does not panic") else { return result };
        let ending = result.err().map(|error| format!("\n  | {error:#}")).unwrap_or_default();
        bail!("it hung, so these processes were killed:{processes}{ending}")
    })
}

/// Kills all that a thread has started, and returns lines that describe it.
fn kill_all(thread: &Path) -> String {
    let processes = descendants(thread, 0);
    let lines = processes.iter().take(PROCESSES_SHOWN_MAX).map(Process::describe).collect();
    let pids = processes.iter().map(|process| &process.pid);
    let _some_may_have_ended = Command::new("sh").args(["-c", r#"kill -KILL "$@""#, "sh"]).args(pids).output();
    lines
}

struct Process {
    pid: String,
    depth: usize,
}

/// Each parent comes before its children.
fn descendants(thread: &Path, depth: usize) -> Vec<Process> {
    let mut found = Vec::new();
    for pid in read(thread, "children").split_whitespace() {
        let child = Process { pid: pid.into(), depth };
        let threads = child.threads();
        found.push(child);
        found.extend(threads.iter().flat_map(|thread| descendants(thread, depth + 1)));
    }
    found
}

impl Process {
    fn folder(&self) -> PathBuf {
        Path::new("/proc").join(&self.pid)
    }

    fn threads(&self) -> Vec<PathBuf> {
        fs::read_dir(self.folder().join("task")).into_iter().flatten().flatten().map(|entry| entry.path()).collect()
    }

    /// Its command, and then its threads, counted by name, state and the kernel's function in which they wait.
    fn describe(&self) -> String {
        let mut counts = BTreeMap::<String, usize>::new();
        for thread in self.threads() {
            let status = read(&thread, "status");
            let state = status.lines().find_map(|line| line.strip_prefix("State:\t")).unwrap_or_default();
            *counts.entry(format!("{} {state:.1} {}", read(&thread, "comm"), read(&thread, "wchan"))).or_default() += 1;
        }
        let threads = Vec::from_iter(counts.iter().map(|(kind, count)| format!("{count} {kind}"))).join(", ");
        let (pid, command) = (&self.pid, read(&self.folder(), "cmdline").replace(['\0', '\n'], " "));
        let margin = format!("\n  | {}", "  ".repeat(self.depth));
        format!("{margin}{pid} {command:.LINE_CHARS_MAX$}{margin}  threads: {threads:.LINE_CHARS_MAX$}")
    }
}

/// A process that has just ended has no files.
fn read(folder: &Path, file: &str) -> String {
    fs::read_to_string(folder.join(file)).unwrap_or_default().trim_end().into()
}
