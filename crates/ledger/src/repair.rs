//! Finding damaged copies, reading around them, and repairing them.
//!
//! Each replica of a store holds its own copy of every value, and neither engine checks what it reads back. A read that
//! fails its checksum or digest is tried on the other replicas. The good value is then written again in the ordinary
//! way, which replaces every copy.
//!
//! Only values that never change are written again. A compare-and-set cannot protect the others from a newer write,
//! since it would fail on just the replica that needs it. Their cure is to restart that member, which copies afresh.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::bodies::Chunk;
use crate::census::Census;
use crate::ledger::PAGE_ENTRIES_MAX;
use crate::pages::Pages;
use crate::schema::{self, Record, SEAT, Standing};
use crate::store::{Key, Transaction, only};
use crate::{BatchId, Error, Ledger, Progress, QueueName};

const COPY_TIME_MAX: Duration = Duration::from_secs(5);

type Entries = Vec<(Key, Bytes)>;

/// A damaged copy that [`Ledger::scrub`] has found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Damage {
    /// Whose copy it is: the member's place in the list.
    pub replica: usize,
    /// What is damaged.
    pub item: Item,
}

/// What the ledger checks as one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item {
    /// The body of a batch that waits.
    Body(QueueName, BatchId),
    /// The value under any other key.
    Value(Key),
}

impl fmt::Display for Damage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "member {} has a damaged copy of ", self.replica)?;
        match &self.item {
            Item::Body(queue, id) => write!(f, "the body of batch {id} of `{queue}`; run `tutti ledger repair`"),
            Item::Value(key) if schema::is_written_once(key) => write!(f, "{key}; run `tutti ledger repair`"),
            Item::Value(key) => write!(f, "{key}; restart that member, and it copies the ledger afresh"),
        }
    }
}

impl Ledger {
    /// Reads every replica's copy of everything, and lists what is damaged or missing. It changes nothing.
    pub async fn scrub(&self) -> Result<Vec<Damage>, Error> {
        Ok(self.scrub_each().await?.into_iter().collect::<Result<Vec<_>, _>>()?.concat())
    }

    /// [`Ledger::scrub`] for each replica by itself, so that one which does not answer hides no other's damage.
    pub async fn scrub_each(&self) -> Result<Vec<Result<Vec<Damage>, Error>>, Error> {
        match self.check_format().await {
            Ok(()) | Err(Error::Damaged(_)) => {} // The damage is listed below.
            Err(error) => return Err(error),
        }
        let scrub = |replica| async move {
            Ok(self.scrub_replica(replica).await?.into_iter().map(|item| Damage { replica, item }).collect())
        };
        Ok(join_all((0..self.store.replicas()).map(scrub)).await)
    }

    async fn scrub_replica(&self, replica: usize) -> Result<Vec<Item>, Error> {
        let (mut damaged, mut census) = (Vec::new(), Census::default());
        let expected = self.expected_progress().await?;
        for keys in schema::checksummed_keys() {
            let note = |page: Entries| {
                damaged.extend(unsound(&page).cloned().map(Item::Value));
                page.iter().for_each(|(key, _)| census.note(key));
            };
            self.scan_replica(replica, keys, PAGE_ENTRIES_MAX, note).await?;
        }
        for (queue, progress) in expected {
            let last_pruned = match self.record(&schema::pruned(&queue)).await {
                Err(Error::Damaged(_)) => continue,
                last_pruned => last_pruned?.unwrap_or(0),
            };
            damaged.extend(census.missing(&queue, progress, last_pruned).into_iter().map(Item::Value));
        }
        // A damaged record is on the list by now. It hides its queue's bodies only if no replica has it whole.
        for (queue, standing) in self.standings().await? {
            let Ok(Standing { progress, .. }) = standing else { continue };
            let backlog = match self.backlog(&queue, progress).await {
                Err(Error::Damaged(_)) => continue,
                backlog => backlog?,
            };
            for (id, record) in backlog {
                if !self.has_body(replica, &queue, record).await? && !self.is_published(&queue, id).await? {
                    damaged.push(Item::Body(queue.clone(), id));
                }
            }
        }
        Ok(damaged)
    }

    async fn has_body(&self, replica: usize, queue: &str, record: Record) -> Result<bool, Error> {
        if is_body(&self.chunks_on(replica, queue, record).await?, record) {
            return Ok(true);
        }
        let Some(holder) = self.holders().nth(replica) else { return Ok(false) };
        // A member that was not among the first to save a body copies it a moment later.
        let deadline = Instant::now() + COPY_TIME_MAX;
        while self.chunks_of(&**holder, queue, record).await?.is_none() {
            if Instant::now() > deadline {
                return Ok(false);
            }
            sleep(COPY_TIME_MAX / 10).await;
        }
        Ok(true)
    }

    /// How far each queue has come, or the default if that cannot be read.
    pub(crate) async fn expected_progress(&self) -> Result<BTreeMap<QueueName, Progress>, Error> {
        let added = self.queue_records().await?.into_iter().filter(|(_, record)| record.is_ok());
        let mut expected = BTreeMap::from_iter(added.map(|(queue, _)| (queue, Progress::default())));
        let standings = self.standings().await?.into_iter();
        expected.extend(standings.filter_map(|(queue, standing)| Some((queue, standing.ok()?.progress))));
        Ok(expected)
    }

