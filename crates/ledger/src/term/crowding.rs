//! Which queues still take batches while the store has as many entries as it should.

use super::head::Queue;
use crate::Ledger;
use crate::archive::Coverage;
use crate::schema::LastRestore;

/// For the batches that fail after a restore, and those that come before the store is seen to have room again.
const PASSING_SLACK_IDS: u64 = 1000;
/// How many more outcomes a queue may come to hold while another crowds the store.
const GROWTH_IDS_MAX: u64 = 1000;

/// How a queue's pruning stands.
#[derive(Clone, Copy, PartialEq)]
pub enum Crowding {
    /// The ids that a restore skipped go only once they are followed by as many outcomes as the queue keeps, and by a proof
    /// for its chain. So it takes those batches.
    PassingARestore,
    /// The failures since its last proof go only after the next.
    HeldByFailures,
    /// Each new outcome prunes an old one, or soon will. So it takes batches while a queue of the two kinds above waits.
    Bounded,
    Other,
}

impl Queue {
    pub fn crowding(&self, restore: &LastRestore, ledger: &Ledger) -> Crowding {
        let Some(keep) = self.keep_outcomes(ledger) else { return Crowding::Other };
        let (restored, progress) = (restore.last_ids.of(&self.record.name), self.standing.progress);
        let is_held = |set| self.tip_that_holds_pruning(set, ledger).is_some();
        // A ledger that has had an archive prunes nothing while that is away.
        let always_prunes = ledger.archive.is_none() && ledger.last_sight().coverage == Coverage::NoArchive;
        if keep < restored && progress.last_accepted.saturating_sub(restored) < keep.saturating_add(PASSING_SLACK_IDS) {
            Crowding::PassingARestore
        } else if self.record.sets.in_service().any(is_held) {
            Crowding::HeldByFailures
        } else if always_prunes
            && keep.saturating_sub(progress.last_published.saturating_sub(restored)) <= GROWTH_IDS_MAX
        {
            Crowding::Bounded
        } else {
            Crowding::Other
        }
    }
}

impl Crowding {
    /// Whether this queue takes batches in a crowded store, among `all` the queues.
    pub fn takes_batches(self, mut all: impl Iterator<Item = Crowding>) -> bool {
        match self {
            Self::PassingARestore => true,
            Self::Bounded => all.any(|other| matches!(other, Self::PassingARestore | Self::HeldByFailures)),
            Self::HeldByFailures | Self::Other => false,
        }
    }
}
