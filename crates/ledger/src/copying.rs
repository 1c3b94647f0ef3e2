//! Makes one copy hold a chain. Catching up, mending, backing up and restoring are all this.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use tutti_records::{BodyRef, Digest, UploadId};
use tutti_store::{BODIES, Committed, Fault, Page, Store};

use crate::body::{CHUNKS_AT_ONCE, Seal};
use crate::chain::Chain;
use crate::entry::{Mark, Slot, Taken};
use crate::error::{Error, Result};
use crate::label::{self, Label, replace};
use crate::layout::{self, Part, Position};
use crate::object::{self, Stored};
use crate::pack::{self, Index, Pack};
use crate::sources::Sources;
use crate::waiting::{CALL_MAX, within};

const DELETES_IN_A_CALL: usize = 256;
const SLOTS_AT_ONCE: usize = 8;

/// Whether what the copy lists is taken on trust, or read.
#[derive(Clone, Copy, PartialEq)]
pub enum Check {
    Names,
    Contents,
}

/// Whether the copy holds the chain's entries.
#[derive(Clone, Copy, PartialEq)]
#[must_use]
pub enum Filled {
    Yes,
    /// It has a rival in the open era, which only a repair may replace.
    Forked,
}

pub struct Copying<'a> {
    pub chain: &'a Chain,
    pub sources: &'a Sources,
    pub target: Arc<dyn Store>,
    pub label: Label,
    /// A rival in an earlier era than this is a loser.
    pub open_era: u64,
}

impl<'a> Copying<'a> {
    pub fn new(chain: &'a Chain, sources: &'a Sources, target: Arc<dyn Store>) -> Self {
        Self { chain, sources, target: Arc::new(Bounded(target)), label: chain.label(), open_era: chain.position().era }
    }

    /// Copies the label and the markers. Fails unless the copy is this ledger's, and has seen no later restore.
    pub async fn heading(&self) -> Result<()> {
        if label::raise(&*self.target, self.label).await?.era > self.label.era {
            return Err(Error::Unavailable("it has been restored since".into()));
        }
        Ok(label::mark_eras(&*self.target, &self.chain.markers()).await?)
    }

    /// Copies everything but the label, and fails at a rival. Returns the first fault of a body, if there was one.
    pub async fn everything(&self, check: Check) -> Result<Result<()>> {
        label::mark_eras(&*self.target, &self.chain.markers()).await?;
        self.last_pack(check).await?;
        let bodies = self.bodies(check).await;
        if self.entries(&layout::loose(&*self.target).await?, check, |_| false).await? == Filled::Forked {
            return Err(Error::Unavailable("it has a rival to one of the ledger's entries".into()));
        }
        match self.older_packs(check).await? {
            Err(Error::Refused(lost)) => tracing::warn!("{lost}"),
            packs => packs?,
        }
        Ok(bodies)
    }

    /// Returns whether the copy lacked the pack.
    pub async fn last_pack(&self, check: Check) -> Result<bool> {
        let Some(base) = &self.chain.base else { return Ok(false) };
        let first = base.position().pack(self.sources.pack_entries);
        let is_lacking = !Index::get(&*self.target, first).await?.is_some_and(|index| index.has(base.last.mark));
        if is_lacking || check == Check::Contents {
            let entries = self.sources.run_to_copy(first, base.last.mark).await?;
            Pack { entries, tip: Some(base.clone()) }.write(&*self.target).await?;
        }
        Ok(is_lacking)
    }

