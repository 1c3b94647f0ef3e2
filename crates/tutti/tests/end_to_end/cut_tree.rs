//! Payments under keys that cut the tree of accounts.

use bytes::Bytes;

use crate::support::*;

/// Several sizes give even a tiny capacity a cut.
const CUT: &str = "--curve bn254 --payments 3 --sizes 2 --accounts-max 1000 --rows-log2 14";

/// Waits for a batch's proof, and gives the size whose key verifies it.
async fn proven_size(cluster: &Cluster, file: &str) -> usize {
    let batch = Bytes::from(std::fs::read(cluster.dir().join(file)).unwrap());
    let id = cluster.client.submit(batch, file).await.unwrap().batch_id;
    let outcome = tokio::time::timeout(PATIENCE, cluster.client.outcome(id)).await.expect("an outcome").unwrap();
    std::fs::write(cluster.dir().join("receipt"), serde_json::to_vec(&outcome).unwrap()).unwrap();
    let verifies = |key: &str| {
        std::fs::write(cluster.dir().join("key"), key).unwrap();
        cluster.tutti("verify --key key receipt").output().unwrap().status.success()
    };
    let keys = std::fs::read_to_string(cluster.dir().join("keys/cut/verifying-keys.txt")).unwrap();
    keys.lines().position(verifies).unwrap_or_else(|| panic!("no key verifies {outcome:?}"))
}

#[tokio::test]
async fn a_chain_goes_on_under_keys_with_a_cut_and_sizes() {
    let cluster = Cluster::start("--curve bn254 --payments 1 --rows-log2 15 --workers 2").await;
    let generate = |flags: &str| succeeds(&mut cluster.tutti(&format!("generate --dir . --seed 1 {flags}")));
    cluster.prove(1).await;
    generate("--out for-the-old-keys");
    succeeds(&mut cluster.tutti(&format!("setup --insecure-test-keys --keys keys/cut {CUT}")));
    succeeds(&mut cluster.tutti("keys add cut"));
    succeeds(&mut cluster.tutti("keys switch cut"));

    assert_eq!(proven_size(&cluster, "for-the-old-keys").await, 0);
    generate("--keys keys/cut --flaw overdraft:2 --out overdrawn");
    fails_saying(&mut cluster.tutti("submit overdrawn --wait"), "payment 2 is invalid");
    generate("--keys keys/cut --out full");
    assert_eq!(proven_size(&cluster, "full").await, 1);
    fails_saying(
        &mut cluster.tutti("generate --dir . --keys keys/cut --seed 1 --accounts 1025 --out more"),
        "1024 accounts",
    );
}

#[tokio::test]
async fn a_batch_that_names_accounts_beyond_the_new_keys_is_proven_under_the_old() {
    // The old keys have no cut, and then a cut with more room.
    for old in ["--curve bn254 --payments 3 --rows-log2 16", CUT] {
        let cluster = Cluster::start(&format!("{old} --workers 2")).await;
        let run = |args: &str| cluster.tutti(args);
        for seed in 1..=3 {
            succeeds(&mut run(&format!("generate --seed {seed} --accounts 1000 --out batch-{seed}")));
        }
        succeeds(&mut run(&format!("setup --insecure-test-keys --keys keys/few {}", CUT.replace("1000", "4"))));
        for step in
            ["keys add few", "keys switch few", "submit batch-1 --wait", "submit batch-2 --wait", "keys remove first"]
        {
            succeeds(&mut run(step));
        }
        fails_saying(&mut run("submit batch-3"), "the keys were made with --accounts-max 4");
    }
}
