//! The paths from a coordinator to the archive and to the other mirrors: slow, failing, at times cut, and with calls that
//! land late or twice.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, sleep_until};
use tutti_store::{Endpoint, Fault, Lane, Store};

use crate::disk::Disk;
use crate::{Defect, Outage, Scenario, SlowPath};

/// How long after its sender has had an error a call may land.
pub const LATENESS_MAX: Duration = Duration::from_secs(3);
/// The share of the archive's calls that go wrong during [`Outage::Flaky`].
const FLAKY_SHARE: f64 = 0.15;

/// What all coordinators share.
pub struct Paths {
    rng: ChaCha8Rng,
    /// For forwarded replies. With draws of their own, runs that differ only in those meet the same delays and faults.
    bulk_rng: ChaCha8Rng,
    error_chance: f64,
    archive_round_trip_max: Duration,
    mirror_round_trip_max: Duration,
    /// What is wrong with the archive, and until when.
    pub outage: (Outage, Instant),
    pub full_until: Instant,
    /// By coordinator.
    pub ends: Vec<End>,
}

/// Where the paths meet a coordinator.
#[derive(Clone)]
pub struct End {
    /// `None` while its process is dead.
    pub mirror: Option<Arc<dyn Endpoint>>,
    /// Counts its processes.
    pub life: u32,
    /// Until then it is frozen or cut off, and its calls and those to it wait.
    pub unreachable_until: Option<Instant>,
    /// The way out of its zone, and until when.
    pub slow_path: Option<(SlowPath, Instant)>,
}

/// What becomes of one call.
#[derive(Clone, Copy)]
enum Fate {
    Answered,
    /// Sent along two paths, and the answer is the second copy's.
    Twice,
    Full,
    Lost,
    AnswerLost,
    /// It lands this long after its sender has had an error.
    Late(Duration),
}

impl Paths {
    /// Those of the scenario's coordinators, and of a twin.
    pub fn new(scenario: &Scenario, seed: u64) -> Paths {
        Paths {
            rng: ChaCha8Rng::seed_from_u64(seed),
            bulk_rng: ChaCha8Rng::seed_from_u64(!seed),
            error_chance: scenario.network.store_errors,
            archive_round_trip_max: scenario
                .archive
                .map_or(scenario.network.archive_round_trip_max, |archive| archive.round_trip_max),
            mirror_round_trip_max: scenario.network.delay * 4,
            ..Paths::sound(scenario.coordinators + 1)
        }
    }

    /// Paths that take no time, and never fail.
    pub fn sound(coordinators: usize) -> Paths {
        let now = Instant::now();
        Paths {
            rng: ChaCha8Rng::seed_from_u64(0),
            bulk_rng: ChaCha8Rng::seed_from_u64(0),
            error_chance: 0.0,
            archive_round_trip_max: Duration::ZERO,
            mirror_round_trip_max: Duration::ZERO,
            outage: (Outage::Down, now),
            full_until: now,
            ends: vec![End { mirror: None, life: 0, unreachable_until: None, slow_path: None }; coordinators],
        }
    }

    /// A coordinator's process has died.
    pub fn kill(&mut self, coordinator: usize) {
        let end = &mut self.ends[coordinator];
        (end.mirror, end.life) = (None, end.life + 1);
    }

    /// When a message has crossed to or from a coordinator's zone, if that is slow.
    fn cross_zones(&mut self, coordinator: usize) -> Option<Instant> {
        let (path, until) = self.ends[coordinator].slow_path?;
        let now = Instant::now();
        (now < until).then(|| until.min(now + path.delay + path.retransmissions(&mut self.rng)))
    }

    fn draw_for_archive(&mut self, adds_bytes: bool) -> (Duration, Fate) {
        let (now, (outage, until)) = (Instant::now(), self.outage);
        let outage = Some(outage).filter(|_| now < until);
        let flaky_share = if matches!(outage, Some(Outage::Flaky)) { FLAKY_SHARE } else { 0.0 };
        let (time, fate) = draw(&mut self.rng, self.archive_round_trip_max, self.error_chance.max(flaky_share));
        match outage {
            Some(Outage::Down) => (time, Fate::Lost),
            _ if adds_bytes && now < self.full_until => (time, Fate::Full),
            Some(Outage::Full) if adds_bytes => (time, Fate::Full),
            Some(Outage::Slow) => (time + (until - now).mul_f64(self.rng.random::<f64>().powi(3)), fate),
            _ => (time, fate),
        }
    }
}

/// How long a call takes, and what becomes of it.
fn draw(rng: &mut ChaCha8Rng, round_trip_max: Duration, error_chance: f64) -> (Duration, Fate) {
    let time = round_trip_max.mul_f64(rng.random());
    if !rng.random_bool(error_chance) {
        return (time, Fate::Answered);
    }
    let late = Fate::Late(LATENESS_MAX.mul_f64(rng.random()));
    (time, [Fate::Twice, Fate::Lost, Fate::AnswerLost, late][rng.random_range(0..4)])
}

