//! Which coordinators there are, and when each was last up. The status shows this, and workers are told how many. A
//! coordinator writes its own record without leading, the write does not raise the ledger's revision, and backups and the
//! archive leave the records out. So a store that is filled from the archive notes that its roster was lost.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tutti_protocol::KeySetId;

use crate::schema::{self, decode, encode};
use crate::store::{Key, Transaction, only};
use crate::{Error, Ledger, clock};

/// A coordinator that has been silent for this long is taken to have been removed.
const SILENCE_MS_MAX: u64 = 24 * 3600 * 1000;
/// Beyond this many others, those that have been silent for the longest are forgotten.
const OTHERS_MAX: usize = 15;

/// A coordinator, as it last described itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoordinatorRecord {
    /// Its name.
    pub name: String,
    /// Where it serves clients.
    pub url: String,
    /// The release of Tutti that it runs.
    pub release: String,
    /// How many workers were linked to it.
    pub workers_linked: u32,
    /// Its [`Ledger::why_mark_is_unsaved`].
    pub why_mark_is_unsaved: Option<String>,
    /// When that was, in milliseconds since 1970 by its own clock.
    pub at_ms: u64,
    /// Its [`Ledger::archive_problem`], if that keeps it from serving.
    pub why_out_of_service: Option<String>,
    /// The sets of keys that it had open.
    pub open_keys: Vec<KeySetId>,
    /// Stored after the rest, where an earlier release neither writes nor reads it.
    #[serde(skip)]
    pub archive: ArchiveReport,
    /// Whether its flags suit only test keys. This is stored last, in the same way.
    #[serde(skip)]
    pub refuses_real_keys: bool,
}

/// How a coordinator stands with the archive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveReport {
    /// Whether it has `--serve-without-archive`.
    pub may_serve_without: bool,
    /// Its [`Ledger::archive_problem`] and its [`Ledger::archive_rival`].
    pub problems: Vec<String>,
}

impl CoordinatorRecord {
    fn decode(key: &str, value: &bytes::Bytes) -> Result<Self, Error> {
        decode(key, value)
            .map(|(record, archive, refuses_real_keys)| Self { archive, refuses_real_keys, ..record })
            .or_else(|_| decode(key, value).map(|(record, archive)| Self { archive, ..record }))
            .or_else(|_| decode(key, value))
    }
}

/// The last record that this process has seen of each coordinator, even of one that it then forgot.
#[derive(Default)]
pub(crate) struct Sightings(BTreeMap<String, Sighting>);

struct Sighting {
    at_ms: u64,
    /// When it was written, by this process's clock if the record was seen to change. The writer's may be wrong.
    written_ms: u64,
}

impl Sightings {
    fn keep_recent(&mut self, records: Vec<CoordinatorRecord>, now_ms: u64) -> Vec<CoordinatorRecord> {
        let mut aged = Vec::from_iter(records.into_iter().map(|record| (self.age_ms(&record, now_ms), record)));
        aged.retain(|(age, _)| *age < SILENCE_MS_MAX);
        aged.sort_by_key(|(age, _)| *age);
        aged.into_iter().take(OTHERS_MAX).map(|(_, record)| record).collect()
    }

    fn age_ms(&mut self, &CoordinatorRecord { ref name, at_ms, .. }: &CoordinatorRecord, now_ms: u64) -> u64 {
        let last = self.0.entry(name.clone()).or_insert(Sighting { at_ms, written_ms: at_ms });
        if last.at_ms != at_ms {
            *last = Sighting { at_ms, written_ms: now_ms };
        }
        last.written_ms = last.written_ms.min(now_ms);
        now_ms - last.written_ms
    }
}

/// The note is under a name that no coordinator has, and does not decode as a record.
fn loss_key() -> Key {
    schema::coordinator("")
}

pub(crate) fn note_loss(write: Transaction) -> Transaction {
    write.put(loss_key(), encode(&true))
}

impl Ledger {
    /// Whether coordinators that [`Ledger::check_in`] does not name may have kept this ledger before it lost its disks.
    pub async fn has_lost_roster(&self) -> Result<bool, Error> {
        Ok(self.get(&loss_key()).await?.is_some())
    }

    /// Whether [`Ledger::check_in`] has ever shown this process another coordinator.
    pub fn has_seen_others(&self) -> bool {
        !self.sightings.lock().expect("no holder of the lock panics").0.is_empty()
    }

