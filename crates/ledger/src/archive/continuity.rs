//! How a coordinator with `--serve-without-archive` knows, while it cannot ask the archive, that the store has not gone back.
//!
//! Neither its memory nor the store's record shows that alone, since both come back with a snapshot.
//!
//! ```text
//!             a comparison with the archive, or a leader's fresh `Voucher`
//!   Unsure  ──────────────────────────────────────────────────────────────▶  Sure
//!           ◀──────────────────────────────────────────────────────────────
//!             this process was frozen; it has not read the store for long;
//!             the store was restored, or is found behind the archive
//! ```

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{Archive, WithoutArchive};
use crate::rollback::ProgressKeys;
use crate::schema::{ARCHIVE_BEHIND, REPLAYED, decode};
use crate::{Error, Ledger, Options};

const TICK_PERIOD: Duration = Duration::from_millis(250);
/// A process whose clocks jump by this much may have been resumed from a snapshot.
const FREEZE_MIN: Duration = Duration::from_secs(3);
/// How long a read of the store, or a voucher, counts. Coordinators restart, and members elect a leader, in less.
const LEASE: Duration = Duration::from_secs(20);

/// A leader's word that it has followed the store with no break since the archive last worked. It renews that every second.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Voucher {
    /// The store's [election](crate::store::Store::election). Members that start from old disks hold another.
    election: u64,
    at_ms: u64,
}

/// The value of `archive-behind`. An earlier release writes only the first two fields, and so vouches for nothing.
#[derive(Serialize, Deserialize)]
pub struct BehindRecord {
    pub epoch: u64,
    /// Each record differs, so that a late copy of the write that deleted an earlier one does not delete this.
    pub number: u64,
    pub voucher: Option<Voucher>,
}

#[derive(Default)]
pub struct Continuity {
    is_ticking: bool,
    /// When this process last ran, by both clocks. A machine's suspension moves only the wall clock.
    last_tick: Option<(Instant, u64)>,
    /// How often this process has had reason to doubt the store, and when it last had.
    doubts: u64,
    doubted_at_ms: u64,
    /// When it last read the store while it was sure, and the epoch of that store's last restore.
    sure: Option<(Instant, u64)>,
    /// Whether the store, when it was last read, had [yet to become the archive's owner](ProgressKeys::changes_until_owner).
    is_follower: bool,
}

impl Continuity {
    fn tick(&mut self, now_ms: u64) {
        if let Some((then, then_ms)) = self.last_tick.replace((Instant::now(), now_ms))
            && then.elapsed().max(Duration::from_millis(now_ms.abs_diff(then_ms))) >= FREEZE_MIN
        {
            self.doubt(now_ms);
        }
    }

    fn doubt(&mut self, now_ms: u64) {
        self.doubts += 1;
        self.doubted_at_ms = now_ms;
        self.sure = None;
    }

    fn is_sure(&self) -> bool {
        self.sure.is_some_and(|(read_at, _)| read_at.elapsed() < LEASE)
    }
}

impl ProgressKeys {
    /// How many more changes make this store the archive's *owner*: the one that wrote its last entry. Every other store has
    /// to replay that entry, so there is one owner at most. A second change shows that the first has reached the archive.
    pub fn changes_until_owner(&self) -> Result<u64, Error> {
        let number = self.mark()?.revision.number;
        // A restore by an earlier release begins the revisions again, and leaves the note.
        let replayed = self.record::<u64>(REPLAYED)?.filter(|&replayed| replayed <= number);
        Ok(replayed.map_or(0, |replayed| (replayed + 2).saturating_sub(number)))
    }
}

impl Ledger {
    /// Whether the operator has chosen to serve without the archive, and the store is not in doubt.
    pub(crate) fn may_go_without_archive(&self) -> bool {
        // Only the archive keeps two ledgers that share it from giving out one id twice.
        let is_safe = |archive: &Arc<Archive>| {
            self.is_sure_of_store(archive) && !archive.has_rival() && !archive.watch.known().continuity.is_follower
        };
        self.without_archive == WithoutArchive::Serve && self.archive.as_ref().is_none_or(is_safe)
    }

    pub(super) fn is_sure_of_store(&self, archive: &Archive) -> bool {
        self.with_continuity(archive, |continuity, _| continuity.is_sure())
    }

