//! What this process has found wrong with the archive: for the status, for its readiness, and for whether it may lead.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::answers::{Clearance, Coverage, Sight};
use super::{Archive, Fault, Freshness, Shelf, Tail, Verdict};
use crate::high_water::Mark;
use crate::rollback::ProgressKeys;
use crate::schema::ARCHIVE_SLOT;
use crate::{Error, Ledger};

/// How long a coordinator whose archive is at fault leaves the seat to the others. A standby takes over in less.
const YIELD_TIME: Duration = Duration::from_millis(2500);
/// How long [`Ledger::archive_rival`] tells of a rival.
const RIVAL_NEWS_TIME: Duration = Duration::from_secs(600);
/// After a test with a whole body, none is made for this many times as long, up to a limit.
const SIZE_TEST_REST_FACTOR: u32 = 9;
const SIZE_TEST_REST_MAX: Duration = Duration::from_secs(5);

/// A change that the store has, and the archive is not known to have.
pub struct Lag {
    since: Instant,
    position: (u64, u64),
}

fn position(mark: &Mark) -> (u64, u64) {
    (mark.restore.epoch, mark.revision.number)
}

impl Ledger {
    /// What is wrong with the archive, as far as is known without asking it.
    pub fn archive_problem(&self) -> Option<String> {
        let upkeep = || Some(self.describe_fault(self.archive.as_ref()?.watch.known().upkeep.first()?));
        let body = || {
            let known = self.archive.as_ref()?.watch.known();
            let refused = known.refused_bodies.values().map(|(fault, ..)| fault).next();
            Some(self.describe_fault(known.body_fault.as_ref().or(refused)?))
        };
        self.archive_outage().or_else(body).or_else(upkeep)
    }

    /// Whether the archive is known to refuse a body as large as this queue's last.
    pub fn does_archive_refuse(&self, queue: &str) -> bool {
        self.archive.as_ref().is_some_and(|archive| archive.watch.known().refused_bodies.contains_key(queue))
    }

    /// How long a probe of the archive takes at present. It is zero if there is no archive, or the last probe has failed.
    pub fn archive_delay(&self) -> Duration {
        self.archive.as_ref().map_or(Duration::ZERO, |archive| archive.delay())
    }

    /// The [problem](Ledger::archive_problem), if it keeps this process from saving changes in the archive, or finding them there.
    pub fn archive_outage(&self) -> Option<String> {
        let sight = self.last_sight().clone();
        let met = self.archive.as_ref().and_then(|archive| {
            let known = archive.watch.known();
            known.compare_fault.clone().or_else(|| known.write_fault.clone())
        });
        let seen = match &sight.coverage {
            Coverage::Unknown(fault) => Some(fault.clone()),
            Coverage::Partial if sight.is_recorded_as_behind || self.has_lagged_too_long() => Some(Fault::Lagging),
            _ => None,
        };
        let problem = self.describe_fault(&met.or(seen)?);
        let serves_on = self.may_go_without_archive() && sight.clearance(true) == Clearance::Unarchived;
        let risk = "Under --serve-without-archive, the ledger's own disks have the only copy of new changes";
        Some(if serves_on { format!("{problem}. {risk}") } else { problem })
    }

    /// Whether the archive keeps this process from answering clients, as far as is known without asking it.
    pub fn is_held_up_by_archive(&self) -> bool {
        let sight = self.last_sight().clone();
        match sight.clearance(self.may_go_without_archive()) {
            Clearance::Archived | Clearance::Unarchived => false,
            Clearance::Pending(_) => self.has_lagged_too_long(),
            Clearance::Refused(_) => self.archive.is_some() || !self.is_embedded,
        }
    }

    /// A warning, if this process has lately had to replay changes that another ledger made while it ran.
    pub fn archive_rival(&self) -> Option<String> {
        let advice = "If two lone coordinators, or two sets of members, have this --archive, they keep taking the ledger \
                      from each other; stop one";
        self.archive.as_ref()?.has_rival().then(|| format!("{}. {advice}", self.describe_fault(&Fault::Overtaken)))
    }

