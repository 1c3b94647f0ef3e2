//! Every port against callers with no credentials, and every route against damaged requests.

use std::net::IpAddr;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::{Duration, Instant};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tutti_net::Lobby;

use crate::support::*;

const ROUTES: [&str; 12] = [
    "POST /v1/batches",
    "GET /v1/batches/1?wait=0.001",
    "GET /v1/batches/18446744073709551615",
    "GET /v1/batches/1/timeline",
    "GET /v1/outcomes?after=0&limit=9",
    "GET /v1/outcomes?after=18446744073709551615&limit=18446744073709551615",
    "GET /v1/outcomes/stream?after=0",
    "GET /v1/key",
    "GET /v1/status",
    "HEAD /v1/cluster",
    "POST /v1/workers/nobody%ff/drain",
    "POST /v1/workers/nobody/drain",
];

/// On each of nine ports at once. Another test fills the lobbies, one at a time.
const IDLERS: usize = 600;

fn request(route: &str, token: &str, body: &[u8], rng: &mut impl Rng) -> Vec<u8> {
    let (length, key) = (body.len(), rng.random::<u8>());
    let (framing, end) = match rng.random() {
        true => (format!("content-length: {length}\r\n\r\n"), ""),
        false => (format!("transfer-encoding: chunked\r\n\r\n{length:x}\r\n"), "\r\n0\r\n\r\n"),
    };
    let headers = format!("idempotency-key: {key}\r\nlast-event-id: 0\r\nauthorization: Bearer {token}\r\n");
    [format!("{route} HTTP/1.1\r\n{headers}{framing}").as_bytes(), body, end.as_bytes()].concat()
}

/// Changes a few bytes, mostly near the start and mostly into ones that mean something.
fn mutate(mut bytes: Vec<u8>, rng: &mut impl Rng) -> Vec<u8> {
    for _ in 0..rng.random_range(0..4) {
        let reach = *[40, 120, bytes.len()].choose(rng).unwrap();
        let at = rng.random_range(0..reach.min(bytes.len()));
        let byte = if rng.random_bool(0.7) { *b"0199-.e%/?&=: \r\n".choose(rng).unwrap() } else { rng.random() };
        let (removed, added) = (rng.random_range(0..2), *[0, 1, 1, 1, 30].choose(rng).unwrap());
        bytes.splice(at..at + removed, std::iter::repeat_n(byte, added));
    }
    bytes
}

/// The start of the answer, if it comes within `patience`.
async fn exchange(address: String, request: Vec<u8>, patience: Duration) -> String {
    let (mut stream, mut answer) = (TcpStream::connect(address).await.unwrap(), Vec::with_capacity(4096));
    let _ = stream.write_all(&request).await;
    let _ = timeout(patience, stream.read_buf(&mut answer)).await;
    String::from_utf8_lossy(&answer).into()
}

/// Sends `count` damaged requests, and returns the answers.
async fn fuzz(address: &str, token: &str, batch: &[u8], count: u64) -> Vec<String> {
    let (mut pending, mut answers) = (JoinSet::new(), Vec::new());
    for mut rng in (0..count).map(ChaCha8Rng::seed_from_u64) {
        let request = request(ROUTES.choose(&mut rng).unwrap(), token, batch, &mut rng);
        // A damaged request may rightly be waited on for ever. A whole one is answered, however slow the machine.
        let damaged = mutate(request.clone(), &mut rng);
        let patience = if damaged == request { PATIENCE } else { Duration::from_secs(1) };
        pending.spawn(exchange(address.into(), damaged, patience));
        if pending.len() >= 100 {
            answers.push(pending.join_next().await.unwrap().unwrap());
        }
    }
    [answers, pending.join_all().await].concat()
}

fn members(cluster: &Cluster) -> Vec<String> {
    cluster.flag("ledger-0", "--members").split(',').map(String::from).collect()
}

fn assert_unharmed(cluster: &Cluster) {
    for name in cluster.names("") {
        assert!(is_running(cluster.pid(&name)) && !cluster.log(&name).contains("panicked"), "{name} was harmed");
    }
}

