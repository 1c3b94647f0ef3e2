//! One coordinator's time as the leader.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::sync::{OnceCell, oneshot};
use tokio::time::{sleep, timeout};
use tutti_records::{Change, NewBatch, Reply, Request, UploadId};

use crate::append::{Appender, Overtaken};
use crate::chain::Chain;
use crate::error::{Error, Result};
use crate::fresh::Freshness;
use crate::heartbeat::Role;
use crate::node::{Bidding, Node};
use crate::outflow::Outflow;
use crate::salvage::keep_salvaging;
use crate::survey::Grace;
use crate::takeover::Takeover;
use crate::tending::Tender;
use crate::tenure::{Answer, Tenure, Told, Work};
use crate::upload::{self, Upload};
use crate::view::View;
use crate::waiting::Signal;
use crate::{predecessor, writer};

/// How long a leader that resigns waits for its last entry, and then for the others to hear that it has resigned.
const RESIGNING_MAX: Duration = Duration::from_millis(500);
const FAREWELL_MAX: Duration = Duration::from_millis(100);

/// The right to write, until another coordinator takes it. Dropping the last clone gives it up.
#[derive(Clone)]
pub struct Term(Arc<Holder>);

struct Holder {
    tenure: Arc<Tenure>,
    freshness: Arc<Freshness>,
    has_shut_out_predecessor: OnceCell<()>,
}

impl Drop for Holder {
    fn drop(&mut self) {
        self.tenure.end(Role::Resigned { epoch: self.tenure.epoch });
    }
}

impl Term {
    /// Begins the term whose confirmed `Term` ends this chain.
    pub(crate) fn begin(node: &Arc<Node>, freshness: &Arc<Freshness>, chain: Arc<Chain>, appender: Appender) -> Term {
        let (epoch, appender) = (chain.state().epoch(), Arc::new(appender));
        node.status.lock().appender = Arc::downgrade(&appender);
        node.is_salvaging.set(chain.is_just_restored());
        node.outflow.change(Outflow::forget_rate);
        node.role.set(Role::Leading { epoch });
        let (work, has_ended, relay, windows, sealed): (Signal<_>, _, _, _, _) = Default::default();
        work.change(|work| *work = Work::carrying(upload::carried(&chain)));
        let told = Mutex::new(Told { chain, listeners: Vec::new() });
        let tenure =
            Arc::new(Tenure { node: node.clone(), epoch, appender, work, told, has_ended, relay, windows, sealed });
        if tenure.work.read(|work| !work.carried.is_empty()) {
            node.spawn(upload::give_up_unclaimed(tenure.clone()));
        }
        node.spawn(serve(tenure.clone(), freshness.clone()));
        Term(Arc::new(Holder { tenure, freshness: freshness.clone(), has_shut_out_predecessor: OnceCell::new() }))
    }

    /// Rises with every term.
    pub fn epoch(&self) -> u64 {
        self.0.tenure.epoch
    }

    /// The ledger as of this term's last confirmed entry.
    pub fn view(&self) -> View {
        self.0.tenure.node.log.view_of(self.0.tenure.chain())
    }

    /// Begins to save a body.
    pub fn upload(&self) -> Upload {
        Upload::begin(self.0.tenure.clone())
    }

    /// As [`Term::upload`], under the name of an upload that this term carries, if that is still to be had. Give it the whole body:
    /// each copy is sent only the chunks that it lacks.
    pub fn resume_upload(&self, id: UploadId) -> Option<Upload> {
        Upload::resume(self.0.tenure.clone(), id)
    }

    /// Carries a request out. The reply is confirmed, or is a fresh answer to a request that changed nothing. If a batch now
    /// waits on the request's body, the archive and most mirrors have shown that body since.
    pub async fn submit(&self, request: Request) -> Result<Reply> {
        if let (Request::Accept(_), Some(slot)) = (&request, self.0.tenure.chain().state().old_slot()) {
            let shut_out = || predecessor::shut_out(&*self.0.tenure.node.copies.archive, slot);
            self.0.has_shut_out_predecessor.get_or_try_init(shut_out).await?;
        }
        let tenure = &self.0.tenure;
        let body = match request {
            Request::Accept(NewBatch { body, .. }) | Request::Body { body, .. } => Some(body),
            _ => None,
        };
        let names = body.and_then(|body| tenure.sealed.lock().get(&body.upload).cloned());
        let reply = submit(tenure, &self.0.freshness, request);
        match body.zip(names) {
            Some((body, names)) => upload::secure(tenure, body, &names, reply).await,
            None => reply.await,
        }
    }

    /// The queues and the waiting batches, and then each change, before any caller or view shows it.
    pub fn changes(&self) -> UnboundedReceiver<Change> {
        let ((sender, receiver), mut told) = (unbounded_channel(), self.0.tenure.told.lock());
        told.chain.state().backlog().into_iter().for_each(|change| drop(sender.send(change)));
        told.listeners.extend((!self.has_ended()).then_some(sender));
        receiver
    }

