//! What every route under `/v1` is given.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{FromRequestParts, Query, RawPathParams};
use axum::http::Method;
use axum::http::request::Parts;
use serde::de::DeserializeOwned;
use tutti_api::Rewind;
use tutti_ledger::View;
use tutti_records::{
    BatchId, DEFAULT_QUEUE, Digest, Outcome, Progress, QueueName, Refusal, Subject, check_queue_name, checksum,
};

use super::access::{Caller, split_path};
use crate::leader::Leader;
use crate::node::Node;
use crate::problem::Problem;
use crate::upload::{Claim, Terms};

pub(super) const IDEMPOTENCY_KEY: &str = "idempotency-key";

pub(super) type Answer<T> = Result<T, Problem>;

/// This coordinator's term, for the routes behind [`super::forward::to_leader`].
pub(super) type Leading = Extension<Arc<Leader>>;

/// The parameter that overrides a route's refusals.
#[derive(serde::Deserialize)]
pub(super) struct Force {
    #[serde(default)]
    pub force: bool,
}

#[derive(serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Rewinding {
    #[serde(default)]
    rewind: bool,
    rewind_from: Option<String>,
}

/// A request that the caller is allowed to make.
pub(super) struct Call {
    pub node: Arc<Node>,
    pub caller: Caller,
    /// The queue that the path names, or else `default`.
    pub queue: QueueName,
    /// The `{id}` or the `{name}` in the route, if it has one.
    pub item: String,
    pub head: Parts,
    /// That of `queue`. A wait lasts for minutes and a stream for months, and a bad bit can make another queue's name.
    checksum: Digest,
}

impl FromRequestParts<Arc<Node>> for Call {
    type Rejection = Problem;

    async fn from_request_parts(head: &mut Parts, node: &Arc<Node>) -> Answer<Self> {
        let caller = head.extensions.get().cloned().expect("a request under /v1 has a token");
        // The name is taken from the path just as it was when the token was checked.
        let queue: QueueName = split_path(head.uri.path()).unwrap_or_default().0.unwrap_or(DEFAULT_QUEUE).into();
        check_queue_name(&queue).map_err(Problem::not_found)?;
        let parameters = RawPathParams::from_request_parts(head, node).await.map_err(Problem::bad_request)?;
        let item = parameters.iter().find(|&(key, _)| key != "queue").unwrap_or_default().1.to_owned();
        Ok(Call { node: node.clone(), caller, checksum: checksum(&queue), queue, item, head: head.clone() })
    }
}

impl Call {
    /// A view that holds all that was confirmed before this call. It takes no turn, since all who wait share one check.
    pub async fn fresh(&self) -> Answer<View> {
        let view = self.node.ledger.fresh().await?;
        self.check_intact()?;
        Ok(view)
    }

    /// Reads the mirror in the token's turn, and then in everybody's.
    pub async fn read<T>(&self, read: impl Future<Output = Result<T, tutti_ledger::Error>>) -> Answer<T> {
        let answer = self.caller.share.reads.in_turn(self.node.reads.in_turn(read)).await;
        self.check_intact()?;
        answer
    }

    /// How far the queue has come in this view. A removed queue can be read.
    pub fn progress(&self, view: &View) -> Answer<Progress> {
        let standing = view.state().standing(&self.queue);
        self.check_intact()?;
        Ok(standing.ok_or_else(|| Refusal::NoSuchQueue(self.queue.clone()))?.progress)
    }

    /// The outcome of one id in this view, if it has one.
    pub async fn outcome(&self, view: &View, id: BatchId) -> Answer<Option<Outcome>> {
        let earlier = self.read(view.earlier(vec![Subject::Outcome { queue: self.queue.clone(), id }])).await?;
        Ok(view.state().outcome(&earlier, &self.queue, id))
    }

    /// Checks that what has been read under the queue's name was read under the right one.
    pub fn check_intact(&self) -> Answer<()> {
        let damaged = || Problem::unavailable("the request was damaged in a coordinator's memory; ask again").public();
        if checksum(&self.queue) == self.checksum { Ok(()) } else { Err(damaged()) }
    }

    pub fn batch_id(&self) -> Answer<BatchId> {
        self.item.parse().map_err(|_| Problem::bad_request("a batch's id is a whole number"))
    }

    /// What the head of an upload asks for.
    pub fn terms(&self) -> Answer<Terms> {
        let (id, headers) = ((!self.item.is_empty()).then(|| self.batch_id()).transpose()?, &self.head.headers);
        if id == Some(0) {
            return Err(Problem::bad_request("ids count from 1"));
        }
        // A header that is not ASCII is refused as an empty one is.
        let key = headers.get(IDEMPOTENCY_KEY).map(|key| key.to_str().unwrap_or_default().parse());
        let rewind = match self.query()? {
            Rewinding { rewind_from: Some(words), .. } => Rewind::from_words(&words).map_err(Problem::bad_request)?,
            Rewinding { rewind: true, .. } => Rewind::Yes,
            Rewinding { rewind: false, .. } => Rewind::No,
        };
        let claim = if self.head.method == Method::PATCH { Claim::of_resumed(headers) } else { Claim::of(headers) };
        Ok(Terms::new(id, key.transpose().map_err(Problem::bad_request)?, rewind, claim?))
    }

    pub fn query<T: DeserializeOwned>(&self) -> Answer<T> {
        Ok(Query::try_from_uri(&self.head.uri).map_err(Problem::bad_request)?.0)
    }
}