    /// A copy that was emptied lacks the oldest pack, and one that was put back lacks the pack before the last.
    pub async fn seems_to_lack_packs(&self) -> Result<bool> {
        let runs = self.runs();
        let oldest = (runs.count() > 0).then(|| *runs.nth(0).start());
        for first in runs.with_states().into_iter().skip(1).chain(oldest) {
            let is_pack = self.chain.has_packed(first, self.sources.pack_entries);
            if !object::is_taken(&*self.target, &if is_pack { first.part(Part::Index) } else { first.name() }).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Copies every waiting body that it can, and returns the first fault.
    pub async fn bodies(&self, check: Check) -> Result<()> {
        self.more_bodies(check, &mut BTreeSet::new()).await
    }

    /// The same, but for the bodies that are not yet among the `copied`, to which it adds.
    pub async fn more_bodies(&self, check: Check, copied: &mut BTreeSet<UploadId>) -> Result<()> {
        let waiting = self.chain.state().waiting().map(|(.., body)| body);
        let waiting = Vec::from_iter(waiting.filter(|body| !copied.contains(&body.upload)));
        let mut trusted = BTreeSet::new();
        if check == Check::Names && !waiting.is_empty() {
            trusted.extend(self.target.list(BODIES).await?);
        }
        let mut result = Ok(());
        for body in waiting {
            result = result.and(self.body(body, &trusted).await.inspect(|()| _ = copied.insert(body.upload)));
        }
        result
    }

    /// Copies every waiting body that any copy has. One that none has may just have got its outcome.
    pub async fn surviving_bodies(&self) -> Result<()> {
        let listed = BTreeSet::from_iter(self.target.list(BODIES).await?);
        for body in Vec::from_iter(self.chain.state().waiting().map(|(.., body)| body)) {
            match self.body(body, &listed).await {
                Err(Error::BodyLost { is_certain: true, .. }) => {}
                result => result?,
            }
        }
        Ok(())
    }

    pub async fn body(&self, body: BodyRef, trusted: &BTreeSet<String>) -> Result<()> {
        let mut objects = Seal::read(self.sources, body).await?.names(body.upload);
        objects.push((layout::seal(body), body.seal));
        objects.retain(|(name, _)| !trusted.contains(name));
        let copies = stream::iter(objects).map(|(name, hash)| async move { self.body_object(&name, hash).await });
        copies.buffer_unordered(CHUNKS_AT_ONCE).fold(Ok(()), |first, next| async { first.and(next) }).await
    }

    pub async fn body_object(&self, name: &str, hash: Digest) -> Result<()> {
        let stored = object::get(&*self.target, name).await?;
        if matches!(&stored, Stored::Readable(it) if it.hash == hash && !it.was_mended) {
            return Ok(());
        }
        let payload = self.sources.payload(name, hash).await;
        let payload = payload.map_err(|miss| Error::BodyLost { seed: None, is_certain: miss.silence.is_none() })?;
        Ok(match stored {
            Stored::Absent => self.target.create(name, object::wrap(&payload)).await.map(drop),
            _ => self.target.put(name, object::wrap(&payload)).await,
        }?)
    }

    /// Copies the entries since the last pack, oldest first. `loose` is the copy's listing, and `is_held` is true of entries that
    /// have just been read from it.
    pub async fn entries(
        &self,
        loose: &BTreeSet<Position>,
        check: Check,
        is_held: impl Fn(Mark) -> bool,
    ) -> Result<Filled> {
        // A loser lies at a copy's end, so the slots beneath one that is right are taken on trust.
        let mut trusted = 0;
        for (index, entry) in self.chain.entries.iter().enumerate().rev().take_while(|_| check == Check::Names) {
            let is_right = |slot: Slot| slot.entry.mark == entry.mark;
            if is_held(entry.mark)
                || loose.contains(&entry.position())
                    && Slot::get(&*self.target, entry.position()).await?.slot().is_some_and(is_right)
            {
                trusted = index + 1;
                break;
            }
        }
        let sound = if check == Check::Contents { self.sound_slots(loose).await? } else { BTreeSet::new() };
        let mut pack_read: Option<(Position, Vec<Mark>)> = None;
        for (index, entry) in self.chain.entries.iter().enumerate() {
            let (is_listed, pack) =
                (loose.contains(&entry.position()), entry.position().pack(self.sources.pack_entries));
            if is_listed && index < trusted || sound.contains(&entry.mark) {
                continue;
            }
            // The copy may have made the next pack already. A pack that ends in abandoned entries is not kept whole.
            let pack_entries = self.sources.pack_entries;
            if !is_listed
                && self.chain.entries.len() - index > pack_entries as usize
                && self.chain.passes(pack.plus(pack_entries - 1))
            {
                if pack_read.as_ref().is_none_or(|(read, _)| *read != pack) {
                    pack_read = Some((pack, pack::held_marks(&*self.target, pack).await?));
                }
                if pack_read.as_ref().is_some_and(|(_, marks)| marks.contains(&entry.mark)) {
                    continue;
                }
            }
            if self.place(&self.chain.slot(index), is_listed).await? == Filled::Forked {
                return Ok(Filled::Forked);
            }
        }
        Ok(Filled::Yes)
    }

    /// What the copy has, with no bad bit, in those of its `loose` slots that follow the chain's last pack.
    async fn sound_slots(&self, loose: &BTreeSet<Position>) -> Result<BTreeSet<Mark>> {
        let positions =
            Vec::from_iter(self.chain.entries.iter().map(|it| it.position()).filter(|it| loose.contains(it)));
        let mut sound = BTreeSet::new();
        for some in positions.chunks(SLOTS_AT_ONCE) {
            let mut reads = join_all(some.iter().map(|&position| Slot::get(&*self.target, position))).await;
            // One failed read among hundreds must not put off the mending of the others. That slot is read again.
            if reads.iter().all(Result::is_err) {
                reads.swap_remove(0)?;
            }
            for taken in reads.into_iter().flatten() {
                sound.extend(if let Taken::By { slot, was_mended: false } = taken {
                    Some(slot.entry.mark)
                } else {
                    None
                });
            }
        }
        Ok(sound)
    }

    /// Makes the copy's slot hold this entry.
    pub async fn place(&self, slot: &Slot, is_listed: bool) -> Result<Filled> {
        let (target, position) = (&*self.target, slot.entry.position());
        if !is_listed && target.create(&position.name(), slot.object()).await? {
            return Ok(Filled::Yes);
        }
        match Slot::get(target, position).await? {
            Taken::By { slot: held, was_mended: false } if held.entry.mark == slot.entry.mark => {}
            Taken::By { slot: held, .. } if held.entry.mark != slot.entry.mark && position.era >= self.open_era => {
                // A late write into a freed slot is no fork, since the index hides it.
                let index = Index::get(target, position.pack(self.sources.pack_entries)).await?;
                if !index.is_some_and(|index| index.has(slot.entry.mark)) {
                    return Ok(Filled::Forked);
                }
            }
            Taken::By { .. } | Taken::Damaged => replace(target, &position.name(), slot.object()).await?,
            Taken::Free if target.create(&position.name(), slot.object()).await? => {}
            Taken::Free => return Err(Error::Unavailable(format!("its slot {position} changed while it was read"))),
        }
        Ok(Filled::Yes)
    }

    /// Deletes the slots that the copy's own packs hold, once it has read those packs back, and the states before the last two.
    pub async fn free_slots(&self, loose: &BTreeSet<Position>) -> Result<()> {
        let (pack_entries, target) = (self.sources.pack_entries, &*self.target);
        let packed = Vec::from_iter(loose.iter().copied().filter(|&it| self.chain.has_packed(it, pack_entries)));
        for slots in packed.chunk_by(|one, other| one.pack(pack_entries) == other.pack(pack_entries)) {
            let first = slots[0].pack(pack_entries);
            let (Some(index), Some(entries)) =
                (Index::get(target, first).await?, pack::get_entries(target, first).await?)
            else {
                continue;
            };
            let Some(last) = index.last().filter(|&last| entries.last().is_some_and(|entry| entry.mark == last)) else {
                continue;
            };
            // A trace begins at the last state, or else at one of the packs before it.
            self.last_pack(Check::Contents).await?;
            if self.sources.is_on(self.chain, last).await? {
                for &position in slots.iter().filter(|position| position.era < self.label.era) {
                    if Slot::get(target, position).await?.slot().is_some_and(|slot| !index.has(slot.entry.mark)) {
                        label::set_aside(target, &position.name(), None).await?;
                    }
                }
                self.delete(slots.iter().map(|position| position.name())).await?;
                let mut earlier = self.runs().packs_newest_first().skip(2).skip_while(|&earlier| earlier > first);
                self.delete(earlier.by_ref().take(3).map(|earlier| earlier.part(Part::State))).await?;
            }
        }
        Ok(())
    }

    /// Deletes the bodies that the chain's state condemns.
    pub async fn sweep(&self) -> Result<()> {
        let mut names = self.target.list(BODIES).await?;
        let state = self.chain.state();
        // Most are waited on, and the state would search all the waiting batches for each.
        let waited_on = BTreeSet::from_iter(state.waiting().map(|(.., body)| body.upload));
        let is_condemned = |upload: UploadId| !waited_on.contains(&upload) && state.condemns(upload);
        names.retain(|name| layout::upload_of(name).is_some_and(is_condemned));
        // A restore may have put a body back, for which this chain no longer speaks.
        if !names.is_empty() && label::get(&*self.target).await?.of(self.label.ledger)?.era <= self.label.era {
            self.delete(names.into_iter()).await?;
        }
        Ok(())
    }

    pub async fn delete(&self, names: impl Iterator<Item = String>) -> Result<(), Fault> {
        self.target.delete_all(names.collect()).await
    }
}

/// A store whose calls end.
pub struct Bounded(pub Arc<dyn Store>);

#[async_trait]
impl Store for Bounded {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        within(CALL_MAX, self.0.create(name, bytes)).await
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        within(CALL_MAX, self.0.put(name, bytes)).await
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault> {
        within(CALL_MAX, self.0.get(name)).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<String>, Fault> {
        self.0.list_within(prefix, CALL_MAX).await
    }

    async fn list_within(&self, prefix: &str, silence_max: Duration) -> Result<Vec<String>, Fault> {
        self.0.list_within(prefix, silence_max.min(CALL_MAX)).await
    }

    async fn list_page(&self, page: Page<'_>, silence_max: Duration) -> Result<Vec<String>, Fault> {
        self.0.list_page(page, silence_max.min(CALL_MAX)).await
    }

    async fn has_each(&self, names: &[String], silence_max: Duration) -> Result<Vec<bool>, Fault> {
        self.0.has_each(names, silence_max.min(CALL_MAX)).await
    }

    async fn delete(&self, name: &str) -> Result<(), Fault> {
        within(CALL_MAX, self.0.delete(name)).await
    }

    async fn stage(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        within(CALL_MAX, self.0.stage(name, bytes)).await
    }

    async fn commit(&self, folder: &str, staged: Vec<String>, last: Vec<(String, Bytes)>) -> Result<Committed, Fault> {
        within(CALL_MAX, self.0.commit(folder, staged, last)).await
    }

    async fn delete_all(&self, names: Vec<String>) -> Result<(), Fault> {
        for some in names.chunks(DELETES_IN_A_CALL) {
            within(CALL_MAX, self.0.delete_all(some.to_vec())).await?;
        }
        Ok(())
    }
}
