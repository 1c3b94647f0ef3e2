//! Changing bytes in a file that running processes write, such as etcd's database, and no other bytes.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::process::{Pid, Signal, kill_process};

use crate::pause;

/// Puts `new` at each of `offsets` that still holds `old`.
///
/// etcd reuses a freed page at any moment, and a write that lands after that breaks the page in a way that the test did
/// not ask for. So the `writers` are stopped from the check until the write.
pub fn overwrite_beside(writers: &[u32], path: &Path, offsets: &[usize], old: &[u8], new: &[u8]) {
    if offsets.is_empty() {
        return;
    }
    let file = File::options().read(true).write(true).open(path).expect("the file is there");
    writers.iter().copied().for_each(pause);
    let mut found = vec![0; old.len()];
    for &at in offsets {
        if file.read_exact_at(&mut found, at as u64).is_ok() && found == old {
            file.write_all_at(new, at as u64).expect("the file takes a write");
        }
    }
    writers.iter().filter_map(|&pid| Pid::from_raw(pid as i32)).for_each(|pid| _ = kill_process(pid, Signal::CONT));
}
