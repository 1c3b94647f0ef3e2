//! Hedged requests: one request is sent to one coordinator after another, and the first answer wins.
//!
//! Each coordinator has at most one attempt in flight, and a time when its next is due. A paused coordinator accepts
//! connections and never answers, so the client does not wait for a timeout: it asks the next coordinator too, after a
//! short delay. While a coordinator goes on taking a body, that delay and its timeout both start again, so a slow link is
//! not taken for a fault. Nor is an answer broken off while it keeps coming.
//!
//! An open batch is with one coordinator at a time, and moves on when that one fails or falls silent. From its seal on,
//! it is a request like any other.
//!
//! A copy that was given up may still arrive, at any time. So a change that a later one could reverse carries a *ticket*,
//! which that later one puts out of date.
//!
//! A rejection speaks only for its own attempt. If another may have been acted on, the error says so.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error as _;
use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use percent_encoding::percent_decode_str;
use reqwest::{Method, RequestBuilder, Response, StatusCode, header};
use rustls::CertificateError;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tutti_api::{Problem, TICKET_HEADER, UPLOAD_BROKE_OFF};

use crate::open::OpenBody;
use crate::progress::{CHUNK_BYTES, Progress};
use crate::{Client, Error};

/// How long a coordinator gets to answer before the next one is asked too.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(750);
/// A request's body adds its upload time at this rate to the delay, so that two copies of it do not compete for a
/// healthy link.
const UPLOAD_BYTES_PER_S: f64 = 10e6;
/// An attempt times out after this many hedge delays, on top of its long poll's time. One that goes on sending holds
/// the others back for no longer than that, or than half the client's patience, since its coordinator may be what is slow.
const ATTEMPT_HEDGE_DELAYS_MAX: u32 = 40;
/// An upload may stand still for this many more hedge delays while its coordinator answers. Its connection may be dead.
const STALL_HEDGE_DELAYS_MAX: u32 = 4;
/// The pause before a coordinator that gave no hint is asked again.
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// The pause before a coordinator that denied the token is asked again. It reads its list of tokens this often.
const DENIED_PAUSE: Duration = Duration::from_secs(1);
const RETRY_AFTER_MAX: Duration = Duration::from_secs(24 * 3600);
/// A request that is still being retried is logged after this long, and again after each period.
const FIRST_WARNING_AFTER: Duration = Duration::from_secs(5);
const WARNING_PERIOD: Duration = Duration::from_secs(30);
/// One attempt asks again with a newer ticket this often. Each means that another change has come first.
const TICKETS_MAX: u32 = 8;
const ANSWER_BYTES_MAX: usize = 64 << 20;

pub(crate) struct Request {
    method: Method,
    path: String,
    body: Body,
    is_batch: bool,
    /// The id that a batch names.
    batch_id: Option<u64>,
    idempotency_key: Option<String>,
    /// How long the coordinator may hold the request open before it answers. Zero unless it is a long poll.
    long_poll_time: Duration,
    /// Whether a coordinator's yes is a 204. Any other request's answer is known by its body.
    has_empty_answer: bool,
    has_ticket: bool,
}

pub(crate) enum Body {
    Whole(Bytes),
    Open(OpenBody),
}

pub(crate) struct Answer {
    pub body: Bytes,
    pub attempts: u32,
    pub refusals: u32,
}

/// How one attempt ended without an answer.
pub(crate) enum AttemptError {
    /// The request itself is wrong, so asking again is of no use.
    Rejected {
        status: u16,
        detail: String,
    },
    /// No coordinator would do better: the request cannot be sent, or does not fit the queue's ids or its chain.
    Final(Error),
    /// The coordinator does not accept the token for this request. Another may, since each has its own copy of the list
    /// of tokens, and so may this one once its copy is up to date.
    Denied {
        status: u16,
        detail: String,
    },
    /// The coordinator said to try later. A 429 holds `everywhere` in the cluster, while a 503 may be one coordinator's
    /// trouble.
    Refused {
        everywhere: bool,
        retry_after: Duration,
        detail: String,
    },
    /// The coordinator's certificate is not one that this client can trust, and asking again will not change that.
    Untrusted(String),
    /// No connection was made, so nothing was sent.
    Unreachable(String),
    Failed(String),
}

