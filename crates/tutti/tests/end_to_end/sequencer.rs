//! A sequencer's state: whatever becomes of a batch, it can go on from the last proof.

use serde_json::Value;

use crate::support::*;

/// Room for two payments.
const SMALL: &str = "--circuit payments --slices 2 --rows-log2 15 --workers 2";

/// Copies three accounts into the cluster's folder, and files of their three payments: `0-2.json` has the first two.
fn write_payments(cluster: &Cluster) {
    let fixtures = repository().join("crates/payments/tests/fixtures/bn254");
    std::fs::copy(fixtures.join("accounts.json"), cluster.dir().join("accounts.json")).unwrap();
    let payments: Vec<Value> = serde_json::from_slice(&std::fs::read(fixtures.join("payments.json")).unwrap()).unwrap();
    for (from, to) in [(0, 3), (0, 2), (2, 3)] {
        let json = serde_json::to_vec(&payments[from..to]).unwrap();
        std::fs::write(cluster.dir().join(format!("{from}-{to}.json")), json).unwrap();
    }
}

#[tokio::test]
async fn a_batch_that_is_too_large_is_not_packed_or_can_be_taken_back() {
    let cluster = Cluster::start(SMALL).await;
    write_payments(&cluster);
    let too_many = "payments pack --state state --genesis accounts.json 0-3.json --out batch";
    fails_saying(&mut cluster.tutti(too_many), "the key has room for 2");
    assert!(!cluster.dir().join("state").exists() && !cluster.dir().join("batch").exists());

    // A sequencer that has no keys at hand packs it, and only the cluster says no.
    let elsewhere = cluster.dir().join("sequencer");
    std::fs::create_dir(&elsewhere).unwrap();
    succeeds(&mut tutti(
        &elsewhere,
        "payments pack --state ../state --genesis ../accounts.json ../0-3.json --out ../batch",
    ));
    fails_saying(&mut cluster.tutti("submit batch"), "413");
    let first = "payments pack --state state 0-2.json --out batch";
    fails_saying(&mut cluster.tutti(first), "tutti payments rewind");
    succeeds(&mut cluster.tutti("payments rewind --state state"));
    succeeds(&mut cluster.tutti(first));
    succeeds(&mut cluster.tutti("submit batch --wait"));

    // The next batch is lost before it is sent. The state goes back to the proof, from behind it as well.
    let second = "payments pack --state state 2-3.json --out batch";
    succeeds(&mut cluster.tutti(second));
    succeeds(&mut cluster.tutti("payments prune --state state --keep 1"));
    succeeds(&mut cluster.tutti("payments rewind --state state --back 2"));
    succeeds(&mut cluster.tutti("payments rewind --state state"));
    succeeds(&mut cluster.tutti(second));
    succeeds(&mut cluster.tutti("submit batch --wait"));

    succeeds(&mut cluster.tutti("payments rewind --state state --to 1"));
    succeeds(&mut cluster.tutti(second));
    succeeds(&mut cluster.tutti("payments prune --state state --keep 0"));
    fails_saying(&mut cluster.tutti("payments rewind --state state --to 1"), "never reached");
}

#[tokio::test]
async fn made_up_traffic_goes_back_to_the_last_proof() {
    let cluster = Cluster::start(SMALL).await;
    cluster.prove(1).await;
    let never_sent = cluster.generate(2);
    cluster.generate(3);
    succeeds(&mut cluster.tutti("payments rewind --state generator.state"));
    assert_eq!(cluster.generate(2), never_sent);
}
