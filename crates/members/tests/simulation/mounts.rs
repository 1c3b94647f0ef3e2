//! Members that start without their disks, or cannot read them, and so meet two catalogues.

use tutti_members::Status;
use tutti_members::parts::{Entry, Request};
use tutti_store::Store;

use super::disk::{Drive, Health};
use super::faults::{started, until_status};
use super::oracle::*;
use super::world::*;

const PACK: &str = "chain/packs/0/0";
const BODY: &str = "chain/bodies/1-1/0";

/// The disks of one catalogue, and the referee's record of it.
#[derive(Clone)]
struct Disks {
    drives: Vec<Drive>,
    record: (Vec<Entry>, Vec<State>),
}

/// Stops every member, and takes the disks away.
fn unmount() -> Disks {
    members().for_each(kill);
    let drives = Vec::from_iter(members().map(|k| machine(k, |it| std::mem::take(&mut it.drive))));
    Disks { drives, record: world(|w| (std::mem::take(&mut w.entries), w.history.split_off(1))) }
}

impl Disks {
    /// Disks with a ledger, whose pack and body are this text.
    async fn with_ledger(text: &'static str) -> Disks {
        let (client, _) = started().await;
        for name in [PACK, BODY] {
            client.put(name, text.into()).await.unwrap();
        }
        heal().await;
        unmount()
    }

    fn mount(&self, number: u8) {
        kill(number);
        machine(number, |it| it.drive = self.drives[usize::from(number)].clone());
    }

    /// Has the referee expect this catalogue.
    fn expect(&self) {
        world(|w| {
            w.history.truncate(1);
            w.history.extend(self.record.1.clone());
            w.entries = self.record.0.clone();
        });
    }
}

async fn assert_serves(text: &'static str) {
    heal().await;
    assert_eq!(client().get(PACK).await, Ok(Some(text.into())));
}

async fn until_named(words: &str, count: usize) {
    until_status(words, |status| status.problems().concat().matches(words).count() >= count).await;
}

/// The names of the files that hold this text.
fn files_with(number: u8, text: &str) -> Vec<String> {
    let has_text = |bytes: &[u8]| bytes.windows(text.len()).any(|it| it == text.as_bytes());
    machine(number, |it| it.drive.files.iter().filter(|(_, it)| has_text(it)).map(|(name, _)| name.clone()).collect())
}

#[test]
fn one_disk_of_another_ledger_loses_to_two_and_is_set_aside_without_its_bodies() {
    for (is_stray_later, is_cold) in [(true, true), (true, false), (false, true), (false, false)] {
        check(3, || async move {
            let mut both =
                [("earlier", Disks::with_ledger("earlier").await), ("later", Disks::with_ledger("later").await)];
            both.rotate_left(usize::from(!is_stray_later));
            let [(text, most), (stray_text, stray)] = both;
            most.expect();
            members().for_each(|k| most.mount(k));
            if !is_cold {
                heal().await;
            }
            stray.mount(0);
            assert_serves(text).await;
            until("the body is erased", async || files_with(0, stray_text).len() <= 1).await;
            let kept = files_with(0, stray_text);
            assert!(matches!(&kept[..], [name] if name.starts_with("set-aside-") && name.ends_with(PACK)), "{kept:?}");
        });
    }
}

#[test]
fn a_write_that_lands_in_a_new_catalogue_erases_no_disk_that_returns() {
    for is_one_by_one in [true, false] {
        check(3, || async move {
            let real = Disks::with_ledger("real").await;
            members().for_each(start);
            call_until_answered(&client(), Call::Put, "chain/log/0/0").await;
            for k in members().take(if is_one_by_one { 2 } else { 0 }) {
                real.mount(k);
                start(k);
                until_named("not mounted", usize::from(k) + 1).await;
            }
            // The last member comes back with its disk, or else with what the new catalogue left under the mount point.
            members().filter(|&k| is_one_by_one == (k == 2)).for_each(|k| real.mount(k));
            kill(2);
            real.expect();
            assert_serves("real").await;
        });
    }
}

#[test]
fn two_ledgers_on_equally_many_disks_wait_for_the_operator() {
    check(3, || async {
        let (real, stray) = (Disks::with_ledger("real").await, Disks::with_ledger("stray").await);
        real.mount(0);
        stray.mount(1);
        members().for_each(start);
        until_named("different ledgers", 3).await;
        real.expect();
        real.mount(2);
        assert_serves("real").await;
    });
}

