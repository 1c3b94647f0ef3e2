//! What seeded runs have found. A seed tells another story after any change to the ledger, so each finding has a script too.

use std::time::Duration;

use tokio::time::sleep;
use tutti_ledger::Position;
use tutti_records::{Cancel, Request};

use crate::network::{Call, Fate, Place, UNREADABLE};
use crate::operator::{Command, put_packs_back, until_whole};
use crate::runner::play;
use crate::stage::{PACK_ENTRIES, QUEUE, Stage, moment, rest, store_of};
use crate::stored::{self, LABEL, LOG, Objects, PACKS};

pub const SEEDS: [u64; 20] = [
    4, 29, 30, 102, 112, 137, 167, 477, 529, 4595, 10594, 21968, 22403, 31173, 105793, 315787, 410436, 507208, 718965,
    729791,
];

impl Stage {
    /// Ends the leader's era with a proof that no pack will hold, and has several packs of the next era follow.
    async fn with_closed_era() -> (Stage, Vec<Objects>) {
        let (stage, leader) = Stage::new(1, 1).await;
        let earlier = stage.versions();
        while {
            stage.prove_one(&leader).await;
            stage.referee.head().unwrap().mark.position.slot % PACK_ENTRIES != PACK_ENTRIES - 2
        } {
            stage.begin_change(&leader).await;
        }
        stage.stop_all();
        Command::Repair.run(&stage, stage.all()).await.unwrap().unwrap();
        stage.start_all().await;
        let leader = stage.lead(0).await;
        for _ in 0..3 {
            stage.fill_packs(&leader).await;
        }
        until_whole(&stage).await;
        (stage, earlier)
    }

    fn change_archive(&self, change: impl FnOnce(&mut Objects)) {
        let mut objects = self.archive.snapshot();
        change(&mut objects);
        self.archive.replace(objects);
    }
}

#[test]
fn the_loose_end_of_a_closed_era_is_mended_however_many_packs_there_are() {
    play(async || {
        let (stage, _) = Stage::with_closed_era().await;
        stage.change_archive(|objects| {
            *objects.iter_mut().find(|(name, _)| name.starts_with(LOG)).unwrap().1 = UNREADABLE
        });
        stage.finish().await;
    });
}

#[test]
fn a_late_backup_gives_back_the_last_proof_of_a_closed_era() {
    play(async || {
        let (stage, earlier) = Stage::with_closed_era().await;
        let (late_backup, last_id) = (store_of(stage.archive.snapshot()), stage.referee.last_ids().get(QUEUE));
        stage.restore(&earlier).await;
        Command::AddAbandoned(late_backup).run(&stage, stage.all()).await.unwrap().unwrap();
        stage.finish().await;
        let head = stage.referee.head().unwrap();
        assert!((1..=last_id).all(|id| head.outcome(QUEUE, id).unwrap().is_proof()));
    });
}

#[test]
fn a_new_archive_is_filled_over_a_late_write() {
    play(async || {
        let (stage, leader) = Stage::new(1, 1).await;
        let before = stage.archive.snapshot();
        stage.crash_in_step_1(&leader).await;
        let loser = stage.archive.snapshot().into_iter().rfind(|(name, _)| name.starts_with(LOG));
        stage.archive.replace(before);
        stage.start_all().await;
        stage.accept_one(&*stage.lead(0).await).await;
        stage.archive.replace(loser.into_iter().collect());
        Command::NewArchive.run(&stage, Vec::new()).await.unwrap().unwrap();
        stage.finish().await;
    });
}

#[test]
fn a_new_archive_is_filled_over_a_label_that_nothing_can_mend() {
    play(async || {
        let (stage, _) = Stage::new(1, 1).await;
        stage.archive.replace(Objects::from([(LABEL.into(), UNREADABLE)]));
        Command::NewArchive.run(&stage, Vec::new()).await.unwrap().unwrap();
        stage.finish().await;
    });
}

