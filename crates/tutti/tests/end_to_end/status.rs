//! The status does not mislead after a change of leader, and a client can tell which ledger has answered it.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;
use tutti_api::{CopyKind, LEDGER_HEADER};
use tutti_client::QueueSettings;

use crate::support::*;

const LONE: &str = "coordinator-0";

#[tokio::test]
async fn a_request_for_another_ledger_gets_no_answer_and_saves_nothing() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    cluster.prove(1).await;
    let (own, other) = (cluster.client.status().await.unwrap().ledger_id, "1".repeat(32));
    let body = cluster.generate(2);
    for name in cluster.names("coordinator") {
        let ask = async |method, path, id: &str| {
            let request = cluster.request(&name, method, path).header(LEDGER_HEADER, id);
            if method == "POST" { request.body(body.clone()) } else { request }.send().await.unwrap()
        };
        eventually("it serves its own ledger", async || ask("GET", "/v1/status", &own).await.status() == 200).await;
        assert_eq!(ask("GET", "/v1/batches/1", &own).await.headers()[LEDGER_HEADER], own);
        assert_eq!(ask("GET", "/v1/batches/1", "mine").await.status(), 400);
        for (method, path) in [("GET", "/v1/batches/1"), ("GET", "/v1/batches/9"), ("POST", "/v1/batches")] {
            let answer = ask(method, path, &other).await;
            assert_eq!(answer.status(), 503, "{path}");
            assert!(answer.text().await.unwrap().contains(&own));
        }
    }
    assert_eq!(cluster.client.status().await.unwrap().last_accepted, 1);
}

#[tokio::test]
async fn the_status_shows_the_age_of_each_copys_last_answer() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3 --members 3")).await;
    let status = async || cluster.client.status().await.unwrap();
    eventually("every copy and member works", async || {
        let status = status().await;
        status.copies.iter().all(|it| it.works) && status.ledger.iter().filter(|it| it.works).count() == 3
    })
    .await;
    let kinds = Vec::from_iter(status().await.copies.iter().map(|copy| copy.kind));
    assert_eq!(kinds, [CopyKind::Archive, CopyKind::Mirror, CopyKind::Mirror, CopyKind::Mirror]);

    let standby = cluster.standbys().await.remove(0);
    cluster.signal_with_children(&standby, Signal::STOP);
    cluster.signal_with_children("ledger-2", Signal::STOP);
    let paused = std::time::Instant::now();
    eventually("both count as down", async || {
        let paused_ms = paused.elapsed().as_millis() as u64;
        let status = status().await;
        let (mirror, member) = (status.copies.iter().find(|copy| copy.name == standby).unwrap(), &status.ledger[2]);
        assert_ne!(member.silent_ms, Some(0), "{member:?}");
        assert!(paused_ms < 2000 || mirror.silent_ms.is_none_or(|ms| ms > 1000), "{mirror:?}");
        !mirror.works && !member.works
    })
    .await;
}

/// A file in the place of the bodies' folder refuses every body and no entry, as a nearly full quota does.
#[tokio::test]
async fn a_new_leader_admits_nothing_until_the_archive_takes_a_body_again() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let (leader, bodies) = (cluster.leader().await, cluster.archive().join("chain/bodies"));
    let is_admitting = async || cluster.client.status().await.unwrap().admitting;
    fs::write(&bodies, "").unwrap();
    let refusal = cluster.request(&leader, "POST", "/v1/batches").body(cluster.generate(1)).send().await.unwrap();
    assert_eq!(refusal.status(), 503);
    assert!(!is_admitting().await);
    let has_hint = |name: &String| {
        fs::read(cluster.data_dir(name).join("hints"))
            .is_ok_and(|it| String::from_utf8_lossy(&it).contains("refused-bodies"))
    };
    eventually("every coordinator has heard of it", async || cluster.names("coordinator").iter().all(has_hint)).await;

    cluster.end(&leader, Signal::KILL).await;
    cluster.ready().await;
    assert!(!is_admitting().await && cluster.has_problem("did not take this queue's last body").await);
    fs::remove_file(bodies).unwrap();
    eventually("the leader has found room by itself", is_admitting).await;
    assert_eq!(cluster.prove(1).await.batch_id, 1);
}

