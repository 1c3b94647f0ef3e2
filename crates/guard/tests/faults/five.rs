//! A ledger of five members.

use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;
use tutti_ledger::credentials::Identity;
use tutti_ledger::etcd::Client;
use tutti_ledger::etcd::messages::MemberList;
use tutti_ledger::store::{EtcdStore, Store, Transaction, only};

use crate::disks::{assert_saved, save, save_everywhere};
use crate::load::Load;
use crate::rig::{Rig, signal, until};

const TURN: &str = "GUARD/leaving";

#[tokio::test]
async fn with_one_machine_dead_each_of_the_others_restarts_under_load() {
    let mut rig = Rig::five_running().await;
    let mut load = Load::start(&rig);
    rig.kill(0);
    for member in 1..5 {
        rig.kill(member);
        load.advances().await;
        if member % 2 == 0 {
            rig.wipe(member);
        }
        rig.start(member);
        until("four work", async || rig.working().await == [false, true, true, true, true]).await;
    }
    rig.wipe(0);
    rig.start(0);
    load.check(&rig).await;
}

#[tokio::test]
async fn a_second_member_does_not_leave_while_the_first_is_out() {
    let mut rig = Rig::five_running().await;
    let mut load = Load::start(&rig);
    rig.kill(4);
    rig.wipe(4);
    rig.hold_empty_members();
    rig.start(4);
    let has_logged = |rig: &Rig, member, words| std::fs::read_to_string(rig.log(member)).unwrap().contains(words);
    until("it has enrolled", async || rig.held_members() > 0).await;
    rig.kill(4);
    rig.kill(3);
    rig.start(3);
    until("it waits", async || has_logged(&rig, 3, "another member has yet to catch up")).await;
    load.advances().await;
    assert_eq!(voters(&rig, 0).await, 4);
    rig.release_empty_members();
    rig.start(4);
    load.check(&rig).await;
}

/// An etcd that is held back stands for a long copy.
#[tokio::test]
#[should_panic(expected = "known issue: a slow join is made to begin again")]
async fn a_member_that_waits_lets_a_join_of_two_minutes_end() {
    let mut rig = Rig::five_running().await;
    rig.kill(4);
    rig.hold_empty_members();
    rig.start(4);
    until("it has enrolled", async || rig.held_members() > 0).await;
    rig.kill(3);
    rig.start(3);
    let has_logged = |words| std::fs::read_to_string(rig.log(3)).unwrap().contains(words);
    until("it waits", async || has_logged("another member has yet to catch up")).await;
    let ousts = until("it ousts the other", async || has_logged("so this one goes first"));
    let has_ousted = tokio::time::timeout(Duration::from_secs(120), ousts).await.is_ok();
    assert!(!has_ousted, "known issue: a slow join is made to begin again");
}

#[tokio::test]
async fn two_that_restart_together_take_turns() {
    let mut rig = Rig::five_running().await;
    let mut load = Load::start(&rig);
    for _ in 0..3 {
        [3, 4].into_iter().for_each(|member| rig.kill(member));
        load.advances().await;
        // Both find the cluster working at the same moment: when a third member wakes.
        signal("STOP", rig.etcd_pid(2));
        [3, 4].into_iter().for_each(|member| rig.start(member));
        rig.says(4, "has a log").await;
        signal("CONT", rig.etcd_pid(2));
        let count = async {
            loop {
                assert!(voters(&rig, 0).await >= 4, "two members are out at once");
            }
        };
        tokio::select! {
            () = rig.healed() => {}
            () = count => {}
        }
    }
    load.check(&rig).await;
}

/// As if member 4's guard had taken the turn, and was paused just before it removed its member. Returns that member's id too.
async fn die_with_the_turn(rig: &mut Rig) -> (EtcdStore, [u8; 8]) {
    let identity = Identity::load(rig.dir.path()).unwrap();
    let etcd = Client::new(&rig.cluster.members[0], &identity).unwrap();
    let store = EtcdStore::new(&rig.cluster.members, &identity).unwrap();
    let mut members = Vec::new();
    until("the members are listed", async || {
        members = etcd.call(MemberList {}, Duration::from_secs(3)).await.map(|list| list.members).unwrap_or_default();
        !members.is_empty()
    })
    .await;
    let url = rig.cluster.members[4].peer_url();
    let id = members.iter().find(|member| member.peer_urls.contains(&url)).unwrap().id.to_be_bytes();

    rig.kill(4);
    let take = Transaction::default().put(TURN, id.to_vec().into());
    until("the turn is taken", async || store.commit(take.clone()).await == Ok(true)).await;
    (store, id)
}

