//! The workers that are connected to a running cluster.

use std::collections::BTreeMap;

use anyhow::Result;
use tutti_api::{WorkerState, WorkerView};
use tutti_client::Client;

/// Workers' names, under something that they have in common.
pub type Groups<'a> = BTreeMap<&'a str, Vec<&'a str>>;

/// The part of `/v1/cluster` that lists the workers.
pub struct Roster {
    workers: Vec<WorkerView>,
}

impl Roster {
    pub async fn of(client: &Client) -> Result<Roster> {
        let mut workers = client.snapshot().await?.workers;
        workers.retain(|worker| worker.state != WorkerState::Gone);
        // Shorter names first, so that worker-2 comes before worker-10.
        workers.sort_by_key(|worker| (worker.name.len(), worker.name.clone()));
        Ok(Roster { workers })
    }

    /// The threads of all the workers.
    pub fn cores(&self) -> u32 {
        self.workers.iter().map(|worker| worker.cores).sum()
    }

    /// The names of the workers that can be given work.
    pub fn alive(&self) -> Vec<&str> {
        self.workers.iter().filter(|worker| worker.state.is_alive()).map(|worker| &*worker.name).collect()
    }

    /// Each worker's release and name.
    pub fn releases(&self) -> impl Iterator<Item = (&str, &str)> {
        self.workers.iter().map(|worker| (&*worker.release, &*worker.name))
    }

    /// The workers' names, under the name of the kernels that they run.
    pub fn by_kernels(&self) -> Groups<'_> {
        self.grouped(|worker| &worker.kernels)
    }

    /// The workers' names, under their zones. Those that were given none are under the empty name.
    pub fn by_zone(&self) -> Groups<'_> {
        self.grouped(|worker| &worker.zone)
    }

    fn grouped(&self, group_of: fn(&WorkerView) -> &str) -> Groups<'_> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for worker in &self.workers {
            groups.entry(group_of(worker)).or_default().push(&*worker.name);
        }
        groups
    }
}
