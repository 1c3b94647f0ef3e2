//! The allocator's setting holds for a whole process, so its test has one to itself.
#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::hint::black_box;

const MIB: usize = 1 << 20;

fn resident_mib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap().trim_end_matches("kB");
    kib.trim().parse::<usize>().unwrap() >> 10
}

#[test]
fn large_freed_blocks_go_back_to_the_system() {
    tutti_kernels::unmap_large_blocks_when_freed();
    // Without the setting, freeing this block makes glibc serve all smaller ones from its heap.
    drop(black_box(vec![1u8; 16 * MIB]));
    let before = resident_mib();
    // A small block that stays after each large one would keep that heap from shrinking.
    let pair = |_| black_box((vec![1u8; 4 * MIB], vec![1u8; 1 << 16]));
    let (large, small): (Vec<_>, Vec<_>) = (0..16).map(pair).unzip();
    drop(large);
    assert!(resident_mib() < before + 32, "over half of the 64 MiB that were freed is still resident");
    drop(small);
}
