//! Every member has lost a record, whose absence looks like an answer.

use tokio::time::sleep;
use tutti_ledger::store::Transaction;
use tutti_ledger::*;

use crate::common::*;
use crate::restores::{damage, proofs};
use crate::rig::*;

/// Has 70 packed keys and a loose one, and then loses this folder of its store, and its leader.
async fn without(folder: &str) -> Site {
    let site = Site::new(Kind::Replicated);
    let (_, term) = site.start().await;
    save_and_prove(&term, 1..=70).await;
    term.prune(QUEUE, 69).await.unwrap();
    save_and_prove(&term, [71]).await;
    site.store.apply(Transaction::default().delete(format!("{folder}/")..format!("{folder}0")));
    site
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_gives_no_second_id_to_a_key_that_the_store_has_lost() {
    for (folder, id, is_log_damaged) in [("request-pack", 1, false), ("request", 71, false), ("request", 71, true)] {
        let site = without(folder).await;
        if is_log_damaged {
            damage(&site, &site.paths_in("log/")[9]);
        }
        let (_, term) = site.start().await;
        assert!(matches!(term.accept(numbered(id)).await, Err(Error::Damaged(_))), "{folder}");
        until("the key is back", async || term.accept(numbered(id)).await == Ok(Accepted::Repeat(id))).await;
        save(&term, 72).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_does_not_begin_a_lost_pack_again() {
    let site = without("request-pack").await;
    site.start().await.1.prune(QUEUE, 70).await.unwrap();
    assert!(site.restored().await.keys.iter().all(Option::is_some));
}

#[tokio::test(start_paused = true)]
async fn a_key_that_is_lost_between_two_audits_gets_no_second_id_and_is_soon_back() {
    let site = Site::new(Kind::Replicated);
    let (_, term) = site.start().await;
    sleep(LONG / 10).await;
    save(&term, 1).await;
    site.store.apply(Transaction::default().delete("request/".into().."request0".into()));
    assert!(matches!(term.accept(numbered(1)).await, Err(Error::Damaged(_))));
    sleep(LONG / 100).await;
    assert_eq!(term.accept(numbered(1)).await, Ok(Accepted::Repeat(1)));
}

#[tokio::test(start_paused = true)]
async fn a_lost_record_of_a_pruning_gives_no_wrong_answer_and_does_not_spread() {
    let site = without("pruned").await;
    let (ledger, term) = site.start().await;
    assert!(matches!(ledger.outcome(QUEUE, 1).await, Err(Error::Damaged(_))));
    assert!(matches!(term.prune(QUEUE, 70).await, Err(Error::Damaged(_))));
    assert_eq!(site.restored().await.outcomes, proofs(1..=71));
    until("it is mended", async || ledger.outcomes_after(QUEUE, 0, 99).await == Ok(proofs(1..=71))).await;
}

#[tokio::test(start_paused = true)]
async fn a_value_that_was_damaged_on_its_way_into_a_checkpoint_costs_no_outcome() {
    let site = Site::new(Kind::Lone);
    let (_, term) = site.start().await;
    save_and_prove(&term, 1..=130).await;
    until("there is a checkpoint", async || !site.paths_in("checkpoints/").is_empty()).await;
    let path = site.paths_in("checkpoints/").remove(0);
    let mut object = site.archived()[&path].to_vec();
    let at = object.windows(8).position(|bytes| bytes == b"proof 77").unwrap();
    object[at] ^= 1;
    object.truncate(object.len() - 8);
    object.extend_from_slice(&digest(&object)[..8]);
    site.objects.all().insert(path, object.into());
    assert_eq!(site.restored().await.outcomes, proofs(1..=130));
}

#[tokio::test(start_paused = true)]
async fn a_lost_key_whose_entry_cannot_be_read_gets_no_second_id() {
    let site = without("request").await;
    let (ledger, tap) = crate::each_call::Tap::sound(&site);
    tap.unreadable.lock().unwrap().replace(site.paths_in("log/").into_iter().nth_back(1).unwrap());
    let term = begin(&ledger).await;
    assert!(matches!(term.accept(numbered(71)).await, Err(Error::Archive(_))));
    tap.unreadable.lock().unwrap().take();
    until("the key is back", async || term.accept(numbered(71)).await == Ok(Accepted::Repeat(71))).await;
    save(&term, 72).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: it gets a second id")]
async fn a_lost_key_whose_entry_stays_unreadable_gets_no_second_id() {
    let site = without("request").await;
    let (ledger, tap) = crate::each_call::Tap::sound(&site);
    tap.unreadable.lock().unwrap().replace(site.paths_in("log/").into_iter().nth_back(1).unwrap());
    let term = begin(&ledger).await;
    sleep(LONG).await;
    let answer = term.accept(numbered(71)).await;
    assert!(answer != Ok(Accepted::New(72)), "known issue: it gets a second id");
}
