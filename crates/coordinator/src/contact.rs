//! Staying in contact with the ledger.
//!
//! Every coordinator reads the ledger's progress a few times a second, whether or not a client asks. So a standby's
//! high-water mark is as fresh as the leader's, and a ledger that has gone back is halted as soon as it answers.
//! When the reads stop succeeding, contact is broken: waiting clients are sent away, and `/readyz` says 503.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use tracing::{error, info, warn};
use tutti_ledger::{Digest, Error};

use crate::node::{Node, RETRY_PAUSE};

const POLL_PERIOD: Duration = Duration::from_millis(250);
/// How often a standby looks for new outcomes while a client waits for one.
const OUTCOME_POLL_PERIOD: Duration = Duration::from_millis(50);
/// After this long without an answer, contact is broken. An election among the ledger's members takes about a second.
const SILENCE_MAX: Duration = Duration::from_secs(3);
/// The time that the other coordinators get to halt a ledger that has gone back, before one that has been out of
/// contact, and so may not know, relies on it. They need one poll.
const OBJECTION_TIME: Duration = Duration::from_secs(2);

pub(crate) struct Contact {
    /// Zero with an embedded ledger, where there is nobody to object.
    objection_time: Duration,
    unbroken: Mutex<Option<Span>>,
}

/// The first and the last of a series of answers, with no break between them.
#[derive(Clone, Copy)]
struct Span {
    first: Instant,
    last: Instant,
}

impl Contact {
    pub fn new(has_peers: bool) -> Self {
        Contact { objection_time: if has_peers { OBJECTION_TIME } else { Duration::ZERO }, unbroken: Mutex::default() }
    }

    /// Returns once the other coordinators have had their time to object. Call it just after the ledger has answered.
    pub async fn await_objections(&self) {
        let since = self.span().map_or_else(Instant::now, |span| span.first);
        sleep_until(since + self.objection_time).await;
    }

    /// Whether the ledger has answered in the last few seconds, and had not gone back.
    pub fn is_working(&self) -> bool {
        self.span().is_some()
    }

    /// Returns once contact is broken. Call it just after the ledger has answered.
    pub async fn broken(&self) -> Error {
        sleep(SILENCE_MAX).await;
        while let Some(span) = self.span() {
            sleep_until(span.last + SILENCE_MAX).await;
        }
        Error::Unavailable(format!("this coordinator has not heard from it for {SILENCE_MAX:?}; ask another"))
    }

    /// The present span, unless contact is broken.
    fn span(&self) -> Option<Span> {
        self.lock().filter(|span| span.last.elapsed() < SILENCE_MAX)
    }

    fn note_answer(&self) {
        let last = Instant::now();
        let first = self.span().map_or(last, |span| span.first);
        *self.lock() = Some(Span { first, last });
    }

    fn lock(&self) -> MutexGuard<'_, Option<Span>> {
        self.unbroken.lock().expect("no holder of the lock panics")
    }
}

/// Waits until the ledger answers, and checks that it belongs to the verifying key with this digest.
///
/// A replicated ledger that has gone back is no error here: the coordinator runs, to tell its clients what is wrong.
/// An embedded one is, since its file must be free for the restore.
pub(crate) async fn establish(node: &Node, key: Digest, is_embedded: bool) -> Result<(), Error> {
    loop {
        match node.ledger.bind(key).await {
            Ok(()) => break,
            Err(Error::WentBack(_)) if !is_embedded => return Ok(()),
            Err(error @ (Error::Unavailable(_) | Error::Full)) => warn!("{}", explain(node, &error)),
            Err(error) => return Err(error),
        }
        sleep(RETRY_PAUSE).await;
    }
    node.contact.note_answer();
    Ok(())
}

/// Reads the ledger's progress for ever.
pub(crate) async fn keep(node: Arc<Node>, key: Digest) {
    let mut trouble = None;
    loop {
        let is_awaited = node.published.receiver_count() > 0 && node.leader().is_none();
        sleep(if is_awaited { OUTCOME_POLL_PERIOD } else { POLL_PERIOD }).await;
        let error = poll(&node, key, trouble.is_some()).await.err();
        if matches!(error, Some(Error::WentBack(_))) {
            node.published.send_replace(0); // The restore may take outcomes back.
        }
        let explanation = error.map(|error| explain(&node, &error));
        match &explanation {
            _ if explanation == trouble => {}
            Some(explanation) => error!("{explanation}"),
            None => info!("the ledger works again"),
        }
        trouble = explanation;
    }
}

fn explain(node: &Node, error: &Error) -> String {
    node.ledger_outage().filter(|_| matches!(error, Error::Unavailable(_))).unwrap_or_else(|| error.to_string())
}

async fn poll(node: &Node, key: Digest, had_trouble: bool) -> Result<(), Error> {
    if had_trouble || node.contact.span().is_none() {
        node.ledger.bind(key).await?; // Another ledger may have taken its place meanwhile.
    }
    node.note_published(node.ledger.progress().await?.last_published);
    node.contact.note_answer();
    Ok(())
}
