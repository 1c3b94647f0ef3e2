//! Schedules that force the races for which the rules exist. The referee judges them as it judges any run.
//!
//! Without any one rule, one of these fails: `cargo xtask ledger-mutants` shows that.

use std::rc::Rc;
use std::sync::Arc;

use tutti_ledger::Error;
use tutti_records::{Cancel, NewBatch, Request};
use tutti_store::BODIES;

use crate::cluster::Coordinator;
use crate::network::{Call, Fate, Place, UNREADABLE, Verb};
use crate::operator::Command;
use crate::runner::play;
use crate::stage::{PACK_ENTRIES, QUEUE, Stage, moment, rest, store_of};
use crate::stored::{self, ERAS, LABEL, LOG, Objects, PACKS};
use crate::whole;

/// What the others do while a coordinator with an old disk is left behind.
#[derive(Clone, Copy, PartialEq)]
enum Meanwhile {
    Term,
    Packs,
    PacksThatTheArchiveRefuses,
    Repair,
    Restore,
}

impl Stage {
    async fn go_on(&self, meanwhile: Meanwhile, earlier: &[Objects]) {
        match meanwhile {
            Meanwhile::Repair => drop(Command::Repair.run(self, self.all()).await),
            Meanwhile::Restore => self.restore(earlier).await,
            Meanwhile::PacksThatTheArchiveRefuses => {
                let is_refused =
                    |call: &Call| call.to == Place::Archive && call.is_write() && call.name.starts_with(PACKS);
                self.network.rule(move |call| is_refused(call).then_some(Fate::Fails));
            }
            Meanwhile::Term | Meanwhile::Packs => {}
        }
        self.start_all().await;
        let leader = self.lead(0).await;
        if matches!(meanwhile, Meanwhile::Packs | Meanwhile::PacksThatTheArchiveRefuses) {
            self.fill_packs(&leader).await;
        }
    }

    /// A whole cluster that has gone on a little since the versions that come with it.
    async fn with_history() -> (Stage, Rc<Coordinator>, Vec<Objects>) {
        let (stage, leader) = Stage::new(1, 1).await;
        let earlier = stage.versions();
        stage.fill_packs(&leader).await;
        (stage, leader, earlier)
    }
}

#[test]
fn a_writer_that_stalls_before_step_1_confirms_nothing_though_its_mirror_has_forgotten() {
    use Meanwhile::*;
    for meanwhile in [Term, Packs, PacksThatTheArchiveRefuses, Repair, Restore] {
        play(async || {
            let (stage, sleeper, earlier) = Stage::with_history().await;
            stage.leave_behind(&sleeper);
            let gate = stage.doom(&sleeper, Fate::Stalls, Call::fills_slot);
            let change = stage.begin_change(&sleeper).await;
            stage.go_on(meanwhile, &earlier).await;
            gate.open();
            let reply = change.await.unwrap().unwrap();
            assert_eq!(reply, Err(Error::InDoubt), "WRONG REPLY");
            stage.stop(0);
            stage.route_to(&sleeper);
            stage.stop(0);
            stage.finish().await;
        });
    }
}

/// A restore takes what most mirrors hold to be confirmed.
#[test]
fn an_entry_in_a_freed_slot_reaches_no_mirror() {
    play(async || {
        let (stage, sleeper) = Stage::new(1, 1).await;
        let (earlier, term) = (stage.archive.snapshot(), sleeper.term().unwrap());
        stage.leave_behind(&sleeper);
        let gate = stage.doom(&sleeper, Fate::Stalls, Call::fills_slot);
        let batch = stage.begin(&sleeper, async move |user| user.send(&term, user.new_batch(QUEUE)).await).await;
        stage.go_on(Meanwhile::Packs, &[]).await;
        gate.open();
        batch.await.unwrap().unwrap().unwrap_err();
        stage.kill(&sleeper);
        stage.restore(&[earlier, sleeper.disk.snapshot()]).await;
        stage.finish().await;
    });
}

#[test]
fn a_reader_whose_mirror_has_forgotten_is_never_stale() {
    use Meanwhile::*;
    for meanwhile in [Term, Packs, Repair, Restore] {
        play(async || {
            let (stage, sleeper, earlier) = Stage::with_history().await;
            sleeper.term.take();
            stage.leave_behind(&sleeper);
            stage.go_on(meanwhile, &earlier).await;
            stage.user(&sleeper).read_fresh(1).await.map(drop).unwrap_err();
            stage.finish().await;
        });
    }
}

