//! Prometheus metrics that count what has happened. Those that describe the present are in `api::metrics`.

use std::sync::atomic::AtomicU64;
use std::time::{Duration, UNIX_EPOCH};

use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::{counter::Counter, family::Family, histogram::Histogram};
use prometheus_client::registry::{Metric, Registry};
use tutti_api::{Note, Stats};
use tutti_prover::Round;
use tutti_scheduler::{Outcome, Publication};

type Labels = Vec<(&'static str, String)>;
type Labelled<M> = Family<Labels, M>;

/// Finest around the minute that a full batch must meet.
const SECONDS_BUCKETS: [f64; 19] =
    [0.1, 0.25, 0.5, 1., 2., 5., 10., 15., 20., 25., 30., 40., 50., 60., 90., 180., 300., 600., 1800.];

/// A proof that took more than this share of its queue's deadline counts as near it. That is judged here, since a
/// quantile of the histogram is only as exact as its buckets, and a deadline may lie anywhere between them.
const NEAR_DEADLINE_PERCENT: u32 = 85;

const CAUSES: [&str; 4] = ["lost", "silent", "slow", "doubted"];

pub(crate) struct Metrics {
    pub registry: Registry,
    pub terms: Counter,
    accepted: Labelled<Counter>,
    refused: Labelled<Counter>,
    outcomes: Labelled<Counter>,
    deadlines_missed: Labelled<Counter>,
    deadlines_in_doubt: Labelled<Counter>,
    near_deadline: Labelled<Counter>,
    wait: Labelled<Histogram>,
    wait_from_seal: Labelled<Histogram>,
    rounds: Labelled<Histogram>,
    cpu: Labelled<Counter<f64, AtomicU64>>,
    stand_ins: Labelled<Counter>,
    quarantines: Counter,
    msms: Labelled<Counter>,
    msms_duplicate: Labelled<Counter>,
    slice_sent_bytes: Labelled<Gauge>,
}

impl Metrics {
    pub fn new() -> Self {
        fn add<M: Metric + Clone>(registry: &mut Registry, name: &str, help: &str, metric: M) -> M {
            registry.register(name, help, metric.clone());
            metric
        }
        fn plain<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
            add(registry, name, help, M::default())
        }
        let seconds = || Labelled::new_with_constructor((|| Histogram::new(SECONDS_BUCKETS)) as fn() -> Histogram);
        let mut registry = Registry::with_prefix("tutti");
        let r = &mut registry;
        // A counter cannot show restarts: Prometheus sees no reset in one that is back at its old value by the next scrape.
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        r.register(
            "start_timestamp_seconds",
            "When this coordinator started, or restarted in place",
            ConstGauge::new(now),
        );
        let metrics = Metrics {
            terms: plain(r, "terms", "Times that this coordinator has become the leader"),
            accepted: plain(r, "batches_accepted", "Batches saved"),
            refused: plain(r, "batches_refused", "Uploads not saved, by HTTP status"),
            outcomes: plain(r, "outcomes", "Batches published or failed"),
            deadlines_missed: plain(r, "deadlines_missed", "Proofs that came after their queue's deadline"),
            deadlines_in_doubt: plain(r, "deadlines_in_doubt", "Proofs that were late only by an estimate"),
            near_deadline: plain(r, "proofs_near_deadline", "Proofs that took most of their queue's deadline, or more"),
            wait: add(r, "batch_wait_seconds", "From the start of an upload to its proof", seconds()),
            wait_from_seal: add(r, "batch_wait_from_seal_seconds", "From the end of an upload to its proof", seconds()),
            rounds: add(r, "round_seconds", "The time in each round", seconds()),
            cpu: plain(r, "worker_cpu_seconds", "The workers' processor time for ended batches"),
            stand_ins: plain(r, "stand_ins", "Further workers brought to a slice"),
            quarantines: plain(r, "quarantines", "Times that a worker was proven wrong"),
            msms: plain(r, "msms", "MSMs that workers reported"),
            msms_duplicate: plain(r, "msms_duplicate", "Of those, the ones that were not needed"),
            slice_sent_bytes: plain(r, "slice_sent_bytes", "The most that a worker sent for a slice of the last proof"),
            registry,
        };
        for cause in CAUSES {
            metrics.stand_ins.get_or_create(&label("cause", cause)).inc_by(0);
        }
        metrics
    }

    /// Starts a queue's counters at zero, since Prometheus sees no increase in a series that first appears at one.
    pub fn start_counting(&self, queue: &str) {
        let counters = [
            (&self.accepted, label("queue", queue)),
            (&self.deadlines_missed, label("queue", queue)),
            (&self.deadlines_in_doubt, label("queue", queue)),
            (&self.near_deadline, label("queue", queue)),
            (&self.refused, in_queue(queue, "status", "429")),
            (&self.refused, in_queue(queue, "status", "503")),
            (&self.outcomes, in_queue(queue, "state", "published")),
            (&self.outcomes, in_queue(queue, "state", "failed")),
        ];
        for (counter, labels) in counters {
            counter.get_or_create(&labels).inc_by(0);
        }
    }

    pub fn accepted(&self, queue: &str) {
        self.accepted.get_or_create(&label("queue", queue)).inc();
    }

    pub fn refused(&self, queue: &str, status: u16) {
        self.refused.get_or_create(&in_queue(queue, "status", &status.to_string())).inc();
    }

    pub fn deadline_in_doubt(&self, queue: &str) {
        self.deadlines_in_doubt.get_or_create(&label("queue", queue)).inc();
    }

    pub fn noted(&self, note: &Note) {
        match note {
            Note::StandIn { cause, .. } => {
                self.stand_ins.get_or_create(&label("cause", &format!("{cause:?}").to_lowercase())).inc();
            }
            Note::Quarantined { .. } => _ = self.quarantines.inc(),
            _ => {}
        }
    }

    pub fn concluded(&self, Publication { queue, outcome, is_late, deadline, stats, .. }: &Publication) {
        let (labels, is_proof) = (label("queue", queue), matches!(outcome, Outcome::Proof(_)));
        self.outcomes.get_or_create(&in_queue(queue, "state", if is_proof { "published" } else { "failed" })).inc();
        self.deadlines_missed.get_or_create(&labels).inc_by((*is_late).into());
        self.cpu.get_or_create(&labels).inc_by(stats.proving.cpu_ms as f64 / 1e3);
        self.msms.get_or_create(&labels).inc_by(stats.proving.msms.into());
        self.msms_duplicate.get_or_create(&labels).inc_by(stats.proving.msms_duplicate.into());
        if is_proof {
            let is_near = !stats.estimated && is_near_deadline(stats, *deadline);
            self.near_deadline.get_or_create(&labels).inc_by(is_near.into());
            self.wait.get_or_create(&labels).observe(stats.total_ms as f64 / 1e3);
            self.wait_from_seal.get_or_create(&labels).observe(stats.from_seal_ms as f64 / 1e3);
            self.slice_sent_bytes.get_or_create(&labels).set(stats.sent.bytes_per_slice_max as i64);
            for (round, ms) in Round::NAMES.into_iter().zip(&stats.proving.rounds_ms) {
                self.rounds.get_or_create(&in_queue(queue, "round", round)).observe(ms / 1e3);
            }
        }
    }
}

