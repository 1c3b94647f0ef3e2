//! How much memory this machine gives a process, how much of that a worker takes by default, and how it is divided.
//!
//! The provers share a worker's budget, less what the links take and less some *slack*. The slack is for the program's own
//! pages, for making test keys, and in case the prover's count is a little short.

use std::fs::read_to_string;
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Context, Result};
use tutti_circuit::{Footprint, Shape};
use tutti_keys::Cache;
use tutti_protocol::WORKER_PROCESS_MIB as PROCESS_MIB;
use tutti_prover::{Curve, Prover};

/// The rest is left to the system, and to the page cache that holds the keys' files.
const BUDGET_PERCENT: usize = 80;
/// For the pages of the program's file, of which a worker maps about 24 MiB. The workers of one host share them.
const PROGRAM_MIB: usize = 32;
/// The part of the slack that grows with the budget. With 28 slices, a prover has passed its count by 0.9%.
const SLACK_PERCENT: usize = 2;
/// A small budget holds this many slices before it has any slack, so that its worker can stand in for another.
const RUNS_BEFORE_SLACK: usize = 2;

/// No worker holds more runs than this, however small they are.
const RUNS_MAX: usize = 1 << 12;

const UNKNOWN_MEMORY: &str = "cannot tell how much memory this machine has; give it as a flag";

/// The machine's memory, or the limit of this process's control group if that is lower.
pub fn machine_mib() -> Result<usize> {
    let bytes = bytes_under(Path::new("/")).context(UNKNOWN_MEMORY)?;
    Ok((bytes >> 20) as usize)
}

/// The budget of a worker with `threads` threads. If it leaves some cores to others, it leaves them their memory too.
pub fn default_mib(threads: usize) -> Result<usize> {
    let cores = std::thread::available_parallelism()?.get();
    let bytes = share_bytes_under(Path::new("/"), threads, cores).context(UNKNOWN_MEMORY)?;
    Ok((bytes >> 20) as usize * BUDGET_PERCENT / 100)
}

/// The least budget in which a worker holds `runs` slices at once, and the most that makes it any faster.
pub fn useful_mib<C: Curve>(shape: &Shape, footprint: Footprint, runs: usize, threads: usize) -> RangeInclusive<usize> {
    let bytes = Prover::<C>::memory_bytes_useful(shape, footprint, runs, threads);
    let (least, most) = bytes.into_inner();
    let least = if runs <= RUNS_BEFORE_SLACK { bare_mib(least) } else { mib_with_slack(least, threads) };
    least..=mib_with_slack(most, threads)
}

/// The budget that leaves so many bytes to the provers.
pub fn mib_with_slack(bytes: usize, threads: usize) -> usize {
    ((bare_mib(bytes) + fixed_slack_mib(threads)) * 100).div_ceil(100 - SLACK_PERCENT)
}

fn bare_mib(bytes: usize) -> usize {
    bytes.div_ceil(1 << 20) + PROCESS_MIB
}

/// The part of a budget of `memory_mib` that one circuit's runs may fill.
pub fn prover_bytes<C: Curve>(shape: &Shape, footprint: Footprint, threads: usize, memory_mib: usize) -> usize {
    let before_slack = *Prover::<C>::memory_bytes_useful(shape, footprint, RUNS_BEFORE_SLACK, threads).start();
    budget_bytes(threads, memory_mib)
        .max(before_slack)
        .min(memory_mib.saturating_sub(PROCESS_MIB).saturating_mul(1 << 20))
}

/// The part of `memory_mib` that all of a worker's provers share, with their keys.
pub(crate) fn budget_bytes(threads: usize, memory_mib: usize) -> usize {
    let slack_mib = fixed_slack_mib(threads) + memory_mib / 100 * SLACK_PERCENT;
    memory_mib.saturating_sub(PROCESS_MIB + slack_mib).saturating_mul(1 << 20)
}

/// How many of a circuit's runs a worker holds, and at least one, while the other sets of keys keep so many bytes.
pub(crate) fn runs_max<C: Curve>(
    shape: &Shape,
    footprint: Footprint,
    threads: usize,
    memory_mib: usize,
    others_bytes: usize,
) -> usize {
    let bytes = budget_bytes(threads, memory_mib).saturating_sub(others_bytes);
    let fit =
        |runs| runs <= RUNS_MAX && *Prover::<C>::memory_bytes_useful(shape, footprint, runs, threads).start() <= bytes;
    let runs =
        (0..=RUNS_MAX.ilog2()).rev().fold(0, |runs, bit| if fit(runs | 1 << bit) { runs | 1 << bit } else { runs });
    let left_mib = memory_mib.saturating_sub(others_bytes.div_ceil(1 << 20));
    runs.max(runs_before_slack::<C>(shape, footprint, threads, left_mib).unwrap_or(1))
}

/// How many of a circuit's runs a worker holds even if they take its slack. It is an error if not even one fits.
pub(crate) fn runs_before_slack<C: Curve>(
    shape: &Shape,
    footprint: Footprint,
    threads: usize,
    memory_mib: usize,
) -> Result<usize> {
    let needed_mib = |runs| *useful_mib::<C>(shape, footprint, runs, threads).start();
    let runs = (1..=RUNS_BEFORE_SLACK).rfind(|&runs| needed_mib(runs) <= memory_mib);
    runs.with_context(|| format!("a slice of this circuit needs --memory {} or more", needed_mib(1)))
}