/// One run of a coordinator's process, as the source of calls.
#[derive(Clone)]
pub struct Caller {
    pub paths: Arc<Mutex<Paths>>,
    pub coordinator: usize,
    pub life: u32,
}

impl Caller {
    /// A call takes effect as it is sent, or else as it is answered, so that it needs only one timer.
    async fn call<T, F>(&self, (time, fate): (Duration, Fate), act: impl Fn() -> F) -> Result<T, Fault>
    where
        F: Future<Output = Result<T, Fault>> + Send + 'static,
    {
        let lost = || Err(Fault::Down("the call failed, or its answer was lost".into()));
        let [before, after] = if time.as_nanos() % 2 == 0 { [time, Duration::ZERO] } else { [Duration::ZERO, time] };
        self.travel(before).await;
        let answer = match fate {
            Fate::Answered => act().await,
            Fate::Twice => {
                _ = act().await;
                act().await
            }
            Fate::Full => Err(Fault::Full),
            Fate::Lost => lost(),
            Fate::AnswerLost => {
                _ = act().await;
                lost()
            }
            Fate::Late(delay) => {
                let call = act();
                tokio::spawn(async move {
                    sleep(delay).await;
                    _ = call.await;
                });
                lost()
            }
        };
        self.travel(after).await;
        answer
    }

    /// Tokio's clock moves in whole milliseconds, and most calls between mirrors take less. A task of the ledger may outlive a
    /// simulated crash, and this stops it.
    async fn travel(&self, time: Duration) {
        if time.as_millis() > 0 {
            sleep(Duration::from_millis(time.as_millis() as u64)).await;
        }
        if reach(&self.paths, self.coordinator).await.life != self.life {
            std::future::pending().await
        }
    }
}

/// Waits until a message has come to a coordinator, or has left its zone.
async fn reach(paths: &Mutex<Paths>, coordinator: usize) -> End {
    let crossed_at = paths.lock().cross_zones(coordinator);
    if let Some(crossed_at) = crossed_at {
        sleep_until(crossed_at).await;
    }
    loop {
        let end = paths.lock().ends[coordinator].clone();
        let Some(until) = end.unreachable_until.filter(|&until| Instant::now() < until) else { return end };
        sleep_until(until).await;
    }
}

pub struct ToMirror {
    pub caller: Caller,
    pub mirror: usize,
}

#[async_trait]
impl Endpoint for ToMirror {
    async fn call(&self, request: Bytes) -> Result<Bytes, Fault> {
        self.call_in(Lane::Usual, request).await
    }

    async fn call_in(&self, lane: Lane, request: Bytes) -> Result<Bytes, Fault> {
        let draw = {
            let paths = &mut *self.caller.paths.lock();
            let rng = if lane == Lane::Bulk { &mut paths.bulk_rng } else { &mut paths.rng };
            draw(rng, paths.mirror_round_trip_max, paths.error_chance)
        };
        let act = || {
            let (paths, mirror, request) = (self.caller.paths.clone(), self.mirror, request.clone());
            async move {
                let end = reach(&paths, mirror).await;
                let answer = end.mirror.ok_or_else(|| Fault::Down("its process is dead".into()))?.call(request).await;
                let is_alive = reach(&paths, mirror).await.life == end.life;
                if is_alive { answer } else { Err(Fault::Down("its process has died".into())) }
            }
        };
        self.caller.call(draw, act).await
    }
}

pub struct ToArchive {
    pub caller: Caller,
    pub archive: Arc<Disk>,
    pub defect: Option<Defect>,
}

impl ToArchive {
    async fn call<T, F>(&self, adds_bytes: bool, name: &str, act: impl Fn(Arc<Disk>, String) -> F) -> Result<T, Fault>
    where
        F: Future<Output = Result<T, Fault>> + Send + 'static,
    {
        let draw = self.caller.paths.lock().draw_for_archive(adds_bytes);
        self.caller.call(draw, || act(self.archive.clone(), name.into())).await
    }
}

#[async_trait]
impl Store for ToArchive {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        // The ledger would refuse a store that failed its own test.
        if self.defect == Some(Defect::NoFencing) && name.starts_with("chain/log/") {
            return self.put(name, bytes).await.map(|()| true);
        }
        let act = |archive: Arc<Disk>, name: String| {
            let bytes = bytes.clone();
            async move { archive.create(&name, bytes).await }
        };
        self.call(true, name, act).await
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        let act = |archive: Arc<Disk>, name: String| {
            let bytes = bytes.clone();
            async move { archive.put(&name, bytes).await }
        };
        self.call(true, name, act).await
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault> {
        self.call(false, name, |archive, name| async move { archive.get(&name).await }).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<String>, Fault> {
        self.call(false, prefix, |archive, prefix| async move { archive.list(&prefix).await }).await
    }

    async fn delete(&self, name: &str) -> Result<(), Fault> {
        self.call(false, name, |archive, name| async move { archive.delete(&name).await }).await
    }
}
