//! Each kind of old data opens whole, alone and beside the others.

use std::fs;
use std::sync::Arc;

use serde_json::Value;
use tutti_import::{Places, find, is_old};
use tutti_ledger::View;
use tutti_ledger::admin::{self, Waiting};
use tutti_records::{FIRST_KEYS_CHAIN, Outcome, Seed, Subject, Tip, digest};
use tutti_store::{Folder, Memory};

use crate::rig::*;

async fn seeds(view: &View) -> Vec<Seed> {
    let mut seeds = Vec::new();
    for (queue, id, _) in view.state().waiting() {
        seeds.push(view.body(queue, id).await.unwrap().1);
    }
    seeds
}

/// Imports all of the fixture, and then each of these choices from it.
async fn assert_each_opens_whole(kind: &str, choices: &[&[&str]]) {
    let fixture = Fixture::of(kind);
    let before = fixture.digests();
    let (all, _) = fixture.import(&fixture.all()).await.unwrap();
    fixture.assert_whole(&all).await;
    for choice in choices {
        let (view, _) = fixture.import(choice).await.unwrap_or_else(|error| panic!("{choice:?}: {error}"));
        fixture.assert_whole(&view).await;
        assert_eq!((view.state().ledger(), seeds(&view).await), (all.state().ledger(), seeds(&all).await));
        assert!(view.state().standings().eq(all.state().standings()) && view.state().queues() == all.state().queues());
        assert!(view.state().batches("default").eq(all.state().batches("default")));
    }
    assert!(fixture.digests() == before, "the old data has changed");
}

#[tokio::test]
async fn an_embedded_ledger_opens_whole() {
    assert_each_opens_whole("embedded", &[&["backup"], &["data/coordinator-0/ledger.redb"]]).await;
}

#[tokio::test]
async fn a_replicated_ledger_opens_whole() {
    let marks = ["data/coordinator-0/high-water-mark", "data/coordinator-1", "data/coordinator-2"];
    let with_marks = |member| [&marks[..], &[member]].concat();
    let (folder, file) = (with_marks("data/ledger-1"), with_marks("data/ledger-2/etcd/member/snap/db"));
    assert_each_opens_whole("replicated", &[&["backup"], &folder, &file, &["data/ledger-0", "backup"]]).await;
}

#[tokio::test]
async fn an_archived_ledger_opens_whole() {
    for kind in ["embedded-archived", "replicated-archived", "restored"] {
        assert_each_opens_whole(kind, &[&["archive"], &["archive", "backup"]]).await;
    }
}

#[tokio::test]
async fn the_new_ledger_lies_beside_the_old_archive_and_names_its_next_slot() {
    let fixture = Fixture::of("embedded-archived");
    let (before, archive) = (fixture.digests(), Arc::new(Folder::new(fixture.path("archive"))));
    let old_place = fixture.path("archive").display().to_string();
    assert!(is_old(&old_place, open_folder).await.unwrap());
    let data_dirs = ["data/coordinator-0", "data/absent", "keys"].map(|name| fixture.path(name)).into();
    import(Places { data_dirs, ..fixture.places(archive.clone(), &[""; 0]) }, None).await.unwrap();

    let view = admin::check(archive.clone()).await.unwrap();
    fixture.assert_whole(&view).await;
    let slots = fixture.files("/log/000000000000").into_iter().filter(|file| before.contains_key(file));
    let (last, next) = (slots.max().unwrap(), fixture.path("archive").join(view.state().old_slot().unwrap()));
    let number = |path: &std::path::Path| u64::from_str_radix(path.file_name().unwrap().to_str().unwrap(), 16).unwrap();
    assert_eq!((next.parent(), number(&next)), (last.parent(), number(&last) + 1));
    let mut after = fixture.digests();
    after.retain(|file, _| !file.starts_with(fixture.path("archive/chain")));
    assert!(after == before && !is_old(&old_place, open_folder).await.unwrap());
    // The old data stays, and must not take the place of a ledger that has gone on.
    import(fixture.places(archive, &["data/coordinator-0"]), None).await.unwrap_err();
}