#[test]
fn a_reader_is_not_stale_if_the_next_slot_is_freed_during_its_check() {
    play(async || {
        let (stage, sleeper) = Stage::new(1, 1).await;
        sleeper.term.take();
        stage.leave_behind(&sleeper);
        stage.go_on(Meanwhile::Term, &[]).await;
        let gate = stage.doom(&sleeper, Fate::Stalls, |call| call.to == Place::Archive && call.name.starts_with(LOG));
        let read = stage.begin(&sleeper, async |user| user.read_fresh(1).await.map(drop)).await;
        stage.fill_packs(&stage.coordinator(0).unwrap()).await;
        gate.open();
        read.await.unwrap().unwrap().unwrap_err();
        stage.finish().await;
    });
}

#[test]
fn a_reader_is_not_stale_if_the_archive_has_gone_back() {
    play(async || {
        let (stage, sleeper) = Stage::new(3, 3).await;
        sleeper.term.take();
        stage.blind(&sleeper);
        let before = stage.archive.snapshot();
        stage.lead(1).await.term.take();
        moment().await;
        stage.archive.replace(before);
        stage.user(&sleeper).read_fresh(1).await.map(drop).unwrap_err();
        stage.finish().await;
    });
}

#[test]
fn mirrors_refuse_a_rival_that_has_won_a_forgotten_slot() {
    play(async || {
        let (stage, sleeper) = Stage::new(3, 3).await;
        stage.referee.expect_repairs();
        stage.blind(&sleeper);
        let (before, gate) = (stage.archive.snapshot(), stage.doom(&sleeper, Fate::Stalls, Call::fills_slot));
        let change = stage.begin_change(&sleeper).await;
        stage.lead(1).await.term.take();
        moment().await;
        stage.archive.replace(before);
        gate.open();
        change.await.unwrap().unwrap().unwrap_err();
        stage.finish().await;
    });
}

#[test]
fn mirrors_refuse_an_entry_whose_parent_has_a_rival() {
    play(async || {
        let (stage, leader) = Stage::new(3, 3).await;
        stage.referee.expect_repairs();
        let (before, sleeper) = (stage.archive.snapshot(), stage.coordinator(2).unwrap());
        stage.doom(&leader, Fate::StallsAnswer, Call::fills_slot);
        stage.begin_change(&leader).await;
        leader.term().unwrap().resign().await;
        let (with_loser, gate) = (stage.archive.snapshot(), stage.doom(&sleeper, Fate::Stalls, Call::fills_slot));
        let bid = stage.begin(&sleeper, async |user| user.bid().await.map(drop)).await;
        stage.blind(&sleeper);
        stage.archive.replace(before);
        stage.lead(1).await.term.take();
        moment().await;
        stage.archive.replace(with_loser);
        gate.open();
        bid.await.unwrap().unwrap().unwrap_err();
        stage.finish().await;
    });
}

#[test]
fn mirrors_refuse_an_entry_of_a_closed_era() {
    play(async || {
        let (stage, sleeper) = Stage::new(3, 3).await;
        stage.blind(&sleeper);
        let (before, gate) =
            (stage.archive.snapshot(), stage.doom(&sleeper, Fate::Stalls, |call| call.verb == Verb::Append));
        let change = stage.begin_change(&sleeper).await;
        let with_entry = stage.archive.snapshot();
        stage.archive.replace(before);
        Command::Repair.run(&stage, Vec::new()).await.unwrap().unwrap();
        Command::Status.run(&stage, Vec::new()).await.unwrap().unwrap();
        // The archive forgets the repair too, so that only the mirrors can stop the entry.
        stage.archive.replace(with_entry);
        gate.open();
        change.await.unwrap().unwrap().unwrap_err();
        stage.finish().await;
    });
}

#[test]
fn a_bidder_refills_an_archive_that_has_gone_back_with_no_repair() {
    play(async || {
        let (stage, _) = Stage::new(3, 3).await;
        let before = stage.archive.snapshot();
        stage.lead(1).await;
        stage.stop_all();
        stage.archive.replace(before);
        stage.finish().await;
    });
}

#[test]
fn a_repair_keeps_what_a_silent_mirror_may_have_confirmed() {
    play(async || {
        let stage = Stage::forked().await;
        assert!(Command::Repair.run(&stage, vec![0, 1]).await.unwrap().is_err(), "LOST: the repair has guessed");
        stage.finish().await;
    });
}

