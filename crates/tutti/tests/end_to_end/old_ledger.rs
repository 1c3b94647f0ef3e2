//! Both groups of copies forget, and a coordinator that has run on remembers. `lost_disks` has the loss of one group.

use rustix::process::Signal;
use serde_json::Value;
use tutti_client::Batch;

use crate::lost_disks::assert_kept;
use crate::support::*;

/// Offers a new batch to one coordinator until it says that the ledger has lost batch 2. It must never give an id.
pub async fn assert_halted(cluster: &Cluster, coordinator: &str) {
    let batch = cluster.generate(9);
    eventually("the coordinator says what is lost", async || {
        let request = cluster.request(coordinator, "POST", "/v1/batches").body(batch.clone());
        let Ok(answer) = request.send().await else { return false };
        let status = answer.status();
        let text = answer.text().await.unwrap_or_default();
        assert_eq!(status, 503, "{text}");
        text.contains("--last-id 2")
    })
    .await;
    for path in ["/v1/batches/1", "/v1/batches/2", "/v1/outcomes", "/v1/status"] {
        assert_eq!(cluster.status_code(coordinator, path).await, Some(503), "{path}");
    }
}

/// The archive and all three disks go back to batch 1, after batch 2. Returns that batch, and the one coordinator that
/// is only paused. The others have been killed.
async fn go_back(cluster: &Cluster) -> (Batch, String) {
    cluster.prove(1).await;
    cluster.copies_work().await;
    let names = cluster.names("coordinator");
    let copies =
        Vec::from_iter(names.iter().map(|name| cluster.data_dir(name).join("chain")).chain([cluster.archive()]));
    names.iter().for_each(|name| cluster.signal_with_children(name, Signal::STOP));
    copies.iter().for_each(|copy| keep_copy(copy));
    names.iter().for_each(|name| cluster.signal_with_children(name, Signal::CONT));
    let second = cluster.prove(2).await;

    let witness = cluster.standbys().await.remove(0);
    eventually("it has seen batch 2", async || cluster.status_code(&witness, "/v1/batches/2").await == Some(200)).await;
    cluster.signal_with_children(&witness, Signal::STOP);
    for name in names.iter().filter(|name| **name != witness) {
        cluster.end(name, Signal::KILL).await;
    }
    copies.iter().for_each(|copy| put_back(copy));
    (second, witness)
}

fn restart_others(cluster: &mut Cluster, witness: &str) {
    cluster.names("coordinator").iter().filter(|name| *name != witness).for_each(|name| cluster.restart(name, &[]));
}

#[tokio::test]
async fn a_standby_that_remembers_refills_copies_that_have_all_gone_back() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2 --coordinators 3")).await;
    let (second, witness) = go_back(&cluster).await;
    cluster.signal_with_children(&witness, Signal::CONT);
    restart_others(&mut cluster, &witness);
    assert_eq!(cluster.prove(3).await.batch_id, 3);
    assert_kept(&cluster, &second).await;
}

#[tokio::test]
async fn a_standby_that_wakes_after_the_others_have_gone_on_without_a_batch_halts_them() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2 --coordinators 3")).await;
    let (second, witness) = go_back(&cluster).await;
    restart_others(&mut cluster, &witness);
    let other = cluster.names("coordinator").into_iter().find(|name| *name != witness).unwrap();
    eventually("the others have a leader", async || cluster.status_code(&other, "/v1/status").await == Some(200)).await;
    cluster.signal_with_children(&witness, Signal::CONT);
    for name in cluster.names("coordinator") {
        eventually("it has heard", async || cluster.status_code(&name, "/v1/batches/1").await == Some(503)).await;
    }
    for name in cluster.names("coordinator") {
        assert_halted(&cluster, &name).await;
    }
    fails_once_answered(&mut cluster.tutti("status"), "tutti ledger restore");

    // The message has every queue's last id, so a token for one queue is not shown it.
    let token = succeeds(&mut cluster.tutti("credentials add-token inkwell --role submit --queue inkwell"));
    for route in ["", "/inkwell/outcomes", "/inkwell/key", "/inkwell/batches/1"] {
        eventually("the token is known", async || {
            let answer =
                cluster.request_as(token.trim(), &witness, "GET", &format!("/v1/queues{route}")).send().await.unwrap();
            let (status, text) = (answer.status(), answer.text().await.unwrap());
            assert!(!text.contains("last-id") && !text.contains("default"), "{route}: {text}");
            status == 503
        })
        .await;
    }

    // The advice works, with no coordinator restarted.
    let restore = "restore --last-id 2 --waiting lose --yes";
    let output = cluster.ledger(restore).output().unwrap();
    // If the witness has filled its own mirror again, that holds a second history.
    if !output.status.success() {
        let said = String::from_utf8(output.stderr).unwrap();
        let choice = said.split("--at ").nth(1).expect(&said).split(' ').next().unwrap();
        succeeds(&mut cluster.ledger(&format!("{restore} --at {choice}")));
    }
    assert_eq!(cluster.prove(3).await.batch_id, 3);
    cluster.proof(1).await;
    let shown: Value = cluster.client.get("v1/batches/2").await.unwrap();
    assert!(shown["lost"] == true || serde_json::from_value::<Batch>(shown).unwrap().state == second.state);
}
