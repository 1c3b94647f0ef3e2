//! Ids are given in the order in which uploads end.

use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::stalls::Stalls;
use crate::support::*;
use crate::upload::Upload;

async fn start() -> Cluster {
    Cluster::start(&format!("{TINY} --workers 1 --coordinators 3 {ALWAYS_ADMIT} --coordinator-flag=--backlog-max=100"))
        .await
}

/// The leader, and a standby.
async fn roles(cluster: &Cluster) -> (String, String) {
    let leader = cluster.client.status().await.unwrap().leader;
    let standby = cluster.names("coordinator").into_iter().find(|name| *name != leader).unwrap();
    (leader, standby)
}

/// Sends a whole batch, and does not wait for its answer.
async fn send(cluster: &Cluster, coordinator: &str, batch: &[u8]) -> Upload {
    let headers = format!("authorization: Bearer {}\r\ncontent-length: {}", cluster.token(), batch.len());
    let mut upload = Upload::with_headers(cluster, coordinator, &headers).await;
    upload.write(batch).await;
    upload
}

/// Nothing shows from outside when a coordinator has read an upload. So they are sent well apart, and only a stall that
/// was measured excuses another order.
#[tokio::test]
async fn uploads_that_wait_at_one_coordinator_for_a_leader_keep_their_order() {
    /// A coordinator looks for a leader every 100 ms, so each upload would do that a little before the one before it.
    const GAP: Duration = Duration::from_millis(270);
    let cluster = start().await;
    let (batch, stalls) = (cluster.generate(1), Stalls::watch(&cluster));
    eventually("the uploads get their ids in order", async || {
        let ((leader, standby), began) = (roles(&cluster).await, Instant::now());
        signal(cluster.pid(&leader), Signal::STOP);
        let (mut uploads, mut ids) = (Vec::new(), Vec::new());
        for _ in 0..3 {
            uploads.push(send(&cluster, &standby, &batch).await);
            tokio::time::sleep(GAP).await;
        }
        for mut upload in uploads {
            ids.push(upload.id_if_saved().await);
        }
        signal(cluster.pid(&leader), Signal::CONT);
        let is_in_order = ids.is_sorted() && !ids.contains(&None);
        assert!(is_in_order || !stalls.around(began).is_zero(), "their ids are {ids:?}");
        is_in_order
    })
    .await;
}

#[tokio::test]
#[should_panic(expected = "known issue: an upload that ended later has the lower id")]
async fn an_upload_that_ended_at_a_paused_coordinator_keeps_its_place() {
    let cluster = start().await;
    let batch = cluster.generate(1);
    eventually("both uploads are saved", async || {
        let (leader, standby) = roles(&cluster).await;
        signal(cluster.pid(&standby), Signal::STOP);
        let is_paused =
            || procfs::process::Process::new(cluster.pid(&standby) as i32).unwrap().stat().unwrap().state == 'T';
        eventually("the standby is paused", async || is_paused()).await;
        let mut earlier = send(&cluster, &standby, &batch).await;
        let later = send(&cluster, &leader, &batch).await.id_if_saved().await;
        signal(cluster.pid(&standby), Signal::CONT);
        let Some((earlier, later)) = earlier.id_if_saved().await.zip(later) else { return false };
        assert!(earlier < later, "known issue: an upload that ended later has the lower id");
        true
    })
    .await;
}
