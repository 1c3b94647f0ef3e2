//! Which folder of the key store a queue's keys come from, as folders are filled again, shared and lost.

use rustix::process::Signal;
use tutti_client::QueueSettings;

use crate::support::*;
use crate::tokens::ask_until_answered;

/// Makes test keys in a folder of the store, in place of any that are there, and returns their verifying key's text.
fn fill(cluster: &Cluster, folder: &str, rows_log2: u32) -> String {
    let path = cluster.dir().join("keys").join(folder);
    let _ = std::fs::remove_dir_all(&path);
    let flags = format!("--curve bn254 --insecure-test-keys --circuit random --slices 4 --rows-log2 {rows_log2}");
    succeeds(&mut cluster.tutti(&format!("setup --keys keys/{folder} {flags}")));
    std::fs::read_to_string(path.join("verifying-key.hex")).unwrap().trim().into()
}

async fn add(cluster: &Cluster, queue: &str) {
    let settings = QueueSettings { background: Some(true), force: true, ..QueueSettings::default() };
    cluster.client.add_queue(queue, &settings).await.unwrap();
}

async fn current_key(cluster: &Cluster, queue: &str) -> String {
    let path = format!("/v1/queues/{queue}/key");
    let answer = ask_until_answered(cluster, "coordinator-0", "GET", &path, cluster.token()).await;
    answer.text().await.unwrap().trim().into()
}

fn change_keys(cluster: &Cluster, queue: &str, steps: &[&str]) {
    for step in steps {
        succeeds(&mut cluster.tutti(&format!("keys {step} --queue {queue}")));
    }
}

#[tokio::test]
async fn a_queue_gets_the_keys_that_its_folder_has_now_while_a_mirror_is_down() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    cluster.end("coordinator-0", Signal::KILL).await;
    let mirrors = format!("--keys={},http://127.0.0.1:1", cluster.dir().join("keys").display());
    cluster.restart("coordinator-0", &[mirrors]);
    cluster.ready().await;
    for rows_log2 in [9, 10] {
        let key = fill(&cluster, "inkwell", rows_log2);
        add(&cluster, "inkwell").await;
        assert!(current_key(&cluster, "inkwell").await == key, "the queue has keys that are on no mirror");
        cluster.client.remove_queue("inkwell").await.unwrap();
    }
}

#[tokio::test]
async fn a_queue_that_has_changed_its_keys_follows_its_folder_back_or_asks() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let v2 = fill(&cluster, "v2", 7);
    let come_back_with = async |rows_log2| {
        let key = fill(&cluster, "inkwell", rows_log2);
        add(&cluster, "inkwell").await;
        key
    };
    let remove = async || cluster.client.remove_queue("inkwell").await.unwrap();
    come_back_with(9).await;
    remove().await;
    come_back_with(10).await;
    change_keys(&cluster, "inkwell", &["add v2", "switch v2"]);
    remove().await;
    come_back_with(10).await;
    assert!(current_key(&cluster, "inkwell").await == v2, "nothing is new in the folder");
    remove().await;
    let earliest = come_back_with(9).await;
    assert!(current_key(&cluster, "inkwell").await == earliest, "the folder's keys were passed over");

    change_keys(&cluster, "inkwell", &["add v2", "switch v2", "remove inkwell"]);
    remove().await;
    fails_once_answered(&mut cluster.tutti("queue add inkwell --force"), "--keys-folder v2 or --keys-folder inkwell");
}

#[tokio::test]
async fn a_queue_that_has_changed_its_keys_comes_back_without_its_first_folder() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let v2 = fill(&cluster, "v2", 7);
    fill(&cluster, "inkwell", 9);
    add(&cluster, "inkwell").await;
    change_keys(&cluster, "inkwell", &["add v2", "switch v2", "remove inkwell"]);
    std::fs::remove_dir_all(cluster.dir().join("keys/inkwell")).unwrap();
    cluster.client.remove_queue("inkwell").await.unwrap();
    add(&cluster, "inkwell").await;
    assert!(current_key(&cluster, "inkwell").await == v2);
}