impl Request {
    pub fn get(path: &str) -> Self {
        Request::long_poll(path, Duration::ZERO)
    }

    /// A request that the coordinator holds open. It is sent to every coordinator at once, since a long wait does not
    /// show that one has failed.
    pub fn long_poll(path: &str, long_poll_time: Duration) -> Self {
        let body = Body::Whole(Bytes::new());
        Request {
            method: Method::GET,
            path: path.into(),
            body,
            is_batch: false,
            batch_id: None,
            idempotency_key: None,
            long_poll_time,
            has_empty_answer: false,
            has_ticket: false,
        }
    }

    pub fn batch(method: Method, path: &str, body: Body) -> Self {
        Request { method, body, is_batch: true, ..Request::get(path) }
    }

    pub fn post(path: &str, body: Bytes) -> Self {
        Request { method: Method::POST, body: Body::Whole(body), ..Request::get(path) }
    }

    /// A request with no body that changes something, and is safe to repeat until the next change.
    pub fn change(method: Method, path: &str) -> Self {
        Request { method, has_ticket: true, ..Request::get(path) }
    }

    pub fn with_id(self, batch_id: u64) -> Self {
        Request { batch_id: Some(batch_id), ..self }
    }

    pub fn with_key(self, idempotency_key: &str) -> Self {
        Request { idempotency_key: Some(idempotency_key.into()), ..self }
    }

    pub fn with_empty_answer(self) -> Self {
        Request { has_empty_answer: true, ..self }
    }

    /// A URL resolves `.` and `..` even if they are escaped, and a gateway may drop an empty segment. A request with such
    /// a name would reach another route, such as that of the queue `default`.
    fn check_path(&self) -> Result<(), Error> {
        let path = self.path.split_once('?').map_or(&*self.path, |(path, _)| path);
        let mut names = path.split('/').map(|segment| percent_decode_str(segment).decode_utf8_lossy());
        match names.find(|name| matches!(&**name, "" | "." | "..")) {
            Some(name) => Err(Error::Settings(format!("{name:?} cannot be a name in a URL, so nothing was sent"))),
            None => Ok(()),
        }
    }

    fn hedge_delay(&self) -> Duration {
        HEDGE_DELAY + Duration::from_secs_f64(self.bytes() as f64 / UPLOAD_BYTES_PER_S)
    }

    fn bytes(&self) -> usize {
        match &self.body {
            Body::Whole(body) => body.len(),
            Body::Open(body) => body.bytes(),
        }
    }

    fn is_sealed(&self) -> bool {
        match &self.body {
            Body::Whole(_) => true,
            Body::Open(body) => body.is_sealed(),
        }
    }

    /// Waits until all of the body has been written.
    async fn sealed(&self) -> Result<(), Error> {
        match &self.body {
            Body::Whole(_) => Ok(()),
            Body::Open(body) => body.sealed().await,
        }
    }
}

