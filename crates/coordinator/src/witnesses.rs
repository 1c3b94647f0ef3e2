//! Workers as witnesses of the ledger.
//!
//! A lone coordinator whose disk is old or empty has forgotten which ids it gave out, and no other coordinator can tell
//! it. So it sends each worker its signed high-water mark, and a worker begins each link with the last that it got.
//!
//! The coordinators of a replicated ledger are each other's witnesses, unless they all go back or are lost with it. So
//! their workers are sent a mark only when an id is given out, and halt only a ledger that has lost what that mark holds.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Mutex, watch};
use tracing::warn;
use tutti_ledger::{Digest, Error, MarkSigner};

use crate::node::Node;

/// How long a coordinator that starts waits for its workers' marks. A worker dials again about twice a second.
pub(crate) const START_WAIT_MAX: Duration = Duration::from_secs(2);
/// How much longer a new id waits for them. Any worker that can be reached has dialled by then, even one that first took
/// 8 s to give its old link up, and 3 s more for a call that got no answer.
pub(crate) const ID_WAIT_MAX: Duration = Duration::from_secs(13);
/// The pause before a mark is compared again with a ledger that did not answer, or is halted.
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// How many marks are remembered as having passed. Workers that were linked at the same time have the same one.
const PASSED_MAX: usize = 64;

pub(crate) struct Witnesses {
    signer: MarkSigner,
    is_embedded: bool,
    /// Whether a worker may know better than this coordinator and its peers, when it starts.
    are_needed: bool,
    /// The workers whose marks have been checked.
    heard: watch::Sender<BTreeSet<String>>,
    /// The digests of marks that need not be compared with a replicated ledger again. It is locked for each comparison, so
    /// that a fleet which dials all at once sends the ledger one read at a time.
    passed: Mutex<BTreeSet<Digest>>,
    /// How an embedded ledger has gone back, if a mark has shown that. A replicated one is restored while coordinators run.
    finding: watch::Sender<Option<Error>>,
}

impl Witnesses {
    /// `key` is the digest of the verifying key. A mark says nothing about the ledger of another key.
    pub async fn new(node: &Node, secret: Digest, key: Digest) -> Result<Self, Error> {
        let (ledger, is_embedded) = (&node.ledger, node.options.ledger.is_empty());
        let secret = blake3::keyed_hash(&secret, &key).into();
        let signer = match is_embedded {
            true => ledger.mark_signer(secret).await?,
            false => ledger.last_ids_signer(secret, node.ledger_identity.subscribe()),
        };
        let are_needed = is_embedded || !ledger.is_known_to_be_used();
        let (heard, passed, finding) = Default::default();
        Ok(Self { signer, is_embedded, are_needed, heard, passed, finding })
    }

    /// Checks the ledger against what a worker remembers. Until that succeeds, the worker must get no order, and no mark
    /// in place of its own.
    pub async fn hear(&self, worker: &str, mark: Option<Bytes>) -> Result<(), Error> {
        let checked = match mark {
            Some(mark) if !self.is_embedded && self.signer.has_seen_ids_of(&mark) => {
                self.wait_until_passed(&mark).await;
                Ok(())
            }
            Some(mark) => self.signer.check(&mark).await,
            None => Ok(()),
        };
        match &checked {
            Ok(()) => {}
            Err(finding @ Error::WentBack(_)) if self.is_embedded => {
                _ = self.finding.send_replace(Some(finding.clone()))
            }
            Err(_) => return checked,
        }
        self.heard.send_if_modified(|heard| heard.insert(worker.to_owned()));
        checked
    }

    /// Nearly every worker shows a mark whose ids this coordinator has seen. Its link stays open while the ledger does not
    /// answer or is halted, since dialling again would cost bytes.
    ///
    /// Such a mark needs to pass only once. From then on, the coordinator's own mark stands for those ids.
    async fn wait_until_passed(&self, mark: &Bytes) {
        let digest = tutti_ledger::digest(mark);
        loop {
            let mut passed = self.passed.lock().await;
            if passed.contains(&digest) {
                return;
            }
            match self.signer.check(mark).await {
                Ok(()) => {
                    if passed.len() >= PASSED_MAX {
                        passed.clear();
                    }
                    passed.insert(digest);
                    return;
                }
                // One damaged entry of the ledger's past must not shut every worker out.
                Err(error @ Error::Damaged(_)) => {
                    return warn!(%error, "cannot compare a worker's mark with the ledger");
                }
                Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// The mark to send a worker that has shown `kept`, once there is one.
    pub async fn first_mark(&self, kept: Option<&Bytes>) -> Bytes {
        self.signer.first(kept).await
    }

    /// The mark to send a worker after `last`, once there is one.
    pub async fn next_mark(&self, last: &Bytes) -> Bytes {
        self.signer.next(Some(last)).await
    }

    /// Waits until this many workers have been heard, or the time is up.
    pub async fn wait_for(&self, workers: u32, time_max: Duration) -> Result<(), Error> {
        if self.are_needed {
            let mut heard = self.heard.subscribe();
            let _ = tokio::time::timeout(time_max, heard.wait_for(|heard| heard.len() >= workers as usize)).await;
        }
        self.finding.borrow().clone().map_or(Ok(()), Err)
    }

    /// Returns once a worker's mark has shown that the ledger has gone back.
    pub async fn finding(&self) -> Error {
        let mut finding = self.finding.subscribe();
        let found = finding.wait_for(Option::is_some).await.expect("this holds the sender");
        found.clone().expect("it was waited for")
    }
}
