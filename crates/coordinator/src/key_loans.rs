//! Coordinators lend each other the files of a set of keys, by their digests. So one that finds a set's folder missing opens
//! the set all the same, if any coordinator has it open under any name: journal/causes/keys-by-folder.md.
//!
//! A lender gives only what is on its own disk (`lending`), and the borrower checks each file against its digest.

use std::time::Duration;

use anyhow::ensure;
use axum::body::Body;
use axum::http::{Request, StatusCode};
use bytes::Bytes;
use hyper_util::rt::TokioIo;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use tracing::debug;
use tutti_keys::{FILE_BYTES_MAX, Hash};
use tutti_ledger::Ledger;
use tutti_net::Connector;
use tutti_protocol::KeySetId;

use crate::roster::{CoordinatorRecord, SILENCE_MAX};

const LOAN_TIME_MAX: Duration = Duration::from_secs(15);

/// The other coordinators, as a source of keys.
pub(crate) struct Lenders {
    pub ledger: Ledger,
    pub connector: Connector,
    /// Every coordinator's address, by its number.
    pub addresses: Vec<String>,
}

impl Lenders {
    /// The addresses of the running coordinators that say that they have the set with this manifest open.
    pub fn of(&self, set: Hash) -> Vec<&str> {
        let has_set = |record: CoordinatorRecord| record.open_keys.contains(&KeySetId::of(&set.0));
        let others = self.ledger.health().others.into_iter();
        let lenders =
            others.filter(|(_, peer)| peer.silence < SILENCE_MAX && CoordinatorRecord::of(peer).is_some_and(has_set));
        lenders.filter_map(|(number, _)| Some(self.addresses.get(number as usize)?.as_str())).collect()
    }

    /// One of that set's files, unchecked.
    pub async fn borrow(&self, set: Hash, file: Hash) -> Option<Bytes> {
        for address in self.of(set) {
            match timeout(LOAN_TIME_MAX, self.ask(address, set, file)).await.unwrap_or_else(|late| Err(late.into())) {
                Ok(bytes) => return Some(bytes),
                Err(error) => debug!(address, "cannot borrow a file of keys: {error:#}"),
            }
        }
        None
    }

    async fn ask(&self, address: &str, set: Hash, file: Hash) -> anyhow::Result<Bytes> {
        let stream = self.connector.connect(address).await?;
        let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        let _connection = AbortOnDropHandle::new(tokio::spawn(connection));
        let answer = sender.send_request(Request::get(format!("/key-files/{set}/{file}")).body(Body::empty())?).await?;
        ensure!(answer.status() == StatusCode::OK, "it answers {}", answer.status());
        Ok(axum::body::to_bytes(Body::new(answer.into_body()), FILE_BYTES_MAX).await?)
    }
}
