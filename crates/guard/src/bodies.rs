//! The bodies of waiting batches, which a member keeps as files beside etcd's copy.
//!
//! ```text
//! bodies/         the member's chunks
//! etcd/bodies/    second names for those that it had when etcd last stopped; they go wherever that copy goes
//! ```
//!
//! The ledger that a member joins may have gone back. It would then have bodies deleted or overwritten that only this
//! member's old copy names. So that copy gets its second names before any chunk is put or deleted.

use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use futures::FutureExt;
use tokio::sync::watch;
use tokio::time::sleep;
use tutti_ledger::bodies::{BodyFiles, Chunk, Holder, Keeper};
use tutti_ledger::store::{Key, StoreError};
use tutti_ledger::{BatchId, Ledger};

use crate::copies::Copies;
use crate::plan::Report;
use crate::{Error, Options};

/// How long a body that was saved without this member may be without its copy here.
const KEEPING_PERIOD: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

pub struct Bodies {
    files: BodyFiles,
    with_copy: BodyFiles,
    /// Whether chunks may be put and deleted, since no copy that could need them lacks its second names.
    is_open: AtomicBool,
    ledger: Ledger,
    report: watch::Sender<Report>,
}

impl Bodies {
    pub fn new(options: &Options, copies: &Copies, ledger: Ledger, report: watch::Sender<Report>) -> Self {
        let [files, with_copy] = [&options.data_dir, &copies.in_use()].map(|dir| BodyFiles::new(dir.join("bodies")));
        Self { files, with_copy, is_open: false.into(), ledger, report }
    }

    /// Call it once, before the guard answers anyone.
    pub async fn tidy(&self) {
        if let Err(error) = self.files.delete_partial().await {
            tracing::warn!(%error, "cannot delete the chunks that were left half written");
        }
    }

    pub fn is_open(&self) -> bool {
        self.is_open.load(SeqCst)
    }

    /// Call it when etcd has stopped.
    pub fn close(&self) {
        self.is_open.store(false, SeqCst);
    }

    /// Has the copy in use keep the bodies, whatever becomes of that copy, and then takes chunks again.
    pub async fn open(&self, copies: &Copies) -> io::Result<()> {
        if !self.is_open() && tokio::fs::try_exists(copies.in_use()).await? {
            self.files.link_into(&self.with_copy).await?;
        }
        self.is_open.store(true, SeqCst);
        Ok(())
    }

    /// Takes the bodies of a copy from which the ledger is to go on. It may be one that was set aside.
    pub async fn take_from_copy(&self) -> io::Result<()> {
        self.with_copy.move_into(&self.files).await
    }

    /// Copies every waiting body that this member lacks from the others, which must work.
    pub async fn catch_up(&self) -> Result<(), Error> {
        self.catch_up_with(&mut self.keeper()).await
    }

    /// Copies, checks and deletes bodies for ever.
    pub async fn keep(&self) -> Infallible {
        let (mut copier, deleter) = (self.keeper(), self.keeper());
        let copying = async {
            loop {
                if let Err(error) = self.catch_up_with(&mut copier).await {
                    tracing::debug!(%error, "cannot copy the waiting bodies now");
                }
                let has_bodies = self.report.borrow().has_bodies;
                sleep(if has_bodies { KEEPING_PERIOD } else { RETRY_PAUSE }).await;
            }
        };
        let deleting = async {
            loop {
                sleep(KEEPING_PERIOD).await;
                if let Err(error) = deleter.delete_garbage().boxed().await {
                    tracing::debug!(%error, "cannot delete old bodies now");
                }
            }
        };
        tokio::select! {
            never = copying => never,
            never = deleting => never,
        }
    }

    async fn catch_up_with(&self, keeper: &mut Keeper) -> Result<(), Error> {
        let note_damage = |queue: &str, id: BatchId| {
            let flaw = format!("the body of batch {id} of `{queue}`");
            tracing::error!(flaw, "replaced a damaged copy; test this machine's disk and memory");
            self.report.send_modify(|report| report.note_replacement(flaw, SystemTime::now()));
        };
        let result = keeper.catch_up(note_damage).boxed().await;
        let is_full = result == Err(tutti_ledger::Error::Full);
        self.report.send_modify(|report| {
            report.has_bodies |= result.is_ok();
            report.lacks_room = is_full;
        });
        if is_full {
            keeper.delete_garbage().boxed().await.map_err(Error::Ledger)?;
            sleep(KEEPING_PERIOD).await; // Each try fetches the bodies again.
        }
        result.map_err(Error::Ledger)
    }

    fn keeper(&self) -> Keeper {
        Keeper::new(self.ledger.clone(), self.files.clone())
    }
}

#[async_trait]
impl Holder for Bodies {
    async fn put(&self, chunk: Chunk) -> Result<(), StoreError> {
        if !self.is_open() {
            return Err(StoreError::Unavailable("its guard is starting, or cannot write to its disk".into()));
        }
        self.files.put(chunk).await
    }

    async fn holds(&self, chunks: Vec<(Key, u32)>) -> Result<Vec<bool>, StoreError> {
        self.files.holds(chunks).await
    }

    async fn get(&self, key: Key) -> Result<Option<Chunk>, StoreError> {
        self.files.get(key).await
    }

    async fn release(&self, ranges: Vec<Range<Key>>) -> Result<(), StoreError> {
        self.files.release(ranges).await
    }
}
