//! Uploads that are slow, on a clock that moves only when the test says.

use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket};
use tutti_client::{Client, Url};

/// More than a connection's buffers hold, so whoever has read a part has seen the client send.
const PART_BYTES: usize = 16 << 20;
/// The hedge delay of such a batch is 7.5 s, and an attempt's timeout is 40 times that.
const PARTS: usize = 4;
const SAVED: &[u8] = b"HTTP/1.1 202 \r\ncontent-length: 14\r\n\r\n{\"batch_id\":7}";

fn listen() -> (Url, TcpListener) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(1 << 18).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    (format!("http://{}", socket.local_addr().unwrap()).parse().unwrap(), socket.listen(16).unwrap())
}

/// Takes one upload, with a pause after each part, and says that it is saved.
async fn take_slowly(listener: TcpListener, is_open: bool, pause: Duration) {
    let (mut upload, mut line) = (BufReader::new(listener.accept().await.unwrap().0), String::new());
    let mut others = Vec::new();
    loop {
        line.clear();
        upload.read_line(&mut line).await.unwrap();
        if line.starts_with("GET /readyz") {
            others.push(std::mem::replace(&mut upload, BufReader::new(listener.accept().await.unwrap().0)));
        } else if line == "\r\n" {
            break;
        }
    }
    let mut part = vec![0; PART_BYTES];
    for index in 1..=PARTS {
        upload.read_exact(&mut part).await.expect("the client has broken off an upload that was moving");
        if index < PARTS {
            tokio::time::advance(pause).await;
        }
    }
    // An open batch's chunks have lengths between them, and the last is empty.
    while is_open && line != "0\r\n" {
        line.clear();
        assert!(upload.read_line(&mut line).await.unwrap() > 0);
    }
    upload.write_all(SAVED).await.unwrap();
    std::future::pending().await
}

/// How often a batch is sent, if the first of these coordinators takes it slowly and the others are paused.
async fn attempts(coordinators: usize, is_open: bool, pause: Duration) -> u32 {
    // While a blocking task runs, the clock does not move by itself. Once it does, a client that is stuck gives up.
    let (_running, ended) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || ended.recv_timeout(Duration::from_secs(240)));
    let (urls, mut listeners): (Vec<_>, Vec<_>) = (0..coordinators).map(|_| listen()).unzip();
    let client = Client::new(urls, "token", None).unwrap().with_patience(Duration::from_secs(3600));
    let batch = vec![b'x'; PARTS * PART_BYTES].into();
    let send = async {
        if !is_open {
            return client.submit(batch, "key").await;
        }
        let (mut writer, upload) = client.open_batch("key", false);
        writer.write(batch);
        writer.seal();
        upload.await
    };
    tokio::select! {
        submitted = send => submitted.unwrap().attempts,
        () = take_slowly(listeners.remove(0), is_open, pause) => unreachable!(),
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_is_moving_gets_no_rival() {
    assert_eq!(attempts(3, false, Duration::from_secs(5)).await, 1);
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_is_moving_is_not_timed_out() {
    for is_open in [false, true] {
        assert_eq!(attempts(1, is_open, Duration::from_secs(200)).await, 1);
    }
}
