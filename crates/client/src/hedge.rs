//! Hedged requests: one request is sent to one coordinator after another, and the first answer wins.
//!
//! Each coordinator has at most one attempt in flight, and a time when its next is due. A paused coordinator accepts
//! connections and never answers, so the client does not wait for a timeout: it asks the next coordinator too, after a
//! short delay. While a coordinator goes on taking a body, that delay and its timeout both start again, so a slow link is
//! not taken for a fault. Nor is an answer broken off while it keeps coming. But a coordinator that [lags](crate::lag) behind
//! another is not waited for, and an attempt that stands still gets a [spare](crate::spare) on a new connection.
//!
//! An open batch is with one coordinator at a time, and moves on when that one fails or falls silent. From its seal on,
//! it is a request like any other.
//!
//! A rejection speaks only for its own attempt. If another may have been acted on, the error says so. A gap in the ids,
//! or the end of the chain, may change while another copy of the batch waits. So such a refusal waits for those copies' answers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use reqwest::Method;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::exchange::{ATTEMPT_HEDGE_DELAYS_MAX, AttemptError, RETRY_PAUSE};
use crate::lag::{Lag, PROBE_PERIOD};
use crate::progress::Progress;
use crate::request::{Body, Request, STALL_HEDGE_DELAYS_MAX};
use crate::spare::hear_out;
use crate::{Client, Error};

/// The pause before a coordinator that denied the token is asked again. It reads its list of tokens this often.
const DENIED_PAUSE: Duration = Duration::from_secs(1);
/// What a coordinator may take to answer a long poll whose wait is over, once the client's patience has ended.
const POLL_ANSWER_TIME_MAX: Duration = Duration::from_secs(5);
/// A request that is still being retried is logged after this long, and again after each period.
const FIRST_WARNING_AFTER: Duration = Duration::from_secs(5);
const WARNING_PERIOD: Duration = Duration::from_secs(30);

pub(crate) struct Answer {
    pub body: Bytes,
    pub attempts: u32,
    pub refusals: u32,
}

