//! Both groups of copies forget, and a coordinator that has run on remembers. `lost_disks` has the loss of one group.

use rustix::process::Signal;
use serde_json::Value;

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

/// The archive and all three disks go back to batch 1, after batch 2. Returns the one coordinator that was only paused
/// meanwhile.
async fn go_back(cluster: &mut Cluster) -> String {
    cluster.prove(1).await;
    cluster.copies_work().await;
    let names = cluster.names("coordinator");
    let copies =
        Vec::from_iter(names.iter().map(|name| cluster.data_dir(name).join("chain")).chain([cluster.archive()]));
    names.iter().for_each(|name| cluster.signal_with_children(name, Signal::STOP));
    copies.iter().for_each(|copy| keep_copy(copy));
    names.iter().for_each(|name| cluster.signal_with_children(name, Signal::CONT));
    cluster.prove(2).await;

    let witness = cluster.standbys().await.remove(0);
    eventually("it has seen batch 2", async || cluster.status_code(&witness, "/v1/batches/2").await == Some(200)).await;
    cluster.signal_with_children(&witness, Signal::STOP);
    let others = Vec::from_iter(names.iter().filter(|name| **name != witness));
    for name in &others {
        cluster.end(name, Signal::KILL).await;
    }
    copies.iter().for_each(|copy| put_back(copy));
    cluster.signal_with_children(&witness, Signal::CONT);
    others.iter().for_each(|name| cluster.restart(name, &[]));
    witness
}

#[tokio::test]
async fn a_standby_stops_forgetful_copies_from_giving_out_a_published_id_again() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2 --coordinators 3")).await;
    let witness = go_back(&mut cluster).await;
    for name in cluster.names("coordinator") {
        assert_halted(&cluster, &name).await;
    }
    fails_once_answered(&mut cluster.tutti("status"), "tutti ledger restore");
    fails_saying(&mut cluster.ledger("status"), "--last-id 2");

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
    fails_saying(&mut cluster.ledger("restore --last-id 1 --waiting lose --yes"), "--last-id 2");
    succeeds(&mut cluster.ledger("restore --last-id 2 --waiting lose --yes"));
    assert_eq!(cluster.prove(3).await.batch_id, 3);
    cluster.proof(1).await;
    assert_eq!(cluster.client.get::<Value>("v1/batches/2").await.unwrap()["lost"], true);
}