#[tokio::test]
async fn a_ledger_that_is_ahead_of_its_archive_is_the_one_that_is_imported() {
    for kind in ["embedded-archived", "replicated-archived"] {
        let fixture = Fixture::of(kind);
        fs::remove_file(fixture.files("/log/").pop().unwrap()).unwrap();
        let (view, summary) = fixture.import(&fixture.all()).await.unwrap();
        assert_says(summary.source, "data/");
        fixture.assert_whole(&view).await;
        fixture.assert_whole(&fixture.import(&["archive", "backup"]).await.unwrap().0).await;
        assert_says(fixture.refusal(&["archive", "data/coordinator-0/high-water-mark"]).await, "lacks changes");
    }
}

#[tokio::test]
async fn pruned_outcomes_come_from_their_second_copies() {
    let fixture = Fixture::of("replicated-archived");
    let [filed, first, second, _] = &fixture.files("/outcomes/inkwell")[..] else { panic!("there are four copies") };
    spoil(filed);
    spoil(first);
    fs::remove_file(second).unwrap();
    fixture.assert_whole(&fixture.import(&fixture.all()).await.unwrap().0).await;
    assert_says(fixture.refusal(&["archive"]).await, "outcomes/inkwell.0000000000000000 does not match");
    fs::remove_file(filed).unwrap();
    fixture.assert_whole(&fixture.import(&["archive", "data/coordinator-2"]).await.unwrap().0).await;
    assert_says(fixture.refusal(&["archive"]).await, "no copy has batch 1 of `inkwell`");
}

#[tokio::test]
async fn the_log_serves_in_place_of_a_damaged_checkpoint() {
    let fixture = Fixture::of("replicated-archived");
    spoil(&fixture.files("/checkpoints/")[0]);
    fixture.assert_whole(&fixture.import(&["archive"]).await.unwrap().0).await;
}

#[tokio::test]
async fn a_body_comes_from_whichever_copy_has_it() {
    let fixture = Fixture::of("replicated");
    fixture.files("ledger-0/bodies/").iter().for_each(|file| spoil(file));
    fixture.remove("ledger-1/bodies/body.default");
    fixture.remove("ledger-2/bodies/body.inkwell");
    fixture.assert_whole(&fixture.import(&fixture.all()).await.unwrap().0).await;

    let fixture = Fixture::of("embedded-archived");
    let whole = seeds(&fixture.import(&["archive"]).await.unwrap().0).await;
    fixture.remove("/bodies/default.");
    fixture.files("bodies/body.inkwell").iter().for_each(|file| spoil(file));
    let (view, _) = fixture.import(&fixture.all()).await.unwrap();
    fixture.assert_whole(&view).await;
    assert_eq!(seeds(&view).await, whole);
}

#[tokio::test]
async fn a_restored_ledger_keeps_its_restore_its_lost_ids_and_its_doubts() {
    let fixture = Fixture::of("restored");
    let (view, summary) = fixture.import(&fixture.all()).await.unwrap();
    let [restore] = view.state().restores() else { panic!("there was one restore") };
    assert_eq!((restore.last_ids.get("default"), restore.last_ids.get("inkwell")), (7, 73));
    let doubts = view.state().batches("default").map(|(id, batch)| (id, batch.is_in_doubt));
    assert_eq!(Vec::from_iter(doubts), [(4, true), (5, false), (8, false)]);
    assert_eq!(outcome(&view, "default", 7).await, Outcome::Lost(None));
    let inkwell =
        "inkwell: last id 135, outcomes 64, waiting 0, idempotency keys 133, lost 3, deleted 68 (up to id 68)";
    assert_says(summary, inkwell);
    // A backup from before the restore adds nothing, and takes nothing away.
    fixture.assert_whole(&fixture.import(&["earlier-backup", "archive"]).await.unwrap().0).await;
}

#[tokio::test]
async fn a_key_that_was_kept_for_no_queue_goes_only_to_the_queues_whose_outcomes_name_it() {
    let fixture = Fixture::of("embedded");
    let counts =
        |view: &View| ["default", "inkwell", "retired"].map(|queue| view.state().verifying_keys(queue).count());
    assert_eq!(counts(&fixture.import(&fixture.all()).await.unwrap().0), [4, 1, 1]);
    let view = fixture.import(&["backup"]).await.unwrap().0;
    for id in [1, 3] {
        let outcome: Value = serde_json::from_slice(outcome(&view, "default", id).await.bytes().unwrap()).unwrap();
        fixture.edit(&format!("verifying-key/{}.default", outcome["key"].as_str().unwrap()), |_| None);
    }
    fixture.edit("verifying-key/0xnamed-by-nothing", |_| Some(b"key".into()));
    let (view, summary) = fixture.import(&fixture.all()).await.unwrap();
    fixture.assert_whole(&view).await;
    assert_eq!((counts(&view), summary.unowned_keys), ([4, 1, 1], vec!["0xnamed-by-nothing".into()]));
}

