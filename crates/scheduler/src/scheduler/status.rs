//! Whether a new batch is admitted, and what the cluster looks like from outside.

use std::time::Duration;

use super::Scheduler;
use crate::cluster::Worker;
use crate::{Refused, Shortage, Snapshot, Summary, WorkerState, WorkerView};

/// The retry hint when the wait is for something that the leader cannot foresee, such as a machine's restart.
const RETRY_UNKNOWN: Duration = Duration::from_secs(3);

/// The most workers that one problem names.
const NAMES_MAX: usize = 10;

/// For this long after a term's start, or after its latest new worker, those not met yet are taken to be on their way.
const CONNECTING_TIME: Duration = Duration::from_secs(10);

impl Scheduler {
    /// Whether a new batch may be offered now.
    pub fn admission(&self) -> Result<(), Refused> {
        let config = &self.cluster.config;
        let (alive, needed, batches) = (self.cluster.alive(), config.workers_needed, self.jobs.len() as u32);
        let (why, wait) = if alive < needed && alive + self.workers_on_their_way() >= needed {
            (Shortage::Connecting { alive, needed }, self.wait_for_workers(needed - alive))
        } else if alive < needed {
            (Shortage::Workers { alive, needed }, self.wait_for_workers(needed - alive))
        } else if let slices @ 1.. = self.slices_with_copies(0) {
            (Shortage::Keys { slices }, if self.is_settled { RETRY_UNKNOWN } else { Duration::ZERO })
        } else if batches >= config.backlog_max {
            (Shortage::Backlog { batches }, self.wait_for_outcome())
        } else {
            return Ok(());
        };
        Err(Refused { why, retry_after: Duration::from_secs(wait.as_secs_f64().ceil().max(1.0) as u64) })
    }

    /// Whether a worker of this name is connected.
    pub fn knows_worker(&self, name: &str) -> bool {
        self.cluster.named(name).is_some_and(|id| self.cluster[id].link.is_some())
    }

    /// The cluster in a few numbers.
    pub fn summary(&self) -> Summary {
        let (cluster, config) = (&self.cluster, &self.cluster.config);
        let mut summary = Summary {
            alive: cluster.alive(),
            needed: config.workers_needed,
            expected: config.workers_expected,
            quarantined: cluster.workers.iter().filter(|worker| worker.quarantined_until.is_some()).count() as u32,
            ready: false,
            keys_missing: cluster.workers.iter().filter(|worker| worker.is_alive()).map(Worker::keys_missing).sum(),
            slices_unserved: self.slices_with_copies(0),
            slices_without_stand_in: self.slices_with_copies(1),
            backlog: self.jobs.iter().filter(|job| job.id.is_some()).count() as u32,
            msm_ms: cluster.pace.msm_seconds().map(|seconds| seconds * 1e3),
            problems: Vec::new(),
        };
        let has_keys = cluster.placement.is_open && summary.keys_missing == 0 && summary.slices_unserved == 0;
        summary.ready = summary.alive >= summary.expected && has_keys;
        summary.problems = self.problems(&summary);
        summary
    }

    /// The cluster in full.
    pub fn snapshot(&self, now: Duration) -> Snapshot {
        Snapshot {
            summary: self.summary(),
            workers: self.cluster.workers.iter().map(view).collect(),
            batches: self.proofs.iter().map(|proof| proof.view(&self.cluster, now)).collect(),
        }
    }

    fn workers_on_their_way(&self) -> u32 {
        let cluster = &self.cluster;
        if cluster.now.saturating_sub(cluster.last_newcomer_at) > CONNECTING_TIME {
            return 0;
        }
        let met = cluster.workers.iter().filter(|worker| worker.boot.is_some()).count();
        cluster.config.workers_expected.saturating_sub(met as u32)
    }

    fn slices_with_copies(&self, copies: usize) -> u32 {
        (0..self.cluster.config.slices).filter(|&slice| self.cluster.live_copies(slice) == copies).count() as u32
    }