#[tokio::test]
async fn a_member_does_not_leave_while_a_silent_one_has_the_turn() {
    let mut rig = Rig::five_running().await;
    let (store, id) = die_with_the_turn(&mut rig).await;
    rig.kill(3);
    rig.start(3);
    until("it waits", async || std::fs::read_to_string(rig.log(3)).unwrap().contains("about to rejoin")).await;
    assert_eq!(voters(&rig, 0).await, 5);

    rig.start(4);
    rig.healed().await;
    let has_moved_on = |turn: Vec<(_, bytes::Bytes)>| turn[0].1 != id[..];
    until("a guard has taken a turn", async || store.read(only(TURN), 1).await.is_ok_and(has_moved_on)).await;
}

async fn voters(rig: &Rig, member: usize) -> usize {
    let etcd = Client::new(&rig.cluster.members[member], &Identity::load(rig.dir.path()).unwrap()).unwrap();
    loop {
        // A member that knows no leader refuses the call.
        if let Ok(list) = etcd.call(MemberList {}, Duration::from_secs(3)).await {
            return list.members.iter().filter(|member| !member.is_learner).count();
        }
        sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test]
async fn two_bad_disks_and_two_lagging_ones_wait_for_the_write() {
    let mut rig = Rig::five_running().await;
    rig.kill(3);
    rig.kill(4);
    rig.while_paused(1, || rig.keep_copy(1));
    save(&rig, 1).await;
    rig.kill_all();
    rig.put_back_copy(1);
    rig.wipe(2);
    (1..5).for_each(|member| rig.start(member));
    rig.stays_shut().await;
    rig.start(0);
    assert_saved(&rig, 1).await;
}

#[tokio::test]
async fn three_lost_disks_take_a_command() {
    let mut rig = Rig::five_running().await;
    save_everywhere(&rig, 1).await;
    rig.healed().await;
    rig.kill_all();
    (0..3).for_each(|member| rig.wipe(member));
    rig.start_all();
    rig.says(0, "tutti ledger recover").await;
    tutti_guard::recover(&rig.cluster).await.unwrap();
    assert_saved(&rig, 1).await;
}

/// Two etcd processes that start together with empty disks may wait for each other for ever.
#[tokio::test]
async fn a_recovery_starts_its_two_empty_members_in_turn() {
    let mut rig = Rig::five_running().await;
    save_everywhere(&rig, 1).await;
    rig.healed().await;
    rig.kill_all();
    (0..3).for_each(|member| rig.wipe(member));
    rig.hold_empty_members();
    rig.start_all();
    rig.says(0, "tutti ledger recover").await;
    let watch = async {
        until("an empty member is about to start", async || rig.held_members() > 0).await;
        rig.stays_shut().await;
        assert_eq!(rig.held_members(), 1);
        rig.release_empty_members();
        Ok(())
    };
    tokio::try_join!(tutti_guard::recover(&rig.cluster), watch).unwrap();
    assert_saved(&rig, 1).await;
}

#[tokio::test]
async fn five_guards_that_die_midway_lose_nothing() {
    storm(1, 3).await;
}

#[tokio::test]
#[ignore = "takes many minutes"]
async fn soak_of_five() {
    let seed = std::env::var("SEED").map_or_else(|_| rand::random(), |seed| seed.parse().unwrap());
    println!("SEED={seed}");
    storm(seed, 30).await;
}

/// In each round some members die, at most two with their disks, and then guards die again while they are coming back.
async fn storm(seed: u64, rounds: usize) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut rig = Rig::five_running().await;
    let mut load = Load::start(&rig);
    rig.kill_all();
    let mut members = [0, 1, 2, 3, 4];
    members.iter().for_each(|&member| rig.keep_copy(member));
    for _ in 0..rounds {
        rig.start_all();
        rig.healed().await;
        load.advances().await;
        members.shuffle(&mut rng);
        members[..rng.random_range(2..=5)].iter().for_each(|&member| rig.kill(member));
        for &member in &members[..2] {
            [Rig::keep_copy, Rig::wipe, Rig::put_back_copy][rng.random_range(0..3)](&rig, member);
        }
        for _ in 0..rng.random_range(0..4) {
            rig.start_all();
            sleep(Duration::from_millis(rng.random_range(0..1500))).await;
            let member = rng.random_range(0..5);
            match rng.random_range(0..5) {
                0 => signal("KILL", rig.etcd_pid(member)),
                1 => crate::pause([rig.guard_pid(member), rig.etcd_pid(member)][rng.random_range(0..2)]).await,
                _ => rig.kill(member),
            }
        }
    }
    rig.start_all();
    load.check(&rig).await;
}

