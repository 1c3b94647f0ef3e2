//! `--keep-outcomes`. With no archive, a pruned outcome is gone for good.

use rustix::process::Signal;

use crate::load::Load;
use crate::support::*;

async fn is_pruned_up_to(cluster: &Cluster, id: u64) {
    let what = format!("batch {id} is pruned");
    eventually(&what, async || cluster.client.status().await.unwrap().last_pruned >= id).await;
}

#[tokio::test]
async fn old_outcomes_go_under_load_while_leaders_die() {
    let mut cluster =
        Cluster::start(&format!("{TINY} --coordinators 3 --coordinator-flag=--keep-outcomes=3 {NO_ARCHIVE}")).await;
    let load = Load::start(&cluster);
    for _ in 0..2 {
        load.goes_on().await;
        let leader = cluster.client.status().await.unwrap().leader;
        cluster.end(&leader, Signal::KILL).await;
        // It comes back with a high-water mark that names a batch which is pruned by then.
        is_pruned_up_to(&cluster, cluster.client.status().await.unwrap().last_accepted).await;
        cluster.restart(&leader, &[]);
        cluster.answers(&leader);
    }
    let last = load.finish(&cluster).await.len() as u64;

    let status_of =
        async |method, path: &str| cluster.request("coordinator-0", method, path).send().await.unwrap().status();
    for path in ["/v1/batches/1", "/v1/outcomes", "/v1/outcomes?after=1", "/v1/outcomes/stream?after=1"] {
        assert_eq!(status_of("GET", path).await, 410, "{path}");
    }
    assert_eq!(status_of("POST", "/v1/batches/1/cancel").await, 410);
    assert_eq!(status_of("GET", &format!("/v1/batches/{}", last + 2)).await, 404);
    fails_saying(&mut cluster.tutti("outcomes"), "have been pruned");
    // One more batch may have been on its way when the load stopped.
    assert_eq!(cluster.client.outcomes_after(last - 2).await.unwrap()[0].batch_id, last - 1);
    assert_eq!(cluster.client.submit(cluster.generate(1), "load-1").await.unwrap().batch_id, 1);
    succeeds_once_answered(&mut cluster.ledger("status"));
}

#[tokio::test]
async fn the_last_proof_is_kept_behind_any_number_of_failures() {
    let flags = "--circuit payments --slices 2 --rows-log2 15 --workers 2 --coordinator-flag=--keep-outcomes=1";
    let mut cluster = Cluster::start(&format!("{flags} {NO_ARCHIVE}")).await;
    let [first, second, third] = [1, 2, 3].map(|seed| cluster.generate(seed));
    let submit = async |cluster: &Cluster, batch: &bytes::Bytes| {
        cluster.client.submit(batch.clone(), &format!("{:x}", rand::random::<u64>())).await.unwrap().batch_id
    };
    for batch in [&first, &second] {
        cluster.proof(submit(&cluster, batch).await).await;
    }
    for _ in 0..3 {
        cluster.failure(submit(&cluster, &first).await).await;
    }
    cluster.end("coordinator-0", Signal::KILL).await;
    cluster.restart("coordinator-0", &[]);
    assert!(cluster.failure(submit(&cluster, &first).await).await.contains("that of batch 2"));
    is_pruned_up_to(&cluster, 1).await;
    assert_eq!(cluster.client.status().await.unwrap().last_pruned, 1);
    assert_eq!(cluster.client.last_proof().await.unwrap().unwrap().batch_id, 2);

    cluster.proof(submit(&cluster, &third).await).await;
    is_pruned_up_to(&cluster, 6).await;
}

#[tokio::test]
async fn a_chain_outlasts_pruning_while_other_keys_are_current_and_while_its_own_are_removed() {
    let flags = "--circuit payments --slices 1 --rows-log2 15 --workers 1 --coordinator-flag=--keep-outcomes=1";
    let cluster = Cluster::start(&format!("{flags} --worker-memory 512 {NO_ARCHIVE}")).await;
    let run = |args: &str| succeeds(&mut cluster.tutti(args));
    run(&format!("setup --keys keys/other --curve bn254 --insecure-test-keys {TINY}"));
    for seed in 1..=3 {
        run(&format!("generate --seed {seed} --out batch-{seed}"));
    }
    run("generate --keys keys/other --seed 1 --out unrelated");
    let a_replay_fails = || fails_saying(&mut cluster.tutti("submit batch-2 --wait"), "that of batch 2");

    for step in ["submit batch-1 --wait", "submit batch-2 --wait", "keys add other --force", "keys switch other"] {
        run(step);
    }
    for _ in 3..=5 {
        run("submit unrelated --wait");
    }
    is_pruned_up_to(&cluster, 1).await;
    a_replay_fails();
    assert_eq!(cluster.client.status().await.unwrap().last_pruned, 1);

    // All that is left of the chain is the failed replay, which ends just where the next batch starts.
    run("keys remove first");
    is_pruned_up_to(&cluster, 5).await;
    run("keys add first");
    run("keys switch first");
    a_replay_fails();
    run("submit batch-3 --wait");
}

