//! Workers that stay connected and answer probes, but never finish a task. `tutti bench --fault hang` times these.

use rustix::process::Signal;
use serde_json::Value;

use crate::support::*;

/// Restarts `count` workers that have slices with `--misbehave`, and returns their names.
async fn hang_workers(cluster: &mut Cluster, count: usize, how: &str) -> Vec<String> {
    let hung = workers_with_slices(cluster).await[..count].to_vec();
    for name in &hung {
        cluster.end(name, Signal::KILL).await;
        cluster.restart(name, &[format!("--misbehave={how}")]);
    }
    let has_them_back = async || {
        let busy = workers_with_slices(cluster).await;
        cluster.client.status().await.unwrap().ready && hung.iter().all(|name| busy.contains(name))
    };
    eventually("they have their slices back", has_them_back).await;
    hung
}

/// Proves batches, from seeds above this one, until the status names every hung worker.
async fn batches_are_proven_and_the_workers_named(cluster: &Cluster, hung: &[String], seed: u64) {
    let mut batches = 0;
    eventually("five batches are proven, and the status names every hung worker", async || {
        batches += 1;
        cluster.prove(seed + batches).await;
        let problems = cluster.client.status().await.unwrap().problems;
        let about_hangs = problems.iter().filter(|problem| problem.contains("hung"));
        let words: Vec<_> = about_hangs.flat_map(|problem| problem.split([',', ':', ' '])).collect();
        batches >= 5 && hung.iter().all(|name| words.contains(&name.as_str()))
    })
    .await;
}

async fn workers_with_slices(cluster: &Cluster) -> Vec<String> {
    let request = reqwest::Client::new().get(format!("{}/v1/cluster", cluster.url())).bearer_auth(cluster.token());
    let view: Value = serde_json::from_slice(&request.send().await.unwrap().bytes().await.unwrap()).unwrap();
    let busy = view["workers"].as_array().unwrap().iter().filter(|worker| worker["slices"][0].is_number());
    busy.map(|worker| worker["name"].as_str().unwrap().to_owned()).collect()
}

#[tokio::test]
async fn six_hung_workers_of_twenty_stop_nothing_and_are_named() {
    let mut cluster = Cluster::start("--circuit random --slices 16 --rows-log2 12 --workers 20").await;
    let hung = hang_workers(&mut cluster, 6, "hang").await;
    batches_are_proven_and_the_workers_named(&cluster, &hung, 0).await;
}

#[tokio::test]
async fn workers_that_are_always_nearly_there_stop_nothing_and_are_named() {
    let mut cluster = Cluster::start("--circuit random --slices 8 --rows-log2 12 --workers 10").await;
    let hung = hang_workers(&mut cluster, 2, "nearly-there").await;
    batches_are_proven_and_the_workers_named(&cluster, &hung, 0).await;
}

#[tokio::test]
async fn a_new_leader_names_workers_that_repeat_a_report_of_an_ended_batch() {
    let mut cluster = Cluster::start("--circuit random --slices 8 --rows-log2 12 --workers 8 --coordinators 3").await;
    let hung = hang_workers(&mut cluster, 2, "nearly-there").await;
    batches_are_proven_and_the_workers_named(&cluster, &hung, 0).await;
    let leader = cluster.client.status().await.unwrap().leader;
    cluster.end(&leader, Signal::KILL).await;
    batches_are_proven_and_the_workers_named(&cluster, &hung, 1_000_000).await;
}

#[tokio::test]
async fn a_worker_whose_task_outlasts_the_hang_limit_exits_and_works_again_once_restarted() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    cluster.end("worker-0", Signal::KILL).await;
    cluster.restart("worker-0", &["--misbehave=hang".into(), "--hang-limit=2".into()]);
    cluster.ready().await;
    let id = cluster.submit(1).await;
    eventually("the worker exits", async || has_ended(cluster.pid("worker-0"))).await;
    assert!(cluster.log("worker-0").contains("a task has hung"));
    cluster.restart("worker-0", &[]);
    cluster.proof(id).await;
}

#[tokio::test]
async fn a_worker_that_was_only_very_slow_is_no_longer_named_once_it_delivers() {
    let cluster = Cluster::start_poisoned(TINY).await;
    cluster.prove(1).await;
    cluster.proof(cluster.submit_poisoned(2, Poison::Slow, 2).await).await;
    let mut seed = 2;
    eventually("nobody is called hung", async || {
        seed += 1;
        cluster.prove(seed).await;
        !cluster.has_problem("hung").await
    })
    .await;
}
