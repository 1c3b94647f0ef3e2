//! An HTTP client for a Tutti cluster, which rides out the loss of a coordinator.
//!
//! Every request may be sent more than once, to any coordinator: reads change nothing, and a batch names its id, or else
//! carries an idempotency key. So a coordinator that refuses, fails or just stays silent is never waited for; the next
//! one is asked too, and the first real answer wins. `Retry-After` is always honoured.
//!
//! A batch can be sent while it is still being written, with [`Client::open_batch_as`]. The cluster then does about two
//! fifths of the work before the batch ends.
//!
//! This crate knows nothing of circuits or proofs: a batch is bytes, and checking a receipt is the verifier's job.
//! examples/sequencer does all three, and survives its own crashes too.
//!
//! ```no_run
//! use tutti_client::{Client, Rewind, State};
//!
//! # async fn prove(batch: Vec<u8>, token: &str) -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::new(vec!["http://a:7700".parse()?, "http://b:7700".parse()?], token, None)?;
//! client.submit_as(41, batch.into(), Rewind::No).await?;
//! match client.at_least(41).outcome(41).await?.state {
//!     State::Published { proof, .. } => println!("{proof}"),
//!     State::Failed { reason } => eprintln!("{reason}"),
//!     State::Accepted | State::Proving => unreachable!("these are not outcomes"),
//! }
//! # Ok(())
//! # }
//! ```

mod answer;
mod crawl;
mod exchange;
mod follow;
mod hedge;
mod lag;
mod named;
mod open;
mod open_body;
mod progress;
mod queues;
mod request;
mod resume;
mod spare;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use answer::json;
use bytes::Bytes;
pub use follow::Follower;
pub use open_body::BatchWriter;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
pub use queues::QueueSettings;
use request::{Body, Request};
use reqwest::Method;
pub use reqwest::Url;
use serde::de::{self, DeserializeOwned};
pub use tutti_api as api;
use tutti_api::{Acknowledgement, Draining, KeySets, Snapshot, Timeline};
pub use tutti_api::{Batch, FailureCode, Rewind, State, Status};
pub use tutti_protocol::LedgerId;

const CONNECT_TIME_MAX: Duration = Duration::from_secs(5);
/// The kernel probes a quiet connection this often. A machine that has restarted then resets it.
const KEEPALIVE_PERIOD: Duration = Duration::from_secs(1);
/// So many probes in a row may be lost.
const KEEPALIVE_PROBES_MAX: u32 = 30;
const LIVENESS_TIME_MAX: Duration = Duration::from_secs(2);
/// How long one long poll may be held open.
const POLL_TIME_MAX: Duration = Duration::from_secs(20);
/// The least time between two polls that bring nothing new.
const POLL_PAUSE: Duration = Duration::from_millis(100);
/// How many outcomes are read at once, going backwards.
const PAGE_OUTCOMES_MAX: u64 = 100;