#[test]
fn journals_that_cannot_be_read_are_no_empty_disks_and_are_read_again() {
    for (unreadable, is_damaged) in [(&[0, 1, 2][..], true), (&[0, 1, 2], false), (&[0, 1], false)] {
        check(3, || async move {
            let real = Disks::with_ledger("real").await;
            let set_journal = |k, bytes| machine(k, |it| it.drive.files.insert("journal".into(), bytes));
            for &k in unreadable {
                real.mount(k);
                match is_damaged {
                    true => drop(set_journal(k, "unreadable".into())),
                    false => machine(k, |it| it.health = Health::Unreadable),
                }
            }
            members().for_each(start);
            until_named("cannot be read", 3).await;
            let problems = client().status().await.problems();
            assert!(members().all(|k| problems[usize::from(k)].contains("aside") == unreadable.contains(&k)));
            real.expect();
            unreadable.iter().for_each(|&k| drop(set_journal(k, real.drives[usize::from(k)].files["journal"].clone())));
            members().for_each(|k| machine(k, |it| it.health = Health::Well));
            assert_serves("real").await;
        });
    }
}

#[test]
fn the_only_disk_with_a_ledger_keeps_its_files_while_its_journal_cannot_be_read() {
    check(3, || async {
        let real = Disks::with_ledger("real").await;
        real.mount(0);
        machine(0, |it| {
            let journal = it.drive.files.get_mut("journal").unwrap();
            *journal = [b"unreadable", &journal[10..]].concat().into();
        });
        members().for_each(start);
        until_status("the others work", Status::works).await;
        until_named("cannot be read", 1).await;
        assert_eq!(files_with(0, "real").len(), 2);
    });
}

/// Two branches of one catalogue. The stray one has had so many restarts and writes, and member 0 has a snapshot of it.
async fn branches(stray_restarts: usize, stray_writes: usize) -> (Disks, Disks) {
    let root = Disks::with_ledger("root").await;
    let grow = async |text: &'static str, restarts, writes| {
        root.expect();
        members().for_each(|k| root.mount(k));
        for _ in 0..restarts {
            members().for_each(kill);
            heal().await;
        }
        for _ in 0..writes {
            client().put(PACK, text.into()).await.unwrap();
        }
        kill(0);
        heal().await;
        unmount()
    };
    (grow("real", 1, 50).await, grow("stray", stray_restarts, stray_writes).await)
}

#[test]
fn one_disk_of_a_later_branch_overwrites_no_others() {
    check(3, || async {
        let (real, stray) = branches(6, 1).await;
        real.expect();
        members().for_each(|k| real.mount(k));
        stray.mount(0);
        members().for_each(start);
        until_named("lacks what most members have saved", 3).await;
        until_named("aside", 1).await;
        real.mount(0);
        assert_serves("real").await;
    });
}

/// With one restart each, both branches may end in terms of the same number.
#[test]
fn one_disk_with_a_snapshot_of_a_longer_branch_overwrites_no_others() {
    for (stray_restarts, have_others_voted) in [(6, false), (6, true), (1, false)] {
        let tried = &std::cell::Cell::new(0);
        check(3, || async move {
            let (mut real, stray) = branches(stray_restarts, 100).await;
            let [real_term, stray_term] = [&real, &stray].map(|it| it.record.0.last().unwrap().log_id.leader_id.term);
            if stray_restarts == 1 && real_term != stray_term {
                return;
            }
            tried.set(tried.get() + 1);
            if have_others_voted {
                real.expect();
                members().for_each(|k| real.mount(k));
                let refuse = |_, _, it: &Request| if let Request::Append(_) = it { Fate::Refuse } else { Fate::Pass };
                world(|w| w.filter = Some(Box::new(refuse)));
                members().for_each(start);
                sleep_ms(500).await;
                real = unmount();
                world(|w| w.filter = None);
            }
            stray.expect();
            members().for_each(|k| real.mount(k));
            stray.mount(0);
            members().for_each(start);
            sleep_ms(5000).await;
            assert!(!files_with(1, "real").is_empty(), "the longer branch has won");
            until_named("lacks what most members have saved", 3).await;
            sleep_ms(25_000).await;
            assert!(!files_with(1, "real").is_empty(), "the longer branch has won");
        });
        assert!(tried.get() > 0);
    }
}

#[test]
fn the_members_go_on_from_one_sound_journal_of_three() {
    check(3, || async {
        let real = Disks::with_ledger("real").await;
        real.expect();
        members().for_each(|k| real.mount(k));
        (0..2).for_each(|k| drop(machine(k, |it| it.drive.files.insert("journal".into(), "unreadable".into()))));
        members().for_each(start);
        assert_serves("real").await;
    });
}