#[tokio::test]
async fn damaged_requests_harm_no_coordinator() {
    let cluster = Cluster::start(&format!("{TINY} --coordinators 3")).await;
    cluster.prove(1).await;
    let batch = cluster.generate(2);
    for coordinator in cluster.names("coordinator") {
        let answers = fuzz(&cluster.flag(&coordinator, "--api"), cluster.token(), &batch, 3000).await;
        let count = |status: &str| answers.iter().filter(|answer| answer.starts_with(status)).count();
        assert!(["200", "202", "400", "404"].iter().all(|status| count(&format!("HTTP/1.1 {status}")) > 0));
        assert_eq!(count("HTTP/1.1 5"), count("HTTP/1.1 503"));
    }
    // Whatever was saved has its outcome, since a later batch has.
    cluster.prove(3).await;
    assert_unharmed(&cluster);
}

#[tokio::test]
async fn a_stranger_on_any_port_gets_nothing_and_stalls_nothing() {
    let mut cluster = Cluster::start(&format!("{TINY} --coordinators 3 --members 3")).await;
    let of_coordinators = |flag| cluster.names("coordinator").iter().map(|name| cluster.flag(name, flag)).collect();
    let addresses: [Vec<String>; 3] = [of_coordinators("--api"), of_coordinators("--listen"), members(&cluster)];

    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let (batch, mut idlers) = (cluster.generate(1), Vec::new());
    for address in addresses.concat() {
        let answers = fuzz(&address, &"0".repeat(64), &batch, 300).await;
        assert!(answers.iter().all(|answer| !answer.starts_with("HTTP/1.1 2") || answer.contains("text/html")));
        for _ in 0..IDLERS {
            idlers.push(TcpStream::connect(&address).await.unwrap());
        }
    }

    // Nodes and clients still get in.
    for name in ["worker-0", "worker-1", "coordinator-0"] {
        cluster.end(name, Signal::KILL).await;
        cluster.restart(name, &[]);
    }
    cluster.ready().await;
    assert_eq!(cluster.prove(1).await.batch_id, 1);
    assert_unharmed(&cluster);
}

/// Opens connections from `source` that say nothing. Dropping one resets it, so that its port is free at once.
async fn flood(address: &str, source: &str, count: usize) -> Vec<TcpStream> {
    let mut idlers = Vec::new();
    for _ in 0..count {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_zero_linger().unwrap();
        socket.bind((source.parse::<IpAddr>().unwrap(), 0).into()).unwrap();
        idlers.push(socket.connect(address.parse().unwrap()).await.unwrap());
    }
    idlers
}

async fn is_open(stream: &mut TcpStream) -> bool {
    timeout(Duration::from_millis(200), stream.read(&mut [0])).await.is_err()
}

/// The floods are counted, not timed, so that a slow machine makes the test no easier.
#[tokio::test]
async fn a_flood_of_idle_connections_does_not_shut_out_a_slow_caller() {
    /// A quarter of a second's worth, at 8,000 a second.
    const BURST: usize = 2000;
    /// A member hangs up after this long, flood or no flood.
    const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let mut cluster = Cluster::start(&format!("{TINY} --coordinators 3 --members 3")).await;
    let api = cluster.flag("coordinator-0", "--api");
    let member = members(&cluster).remove(0);
    for address in [&api, &cluster.flag("coordinator-0", "--listen"), &member] {
        eventually("a caller outlasts a flood", async || {
            let start = Instant::now();
            let mut caller = TcpStream::connect(address).await.unwrap();
            let _idlers = flood(address, "127.0.0.1", BURST).await;
            let has_lasted = is_open(&mut caller).await;
            assert!(has_lasted || (address == &member && start.elapsed() >= HANDSHAKE_TIME_MAX), "{address}");
            has_lasted
        })
        .await;
    }

    // From another address, no number is enough: the stranger only evicts its own.
    let mut client = TcpStream::connect(&api).await.unwrap();
    client.write_all(b"GET /v1/key HTTP/1.1\r\n").await.unwrap();
    let mut idlers = flood(&api, "127.0.0.2", Lobby::capacity() + 100).await;
    eventually("the stranger's first is evicted", async || !is_open(&mut idlers[0]).await).await;
    client.write_all(format!("authorization: Bearer {}\r\n\r\n", cluster.token()).as_bytes()).await.unwrap();
    let mut answer = [0; 12];
    client.read_exact(&mut answer).await.unwrap();
    assert_eq!(&answer, b"HTTP/1.1 200");
    drop(idlers);

    // With a lobby full from their own address, newcomers still get in.
    let overflow = async |address| flood(address, "127.0.0.1", Lobby::capacity() + 100).await;
    let idlers = overflow(&api).await;
    cluster.answers("coordinator-0");
    drop(idlers);
    // The member drops idlers after a few seconds, so each try has a flood of its own, and counts only if that outlasts it.
    eventually("the ledger's status gets through a flood", async || {
        let mut idlers = overflow(&member).await;
        succeeds_once_answered(&mut cluster.ledger("status"));
        is_open(idlers.last_mut().unwrap()).await
    })
    .await;
    let nodes = cluster.flag(&cluster.client.status().await.unwrap().leader, "--listen");
    let _idlers = overflow(&nodes).await;
    cluster.end("worker-0", Signal::KILL).await;
    cluster.restart("worker-0", &[]);
    eventually("the worker is back", async || cluster.log("worker-0").matches("following a leader").count() > 1).await;
    cluster.ready().await;
}