/// Why a request got no useful answer.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The client's own settings are wrong.
    #[error("{0}")]
    Settings(String),
    /// The cluster said no.
    #[error(
        "the cluster answered {status}: {detail}{}",
        if *may_have_acted { "; but the request was sent more than once, and may have taken effect" } else { "" }
    )]
    Rejected {
        /// The HTTP status.
        status: u16,
        /// The cluster's explanation.
        detail: String,
        /// Whether another attempt at this request may have been acted on. A batch may then be saved all the same.
        may_have_acted: bool,
    },
    /// The id belongs to another batch, or to the same one with another choice of rewinding.
    #[error(
        "the cluster answered 409: id {batch_id} belongs to another batch, or to this one with another choice of rewinding, \
         so nothing was saved; the last id given out is {last_accepted}"
    )]
    IdIsTaken {
        /// The id that was named.
        batch_id: u64,
        /// The queue's last id.
        last_accepted: u64,
    },
    /// An id before the named one has not been given out. Every copy of the batch has been refused.
    #[error(
        "the cluster answered 409: it cannot save batch {batch_id}, since the last id given out is {last_accepted}; send \
         the batches between first. If it has acknowledged one of those, its ledger has gone back"
    )]
    IdIsAhead {
        /// The id that was named.
        batch_id: u64,
        /// The queue's last id.
        last_accepted: u64,
    },
    /// The chain does not end at the state in [`Rewind::From`].
    #[error(
        "the cluster answered 409: the last proof, that of batch {last_proof}, does not end at the state that the rewind \
         names, so nothing was saved; check that this is the right queue, and read that batch's receipt"
    )]
    ChainEndsElsewhere {
        /// The batch whose proof ends the chain.
        last_proof: u64,
    },
    /// An attempt got no answer, and then no coordinator's certificate could be trusted, or another attempt met a gap in the
    /// ids or another end of the chain. A batch may be saved all the same, now or later.
    #[error("{0}; but an earlier attempt at the request may have taken effect")]
    InDoubt(String),
    /// No coordinator gave an answer in time.
    #[error("no coordinator answered within {} s; the last said: {last}", patience.as_secs())]
    GaveUp {
        /// How long the client kept trying.
        patience: Duration,
        /// The last refusal or failure.
        last: String,
    },
    /// The cluster cannot tell whether this batch was proven.
    #[error(
        "a restore of the ledger has lost batch {batch_id}, which may have been proven. A receipt that was published for \
         it is still valid. If there is none, submit the batch again"
    )]
    OutcomeLost {
        /// Its id.
        batch_id: u64,
    },
    /// The cluster does not have an id that it gave out, or has another outcome for it than it had.
    #[error(
        "the cluster has no batch {batch_id}, or not the one that it had. If it gave that id out, its ledger has gone back \
         or been replaced, and it may give ids out again; see docs/operating/ledger.md"
    )]
    WentBack {
        /// The id.
        batch_id: u64,
    },
    /// An open batch's writer was dropped before it sealed the batch.
    #[error("the batch was abandoned before its seal, so nothing was saved")]
    Abandoned,
    /// The answer is for another request.
    #[error("the answer is not a Tutti coordinator's, so check the URL: {0}")]
    Malformed(#[from] serde_json::Error),
}

impl Error {
    /// Whether this refusal of a batch rests on something that a later batch can change.
    fn may_pass(&self) -> bool {
        matches!(self, Error::IdIsAhead { .. } | Error::ChainEndsElsewhere { .. })
    }

    fn confirms_another_request() -> Self {
        Error::Malformed(de::Error::custom("it confirms another request"))
    }
}

/// A saved batch's id, and what it took to get it.
#[derive(Clone, Copy, Debug)]
pub struct Submitted {
    /// The batch's place in the order.
    pub batch_id: u64,
    /// The id that its idempotency key had until a restore lost that batch. That id may have a proof too.
    pub lost_batch_id: Option<u64>,
    /// How often a coordinator said 429 or 503.
    pub refusals: u32,
    /// How often the batch was sent.
    pub attempts: u32,
}

/// A cluster's API, for the queue `default` unless [`Client::for_queue`] names another. Clones share their connections.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    /// It keeps no connection for a second request.
    unpooled_http: reqwest::Client,
    urls: Arc<[Url]>,
    token: Arc<str>,
    /// What the routes of this client's queue start with.
    queue_prefix: Arc<str>,
    /// The coordinator to ask first.
    preferred: Arc<AtomicUsize>,
    patience: Duration,
    /// An id that the queue is known to have given out, or 0.
    at_least: u64,
    /// The only ledger whose coordinators may answer.
    ledger: Option<LedgerId>,
    underway: named::Underway,
}

impl Client {
    /// A client of the coordinators at `urls`. With `ca_pem`, the cluster's authority, it trusts no other.
    pub fn new(urls: Vec<Url>, token: &str, ca_pem: Option<&[u8]>) -> Result<Self, Error> {
        if urls.is_empty() {
            return Err(Error::Settings("give the URL of at least one coordinator".into()));
        }
        Ok(Client {
            http: http_client(ca_pem, usize::MAX)?,
            unpooled_http: http_client(ca_pem, 0)?,
            urls: urls.into(),
            token: token.trim().into(),
            queue_prefix: "v1".into(),
            preferred: Arc::default(),
            patience: Duration::from_secs(600),
            at_least: 0,
            ledger: None,
            underway: named::Underway::default(),
        })
    }

    /// Sets how long a request is tried before it is given up. Ten minutes unless set.
    pub fn with_patience(self, patience: Duration) -> Self {
        Client { patience, ..self }
    }

    /// The same client, for a caller who knows the ledger's id, which the [`Status`] has. A coordinator of any other ledger
    /// saves nothing for it, and is passed over like one that is down. `None` takes any ledger.
    pub fn with_ledger(self, ledger: Option<LedgerId>) -> Self {
        Client { ledger, ..self }
    }

