//! Many workers on one host, few workers for many slices, and a backlog.

use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use procfs::process::Process;
use rustix::process::Signal;
use tutti_circuit::Circuit;
use tutti_circuit::batch::to_word;
use tutti_circuit::random::{Params, Random};
use tutti_client::State;

use crate::support::*;

#[tokio::test]
async fn a_crowd_shares_its_keys_files_and_proves_at_a_lower_priority_than_it_answers() {
    let mut cluster = Cluster::start("--circuit random --slices 64 --rows-log2 8").await;
    cluster.prove(1).await;
    let entries = |dir| std::fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let keys = entries(cluster.dir().join("data")).flat_map(entries).filter(|path| path.is_dir()).flat_map(entries);
    assert!(keys.into_iter().any(|key| key.metadata().is_ok_and(|file| file.nlink() > 2)));

    let worker = Process::new(cluster.pid("worker-0") as i32).unwrap();
    // A thread of the blocking pool may end while they are listed. The reader of an executor's errors inherits its
    // priority from whichever thread starts it, and so does the brief thread of each layout.
    // A pool's thread sets its priority only once it runs. The others must keep the one that the worker was started with.
    let inherited = Process::new(cluster.launcher.0.id() as i32).unwrap().stat().unwrap().nice;
    eventually("each thread has the priority of its kind", async || {
        let threads = worker.tasks().unwrap().filter_map(|thread| thread.ok()?.stat().ok());
        let threads = Vec::from_iter(threads.filter(|it| !matches!(&*it.comm, "stderr" | "layout")));
        let nice_of = |name: &str| if matches!(name, "prove" | "keys") { 19 } else { inherited };
        threads.iter().any(|it| it.comm == "prove") && threads.iter().all(|it| it.nice == nice_of(&it.comm))
    })
    .await;

    // Stand-ins may still be adding keys to the folder, and then it cannot be deleted file by file.
    std::fs::rename(cluster.dir().join("shared"), cluster.dir().join("lost")).unwrap();
    cluster.end("worker-0", Signal::KILL).await;
    cluster.wipe("worker-0");
    cluster.restart("worker-0", &[]);
    cluster.ready().await;
    cluster.prove(2).await;
}

#[tokio::test]
async fn after_an_outage_the_backlog_drains_in_order_while_new_batches_arrive() {
    let mut cluster = Cluster::start("--circuit random --slices 16 --rows-log2 8 --workers 3").await;
    let batches: Vec<_> = (1..=12).map(|seed| (cluster.generate(seed), seed.to_string())).collect();

    // Paused workers count as alive for a second or two, and the batches that get in by then are the backlog.
    cluster.names("worker").iter().for_each(|worker| signal(cluster.pid(worker), Signal::STOP));
    let hasty = cluster.client.clone().with_patience(Duration::from_secs(5));
    for (batch, key) in &batches[..8] {
        let Ok(_) = hasty.submit(batch.clone(), key).await else { break };
    }
    assert!(cluster.client.outcomes_after(0).await.unwrap().is_empty());
    for node in cluster.names("") {
        cluster.end(&node, Signal::KILL).await;
    }
    cluster.names("").iter().for_each(|node| cluster.restart(node, &[]));

    for ((batch, key), id) in batches.iter().zip(1..) {
        assert_eq!(cluster.client.submit(batch.clone(), key).await.unwrap().batch_id, id);
    }
    cluster.proof(12).await;
    assert_eq!(cluster.client.outcomes_after(0).await.unwrap().len(), 12, "the last came out last");
    let circuit = Random::<ark_bn254::Fr>::new(Params { rows_log2: 8, slices: 16, plain: false }).unwrap();
    for ((batch, _), id) in batches.iter().zip(1..) {
        let State::Published { public_inputs, .. } = cluster.proof(id).await.state else { unreachable!() };
        let first = circuit.split(batch).unwrap().public_inputs[0];
        assert_eq!(public_inputs[0], format!("0x{}", hex::encode(to_word(first))), "batch {id}");
    }
}
