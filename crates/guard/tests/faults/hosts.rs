//! Faults that need a network and mounts of our own: partitions and full disks.

use std::fs;
use std::process::Command;

use tutti_ledger::{Accepted, Address, Error, Ledger};

use crate::disks::recover_at_new_addresses;
use crate::load::{Load, batch, sized_batch};
use crate::rig::{QUEUE, Rig, add_queue, answer, run, until};

const INSIDE: &str = "INSIDE_NAMESPACES";

/// Runs the current test again in new user, network and mount namespaces. Only there does it return a rig, with a
/// host for each member.
pub fn hosts() -> Option<Rig> {
    if std::env::var_os(INSIDE).is_none() {
        let unshare = || {
            let mut command = Command::new("unshare");
            command.args(["--map-root-user", "--net", "--mount"]).env(INSIDE, "1");
            command.env("PATH", format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default()));
            command
        };
        if !unshare().args(["ip", "link", "add", "type", "veth"]).status().is_ok_and(|status| status.success()) {
            eprintln!("SKIPPED: this test needs iproute2, and a kernel that lets users make namespaces");
            return None;
        }
        let test = std::thread::current().name().expect("a test's thread has its name").to_owned();
        let flags = [test.as_str(), "--exact", "--include-ignored", "--nocapture"];
        assert!(unshare().arg(std::env::current_exe().unwrap()).args(flags).status().unwrap().success());
        return None;
    }
    run("mount -t tmpfs run /run");
    run("ip link add switch type bridge");
    run("ip address add 10.0.0.100/24 dev switch");
    run("ip link set switch up");
    for host in 0..3 {
        run(&format!("ip netns add host{host}"));
        run(&format!("ip link add port{host} up master switch type veth peer name eth netns host{host}"));
        on_host(host, &format!("ip address add {}/24 dev eth", address(host)));
        on_host(host, "ip link set eth up");
        on_host(host, "ip link set lo up");
    }
    Some(Rig::new([0, 1, 2].map(|host| format!("{}:2400", address(host))), true))
}

fn address(host: usize) -> String {
    format!("10.0.0.{}", host + 1)
}

pub fn on_host(host: usize, line: &str) {
    run(&format!("nsenter --net=/run/netns/host{host} {line}"));
}

/// The host of the test itself, and so of the coordinators.
pub const CLIENTS: usize = 99;

/// Silently loses all that `from` sends to `to`, by giving it a wrong hardware address.
pub fn cut(from: usize, to: usize) {
    on_host(from, &format!("ip neighbour replace {} lladdr 02:00:00:00:00:01 nud permanent dev eth", address(to)));
}

pub fn isolate(host: usize) {
    for other in (0..3).filter(|&other| other != host) {
        cut(host, other);
        cut(other, host);
    }
}

pub fn mend() {
    (0..3).for_each(|host| on_host(host, "ip neighbour flush nud permanent dev eth"));
}

#[tokio::test]
async fn partitions_cost_only_time() {
    let Some(rig) = hosts() else { return };
    let mut rig = rig.found().await;
    let mut load = Load::start(&rig);
    let cuts: [fn(usize); 3] = [isolate, |host| cut(host, (host + 1) % 3), |host| cut(host, CLIENTS)];
    for (host, cut) in (0..3).zip(cuts) {
        cut(host);
        load.advances().await;
        mend();
        rig.healed().await;
    }
    // All three restart, but one guard cannot hear another, so there is no round.
    rig.kill_all();
    cut(0, 1);
    rig.start_all();
    rig.stays_shut().await;
    mend();
    load.check(&rig).await;
}

#[tokio::test]
async fn an_old_disk_does_not_elect_a_member_that_was_cut_off() {
    let Some(rig) = hosts() else { return };
    let mut rig = rig.found().await;
    rig.kill(1);
    rig.keep_copy(1);
    rig.start(1);
    rig.healed().await;
    isolate(2);
    let ledger = rig.ledger();
    until("a batch is saved", async || ledger.campaign("a", "").await.accept(batch(1)).await.is_ok()).await;

    rig.kill(1);
    rig.put_back_copy(1);
    mend();
    isolate(0);
    rig.start(1);
    rig.stays_shut().await;
    mend();
    rig.healed().await;
    assert_eq!(answer(async || ledger.body(QUEUE, 1).await).await, Ok(Some(batch(1).body)));
}

#[tokio::test]
async fn a_recovery_works_when_both_replacements_are_other_hosts() {
    let Some(rig) = hosts() else { return };
    let replace = |old: &Address| {
        let host = (0..3).find(|&host| address(host) == old.host).unwrap();
        on_host(host, "ip address flush dev eth");
        on_host(host, &format!("ip address add {}/24 dev eth", address(host + 10)));
        Address { host: address(host + 10), ..old.clone() }
    };
    recover_at_new_addresses(&mut rig.found().await, replace).await;
}