#[test]
fn a_repair_keeps_what_only_the_archive_has() {
    play(async || {
        let (stage, leader) = Stage::new(1, 1).await;
        let before = leader.disk.snapshot();
        stage.accept_one(&leader).await;
        stage.stop_all();
        leader.disk.replace(before);
        Command::Repair.run(&stage, stage.all()).await.unwrap().unwrap();
        stage.finish().await;
    });
}

#[test]
fn a_repair_keeps_what_is_confirmed_before_its_marker_lands() {
    play(async || {
        let (stage, leader) = Stage::new(1, 1).await;
        let is_marker = |call: &Call| call.to == Place::Archive && call.is_write() && call.name.starts_with(ERAS);
        let gate = stage.network.rule(move |call| is_marker(call).then_some(Fate::Stalls));
        let repair = Command::Repair.start(&stage, Vec::new());
        moment().await;
        stage.accept_one(&leader).await;
        stage.start(0);
        gate.open();
        repair.await.unwrap().unwrap().unwrap();
        stage.finish().await;
    });
}

#[test]
fn new_mirrors_count_only_with_most_of_the_old() {
    play(async || {
        let (stage, old) = Stage::new(3, 1).await;
        stage.referee.expect_repairs();
        old.term.take();
        let disk = old.disk.clone();
        let last_slot = move || disk.snapshot().into_keys().rfind(|name| name.starts_with(LOG));
        let (slot_before, before) = (last_slot(), Arc::new(parking_lot::Mutex::new(None)));
        let (archive, with_term) = (stage.archive.clone(), before.clone());
        // The old mirror takes the command's `Term`, and then hears nothing more but the command's reads.
        let gate = stage.network.rule(move |call| {
            if call.to == Place::Mirror(0) && call.verb == Verb::Append {
                with_term.lock().get_or_insert_with(|| archive.snapshot());
                return (last_slot() != slot_before).then_some(Fate::Fails);
            }
            let is_cut = call.from.number == Some(0) && call.to != Place::Disk(0) || call.verb == Verb::Beat;
            is_cut.then_some(Fate::Fails)
        });
        drop(Command::Mirrors(3).run(&stage, Vec::new()).await);
        Command::Status.run(&stage, Vec::new()).await.unwrap().unwrap();
        stage.stop_all();
        gate.open();
        stage.archive.replace(before.lock().take().expect("the old mirror got the term"));
        stage.start(0);
        stage.lead(0).await;
        stage.finish().await;
    });
}

#[test]
fn a_log_that_ends_with_a_pack_outlasts_its_mirror() {
    for entries in 0..PACK_ENTRIES {
        play(async || {
            let (stage, leader) = Stage::new(1, 1).await;
            for _ in 0..entries {
                stage.begin_change(&leader).await.await.unwrap().unwrap().unwrap();
            }
            rest().await;
            stage.stop_all();
            leader.disk.replace(Objects::new());
            stage.finish().await;
        });
    }
}

#[test]
fn a_damaged_entry_is_read_from_its_child_when_the_mirror_is_empty() {
    play(async || {
        let (stage, leader) = Stage::new(1, 1).await;
        stage.stop_all();
        leader.disk.replace(Objects::new());
        let mut objects = stage.archive.snapshot();
        let parent = stage.referee.head().unwrap().parent.clone().unwrap();
        objects.insert(stored::slot_name(parent.mark.position), UNREADABLE).unwrap();
        stage.archive.replace(objects);
        stage.finish().await;
    });
}

#[test]
fn a_body_that_only_one_group_has_is_not_accepted() {
    for (refusing, other) in [(Place::Archive, 1), (Place::Disk(0), 0)] {
        play(async || {
            let (stage, leader) = Stage::new(1, 1).await;
            stage.doom(&leader, Fate::Fails, move |call| {
                call.to == refusing && call.is_write() && call.name.starts_with(BODIES)
            });
            let user = stage.user(&leader);
            let reply = user.send(&leader.term().unwrap(), user.new_batch(QUEUE)).await;
            let mut objects = stage.stores()[other].snapshot();
            objects.retain(|name, _| !name.starts_with(BODIES));
            stage.stores()[other].replace(objects);
            whole::check_bodies(&stage);
            reply.unwrap_err();
            stage.finish().await;
        });
    }
}