    /// Writes an item again from a good copy, if there is one and the item never changes. A scrub shows what is left.
    pub async fn repair(&self, item: &Item) -> Result<(), Error> {
        match item {
            Item::Body(queue, id) => match self.record::<Record>(&schema::batch(queue, *id)).await? {
                Some(record) => self.repair_body(queue, *id, record).await,
                None => Ok(()),
            },
            Item::Value(key) => self.value_from_replicas(key).await.map(drop),
        }
    }

    async fn repair_body(&self, queue: &str, id: BatchId, record: Record) -> Result<(), Error> {
        let Ok(Some(chunks)) = self.held_chunks(queue, record).await else {
            return self.chunks_from_replicas(queue, id, record).await.map(drop);
        };
        let named = |(index, bytes)| Chunk::new(record.upload.chunk(queue, index), bytes);
        let chunks = &Vec::from_iter((0..).zip(chunks).map(named));
        // A holder that does not answer must keep no other from getting all of the body.
        let puts = Vec::from_iter(self.holders().map(|holder| async move {
            for chunk in chunks {
                self.retry(|| holder.put(chunk.clone())).await?;
            }
            Ok(())
        }));
        join_all(puts).await.into_iter().collect()
    }

    /// Replaces each value that fails its checksum by another replica's, if one has it whole.
    pub(crate) async fn replace_damaged(&self, entries: &mut Entries) -> Result<(), Error> {
        for (key, value) in entries {
            // Transactions check keys such as `seat`, so a replica with a bad copy of one has begun to
            // diverge from the others. That must stay an error until the member is restarted.
            if self.store.replicas() > 1
                && schema::is_never_checked(key)
                && schema::verify_checksum(key, value).is_err()
            {
                *value = self.value_from_replicas(key).await?.unwrap_or_default();
            }
        }
        Ok(())
    }

    async fn value_from_replicas(&self, key: &str) -> Result<Option<Bytes>, Error> {
        let fence = self.present_fence().await?;
        let reads = (0..self.store.replicas()).map(|replica| self.store.read_replica(replica, only(key), 1));
        let mut copies = join_all(reads).await.into_iter().flatten().flatten();
        let Some((_, good)) = copies.find(|(key, value)| schema::verify_checksum(key, value).is_ok()) else {
            return Ok(None);
        };
        if schema::is_written_once(key) {
            self.rewrite(&fence, key, &good).await;
        }
        Ok(Some(good))
    }

    /// The chunks from whichever replica of the store has the body whole; `None` if its outcome has been published meanwhile.
    pub(crate) async fn chunks_from_replicas(
        &self,
        queue: &str,
        id: BatchId,
        record: Record,
    ) -> Result<Option<Vec<Bytes>>, Error> {
        let fence = self.present_fence().await?;
        let copies = join_all((0..self.store.replicas()).map(|replica| self.chunks_on(replica, queue, record))).await;
        if self.is_published(queue, id).await? {
            return Ok(None);
        }
        let Some(good) = copies.iter().flatten().find(|chunks| is_body(chunks, record)) else {
            return Err(match copies.iter().position(Result::is_err) {
                Some(silent) => Error::Unavailable(format!("only member {silent} may have batch {id} undamaged")),
                None => Error::BodyLost(queue.into(), id),
            });
        };
        for (index, chunk @ (key, value)) in good.iter().enumerate() {
            // If the batch is published just now, this brings a chunk back, and the leader's next sweep deletes it.
            if copies.iter().flatten().any(|chunks| chunks.get(index) != Some(chunk)) {
                self.rewrite(&fence, key, value).await;
            }
        }
        Ok(Some(good.iter().map(|(_, chunk)| chunk.clone()).collect()))
    }

    /// A transaction that fails once the seat has changed, so that a late repair cannot reach a restored ledger.
    async fn present_fence(&self) -> Result<Transaction, Error> {
        let seat = self.retry(|| self.store.read(only(SEAT), 1)).await?.pop();
        Ok(Transaction::default().check(SEAT, seat.map(|(_, seat)| seat)))
    }

    /// A repair that fails does not fail the read that has found a good copy.
    async fn rewrite(&self, fence: &Transaction, key: &str, good: &Bytes) {
        if self.commit(&fence.clone().put(key, good.clone())).await == Ok(true) {
            tracing::warn!(key, "repaired a member's damaged copy from another's; test the members' disks and memory");
        } else {
            tracing::warn!(key, "a member's copy is damaged, and another's was used; run `tutti ledger repair`");
        }
    }

    async fn chunks_on(&self, replica: usize, queue: &str, record: Record) -> Result<Entries, Error> {
        let mut chunks = Vec::new();
        let keys = record.upload.until(queue, record.upload.next());
        self.scan_replica(replica, keys, self.options.chunks_in_flight, |page| chunks.extend(page)).await?;
        Ok(chunks)
    }

    /// Passes one replica's entries to `take`, a page at a time.
    async fn scan_replica(
        &self,
        replica: usize,
        keys: Range<Key>,
        page_entries: usize,
        mut take: impl FnMut(Entries),
    ) -> Result<(), Error> {
        let mut pages = Pages::new(keys, page_entries);
        while let Some(keys) = pages.range() {
            let page = self.retry(|| self.store.read_replica(replica, keys.clone(), page_entries)).await?;
            pages.advance(&page);
            take(page);
        }
        Ok(())
    }
}

/// The keys whose values fail their checksums.
fn unsound(entries: &Entries) -> impl Iterator<Item = &Key> {
    entries.iter().filter(|(key, value)| schema::verify_checksum(key, value).is_err()).map(|(key, _)| key)
}

fn is_body(chunks: &Entries, record: Record) -> bool {
    record.is_body(chunks.iter().map(|(_, chunk)| chunk))
}
