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
use tutti_ledger::Ledger;
use tutti_ledger::bodies::{BodyFiles, Chunk, Findings, Holder, Keeper};
use tutti_ledger::store::{Key, StoreError};

use crate::copies::Copies;
use crate::report::Report;
use crate::{Error, Options};

pub const FOLDER: &str = "bodies";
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
        let [files, with_copy] = [&options.data_dir, &copies.in_use()].map(|dir| BodyFiles::new(dir.join(FOLDER)));
        Self { files, with_copy, is_open: false.into(), ledger, report }
    }

    /// Call it once, before any chunk is put.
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

    /// Copies the waiting bodies that this member lacks from the others, which must work. A body that cannot be had or
    /// kept is no error, since the member's vote is needed all the same. The report tells of such a body.
    pub async fn catch_up(&self) -> Result<(), Error> {
        self.catch_up_with(&mut self.keeper()).await
    }

    /// Copies and checks bodies for ever.
    pub async fn keep_copying(&self) -> Infallible {
        let mut keeper = self.keeper();
        loop {
            let is_starting = self.catch_up_with(&mut keeper).await.is_err() && !self.report.borrow().has_bodies;
            sleep(if is_starting { RETRY_PAUSE } else { KEEPING_PERIOD }).await;
        }
    }

    /// Deletes old bodies for ever. A member takes bodies even while it waits to join, so this must go on then too.
    pub async fn keep_deleting(&self) -> Infallible {
        let keeper = self.keeper();
        loop {
            sleep(KEEPING_PERIOD).await;
            if self.is_open()
                && let Err(error) = keeper.delete_garbage().boxed().await
            {
                tracing::debug!(%error, "cannot delete old bodies now");
            }
        }
    }

    async fn catch_up_with(&self, keeper: &mut Keeper) -> Result<(), Error> {
        let Findings { mended, lacking, disk_fault } = keeper.catch_up().boxed().await.map_err(Error::Ledger)?;
        self.report.send_modify(|report| {
            for (queue, id) in mended {
                let flaw = format!("the body of batch {id} of `{queue}`");
                tracing::error!(flaw, "replaced a damaged copy; test this machine's disk and memory");
                report.note_replacement(flaw, SystemTime::now());
            }
            report.has_bodies |= lacking.is_empty();
            report.refuses_bodies = disk_fault.map(|fault| fault.to_string());
        });
        Ok(())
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

    async fn holds(&self, chunks: Vec<(Key, Option<u32>)>) -> Result<Vec<bool>, StoreError> {
        self.files.holds(chunks).await
    }

    async fn get(&self, key: Key) -> Result<Option<Chunk>, StoreError> {
        self.files.get(key).await
    }

    async fn release(&self, ranges: Vec<Range<Key>>) -> Result<(), StoreError> {
        self.files.release(ranges).await
    }
}
