//! Restores, after both groups of copies have forgotten.

use crate::rig::*;

fn nothing() -> Vec<Snapshot> {
    vec![Snapshot::new(); 6]
}

async fn found(term: &Term, id: BatchId) {
    until("the proof", async || outcome(&term.view(), id).await == Some(Outcome::Proof(proof(id)))).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_has_only_one_mirror_keeps_all_that_it_holds() {
    let (rig, term) = Rig::led(3).await;
    prove(&term, 1..=20).await;
    rig.whole().await;
    rig.put_back(&nothing()[..3]);
    assert_proven(&rig.restore(&[], wishes(20, None)).await.unwrap(), 20).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_refuses_too_low_an_id_a_missing_queue_and_too_few_mirrors_and_writes_nothing() {
    let (rig, term) = Rig::led(3).await;
    prove(&term, 1..=3).await;
    rig.whole().await;
    let plan = async |copies: Copies, wishes| admin::plan_restore(&copies, vec![], wishes).await;
    assert!(refusal(plan(rig.copies(), wishes(2, None)).await).contains("--last-id 3"));
    add_queue(&term, "other").await;
    rig.whole().await;
    rig.stop_all();
    let before = rig.snapshots();
    assert!(refusal(plan(rig.stopped_copies().await, wishes(3, None)).await).contains("--last-id other=0"));
    let all = Wishes { last_ids: [(QUEUE.into(), 3), ("other".into(), 0)].into(), ..wishes(3, None) };
    assert!(refusal(plan(rig.copies(), all.clone()).await).contains("--lost"));
    plan(rig.copies().with_lost_mirrors(), all).await.unwrap();
    assert_eq!(rig.snapshots(), before);
}

#[tokio::test(start_paused = true)]
async fn a_late_backup_brings_back_proofs_keys_and_revocations_and_no_setting() {
    let (rig, term) = Rig::led(3).await;
    prove(&term, 1..=2).await;
    let early = rig.back_up().await;
    prove(&term, 3..=12).await;
    term.submit(Request::Revoke("worker".into())).await.unwrap();
    add_queue(&term, "later").await;
    prove(&term, 13..=13).await;
    let late = rig.back_up().await;

    rig.put_back(&nothing());
    let term = rig.restore(&[&early], wishes(14, None)).await.unwrap();
    assert!(term.view().outcomes(QUEUE, 3..15).await.unwrap().iter().all(Outcome::is_lost));
    assert_eq!(save(&term, "new").await, Ok(Accepted::New(15)));
    rig.whole().await;
    assert!(admin::add_abandoned(&rig.copies(), vec![late]).await.unwrap() > 0);
    for id in 3..=13 {
        found(&term, id).await;
    }
    assert!(outcome(&term.view(), 14).await.unwrap().is_lost());
    assert_eq!(save(&term, "batch 7").await, Ok(Accepted::Repeat(7)));
    assert!(term.view().state().revoked().contains("worker") && term.view().state().queue("later").is_none());
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_turns_up_after_a_restore_gives_its_proofs_back() {
    let (rig, term) = Rig::led(3).await;
    prove(&term, 1..=2).await;
    let backup = rig.back_up().await;
    prove(&term, 3..=12).await;
    rig.whole().await;
    let disk = rig.hosts[2].disk.snapshot();

    rig.put_back(&nothing());
    let term = rig.restore(&[&backup], wishes(12, None)).await.unwrap();
    rig.stop(2);
    rig.hosts[2].disk.objects.replace(disk);
    rig.start(2);
    for id in 3..=12 {
        found(&term, id).await;
    }
    assert_eq!(rig.fresh(2).await.state().restores().len(), 1);
    rig.stop(1);
    prove(&term, 13..=13).await;
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_shows_a_restores_last_id_to_be_too_low_halts_the_ledger() {
    let (rig, term) = Rig::led(3).await;
    let backup = rig.back_up().await;
    prove(&term, 1..=5).await;
    rig.whole().await;
    let disk = rig.hosts[2].disk.snapshot();
    rig.put_back(&nothing());
    let _term = rig.restore(&[&backup], wishes(3, None)).await.unwrap();
    rig.stop(2);
    rig.hosts[2].disk.objects.replace(disk);
    rig.start(2);
    assert!(rig.halt(0).await.contains("--last-id 5"));
}

#[tokio::test(start_paused = true)]
async fn beyond_a_hole_proofs_return_and_a_cancelled_batch_is_never_proven() {
    let rig = Rig::stopped(1, 256);
    admin::init(&rig.copies(), LEDGER, 1, None).await.unwrap();
    rig.start_all();
    let term = rig.lead(0).await;
    add_queue(&term, QUEUE).await;
    for text in ["batch 1", "batch 2", "batch 3"] {
        save(&term, text).await.unwrap();
    }
    rig.whole().await;
    let (kept, bodies) = (rig.archive.names("log/").len(), rig.archive.snapshot());
    for worker in ["one", "two"] {
        term.submit(Request::Revoke(worker.into())).await.unwrap();
    }
    cancel(&term, 2).await;
    publish(&term, 1).await;
    rig.whole().await;
    rig.stop_all();
    rig.disks().for_each(|disk| disk.names("log/")[kept..][..2].iter().for_each(|name| disk.ruin(name)));
    rig.archive.edit(|objects| objects.extend(bodies.into_iter().filter(|(name, _)| name.contains("bodies/"))));

    assert!(refusal(rig.restore(&[], wishes(3, None)).await).contains("--waiting"));
    let before = rig.snapshots();
    for waiting in [Waiting::Prove, Waiting::Lose] {
        rig.put_back(&before);
        let term = rig.restore(&[], wishes(3, Some(waiting))).await.unwrap();
        let ids = Vec::from_iter(term.view().state().batches(QUEUE).map(|(id, _)| id));
        assert_eq!(ids, if waiting == Waiting::Prove { vec![1, 3] } else { vec![] });
        assert!(outcome(&term.view(), 2).await.unwrap().is_lost());
        if waiting == Waiting::Lose {
            found(&term, 1).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn two_confirmed_histories_need_the_operators_choice() {
    let (rig, term) = Rig::led(1).await;
    rig.whole().await;
    let old = rig.snapshots();
    prove(&term, 1..=1).await;
    let first = rig.back_up().await;
    rig.put_back(&old);
    rig.start_all();
    let term = rig.lead(0).await;
    for text in ["another", "and more", "and more again"] {
        save(&term, text).await.unwrap();
    }
    rig.whole().await;
    rig.stop_all();

    let why = refusal(rig.restore(&[&first], wishes(3, Some(Waiting::Prove))).await);
    let at = Some(why.rsplit("--at ").next().unwrap().into());
    let term = rig.restore(&[&first], Wishes { at, ..wishes(3, Some(Waiting::Prove)) }).await.unwrap();
    assert_eq!(outcome(&term.view(), 1).await, Some(Outcome::Proof(proof(1))));
    assert_eq!(save(&term, "next").await, Ok(Accepted::New(4)));
}

#[tokio::test(start_paused = true)]
async fn a_restore_beside_a_running_leader_ends_its_term_and_loses_nothing() {
    let (rig, old) = Rig::led(3).await;
    prove(&old, 1..=2).await;
    let plan = admin::plan_restore(&rig.copies(), vec![], wishes(2, None)).await.unwrap();
    prove(&old, 3..=3).await;
    refusal(plan.carry_out().await);
    admin::plan_restore(&rig.copies(), vec![], wishes(3, None)).await.unwrap().carry_out().await.unwrap();
    old.ended().await;
    assert_proven(&rig.lead(1).await, 3).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_by_a_clock_that_is_behind_still_follows_the_last() {
    let (rig, term) = Rig::led(1).await;
    prove(&term, 1..=2).await;
    rig.stop_all();
    let first = rig.restore(&[], wishes(3, None)).await.unwrap();
    prove(&first, 4..=4).await;
    rig.stop_all();
    let second = rig.restore(&[], Wishes { now_ms: 1, ..wishes(4, None) }).await.unwrap();
    assert!(second.epoch() > first.epoch() && second.view().position().era > first.view().position().era);
    assert_eq!(outcome(&second.view(), 4).await, Some(Outcome::Proof(proof(4))));
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_proof_that_does_not_verify_stays_lost() {
    let (rig, term) = Rig::led(1).await;
    let early = rig.back_up().await;
    save(&term, "batch 1").await.unwrap();
    let forged =
        Request::Publish { queue: QUEUE.into(), id: 1, outcome: Outcome::Proof("forged".into()), is_late: false };
    term.submit(forged).await.unwrap();
    prove(&term, 2..=2).await;
    let late = rig.back_up().await;
    rig.put_back(&nothing());
    let term = rig.restore(&[&early], wishes(2, None)).await.unwrap();
    admin::add_abandoned(&rig.copies(), vec![late]).await.unwrap();
    found(&term, 2).await;
    assert!(outcome(&term.view(), 1).await.unwrap().is_lost());
}

#[tokio::test(start_paused = true)]
async fn a_lost_batch_that_is_sent_again_is_saved_and_not_acknowledged_under_its_lost_id() {
    for waiting in [Waiting::Lose, Waiting::Prove] {
        let (rig, term) = Rig::led(1).await;
        save(&term, "lost").await.unwrap();
        rig.stop_all();
        let term = rig.restore(&[], wishes(1, Some(waiting))).await.unwrap();
        if waiting == Waiting::Prove {
            let outcome = Outcome::Failure("it failed".into());
            term.submit(Request::Publish { queue: QUEUE.into(), id: 1, outcome, is_late: false }).await.unwrap();
        }
        let earlier = term.view().earlier(Subject::of_id(QUEUE, 1).into()).await.unwrap();
        let named = term.view().state().given_id(&earlier, QUEUE, 1).unwrap().answer(digest(b"lost"), false);
        assert_eq!(named, Accepted::Unmet(Unmet::IdIsForgotten { last_accepted: 1 }));
        assert_eq!(save(&term, "lost").await, Ok(Accepted::New(2)));
        assert_eq!(save(&term, "lost").await, Ok(Accepted::Repeat(2)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_names_its_lost_id_before_and_after_its_batch_is_sent_again() {
    let (rig, term) = Rig::led(1).await;
    prove(&term, 1..=1).await;
    save(&term, "lost").await.unwrap();
    rig.stop_all();
    let term = rig.restore(&[], wishes(2, Some(Waiting::Lose))).await.unwrap();
    let lost_ids = async |term: &Term| {
        let view = term.view();
        let of = async |key| match view.lost_ids(QUEUE, key).await.unwrap()[..] {
            [] => None,
            [(id, request)] if request == digest(key.as_bytes()) => Some(id),
            ref others => panic!("{others:?}"),
        };
        [of("lost").await, of("batch 1").await, of("new").await]
    };
    assert_eq!(lost_ids(&term).await, [Some(2), None, None]);
    assert_eq!(save(&term, "lost").await, Ok(Accepted::New(3)));
    assert_eq!(lost_ids(&term).await, [Some(2), None, None]);
    publish(&term, 3).await;
    prove(&term, 4..=30).await;
    rig.whole().await;
    assert!(rig.archive.names("packs/").len() > 6, "both uses of the key lie in packs");
    assert_eq!(lost_ids(&term).await, [Some(2), None, None]);
    save(&term, "new").await.unwrap();
    rig.stop_all();
    let term = rig.restore(&[], wishes(31, Some(Waiting::Lose))).await.unwrap();
    assert_eq!(lost_ids(&term).await, [Some(2), None, Some(31)]);
}

#[tokio::test(start_paused = true)]
async fn no_client_hears_of_a_loss_whose_proof_the_restore_has() {
    let rig = Rig::stopped(3, 256);
    admin::init(&rig.copies(), LEDGER, 3, None).await.unwrap();
    rig.start_all();
    let term = rig.lead(0).await;
    add_queue(&term, QUEUE).await;
    prove(&term, 1..=3).await;
    rig.whole().await;
    rig.stop_all();
    rig.disks().for_each(|disk| disk.names("log/")[4..6].iter().for_each(|name| disk.ruin(name)));
    admin::plan_restore(&rig.stopped_copies().await, vec![], wishes(3, None)).await.unwrap().carry_out().await.unwrap();
    rig.start_all();
    let repeat = async {
        let term = rig.lead(0).await;
        (save(&term, "batch 3").await, term)
    };
    let ((repeat, _term), view) = tokio::join!(repeat, rig.fresh(1));
    assert_eq!(repeat, Ok(Accepted::Repeat(3)));
    assert_eq!(outcome(&view, 3).await, Some(Outcome::Proof(proof(3))));
}

/// The archive has forgotten a batch that every mirror has, and has taken two bidders' entries in its place.
#[tokio::test(start_paused = true)]
async fn a_restore_keeps_what_most_mirrors_hold_over_a_longer_run_of_losers() {
    let (rig, term) = Rig::led(3).await;
    rig.whole().await;
    let before = rig.snapshots();
    assert_eq!(save(&term, "one").await, Ok(Accepted::New(1)));
    rig.stop_all();
    let mut copies = rig.snapshots();
    rig.put_back(&before);
    rig.start_all();
    let _losers = (rig.lead(1).await, rig.ledger(1).bid().await.unwrap());
    copies[0] = rig.archive.snapshot();
    rig.put_back(&copies);
    let term = rig.restore(&[], wishes(1, Some(Waiting::Prove))).await.unwrap();
    assert!(term.view().body(QUEUE, 1).await == Ok(("one".into(), SEED)));
}