impl Client {
    /// Asks until some coordinator answers, rejects the request, or the client's patience ends.
    pub(crate) async fn send_hedged(&self, request: &Request) -> Result<Answer, Error> {
        request.check_path()?;
        let count = self.urls.len();
        let first = self.preferred.load(Ordering::Relaxed);
        let start = Instant::now();
        let hedge_delay = || if request.is_long_poll() { Duration::ZERO } else { request.hedge_delay() };
        // When the body was complete. Until then the client does not give up, and makes one attempt at a time.
        let mut sealed_at = matches!(request.body, Body::Whole(_)).then_some(start);
        // Before this time, no attempt starts while another is in flight.
        let mut hedge_from = start;
        let mut untried = Vec::from_iter((0..count).map(|turn| (first + turn) % count));
        let mut next_turn = start;
        let mut retries: Vec<(Instant, usize)> = Vec::new();
        let mut next_warning = start + FIRST_WARNING_AFTER + request.long_poll_time;
        let mut untrusted = 0;
        // The coordinators whose latest answer was to deny the token.
        let mut denying = BTreeSet::new();
        let mut in_flight = FuturesUnordered::new();
        let mut progress: BTreeMap<usize, Progress> = BTreeMap::new();
        let mut attempts = 0;
        let mut refusals = 0;
        let mut last = None;
        // Whether an attempt that has ended may have been acted on.
        let mut is_in_doubt = false;
        loop {
            // The next attempt is the earlier of a first try at another coordinator and a retry.
            let turn = untried.first().map(|&k| (next_turn, k));
            let repeat = retries.iter().min().copied();
            let is_open_and_sending = sealed_at.is_none() && !in_flight.is_empty();
            let give_up_at = sealed_at.unwrap_or(start) + self.patience + request.long_poll_time;
            // From then on the client only reads the answers that have begun.
            let is_overdue = sealed_at.is_some() && Instant::now() >= give_up_at;
            let due = turn.into_iter().chain(repeat).min().filter(|_| !is_open_and_sending && !is_overdue);
            let quiet_until = request.quiet_until();
            let not_before = if in_flight.is_empty() { quiet_until } else { quiet_until.max(hedge_from) };
            let read_until = |progress: &BTreeMap<_, _>| {
                let answers = progress.values().filter_map(Progress::last_received_at).map(|at| at + self.patience);
                // A long poll that was sent again owes no answer until its own wait is over.
                let polls = progress.values().filter(|_| request.is_long_poll()).filter_map(Progress::began_at);
                let polls = polls.map(|at| at + request.long_poll_time + self.patience.min(POLL_ANSWER_TIME_MAX));
                answers.chain(polls).fold(give_up_at, Instant::max)
            };
            tokio::select! {
                biased;
                sealed = request.sealed(), if sealed_at.is_none() => {
                    sealed?;
                    let now = Instant::now();
                    sealed_at = Some(now);
                    if is_open_and_sending {
                        hedge_from = now + hedge_delay();
                        next_warning = now + FIRST_WARNING_AFTER;
                    }
                }
                Some((coordinator, result)) = in_flight.next() => {
                    progress.remove(&coordinator);
                    if Result::as_ref(&result).is_err_and(AttemptError::is_unanswered) {
                        request.note_silence();
                        if request.is_sealed() {
                            request.note_unanswered_copy();
                        }
                    }
                    // A 503 may come from a leader that was deposed while it wrote.
                    let is_unsure = matches!(result, Err(AttemptError::Refused { everywhere: false, .. }));
                    is_in_doubt |= is_unsure && request.is_sealed() || request.has_unanswered_copy();
                    let may_have_acted = request.method != Method::GET && (is_in_doubt || !in_flight.is_empty());
                    // A coordinator's own explanation is worth more than another's failure to connect.
                    denying.remove(&coordinator);
                    let is_most_useful_error = match result {
                        Err(AttemptError::Refused { .. }) => true,
                        Err(AttemptError::Denied { .. }) => refusals == 0,
                        _ => refusals == 0 && denying.is_empty(),
                    };
                    let (pause, detail) = match result {
                        Ok(body) => return Ok(self.prefer(request, coordinator, Answer { body, attempts, refusals })),
                        Err(AttemptError::Rejected { status: status @ 409, detail }) if request.is_batch => {
                            let body = hear_out(request, in_flight).await;
                            let may_have_acted = is_in_doubt || request.has_unanswered_copy();
                            let body = body.ok_or(Error::Rejected { status, detail, may_have_acted })?;
                            return Ok(Answer { body, attempts, refusals });
                        }
                        Err(AttemptError::Rejected { status, detail }) => {
                            return Err(Error::Rejected { status, detail, may_have_acted });
                        }
                        Err(AttemptError::Final(refusal)) if refusal.may_pass() => {
                            let body = hear_out(request, in_flight).await.ok_or(refusal)?;
                            return Ok(Answer { body, attempts, refusals });
                        }
                        Err(AttemptError::Final(error)) => return Err(error),
                        Err(AttemptError::Untrusted(detail)) => {
                            untrusted += 1;
                            if untrusted == count {
                                return Err(if may_have_acted { Error::InDoubt(detail) } else { Error::Settings(detail) });
                            }
                            tracing::warn!("{detail}");
                            next_turn = Instant::now();
                            continue;
                        }
                        Err(AttemptError::Denied { status, detail }) => {
                            denying.insert(coordinator);
                            if denying.len() + untrusted == count {
                                return Err(Error::Rejected { status, detail, may_have_acted });
                            }
                            (DENIED_PAUSE, format!("{status}: {detail}"))
                        }
                        Err(AttemptError::Unreachable(detail) | AttemptError::Failed(detail)) => (RETRY_PAUSE, detail),
                        Err(AttemptError::Foreign { retry_after, detail, .. }) => (retry_after, detail),
                        Err(AttemptError::Refused { everywhere, retry_after, detail }) => {
                            refusals += 1;
                            if everywhere {
                                request.keep_quiet_for(retry_after);
                            }
                            (retry_after, detail)
                        }
                    };
                    tracing::debug!(url = %self.urls[coordinator], ?pause, "{detail}");
                    retries.push((Instant::now() + pause, coordinator));
                    next_turn = Instant::now();
                    if is_most_useful_error {
                        last = Some(detail);
                    }
                }
                () = sleep_until(read_until(&progress)), if sealed_at.is_some() => {
                    if Instant::now() >= read_until(&progress) {
                        return Err(Error::GaveUp { patience: self.patience, last: last.unwrap_or("nothing".into()) });
                    }
                }
                () = sleep_until(next_warning), if !is_open_and_sending => {
                    let last = last.as_deref().unwrap_or("the request has been sent, and no answer has come");
                    tracing::warn!("still trying after {} s: {last}", sealed_at.unwrap_or(start).elapsed().as_secs());
                    next_warning = Instant::now() + WARNING_PERIOD;
                }
                () = async {
                    let (due_at, sealed_at) = (due.map_or(start, |(at, _)| at), sealed_at.unwrap_or(start));
                    let after_hedge_delay = async {
                        sleep_until(due_at.max(not_before)).await;
                        self.wait_for_uploads(request, sealed_at, &progress).await;
                    };
                    tokio::select! {
                        biased;
                        () = after_hedge_delay => {}
                        () = self.until_all_lag(request, sealed_at, &progress), if request.is_batch => {
                            sleep_until(if due == turn { quiet_until } else { quiet_until.max(due_at) }).await;
                        }
                    }
                }, if due.is_some() => {
                    let is_free = |k: &usize| untried.contains(k) || retries.iter().any(|it| it.1 == *k && it.0 <= Instant::now());
                    let (_, next) = due.expect("the branch is enabled");
                    let coordinator = request.ask_next(None).filter(is_free).unwrap_or(next);
                    untried.retain(|&k| k != coordinator);
                    retries.retain(|&(_, k)| k != coordinator);
                    if !in_flight.is_empty() && !request.is_long_poll() {
                        request.note_silence();
                    }
                    in_flight.push(self.attempt_with(coordinator, request, progress.entry(coordinator).or_default().clone()));
                    attempts += 1;
                    if due == turn {
                        next_turn = Instant::now() + hedge_delay();
                    }
                }
            }
        }
    }

