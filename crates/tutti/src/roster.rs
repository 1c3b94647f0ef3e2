//! The workers that are connected to a running cluster.

use std::collections::BTreeMap;

use anyhow::Result;
use tutti_api::{WorkerState, WorkerView};
use tutti_client::Client;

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

    /// Each worker's release and name.
    pub fn releases(&self) -> impl Iterator<Item = (&str, &str)> {
        self.workers.iter().map(|worker| (&*worker.release, &*worker.name))
    }

    /// The workers' names, under the name of the kernels that they run.
    pub fn by_kernels(&self) -> BTreeMap<&str, Vec<&str>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for worker in &self.workers {
            groups.entry(&*worker.kernels).or_default().push(&*worker.name);
        }
        groups
    }
}
