//! What one token can make a coordinator hold.

use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::support::*;
use crate::tokens::{add_token, until_every_coordinator_says};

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

#[tokio::test]
async fn a_token_cannot_use_up_the_open_files_and_so_outlive_its_removal() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2")).await;
    let (program, limited) = (cluster.argv(COORDINATOR).swap_remove(0), cluster.dir().join("limited"));
    // A shell writes the script. If this process did, a child of another test could hold it open, and it would not run.
    let script = format!("#!/bin/sh\nulimit -n {OPEN_FILES_MAX} && exec '{program}' \"$@\"\n");
    succeeds(std::process::Command::new("sh").args(["-c", r#"printf %s "$0" > "$1""#, &script]).arg(&limited));
    std::fs::set_permissions(&limited, PermissionsExt::from_mode(0o700)).unwrap();
    cluster.end(COORDINATOR, Signal::KILL).await;
    cluster.use_program(COORDINATOR, limited.to_str().unwrap());
    cluster.restart(COORDINATOR, &[]);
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
