//! What one token, or one worker's certificate, can make a coordinator hold.

use std::os::unix::fs::PermissionsExt;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;
use tutti_net::{Connector, credentials};
use tutti_protocol::{Down, Hello};

use crate::support::*;
use crate::tokens::{add_token, ask_until_answered, until_every_coordinator_says};
use crate::upload::Upload;

const COORDINATOR: &str = "coordinator-0";
const OPEN_FILES_MAX: usize = 256;

struct Connection(BufReader<TcpStream>);

impl Connection {
    async fn open(cluster: &Cluster) -> Connection {
        Connection(BufReader::new(TcpStream::connect(cluster.flag(COORDINATOR, "--api")).await.unwrap()))
    }

    /// The head and the body of the answer to `GET /healthz`.
    async fn ask(&mut self, token: Option<&str>) -> String {
        let header = token.map(|token| format!("authorization: Bearer {token}\r\n")).unwrap_or_default();
        self.0.write_all(format!("GET /healthz HTTP/1.1\r\n{header}\r\n").as_bytes()).await.unwrap();
        let read = async {
            let mut answer = String::new();
            while !answer.ends_with("\r\n\r\n") {
                assert_ne!(self.0.read_line(&mut answer).await.unwrap(), 0, "closed with no answer");
            }
            let length = answer.lines().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
            (&mut self.0).take(length.parse().unwrap()).read_to_string(&mut answer).await.unwrap();
            answer
        };
        timeout(PATIENCE, read).await.expect("an answer")
    }
}

/// Starts every coordinator again, with a low limit on open files.
async fn limit_open_files(cluster: &mut Cluster) {
    let (program, limited) = (cluster.argv(COORDINATOR).swap_remove(0), cluster.dir().join("limited"));
    // A shell writes the script. If this process did, a child of another test could hold it open, and it would not run.
    let script = format!("#!/bin/sh\nulimit -n {OPEN_FILES_MAX} && exec '{program}' \"$@\"\n");
    succeeds(std::process::Command::new("sh").args(["-c", r#"printf %s "$0" > "$1""#, &script]).arg(&limited));
    std::fs::set_permissions(&limited, PermissionsExt::from_mode(0o700)).unwrap();
    for coordinator in cluster.names("coordinator") {
        cluster.end(&coordinator, Signal::KILL).await;
        cluster.use_program(&coordinator, limited.to_str().unwrap());
        cluster.restart(&coordinator, &[]);
    }
}

#[tokio::test]
async fn a_token_cannot_use_up_the_open_files_and_so_outlive_its_removal() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2")).await;
    limit_open_files(&mut cluster).await;
    let stolen = add_token(&cluster, "stolen", "admin").await;

    let mut held = Vec::new();
    let refusal = loop {
        let mut connection = Connection::open(&cluster).await;
        let answer = connection.ask(Some(&stolen)).await;
        if !answer.starts_with("HTTP/1.1 200") {
            break answer;
        }
        held.push(connection);
        assert!(held.len() < OPEN_FILES_MAX / 2, "one token has half of the open files");
    };
    assert!(refusal.starts_with("HTTP/1.1 503") && refusal.contains("may have no more"), "{refusal}");
    cluster.prove(1).await;
    succeeds(&mut cluster.tutti("credentials remove-token stolen"));
    until_every_coordinator_says(&cluster, &stolen, 401).await;
}

#[tokio::test]
async fn a_token_cannot_take_all_that_the_standbys_may_pass_on() {
    /// All that one token may have on each coordinator. Twice that is all that standbys may have on the leader.
    const UPLOADS: usize = OPEN_FILES_MAX / 16;
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    limit_open_files(&mut cluster).await;
    let greedy = add_token(&cluster, "greedy", "submit").await;
    let headers = format!("authorization: Bearer {greedy}\r\ncontent-length: 8");
    cluster.ready().await;

    let mut uploads = Vec::new();
    for coordinator in cluster.names("coordinator") {
        for _ in 0..UPLOADS {
            uploads.push(Upload::with_headers(&cluster, &coordinator, &headers).await);
        }
    }
    let mut answers = FuturesUnordered::from_iter(uploads.iter_mut().map(Upload::answer));
    while !answers.next().await.unwrap().body.to_string().contains("this token's requests are being passed on") {}
    for coordinator in cluster.names("coordinator") {
        let answer = ask_until_answered(&cluster, &coordinator, "GET", "/v1/status", cluster.token()).await;
        assert_eq!(answer.status(), 200);
    }
}

#[tokio::test]
async fn a_connection_ends_with_its_token_even_if_its_last_request_had_none() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let stolen = add_token(&cluster, "stolen", "read").await;
    let mut connection = Connection::open(&cluster).await;
    for token in [Some(&*stolen), None] {
        assert!(connection.ask(token).await.starts_with("HTTP/1.1 200"));
    }
    succeeds(&mut cluster.tutti("credentials remove-token stolen"));
    until_every_coordinator_says(&cluster, &stolen, 401).await;
    // It keeps asking, so that it is not closed for being idle.
    eventually("the connection is closed", async || {
        let sent = connection.0.write_all(b"GET /healthz HTTP/1.1\r\n\r\n").await;
        sent.is_err() || matches!(connection.0.read(&mut [0; 4096]).await, Ok(0) | Err(_))
    })
    .await;
}

#[tokio::test]
async fn answers_that_a_token_does_not_read_are_bounded_and_cost_no_other_token() {
    /// Enough for an answer of over 2 MiB.
    const BATCHES: u64 = 12;
    /// Their answers have several times the memory that a token may hold.
    const CLIENTS: usize = 128;
    let dir = Folder::new();
    write_circuit_with_large_receipts(dir.path());
    let cluster = Cluster::start_in(dir, "--circuit wide.r1cs --rows-log2 12 --workers 1").await;
    succeeds(&mut cluster.tutti("circom pack --dir . wide.wtns --out batch"));
    let batch = bytes::Bytes::from(std::fs::read(cluster.dir().join("batch")).unwrap());
    for id in 1..=BATCHES {
        cluster.client.submit(batch.clone(), &id.to_string()).await.unwrap();
    }
    cluster.proof(BATCHES).await;

    let office = add_token(&cluster, "office", "read").await;
    let request = format!("GET /v1/outcomes HTTP/1.1\r\nauthorization: Bearer {office}\r\n\r\n");
    let mut idlers = Vec::new();
    loop {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        let mut idler = socket.connect(cluster.flag(COORDINATOR, "--api").parse().unwrap()).await.unwrap();
        idler.write_all(request.as_bytes()).await.unwrap();
        let mut start = [0; "HTTP/1.1 200".len()];
        idler.read_exact(&mut start).await.unwrap();
        if &start == b"HTTP/1.1 503" {
            break;
        }
        idlers.push(idler);
        assert!(idlers.len() < CLIENTS, "every unread answer is kept");
    }
    assert_eq!(cluster.client.outcomes_after(0).await.unwrap().len() as u64, BATCHES);
    drop(idlers);
    let ask = async || cluster.request_as(&office, COORDINATOR, "GET", "/v1/outcomes").send().await.unwrap();
    eventually("the token has its memory back", async || ask().await.status() == 200).await;
}

#[tokio::test]
async fn a_workers_later_links_close_its_earlier_ones() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let identity = credentials::workers::identity(&cluster.dir().join("credentials"), "stolen").unwrap();
    let (connector, address) = (Connector::new(&identity).unwrap(), cluster.flag(COORDINATOR, "--listen"));
    let hello = Hello {
        name: "stolen".into(),
        host: "h".into(),
        kernels: "portable".into(),
        release: "1".into(),
        ..Hello::default()
    };
    let mut links = Vec::new();
    for _ in 0..8 {
        let mut link = tutti_net::dial(&connector, &address, &hello, 1 << 20).await.unwrap();
        link.receiver.receive::<Down>().await.unwrap();
        links.push(link);
    }
    for link in &mut links[..5] {
        let closed = async { while link.receiver.receive::<Down>().await.is_ok() {} };
        timeout(PATIENCE, closed).await.expect("an earlier link is closed");
    }
    cluster.prove(1).await;
}

