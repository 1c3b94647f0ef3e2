//! Many queues and many sets of keys on one fleet. `bench/many_queues.py` times the same at full size.

use std::collections::BTreeSet;

use futures::future::join_all;
use serde_json::Value;
use tutti_client::{QueueSettings, State};

use crate::dashboard::browse;
use crate::queues::Queue;
use crate::support::*;

const QUEUES: usize = 64;

/// Adds the queues `q1`, `q2` and so on, which share the first keys.
async fn add_queues(cluster: &Cluster) -> Vec<String> {
    let settings = QueueSettings { keys: Some("first".into()), force: true, ..QueueSettings::default() };
    let names = Vec::from_iter((1..QUEUES).map(|number| format!("q{number}")));
    for name in &names {
        cluster.client.add_queue(name, &settings).await.unwrap();
    }
    names
}

#[tokio::test]
async fn queues_that_seal_together_wake_their_own_followers_and_share_a_few_executors() {
    let cluster = Cluster::start(&format!("{TINY} --workers 2 --coordinators 3 {ALWAYS_ADMIT}")).await;
    let (names, body) = (add_queues(&cluster).await, cluster.generate(1));
    let idle = tokio::spawn(cluster.request("coordinator-0", "GET", "/v1/outcomes?wait=600").send());
    let follow_and_submit = async |name: &String| {
        let client = cluster.client.clone().for_queue(name);
        let mut follower = client.follow(0);
        let first_page = async {
            loop {
                follower.wait().await.unwrap();
                if let [outcome] = &follower.next_page().await.unwrap()[..] {
                    return outcome.clone();
                }
            }
        };
        let (outcome, submitted) = tokio::join!(first_page, client.submit(body.clone(), "key"));
        assert_eq!((submitted.unwrap().batch_id, outcome.batch_id), (1, 1));
        assert!(matches!(outcome.state, State::Published { .. }), "{outcome:?}");
    };
    tokio::time::timeout(PATIENCE, join_all(names.iter().map(follow_and_submit))).await.unwrap();

    // Only a coordinator that has lost the ledger ends a wait early.
    if idle.is_finished() {
        assert_eq!(idle.await.unwrap().unwrap().status(), 503);
    }
    let executors = || cluster.names("coordinator").iter().map(|name| cluster.children(name).len()).max();
    eventually("only a few executors are left", async || executors() < Some(QUEUES / 4)).await;
}

#[tokio::test]
async fn the_status_and_the_dashboard_show_only_a_few_of_many_queues() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let last = add_queues(&cluster).await.pop().unwrap();
    let client = cluster.client.clone().for_queue(&last);
    assert_eq!(client.status().await.unwrap().queues.len(), QUEUES);
    assert_eq!(Vec::from_iter(client.status_alone().await.unwrap().queues.into_iter().map(|it| it.name)), [&*last]);

    let text = succeeds_once_answered(&mut cluster.tutti(&format!("status --queue {last}")));
    assert!(text.contains(&format!("\n{last} ")) && text.contains("44 more"), "{text}");
    let listed: Vec<Value> = serde_json::from_str(&succeeds(&mut cluster.tutti("queue list --json"))).unwrap();
    assert_eq!(listed.len(), QUEUES);
    browse(&cluster, "manyQueues", &last).await;
}

#[tokio::test]
async fn a_worker_proves_with_more_sets_of_keys_than_its_memory_holds() {
    const SETS: u32 = 12;
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --worker-memory 16")).await;
    let names = Vec::from_iter((0..SETS).map(|number| format!("q{number}")));
    let add = |(number, name): (u32, _)| {
        let circuit =
            format!("--circuit random --curve bn254 --rows-log2 {} --slices {}", 4 + number % 4, 1 << (number / 4));
        Queue::add(&cluster, name, &circuit, "--background")
    };
    let queues = Vec::from_iter((0..).zip(names.iter().map(String::as_str)).map(add));
    let mut executors = BTreeSet::new();
    for (seed, queue) in (1..).zip(queues.iter().chain(&queues[..2])) {
        queue.prove(seed).await;
        let alive = cluster.children("worker-0");
        // The others may keep 4 MiB, and an executor has more than half of one.
        assert!(alive.len() <= 9, "{} executors", alive.len());
        executors.extend(alive);
    }
    assert!(executors.len() > SETS as usize, "a set that had left memory has come back");
}

#[tokio::test]
async fn keys_that_no_worker_has_the_memory_for_are_refused_with_that_advice() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --worker-memory 16")).await;
    succeeds(
        &mut cluster
            .tutti("setup --dir . --keys keys/big --insecure-test-keys --circuit random --rows-log2 16 --slices 1"),
    );
    let refusal = cluster.tutti("queue add big --background").output().unwrap();
    let said = String::from_utf8_lossy(&refusal.stderr);
    assert!(!refusal.status.success() && said.contains("the nearest worker has 16"), "{said}");

    let settings = QueueSettings { force: true, ..QueueSettings::default() };
    cluster.client.add_queue("big", &settings).await.unwrap();
    let advice = said.split_once("needs --memory ").unwrap().1.split(' ').next().unwrap();
    let is_same = async || cluster.log("worker-0").contains(&format!("needs --memory {advice} or more"));
    eventually("the worker asks for as much", is_same).await;
}

#[tokio::test]
async fn a_wait_that_is_no_length_of_time_is_refused() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    for wait in ["nan", "-1", "-inf"] {
        let asked = cluster.request("coordinator-0", "GET", &format!("/v1/outcomes?wait={wait}")).send();
        assert_eq!(asked.await.unwrap().status(), 400, "{wait}");
    }
}
