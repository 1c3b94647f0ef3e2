//! Uploads and answers that are slow, on a clock that moves only when the test says.

use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket};
use tutti_client::{Batch, Client, Error, Url};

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

/// While a blocking task runs, the clock does not move by itself. Once it does, a client that is stuck gives up.
fn hold_the_clock() -> std::sync::mpsc::Sender<()> {
    let (running, ended) = std::sync::mpsc::channel();
    tokio::task::spawn_blocking(move || ended.recv_timeout(Duration::from_secs(240)));
    running
}

/// How often a batch is sent, if the first of these coordinators takes it slowly and the others are paused.
async fn attempts(coordinators: usize, is_open: bool, pause: Duration) -> u32 {
    let _held = hold_the_clock();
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

/// Reads a page of outcomes that comes in three parts, 20 s apart. Its patience is 25 s, and an attempt's timeout is 30 s.
async fn read_slowly(stalls: bool) -> Result<Vec<Batch>, Error> {
    let (held, (url, listener)) = (hold_the_clock(), listen());
    let answer = async {
        let (mut connection, part) = (listener.accept().await.unwrap().0, vec![b' '; PART_BYTES]);
        connection.readable().await.unwrap();
        let head = format!("HTTP/1.1 200 \r\ntutti-ledger: 1\r\ncontent-length: {}\r\n\r\n", 3 * PART_BYTES + 2);
        connection.write_all(head.as_bytes()).await?;
        for _ in 0..3 {
            // In pieces, so that the client runs in between, however large its buffer has grown.
            for piece in part.chunks(1 << 16) {
                connection.write_all(piece).await?;
                tokio::task::yield_now().await;
            }
            tokio::time::advance(Duration::from_secs(20)).await;
        }
        if stalls {
            // The clock moves by itself from now on.
            drop(held);
            std::future::pending::<()>().await;
        }
        connection.write_all(b"[]").await?;
        std::future::pending::<std::io::Result<()>>().await
    };
    let client = Client::new(vec![url], "token", None).unwrap().with_patience(Duration::from_secs(25));
    tokio::select! {
        page = client.outcomes_after(0) => page,
        Ok(()) = answer => unreachable!(),
    }
}

#[tokio::test(start_paused = true)]
async fn an_answer_is_read_for_as_long_as_it_keeps_coming() {
    assert!(read_slowly(false).await.unwrap().is_empty());
    assert!(matches!(read_slowly(true).await, Err(Error::GaveUp { .. })));
}

/// The upload fills the link, so the questions to its coordinator are lost, while one to another gets through.
#[tokio::test(start_paused = true)]
async fn a_sealed_upload_that_is_moving_outlasts_its_coordinators_silence() {
    let (_held, (slow_url, slow), (ready_url, ready)) = (hold_the_clock(), listen(), listen());
    let routes =
        axum::Router::new().route("/readyz", axum::routing::get(async || "")).fallback(std::future::pending::<()>);
    tokio::spawn(axum::serve(ready, routes).into_future());
    let (mut writer, upload) = Client::new(vec![slow_url, ready_url], "token", None).unwrap().open_batch("key", false);
    writer.write(vec![b'x'; PARTS * PART_BYTES].into());
    writer.seal();
    tokio::select! {
        submitted = upload => assert_eq!(submitted.unwrap().attempts, 1),
        () = take_slowly(slow, true, Duration::from_secs(2)) => unreachable!(),
    }
}

#[tokio::test(start_paused = true)]
async fn a_very_slow_upload_keeps_its_link_to_itself() {
    assert_eq!(attempts(3, false, Duration::from_secs(200)).await, 1);
}

/// A coordinator that says that it is ready, and answers every upload with `answer`.
fn serve_ready<F: Future<Output = &'static str> + Send + 'static>(answer: fn(axum::body::Body) -> F) -> Url {
    let (url, listener) = listen();
    let routes = axum::Router::new().route("/readyz", axum::routing::get(async || "")).fallback(answer);
    tokio::spawn(axum::serve(listener, routes).into_future());
    url
}

fn serve_saving() -> Url {
    serve_ready(|body| async {
        axum::body::to_bytes(body, usize::MAX).await.unwrap();
        r#"{"batch_id":7}"#
    })
}

/// Moves the clock in small steps, with many turns for every task in each. So it stands still while the test is starved.
async fn turn_the_clock() {
    let _held = hold_the_clock();
    loop {
        for _ in 0..100 {
            tokio::task::yield_now().await;
        }
        std::thread::sleep(Duration::from_millis(10)); // The kernel's timers run by the real clock.
        tokio::time::advance(Duration::from_millis(100)).await;
    }
}

/// It is paused, or it answers while the upload's own connection is dead. The attempt would time out only after 97 s.
#[tokio::test(start_paused = true)]
async fn an_upload_that_stands_still_half_way_gets_a_rival() {
    tokio::spawn(turn_the_clock());
    let (paused, _listener) = listen();
    let deaf = serve_ready(|body| async move {
        let _unread = body;
        std::future::pending().await
    });
    for stalled in [paused, deaf] {
        let client = Client::new(vec![stalled, serve_saving()], "token", None).unwrap();
        let submitted = client.with_patience(Duration::from_secs(90)).submit(vec![0; PART_BYTES].into(), "key").await;
        assert_eq!(submitted.unwrap().batch_id, 7);
    }
}

/// Its pauses are longer than the hedge delay, but no longer than it has been moving. Another coordinator is ready, but
/// the link is the client's, so that one takes a body no more quickly.
#[tokio::test(start_paused = true)]
async fn an_upload_that_has_long_been_slow_may_pause_for_longer() {
    let (_held, (slow_url, slow)) = (hold_the_clock(), listen());
    let client = Client::new(vec![slow_url, serve_ready(|_| std::future::pending())], "token", None).unwrap();
    let take = async {
        let (mut upload, mut part) = (BufReader::new(slow.accept().await.unwrap().0), vec![0; PART_BYTES]);
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            upload.read_line(&mut head).await.unwrap();
        }
        for seconds in [7, 7, 13, 26] {
            upload.read_exact(&mut part).await.unwrap();
            tokio::time::advance(Duration::from_secs(seconds)).await;
        }
        upload.write_all(SAVED).await.unwrap();
        std::future::pending().await
    };
    tokio::select! {
        submitted = client.submit(vec![b'x'; PARTS * PART_BYTES].into(), "key") => {
            assert_eq!(submitted.unwrap().attempts, 1);
        }
        () = take => unreachable!(),
    }
}

