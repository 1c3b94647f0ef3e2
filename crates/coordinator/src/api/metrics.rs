//! `GET /metrics`: the counters, and gauges that are read afresh. Those of the workers and of the backlogs come from the
//! leader alone.
//!
//! The route needs no token. But tenants share its port, so once there is a queue other than `default`, each queue's
//! figures are shown only to a token for the whole fleet.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use axum::Extension;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use bytes::Bytes;
use prometheus_client::encoding::text::{encode, encode_registry};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use tutti_api::{Queue, Summary};
use tutti_records::{DEFAULT_QUEUE, KeySets};

use super::access::Caller;
use super::copies;
use crate::leader::{Leader, QueueOverview};
use crate::node::Node;

/// How one queue is doing, as its leader sees it.
struct QueueHealth {
    queue: Queue,
    summary: Summary,
    are_other_keys_ready: bool,
}

/// A gauge that the leader has for each queue: its name, its help, and how to read it.
type QueueGauge = (&'static str, &'static str, fn(&QueueHealth) -> f64);

const QUEUE_GAUGES: [QueueGauge; 13] = [
    ("admitting", "1 if the queue would take a batch of its smallest size now", |it| it.queue.admitting.into()),
    ("admitting_full", "1 if it would take one of its largest size too", |it| {
        (it.queue.admitting && it.summary.admitting_full).into()
    }),
    ("open_batches", "Uploads that the leader is still receiving", |it| it.queue.open.into()),
    ("backlog", "Saved batches that have no outcome yet", |it| it.queue.backlog as f64),
    ("oldest_batch_age_seconds", "How long the oldest of them has waited since its seal", |it| {
        (it.queue.oldest_wait_ms / 1000) as f64
    }),
    ("deadline_seconds", "The wait that batches should stay under; infinite for a background queue", |it| {
        it.queue.deadline_s.map_or(f64::INFINITY, f64::from)
    }),
    ("workers_needed", "With fewer workers alive, the queue refuses batches", |it| it.summary.needed.into()),
    ("workers_for_cadence", "Workers that this queue and the older ones take; 0 until measured", |it| {
        it.summary.for_cadence.unwrap_or(0).into()
    }),
    ("workers_reserved", "Workers that the queue keeps busy on average", |it| {
        it.queue.workers_reserved.unwrap_or(0.0).into()
    }),
    ("workers_busy", "Workers that are on the queue's batches now", |it| it.queue.workers_busy.into()),
    ("slices_unserved", "Slices whose key no live worker holds", |it| it.summary.slices_unserved.into()),
    ("slices_without_stand_in", "Slices whose key only one live worker holds", |it| {
        it.summary.slices_without_stand_in.into()
    }),
    ("other_keys_ready", "1 if the workers hold the set of keys beside the current one", |it| {
        it.are_other_keys_ready.into()
    }),
];

pub(super) async fn metrics(State(node): State<Arc<Node>>, caller: Option<Extension<Caller>>) -> impl IntoResponse {
    let text = if caller.is_some_and(|caller| caller.scope.is_none()) {
        node.scrapes.share(read(node.clone(), render)).await
    } else {
        node.public_scrapes
            .share(read(node.clone(), |node, leads, queues| withhold_queues(render(node, leads, queues))))
            .await
    };
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}

/// Leaves out every series that names a queue, and says so, unless they are all of `default`.
fn withhold_queues(text: String) -> String {
    const LABEL: &str = "queue=\"";
    if text.matches(LABEL).count() == text.matches(&format!("{LABEL}{DEFAULT_QUEUE}\"")).count() {
        return text;
    }
    let rest = String::from_iter(text.split_inclusive('\n').filter(|line| !line.contains(LABEL)));
    rest.replace("\ntutti_queues_withheld 0\n", "\ntutti_queues_withheld 1\n")
}

/// A thousand queues have 24,000 series, which would hold an async thread up.
async fn read(node: Arc<Node>, write: fn(&Node, bool, &[QueueHealth]) -> String) -> Bytes {
    let leader = node.leader();
    let queues = if let Some(leader) = &leader { health(leader).await } else { Vec::new() };
    let writing = tokio::task::spawn_blocking(move || write(&node, leader.is_some(), &queues));
    writing.await.expect("writing the metrics does not panic").into()
}

