//! A restore whose archive ends in an entry that was never confirmed.

use std::time::Duration;

use tokio::time::timeout;

use crate::rig::*;

/// The archive forgets a batch that no mirror took, and its id goes to another. Then the archive is put back, and the mirror is lost.
#[tokio::test(start_paused = true)]
async fn a_restore_keeps_no_last_entry_of_an_archive_that_a_mark_shows_to_have_gone_back() {
    let mut rig = Rig::new(1).await;
    rig.options.mark = Some(Disk::holding(Snapshot::new()));
    rig.options.mark_name = "mark".into();
    rig.start_all();
    let term = rig.lead(0).await;
    add_queue(&term, QUEUE).await;
    rig.whole().await;
    let before = rig.snapshots();
    rig.hosts[0].disk.spoil(|kind, name| (kind == Kind::Write && name.contains("log/")).then(down));
    assert!(timeout(Duration::from_millis(50), save(&term, "loser")).await.is_err());
    let with_loser = rig.archive.snapshot();
    assert_eq!(rig.archive.names("log/").len(), rig.hosts[0].disk.names("log/").len() + 1);
    rig.put_back(&before);
    drop(term);
    rig.hosts[0].disk.heal();
    rig.start_all();
    assert_eq!(save(&rig.lead(0).await, "winner").await, Ok(Accepted::New(1)));

    rig.put_back(&[with_loser, Snapshot::new()]);
    rig.start_all();
    rig.halt(0).await;
    rig.stop_all();
    let term = rig.restore(&[], wishes(1, Some(Waiting::Prove))).await.unwrap();
    assert_eq!(outcome(&term.view(), 1).await, Some(Outcome::Lost(None)));
}
