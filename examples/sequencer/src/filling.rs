//! From one block to a saved batch. The batch is sent while the mempool is still writing the block.
//!
//! A block that is sent again under the same id must give the same bytes. They depend on the [`Packing`], so a block
//! that is in flight when that changes is proven again.

use std::sync::mpsc::Sender;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use tracing::{info, warn};
use tutti_client::{BatchWriter, Client, Error, Rewind, Submitted};
use tutti_payments::{Blobs, Packable, Packing, Sealed, Snapshot, State, UndoLog};

use crate::block_file::{self, Contents, Owners};
use crate::cluster::Cluster;
use crate::folder::{Folder, OpenBlock, exists, write_json};

const POLL_PERIOD: Duration = Duration::from_millis(5);
/// Payments are packed together for so long, since many at once cost less each. The block's close cuts that short.
const GATHERING_TIME: Duration = Duration::from_millis(100);

/// One block, and how its batch is to be submitted.
pub struct Filling<R> {
    pub cluster: Cluster,
    pub client: Client,
    pub folder: Folder,
    pub packing: Packing,
    pub block: u64,
    pub batch_id: u64,
    pub rewind: Rewind,
    pub seals: Option<Seals<R>>,
}

/// Hears of each block's number, and of the accounts after it, before its batch is sealed.
pub type Seals<R> = Sender<(u64, State<R>)>;

type Upload = AbortOnDropHandle<Result<Submitted, Error>>;

/// A batch whose body has ended.
struct Sent {
    upload: Upload,
    blobs: Option<Blobs>,
}

/// A batch that the cluster has saved.
pub struct Saved<R> {
    pub batch_id: u64,
    /// The accounts after it.
    pub state: State<R>,
    /// Its blobs' point, if it has blobs.
    pub point: Option<[u8; 32]>,
}

impl<R: Packable> Filling<R> {
    /// Packs the block as it comes, and returns once the cluster has saved it.
    pub async fn submit(self, mut state: State<R>) -> Result<Saved<R>> {
        let before = state.snapshot();
        let was_sealed_before = self.folder.sealed().has(&self.cluster, self.batch_id)?;
        let streamed = match self.folder.wait_for_block(self.block).await? {
            Some(open) => self.pack_open(&before, &mut state, open).await?,
            None => None,
        };
        let Sent { upload, blobs } = match streamed {
            Some(sent) => sent,
            None => self.pack_closed(&before, &mut state).await?,
        };
        let answer = upload.await?;
        if !was_sealed_before && answer.as_ref().is_err_and(has_saved_nothing) {
            self.folder.sealed().remove(&self.cluster, |id| id == self.batch_id)?;
        }
        let Submitted { batch_id, attempts, .. } = answer?;
        // Only now, so as not to hold the seal up. After a crash the block is packed again.
        let save_blobs = || {
            let path = self.folder.blobs(self.block);
            let Some(blobs) = &blobs else { return self.folder.delete_blobs(self.block) };
            Ok(blobs.save(&path).and_then(|()| blobs.save_openings(&path))?)
        };
        let held = self.folder.hold_state()?;
        let (saved, saved_blobs) = rayon::join(|| state.save(held.path(), &before), save_blobs);
        saved_blobs.and(saved.map_err(Into::into))?;
        info!(block = self.block, batch_id, attempts, "saved");
        Ok(Saved { batch_id, state, point: blobs.as_ref().map(Blobs::point) })
    }

