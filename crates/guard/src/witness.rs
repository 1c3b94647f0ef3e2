//! Noticing that another member has been resumed from a snapshot, with its memory.
//!
//! That member's own guard cannot know. But the index up to which a member has committed never falls otherwise: even after a
//! restart, etcd answers only once it has committed a new entry. So each guard remembers the others' indexes. It stops its own
//! member before that makes a quorum with one that has gone back, since neither might have the last writes.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::select_all;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tutti_ledger::etcd::Client;

use crate::peers::Peers;
use crate::{Error, quorum};

/// Well under the 500 ms that etcd waits before an election.
const PERIOD: Duration = Duration::from_millis(100);
const CALL_TIME_MAX: Duration = Duration::from_secs(3);
/// A member counts as running for this long after it has answered.
const ANSWER_LIFE: Duration = Duration::from_millis(400);

/// When each other member last answered, and whether it was behind its own past.
type Answers = watch::Sender<BTreeMap<usize, (Instant, bool)>>;

/// Returns once the member at `me` has no quorum but with one that has gone back.
pub async fn watch(peers: &Peers, me: usize) -> Error {
    let answers = Answers::default();
    let mut news = answers.subscribe();
    let judge = async {
        loop {
            news.changed().await.expect("the sender outlives this");
            if let Some(place) = needed_though_behind(&news.borrow(), peers.members.len()) {
                return Error::Resumed(place);
            }
        }
    };
    let ask = |place| Box::pin(keep_asking(&peers.etcd[place], place, &answers));
    tokio::select! {
        why = judge => why,
        (never, ..) = select_all(peers.others(me).map(ask)) => match never {},
    }
}

async fn keep_asking(etcd: &Client, place: usize, answers: &Answers) -> Infallible {
    // By the member's id, which a new ledger or a rejoin changes.
    let mut furthest = BTreeMap::new();
    loop {
        if let Ok(status) = etcd.own_status(CALL_TIME_MAX).await {
            let furthest = furthest.entry(status.header.member_id).or_default();
            *furthest = status.commit.max(*furthest);
            answers.send_modify(|answers| answers.extend([(place, (Instant::now(), status.commit < *furthest))]));
        }
        sleep(PERIOD).await;
    }
}

fn needed_though_behind(answers: &BTreeMap<usize, (Instant, bool)>, members: usize) -> Option<usize> {
    let running = answers.iter().filter(|(_, (at, _))| at.elapsed() < ANSWER_LIFE);
    let (behind, sound): (Vec<_>, Vec<_>) = running.partition(|(_, (_, is_behind))| *is_behind);
    behind.first().map(|&(&place, _)| place).filter(|_| 1 + sound.len() < quorum(members))
}
