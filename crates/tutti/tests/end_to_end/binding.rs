//! Keys that bind payments to blobs, whose proofs have public values that belong to one batch.

use tutti_client::State;

use crate::support::*;

const PAYMENTS: &str = "--curve bls12-381 --slices 4 --rows-log2 15";

#[tokio::test]
async fn a_queue_changes_to_blobs_and_its_chain_ignores_each_batchs_own_values() {
    let cluster = Cluster::start(&format!("{PAYMENTS} --workers 2 {ALWAYS_ADMIT}")).await;
    let said = succeeds(&mut cluster.tutti(&format!("setup --keys keys/v2 {PAYMENTS} --blobs --chain-id 7")));
    assert!(said.contains("`payments` with blobs"), "{said}");
    let without_a_point = cluster.generate(1);
    succeeds(&mut cluster.tutti("keys add v2 --force"));
    succeeds(&mut cluster.tutti("keys switch v2"));

    // A batch without a point fits only the old keys.
    cluster.proof(cluster.client.submit(without_a_point, "old").await.unwrap().batch_id).await;
    let mut points = Vec::new();
    for (id, payments) in [(2, 3), (3, 0), (4, 1)] {
        let generate = format!("generate --dir . --keys keys/v2 --seed {id} --fill {payments} --out batch");
        succeeds(&mut cluster.tutti(&generate));
        succeeds(&mut cluster.tutti("submit batch --wait"));
        let batch = cluster.client.outcome(id).await.unwrap();
        std::fs::write(cluster.dir().join("receipt"), serde_json::to_vec(&batch).unwrap()).unwrap();
        succeeds(&mut cluster.tutti("verify --key keys/v2/verifying-key.hex receipt"));

        let State::Published { public_inputs, .. } = batch.state else { panic!("{batch:?}") };
        let [_, _, _, _, point, _, count] = &public_inputs[..] else { panic!("{public_inputs:?}") };
        assert_eq!(*count, format!("{payments:#066x}"));
        points.push(point.clone());
    }
    assert_ne!(points[0], points[2]);
    fails_saying(&mut cluster.tutti("submit batch --wait --id 5"), "that of batch 4");
}

#[test]
fn flags_that_blobs_cannot_serve_are_refused() {
    let dir = Folder::new();
    for (args, words) in [
        ("setup --curve bn254 --blobs", "give --curve bls12-381"),
        ("up --dir cluster --curve bn254 --blobs", "give --curve bls12-381"),
        ("setup --curve bls12-381 --blobs --payments 49153 --workers 512", "49152 or less"),
        ("setup --curve bls12-381 --blobs --circuit random", "--blobs is only for"),
    ] {
        fails_saying(&mut tutti(dir.path(), args), words);
    }
    let said =
        succeeds(&mut tutti(dir.path(), "size --curve bls12-381 --blobs --payments 40000 --workers 512 --row-time 5"));
    assert!(said.contains("--blobs --slices 8192 --rows-log2 17"), "{said}");
}