impl Client {
    /// Asks until some coordinator answers, rejects the request, or the client's patience ends.
    pub(crate) async fn send_hedged(&self, request: &Request) -> Result<Answer, Error> {
        request.check_path()?;
        let count = self.urls.len();
        let first = self.preferred.load(Ordering::Relaxed);
        let start = Instant::now();
        let hedge_delay = || if request.long_poll_time.is_zero() { request.hedge_delay() } else { Duration::ZERO };
        // When the body was complete. Until then the client does not give up, and makes one attempt at a time.
        let mut sealed_at = matches!(request.body, Body::Whole(_)).then_some(start);
        // Before this time, no attempt starts while another is in flight.
        let mut hedge_from = start;
        let mut untried = (0..count).map(|turn| (first + turn) % count).peekable();
        let mut next_turn = start;
        let mut retries: Vec<(Instant, usize)> = Vec::new();
        // After a 429, no coordinator is asked before this time.
        let mut quiet_until = start;
        let mut next_warning = start + FIRST_WARNING_AFTER + request.long_poll_time;
        let mut untrusted = 0;
        // The coordinators whose latest answer was to deny the token.
        let mut denying = BTreeSet::new();
        let mut in_flight = FuturesUnordered::new();
        let mut progress: BTreeMap<usize, Progress> = BTreeMap::new();
        let mut attempts = 0;
        let mut refusals = 0;
        let mut last = "nothing".to_owned();
        // Whether an attempt that has ended may have been acted on.
        let mut is_in_doubt = false;
        loop {
            // The next attempt is the earlier of a first try at another coordinator and a retry.
            let turn = untried.peek().map(|&k| (next_turn, k));
            let repeat = retries.iter().min().copied();
            let is_open_and_sending = sealed_at.is_none() && !in_flight.is_empty();
            let give_up_at = sealed_at.unwrap_or(start) + self.patience + request.long_poll_time;
            // From then on the client only reads the answers that have begun.
            let is_overdue = sealed_at.is_some() && Instant::now() >= give_up_at;
            let due = turn.into_iter().chain(repeat).min().filter(|_| !is_open_and_sending && !is_overdue);
            let not_before = if in_flight.is_empty() { quiet_until } else { quiet_until.max(hedge_from) };
            let read_until = |progress: &BTreeMap<_, _>| {
                progress
                    .values()
                    .filter_map(Progress::last_received_at)
                    .map(|at| at + self.patience)
                    .fold(give_up_at, Instant::max)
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
                    // A 503 may come from a leader that was deposed while it wrote.
                    let is_unsure =
                        matches!(result, Err(AttemptError::Failed(_) | AttemptError::Refused { everywhere: false, .. }));
                    is_in_doubt |= is_unsure && request.is_sealed();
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
                        Err(AttemptError::Rejected { status, detail }) => {
                            return Err(Error::Rejected { status, detail, may_have_acted });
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
                        Err(AttemptError::Refused { everywhere, retry_after, detail }) => {
                            refusals += 1;
                            if everywhere {
                                quiet_until = quiet_until.max(Instant::now() + retry_after);
                            }
                            (retry_after, detail)
                        }
                    };
                    tracing::debug!(url = %self.urls[coordinator], ?pause, "{detail}");
                    retries.push((Instant::now() + pause, coordinator));
                    next_turn = Instant::now();
                    if is_most_useful_error {
                        last = detail;
                    }
                }
                () = sleep_until(read_until(&progress)), if sealed_at.is_some() => {
                    if Instant::now() >= read_until(&progress) {
                        return Err(Error::GaveUp { patience: self.patience, last });
                    }
                }
                () = sleep_until(next_warning), if !is_open_and_sending => {
                    tracing::warn!("still trying after {} s: {last}", sealed_at.unwrap_or(start).elapsed().as_secs());
                    next_warning = Instant::now() + WARNING_PERIOD;
                }
                () = async {
                    sleep_until(due.map_or(start, |(at, _)| at.max(not_before))).await;
                    self.wait_for_uploads(request, sealed_at.unwrap_or(start), &progress).await;
                }, if due.is_some() => {
                    let (_, coordinator) = due.expect("the branch is enabled");
                    untried.next_if_eq(&coordinator);
                    retries.retain(|&(_, k)| k != coordinator);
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
                    _ = self.until_silent(coordinator) => {}
                    () = too_long => {}
                }
            }
            if !has_moved() {
                return;
            }
        }
    }

    /// Makes the coordinator that answered the first to be asked next time, unless this was a long poll, where it is
    /// chance which answers first.
    fn prefer(&self, request: &Request, coordinator: usize, answer: Answer) -> Answer {
        if request.long_poll_time.is_zero() {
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
        // An upload that fills a slow link can make its own coordinator seem silent. After the seal, the hedge delay will do.
        let silent_while_open = async {
            tokio::select! {
                biased;
                _ = request.sealed() => None,
                error = self.until_silent(coordinator) => Some(error),
            }
        };
        let result = tokio::select! {
            biased;
            result = self.exchange_with(coordinator, request, progress) => result,
            Some(error) = silent_while_open => Err(error),
        };
        (coordinator, result)
    }

    /// Sends a request and reads its answer, within a time that counts from when its body is complete, and from when a
    /// part of either last moved.
    pub(crate) async fn exchange(&self, coordinator: usize, request: &Request) -> Result<Bytes, AttemptError> {
        self.exchange_with(coordinator, request, Progress::default()).await
    }

    async fn exchange_with(
        &self,
        coordinator: usize,
        request: &Request,
        progress: Progress,
    ) -> Result<Bytes, AttemptError> {
        let mut url = format!("{}/{}", self.urls[coordinator].as_str().trim_end_matches('/'), request.path);
        if self.at_least > 0 && request.method == Method::GET && self.is_in_queue(&request.path) {
            url += &format!("{}at-least={}", if request.path.contains('?') { '&' } else { '?' }, self.at_least);
        }
        let mut http = self.http.request(request.method.clone(), url).bearer_auth(&self.token);
        if let Some(key) = &request.idempotency_key {
            http = http.header("idempotency-key", key);
        }
        if request.is_batch {
            http = http.header(header::CONTENT_TYPE, "application/octet-stream");
        }
        let (http, _sending) = match &request.body {
            Body::Whole(_) if request.method != Method::POST && !request.is_batch => (http, None),
            Body::Whole(body) if body.len() <= CHUNK_BYTES => (http.body(body.clone()), None),
            Body::Whole(body) => {
                let parts = futures::stream::iter([Ok(body.clone())]);
                (http.header(header::CONTENT_LENGTH, body.len()).body(progress.track(parts)), None)
            }
            Body::Open(body) => {
                let (parts, sending) = body.replay();
                (http.body(progress.track(parts)), Some(sending))
            }
        };
        let too_late = async {
            request.sealed().await.map_err(AttemptError::Final)?;
            let time_max = request.long_poll_time + request.hedge_delay() * ATTEMPT_HEDGE_DELAYS_MAX;
            sleep(time_max).await;
            while let Some(until) =
                progress.last_moved_at().map(|at| at + time_max).filter(|&until| until > Instant::now())
            {
                sleep_until(until).await;
            }
            Err(AttemptError::Failed(format!("{} gave no answer in {} s", self.urls[coordinator], time_max.as_secs())))
        };
        tokio::select! {
            biased;
            result = async { read(request, self.at_least, send(request, http).await?, &progress).await } => result,
            result = too_late => result,
        }
    }
}