fn render(node: &Node, leads: bool, queues: &[QueueHealth]) -> String {
    let mut gauges = Registry::with_prefix("tutti");
    gauges.register("leading", "1 if this coordinator leads", ConstGauge::new(i64::from(leads)));
    gauges.register("queues_withheld", "1 if the queues' figures need a token for all queues", ConstGauge::new(0));
    add_ledger(&mut gauges, node);
    let expiries = node.credentials.first_expiries().map(|(it, date)| (it.label(), date.unix_timestamp() as f64));
    let help = "When the oldest trusted certificate of each authority expires, with all that it has signed";
    gauges.register("authority_expiry_timestamp_seconds", help, labelled("authority", expiries));
    add_keys(&mut gauges, node);
    add_queues(&mut gauges, queues);

    let mut text = String::new();
    encode_registry(&mut text, &node.metrics.registry).expect("a String takes any text");
    encode(&mut text, &gauges).expect("a String takes any text");
    text
}

fn add_ledger(gauges: &mut Registry, node: &Node) {
    let health = node.ledger.health();
    let mirrors_down = copies::mirrors(node, &health).filter(|mirror| !mirror.works).count();
    let counts = [
        ("ledger_halted", "1 while the ledger has lost entries, and waits for a restore", health.halt.iter().count()),
        ("ledger_warnings", "What this coordinator has to say of the ledger in the status", health.warnings.len()),
        ("ledger_members_down", "Members of the archive that do not work", node.members.count_down()),
        ("mirrors_down", "Coordinators' mirrors that are silent, or whose disks do not work", mirrors_down),
    ];
    for (name, help, count) in counts {
        gauges.register(name, help, ConstGauge::new(count as i64));
    }
    let readings = [
        ("archive_silence_seconds", "The age of the archive's last answer", health.archive_silence.as_secs_f64()),
        (
            "ledger_delay_seconds",
            "How long calls to the archive and most mirrors take",
            health.delay.unwrap_or_default().as_secs_f64(),
        ),
        ("ledger_fill_ratio", "How full this mirror's disk is; at 1 it refuses bodies", node.disk.fill_ratio()),
    ];
    for (name, help, reading) in readings {
        gauges.register(name, help, ConstGauge::new(reading));
    }
}

fn add_keys(gauges: &mut Registry, node: &Node) {
    let queues = node.queues.borrow();
    let mut add = |name, help, read: &dyn Fn(&KeySets) -> usize| {
        let in_service = queues.iter().filter(|queue| !queue.is_removed);
        gauges.register(name, help, labelled("queue", in_service.map(|it| (&*it.name, read(&it.sets) as f64))));
    };
    add("insecure_keys", "1 if anyone can forge proofs for keys that take batches", &|sets| {
        sets.taking_batches().any(|index| sets[index].is_insecure).into()
    });
    add("key_sets", "Sets of keys in service: 2 during a change of keys", &|sets| sets.in_service().count());
    add("key_sets_unopened", "Those that this coordinator cannot open, or lead with", &|sets| {
        sets.in_service().filter(|&index| !matches!(node.keyring.get(&sets[index]), Some(Ok(_)))).count()
    });
}

fn add_queues(gauges: &mut Registry, queues: &[QueueHealth]) {
    let most = |count: fn(&Summary) -> u32| queues.iter().map(|it| count(&it.summary)).max().unwrap_or(0).into();
    let workers = [
        ("alive", most(|summary| summary.alive)),
        ("needed", most(|summary| summary.needed)),
        ("expected", most(|summary| summary.expected)),
        ("quarantined", most(|summary| summary.quarantined)),
    ];
    gauges.register("workers", "Workers alive, needed, expected and quarantined", labelled("state", workers));
    // A standby has no such series, since an autoscaler would take a 0 at its word.
    if let Some(wanted) = queues.first().map(|it| i64::from(it.summary.wanted)) {
        gauges.register("workers_wanted", "How many workers the fleet should have", ConstGauge::new(wanted));
    }
    for (name, help, read) in QUEUE_GAUGES {
        gauges.register(name, help, labelled("queue", queues.iter().map(|it| (&*it.queue.name, read(it)))));
    }
}

async fn health(leader: &Leader) -> Vec<QueueHealth> {
    let overview = leader.overview(None).await;
    let hindrances = leader.hindrances();
    let describe = |it: &Arc<QueueOverview>| {
        let mut queue = it.queue.clone();
        hindrances.complete(&mut queue);
        let are_other_keys_ready = it.fetching.as_ref().is_some_and(|progress| progress.ready);
        QueueHealth { queue, summary: it.summary.clone(), are_other_keys_ready }
    };
    overview.iter().map(describe).collect()
}

/// A gauge for each of a label's values.
fn labelled<'a>(
    label: &'static str,
    readings: impl IntoIterator<Item = (&'a str, f64)>,
) -> Family<[(&'static str, String); 1], Gauge<f64, AtomicU64>> {
    let family = Family::<_, Gauge<f64, _>>::default();
    for (value, reading) in readings {
        family.get_or_create(&[(label, value.to_owned())]).set(reading);
    }
    family
}
