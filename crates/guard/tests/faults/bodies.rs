//! The bodies of waiting batches, which etcd does not copy, and the guards must.

use std::fs;
use std::path::PathBuf;

use tokio::time::timeout;
use tutti_ledger::{Accepted, NewBatch};

use crate::load::sized_batch;
use crate::rig::{PATIENCE, QUEUE, Rig, answer, until};

const CHECKSUM_BYTES: usize = 4;

/// Two whole chunks and a part of one.
fn batch(job: u64) -> NewBatch {
    sized_batch(job, (2 << 20) + 800)
}

async fn save(rig: &Rig, job: u64) {
    let ledger = rig.ledger();
    until("a batch is saved", async || {
        let term = timeout(PATIENCE, ledger.campaign("a", "")).await.expect("no term begins");
        matches!(term.accept(batch(job)).await, Ok(Accepted::New(_) | Accepted::Repeat(_)))
    })
    .await;
}

/// Looks at the disk itself, since a read would go around a member that lacks the body.
fn has_body(rig: &Rig, member: usize, job: u64) -> bool {
    let entries = fs::read_dir(rig.data_dir(member).join("bodies")).into_iter().flatten().flatten();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.path()));
    paths.sort();
    let chunk = |path: &PathBuf| Some(fs::read(path).ok()?.get(CHECKSUM_BYTES..)?.to_vec());
    let mut uploads = paths.chunk_by(|one, next| one.file_stem() == next.file_stem());
    uploads.any(|paths| Vec::from_iter(paths.iter().filter_map(chunk)).concat() == batch(job).body)
}

#[tokio::test]
async fn disks_that_are_replaced_in_turn_lose_no_body() {
    let mut rig = Rig::running().await;
    save(&rig, 1).await;
    for (member, newest) in (0..3).zip(2..) {
        rig.kill(member);
        rig.wipe(member);
        save(&rig, newest).await;
        rig.start(member);
        until("its etcd has a log", async || rig.data_dir(member).join("etcd/member/wal").exists()).await;
        for job in 1..=newest {
            assert!(has_body(&rig, member, job), "member {member} joins without the body of batch {job}");
        }
        rig.healed().await;
    }
    let ledger = rig.ledger();
    for job in 1..=4 {
        assert!(answer(async || ledger.body(QUEUE, job).await).await == Ok(Some(batch(job).body)), "batch {job}");
    }
}

#[tokio::test]
async fn a_body_that_one_disk_has_after_a_crash_is_on_all_once_they_work() {
    let mut rig = Rig::running().await;
    rig.kill(2);
    save(&rig, 1).await;
    rig.kill_all();
    rig.wipe(1);
    rig.start_all();
    rig.healed().await;
    assert_eq!([0, 1, 2].map(|member| has_body(&rig, member, 1)), [true; 3]);
}
