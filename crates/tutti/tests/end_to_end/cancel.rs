//! A cancelled batch is never proven, whatever happens next.

use rustix::process::Signal;
use tutti_client::Error;

use crate::flipped_bits::{copies, destroy};
use crate::support::*;

#[tokio::test]
async fn a_cancel_outlives_the_leader_and_takes_its_turn() {
    let cluster = Cluster::start(&format!("{TINY} --workers 4 --coordinators 3 {ALWAYS_ADMIT}")).await;
    cluster.prove(1).await;
    cluster.hold([2, 3, 4].map(|seed| cluster.generate(seed))).await;

    let leader = cluster.client.status().await.unwrap().leader;
    let standby = cluster.names("coordinator").into_iter().find(|name| *name != leader).unwrap();
    let url = format!("http://{}", cluster.flag(&standby, "--api"));
    succeeds(&mut cluster.tutti(&format!("cancel 3 --url {url} --token-file credentials/token")));
    fails_saying(&mut cluster.tutti("cancel --dir . 1"), "409");
    fails_saying(&mut cluster.tutti("cancel --dir . 5"), "404");
    fails_saying(&mut cluster.tutti("cancel --dir . 0"), "404");
    assert!(!cluster.client.batch(3).await.unwrap().state.is_final());

    cluster.end(&leader, Signal::KILL).await;
    cluster.signal_workers(Signal::CONT);
    cluster.proof(2).await;
    assert!(cluster.failure(3).await.contains("cancelled"));
    cluster.proof(4).await;
    succeeds(&mut cluster.tutti("cancel --dir . 3"));
}

#[tokio::test]
async fn a_cancel_and_a_proof_never_both_win() {
    let cluster = Cluster::start(&format!("{TINY} --workers 4")).await;
    let batch = cluster.generate(1);
    // The delay homes in on the moment of publication.
    let mut delay = std::time::Duration::from_millis(10);
    for turn in 0..150 {
        let id = cluster.client.submit(batch.clone(), &turn.to_string()).await.unwrap().batch_id;
        tokio::time::sleep(delay).await;
        match cluster.client.cancel(id).await {
            Ok(()) => {
                assert!(cluster.failure(id).await.contains("cancelled"));
                delay = delay.mul_f64(1.1);
            }
            Err(Error::Rejected { status: 409, .. }) => {
                cluster.proof(id).await;
                delay = delay.mul_f64(0.9);
            }
            Err(error) => panic!("{error}"),
        }
    }
}

#[tokio::test]
async fn a_batch_whose_body_is_unreadable_can_be_cancelled() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 4 {ALWAYS_ADMIT}")).await;
    let batches = [1, 2].map(|seed| cluster.generate(seed));
    cluster.hold(batches.clone()).await;
    cluster.end("coordinator-0", Signal::KILL).await;
    copies(&cluster).iter().for_each(|copy| destroy(copy, &batches[0]));
    cluster.restart("coordinator-0", &[]);
    cluster.signal_workers(Signal::CONT);
    eventually("the body is missed", async || cluster.log("coordinator-0").contains("cannot read a saved")).await;

    succeeds(&mut cluster.tutti("cancel --dir . 1"));
    assert!(cluster.failure(1).await.contains("cancelled"));
    cluster.proof(2).await;
}
