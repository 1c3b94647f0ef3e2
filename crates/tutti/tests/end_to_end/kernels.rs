//! The backends of the arithmetic, as `TUTTI_KERNELS` chooses them.

use rustix::process::Signal;
use serde_json::Value;
use tutti_kernels::Backend;

use crate::support::*;

// Each proof has masks of its own, so two cannot be compared here. The prover's tests do that, with one seed.
#[test]
fn every_backend_gives_the_same_key_and_a_proof_under_it() {
    let dir = Folder::new();
    let key_of = |backend: &Backend| {
        let mut bench =
            tutti(dir.path(), &format!("bench {TINY} --curve bn254 --seed 1 --batches 1 --threads 1 --out {backend}"));
        succeeds(bench.env("TUTTI_KERNELS", backend.name()));
        let verify = format!("verify --key {backend}/verifying-key.hex {backend}/receipts/2.json");
        succeeds(&mut tutti(dir.path(), &verify));
        std::fs::read_to_string(dir.path().join(backend.name()).join("verifying-key.hex")).unwrap()
    };
    let keys = Vec::from_iter(Backend::available().iter().map(key_of));
    assert!(keys.iter().all(|key| *key == keys[0]));
}

#[tokio::test]
async fn a_cluster_that_mixes_all_backends_proves_with_no_wrong_reply() {
    for curve in ["bn254", "bls12-381"] {
        prove_with(curve, Backend::available()).await;
    }
}

/// Proves a batch on a new cluster whose workers take turns at these backends. Its keys are made by the fastest.
async fn prove_with(curve: &str, backends: &[Backend]) {
    // The slices are long enough for every kernel to fill its lanes.
    let flags = format!("--circuit random --curve {curve} --slices 4 --rows-log2 13 --workers 4");
    let mut cluster = Cluster::start(&flags).await;
    let workers = Vec::from_iter(cluster.names("worker").into_iter().zip(backends.iter().cycle()));
    for (worker, backend) in &workers {
        cluster.end(worker, Signal::KILL).await;
        cluster.restart_with_variables(worker, &[], &[("TUTTI_KERNELS", backend.name())]);
    }
    let each_serves = async || {
        let snapshot: Value = cluster.client.get("v1/cluster").await.unwrap();
        workers.iter().all(|(name, backend)| {
            let mut shown = snapshot["workers"].as_array().unwrap().iter();
            shown.any(|shown| {
                shown["name"] == *name && shown["kernels"] == backend.name() && shown["slices"][0].is_u64()
            })
        })
    };
    cluster.ready().await;
    eventually("each worker shows its backend and has a slice", each_serves).await;
    let status = succeeds_once_answered(&mut cluster.tutti("status --dir ."));
    for (worker, backend) in &workers {
        let names_both = |line: &str| line.contains(&format!(" {backend} on ")) && line.contains(worker.as_str());
        assert!(status.lines().any(names_both), "{status}");
    }
    cluster.prove(1).await;
    let log = cluster.log("coordinator-0");
    assert!(!log.contains("a reply is wrong") && !log.contains("quarantined"), "{log}");
}

#[test]
fn an_unknown_backend_is_refused_at_the_start() {
    let dir = Folder::new();
    let mut bench = tutti(dir.path(), &format!("bench {TINY}"));
    fails_saying(bench.env("TUTTI_KERNELS", "sse2"), "TUTTI_KERNELS=sse2 names no kernels");
}
