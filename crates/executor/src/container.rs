//! The memory that is left in a container which the kernel would kill whole.
//!
//! Elsewhere the kernel kills only the executor when memory runs out. But Kubernetes sets `memory.oom.group` in cgroup
//! v2, so there the executor's parent would die with it.

use std::fs::read_to_string;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

static OURS: LazyLock<Option<Container>> = LazyLock::new(|| Container::under(Path::new("/")));

/// A control group whose processes are all killed if it passes its limit.
pub(crate) struct Container {
    folder: PathBuf,
}

impl Container {
    /// This process's, if it is in one.
    pub fn ours() -> Option<&'static Container> {
        OURS.as_ref()
    }

    pub fn under(root: &Path) -> Option<Container> {
        let groups = read_to_string(root.join("proc/self/cgroup")).ok()?;
        let group = groups.lines().find_map(|line| line.strip_prefix("0::/"))?;
        let container = Container { folder: root.join("sys/fs/cgroup").join(group) };
        (container.number("memory.oom.group")? == 1).then_some(container)
    }

    /// Pages of files count as free, since the kernel gives them up first. `None` if there is no limit.
    pub fn free_mib(&self) -> Option<u64> {
        let (limit, used) = (self.number("memory.max")?, self.number("memory.current")?);
        let statistics = read_to_string(self.folder.join("memory.stat")).ok()?;
        let of_files = statistics.lines().filter_map(|line| match line.split_once(' ')? {
            ("active_file" | "inactive_file", bytes) => bytes.parse::<u64>().ok(),
            _ => None,
        });
        Some(limit.saturating_sub(used.saturating_sub(of_files.sum())) >> 20)
    }

    fn number(&self, file: &str) -> Option<u64> {
        read_to_string(self.folder.join(file)).ok()?.trim().parse().ok()
    }
}
