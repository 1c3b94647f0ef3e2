//! Leader election. The key `seat` names the leader, and the leader's heartbeat is a counter under `seat/beat`. A
//! standby that sees the counter stand still writes itself into the seat, with the next epoch.
//!
//! A standby that takes over from a live leader does no harm beyond the change of leader: each of the old leader's
//! writes checks the seat, and now fails.
//!
//! A leader that has an [obstacle](crate::obstacle) appends `true` to its heartbeat, where a release that knows of no
//! obstacles does not look.
//!
//! A bid writes its epoch under `seat/epoch` too. So if the seat cannot be read, the epoch is still known, and the seat
//! counts as vacant.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};

use crate::schema::{BEAT, Beat, EPOCH, LastRestore, RESTORE, SEAT, Seat, decode, encode};
use crate::store::{StoreError, Transaction, only};
use crate::{Error, LeaderRecord, Ledger, Term};

pub(crate) const BEAT_PERIOD: Duration = Duration::from_millis(150);
const POLL_PERIOD: Duration = Duration::from_millis(100);
/// A standby must have read the same heartbeat this many times before it takes over. Time alone is no evidence: while
/// the store or this host stalls, the leader cannot write either. Each read shows that the store was working.
const POLLS_MIN: u32 = 5;
/// How long only the leader must have had an obstacle. A fault of the members reaches every coordinator's probes, and
/// leaves them, at about the same time.
const OBSTACLE_TIME_MIN: Duration = Duration::from_secs(2);

/// What a standby has seen of the leader.
struct Watch {
    seat: Option<Bytes>,
    beat: Option<Bytes>,
    /// The time of the last poll before this heartbeat appeared. The wait counts from there, so that it overlaps a
    /// stall of the store.
    since: Instant,
    polled_at: Instant,
    polls: u32,
    /// The highest epoch that the seat has had.
    epoch: u64,
    /// Since when the leader has had an obstacle, and this standby none.
    abler_since: Option<Instant>,
}

impl Ledger {
    /// Waits until this coordinator leads, however long that takes. Safe to cancel.
    ///
    /// A leader that has resigned is not waited for, and neither is an earlier process of the same `name`.
    pub async fn campaign(&self, name: &str, address: &str) -> Term {
        self.campaign_against(name, address, Arc::default(), |_, _| false).await
    }

    /// As [`Ledger::campaign`], but takes the seat from a live leader too, once `should_replace` says so.
    ///
    /// `workers` counts the workers that are linked to this coordinator. A leader writes its count with each beat, and
    /// `should_replace` is given the latest beat.
    pub async fn campaign_against(
        &self,
        name: &str,
        address: &str,
        workers: Arc<AtomicU32>,
        mut should_replace: impl FnMut(&LeaderRecord, Beat) -> bool,
    ) -> Term {
        let mut watch = Watch {
            seat: None,
            beat: None,
            since: Instant::now(),
            polled_at: Instant::now(),
            polls: 0,
            epoch: 0,
            abler_since: None,
        };
        loop {
            match self.poll_seat(name, address, &workers, &mut watch, &mut should_replace).await {
                Ok(Some(term)) => return term,
                Ok(None) => {}
                Err(error) => {
                    tracing::debug!(%error, "cannot campaign");
                    (watch.polls, watch.abler_since) = (0, None);
                }
            }
            sleep(POLL_PERIOD).await;
        }
    }

    /// Reads the seat once, and takes it if it is free or its holder should be replaced.
    async fn poll_seat(
        &self,
        name: &str,
        address: &str,
        workers: &Arc<AtomicU32>,
        watch: &mut Watch,
        should_replace: &mut impl FnMut(&LeaderRecord, Beat) -> bool,
    ) -> Result<Option<Term>, Error> {
        let mut entries: BTreeMap<_, _> = self.read_all(SEAT.into()..only(EPOCH).end).await?.into_iter().collect();
        let (seat, beat) = (entries.remove(SEAT), entries.remove(BEAT));
        watch.abler_since.take_if(|_| seat != watch.seat);
        if (&seat, &beat) != (&watch.seat, &watch.beat) {
            *watch = Watch { seat, beat, since: watch.polled_at, polls: 0, ..*watch };
        }
        watch.polled_at = Instant::now();
        watch.polls = watch.polls.saturating_add(1);
        let last_epoch = entries.get(EPOCH).and_then(|bytes| decode::<u64>(EPOCH, bytes).ok());
        // The bid checks only the seat. A replica with a damaged copy of anything else that it checked would skip it, and
        // go on taking the old leader's writes.
        let mut bid = Transaction::default().check(SEAT, watch.seat.clone());
        let seat = match watch.seat.as_ref().map_or(Ok(Seat::Vacant { epoch: 0 }), |bytes| decode(SEAT, bytes)) {
            Ok(seat) => seat,
            Err(damage) => {
                // No leader can write beside a damaged seat. Two such seats can be equal, so the epoch tells them apart.
                bid = bid.check(EPOCH, entries.remove(EPOCH));
                self.vacate_damaged_seat(last_epoch.ok_or(damage)?).await?
            }
        };
        watch.epoch = watch.epoch.max(seat.epoch());
        if !self.is_free(&seat, name, watch) && !self.would_lead_better(&seat, watch, should_replace) {
            return Ok(None);
        }
        self.all_progress().await?; // Nobody may lead a ledger that is halted, or waits to be restored.
        self.check_archive_before_bid().await?;
        let epoch = self.last_epoch_known(watch.epoch.max(last_epoch.unwrap_or(0))).checked_add(1);
        let epoch = epoch.ok_or_else(|| Error::Damaged("the epochs have run out".into()))?;
        let mine = encode(&Seat::Held(LeaderRecord { name: name.into(), address: address.into(), epoch }));
        self.last_bid.store(epoch, Relaxed);
        // Only a definite success counts. If the write was applied but its answer lost, the next poll finds this
        // coordinator's name in the seat and bids again.
        if !self.commit(&bid.put(SEAT, mine.clone()).put(EPOCH, encode(&epoch))).await? {
            return Ok(None);
        }
        let begun = Term::begin(self.clone(), epoch, mine, workers.clone()).await;
        if let Some(error) = begun.as_ref().err().filter(|&error| *error != Error::Deposed) {
            tracing::warn!(epoch, %error, "cannot begin to lead");
            // Its next bid would come before any standby's, and it may fail in the same way each time.
            sleep(self.options.takeover_after.map_or(Duration::ZERO, |wait| wait + POLLS_MIN * POLL_PERIOD)).await;
        }
        begun.map(Some)
    }

