//! Disks of another ledger, of another member, and from before a recovery.

use std::fs;
use std::time::Duration;

use tutti_ledger::etcd::messages::{MoveLeader, Status};

use crate::disks::{assert_saved, save};
use crate::rig::{Rig, add_queue, run, until};

const CALL_TIME_MAX: Duration = Duration::from_secs(3);

/// Has two members take turns to lead, until their logs have a term that a young ledger will not reach.
async fn hold_elections(rig: &Rig) {
    let etcd = [rig.etcd(0), rig.etcd(1)];
    until("there have been many elections", async || {
        let (Ok(a), Ok(b)) =
            tokio::join!(etcd[0].call(Status {}, CALL_TIME_MAX), etcd[1].call(Status {}, CALL_TIME_MAX))
        else {
            return false;
        };
        let (leader, heir) = if a.is_leader() { (0, b) } else { (1, a) };
        etcd[leader].call(MoveLeader { target_id: heir.header.member_id }, CALL_TIME_MAX).await.ok();
        heir.header.raft_term > 20
    })
    .await;
}

#[tokio::test]
async fn a_disk_from_before_a_recovery_does_not_win() {
    let mut rig = Rig::running().await;
    rig.healed().await;
    rig.kill(2);
    hold_elections(&rig).await;
    rig.kill_all();
    rig.keep_copy(0);
    (0..2).for_each(|member| rig.wipe(member));
    rig.start_all();
    rig.says(0, "tutti ledger recover").await;
    tutti_guard::recover(&rig.cluster).await.unwrap();
    save(&rig, 1).await;

    rig.kill_all();
    rig.put_back_copy(0);
    rig.start_all();
    assert_saved(&rig, 1).await;
}

#[tokio::test]
async fn the_disk_of_an_earlier_ledger_does_not_win() {
    let mut rig = Rig::running().await;
    rig.kill(2);
    hold_elections(&rig).await;
    rig.kill_all();
    rig.keep_copy(0);
    (0..3).for_each(|member| rig.wipe(member));
    rig.start_all();
    tutti_guard::init(&rig.cluster).await.unwrap();
    add_queue(&rig.ledger()).await;
    save(&rig, 1).await;

    rig.kill_all();
    rig.put_back_copy(0);
    rig.start_all();
    assert_saved(&rig, 1).await;
}

#[tokio::test]
async fn another_members_disk_is_named_and_not_started() {
    let mut rig = Rig::running().await;
    save(&rig, 1).await;
    rig.healed().await;
    rig.kill_all();
    let [first, second, spare] = [0, 1, 9].map(|member| rig.data_dir(member));
    let swap =
        || [(&first, &spare), (&second, &first), (&spare, &second)].map(|(from, to)| fs::rename(from, to).unwrap());
    swap();
    rig.start_all();
    rig.says(0, "has the disk of member 1, and waits").await;

    rig.kill_all();
    swap();
    rig.wipe(1);
    run(&format!("cp -a --sparse=always {} {}", first.display(), second.display()));
    rig.start_all();
    assert_saved(&rig, 1).await;
}