    /// Finds out whether a fault in writing is over. It also makes the tests that a bid for the seat would wait for. Call
    /// it every second or so.
    pub async fn recheck_archive(&self) -> Result<(), Error> {
        if !self.is_embedded && self.last_sight().coverage == Coverage::Partial {
            self.ask_about_lag(self.archive()?).await?;
        }
        let Some(archive) = self.archive.as_ref().filter(|_| self.last_sight().coverage == Coverage::Whole) else {
            return Ok(());
        };
        if archive.watch.known().write_fault.is_some() || !archive.watch.has_conditional_writes.initialized() {
            self.own_shelf(archive).await?.test_writes().await.map_err(|fault| archive.error(fault))?;
        }
        if archive.watch.known().body_fault.is_some() {
            self.test_archive_with_a_body().await?;
        }
        let last_ids = self.high_water.mark().last_ids;
        archive.watch.known().refused_bodies.retain(|queue, &mut (.., last_id)| last_ids.of(queue) == last_id);
        let refused = archive.watch.known().refused_bodies.clone();
        if let Some(bytes) = refused.values().map(|&(_, bytes, _)| bytes).min()
            && let Ok(mut due_at) = archive.watch.size_test_due_at.try_lock()
            && *due_at <= Some(Instant::now())
        {
            let began = Instant::now();
            let tested = self.own_shelf(archive).await?.test_body(bytes).await;
            *due_at = Some(Instant::now() + SIZE_TEST_REST_MAX.min(SIZE_TEST_REST_FACTOR * began.elapsed()));
            tested.map_err(|fault| archive.error(fault))?;
            archive.watch.known().refused_bodies.retain(|_, &mut (_, refused, _)| refused > bytes);
        }
        Ok(())
    }

    /// Finds out whether an archive that batches need takes any body. If not, that is an [obstacle](Ledger::obstacle).
    /// It stops no bid, since only a leader's outcomes make room in a full archive.
    pub async fn test_archive_with_a_body(&self) -> Result<(), Error> {
        let is_own = self.last_sight().coverage == Coverage::Whole;
        let Some(archive) = self.archive.as_ref().filter(|it| is_own && !it.is_dispensable) else { return Ok(()) };
        let tested = self.own_shelf(archive).await?.test_body(0).await;
        archive.watch.known().body_fault = tested.clone().err();
        tested.map_err(|fault| archive.error(fault))
    }

    /// Call it before a bid for the seat. A coordinator that could not archive its changes leaves the seat to one that can.
    pub(crate) async fn check_archive_before_bid(&self) -> Result<(), Error> {
        let Some(archive) = &self.archive else { return Ok(()) };
        if let Some(fault) = archive.fresh_write_fault().filter(|_| !archive.is_dispensable) {
            return Err(archive.error(fault));
        }
        let (verdict, keys) = self.compare(archive, Freshness::Answer).await?;
        if let Some(fault) = archive.watch.known().standstill.as_ref().and_then(|log| log.fault(&verdict)) {
            return Err(archive.error(fault));
        }
        // The archive that the last leader had lacks at most one entry, unless it has gone back.
        if let Verdict::ArchiveBehind { tail: Some(tail) } = &verdict
            && keys.record::<u64>(ARCHIVE_SLOT)? > Some(tail.slot.saturating_add(1))
        {
            self.refuse_former_place(archive).await?;
            if !self.is_embedded {
                sleep(YIELD_TIME).await;
            }
        }
        if archive.is_dispensable {
            return Ok(());
        }
        let shelf = self.own_shelf(archive).await?;
        let test = async {
            match verdict {
                Verdict::Unusable(fault) => return Err(fault),
                Verdict::ArchiveBehind { tail: None } => {
                    shelf.make().await.inspect_err(|fault| archive.note_write_fault(fault))?;
                }
                _ => {}
            }
            shelf.test_writes().await
        };
        test.await.map_err(|fault| archive.error(fault))
    }