    /// The same client, for the batches, outcomes, keys and status of another queue.
    pub fn for_queue(self, queue: &str) -> Self {
        Client { queue_prefix: queues::path_of(queue).into(), at_least: 0, ..self }
    }

    /// The same client, for a caller who knows that its queue has given this id out. If the queue has not, every read of it
    /// is [`Error::WentBack`], and never a 404 or a short list.
    pub fn at_least(&self, batch_id: u64) -> Self {
        Client { at_least: batch_id, ..self.clone() }
    }

    /// The same client, with a new connection for each request.
    fn on_new_connections(&self) -> Self {
        Client { http: self.unpooled_http.clone(), ..self.clone() }
    }

    /// Sends a batch until it is saved under the next id. Sending it again under the same `idempotency_key` gives the same
    /// id. Where order matters, use [`Client::submit_as`], or wait for each id before sending the next batch.
    pub async fn submit(&self, batch: Bytes, idempotency_key: &str) -> Result<Submitted, Error> {
        self.submit_with(batch, idempotency_key, Rewind::No).await
    }

    /// [`Client::submit`] for a batch that need not start where the last proof ended, as after a reorg.
    pub async fn submit_rewinding(&self, batch: Bytes, idempotency_key: &str) -> Result<Submitted, Error> {
        self.submit_with(batch, idempotency_key, Rewind::Yes).await
    }

    /// [`Client::submit`] with any choice of rewinding.
    pub async fn submit_with(&self, batch: Bytes, idempotency_key: &str, rewind: Rewind) -> Result<Submitted, Error> {
        let path = self.in_queue(&format!("batches?{}", rewind.to_query()));
        self.send_unnamed(Request::batch(Method::POST, &path, Body::Whole(batch)).with_key(idempotency_key)).await
    }

    async fn send_unnamed(&self, request: Request) -> Result<Submitted, Error> {
        self.send_batch(&request).await.map_err(|error| request.doubt(error))
    }

    async fn send_batch(&self, request: &Request) -> Result<Submitted, Error> {
        let answer = self.send_hedged(request).await?;
        let Acknowledgement { batch_id, lost_batch_id } = serde_json::from_slice(&answer.body)?;
        Ok(Submitted {
            batch_id,
            lost_batch_id,
            refusals: answer.refusals,
            attempts: answer.attempts + request.take_spares(),
        })
    }

    /// Makes a batch fail in its turn. Once this returns `Ok`, the batch has no proof and never will have.
    /// A batch that is published is [`Error::Rejected`] with 409. One that gets no new proof, but may have had one that is
    /// pruned or that a restore has lost, is rejected with 410.
    pub async fn cancel(&self, batch_id: u64) -> Result<(), Error> {
        // A copy of a request may arrive at any time, so none is sent for an id that a later batch could get.
        match self.batch(batch_id).await {
            Ok(_) | Err(Error::Rejected { status: 410, .. }) => {}
            Err(error) => return Err(error),
        }
        let request = Request::post(&self.in_queue(&format!("batches/{batch_id}/cancel")), json::<Acknowledgement>);
        self.send_expecting(&request, Acknowledgement { batch_id, lost_batch_id: None }).await
    }

    /// Waits until a batch is published or failed, for as long as the cluster keeps answering. One that a restore
    /// has lost is neither, so it is [`Error::OutcomeLost`].
    pub async fn outcome(&self, batch_id: u64) -> Result<Batch, Error> {
        let request = Request::long_poll(
            &self.in_queue(&format!("batches/{batch_id}?wait={}", POLL_TIME_MAX.as_secs())),
            json::<Batch>,
            POLL_TIME_MAX,
        );
        loop {
            let batch: Batch = serde_json::from_slice(&self.send_hedged(&request).await?.body)?;
            if batch.lost {
                return Err(Error::OutcomeLost { batch_id });
            }
            if batch.state.is_final() {
                return Ok(batch);
            }
            tokio::time::sleep(POLL_PAUSE).await;
        }
    }

    /// A batch as it stands.
    pub async fn batch(&self, batch_id: u64) -> Result<Batch, Error> {
        self.get(&self.in_queue(&format!("batches/{batch_id}"))).await
    }