    /// What stands for a seat that cannot be read. A bit that flips in a bid, on its way to the store, spoils every copy.
    async fn vacate_damaged_seat(&self, last_epoch: u64) -> Result<Seat, Error> {
        self.store.correct(SEAT).await?;
        // A restore takes the seat with no bid.
        let restore: LastRestore = self.record(RESTORE).await?.unwrap_or_default();
        Ok(Seat::Vacant { epoch: last_epoch.max(restore.epoch) })
    }

    fn is_free(&self, seat: &Seat, name: &str, watch: &Watch) -> bool {
        let (Seat::Held(leader), Some(takeover_after)) = (seat, self.options.takeover_after) else { return true };
        // A later epoch under this coordinator's name belongs to another live process with the same name. Waiting for
        // it like any other leader keeps the two from deposing each other for ever.
        let last_bid = self.last_bid.load(Relaxed);
        let is_our_earlier_term = leader.name == name && (last_bid == 0 || leader.epoch <= last_bid);
        is_our_earlier_term || (watch.polls >= POLLS_MIN && watch.since.elapsed() >= takeover_after)
    }

    /// Whether to replace a live leader. Being able to save counts for more than any reason that `should_replace` has.
    fn would_lead_better(
        &self,
        seat: &Seat,
        watch: &mut Watch,
        should_replace: &mut impl FnMut(&LeaderRecord, Beat) -> bool,
    ) -> bool {
        let Seat::Held(leader) = seat else { return false };
        let beat = watch.beat.clone().unwrap_or_default();
        let is_wanted = should_replace(leader, decode(BEAT, &beat).unwrap_or_default());
        let leader_can_save = !matches!(decode::<(Beat, bool)>(BEAT, &beat), Ok((_, true)));
        let can_save = self.obstacle().is_none() && (leader_can_save || !self.has_led_in_vain());
        if leader_can_save || !can_save {
            watch.abler_since = None;
            return is_wanted && can_save == leader_can_save;
        }
        let is_due = watch.abler_since.get_or_insert_with(Instant::now).elapsed() >= OBSTACLE_TIME_MIN;
        if is_due {
            tracing::warn!(leader = leader.name, "the leader cannot save batches");
        }
        is_due || is_wanted
    }

    /// This process's [delay](crate::delay), if the ledger is replicated. It is unknown for two seconds after the first call.
    pub fn delay(&self) -> Option<Duration> {
        self.store.delay()
    }

    /// Writes heartbeats for the holder of `seat`, until it is deposed or the store stays silent for [too long](crate::patience).
    pub(crate) async fn beat(&self, seat: &Bytes, workers: &AtomicU32) -> Error {
        if self.options.takeover_after.is_none() {
            return std::future::pending().await;
        }
        let fenced = Transaction::default().check(SEAT, Some(seat.clone()));
        let (patient, mut count) = (self.patient(), 0_u64);
        loop {
            count += 1;
            let beat = Beat { count, workers: workers.load(Relaxed), delay: self.delay_as_leader() };
            let beat = if self.obstacle().is_some() { encode(&(beat, true)) } else { encode(&beat) };
            // Nobody can take the seat of a full store, so there it is enough to check it, even if a beat is in doubt.
            let write_or_check = || async {
                match self.store.commit(fenced.clone().put(BEAT, beat.clone())).await {
                    Err(error) if error == StoreError::Full || self.store.free_bytes() == 0 => {
                        self.store.commit(fenced.clone()).await
                    }
                    answer => answer,
                }
            };
            match self.unless_cut_off(patient.retry(write_or_check)).await {
                Ok(true) => sleep(BEAT_PERIOD).await,
                Ok(false) => return Error::Deposed,
                Err(error) => return error.into(),
            }
        }
    }
}