fn is_near_deadline(stats: &Stats, deadline: Option<Duration>) -> bool {
    let wait = Duration::from_millis(stats.from_seal_ms);
    deadline.is_some_and(|deadline| wait * 100 > deadline * NEAR_DEADLINE_PERCENT)
}

fn label(name: &'static str, value: &str) -> Labels {
    vec![(name, value.to_owned())]
}

fn in_queue(queue: &str, name: &'static str, value: &str) -> Labels {
    [label("queue", queue), label(name, value)].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_is_judged_by_its_own_deadline_wherever_the_buckets_lie() {
        let cases = [
            (51, Some(60), false),
            (52, Some(60), true),
            (61, Some(100), false),
            (91, Some(180), false),
            (299, Some(300), true),
            (301, Some(300), true),
            (9000, None, false),
        ];
        for (wait_s, deadline_s, is_near) in cases {
            let (wait, deadline) = (Duration::from_secs(wait_s), deadline_s.map(Duration::from_secs));
            // The deadline runs from the seal, however long the upload was open.
            let stats = Stats { from_seal_ms: wait_s * 1000, total_ms: (wait_s + 600) * 1000, ..Stats::default() };
            assert_eq!(is_near_deadline(&stats, deadline), is_near, "{wait:?} of {deadline:?}");
        }
    }
}
