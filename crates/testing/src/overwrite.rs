//! Changing bytes in a file that running processes write, such as etcd's database, and no other bytes.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::process::{Pid, Signal, kill_process};

/// Puts `new` at each of `offsets` that still holds `old`.
///
/// etcd reuses a freed page at any moment, and a write that lands after that breaks the page in a way that the test did
/// not ask for. So the `writers` are stopped from the check until the write.
pub fn overwrite_beside(writers: &[u32], path: &Path, offsets: &[usize], old: &[u8], new: &[u8]) {
    if offsets.is_empty() {
        return;
    }
    let file = File::options().read(true).write(true).open(path).expect("the file is there");
    let signal_all = |signal| {
        writers.iter().filter_map(|&pid| Pid::from_raw(pid as i32)).for_each(|pid| _ = kill_process(pid, signal));
    };
    signal_all(Signal::STOP);
    while writers.iter().any(|&pid| has_a_running_thread(pid)) {
        std::thread::yield_now();
    }
    let mut found = vec![0; old.len()];
    for &at in offsets {
        if file.read_exact_at(&mut found, at as u64).is_ok() && found == old {
            file.write_all_at(new, at as u64).expect("the file takes a write");
        }
    }
    signal_all(Signal::CONT);
}

fn has_a_running_thread(pid: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut stats = threads.filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok());
    // The state follows the thread's name, which is in brackets.
    stats.any(|stat| stat.rsplit_once(") ").is_some_and(|(_, rest)| !rest.starts_with(['T', 't', 'Z', 'X'])))
}
