//! Old ledgers: their names are on the shelf, and cost nothing that runs.

use futures::future::join_all;
use tutti_members::parts::{Change, Line, Request};
use tutti_members::{Client, Status};
use tutti_store::{Fault, Store};

use super::costs::cost;
use super::disk::Drive;
use super::faults::{started, until_status};
use super::oracle::*;
use super::power::cut_all_power;
use super::world::*;

fn pack(number: usize) -> String {
    format!("chain/packs/0/{number:06}")
}

fn root(number: u8) -> Option<Line> {
    node(number).unwrap().catalogue().unwrap().shelf().clone()
}

/// Creates these packs, and waits until all members that run have shelved them.
async fn grow(client: &Client, packs: std::ops::Range<usize>) {
    for names in Vec::from_iter(packs.map(pack)).chunks(100) {
        let created = join_all(names.iter().map(|name| client.create(name, name.clone().into()))).await;
        assert!(created.iter().all(|it| *it == Ok(true)));
    }
    // The last few stay recent until enough have joined them.
    let page = world(|w| w.lines_per_page.unwrap());
    let has_shelved = |k| node(k).is_none() || machine(k, |it| it.is_cut_off || it.drive.blobs().len() < page);
    until("they are shelved", async || {
        sleep_ms(500).await;
        client.put("chain/eras/1", "entry".into()).await.is_ok() && members().all(has_shelved)
    })
    .await;
}

async fn aged(packs: usize, lines_per_page: usize) -> (std::sync::Arc<Client>, u8) {
    world(|w| w.lines_per_page = Some(lines_per_page));
    let (client, leader) = started().await;
    world(|w| w.has_no_history = true);
    grow(&client, 0..packs).await;
    (client, leader)
}

fn has_whole_shelf(number: u8) -> bool {
    let root = root(number);
    machine(number, |it| shelved(&it.drive, &root)).is_some()
}

/// What a start of all, a restart, an idle minute, a read and some packs cost at this age.
fn costs_with(packs: usize) -> Vec<(&'static str, [u64; 4])> {
    const COUNTS: [&str; 4] = ["calls to disks", "bytes read", "bytes written", "bytes sent"];
    let mut costs = Vec::new();
    let world = play(0, 3, async {
        let (client, _) = aged(packs, 16).await;
        let all_work = async || drop(until_status("all work", Status::can_spare_one).await);
        // A warm start leaves a journal with no entries.
        for k in members() {
            kill(k);
            start(k);
            all_work().await;
        }
        cut_all_power();
        members().for_each(start);
        costs.push(("a start of all", cost(COUNTS, all_work()).await));
        kill(0);
        start(0);
        costs.push(("a restart", cost(COUNTS, all_work()).await));
        costs.push(("an idle minute", cost(COUNTS, sleep_ms(60_000)).await));
        costs.push(("64 packs", cost(COUNTS, grow(&client, packs..packs + 64)).await));
        let read = async { assert_eq!(client.get(&pack(7)).await, Ok(Some(pack(7).into()))) };
        costs.push(("a read", cost(COUNTS, read).await));
        assert!(members().all(|k| node(k).unwrap().catalogue().unwrap().recent().len() < 20));
        assert!(client.list("chain/packs/").await.unwrap() == Vec::from_iter((0..packs + 64).map(pack)));
    });
    assert_eq!(world.failure, None);
    costs
}

#[test]
fn a_start_a_restart_an_idle_minute_and_a_snapshot_cost_the_same_at_twenty_times_the_age() {
    for ((what, young), (_, old)) in costs_with(400).into_iter().zip(costs_with(8000)) {
        println!("{what}: {young:?}, and then {old:?}");
        assert!(young.iter().zip(old).all(|(young, old)| old < 2 * young + 1500), "{what}: {young:?} and {old:?}");
    }
}

#[test]
fn an_empty_member_has_the_whole_shelf_before_it_votes_though_that_changes_meanwhile() {
    check(3, || async {
        let (client, leader) = aged(300, 4).await;
        let empty = (leader + 1) % 3;
        kill(empty);
        machine(empty, |it| it.drive = Drive::default());
        world(|w| {
            w.filter = Some(Box::new(|_, _, it| if let Request::Fetch(..) = it { Fate::Late } else { Fate::Pass }))
        });
        start(empty);
        for next in (300..330).step_by(5) {
            grow(&client, next..next + 5).await;
        }
        assert!(!has_passed_check(empty) && !client.status().await.can_spare_one());
        world(|w| w.filter = None);
        until("it has passed", async || has_passed_check(empty)).await;
        assert!(has_whole_shelf(empty));
    });
}