    /// If the shortage is all down to quarantines, its end is known.
    fn wait_for_workers(&self, short: u32) -> Duration {
        if !self.is_settled {
            return Duration::ZERO;
        }
        let connected = self.cluster.workers.iter().filter(|worker| worker.greeted && !worker.lapsed);
        let mut ends: Vec<_> = connected.filter_map(|worker| worker.quarantined_until).collect();
        ends.sort_unstable();
        let is_anyone_away = self.cluster.workers.iter().any(|worker| !worker.greeted || worker.lapsed);
        let end = ends.get(short as usize - 1).filter(|_| !is_anyone_away);
        end.map_or(RETRY_UNKNOWN, |end| end.saturating_sub(self.cluster.now))
    }

    /// The time until a place in the backlog is free, going by the last few proofs.
    fn wait_for_outcome(&self) -> Duration {
        let since = self.proofs.first().map_or(self.cluster.now, |proof| proof.started_at.max(self.proven_at));
        // The quickest, since one stalled proof says little of the next, and asking too soon costs only a refusal.
        let quickest = self.proof_times.into_iter().filter(|time| !time.is_zero()).min().unwrap_or_default();
        (since + quickest).saturating_sub(self.cluster.now)
    }

    fn problems(&self, summary: &Summary) -> Vec<String> {
        let mut problems: Vec<String> =
            self.admission().err().map(|refused| format!("batches are refused: {}", refused.why)).into_iter().collect();
        let mut name = |what: &str, is_meant: &dyn Fn(&Worker) -> bool| {
            let names: Vec<&str> =
                self.cluster.workers.iter().filter(|worker| is_meant(worker)).map(|worker| &*worker.name).collect();
            let more =
                if names.len() > NAMES_MAX { format!(" and {} more", names.len() - NAMES_MAX) } else { String::new() };
            if !names.is_empty() {
                problems.push(format!("{}{more}: {what}", names[..names.len().min(NAMES_MAX)].join(", ")));
            }
        };
        if summary.alive < summary.expected {
            name("not connected; restart or replace", &|worker| worker.link.is_none());
        }
        name("connected but not answering; check the machine and its network", &|worker| worker.lapsed);
        name("answering but delivering nothing, as if hung; if this lasts, restart the worker", &|worker| {
            worker.hung && worker.is_present()
        });
        name("in quarantine for a wrong reply; check the machine's memory and restart the worker", &|worker| {
            worker.quarantined_until.is_some()
        });
        name("less than a third of the usual speed; check what else runs there", &|worker| {
            worker.is_alive() && worker.slowness.standing() > 3.0
        });
        let config = &self.cluster.config;
        if summary.alive > 0
            && u64::from(summary.alive + self.workers_on_their_way()) * u64::from(config.slices_per_worker_max)
                < config.slices.into()
        {
            let (alive, each, slices) = (summary.alive, config.slices_per_worker_max, config.slices);
            problems.push(format!(
                "{alive} workers of {each} slices each cannot prove {slices} slices; start more workers"
            ));
        }
        problems
    }
}

fn view(worker: &Worker) -> WorkerView {
    let state = match worker {
        _ if !worker.greeted => WorkerState::Gone,
        _ if worker.quarantined_until.is_some() => WorkerState::Quarantined,
        _ if worker.silent || worker.hung => WorkerState::Silent,
        _ if worker.draining => WorkerState::Draining,
        _ if worker.runs.iter().any(|run| !(run.urgent | run.filler).is_empty()) => WorkerState::Busy,
        _ => WorkerState::Idle,
    };
    WorkerView {
        name: worker.name.clone(),
        host: worker.host.clone(),
        state,
        slices: worker.own.clone(),
        keys: worker.keys.len() as u32 - worker.keys_missing(),
        keys_missing: worker.keys_missing(),
        slowness: worker.slowness.standing(),
        usage: worker.usage,
    }
}
