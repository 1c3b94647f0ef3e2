//! The moment at which a member that has joined again becomes a voter.

use std::fs;
use std::time::Duration;

use tutti_ledger::etcd::messages::{MemberList, Status};

use crate::disks::{assert_saved, save};
use crate::load::Load;
use crate::rig::{Rig, signal, until};
use crate::segments::{append, entries};

const CALL_TIME_MAX: Duration = Duration::from_secs(3);

/// The ids of the voters, as member 0 knows them.
async fn voters(rig: &Rig) -> Vec<u64> {
    let mut list = None;
    until("member 0 lists the members", async || {
        list = rig.etcd(0).call(MemberList {}, CALL_TIME_MAX).await.ok();
        list.is_some()
    })
    .await;
    list.unwrap().members.iter().filter(|member| !member.is_learner).map(|member| member.id).collect()
}

/// Has member 2 join again. It can learn, but cannot start once it is a voter.
async fn promote_unawares(rig: &mut Rig) {
    let founders = voters(rig).await;
    rig.kill(2);
    let hang =
        format!("case $* in */data-2/*) grep -q 'and voting' {} && exec sleep 1000;; esac", rig.log(2).display());
    rig.intercept("etcd", &hang);
    rig.start(2);
    until("it is promoted", async || voters(rig).await.iter().any(|id| !founders.contains(id))).await;
}

/// Gives member 2 the entries that it lacks of member 0's, with no word of their commit, as a late message would.
fn deliver_late_entries(rig: &Rig) {
    let end = entries(rig, 2).pop().unwrap().index;
    append(rig, 2, entries(rig, 0).into_iter().filter(|entry| entry.index > end));
}

#[tokio::test]
async fn a_write_that_is_left_only_on_a_member_that_does_not_know_of_its_promotion_is_kept() {
    let mut rig = Rig::running().await;
    promote_unawares(&mut rig).await;
    save(&rig, 1).await;
    rig.while_paused(1, || rig.keep_copy(1));
    save(&rig, 2).await;
    rig.kill_all();
    deliver_late_entries(&rig);
    // Member 1's log lags, though its guard has taken the body.
    let [disk, old] = [rig.data_dir(1), rig.data_dir(1).with_extension("old")].map(|dir| dir.join("etcd"));
    fs::remove_dir_all(&disk).and_then(|()| fs::rename(old, disk)).unwrap();
    rig.wipe(0);
    fs::remove_file(rig.dir.path().join("etcd")).unwrap();
    rig.start_all();
    assert_saved(&rig, 2).await;
}

#[tokio::test]
async fn a_member_that_has_left_to_join_again_is_not_called_empty() {
    let mut rig = Rig::running().await;
    rig.kill(2);
    rig.hold_empty_members();
    rig.start(2);
    until("the learner is about to start", async || rig.held_members() > 0).await;
    rig.kill_all();
    [0, 1].into_iter().for_each(|member| rig.wipe(member));
    rig.start_all();
    rig.says(2, "`tutti ledger re").await;
    let detail = &tutti_guard::status(&rig.cluster).await.unwrap()[2].detail;
    assert!(detail.contains("has no copy in use") && detail.contains("rename it to etcd/"), "{detail}");
    assert!(!detail.contains("tutti ledger init"), "{detail}");
}

#[tokio::test]
async fn one_lost_disk_needs_no_operator_while_a_member_is_being_promoted() {
    let mut rig = Rig::running().await;
    let mut load = Load::start(&rig);
    promote_unawares(&mut rig).await;
    load.advances().await;
    rig.kill_all();
    let segments = fs::read_dir(rig.data_dir(2).join("etcd/member/wal"))
        .unwrap()
        .map(|file| fs::read(file.unwrap().path()).unwrap());
    let promotion = br#""isPromote":true"#;
    let has_promotion = |segment: Vec<u8>| segment.windows(promotion.len()).any(|bytes| bytes == promotion);
    assert!(!segments.into_iter().any(has_promotion), "it ran while its promotion was not committed");

    fs::remove_file(rig.dir.path().join("etcd")).unwrap();
    rig.wipe(0);
    rig.start_all();
    load.check(&rig).await;
}

/// Without the second start, nearly every other member waits 6 s. A read after an election needs two that serve.
#[tokio::test]
async fn a_new_voter_serves_without_waiting_for_etcd_to_time_out() {
    let mut rig = Rig::running().await;
    let mut load = Load::start(&rig);
    rig.takes_a_snapshot(0).await;
    rig.intercept("etcd", r#"case $* in *--pre-vote*) set -- "$@" --log-level=warn;; esac"#);
    let term = async |rig: &Rig| Some(rig.etcd(0).call(Status {}, CALL_TIME_MAX).await.ok()?.header.raft_term);
    let mut rejoins = 0;
    while rejoins < 10 {
        rig.kill(2);
        load.advances().await;
        fs::remove_file(rig.log(2)).unwrap();
        let term_before = term(&rig).await;
        rig.start(2);
        rig.healed().await;
        // An election can swallow any request.
        if term_before.is_some() && term(&rig).await == term_before {
            assert!(!fs::read_to_string(rig.log(2)).unwrap().contains("failed to publish local member"));
            rejoins += 1;
        }
    }
    load.check(&rig).await;
}

#[tokio::test]
async fn a_learner_that_is_too_far_behind_to_be_promoted_catches_up_first() {
    let mut rig = Rig::running().await;
    let load = Load::start(&rig);
    rig.kill(2);
    rig.hold_empty_members();
    rig.start(2);
    until("the learner is about to start", async || rig.held_members() > 0).await;
    signal("STOP", rig.guard_pid(2));
    rig.release_empty_members();
    until("it has caught up", async || rig.etcd(2).call(Status {}, CALL_TIME_MAX).await.is_ok()).await;
    signal("STOP", rig.etcd_pid(2));
    rig.takes_a_snapshot(0).await;
    signal("CONT", rig.guard_pid(2));
    load.check(&rig).await;
    assert!(fs::read_to_string(rig.log(2)).unwrap().contains("too far behind"));
}
