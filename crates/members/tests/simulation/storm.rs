//! Random faults, while clients call.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use openraft::SnapshotPolicy;
use tokio::time::timeout;

use super::disk::{Drive, Health};
use super::oracle::*;
use super::world::*;

/// What the clients call, and for which names.
pub type Workload = fn() -> (Call, String);

fn few_names() -> (Call, String) {
    use Call::*;
    let kind = fastrand::choice([Create, Create, Put, Put, Get, Get, Delete, List]).unwrap();
    (kind, fastrand::choice(NAMES).unwrap().into())
}

/// With pages of three lines, these names fill a shelf that is three pages deep.
pub fn shelved_and_staged_names() -> (Call, String) {
    use Call::*;
    world(|w| w.lines_per_page = Some(3));
    let kind = fastrand::choice([Create, Create, Put, Put, Put, Get, Get, Delete, DeleteAll, List]).unwrap();
    match fastrand::u8(..10) {
        0 => (Put, NAMES[0].into()),
        1 => (StageAndCommit, NAMES[fastrand::usize(3..5)].into()),
        2 | 3 => (kind, NAMES[fastrand::usize(3..5)].into()),
        _ => (kind, format!("chain/packs/0/{:02}", fastrand::u8(..24))),
    }
}

async fn storm(workload: Workload) {
    let (pace_ms, kills, holds) = (fastrand::u64(20..200), fastrand::u8(3..20), fastrand::f64() * 0.5);
    world(|w| {
        (w.loss, w.disk_ms) = (fastrand::f64() * 0.04 * f64::from(fastrand::bool()), fastrand::u64(1..8));
        let entries = fastrand::u64(2..30);
        w.config.snapshot_policy = SnapshotPolicy::LogsSinceLast(entries);
        (w.config.max_in_snapshot_log_to_keep, w.config.max_payload_entries) = (entries / 4, entries.min(16));
        w.config.enable_pre_vote = Some(chance(0.5));
    });
    members().for_each(start);
    let clients = [(); 2].map(|()| tokio::spawn(keep_calling(workload)));
    let mut images = Vec::from_iter(members().map(|_| vec![Drive::default()]));
    for _ in 0..150 {
        sleep_ms(fastrand::u64(..pace_ms)).await;
        require_blobs_on_running_members();
        // No start reads the shelf, so damage there lasts until it is scrubbed.
        let is_mended = |k| has_passed_check(k) && machine(k, |it| it.drive.has_sound_shelf());
        members().filter(|&k| is_mended(k)).for_each(|k| machine(k, |it| it.is_spoilt = false));
        let number = fastrand::u8(members());
        let (images, links) =
            (&mut images[usize::from(number)], members().flat_map(|a| members().map(move |b| (a, b))));
        match fastrand::u8(..100) {
            0 if chance(0.7) => members().for_each(crash),
            roll if roll < kills => {
                crash(number);
                if chance(0.6) {
                    spoil(number, images);
                }
                if chance(0.5) {
                    start(number);
                }
            }
            0..52 => {
                machine(number, |it| it.health = Health::Well);
                start(number);
            }
            52..57 => hold(links.filter(|_| chance(holds))),
            57..60 => hold(links.filter(|&(a, b)| a == number || b == number)),
            60..72 => hold([].into_iter()),
            72..76 => {
                if let Some(raft) = node(number).and_then(|node| node.raft()) {
                    tokio::spawn(async move { raft.trigger().elect(false).await });
                }
            }
            76..78 => {
                let by_ms = if chance(0.5) { fastrand::i64(2100..60_000) } else { -fastrand::i64(200..60_000) };
                machine(number, |it| it.clocks_ahead_ms[fastrand::usize(..3)] += by_ms);
                count("jumps of clocks");
            }
            78..81 => {
                machine(number, |it| it.health = [Health::Short, Health::Full, Health::Hung][fastrand::usize(..3)]);
                count("short, full or hung disks");
            }
            _ => images.push(machine(number, |it| it.drive.clone())),
        }
        if world(|w| w.failure.is_some()) {
            return;
        }
    }
    clients.iter().for_each(|client| client.abort());
    heal().await;
}

pub async fn keep_calling(workload: Workload) {
    let client = client();
    loop {
        let (kind, name) = workload();
        let patience = Duration::from_millis(fastrand::u64(20..800));
        timeout(patience, call(&client, kind, &name)).await.ok();
        sleep_ms(fastrand::u64(..60)).await;
    }
}

fn hold(links: impl Iterator<Item = (u8, u8)>) {
    let held = links.collect();
    world(|w| w.held = held);
}

fn crash(number: u8) {
    kill(number);
    count("kills");
    if chance(0.5) {
        machine(number, |it| it.drive.cut_power());
        count("power cuts");
    }
}

/// Makes a disk empty, old or damaged, unless half of the disks would then be spoilt.
fn spoil(number: u8, images: &[Drive]) {
    let others = members().filter(|&other| other != number && machine(other, |it| it.is_spoilt)).count();
    if others >= members().len() / 2 {
        return;
    }
    machine(number, |it| {
        match fastrand::u8(..6) {
            0 => it.drive = Drive::default(),
            1 | 2 => it.drive.damage(fastrand::f64()),
            3 => it.drive = fastrand::choice(images).unwrap().clone(),
            _ => it.drive = images.last().unwrap().clone(),
        }
        it.is_spoilt = true;
    });
    count("spoilt disks");
}

/// `MEMBERS_SEEDS=FIRST..END` plays other seeds than these.
fn storms(members: u8, seeds: Range<u64>, workload: Workload) {
    let parse = |text: String| text.split_once("..").map(|(a, b)| a.parse().unwrap()..b.parse().unwrap()).unwrap();
    let seeds = std::env::var("MEMBERS_SEEDS").map_or(seeds, parse);
    let (mut failures, mut counts) = (BTreeMap::<_, Vec<u64>>::new(), BTreeMap::<_, u64>::new());
    for seed in seeds.clone() {
        let world = play(seed, members, storm(workload));
        world.counts.into_iter().for_each(|(what, count)| *counts.entry(what).or_default() += count);
        world.failure.into_iter().for_each(|why| failures.entry(why).or_default().push(seed));
    }
    println!("{members} members, seeds {seeds:?}: {counts:?}");
    let failures = Vec::from_iter(failures.iter().map(|(why, seeds)| (why, seeds.len(), &seeds[..seeds.len().min(8)])));
    assert!(failures.is_empty(), "why, how many, and the first seeds: {failures:?}");
    assert!(counts["calls answered"] > 20 * (seeds.end - seeds.start), "the storm leaves too little to check");
}

#[test]
fn three_members_lose_nothing_with_one_spoilt_disk_at_a_time() {
    storms(3, 0..600, few_names);
}

#[test]
fn five_members_lose_nothing_with_two_spoilt_disks_at_a_time() {
    storms(5, 0..300, few_names);
}

#[test]
fn three_members_lose_nothing_while_they_shelve_names_and_share_entries() {
    storms(3, 0..300, shelved_and_staged_names);
}

#[test]
fn five_members_lose_nothing_while_they_shelve_names_and_share_entries() {
    storms(5, 0..100, shelved_and_staged_names);
}

#[test]
fn a_seed_replays() {
    for (seed, names) in (0..20).flat_map(|seed| [few_names, shelved_and_staged_names].map(|names| (seed, names))) {
        let [first, second] = [(); 2].map(|()| play(seed, 5, storm(names)));
        assert!(first.entries == second.entries && first.counts == second.counts, "seed {seed}");
    }
}
