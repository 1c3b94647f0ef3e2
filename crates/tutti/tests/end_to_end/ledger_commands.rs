//! `tutti ledger repair` and `mirrors`, and what earlier versions' flags and commands now get.

use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::Stdio;

use rustix::process::Signal;

use crate::load::Load;
use crate::lost_disks::assert_kept;
use crate::support::*;

#[tokio::test]
async fn repairs_under_load_lose_nothing() {
    let cluster = Cluster::start(&format!("{TINY} --workers 2 --coordinators 3")).await;
    let load = Load::start(&cluster);
    for _ in 0..3 {
        load.goes_on().await;
        succeeds(&mut cluster.ledger("repair"));
    }
    load.goes_on().await;
    load.finish(&cluster).await;
    cluster.copies_work().await;
}

/// The playbooks' way: every coordinator is restarted with the new list, and one command then changes the number.
#[tokio::test]
async fn a_running_cluster_shrinks_to_one_coordinator_and_grows_again() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let first = cluster.prove(1).await;
    succeeds(&mut cluster.ledger("mirrors 1"));
    for name in ["coordinator-1", "coordinator-2"] {
        cluster.end(name, Signal::KILL).await;
        cluster.wipe(name);
    }
    let second = cluster.prove(2).await;

    fails_saying(&mut cluster.ledger("mirrors 3"), "mirror 1 does not answer");
    for name in ["coordinator-1", "coordinator-2"] {
        cluster.restart(name, &[]);
        eventually("it answers", async || cluster.status_code(name, "/healthz").await.is_some()).await;
    }
    succeeds(&mut cluster.ledger("mirrors 3"));
    assert_kept(&cluster, &first).await;
    cluster.end("coordinator-0", Signal::KILL).await;
    assert_eq!((cluster.proof(2).await, cluster.prove(3).await.batch_id), (second, 3));
}

#[tokio::test]
async fn one_coordinator_goes_on_alone_only_once_the_others_are_declared_lost() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let first = cluster.prove(1).await;
    for name in ["coordinator-1", "coordinator-2"] {
        cluster.end(name, Signal::KILL).await;
    }
    assert_eq!(cluster.status_code("coordinator-0", "/v1/batches/2").await, Some(503));
    fails_saying(&mut cluster.ledger("mirrors 1"), "--lost");
    succeeds(&mut cluster.ledger("mirrors 1 --lost"));
    assert_eq!((cluster.prove(2).await.batch_id, cluster.proof(1).await), (2, first));
}

#[test]
fn each_removed_flag_is_refused_with_advice_from_any_source() {
    let dir = crate::keys::real_keys();
    let member =
        "ledger --member 0 --members 127.0.0.1:1,127.0.0.1:2,127.0.0.1:3 --credentials missing --data-dir data";
    let coordinator =
        "coordinator --keys missing --credentials credentials --workers 1 --data-dir data --archive archive";
    for (command, table, flag, value, advice) in [
        (member, "ledger", "etcd", "etcd", "no longer runs etcd"),
        (member, "ledger", "quota-mib", "1", "whole disk"),
        (member, "ledger", "memory-mib", "300", "no longer runs etcd"),
        ("up --dir . --circuit none", "up", "etcd", "etcd", "no longer runs etcd"),
        ("bench --circuit none", "bench", "etcd", "etcd", "no longer runs etcd"),
        ("ledger restore --archive archive", "ledger.restore", "new-archive", "true", "init --new-archive"),
        ("queue add one", "queue.add", "keep-outcomes", "1", "every outcome"),
        (coordinator, "coordinator", "keep-outcomes", "1", "--keep-outcomes"),
        (coordinator, "coordinator", "no-archive", "true", "--no-archive"),
        (coordinator, "coordinator", "serve-without-archive", "true", "--serve-without-archive"),
    ] {
        let on_the_line = if value == "true" { format!("--{flag}") } else { format!("--{flag} {value}") };
        fails_saying(&mut tutti(dir.path(), &format!("{command} {on_the_line}")), advice);
        std::fs::write(dir.path().join("tutti.toml"), format!("[{table}]\n{flag} = '{value}'")).unwrap();
        fails_saying(&mut tutti(dir.path(), &format!("{command} --config tutti.toml")), advice);
        // `tutti queue` takes none of the coordinators' defaults from the environment.
        if table != "queue.add" {
            let variable = format!("TUTTI_{}", flag.to_uppercase().replace('-', "_"));
            fails_saying(tutti(dir.path(), command).env(variable, value), advice);
        }
    }
    fails_saying(
        &mut tutti(dir.path(), "ledger recover --members 127.0.0.1:1 --archive archive"),
        "init --new-archive",
    );
    fails_saying(&mut tutti(dir.path(), "ledger restore --archive archive"), "refill themselves");
    fails_saying(&mut tutti(dir.path(), &member.replace(":1,", ":1/2/3,")), "only one port");
    assert!(!dir.path().join("archive").exists());
}

/// An upgrade to a folder stops the members, and it is easy to leave them in the settings.
#[test]
fn init_says_which_members_it_waits_for() {
    let dir = tempfile::tempdir().unwrap();
    succeeds(&mut tutti(dir.path(), &format!("setup {TINY} --insecure-test-keys")));
    let silent = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let members = silent.each_ref().map(|port| port.local_addr().unwrap().to_string());
    let settings = format!("archive = 'archive'\ncredentials = 'credentials'\n[ledger]\nmembers = {members:?}");
    std::fs::write(dir.path().join("tutti.toml"), settings).unwrap();

    let mut init =
        Running(tutti(dir.path(), "ledger init --config tutti.toml").stderr(Stdio::piped()).spawn().unwrap());
    let mut said = BufReader::new(init.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| line.contains(&members[2]) && line.contains("take `members` out")));
}

#[tokio::test]
async fn commands_use_each_data_dir_or_refuse_it() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let three = "ledger init --archive other --data-dir a --data-dir b --data-dir c";
    assert!(succeeds(&mut cluster.tutti(three)).contains("3 coordinators"));
    cluster.prove(1).await;
    cluster.end_all("").await;
    let disk = cluster.data_dir("coordinator-0");
    fails_saying(cluster.ledger("restore --last-id 1 --yes").arg("--data-dir").arg(&disk), "would not be read");

    let settings = "[ledger]\narchive = 'archive'\ncredentials = 'credentials'\ncoordinators = ['127.0.0.1:1']\n";
    std::fs::write(cluster.dir().join("settings.toml"), settings).unwrap();
    let run = |command: &str| {
        succeeds(cluster.tutti(&format!("ledger {command} --config settings.toml --data-dir")).arg(&disk))
    };
    let slot = disk.join("chain/log/0000000000000000/0000000000000002");
    let sound = std::fs::read(&slot).unwrap();
    std::fs::write(&slot, "damaged").unwrap();
    run("mend");
    assert_eq!(std::fs::read(&slot).unwrap(), sound);
    std::fs::remove_dir_all(cluster.archive()).unwrap();
    assert!(run("init --new-archive").contains("has the mirrors' ledger"));
}
