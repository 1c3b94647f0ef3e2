//! Tokens: what each role may do, and adding and removing them while the cluster runs.

use rustix::process::Signal;

use crate::support::*;
use crate::upload::{Upload, uploads_are_open};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_token_can_do_what_its_role_allows_on_every_coordinator_until_it_is_removed() {
    let cluster = Cluster::start(&format!("{TINY} --coordinators 3")).await;
    let reader = add_token(&cluster, "dashboard", "read").await;
    let submitter = add_token(&cluster, "sequencer", "submit").await;
    cluster.prove(1).await;

    // Each request that passes is refused by its route, so that it changes nothing.
    let requests = [
        ("GET", "/v1/batches/9", [404, 404, 404]),
        ("POST", "/v1/batches", [403, 400, 400]),
        ("PUT", "/v1/batches/2", [403, 400, 400]),
        ("POST", "/v1/batches/1/cancel", [403, 409, 409]),
        ("POST", "/v1/workers/nobody/drain", [403, 403, 404]),
        ("POST", "/v1/a-route-to-come", [403, 403, 404]),
        ("DELETE", "/v1/batches/1", [403, 403, 405]),
    ];
    for coordinator in cluster.names("coordinator") {
        for (method, path, statuses) in requests {
            for (token, status) in [&reader, &submitter, cluster.token()].into_iter().zip(statuses) {
                let answer = ask_until_answered(&cluster, &coordinator, method, path, token).await;
                assert_eq!(answer.status(), status, "{method} {path} on {coordinator}");
            }
        }
    }

    let mut stream = ask_until_answered(&cluster, "coordinator-1", "GET", "/v1/outcomes/stream", &reader).await;
    assert!(stream.chunk().await.unwrap().is_some());
    succeeds(&mut cluster.tutti("credentials remove-token dashboard"));
    let end = async { while stream.chunk().await.is_ok_and(|chunk| chunk.is_some()) {} };
    tokio::time::timeout(PATIENCE / 2, end).await.expect("the stream ends with its token");
    until_every_coordinator_says(&cluster, &reader, 401).await;
    until_every_coordinator_says(&cluster, &submitter, 200).await;
    fails_saying(&mut cluster.tutti("credentials remove-token admin"), "the last admin token");
}

/// Copying the list may leave it missing or empty for a moment. The file `token` still holds the first admin's token.
#[tokio::test]
async fn a_list_that_is_being_replaced_lets_no_removed_token_in_and_shuts_no_other_out() {
    let cluster = Cluster::start(TINY).await;
    let successor = add_token(&cluster, "successor", "admin").await;
    succeeds(&mut cluster.tutti("credentials remove-token admin"));
    until_every_coordinator_says(&cluster, cluster.token(), 401).await;

    let list = cluster.dir().join("credentials/coordinator/tokens");
    let whole = std::fs::read_to_string(&list).unwrap();
    let times_logged = |words| cluster.log("coordinator-0").matches(words).count();
    let status_for =
        async |token| ask_until_answered(&cluster, "coordinator-0", "GET", "/v1/key", token).await.status();
    for (round, is_missing) in [(1, true), (2, false)] {
        if is_missing { std::fs::remove_file(&list) } else { std::fs::write(&list, "") }.unwrap();
        eventually("the coordinator has warned of it", async || {
            let has_warned = times_logged("keeping the tokens as they were") == round;
            assert_eq!([status_for(cluster.token()).await, status_for(&successor).await], [401, 200]);
            has_warned
        })
        .await;
        // A token that is added shows that the coordinator has read a whole list again.
        tutti_net::credentials::write_private(&list, &whole).unwrap();
        add_token(&cluster, &format!("reader-{round}"), "read").await;
    }
}

