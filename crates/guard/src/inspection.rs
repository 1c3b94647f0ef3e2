//! Finding a *flaw* in the copy of a running member: an entry that is damaged or misfiled, or writes that differ from
//! the others'.
//!
//! | The member | Its guard |
//! |---|---|
//! | has a damaged entry, but the same writes as the others | stops it once it could join them again, and until then tries to mend the entry from an earlier copy |
//! | has a damaged entry, and other writes | stops it at once, since its answers are wrong |
//! | has other writes, and is outvoted | has the others scrubbed, and stops it if it is still outvoted by sound ones |
//! | has other keys, and lacks a record that an id calls for | stops it if another member lacks none |
//!
//! The next session then replaces the copy. A damaged entry outweighs any vote, since etcd may have copied the damage
//! from one member to a second.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tutti_ledger::Ledger;

use crate::compare::{Depth, compare, is_outvoted};
use crate::copies::{Copies, OTHER_WRITES};
use crate::disk::{Disk, Verdict};
use crate::mending::mend;
use crate::peers::Peers;
use crate::report::Report;
use crate::scrub::{count_quickly, scrub};
use crate::{disk, keys, rejoin, upkeep};

const COMPARE_PERIOD: Duration = Duration::from_secs(1);
/// etcd takes its keys from a file only as it starts, or is sent a database. So they are compared at once, and then seldom.
const KEYS_PERIOD: Duration = Duration::from_secs(600);
/// etcd reads its log only as it starts, so no running member copies damage there. A reading takes up to 128 MB.
const LOG_PERIOD: Duration = Duration::from_secs(30);
/// A copy that cannot be checked for this long counts as flawed.
const UNCHECKED_TIME_MAX: Duration = Duration::from_secs(10);
/// Each attempt to mend reads all the earlier copies.
const MENDING_PERIOD: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const SCRUB_REST_MIN: Duration = Duration::from_secs(2);
const SCRUB_REST_MAX: Duration = Duration::from_secs(60);
/// A scrub is followed by a rest this many times as long, so that scrubs take a twentieth of one core.
const SCRUB_REST_FACTOR: u32 = 19;

/// What a guard needs to inspect its member.
pub struct Inspection<'a> {
    pub peers: &'a Peers,
    pub me: usize,
    pub copies: &'a Copies,
    pub ledger: &'a Ledger,
    pub report: &'a watch::Sender<Report>,
    /// Ends the rest between two scrubs.
    pub scrub_wanted: &'a Notify,
}

/// Work on this member's disk that a comparison calls for. The next comparison does not wait for it, since a disk can hang.
#[derive(Clone, Copy)]
enum Chore {
    /// Each of the others begins with this too.
    Pin,
    Mend,
    Settle,
}