/// The first coordinator answers questions at once, and takes the batch in about a minute.
#[tokio::test(start_paused = true)]
async fn a_coordinator_that_crawls_is_left_for_a_quicker_one() {
    tokio::spawn(turn_the_clock());
    let crawling = serve_ready(|body| async move {
        let mut chunks = body.into_data_stream();
        while let Some(Ok(chunk)) = futures::StreamExt::next(&mut chunks).await {
            tokio::time::sleep(Duration::from_secs_f64(chunk.len() as f64 / (1 << 20) as f64)).await;
        }
        r#"{"batch_id":1}"#
    });
    let client = Client::new(vec![crawling, serve_saving()], "token", None).unwrap();
    let submitted =
        client.with_patience(Duration::from_secs(3600)).submit(vec![0; PARTS * PART_BYTES].into(), "key").await;
    assert_eq!(submitted.unwrap().batch_id, 7);
}

/// The first poll fails after 16 s, and the outcome comes after 35 s. That is later than one poll and the client's patience.
#[tokio::test(start_paused = true)]
async fn a_wait_that_breaks_off_begins_again_with_its_whole_time() {
    let ((url, listener), began) = (listen(), tokio::time::Instant::now());
    let answer = async move || {
        let (seconds, body) = match began.elapsed().as_secs() {
            ..16 => (16, "<html>"),
            _ => (35, r#"{"batch_id": 7, "state": "failed", "reason": "no"}"#),
        };
        tokio::time::sleep_until(began + Duration::from_secs(seconds)).await;
        body
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    let client = Client::new(vec![url], "token", None).unwrap().with_patience(Duration::from_secs(10));
    tokio::select! {
        outcome = client.outcome(7) => assert_eq!(outcome.unwrap().batch_id, 7),
        () = turn_the_clock() => unreachable!(),
    }
}
