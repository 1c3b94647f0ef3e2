//! A standby takes over at once from a leader whose process has died, and from no other.

use rustix::process::Signal;
use tokio::net::TcpSocket;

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
    assert!(!has_seen_a_death(&cluster));
}
