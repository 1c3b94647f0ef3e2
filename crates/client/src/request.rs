//! What the client asks, apart from whom it asks and how often.

use std::hash::{BuildHasher, RandomState};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use percent_encoding::percent_decode_str;
use reqwest::Method;
use tokio::time::Instant;
use tutti_api::{Acknowledgement, ContentDigest, RESUMABLE_BYTES_MIN};

use crate::Error;
use crate::answer::{self, Form};
use crate::open_body::OpenBody;

/// How long a coordinator gets to answer before the next one is asked too.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(750);
/// An upload may stand still for this many more hedge delays while its coordinator answers. Its connection may be dead.
pub(crate) const STALL_HEDGE_DELAYS_MAX: u32 = 4;
/// A request's body adds its upload time at this rate to the delay, so that two copies of it do not compete for a
/// healthy link.
const UPLOAD_BYTES_PER_S: f64 = 10e6;
/// More than the coordinators that one upload is likely to lose.
const FAILED_RESUMES_MAX: u32 = 3;

pub(crate) struct Request {
    pub method: Method,
    pub path: String,
    pub body: Body,
    pub is_batch: bool,
    /// That of a whole batch.
    pub digest: Option<ContentDigest>,
    /// The id that a batch names.
    pub batch_id: Option<u64>,
    pub idempotency_key: Option<String>,
    /// How long the coordinator may hold the request open before it answers. Zero unless it is a long poll.
    pub long_poll_time: Duration,
    pub form: Form,
    pub has_ticket: bool,
    /// Random, from 0 to 1, so that polls that begin together do not send their spares together.
    pub phase: f64,
    has_unanswered_copy: AtomicBool,
    has_met_silence: AtomicBool,
    spares: AtomicU32,
    was_attempted: AtomicBool,
    failed_resumes: AtomicU32,
    /// A coordinator that has just shown that it leads, or is quick, and so gets the next attempt.
    next: Mutex<Option<usize>>,
    quiet_until: Mutex<Instant>,
}

pub(crate) enum Body {
    Whole(Bytes),
    Open(OpenBody),
}

impl Request {
    pub fn get(path: &str, form: Form) -> Self {
        Request::long_poll(path, form, Duration::ZERO)
    }

    /// A request that the coordinator holds open. It is sent to every coordinator at once, since a long wait does not
    /// show that one has failed.
    pub fn long_poll(path: &str, form: Form, long_poll_time: Duration) -> Self {
        let body = Body::Whole(Bytes::new());
        Request {
            method: Method::GET,
            path: path.into(),
            body,
            is_batch: false,
            digest: None,
            batch_id: None,
            idempotency_key: None,
            long_poll_time,
            form,
            has_ticket: false,
            phase: RandomState::new().hash_one(path) as f64 / u64::MAX as f64,
            has_unanswered_copy: false.into(),
            has_met_silence: false.into(),
            spares: 0.into(),
            was_attempted: false.into(),
            failed_resumes: 0.into(),
            next: Mutex::default(),
            quiet_until: Instant::now().into(),
        }
    }

    pub fn batch(method: Method, path: &str, body: Body) -> Self {
        let digest = match &body {
            Body::Whole(bytes) => Some(ContentDigest::of(bytes)),
            Body::Open(_) => None,
        };
        Request { method, body, is_batch: true, digest, ..Request::get(path, answer::json::<Acknowledgement>) }
    }

    pub fn post(path: &str, form: Form) -> Self {
        Request { method: Method::POST, ..Request::get(path, form) }
    }

    /// A request with no body that changes something, and is safe to repeat until the next change.
    pub fn change(method: Method, path: &str, form: Form) -> Self {
        Request { method, has_ticket: true, ..Request::get(path, form) }
    }

    pub fn with_id(self, batch_id: u64) -> Self {
        Request { batch_id: Some(batch_id), ..self }
    }

    pub fn with_key(self, idempotency_key: &str) -> Self {
        Request { idempotency_key: Some(idempotency_key.into()), ..self }
    }