    /// Follows the block until it is closed, and seals its batch. `None` if it must be sent whole instead.
    async fn pack_open(&self, before: &Snapshot, state: &mut State<R>, mut open: OpenBlock) -> Result<Option<Sent>> {
        let (mut writer, upload) = self.open_batch();
        let (mut packer, mut all_owners) = (state.packer(self.packing), Owners::new());
        info!(block = self.block, "open");
        loop {
            let gathered = Instant::now() + GATHERING_TIME;
            let Some((Contents { operations: payments, owners, .. }, is_closed)) = open.read::<R>()? else {
                warn!(block = self.block, "it was closed with other contents than it had, so it will be sent whole");
                return Ok(None);
            };
            all_owners.extend(owners);
            // A mempool that hears of seals is this program's own, and has checked the signatures a moment ago.
            if self.seals.is_some() { packer.extend_signed(&payments) } else { packer.extend(&payments) }?;
            if is_closed {
                break;
            }
            writer.write(packer.take());
            if upload.is_finished() {
                upload.await??;
                bail!("the cluster answered before the seal; check that --url is a Tutti coordinator's");
            }
            tokio::time::timeout_at(gathered, self.closed()).await.unwrap_or(Ok(()))?;
        }
        let blobs = self.seal(packer.seal(), &all_owners, before, state, writer)?;
        Ok(Some(Sent { upload, blobs }))
    }

    /// Packs the whole block at once.
    async fn pack_closed(&self, before: &Snapshot, state: &mut State<R>) -> Result<Sent> {
        self.closed().await?;
        let Contents { operations: payments, owners, .. } = block_file::read::<R>(&self.folder.block(self.block))?;
        let mut packer = state.packer(self.packing);
        packer.extend(&payments)?;
        let (writer, upload) = self.open_batch();
        let blobs = self.seal(packer.seal(), &owners, before, state, writer)?;
        Ok(Sent { upload, blobs })
    }

    async fn closed(&self) -> Result<()> {
        while !exists(self.folder.block(self.block))? {
            tokio::time::sleep(POLL_PERIOD).await;
        }
        Ok(())
    }

    /// Ends the batch's body, once its blobs and its end are saved.
    fn seal(
        &self,
        sealed: Sealed<R::Field>,
        owners: &Owners,
        before: &Snapshot,
        after: &State<R>,
        mut writer: BatchWriter,
    ) -> Result<Option<Blobs>> {
        let _held = self.folder.hold_state()?;
        let (keep, list) = (
            // After a reorg, another block takes this number.
            || sealed.blobs.as_ref().map(|blobs| self.keep(blobs, owners)).transpose(),
            || self.folder.sealed().add(&self.cluster, self.batch_id, self.packing.blobs),
        );
        // By this record the sequencer knows the proof for its own, even if the answer to the seal never comes.
        let record = || UndoLog::of_rules::<R>(&self.folder.state()).record(before, after);
        let (recorded, (kept, listed)) = rayon::join(record, || rayon::join(keep, list));
        recorded?;
        kept?;
        listed?;
        if let Some(seals) = &self.seals {
            seals.send((self.block, after.clone())).ok().context("the mempool has stopped")?;
        }
        writer.write(sealed.bytes);
        writer.seal();
        Ok(sealed.blobs)
    }

    /// The contract takes a stranger's copy of a sign-up for the original, so the settler is told who made each.
    fn keep(&self, blobs: &Blobs, owners: &Owners) -> Result<()> {
        let kept = blobs.keep(&self.folder.state())?;
        if owners.is_empty() { Ok(()) } else { write_json(&kept.with_extension("owners"), owners) }
    }

    /// The upload runs in a task of its own, so that packing does not hold it up.
    fn open_batch(&self) -> (BatchWriter, Upload) {
        let (writer, upload) = self.client.open_batch_as(self.batch_id, self.rewind.clone());
        (writer, AbortOnDropHandle::new(tokio::spawn(upload)))
    }
}

/// The id is then free for another client's batch, or has one.
fn has_saved_nothing(error: &Error) -> bool {
    matches!(
        error,
        Error::IdIsTaken { .. }
            | Error::IdIsAhead { .. }
            | Error::WentBack { .. }
            | Error::ChainEndsElsewhere { .. }
            | Error::Rejected { may_have_acted: false, .. }
    )
}