    /// The next outcomes after an id, in order. It may be empty.
    pub async fn outcomes_after(&self, batch_id: u64) -> Result<Vec<Batch>, Error> {
        self.get(&self.in_queue(&format!("outcomes?after={batch_id}"))).await
    }

    /// The latest batch that has a proof, unless its outcome has been pruned.
    pub async fn last_proof(&self) -> Result<Option<Batch>, Error> {
        let Status { last_published: mut last, last_pruned, .. } = self.status().await?;
        let mut page_outcomes = 1; // Few at first, since the oldest may be pruned meanwhile.
        while last > last_pruned {
            let after = last.saturating_sub(page_outcomes).max(last_pruned);
            page_outcomes = PAGE_OUTCOMES_MAX.min(2 * page_outcomes);
            // A page of large outcomes has fewer than were asked for.
            let (mut read_to, mut proof) = (after, None);
            while read_to < last {
                let page: Vec<Batch> =
                    self.get(&self.in_queue(&format!("outcomes?after={read_to}&limit={}", last - read_to))).await?;
                read_to = page.last().map_or(last, |batch| batch.batch_id);
                proof = page.into_iter().rfind(|batch| matches!(batch.state, State::Published { .. })).or(proof);
            }
            if proof.is_some() {
                return Ok(proof);
            }
            last = after;
        }
        Ok(None)
    }

    /// The token that this client shows.
    pub fn token(&self) -> &str {
        &self.token
    }

    /// The cluster's health.
    pub async fn status(&self) -> Result<Status, Error> {
        self.get(&self.in_queue("status")).await
    }

    /// Every worker, and every slice of the batches being proven.
    pub async fn snapshot(&self) -> Result<Snapshot, Error> {
        self.get("v1/cluster").await
    }

    /// What happened during a proof. Only the present leader's last few have a timeline, and others get 404.
    pub async fn timeline(&self, batch_id: u64) -> Result<Timeline, Error> {
        self.get(&self.in_queue(&format!("batches/{batch_id}/timeline"))).await
    }

    /// Asks that a worker be given no more work, so that it can be stopped at no cost.
    pub async fn drain(&self, worker: &str) -> Result<(), Error> {
        // A name may hold any character, such as the slash in rack1/host2.
        let path = format!("v1/workers/{}/drain", utf8_percent_encode(worker, NON_ALPHANUMERIC));
        self.send_expecting(
            &Request::change(Method::POST, &path, json::<Draining>),
            Draining { draining: worker.into() },
        )
        .await
    }

    async fn send_expecting<T: DeserializeOwned + PartialEq>(
        &self,
        request: &Request,
        confirmation: T,
    ) -> Result<(), Error> {
        let answer: T = serde_json::from_slice(&self.send_hedged(request).await?.body)?;
        if answer == confirmation { Ok(()) } else { Err(Error::confirms_another_request()) }
    }

    /// Cuts a worker off, and has every coordinator refuse its name for good. It fails if the leader knows no such worker.
    pub async fn revoke(&self, worker: &str) -> Result<tutti_api::Revoked, Error> {
        self.revoke_with(worker, "").await
    }

    /// As [`Client::revoke`], even for a name that the leader does not know.
    pub async fn revoke_by_force(&self, worker: &str) -> Result<tutti_api::Revoked, Error> {
        self.revoke_with(worker, "?force=true").await
    }

    /// As [`Client::revoke_by_force`], even for a name that looks like a token. Every reader will see that name.
    pub async fn revoke_though_like_a_token(&self, worker: &str) -> Result<tutti_api::Revoked, Error> {
        self.revoke_with(worker, "?force=true&not-a-token=true").await
    }

    async fn revoke_with(&self, worker: &str, query: &str) -> Result<tutti_api::Revoked, Error> {
        let worker = utf8_percent_encode(worker, NON_ALPHANUMERIC);
        let request = Request::post(&format!("v1/workers/{worker}/revoke{query}"), json::<tutti_api::Revoked>);
        Ok(serde_json::from_slice(&self.send_hedged(&request).await?.body)?)
    }

    /// Every set of keys that the cluster has had, and how far the workers have got with the next.
    pub async fn key_sets(&self) -> Result<KeySets, Error> {
        self.get(&self.in_queue("keys")).await
    }