#[tokio::test]
async fn a_stranger_cannot_keep_a_coordinator_busy() {
    let cluster = Cluster::start(TINY).await;
    let mut stream = TcpStream::connect(cluster.flag("coordinator-0", "--api")).await.unwrap();
    stream.write_all("GET /v1/key HTTP/1.1\r\n\r\n".repeat(1000).as_bytes()).await.unwrap();
    let mut answers = Vec::new();
    let _ = timeout(Duration::from_secs(1), stream.read_to_end(&mut answers)).await;
    assert!(String::from_utf8_lossy(&answers).matches("HTTP/1.1 401").count() < 500);
}

/// In TLS 1.3 a caller learns that it was refused only when it reads, by an alert. One that was let in is
/// hung up on for its nonsense, with no alert.
#[tokio::test]
async fn only_the_ledgers_own_certificate_opens_a_mirror_or_a_member() {
    const CALL: &str = "import socket, ssl, sys
tls = ssl._create_unverified_context()
tls.set_alpn_protocols([sys.argv[3]])
if sys.argv[2].endswith('.pem'): tls.load_cert_chain(sys.argv[2])
elif sys.argv[2]: tls.load_cert_chain(sys.argv[2] + '/cert.pem', sys.argv[2] + '/key.pem')
stream = tls.wrap_socket(socket.create_connection(sys.argv[1].split(':')), suppress_ragged_eofs=False)
stream.sendall(b'\\xff' * 64)
stream.recv(1)";
    let cluster = Cluster::start(&format!("{TINY} --coordinators 3 --members 3")).await;
    succeeds(&mut cluster.tutti("credentials add-worker worker-0"));
    for address in [cluster.flag("coordinator-0", "--listen"), members(&cluster).remove(0)] {
        let is_refused = |folder| {
            let mut call = Command::new(python());
            call.args(["-c", CALL, &address, folder, str::from_utf8(tutti_store::remote::ALPN).unwrap()]);
            let said = call.current_dir(cluster.dir().join("credentials")).output().unwrap().stderr;
            String::from_utf8_lossy(&said).contains("ALERT")
        };
        let refusals = ["", "workers/worker-0.pem", "coordinator", "ledger"].map(is_refused);
        assert_eq!(refusals, [true, true, true, false], "{address}");
    }
}

#[tokio::test]
async fn secrets_are_for_their_owner_alone() {
    let cluster = Cluster::start(&format!("{TINY} --coordinators 3 --log-level debug")).await;
    cluster.prove(1).await;
    assert!(cluster.names("").iter().all(|name| !cluster.argv(name).concat().contains(cluster.token())));
    let (mut paths, mut secrets) = (vec![cluster.dir().to_owned()], 0);
    while let Some(path) = paths.pop() {
        paths.extend(path.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path()));
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        // The test itself has put the launcher's greeting, with its link to the dashboard, in up.log.
        if (text.contains(cluster.token()) || text.contains("PRIVATE KEY")) && !path.ends_with("up.log") {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{}", path.display());
            secrets += 1;
        }
    }
    assert!(secrets >= 7, "five keys and two files have secrets, and {secrets} were found");
}