    /// Writes a coordinator's record, and returns those of the others.
    pub async fn check_in(&self, own: CoordinatorRecord) -> Result<Vec<CoordinatorRecord>, Error> {
        let asked_at = clock::since_boot();
        let mut entries = self.read_all(schema::coordinators()).await?;
        self.see_clock(asked_at, entries.iter().find(|(key, _)| *key == clock::key()).map(|(_, value)| value));
        entries.retain(|(key, _)| *key != clock::key());
        let mut others: Vec<CoordinatorRecord> =
            entries.iter().filter_map(|(key, value)| CoordinatorRecord::decode(key, value).ok()).collect();
        others.retain(|other| other.name != own.name);
        let others = self.sightings.lock().expect("no holder of the lock panics").keep_recent(others, own.at_ms);

        let mut write = Transaction::default()
            .put(schema::coordinator(&own.name), encode(&(&own, &own.archive, own.refuses_real_keys)));
        for (key, _) in entries.iter().filter(|(key, _)| *key != loss_key()) {
            if others.iter().chain([&own]).all(|kept| schema::coordinator(&kept.name) != *key) {
                write = write.delete(only(key));
            }
        }
        // A ledger that is full still has the others' records to tell.
        let _ = self.commit(&write).await;
        Ok(others)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::Options;
    use crate::store::MemoryStore;

    async fn check_in(ledger: &Ledger, name: &str, at_ms: u64) -> Vec<String> {
        let own = CoordinatorRecord { name: name.into(), at_ms, ..CoordinatorRecord::default() };
        ledger.check_in(own).await.unwrap().into_iter().map(|other| other.name).collect()
    }

    #[tokio::test]
    async fn a_coordinator_is_known_until_it_has_been_silent_for_a_day() {
        let ledger = Ledger::new(Arc::new(MemoryStore::default()), Options::default());
        check_in(&ledger, "a", 0).await;
        assert_eq!(check_in(&ledger, "b", SILENCE_MS_MAX - 1).await, ["a"]);
        assert_eq!(check_in(&ledger, "c", SILENCE_MS_MAX).await, ["b"]);
        assert_eq!(ledger.read_all(schema::coordinators()).await.unwrap().len(), 2);
        assert_eq!(ledger.has_lost_roster().await, Ok(false), "a stray ledger would pass for one that most keep");
    }

    #[tokio::test]
    async fn a_coordinator_whose_clock_is_days_behind_is_known_while_it_checks_in() {
        let store = Arc::new(MemoryStore::default());
        let [slow, right] = [(); 2].map(|()| Ledger::new(store.clone(), Options::default()));
        check_in(&slow, "slow", 0).await;
        check_in(&right, "right", 9 * SILENCE_MS_MAX).await;
        check_in(&slow, "slow", 1).await;
        assert_eq!(check_in(&right, "right", 9 * SILENCE_MS_MAX + 1).await, ["slow"]);
        assert_eq!(check_in(&right, "right", 10 * SILENCE_MS_MAX).await, ["slow"]);
        assert!(check_in(&right, "right", 10 * SILENCE_MS_MAX + 1).await.is_empty());
    }

    #[test]
    fn releases_with_and_without_a_report_on_the_archive_read_each_others_records() {
        let plain = CoordinatorRecord { name: "a".into(), ..CoordinatorRecord::default() };
        let archive = ArchiveReport { may_serve_without: true, problems: vec!["it fails".into()] };
        let stored = encode(&(&plain, &archive));
        assert_eq!(decode("", &stored), Ok(plain.clone()));
        assert_eq!(CoordinatorRecord::decode("", &encode(&plain)), Ok(plain.clone()));
        assert_eq!(CoordinatorRecord::decode("", &stored), Ok(CoordinatorRecord { archive, ..plain }));
    }

    #[tokio::test]
    async fn a_full_roster_forgets_the_longest_silent() {
        let ledger = Ledger::new(Arc::new(MemoryStore::default()), Options::default());
        for k in 0..100 {
            check_in(&ledger, &k.to_string(), k).await;
        }
        let others = check_in(&ledger, "own", 100).await;
        assert_eq!((others.len(), &*others[OTHERS_MAX - 1]), (OTHERS_MAX, "85"));
    }
}
