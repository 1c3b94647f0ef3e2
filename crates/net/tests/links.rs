//! Who gets a link, and what a link makes of bad bytes.

use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use tokio::task::JoinHandle;
use tutti_net::credentials::{self, Identity, Role};
use tutti_net::{Acceptor, Caller, Connector, Error, Receiver, Sender, dial};
use tutti_protocol::{Down, Hello, Inventory, PROTOCOL_VERSION, PROTOCOL_VERSION_MIN, Report, Up};

const KEYS: [u8; 32] = [7; 32];

struct Cluster(TempDir);

impl Cluster {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        credentials::create(dir.path()).unwrap();
        Cluster(dir)
    }

    fn connector(&self, role: Role) -> Connector {
        Connector::new(&Identity::load(self.0.path(), role).unwrap()).unwrap()
    }

    fn accept_one(&self, role: Role) -> (String, JoinHandle<Result<Caller, Error>>) {
        let acceptor = Acceptor::new(&Identity::load(self.0.path(), role).unwrap(), KEYS).unwrap();
        let listener = tutti_net::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        (address, tokio::spawn(async move { acceptor.accept(listener.accept().await?.0).await }))
    }
}

fn hello(keys: [u8; 32]) -> Hello {
    Hello { keys, name: "w1".into(), host: "h1".into(), kernels: "portable".into(), release: "1.2.3".into() }
}

#[tokio::test]
async fn a_worker_joins_and_its_bytes_are_counted_beneath_tls() {
    let cluster = Cluster::new();
    let (address, caller) = cluster.accept_one(Role::Coordinator);
    let mut worker = dial(&cluster.connector(Role::Worker), &address, &hello(KEYS), 64).await.unwrap();
    let Ok(Caller::Worker(heard, mut link)) = caller.await.unwrap() else { panic!("not taken for a worker") };
    assert_eq!(heard, hello(KEYS));
    assert!(link.received.take() < 1200, "a handshake must fit in the budget for a reconnection");

    worker.sender.send(&Up::Follows(9)).await.unwrap();
    assert_eq!(link.receiver.receive::<Up>().await.unwrap(), Up::Follows(9));
    assert_eq!(link.received.take(), 22 + 3);

    link.sender.send(&vec![0u8; 64]).await.unwrap();
    assert!(matches!(worker.receiver.receive::<Down>().await, Err(Error::FrameTooLarge { .. })));
}

#[tokio::test]
async fn a_coordinator_is_known_by_its_certificate() {
    let cluster = Cluster::new();
    let (address, caller) = cluster.accept_one(Role::Coordinator);
    let _stream = cluster.connector(Role::Coordinator).connect(&address).await.unwrap();
    assert!(matches!(caller.await.unwrap(), Ok(Caller::Coordinator(_))));
}

#[tokio::test]
async fn a_worker_cannot_pose_as_a_coordinator() {
    let cluster = Cluster::new();
    let (address, _caller) = cluster.accept_one(Role::Worker);
    assert!(cluster.connector(Role::Worker).connect(&address).await.is_err());
}

#[tokio::test]
async fn another_clusters_worker_is_a_stranger() {
    let (cluster, other) = (Cluster::new(), Cluster::new());
    // The stranger trusts our coordinators, so that it is our side that has to refuse.
    std::fs::copy(cluster.0.path().join("worker/ca.pem"), other.0.path().join("worker/ca.pem")).unwrap();
    let (address, caller) = cluster.accept_one(Role::Coordinator);
    assert!(matches!(dial(&other.connector(Role::Worker), &address, &hello(KEYS), 64).await, Err(Error::Io(_))));
    assert!(matches!(caller.await.unwrap(), Err(Error::Io(_))));
}

#[tokio::test]
async fn a_worker_with_other_keys_is_told_what_to_do() {
    let cluster = Cluster::new();
    let (address, _caller) = cluster.accept_one(Role::Coordinator);
    let error = dial(&cluster.connector(Role::Worker), &address, &hello([8; 32]), 1024).await.err().unwrap();
    assert!(error.to_string().contains("give both the same --keys"), "{error}");
}

#[tokio::test]
async fn a_name_cannot_forge_a_line_of_the_log() {
    let cluster = Cluster::new();
    let (address, _caller) = cluster.accept_one(Role::Coordinator);
    let forger = Hello { name: "w1\nINFO published".into(), ..hello(KEYS) };
    assert!(matches!(dial(&cluster.connector(Role::Worker), &address, &forger, 1024).await, Err(Error::Refused(_))));
}

/// What a coordinator answers to a worker whose newest version is `version`.
async fn answer_to(version: u32) -> Result<u32, String> {
    let cluster = Cluster::new();
    let (address, _caller) = cluster.accept_one(Role::Coordinator);
    let (reader, writer) = tokio::io::split(cluster.connector(Role::Worker).connect(&address).await.unwrap());
    let mut sender = Sender::new(writer);
    sender.queue(&version).unwrap();
    sender.send(&hello(KEYS)).await.unwrap();
    Receiver::new(reader, 1024).receive().await.unwrap()
}

#[tokio::test]
async fn a_worker_gets_the_newest_version_that_both_know() {
    assert_eq!(answer_to(PROTOCOL_VERSION_MIN).await, Ok(PROTOCOL_VERSION_MIN));
    assert_eq!(answer_to(PROTOCOL_VERSION + 1).await, Ok(PROTOCOL_VERSION));
}

#[tokio::test]
async fn a_worker_that_is_too_old_is_told_what_to_do() {
    assert!(answer_to(PROTOCOL_VERSION_MIN - 1).await.unwrap_err().contains("install the same release"));
}

#[tokio::test]
async fn a_port_is_waited_for_while_its_last_owner_dies() {
    let dying = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = dying.local_addr().unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_millis(100));
        drop(dying);
    });
    tutti_net::listen(address).unwrap();
}

#[tokio::test]
async fn mutated_frames_give_errors_and_never_panics() {
    let mut frames = Vec::new();
    let mut sender = Sender::new(&mut frames);
    let inventory = Inventory { keys: vec![1, 300], pace_us: Some(7), ..Inventory::default() };
    sender.queue(&Up::Report(Report::Inventory(inventory))).unwrap();
    sender.send(&Up::Follows(u64::MAX)).await.unwrap();

    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for _ in 0..50_000 {
        let mut bytes = frames[..rng.random_range(1..=frames.len())].to_vec();
        for _ in 0..rng.random_range(1..6) {
            let at = rng.random_range(0..bytes.len());
            bytes[at] = if rng.random() { 0xff } else { rng.random() };
        }
        let mut receiver = Receiver::new(&bytes[..], 1 << 20);
        while receiver.receive::<Up>().await.is_ok() {}
    }
}
