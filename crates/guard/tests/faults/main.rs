//! The guards as separate processes, with real etcd members, under faults.
//!
//! `cargo test --release -p tutti-guard -- --ignored --nocapture NAME` runs the soak, or one of `measure`'s figures.

mod bits;
mod bodies;
mod copies;
mod deletions;
mod disks;
mod five;
mod histories;
mod hosts;
mod load;
mod logs;
mod measure;
mod mending;
mod promotions;
mod rig;
mod segments;
mod slow;
mod snapshots;
mod strays;
mod upkeep;

use std::sync::Arc;
use std::time::Duration;

use load::Load;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rig::{Rig, send_signal, signal, until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tutti_ledger::etcd::barrier;
use tutti_ledger::{Ledger, credentials};

#[tokio::test]
async fn guards_that_die_midway_lose_nothing() {
    storm(1, 5).await;
}

#[tokio::test]
#[ignore = "takes many minutes"]
async fn soak() {
    let seed = std::env::var("SEED").map_or_else(|_| rand::random(), |seed| seed.parse().unwrap());
    println!("SEED={seed}");
    storm(seed, 40).await;
}

/// In each round some members die, at most one with its disk, and then guards die again while they are coming back.
async fn storm(seed: u64, rounds: usize) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut rig = Rig::running().await;
    let mut load = Load::start(&rig);
    rig.kill_all();
    (0..3).for_each(|member| rig.keep_copy(member));
    for _ in 0..rounds {
        rig.start_all();
        rig.healed().await;
        load.advances().await;
        let victim = rng.random_range(0..3);
        (0..rng.random_range(1..=3)).for_each(|next| rig.kill((victim + next) % 3));
        [Rig::keep_copy, Rig::wipe, Rig::put_back_copy][rng.random_range(0..3)](&rig, victim);
        for _ in 0..rng.random_range(0..4) {
            rig.start_all();
            sleep(Duration::from_millis(rng.random_range(0..1500))).await;
            let member = rng.random_range(0..3);
            match rng.random_range(0..5) {
                0 => signal("KILL", rig.etcd_pid(member)),
                1 => pause([rig.guard_pid(member), rig.etcd_pid(member)][rng.random_range(0..2)]).await,
                _ => rig.kill(member),
            }
        }
    }
    rig.start_all();
    load.check(&rig).await;
}

async fn pause(pid: Option<u32>) {
    send_signal("STOP", pid);
    sleep(Duration::from_secs(2)).await;
    signal("CONT", pid);
}

#[tokio::test]
async fn a_guard_killed_as_it_starts_etcd_leaves_none_behind() {
    let mut rig = Rig::running().await;
    rig.kill(0);
    // This setpriv is so slow to start etcd that the guard is gone before it does.
    let began = rig.dir.path().join("began");
    let wait = format!("touch {}; while kill -0 $PPID; do sleep 0.1; done", began.display());
    rig.intercept("setpriv", &format!("case $* in *--pre-vote*) {wait};; esac"));
    rig.start(0);
    until("etcd is about to start", async || began.exists()).await;
    rig.kill(0);
}

#[tokio::test]
async fn etcd_is_found_in_a_relative_entry_of_the_path() {
    let mut rig = Rig::on_loopback();
    let began = rig.dir.path().join("began");
    rig.intercept("etcd", &format!("case $* in *--pre-vote*) touch {};; esac", began.display()));
    rig.has_relative_path = true;
    let _rig = rig.found().await;
    assert!(began.exists(), "the etcd that was checked is not the one that runs");
}

#[tokio::test]
async fn a_replacement_may_have_a_new_address() {
    let mut rig = Rig::running().await;
    let mut load = Load::start(&rig);
    rig.kill(2);
    rig.wipe(2);
    rig.cluster.members[2] = format!("{}:2430", rig.cluster.members[2].host).parse().unwrap();
    rig.start(2);
    for member in [0, 1] {
        rig.healed().await;
        rig.terminate(member);
        rig.start(member);
    }
    rig.healed().await;
    load.advances().await;
    rig.kill_all();
    rig.start_all();
    load.check(&rig).await;
}