#[test]
fn a_twin_that_has_fallen_behind_gives_no_stale_refusal() {
    play(async || {
        let (stage, original) = Stage::new(1, 1).await;
        original.term.take();
        let twin = stage.launch(0, store_of(original.disk.snapshot()));
        rest().await;
        let gate = stage.doom(&twin, Fate::Stalls, Call::fills_slot);
        let bid = stage.begin(&twin, async |user| user.bid().await).await;
        stage.lead(0).await;
        gate.open();
        let term = bid.await.unwrap().unwrap().unwrap();
        assert_eq!(term.epoch(), original.term().unwrap().epoch());

        // The twin refuses the request before it learns of the batch, and has learned of that by the end of its check.
        let id = stage.accept_one(&original).await;
        stage.begin_change(&original).await;
        let gate =
            stage.doom(&twin, Fate::StallsAnswer, |call| call.to == Place::Archive && call.name.starts_with(LOG));
        let cancel = Request::Cancel { queue: QUEUE.into(), id, reason: Cancel::Asked };
        let reply = stage.begin(&twin, async move |user| user.submit(&term, cancel).await).await;
        gate.open();
        reply.await.unwrap().unwrap().unwrap_err();
        stage.finish().await;
    });
}

#[test]
fn a_leader_whose_own_bid_has_failed_is_not_kept_from_bidding_again() {
    play(async || {
        let (stage, leader) = Stage::new(1, 1).await;
        let gate = stage.doom(&leader, Fate::Fails, Call::fills_slot);
        stage.begin_change(&leader).await;
        stage.user(&leader).bid().await.map(drop).unwrap_err();
        leader.term().unwrap().resign().await;
        gate.open();
        stage.finish().await;
    });
}

/// Every survey reads each entry that nothing attests.
#[test]
fn bids_that_the_mirrors_do_not_take_leave_few_entries() {
    play(async || {
        let (stage, leader) = Stage::new(3, 3).await;
        let slots = || stage.archive.snapshot().keys().filter(|name| name.starts_with(LOG)).count();
        let before = slots();
        leader.term.take();
        let fills_mirror =
            |call: &Call| matches!(call.to, Place::Disk(_)) && call.is_write() && call.name.starts_with(LOG);
        stage.network.rule(move |call| fills_mirror(call).then_some(Fate::Full));
        for _ in 0..20 {
            stage.user(&leader).bid().await.map(drop).unwrap_err();
        }
        assert!(slots() <= before + 2, "the archive has {} slots, and had {before}", slots());
        stage.finish().await;
    });
}

#[test]
fn a_late_write_into_a_freed_slot_is_no_fork_to_a_slow_bidder() {
    play(async || {
        let (stage, leader) = Stage::new(3, 3).await;
        let [first, second] = [1, 2].map(|number| stage.coordinator(number).unwrap());
        let late_write = stage.doom(&first, Fate::Stalls, Call::fills_slot);
        stage.begin(&first, async |user| user.bid().await.is_ok()).await;
        stage.begin_change(&leader).await;
        // The second bidder has read the mirrors after that entry, and the archive before it.
        let entry = stored::slot_name(stage.referee.head().unwrap().mark.position);
        let object = stage.archive.snapshot()[&entry].clone();
        stage.change_archive(|objects| drop(objects.remove(&entry)));
        let slow_fill = stage.doom(&second, Fate::Stalls, Call::fills_slot);
        let bid = stage.begin(&second, async |user| user.bid().await.is_ok()).await;
        stage.change_archive(|objects| drop(objects.insert(entry, object)));
        stage.fill_packs(&leader).await;
        stage.doom(&leader, Fate::Fails, |call| call.to == Place::Archive && call.is_write());
        late_write.open();
        moment().await;
        slow_fill.open();
        bid.await.unwrap();
        stage.finish().await;
    });
}

#[test]
fn a_restore_passes_over_a_mirror_that_lacks_its_older_packs() {
    play(async || {
        let (stage, leader) = Stage::new(1, 1).await;
        let (earlier, kept) = (stage.archive.snapshot(), stage.referee.head().unwrap());
        stage.fill_packs(&leader).await;
        stage.fill_packs(&leader).await;
        let mut catching_up = leader.disk.snapshot();
        let last_pack = catching_up.keys().rfind(|name| name.starts_with(PACKS)).unwrap().replace("state", "");
        catching_up.retain(|name, _| !name.starts_with(PACKS) || name.starts_with(&last_pack));
        stage.restore(&[earlier, catching_up]).await;
        assert!(stage.referee.head().unwrap().follows(&kept));
        stage.finish().await;
    });
}

