//! What a coordinator does with a batch that a standby has passed on.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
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

/// The standby may be in doubt about the very upload that was saved. Any refusal but 503 would tell it that it was not.
#[tokio::test]
async fn a_saved_batch_that_does_not_reach_the_next_leader_whole_is_not_refused() {
    let cluster = Cluster::start(TINY).await;
    let batch = cluster.generate(1);
    cluster.client.submit(batch.clone(), "one").await.unwrap();
    let epoch = cluster.client.status().await.unwrap().epoch;
    assert_eq!(forward_part(&cluster, epoch, &batch, batch.len() / 2).await, "503");
    assert_eq!(forward(&cluster, epoch, &batch).await, "202");
}
