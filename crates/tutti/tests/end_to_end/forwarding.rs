//! What a coordinator does with a request that a standby has passed on, or that was held up on its way.

use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tutti_client::{Client, QueueSettings};
use tutti_net::Connector;
use tutti_net::credentials;

use crate::support::*;

/// Plays a standby that takes the coordinator for the leader of `epoch`, and returns the answer's status.
async fn forward(cluster: &Cluster, epoch: u64, batch: &[u8]) -> String {
    forward_part(cluster, epoch, batch, batch.len()).await
}

/// As [`forward`], on a link that carries only this many bytes of the batch.
async fn forward_part(cluster: &Cluster, epoch: u64, batch: &[u8], bytes: usize) -> String {
    let identity = credentials::coordinator(&cluster.dir().join("credentials")).unwrap();
    let address = cluster.flag("coordinator-0", "--listen");
    let mut stream = Connector::new(&identity).unwrap().connect(&address).await.unwrap();
    let headers = format!("tutti-epoch: {epoch}\r\ntutti-scope: *\r\ncontent-length: {}", batch.len());
    let head = format!("POST /v1/batches HTTP/1.1\r\nidempotency-key: one\r\n{headers}\r\n\r\n");
    stream.write_all(&[head.as_bytes(), &batch[..bytes]].concat()).await.unwrap();
    stream.flush().await.unwrap();
    if bytes < batch.len() {
        stream.shutdown().await.unwrap();
    }
    let mut start = [0; "HTTP/1.1 202".len()];
    stream.read_exact(&mut start).await.unwrap();
    String::from_utf8_lossy(&start["HTTP/1.1 ".len()..]).into()
}

/// The standby may since have asked the new term, and passed its refusal on to the client.
#[tokio::test]
async fn a_batch_that_was_held_up_until_a_later_term_is_not_saved() {
    let cluster = Cluster::start(TINY).await;
    let (batch, epoch) = (cluster.generate(1), cluster.client.status().await.unwrap().epoch);
    assert_eq!(forward(&cluster, epoch - 1, &batch).await, "421");
    assert_eq!(cluster.client.status().await.unwrap().last_accepted, 0);
    assert_eq!(forward(&cluster, epoch, &batch).await, "202");
    cluster.proof(1).await;
}

/// The standby must look for the leader again, and not tell its client that some coordinator is starting.
#[tokio::test]
async fn a_request_for_a_leader_that_has_been_started_again_is_sent_back() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let (batch, epoch) = (cluster.generate(1), cluster.client.status().await.unwrap().epoch);
    let address = cluster.flag("coordinator-0", "--listen");
    cluster.end("coordinator-0", Signal::TERM).await;
    // The request is held until the coordinator has opened its keys, which is just before it has started.
    let away = cluster.dir().join("unmounted");
    std::fs::rename(cluster.archive(), &away).unwrap();
    cluster.restart("coordinator-0", &[]);
    eventually("it listens", async || std::net::TcpStream::connect(&address).is_ok()).await;
    let mount = async {
        eventually("it says that it waits", async || cluster.status_code("coordinator-0", "/readyz").await.is_some())
            .await;
        std::fs::rename(&away, cluster.archive()).unwrap();
    };
    assert_eq!(tokio::join!(forward(&cluster, epoch, &batch), mount).0, "421");
}

/// Stands for a slow link to a coordinator. It gives the first request that it gets, and never answers.
async fn held_up_request(link: tokio::net::TcpListener) -> Vec<u8> {
    let (mut stream, mut request) = (link.accept().await.unwrap().0, Vec::new());
    while !request.ends_with(b"\r\n\r\n") {
        request.push(stream.read_u8().await.unwrap());
    }
    request
}

/// Sends the bytes of a request to a coordinator, and returns the answer's status.
async fn deliver(cluster: &Cluster, coordinator: &str, request: &[u8]) -> String {
    let mut stream = tokio::net::TcpStream::connect(cluster.flag(coordinator, "--api")).await.unwrap();
    stream.write_all(request).await.unwrap();
    let mut start = [0; "HTTP/1.1 200".len()];
    stream.read_exact(&mut start).await.unwrap();
    String::from_utf8_lossy(&start[9..]).into()
}

