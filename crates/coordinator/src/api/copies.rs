//! How the ledger's copies are doing, as this coordinator last heard.

use std::time::Duration;

use tutti_api::{CopyKind, LedgerCopy};
use tutti_ledger::{Health, Position};

use crate::node::Node;
use crate::roster::{CoordinatorRecord, SILENCE_MAX};

/// A mirror that has been silent for this long is shown as such, though it does not count as down yet.
const SILENCE_TO_SHOW: Duration = Duration::from_millis(250);

/// The archive, and then each mirror.
pub(super) fn all(node: &Node, health: &Health) -> Vec<LedgerCopy> {
    let works = health.archive_silence < SILENCE_MAX;
    let archive = LedgerCopy {
        name: "archive".into(),
        kind: CopyKind::Archive,
        works,
        silent_ms: Some(health.archive_silence.as_millis() as u64),
        confirmed: None,
        detail: if works { "works" } else { "does not answer" }.into(),
    };
    std::iter::once(archive).chain(mirrors(node, health)).collect()
}

/// Each mirror of `--coordinators`, in that order.
pub(super) fn mirrors<'a>(node: &'a Node, health: &'a Health) -> impl Iterator<Item = LedgerCopy> + 'a {
    (0..node.options.coordinators.len().max(1) as u8).map(|number| match health.others.get(&number) {
        _ if number == health.number => {
            mirror(name_of(node, health, number), Some(Duration::ZERO), health.confirmed, health.disk_trouble.as_ref())
        }
        Some(peer) => {
            mirror(name_of(node, health, number), Some(peer.silence), peer.confirmed, peer.disk_trouble.as_ref())
        }
        None => mirror(name_of(node, health, number), None, None, None),
    })
}

/// The mirrors that do not work, and what any coordinator that runs has to say of the ledger.
pub(super) fn problems(node: &Node, health: &Health) -> Vec<String> {
    let down = Vec::from_iter(mirrors(node, health).filter(|mirror| !mirror.works));
    let advice = match (node.options.coordinators.len() / 2).saturating_sub(down.len()) {
        0 => "stop no other coordinator",
        _ => "the ledger can spare only one more coordinator",
    };
    let mut problems =
        Vec::from_iter(down.iter().map(|it| format!("{advice}: the mirror of {} {}", it.name, it.detail)));
    let running = health.others.iter().filter(|(_, peer)| peer.silence < SILENCE_MAX);
    for (&number, warnings) in
        running.map(|(number, peer)| (number, &peer.warnings)).chain([(&health.number, &health.warnings)])
    {
        problems.extend(warnings.iter().map(|warning| format!("on {}, {warning}", name_of(node, health, number))));
    }
    problems
}

fn name_of(node: &Node, health: &Health, number: u8) -> String {
    if number == health.number {
        return node.name.clone();
    }
    let named = health.others.get(&number).and_then(CoordinatorRecord::of).map(|record| record.name);
    named
        .or_else(|| node.options.coordinators.get(usize::from(number)).cloned())
        .unwrap_or_else(|| format!("mirror {number}"))
}

fn mirror(
    name: String,
    silence: Option<Duration>,
    confirmed: Option<Position>,
    disk_trouble: Option<&String>,
) -> LedgerCopy {
    let (works, detail) = match (silence, disk_trouble) {
        (None, _) => (false, "has not answered since the leader started".into()),
        (Some(silence), _) if silence >= SILENCE_MAX => {
            (false, format!("has not answered for {} s", silence.as_secs()))
        }
        (_, Some(trouble)) => (false, format!("has trouble with its disk: {trouble}")),
        (Some(silence), None) if silence >= SILENCE_TO_SHOW => {
            (true, format!("no answer in {} ms", silence.as_millis()))
        }
        (Some(_), None) => (true, "works".into()),
    };
    let silent_ms = silence.map(|silence| silence.as_millis() as u64);
    LedgerCopy { name, kind: CopyKind::Mirror, works, silent_ms, confirmed: confirmed.map(|it| it.to_string()), detail }
}
