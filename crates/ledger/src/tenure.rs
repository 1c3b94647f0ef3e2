//! What a term's writer, its uploads and its callers share.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::oneshot;
use tutti_records::{Change, Edit, Reply, Request, UploadId};

use crate::append::Appender;
use crate::body::Names;
use crate::chain::Chain;
use crate::error::{Error, Result};
use crate::heartbeat::Role;
use crate::node::Node;
use crate::relay::Relay;
use crate::waiting::Signal;
use crate::window::Window;

pub struct Tenure {
    pub node: Arc<Node>,
    pub epoch: u64,
    pub appender: Arc<Appender>,
    pub work: Signal<Work>,
    pub told: Mutex<Told>,
    pub has_ended: Signal<bool>,
    pub relay: Relay,
    /// Each mirror's, by its number, and the archive's.
    pub windows: Mutex<BTreeMap<Option<u8>, Arc<Window>>>,
    /// The objects of each body that is sealed, and may still be accepted.
    pub sealed: Mutex<BTreeMap<UploadId, Names>>,
}

/// The term's last confirmed entry, and those who hear of each change.
pub struct Told {
    pub chain: Arc<Chain>,
    pub listeners: Vec<UnboundedSender<Change>>,
}

pub enum Answer {
    /// The reply follows from an entry that has been confirmed since the request came.
    Confirmed(Reply),
    /// The request changed nothing. The reply holds if nobody else has led meanwhile.
    IfStillLeading(Reply),
}

pub type Waiting = (Request, oneshot::Sender<Result<Answer>>);

#[derive(Default)]
pub struct Work {
    /// By their queues, so that no queue holds up the others.
    requests: BTreeMap<String, VecDeque<Waiting>>,
    /// The queue that was served last.
    served: String,
    /// Whether the writer has nothing in hand, and its last entry needs no `Note`.
    pub is_at_rest: bool,
    /// Whether the term waits for that, to end.
    pub is_resigning: bool,
    next_upload: u64,
    open_uploads: BTreeSet<u64>,
    /// The uploads of earlier terms that this one carries. Its own have higher numbers.
    pub carried: Vec<UploadId>,
    /// Those of them that nobody has resumed. They count as open.
    pub unclaimed: Vec<UploadId>,
    /// The uploads that have ended since the last `Drop`.
    pub ended_uploads: Vec<u64>,
}

impl Work {
    pub fn carrying(carried: Vec<UploadId>) -> Work {
        let open_uploads = BTreeSet::from_iter(carried.iter().map(|upload| upload.number));
        let next_upload = open_uploads.last().map_or(0, |last| last + 1);
        Work { next_upload, open_uploads, unclaimed: carried.clone(), carried, ..Work::default() }
    }

    pub fn push(&mut self, waiting: Waiting) {
        self.requests.entry(waiting.0.queue().unwrap_or_default().into()).or_default().push_back(waiting);
    }

    pub fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    /// The oldest request of the next queue in turn.
    pub fn pop(&mut self) -> Option<Waiting> {
        let later = self.requests.range::<String, _>((Excluded(&self.served), Unbounded));
        self.served = later.chain(&self.requests).next()?.0.clone();
        let requests = self.requests.get_mut(&self.served)?;
        let waiting = requests.pop_front();
        if requests.is_empty() {
            self.requests.remove(&self.served);
        }
        waiting
    }

    pub fn refuse_all(&mut self, error: &Error) {
        for (_, reply) in std::mem::take(&mut self.requests).into_values().flatten() {
            let _ = reply.send(Err(error.clone()));
        }
    }

    pub fn open_upload(&mut self) -> u64 {
        self.open_uploads.insert(self.next_upload);
        self.next_upload += 1;
        self.next_upload - 1
    }

    pub fn end_upload(&mut self, number: u64) {
        self.open_uploads.remove(&number);
        self.ended_uploads.push(number);
    }

    /// The edit that rules out every upload that has ended.
    pub fn drop_ended(&mut self) -> Edit {
        self.ended_uploads.clear();
        Edit::Drop { below: self.next_upload, spared: self.open_uploads.iter().copied().collect() }
    }
}

impl Tenure {
    pub fn chain(&self) -> Arc<Chain> {
        self.told.lock().chain.clone()
    }

    pub async fn ended(&self) {
        tokio::select! {
            biased;
            () = self.has_ended.until(|&has| has) => {}
            () = self.node.is_closed.until(|&is| is) => {}
        }
    }

    /// Ends the term. `then` is what the coordinator's heartbeats say from now on.
    pub fn end(&self, then: Role) {
        self.has_ended.set(true);
        self.work.change(|work| work.refuse_all(&Error::Deposed));
        self.told.lock().listeners.clear();
        if self.node.role.get() == (Role::Leading { epoch: self.epoch }) {
            self.node.status.lock().appender = Default::default();
            self.node.role.set(then);
        }
    }

    /// Why a request would not be saved now.
    pub fn why_not_saving(&self) -> Option<Error> {
        if self.has_ended.get() || self.node.is_closed.get() {
            Some(Error::Deposed)
        } else {
            self.node.why_not_saving()
        }
    }
}