#[tokio::test]
async fn a_late_copy_of_a_change_does_not_undo_the_next_change() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let allowing = |count| QueueSettings { backlog_max: Some(count), force: true, ..QueueSettings::default() };
    let link = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls = [&format!("http://{}", link.local_addr().unwrap()), cluster.url()].map(|url| url.parse().unwrap());
    let (client, mistake) = (Client::new(urls.into(), cluster.token(), None).unwrap(), allowing(1));
    let (first_copy, confirmed) = tokio::join!(held_up_request(link), client.set_queue("default", &mistake));
    confirmed.unwrap();

    // A copy may also be held up after it has been given a ticket.
    let patch = || cluster.request("coordinator-0", "PATCH", "/v1/queues/default?backlog_max=1&force=true");
    let mut ticket = None;
    eventually("the leader gives a ticket", async || {
        let answer = patch().header("tutti-ticket", "none").send().await.unwrap();
        ticket = answer.headers().get("tutti-ticket").map(|ticket| ticket.to_str().unwrap().to_owned());
        answer.status() != 503
    })
    .await;
    let with_ticket = format!("tutti-ticket: {}", ticket.unwrap_or_default());
    let second_copy = String::from_utf8_lossy(&first_copy).replace("tutti-ticket: none", &with_ticket);

    cluster.client.set_queue("default", &allowing(1000)).await.unwrap();
    for coordinator in cluster.names("coordinator") {
        for copy in [&first_copy, second_copy.as_bytes()] {
            eventually("it is answered", async || deliver(&cluster, &coordinator, copy).await != "503").await;
            assert_eq!(cluster.client.queues().await.unwrap()[0].backlog_max, 1000);
        }
    }
}

/// The standby may be in doubt about the very upload that was saved. Any refusal but 503 would tell it that it was not.
#[tokio::test]
async fn a_saved_batch_that_does_not_reach_the_next_leader_whole_is_not_refused() {
    let cluster = Cluster::start(TINY).await;
    let batch = cluster.generate(1);
    let epoch = cluster.client.status().await.unwrap().epoch;
    assert_eq!(
        forward_part(&cluster, epoch, &batch, batch.len() / 2).await,
        "408",
        "no client is blamed for that link"
    );
    cluster.client.submit(batch.clone(), "one").await.unwrap();
    assert_eq!(forward_part(&cluster, epoch, &batch, batch.len() / 2).await, "503");
    assert_eq!(forward(&cluster, epoch, &batch).await, "202");
}

/// A drain waits for its worker's answer, so the leader can be killed after the change and before its own answer.
#[tokio::test]
async fn a_change_whose_answer_was_lost_with_its_leader_is_not_said_to_have_changed_nothing() {
    let cluster = Cluster::start(&format!("{TINY} --workers 2 --coordinators 3")).await;
    let drain = |coordinator: &str, ticket: &str| {
        cluster.request(coordinator, "POST", "/v1/workers/worker-0/drain").header("tutti-ticket", ticket).send()
    };
    let due = async |coordinator: &str| {
        Some(drain(coordinator, "none").await.ok()?.headers().get("tutti-ticket")?.to_str().ok()?.to_owned())
    };
    eventually("a drain meets its leader's death", async || {
        cluster.signal_workers(Signal::CONT);
        let leader = cluster.leader().await;
        let standby = cluster.names("coordinator").into_iter().find(|name| *name != leader).unwrap();
        let Some(ticket) = due(&leader).await else { return false };
        tutti_testing::pause(cluster.pid("worker-0"));
        let mut answer = std::pin::pin!(drain(&standby, &ticket));
        let series = ticket.split('-').next().unwrap();
        let is_used = async || due(&leader).await.is_some_and(|now| now != ticket && now.starts_with(series));
        tokio::select! {
            answer = &mut answer => {
                // It was refused before any change, unless this machine was too slow to kill the leader in time.
                return answer.unwrap().text().await.unwrap().contains("has not answered");
            }
            () = eventually("the change is made", is_used) => {}
        }
        cluster.end(&leader, Signal::KILL).await;
        assert_eq!(answer.await.unwrap().status(), 503);
        true
    })
    .await;
}
