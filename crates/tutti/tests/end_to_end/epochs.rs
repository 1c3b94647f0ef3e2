//! An old disk that lacks no change, but only some elections.

use rustix::process::Signal;
use tutti_client::api::TICKET_HEADER;

use crate::old_ledger::{keep_copy, old_copy};
use crate::support::*;

const LONE: &str = "coordinator-0";

/// Starts a lone coordinator twice from the same disk, and returns the epoch and the first ticket of each term.
async fn two_terms_from_one_disk(flags: &str) -> Vec<(u64, String)> {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 {flags}")).await;
    let (disk, mut terms) = (cluster.data_dir(LONE), Vec::new());
    cluster.end(LONE, Signal::KILL).await;
    keep_copy(&disk);
    for is_old in [false, true] {
        if is_old {
            cluster.end(LONE, Signal::KILL).await;
            cluster.wipe(LONE);
            std::fs::rename(old_copy(&disk), &disk).unwrap();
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
    let terms = two_terms_from_one_disk("").await;
    assert!(terms[1].0 > terms[0].0, "{terms:?}");
}

#[tokio::test]
async fn a_ticket_is_not_used_again_even_with_no_archive() {
    let terms = two_terms_from_one_disk(NO_ARCHIVE).await;
    assert_ne!(terms[1].1, terms[0].1);
}