/// The part of a budget that is for the program, and for making a test key of each of two sets at once.
pub fn fixed_slack_mib(threads: usize) -> usize {
    PROGRAM_MIB + 2 * (Cache::TEST_KEY_TABLE_MIB + threads)
}

/// The memory that goes with `threads` of the `cores` that this process may use.
fn share_bytes_under(root: &Path, threads: usize, cores: usize) -> Option<u64> {
    let limit = bytes_under(root)?;
    let stat = read_to_string(root.join("proc/stat")).ok()?;
    let host_cores = stat.lines().filter(|line| line.starts_with("cpu") && !line.starts_with("cpu ")).count();
    // A container that sees all the host's cores leaves the unused ones to others, and those have no part in its limit.
    let shared = if cores < host_cores { limit } else { host_bytes_under(root)? };
    Some(limit.min(shared / cores as u64 * threads as u64))
}

fn bytes_under(root: &Path) -> Option<u64> {
    let groups = read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    groups.lines().filter_map(|line| limit_bytes(root, line)).chain([host_bytes_under(root)?]).min()
}

fn host_bytes_under(root: &Path) -> Option<u64> {
    let meminfo = read_to_string(root.join("proc/meminfo")).ok()?;
    let total = meminfo.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
    let total_kib: u64 = total.split_whitespace().next()?.parse().ok()?;
    Some(total_kib << 10)
}

/// The lowest limit on one control group and those above it. `line` is `ID:CONTROLLERS:PATH`.
fn limit_bytes(root: &Path, line: &str) -> Option<u64> {
    let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
    let (mount, files): (_, &[_]) = match controllers {
        "" => ("sys/fs/cgroup", &["memory.max", "memory.high"]),
        "memory" => ("sys/fs/cgroup/memory", &["memory.limit_in_bytes"]),
        _ => return None,
    };
    let folders = Path::new(group).ancestors().map(|group| root.join(mount).join(group));
    let paths = folders.flat_map(|folder| files.iter().map(move |file| folder.join(file)));
    // A group without a limit says "max", or has no such file.
    paths.filter_map(|path| read_to_string(path).ok()?.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tutti_prover::Bn254;

    use super::*;

    proptest! {
        #[test]
        fn a_useful_budget_gives_the_prover_what_it_can_use(rows_log2 in 8..22u32, runs in 1..40usize, threads in 1..9usize) {
            let shape = Shape { rows_log2, slices: 64, active: 64, public_inputs: 0 };
            let footprint = Footprint::typical(&shape);
            let wanted = Prover::<Bn254>::memory_bytes_useful(&shape, footprint, runs, threads);
            let budgets = useful_mib::<Bn254>(&shape, footprint, runs, threads);
            prop_assert!(prover_bytes::<Bn254>(&shape, footprint, threads, *budgets.start()) >= *wanted.start());
            prop_assert!(prover_bytes::<Bn254>(&shape, footprint, threads, *budgets.end()) >= *wanted.end());
        }
    }

    /// A host with 8 GiB, and these files.
    fn root_with(files: &[(&str, &str)]) -> tempfile::TempDir {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in [("proc/meminfo", "MemTotal:  8388608 kB\nMemFree: 1 kB\n")].iter().chain(files) {
            let path = root.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        root
    }

    fn mib_with(files: &[(&str, &str)]) -> u64 {
        bytes_under(root_with(files).path()).unwrap() >> 20
    }

    #[test]
    fn a_containers_limit_is_divided_only_among_cores_of_its_own() {
        let stat = ("proc/stat", "cpu  4\ncpu0 1\ncpu1 1\ncpu2 1\ncpu3 1\nintr 9\n");
        let container =
            root_with(&[stat, ("proc/self/cgroup", "0::/\n"), ("sys/fs/cgroup/memory.max", "1073741824\n")]);
        let mib = |root: &Path, threads, cores| share_bytes_under(root, threads, cores).unwrap() >> 20;
        assert_eq!(
            [(1, 4), (1, 2), (3, 2)].map(|(threads, cores)| mib(container.path(), threads, cores)),
            [1024, 512, 1024]
        );
        assert_eq!(mib(root_with(&[stat]).path(), 1, 4), 2048);
    }

    #[test]
    fn the_lowest_limit_counts() {
        let service = ("proc/self/cgroup", "0::/system.slice/tutti.service\n");
        let unlimited = ("sys/fs/cgroup/system.slice/tutti.service/memory.max", "max\n");
        assert_eq!(mib_with(&[]), 8192);
        assert_eq!(mib_with(&[service, unlimited]), 8192);
        assert_eq!(mib_with(&[service, unlimited, ("sys/fs/cgroup/system.slice/memory.high", "2147483648\n")]), 2048);
        assert_eq!(mib_with(&[("proc/self/cgroup", "0::/\n"), ("sys/fs/cgroup/memory.max", "1073741824\n")]), 1024);

        // In a container under the first version of control groups, the group's own folder is the mount's root.
        let container = ("proc/self/cgroup", "5:cpu,cpuacct:/docker/a1\n4:memory:/docker/a1\n");
        assert_eq!(mib_with(&[container, ("sys/fs/cgroup/memory/memory.limit_in_bytes", "1073741824\n")]), 1024);
    }
}