impl Inspection<'_> {
    /// Returns the flaw, once etcd must stop for it.
    pub async fn run(&self) -> String {
        let (chores, next_chore) = watch::channel(Chore::Pin);
        tokio::select! {
            never = self.keep_scrubbing() => match never {},
            never = self.keep_doing_chores(next_chore) => match never {},
            flaw = self.keep_comparing(&chores) => flaw,
        }
    }

    async fn keep_scrubbing(&self) -> Infallible {
        let (mut unchecked_since, mut log_read_at) = (None, Instant::now());
        loop {
            self.report.send_modify(|report| report.scrubs.begun += 1);
            // A member that works has applied all the writes so far.
            if !self.peers.works(self.me).await {
                sleep(RETRY_PAUSE).await;
                continue;
            }
            let began = Instant::now();
            let (mut damage, entries) = match scrub(&self.peers.etcd[self.me]).await {
                Ok((damage, entries)) => (damage.describe(), entries),
                Err(error) => {
                    tracing::debug!(%error, "cannot scrub this member's copy now");
                    sleep(RETRY_PAUSE).await;
                    continue;
                }
            };
            if damage.is_none() {
                // etcd answers from an index in its memory, but a new member builds its own from the file.
                let verdict = self.check_files(&mut log_read_at).await;
                unchecked_since.take_if(|_| !matches!(verdict, Verdict::Unknown(_)));
                damage = match verdict {
                    Verdict::Sound => None,
                    Verdict::Unknown(_)
                        if unchecked_since.get_or_insert_with(Instant::now).elapsed() < UNCHECKED_TIME_MAX =>
                    {
                        sleep(RETRY_PAUSE).await;
                        continue;
                    }
                    Verdict::Flawed(flaw) | Verdict::Unknown(flaw) => Some(flaw),
                };
            }
            if let Some(flaw) = damage.as_ref().filter(|_| damage != self.report.borrow().flaw) {
                tracing::error!(flaw, "this member's copy is damaged; test this machine's disk and memory");
            }
            self.report.send_modify(|report| {
                report.scrubs.ended = report.scrubs.begun;
                report.flaw = damage;
                report.entries = entries;
            });
            let rest = (began.elapsed() * SCRUB_REST_FACTOR).clamp(SCRUB_REST_MIN, SCRUB_REST_MAX);
            let is_crowded = self.report.borrow().is_crowded();
            tokio::select! {
                _ = timeout(rest, self.scrub_wanted.notified()) => {}
                () = self.until_fewer_entries(), if is_crowded => {}
            }
        }
    }

    /// Batches are refused by the last scrub's count, so a pruning must not wait for the end of a rest to be seen.
    async fn until_fewer_entries(&self) {
        let entries_max = self.report.borrow().entries_max;
        loop {
            sleep(SCRUB_REST_MIN).await;
            if count_quickly(&self.peers.etcd[self.me]).await.is_ok_and(|entries| entries < entries_max) {
                return;
            }
        }
    }

    async fn check_files(&self, log_read_at: &mut Instant) -> Verdict {
        if log_read_at.elapsed() >= LOG_PERIOD {
            // A log can seem damaged for a moment, while etcd writes to it.
            if let Disk::Damaged(why) = disk::load(&self.copies.in_use()).await {
                return Verdict::Unknown(why);
            }
            *log_read_at = Instant::now();
        }
        disk::check_in_use(&self.copies.in_use()).await
    }

    async fn keep_comparing(&self, chores: &watch::Sender<Chore>) -> String {
        // The last scrub since which this member was seen to have as many entries as the others.
        let mut counted = 0;
        // When this member was last seen to have the same keys as each other one.
        let mut same_keys_at = BTreeMap::new();
        loop {
            sleep(COMPARE_PERIOD).await;
            let scrubbed = self.report.borrow().scrubs.ended;
            let depth = if scrubbed > counted { Depth::Counts } else { Depth::Revisions };
            same_keys_at.retain(|_, at: &mut Instant| at.elapsed() < KEYS_PERIOD);
            let has_passed_scrub = scrubbed > 0 && self.report.borrow().flaw.is_none();
            let wants_keys = |place| has_passed_scrub && !same_keys_at.contains_key(&place);
            let depths =
                self.peers.others(self.me).map(|place| (place, if wants_keys(place) { Depth::Keys } else { depth }));
            let (places, comparisons): (Vec<_>, Vec<_>) = self.compare_with(depths.collect()).await.into_iter().unzip();
            for (place, &order) in places.into_iter().zip(&comparisons) {
                if has_passed_scrub && order == Some(Ordering::Equal) {
                    same_keys_at.entry(place).or_insert_with(Instant::now);
                }
            }
            let differs = comparisons.iter().any(|&order| order != Some(Ordering::Equal));
            let damage = self.report.borrow().flaw.clone();
            let chore = match damage {
                // Other keys alone show no other writes, since a damaged entry's key may be anything.
                Some(damage)
                    if comparisons.iter().flatten().any(|order| order.is_ne()) || self.can_be_replaced().await =>
                {
                    return damage;
                }
                Some(_) => Chore::Mend,
                None if differs => {
                    self.scrub_wanted.notify_one();
                    if (is_outvoted(&comparisons) && self.is_outvoted_by_sound_members().await)
                        || (comparisons.contains(&None) && self.lacks_records().await)
                    {
                        let damage = self.report.borrow().flaw.clone();
                        return damage.unwrap_or_else(|| OTHER_WRITES.into());
                    }
                    Chore::Pin
                }
                None if has_passed_scrub && depth == Depth::Counts && !comparisons.is_empty() => {
                    counted = scrubbed;
                    Chore::Settle
                }
                None => Chore::Pin,
            };
            chores.send_replace(chore);
        }
    }

    async fn keep_doing_chores(&self, mut chores: watch::Receiver<Chore>) -> Infallible {
        let mut mending_due = Instant::now();
        loop {
            chores.changed().await.expect("the sender outlives this");
            if let Err(error) = self.copies.pin_database().await {
                tracing::debug!(%error, "cannot give the database a second name now");
            }
            let chore = *chores.borrow_and_update();
            match chore {
                Chore::Mend if Instant::now() >= mending_due => {
                    let mending = async { mend(&self.peers.etcd[self.me], &self.copies.earlier().await?).await };
                    match mending.await {
                        Ok(_) => mending_due = Instant::now() + MENDING_PERIOD,
                        Err(error) => tracing::debug!(%error, "cannot mend this member's copy now"),
                    }
                    self.scrub_wanted.notify_one();
                }
                Chore::Settle => self.settle_previous_copies().await,
                Chore::Mend | Chore::Pin => {}
            }
        }
    }

    /// Leaves out those that do not answer.
    async fn compare_with(&self, depths: Vec<(usize, Depth)>) -> BTreeMap<usize, Option<Ordering>> {
        let etcd = &self.peers.etcd;
        let compare = async |(place, depth)| Some((place, compare(&etcd[self.me], &etcd[place], depth).await.ok()?));
        join_all(depths.into_iter().map(compare)).await.into_iter().flatten().collect()
    }

    /// Whether this member lacks a record that an id calls for, and another member lacks none.
    async fn lacks_records(&self) -> bool {
        let is_whole =
            async |place: usize| Some(keys::missing(&self.peers.etcd[place], self.ledger).await.ok()?.is_empty());
        is_whole(self.me).await == Some(false)
            && join_all(self.peers.others(self.me).map(is_whole)).await.contains(&Some(true))
    }

    async fn is_outvoted_by_sound_members(&self) -> bool {
        let is_sound = async |place| matches!(self.peers.scrub(place).await, Ok(None)).then_some(place);
        let sound = join_all(self.peers.others(self.me).map(is_sound)).await;
        let depths = sound.into_iter().flatten().map(|place| (place, Depth::Keys)).collect();
        is_outvoted(&Vec::from_iter(self.compare_with(depths).await.into_values()))
    }

    /// Whether the others work, and have a better copy to give.
    async fn can_be_replaced(&self) -> bool {
        let reports = join_all(self.peers.others(self.me).map(|place| self.peers.report_of(place))).await;
        if !reports.iter().flatten().any(|report| report.flaw.is_none()) {
            return false;
        }
        // A new member copies from etcd's leader, so that must not be this one.
        upkeep::hand_over(self.peers, self.me).await.ok();
        let source = rejoin::check_source(self.peers, self.me).await;
        source.is_ok_and(|source| source.shared_flaw.is_none())
    }

    async fn settle_previous_copies(&self) {
        if let Err(error) = self.copies.settle_previous(self.ledger, &self.peers.etcd[self.me]).await {
            tracing::warn!(%error, "cannot tell yet whether the previous copy is needed");
        }
        let earlier_copies = self.copies.count_earlier().await;
        self.report.send_modify(|report| report.earlier_copies = earlier_copies);
    }
}
