//! The allocator's setting holds for a whole process, so its test has one to itself.
#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::hint::black_box;
use std::sync::{Barrier, Mutex};

const THREADS: usize = 8;
const TURN_MIB: usize = 32;
const BLOCK_BYTES: usize = 8 << 10;

fn resident_mib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap().trim_end_matches("kB");
    kib.trim().parse::<usize>().unwrap() >> 10
}

#[test]
fn what_one_thread_has_freed_serves_the_next() {
    tutti_kernels::share_one_heap_between_threads();
    let before = resident_mib();
    let kept = Mutex::new(Vec::new());
    let all_done = Barrier::new(THREADS);
    let take_a_turn = || {
        let mut kept = kept.lock().unwrap();
        let mut blocks: Vec<_> =
            (0..(TURN_MIB << 20) / BLOCK_BYTES).map(|_| black_box(vec![1u8; BLOCK_BYTES])).collect();
        // The last block stays, which keeps its heap from shrinking.
        kept.push(blocks.pop());
    };
    std::thread::scope(|scope| {
        for _ in 0..THREADS {
            scope.spawn(|| {
                take_a_turn();
                // A thread that ended would hand its arena to the next.
                all_done.wait();
            });
        }
    });
    // This thread has had an arena of its own since before the setting, so two may have been filled.
    let grown_mib = resident_mib().saturating_sub(before);
    assert!(grown_mib < 4 * TURN_MIB, "{THREADS} turns of {TURN_MIB} MiB have left {grown_mib} MiB resident");
}