#[tokio::test]
async fn a_recovery_works_when_the_names_of_the_lost_hosts_no_longer_resolve() {
    let Some(mut rig) = hosts() else { return };
    let names = rig.dir.path().join("hosts");
    fs::write(&names, String::from_iter((0..3).map(|host| format!("{} old{host}.test\n", address(host))))).unwrap();
    run(&format!("mount --bind {} /etc/hosts", names.display()));
    rig.cluster.members.iter_mut().enumerate().for_each(|(host, member)| member.host = format!("old{host}.test"));
    let replace = |old: &Address| {
        let host = old.host.replace("old", "new");
        fs::write(&names, fs::read_to_string(&names).unwrap().replace(&old.host, &host)).unwrap();
        Address { host, ..old.clone() }
    };
    let mut rig = rig.found().await;
    recover_at_new_addresses(&mut rig, replace).await;
    for member in 0..2 {
        let log = fs::read_to_string(rig.log(member)).unwrap();
        let lines = Vec::from_iter(log.lines().filter(|line| line.contains("tutti_guard::guard")));
        let gives_up = |pair: &[&str]| pair[0].contains("Blank(") && pair[1].contains("has not worked for a long time");
        assert!(!lines.windows(2).any(gives_up), "an empty member was stopped while it looked for an old name");
    }
}

#[tokio::test]
async fn a_disk_that_fills_under_all_three_heals_when_space_returns() {
    let Some(rig) = hosts() else { return };
    let disk = rig.dir.path().join("disk");
    fs::create_dir(&disk).unwrap();
    run(&format!("mount -t tmpfs -o size=700m disk {}", disk.display()));
    for member in 0..3 {
        fs::create_dir(disk.join(member.to_string())).unwrap();
        std::os::unix::fs::symlink(disk.join(member.to_string()), rig.data_dir(member)).unwrap();
    }
    let rig = rig.found().await;
    let mut load = Load::start(&rig);
    load.advances().await;
    let mut filler = fs::File::create(disk.join("filler")).unwrap();
    until("etcd has run out of space", async || {
        std::io::copy(&mut std::io::repeat(0), &mut filler).unwrap_err();
        rig.committing().await == [false; 3]
    })
    .await;
    filler.set_len(0).unwrap();
    load.check(&rig).await;
    run(&format!("umount --lazy {}", disk.display()));
}

#[tokio::test]
async fn an_embedded_ledger_outlasts_a_full_disk() {
    let Some(rig) = hosts() else { return };
    run(&format!("mount -t tmpfs -o size=64m disk {}", rig.dir.path().display()));
    let ledger = Ledger::embedded(rig.dir.path()).unwrap();
    add_queue(&ledger).await;
    let term = ledger.campaign("a", "").await;
    assert_eq!(term.accept(batch(1)).await, Ok(Accepted::New(1)));
    let mut filler = fs::File::create(rig.dir.path().join("filler")).unwrap();
    std::io::copy(&mut std::io::repeat(0), &mut filler).unwrap_err();
    assert_eq!(term.accept(sized_batch(2, 10 << 20)).await, Err(Error::Full));
    filler.set_len(0).unwrap();
    assert_eq!(term.accept(sized_batch(2, 10 << 20)).await, Ok(Accepted::New(2)));
    assert_eq!(ledger.body(QUEUE, 1).await, Ok(Some(batch(1).body)));
    run(&format!("umount --lazy {}", rig.dir.path().display()));
}

#[tokio::test]
async fn an_embedded_ledger_publishes_its_saved_batches_on_a_disk_that_another_program_has_filled() {
    const BATCHES: u64 = 100;
    let Some(rig) = hosts() else { return };
    run(&format!("mount -t tmpfs -o size=64m disk {}", rig.dir.path().display()));
    let ledger = Ledger::embedded(rig.dir.path()).unwrap();
    add_queue(&ledger).await;
    let term = ledger.campaign("a", "").await;
    for id in 1..=BATCHES {
        assert_eq!(term.accept(sized_batch(id, 10)).await, Ok(Accepted::New(id)));
    }
    let mut filler = fs::File::create(rig.dir.path().join("filler")).unwrap();
    std::io::copy(&mut std::io::repeat(0), &mut filler).unwrap_err();
    let mut refusals = 0;
    for id in 1..=BATCHES {
        while let Err(error) = term.publish(QUEUE, id, vec![1; 6000].into(), true, false).await {
            refusals += 1;
            assert!(error == Error::Full && refusals < BATCHES, "batch {id} gets no outcome: {error}");
        }
    }
    assert_eq!(term.accept(sized_batch(0, 10)).await, Err(Error::Full));
    run(&format!("umount --lazy {}", rig.dir.path().display()));
}

#[tokio::test]
async fn the_copy_of_a_join_that_was_cut_short_leaves_room_for_the_next() {
    const FREE_BYTES: u64 = 40 << 20;
    let Some(rig) = hosts() else { return };
    let disk = rig.data_dir(1);
    fs::create_dir_all(&disk).unwrap();
    run(&format!("mount -t tmpfs -o size=400m,mode=700 disk {}", disk.display()));
    let mut rig = rig.found().await;
    rig.healed().await;
    rig.kill(1);
    // A member that is killed as its join ends has two copies, and here no room for a third.
    fs::create_dir_all(disk.join("previous")).unwrap();
    run(&format!("cp -a {0}/etcd {0}/previous/1", disk.display()));
    let mut filler = fs::File::create(disk.join("filler")).unwrap();
    std::io::copy(&mut std::io::repeat(0), &mut filler).unwrap_err();
    filler.set_len(filler.metadata().unwrap().len() - FREE_BYTES).unwrap();
    rig.start(1);
    until("it has joined, and settled its previous copies", async || !disk.join("previous").exists()).await;
    // Bodies need more free space than a join does.
    filler.set_len(0).unwrap();
    rig.healed().await;
    run(&format!("umount --lazy {}", disk.display()));
}