#[tokio::test]
async fn a_queue_follows_its_keys_into_the_folder_of_its_name_or_asks() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let keys = cluster.dir().join("keys");
    fill(&cluster, "v1", 9);
    fill(&cluster, "v2", 7);
    succeeds(&mut cluster.tutti("queue add inkwell --background --force --keys-folder v1"));
    change_keys(&cluster, "inkwell", &["add v2", "switch v2", "remove v1"]);
    cluster.client.remove_queue("inkwell").await.unwrap();

    fill(&cluster, "inkwell", 9);
    fails_once_answered(&mut cluster.tutti("queue add inkwell --force"), "--keys-folder v2 or --keys-folder inkwell");

    std::fs::remove_dir_all(keys.join("inkwell")).unwrap();
    std::fs::rename(keys.join("v2"), keys.join("inkwell")).unwrap();
    add(&cluster, "inkwell").await;
    let queues = cluster.client.queues().await.unwrap();
    assert_eq!(queues.iter().find(|queue| queue.name == "inkwell").unwrap().keys, "inkwell");
}

#[tokio::test]
async fn a_queue_whose_current_keys_have_moved_keeps_its_previous_ones() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let keys = cluster.dir().join("keys");
    fill(&cluster, "v1", 9);
    fill(&cluster, "v2", 7);
    succeeds(&mut cluster.tutti("queue add inkwell --background --force --keys-folder v1"));
    change_keys(&cluster, "inkwell", &["add v2", "switch v2"]);
    cluster.client.remove_queue("inkwell").await.unwrap();

    std::fs::rename(keys.join("v2"), keys.join("inkwell")).unwrap();
    add(&cluster, "inkwell").await;
    let listing = succeeds_once_answered(&mut cluster.tutti("keys list --queue inkwell"));
    assert!(listing.contains("v1       previous") && listing.contains("inkwell  current"), "{listing}");
}

#[tokio::test]
async fn a_queue_does_not_come_back_with_keys_that_have_left_their_folder() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    fill(&cluster, "v1", 9);
    succeeds(&mut cluster.tutti("queue add inkwell --background --force --keys-folder v1"));
    cluster.client.remove_queue("inkwell").await.unwrap();

    fill(&cluster, "v1", 7);
    fails_once_answered(&mut cluster.tutti("queue add inkwell --force"), "which has others now");
    std::fs::remove_dir_all(cluster.dir().join("keys/v1")).unwrap();
    fails_once_answered(&mut cluster.tutti("queue add inkwell --force"), "v1/manifest.json is missing");
}

#[tokio::test]
async fn the_removal_of_a_mistyped_set_fails_and_a_repeated_one_does_not() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    fill(&cluster, "v2", 7);
    change_keys(&cluster, "default", &["add v2", "remove v2", "remove v2", "add v2", "switch v2"]);
    fails_once_answered(&mut cluster.tutti("keys remove frist"), "`first` is still in service");
    let answer = ask_until_answered(&cluster, "coordinator-0", "POST", "/v1/keys/first%2F/remove", cluster.token());
    assert_eq!(answer.await.status(), 400);
    change_keys(&cluster, "default", &["remove first", "remove first"]);
}

#[tokio::test]
async fn a_removed_queue_does_not_mean_keys_that_it_had_left() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    fill(&cluster, "ink", 9);
    fill(&cluster, "v2", 10);
    let export = |queue: &str| cluster.tutti(&format!("export-verifier --dir . --force --queue {queue}"));
    succeeds(&mut export("ink"));
    add(&cluster, "ink").await;
    change_keys(&cluster, "default", &["add v2", "switch v2", "remove first"]);
    for queue in ["ink", "default"] {
        succeeds(&mut cluster.tutti(&format!("queue remove {queue}")));
    }
    succeeds(&mut export("ink"));
    fails_saying(&mut export("default"), "last had other keys");
}

#[tokio::test]
async fn a_queue_named_first_does_not_get_the_keys_of_default() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    fill(&cluster, "first", 9);
    fails_once_answered(&mut cluster.tutti("queue add first --force"), "choose another name");
}

#[tokio::test]
async fn a_fleets_settings_do_not_mean_removed_keys_that_are_also_at_the_top() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    assert!(fill(&cluster, "staging", 8) == current_key(&cluster, "default").await);
    fill(&cluster, "v2", 9);
    add(&cluster, "staging").await;
    change_keys(&cluster, "staging", &["add v2", "switch v2", "remove staging"]);

    let (dir, keys) = (Folder::new(), cluster.dir().join("keys").display().to_string());
    let settings =
        format!("keys = '{keys}'\nurl = '{}'\ntoken = '{}'\nqueue = 'staging'", cluster.url(), cluster.token());
    std::fs::write(dir.path().join("fleet.toml"), settings).unwrap();
    let [by_settings, by_name] = ["--config fleet.toml", &format!("--keys {keys}/v2")].map(|flags| {
        succeeds(&mut tutti(dir.path(), &format!("export-verifier --force {flags}")));
        std::fs::read_to_string(dir.path().join("TuttiVerifier.sol")).unwrap()
    });
    assert!(by_settings == by_name, "that is the contract of the keys that were removed");
}