#[tokio::test]
async fn a_coordinator_that_has_not_heard_of_a_move_works_with_another_member_down() {
    let mut rig = Rig::running().await;
    let ledger = rig.ledger();
    rig.kill(2);
    rig.wipe(2);
    rig.cluster.members[2] = format!("{}:2430", rig.cluster.members[2].host).parse().unwrap();
    rig.start(2);
    rig.healed().await;
    rig.terminate(0);
    until("the ledger answers", async || ledger.all_progress().await.is_ok()).await;
    until("a batch is saved", async || ledger.campaign("a", "").await.accept(load::batch(1)).await.is_ok()).await;
}

#[tokio::test]
async fn members_move_from_etcd_3_4_to_3_5_one_at_a_time() {
    tutti_guard::find_etcd("etcd-3.4".as_ref()).expect("`cargo xtask tools` installs it");
    let rig = Rig::on_loopback();
    rig.intercept("etcd", r#"exec etcd-3.4 "$@""#);
    let mut rig = rig.found().await;
    let mut load = Load::start(&rig);
    let lose_a_disk_in_a_crash = async |rig: &mut Rig, load: &mut Load| {
        load.advances().await;
        rig.kill_all();
        rig.wipe(1);
        rig.start_all();
        rig.healed().await;
        load.advances().await;
    };
    lose_a_disk_in_a_crash(&mut rig, &mut load).await;

    std::fs::remove_file(rig.dir.path().join("etcd")).unwrap();
    for member in 0..3 {
        rig.terminate(member);
        rig.start(member);
        rig.healed().await;
        load.advances().await;
    }
    lose_a_disk_in_a_crash(&mut rig, &mut load).await;
    load.check(&rig).await;
    assert_no_damage_was_found(&rig);
}

/// As in an upgrade that stops the ledger: 3.5 starts from the files of a 3.4 that was killed under load.
#[tokio::test]
async fn members_move_from_etcd_3_4_to_3_5_all_at_once() {
    let rig = Rig::on_loopback();
    rig.intercept("etcd", r#"exec etcd-3.4 "$@""#);
    let mut rig = rig.found().await;
    let mut load = Load::start(&rig);
    rig.takes_a_snapshot(0).await;
    rig.kill(2);
    rig.start(2);
    rig.healed().await;
    load.advances().await;
    rig.kill_all();
    std::fs::remove_file(rig.dir.path().join("etcd")).unwrap();
    rig.start_all();
    load.check(&rig).await;
    assert_no_damage_was_found(&rig);
}

fn assert_no_damage_was_found(rig: &Rig) {
    let logs = String::from_iter((0..3).map(|member| std::fs::read_to_string(rig.log(member)).unwrap()));
    assert_eq!(Vec::from_iter(logs.lines().filter(|line| line.contains("damaged"))), [""; 0]);
}

#[tokio::test]
async fn a_paused_member_is_passed_over() {
    let rig = Rig::running().await;
    let mut load = Load::start(&rig);
    for member in 0..3 {
        let pids = [rig.guard_pid(member), rig.etcd_pid(member)];
        pids.into_iter().for_each(|pid| signal("STOP", pid));
        load.advances().await;
        pids.into_iter().for_each(|pid| signal("CONT", pid));
    }
    load.check(&rig).await;
}

#[tokio::test]
async fn a_stranger_gets_nothing_and_stalls_nothing() {
    let mut rig = Rig::running().await;
    let mut load = Load::start(&rig);
    rig.kill(0);
    let mut idlers = Vec::new();
    for member in &rig.cluster.members[1..] {
        for (port, count) in [(member.client_port, 20), (member.peer_port, 20), (member.guard_port, 300)] {
            let connect = || TcpStream::connect((member.host.as_str(), port));
            let (mut plain, mut answer) = (connect().await.unwrap(), Vec::new());
            plain.write_all(b"GET /members HTTP/1.0\r\n\r\n").await.unwrap();
            timeout(Duration::from_secs(1), plain.read_to_end(&mut answer)).await.ok();
            assert!(answer.len() < 16, "more than a TLS alert: {}", String::from_utf8_lossy(&answer));
            for _ in 0..count {
                idlers.push(connect().await.unwrap());
            }
        }
    }
    // It trusts the cluster's authority, but its own certificate is from another.
    let forged = tutti_guard::Cluster { credentials: rig.dir.path().join("forged"), ..rig.cluster.clone() };
    credentials::create(&forged.credentials).unwrap();
    std::fs::copy(rig.dir.path().join("ledger/ca.pem"), forged.credentials.join("ledger/ca.pem")).unwrap();
    let seen = tutti_guard::status(&forged).await.unwrap();
    assert!(seen.iter().all(|member| !member.works && member.detail.contains("no guard that answers")));
    assert!(Ledger::etcd(&forged.members, &forged.credentials).unwrap().all_progress().await.is_err());

    load.advances().await;
    rig.start(0);
    load.check(&rig).await;
}

#[tokio::test]
async fn silent_connections_do_not_shut_a_new_client_out() {
    let rig = Rig::on_loopback();
    // etcd keeps 150 of its open files for itself, so this leaves room for 100 clients.
    rig.intercept("etcd", "ulimit -n 250");
    let rig = rig.found().await;
    let member = &rig.cluster.members[0];
    // Each try has new ones, so waiting for them to time out does not pass.
    until("a new client is answered", async || {
        let mut idlers = Vec::new();
        for _ in 0..120 {
            idlers.push(TcpStream::connect((member.host.as_str(), member.client_port)).await.unwrap());
        }
        rig.etcd(0).call(barrier(), Duration::from_secs(3)).await.is_ok()
    })
    .await;
}

/// Once etcd has run out of open files, it never accepts on its peer port again.
#[tokio::test]
async fn silent_connections_do_not_shut_a_peer_out() {
    let rig = Rig::on_loopback();
    rig.intercept("setpriv", "ulimit -n 250");
    let rig = rig.found().await;
    let credentials::Identity { authority, certificate, key } = credentials::Identity::load(rig.dir.path()).unwrap();
    let identity = tutti_net::credentials::Identity::from_pem(&authority, &certificate, &key).unwrap();
    let tls = TlsConnector::from(Arc::new(identity.client_config().unwrap()));
    let member = &rig.cluster.members[0];
    let connect = || TcpStream::connect((member.host.as_str(), member.peer_port));
    until("a peer is answered", async || {
        let (mut idlers, mut answer) = (Vec::new(), [0; 12]);
        for _ in 0..260 {
            idlers.push(connect().await.unwrap());
        }
        let ask = async {
            let mut stream = tls.connect(credentials::MEMBER_NAME.try_into().unwrap(), connect().await?).await?;
            stream.write_all(b"GET /version HTTP/1.0\r\n\r\n").await?;
            stream.read_exact(&mut answer).await
        };
        timeout(Duration::from_secs(3), ask).await.ok();
        answer == *b"HTTP/1.0 200"
    })
    .await;
}

#[tokio::test]
async fn a_member_whose_lobby_is_killed_starts_again() {
    let rig = Rig::running().await;
    let mut load = Load::start(&rig);
    until("its guard notices", async || {
        signal("KILL", rig.lobby_pid(0));
        std::fs::read_to_string(rig.log(0)).unwrap().contains("holds etcd's ports ended")
    })
    .await;
    load.advances().await;
    load.check(&rig).await;
}

/// Its lobby has gone, and its ports with it. But it still calls the other members, and votes.
#[tokio::test]
async fn a_guard_waits_for_an_etcd_that_has_outlived_its_script() {
    let rig = Rig::on_loopback();
    // The script's child runs etcd until this folder is deleted, as it also is with the rig.
    let stay = rig.dir.path().join("stay");
    std::fs::create_dir(&stay).unwrap();
    let wait = format!("while [ -e {} ] && kill -0 {}; do sleep 0.1; done", stay.display(), std::process::id());
    let run = format!(r#"PATH=${{PATH#*:}} etcd "$@" & {wait}; kill -9 $!"#);
    rig.intercept("etcd", &format!("case $* in *data-0/*) ({run}) & wait; exit;; esac"));
    let mut rig = rig.found().await;
    rig.kill(0);
    rig.start(0);
    let log = || std::fs::read_to_string(rig.log(0)).unwrap();
    until("its guard waits", async || {
        assert!(!rig.data_dir(0).join("previous").exists(), "the guard took the disk of an etcd that runs");
        log().contains("an earlier etcd still runs")
    })
    .await;
    rig.intercept("etcd", "");
    std::fs::remove_dir(stay).unwrap();
    rig.healed().await;
}

#[test]
fn a_missing_etcd_says_how_to_install_it() {
    let error = tutti_guard::find_etcd("/no/such/etcd".as_ref()).unwrap_err().to_string();
    assert!(error.contains("/no/such/etcd") && error.contains("apt-get install etcd-server"), "{error}");
}
