//! An upgrade whose steps are not followed gives no id twice.

use std::fs::{self, File};

use super::unpack_cluster;
use crate::support::*;

const MARK: &str = "data/coordinator-0/high-water-mark";

/// A coordinator on the earlier one's folder, whose log is `coordinator.log`.
fn start(dir: &Folder, flags: &str) -> (Running, String) {
    let [api, listen] = [(); 2].map(|()| format!("127.0.0.1:{}", tutti_testing::free_port()));
    let own = "--keys keys --credentials credentials --data-dir data/coordinator-0 --archive archive --workers 1";
    let mut command =
        tutti(dir.path(), &format!("coordinator {own} --workers-needed 0 --api {api} --listen {listen} {flags}"));
    (Running(command.stderr(File::create(dir.path().join("logs/coordinator.log")).unwrap()).spawn().unwrap()), api)
}

#[tokio::test]
async fn an_init_that_was_shown_no_old_data_gives_out_no_id_and_the_advice_imports_it() {
    for (moved_mark, flags) in [(None, ""), (Some("mark"), "--mark-file mark"), (Some("forgotten-mark"), "")] {
        let dir = unpack_cluster("7d0ced82-embedded");
        let run = |args: &str| succeeds(&mut tutti(dir.path(), args));
        if let Some(mark) = moved_mark {
            fs::rename(dir.path().join("data/coordinator-0/high-water-mark"), dir.path().join(mark)).unwrap();
        }
        let (coordinator, api) = start(&dir, flags);
        let log = || fs::read_to_string(dir.path().join("logs/coordinator.log")).unwrap();
        eventually("it says how to import", async || log().contains("of that ledger as --from")).await;
        let advice = log().rsplit("`tutti ").next().unwrap().split('`').next().unwrap().to_owned();

        run("ledger init --archive archive");
        run("generate --keys keys --seed 1 --out new-batch");
        let token = fs::read_to_string(dir.path().join("credentials/token")).unwrap();
        tutti_keys::install_tls();
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(PATIENCE).build().unwrap();
        eventually("it halts", async || {
            let upload = http.post(format!("http://{api}/v1/batches")).bearer_auth(token.trim());
            let Ok(answer) = upload.body(fs::read(dir.path().join("new-batch")).unwrap()).send().await else {
                return false;
            };
            assert_eq!(answer.status(), 503);
            answer.text().await.unwrap().contains("an earlier version's mark")
        })
        .await;

        drop(coordinator);
        for copy in ["archive", "data/coordinator-0"] {
            fs::remove_dir_all(dir.path().join(copy).join("chain")).unwrap();
        }
        assert!(run(&advice).contains("default: last id"));
        let cluster = Cluster::start_in(dir, "").await;
        assert!(cluster.client.batch(1).await.unwrap().into_receipt().is_some());
        assert_eq!(cluster.client.status().await.unwrap().last_accepted, 5);
    }
}

#[test]
fn the_ledgers_status_fails_once_the_earlier_program_has_written_again() {
    let dir = unpack_cluster("7d0ced82-embedded-archived");
    let ledger = |command: &str| tutti(dir.path(), &format!("ledger {command} --archive archive"));
    let old = dir.path().join("archive").read_dir().unwrap().next().unwrap().unwrap().path();
    // The import is made before the earlier program's last entry.
    let last = old.join("log").read_dir().unwrap().map(|entry| entry.unwrap().path()).max().unwrap();
    fs::rename(&last, dir.path().join("later")).unwrap();
    succeeds(&mut ledger("init"));
    succeeds(&mut ledger("status"));
    fs::rename(dir.path().join("later"), last).unwrap();
    fails_saying(&mut ledger("status"), "an earlier version of Tutti has written");
}

#[tokio::test]
async fn the_first_new_id_closes_the_way_back_and_nothing_earlier_does() {
    let dir = unpack_cluster("7d0ced82-embedded-archived");
    let read = |dir: &std::path::Path, name: &str| fs::read(dir.join(name)).unwrap();
    let other_ports = |dir: &std::path::Path| {
        let launch = serde_json::from_slice::<serde_json::Value>(&read(dir, "launch.json")).unwrap();
        launch["ports"][0].as_array().unwrap()[2..].to_vec()
    };
    let (mark, earlier_ports) = (read(dir.path(), MARK), other_ports(dir.path()));
    let cluster = Cluster::start_in(dir, "").await;
    assert_eq!(read(cluster.dir(), MARK), mark);
    assert_eq!(other_ports(cluster.dir()), earlier_ports);

    succeeds(&mut cluster.tutti("generate --queue inkwell --seed 99 --out new-batch"));
    succeeds(&mut cluster.tutti("submit --queue inkwell new-batch"));
    eventually("the mark is fenced", async || read(cluster.dir(), MARK) != mark).await;
    let dir = cluster.stop(rustix::process::Signal::TERM).await;
    for copy in ["archive", "data/coordinator-0"] {
        fs::remove_dir_all(dir.path().join(copy).join("chain")).unwrap();
    }
    for copies in ["--archive archive", "--archive other --data-dir data/coordinator-0"] {
        fails_saying(&mut tutti(dir.path(), &format!("ledger init {copies}")), "was imported before");
    }
}

