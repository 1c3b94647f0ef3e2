//! A standby takes over at once from a leader that has stopped or whose process has died, and from no other.

use rustix::process::Signal;
use tokio::net::TcpSocket;

use crate::support::*;

fn has_seen_a_death(cluster: &Cluster) -> bool {
    cluster.names("coordinator").iter().any(|name| cluster.log(name).contains("the leader's process has died"))
}

#[tokio::test]
async fn a_killed_leader_is_known_to_be_dead_and_a_paused_one_is_not() {
    let mut cluster = Cluster::start(&format!("{TINY} --coordinators 3")).await;
    let paused = cluster.client.status().await.unwrap().leader;
    signal(cluster.pid(&paused), Signal::STOP);
    cluster.prove(1).await;
    signal(cluster.pid(&paused), Signal::CONT);
    cluster.prove(2).await;
    assert!(!has_seen_a_death(&cluster));

    // On a busy machine the leader's silence may depose it before its workers have told of its death.
    let mut seed = 2;
    eventually("a standby has seen a death", async || {
        let killed = cluster.leader().await;
        cluster.end(&killed, Signal::KILL).await;
        seed += 1;
        cluster.prove(seed).await;
        cluster.restart(&killed, &[]);
        cluster.ready().await;
        has_seen_a_death(&cluster)
    })
    .await;
}

#[tokio::test]
async fn a_new_leader_proves_the_large_batch_that_it_read_as_a_standby() {
    let (dir, ballast) = (Folder::new(), vec![7; 1 << 20]);
    std::fs::write(dir.path().join("ballast"), &ballast).unwrap();
    let flags = format!("{TINY} --workers 1 --coordinators 3 {ALWAYS_ADMIT}");
    let mut cluster = Cluster::launch(env!("CARGO_BIN_EXE_tutti-poisoned"), dir, &flags).await;
    cluster.end("worker-0", Signal::KILL).await;
    let body = [&cluster.generate(1), &ballast[..]].concat();
    let id = cluster.client.submit(body.into(), "large").await.unwrap().batch_id;
    let leader = cluster.client.status().await.unwrap().leader;
    let standbys = Vec::from_iter(cluster.names("coordinator").into_iter().filter(|name| *name != leader));
    eventually("both standbys have the batch", async || {
        standbys.iter().all(|it| cluster.log(it).contains("read ahead"))
    })
    .await;
    cluster.end(&leader, Signal::KILL).await;
    cluster.restart("worker-0", &[]);
    cluster.proof(id).await;
    assert!(standbys.iter().any(|name| cluster.log(name).contains("was_read_ahead=true")));
}

#[tokio::test]
async fn a_leader_that_is_stopped_gives_up_its_seat_before_it_ends() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let leader = cluster.leader().await;
    cluster.end(&leader, Signal::TERM).await;
    let log = cluster.log(&leader);
    assert!(log.contains("resigned") || log.contains("no longer leading"), "it left its seat to lapse");
    cluster.prove(1).await;
}

/// Each coordinator gives the others an address that refuses them, as a firewall would. They reach its mirror by their own lists.
#[tokio::test]
async fn standbys_that_cannot_reach_the_leader_do_not_take_it_for_dead() {
    let mut cluster = Cluster::start(&format!("{TINY} --coordinators 3")).await;
    let closed = TcpSocket::new_v4().unwrap();
    closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let coordinators = cluster.names("coordinator");
    coordinators.iter().for_each(|name| signal(cluster.pid(name), Signal::STOP));
    for name in &coordinators {
        cluster.end(name, Signal::KILL).await;
    }
    for name in &coordinators {
        let address = closed.local_addr().unwrap().to_string();
        let list = cluster.flag(name, "--coordinators").replace(&cluster.flag(name, "--listen"), &address);
        cluster.restart(name, &[format!("--advertise={address}"), format!("--coordinators={list}")]);
    }
    for seed in 1..=2 {
        cluster.prove(seed).await;
    }
    eventually("the status names a standby, which is not ready", async || {
        let problems = cluster.client.status().await.unwrap().problems;
        let named = problems.iter().find_map(|it| it.split_once(" cannot serve: it cannot reach the leader"));
        let Some((standby, _)) = named else { return false };
        cluster.request(standby, "GET", "/readyz").send().await.unwrap().status() == 503
    })
    .await;
    assert!(!has_seen_a_death(&cluster));
}

