//! Wakes the clients that wait for a queue's next outcome. An entry of the ledger wakes none who follow another queue.

use std::collections::HashMap;

use parking_lot::Mutex;
use tokio::sync::watch;
use tutti_ledger::Ledger;
use tutti_records::{BatchId, QueueName, State};

/// The last id with an outcome, for each queue that somebody follows.
#[derive(Default)]
pub(crate) struct Followers(Mutex<HashMap<QueueName, watch::Sender<BatchId>>>);

impl Followers {
    /// Returns once the confirmed view has an outcome after this id.
    pub async fn until_outcome_after(&self, ledger: &Ledger, queue: &QueueName, after: BatchId) {
        let mut last_published = self.0.lock().entry(queue.clone()).or_default().subscribe();
        let has_outcome = || {
            let view = ledger.confirmed().borrow().clone();
            view.is_some_and(|view| view.state().progress(queue).last_published > after)
        };
        while !has_outcome() {
            last_published.changed().await.expect("a queue stays listed while it has a follower");
        }
    }

    /// Call this with each new confirmed state.
    pub fn wake(&self, state: &State) {
        self.0.lock().retain(|queue, known| {
            let last_published = state.progress(queue).last_published;
            known.send_if_modified(|known| std::mem::replace(known, last_published) != last_published);
            !known.is_closed()
        });
    }
}

#[cfg(test)]
mod tests {
    use tutti_records::{Edit, Imported, Progress, Standing, apply};

    use super::*;

    #[test]
    fn an_outcome_wakes_only_its_own_queues_followers_and_a_queue_with_none_is_forgotten() {
        let (followers, mut state) = (Followers::default(), State::default());
        let [busy, idle] =
            ["busy", "idle"].map(|queue| followers.0.lock().entry(queue.into()).or_default().subscribe());
        let standing = Standing { progress: Progress { last_accepted: 1, last_published: 1 }, ..Standing::default() };
        let queue = Imported::Queue { queue: "busy".into(), record: None, standing, last_deleted: 0 };
        apply(&mut state, &Edit::Imported(queue));
        followers.wake(&state);
        assert!(busy.has_changed().unwrap() && !idle.has_changed().unwrap());
        drop(idle);
        followers.wake(&state);
        assert_eq!(followers.0.lock().len(), 1);
    }
}
