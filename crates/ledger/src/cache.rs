//! Finds the packed entry that has an id or an idempotency key. The cache is built from the packs' indexes, and is built again
//! whenever it is in doubt.
//!
//! A key that seemed absent would get a second id, so [`Rows`] proves each absence.

use std::collections::hash_map::Entry;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::try_join;
use redb::Builder;
use redb::backends::InMemoryBackend;
use rustc_hash::FxHashMap;
use tutti_records::Subject;

use crate::additions::{Additions, Item, key_of_pack, row_of};
use crate::chain::Chain;
use crate::entry::Mark;
use crate::error::{Error, Result};
use crate::indexes::Indexes;
use crate::label::Label;
use crate::landmarks::PackEnds;
use crate::layout::Position;
use crate::object::{decode, encode};
use crate::pack::Index;
use crate::rows::{Failure, Key, Rows};
use crate::sources::Sources;
use crate::waiting::Signal;

const MEMORY_BYTES: usize = 32 << 20;

pub struct Cache {
    /// Without a file, the cache is in memory, and uses no thread.
    file: Option<PathBuf>,
    rows: Signal<Option<Arc<Rows>>>,
    filling: tokio::sync::Mutex<()>,
    /// The label of the chain that the cache has been checked against, and how far the cache covers that chain.
    pub covered: Signal<Option<(Label, Position)>>,
}

impl Cache {
    pub fn new(file: Option<PathBuf>) -> Cache {
        Cache { file, rows: Signal::default(), filling: Default::default(), covered: Signal::default() }
    }

    pub fn covers(covered: &Option<(Label, Position)>, chain: &Chain) -> bool {
        let is_covered =
            |base: Mark| covered.is_some_and(|(label, last)| label == chain.label() && last >= base.position);
        chain.base_mark().is_none_or(is_covered)
    }

    /// The latest packed entry that has each subject, of those before a position.
    pub async fn look_up(
        &self,
        subjects: &[Subject],
        before: Option<Position>,
        sources: &Sources,
    ) -> Result<Vec<Option<Mark>>> {
        let keys = Vec::from_iter(subjects.iter().map(|subject| row_of(subject.into(), &encode(subject))));
        let rows = self.rows.get().filter(|rows| rows.last.is_some()).ok_or_else(being_built)?;
        let pack_entries = sources.pack_entries;
        let places = self.run(move || {
            let mut read = FxHashMap::default();
            let mut row_at = |key: Key| match read.entry(key) {
                Entry::Occupied(row) => Ok(Bytes::clone(row.get())),
                Entry::Vacant(place) => Ok(place.insert(rows.get(&key)?.into()).clone()),
            };
            let places = keys.iter().map(|&(key, byte)| place_of(&mut row_at, key, byte, before, pack_entries));
            places.collect::<Result<Vec<_>, _>>()
        });
        let (mut marks, mut index) = (Vec::new(), None::<Index>);
        for place in places.await? {
            let Some((position, last)) = place else {
                marks.push(None);
                continue;
            };
            if !index.as_ref().is_some_and(|index| index.has(last)) {
                index = Some(sources.index_ending_in(last).await?);
            }
            marks.push(Some(index.as_ref().and_then(|index| index.mark_at(position)).ok_or_else(being_built)?));
        }
        Ok(marks)
    }

    /// Makes the cache cover the chain's packs.
    pub async fn catch_up(&self, chain: &Chain, sources: &Sources) -> Result<()> {
        let _filling = self.filling.lock().await;
        let Some(base) = chain.base_mark().filter(|_| !self.covered.read(|covered| Cache::covers(covered, chain)))
        else {
            return Ok(());
        };
        let mut rows = self.open().await?;
        let is_on_chain = match rows.last {
            Some(last) => sources.is_on(chain, last).await?,
            None => false,
        };
        if !is_on_chain {
            self.covered.set(None);
            rows = self.replace(rows, Rows::cleared).await?;
        }
        let last = rows.last;
        let mut indexes = Indexes::new(sources, Some(base), last.map_or(Position::default(), |it| it.position.plus(1)));
        if !indexes.has_ended() {
            let mut additions = self.gather(&mut indexes).await?;
            self.replace(rows, move |rows| rows.extended(|first_byte| additions.part(first_byte), Some(base))).await?;
        }
        // A look-up may have thrown the rows away meanwhile.
        let cover = |_: &Arc<Rows>| self.covered.set(Some((chain.label(), base.position)));
        self.rows.read(|rows| rows.as_ref().map(cover)).ok_or_else(being_built)
    }

    /// Takes in each batch of indexes on another thread, while it reads the next.
    async fn gather(&self, indexes: &mut Indexes<'_>) -> Result<Additions> {
        let mut additions = Additions::new(self.file.as_deref().and_then(Path::parent).map(PathBuf::from));
        let mut read = indexes.all_at_hand().await?;
        while !read.is_empty() {
            let taking = self.run(move || {
                read.iter().try_for_each(|(index, last)| additions.take(index, *last))?;
                Ok(additions)
            });
            (additions, read) = try_join!(taking, async { Ok(indexes.all_at_hand().await?) })?;
        }
        Ok(additions)
    }