/// The pauses are too short for the leader's heartbeat to time out. On a busy machine it may all the same, and the next
/// leader is then made slow.
#[tokio::test]
async fn a_slow_leader_gives_way() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let logged =
        |words| cluster.names("coordinator").iter().map(|it| cluster.log(it).matches(words).count()).sum::<usize>();
    let has_given_way = || logged("the leader's network or machine is slow") > 0;
    eventually("a standby has replaced a slow leader", async || {
        let leader = cluster.client.status().await.unwrap().leader;
        for _ in (0..60).take_while(|_| !has_given_way()) {
            signal(cluster.pid(&leader), Signal::STOP);
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
            signal(cluster.pid(&leader), Signal::CONT);
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
        cluster.prove(1).await;
        has_given_way()
    })
    .await;
    eventually("a leader has lost its seat", async || logged("no longer leading") > 0).await;
}

/// Each coordinator reaches the archive through a link of its own, as through a mount.
#[tokio::test]
async fn a_leader_that_alone_loses_the_archive_says_so_and_gives_way() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    cluster.end_all("coordinator").await;
    for name in cluster.names("coordinator") {
        std::os::unix::fs::symlink(cluster.archive(), cluster.dir().join(&name)).unwrap();
        cluster.restart(&name, &[format!("--archive={name}")]);
    }
    cluster.prove(1).await;
    let leader = cluster.leader().await;
    std::fs::remove_file(cluster.dir().join(&leader)).unwrap();
    cluster.prove(2).await;
    assert_ne!(cluster.leader().await, leader);
    eventually("the status names it", async || cluster.has_problem(&format!("{leader} cannot serve")).await).await;
    assert_eq!(cluster.status_code(&leader, "/readyz").await, Some(503));
    assert_eq!(cluster.status_code(&leader, "/healthz/disk").await, Some(200));
}

#[tokio::test]
async fn a_coordinator_that_lists_the_others_in_another_order_saves_nothing_and_stops_nothing() {
    const NAME: &str = "coordinator-0";
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let list = cluster.flag(NAME, "--coordinators");
    let mut list = Vec::from_iter(list.split(','));
    list.swap(1, 2);
    cluster.end_all("coordinator").await;
    cluster.restart(NAME, &[format!("--coordinators={}", list.join(","))]);
    ["coordinator-1", "coordinator-2"].iter().for_each(|name| cluster.restart(name, &[]));
    cluster.prove(1).await;
    assert_ne!(cluster.leader().await, NAME);
    eventually("it says what is wrong", async || cluster.log(NAME).contains("--coordinators")).await;
}

#[tokio::test]
async fn a_coordinator_that_lists_only_some_of_the_others_does_not_start() {
    const NAME: &str = "coordinator-0";
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let list = cluster.flag(NAME, "--coordinators");
    cluster.end(NAME, Signal::KILL).await;
    cluster.restart(NAME, &[format!("--coordinators={}", list.rsplit_once(',').unwrap().0)]);
    eventually("it has ended", async || has_ended(cluster.pid(NAME))).await;
    assert!(cluster.log(NAME).contains("add a third"));
}

#[tokio::test]
async fn a_leader_whose_own_disk_fails_stops_no_batch_and_only_its_own_probe_says_so() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let (leader, standbys) = (cluster.leader().await, cluster.standbys().await);
    let probe = async |name: &str, path: &str, code| cluster.status_code(name, path).await == Some(code);
    eventually("the leader can be spared", async || probe(&leader, "/healthz/others", 200).await).await;
    std::fs::rename(cluster.data_dir(&leader), cluster.dir().join("unmounted")).unwrap();
    cluster.prove(1).await;
    eventually("its probe fails", async || probe(&leader, "/healthz/disk", 503).await).await;
    eventually("no standby can be spared", async || probe(&standbys[0], "/healthz/others", 503).await).await;
    assert!(probe(&standbys[0], "/healthz/disk", 200).await);
    eventually("the status names it", async || cluster.has_problem(&format!("the mirror of {leader}")).await).await;
    cluster.prove(2).await;
}

/// The third coordinator waits for a key store that never answers.
#[tokio::test]
async fn a_mirror_counts_while_its_coordinator_is_still_starting() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let key_store = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let standbys = cluster.standbys().await;
    for name in &standbys {
        cluster.end(name, Signal::KILL).await;
    }
    cluster.wipe(&standbys[0]);
    let logged = cluster.log(&standbys[0]).len();
    cluster.restart(&standbys[0], &[format!("--keys=http://{}", key_store.local_addr().unwrap())]);
    cluster.prove(1).await;
    assert!(!cluster.log(&standbys[0])[logged..].contains("serving"));
}
