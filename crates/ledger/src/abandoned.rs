//! Reads whole copies, and finds all that lies off a chain: for a restore, a late backup, the status and the leader.
//!
//! An entry is abandoned if its hash is not on the chain. It may lie in a slot, in a pack, or among what was set aside.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tutti_records::{BatchId, Edit, LastIds, QueueName, digest};
use tutti_store::{Fault, Store};

use crate::chain::Chain;
use crate::copies::Copies;
use crate::copying::{Bounded, Check};
use crate::entry::{Entry, Mark, Slot, Taken};
use crate::error::Result;
use crate::evidence::Evidence;
use crate::holdings::{Holdings, Search};
use crate::layout::{self, BACKUP_END, Part, Position, SET_ASIDE};
use crate::object::{self, Stored, decode};
use crate::pack;
use crate::quorum::MirrorSet;
use crate::sources::Sources;

const SLOTS_AT_ONCE: usize = 16;

/// The loose entries of some copies, and where their packs are.
#[derive(Clone, Default)]
pub struct Pool {
    pub entries: BTreeMap<Mark, Arc<Entry>>,
    /// The mirrors that have each entry in its slot.
    pub holders: BTreeMap<Mark, MirrorSet>,
    pub packs: Holdings,
    /// The packs that were set aside, by their names.
    aside: BTreeMap<String, Vec<Arc<dyn Store>>>,
    /// Entries that are known to be confirmed in other ways than by a child.
    pub vouched: BTreeSet<Mark>,
    /// The slots that are damaged in some copy.
    pub damaged: BTreeSet<Position>,
}

impl Pool {
    /// Adds the copy's wanted entries and packs, and returns the entries that it has in their slots.
    pub async fn add(
        &mut self,
        store: &Arc<dyn Store>,
        mirror: Option<u8>,
        is_wanted: impl Fn(Position) -> bool,
        search: Search<'_>,
    ) -> Result<Vec<Mark>, Fault> {
        let loose = layout::loose(&**store).await?;
        let positions = Vec::from_iter(loose.iter().copied().filter(|&it| is_wanted(it)));
        let reads = stream::iter(positions.clone()).map(|position| Slot::get(&**store, position));
        let mut slots = Vec::new();
        for (taken, position) in reads.buffered(SLOTS_AT_ONCE).try_collect::<Vec<_>>().await?.into_iter().zip(positions)
        {
            self.damaged.extend(matches!(taken, Taken::Damaged).then_some(position));
            slots.extend(taken.slot());
        }
        let held = Vec::from_iter(slots.iter().map(|slot| slot.entry.mark));
        for &mark in &held {
            let holders = self.holders.entry(mark).or_default();
            *holders = holders.with(mirror.into_iter().collect());
        }
        for name in store.list(SET_ASIDE).await? {
            if layout::was_slot(&name) {
                slots.extend(object::get(&**store, &name).await?.readable().and_then(|it| Slot::decode(&it.payload)));
            } else if layout::was_pack(&name) {
                self.aside.entry(name).or_default().push(store.clone());
            }
        }
        self.entries.extend(slots.into_iter().flat_map(Slot::entries).map(|entry| (entry.mark, entry)));
        // An era's first pack is all that shows the loose end of the era before to be confirmed.
        for era in self.packs.add(store, &loose, search).await? {
            self.vouched.extend(pack::Index::get(&**store, Position::start_of(era)).await?.and_then(|it| it.parent));
        }
        self.vouched.extend(match object::get(&**store, BACKUP_END).await? {
            Stored::Absent => None,
            // Only confirmed entries are copied to a backup.
            Stored::Damaged => held.last().copied(),
            Stored::Readable(opened) => decode(&opened.payload),
        });
        Ok(held)
    }

    /// The entries that are known to have been confirmed, and some of their parents that are not in the pool.
    pub fn confirmed(&self) -> BTreeSet<Mark> {
        let mut confirmed = self.vouched.clone();
        for entry in self.entries.values().rev() {
            confirmed.extend(entry.parent.filter(|_| entry.attests || confirmed.contains(&entry.mark)));
        }
        confirmed
    }

    /// The entries of the pack that begins here, from any copy in which they are sound. All were confirmed.
    pub async fn pack(&self, first: Position) -> Result<Vec<Arc<Entry>>, Fault> {
        read_pack(&first.part(Part::Entries), &self.packs.holders(first)).await
    }