    /// `None` if this process was given no archive. The voucher of one that is not sure of the store has run out.
    pub(crate) async fn voucher(&self) -> Result<Option<Voucher>, Error> {
        let Some(archive) = &self.archive else { return Ok(None) };
        let election = self.retry(|| self.store.election()).await?;
        let at_ms = self.with_continuity(archive, |continuity, now_ms| if continuity.is_sure() { now_ms } else { 0 });
        Ok(Some(Voucher { election, at_ms }))
    }

    /// Whether the last leader was told to do without the archive that the ledger has had, and not merely cut off from it.
    pub(crate) async fn has_left_archive(&self) -> Result<bool, Error> {
        let record = self.get(ARCHIVE_BEHIND).await?.map(|record| decode(ARCHIVE_BEHIND, &record));
        Ok(matches!(record, Some(Ok(BehindRecord { voucher: None, .. }))))
    }

    /// Call it before gathering evidence for [`Ledger::trust_store`], which does not count across a freeze.
    pub(super) fn doubts_so_far(&self, archive: &Arc<Archive>) -> u64 {
        self.with_continuity(archive, |continuity, _| {
            if archive.is_dispensable && !std::mem::replace(&mut continuity.is_ticking, true) {
                tokio::spawn(keep_ticking(Arc::downgrade(archive), self.options));
            }
            continuity.doubts
        })
    }

    pub(super) fn trust_store(&self, archive: &Archive, restore_epoch: u64, doubts_before: u64) {
        self.with_continuity(archive, |continuity, _| {
            if continuity.doubts == doubts_before {
                continuity.sure = Some((Instant::now(), restore_epoch));
            }
        });
    }

    pub(crate) fn note_ownership(&self, archive: &Archive, keys: &ProgressKeys) {
        let mut known = archive.watch.known();
        known.store_restore = keys.mark().ok().map(|mark| mark.restore.epoch).or(known.store_restore);
        known.continuity.is_follower = keys.changes_until_owner() != Ok(0);
    }

    /// Notes that the store may lack something that the archive has.
    pub(crate) fn doubt_store(&self, archive: &Archive) {
        archive.watch.known().has_compared = false;
        self.with_continuity(archive, Continuity::doubt);
    }

    /// Takes in a read of the store that has passed the check against this process's high-water mark.
    pub(super) async fn follow_store(&self, archive: &Arc<Archive>, keys: &ProgressKeys) -> Result<(), Error> {
        if !archive.is_dispensable {
            return Ok(());
        }
        let (doubts, restore_epoch) = (self.doubts_so_far(archive), keys.mark()?.restore.epoch);
        let (is_unbroken, oldest_ms) = self.with_continuity(archive, |continuity, now_ms| {
            continuity.sure.take_if(|(_, epoch)| *epoch != restore_epoch);
            (continuity.is_sure(), continuity.doubted_at_ms.max(now_ms.saturating_sub(LEASE.as_millis() as u64)))
        });
        let voucher = match keys.record(ARCHIVE_BEHIND) {
            Ok(Some(BehindRecord { voucher, .. })) => voucher.filter(|voucher| voucher.at_ms > oldest_ms),
            Ok(None) | Err(_) => None,
        };
        let is_sure = match voucher {
            Some(voucher) if !is_unbroken => voucher.election == self.retry(|| self.store.election()).await?,
            _ => is_unbroken,
        };
        if is_sure {
            self.trust_store(archive, restore_epoch, doubts);
        }
        Ok(())
    }

    /// It ticks first, since after a freeze any task may run before [`keep_ticking`] does.
    fn with_continuity<T>(&self, archive: &Archive, work: impl FnOnce(&mut Continuity, u64) -> T) -> T {
        let continuity = &mut archive.watch.known().continuity;
        let now_ms = self.options.now_ms();
        continuity.tick(now_ms);
        work(continuity, now_ms)
    }
}

impl Options {
    /// The wall clock, which a test sets through [`Options::new_id`].
    fn now_ms(&self) -> u64 {
        (self.new_id)().made_ms
    }
}

async fn keep_ticking(archive: std::sync::Weak<Archive>, options: Options) {
    loop {
        sleep(TICK_PERIOD).await;
        let Some(archive) = archive.upgrade() else { return };
        archive.watch.known().continuity.tick(options.now_ms());
    }
}
