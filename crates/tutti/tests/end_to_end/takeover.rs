//! A standby takes over at once from a leader that has stopped or whose process has died, and from no other.

use rustix::process::Signal;
use tokio::net::TcpSocket;
use tutti_ledger::{Address, Ledger};

use crate::support::*;

fn has_seen_a_death(cluster: &Cluster) -> bool {
    cluster.names("coordinator").iter().any(|name| cluster.log(name).contains("the leader's process has died"))
}

#[tokio::test]
async fn a_killed_leader_is_known_to_be_dead_and_a_paused_one_is_not() {
    let cluster = Cluster::start(&format!("{TINY} --coordinators 3")).await;
    let paused = cluster.client.status().await.unwrap().leader;
    signal(cluster.pid(&paused), Signal::STOP);
    cluster.prove(1).await;
    signal(cluster.pid(&paused), Signal::CONT);
    cluster.prove(2).await;
    assert!(!has_seen_a_death(&cluster));

    cluster.end(&cluster.client.status().await.unwrap().leader, Signal::KILL).await;
    cluster.prove(3).await;
    assert!(has_seen_a_death(&cluster));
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

/// With no standby left, nothing but the leader itself can have freed its seat.
#[tokio::test]
async fn a_leader_that_is_stopped_gives_up_its_seat_before_it_ends() {
    const LEADER: &str = "coordinator-0";
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let members = Vec::from_iter(cluster.flag("ledger-0", "--members").split(',').map(|it| it.parse().unwrap()));
    let ledger = Ledger::etcd(&members, &cluster.dir().join("credentials")).unwrap();
    for standby in ["coordinator-1", "coordinator-2"] {
        cluster.end(standby, Signal::KILL).await;
    }
    eventually("the leader has given up its seat", async || {
        let logged = cluster.log(LEADER).len();
        assert_eq!(cluster.client.status().await.unwrap().leader, LEADER);
        cluster.end(LEADER, Signal::TERM).await;
        let mut seat = None;
        eventually("the ledger answers", async || ledger.leader().await.map(|now| seat = now).is_ok()).await;
        let Some(holder) = seat else { return true };
        // Only a ledger that did not answer, or a standby's last bid, can have kept it from that.
        let log = cluster.log(LEADER).split_off(logged);
        let was_kept = ["cannot give up the seat", "no longer leading"].iter().any(|words| log.contains(words));
        assert!(was_kept || holder.name != LEADER, "it left its seat to lapse");
        cluster.restart(LEADER, &[]);
        false
    })
    .await;
}

/// Each coordinator gives the others an address that refuses them, as a firewall would.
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
        cluster.restart(name, &[format!("--advertise={}", closed.local_addr().unwrap())]);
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
        for _ in (0..30).take_while(|_| !has_given_way()) {
            signal(cluster.pid(&leader), Signal::STOP);
            tokio::time::sleep(std::time::Duration::from_millis(400)).await;
            signal(cluster.pid(&leader), Signal::CONT);
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
        cluster.prove(1).await;
        has_given_way()
    })
    .await;
    eventually("a leader has lost its seat", async || logged("no longer leading") > 0).await;
}

/// Makes a leader of a coordinator whose list of members is as `spoil` leaves it, and then starts a sound standby.
async fn assert_gives_way(spoil: impl FnOnce(&mut [Address])) {
    const LEADER: &str = "coordinator-0";
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let mut members = Vec::from_iter(cluster.flag("ledger-0", "--members").split(',').map(|it| it.parse().unwrap()));
    spoil(&mut members);
    for name in cluster.names("coordinator") {
        cluster.end(&name, Signal::KILL).await;
    }
    cluster
        .restart(LEADER, &[format!("--ledger={}", Vec::from_iter(members.iter().map(Address::to_string)).join(","))]);
    let body = cluster.generate(1);
    eventually("the status says that the leader cannot save", async || {
        let answer = cluster.request(LEADER, "PUT", "/v1/batches/1").body(body.clone()).send().await;
        assert!(!answer.is_ok_and(|answer| answer.status().is_success()));
        cluster.has_problem("cannot send bodies to most of the members").await
    })
    .await;
    assert!(!cluster.client.status().await.unwrap().admitting);
    assert_eq!(cluster.request(LEADER, "GET", "/readyz").send().await.unwrap().status(), 503);
    cluster.restart("coordinator-1", &[]);
    eventually("the standby leads", async || cluster.client.status().await.is_ok_and(|it| it.leader != LEADER)).await;
    cluster.prove(1).await;
}

#[tokio::test]
async fn a_leader_that_the_guards_ports_refuse_says_so_and_gives_way() {
    let closed = TcpSocket::new_v4().unwrap();
    closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let port = closed.local_addr().unwrap().port();
    assert_gives_way(|members| members.iter_mut().for_each(|member| member.guard_port = port)).await;
}

#[tokio::test]
async fn a_leader_that_lists_the_members_in_another_order_says_so_and_gives_way() {
    assert_gives_way(|members| members.rotate_left(1)).await;
}

#[tokio::test]
async fn a_coordinator_that_lists_only_some_members_does_not_start() {
    const NAME: &str = "coordinator-0";
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let members = cluster.flag(NAME, "--ledger");
    cluster.end(NAME, Signal::KILL).await;
    cluster.restart(NAME, &[format!("--ledger={}", members.rsplit_once(',').unwrap().0)]);
    eventually("it has ended", async || has_ended(cluster.pid(NAME))).await;
    assert!(cluster.log(NAME).contains("--ledger needs three or five different addresses"));
}

#[tokio::test]
async fn a_leader_whose_own_disk_hangs_gives_way() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let leader = cluster.client.status().await.unwrap().leader;
    // Each mark is first written under this name, and opening a pipe blocks as a hung disk does.
    let pipe = cluster.data_dir(&leader).join("high-water-mark.partial");
    let make_pipe = async || std::process::Command::new("mkfifo").arg(&pipe).output().unwrap().status.success();
    eventually("no mark is being written", make_pipe).await;
    cluster.prove(1).await;
    eventually("another leads", async || cluster.client.status().await.is_ok_and(|it| it.leader != leader)).await;
    cluster.prove(2).await;
}