#[test]
fn a_stale_member_fetches_only_what_it_missed_and_no_disk_keeps_what_was_replaced() {
    check(3, || async {
        world(|w| w.config.max_in_snapshot_log_to_keep = 0);
        let (client, leader) = aged(300, 4).await;
        let stale = (leader + 1) % 3;
        machine(stale, |it| it.is_cut_off = true);
        client.put(&pack(5), "mended".into()).await.unwrap();
        client.delete_all((10..30).map(pack).collect()).await.unwrap();
        grow(&client, 300..320).await;
        let fetches = std::rc::Rc::new(std::cell::Cell::new(0));
        let counted = fetches.clone();
        let count = move |_, _, it: &Request| {
            counted.set(counted.get() + u32::from(matches!(it, Request::Fetch(..))));
            Fate::Pass
        };
        world(|w| w.filter = Some(Box::new(count)));
        machine(stale, |it| it.is_cut_off = false);
        let is_exact = |k| {
            let root = root(leader);
            let files = |drive: &Drive| drive.files.keys().filter(|it| it.starts_with("shelf/")).count() - 1;
            machine(k, |it| shelved(&it.drive, &root).is_some_and(|lines| lines.len() == files(&it.drive)))
        };
        until("each disk has just the shelf", async || members().all(is_exact)).await;
        assert!(fetches.get() < 130, "{} fetches, for a shelf of 400 files", fetches.get());
        assert_eq!(client.get(&pack(5)).await, Ok(Some("mended".into())));
        assert_eq!(client.get(&pack(10)).await, Ok(None));
        assert_eq!(client.list("chain/packs/").await.unwrap().len(), 300);
    });
}

/// The leader saw that the name was free. Then the name was written and shelved, so the recent names no longer show it.
#[test]
fn a_change_that_a_new_shelf_has_overtaken_is_refused() {
    let world = play(0, 3, async {
        world(|w| w.lines_per_page = Some(4));
        let (client, _) = started().await;
        for number in 0..4 {
            client.put(&pack(number), "first".into()).await.unwrap();
        }
        until("they are shelved", async || latest().catalogue.shelf().is_some()).await;
        let entries = world(|w| w.entries.clone());
        let mut repeat = entries.iter().rev().nth(1).unwrap().clone();
        repeat.log_id.index += 2;
        let openraft::impls::EntryPayload::Normal(command) = &mut repeat.payload else { panic!("it is a write") };
        let [Change::Write(name, _, _, seen)] = &command.changes[..] else { panic!("it is a write") };
        command.changes = vec![Change::Delete(name.clone(), *seen)];
        assert_eq!(latest().catalogue.apply(&repeat), [None]);
    });
    assert_eq!(world.failure, None);
}

#[test]
fn scrubbing_mends_the_shelf() {
    check(3, || async {
        aged(40, 4).await;
        let (victim, mut is_deleted) = (fastrand::u8(..3), false);
        machine(victim, |it| {
            it.drive.files.retain(|name, bytes| {
                let is_spared = !name.contains("/blob-");
                (*bytes, is_deleted) = (if is_spared { bytes.clone() } else { "damaged".into() }, !is_deleted);
                is_spared || !is_deleted
            })
        });
        until("it is mended", async || has_whole_shelf(victim)).await;
    });
}

#[test]
fn a_page_that_every_member_has_lost_stops_no_start_and_makes_no_name_absent() {
    check(3, || async {
        let (client, leader) = aged(40, 4).await;
        let root = root(leader);
        let lines = machine(leader, |it| shelved(&it.drive, &root)).unwrap();
        let page = lines.iter().find(|line| line.height == 1 && *line.name == *lines[0].name).unwrap();
        members().for_each(kill);
        members().for_each(|k| drop(machine(k, |it| it.drive.files.remove(&page.blob.shelved_file()))));
        machine(0, |it| it.drive = Drive::default());
        members().for_each(start);
        until_status("all work", Status::can_spare_one).await;
        assert_eq!(client.get(&pack(0)).await, Err(Fault::Damaged));
        assert_eq!(client.create(&pack(0), "other".into()).await, Err(Fault::Damaged));
        assert_eq!(client.list("chain/packs/").await, Err(Fault::Damaged));
        assert_eq!(client.get(&pack(20)).await, Ok(Some(pack(20).into())));
        assert_eq!(client.list("chain/log/").await, Ok(Vec::new()));
        until_status("it is named", |it| it.problems().concat().contains("no sound copy")).await;
    });
}

#[test]
fn a_ledger_is_set_aside_with_its_shelf() {
    check(3, || async {
        aged(40, 4).await;
        members().for_each(kill);
        let stray = Vec::from_iter(members().map(|k| machine(k, |it| std::mem::take(&mut it.drive))));
        members().for_each(start);
        until("another ledger is begun", async || client().put("chain/label", "other".into()).await.is_ok()).await;
        client().put("chain/log/0/0", "entry".into()).await.unwrap();
        kill(0);
        machine(0, |it| it.drive = stray[0].clone());
        start(0);
        until("it has passed", async || has_passed_check(0)).await;
        let files = machine(0, |it| it.drive.files.clone());
        let is_kept = |name: String| files.iter().any(|(file, bytes)| file.ends_with(&name) && *bytes == name);
        assert!((0..40).map(pack).all(is_kept));
        assert!(!files.keys().any(|file| file.contains("/blob-")));
    });
}
