//! A sequencer's state: whatever becomes of a batch, it can go on from the last proof.

use std::io::{Read, Write};
use std::process::Stdio;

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

#[tokio::test]
async fn payments_go_down_two_pipes_and_a_benchmark_fills_batches_over_time() {
    let cluster = Cluster::start("--circuit payments --slices 2 --rows-log2 15 --workers 1").await;
    write_payments(&cluster);
    let through_pipes = |flags: &str, payments: &str| {
        let mut pack = cluster.tutti(&format!("payments pack --state state {flags} - --out -"));
        let mut pack = pack.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut submit = cluster.tutti("submit - --wait");
        let mut submit = submit.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (mut from_pack, mut to_submit) = (pack.stdout.take().unwrap(), submit.stdin.take().unwrap());
        // The payments come only after the header and the first checkpoint.
        std::io::copy(&mut (&mut from_pack).take(32 + 64), &mut to_submit).unwrap();
        pack.stdin.take().unwrap().write_all(&std::fs::read(cluster.dir().join(payments)).unwrap()).unwrap();
        std::io::copy(&mut from_pack, &mut to_submit).unwrap();
        drop(to_submit);
        let packed: Value = serde_json::from_slice(&pack.wait_with_output().unwrap().stderr).unwrap();
        let receipt: Value = serde_json::from_slice(&submit.wait_with_output().unwrap().stdout).unwrap();
        assert_eq!(receipt["public_inputs"], packed["public_inputs"]);
        packed["payments"].as_u64().unwrap()
    };
    assert_eq!(through_pipes("--genesis accounts.json", "0-2.json"), 2);
    assert_eq!(through_pipes("", "2-3.json"), 1);

    let bench = "bench --token-file credentials/token --keys keys --warmups 0 --batches 3 --out out";
    let filling = "--every 0.2 --fill-time 0.2 --fill whole,100,50";
    let said = succeeds(&mut cluster.tutti(&format!("{bench} {filling} --url {}", cluster.url())));
    assert!(said.contains("wait of a whole upload") && said.contains("wait from the seal, 50% full"), "{said}");
    let summary: Value =
        serde_json::from_slice(&std::fs::read(cluster.dir().join("out/summary.json")).unwrap()).unwrap();
    assert_eq!(summary["waits"]["batches"], 1);
    assert_eq!(summary["from_the_seal"]["filled to 100%"]["waits"]["batches"], 1);
}