/// A restore leaves an outcome for each lost id, which is the quick way to many entries.
#[tokio::test]
async fn a_ledger_that_is_not_pruned_is_full_before_it_outgrows_a_members_memory() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3 {ALWAYS_ADMIT} {NO_ARCHIVE}")).await;
    cluster.hold([cluster.generate(1)]).await;
    succeeds_once_answered(&mut cluster.ledger("backup --out backup"));
    for name in cluster.names("coordinator") {
        cluster.end(&name, Signal::KILL).await;
    }
    for name in cluster.names("ledger") {
        let etcd = cluster.children(&name);
        cluster.end(&name, Signal::KILL).await;
        eventually("its etcd has ended", async || etcd.iter().all(|&pid| has_ended(pid))).await;
        cluster.wipe(&name);
    }
    // That has room for about 2,000 entries.
    cluster.names("ledger").iter().for_each(|name| cluster.restart(name, &["--memory-mib=258".into()]));
    succeeds_once_answered(&mut cluster.ledger("restore --from backup --last-id 3000"));
    cluster.names("coordinator").iter().for_each(|name| cluster.restart(name, &[]));

    eventually("the ledger is full", async || cluster.has_problem("the ledger is full").await).await;
    let body = cluster.generate(2);
    eventually("an upload is refused with advice", async || {
        let answer = cluster.request("coordinator-0", "POST", "/v1/batches").body(body.clone()).send().await;
        let Ok(answer) = answer else { return false };
        answer.status() == 503 && answer.text().await.is_ok_and(|text| text.contains("--memory-mib"))
    })
    .await;
    cluster.signal_workers(Signal::CONT);
    cluster.proof(1).await;

    succeeds(&mut cluster.tutti("queue set default --keep-outcomes 10 --force"));
    for seed in 3..=13 {
        cluster.prove(seed).await;
    }
    // It takes those batches for the restore's sake. Once it keeps more, it takes one only if pruning has made room.
    eventually("the lost ids are pruned", async || {
        cluster.client.status().await.is_ok_and(|it| it.last_pruned >= 3000)
    })
    .await;
    succeeds(&mut cluster.tutti("queue set default --keep-outcomes 1000000 --force"));
    cluster.prove(14).await;
}

#[tokio::test]
async fn a_queue_that_is_added_again_keeps_as_many_outcomes_as_before() {
    let cluster =
        Cluster::start(&format!("{TINY} --workers 1 --coordinator-flag=--keep-outcomes=1 {NO_ARCHIVE}")).await;
    succeeds(&mut cluster.tutti("queue set default --keep-outcomes 1000 --force"));
    for seed in 1..=2 {
        cluster.prove(seed).await;
    }
    for step in ["remove default", "add default --force", "add default --force"] {
        succeeds(&mut cluster.tutti(&format!("queue {step}")));
    }
    assert_eq!(cluster.client.queues().await.unwrap()[0].keep_outcomes, Some(1000));
    cluster.proof(1).await;
}

#[tokio::test]
async fn a_queue_that_is_added_again_loses_no_outcome_to_a_flag_that_came_while_it_was_removed() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 {NO_ARCHIVE}")).await;
    for seed in 1..=3 {
        cluster.prove(seed).await;
    }
    succeeds(&mut cluster.tutti("queue remove default"));
    cluster.end("coordinator-0", Signal::TERM).await;
    cluster.restart("coordinator-0", &["--keep-outcomes=1".into()]);
    for _ in 0..2 {
        succeeds_once_answered(&mut cluster.tutti("queue add default --force"));
    }
    assert_eq!(cluster.client.queues().await.unwrap()[0].keep_outcomes, Some(3));
    cluster.proof(1).await;
}
