//! An entry that may have lost its slot is told to nobody: not by a restore that has no mirror to ask, nor by its writer.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::rig::*;

/// The archive forgets a change that no mirror took, and a rival is confirmed. Then the archive is put back, and the mirror is lost.
async fn lose_the_rival(rig: &Rig, term: Term, loser: impl AsyncFnOnce(&Term), rival: impl AsyncFnOnce(&Term)) {
    rig.whole().await;
    let before = rig.snapshots();
    rig.hosts[0].disk.spoil(|kind, name| (kind == Kind::Write && name.contains("log/")).then(down));
    assert!(timeout(Duration::from_millis(50), loser(&term)).await.is_err());
    let with_loser = rig.archive.snapshot();
    assert_eq!(rig.archive.names("log/").len(), rig.hosts[0].disk.names("log/").len() + 1);
    rig.put_back(&before);
    drop(term);
    rig.hosts[0].disk.heal();
    rig.start_all();
    rival(&rig.lead(0).await).await;
    rig.put_back(&[with_loser, Snapshot::new()]);
}

#[tokio::test(start_paused = true)]
async fn a_restore_keeps_no_last_batch_whose_rival_has_left_no_trace() {
    let (rig, term) = Rig::led(1).await;
    let winner = async |term: &Term| assert_eq!(save(term, "winner").await, Ok(Accepted::New(1)));
    lose_the_rival(&rig, term, async |term| drop(save(term, "loser").await), winner).await;
    let term = rig.restore(&[], wishes(1, Some(Waiting::Prove))).await.unwrap();
    assert_eq!(outcome(&term.view(), 1).await, Some(Outcome::Lost(None)));
}

#[tokio::test(start_paused = true)]
async fn a_restore_keeps_no_last_cancel_that_may_have_lost_to_a_proof() {
    let (rig, term) = Rig::led(1).await;
    save(&term, "waits").await.unwrap();
    lose_the_rival(&rig, term, async |term| cancel(term, 1).await, async |term| publish(term, 1).await).await;
    let term = rig.restore(&[], wishes(1, Some(Waiting::Prove))).await.unwrap();
    assert_eq!(outcome(&term.view(), 1).await, Some(Outcome::Lost(None)));
}

#[tokio::test(start_paused = true)]
async fn a_restore_keeps_no_last_entry_of_an_archive_that_a_mark_shows_to_have_gone_back() {
    let mut rig = Rig::new(1).await;
    rig.options.mark = Some(Disk::holding(Snapshot::new()));
    rig.options.mark_name = "mark".into();
    rig.start_all();
    let term = rig.lead(0).await;
    add_queue(&term, QUEUE).await;
    save(&term, "waits").await.unwrap();
    lose_the_rival(&rig, term, async |term| publish(term, 1).await, async |term| cancel(term, 1).await).await;
    rig.start_all();
    rig.halt(0).await;
    rig.stop_all();
    let term = rig.restore(&[], wishes(1, Some(Waiting::Lose))).await.unwrap();
    assert_eq!(outcome(&term.view(), 1).await, Some(Outcome::Lost(None)));
}

#[tokio::test(start_paused = true)]
async fn a_restore_keeps_a_last_batch_or_cancel_that_its_client_may_have_heard_of() {
    let voucher_faults = [None, Some(Spoil::Slow(Duration::from_millis(50))), Some(down()), Some(Spoil::Hold)];
    for (fault, cancels) in voucher_faults.iter().flat_map(|fault| [(fault.clone(), false), (fault.clone(), true)]) {
        let (rig, term) = Rig::led(1).await;
        rig.hosts[0].archive.spoil(move |_, name| fault.clone().filter(|_| name.starts_with("chain/confirmed")));
        save(&term, "last").await.unwrap();
        if cancels {
            cancel(&term, 1).await;
        }
        timeout(Duration::from_millis(200), rig.ledger(0).until_vouched()).await.unwrap();
        rig.put_back(&[rig.archive.snapshot(), Snapshot::new()]);
        let term = rig.restore(&[], wishes(1, Some(Waiting::Prove))).await.unwrap();
        assert_eq!(term.view().state().batch(QUEUE, 1).map(Batch::is_cancelled), Some(cancels));
    }
}

/// A repair may have dropped the entry meanwhile, and a stale bidder may have copied it back.
#[tokio::test(start_paused = true)]
async fn an_era_that_closes_while_the_second_look_reads_its_slot_confirms_nothing() {
    let (rig, term) = Rig::led(1).await;
    rig.whole().await;
    let last = rig.archive.names("log/").pop().unwrap();
    let is_next_slot = move |name: &str| name.starts_with("chain/log/0") && *name > *last;
    rig.hosts[0].archive.spoil(move |kind, name| (kind == Kind::Read && is_next_slot(name)).then_some(Spoil::Hold));
    let close = async {
        sleep(Duration::from_millis(200)).await;
        rig.archive.spoil(|kind, name| (kind == Kind::Write && name.contains("log/")).then(down));
        admin::repair(&rig.copies()).await.unwrap_err();
        rig.hosts[0].archive.heal();
    };
    let (change, ()) = tokio::join!(term.submit(Request::Revoke("w".into())), close);
    assert_eq!(change.err(), Some(Error::InDoubt));
}
