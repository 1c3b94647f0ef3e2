//! Open batches, against coordinators whose every move the test makes.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use axum::http::{HeaderMap, StatusCode};
use axum::routing::{get, post};
use futures::StreamExt;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use tutti_client::{Client, Error, Url};

const MALFORMED: (u16, &str) =
    (400, r#"{"source": "tutti", "title": "Bad Request", "status": 400, "detail": "no batch"}"#);

struct Coordinator {
    url: Url,
    uploads: mpsc::UnboundedReceiver<Upload>,
    is_paused: Arc<AtomicBool>,
    /// What it says of its role, and of how much it holds.
    role: Arc<Mutex<&'static str>>,
    offset: Arc<Mutex<usize>>,
}

struct Upload {
    headers: HeaderMap,
    body: BodyDataStream,
    answer: oneshot::Sender<(u16, &'static str)>,
}

impl Coordinator {
    async fn start() -> Self {
        Self::answering_after(Duration::ZERO).await
    }

    async fn answering_after(delay: Duration) -> Self {
        let (sender, uploads) = mpsc::unbounded_channel();
        let submit = async move |headers: HeaderMap, body: Body| {
            assert_eq!(headers["idempotency-key"], "key");
            assert!(!headers.contains_key("trailer"));
            let (answer, answered) = oneshot::channel();
            sender.send(Upload { headers, body: body.into_data_stream(), answer }).unwrap();
            let (status, text) = answered.await.unwrap_or((500, ""));
            (StatusCode::from_u16(status).unwrap(), text)
        };
        let is_paused = Arc::new(AtomicBool::new(false));
        let is_silent = is_paused.clone();
        let (role, offset): (Arc<Mutex<&str>>, Arc<Mutex<usize>>) = Default::default();
        let (own_role, held) = (role.clone(), offset.clone());
        let readyz = async move || {
            if is_silent.load(Ordering::Relaxed) {
                std::future::pending::<()>().await;
            }
            tokio::time::sleep(delay).await;
            [("tutti-role", *own_role.lock().unwrap())]
        };
        let resuming = get(async move || [("upload-offset", *held.lock().unwrap())]).patch(submit.clone());
        let routes = axum::Router::new().route("/v1/batches", post(submit)).route("/v1/uploads", resuming);
        let routes = routes.route("/readyz", get(readyz));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        tokio::spawn(axum::serve(listener, routes).into_future());
        Coordinator { url, uploads, is_paused, role, offset }
    }

    /// The next upload, which must start with `text`.
    async fn receives(&mut self, text: &str) -> Upload {
        let mut upload = self.uploads.recv().await.unwrap();
        upload.goes_on_with(text).await;
        upload
    }
}

impl Upload {
    async fn goes_on_with(&mut self, text: &str) {
        let mut read = Vec::new();
        while read.len() < text.len() {
            read.extend(self.body.next().await.unwrap().unwrap());
        }
        assert_eq!(read, text.as_bytes());
    }

    async fn expect_break(mut self) {
        assert!(self.body.next().await.unwrap().is_err());
    }

    async fn expect_seal_and_save(mut self) {
        assert!(self.body.next().await.is_none());
        self.answer.send((202, r#"{"batch_id": 7}"#)).unwrap();
    }
}

fn client(coordinators: &[&Coordinator]) -> Client {
    Client::new(coordinators.iter().map(|coordinator| coordinator.url.clone()).collect(), "token", None).unwrap()
}

#[tokio::test]
async fn each_part_arrives_before_the_next_is_written() {
    let mut only = Coordinator::start().await;
    let (mut writer, upload) = client(&[&only]).open_batch("key", false);
    let submitted = tokio::spawn(upload);
    writer.write("one".into());
    let mut upload = only.receives("one").await;
    writer.write("".into());
    writer.write("two".into());
    upload.goes_on_with("two").await;
    writer.seal();
    upload.expect_seal_and_save().await;
    let submitted = submitted.await.unwrap().unwrap();
    assert_eq!((submitted.batch_id, submitted.attempts), (7, 1));
}

#[tokio::test]
async fn after_a_refusal_or_a_failure_the_body_is_sent_from_its_start() {
    let mut only = Coordinator::start().await;
    let (mut writer, upload) = client(&[&only]).open_batch("key", false);
    let submitted = tokio::spawn(upload);
    let mut written = String::new();
    for status in [503, 429, 408, 500] {
        writer.write(status.to_string().into());
        written += &status.to_string();
        let Upload { mut body, answer, .. } = only.receives(&written).await;
        let problem = format!(r#"{{"source": "tutti", "title": "", "status": {status}, "detail": ""}}"#);
        answer.send((status, problem.leak())).unwrap();
        assert!(body.next().await.unwrap().is_err(), "the refused copy is broken off");
    }
    writer.seal();
    only.receives(&written).await.expect_seal_and_save().await;
    let submitted = submitted.await.unwrap().unwrap();
    assert_eq!((submitted.attempts, submitted.refusals), (5, 2));
}

#[tokio::test]
async fn a_paused_coordinator_loses_the_batch_before_the_seal() {
    let (mut first, mut second) = (Coordinator::start().await, Coordinator::start().await);
    // The move takes longer than this patience, which must not run while the batch is open.
    let (mut writer, upload) =
        client(&[&first, &second]).with_patience(Duration::from_millis(1)).open_batch("key", false);
    let submitted = tokio::spawn(upload);
    writer.write("one".into());
    let old = first.receives("one").await;
    first.is_paused.store(true, Ordering::Relaxed);
    let mut new = second.receives("one").await;
    old.expect_break().await;
    writer.write("two".into());
    new.goes_on_with("two").await;
    writer.seal();
    assert!(matches!(submitted.await.unwrap(), Err(Error::GaveUp { .. })));
}

#[tokio::test]
async fn the_coordinator_that_says_it_leads_is_preferred_though_another_is_silent() {
    let (paused, mut leader) = (Coordinator::start().await, Coordinator::start().await);
    paused.is_paused.store(true, Ordering::Relaxed);
    *leader.role.lock().unwrap() = "leader";
    let client = client(&[&paused, &leader]);
    // A search gives up after a time, which a starved machine may pass.
    for _ in 0..3 {
        client.prefer_leader().await;
    }
    let (mut writer, upload) = client.open_batch("key", false);
    tokio::spawn(upload);
    writer.write("one".into());
    leader.receives("one").await;
    assert!(paused.uploads.is_empty());
}

/// It answers at once, so only its role shows that it is of no use.
#[tokio::test]
async fn an_open_batch_goes_from_a_leader_that_is_cut_off_straight_to_the_next() {
    let (mut old, standby, mut new) =
        (Coordinator::start().await, Coordinator::start().await, Coordinator::start().await);
    *old.role.lock().unwrap() = "cut-off";
    *new.role.lock().unwrap() = "leader";
    standby.is_paused.store(true, Ordering::Relaxed);
    let (mut writer, upload) = client(&[&old, &standby, &new]).open_batch("key", false);
    let submitted = tokio::spawn(upload);
    writer.write("one".into());
    let _first_copy = old.uploads.recv().await;
    let upload = new.receives("one").await;
    writer.seal();
    upload.expect_seal_and_save().await;
    assert_eq!(submitted.await.unwrap().unwrap().batch_id, 7);
    assert!(standby.uploads.is_empty());
}

#[tokio::test]
async fn a_large_batch_is_resumed_where_its_coordinator_says_and_is_sent_whole_if_that_is_refused() {
    let mut only = Coordinator::start().await;
    let (mut writer, upload) = client(&[&only]).open_batch("key", false);
    let (submitted, text) = (tokio::spawn(upload), "x".repeat(1 << 20) + "0123456789");
    [&text[..7], &text[7..]].into_iter().for_each(|part| writer.write(part.to_owned().into()));
    let mut upload = only.receives(&text).await;
    // The last offset is beyond the body.
    for (offset, status, from) in
        [(3, 500, 3), (text.len() - 4, 500, text.len() - 4), (text.len() + 1, 500, 0), (9, 500, 9), (9, 405, 0)]
    {
        *only.offset.lock().unwrap() = offset;
        upload.answer.send((status, "")).unwrap();
        upload = only.receives(&text[from..]).await;
        let digest = (from > 0).then(|| tutti_client::api::ContentDigest::of(&text.as_bytes()[..from]).to_string());
        assert_eq!(upload.headers.get("tutti-prefix-digest").map(|it| it.to_str().unwrap()), digest.as_deref());
    }
    writer.seal();
    upload.expect_seal_and_save().await;
    assert_eq!(submitted.await.unwrap().unwrap().batch_id, 7);
}

#[tokio::test]
async fn a_sealed_batch_with_no_answer_goes_to_another_coordinator_too() {
    let (mut first, mut second) = (Coordinator::start().await, Coordinator::start().await);
    let (mut writer, upload) = client(&[&first, &second]).open_batch("key", false);
    let submitted = tokio::spawn(upload);
    writer.write("one".into());
    let _unanswered = first.receives("one").await;
    writer.seal();
    second.receives("one").await.expect_seal_and_save().await;
    assert_eq!(submitted.await.unwrap().unwrap().batch_id, 7);
}

#[tokio::test]
async fn a_rejection_ends_the_upload_before_the_seal() {
    let mut only = Coordinator::start().await;
    let (mut writer, upload) = client(&[&only]).open_batch("key", false);
    let submitted = tokio::spawn(upload);
    writer.write("one".into());
    for _ in 0..2 {
        let upload = only.receives("one").await;
        upload.answer.send(MALFORMED).unwrap();
    }
    assert!(matches!(submitted.await.unwrap(), Err(Error::Rejected { status: 400, .. })));
}

#[tokio::test]
async fn a_rejection_of_one_copy_is_not_final() {
    let mut only = Coordinator::start().await;
    let (mut writer, upload) = client(&[&only]).open_batch("key", false);
    let submitted = tokio::spawn(upload);
    writer.write("one".into());
    let damaged = only.receives("one").await;
    damaged.answer.send(MALFORMED).unwrap();
    let sound = only.receives("one").await;
    writer.seal();
    sound.expect_seal_and_save().await;
    assert_eq!(submitted.await.unwrap().unwrap().batch_id, 7);
}

#[tokio::test]
async fn an_abandoned_batch_never_looks_sealed() {
    let mut only = Coordinator::start().await;
    let (mut writer, upload) = client(&[&only]).open_batch("key", false);
    let submitted = tokio::spawn(upload);
    writer.write("one".into());
    let upload = only.receives("one").await;
    drop(writer);
    upload.expect_break().await;
    assert!(matches!(submitted.await.unwrap(), Err(Error::Abandoned)));
}

#[tokio::test]
async fn an_open_batch_leaves_a_coordinator_that_stays_slow() {
    let mut slow = Coordinator::answering_after(Duration::from_millis(400)).await;
    let mut quick = Coordinator::start().await;
    let (mut writer, upload) = client(&[&slow, &quick]).open_batch("key", false);
    let submitted = tokio::spawn(upload);
    writer.write("one".into());
    let moves = async {
        slow.receives("one").await.expect_break().await;
        quick.receives("one").await
    };
    let upload = tokio::time::timeout(Duration::from_secs(120), moves).await.expect("the batch moves");
    writer.seal();
    upload.expect_seal_and_save().await;
    assert_eq!(submitted.await.unwrap().unwrap().batch_id, 7);
}

/// Its hedge delay is over ten minutes. Its parts share their memory.
async fn a_huge_sealed_batch_gets_a_rival_beside(mut first: Coordinator) {
    let mut second = Coordinator::start().await;
    let client = client(&[&first, &second]).with_patience(Duration::from_secs(3600));
    let (mut writer, upload) = client.open_batch("key", false);
    let part = bytes::Bytes::from(vec![0; 1 << 20]);
    (0..6000).for_each(|_| writer.write(part.clone()));
    writer.seal();
    tokio::spawn(upload);
    let both = async { (first.uploads.recv().await, second.uploads.recv().await) };
    assert!(tokio::time::timeout(Duration::from_secs(120), both).await.is_ok(), "the batch waits for its hedge delay");
}

#[tokio::test]
async fn a_sealed_batch_does_not_wait_for_a_coordinator_that_stays_slow() {
    a_huge_sealed_batch_gets_a_rival_beside(Coordinator::answering_after(Duration::from_millis(400)).await).await;
}

#[tokio::test]
async fn a_sealed_batch_does_not_wait_for_a_coordinator_that_is_cut_off() {
    let silent = Coordinator::start().await;
    silent.is_paused.store(true, Ordering::Relaxed);
    a_huge_sealed_batch_gets_a_rival_beside(silent).await;
}
