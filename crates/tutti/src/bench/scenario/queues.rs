//! Gives a cluster a scenario's queues.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tutti_client::{Client, QueueSettings};
use tutti_keys::FIRST_KEYS;

use super::file::Scenario;
use crate::progress;

pub const POLL_PERIOD: Duration = Duration::from_millis(100);

/// Sets the queues up on a cluster with test keys. One with real keys may serve real rollups, and is only checked.
pub async fn prepare_running_cluster(scenario: &Scenario, client: &Client) -> Result<()> {
    let mut has_real_keys = false;
    for queue in client.queues().await? {
        has_real_keys |= !client.clone().for_queue(&queue.name).status().await?.insecure_keys;
    }
    if !has_real_keys {
        add(scenario, client).await?;
    }
    let existing = client.queues().await?;
    for rollups in &scenario.rollups {
        let (cadence, deadline) = (rollups.cadence.get(), rollups.deadline);
        for name in &rollups.queues {
            ensure!(
                existing.iter().any(|it| (&it.name, it.cadence_s, it.deadline_s) == (name, cadence, Some(deadline))),
                "the cluster has real keys, so its queues are left alone; \
                 run `tutti queue add {name} --update --cadence {cadence} --deadline {deadline}`"
            );
        }
    }
    let _spinner = progress::spinner("Waiting until the workers hold every queue's keys");
    while !have_their_keys(scenario, client).await? {
        tokio::time::sleep(POLL_PERIOD).await;
    }
    Ok(())
}

/// The first rollups get the keys at the top of the store, and the others those in the folder of their first queue's name.
/// A queue is added even if it does not fit, since the benchmark is there to find that out.
pub async fn add(scenario: &Scenario, client: &Client) -> Result<()> {
    let existing = client.queues().await?;
    for (place, rollups) in scenario.rollups.iter().enumerate() {
        let folder = if place == 0 { FIRST_KEYS } else { &rollups.queues[0] };
        let (cadence, deadline) = (Some(rollups.cadence.get()), Some(rollups.deadline));
        let settings = QueueSettings { cadence, deadline, force: true, ..QueueSettings::default() };
        for name in &rollups.queues {
            if existing.iter().any(|queue| queue.name == *name) {
                client.set_queue(name, &settings).await?;
            } else {
                let added =
                    client.add_queue(name, &QueueSettings { keys: Some(folder.into()), ..settings.clone() }).await;
                added
                    .with_context(|| format!("cannot add the queue `{name}` with the keys in the folder `{folder}`"))?;
            }
        }
    }
    Ok(())
}

pub async fn have_their_keys(scenario: &Scenario, client: &Client) -> Result<bool> {
    for rollups in &scenario.rollups {
        let status = client.clone().for_queue(&rollups.queues[0]).status().await?;
        // A fleet that scales may never have all the expected workers, and so never be `ready`.
        let is_short = status.workers.alive < status.workers.expected;
        if !(status.ready || (is_short && status.admitting && status.keys_missing == 0)) {
            return Ok(false);
        }
    }
    Ok(true)
}