/// Sends a request. A change goes first with a ticket that is never right, so as to be told the one that is.
async fn send(request: &Request, http: RequestBuilder) -> Result<Response, AttemptError> {
    let mut ticket = header::HeaderValue::from_static("none");
    for _ in 0..TICKETS_MAX {
        let Some(copy) = request.has_ticket.then(|| http.try_clone()).flatten() else { return Ok(http.send().await?) };
        let response = copy.header(TICKET_HEADER, ticket).send().await?;
        match response.headers().get(TICKET_HEADER) {
            Some(due) if response.status() == StatusCode::PRECONDITION_FAILED => ticket = due.clone(),
            _ => return Ok(response),
        }
    }
    Err(AttemptError::Failed("other changes keep coming first".into()))
}

async fn read(
    request: &Request,
    at_least: u64,
    mut response: Response,
    progress: &Progress,
) -> Result<Bytes, AttemptError> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > ANSWER_BYTES_MAX {
            return Err(AttemptError::Failed(format!("an answer of more than {ANSWER_BYTES_MAX} bytes")));
        }
        body.extend_from_slice(&chunk);
        progress.note_received();
    }
    if let Some(error) = misfit(request, at_least, response.status(), &body) {
        return Err(AttemptError::Final(error));
    }
    match response.status() {
        status if status.is_success() && request.has_empty_answer == (status == StatusCode::NO_CONTENT) => {
            Ok(body.into())
        }
        status if status.is_success() || status.is_redirection() => Err(AttemptError::Rejected {
            status: status.as_u16(),
            detail: "that is not a Tutti coordinator's answer; check the URL, and any gateway in front of it".into(),
        }),
        status @ (StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) => Err(AttemptError::Refused {
            everywhere: status == StatusCode::TOO_MANY_REQUESTS,
            retry_after: retry_after(&response).unwrap_or_default().clamp(RETRY_PAUSE, RETRY_AFTER_MAX),
            detail: detail(&body),
        }),
        status @ (StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) => {
            Err(AttemptError::Denied { status: status.as_u16(), detail: detail(&body) })
        }
        status if status.is_server_error() || status == StatusCode::REQUEST_TIMEOUT => {
            Err(AttemptError::Failed(format!("{status}: {}", detail(&body))))
        }
        StatusCode::BAD_REQUEST if detail(&body) == UPLOAD_BROKE_OFF => Err(AttemptError::Failed(detail(&body))),
        status => Err(AttemptError::Rejected { status: status.as_u16(), detail: detail(&body) }),
    }
}