    /// Waits for the end of any attempt to fill the cache.
    pub async fn until_idle(&self) {
        drop(self.filling.lock().await);
    }

    /// Opens the database, or makes a new one.
    async fn open(&self) -> Result<Arc<Rows>> {
        if let Some(rows) = self.rows.get() {
            return Ok(rows);
        }
        let file = self.file.clone();
        let opened = self.run(move || {
            let mut builder = Builder::new();
            builder.set_cache_size(MEMORY_BYTES);
            Rows::open(Arc::new(match file {
                Some(file) => builder.create(file)?,
                None => builder.create_with_backend(InMemoryBackend::new())?,
            }))
        });
        let rows = Arc::new(opened.await?);
        Ok(self.rows.change(|current| current.insert(rows).clone()))
    }

    /// Writes the next version of the rows. Look-ups read the last one meanwhile.
    async fn replace(
        &self,
        rows: Arc<Rows>,
        write: impl FnOnce(&Rows) -> Result<Rows, Failure> + Send + 'static,
    ) -> Result<Arc<Rows>> {
        let next = Arc::new(self.run(move || write(&rows)).await?);
        self.rows.change(|rows| rows.as_mut().map(|rows| *rows = next.clone())).ok_or_else(being_built)?;
        Ok(next)
    }

    /// After any failure the cache is thrown away. A damaged page can make redb panic.
    async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> Result<T, Failure> + Send + 'static) -> Result<T> {
        let result = match &self.file {
            Some(_) => tokio::task::spawn_blocking(work).await.unwrap_or_else(|panic| Err(panic.to_string().into())),
            None => work(),
        };
        let failure = match result {
            Ok(value) => return Ok(value),
            Err(failure) => failure,
        };
        tracing::warn!("the ledger's cache cannot be used, and will be built again: {failure}");
        // Both go before any wait, since the caller may be dropped at one.
        let rows = self.rows.change(|rows| {
            self.covered.set(None);
            rows.take()
        });
        if let Some(file) = self.file.clone() {
            let discard = move || std::fs::remove_file(file).map(|()| drop(rows));
            // The next attempt reports a file that could not be removed.
            drop(tokio::task::spawn_blocking(discard).await);
        }
        Err(Error::Unavailable(format!("the cache in --data-dir cannot be used: {failure}")))
    }
}

#[async_trait]
impl PackEnds for Cache {
    async fn pack_ends(&self, first: Position, later: Position) -> Option<(Mark, Mark)> {
        // A start opens the file beside its first survey.
        let is_opening = self.filling.try_lock().is_err();
        let rows = if is_opening { self.rows.find(Clone::clone).await } else { self.rows.get()? };
        let last = rows.last.filter(|last| first <= last.position)?;
        let ends = self.run(move || Ok([rows.get(&key_of_pack(first))?, rows.get(&key_of_pack(later))?]));
        let [end, later_end] = ends.await.ok()?.map(|row| decode(&row));
        Some((end?, later_end.unwrap_or(last)))
    }
}

pub fn being_built() -> Error {
    Error::Unavailable("this coordinator is still building its cache of ids and idempotency keys".into())
}

/// The position of the latest entry that has a subject, and the last entry of that pack.
fn place_of(
    row_at: &mut impl FnMut(Key) -> Result<Bytes, Failure>,
    key: Key,
    byte: u8,
    before: Option<Position>,
    pack_entries: u64,
) -> Result<Option<(Position, Mark)>, Failure> {
    let row = row_at(key)?;
    let (mut items, mut latest) = (&row[..], None);
    while !items.is_empty() {
        let ((found, position), others) = postcard::take_from_bytes::<Item>(items)?;
        let counts = found == byte && before.is_none_or(|end| position < end);
        (items, latest) = (others, latest.max(counts.then_some(position)));
    }
    let Some(position) = latest else { return Ok(None) };
    let last = decode(&row_at(key_of_pack(position.pack(pack_entries)))?);
    Ok(Some((position, last.ok_or("a pack's row is missing")?)))
}

#[cfg(test)]
mod tests {
    use tutti_records::LedgerId;

    use super::*;

    /// The pool has one thread, which a task holds while the look-up waits for the file to go.
    #[test]
    fn a_caller_that_is_dropped_while_the_cache_is_thrown_away_leaves_it_uncovered() {
        let folder = tempfile::tempdir().unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build().unwrap();
        runtime.block_on(async {
            let cache = Cache::new(Some(folder.path().join("cache.redb")));
            cache.open().await.unwrap();
            cache
                .covered
                .set(Some((Label { ledger: LedgerId { made_ms: 1, random: 1 }, era: 0 }, Position::default())));
            let (_release, released) = std::sync::mpsc::channel::<()>();
            let mut failing = Box::pin(cache.run::<()>(|| {
                tokio::task::spawn_blocking(move || released.recv());
                Err("damage".into())
            }));
            while cache.rows.read(Option::is_some) {
                assert!(futures::poll!(&mut failing).is_pending());
                tokio::task::yield_now().await;
            }
            drop(failing);
            assert!(cache.covered.get().is_none());
        });
    }
}