    /// A URL resolves `.` and `..` even if they are escaped, and a gateway may drop an empty segment. A request with such
    /// a name would reach another route, such as that of the queue `default`.
    pub fn check_path(&self) -> Result<(), Error> {
        let path = self.path.split_once('?').map_or(&*self.path, |(path, _)| path);
        let mut names = path.split('/').map(|segment| percent_decode_str(segment).decode_utf8_lossy());
        match names.find(|name| matches!(&**name, "" | "." | "..")) {
            Some(name) => Err(Error::Settings(format!("{name:?} cannot be a name in a URL, so nothing was sent"))),
            None => Ok(()),
        }
    }

    pub fn is_long_poll(&self) -> bool {
        !self.long_poll_time.is_zero()
    }

    pub fn note_silence(&self) {
        self.has_met_silence.store(true, Relaxed);
    }

    /// A connection that has been idle may be dead. That is likely once one has been silent, and takes long to show under a
    /// large or open batch.
    pub fn needs_new_connection(&self) -> bool {
        self.has_met_silence.load(Relaxed) || matches!(self.body, Body::Open(_)) || self.bytes() >= RESUMABLE_BYTES_MIN
    }

    pub fn note_spare(&self) {
        self.spares.fetch_add(1, Relaxed);
    }

    /// How many spares have been sent since the last call.
    pub fn take_spares(&self) -> u32 {
        self.spares.swap(0, Relaxed)
    }

    pub fn note_unanswered_copy(&self) {
        self.has_unanswered_copy.store(true, Relaxed);
    }

    /// Whether a whole copy was sent and got no answer, so that it may still be acted on.
    pub fn has_unanswered_copy(&self) -> bool {
        self.has_unanswered_copy.load(Relaxed)
    }

    /// A refusal that a later batch can change says nothing of a copy that may still arrive.
    pub fn doubt(&self, error: Error) -> Error {
        match error.may_pass() && self.has_unanswered_copy() {
            true => Error::InDoubt(format!("to one copy of the batch, {error}")),
            false => error,
        }
    }

    /// Notes an attempt, and says whether there has been an earlier one.
    pub fn note_attempt(&self) -> bool {
        self.was_attempted.swap(true, Relaxed)
    }

    /// Notes that no coordinator has answered a resumed attempt. A gateway may not pass the method on, so the next attempt
    /// sends the body from its start: at once if a gateway has refused it, and otherwise after a few tries.
    pub fn note_failed_resume(&self, is_refused: bool) {
        if is_refused || self.failed_resumes.fetch_add(1, Relaxed) + 1 >= FAILED_RESUMES_MAX {
            self.failed_resumes.store(0, Relaxed);
            self.was_attempted.store(false, Relaxed);
        }
    }

    /// Replaces the coordinator that gets the next attempt, and gives the one before.
    pub fn ask_next(&self, coordinator: Option<usize>) -> Option<usize> {
        std::mem::replace(&mut self.next.lock().expect("nothing panics under this lock"), coordinator)
    }

    /// After a 429, no coordinator is asked before this time.
    pub fn quiet_until(&self) -> Instant {
        *self.quiet_until.lock().expect("nothing panics under this lock")
    }

    pub fn keep_quiet_for(&self, time: Duration) {
        let mut until = self.quiet_until.lock().expect("nothing panics under this lock");
        *until = (Instant::now() + time).max(*until);
    }

    /// The route that resumes this batch. Only an id or a query follows the last `/batches` of its path.
    pub fn upload_path(&self) -> String {
        self.path.rsplit_once("/batches").map(|(queue, rest)| format!("{queue}/uploads{rest}")).unwrap_or_default()
    }

    /// All of the body that has been written.
    pub fn parts(&self) -> Vec<Bytes> {
        match &self.body {
            Body::Whole(body) => vec![body.clone()],
            Body::Open(body) => body.parts(),
        }
    }

    pub fn hedge_delay(&self) -> Duration {
        HEDGE_DELAY + Duration::from_secs_f64(self.bytes() as f64 / UPLOAD_BYTES_PER_S)
    }

    pub fn bytes(&self) -> usize {
        match &self.body {
            Body::Whole(body) => body.len(),
            Body::Open(body) => body.bytes(),
        }
    }

    pub fn is_sealed(&self) -> bool {
        match &self.body {
            Body::Whole(_) => true,
            Body::Open(body) => body.is_sealed(),
        }
    }

    /// Waits until all of the body has been written.
    pub async fn sealed(&self) -> Result<(), Error> {
        match &self.body {
            Body::Whole(_) => Ok(()),
            Body::Open(body) => body.sealed().await,
        }
    }
}
