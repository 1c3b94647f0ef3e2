//! What the import refuses, each with its cure. The rig checks that no refusal leaves a ledger.

use std::fs::{self, File};

use tutti_ledger::admin::Waiting;
use tutti_records::{Outcome, digest};

use crate::rig::*;

const WAITING: &str = "batch/default/0000000000000004";
/// A record ends in its cancel, its set of keys, its seed, and three small numbers.
const CANCEL_FROM_END: usize = 37;
const SEED_FROM_END: usize = 35;

async fn refusal_after(key: &str, change: impl FnOnce(Option<Vec<u8>>) -> Option<Vec<u8>>) -> String {
    let fixture = Fixture::of("embedded");
    fixture.edit(key, change);
    fixture.refusal(&fixture.all()).await
}

fn with_bytes(from_end: usize, bytes: &[u8]) -> impl FnOnce(Option<Vec<u8>>) -> Option<Vec<u8>> {
    move |mut value| {
        let record = value.as_mut().unwrap();
        let start = record.len() - from_end;
        record[start..][..bytes.len()].copy_from_slice(bytes);
        value
    }
}

#[tokio::test]
async fn a_halt_an_unfinished_restore_and_an_unknown_format_are_refused() {
    let halt = postcard::to_stdvec(&("it went back", 0u8)).unwrap();
    assert_says(refusal_after("progress/halt", |_| Some(halt)).await, "halted, since it went back. Restore it");
    assert_says(refusal_after("binding", |_| Some(vec![0])).await, "restore has not finished");
    assert_says(refusal_after("progress/importing", |_| Some(vec![0])).await, "restore has not finished");
    assert_says(refusal_after("progress/format", |_| Some(vec![5])).await, "has format 5");
}

#[tokio::test]
async fn whatever_is_missing_is_named() {
    assert_says(refusal_after("outcome/default/0000000000000002", |_| None).await, "no copy has batch 2 of `default`");
    assert_says(refusal_after(WAITING, |_| None).await, "no copy has batch 4 of `default`");
    assert_says(refusal_after("progress/queue/inkwell", |_| None).await, "the progress of `inkwell` is missing");
    assert_says(refusal_after("queue/inkwell", |_| None).await, "the record of `inkwell` is missing");
    let last_pack = format!("request-pack/inkwell/{}", "ff".repeat(32));
    let cut_short = |pack: Option<Vec<u8>>| Some([&[1][..], &[7; 32], &pack.unwrap()[1..]].concat());
    assert_says(refusal_after(&last_pack, cut_short).await, "a pack of idempotency keys is missing");
}

#[tokio::test]
async fn a_waiting_batch_needs_its_body_and_its_seed_and_must_not_be_reopened() {
    assert_says(refusal_after(WAITING, with_bytes(CANCEL_FROM_END, &[4])).await, "since a restore lost its outcome");
    assert_says(refusal_after(WAITING, with_bytes(SEED_FROM_END, &[0; 32])).await, "has its seed");
    let fixture = Fixture::of("embedded");
    spoil(&fixture.files("bodies/body.inkwell")[0]);
    assert_says(
        fixture.refusal(&fixture.all()).await,
        "batch 71 of `inkwell` waits, but no copy that was given has its body",
    );
}

#[tokio::test]
async fn a_seed_of_zeros_gives_way_to_another_copys_seed() {
    let fixture = Fixture::of("embedded");
    let seed = async |from: &[&str]| fixture.import(from).await.unwrap().0.body("default", 4).await.unwrap().1;
    fixture.edit(WAITING, with_bytes(SEED_FROM_END, &[0; 32]));
    assert_eq!(seed(&["data/coordinator-0", "backup"]).await, seed(&["backup"]).await);
}

#[tokio::test]
async fn a_copy_that_is_behind_a_mark_or_another_copys_files_needs_the_last_ids() {
    let fixture = Fixture::of("restored");
    for witness in ["data/coordinator-0/high-water-mark", "data/coordinator-0/pruned-outcomes"] {
        let from = ["earlier-backup", witness];
        assert_says(fixture.refusal(&from).await, "lacks changes");
        let too_low = fixture.restore(&from, restoring(8, 100, Some(Waiting::Lose))).await;
        assert_says(too_low.unwrap_err(), "lacks changes");
        fixture.restore(&from, restoring(8, 135, Some(Waiting::Lose))).await.unwrap();
    }
    let from = ["earlier-backup", "data/coordinator-0/high-water-mark"];
    assert_says(fixture.refusal(&from).await, "--last-id default=8 --last-id inkwell=135");
}

#[tokio::test]
async fn a_copy_that_went_another_way_than_a_mark_is_refused() {
    let fixture = Fixture::of("embedded");
    let path = fixture.path("data/coordinator-0/high-water-mark");
    let mut mark = fs::read(&path).unwrap();
    mark.truncate(mark.len() - 8);
    mark[40] ^= 1; // This is in its revision's digest.
    fs::write(path, [&mark[..], &digest(&mark)[..8]].concat()).unwrap();
    assert_says(fixture.refusal(&fixture.all()).await, "lacks changes");
}

#[tokio::test]
async fn a_members_file_needs_every_coordinators_mark() {
    let fixture = Fixture::of("replicated");
    let twice = ["data/ledger-0", "data/coordinator-0", "data/coordinator-1", "data/coordinator-1/high-water-mark"];
    assert_says(fixture.refusal(&twice).await, "all 3 coordinators can tell; 2 were found");
    spoil(&fixture.path("data/coordinator-2/high-water-mark"));
    assert_says(fixture.refusal(&fixture.all()).await, "coordinator-2/high-water-mark is damaged");
}

