//! A ledger of five members can spare two.

use rustix::process::Signal;

use crate::load::Load;
use crate::support::*;

#[tokio::test]
async fn with_one_machine_dead_others_restart_and_batches_go_on() {
    let mut cluster = Cluster::start(&format!("{TINY} --coordinators 5")).await;
    let load = Load::start(&cluster);
    load.goes_on().await;
    let machine = |number: usize| [format!("coordinator-{number}"), format!("ledger-{number}")];
    let leader = cluster.client.status().await.unwrap().leader;
    let dead = (0..5).find(|&number| machine(number)[0] == leader).unwrap();
    for node in machine(dead) {
        cluster.end(&node, Signal::KILL).await;
    }
    eventually("the status names it", async || cluster.has_problem("can spare only one more member").await).await;

    for (step, how) in [(1, Signal::TERM), (2, Signal::KILL)] {
        let nodes = machine((dead + step) % 5);
        for node in &nodes {
            cluster.end(node, how).await;
        }
        load.goes_on().await;
        if how == Signal::KILL {
            cluster.wipe(&nodes[1]);
        }
        nodes.iter().for_each(|node| cluster.restart(node, &[]));
        eventually("four members work", async || {
            let status = cluster.ledger("status --quick").output().unwrap();
            String::from_utf8_lossy(&status.stderr).contains("the ledger can spare one more")
        })
        .await;
    }
    load.finish(&cluster).await;
}
