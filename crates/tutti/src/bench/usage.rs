//! What the kernel says of a local cluster's processes: a check on what the nodes say of themselves.

use procfs::process::Process;
use serde::Serialize;

use crate::local::{Cluster, Node, Role};

/// Totals over the nodes of each role.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Usage {
    pub workers: usize,
    pub worker_cpu_ms: f64,
    pub coordinator_cpu_ms: f64,
    /// The sum of the workers' peaks since they started, with a shared page counted once.
    pub worker_memory_bytes: u64,
    /// The highest of those peaks.
    pub worker_peak_bytes: u64,
}

impl Usage {
    pub fn of(cluster: &Cluster) -> Usage {
        let each = |role| cluster.nodes(role).filter_map(|(_, node)| Process::new(node.pid as i32).ok());
        let peaks: Vec<u64> =
            each(Role::Worker).map(|worker| with_executors(worker).filter_map(peak_bytes).sum()).collect();
        Usage {
            workers: cluster.nodes(Role::Worker).count(),
            worker_cpu_ms: each(Role::Worker).flat_map(with_executors).filter_map(cpu_ms).sum(),
            coordinator_cpu_ms: each(Role::Coordinator).filter_map(cpu_ms).sum(),
            worker_memory_bytes: peaks.iter().sum(),
            worker_peak_bytes: peaks.into_iter().max().unwrap_or(0),
        }
    }

    /// The CPU time spent after `earlier`, and the memory now.
    pub fn since(self, earlier: Usage) -> Usage {
        Usage {
            worker_cpu_ms: self.worker_cpu_ms - earlier.worker_cpu_ms,
            coordinator_cpu_ms: self.coordinator_cpu_ms - earlier.coordinator_cpu_ms,
            ..self
        }
    }
}

/// Whether a thread other than the main one, which tends the sockets, is running or waiting for a core.
pub fn is_computing(node: &Node) -> bool {
    let processes = Process::new(node.pid as i32).into_iter().flat_map(with_executors);
    let threads = processes.flat_map(|process| process.tasks().into_iter().flatten().flatten().collect::<Vec<_>>());
    threads
        .filter(|thread| thread.tid != node.pid as i32)
        .any(|thread| thread.stat().is_ok_and(|stat| stat.state == 'R'))
}

/// Resolves when one of `nodes` has ended.
pub async fn first_to_end(nodes: Vec<Node>) -> Node {
    let runs = |node: &Node| Process::new(node.pid as i32).is_ok_and(|process| process.is_alive());
    loop {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        if let Some(node) = nodes.iter().find(|node| !runs(node)) {
            return node.clone();
        }
    }
}

/// A worker's process, and its children.
fn with_executors(worker: Process) -> impl Iterator<Item = Process> {
    let threads = worker.tasks().into_iter().flatten().flatten();
    let children: Vec<u32> = threads.flat_map(|thread| thread.children().unwrap_or_default()).collect();
    children.into_iter().filter_map(|pid| Process::new(pid as i32).ok()).chain([worker])
}

fn cpu_ms(process: Process) -> Option<f64> {
    let stat = process.stat().ok()?;
    Some(
        (stat.utime + stat.stime + (stat.cutime + stat.cstime) as u64) as f64 * 1e3 / procfs::ticks_per_second() as f64,
    )
}

/// The kernel keeps only the peak of all resident pages, so the other processes' share of them is taken off.
fn peak_bytes(process: Process) -> Option<u64> {
    let rollup = process.smaps_rollup().ok()?.memory_map_rollup.0.pop()?.extension.map;
    (process.status().ok()?.vmhwm? << 10).checked_sub(rollup.get("Rss")? - rollup.get("Pss")?)
}
