//! P4, measured at the socket: what a worker sends for a proof does not grow with its slice, or with the circuit.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::TryStreamExt;
use rustix::process::Signal;
use serde_json::Value;
use tokio::net::{TcpListener, TcpStream};
use tokio_util::io::{ReaderStream, StreamReader};

use crate::support::*;
use crate::upload::Upload;

const BUDGET_BYTES: usize = 4096;
/// For all of a machine's slices, in the shape that is picked for its fleet.
const MACHINE_BUDGET_BYTES: usize = 32 << 10;
/// A slice's replies on BN254: SPEC.md's 10 points, compressed, and 17 scalars.
const REPLY_BYTES: usize = (10 + 17) * 32;
/// With plain gates, two of the quotient's commitments are not sent.
const PLAIN_REPLY_BYTES: usize = REPLY_BYTES - 2 * 32;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_keeps_to_its_byte_budget_at_slice_sizes_512_times_apart() {
    for rows_log2 in [7, 16] {
        let mut cluster = Cluster::start(&format!("--circuit random --slices 2 --rows-log2 {rows_log2}")).await;
        let meters = meter_workers(&mut cluster).await;
        for seed in 0..=2 {
            let sent = bytes_for_a_proof(&cluster, &meters, seed).await;
            println!("2^{rows_log2} rows, batch {seed}: {sent:?} bytes");
            // The first count includes the connection, which has a budget of its own.
            let budget = if seed == 0 { 2 * BUDGET_BYTES } else { BUDGET_BYTES };
            assert!(sent.iter().all(|&bytes| bytes <= budget) && sent.iter().sum::<usize>() >= 2 * REPLY_BYTES);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_machine_keeps_to_its_byte_budget_with_circuits_256_times_apart_in_the_shapes_picked() {
    for rows_log2 in [15, 23] {
        let mut cluster = Cluster::start(&format!("--circuit random-plain --rows 2^{rows_log2} --workers 4")).await;
        let manifest: Value =
            serde_json::from_slice(&std::fs::read(cluster.dir().join("keys/manifest.json")).unwrap()).unwrap();
        assert_eq!(manifest["shape"]["active"], 32, "a larger circuit gets larger slices, and not more of them");

        let meters = meter_workers(&mut cluster).await;
        // The connection has a budget of its own, but this count includes it.
        let sent = bytes_for_a_proof(&cluster, &meters, 1).await;
        println!("2^{rows_log2} rows in all: {sent:?} bytes");
        assert!(sent.iter().all(|&bytes| bytes <= MACHINE_BUDGET_BYTES), "{sent:?}");
        assert!(sent.iter().sum::<usize>() >= 32 * PLAIN_REPLY_BYTES, "{sent:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_keeps_to_its_byte_budget_while_a_batch_is_open() {
    let mut cluster = Cluster::start_poisoned("--circuit random --slices 4 --rows-log2 8 --workers 4").await;
    let meters = meter_workers(&mut cluster).await;
    bytes_for_a_proof(&cluster, &meters, 1).await;
    let upload = Upload::begin(&cluster, "coordinator-0", &cluster.generate_early(2, Poison::Harmless)).await;
    // The simulator keeps batches open for far longer. This is enough to show anything that is sent on each tick.
    tokio::time::sleep(Duration::from_secs(5)).await;
    let stats = cluster.proof(upload.seal().await.id()).await.stats.unwrap();
    let sent = Vec::from_iter(meters.iter().map(|sent| sent.load(Ordering::Relaxed)));
    assert!(stats.sent.bytes_per_slice_max <= BUDGET_BYTES as u64, "{stats:?}");
    assert!(sent.iter().sum::<usize>() <= 4 * BUDGET_BYTES, "{sent:?}");
}

/// Both workers have so many slices that they save bytes by replying for groups.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wrong_commitment_inside_a_sum_is_traced_to_its_worker() {
    let mut cluster =
        Cluster::start(&format!("--circuit random --slices 64 --rows-log2 6 --workers 2 {ALWAYS_ADMIT}")).await;
    let mut last_id = cluster.prove(1).await.batch_id;
    cluster.end("worker-0", Signal::KILL).await;
    cluster.restart("worker-0", &["--misbehave=stuck:r1".into()]);
    let is_quarantined = |name| cluster.log("coordinator-0").contains(&format!("quarantined a worker worker={name}"));
    eventually("the liar has been caught", async || {
        last_id = cluster.prove(last_id + 1).await.batch_id;
        is_quarantined("worker-0")
    })
    .await;
    assert!(!is_quarantined("worker-1"));
}

/// Starts each worker again behind a meter of its own, and waits until the cluster is whole.
async fn meter_workers(cluster: &mut Cluster) -> Vec<Arc<AtomicUsize>> {
    let mut meters = Vec::new();
    for worker in cluster.names("worker") {
        let (address, sent) = meter(cluster.flag(&worker, "--coordinators")).await;
        cluster.end(&worker, Signal::KILL).await;
        cluster.restart(&worker, &[format!("--coordinators={address}")]);
        meters.push(sent);
    }
    let connected = async || meters.iter().all(|sent| sent.load(Ordering::Relaxed) > 0);
    eventually("every worker has dialled", connected).await;
    cluster.ready().await;
    meters
}

/// Proves a batch, and says what each worker has sent since the last count.
async fn bytes_for_a_proof(cluster: &Cluster, meters: &[Arc<AtomicUsize>], seed: u64) -> Vec<usize> {
    cluster.prove(seed).await;
    tokio::time::sleep(Duration::from_millis(300)).await; // Whatever follows a proof counts too.
    meters.iter().map(|sent| sent.swap(0, Ordering::Relaxed)).collect()
}

/// A relay to `coordinator` that counts every byte sent through it: framing, TLS and liveness too.
async fn meter(coordinator: String) -> (String, Arc<AtomicUsize>) {
    let (listener, sent) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::<AtomicUsize>::default());
    let (address, counter) = (listener.local_addr().unwrap().to_string(), sent.clone());
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = TcpStream::connect(&coordinator).await.unwrap();
            near.set_nodelay(true).and(far.set_nodelay(true)).unwrap();
            let (from_worker, to_worker) = near.split();
            let count = |bytes: &bytes::Bytes| _ = counter.fetch_add(bytes.len(), Ordering::Relaxed);
            let from_worker = StreamReader::new(ReaderStream::new(from_worker).inspect_ok(count));
            let _ = tokio::io::copy_bidirectional(&mut tokio::io::join(from_worker, to_worker), &mut far).await;
        }
    });
    (address, sent)
}
