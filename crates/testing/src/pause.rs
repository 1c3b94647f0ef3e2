//! Pausing a process.

use std::fs;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

/// Only a thread that hangs in the kernel should reach this.
const STOPPING_TIME_MAX: Duration = Duration::from_secs(180);

/// Returns once every thread of a process has stopped or ended. After the signal alone, they may all go on for a while.
///
/// Pause a parent before its children, since one that is starting a child cannot stop until that has started.
pub fn pause(pid: u32) {
    let (process, began) = (Pid::from_raw(pid as i32).expect("a process has a pid"), Instant::now());
    // The signal is repeated, since another process may undo it.
    while kill_process(process, Signal::STOP).is_ok() && has_a_running_thread(pid) {
        assert!(began.elapsed() < STOPPING_TIME_MAX, "process {pid} does not stop");
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn has_a_running_thread(pid: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut stats = threads.filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok());
    // The state follows the thread's name, which is in brackets.
    stats.any(|stat| stat.rsplit_once(") ").is_some_and(|(_, rest)| !rest.starts_with(['T', 't', 'Z', 'X'])))
}
