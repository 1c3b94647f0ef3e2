//! One object or record that cannot be read stops no ledger that has another copy.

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
        tap.unreadable.set(site.paths_in("log/").pop().unwrap()).unwrap();
        save(&begin(&ledger).await, 2).await;
        assert_eq!(site.restored().await, view(&ledger).await);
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
    tap.unreadable.set(site.paths_in("log/").pop().unwrap()).unwrap();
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
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    let behind = site.archived();
    save_and_prove(&term, [1]).await;
    save(&term, 2).await;
    let told = view(&ledger).await;
    drop(term);
    *site.objects.all() = behind;
    site.store.apply(Transaction::default().put("queue/default", "damaged".into()));
    let mend = async { ledger.campaign("a", "").await.lost().await };
    tokio::time::timeout(LONG / 10, mend).await.expect("nobody leads");
    assert_eq!((view(&ledger).await, site.restored().await), (told.clone(), told));
    save(&begin(&ledger).await, 3).await;
}

/// Whether anybody leads once the archive lacks a batch, and perhaps a change of keys, and every copy of `key` is damaged.
async fn leads_with_damage_in(key: &str, has_changed_keys: bool) -> bool {
    let site = Site::new(Kind::Lone);
    let (ledger, term) = site.start().await;
    let behind = site.archived();
    save(&term, 1).await;
    if has_changed_keys {
        term.change_queue(QUEUE, QueueChange::Keys(KeyChange::Add(keys("v2")))).await.unwrap();
    }
    drop(term);
    *site.objects.all() = behind;
    site.store.apply(Transaction::default().put(key, "damaged".into()));
    tokio::time::timeout(LONG / 10, ledger.campaign("a", "")).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn a_damaged_queue_that_may_have_changed_does_not_get_the_archives_old_record() {
    assert!(!leads_with_damage_in("queue/default", true).await);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: nobody leads")]
async fn damaged_progress_beside_an_archive_that_is_behind_stops_no_election() {
    assert!(leads_with_damage_in("progress/queue/default", false).await, "known issue: nobody leads");
}