#[tokio::test]
async fn a_member_whose_disk_takes_nothing_shuts_no_other_out() {
    let mut rig = Rig::five_running().await;
    rig.kill(4);
    rig.wipe(4);
    std::fs::write(rig.data_dir(4), "not a folder").unwrap();
    rig.start(4);
    let log = rig.log(4);
    let has_logged = |words| std::fs::read_to_string(&log).unwrap().contains(words);
    until("its guard has tried the disk", async || has_logged("check the disk")).await;
    assert!(!has_logged("joining them"), "it has taken the one place for a member that is out");
    rig.terminate(0);
    rig.start(0);
    until("the restarted member works", async || rig.working().await[0]).await;
    std::fs::remove_file(rig.data_dir(4)).unwrap();
    rig.healed().await;
}

/// Restarts member 3, which must get in though member 4 stays out.
async fn assert_another_joins(rig: &mut Rig) {
    rig.kill(3);
    rig.start(3);
    until("the restarted member works", async || {
        assert!(voters(rig, 0).await >= 4, "two members are out at once");
        rig.working().await == [true, true, true, true, false]
    })
    .await;
}

#[tokio::test]
async fn a_member_that_is_stuck_while_it_joins_shuts_no_other_out() {
    let mut rig = Rig::five_running().await;
    let load = Load::start(&rig);
    rig.kill(4);
    let (stuck, freed) = (rig.dir.path().join("stuck"), rig.dir.path().join("freed"));
    let wait = format!("touch {}; until [ -e {} ]; do sleep 0.1; done", stuck.display(), freed.display());
    rig.intercept("etcd", &format!("case $* in */data-4/*) {wait};; esac"));
    rig.start(4);
    until("it has enrolled", async || stuck.exists()).await;
    assert_another_joins(&mut rig).await;
    std::fs::write(freed, "").unwrap();
    load.check(&rig).await;
}

#[tokio::test]
async fn a_member_that_dies_with_the_turn_shuts_no_other_out() {
    let mut rig = Rig::five_running().await;
    let load = Load::start(&rig);
    die_with_the_turn(&mut rig).await;
    assert_another_joins(&mut rig).await;
    // A round must do with a voter that has never run.
    rig.kill_all();
    rig.start_all();
    load.check(&rig).await;
}

#[tokio::test]
async fn two_members_that_hang_are_named_and_passed_over() {
    let mut rig = Rig::five_running().await;
    rig.healed().await;
    // The members with the longest logs are tried first.
    [3, 4].into_iter().for_each(|member| rig.kill(member));
    until("the others go on", async || rig.committing().await == [true, true, true, false, false]).await;
    rig.kill_all();
    rig.intercept("etcd", "case $* in */data-[01]/*) exec sleep 1000;; esac");
    rig.start_all();
    until("the other three work", async || rig.working().await == [false, false, true, true, true]).await;
    let hangs = |member| std::fs::read_to_string(rig.log(member)).unwrap().matches("etcd hangs\n").count();
    assert_eq!([0, 1, 2].map(hangs), [1, 1, 0]);
}