#[test]
fn a_sealed_body_outlasts_sweeps_and_a_term_that_ends_in_doubt() {
    play(async || {
        let (stage, leader) = Stage::new(1, 1).await;
        let (term, batch) = (leader.term().unwrap(), stage.user(&leader).new_batch(QUEUE));
        let sealed = stage.user(&leader).upload(&term, batch.job, batch.bytes).await.unwrap();
        rest().await;
        let gate = stage.doom(&leader, Fate::StallsAnswer, Call::fills_slot);
        let (request, own) = (Request::Accept(NewBatch { body: sealed.body(), ..batch }), term.clone());
        let accept = stage.begin(&leader, async move |user| user.submit(&own, request).await).await;
        term.resign().await;
        assert_eq!(accept.await.unwrap().unwrap(), Err(Error::InDoubt));
        drop(sealed);
        rest().await;
        gate.open();
        assert_eq!(stage.lead(0).await.term().unwrap().view().state().waiting().count(), 1);
        stage.finish().await;
    });
}

#[test]
fn a_body_outlasts_an_outcome_that_is_never_confirmed() {
    play(async || {
        let (stage, leader) = Stage::new(1, 1).await;
        stage.accept_one(&leader).await;
        stage.doom(&leader, Fate::Fails, Call::fills_slot);
        let term = leader.term().unwrap();
        stage.begin(&leader, async move |user| user.prove(&term, QUEUE).await).await;
        rest().await;
        stage.stop_all();
        stage.finish().await;
    });
}

#[test]
fn no_repair_finishes_an_interrupted_restore() {
    play(async || {
        let (stage, _, earlier) = Stage::with_history().await;
        stage.lose_both_groups(&earlier);
        let restore = Command::Restore { from: None, last_ids: stage.referee.last_ids() };
        let is_label = |call: &Call| call.to == Place::Archive && call.verb == Verb::Put && call.name == LABEL;
        let gate = stage.network.rule(move |call| is_label(call).then_some(Fate::CrashesAfter));
        assert!(restore.clone().run(&stage, stage.all()).await.is_none());
        gate.open();
        let repair = Command::Repair.run(&stage, stage.all()).await.unwrap();
        drop(Command::Status.run(&stage, stage.all()).await);
        assert!(matches!(repair, Err(Error::Halted(_))), "NO HALT");
        restore.run(&stage, stage.all()).await.unwrap().unwrap();
        stage.finish().await;
    });
}

#[test]
fn a_proof_that_was_never_confirmed_is_not_found() {
    play(async || {
        let (stage, leader) = Stage::new(1, 1).await;
        let earlier = stage.versions();
        let id = stage.accept_one(&leader).await;
        rest().await;
        let (before, term) = (stage.archive.snapshot(), leader.term().unwrap());
        stage.doom(&leader, Fate::CrashesAfter, Call::fills_slot);
        stage.begin(&leader, async move |user| user.prove(&term, QUEUE).await).await;
        let with_loser = store_of(stage.archive.snapshot());
        stage.archive.replace(before);
        stage.start_all().await;
        let leader = stage.lead(0).await;
        let cancel = Request::Cancel { queue: QUEUE.into(), id, reason: Cancel::Asked };
        stage.user(&leader).submit(&leader.term().unwrap(), cancel).await.unwrap();
        stage.restore(&earlier).await;
        Command::AddAbandoned(with_loser).run(&stage, stage.all()).await.unwrap().unwrap();
        stage.finish().await;
        assert!(stage.referee.head().unwrap().outcome(QUEUE, id).unwrap().is_lost());
    });
}

/// The operator's `--last-id` is too low, so an id goes to a second batch. The first batch's proof must never take its place.
#[test]
fn an_abandoned_proof_is_not_found_for_an_id_that_its_restore_did_not_skip() {
    play(async || {
        let (stage, leader) = Stage::new(1, 1).await;
        let (earlier, too_low) = (stage.versions(), stage.referee.last_ids());
        stage.prove_one(&leader).await;
        rest().await;
        let late_backup = Command::AddAbandoned(store_of(stage.archive.snapshot()));
        stage.restore_to(&earlier, too_low.clone()).await;
        stage.referee.forget_ids_after(&too_low);
        let restored = stage.versions();
        for is_lost_again in [false, true] {
            if is_lost_again {
                stage.restore(&restored).await;
            }
            stage.start_all().await;
            stage.prove_one(&*stage.lead(0).await).await;
            if !is_lost_again {
                let refusal = late_backup.clone().run(&stage, Vec::new()).await.unwrap().map(drop).unwrap_err();
                assert!(refusal.to_string().contains("has not skipped"), "NO HALT: {refusal}");
                stage.restore(&stage.versions()).await;
                stage.start_all().await;
                stage.lead(0).await;
            }
            late_backup.clone().run(&stage, Vec::new()).await.unwrap().unwrap();
            rest().await;
            rest().await;
        }
        stage.finish().await;
    });
}
