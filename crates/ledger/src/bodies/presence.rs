//! Asking the members what is true of them now: whether they have a body, and whether they run at all.

use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use super::Holder;
use crate::archive::{Clearance, Freshness};
use crate::schema::{self, Record};
use crate::{BatchId, Error, Ledger};

const POLL_PERIOD: Duration = Duration::from_millis(100);

impl Ledger {
    /// Waits until a saved batch would survive the loss of a disk. Call it before the batch is acknowledged. After an
    /// error the batch is still saved.
    ///
    /// A save counts a member's copy before the batch has a record. If that member is replaced in between, its guard
    /// finds no body to copy, and the member works without one. A guard that starts later does find the record.
    pub async fn wait_for_copies(&self, queue: &str, id: BatchId) -> Result<(), Error> {
        if !self.has_holders() {
            return Ok(());
        }
        if let Some(archive) = &self.archive
            && self.cleared_standings(archive, Freshness::Answer).await?.1 == Clearance::Archived
        {
            return Ok(());
        }
        let Some(record) = self.record::<Record>(&schema::batch(queue, id)).await? else { return Ok(()) };
        let mut copies = FuturesUnordered::new();
        for holder in self.holders() {
            copies.push(wait_until_held(&**holder, queue, record));
        }
        let most = copies.len() / 2 + 1;
        tokio::select! {
            biased;
            _ = copies.by_ref().take(most).count() => Ok(()),
            published = self.wait_until_published(queue, id) => published,
            () = sleep(self.options.deadline) => match self.stored_chunks(queue, id, record).await {
                Ok(None) => Ok(()),
                _ => Err(Error::Unavailable(format!("too few members have the body of batch {id}"))),
            },
        }
    }

    async fn wait_until_published(&self, queue: &str, id: BatchId) -> Result<(), Error> {
        loop {
            sleep(POLL_PERIOD).await;
            if self.is_published(queue, id).await? {
                return Ok(());
            }
        }
    }

    /// Those of `members` whose guards cannot be reached, each with the reason. One that says nothing for `time_max`
    /// may only be slow, and is not among them.
    pub async fn unreachable_members(&self, members: &[usize], time_max: Duration) -> Vec<(usize, String)> {
        let ask = async |member: usize| {
            let holder = self.lanes.get(member)?.holder.as_ref()?;
            let error = timeout(time_max, holder.holds(Vec::new())).await.ok()?.err()?;
            Some((member, error.to_string()))
        };
        join_all(members.iter().copied().map(ask)).await.into_iter().flatten().collect()
    }
}

async fn wait_until_held(holder: &dyn Holder, queue: &str, record: Record) {
    let chunks = Vec::from_iter((0..record.chunks).map(|index| (record.upload.chunk(queue, index), None)));
    while !holder.holds(chunks.clone()).await.is_ok_and(|held| !held.contains(&false)) {
        sleep(POLL_PERIOD).await;
    }
}
