//! Waiting for the thread that serves the workers' links, so that a leader calls no worker silent whose report lies unread.

use tokio::runtime::Handle;

/// The thread that all links share.
pub(crate) struct LinksThread(pub Handle);

impl LinksThread {
    /// Returns once each link has had a turn to write the orders that are queued now, and to read what has arrived.
    /// Call it from another thread: only then does it queue behind the links that other threads have woken.
    pub async fn catch_up(&self) {
        // A task that yields runs again only after the sockets have been polled, behind every task that is ready then.
        // A link that was writing in the first turn reads in the second.
        let two_turns = async {
            tokio::task::yield_now().await;
            tokio::task::yield_now().await;
        };
        let _ = self.0.spawn(two_turns).await;
    }
}
