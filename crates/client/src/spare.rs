//! A connection can die in silence, as when its coordinator's machine or a proxy loses power, and its request then looks merely
//! slow. Only the same request on a new connection can tell. So an attempt that stands still gets such a *spare* beside it.

use std::time::Duration;

use bytes::Bytes;
use futures::future::Either;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use reqwest::Method;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::Client;
use crate::exchange::{AttemptError, RETRY_PAUSE};
use crate::progress::Progress;
use crate::request::{HEDGE_DELAY, Request, STALL_HEDGE_DELAYS_MAX};

/// A long poll gets a spare this often, at each coordinator in turn. A spare is given up after as long, unanswered, and has then
/// cost the ledger nothing.
const POLL_SPARE_PERIOD: Duration = Duration::from_secs(1);
/// A round has at least so many turns, however few the URLs, since each spare takes one of its token's connections.
const POLL_TURNS_MIN: usize = 3;
/// Buffers and relays may take a whole batch at once, and pass it on as slowly as this.
const HIDDEN_BYTES_PER_S_MIN: f64 = 10e3;
/// How long a refusal waits for the other copies of its request: twice the time that a coordinator holds a batch for the ids before it.
const OTHER_COPIES_WAIT_MAX: Duration = Duration::from_secs(10);

type Exchanged = Result<Bytes, AttemptError>;

impl Client {
    /// An exchange with one coordinator, and its spares. The first copy is never broken off for a spare.
    pub(crate) async fn exchange_with_spares(
        &self,
        coordinator: usize,
        request: &Request,
        progress: Progress,
    ) -> Exchanged {
        let renewed = self.on_new_connections();
        let own = if request.needs_new_connection() { &renewed } else { self };
        let mut first = Box::pin(own.exchange(coordinator, request, progress.clone()));
        let round = self.urls.len().max(POLL_TURNS_MIN) as f64;
        let mut turns = 1.0 + (coordinator as f64 + request.phase * round) % round;
        loop {
            let is_due = async {
                self.until_in_doubt(coordinator, request, &progress, turns).await;
                sleep_until(request.quiet_until()).await;
            };
            tokio::select! {
                biased;
                result = &mut first => return result,
                () = is_due => turns = round - 1.0,
            }
            request.note_spare();
            let mut spare = Box::pin(renewed.exchange(coordinator, request, progress.clone()));
            let (result, other) = tokio::select! {
                biased;
                result = &mut first => (result, Either::Left(spare)),
                result = &mut spare => match pause_after(request, &result) {
                    None => (result, Either::Right(first)),
                    Some(pause) => tokio::select! {
                        biased;
                        result = &mut first => return result,
                        () = sleep(pause.max(POLL_SPARE_PERIOD)) => continue,
                    },
                },
                () = until_still_for(&progress, POLL_SPARE_PERIOD), if request.is_long_poll() => continue,
            };
            if result.is_ok() || request.method == Method::GET {
                return result;
            }
            let other = FuturesUnordered::from_iter([other.map(|result| (coordinator, result))]);
            return hear_out(request, other).await.map_or(result, Ok);
        }
    }

    /// Returns once the attempt is due a spare. For a long poll, that is after so many `turns`.
    async fn until_in_doubt(&self, coordinator: usize, request: &Request, progress: &Progress, turns: f64) {
        if request.is_long_poll() {
            return until_still_for(progress, POLL_SPARE_PERIOD.mul_f64(turns)).await;
        }
        if !request.is_batch {
            return until_still_for(progress, HEDGE_DELAY).await;
        }
        if request.sealed().await.is_err() {
            return std::future::pending().await;
        }
        // A save may take seconds, a slow link moves in bursts, and a second copy of a batch is dear.
        let sealed_at = Instant::now();
        let has_stood_long = async {
            let time_hidden = Duration::from_secs_f64(request.bytes() as f64 / HIDDEN_BYTES_PER_S_MIN);
            let patience = request.hedge_delay() * STALL_HEDGE_DELAYS_MAX + time_hidden;
            until_still_for(progress, patience).await;
            until_still_for(progress, progress.time_sending_since(sealed_at).saturating_sub(patience)).await;
            self.on_new_connections().until_ready(coordinator).await
        };
        tokio::select! {
            _ = has_stood_long => {}
            // If there are others, the next of them is asked then.
            () = self.until_held_up(coordinator, request, sealed_at, progress), if self.urls.len() == 1 => {}
        }
    }
}

/// The pause before the next spare, if this one's end says nothing of the request.
fn pause_after(request: &Request, result: &Exchanged) -> Option<Duration> {
    let error = result.as_ref().err()?;
    // A 503 may come from a leader that was deposed while it wrote.
    if error.is_unanswered() || matches!(error, AttemptError::Refused { everywhere: false, .. }) {
        request.note_unanswered_copy();
    }
    match error {
        AttemptError::Refused { retry_after, .. } | AttemptError::Foreign { retry_after, .. } => Some(*retry_after),
        AttemptError::Unreachable(_) | AttemptError::Failed(_) | AttemptError::Untrusted(_) => Some(RETRY_PAUSE),
        AttemptError::Rejected { .. } | AttemptError::Final(_) | AttemptError::Denied { .. } => None,
    }
}

/// Returns once nothing has been sent or received for this long, counting from now at the earliest.
async fn until_still_for(progress: &Progress, time: Duration) {
    let mut until = Instant::now() + time;
    while until > Instant::now() {
        sleep_until(until).await;
        until = progress.last_moved_at().map_or(until, |at| at + time);
    }
}

/// Waits for the copies that are still in flight, and returns the answer of one that succeeds.
pub(crate) async fn hear_out(
    request: &Request,
    mut in_flight: FuturesUnordered<impl Future<Output = (usize, Exchanged)>>,
) -> Option<Bytes> {
    let deadline = Instant::now() + OTHER_COPIES_WAIT_MAX;
    while let Ok(Some((_, result))) = timeout_at(deadline, in_flight.next()).await {
        match result {
            Ok(body) => return Some(body),
            Err(error) if error.is_unanswered() => request.note_unanswered_copy(),
            Err(_) => {}
        }
    }
    if !in_flight.is_empty() {
        request.note_unanswered_copy();
    }
    None
}
