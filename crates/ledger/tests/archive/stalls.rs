//! One object or record that cannot be read stops no ledger that has another copy.

use tokio::time::sleep;
use tutti_ledger::store::Transaction;
use tutti_ledger::*;

use crate::common::*;
use crate::each_call::Tap;
use crate::rig::*;

#[tokio::test(start_paused = true)]
async fn a_coordinator_that_has_seen_the_last_entry_goes_on_when_that_is_unreadable() {
    for kind in KINDS {
        let site = Site::new(kind);
        let (ledger, tap) = Tap::sound(&site);
        save_and_prove(&begin(&ledger).await, [1]).await;
        tap.unreadable.lock().unwrap().replace(site.paths_in("log/").pop().unwrap());
        save(&begin(&ledger).await, 2).await;
        assert_eq!(site.restored().await, view(&ledger).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_term_outlasts_a_long_run_of_unreadable_entries_and_keeps_what_lies_before_them() {
    for kind in KINDS {
        let site = Site::new(kind);
        let (_, term) = site.start().await;
        term.revoke("thief").await.unwrap();
        save_and_prove(&term, 1..=20).await;
        drop(term);
        site.store.apply(Transaction::default().delete(store::only("revoked/thief")));
        let (ledger, tap) = Tap::sound(&site);
        let slot_16 = site.paths_in("log/").remove(15);
        tap.unreadable.lock().unwrap().replace(slot_16.strip_suffix('0').unwrap().into());
        let term = begin(&ledger).await;
        sleep(LONG).await;
        save(&term, 21).await;
        assert_eq!(site.restored().await, view(&ledger).await);
        assert_eq!(view(&ledger).await.revoked, ["thief"]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_last_entry_that_may_be_anothers_is_not_passed_over() {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    let twin = site.twin();
    let unarchived = Site { objects: Default::default(), ..twin.clone() };
    *unarchived.objects.all() = site.archived();
    unarchived.start().await.1.accept(batch(9, 50, None)).await.unwrap();
    save(&term, 1).await;
    let (ledger, tap) = Tap::sound(&twin);
    tap.unreadable.lock().unwrap().replace(site.paths_in("log/").pop().unwrap());
    assert!(matches!(ledger.bind(KEY).await, Err(Error::Archive(why)) if why.contains("cannot read log/")));
}

#[tokio::test(start_paused = true)]
async fn a_revocation_that_is_damaged_in_the_store_is_read_from_the_archive() {
    let site = Site::new(Kind::Replicated);
    site.start().await.1.revoke("thief").await.unwrap();
    site.store.apply(Transaction::default().put("revoked/thief", "damaged".into()));
    assert_eq!(site.process().0.revoked().await, Ok(["thief".into()].into()));
}

#[tokio::test(start_paused = true)]
async fn a_restore_mends_a_damaged_record_of_a_store_that_is_ahead_of_its_archive() {
    for key in ["progress/queue/default", "queue/default"] {
        let site = Site::new(Kind::Lone);
        let (ledger, term) = site.start().await;
        save_and_prove(&term, [1]).await;
        let behind = site.archived();
        save_and_prove(&term, [2]).await;
        save(&term, 3).await;
        let before = view(&ledger).await;
        drop(term);
        *site.objects.all() = behind;
        site.store.apply(Transaction::default().put(key, "damaged".into()));
        site.process().0.restore_with_archive(None, &last_id(3)).await.unwrap();
        assert_eq!(view(&site.start().await.0).await, before, "{key}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_queue_beside_an_archive_that_is_behind_stops_no_election() {
    for key in ["queue/default", "progress/queue/default"] {
        let site = Site::new(Kind::Lone);
        let (ledger, term) = site.start().await;
        let linked = |id, start, end| NewBatch {
            link: Some(StateTransition { start: [start; 32], end: [end; 32], rewinds: false }),
            ..numbered(id)
        };
        term.accept(linked(1, 0, 1)).await.unwrap();
        let behind = site.archived();
        prove(&term, 1, proof(1)).await.unwrap();
        term.accept(linked(2, 1, 2)).await.unwrap();
        term.publish(QUEUE, 2, "failure".into(), false, false).await.unwrap();
        save(&term, 3).await;
        let (told, tips) = (view(&ledger).await, ledger.tips(QUEUE).await);
        drop(term);
        *site.objects.all() = behind;
        site.store.apply(Transaction::default().put(key, "damaged".into()));
        let mend = async { ledger.campaign("a", "").await.lost().await };
        tokio::time::timeout(LONG / 10, mend).await.expect("nobody leads");
        let term = begin(&ledger).await;
        tokio::time::sleep(LONG / 100).await;
        assert_eq!((view(&ledger).await, site.restored().await), (told.clone(), told));
        assert_eq!(ledger.tips(QUEUE).await, tips);
        save(&term, 4).await;
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: nobody leads")]
async fn a_damaged_queue_whose_change_the_archive_lacks_stops_no_election() {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    let behind = site.archived();
    term.change_queue(QUEUE, QueueChange::Keys(KeyChange::Add(keys("v2")))).await.unwrap();
    drop(term);
    *site.objects.all() = behind;
    site.store.apply(Transaction::default().put("queue/default", "damaged".into()));
    assert!(tokio::time::timeout(LONG / 10, ledger.campaign("a", "")).await.is_ok(), "known issue: nobody leads");
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_reads_many_skipped_ids_behind_a_waiting_batch_is_not_taken_for_hung() {
    let site = Site::new(Kind::Replicated);
    save(&site.start().await.1, 1).await;
    site.process().0.restore_with_archive(None, &last_id(30_000)).await.unwrap();
    let (ledger, process) = site.process();
    *process.read_time.lock().unwrap() = Some(std::time::Duration::from_millis(100));
    tokio::select! {
        _ = begin(&ledger) => {}
        () = until("it leads", async || ledger.obstacle().is_some()) => panic!("it is taken for hung"),
    }
}