    /// All that is not known to be on the chain, in the eras before `era`. Only [`Check::Contents`] finds the packs that lie
    /// under the names of the chain's own.
    pub async fn abandoned(&self, chain: &Chain, sources: &Sources, era: u64, check: Check) -> Result<Abandoned> {
        let (mut packs, mut above) = (Vec::from_iter(self.aside.clone()), None);
        // A copy's older packs are the ancestors of its newer ones.
        let mut on_chain = Vec::<Arc<dyn Store>>::new();
        for first in self.packs.newest_first(Position::start_of(era)) {
            let (last, mut by_end) = (first.plus(sources.pack_entries - 1), BTreeMap::<_, Vec<_>>::new());
            for store in &self.packs.holders(first) {
                if chain.passes(last) && (check == Check::Names || on_chain.iter().any(|it| Arc::ptr_eq(it, store))) {
                    continue;
                }
                let (its, own) = (pack::Index::get(&**store, first).await?, sources.mark_at(chain, last, above).await?);
                above = own.or(above);
                match its.and_then(|index| index.last()) {
                    Some(end) if Some(end) == own => on_chain.push(store.clone()),
                    end => by_end.entry(end).or_default().push(store.clone()),
                }
            }
            packs.extend(by_end.into_values().map(|stores| (first.part(Part::Entries), stores)));
        }
        let (is_confirmed, mut confirmed, mut unconfirmed) = (self.confirmed(), Vec::new(), Vec::new());
        for entry in self.entries.values().filter(|entry| is_off(chain, era, entry)) {
            let is_mirrored = self.holders.get(&entry.mark).is_some_and(|holders| holders.len() > 0);
            let parent = entry.parent.and_then(|parent| self.entries.get(&parent)).cloned();
            match is_confirmed.contains(&entry.mark) {
                true => confirmed.push(entry.clone()),
                false => unconfirmed.push((Slot { entry: entry.clone(), parent }, is_mirrored)),
            }
        }
        let loose = Vec::from_iter(confirmed.chunks(sources.pack_entries as usize).map(<[_]>::to_vec));
        Ok(Abandoned { era, packs, loose, unconfirmed })
    }
}

/// An entry whose place the chain has packed may be the chain's own. It then shows nothing that the chain lacks.
fn is_off(chain: &Chain, era: u64, entry: &Entry) -> bool {
    entry.ledger == chain.state().ledger() && entry.position().era < era && chain.has(entry.mark) != Some(true)
}

/// A copy that fails matters only if no other has the pack.
async fn read_pack(name: &str, stores: &[Arc<dyn Store>]) -> Result<Vec<Arc<Entry>>, Fault> {
    let mut result = Ok(Vec::new());
    for store in stores {
        let all = object::get(&**store, name).await.map(|it| decode::<Vec<Bytes>>(&it.readable()?.payload));
        match all.map(|all| all?.into_iter().map(Entry::decode).collect()) {
            Ok(Some(entries)) => return Ok(entries),
            Ok(None) => {}
            Err(fault) => result = Err(fault),
        }
    }
    result
}

/// The entries that lie off a chain. The packs among them are read one at a time.
pub struct Abandoned {
    era: u64,
    packs: Vec<(String, Vec<Arc<dyn Store>>)>,
    loose: Vec<Vec<Arc<Entry>>>,
    /// Each with whether a mirror has it, which shows that it won its slot while its era was open.
    unconfirmed: Vec<(Slot, bool)>,
}

/// What the entries off a chain show.
#[derive(Default)]
pub struct Traces {
    /// For each era, the ids that its clients may have been given.
    pub evidence: BTreeMap<u64, Evidence>,
    /// The ids in all entries, and in the confirmed ones.
    pub ids: LastIds,
    pub confirmed_ids: LastIds,
    pub epoch: u64,
    /// The entries that no restore on the chain has given up already.
    pub marks: BTreeSet<Mark>,
    /// Batches that were cancelled, or failed, or whose proof may have another seed.
    pub doomed: BTreeSet<(QueueName, BatchId)>,
    /// The queues whose settings or keys were changed.
    pub changed: BTreeSet<QueueName>,
}

impl Abandoned {
    /// How many runs of confirmed entries there are.
    pub fn runs(&self) -> usize {
        self.packs.len() + self.loose.len()
    }

