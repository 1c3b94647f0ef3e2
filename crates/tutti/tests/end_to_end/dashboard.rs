//! The dashboard, in a real browser and with a token that may only read.

use std::process::Command;

use rustix::process::Signal;
use tutti_api::WorkerState;
use tutti_client::Client;

use crate::queues::Queue;
use crate::support::*;

#[tokio::test]
async fn the_dashboard_shows_a_cluster_and_its_troubles() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 18 {ALWAYS_ADMIT}")).await;
    let workers = cluster.names("worker");

    hold_a_batch(&cluster, &workers, 1).await;
    cluster.client.cancel(1).await.unwrap();
    cluster.failure(1).await;
    cluster.signal_workers(Signal::CONT);

    // Every worker dies during batch 2, so it needs stand-ins wherever the scheduler has put its slices.
    hold_a_batch(&cluster, &workers, 2).await;
    eventually("the batch is handed out", async || {
        let batches = cluster.client.snapshot().await.unwrap().batches;
        batches.iter().flat_map(|batch| &batch.slices).any(|slice| !slice.workers.is_empty())
    })
    .await;
    for worker in &workers {
        cluster.end(worker, Signal::KILL).await;
    }
    eventually("the leader has lost them", async || count(&cluster, WorkerState::Gone).await == workers.len()).await;
    for worker in &workers {
        // A host's name comes from a worker, so it must never be taken for markup.
        let host = (worker == "worker-5").then(|| "--host=<img/src=x>".to_owned());
        cluster.restart(worker, host.as_slice());
    }
    cluster.proof(2).await;

    let (survivors, victims) = workers.split_at(6);
    hold_a_batch(&cluster, &workers, 3).await;
    victims.iter().for_each(|worker| signal(cluster.pid(worker), Signal::KILL));
    eventually("the leader has lost them", async || count(&cluster, WorkerState::Gone).await == victims.len()).await;
    survivors.iter().for_each(|worker| signal(cluster.pid(worker), Signal::CONT));
    cluster.proof(3).await;

    hold_a_batch(&cluster, survivors, 4).await;
    browse(&cluster, "troubles", "").await;
}

#[tokio::test]
async fn the_dashboard_moves_on_when_its_coordinator_dies() {
    let cluster = Cluster::start(&format!("{TINY} --workers 2 --coordinators 3 --members 3")).await;
    browse(&cluster, "failover", &format!("{},{}", cluster.pid("coordinator-0"), cluster.pid("ledger-0"))).await;
}

#[tokio::test]
async fn the_dashboard_shows_a_change_of_keys() {
    let cluster = Cluster::start(&format!("{TINY} --workers 2 --worker-memory 256")).await;
    cluster.prove(1).await;
    succeeds(&mut cluster.tutti("setup --keys keys/v2 --curve bls12-381 --circuit random --slices 8 --rows-log2 7"));
    browse(&cluster, "newKeys", env!("CARGO_BIN_EXE_tutti")).await;
}

#[tokio::test]
async fn the_dashboard_shows_who_is_late_and_to_a_queues_token_only_that_queue() {
    let cluster = Cluster::start(&format!("{TINY} --workers 2 {ALWAYS_ADMIT}")).await;
    cluster.prove(1).await;
    cluster.prove(2).await;
    let inkwell = Queue::add(&cluster, "inkwell", &format!("{TINY} --curve bls12-381"), "--deadline 1 --force");
    inkwell.prove(1).await;
    cluster.pause_workers();
    inkwell.submit(2).await;
    let token = succeeds(&mut cluster.tutti("credentials add-token inkwell --role read --queue inkwell"));
    browse(&cluster, "queues", token.trim()).await;
}

#[tokio::test]
async fn the_dashboard_shows_a_batch_filling_and_its_seal() {
    let cluster = Cluster::start_poisoned(&format!("{TINY} --workers 2")).await;
    std::fs::write(cluster.dir().join("batch"), cluster.generate_early(1, Poison::Harmless)).unwrap();
    browse(&cluster, "filling", cluster.token()).await;
}

#[tokio::test]
async fn the_dashboard_takes_no_change_of_size_for_new_keys() {
    let cluster = Cluster::start("--circuit payments --payments 8 --sizes 2 --workers 2").await;
    for (seed, fill) in [(1, 1), (2, 8), (3, 1)] {
        succeeds(&mut cluster.tutti(&format!("generate --dir . --seed {seed} --fill {fill} --out batch")));
        succeeds(&mut cluster.tutti("submit batch --wait"));
    }
    browse(&cluster, "sizes", "").await;
}

/// The dashboard sends its token to the URLs in the status, and a coordinator that has gone silent may have been a thief's.
#[tokio::test]
async fn the_status_gives_no_url_of_a_coordinator_that_is_not_heard() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let has_urls = async |count| {
        let listed = cluster.client.status().await.unwrap().coordinators;
        listed.len() == 3 && listed.iter().filter(|coordinator| !coordinator.url.is_empty()).count() == count
    };
    eventually("the status has every URL", async || has_urls(3).await).await;
    cluster.end(&cluster.standbys().await[0], Signal::KILL).await;
    eventually("the status lists the coordinator without its URL", async || has_urls(2).await).await;
}

/// Pauses the live workers and submits a batch.
async fn hold_a_batch(cluster: &Cluster, live_workers: &[String], seed: u64) {
    eventually("the workers are idle, and hold their keys", async || {
        let summary = cluster.client.snapshot().await.unwrap().summary;
        summary.keys_missing + summary.slices_unserved == 0
            && count(cluster, WorkerState::Idle).await == live_workers.len()
    })
    .await;
    let batch = cluster.generate(seed);
    live_workers.iter().for_each(|worker| signal(cluster.pid(worker), Signal::STOP));
    cluster.client.submit(batch, &format!("held-{seed}")).await.unwrap();
}

async fn count(cluster: &Cluster, state: WorkerState) -> usize {
    cluster.client.snapshot().await.unwrap().workers.iter().filter(|worker| worker.state == state).count()
}

/// Runs one scenario of tests/js/dashboard.js on the first coordinator.
pub async fn browse(cluster: &Cluster, scenario: &str, argument: &str) {
    let token = succeeds(&mut cluster.tutti("credentials add-token viewer --role read --all-queues"));
    for url in cluster.description["urls"].as_array().unwrap() {
        let viewer = Client::new(vec![url.as_str().unwrap().parse().unwrap()], &token, None).unwrap();
        eventually("the coordinator knows the token", async || viewer.status().await.is_ok()).await;
    }
    let script = repository().join("tests/js/dashboard.js");
    succeeds(Command::new("node").current_dir(cluster.dir()).arg(script).args([
        scenario,
        cluster.url(),
        token.trim(),
        argument,
    ]));
}
