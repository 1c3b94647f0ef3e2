//! One exchange with one coordinator: sending a request, and telling what its answer or its failure means.
//!
//! A copy that was given up may still arrive, at any time. So a change that a later one could reverse carries a *ticket*,
//! which that later one puts out of date.

use std::error::Error as _;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use reqwest::header::{self, HeaderMap};
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use rustls::CertificateError;
use tokio::time::{Instant, sleep, sleep_until};
use tutti_api::{
    CONTENT_DIGEST, LEDGER_HEADER, PREFIX_DIGEST, Problem, REPR_DIGEST, TICKET_HEADER, UPLOAD_COMPLETE, UPLOAD_OFFSET,
};

use crate::answer::Reply;
use crate::progress::{CHUNK_BYTES, Progress};
use crate::request::{Body, Request};
use crate::resume::Skipped;
use crate::{Client, Error};

/// An attempt times out after this many hedge delays, on top of its long poll's time. One that goes on sending holds
/// the others back for no longer than that, or than half the client's patience, since its coordinator may be what is slow.
pub(crate) const ATTEMPT_HEDGE_DELAYS_MAX: u32 = 40;
/// The pause before a coordinator that gave no hint is asked again.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(250);
const RETRY_AFTER_MAX: Duration = Duration::from_secs(24 * 3600);
/// One attempt asks again with a newer ticket this often. Each means that another change has come first.
const TICKETS_MAX: u32 = 8;
/// Stands for a refusal after which a resumed upload must be sent from its start. No coordinator gives it.
const NOT_RESUMED: u16 = 416;
const ANSWER_BYTES_MAX: usize = 64 << 20;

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
    /// A gateway has answered. It may have passed the request on, and the pause that it asks for holds only for itself.
    Foreign {
        status: StatusCode,
        retry_after: Duration,
        detail: String,
    },
}

impl AttemptError {
    /// Whether the request may have been acted on, or may yet be.
    pub fn is_unanswered(&self) -> bool {
        matches!(self, AttemptError::Failed(_) | AttemptError::Foreign { .. })
    }
}

impl Client {
    /// Sends a request and reads its answer, within a time that counts from when its body is complete, and from when a
    /// part of either last moved.
    pub(crate) async fn exchange(
        &self,
        coordinator: usize,
        request: &Request,
        progress: Progress,
    ) -> Result<Bytes, AttemptError> {
        let skipped = if request.is_batch { self.held_by(coordinator, request).await } else { None };
        match self.exchange_once(coordinator, request, skipped, &progress).await {
            Err(AttemptError::Rejected { status: NOT_RESUMED, .. }) => {}
            // An open batch has no digest, so it can be refused for damage that a second copy would not have.
            Err(
                AttemptError::Rejected { status: 400 | 413 | 422, .. } | AttemptError::Final(Error::IdIsTaken { .. }),
            ) if matches!(request.body, Body::Open(_)) => {}
            Err(error) if skipped.is_some() && error.is_unanswered() => {
                let is_refusal = |status: StatusCode| status.is_client_error() || status == StatusCode::NOT_IMPLEMENTED;
                request.note_failed_resume(matches!(error, AttemptError::Foreign { status, .. } if is_refusal(status)));
                return Err(error);
            }
            answer => return answer,
        }
        self.exchange_once(coordinator, request, None, &progress).await
    }

    /// A request with the headers that say whose it is.
    pub(crate) fn http_request(&self, coordinator: usize, of: &Request, method: Method, path: &str) -> RequestBuilder {
        let url = format!("{}/{path}", self.urls[coordinator].as_str().trim_end_matches('/'));
        let mut http = self.http.request(method, url).bearer_auth(&self.token);
        if let Some(key) = &of.idempotency_key {
            http = http.header("idempotency-key", key);
        }
        if let Some(ledger) = self.ledger {
            http = http.header(LEDGER_HEADER, ledger.to_string());
        }
        http
    }

    /// The headers of the answer, if that is a success.
    pub(crate) async fn headers_of(&self, http: RequestBuilder) -> Option<HeaderMap> {
        let mut response = self.of_its_ledger(http.send().await.ok()?).ok().filter(|it| it.status().is_success())?;
        while response.chunk().await.ok()?.is_some() {} // Only then does the connection serve again.
        Some(std::mem::take(response.headers_mut()))
    }