#[test]
fn an_init_fails_if_the_old_ledger_has_gone_on_since_its_import() {
    let dir = unpack_cluster("7d0ced82-restored");
    let init = |from: &str| tutti(dir.path(), &format!("ledger init --archive new --from {from}"));
    for _ in ["imports", "finds its import"] {
        succeeds(&mut init("earlier-backup"));
    }
    fails_saying(&mut init("backup"), "has changes that its import lacks");
}

#[tokio::test]
async fn up_waits_until_the_restore_that_it_has_asked_for_has_ended() {
    let cluster = Cluster::start("--circuit random --slices 2 --rows-log2 6 --workers 1 --members 3").await;
    cluster.prove(1).await;
    cluster.copies_work().await;
    succeeds(&mut cluster.ledger("backup --out backup"));
    let dir = cluster.stop(rustix::process::Signal::TERM).await;
    fs::remove_dir_all(dir.path().join("data")).unwrap();

    let log = dir.path().join("logs/second-up.log");
    let output = File::create(&log).unwrap();
    let mut up = tutti(dir.path(), "up --dir .");
    let mut up = Running(up.stdout(output.try_clone().unwrap()).stderr(output).spawn().unwrap());
    let said = || fs::read_to_string(&log).unwrap();
    eventually("it asks for a restore", async || said().contains("Or use a new --dir")).await;
    let advice = said().split("`tutti ").nth(1).unwrap().split('`').next().unwrap().to_owned();

    // The restore is given another folder, and the test keeps the coordinator's locked in its place.
    fs::create_dir_all(dir.path().join("data/coordinator-0")).unwrap();
    let lock = File::create(dir.path().join("data/coordinator-0/lock")).unwrap();
    lock.lock().unwrap();
    let restore = advice.replace("BACKUP", "backup").replace(" ID ", " 1 ").replace("coordinator-0", "spare");
    succeeds(&mut tutti(dir.path(), &format!("{restore} --yes")));
    let mut has_ended = || up.0.try_wait().unwrap().is_some();
    eventually("it waits", async || said().contains("Waiting for the command") || has_ended()).await;
    drop(lock);
    eventually("it is ready", async || said().contains("stops the cluster") || has_ended()).await;
    assert!(!has_ended(), "{}", said());
    signal(up.0.id(), rustix::process::Signal::TERM);
    up.0.wait().unwrap();
}

/// Imports the earlier archive into another place, and saves a batch there through a coordinator with an empty folder.
async fn save_after_an_import_from_elsewhere(dir: &Folder) {
    for (from, to) in [("archive", "earlier"), ("data/coordinator-0", "data/down")] {
        fs::rename(dir.path().join(from), dir.path().join(to)).unwrap();
    }
    succeeds(&mut tutti(dir.path(), "ledger init --archive archive --from earlier"));
    succeeds(&mut tutti(dir.path(), "generate --keys keys/inkwell --queue inkwell --seed 99 --out new-batch"));
    let (_coordinator, api) = start(dir, "");
    let submit = format!("submit --queue inkwell new-batch --url http://{api} --token-file credentials/token");
    succeeds(&mut tutti(dir.path(), &submit));
}

#[tokio::test]
async fn a_coordinator_that_has_missed_the_first_new_id_fences_its_mark_too() {
    let dir = unpack_cluster("7d0ced82-embedded-archived");
    let mark = fs::read(dir.path().join(MARK)).unwrap();
    save_after_an_import_from_elsewhere(&dir).await;
    fs::remove_dir_all(dir.path().join("data/coordinator-0")).unwrap();
    fs::rename(dir.path().join("data/down"), dir.path().join("data/coordinator-0")).unwrap();
    let _coordinator = start(&dir, "");
    eventually("the mark is fenced", async || fs::read(dir.path().join(MARK)).unwrap() != mark).await;
}

#[tokio::test]
#[should_panic(expected = "known issue: the earlier program can write its next slot")]
async fn an_earlier_archive_in_another_place_is_closed_by_the_first_new_id() {
    let dir = unpack_cluster("7d0ced82-embedded-archived");
    let slots = |archive: &str| {
        let shelf = dir.path().join(archive).read_dir().unwrap().next().unwrap().unwrap().path();
        shelf.join("log").read_dir().unwrap().count()
    };
    let before = slots("archive");
    save_after_an_import_from_elsewhere(&dir).await;
    assert!(slots("earlier") > before, "known issue: the earlier program can write its next slot");
}