    /// Waits until none of the uploads in flight is moving, since another copy would share their link.
    async fn wait_for_uploads(&self, request: &Request, sealed_at: Instant, uploads: &BTreeMap<usize, Progress>) {
        let time_max = (request.hedge_delay() * ATTEMPT_HEDGE_DELAYS_MAX).max(self.patience / 2);
        let stalls = uploads.iter().map(|(&to, progress)| self.until_stalled(to, request, sealed_at, progress));
        let _ = timeout_at(sealed_at + time_max, join_all(stalls)).await;
    }

    /// A slow link takes a body in bursts, and its buffers hide the last of it. So an upload may stand still for as long
    /// as it has been moving. Its first pause shows nothing either, but its coordinator's silence does.
    async fn until_stalled(&self, coordinator: usize, request: &Request, sealed_at: Instant, progress: &Progress) {
        let delay = request.hedge_delay();
        while let Some(sent_at) = progress.last_sent_at() {
            sleep_until(sent_at + delay.max(progress.time_sending_since(sealed_at))).await;
            let has_moved = || progress.last_sent_at() != Some(sent_at);
            if !has_moved() && progress.bytes_sent() < request.bytes() {
                let too_long = async {
                    sleep(delay * STALL_HEDGE_DELAYS_MAX).await;
                    self.until_another_is_ready(coordinator).await;
                };
                tokio::select! {
                    _ = self.until_lagging(coordinator, request) => {}
                    () = too_long => {}
                }
            }
            if !has_moved() {
                return;
            }
        }
    }

    /// Waits until each upload in flight is held up by its own coordinator, and not by the client's link. A large body's
    /// hedge delay is seconds long, and an upload into a slow zone may go on moving for minutes.
    async fn until_all_lag(&self, request: &Request, sealed_at: Instant, uploads: &BTreeMap<usize, Progress>) {
        let until_lags = async |(&to, progress)| {
            tokio::select! {
                biased;
                () = self.until_held_up(to, request, sealed_at, progress) => {}
                () = self.until_crawling(to, request, progress) => {}
            }
        };
        join_all(uploads.iter().map(until_lags)).await;
    }

    /// A full link may lose the questions to a sound coordinator. So silence counts only while the upload stands still.
    pub(crate) async fn until_held_up(
        &self,
        coordinator: usize,
        request: &Request,
        sealed_at: Instant,
        progress: &Progress,
    ) {
        sleep(PROBE_PERIOD).await; // Most uploads are answered sooner.
        loop {
            let bytes_sent = progress.bytes_sent();
            let lag = self.until_lagging(coordinator, request).await;
            let pause = progress.last_sent_at().unwrap_or(sealed_at).elapsed();
            let stands_still = progress.bytes_sent() == bytes_sent && pause >= progress.time_sending_since(sealed_at);
            if lag != Lag::Silent || stands_still {
                return;
            }
        }
    }

    /// Makes the coordinator that answered the first to be asked next time, unless this was a long poll, where it is
    /// chance which answers first.
    fn prefer(&self, request: &Request, coordinator: usize, answer: Answer) -> Answer {
        if !request.is_long_poll() {
            self.preferred.store(coordinator, Ordering::Relaxed);
        }
        answer
    }

    /// Asks one coordinator once.
    pub(crate) async fn attempt(&self, coordinator: usize, request: &Request) -> (usize, Result<Bytes, AttemptError>) {
        self.attempt_with(coordinator, request, Progress::default()).await
    }

    async fn attempt_with(
        &self,
        coordinator: usize,
        request: &Request,
        progress: Progress,
    ) -> (usize, Result<Bytes, AttemptError>) {
        // An upload that fills a slow link can make its own coordinator seem silent. So a sealed upload is never broken off for that.
        let lag_while_open = async {
            tokio::select! {
                biased;
                _ = request.sealed() => None,
                lag = self.until_lagging(coordinator, request) => Some(lag),
            }
        };
        let result = tokio::select! {
            biased;
            result = self.exchange_with_spares(coordinator, request, progress) => result,
            Some(lag) = lag_while_open => Err(AttemptError::Failed(format!("{} {lag}", self.urls[coordinator]))),
        };
        (coordinator, result)
    }
}