#[tokio::test]
async fn a_missing_folder_does_not_stop_a_queue_that_has_the_same_keys_in_its_own() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    for queue in ["lost", "whole"] {
        fill(&cluster, queue, 9);
        add(&cluster, queue).await;
    }
    std::fs::remove_dir_all(cluster.dir().join("keys/lost")).unwrap();
    cluster.end("worker-0", Signal::KILL).await;
    cluster.wipe("worker-0");
    let log_bytes = cluster.log("worker-0").len();
    cluster.restart("worker-0", &[]);

    let count = |words: &str| cluster.log("worker-0")[log_bytes..].matches(words).count();
    let has_opened_both = || count("ready to prove") == 2;
    eventually("the worker opens the keys, or fails again and again", async || {
        has_opened_both() || count("cannot open the keys") >= 3
    })
    .await;
    assert!(has_opened_both(), "the other folder is not tried");
}

/// What a token for the queue `inkwell` can read of the cluster.
async fn tenants_view(cluster: &Cluster, token: &str) -> String {
    let mut view = String::new();
    for path in ["/v1/queues/inkwell/status", "/v1/queues/inkwell/keys", "/v1/queues", "/v1/cluster"] {
        view += &ask_until_answered(cluster, "coordinator-0", "GET", path, token).await.text().await.unwrap();
    }
    view
}

#[tokio::test]
async fn a_queues_token_is_not_told_of_another_queues_folder() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    for queue in ["secret-rival", "inkwell"] {
        fill(&cluster, queue, 7);
        add(&cluster, queue).await;
    }
    let token = succeeds(&mut cluster.tutti("credentials add-token ink --role=read --queue=inkwell"));
    let token = token.trim();
    eventually("the token is taken", async || tenants_view(&cluster, token).await.contains("inkwell")).await;
    cluster.end("worker-0", Signal::KILL).await;
    std::fs::remove_dir_all(cluster.dir().join("keys/secret-rival")).unwrap();
    cluster.wipe("worker-0");
    cluster.restart("worker-0", &[]);
    eventually("the tenant hears of the worker's trouble", async || {
        let view = tenants_view(&cluster, token).await;
        assert!(!view.contains("secret-rival"), "{view}");
        view.contains("another folder")
    })
    .await;
    eventually("the operator is told the folder", async || cluster.has_problem("keys/secret-rival").await).await;
}

#[tokio::test]
async fn a_queues_token_is_not_told_what_is_wrong_with_the_archive() {
    let unshare = || {
        let mut command = std::process::Command::new("unshare");
        command.args(["--map-root-user", "--mount"]);
        command
    };
    if !unshare().arg("true").status().is_ok_and(|status| status.success()) {
        return eprintln!("SKIPPED: this test needs a kernel that lets users make namespaces");
    }
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    fill(&cluster, "inkwell", 7);
    add(&cluster, "inkwell").await;
    let token = succeeds(&mut cluster.tutti("credentials add-token ink --role=read --queue=inkwell"));
    cluster.end("coordinator-0", Signal::TERM).await;
    // The archive turns read-only once the shell's input ends.
    let script = r#"mount --bind "$0" "$0" && exec 3<&0 && { (read _ <&3; until mount -o remount,bind,ro "$0"; do :; done) & exec "$@"; }"#;
    let mut on_own_mount = unshare();
    on_own_mount.args(["sh", "-c", script]).arg(cluster.archive()).args(cluster.argv("coordinator-0"));
    let mut coordinator =
        Running(on_own_mount.stdin(std::process::Stdio::piped()).stderr(cluster.new_log("own-mount")).spawn().unwrap());
    cluster.prove(1).await;
    drop(coordinator.0.stdin.take());
    eventually("the tenant hears that no batch can be saved", async || {
        let change = cluster.request("coordinator-0", "POST", "/v1/batches").body(cluster.generate(2));
        let _ = change.timeout(std::time::Duration::from_secs(1)).send().await;
        let view = tenants_view(&cluster, token.trim()).await;
        assert!(!view.contains("Read-only"), "{view}");
        view.contains("cannot save batches")
    })
    .await;
}
