//! Calls over TLS.

use std::fs;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tutti_net::credentials::{self, rotation};
use tutti_store::remote::{self, FRAME_BYTES_MAX, Remote, Tls};
use tutti_store::{Endpoint, Fault};

/// Repeats a request, but fails one that says `full`, and counts those that begin with `hang`, which never end.
#[derive(Default)]
struct Echo(watch::Sender<usize>);

struct Hanging<'a>(&'a Echo);

impl Drop for Hanging<'_> {
    fn drop(&mut self) {
        self.0.0.send_modify(|count| *count -= 1);
    }
}

#[async_trait]
impl Endpoint for Echo {
    async fn call(&self, request: Bytes) -> Result<Bytes, Fault> {
        if request.starts_with(b"hang") {
            self.0.send_modify(|count| *count += 1);
            let _counted = Hanging(self);
            std::future::pending::<()>().await;
        }
        if request == "full" { Err(Fault::Full) } else { Ok(request) }
    }
}

fn new_credentials() -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    credentials::create(dir.path()).unwrap();
    dir
}

fn tls(dir: &TempDir) -> Tls {
    Tls::load(dir.path()).unwrap()
}

struct Server {
    address: String,
    hanging: watch::Receiver<usize>,
    task: JoinSet<()>,
}

fn server(address: &str, tls: Tls) -> Server {
    let (listener, echo) = (tutti_net::listen(address.parse().unwrap()).unwrap(), Echo::default());
    let (address, hanging) = (listener.local_addr().unwrap().to_string(), echo.0.subscribe());
    Server { address, hanging, task: JoinSet::from_iter([remote::listen(listener, tls, Arc::new(echo))]) }
}

fn pair() -> (Server, Arc<Remote>) {
    let tls = tls(&new_credentials());
    let server = server("127.0.0.1:0", tls.clone());
    let remote = Remote::new(server.address.clone(), tls);
    (server, remote.into())
}

fn calls(remote: &Arc<Remote>, count: usize, request: &Bytes) -> JoinSet<Result<Bytes, Fault>> {
    let call = |(remote, request): (Arc<Remote>, Bytes)| async move { remote.call(request).await };
    std::iter::repeat_n((remote.clone(), request.clone()), count).map(call).collect()
}

#[tokio::test]
async fn answers_and_faults_come_back_up_to_the_limit() {
    let (_server, remote) = pair();
    for length in [0, 1, 1 << 20, FRAME_BYTES_MAX] {
        let request = Bytes::from(vec![7; length]);
        assert!(remote.call(request.clone()).await == Ok(request));
    }
    assert_eq!(remote.call("full".into()).await, Err(Fault::Full));
    assert!(remote.call(vec![0; FRAME_BYTES_MAX + 1].into()).await.unwrap_err().to_string().contains("limit"));
}

#[tokio::test]
async fn the_first_call_after_the_peers_restart_succeeds() {
    let tls = tls(&new_credentials());
    let mut first = server(&format!("127.0.0.1:{}", tutti_testing::free_port()), tls.clone());
    let remote = Arc::new(Remote::new(first.address.clone(), tls.clone()));
    assert!(calls(&remote, 20, &"fill the pool".into()).join_all().await.iter().all(Result::is_ok));
    first.task.shutdown().await;
    let _second = server(&first.address, tls);
    assert_eq!(remote.call("again".into()).await, Ok("again".into()));
}

#[tokio::test]
async fn a_small_call_passes_any_number_of_large_ones() {
    let (mut server, remote) = pair();
    let _large = calls(&remote, 500, &[b"hang", &[0; 1 << 20][..]].concat().into());
    server.hanging.wait_for(|&count| count == 32).await.unwrap();
    assert_eq!(remote.call("small".into()).await, Ok("small".into()));
}

#[tokio::test]
async fn calls_that_were_given_up_hold_few_connections_and_shut_no_other_out() {
    let (mut server, remote) = pair();
    let mut hung = calls(&remote, 500, &"hang".into());
    server.hanging.wait_for(|&count| count == 96).await.unwrap();
    hung.shutdown().await;
    server.hanging.wait_for(|&count| count <= 32).await.unwrap();
    assert_eq!(remote.call("heartbeat".into()).await, Ok("heartbeat".into()));
}

#[tokio::test]
async fn a_paused_peer_gets_few_connections() {
    let paused = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let remote = Arc::new(Remote::new(paused.local_addr().unwrap().to_string(), tls(&new_credentials())));
    let (_waiting, mut accepted) = (calls(&remote, 8, &Bytes::new()), Vec::new());
    while accepted.len() < 8 {
        accepted.push(paused.accept().await.unwrap());
    }
    for _ in 0..500 {
        assert!(remote.call(Bytes::new()).now_or_never().is_none());
        tokio::task::yield_now().await;
    }
    assert!(paused.into_std().unwrap().accept().is_err());
}

#[tokio::test]
async fn neither_end_takes_another_certificate_than_its_own_ledgers() {
    let (own, foreign) = (new_credentials(), new_credentials());
    for source in [own.path().join("coordinator"), foreign.path().join("ledger")] {
        // It trusts this ledger, so that only the other end can refuse.
        let other = new_credentials();
        fs::copy(own.path().join("ledger/ca.pem"), other.path().join("ledger/ca.pem")).unwrap();
        for file in ["cert.pem", "key.pem"] {
            fs::copy(source.join(file), other.path().join("ledger").join(file)).unwrap();
        }
        for (caller, callee) in [(&own, &other), (&other, &own)] {
            let server = server("127.0.0.1:0", tls(callee));
            assert!(Remote::new(server.address, tls(caller)).call("hello".into()).await.is_err());
        }
    }
}

#[tokio::test]
async fn nodes_that_are_one_step_of_a_rotation_apart_reach_each_other() {
    let dir = new_credentials();
    let steps: [&dyn Fn(); 3] = [
        &|| rotation::begin(dir.path(), rotation::DAYS_DEFAULT).unwrap(),
        &|| rotation::switch(dir.path()).unwrap(),
        &|| rotation::finish(dir.path()).unwrap(),
    ];
    for step in steps {
        let before = tls(&dir);
        step();
        for (caller, callee) in [(before.clone(), tls(&dir)), (tls(&dir), before)] {
            let server = server("127.0.0.1:0", callee);
            Remote::new(server.address, caller).call("hello".into()).await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_caller_that_follows_its_credentials_outlasts_a_whole_rotation() {
    let dir = new_credentials();
    let follower = Tls::follow(dir.path()).unwrap();
    rotation::begin(dir.path(), rotation::DAYS_DEFAULT).unwrap();
    rotation::switch(dir.path()).unwrap();
    rotation::finish(dir.path()).unwrap();
    let server = server("127.0.0.1:0", tls(&dir));
    Remote::new(server.address, follower).call("hello".into()).await.unwrap();
}