/// A folder in the place of its cache keeps a standby building that cache for ever.
#[tokio::test]
async fn a_standby_that_is_building_its_cache_says_everywhere_that_it_refuses_uploads_and_does() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let (standby, body) = (cluster.standbys().await.remove(0), cluster.generate(1));
    let cache = cluster.data_dir(&standby).join("cache.redb");
    for backlog_max in (9..).take_while(|_| !cluster.data_dir(&standby).join("chain/packs").exists()) {
        let settings = QueueSettings { backlog_max: Some(backlog_max), force: true, ..QueueSettings::default() };
        cluster.client.set_queue("default", &settings).await.unwrap();
    }
    cluster.end(&standby, Signal::KILL).await;
    let _ = fs::remove_file(&cache);
    fs::create_dir(&cache).unwrap();
    cluster.restart(&standby, &[]);

    let read = async |path| {
        let text = cluster.request(&standby, "GET", path).send().await.ok()?.error_for_status().ok()?.text().await;
        serde_json::from_str::<Value>(&text.ok()?).ok()
    };
    let is_building =
        |it: Value| it["problems"].to_string().contains("to the leader: this coordinator is still building");
    eventually("it says why it refuses", async || read("/v1/status").await.is_some_and(is_building)).await;
    for (path, fields) in [
        ("/v1/status", &["/admitting", "/ready", "/queues/0/admitting"][..]),
        ("/v1/queues", &["/0/admitting"]),
        ("/v1/cluster", &["/queues/0/admitting"]),
    ] {
        eventually("it answers", async || {
            let Some(answer) = read(path).await else { return false };
            assert!(fields.iter().all(|field| answer.pointer(field) == Some(&false.into())), "{answer}");
            true
        })
        .await;
    }
    let upload = async || cluster.request(&standby, "POST", "/v1/batches").body(body.clone()).send().await.unwrap();
    assert_eq!(cluster.status_code(&standby, "/readyz").await, Some(503));
    assert_eq!(upload().await.status(), 503);

    fs::remove_dir(cache).unwrap();
    eventually("it admits batches", async || read("/v1/status").await.is_some_and(|it| it["admitting"] == true)).await;
    eventually("it is ready", async || cluster.status_code(&standby, "/readyz").await == Some(200)).await;
    eventually("it takes the upload", async || upload().await.status() == 202).await;
    assert_eq!(cluster.client.status().await.unwrap().last_accepted, 1);
}

/// Without its hints, a coordinator knows as little of the last leader's clock as after a reboot.
#[tokio::test]
async fn a_batch_that_an_unknown_clock_stamped_has_only_an_estimate_of_its_wait() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 {ALWAYS_ADMIT}")).await;
    let hints = cluster.data_dir(LONE).join("hints");
    for (id, knows_clock) in [(1, true), (2, false)] {
        cluster.hold([cluster.generate(id)]).await;
        eventually("the hints are saved", async || hints.exists()).await;
        cluster.end(LONE, Signal::KILL).await;
        if !knows_clock {
            fs::remove_file(&hints).unwrap();
        }
        cluster.restart(LONE, &[]);
        cluster.signal_workers(Signal::CONT);
        assert_eq!(cluster.proof(id).await.stats.unwrap().estimated, !knows_clock);
    }
    assert!(!cluster.prove(3).await.stats.unwrap().estimated);
}

#[tokio::test]
async fn a_published_proof_and_its_key_need_no_archive_and_every_other_answer_does() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let key = format!("/v1/key?digest={}", cluster.prove(1).await.key.unwrap());
    let coordinators = cluster.names("coordinator");
    for name in &coordinators {
        eventually("it has the proof", async || cluster.status_code(name, "/v1/batches/1/receipt").await == Some(200))
            .await;
    }
    fs::rename(cluster.archive(), cluster.dir().join("unmounted")).unwrap();
    for name in &coordinators {
        for path in ["/v1/batches/1", "/v1/batches/1/receipt?wait=9&at-least=1", "/v1/outcomes?limit=1", &key] {
            assert_eq!(cluster.status_code(name, path).await, Some(200), "{path}");
        }
        for path in ["/v1/batches/2", "/v1/outcomes", "/v1/outcomes?after=1&limit=1", "/v1/key", "/v1/status"] {
            assert_eq!(cluster.status_code(name, path).await, Some(503), "{path}");
        }
    }
}
