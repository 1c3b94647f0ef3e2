//! The scheduler's own thread. It takes the links' news from an inbox, many at a time, and gives the ticks between them.
//!
//! A leader that falls behind blames no worker for it:
//!
//! 1. When a tick is due, every link reads what has arrived, and all that is handled first.
//! 2. The tick judges the workers as of the time when it was due.
//! 3. The wait for a probe's answer begins only once the links have written the tick's orders.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tracing::debug;
use tutti_protocol::Report;
use tutti_scheduler::{Event, LinkId};

use super::Leader;

/// The most news that is handled before other threads get a turn at the lock: about a millisecond's worth.
const NEWS_PER_TURN_MAX: usize = 128;
/// A tick that is later than this shows a leader that falls behind.
const TICK_DELAY_LOGGED: Duration = Duration::from_millis(100);

/// What a link has to tell the scheduler.
pub(crate) enum News {
    /// Each report has the bytes that it took on the socket. The permit bounds what one link has in the inbox.
    Reports {
        link: LinkId,
        reports: Vec<(Report, u64)>,
        _room: OwnedSemaphorePermit,
    },
    Left(LinkId),
    /// Dropped once all that came before it has been handled.
    Marker {
        _handled: oneshot::Sender<()>,
    },
}

impl Leader {
    pub fn post(&self, news: News) {
        let _ = self.inbox.send(news); // The inbox closes with the term.
    }

    pub(super) async fn keep_reading(self: &Arc<Self>, mut inbox: mpsc::UnboundedReceiver<News>) -> Infallible {
        let mut turn = Vec::new();
        loop {
            inbox.recv_many(&mut turn, NEWS_PER_TURN_MAX).await;
            self.take_news(turn.drain(..));
            // Ticks share this thread.
            if !inbox.is_empty() {
                tokio::task::yield_now().await;
            }
        }
    }

    fn take_news(self: &Arc<Self>, turn: impl Iterator<Item = News>) {
        let mut state = self.lock();
        for news in turn {
            match news {
                News::Reports { link, reports, .. } => {
                    for (report, bytes) in reports {
                        self.apply(&mut state, Event::Report { link, report, bytes });
                    }
                }
                News::Left(link) => {
                    state.followers.remove(&link);
                    state.machines.remove(&link);
                    self.apply(&mut state, Event::Left(link));
                }
                News::Marker { .. } => {}
            }
        }
    }

    pub(super) async fn keep_ticking(self: &Arc<Self>) -> Infallible {
        loop {
            let due = self.clock.moment_of(self.lock().scheduler.next_tick());
            tokio::select! {
                biased;
                () = tokio::time::sleep_until(due.into()) => {}
                () = self.tick_moved_forward.notified() => continue,
            }
            let read_until = self.now();
            self.catch_up_links().await;
            let (_handled, marker) = oneshot::channel();
            self.post(News::Marker { _handled });
            let _ = marker.await;
            {
                let mut state = self.lock();
                // A new round has put the tick off meanwhile.
                if state.scheduler.next_tick() > read_until {
                    continue;
                }
                let delay = self.now().saturating_sub(state.scheduler.next_tick());
                if delay > TICK_DELAY_LOGGED {
                    debug!(ms = delay.as_millis(), "a tick is late");
                }
                self.apply(&mut state, Event::Tick);
                state.scheduler.on_tick_ended(self.now());
            }
            self.catch_up_links().await;
            self.lock().scheduler.on_probes_sent(read_until, self.now());
        }
    }

    async fn catch_up_links(&self) {
        if let Some(threads) = self.link_threads.get() {
            threads.catch_up().await;
        }
    }
}
