//! Finds the processes of a step, to move them, to kill them or to count their time.
//!
//! A step's processes are those that its thread has started, with their descendants. A process group would not do: the
//! tests' nodes make groups of their own, and Ctrl-C would no longer reach the step.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};

use anyhow::Result;
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const LINE_CHARS_MAX: usize = 200;
const PROCESSES_SHOWN_MAX: usize = 30;
/// A thread that is born while its parent is being moved is found by the next pass.
const PASSES_MAX: usize = 5;
/// The unit of the times in /proc.
const TICKS_PER_SECOND: u64 = 100;

thread_local! {
    static CPU_TICKS: Cell<u64> = const { Cell::new(0) };
}

/// Moves a thread of this process, and all that it has started, to `cores`.
pub fn confine(thread: Pid, cores: &CpuSet) {
    let has_moved = |thread| {
        sched_getaffinity(Some(thread)).is_ok_and(|old| old != *cores) && sched_setaffinity(Some(thread), cores).is_ok()
    };
    if !has_moved(thread) {
        return;
    }
    for _ in 0..PASSES_MAX {
        let processes = descendants(format!("/proc/self/task/{}", thread.as_raw_nonzero()).as_ref(), 0);
        let folders = processes.iter().flat_map(Process::threads);
        let threads = folders.filter_map(|folder| Pid::from_raw(folder.file_name()?.to_str()?.parse().ok()?));
        if threads.filter(|&thread| has_moved(thread)).count() == 0 {
            return;
        }
    }
}

/// Waits for a child, and adds its time and its descendants' to [`cpu_seconds`].
pub fn wait(mut child: Child) -> Result<ExitStatus> {
    waitid(WaitId::Pid(Pid::from_child(&child)), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)?;
    let stat = read(format!("/proc/{}", child.id()).as_ref(), "stat");
    let after_the_name = stat.rsplit(") ").next().unwrap_or_default().split(' ');
    let ticks = after_the_name.skip(11).take(4).filter_map(|field| field.parse::<u64>().ok());
    CPU_TICKS.set(CPU_TICKS.get() + ticks.sum::<u64>());
    Ok(child.wait()?)
}

/// The time of the children for which this thread has called [`wait`].
pub fn cpu_seconds() -> u64 {
    CPU_TICKS.get() / TICKS_PER_SECOND
}

/// Kills all that a thread has started, and returns lines that describe it.
pub fn kill_all(thread: &Path) -> String {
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
