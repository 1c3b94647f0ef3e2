//! Which copy is the latest, and whether anything shows that even that one lacks changes.

use tutti_ledger::admin::Waiting;
use tutti_records::{LastIds, QUEUES_MAX, check_queue_name};

use crate::error::{At, Error, Result};
use crate::old::{Kind, Old};
use crate::places::Findings;
use crate::schema::{Age, Mark, Revision};

/// The operator's word that the old data may lack the ledger's last changes.
#[derive(Clone)]
pub struct Restoring {
    /// The last id that any client was given, for each queue. Those that the old data lacks become lost.
    pub last_ids: LastIds,
    /// What becomes of the batches that wait, since a cancel may be among the lost changes.
    pub waiting: Option<Waiting>,
    /// The time, in milliseconds since 1970. No ledger goes through a term a millisecond, so that is above every lost epoch.
    pub now_ms: u64,
}

/// A copy or a mark, as evidence of how far the ledger had got.
struct Witness<'a> {
    name: &'a str,
    age: Age,
    revision: Option<Revision>,
    last_ids: LastIds,
    is_archive: bool,
}

/// Puts the latest copy first, and drops other ledgers' leftovers. False if there has never been a ledger.
pub fn sort(findings: &mut Findings) -> Result<bool> {
    let Findings { copies, shelves, marks, .. } = findings;
    copies.sort_by_key(|copy| std::cmp::Reverse((copy.head.age, copy.kind)));
    let Some(latest) = copies.first() else {
        let marked = marks.iter().filter(|(_, mark)| *mark != Mark::default()).map(|(name, _)| name);
        let mut traces = marked.chain(shelves.iter().filter(|shelf| shelf.has_history()).map(|shelf| &shelf.name));
        return traces.next().map_or(Ok(false), |name| Err(Error::OnlyTraces(name.clone())));
    };
    let id_of = |copy: &Old| copy.head.binding.map(|(id, _)| id);
    if let Some(other) = copies.iter().find(|other| id_of(other) != id_of(latest)) {
        return Err(Error::SeveralLedgers(latest.name.clone(), other.name.clone()));
    }
    shelves.retain(|shelf| Some(shelf.ledger) == id_of(latest));
    Ok(true)
}

/// Checks that the first copy has every change that a client may have been told of, or that the operator gives those up.
pub fn check(findings: &Findings, restoring: Option<&Restoring>) -> Result<()> {
    let (latest, witnesses) = (&findings.copies[0], witnesses(findings));
    let (mut own_ids, mut seen_ids) = (latest.head.last_ids(), latest.head.last_ids());
    seen_ids.extend(witnesses.iter().flat_map(|witness| witness.last_ids.iter()));
    if let Some(Restoring { last_ids, .. }) = restoring {
        own_ids.extend(last_ids.iter());
        check_last_ids(latest, last_ids, &own_ids)?;
    }
    let fenced = findings.shelves.iter().filter(|shelf| shelf.is_fenced).map(|shelf| &shelf.name);
    let mut fenced = fenced.chain(findings.marks.iter().filter(|(_, mark)| mark.is_fence()).map(|(name, _)| name));
    if let Some(witness) = fenced.next().filter(|_| restoring.is_none()) {
        return Err(Error::ImportedBefore(witness.clone()));
    }
    for witness in &witnesses {
        if !own_ids.covers(&witness.last_ids) || (restoring.is_none() && !has_passed(latest, witness)?) {
            return Err(Error::Behind {
                latest: latest.name.clone(),
                witness: witness.name.into(),
                last_ids: seen_ids,
            });
        }
    }
    if restoring.is_some() {
        return Ok(());
    }
    let is_level = |kind| findings.copies.iter().any(|copy| copy.kind == kind && copy.head.age == latest.head.age);
    let (found, needed) = (findings.marks.len(), latest.head.coordinators.max(1));
    if latest.head.has_had_archive && !findings.copies.iter().any(|copy| copy.kind == Kind::Archive) {
        Err(Error::NoArchive { latest: latest.name.clone(), last_ids: seen_ids })
    } else if latest.kind == Kind::Member && found < needed && !is_level(Kind::Backup) {
        Err(Error::TooFewMarks { latest: latest.name.clone(), found, needed })
    } else {
        Ok(())
    }
}

fn witnesses(Findings { copies, marks, shelves, .. }: &Findings) -> Vec<Witness<'_>> {
    let others = copies[1..].iter().map(|Old { name, kind, head, .. }| Witness {
        name,
        age: head.age,
        revision: head.revision,
        last_ids: head.last_ids(),
        is_archive: *kind == Kind::Archive,
    });
    let marks = marks.iter().map(|(name, Mark { restore, revision, last_ids })| Witness {
        name,
        age: (restore.epoch, revision.number),
        revision: Some(*revision),
        last_ids: last_ids.clone(),
        is_archive: false,
    });
    let files = shelves.iter().map(|shelf| {
        let last_ids = copies[0].head.queues.keys().filter_map(|queue| Some((queue, shelf.last_filed(queue)?)));
        Witness { name: &shelf.name, age: (0, 0), revision: None, last_ids: last_ids.collect(), is_archive: false }
    });
    others.chain(marks).chain(files).collect()
}

fn has_passed(latest: &Old, witness: &Witness) -> Result<bool> {
    let is_same_restore = witness.age.0 == latest.head.age.0;
    Ok(match witness.revision {
        // Until its first change, a restored ledger's backup has the age of what it was restored from.
        _ if latest.kind == Kind::Backup && witness.age.1 == 0 => true,
        _ if witness.age > latest.head.age => false,
        Some(revision) if is_same_restore => !latest.contents.has_bypassed(revision).at(&latest.name)?,
        // A restore takes changes back on purpose. But the earlier program joined a restored ledger with an archive that had more.
        _ => is_same_restore || !witness.is_archive || witness.age <= latest.head.restored_from,
    })
}

/// Every queue in service needs an id, and none may be below the copy's own.
fn check_last_ids(latest: &Old, given: &LastIds, all: &LastIds) -> Result<()> {
    for (name, queue) in &latest.head.queues {
        let last = queue.standing.progress.last_accepted;
        let is_in_service = queue.record.as_ref().is_none_or(|record| !record.is_removed);
        if given.0.get(name).map_or(is_in_service, |&id| id < last) {
            return Err(Error::LastId { queue: name.clone(), last });
        }
    }
    if all.0.len() > QUEUES_MAX {
        return Err(Error::QueueNames(format!("a ledger holds at most {QUEUES_MAX} queues; give --last-id for fewer")));
    }
    given.iter().try_for_each(|(name, _)| check_queue_name(name)).map_err(Error::QueueNames)
}
