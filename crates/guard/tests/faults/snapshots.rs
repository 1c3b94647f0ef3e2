//! A machine that is resumed from a snapshot with its memory. A paused member stands for the snapshot.

use std::fs;
use std::path::Path;
use std::process::Stdio;

use tokio::process::{Child, Command};
use tutti_ledger::{Accepted, Address, Ledger};

use crate::load::sized_batch;
use crate::rig::{QUEUE, Rig, signal, until};

#[tokio::test]
#[should_panic(expected = "known issue: a member that is resumed from a snapshot votes")]
async fn a_member_that_is_resumed_from_a_snapshot_does_not_vote_with_its_old_disk() {
    let mut rig = Rig::running().await;
    rig.healed().await;
    let commands = [0, 1].map(|member| fs::read_to_string(format!("/proc/{}/cmdline", rig.etcd_pid(member).unwrap())));
    let commands = commands.map(Result::unwrap);
    let mut paused = Vec::new();
    for member in [1, 2] {
        paused.extend(pause_with_descendants(rig.guard_pid(member).unwrap()).await);
    }
    rig.keep_copy(1);
    // With this etcd go all the connections on which a paused member could hear of the batch.
    rig.kill(0);

    // After the snapshot, member 1 runs on, and saves a batch with member 0.
    let first = &rig.cluster.members[0];
    let spare = Address { client_port: 2450, peer_port: 2451, ..first.clone() };
    let running = [
        bare_etcd(&commands[0], &rig.data_dir(0), first),
        bare_etcd(&commands[1], &rig.data_dir(1).with_extension("old"), &spare),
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

    paused.into_iter().rev().for_each(|pid| signal("CONT", Some(pid)));
    let mut answer = None;
    until("the ledger answers", async || {
        answer = rig.ledger().batch(QUEUE, 1).await.ok();
        answer.is_some()
    })
    .await;
    assert!(answer.unwrap().is_some(), "known issue: a member that is resumed from a snapshot votes");
}

/// Returns the processes, once all their threads have stopped.
pub async fn pause_with_descendants(root: u32) -> Vec<u32> {
    let (mut paused, mut running) = (Vec::new(), vec![root]);
    while let Some(pid) = running.pop() {
        let of_each_thread = |file| {
            let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap();
            threads.filter_map(move |thread| fs::read_to_string(thread.ok()?.path().join(file)).ok())
        };
        signal("STOP", Some(pid));
        until("a process has stopped", async || of_each_thread("stat").all(|stat| stat.contains(") T "))).await;
        let children = of_each_thread("children").collect::<String>();
        running.extend(children.split_whitespace().map(|child| child.parse::<u32>().unwrap()));
        paused.push(pid);
    }
    paused
}

/// Runs a member's etcd with no guard, on this disk and at this address.
fn bare_etcd(command_line: &str, disk: &Path, address: &Address) -> Child {
    let mut words = command_line.split_terminator('\0');
    let mut command = Command::new(words.next().unwrap());
    command.args(words).arg("--data-dir").arg(disk.join("etcd"));
    command.args(["--listen-client-urls", &address.client_url(), "--listen-peer-urls", &address.peer_url()]);
    command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap()
}