#[tokio::test]
async fn a_restore_skips_the_later_ids_before_there_is_a_ledger() {
    let fixture = Fixture::of("embedded");
    let refusal = async |wish| fixture.restore(&["backup"], wish).await.unwrap_err();
    assert_says(refusal(restoring(4, 71, Some(Waiting::Prove))).await, "--last-id default=5");
    assert_says(refusal(restoring(9, 71, None)).await, "--waiting prove");

    let (view, summary) = fixture.restore(&["backup"], restoring(9, 71, Some(Waiting::Prove))).await.unwrap();
    assert_eq!((summary.last_ids.get("default"), summary.last_ids.get("retired")), (9, 1));
    assert!(view.state().epoch() > 1 << 50 && view.state().batch("default", 4).unwrap().is_in_doubt);
    assert_eq!((outcome(&view, "default", 9).await, view.state().waiting().count()), (Outcome::Lost(None), 3));

    fixture.remove("/bodies/");
    let (view, _) = fixture.restore(&fixture.all(), restoring(5, 71, Some(Waiting::Lose))).await.unwrap();
    assert_eq!((outcome(&view, "default", 4).await, view.state().waiting().count()), (Outcome::Lost(None), 0));
    assert_eq!(
        (view.state().progress("default").last_published, outcome(&view, "default", 3).await.is_proof()),
        (5, true)
    );
}

#[tokio::test]
async fn the_ledgers_of_earlier_programs_open() {
    let of_0ae5b47 = [("default", 3), ("default", 4)];
    for (file, waiting) in [
        ("0ae5b47-embedded.tar.gz", of_0ae5b47),
        ("0ae5b47-replicated.tar.gz", of_0ae5b47),
        ("55409c0c-beyond.tar.gz", [("default", 1), ("default", 2)]),
    ] {
        let fixture = Fixture::named(file);
        let (view, _) = fixture.import(&fixture.all()).await.unwrap_or_else(|error| panic!("{file}: {error}"));
        assert!(view.state().waiting().map(|(queue, id, _)| (queue, id)).eq(waiting), "{file}");
        if fixture.path("backup").exists() {
            let (backed_up, _) = fixture.import(&["backup"]).await.unwrap();
            assert_eq!((backed_up.state(), seeds(&backed_up).await), (view.state(), seeds(&view).await));
            assert_eq!(view.body("default", 3).await.unwrap().0, fixture.read("batch-3"));
            assert_eq!(outcome(&view, "inkwell", 3).await, Outcome::Deleted { last: 3 });
        }
    }
}

#[tokio::test]
async fn places_that_never_held_a_ledger_give_none() {
    let fixture = Fixture::of("embedded");
    let places = fixture.places(Arc::new(Memory::default()), &[""; 0]);
    assert!(find(Places { data_dirs: vec![fixture.path("keys")], ..places }).await.unwrap().is_none());
    assert!(!is_old(fixture.path("random").to_str().unwrap(), open_folder).await.unwrap());
}

