//! Reads whole copies: for a restore, and for what a restore has left off the chain.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tutti_store::{Fault, Store};

use crate::entry::{Entry, Mark, Slot};
use crate::layout::{self, BACKUP_END, PACKS, Part, Position};
use crate::object::{self, decode};
use crate::pack;

const SLOTS_AT_ONCE: usize = 16;

/// The loose entries of some copies, and where their packs are.
#[derive(Default)]
pub struct Pool {
    pub entries: BTreeMap<Mark, Arc<Entry>>,
    /// The first slot of each pack, with the copies that have its entries.
    pub packs: BTreeMap<Position, Vec<Arc<dyn Store>>>,
    /// Entries that are known to be confirmed in other ways than by a child.
    pub vouched: BTreeSet<Mark>,
}

impl Pool {
    /// Adds the copy's wanted entries and packs, and returns the loose entries that it holds.
    pub async fn add(
        &mut self,
        store: &Arc<dyn Store>,
        is_wanted: impl Fn(Position) -> bool,
    ) -> Result<Vec<Mark>, Fault> {
        let positions = Vec::from_iter(layout::loose(&**store).await?.into_iter().filter(|&it| is_wanted(it)));
        let reads = stream::iter(positions).map(|position| Slot::get(&**store, position));
        let slots =
            reads.buffered(SLOTS_AT_ONCE).try_collect::<Vec<_>>().await?.into_iter().filter_map(|taken| taken.slot());
        let slots = Vec::from_iter(slots);
        let held = slots.iter().map(|slot| slot.entry.mark).collect();
        let entries = slots.into_iter().flat_map(Slot::entries).filter(|entry| is_wanted(entry.position()));
        self.entries.extend(entries.map(|entry| (entry.mark, entry)));
        for (first, part) in store.list(PACKS).await?.iter().filter_map(|name| Position::of_part(name)) {
            if part == Part::Entries {
                self.packs.entry(first).or_default().push(store.clone());
            }
            // An era's first pack is all that shows the loose end of the era before to be confirmed.
            if part == Part::Index && first.slot == 0 {
                self.vouched.extend(pack::Index::get(&**store, first).await?.and_then(|index| index.parent));
            }
        }
        self.vouched.extend(backup_end(&**store).await?);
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

    /// The entries of the pack that begins here, from the first copy in which they are sound. All were confirmed.
    pub async fn pack(&self, first: Position) -> Result<Vec<Arc<Entry>>, Fault> {
        for store in self.packs.get(&first).into_iter().flatten() {
            if let Some(entries) = pack::get_entries(&**store, first).await? {
                return Ok(entries);
            }
        }
        Ok(Vec::new())
    }
}

pub async fn backup_end(store: &dyn Store) -> Result<Option<Mark>, Fault> {
    Ok(object::get(store, BACKUP_END).await?.readable().and_then(|opened| decode(&opened.payload)))
}
