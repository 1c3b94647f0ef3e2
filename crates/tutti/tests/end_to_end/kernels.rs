//! The backends of the arithmetic, as `TUTTI_KERNELS` chooses them.

use rustix::process::Signal;
use serde_json::Value;
use tutti_client::State;
use tutti_kernels::Backend;

use crate::support::*;

#[test]
fn every_backend_gives_the_same_proof() {
    let dir = Folder::new();
    let receipt = |backend: &Backend| {
        let mut bench = tutti(dir.path(), &format!("bench {TINY} --seed 1 --batches 1 --threads 1 --out {backend}"));
        succeeds(bench.env("TUTTI_KERNELS", backend.name()));
        std::fs::read_to_string(dir.path().join(backend.name()).join("receipts/2.json")).unwrap()
    };
    let receipts = Vec::from_iter(Backend::available().iter().map(receipt));
    assert!(receipts.iter().all(|receipt| *receipt == receipts[0]));
}

#[tokio::test]
async fn a_cluster_that_mixes_all_backends_gives_the_proof_of_one_that_does_not() {
    for curve in ["bn254", "bls12-381"] {
        let mixed = first_outcome(curve, Backend::available()).await;
        assert_eq!(mixed, first_outcome(curve, &[Backend::Portable]).await);
    }
}

/// Proves a batch on a new cluster whose workers take turns at these backends. Its keys are made by the fastest.
async fn first_outcome(curve: &str, backends: &[Backend]) -> State {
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
    let status = succeeds(&mut cluster.tutti("status --dir ."));
    for (worker, backend) in &workers {
        let names_both = |line: &str| line.contains(&format!(" {backend} on ")) && line.contains(worker.as_str());
        assert!(status.lines().any(names_both), "{status}");
    }
    cluster.prove(1).await.state
}

#[test]
fn an_unknown_backend_is_refused_at_the_start() {
    let dir = Folder::new();
    let mut bench = tutti(dir.path(), &format!("bench {TINY}"));
    fails_saying(bench.env("TUTTI_KERNELS", "sse2"), "TUTTI_KERNELS=sse2 names no kernels");
}
