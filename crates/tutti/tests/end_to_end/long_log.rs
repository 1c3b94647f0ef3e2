//! A log that is long enough to be packed.

use rustix::process::Signal;
use serde_json::Value;

use crate::support::*;

#[tokio::test]
async fn packed_outcomes_and_keys_outlast_dying_leaders_and_every_mirror() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2 --coordinators 3")).await;
    let (first, body) = (cluster.prove(1).await, cluster.generate(1));
    let count = |folder: &str, cluster: &Cluster| {
        let below = std::fs::read_dir(cluster.archive().join("chain").join(folder)).into_iter().flatten();
        below.flat_map(|it| it.ok()?.path().read_dir().ok()).flatten().count()
    };
    let mut last = 1;
    while count("packs", &cluster) < 3 {
        last += 1;
        assert_eq!(cluster.client.submit(body.clone(), &format!("again-{last}")).await.unwrap().batch_id, last);
        if last % 50 == 0 {
            let leader = cluster.leader().await;
            cluster.end(&leader, Signal::KILL).await;
            cluster.restart(&leader, &[]);
        }
        cluster.client.outcome(last).await.unwrap();
    }
    eventually("the archive has freed the slots and every body", async || {
        count("log", &cluster) < 512 && count("bodies", &cluster) == 0
    })
    .await;

    cluster.end_all("coordinator").await;
    cluster.names("coordinator").iter().for_each(|name| cluster.wipe(name));
    cluster.restart_all("coordinator");
    assert_eq!((cluster.proof(1).await, cluster.submit(1).await), (first, 1));
    let all: Vec<Value> = cluster.client.get("v1/outcomes?after=0").await.unwrap();
    assert_eq!(Vec::from_iter(all.iter().map(|it| it["batch_id"].as_u64().unwrap())), Vec::from_iter(1..=last));
    cluster.copies_work().await;
    succeeds(&mut cluster.ledger("backup --out backup"));
    succeeds(&mut cluster.tutti("ledger status --from backup"));
}
