//! Members as the archive, and what an operator asks before stopping a node.

use rustix::process::Signal;

use crate::load::Load;
use crate::support::*;

fn address(cluster: &Cluster, member: usize) -> String {
    cluster.flag("ledger-0", "--members").split(',').nth(member).unwrap().into()
}

#[tokio::test]
async fn with_one_machine_of_five_dead_others_restart_and_batches_go_on() {
    let mut cluster = Cluster::start(&format!("{TINY} --coordinators 5 --members 5")).await;
    let load = Load::start(&cluster);
    load.goes_on().await;
    let machine = |number: usize| [format!("coordinator-{number}"), format!("ledger-{number}")];
    let leader = cluster.leader().await;
    let dead = (0..5).find(|&number| machine(number)[0] == leader).unwrap();
    for node in machine(dead) {
        cluster.end(&node, Signal::KILL).await;
    }
    eventually("the status names it", async || cluster.has_problem(&address(&cluster, dead)).await).await;

    for (step, how) in [(1, Signal::TERM), (2, Signal::KILL)] {
        let nodes = machine((dead + step) % 5);
        for node in &nodes {
            cluster.end(node, how).await;
        }
        load.goes_on().await;
        if how == Signal::KILL {
            nodes.iter().for_each(|node| cluster.wipe(node));
        }
        nodes.iter().for_each(|node| cluster.restart(node, &[]));
        for dead in [address(&cluster, dead), cluster.flag(&leader, "--listen")] {
            succeeds(&mut cluster.ledger(&format!("await-others {dead} --timeout 240")));
        }
    }
    load.finish(&cluster).await;
}

#[tokio::test]
async fn no_node_may_be_stopped_while_another_of_its_kind_is_down() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3 --members 3")).await;
    cluster.prove(1).await;
    let coordinators = [0, 1].map(|k| cluster.flag(&format!("coordinator-{k}"), "--listen"));
    for (node, [down, other]) in [("ledger-0", [0, 1].map(|k| address(&cluster, k))), ("coordinator-0", coordinators)] {
        cluster.copies_work().await;
        cluster.end(node, Signal::KILL).await;
        cluster.wipe(node);
        fails_saying(&mut cluster.ledger("status"), &down);
        fails_saying(&mut cluster.ledger(&format!("await-others {other} --timeout 5")), "cannot be spared");
        succeeds(&mut cluster.ledger(&format!("await-others {down} --timeout 240")));

        let mut waiting = Running(cluster.ledger(&format!("await-others {other} --timeout 240")).spawn().unwrap());
        cluster.restart(node, &[]);
        assert!(waiting.0.wait().unwrap().success());
    }
    fails_saying(&mut cluster.ledger("await-others 127.0.0.1:1"), "in neither");
}

#[tokio::test]
async fn with_one_member_down_and_a_second_restarted_the_errors_lead_to_the_one_to_start() {
    let mut cluster = Cluster::start(&format!("{TINY} --coordinators 3 --members 3")).await;
    let batch = cluster.generate(1);
    cluster.end("ledger-0", Signal::KILL).await;
    cluster.end("ledger-1", Signal::KILL).await;
    cluster.restart("ledger-1", &[]);

    let down = address(&cluster, 0);
    for (method, path) in [("GET", "/v1/outcomes"), ("GET", "/v1/status"), ("POST", "/v1/batches")] {
        eventually("the error says what is wrong", async || {
            let request = cluster.request("coordinator-0", method, path).body(batch.clone());
            let Ok(answer) = request.send().await else { return false };
            answer.text().await.unwrap().contains("`tutti ledger status`")
        })
        .await;
    }
    fails_saying(&mut cluster.ledger("status"), &down);
    // A probe asks only whether the member's own port and disk work.
    let probe =
        |member| cluster.tutti(&format!("ledger probe {} --credentials credentials", address(&cluster, member)));
    eventually("the restarted member passes its probe", async || probe(1).output().unwrap().status.success()).await;
    fails_saying(&mut probe(0), &down);

    cluster.wipe("ledger-0");
    cluster.restart("ledger-0", &[]);
    cluster.prove(1).await;
}

#[tokio::test]
async fn a_stopped_member_shows_in_the_status() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --members 3")).await;
    let working = async || Some(cluster.client.status().await.ok()?.ledger.iter().filter(|it| it.works).count());
    eventually("all the members work", async || working().await == Some(3)).await;
    cluster.end("ledger-2", Signal::KILL).await;
    eventually("two members work", async || working().await == Some(2)).await;
}
