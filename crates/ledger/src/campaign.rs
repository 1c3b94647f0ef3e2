//! Who leads. The leader counts up a beat; a standby that sees it stand still takes the seat, with the next epoch.
//!
//! A wrong guess costs only a change of leader, since the old one's writes all check the seat.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};

use crate::schema::{BEAT, Beat, SEAT, Seat, decode, encode};
use crate::store::{StoreError, Transaction, only};
use crate::{Error, Leader, Ledger, Term};

const BEAT_PERIOD: Duration = Duration::from_millis(150);
const LOOK_PERIOD: Duration = Duration::from_millis(100);
/// Time alone is no evidence: while the store or this host stalls, the leader cannot beat either. So a standby must
/// also have seen the same beat this many times, each a chance that the leader had to write.
const LOOKS_MIN: u32 = 5;

/// What a standby has seen of the leader.
struct Watch {
    seat: Option<Bytes>,
    beat: Option<Bytes>,
    /// The last look before this beat appeared. The wait counts from there, so that it overlaps a stall of the store.
    since: Instant,
    looked: Instant,
    looks: u32,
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
    /// `should_replace` is given the latest.
    pub async fn campaign_against(
        &self,
        name: &str,
        address: &str,
        workers: Arc<AtomicU32>,
        mut should_replace: impl FnMut(&Leader, u32) -> bool,
    ) -> Term {
        let mut watch = Watch { seat: None, beat: None, since: Instant::now(), looked: Instant::now(), looks: 0 };
        loop {
            match self.look(name, address, &workers, &mut watch, &mut should_replace).await {
                Ok(Some(term)) => return term,
                Ok(None) => {}
                Err(error) => {
                    tracing::debug!(%error, "cannot campaign");
                    watch.looks = 0;
                }
            }
            sleep(LOOK_PERIOD).await;
        }
    }

    /// Looks at the seat once, and takes it if it is free.
    async fn look(
        &self,
        name: &str,
        address: &str,
        workers: &Arc<AtomicU32>,
        watch: &mut Watch,
        should_replace: &mut impl FnMut(&Leader, u32) -> bool,
    ) -> Result<Option<Term>, Error> {
        let mut entries: BTreeMap<_, _> = self.read_all(SEAT.into()..only(BEAT).end).await?.into_iter().collect();
        let (seat, beat) = (entries.remove(SEAT), entries.remove(BEAT));
        if (&seat, &beat) != (&watch.seat, &watch.beat) {
            *watch = Watch { seat, beat, since: watch.looked, looks: 0, ..*watch };
        }
        (watch.looked, watch.looks) = (Instant::now(), watch.looks.saturating_add(1));
        let seat = watch.seat.as_ref().map_or(Ok(Seat::Vacant { epoch: 0 }), |bytes| decode(SEAT, bytes))?;
        let beat = watch.beat.as_ref().and_then(|bytes| decode::<Beat>(BEAT, bytes).ok());
        let its_workers = beat.map_or(0, |beat| beat.workers);
        let mut is_unfit = || matches!(&seat, Seat::Held(leader) if should_replace(leader, its_workers));
        if !self.is_free(&seat, name, watch) && !is_unfit() {
            return Ok(None);
        }
        self.progress().await?; // Nobody may lead a ledger that is halted, or waits to be restored.
        let epoch = seat.epoch().checked_add(1).ok_or_else(|| Error::Damaged("the epochs have run out".into()))?;
        let mine = encode(&Seat::Held(Leader { name: name.into(), address: address.into(), epoch }));
        let bid = Transaction::default().check(SEAT, watch.seat.clone()).check(BEAT, watch.beat.clone());
        self.last_bid.store(epoch, Relaxed);
        // Only a plain yes wins. If the bid landed unseen, the next look finds our name and bids again.
        if !self.commit(&bid.put(SEAT, mine.clone())).await? {
            return Ok(None);
        }
        Term::begin(self.clone(), epoch, mine, workers.clone()).await.map(Some)
    }

    fn is_free(&self, seat: &Seat, name: &str, watch: &Watch) -> bool {
        let (Seat::Held(leader), Some(patience)) = (seat, self.options.takeover_after) else { return true };
        // A later epoch under our name is a live twin. Waiting for it like any rival keeps the two from taking turns.
        let last_bid = self.last_bid.load(Relaxed);
        let is_our_past = leader.name == name && (last_bid == 0 || leader.epoch <= last_bid);
        is_our_past || (watch.looks >= LOOKS_MIN && watch.since.elapsed() >= patience)
    }

    /// Beats for the holder of `seat`, until it is deposed or the store stays silent for a whole deadline.
    pub(crate) async fn beat(&self, seat: &Bytes, workers: &AtomicU32) -> Error {
        if self.options.takeover_after.is_none() {
            return std::future::pending().await;
        }
        let fenced = Transaction::default().check(SEAT, Some(seat.clone()));
        let mut count = 0_u64;
        loop {
            count += 1;
            let beat = Beat { count, workers: workers.load(Relaxed) };
            let answer = match self.commit(&fenced.clone().put(BEAT, encode(&beat))).await {
                Err(StoreError::Full) => self.commit(&fenced).await, // Nobody can take the seat of a full store.
                answer => answer,
            };
            match answer {
                Ok(true) => sleep(BEAT_PERIOD).await,
                Ok(false) => return Error::Deposed,
                Err(error) => return error.into(),
            }
        }
    }
}