/// The error, if the answer is that the queue's ids or its chain are not as the request has them.
fn misfit(request: &Request, at_least: u64, status: StatusCode, body: &[u8]) -> Option<Error> {
    if status.is_success() {
        return None;
    }
    let Problem { last_accepted, last_proof, .. } = serde_json::from_slice(body).ok()?;
    match (status, request.batch_id, last_accepted) {
        (StatusCode::CONFLICT, Some(batch_id), Some(last_accepted)) if batch_id <= last_accepted => {
            Some(Error::IdIsTaken { batch_id, last_accepted })
        }
        (StatusCode::CONFLICT, Some(batch_id), Some(last_accepted)) => {
            Some(Error::IdIsAhead { batch_id, last_accepted })
        }
        (StatusCode::CONFLICT, ..) => last_proof.map(|last_proof| Error::ChainEndsElsewhere { last_proof }),
        (StatusCode::SERVICE_UNAVAILABLE, _, Some(last)) if last < at_least => {
            Some(Error::WentBack { batch_id: at_least })
        }
        _ => None,
    }
}

/// The header is a number of seconds or a date (RFC 9110, section 10.2.3).
fn retry_after(response: &Response) -> Option<Duration> {
    let value = response.headers().get(header::RETRY_AFTER)?.to_str().ok()?;
    let until_date = || httpdate::parse_http_date(value).ok()?.duration_since(SystemTime::now()).ok();
    value.parse().ok().map(Duration::from_secs).or_else(until_date)
}

/// The explanation in a problem document (RFC 9457), or the start of whatever came instead.
fn detail(body: &[u8]) -> String {
    match serde_json::from_slice::<Problem>(body) {
        Ok(problem) => problem.detail,
        Err(_) => String::from_utf8_lossy(body).chars().take(200).collect(),
    }
}

impl From<reqwest::Error> for AttemptError {
    fn from(error: reqwest::Error) -> Self {
        let cause = std::iter::successors(error.source(), |&cause| cause.source()).last();
        let text = cause.map_or_else(|| error.to_string(), |cause| format!("{error}: {cause}"));
        match certificate_error(&error) {
            Some(CertificateError::NotValidForName | CertificateError::NotValidForNameContext { .. }) => {
                AttemptError::Untrusted(format!(
                    "{text}; use a name that it has, or add this one with the coordinator's --api-name"
                ))
            }
            Some(_) => AttemptError::Untrusted(format!(
                "{text}; trust this cluster's api-ca.pem with --ca, and check the clock"
            )),
            None if error.is_builder() => AttemptError::Final(Error::Settings(text)),
            None if error.is_connect() => AttemptError::Unreachable(text),
            None => AttemptError::Failed(text),
        }
    }
}

/// What was wrong with the peer's certificate, if that is the cause of `error`.
fn certificate_error<'a>(error: &'a (dyn std::error::Error + 'static)) -> Option<&'a CertificateError> {
    if let Some(rustls::Error::InvalidCertificate(why)) = error.downcast_ref() {
        return Some(why);
    }
    // An I/O error's `source` skips the error that it wraps.
    match error.downcast_ref::<std::io::Error>() {
        Some(wrapper) => certificate_error(wrapper.get_ref()?),
        None => certificate_error(error.source()?),
    }
}
