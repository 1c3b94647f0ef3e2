//! Prometheus metrics. Those of the cluster come from the leader alone; a standby reports zeros.

use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge, histogram::Histogram};
use prometheus_client::registry::{Metric, Registry};
use tutti_api::{Note, Stats, Summary};
use tutti_ledger::KeySets;
use tutti_prover::Round;
use tutti_scheduler::Outcome;

use crate::health::Health;

type Labelled<M> = Family<[(&'static str, String); 1], M>;

/// Finest around the minute that a full batch must meet.
const SECONDS_BUCKETS: [f64; 16] = [0.1, 0.25, 0.5, 1., 2., 5., 10., 15., 20., 25., 30., 40., 50., 60., 90., 180.];

const CAUSES: [&str; 4] = ["lost", "silent", "slow", "doubted"];

pub(crate) struct Metrics {
    registry: Registry,
    pub terms: Counter,
    pub accepted: Counter,
    pub ledger_members_down: Gauge,
    authority_expiry: Labelled<Gauge>,
    refused: Labelled<Counter>,
    outcomes: Labelled<Counter>,
    wait: Histogram,
    rounds: Labelled<Histogram>,
    stand_ins: Labelled<Counter>,
    quarantines: Counter,
    msms: Counter,
    msms_duplicate: Counter,
    bytes_per_slice_max: Gauge,
    insecure_keys: Gauge,
    key_sets: Gauge,
    key_sets_unopened: Gauge,
    other_keys_ready: Gauge,
    leading: Gauge,
    admitting: Gauge,
    workers: Labelled<Gauge>,
    workers_for_cadence: Gauge,
    backlog: Gauge,
    oldest_batch_age: Gauge,
    slices_unserved: Gauge,
    slices_without_stand_in: Gauge,
}

impl Metrics {
    pub fn new(deadline_s: u32) -> Self {
        fn add<M: Metric + Clone>(registry: &mut Registry, name: &str, help: &str, metric: M) -> M {
            registry.register(name, help, metric.clone());
            metric
        }
        fn plain<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
            add(registry, name, help, M::default())
        }
        let seconds: fn() -> Histogram = || Histogram::new(SECONDS_BUCKETS);
        let mut registry = Registry::with_prefix("tutti");
        let r = &mut registry;
        plain::<Gauge>(r, "deadline_seconds", "The wait that batches should stay under").set(deadline_s.into());
        Metrics {
            terms: plain(r, "terms", "Times that this coordinator has become the leader"),
            accepted: plain(r, "batches_accepted", "Batches saved"),
            ledger_members_down: plain(r, "ledger_members_down", "Members of the ledger that do not work"),
            authority_expiry: plain(
                r,
                "authority_expiry_timestamp_seconds",
                "When the oldest trusted certificate of each authority expires, with all that it has signed",
            ),
            refused: add(r, "batches_refused", "Uploads not saved, by HTTP status", zeros("status", &["429", "503"])),
            outcomes: add(r, "outcomes", "Batches published or failed", zeros("state", &["published", "failed"])),
            wait: add(r, "batch_wait_seconds", "From the start of an upload to its proof", seconds()),
            rounds: add(r, "round_seconds", "The time in each round", Family::new_with_constructor(seconds)),
            stand_ins: add(r, "stand_ins", "Further workers brought to a slice", zeros("cause", &CAUSES)),
            quarantines: plain(r, "quarantines", "Times that a worker was proven wrong"),
            msms: plain(r, "msms", "MSMs that workers reported"),
            msms_duplicate: plain(r, "msms_duplicate", "Of those, the ones that were not needed"),
            bytes_per_slice_max: plain(
                r,
                "slice_sent_bytes",
                "The most that a worker wrote for a slice of the last proof",
            ),
            insecure_keys: plain(r, "insecure_keys", "1 if anyone can forge proofs for keys that take batches"),
            key_sets: plain(r, "key_sets", "Sets of keys in service: 2 during a change of keys"),
            key_sets_unopened: plain(r, "key_sets_unopened", "Those that this coordinator cannot open, or lead with"),
            other_keys_ready: plain(r, "other_keys_ready", "1 if the workers hold the set that they do not prove with"),
            leading: plain(r, "leading", "1 if this coordinator leads"),
            admitting: plain(r, "admitting", "1 if it would take a batch now"),
            workers: plain(r, "workers", "Workers alive, needed, expected and quarantined"),
            workers_for_cadence: plain(
                r,
                "workers_for_cadence",
                "Workers that the cadence takes, for an autoscaler; 0 until measured",
            ),
            backlog: plain(r, "backlog", "Saved batches that have no outcome yet"),
            oldest_batch_age: plain(r, "oldest_batch_age_seconds", "How long the oldest of them has waited"),
            slices_unserved: plain(r, "slices_unserved", "Slices whose key no live worker holds"),
            slices_without_stand_in: plain(r, "slices_without_stand_in", "Slices whose key only one live worker holds"),
            registry,
        }
    }

    pub fn authority_expires(&self, authority: &str, unix_time: i64) {
        self.authority_expiry.get_or_create(&[("authority", authority.into())]).set(unix_time);
    }

    pub fn set_keys(&self, sets: &KeySets, unopened: usize) {
        self.insecure_keys.set(sets.taking_batches().any(|id| sets[id].is_insecure).into());
        self.key_sets.set(sets.in_service().count() as i64);
        self.key_sets_unopened.set(unopened as i64);
    }

    pub fn refused(&self, status: u16) {
        self.refused.get_or_create(&[("status", status.to_string())]).inc();
    }

    pub fn noted(&self, note: &Note) {
        match note {
            Note::StandIn { cause, .. } => _ = self.stand_ins.get_or_create(&[("cause", name(cause))]).inc(),
            Note::Quarantined { .. } => _ = self.quarantines.inc(),
            _ => {}
        }
    }

    pub fn concluded(&self, outcome: &Outcome, stats: &Stats) {
        let is_proof = matches!(outcome, Outcome::Proof(_));
        self.outcomes.get_or_create(&[("state", if is_proof { "published" } else { "failed" }.into())]).inc();
        self.msms.inc_by(stats.proving.msms.into());
        self.msms_duplicate.inc_by(stats.proving.msms_duplicate.into());
        if is_proof {
            self.wait.observe(stats.total_ms as f64 / 1e3);
            self.bytes_per_slice_max.set(stats.sent.bytes_per_slice_max as i64);
            for (round, ms) in Round::NAMES.into_iter().zip(&stats.proving.rounds_ms) {
                self.rounds.get_or_create(&[("round", round.into())]).observe(ms / 1e3);
            }
        }
    }

    /// The exposition. Only a leader has `Health`.
    pub fn render(&self, leading: Option<Health>) -> String {
        self.leading.set(leading.is_some().into());
        let Health { summary, admitting, oldest_batch_age, fetching } = leading.unwrap_or_default();
        self.other_keys_ready.set(fetching.is_some_and(|fetching| fetching.ready).into());
        let Summary { alive, needed, expected, quarantined, .. } = summary;
        for (state, count) in
            [("alive", alive), ("needed", needed), ("expected", expected), ("quarantined", quarantined)]
        {
            self.workers.get_or_create(&[("state", state.into())]).set(count.into());
        }
        self.oldest_batch_age.set(oldest_batch_age.as_secs() as i64);
        self.workers_for_cadence.set(summary.for_cadence.unwrap_or(0).into());
        self.admitting.set(admitting.into());
        self.backlog.set(summary.backlog.into());
        self.slices_unserved.set(summary.slices_unserved.into());
        self.slices_without_stand_in.set(summary.slices_without_stand_in.into());
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry).expect("a String takes any text");
        text
    }
}

/// Counters that are there from the start: Prometheus sees no increase in a series that first appears at one.
fn zeros(label: &'static str, values: &[&str]) -> Labelled<Counter> {
    let counters = Labelled::<Counter>::default();
    values.iter().for_each(|&value| drop(counters.get_or_create(&[(label, value.into())])));
    counters
}

fn name(variant: &impl std::fmt::Debug) -> String {
    format!("{variant:?}").to_lowercase()
}