#[tokio::test]
async fn a_ledger_that_had_an_archive_needs_that_or_the_last_ids() {
    let fixture = Fixture::of("embedded-archived");
    for from in ["backup", "data/coordinator-0"] {
        assert_says(fixture.refusal(&[from]).await, "from a ledger that had an archive");
    }
    let wish = || restoring(5, 71, Some(Waiting::Prove));
    let (with_second_copies, _) = fixture.restore(&["data/coordinator-0"], wish()).await.unwrap();
    fixture.assert_whole(&with_second_copies).await;
    let (view, summary) = fixture.restore(&["backup"], wish()).await.unwrap();
    assert_eq!(outcome(&view, "inkwell", 1).await, Outcome::Deleted { last: 64 });
    assert_says(summary, "deleted 64");
}

#[tokio::test]
async fn a_log_with_a_hole_is_refused() {
    let fixture = Fixture::of("embedded-archived");
    let entry = fixture.files("/log/").into_iter().nth_back(1).unwrap();
    fs::copy(fixture.files("/log/").pop().unwrap(), &entry).unwrap();
    assert_says(fixture.refusal(&["archive"]).await, "has another object's bytes");
    fs::remove_file(entry).unwrap();
    assert_says(fixture.refusal(&["archive"]).await, "is missing");
}

#[tokio::test]
async fn two_ledgers_mere_traces_and_strange_files_are_refused() {
    let (fixture, other) = (Fixture::of("embedded-archived"), Fixture::of("embedded"));
    assert_says(fixture.refusal(&["archive", other.path("backup").to_str().unwrap()]).await, "different ledgers");
    for trace in ["data/coordinator-0/high-water-mark", "data/coordinator-0/pruned-outcomes"] {
        assert_says(fixture.refusal(&[trace]).await, "no copy of that ledger was found");
    }
    assert_says(fixture.refusal(&["random"]).await, "holds no ledger");
    assert_says(fixture.refusal(&["absent"]).await, "cannot be read");
}

#[tokio::test]
async fn a_ledger_that_still_runs_is_refused() {
    let fixture = Fixture::of("embedded");
    let _coordinator = redb::Database::open(fixture.path("data/coordinator-0/ledger.redb")).unwrap();
    assert_says(fixture.refusal(&fixture.all()).await, "is in use");
    let fixture = Fixture::of("replicated");
    let etcd = File::open(fixture.path("data/ledger-1/etcd/member/snap/db")).unwrap();
    etcd.lock().unwrap();
    assert_says(fixture.refusal(&fixture.all()).await, "is in use");
}

/// Most of a database's bytes are free pages, so damage need not matter. But it must never give another ledger.
#[tokio::test]
async fn damage_to_a_file_is_refused_or_does_no_harm() {
    const PLACES: usize = 400;
    let marks = ["data/coordinator-0", "data/coordinator-1", "data/coordinator-2"];
    for (kind, file, others) in [
        ("embedded", "backup", &[][..]),
        ("embedded", "data/coordinator-0/ledger.redb", &marks[..1]),
        ("replicated", "data/ledger-0/etcd/member/snap/db", &marks[..]),
    ] {
        let (fixture, from) = (Fixture::of(kind), [&[file], others].concat());
        let (sound, (whole, _)) = (fixture.read(file), fixture.import(&from).await.unwrap());
        let used = Vec::from_iter((0..sound.len()).filter(|&at| sound[at] != 0));
        let mut refusals = 0;
        for &at in used.iter().step_by(used.len() / PLACES) {
            let mut bytes = sound.to_vec();
            bytes[at] ^= 1 << (at % 8);
            fs::write(fixture.path(file), bytes).unwrap();
            match fixture.import(&from).await {
                Ok((view, _)) => {
                    assert_eq!(view.state(), whole.state(), "byte {at} of {file}");
                    fixture.assert_whole(&view).await;
                }
                Err(_) => refusals += 1,
            }
        }
        assert!(refusals > 0, "{file}");
        fs::write(fixture.path(file), &sound[..10_000]).unwrap();
        assert_says(fixture.refusal(&from).await, "is damaged");
    }
}

/// A child that another thread is starting has a copy of every descriptor, until its own program begins.
#[tokio::test]
async fn a_ledger_is_free_as_soon_as_its_import_ends_though_children_are_starting() {
    let (embedded, replicated) = (Fixture::of("embedded"), Fixture::of("replicated"));
    let running = std::sync::Arc::new(());
    let starters = Vec::from_iter((0..4).map(|_| {
        let running = std::sync::Arc::downgrade(&running);
        std::thread::spawn(move || {
            while running.strong_count() > 0 {
                std::process::Command::new("true").status().unwrap();
            }
        })
    }));
    for _ in 0..40 {
        embedded.import(&embedded.all()).await.unwrap();
        redb::Database::open(embedded.path("data/coordinator-0/ledger.redb")).unwrap();
        replicated.import(&replicated.all()).await.unwrap();
        let etcd = File::open(replicated.path("data/ledger-1/etcd/member/snap/db")).unwrap();
        tutti_files::Held::from(etcd).try_lock().unwrap();
    }
    drop(running);
    starters.into_iter().for_each(|starter| starter.join().unwrap());
}