    pub async fn run(&self, chain: &Chain, nth: usize) -> Result<Vec<Arc<Entry>>, Fault> {
        let Some((name, stores)) = self.packs.get(nth) else { return Ok(self.loose[nth - self.packs.len()].clone()) };
        Ok(read_pack(name, stores).await?.into_iter().filter(|entry| is_off(chain, self.era, entry)).collect())
    }

    pub fn unconfirmed(&self) -> Vec<Arc<Entry>> {
        self.unconfirmed.iter().map(|(slot, _)| slot.entry.clone()).collect()
    }

    pub async fn traces(&self, chain: &Chain) -> Result<Traces> {
        let mut traces = Traces::default();
        for nth in 0..self.runs() {
            self.run(chain, nth).await?.iter().for_each(|entry| traces.add(chain, entry, true, true));
        }
        // In an era that is still open, a takeover decides whether such an entry stays.
        for (Slot { entry, .. }, is_mirrored) in &self.unconfirmed {
            traces.add(chain, entry, false, *is_mirrored && entry.position().era < chain.label().era);
        }
        Ok(traces)
    }

    /// Sets every entry aside in each copy, under a name that its bytes decide, and counts them. Only the archive must take them.
    pub async fn save(&self, chain: &Chain, copies: &Copies) -> Result<usize, Fault> {
        let mut stores = Vec::from_iter(copies.stores().into_iter().map(Bounded));
        let mut count = self.unconfirmed.len();
        for nth in 0..self.runs() {
            let run = self.run(chain, nth).await?;
            count += run.len();
            if let Some(first) = run.first().map(|entry| entry.position().part(Part::Entries)) {
                set_aside(&mut stores, &first, object::wrap(&pack::encode_entries(&run))).await?;
            }
        }
        for (slot, _) in self.unconfirmed.iter().filter(|(slot, _)| slot.parent.is_some()) {
            set_aside(&mut stores, &slot.entry.position().name(), slot.object()).await?;
        }
        Ok(count)
    }
}

/// A copy that fails is taken out of `stores`, unless it is the last.
async fn set_aside(stores: &mut Vec<Bounded>, name: &str, object: Bytes) -> Result<(), Fault> {
    let name = layout::set_aside(name, &digest(&object));
    for index in (0..stores.len()).rev() {
        match stores[index].put(&name, object.clone()).await {
            Err(fault) if index + 1 == stores.len() => return Err(fault),
            Err(_) => drop(stores.remove(index)),
            Ok(()) => {}
        }
    }
    Ok(())
}

impl Traces {
    /// The evidence of ids beyond those that the ledger has `given` already. A halt could not take the others back, and earlier
    /// releases served on with such entries in their copies.
    pub fn evidence_beyond(&self, given: &LastIds) -> Vec<Evidence> {
        self.evidence.values().filter(|evidence| !given.covers(&evidence.last_ids)).cloned().collect()
    }

    fn add(&mut self, chain: &Chain, entry: &Entry, is_confirmed: bool, is_evidence: bool) {
        let (is_off, edits) = (chain.has(entry.mark) == Some(false), entry.edits());
        let ids = LastIds::from_iter(edits.iter().flat_map(Edit::last_ids));
        self.ids.extend(ids.iter());
        self.confirmed_ids.extend(ids.iter().filter(|_| is_confirmed));
        if is_evidence {
            let first = || Evidence { ledger: entry.ledger, mark: entry.mark, last_ids: LastIds::default() };
            let evidence = self.evidence.entry(entry.position().era).or_insert_with(first);
            evidence.mark = evidence.mark.max(entry.mark);
            evidence.last_ids.extend(ids.iter());
        }
        let is_past = entry.position().era < chain.label().era;
        self.marks.extend((is_off && !is_past).then_some(entry.mark));
        for edit in edits {
            self.doomed.extend(edit.cancels());
            match edit {
                Edit::Term { leader, .. } => self.epoch = self.epoch.max(leader.epoch),
                Edit::Body { queue, id, .. } if is_off => drop(self.doomed.insert((queue, id))),
                Edit::Queue(record) if is_off && !is_past => drop(self.changed.insert(record.name)),
                Edit::Gap(Some(restore)) => {
                    self.epoch = self.epoch.max(restore.epoch);
                    self.doomed.extend(restore.lose);
                }
                _ => {}
            }
        }
    }
}

pub async fn backup_end(store: &dyn Store) -> Result<Option<Mark>, Fault> {
    Ok(object::get(store, BACKUP_END).await?.readable().and_then(|opened| decode(&opened.payload)))
}
