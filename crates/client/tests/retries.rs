//! The client against scripted coordinators.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use axum::http::{HeaderMap, Method, StatusCode};
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tutti_client::{Client, Error, Rewind, State, Url};

/// When each request came, and its idempotency key.
type Seen = Arc<Mutex<Vec<(Instant, String)>>>;

const GAP: (u16, &str) =
    (409, r#"{"source": "tutti", "title": "Conflict", "status": 409, "detail": "", "last_accepted": 5}"#);
const NO_SUCH_BATCH: (u16, &str) =
    (404, r#"{"source": "tutti", "title": "Not Found", "status": 404, "detail": "no batch has id 7"}"#);
const PRUNED: (u16, &str) = (410, r#"{"source": "tutti", "title": "Gone", "status": 410, "detail": ""}"#);
const UNAUTHORIZED: (u16, &str) = (401, r#"{"source": "tutti", "title": "Unauthorized", "status": 401, "detail": ""}"#);
const FORBIDDEN: (u16, &str) = (403, r#"{"source": "tutti", "title": "Forbidden", "status": 403, "detail": ""}"#);
const BUSY: (u16, &str) = (429, r#"{"source": "tutti", "title": "", "status": 429, "detail": ""}"#);
const DOWN: (u16, &str) = (503, r#"{"source": "tutti", "title": "", "status": 503, "detail": ""}"#);
const LEDGER: (&str, &str) = ("tutti-ledger", "00000000000000010000000000000001");
const SAVED: (u16, &str) = (202, r#"{"batch_id": 7}"#);

/// Gives the answers in turn, and repeats the last. Every answer names a ledger, and says `Retry-After: 1`.
async fn scripted(script: &'static [(u16, &'static str)]) -> (Url, Seen) {
    let seen = Seen::default();
    let record = seen.clone();
    let answer = async move |headers: HeaderMap| {
        let mut record = record.lock().unwrap();
        let (status, body) = script[record.len().min(script.len() - 1)];
        let key = headers.get("idempotency-key").map_or("", |key| key.to_str().unwrap());
        record.push((Instant::now(), key.to_owned()));
        (StatusCode::from_u16(status).unwrap(), [("retry-after", "1"), LEDGER], body)
    };
    let (url, listener) = silent().await;
    tokio::spawn(
        axum::serve(listener, axum::Router::new().route("/readyz", axum::routing::get("")).fallback(answer))
            .into_future(),
    );
    (url, seen)
}

/// Takes connections and never answers, like a paused process. Once dropped, it refuses them.
async fn silent() -> (Url, TcpListener) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    (format!("http://{}", listener.local_addr().unwrap()).parse().unwrap(), listener)
}

fn client(urls: &[&Url]) -> Client {
    Client::new(urls.iter().copied().cloned().collect(), "token", None).unwrap().with_patience(Duration::from_secs(20))
}

#[tokio::test]
async fn a_refused_batch_is_sent_again_with_its_key_after_the_hinted_time() {
    let (url, seen) = scripted(&[DOWN, SAVED]).await;
    let submitted = client(&[&url]).submit("batch".into(), "key").await.unwrap();
    assert_eq!((submitted.batch_id, submitted.refusals, submitted.attempts), (7, 1, 2));
    let seen = seen.lock().unwrap();
    assert!(seen[1].0 - seen[0].0 >= Duration::from_secs(1));
    assert!(seen.iter().all(|(_, key)| key == "key"));
}

#[tokio::test]
async fn a_date_in_retry_after_is_honoured() {
    let date = httpdate::HttpDate::from(SystemTime::now() + Duration::from_secs(3));
    let answer = async move || {
        let status =
            if SystemTime::now() < date.into() { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::ACCEPTED };
        (status, [("retry-after", date.to_string())], SAVED.1)
    };
    let (url, listener) = silent().await;
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    let submitted = client(&[&url]).submit("batch".into(), "key").await.unwrap();
    assert!(submitted.attempts <= 2, "{submitted:?}");
}

#[tokio::test]
async fn a_gap_is_final_unless_the_client_is_still_sending_an_earlier_batch() {
    let (url, seen) = scripted(&[GAP, GAP, SAVED]).await;
    let client = client(&[&url]);
    let alone = client.submit_as(7, "batch".into(), Rewind::No).await;
    assert!(matches!(alone, Err(Error::IdIsAhead { batch_id: 7, last_accepted: 5 })), "{alone:?}");

    let earlier = client.open_batch_as(6, Rewind::No);
    let later = tokio::spawn(client.submit_as(7, "batch".into(), Rewind::No));
    while seen.lock().unwrap().len() < 2 {
        tokio::task::yield_now().await;
    }
    drop(earlier);
    assert_eq!(later.await.unwrap().unwrap().batch_id, 7);
    // An answer for another id confirms nothing.
    assert!(matches!(client.submit_as(8, "batch".into(), Rewind::No).await, Err(Error::Malformed(_))));
}

#[tokio::test]
async fn a_gap_is_not_final_while_another_copy_of_the_batch_waits() {
    let ((slow, listener), (quick, refused)) = (silent().await, scripted(&[GAP]).await);
    let save_after_the_refusal = async move || {
        while refused.lock().unwrap().is_empty() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
        SAVED.1
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(save_after_the_refusal)).into_future());
    assert_eq!(client(&[&slow, &quick]).submit_as(7, "batch".into(), Rewind::No).await.unwrap().batch_id, 7);
}

#[tokio::test]
async fn a_gap_leaves_a_batch_in_doubt_if_a_copy_got_no_answer() {
    let ((paused, _listener), (broken, _)) = (silent().await, scripted(&[(502, "")]).await);
    let ((refusing, _), (timed_out, _)) = (scripted(&[GAP]).await, scripted(&[(503, "<html>")]).await);
    for first in [paused, broken, timed_out] {
        let answer = client(&[&first, &refusing]).submit_as(7, "batch".into(), Rewind::No).await;
        assert!(matches!(&answer, Err(Error::InDoubt(why)) if why.contains("last id given out is 5")), "{answer:?}");
    }
}

#[tokio::test]
async fn a_full_backlog_is_honoured_at_every_coordinator() {
    let (full, refused) = scripted(&[BUSY]).await;
    let (other, saved) = scripted(&[SAVED]).await;
    client(&[&full, &other]).submit("batch".into(), "key").await.unwrap();
    assert!(saved.lock().unwrap()[0].0 - refused.lock().unwrap()[0].0 >= Duration::from_secs(1));
}

#[tokio::test]
async fn paused_and_failing_coordinators_are_passed_over() {
    let (paused, _listener) = silent().await;
    let (failing, _) = scripted(&[(500, "broken")]).await;
    let (healthy, _) = scripted(&[SAVED]).await;
    assert_eq!(client(&[&paused, &failing, &healthy]).submit("batch".into(), "key").await.unwrap().batch_id, 7);
}

#[tokio::test]
async fn a_long_upload_that_has_stalled_is_sent_to_the_next_coordinator_with_its_length() {
    const BATCH_BYTES: usize = 1 << 20;
    let ((paused, _listener), (healthy, listener)) = (silent().await, silent().await);
    let save = async |headers: HeaderMap, batch: axum::body::Bytes| {
        assert!(batch.len() == BATCH_BYTES && headers["content-length"] == BATCH_BYTES.to_string());
        SAVED.1
    };
    let routes = axum::Router::new().route("/readyz", axum::routing::get(async || "")).fallback(save);
    tokio::spawn(axum::serve(listener, routes).into_future());
    assert_eq!(client(&[&paused, &healthy]).submit(vec![0; BATCH_BYTES].into(), "key").await.unwrap().batch_id, 7);
}

#[tokio::test]
async fn an_upload_that_broke_off_on_its_way_is_sent_again() {
    const BROKE_OFF: &str =
        r#"{"source":"tutti","title":"","status":408,"detail":"batch not saved: the upload broke off; send it again"}"#;
    let (url, _) = scripted(&[(408, BROKE_OFF), SAVED]).await;
    assert_eq!(client(&[&url]).submit("batch".into(), "key").await.unwrap().attempts, 2);
}

#[tokio::test]
async fn a_rejection_is_final_and_explained() {
    let (url, seen) = scripted(&[(
        422,
        r#"{"source": "tutti", "title": "Unprocessable", "status": 422, "detail": "another circuit"}"#,
    )])
    .await;
    let error = client(&[&url]).submit("batch".into(), "key").await.unwrap_err();
    assert!(matches!(error, Error::Rejected { status: 422, detail, .. } if detail == "another circuit"));
    assert_eq!(seen.lock().unwrap().len(), 1);
}

#[tokio::test]
async fn one_coordinators_stale_list_of_tokens_stops_no_request() {
    const FAILED: (u16, &str) = (200, r#"{"batch_id": 7, "state": "failed", "reason": "payment 3"}"#);
    for script in [&[UNAUTHORIZED], &[FORBIDDEN]] {
        let (stale, _) = scripted(script).await;
        let (healthy, _) = scripted(&[SAVED, (500, "restarting"), FAILED]).await;
        let client = client(&[&stale, &healthy]);
        assert_eq!(client.submit("batch".into(), "key").await.unwrap().batch_id, 7);
        assert!(client.outcome(7).await.unwrap().state.is_final());
    }
}

#[tokio::test]
async fn a_token_that_every_coordinator_denies_is_rejected() {
    let (first, _) = scripted(&[UNAUTHORIZED]).await;
    let (second, _) = scripted(&[(500, "restarting"), UNAUTHORIZED]).await;
    assert!(matches!(client(&[&first, &second]).status().await, Err(Error::Rejected { status: 401, .. })));
}

#[tokio::test]
async fn an_outcome_comes_from_whoever_has_it() {
    let (paused, _listener) = silent().await;
    let (healthy, _) = scripted(&[
        (200, r#"{"batch_id": 7, "state": "proving"}"#),
        (200, r#"{"batch_id": 7, "state": "failed", "reason": "payment 3"}"#),
    ])
    .await;
    let batch = client(&[&paused, &healthy]).outcome(7).await.unwrap();
    assert_eq!(batch.state, State::Failed { reason: "payment 3".into() });
}

#[tokio::test]
async fn an_outcome_that_a_restore_has_lost_is_no_failure() {
    let (url, _) = scripted(&[(200, r#"{"batch_id": 7, "state": "failed", "reason": "", "lost": true}"#)]).await;
    assert!(client(&[&url]).outcome(7).await.unwrap_err().to_string().contains("may have been proven"));
}

#[tokio::test]
async fn a_follower_stops_if_its_last_outcome_is_gone_or_changed_but_not_if_it_is_pruned() {
    const PAGE: (u16, &str) = (200, r#"[{"batch_id": 1, "state": "failed", "reason": "a"}]"#);
    const EMPTY: (u16, &str) = (200, "[]");
    for (script, goes_on) in [
        (&[PAGE, EMPTY, (200, r#"{"batch_id": 1, "state": "failed", "reason": "a"}"#)], true),
        (&[PAGE, EMPTY, PRUNED], true),
        (&[PAGE, EMPTY, NO_SUCH_BATCH], false),
        (&[PAGE, EMPTY, (200, r#"{"batch_id": 1, "state": "proving"}"#)], false),
        (&[PAGE, EMPTY, (200, r#"{"batch_id": 1, "state": "failed", "reason": "b"}"#)], false),
    ] {
        let mut follower = client(&[&scripted(script).await.0]).follow(0);
        assert_eq!(follower.next_page().await.unwrap().len(), 1);
        match follower.next_page().await {
            Ok(page) => assert!(goes_on && page.is_empty()),
            Err(error) => assert!(!goes_on && matches!(error, Error::WentBack { batch_id: 1 }), "{error}"),
        }
    }
}

#[tokio::test]
async fn patience_ends() {
    let (paused, _listener) = silent().await;
    let error = client(&[&paused]).with_patience(Duration::from_millis(300)).status().await.unwrap_err();
    assert!(matches!(error, Error::GaveUp { .. }));
}

#[tokio::test]
async fn a_rejection_keeps_the_doubt_of_an_earlier_attempt() {
    const TOO_LARGE: (u16, &str) =
        (413, r#"{"source": "tutti", "title": "Too Large", "status": 413, "detail": "too large"}"#);
    let is_in_doubt = async |first: &Url, script| {
        let (second, _) = scripted(script).await;
        let error = client(&[first, &second]).submit("batch".into(), "key").await.unwrap_err();
        assert!(matches!(error, Error::Rejected { .. }), "{error}");
        error.to_string().contains("may have taken effect")
    };
    let (paused, _listener) = silent().await;
    assert!(is_in_doubt(&paused, &[TOO_LARGE]).await);
    assert!(is_in_doubt(&scripted(&[(502, "the answer was lost")]).await.0, &[TOO_LARGE]).await);
    assert!(is_in_doubt(&scripted(&[DOWN, UNAUTHORIZED]).await.0, &[UNAUTHORIZED]).await);

    let (only, _) = scripted(&[BUSY, TOO_LARGE]).await;
    let error = client(&[&only]).submit("batch".into(), "key").await.unwrap_err();
    assert_eq!(error.to_string(), "the cluster answered 413: too large");
}

#[tokio::test]
async fn a_strangers_page_confirms_no_change() {
    for script in [&[(200, "<html>")], &[(200, "")], &[(200, r#"{"batch_id": 8, "draining": "another"}"#)]] {
        let client = client(&[&scripted(script).await.0]).with_patience(Duration::from_secs(1));
        assert!(client.cancel(7).await.is_err());
        assert!(client.drain("worker").await.is_err());
        assert!(client.remove_queue("queue").await.is_err());
        assert!(client.switch_keys("keys", false).await.is_err());
    }
}

#[tokio::test]
async fn a_gateway_with_no_route_denies_no_batch() {
    const WAITS: (u16, &str) = (200, r#"{"batch_id": 7, "state": "proving"}"#);
    let (url, _) = scripted(&[(404, "no route"), (410, ""), (409, "{}"), (422, r#"{"detail": ""}"#), WAITS]).await;
    assert_eq!(client(&[&url]).batch(7).await.unwrap().batch_id, 7);
    const NO_ROUTE: &str =
        r#"{"type": "about:blank", "title": "Not Found", "status": 404, "detail": "No route matches."}"#;
    let (url, _) = scripted(&[(404, NO_ROUTE), WAITS]).await;
    assert_eq!(client(&[&url]).batch(7).await.unwrap().batch_id, 7);
}

#[tokio::test]
async fn no_gateways_answer_ends_a_batch() {
    const CUT_OFF: (u16, &str) =
        (499, r#"{"source": "tutti", "title": "Client Closed Request", "status": 499, "detail": ""}"#);
    const PAGES: [(u16, &str); 9] =
        [(499, ""), CUT_OFF, (400, "<html>"), (401, ""), (403, ""), (413, ""), (302, ""), (200, "<html>"), SAVED];
    let whole = client(&[&scripted(&PAGES).await.0]).submit("batch".into(), "key").await.unwrap();
    let (writer, upload) = client(&[&scripted(&PAGES).await.0]).open_batch_as(7, Rewind::No);
    writer.seal();
    assert_eq!([whole.batch_id, upload.await.unwrap().batch_id], [7, 7]);
}

/// The repeat of a saved batch was damaged on its way, and so looked like another batch.
#[tokio::test]
async fn an_open_batch_is_sent_twice_before_its_id_counts_as_taken() {
    const TAKEN: (u16, &str) =
        (409, r#"{"source": "tutti", "title": "Conflict", "status": 409, "detail": "", "last_accepted": 7}"#);
    let send = async |script| {
        let (writer, upload) = client(&[&scripted(script).await.0]).open_batch_as(7, Rewind::No);
        writer.seal();
        upload.await
    };
    assert_eq!(send(&[TAKEN, SAVED]).await.unwrap().batch_id, 7);
    assert!(matches!(send(&[TAKEN]).await, Err(Error::IdIsTaken { .. })));
}

/// The stray coordinator is behind a gateway that drops the request's header.
#[tokio::test]
async fn a_client_that_names_its_ledger_takes_no_answer_from_another() {
    const LEDGERS: [&str; 2] = ["00000000000000010000000000000001", "00000000000000020000000000000002"];
    let mut urls = Vec::new();
    for (batch_id, ledger) in (1..).zip(LEDGERS) {
        let answer = async move |headers: HeaderMap| {
            assert_eq!(headers["tutti-ledger"], LEDGERS[1]);
            ([("tutti-ledger", ledger)], format!(r#"{{"batch_id": {batch_id}}}"#))
        };
        let (url, listener) = silent().await;
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
        urls.push(url);
    }
    let client = client(&[&urls[0], &urls[1]]).with_ledger(LEDGERS[1].parse().ok());
    assert_eq!(client.submit("batch".into(), "key").await.unwrap().batch_id, 2);
}

/// A copy that was held up could cancel the batch that gets this id later.
#[tokio::test]
async fn no_cancel_is_sent_for_an_id_that_has_not_been_given_out() {
    let (url, listener) = silent().await;
    let answer = async |method: Method| {
        let (status, body) = if method == Method::GET { NO_SUCH_BATCH } else { GAP };
        (StatusCode::from_u16(status).unwrap(), body)
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    let refusal = client(&[&url]).cancel(7).await;
    assert!(matches!(refusal, Err(Error::Rejected { status: 404, may_have_acted: false, .. })), "{refusal:?}");
}

#[tokio::test]
async fn no_redirect_is_followed() {
    let (elsewhere, seen) = scripted(&[SAVED]).await;
    let (gateway, listener) = silent().await;
    let redirect = async move || axum::response::Redirect::to(elsewhere.as_str());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(redirect)).into_future());
    let client = client(&[&gateway, &scripted(&[NO_SUCH_BATCH]).await.0]);
    assert!(matches!(client.cancel(7).await, Err(Error::Rejected { status: 404, .. })));
    assert!(seen.lock().unwrap().is_empty());
}

#[tokio::test]
async fn a_workers_name_reaches_its_route_whole() {
    let (url, listener) = silent().await;
    let drain = async |axum::extract::Path(name): axum::extract::Path<String>| {
        assert_eq!(name, "rack 1/a?#");
        axum::Json(tutti_client::api::Draining { draining: name })
    };
    let routes = axum::Router::new().route("/v1/workers/{name}/drain", axum::routing::post(drain));
    tokio::spawn(axum::serve(listener, routes).into_future());
    client(&[&url]).drain("rack 1/a?#").await.unwrap();
}

#[tokio::test]
async fn a_name_that_would_lead_to_another_route_is_not_sent() {
    let (url, seen) = scripted(&[SAVED]).await;
    for name in ["..", ".", ""] {
        let (client, queue) = (client(&[&url]), client(&[&url]).for_queue(name));
        let (writer, upload) = queue.open_batch("key", false);
        writer.seal();
        for result in [
            queue.submit("batch".into(), "key").await.map(drop),
            upload.await.map(drop),
            queue.cancel(7).await,
            queue.status().await.map(drop),
            queue.remove_keys("v2").await,
            client.add_queue(name, &Default::default()).await.map(drop),
            client.remove_queue(name).await,
            client.switch_keys(name, false).await,
            client.drain(name).await,
            client.revoke(name).await.map(drop),
        ] {
            assert!(matches!(result, Err(Error::Settings(_))), "{name:?}: {result:?}");
        }
    }
    assert!(seen.lock().unwrap().is_empty());
}

#[tokio::test]
async fn a_queues_name_reaches_its_route_whole() {
    for name in ["a/../b", "a?x", "a#x", "a\\..", "%2e%2e", ".\t.", "..."] {
        let (url, listener) = silent().await;
        let save = async move |axum::extract::Path(queue): axum::extract::Path<String>| {
            if queue == name { SAVED.1 } else { "another queue" }
        };
        let routes = axum::Router::new().route("/v1/queues/{queue}/batches", axum::routing::post(save));
        tokio::spawn(axum::serve(listener, routes).into_future());
        client(&[&url]).for_queue(name).submit("batch".into(), "key").await.expect(name);
    }
}

#[tokio::test]
async fn mutated_answers_neither_panic_nor_hang() {
    let (url, listener) = silent().await;
    tokio::spawn(async move {
        let body = r#"{"batch_id": 7, "state": "published", "public_inputs": ["0x00"], "proof": "0x", "detail": "é"}"#;
        for mut rng in (0..).map(rand_chacha::ChaCha8Rng::seed_from_u64) {
            let (status, length) = ([200, 404, 429, 503][rng.random_range(0..4)], body.len());
            let head = format!("HTTP/1.1 {status} \r\nretry-after: {}\r\ncontent-length: {length}", u64::MAX);
            let mut answer = format!("{head}\r\nconnection: close\r\n\r\n{body}").into_bytes();
            let at = rng.random_range(0..answer.len());
            answer[at] = rng.random();
            let (mut stream, _) = listener.accept().await.unwrap();
            let _ = stream.read(&mut [0; 1024]).await;
            let _ = stream.write_all(&answer).await;
        }
    });
    let client = client(&[&url]).with_patience(Duration::from_millis(500));
    for _ in 0..10 {
        futures::future::join_all((0..100).map(|_| client.batch(7))).await;
    }
}

#[test]
fn a_ca_file_with_no_certificate_is_refused() {
    let client = Client::new(vec!["https://a:7700".parse().unwrap()], "token", Some(b"not PEM"));
    assert!(client.is_err_and(|error| error.to_string().contains("has no certificate")));
}

#[tokio::test]
async fn a_queue_that_is_unknown_or_misnamed_is_not_asked_for_again() {
    const UNKNOWN: &str =
        r#"{"source": "tutti", "title": "Not Found", "status": 404, "detail": "there is no queue `a`"}"#;
    const MISNAMED: &str =
        r#"{"source": "tutti", "title": "Not Found", "status": 404, "detail": "a queue's name has 1 to 32 letters"}"#;
    let (url, _) = scripted(&[(404, UNKNOWN), (404, MISNAMED)]).await;
    for _ in 0..2 {
        assert!(matches!(client(&[&url]).batch(7).await, Err(Error::Rejected { status: 404, .. })));
    }
}

/// What a gateway may say, with any status: pages, JSON, and a problem document of its own.
fn gateways_bodies(status: u16) -> [String; 6] {
    let problem = format!(
        r#"{{"type": "about:blank", "title": "", "status": {status}, "detail": "no batch has id 7", "last_accepted": 7}}"#
    );
    ["".into(), "<html>Back soon</html>".into(), "{}".into(), "[]".into(), r#"{"status": "ok"}"#.into(), problem]
}

/// A coordinator's denial follows each such answer, and must be what ends the call.
#[tokio::test]
async fn no_answer_of_a_gateways_ends_any_call() {
    type Call = fn(Client) -> futures::future::BoxFuture<'static, Result<(), Error>>;
    macro_rules! calls {
        ($client:ident: $($call:expr,)*) => {
            [$((stringify!($call), (|$client| Box::pin(async move { $call.await.map(drop) })) as Call)),*]
        };
    }
    let calls = calls![client:
        client.submit("batch".into(), "key"),
        client.submit_as(7, "batch".into(), Rewind::No),
        { let (writer, upload) = client.open_batch("key", false); writer.seal(); upload },
        client.batch(7),
        client.outcome(7),
        client.outcomes_after(0),
        client.follow(0).wait(),
        client.cancel(7),
        client.last_proof(),
        client.at_least(9).status(),
        client.snapshot(),
        client.timeline(7),
        client.drain("worker"),
        client.revoke("worker"),
        client.key_sets(),
        client.verifying_key(),
        client.verifying_keys(),
        client.add_keys("keys"),
        client.switch_keys("keys", false),
        client.remove_keys("keys"),
        client.queues(),
        client.add_queue("queue", &Default::default()),
        client.set_queue("queue", &Default::default()),
        client.remove_queue("queue"),
        client.get::<serde_json::Value>("v1/status"),
    ];
    let statuses =
        [200, 202, 204, 302, 400, 401, 403, 404, 405, 408, 409, 410, 412, 413, 422, 429, 499, 500, 502, 503, 504];
    for (name, call) in calls {
        let answers = statuses.iter().flat_map(|&status| gateways_bodies(status).map(|body| (status, body)));
        let tries = answers.map(async |(status, body)| {
            let what = format!("{name}: {status} {body}");
            let first = Arc::new(Mutex::new(Some((status, body))));
            let answer = async move || {
                let (status, body) = first.lock().unwrap().take().unwrap_or((UNAUTHORIZED.0, UNAUTHORIZED.1.into()));
                (StatusCode::from_u16(status).unwrap(), body)
            };
            let (url, listener) = silent().await;
            let routes = axum::Router::new().route("/readyz", axum::routing::get("")).fallback(answer);
            let server = tokio::spawn(axum::serve(listener, routes).into_future());
            let ended = call(client(&[&url]).with_patience(Duration::from_secs(600))).await;
            server.abort();
            let Err(Error::Rejected { status: 401, detail, may_have_acted }) = ended else {
                panic!("{what}: {ended:?}")
            };
            assert!(detail.is_empty() && (may_have_acted || !name.contains("submit")), "{what}");
        });
        futures::future::join_all(tries).await;
    }
}

#[tokio::test]
async fn a_gateways_hint_holds_up_no_other_coordinator() {
    let (gateway, listener) = silent().await;
    let limit = async || (StatusCode::TOO_MANY_REQUESTS, [("retry-after", "3600")]);
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(limit)).into_future());
    client(&[&gateway, &scripted(&[SAVED]).await.0]).submit("batch".into(), "key").await.unwrap();
}

#[tokio::test]
async fn a_batch_is_sent_whole_after_any_answer_of_a_gateways_to_its_rest() {
    // A 100 is no answer, and the connection then ends.
    for status in [405, 502, 503, 100].map(|status| StatusCode::from_u16(status).unwrap()) {
        let methods = Arc::new(Mutex::new(Vec::new()));
        let answer = async move |method: Method, _: axum::body::Bytes| {
            let mut methods = methods.lock().unwrap();
            methods.push(method.clone());
            let (status, body) = match method {
                Method::GET => (StatusCode::NO_CONTENT, ""),
                Method::PUT if methods.contains(&Method::PATCH) => (StatusCode::ACCEPTED, SAVED.1),
                _ => (status, ""),
            };
            (status, [("upload-offset", "1000")], body)
        };
        let (url, listener) = silent().await;
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
        let batch = vec![0; tutti_client::api::RESUMABLE_BYTES_MIN];
        client(&[&url]).submit_as(7, batch.into(), Rewind::No).await.unwrap();
    }
}

#[tokio::test]
async fn a_follower_gets_the_published_outcomes_while_the_archive_is_down() {
    let answer = async |uri: axum::http::Uri| {
        let (status, body) = match uri.query() {
            Some("after=0&limit=1") => (200, r#"[{"batch_id": 1, "state": "failed", "reason": ""}]"#),
            Some("after=1&limit=1") => (200, r#"[{"batch_id": 2, "state": "failed", "reason": ""}]"#),
            _ => DOWN,
        };
        (StatusCode::from_u16(status).unwrap(), body)
    };
    let (url, listener) = silent().await;
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    let read = async || client(&[&url]).with_patience(Duration::from_secs(1)).follow(0).next_page().await;
    // A stall of this machine can cut one try short.
    for _ in 0..20 {
        if read().await.is_ok_and(|page| page.len() == 2) {
            return;
        }
    }
    panic!("the outcomes were never read");
}
