//! A state of payments can always reach the end of its last proof, whatever is rewound, pruned or restored.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use axum::http::{HeaderMap, Uri};
use rustix::process::Signal;

use crate::support::*;

const PAYMENTS: &str = "--circuit payments --slices 2 --rows-log2 15 --workers 1";

/// A state of `payments`, on either curve.
pub type AnyState = (Option<tutti_payments::State<ark_bn254::Fr>>, Option<tutti_payments::State<ark_bls12_381::Fr>>);

/// All that a state's file holds. Two files of one state need not have the same bytes.
pub fn state_in(path: &Path) -> AnyState {
    let state = (tutti_payments::State::load(path).ok(), tutti_payments::State::load(path).ok());
    assert!(state != (None, None), "{} is no state", path.display());
    state
}

fn state(cluster: &Cluster) -> AnyState {
    state_in(&cluster.dir().join("generator.state"))
}

fn payments(cluster: &Cluster, args: &str) -> std::process::Command {
    cluster.tutti(&format!("payments {args} --state generator.state --timeout {}", PATIENCE.as_secs()))
}

#[tokio::test]
async fn a_rewind_undoes_no_proof_that_a_restore_has_lost_and_a_receipt_leads_forward() {
    let mut cluster = Cluster::start(PAYMENTS).await;
    cluster.prove(1).await;
    succeeds(&mut cluster.ledger("backup --out backup"));
    cluster.end("coordinator-0", Signal::KILL).await;
    cluster.restart("coordinator-0", &[]);
    cluster.prove(2).await;
    let proven = state(&cluster);

    for (command, first_lost) in [("restore --from backup --waiting prove --yes", 2), ("init", 1)] {
        cluster.lose_every_copy().await;
        succeeds(&mut cluster.stopped_ledger(&format!("{command} --last-id 2")));
        cluster.restart("coordinator-0", &[]);

        cluster.generate(3);
        let before = state(&cluster);
        fails_saying(&mut payments(&cluster, "rewind"), &format!("a restore has lost batch {first_lost}"));
        assert!(state(&cluster) == before);
        succeeds(&mut payments(&cluster, "rewind --back 3"));
        succeeds(&mut payments(&cluster, "rewind --receipt receipt-2"));
        assert!(state(&cluster) == proven);
    }
}

#[tokio::test]
async fn a_prune_leaves_the_way_forward_to_the_last_proof() {
    let cluster = Cluster::start(PAYMENTS).await;
    cluster.prove(1).await;
    cluster.prove(2).await;
    let proven = state(&cluster);

    // The state is behind the proof, and then on another branch.
    succeeds(&mut payments(&cluster, "rewind --back 2"));
    fails_saying(&mut payments(&cluster, "prune --keep 1"), "lacks the last 2 proven batches");
    cluster.generate(3);
    fails_saying(&mut payments(&cluster, "prune --keep 1"), "lacks the last 2 proven batches");
    succeeds(&mut payments(&cluster, "rewind"));
    assert!(state(&cluster) == proven);
    assert_eq!(succeeds(&mut payments(&cluster, "prune --keep 1")).trim(), r#"{"deleted":1}"#);

    // A cluster that has no proof cannot be this state's.
    let dir = cluster.stop(Signal::TERM).await;
    for folder in ["data", "archive"] {
        std::fs::remove_dir_all(dir.path().join(folder)).unwrap();
    }
    succeeds(&mut tutti(dir.path(), "ledger init --archive archive --data-dir data/coordinator-0"));
    let cluster = Cluster::start_in(dir, "").await;
    fails_saying(&mut payments(&cluster, "rewind"), "no longer goes back to the genesis");
    assert!(state(&cluster) == proven);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rewind_waits_for_a_batch_that_outlasts_its_long_polls() {
    let cluster = Cluster::start(&format!("{PAYMENTS} {ALWAYS_ADMIT}")).await;
    cluster.prove(1).await;
    cluster.hold([cluster.generate(2)]).await;
    let packed = state(&cluster);

    // A gateway that has each long poll time out at once.
    let (polls, upstream) = (Arc::new(AtomicU32::new(0)), cluster.url().trim_end_matches('/').to_owned());
    let (counted, http) = (polls.clone(), reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap());
    let pass_on = async move |uri: Uri, headers: HeaderMap| {
        let path = uri.to_string();
        let (path, wait) = path.split_once("&wait=").unwrap_or((&path, ""));
        counted.fetch_add((!wait.is_empty()).into(), SeqCst);
        let answer = http.get(format!("{upstream}{path}")).headers(headers).send().await.unwrap();
        (answer.status(), answer.headers().clone(), answer.bytes().await.unwrap())
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("--url http://{} --token-file credentials/token", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(pass_on)).into_future());

    let mut rewind = Running(payments(&cluster, &format!("rewind {url}")).spawn().unwrap());
    eventually("a second poll", async || polls.load(SeqCst) >= 2 || rewind.0.try_wait().unwrap().is_some()).await;
    cluster.signal_workers(Signal::CONT);
    eventually("the rewind's end", async || rewind.0.try_wait().unwrap().is_some()).await;
    assert!(rewind.0.wait().unwrap().success() && state(&cluster) == packed);
}