    /// Passes a value on to later leaders, by the heartbeats and outside the log.
    pub fn set_hint(&self, name: &str, value: Bytes) {
        self.0.tenure.node.mirror.gossip.change(|gossip| {
            let hints = &mut gossip.hints;
            if !self.has_ended() && hints.values.insert(name.into(), value.clone()) != Some(value) {
                hints.version = (self.epoch().max(hints.version.0), hints.version.1 + 1);
            }
        });
    }

    /// Sends the other coordinators a message that the log need not keep. It may be lost, or come twice.
    pub fn relay(&self, message: Bytes) {
        self.0.tenure.relay.push(&self.0.tenure.node, message);
    }

    /// Says that so many bytes are being sent to others than the ledger's copies. The heartbeats may queue behind them.
    pub fn note_sending(&self, bytes: usize) {
        self.0.tenure.node.outflow.change(|outflow| outflow.add(bytes));
    }

    /// Waits for the term's end.
    pub async fn ended(&self) {
        self.0.tenure.ended().await;
    }

    /// Whether the term is over.
    pub fn has_ended(&self) -> bool {
        self.0.tenure.has_ended.get() || self.0.tenure.node.is_closed.get()
    }

    /// Ends the term, and tells the other coordinators, so that one of them bids at once.
    pub async fn resign(&self) {
        let (tenure, node) = (&self.0.tenure, &self.0.tenure.node);
        if tenure.why_not_saving().is_none() {
            tenure.work.change(|work| work.is_resigning = true);
            let _ = timeout(RESIGNING_MAX, tenure.work.until(|work| work.is_at_rest && !work.has_requests())).await;
        }
        tenure.end(Role::Resigned { epoch: tenure.epoch });
        let others = node.copies.mirrors.iter().filter(|link| link.number != node.options.number);
        let _ = timeout(FAREWELL_MAX, join_all(others.map(|link| link.beat(node.heartbeat())))).await;
    }
}

async fn submit(tenure: &Tenure, freshness: &Freshness, request: Request) -> Result<Reply> {
    tenure.why_not_saving().map_or(Ok(()), Err)?;
    let (reply_to, answer) = oneshot::channel();
    tenure.work.change(|work| {
        work.push((request, reply_to));
        if tenure.has_ended.get() {
            work.refuse_all(&Error::Deposed);
        }
    });
    let answer = tokio::select! {
        biased;
        answer = answer => answer.unwrap_or(Err(Error::InDoubt))?,
        () = tenure.node.is_closed.until(|&is| is) => return Err(Error::InDoubt),
    };
    match answer {
        Answer::Confirmed(reply) => Ok(reply),
        Answer::IfStillLeading(reply) => {
            let view = freshness.view().await?;
            // The epoch would not do: a process that runs twice, from a snapshot of its memory, shares that with its twin.
            (view.position() <= tenure.chain().position()).then_some(reply).ok_or(Error::Deposed)
        }
    }
}

/// Runs the term's tasks until the term ends.
async fn serve(tenure: Arc<Tenure>, freshness: Arc<Freshness>) {
    let (node, tender) = (&tenure.node, Tender::of_archive(tenure.node.clone()));
    tokio::select! {
        biased;
        () = tenure.ended() => {}
        Overtaken(why) = writer::write(&tenure) => tracing::info!("the term of epoch {} has ended: {why}", tenure.epoch),
        () = tender.run() => {}
        () = tenure.relay.keep_sending(node) => {}
        () = keep_salvaging(&tenure, |request| submit(&tenure, &freshness, request)) => {}
        () = find_fork(&tenure, &tender) => node.spawn(repair(node.clone())),
    }
    tenure.end(Role::Standby);
    node.wants_survey.set(true);
    ["archive", "archive's packs", "archive's bodies"].into_iter().for_each(|subject| node.warn(subject, None));
}

/// Returns once one copy is known to differ from the others, and every mirror answers. Until then the term serves on.
async fn find_fork(tenure: &Tenure, tender: &Tender) {
    let node = &tenure.node;
    loop {
        sleep(node.options.periods.probe).await;
        let (is_archive_forked, all) = (tender.is_forked.get(), tenure.chain().tip.needs.all());
        if !(is_archive_forked || tenure.appender.is_refused())
            || all.meets(node.reachable().others())
            || node.halt().is_some()
        {
            continue;
        }
        let found = Takeover { copies: &node.copies, log: &node.log, heard: &[] }.survey(Grace::AMPLE).await;
        node.note_survey(&found);
        if let Ok((_, findings)) = found
            && !all.meets(findings.answering().others())
            && (is_archive_forked || findings.takeover_with(findings.answering()).is_none())
        {
            return;
        }
    }
}

async fn repair(node: Arc<Node>) {
    let _bidding = Bidding::begin(&node);
    if let Err(error) = (Takeover { copies: &node.copies, log: &node.log, heard: &[] }).repair().await {
        tracing::warn!("the ledger's copies disagree, and the repair has failed: {error}");
    }
}