#[tokio::test]
async fn a_backup_from_before_queues_becomes_the_queue_default() {
    let mut ledgers = Vec::new();
    for (writer, third_key) in [("a6db99d", "\"key-3\""), ("12fda12", "\"key-3\"")] {
        let fixture = Fixture::named(&format!("{writer}-backup.tar.xz"));
        let (view, summary) = fixture.import(&["backup"]).await.unwrap();
        let state = view.state();
        let outcomes = view.outcomes("default", 1..9).await.unwrap();
        let texts = outcomes.iter().map(|outcome| serde_json::from_slice::<Value>(outcome.bytes().unwrap()).unwrap());
        assert_eq!(Value::from_iter(texts), serde_json::from_slice::<Value>(&fixture.read("outcomes")).unwrap());
        assert_eq!(Vec::from_iter(outcomes.iter().map(Outcome::is_proof)), [true, false, true]);
        for (id, key, file) in [(1, "key-1", "batch-1"), (3, third_key, "batch-3")] {
            let earlier = view.earlier(vec![Subject::of_key("default", key)]).await.unwrap();
            assert_eq!(earlier.key("default", key), Some((id, digest(&fixture.read(file)))), "{writer}");
        }
        assert!(state.binding().is_none() && state.queue("default").is_none());
        let tip = state.standing("default").unwrap().tips[&FIRST_KEYS_CHAIN];
        assert_eq!(matches!(tip, Tip::Proof { id: 3, .. }), writer != "a6db99d", "0.1 kept no chain");
        ledgers.push(summary.ledger);

        assert_says(fixture.refusal(&["waiting-backup"]).await, "batch 4 has no outcome");
        assert_says(fixture.refusal(&["data/coordinator-0"]).await, "from before there were queues");
    }
    assert_ne!(ledgers[0], ledgers[1]);
}

#[tokio::test]
#[should_panic(expected = "known issue: a waiting batch stops the import")]
async fn a_backup_from_before_queues_is_imported_though_a_batch_waits() {
    let fixture = Fixture::named("12fda12-backup.tar.xz");
    if let Err(refusal) = fixture.import(&["waiting-backup"]).await {
        assert_says(refusal.to_string(), "batch 4 has no outcome");
        panic!("known issue: a waiting batch stops the import");
    }
}

#[tokio::test]
async fn a_filed_proof_takes_the_place_of_a_placeholder() {
    let fixture = Fixture::of("embedded-archived");
    let reason = "the ledger was restored from a backup that does not hold this batch; submit it again";
    let placeholder = serde_json::json!({ "batch_id": 1, "state": "failed", "reason": reason, "lost": true });
    fixture.edit("outcome/inkwell/0000000000000001", |_| Some(placeholder.to_string().into()));
    fixture.edit("progress/archive", |_| None);
    fixture.assert_whole(&fixture.import(&["data/coordinator-0"]).await.unwrap().0).await;
    let (without_files, _) = fixture.import(&["data/coordinator-0/ledger.redb"]).await.unwrap();
    assert_eq!(outcome(&without_files, "inkwell", 1).await, Outcome::Lost(None));
}

#[tokio::test]
async fn a_body_in_several_chunks_or_parts_is_joined_in_order() {
    let fixture = Fixture::of("embedded");
    let (file, body) = (&fixture.files("bodies/body.inkwell")[0], fixture.read("random"));
    for (index, chunk) in body.chunks(20).enumerate() {
        fs::write(file.with_extension(format!("{index:08x}")), chunk).unwrap();
    }
    fixture.edit("batch/inkwell/0000000000000047", |mut record| {
        *record.as_mut()?.last_mut()? = body.chunks(20).len() as u8;
        record
    });
    fixture.assert_whole(&fixture.import(&fixture.all()).await.unwrap().0).await;

    let fixture = Fixture::of("embedded-archived");
    let [whole, list] = &fixture.files("/bodies/inkwell.")[..] else { panic!("the body has one part, and a list") };
    for part in body.chunks(20) {
        fs::write(whole.with_extension(hex::encode(digest(part))), part).unwrap();
    }
    fs::remove_file(whole).unwrap();
    let (path, seed): (String, Seed) = postcard::from_bytes(&fs::read(list).unwrap()).unwrap();
    let listed = postcard::to_stdvec(&(path, seed, Vec::from_iter(body.chunks(20).map(digest)))).unwrap();
    fs::write(list, [&listed[..], &digest(&listed)[..8]].concat()).unwrap();
    fixture.assert_whole(&fixture.import(&["archive"]).await.unwrap().0).await;
}

#[tokio::test]
async fn a_backup_shows_whether_its_ledger_was_ever_restored() {
    let fixture = Fixture::of("restored");
    assert!(fixture.import(&["earlier-backup"]).await.unwrap().0.state().restores().is_empty());
    let view = fixture.restore(&["backup"], restoring(8, 135, Some(Waiting::Lose))).await.unwrap().0;
    assert_eq!(view.state().restores().len(), 2, "the earlier program's, and the import's own");
}
