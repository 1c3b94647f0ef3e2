//! Every coordinator's care of the pruned outcomes, which nothing else reads unless a client asks for one.
//!
//! A *survey* lists the archive's segments and the second copies, and reconciles at once each that either lacks. The
//! *scrub* reads all the others slowly, to find damage while one copy is still sound.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::{IteratorRandom, SliceRandom};
use tokio::time::{Instant, timeout};

use super::segment::{SEGMENT_IDS, Segment, SegmentName};
use super::{Chore, Fault, Shelf, outcomes};
use crate::pruning::Skipped;
use crate::{BatchId, Error, Ledger, QueueName, schema};

/// How often a coordinator looks for a new pruning and for a disk that is short, and scrubs one segment.
const STEP_PERIOD: Duration = Duration::from_secs(5);
/// How often there is a survey, besides after a pruning or a loss in the log. The scrub begins again no more often either.
const SURVEY_PERIOD: Duration = Duration::from_secs(600);
/// How many of the segments that have a fault are tried again in one step.
const RETRIES_MAX: usize = 64;
/// A survey copies an older segment only with this much room to spare, since that copy would be the first to give way.
const SPARE_BYTES_MIN: u64 = 32 << 20;

/// By queue, the last id that is pruned.
type Pruned = BTreeMap<QueueName, BatchId>;

#[derive(Default)]
struct Scrub {
    /// When the last survey ended, and how far the queues were pruned then.
    surveyed: Option<(Instant, Pruned)>,
    /// Whether that survey found no room for some second copy.
    lacks_room: bool,
    /// The segments that this pass has yet to read, in random order, so that restarts starve none.
    unread: Vec<SegmentName>,
    /// The epoch of the last restore after which the second copies were [shared](Scrub::share_copies).
    shared_after: u64,
    /// The segments that were looked for in the log since the last survey.
    salvaged: BTreeSet<SegmentName>,
}

impl Ledger {
    /// Keeps two sound copies of every pruned outcome, by mending each from the other, and tells
    /// [`Ledger::archive_problem`] of those that it cannot. It returns only if there is no archive.
    pub async fn keep_pruned_outcomes(self) {
        let Some(archive) = &self.archive else { return };
        let mut scrub = Scrub::default();
        loop {
            let step = async { scrub.step(&self, &archive.shelf(self.id_and_restore().await?.0)).await };
            if let Err(error) = step.await {
                tracing::debug!(%error, "cannot check the pruned outcomes yet"); // The store's faults show elsewhere.
            }
            if timeout(STEP_PERIOD, archive.watch.survey_wanted.notified()).await.is_ok() {
                scrub.surveyed = None;
            }
        }
    }
}

impl Scrub {
    async fn step(&mut self, ledger: &Ledger, archive: &Shelf) -> Result<(), Error> {
        let pruned = ledger.all_last_pruned().await?;
        if pruned.is_empty() {
            return Ok(());
        }
        ledger.note_ownership(archive, &ledger.progress_keys().await?);
        let spare_bytes = spare_bytes(archive).await;
        let mut has_room_changed = self.lacks_room && has_room_to_spare(&spare_bytes);
        if let (Ok(None), Some(second)) = (spare_bytes, archive.second_copies()) {
            let _ = second.make_room(archive).await; // The next copy meets any fault again.
            has_room_changed = !self.lacks_room;
        }
        let is_recent = |(at, then): &(Instant, Pruned)| at.elapsed() < SURVEY_PERIOD && *then == pruned;
        if has_room_changed || !self.surveyed.as_ref().is_some_and(is_recent) {
            let surveyed = self.survey(ledger, archive, &pruned).await?;
            self.lacks_room = matches!(surveyed, Ok(Some(_)));
            self.salvaged.retain(|_| surveyed.is_err());
            self.surveyed = surveyed.is_ok().then(|| (Instant::now(), pruned));
            archive.note(Chore::Survey, surveyed.map_or_else(Some, |last| Some(no_room(archive, &last?))));
        }
        let faulty = archive.watch.known().upkeep.segments();
        let retried = faulty.into_iter().choose_multiple(&mut rand::rng(), RETRIES_MAX);
        let mut lost = BTreeSet::new();
        for name in retried.into_iter().chain(self.unread.pop()) {
            if check(ledger, archive, name.clone()).await? == Some(outcomes::lost(&name))
                && !self.salvaged.contains(&name)
            {
                lost.insert(name);
            }
        }
        if !lost.is_empty() {
            ledger.salvage(archive, &lost).await?;
            self.salvaged.extend(lost);
        }
        Ok(())
    }