    async fn exchange_once(
        &self,
        coordinator: usize,
        request: &Request,
        skipped: Option<Skipped>,
        progress: &Progress,
    ) -> Result<Bytes, AttemptError> {
        let mut path = request.path.clone();
        if self.at_least > 0 && request.method == Method::GET && self.is_in_queue(&request.path) {
            path += &format!("{}at-least={}", if request.path.contains('?') { '&' } else { '?' }, self.at_least);
        }
        let (mut http, content_type, digest_header) = match skipped {
            None => {
                let http = self.http_request(coordinator, request, request.method.clone(), &path);
                (http, "application/octet-stream", CONTENT_DIGEST)
            }
            Some(Skipped { bytes, digest }) => {
                let http = self.http_request(coordinator, request, Method::PATCH, &request.upload_path());
                let http = http.header(UPLOAD_OFFSET, bytes).header(PREFIX_DIGEST, digest.to_string());
                (http.header(UPLOAD_COMPLETE, "?1"), "application/partial-upload", REPR_DIGEST)
            }
        };
        if request.is_batch {
            http = http.header(header::CONTENT_TYPE, content_type);
        }
        if let Some(digest) = request.digest {
            http = http.header(digest_header, digest.to_string());
        }
        let offset = skipped.map_or(0, |skipped| skipped.bytes);
        progress.begin_at(offset);
        let (http, _sending) = match &request.body {
            Body::Whole(_) if request.method != Method::POST && !request.is_batch => (http, None),
            Body::Whole(body) if body.len() <= CHUNK_BYTES => (http.body(body.clone()), None),
            Body::Whole(body) => {
                let parts = progress.track(futures::stream::iter([Ok(body.slice(offset..))]));
                (http.header(header::CONTENT_LENGTH, body.len() - offset).body(reqwest::Body::wrap_stream(parts)), None)
            }
            Body::Open(body) => {
                let (body, sending) = body.to_http(offset, progress);
                (http.body(body), Some(sending))
            }
        };
        let answer = async {
            let response = self.of_its_ledger(send(request, http).await?)?;
            let (reply, headers) = read(request, response, progress).await?;
            // The coordinator lacks those bytes after all.
            let is_resumed = headers.get(UPLOAD_COMPLETE).is_some_and(|it| it == "?1");
            if skipped.is_some() && matches!(reply, Reply::Problem(_)) && !is_resumed {
                return Err(AttemptError::Rejected { status: NOT_RESUMED, detail: String::new() });
            }
            judge(request, self.at_least, reply, &headers)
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
            result = answer => result,
            result = too_late => result,
        }
    }

    /// A coordinator of another ledger refuses the request, unless a gateway has dropped its header.
    fn of_its_ledger(&self, response: Response) -> Result<Response, AttemptError> {
        let named = response.headers().get(LEDGER_HEADER).and_then(|id| id.to_str().ok()?.parse().ok());
        match self.ledger.zip(named) {
            Some((expected, named)) if expected != named => Err(AttemptError::Failed(format!(
                "{} serves the ledger {named}, and not {expected}; check the URL, and that coordinator's --archive or --ledger",
                response.url().origin().ascii_serialization()
            ))),
            _ => Ok(response),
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
    mut response: Response,
    progress: &Progress,
) -> Result<(Reply, HeaderMap), AttemptError> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > ANSWER_BYTES_MAX {
            return Err(AttemptError::Failed(format!("an answer of more than {ANSWER_BYTES_MAX} bytes")));
        }
        body.extend_from_slice(&chunk);
        progress.note_received();
    }
    let headers = std::mem::take(response.headers_mut());
    Ok((Reply::of(request.form, response.status(), &headers, body.into()), headers))
}

fn judge(request: &Request, at_least: u64, reply: Reply, headers: &HeaderMap) -> Result<Bytes, AttemptError> {
    let retry_after = retry_after(headers).unwrap_or_default().clamp(RETRY_PAUSE, RETRY_AFTER_MAX);
    let problem = match reply {
        Reply::Success(body) => return Ok(body),
        Reply::Foreign(status, detail) => return Err(AttemptError::Foreign { status, retry_after, detail }),
        Reply::Problem(problem) => problem,
    };
    if let Some(error) = misfit(request, at_least, &problem) {
        return Err(AttemptError::Final(error));
    }
    let Problem { status, detail, .. } = problem;
    Err(match status {
        429 | 503 => AttemptError::Refused { everywhere: status == 429, retry_after, detail },
        401 | 403 => AttemptError::Denied { status, detail },
        400 | 404 | 405 | 409 | 410 | 412 | 413 | 422 => AttemptError::Rejected { status, detail },
        _ => AttemptError::Failed(format!("{status}: {detail}")),
    })
}

/// The error, if the answer is that the queue's ids or its chain are not as the request has them.
fn misfit(request: &Request, at_least: u64, problem: &Problem) -> Option<Error> {
    let Problem { status, last_accepted, last_proof, .. } = *problem;
    let status = StatusCode::from_u16(status).ok()?;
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
fn retry_after(headers: &HeaderMap) -> Option<Duration> {
    let value = headers.get(header::RETRY_AFTER)?.to_str().ok()?;
    let until_date = || httpdate::parse_http_date(value).ok()?.duration_since(SystemTime::now()).ok();
    value.parse().ok().map(Duration::from_secs).or_else(until_date)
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
