//! The files of pruned outcomes are called missing when they are, and only then.

use tokio::time::sleep;
use tutti_ledger::*;

use crate::common::*;
use crate::restores::restore;
use crate::rig::*;

/// The ids up to 47 were deleted before the ledger had an archive.
async fn with_a_first_archive() -> (Site, Ledger, Term) {
    let site = Site::new(Kind::Lone);
    let term = begin(&site.without_archive()).await;
    save_and_prove(&term, 1..=57).await;
    term.prune(QUEUE, 47).await.unwrap();
    drop(term);
    let (ledger, term) = site.start().await;
    (site, ledger, term)
}

#[tokio::test(start_paused = true)]
async fn a_read_of_an_id_that_was_deleted_before_the_first_archive_shows_no_damage() {
    let (_, ledger, _term) = with_a_first_archive().await;
    tokio::spawn(ledger.clone().keep_pruned_outcomes());
    assert_eq!(ledger.outcome(QUEUE, 3).await, Err(Error::Pruned(47)));
    assert_eq!(ledger.archive_problem(), None);
    sleep(LONG).await;
    assert_eq!(ledger.archive_problem(), None);
}

#[tokio::test(start_paused = true)]
async fn a_restored_ledger_names_the_pruned_ids_whose_files_are_missing() {
    let (site, ledger, term) = with_a_first_archive().await;
    assert_eq!(ledger.outcomes_without_files().await, Ok(Vec::new()));
    save_and_prove(&term, 58..=260).await;
    let is_pruned = async || term.prune(QUEUE, 256).await.is_ok() && ledger.last_pruned(QUEUE).await == Ok(256);
    until("it is pruned", is_pruned).await;
    drop(term);
    site.put_disks_back(Vec::new());
    restore(&site, None, last_id(260)).await.unwrap();
    assert_eq!(site.process().0.outcomes_without_files().await, Ok(Vec::new()));

    let mut files = site.paths_in("outcomes/");
    files.remove(1);
    site.objects.all().retain(|path, _| !files.contains(path));
    let missing = vec![(QUEUE.into(), 48..=64), (QUEUE.into(), 129..=256)];
    assert_eq!(site.process().0.outcomes_without_files().await, Ok(missing));
}