    /// Gives the archive the second copies of outcomes that a restore did not find. The outer error is the store's.
    async fn share_copies(
        &mut self,
        ledger: &Ledger,
        archive: &Shelf,
        (archived, copied): (&BTreeSet<SegmentName>, &BTreeSet<SegmentName>),
    ) -> Result<Result<(), Fault>, Error> {
        let (_, restore) = ledger.id_and_restore().await?;
        for (queue, &last_id) in &restore.last_ids.0 {
            let skipped: Skipped = ledger.record(&schema::skipped(queue)).await?.unwrap_or_default();
            for name in copied {
                // The leader may have filed the placeholders already.
                let may_add = || {
                    !archived.contains(name)
                        || (self.shared_after != restore.epoch && name.ids().any(|id| skipped.contains(id)))
                };
                if name.queue == *queue
                    && *name.ids().start() <= last_id
                    && may_add()
                    && let Err(fault) = archive.reconcile(name, &Segment::new()).await.archived
                {
                    return Ok(Err(fault));
                }
            }
        }
        self.shared_after = restore.epoch;
        Ok(Ok(()))
    }

    /// Returns the last segment for whose second copy there is no room. The outer error is the store's.
    async fn survey(
        &mut self,
        ledger: &Ledger,
        archive: &Shelf,
        pruned: &Pruned,
    ) -> Result<Result<Option<SegmentName>, Fault>, Error> {
        let (archived, copied) = match list_both(archive).await {
            Ok(both) => both,
            Err(fault) => return Ok(Err(fault)),
        };
        let mut all = &archived | &copied;
        all.retain(|name| pruned.get(&name.queue) >= Some(name.ids().end()));
        let shared = self.share_copies(ledger, archive, (&archived, &copied)).await?;
        for (queue, &last) in pruned {
            let indexes = ledger.last_gone(queue).await? / SEGMENT_IDS..last / SEGMENT_IDS;
            all.extend(indexes.map(|index| SegmentName { queue: queue.clone(), index }));
        }
        for name in all.iter().rev() {
            let is_latest = pruned.get(&name.queue) < Some(&(name.ids().end() + SEGMENT_IDS));
            let may_be_copied = async || is_latest || has_room_to_spare(&spare_bytes(archive).await);
            if !archived.contains(name) || (!copied.contains(name) && may_be_copied().await) {
                if let Err(fault) = archive.check_is_own().await {
                    return Ok(Err(fault));
                }
                check(ledger, archive, name.clone()).await?;
            }
        }
        let is_short = !has_room_to_spare(&spare_bytes(archive).await);
        Ok(list_both(archive).await.and_then(|(archived, copied)| {
            if self.unread.is_empty() {
                self.unread = Vec::from_iter(all.iter().cloned());
                self.unread.shuffle(&mut rand::rng());
            }
            shared.map(|()| all.into_iter().rfind(|name| is_short && archived.contains(name) && !copied.contains(name)))
        }))
    }
}

fn has_room_to_spare(spare_bytes: &Result<Option<u64>, Fault>) -> bool {
    matches!(spare_bytes, Ok(Some(SPARE_BYTES_MIN..)))
}

/// Reconciles a segment, and returns what is still wrong with it.
async fn check(ledger: &Ledger, archive: &Shelf, name: SegmentName) -> Result<Option<Fault>, Error> {
    let filed = ledger.filed_ids(&name.queue).await?;
    let fault = archive.reconcile(&name, &Segment::new()).await.fault(&name, filed);
    archive.note(Chore::Segment(name), fault.clone());
    Ok(fault)
}

/// The segments in the archive, and those that have a second copy. Where none are kept, none is lacking.
async fn list_both(archive: &Shelf) -> Result<(BTreeSet<SegmentName>, BTreeSet<SegmentName>), Fault> {
    let names =
        |all: Vec<(QueueName, _)>| BTreeSet::from_iter(all.iter().map(|(queue, id)| SegmentName::of(queue, *id)));
    archive.check_is_own().await?;
    let archived = names(archive.segments().await?);
    let copied = match archive.second_copies() {
        Some(second) => names(second.segments().await.map_err(|fault| archive.of_second_copies(fault))?),
        None => archived.clone(),
    };
    Ok((archived, copied))
}

async fn spare_bytes(archive: &Shelf) -> Result<Option<u64>, Fault> {
    match archive.second_copies() {
        Some(second) => second.spare_bytes().await,
        None => Ok(Some(u64::MAX)),
    }
}

fn no_room(archive: &Shelf, last: &SegmentName) -> Fault {
    let location = archive.second_copies().map(|second| second.location.clone()).unwrap_or_default();
    Fault::OnlyCopy {
        which: format!("the outcomes of `{}` up to id {}", last.queue, last.ids().end()),
        why: format!("the disk of {location} is short of space; enlarge that disk"),
    }
}
