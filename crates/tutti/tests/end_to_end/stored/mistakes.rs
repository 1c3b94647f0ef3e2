//! An upgrade whose steps are not followed gives no id twice.

use std::fs::{self, File};

use super::unpack_cluster;
use crate::support::*;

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
