//! Old copies that lack no change, but only some elections.

use rustix::process::Signal;
use tutti_client::api::TICKET_HEADER;

use crate::support::*;

const LONE: &str = "coordinator-0";

/// Starts a lone coordinator twice from the same copies, and returns the epoch and the first ticket of each term.
async fn two_terms(copies: &[&str]) -> Vec<(u64, String)> {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let (copies, mut terms) = (Vec::from_iter(copies.iter().map(|copy| cluster.dir().join(copy))), Vec::new());
    cluster.end(LONE, Signal::KILL).await;
    copies.iter().for_each(|copy| keep_copy(copy));
    for is_old in [false, true] {
        if is_old {
            cluster.end(LONE, Signal::KILL).await;
            copies.iter().for_each(|copy| put_back(copy));
        }
        cluster.restart(LONE, &[]);
        let mut ticket = None;
        eventually("the leader gives a ticket", async || {
            let request = cluster.request(LONE, "PATCH", "/v1/queues/default?cadence=77&force=true");
            let answer = request.header(TICKET_HEADER, "none").send().await;
            ticket = answer.ok().and_then(|answer| answer.headers().get(TICKET_HEADER).cloned());
            ticket.is_some()
        })
        .await;
        terms.push((cluster.client.status().await.unwrap().epoch, ticket.unwrap().to_str().unwrap().into()));
    }
    terms
}

#[tokio::test]
async fn an_epoch_is_not_used_again() {
    for copy in ["data/coordinator-0", "archive"] {
        let terms = two_terms(&[copy]).await;
        assert!(terms[1].0 > terms[0].0, "{copy}: {terms:?}");
    }
}

#[tokio::test]
async fn a_ticket_is_not_used_again_even_if_every_copy_goes_back() {
    let terms = two_terms(&["data/coordinator-0", "archive"]).await;
    assert_ne!(terms[1].1, terms[0].1);
}
