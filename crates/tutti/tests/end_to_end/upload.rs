//! An upload over plain HTTP, which a test can keep open, break off or seal.

use std::time::Duration;

use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::support::*;

/// Dropping it closes its connection.
pub struct Upload(BufReader<TcpStream>);

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub body: Value,
}

impl Upload {
    /// Begins a chunked upload with these bytes.
    pub async fn begin(cluster: &Cluster, coordinator: &str, bytes: &[u8]) -> Upload {
        let headers = format!("authorization: Bearer {}\r\ntransfer-encoding: chunked", cluster.token());
        let mut upload = Upload::with_headers(cluster, coordinator, &headers).await;
        upload.send(bytes).await;
        upload
    }

    /// Sends only a request's head.
    pub async fn with_headers(cluster: &Cluster, coordinator: &str, headers: &str) -> Upload {
        Upload::with_head(cluster, coordinator, "POST /v1/batches", headers).await
    }

    /// The same, with any method and path.
    pub async fn with_head(cluster: &Cluster, coordinator: &str, route: &str, headers: &str) -> Upload {
        let mut upload = Upload(BufReader::new(TcpStream::connect(cluster.flag(coordinator, "--api")).await.unwrap()));
        upload.write(format!("{route} HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes()).await;
        upload
    }

    /// Sends one chunk.
    pub async fn send(&mut self, bytes: &[u8]) {
        self.write(&[format!("{:x}\r\n", bytes.len()).as_bytes(), bytes, b"\r\n"].concat()).await;
    }

    /// Sends bytes as they are. A coordinator reads on for a while after a refusal, since a reset could cost the client
    /// its answer.
    pub async fn write(&mut self, bytes: &[u8]) {
        self.0.write_all(bytes).await.unwrap();
    }

    pub async fn seal(mut self) -> Answer {
        self.send(&[]).await;
        self.answer().await
    }

    /// Stops sending before the end of the body, but still reads the answer.
    pub async fn break_off(mut self) -> Answer {
        self.0.shutdown().await.unwrap();
        self.answer().await
    }

    /// Waits until an answer begins or the connection is closed, and shows what has come without taking it.
    pub async fn until_answered(&mut self) -> &[u8] {
        self.0.fill_buf().await.unwrap_or_default()
    }

    /// `None` if it is refused for now, or if its connection is closed with no answer.
    pub async fn id_if_saved(&mut self) -> Option<u64> {
        self.answer_if_any(PATIENCE).await.filter(|answer| answer.status != 503).map(|answer| answer.id())
    }

    /// `None` if its connection is closed with no answer.
    pub async fn answer_if_any(&mut self, patience: Duration) -> Option<Answer> {
        let first_bytes = tokio::time::timeout(patience, self.0.fill_buf()).await.expect("an answer");
        first_bytes.ok().filter(|bytes| !bytes.is_empty())?;
        Some(self.answer().await)
    }

    pub async fn answer(&mut self) -> Answer {
        let read = async {
            let mut head = String::new();
            while !head.ends_with("\r\n\r\n") {
                assert_ne!(self.0.read_line(&mut head).await.unwrap(), 0, "the connection was closed with no answer");
            }
            let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
            let mut body = vec![0; length.parse().unwrap()];
            self.0.read_exact(&mut body).await.unwrap();
            let status = head.split(' ').nth(1).unwrap().parse().unwrap();
            Answer { status, body: serde_json::from_slice(&body).unwrap() }
        };
        tokio::time::timeout(PATIENCE, read).await.expect("an answer")
    }
}

impl Answer {
    #[track_caller]
    pub fn id(&self) -> u64 {
        assert_eq!(self.status, 202, "{self:?}");
        self.body["batch_id"].as_u64().unwrap()
    }

    #[track_caller]
    pub fn assert_is(&self, status: u16, words: &str) {
        let detail = self.body["detail"].as_str().unwrap_or_default();
        assert!(self.status == status && detail.contains(words), "{self:?}");
    }
}

/// Waits until the leader is receiving this many uploads.
pub async fn uploads_are_open(cluster: &Cluster, count: u32) {
    let what = format!("{count} uploads are open");
    eventually(&what, async || cluster.client.status().await.unwrap().queues[0].open == count).await;
}