#[tokio::test]
async fn a_lost_list_does_not_bring_a_removed_token_back() {
    let mut cluster = Cluster::start(TINY).await;
    add_token(&cluster, "successor", "admin").await;
    succeeds(&mut cluster.tutti("credentials remove-token admin"));
    cluster.end("coordinator-0", Signal::KILL).await;
    std::fs::remove_file(cluster.dir().join("credentials/coordinator/tokens")).unwrap();

    cluster.restart("coordinator-0", &[]);
    eventually("the coordinator has refused to start", async || {
        let answer = cluster.request("coordinator-0", "GET", "/v1/key").send().await;
        assert!(answer.is_err(), "{answer:?}");
        has_ended(cluster.pid("coordinator-0"))
    })
    .await;
    assert!(cluster.log("coordinator-0").contains("--new-list"));

    fails_saying(&mut cluster.tutti("credentials add-token anew --role admin"), "--new-list");
    let anew = succeeds(&mut cluster.tutti("credentials add-token anew --role admin --new-list"));
    cluster.restart("coordinator-0", &[]);
    until_every_coordinator_says(&cluster, anew.trim(), 200).await;
    until_every_coordinator_says(&cluster, cluster.token(), 401).await;
}

#[tokio::test]
async fn up_says_that_its_own_token_is_not_on_a_new_list() {
    let dir = Cluster::start(TINY).await.stop(Signal::TERM).await;
    let token = succeeds(&mut tutti(dir.path(), "credentials add-token admin --role admin --new-list"));
    let said = dir.path().join("said");
    let mut up = tutti(dir.path(), &format!("up --dir . --threads 1 {TINY}"));
    let mut up = Running(up.stderr(std::fs::File::create(&said).unwrap()).spawn().unwrap());
    eventually("`tutti up` has refused to start", async || up.0.try_wait().unwrap().is_some()).await;
    assert!(std::fs::read_to_string(said).unwrap().contains("credentials/token is no longer listed"));

    std::fs::write(dir.path().join("credentials/token"), token).unwrap();
    Cluster::start_in(dir, TINY).await;
}

#[tokio::test]
async fn a_web_page_of_another_origin_can_only_read() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let from = async |origin: &str, method, path| {
        cluster.request("coordinator-0", method, path).header("origin", origin).send().await.unwrap().status()
    };
    for origin in ["http://elsewhere", "null"] {
        assert_eq!(from(origin, "POST", "/v1/workers/worker-0/revoke").await, 403);
        assert_ne!(from(origin, "GET", "/v1/key").await, 403);
    }
    assert_ne!(from(cluster.url(), "POST", "/v1/workers/nobody/drain").await, 403);
    assert!(cluster.client.status().await.unwrap().credentials.unwrap().revoked.is_empty());
}

#[tokio::test]
async fn an_upload_that_is_open_when_its_token_is_removed_saves_nothing() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let (stolen, batch) = (add_token(&cluster, "stolen", "submit").await, cluster.generate(1));
    let mut uploads = Vec::new();
    for coordinator in cluster.names("coordinator") {
        let headers = format!("authorization: Bearer {stolen}\r\ntransfer-encoding: chunked");
        let mut upload = Upload::with_headers(&cluster, &coordinator, &headers).await;
        upload.send(&batch).await;
        uploads.push(upload);
    }
    uploads_are_open(&cluster, 3).await;
    succeeds(&mut cluster.tutti("credentials remove-token stolen"));
    uploads_are_open(&cluster, 0).await;
    assert_eq!(cluster.prove(2).await.batch_id, 1);
}

/// Makes a token, and waits until every coordinator accepts it.
pub async fn add_token(cluster: &Cluster, name: &str, role: &str) -> String {
    let token = succeeds(&mut cluster.tutti(&format!("credentials add-token {name} --role {role}"))).trim().to_owned();
    until_every_coordinator_says(cluster, &token, 200).await;
    token
}

pub async fn until_every_coordinator_says(cluster: &Cluster, token: &str, status: u16) {
    for coordinator in cluster.names("coordinator") {
        let says = async || ask_until_answered(cluster, &coordinator, "GET", "/v1/key", token).await.status() == status;
        eventually(&format!("{coordinator} says {status} to the token"), says).await;
    }
}

/// The first answer other than 503, which a busy machine can cause at any time.
pub async fn ask_until_answered(
    cluster: &Cluster,
    coordinator: &str,
    method: &str,
    path: &str,
    token: &str,
) -> reqwest::Response {
    let mut answer = None;
    eventually(&format!("{coordinator} answers"), async || {
        let sent = cluster.request_as(token, coordinator, method, path).send().await;
        answer = sent.ok().filter(|answer| answer.status() != 503);
        answer.is_some()
    })
    .await;
    answer.unwrap()
}
