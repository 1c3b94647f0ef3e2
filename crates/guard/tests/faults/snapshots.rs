//! A machine that is resumed from a snapshot with its memory. A paused member stands for the snapshot.

use std::fs;
use std::path::Path;
use std::process::Stdio;

use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};
use tokio::task::JoinSet;
use tutti_ledger::{Accepted, Address, Ledger};

use crate::bits::make_leader;
use crate::load::sized_batch;
use crate::rig::{QUEUE, Rig, answer, pause_with_descendants, signal, until};

#[tokio::test]
#[should_panic(expected = "known issue: a member that is resumed from a snapshot votes")]
async fn a_member_that_is_resumed_from_a_snapshot_does_not_vote_with_its_old_disk() {
    let mut rig = Rig::running().await;
    rig.healed().await;
    let commands = command_lines(&rig);
    let mut paused = Vec::new();
    for member in [1, 2] {
        paused.extend(pause_with_descendants(rig.guard_pid(member).unwrap()));
    }
    rig.keep_copy(1);
    save_after_the_snapshot(&mut rig, &commands).await;

    paused.into_iter().rev().for_each(|pid| signal("CONT", Some(pid)));
    let mut answer = None;
    until("the ledger answers", async || {
        answer = rig.ledger().batch(QUEUE, 1).await.ok();
        answer.is_some()
    })
    .await;
    assert!(answer.unwrap().is_some(), "known issue: a member that is resumed from a snapshot votes");
}

/// Member 2 has heard from member 1 since the snapshot, so its guard can tell the resumption from a pause.
#[tokio::test]
async fn a_member_that_has_seen_another_go_back_does_not_vote_with_it() {
    let mut rig = Rig::on_loopback();
    // Member 1 has an address of its own, behind the one that the others know.
    let (public, own) = (rig.cluster.members[1].clone(), Rig::on_loopback().cluster.members[1].clone());
    let mut relays = relay(&public, &own).await;
    rig.bind = Some(own.host.clone());
    rig.start(1);
    rig.bind = None;
    let mut rig = rig.found().await;
    let commands = command_lines(&rig);
    // etcd ends by itself if a leader counts on entries that it lacks. So none that lives on may have led member 1.
    make_leader(&rig, 1).await;
    let mut paused = pause_with_descendants(rig.guard_pid(1).unwrap());
    rig.keep_copy(1);

    relays.shutdown().await;
    relays = relay(&public, &spare(&rig)).await;
    let mut running_on = bare_etcd(&commands[1], &rig.data_dir(1).with_extension("old"), &spare(&rig));
    until("member 1 runs on", async || rig.committing().await[1]).await;
    rig.takes_a_snapshot(2).await;
    make_leader(&rig, 0).await;
    paused.extend(pause_with_descendants(rig.guard_pid(2).unwrap()));
    running_on.kill().await.unwrap();
    save_after_the_snapshot(&mut rig, &commands).await;

    relays.shutdown().await;
    let _relays = relay(&public, &own).await;
    // The guard has an election's time to notice. A busy machine might not give it that, so its etcd stays paused.
    let lagging = rig.etcd_pid(2);
    paused.into_iter().map(Some).filter(|&pid| pid != lagging).for_each(|pid| signal("CONT", pid));
    let has_logged = |member, words| fs::read_to_string(rig.log(member)).unwrap().contains(words);
    // After an election on a busy machine, etcd may notice first all the same.
    until("one of the two stops", async || has_logged(2, "member 1 has forgotten") || has_logged(1, "is out of range"))
        .await;
    rig.stays_shut().await;
    rig.start(0);
    rig.healed().await;
    assert!(answer(async || rig.ledger().batch(QUEUE, 1).await).await.unwrap().is_some());
}

/// Passes on the calls to one member's ports, until it is dropped.
async fn relay(from: &Address, to: &Address) -> JoinSet<()> {
    let ports = |member: &Address| {
        [member.client_port, member.peer_port, member.guard_port].map(|port| (member.host.clone(), port))
    };
    let mut relays = JoinSet::new();
    for (from, to) in ports(from).into_iter().zip(ports(to)) {
        let listener = TcpListener::bind(from).await.unwrap();
        relays.spawn(async move {
            let mut calls = JoinSet::new();
            while let Ok((mut caller, _)) = listener.accept().await {
                let member = TcpStream::connect(to.clone());
                calls.spawn(async move { copy_bidirectional(&mut caller, &mut member.await?).await });
            }
        });
    }
    relays
}

/// Those of the first two members' etcd.
fn command_lines(rig: &Rig) -> [String; 2] {
    [0, 1].map(|member| fs::read_to_string(format!("/proc/{}/cmdline", rig.etcd_pid(member).unwrap())).unwrap())
}

/// Where member 1 runs on after its snapshot.
fn spare(rig: &Rig) -> Address {
    Address { client_port: 2450, peer_port: 2451, guard_port: 2452, ..rig.cluster.members[0].clone() }
}

async fn save_after_the_snapshot(rig: &mut Rig, commands: &[String; 2]) {
    // With this etcd go all the connections on which a paused member could hear of the batch.
    rig.kill(0);

    // After the snapshot, member 1 runs on, and saves a batch with member 0.
    let first = &rig.cluster.members[0];
    let running = [
        bare_etcd(&commands[0], &rig.data_dir(0), first),
        bare_etcd(&commands[1], &rig.data_dir(1).with_extension("old"), &spare(rig)),
    ];
    let ledger = Ledger::etcd(&rig.cluster.members[..1], rig.dir.path()).unwrap();
    let empty = sized_batch(1, 0); // No guard runs, to take a body.
    until("a batch is saved", async || {
        matches!(ledger.campaign("a", "").await.accept(empty.clone()).await, Ok(Accepted::New(_) | Accepted::Repeat(_)))
    })
    .await;
    for mut etcd in running {
        etcd.kill().await.unwrap();
    }
}

/// Runs a member's etcd with no guard, on this disk and at this address.
fn bare_etcd(command_line: &str, disk: &Path, address: &Address) -> Child {
    let mut words = command_line.split_terminator('\0');
    let mut command = Command::new(words.next().unwrap());
    command.args(words).arg("--data-dir").arg(disk.join("etcd"));
    command.args(["--listen-client-urls", &address.client_url(), "--listen-peer-urls", &address.peer_url()]);
    command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap()
}