#[test]
fn an_abandoned_pack_does_not_stand_for_the_entries_that_a_restore_has_kept() {
    play(async || {
        let (stage, leader) = Stage::new(1, 1).await;
        let (earlier, kept) = (stage.versions(), stage.referee.head().unwrap().mark.position);
        let first = Position { slot: kept.slot - kept.slot % PACK_ENTRIES, ..kept };
        stage.fill_packs(&leader).await;
        let abandoned = stage.archive.snapshot().remove_entry(&stored::pack_name(first, "index"));
        stage.restore(&earlier).await;
        stage.start_all().await;
        stage.lead(0).await;
        rest().await;
        stage.change_archive(|objects| {
            objects.remove(&stored::slot_name(first)).unwrap();
            objects.extend(abandoned);
        });
        until_whole(&stage).await;
        stage.finish().await;
    });
}

#[test]
fn a_hole_in_the_archive_halts_nothing_while_the_only_mirror_is_silent() {
    play(async || {
        let (stage, _) = Stage::new(1, 1).await;
        let last = stored::slot_name(stage.referee.head().unwrap().mark.position);
        stage.stop_all();
        stage.change_archive(|objects| objects.retain(|name, _| name == LABEL || *name == last));
        let successor = stage.start(0);
        stage.doom(&successor, Fate::Fails, |call| call.to == Place::Disk(0));
        sleep(Duration::from_secs(3)).await;
        assert_eq!(successor.ledger.health().halt, None);
        stage.finish().await;
    });
}

/// The second bidder finishes the first one's `Term`, so such a hole takes the mirrors' loss too.
#[test]
fn a_hole_beneath_unconfirmed_terms_halts_the_ledger_and_a_restore_then_loses_nothing() {
    play(async || {
        let (stage, leader) = Stage::new(1, 1).await;
        let (kept, mirrored) = (stage.referee.head().unwrap(), leader.disk.snapshot());
        stage.crash_in_step_1(&leader).await;
        for _ in 0..2 {
            stage.start_all().await;
            let bidder = stage.coordinator(0).unwrap();
            let archived = stage.archive.snapshot();
            stage
                .doom(&bidder, Fate::CrashesAfter, move |call| call.fills_slot() && !archived.contains_key(&call.name));
            stage.begin(&bidder, async |user| user.bid().await.is_ok()).await.await.unwrap();
        }
        stage.lose_both_groups(&[stage.archive.snapshot(), mirrored]);
        let [hole, above] =
            [1, 2].map(|later| Position { slot: kept.mark.position.slot + later, ..kept.mark.position });
        stage.change_archive(|objects| {
            [hole, above].into_iter().for_each(|it| _ = objects.remove(&stored::slot_name(it)).unwrap())
        });
        stage.start_all().await;
        let halt = stage.coordinator(0).unwrap().ledger.health().halt.unwrap();
        assert!(halt.contains(&format!("no copy has a sound entry {hole}.")), "{halt}");
        stage.restore(&stage.versions()).await;
        assert!(stage.referee.head().unwrap().follows(&kept));
        stage.finish().await;
    });
}

#[test]
fn a_pack_that_a_restore_found_nowhere_spreads_once_its_file_is_put_back() {
    play(async || {
        let (stage, leader) = Stage::new(3, 3).await;
        stage.fill_packs(&leader).await;
        stage.fill_packs(&leader).await;
        until_whole(&stage).await;
        let mut versions = stage.versions();
        let oldest = stored::pack_name(Position::default(), "entries");
        let destroyed = Objects::from_iter(versions.iter_mut().map(|objects| objects.remove_entry(&oldest).unwrap()));
        stage.restore(&versions).await;
        stage.start_all().await;
        stage.lead(0).await;
        sleep(Duration::from_secs(3)).await;
        let warnings = stage.coordinator(0).unwrap().ledger.health().warnings;
        assert!(
            warnings.iter().any(|it| it.contains("no copy that answers has the entries 0/0 to 0/3")),
            "{warnings:?}"
        );
        put_packs_back(&stage, destroyed);
        stage.finish().await;
    });
}
