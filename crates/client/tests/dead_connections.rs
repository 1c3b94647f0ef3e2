//! The client behind a proxy whose connections all go mute at once, while it serves new ones.
//!
//! A client that notices nothing still gets through in the end, when an attempt times out. Its patience here ends before that.

use std::time::Duration;

use axum::body::Body;
use axum::routing::{get, post};
use futures::StreamExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tutti_client::{Client, Url};

const PATIENCE: Duration = Duration::from_secs(25);
const FAILED: &str = r#"{"batch_id": 7, "state": "failed", "reason": "no"}"#;

struct Cluster {
    client: Client,
    /// Each change mutes the connections that there are.
    mute: watch::Sender<()>,
    /// Polls and batches are answered only once this is set.
    answers: watch::Sender<bool>,
    /// Names each poll or batch as it begins, and each question whether a coordinator is ready.
    seen: mpsc::UnboundedReceiver<&'static str>,
}

impl Cluster {
    async fn start(coordinators: usize) -> Self {
        let (mute, answers) = (watch::Sender::new(()), watch::Sender::new(false));
        let ((note, seen), held) = (mpsc::unbounded_channel(), answers.subscribe());
        let route = |name: &'static str, answer: &'static str| {
            let (note, mut held) = (note.clone(), held.clone());
            async move |body: Body| {
                let _ = note.send(name);
                body.into_data_stream().take_while(|part| std::future::ready(part.is_ok())).count().await;
                let _ = held.wait_for(|&answers| answers || name == "ready").await;
                ([("tutti-ledger", "1")], answer)
            }
        };
        let routes = axum::Router::new()
            .route("/readyz", get(route("ready", "ok")))
            .route("/v1/batches/7", get(route("poll", FAILED)))
            .route("/v1/batches", post(route("batch", r#"{"batch_id": 7}"#)));
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = server.local_addr().unwrap();
        tokio::spawn(axum::serve(server, routes).into_future());
        let mut urls: Vec<Url> = Vec::new();
        for _ in 0..coordinators {
            let (proxy, mute) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), mute.clone());
            urls.push(format!("http://{}", proxy.local_addr().unwrap()).parse().unwrap());
            tokio::spawn(async move {
                loop {
                    let (mut near, mut muted) = (proxy.accept().await.unwrap().0, mute.subscribe());
                    tokio::spawn(async move {
                        let mut far = TcpStream::connect(address).await.unwrap();
                        tokio::select! {
                            biased;
                            _ = muted.changed() => {}
                            _ = tokio::io::copy_bidirectional(&mut near, &mut far) => return,
                        }
                        std::future::pending().await
                    });
                }
            });
        }
        Cluster { client: Client::new(urls, "token", None).unwrap().with_patience(PATIENCE), mute, answers, seen }
    }

    async fn sees(&mut self, name: &str, times: usize) {
        for _ in 0..times {
            while self.seen.recv().await.unwrap() != name {}
        }
    }

    fn mute_and_answer(&self) {
        self.mute.send_replace(());
        self.answers.send_replace(true);
    }
}

async fn with_one_url_and_with_three(test: impl AsyncFn(Cluster, usize)) {
    let run = async |coordinators| test(Cluster::start(coordinators).await, coordinators).await;
    let both = tokio::time::timeout(PATIENCE, futures::future::join(run(1), run(3)));
    both.await.expect("the client waits on a dead connection");
}

#[tokio::test]
async fn a_wait_for_an_outcome_goes_on() {
    with_one_url_and_with_three(async |mut cluster, coordinators| {
        let client = cluster.client.clone();
        let outcome = tokio::spawn(async move { client.outcome(7).await });
        cluster.sees("poll", coordinators).await;
        cluster.mute_and_answer();
        outcome.await.unwrap().unwrap();
    })
    .await;
}

#[tokio::test]
async fn idle_connections_hold_up_no_read_and_no_batch() {
    with_one_url_and_with_three(async |cluster, _| {
        let client = &cluster.client;
        futures::future::join_all([(); 8].map(|()| client.unready())).await;
        cluster.mute_and_answer();
        client.batch(7).await.unwrap();
        client.submit("batch".into(), "key").await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn a_sealed_batch_gets_its_answer() {
    with_one_url_and_with_three(async |mut cluster, coordinators| {
        let client = cluster.client.clone();
        let submitted = tokio::spawn(async move { client.submit("batch".into(), "key").await });
        cluster.sees("batch", coordinators).await;
        cluster.mute_and_answer();
        assert!(submitted.await.unwrap().unwrap().attempts as usize > coordinators);
    })
    .await;
}

#[tokio::test]
async fn an_open_batch_moves_before_its_seal() {
    with_one_url_and_with_three(async |mut cluster, _| {
        futures::future::join_all([(); 8].map(|()| cluster.client.unready())).await;
        let (mut writer, upload) = cluster.client.open_batch("key", false);
        let upload = tokio::spawn(upload);
        writer.write("first".into());
        cluster.sees("batch", 1).await;
        cluster.sees("ready", 2).await;
        cluster.mute_and_answer();
        cluster.sees("batch", 1).await;
        writer.seal();
        upload.await.unwrap().unwrap();
    })
    .await;
}

#[tokio::test]
async fn a_batch_that_may_still_be_in_a_relay_gets_no_spare() {
    let mut cluster = Cluster::start(1).await;
    let client = cluster.client.clone().with_patience(10 * PATIENCE);
    let submitted = tokio::spawn(async move { client.submit(vec![0; 500_000].into(), "key").await });
    cluster.sees("batch", 1).await;
    // To the client, a late answer looks the same as a slow relay.
    tokio::time::sleep(Duration::from_secs(5)).await;
    cluster.answers.send_replace(true);
    assert_eq!(submitted.await.unwrap().unwrap().attempts, 1);
}

#[tokio::test]
async fn a_wait_at_one_url_pauses_between_its_spares() {
    let mut cluster = Cluster::start(1).await;
    let (client, start) = (cluster.client.clone().with_patience(10 * PATIENCE), tokio::time::Instant::now());
    tokio::spawn(async move { client.outcome(7).await });
    cluster.sees("poll", 3).await;
    assert!(start.elapsed() >= Duration::from_secs(4));
}
