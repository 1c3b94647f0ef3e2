//! Pins the bytes of every kind of object. What users have stored must open in every later version, so if this fails, add a
//! format and keep the file as one that must still open.

use crate::rig::*;

const STORED: &str = include_str!("format-5.txt");

fn text(snapshot: &Snapshot) -> String {
    snapshot.iter().map(|(name, object)| format!("{name} {}\n", hex::encode(object))).collect()
}

#[tokio::test(start_paused = true)]
async fn what_is_written_is_pinned() {
    let (rig, term) = Rig::led(1).await;
    prove(&term, 1..=3).await;
    save(&term, "waits").await.unwrap();
    rig.whole().await;
    rig.stop_all();
    admin::repair(&rig.stopped_copies().await).await.unwrap();
    let backup = std::sync::Arc::<Disk>::default();
    admin::backup(&rig.stopped_copies().await, backup.clone()).await.unwrap();
    assert_eq!(text(&backup.snapshot()), STORED);
}

#[tokio::test(start_paused = true)]
async fn a_stored_ledger_opens_whole() {
    let lines = STORED.lines().map(|line| line.split_once(' ').unwrap());
    let rig = Rig::stopped(1, 4);
    // The stored objects are a backup's, and only its end tells those from an archive's.
    let lines = lines.filter(|(name, _)| *name != "chain/backup-end");
    rig.archive.objects.replace(lines.map(|(name, hex)| (name.into(), hex::decode(hex).unwrap().into())).collect());
    rig.start_all();
    let term = rig.lead(0).await;
    assert_eq!(term.view().outcomes(QUEUE, 1..5).await.unwrap().len(), 3);
    assert_eq!(save(&term, "batch 1").await, Ok(Accepted::Repeat(1)));
    assert_eq!(term.view().body(QUEUE, 4).await, Ok(("waits".into(), SEED)));
}

#[tokio::test(start_paused = true)]
async fn a_later_format_is_refused_even_by_a_coordinator_that_runs() {
    let (rig, term) = Rig::led(1).await;
    let mut label = [&[6][..], &digest(&[6])].concat();
    label.extend(crc32c::crc32c(&label).to_le_bytes());
    rig.archive.put("chain/label", label.clone().into()).await.unwrap();
    until("the refusal", async || rig.ledger(0).health().trouble.is_some_and(|it| it.contains("later version"))).await;
    assert!(save(&term, "one").await.is_err());
    assert_eq!(rig.archive.snapshot()["chain/label"], label);
}
