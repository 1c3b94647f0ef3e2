//! Listing, adding, changing and removing a cluster's queues.

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::Method;
use tutti_api::{Fit, Queue, Status};

use crate::request::Request;
use crate::{Client, Error, answer};

/// What is escaped in a name. The hyphen is not, since a queue's name is matched as it stands in the path.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-');

/// What to set for a queue. A setting that is `None` stays as it is, or for a new queue follows the coordinators' flag.
#[derive(Clone, Debug, Default)]
pub struct QueueSettings {
    /// The folder of a new queue's keys in the key store, if that is not the queue's name.
    pub keys: Option<String>,
    /// How often a batch is expected, in seconds.
    pub cadence: Option<u32>,
    /// The wait that batches should stay under, in seconds.
    pub deadline: Option<u32>,
    /// Whether the queue gets only the time that others leave.
    pub background: Option<bool>,
    /// With this many batches waiting for their proofs, new ones are refused.
    pub backlog_max: Option<u32>,
    /// How many of the latest outcomes are kept.
    pub keep_outcomes: Option<u64>,
    /// Only say whether the queue would fit.
    // This and the next two are off for the reasons beside the flags of `tutti queue add`, in
    // crates/tutti/src/commands/queue.rs, which say what each gains and when to use it. See journal/admission.md and
    // journal/bugs/restore-forgets-a-queue.md.
    pub dry_run: bool,
    /// Make the change even if the queue does not fit.
    pub force: bool,
    /// No queue of this name has given out an id that the ledger lacks. A restored ledger adds an unknown or a removed
    /// name only if it is told so.
    pub new: bool,
}

impl QueueSettings {
    fn to_query(&self) -> String {
        let mut pairs = vec![format!("dry_run={}", self.dry_run), format!("force={}", self.force)];
        pairs.extend(self.keys.as_ref().map(|keys| format!("keys={}", utf8_percent_encode(keys, ESCAPED))));
        pairs.extend(self.cadence.map(|seconds| format!("cadence={seconds}")));
        pairs.extend(self.deadline.map(|seconds| format!("deadline={seconds}")));
        pairs.extend(self.background.map(|is_background| format!("background={is_background}")));
        pairs.extend(self.backlog_max.map(|batches| format!("backlog_max={batches}")));
        pairs.extend(self.keep_outcomes.map(|outcomes| format!("keep_outcomes={outcomes}")));
        pairs.extend(self.new.then(|| "new=true".to_owned()));
        pairs.join("&")
    }
}

impl Client {
    /// Every queue that the token is for, the oldest first.
    pub async fn queues(&self) -> Result<Vec<Queue>, Error> {
        self.get("v1/queues").await
    }

    /// As [`Client::status`], but with nothing of the other queues. It is as quick with a thousand queues as with one.
    pub async fn status_alone(&self) -> Result<Status, Error> {
        self.get(&self.in_queue("status?alone=true")).await
    }

    /// The status of this client's queue. If that is gone, or is not the token's, it is that of the oldest queue which
    /// the token is for. `None` if there is no such queue either.
    pub async fn status_of_any_queue(&self) -> Result<Option<Status>, Error> {
        match self.status().await {
            Err(Error::Rejected { status: 403 | 404, .. }) => match self.queues().await?.first() {
                Some(oldest) => self.clone().for_queue(&oldest.name).status().await.map(Some),
                None => Ok(None),
            },
            status => status.map(Some),
        }
    }

    /// Adds a queue. One that does not fit is rejected with 409, unless it is forced.
    pub async fn add_queue(&self, name: &str, settings: &QueueSettings) -> Result<Fit, Error> {
        self.change_queue(Method::PUT, name, settings).await
    }

    /// Changes some of a queue's settings.
    pub async fn set_queue(&self, name: &str, settings: &QueueSettings) -> Result<Fit, Error> {
        self.change_queue(Method::PATCH, name, settings).await
    }

    /// Takes a queue out of service. One that has saved batches is rejected with 409.
    pub async fn remove_queue(&self, name: &str) -> Result<(), Error> {
        self.send_hedged(&Request::change(Method::DELETE, &path_of(name), answer::empty)).await.map(drop)
    }

    async fn change_queue(&self, method: Method, name: &str, settings: &QueueSettings) -> Result<Fit, Error> {
        let request =
            Request::change(method, &format!("{}?{}", path_of(name), settings.to_query()), answer::json::<Fit>);
        Ok(serde_json::from_slice(&self.send_hedged(&request).await?.body)?)
    }
}

pub(crate) fn path_of(queue: &str) -> String {
    format!("v1/queues/{}", utf8_percent_encode(queue, ESCAPED))
}
