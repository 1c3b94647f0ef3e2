//! How much memory this machine gives a process, and how much of that a worker takes by default.

use std::fs::read_to_string;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use tutti_circuit::Circuit;
use tutti_prover::{Curve, Prover};

use crate::{Options, PROCESS_MIB};

/// The rest is left to the system, and to the page cache that holds the keys' files.
const BUDGET_PERCENT: usize = 80;

/// The machine's memory, or the limit of this process's control group if that is lower.
pub fn machine_mib() -> Result<usize> {
    let bytes =
        bytes_under(Path::new("/")).context("cannot tell how much memory this machine has; give it as a flag")?;
    Ok((bytes >> 20) as usize)
}

/// The budget of a worker with `threads` threads. If it leaves some cores to others, it leaves them their memory too.
pub fn default_mib(threads: usize) -> Result<usize> {
    let cores = std::thread::available_parallelism()?.get();
    Ok(machine_mib()? * BUDGET_PERCENT / 100 * threads.min(cores) / cores)
}

/// The part of a worker's budget that is the prover's. It is an error if one slice of the circuit does not fit.
pub(crate) fn budget_bytes<C: Curve>(
    options: &Options,
    circuit: &dyn Circuit<C::Scalar>,
    threads: usize,
) -> Result<usize> {
    let useful = Prover::<C>::memory_bytes_useful(&circuit.shape(), circuit.footprint(), 1, threads);
    let needed_mib = useful.start().div_ceil(1 << 20) + PROCESS_MIB;
    let memory_mib = options.memory.map_or_else(|| default_mib(threads), Ok)?;
    ensure!(memory_mib >= needed_mib, "a slice of this circuit needs --memory {needed_mib} or more");
    Ok((memory_mib - PROCESS_MIB).saturating_mul(1 << 20))
}

fn bytes_under(root: &Path) -> Option<u64> {
    let meminfo = read_to_string(root.join("proc/meminfo")).ok()?;
    let total = meminfo.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
    let total_kib: u64 = total.split_whitespace().next()?.parse().ok()?;
    let groups = read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    groups.lines().filter_map(|line| limit_bytes(root, line)).chain([total_kib << 10]).min()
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
    use super::*;

    fn mib_with(files: &[(&str, &str)]) -> u64 {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in [("proc/meminfo", "MemTotal:  8388608 kB\nMemFree: 1 kB\n")].iter().chain(files) {
            let path = root.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        bytes_under(root.path()).unwrap() >> 20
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
