//! One rollup of a scenario. It makes its batches as it goes, and sends each under its id while it fills.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use futures::{SinkExt, StreamExt, TryStreamExt, stream};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep_until};

use super::file::Scenario;
use crate::bench::queue::Queue;
use crate::bench::report::Report;
use crate::bench::trial::Trial;
use crate::bench::upload::Upload;
use crate::bench::{make_trial, report_as_they_end};
use crate::blocking::blocking;
use crate::{Filling, Traffic};

/// Outside the full stretch, the demand for a batch is between these, in percent of its room, and each doubling is as
/// likely as the next. So the median batch is a quarter full, and one in fourteen is full.
const DEMAND_PERCENT: (f64, f64) = (5.0, 125.0);

pub struct Sender {
    pub queue: Queue,
    pub cadence: Duration,
    /// When its first batch opens.
    pub offset: Duration,
    /// The file of the accounts that its payments follow on from.
    pub state: PathBuf,
    /// A batch's seed is this plus its id.
    pub seed: u64,
    /// The id of its warm-up. The timed batches follow it.
    pub first_id: u64,
}

impl Sender {
    /// Proves a full batch, and returns the first one to be timed.
    pub async fn warm_up(&self, scenario: &Scenario, may_rewind: bool, report: &Report<'_>) -> Result<Trial> {
        let mut trial = self.make(self.first_id, None).await?;
        trial.rewinds = may_rewind || self.queue.keys.warning().is_some();
        report.show(&trial.run(&self.queue.client, &self.queue.keys).await?, "warm-up");
        self.make_timed(scenario, 0).await
    }

    /// Sends every timed batch. Returns how many were made too late to open on time.
    pub async fn send(
        &self,
        scenario: &Scenario,
        first: Trial,
        start: Instant,
        report: &mut Report<'_>,
    ) -> Result<u32> {
        let Queue { client, keys, .. } = &self.queue;
        let turns = (1..).take_while(|&turn| self.opening(turn).as_secs() < scenario.duration.into());
        let later = stream::iter(turns).then(async |turn| anyhow::Ok((turn, self.make_timed(scenario, turn).await?)));
        // The channel has no room to spare, so only the next batch or two are in memory.
        let (made, to_send) = futures::channel::mpsc::channel(0);
        let making = later.map_ok(|(turn, trial)| (turn, trial, Instant::now())).forward(made.sink_err_into());

        let mut made_late = 0;
        let opened = stream::iter([(0, first, start)]).chain(to_send).then(|(turn, trial, made_at)| {
            let opens_at = start + self.opening(turn);
            made_late += u32::from(made_at > opens_at);
            async move {
                sleep_until(opens_at).await;
                (trial, opens_at + self.cadence)
            }
        });
        let prove = async |(trial, due): (Trial, Instant)| {
            client.prefer_leader().await;
            trial.submit(client, due).await?.finish(client, keys).await
        };
        tokio::try_join!(making, report_as_they_end(opened.map(prove).buffered(usize::MAX), report))?;
        Ok(made_late)
    }

    fn opening(&self, turn: u32) -> Duration {
        self.offset + self.cadence * turn
    }

    async fn make_timed(&self, scenario: &Scenario, turn: u32) -> Result<Trial> {
        let id = self.first_id + 1 + u64::from(turn);
        let mut rng = StdRng::seed_from_u64(self.seed.wrapping_add(id));
        let (least, most) = DEMAND_PERCENT;
        let given = scenario.percent_at(self.opening(turn + 1).as_secs() as u32);
        let demand = given.unwrap_or_else(|| least * (most / least).powf(rng.random()));
        let filling = Filling::new(self.cadence, rng.random());
        self.make(id, Some((Upload::Filled { percent: (demand as u32).min(100) }, filling))).await
    }

    async fn make(&self, id: u64, filling: Option<(Upload, Filling)>) -> Result<Trial> {
        let (keys, state) = (self.queue.keys.clone(), self.state.clone());
        let traffic = Traffic::full(self.seed.wrapping_add(id));
        let mut trial = blocking(move || make_trial(&keys, &state, traffic, filling)).await?;
        trial.id = Some(id);
        trial.next_keys = self.queue.next_keys.clone();
        Ok(trial)
    }
}