/// Writes `wide.r1cs` and `wide.wtns`: x * x = y, with as many public inputs as a receipt may have.
fn write_circuit_with_large_receipts(dir: &std::path::Path) {
    use ark_ff::{BigInteger, PrimeField};

    const PUBLIC: u32 = tutti_coordinator::PUBLIC_INPUTS_MAX;
    const WIRES: u32 = PUBLIC + 2;
    let numbers = |numbers: &[u32]| Vec::from_iter(numbers.iter().flat_map(|number| number.to_le_bytes()));
    let word = |value: u32| numbers(&[value, 0, 0, 0, 0, 0, 0, 0]);
    let file = |magic: &[u8], version, sections: &[Vec<u8>]| {
        let mut bytes = [magic, &numbers(&[version, sections.len() as u32])].concat();
        for (kind, section) in (1..).zip(sections) {
            bytes.extend([&numbers(&[kind, section.len() as u32, 0])[..], section].concat());
        }
        bytes
    };
    let field = [numbers(&[32]), ark_bn254::Fr::MODULUS.to_bytes_le()].concat();
    let header = [field.clone(), numbers(&[WIRES, 0, PUBLIC, 1, WIRES, 0, 1])].concat();
    let constraint = [WIRES - 1, WIRES - 1, 1].map(|wire| [numbers(&[1, wire]), word(1)].concat()).concat();
    let labels = (0..WIRES).flat_map(|wire| numbers(&[wire, 0])).collect();
    std::fs::write(dir.join("wide.r1cs"), file(b"r1cs", 1, &[header, constraint, labels])).unwrap();
    let values = [1, 9].into_iter().chain(1..PUBLIC).chain([3]).flat_map(word).collect();
    std::fs::write(dir.join("wide.wtns"), file(b"wtns", 2, &[[field, numbers(&[WIRES])].concat(), values])).unwrap();
}
