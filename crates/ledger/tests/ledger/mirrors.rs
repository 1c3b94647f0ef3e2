//! Changing the number of mirrors.

use crate::rig::*;

#[tokio::test(start_paused = true)]
async fn mirrors_are_added_and_removed_while_the_ledger_runs() {
    let (mut rig, term) = Rig::led(1).await;
    prove(&term, 1..=9).await;
    for (count, last) in [(3, 10), (5, 11), (3, 12), (1, 13)] {
        let before = rig.listed;
        rig.listed = before.max(count);
        rig.start_all();
        let _old = rig.lead(0).await;
        if count > before {
            until("the advice", async || {
                rig.ledger(before).health().trouble.is_some_and(|it| it.contains("ledger mirrors"))
            })
            .await;
            assert!(rig.ledger(before).fresh().await.is_err());
        }
        admin::set_mirrors(&rig.copies(), count as u8).await.unwrap();
        rig.stop_all();
        rig.listed = count;
        rig.start_all();
        let term = rig.lead(count - 1).await;
        prove(&term, last..=last).await;
        assert_proven(&term, last).await;
    }
}

#[tokio::test(start_paused = true)]
async fn mirrors_that_are_gone_count_as_emptied_only_when_the_operator_says_so() {
    let (mut rig, term) = Rig::led(3).await;
    prove(&term, 1..=9).await;
    rig.stop_all();
    rig.listed = 1;
    assert!(admin::set_mirrors(&rig.stopped_copies().await, 1).await.unwrap_err().to_string().contains("most"));
    admin::set_mirrors(&rig.stopped_copies().await.with_lost_mirrors(), 1).await.unwrap();
    rig.start_all();
    assert_proven(&rig.lead(0).await, 9).await;
}

#[tokio::test(start_paused = true)]
async fn two_mirrors_are_refused_and_so_is_a_new_one_that_does_not_answer() {
    let (rig, _term) = Rig::led(1).await;
    assert!(refusal(admin::set_mirrors(&rig.copies(), 2).await).contains("one, three or five"));
    assert!(refusal(admin::set_mirrors(&rig.copies().with_lost_mirrors(), 3).await).contains("mirror 1"));
}

#[tokio::test(start_paused = true)]
async fn the_status_names_what_each_copy_lacks() {
    let (rig, term) = Rig::led(3).await;
    rig.stop(2);
    rig.hosts[1].disk.spoil(|kind, name| (kind == Kind::Write && name.contains("log/")).then(down));
    rig.hosts[2].archive.fail();
    rig.start(2);
    prove(&term, 1..=1).await;
    let status = admin::status(&rig.copies()).await.unwrap();
    assert_eq!(status.problem, None);
    assert_eq!(Vec::from_iter(status.copies.iter().map(|it| it.problem.is_some())), [false, false, true, false]);

    rig.hosts[1].disk.heal();
    rig.whole().await;
    assert!(admin::status(&rig.copies()).await.unwrap().copies.iter().all(|it| it.problem.is_none()));
    (1..3).for_each(|number| rig.stop(number));
    assert!(admin::status(&rig.copies()).await.unwrap().problem.unwrap().contains("most"));
}
