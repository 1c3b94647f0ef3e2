//! Reads format 1, whose snapshot had every name, and whose entries had one change each.
//!
//! Members with the same snapshot make the same pages of it. Nothing of format 1 is changed until the journal is replaced.

use std::sync::Arc;

use bytes::Bytes;
use openraft::impls::EntryPayload;
use serde::Deserialize;

use super::Log;
use super::format::{self, Contents, HEAD_BYTES, JOURNAL, Reader, snapshot_file, unframe};
use crate::blob::{Blob, Line, Serial};
use crate::boot::{Boot, for_each};
use crate::catalogue::{self, Catalogue, LogId, Seen, Value, Vote, Writer, is_lasting};
use crate::pages::Binder;

pub const FORMAT: u8 = 1;
const PAGES_IN_MEMORY_MAX: usize = 64;

/// The set of blobs that follows is not needed.
#[derive(Deserialize)]
struct Snapshot<'a> {
    applied: LogId,
    floor: Serial,
    #[serde(borrow)]
    names: Vec<(&'a str, Value, u64)>,
}

#[derive(Deserialize)]
enum Record {
    Snapshot(u64),
    Vote(Vote),
    Append(LogId, Payload),
    TruncateFrom(u64),
}

#[derive(Deserialize)]
enum Payload {
    Blank,
    Normal(Change, Serial),
}

#[derive(Deserialize)]
enum Change {
    Barrier,
    Write(Arc<str>, Value, Writer),
    Delete(Arc<str>),
}

impl From<Record> for format::Record {
    fn from(record: Record) -> Self {
        match record {
            Record::Snapshot(number) => Self::Snapshot(number),
            Record::Vote(vote) => Self::Vote(vote),
            Record::TruncateFrom(index) => Self::TruncateFrom(index),
            Record::Append(log_id, Payload::Blank) => {
                Self::Append(catalogue::Entry { log_id, payload: EntryPayload::Blank })
            }
            Record::Append(log_id, Payload::Normal(change, floor)) => {
                let changes = match change {
                    Change::Barrier => Vec::new(),
                    Change::Write(name, value, writer) => vec![catalogue::Change::Write(name, value, writer, None)],
                    Change::Delete(name) => vec![catalogue::Change::Delete(name, None)],
                };
                let payload = EntryPayload::Normal(catalogue::Command { changes, floor, committed: 0 });
                Self::Append(catalogue::Entry { log_id, payload })
            }
        }
    }
}

/// Reads the journal, and writes the pages of its shelf.
pub async fn contents(reader: &mut Reader<'_>) -> Option<Contents> {
    let journal = reader.whole(JOURNAL.into()).await?;
    let mut rest = journal.get(HEAD_BYTES..).unwrap_or_default();
    let Some(Record::Snapshot(number)) = unframe(&mut rest) else { return Some(Contents::nothing()) };
    let records = Vec::from_iter(std::iter::from_fn(|| unframe::<Record>(&mut rest)));
    let bytes = reader.whole(snapshot_file(number)).await?;
    let mut contents = Contents::nothing();
    let Some(snapshot) = unframe::<Snapshot>(&mut &bytes[..]) else {
        records.into_iter().filter(|it| matches!(it, Record::Vote(_))).for_each(|it| contents.log.apply(it.into()));
        return Some(contents);
    };
    tracing::info!(objects = snapshot.names.len(), "converting this member's folder from an earlier release");
    let mut log = Log::after(shelve(reader.boot, &snapshot).await?);
    records.into_iter().for_each(|record| log.apply(record.into()));
    (contents.log, contents.has_snapshot) = (log.tidied(), true);
    add_what_was_seen(&mut contents.log, &snapshot);
    Some(contents)
}

async fn shelve(boot: &Boot, snapshot: &Snapshot<'_>) -> Option<Catalogue> {
    let (lines_per_page, mut number) = (boot.machine.lines_per_page(), 0);
    let new_pages = parking_lot::Mutex::new(Vec::new());
    let keep = |_: &Arc<str>, bytes: Bytes| {
        let blob = Blob::of(Serial { term: 0, number }, &bytes);
        number += 1;
        new_pages.lock().push((blob.shelved_file(), bytes));
        blob
    };
    let write_pages = || for_each(std::mem::take(&mut *new_pages.lock()), |(file, bytes)| boot.write(file, bytes));
    let (mut binder, mut leaves, mut count) = (Binder { lines_per_page, keep }, Vec::new(), 0);
    let lasting = Vec::from_iter(snapshot.names.iter().filter(|(name, ..)| is_lasting(name)));
    for names in lasting.chunks(lines_per_page * PAGES_IN_MEMORY_MAX) {
        let mut objects = Vec::new();
        for (name, value, call) in names {
            objects.extend(value.blob().map(|blob| Line { name: (*name).into(), blob, call: *call, height: 0 }));
        }
        count += objects.len() as u64;
        leaves.extend(binder.bind(&objects));
        write_pages().await?;
    }
    let mut catalogue = Catalogue::of_shelf(snapshot.applied, snapshot.floor, binder.root_of(leaves), count);
    write_pages().await?;
    for (name, value, call) in snapshot.names.iter().filter(|(name, ..)| !is_lasting(name)) {
        catalogue.set(&(*name).into(), Some(value), Writer { call: *call, replaces: true }, None);
    }
    Some(catalogue)
}

/// Gives each entry what its name stood for just before it, which is the same on every member.
fn add_what_was_seen(log: &mut Log, snapshot: &Snapshot) {
    let shelved = |name: &str| {
        let (_, value, call) = &snapshot.names[snapshot.names.binary_search_by_key(&name, |it| it.0).ok()?];
        Some((value.blob()?, *call))
    };
    let mut catalogue = Catalogue::clone(&log.snapshot);
    for entry in log.entries.values_mut() {
        if let EntryPayload::Normal(command) = &mut entry.payload
            && let [catalogue::Change::Write(name, .., seen) | catalogue::Change::Delete(name, seen)] =
                &mut command.changes[..]
            && is_lasting(name)
        {
            let found = catalogue.recent().get(name).map_or_else(|| shelved(name), |recent| recent.found());
            *seen = Some(Seen { at: catalogue.applied.index, found });
        }
        catalogue.apply(entry);
    }
}
