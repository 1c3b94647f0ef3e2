//! An *obstacle* is whatever keeps a coordinator from saving although its heartbeat is written
//! (journal/leader-that-cannot-save.md).
//!
//! A heartbeat needs one member's etcd, and no lock. A save also needs a second member to confirm each read, most of the
//! guards to take the body, and the term's head. A leader tells of an obstacle in its heartbeat, and a standby that has
//! none takes over. A wrong finding costs a change of leader, and never a write.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use futures::future::{join, join_all};
use tokio::time::{Instant, sleep, timeout};

use crate::revision::Revision;
use crate::schema::SEAT;
use crate::store::{StoreError, only};
use crate::{Error, Ledger};

pub(crate) const PROBE_PERIOD: Duration = Duration::from_millis(500);
/// How long a term may wait with no change made. That doubles with each stall in a row, so that work which is slow on
/// every coordinator does end on one.
const STALL_TIME_MIN: Duration = Duration::from_secs(15);
const STALL_DOUBLINGS_MAX: u32 = 6;

#[derive(Clone, Default)]
pub(crate) struct Obstacles(Arc<Mutex<Findings>>);

#[derive(Default)]
struct Findings {
    /// Why reads fail, if they have for a whole deadline.
    reads: Option<String>,
    /// The same for each member's holder of bodies.
    holders: Vec<Option<String>>,
    /// Alive for as long as a wait that has stalled goes on. It says when that wait is given up.
    stall: Weak<Instant>,
    /// The revision at which the last stall came, and how many have come there.
    stalls: (Revision, u32),
    /// How often work that every change waits for has got further.
    steps: u64,
    /// The revision at which the archive last refused this process a body.
    body_refused_at: Option<Revision>,
}

impl Ledger {
    /// Why this coordinator could not save a batch now, if anything is known to keep it from that.
    pub fn obstacle(&self) -> Option<String> {
        if self.is_refused_by_archive() {
            return Some("it cannot write to the archive (see docs/archive.md)".into());
        }
        let findings = self.findings();
        let failures = Vec::from_iter(findings.holders.iter().flatten().cloned());
        if let Some(why) = &findings.reads {
            Some(format!("it cannot read the ledger ({why}); check its network to each member"))
        } else if failures.len() > findings.holders.len() / 2 {
            let why = failures.join("; ");
            Some(format!("it cannot send bodies to most of the members ({why}); check its network to their guards"))
        } else {
            findings.stall.upgrade().map(|_| "one of its calls hangs; check its archive and its disk".into())
        }
    }

    /// Whether an archive that every save needs is known to fail this process's writes.
    pub fn is_refused_by_archive(&self) -> bool {
        let known =
            self.archive.as_ref().filter(|archive| !archive.is_dispensable).map(|archive| archive.watch.known());
        known.is_some_and(|known| known.write_fault.is_some() || known.body_fault.is_some())
    }

    pub(crate) fn note_progress(&self) {
        self.findings().steps += 1;
    }

    pub(crate) fn note_refused_body(&self) {
        let revision = self.high_water.mark().revision;
        self.findings().body_refused_at = Some(revision);
    }

    /// Whether the archive has refused this process a body, and the ledger has not changed since. If the archive is nearly
    /// full, only an outcome makes room, and a seat that kept going round would let no proof end.
    pub(crate) fn has_led_in_vain(&self) -> bool {
        let revision = self.high_water.mark().revision;
        self.findings().body_refused_at == Some(revision)
    }

    /// Tries the paths that a save takes to the members, for [`Ledger::obstacle`]. A coordinator runs this whether or not
    /// it leads.
    pub async fn keep_probing(&self) {
        let count = self.holders().count();
        if count == 0 {
            return;
        }
        self.findings().holders = vec![None; count];
        let read = || async { self.store.read(only(SEAT), 1).await.map(drop) };
        let mut holders = Vec::new();
        for (member, holder) in self.holders().enumerate() {
            holders.push(self.keep_trying(move || holder.probe(), move |why| self.findings().holders[member] = why));
        }
        join(self.keep_trying(read, |why| self.findings().reads = why), join_all(holders)).await;
    }

    /// A path has failed if it gives no answer for as long as a save would try it. A full or damaged store has answered,
    /// and would give any coordinator the same answer.
    async fn keep_trying<F>(&self, probe: impl Fn() -> F, note: impl Fn(Option<String>)) -> Infallible
    where
        F: Future<Output = Result<(), StoreError>>,
    {
        let (deadline, mut answered_at) = (self.options.deadline, Instant::now());
        loop {
            let silence = |_| Err(StoreError::Unavailable(format!("no answer in {deadline:?}")));
            match timeout(deadline, probe()).await.unwrap_or_else(silence) {
                Err(StoreError::Unavailable(why)) => note((answered_at.elapsed() >= deadline).then_some(why)),
                Ok(()) | Err(StoreError::Full | StoreError::Damaged(_)) => {
                    answered_at = Instant::now();
                    note(None);
                }
            }
            sleep(PROBE_PERIOD).await;
        }
    }

    /// Awaits `wait`, which every save must wait for too. It is an obstacle while it lasts long with no progress.
    /// After four times as long it is given up, since there may be no standby to take over.
    pub(crate) async fn noting_stalls<T>(&self, wait: impl Future<Output = T>) -> Result<T, Error> {
        let progress = || (self.high_water.mark().revision, self.findings().steps);
        let ((mut revision, mut steps), mut changed_at) = (progress(), Instant::now());
        let (mut wait, mut stall) = (pin!(wait), None);
        loop {
            if let Ok(result) = timeout(PROBE_PERIOD, &mut wait).await {
                return Ok(result);
            }
            let latest = progress();
            if latest != (revision, steps) {
                ((revision, steps), changed_at, stall) = (latest, Instant::now(), None);
            }
            let mut findings = self.findings();
            let earlier = if findings.stalls.0 == revision { findings.stalls.1 } else { 0 };
            let stall_time = STALL_TIME_MIN * (1 << earlier.min(STALL_DOUBLINGS_MAX));
            if stall.is_none() && changed_at.elapsed() >= stall_time {
                findings.stall = Arc::downgrade(stall.insert(Arc::new(Instant::now() + 3 * stall_time)));
                findings.stalls = (revision, earlier + 1);
            }
            if stall.as_deref().is_some_and(|&given_up_at| Instant::now() >= given_up_at) {
                return Err(Error::Unavailable(format!("a call has hung for {:.0?}", changed_at.elapsed())));
            }
        }
    }

    fn findings(&self) -> MutexGuard<'_, Findings> {
        self.obstacles.0.lock().expect("no holder of the lock panics")
    }
}