    /// Remembers a comparison, for the questions above.
    pub(super) fn note_comparison(
        &self,
        archive: &Archive,
        verdict: &Verdict,
        keys: &ProgressKeys,
    ) -> Result<(), Error> {
        let (sight, stored) = (Sight::new(verdict, keys), position(&keys.mark()?));
        let is_covered = matches!(sight.coverage, Coverage::Whole | Coverage::NoArchive);
        *self.last_sight() = sight;
        let mut known = archive.watch.known();
        if let Verdict::ArchiveBehind { tail: Some(Tail { entry: Ok(entry), .. }) } = verdict {
            known.lag.take_if(|lag| lag.position <= position(&entry.mark));
        }
        if is_covered {
            known.lag = None;
            known.moved_to = None;
            known.standstill = None;
        } else {
            known.lag.get_or_insert(Lag { since: Instant::now(), position: stored });
        }
        known.compare_fault = match verdict {
            Verdict::Unusable(fault) => Some(fault.clone()),
            _ => known.moved_to.clone().map(Fault::Moved).or_else(|| known.standstill.as_ref()?.fault(verdict)),
        };
        Ok(())
    }

    /// A term has just given the archive all that the store has.
    pub(crate) fn note_archive_is_level(&self, archive: &Archive) {
        *self.last_sight() = Sight { coverage: Coverage::Whole, is_recorded_as_behind: false };
        let mut known = archive.watch.known();
        known.lag = None;
        known.has_compared = false; // So that no reader goes by a probe from before this.
        if known.write_fault.take().is_some() {
            tracing::info!("the archive has caught up");
        }
    }

    pub(super) fn describe_fault(&self, fault: &Fault) -> String {
        self.archive.as_ref().map_or_else(|| format!("the archive {fault}"), |archive| archive.describe(fault))
    }

    fn has_lagged_too_long(&self) -> bool {
        self.archive.as_ref().is_none_or(|archive| archive.has_lagged_too_long())
    }

    async fn own_shelf(&self, archive: &Arc<Archive>) -> Result<Shelf, Error> {
        Ok(archive.shelf(self.id_and_restore().await?.0))
    }
}

impl Archive {
    pub(crate) fn note_write_fault(&self, fault: &Fault) {
        let mut known = self.watch.known();
        known.write_failed_at = Some(Instant::now());
        if known.write_fault.replace(fault.clone()).is_none() {
            tracing::error!("{}", self.describe(fault));
        }
    }

    fn fresh_write_fault(&self) -> Option<Fault> {
        let known = self.watch.known();
        known.write_fault.clone().filter(|_| known.write_failed_at.is_some_and(|at| at.elapsed() < YIELD_TIME))
    }

    pub(super) fn has_lagged_too_long(&self) -> bool {
        self.watch.known().lag.as_ref().is_some_and(|lag| lag.since.elapsed() >= self.lag_max())
    }

    pub(super) fn has_rival(&self) -> bool {
        self.watch.known().rival_seen_at.is_some_and(|at| at.elapsed() < RIVAL_NEWS_TIME)
    }
}

impl Shelf {
    /// Checks that the archive takes writes again, if one has failed, and that it has conditional ones.
    async fn test_writes(&self) -> Result<(), Fault> {
        if let Some(fault) = self.fresh_write_fault() {
            return Err(fault);
        }
        let test = async {
            if self.watch.known().write_fault.is_some() {
                self.test_write().await?;
            }
            self.test_conditional_writes().await
        };
        test.await.inspect_err(|fault| self.note_write_fault(fault))?;
        if self.fresh_write_fault().is_none() {
            self.watch.known().write_fault = None;
        }
        Ok(())
    }
}
