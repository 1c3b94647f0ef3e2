//! The workers that are connected to a running cluster.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Deserialize;
use tutti_client::Client;

/// The part of `/v1/cluster` that lists the workers.
#[derive(Deserialize)]
pub struct Roster {
    workers: Vec<Worker>,
}

#[derive(Deserialize)]
struct Worker {
    name: String,
    kernels: String,
    cores: u32,
    state: String,
}

impl Roster {
    pub async fn of(client: &Client) -> Result<Roster> {
        let mut roster: Roster = client.get("v1/cluster").await?;
        roster.workers.retain(|worker| worker.state != "gone");
        // Shorter names first, so that worker-2 comes before worker-10.
        roster.workers.sort_by_key(|worker| (worker.name.len(), worker.name.clone()));
        Ok(roster)
    }

    /// The threads of all the workers.
    pub fn cores(&self) -> u32 {
        self.workers.iter().map(|worker| worker.cores).sum()
    }

    /// The workers' names, under the name of the kernels that they run.
    pub fn by_kernels(&self) -> BTreeMap<&str, Vec<&str>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for worker in &self.workers {
            groups.entry(worker.kernels.as_str()).or_default().push(worker.name.as_str());
        }
        groups
    }
}