    /// The queue's current verifying key, as `0x` and hex. A removed queue keeps its last.
    pub async fn verifying_key(&self) -> Result<String, Error> {
        let answer = self.send_hedged(&Request::get(&self.in_queue("key"), answer::keys)).await?;
        Ok(String::from_utf8_lossy(&answer.body).into())
    }

    /// The verifying key of each size of the queue's current keys, the smallest first.
    pub async fn verifying_keys(&self) -> Result<Vec<String>, Error> {
        let answer = self.send_hedged(&Request::get(&self.in_queue("verifying-keys"), answer::keys)).await?;
        Ok(String::from_utf8_lossy(&answer.body).lines().map(str::to_owned).collect())
    }

    /// Has the workers fetch the keys in this folder of the key store, ahead of a switch.
    pub async fn add_keys(&self, name: &str) -> Result<(), Error> {
        self.change_keys(name, "add").await
    }

    /// [`Client::add_keys`], even for test keys after real ones, or keys with another chain id, curve or choice of blobs.
    pub async fn force_add_keys(&self, name: &str) -> Result<(), Error> {
        self.change_keys(name, "add?force=true").await
    }

    /// Saves new batches under these keys from now on. Without `force`, it first waits until the workers hold them.
    pub async fn switch_keys(&self, name: &str, force: bool) -> Result<(), Error> {
        self.change_keys(name, &format!("switch?force={force}")).await
    }

    /// Takes these keys out of service, and off the workers' disks.
    pub async fn remove_keys(&self, name: &str) -> Result<(), Error> {
        self.change_keys(name, "remove").await
    }

    async fn change_keys(&self, name: &str, step: &str) -> Result<(), Error> {
        let name = utf8_percent_encode(name, NON_ALPHANUMERIC);
        let request = Request::change(Method::POST, &self.in_queue(&format!("keys/{name}/{step}")), answer::empty);
        self.send_hedged(&request).await.map(drop)
    }

    /// The path of one of this client's queue's routes, such as `status`.
    pub fn in_queue(&self, route: &str) -> String {
        format!("{}/{route}", self.queue_prefix)
    }

    fn is_in_queue(&self, path: &str) -> bool {
        let route = path.strip_prefix(&self.in_queue(""));
        route.is_some_and(|route| !route.starts_with("queues") && !route.starts_with("cluster"))
    }

    /// Any route that returns JSON, such as `v1/status`, as any type.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        Ok(serde_json::from_slice(&self.send_hedged(&Request::get(path, json::<T>)).await?.body)?)
    }

    /// The coordinators that do not answer a liveness check.
    pub async fn unreachable(&self) -> Vec<Url> {
        self.failing(Request::get("healthz", answer::ok)).await
    }

    /// The coordinators that do not answer, or cannot use the ledger.
    pub async fn unready(&self) -> Vec<Url> {
        self.failing(Request::get("readyz", answer::ok)).await
    }

    async fn failing(&self, request: Request) -> Vec<Url> {
        let check = async |k: usize| match tokio::time::timeout(LIVENESS_TIME_MAX, self.attempt(k, &request)).await {
            Ok((_, Ok(_))) => None,
            _ => Some(self.urls[k].clone()),
        };
        futures::future::join_all((0..self.urls.len()).map(check)).await.into_iter().flatten().collect()
    }
}

fn http_client(ca_pem: Option<&[u8]>, idle_connections_max: usize) -> Result<reqwest::Client, Error> {
    // This fails only if the program has already chosen a provider, which serves as well.
    #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds with only a C compiler")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let builder = || {
        reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .connect_timeout(CONNECT_TIME_MAX)
            .pool_max_idle_per_host(idle_connections_max)
            .tcp_keepalive(KEEPALIVE_PERIOD)
            .tcp_keepalive_interval(KEEPALIVE_PERIOD)
            .tcp_keepalive_retries(KEEPALIVE_PROBES_MAX)
    };
    let client = match ca_pem {
        Some(pem) => match reqwest::Certificate::from_pem_bundle(pem) {
            Ok(ca) if ca.is_empty() => return Err(Error::Settings("the CA file has no certificate in PEM".into())),
            ca => ca.and_then(|ca| builder().tls_certs_only(ca).build()),
        },
        // A machine with no authorities installed can still speak plain HTTP.
        None => builder().build().or_else(|_| builder().tls_certs_only([]).build()),
    };
    client.map_err(|error| Error::Settings(format!("cannot set up TLS, so check the CA file: {error}")))
}
