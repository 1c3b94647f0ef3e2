//! What all the copies and backups hold between them, and which chain a restore keeps.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tutti_records::{BatchId, Edit, LastIds, LedgerId, QueueName};
use tutti_store::Store;

use super::init::refuse_used;
use super::reach::agree;
use crate::abandoned::Pool;
use crate::chain::Chain;
use crate::copies::{ARCHIVE, Copies, mirror_name};
use crate::copying::Bounded;
use crate::entry::{Entry, Mark};
use crate::error::{Error, Result};
use crate::label::{self, Label};
use crate::layout::{self, Position};
use crate::quorum::MirrorSet;
use crate::sources::Sources;

/// All that the copies hold.
pub struct Reading {
    /// The mirrors that answered.
    pub copies: Copies,
    pub sources: Arc<Sources>,
    /// The highest era that any copy names.
    pub era: u64,
    ledger: LedgerId,
    pool: Pool,
    holders: BTreeMap<Mark, MirrorSet>,
}

/// What the entries that are off the kept chain show.
#[derive(Default)]
pub struct LeftBehind {
    pub entries: usize,
    pub ids: LastIds,
    pub attested_ids: LastIds,
    pub epoch: u64,
    /// Batches that were cancelled, or failed, or whose proof may have another seed.
    pub doomed: BTreeSet<(QueueName, BatchId)>,
}

impl Reading {
    pub async fn of(copies: &Copies, from: &[Arc<dyn Store>], is_fork: bool) -> Result<Reading> {
        let mut named =
            Vec::from_iter(from.iter().zip(1..).map(|(store, nth)| (format!("backup {nth}"), None, store.clone())));
        if is_fork {
            refuse_used(copies).await?;
        } else {
            let heads = copies.roll_call().await;
            let links = copies.mirrors.iter().zip(heads).filter(|(_, (_, head))| head.is_ok());
            let mirrors = links.map(|(link, _)| (mirror_name(link.number), Some(link.number), link.store()));
            named.extend(mirrors.chain([(ARCHIVE.into(), None, copies.archive.clone())]));
        }
        let (mut labels, mut pool, mut holders, mut era) =
            (Vec::new(), Pool::default(), BTreeMap::<_, MirrorSet>::new(), 0);
        for (index, (name, mirror, store)) in named.iter().enumerate() {
            let store: Arc<dyn Store> = Arc::new(Bounded(store.clone()));
            let read = async {
                let label = match label::get(&*store).await?.label() {
                    Some(label) => Some(label),
                    None => label::owner_of_entries(&*store).await?.map(|ledger| Label { ledger, era: 0 }),
                };
                Ok::<_, Error>((label, layout::markers(&*store).await?, pool.add(&store, |_| true).await?))
            };
            let (label, markers, held) = read.await.map_err(|error| error.of(name))?;
            if label.is_none() && index < from.len() {
                return Err(Error::Refused(format!("{name} holds no ledger; check --from")));
            }
            labels.extend(label.map(|label| (name.clone(), label)));
            era = held
                .iter()
                .map(|mark| mark.position.era)
                .chain(markers)
                .chain(label.map(|it| it.era))
                .fold(era, u64::max);
            for mark in held {
                let holders = holders.entry(mark).or_default();
                *holders = holders.with(mirror.iter().copied().collect());
            }
        }
        let nothing =
            "no copy holds a ledger; give a backup with --from, or begin anew with `tutti ledger init --last-id`";
        let label = agree(&labels)?.ok_or_else(|| Error::Refused(nothing.into()))?;
        let read = MirrorSet::from_iter(named.iter().filter_map(|(_, mirror, _)| *mirror));
        let sources = Sources::new(named.into_iter().map(|(.., store)| store).collect(), copies.pack_entries);
        let copies = copies.only(read).of_ledger(label.ledger).answering(label).await;
        let era = pool.packs.keys().map(|first| first.era).fold(era, u64::max);
        Ok(Reading { copies, sources, era, ledger: label.ledger, pool, holders })
    }

    /// The longest whole chain of the highest era, as far as it is known to have been confirmed.
    pub async fn choose(&self, at: Option<&str>) -> Result<Arc<Chain>> {
        let (confirmed, pack_entries) = (self.pool.confirmed(), self.copies.pack_entries);
        let read = Vec::from_iter(self.pool.entries.values().cloned());
        let pack_ends = self.pool.packs.keys().map(|first| first.plus(pack_entries - 1));
        let positions = BTreeSet::from_iter(self.pool.entries.keys().map(|mark| mark.position).chain(pack_ends));
        let (mut holes, mut lost_packs) = (BTreeSet::new(), Vec::new());
        for position in positions.into_iter().rev() {
            let mut marks = Vec::from_iter(self.marks_at(position));
            let mut packed = None;
            if position.ends_a_pack(pack_entries) {
                packed = self.pool.pack(position.pack(pack_entries)).await?.last().map(|entry| entry.mark);
            }
            marks.extend(packed);
            for mark in marks.into_iter().filter(|mark| at.is_none_or(|at| mark.to_string() == at)) {
                if self.ancestors(mark).any(|ancestor| holes.contains(&ancestor)) {
                    continue;
                }
                match self.sources.trace(mark, &[], &read).await {
                    Ok(chain)
                        if chain.state().ledger() != self.ledger
                            || self.lacks_pack(&chain, &mut lost_packs).await? => {}
                    Ok(chain) if at.is_some() => return Ok(chain),
                    Ok(chain) if Some(mark) == packed || self.may_keep(&chain, &confirmed) => {
                        return self.refuse_conflict(&chain, &confirmed).await.map(|()| chain);
                    }
                    Ok(_) => {}
                    Err(hole) if hole.miss.silence.is_some() => return Err(hole.into()),
                    Err(hole) => holes
                        .extend(self.ancestors(mark).chain([hole.mark]).filter(|it| it.position >= hole.mark.position)),
                }
            }
        }
        let why = at.map_or("no copy has a whole chain".into(), |at| format!("no whole chain ends at {at}"));
        Err(Error::Refused(format!(
            "{why}; give a backup with --from, or begin anew with `tutti ledger init --last-id`"
        )))
    }

    /// Whether the chain has a hole beneath its last state, as that of a mirror has which was still catching up. `known` has the
    /// holes that have been found so far.
    async fn lacks_pack(&self, chain: &Chain, known: &mut Vec<Position>) -> Result<bool> {
        let mut next = chain.base_mark();
        if known.iter().any(|&hole| chain.passes(hole) && next.is_some_and(|base| hole <= base.position)) {
            return Ok(true);
        }
        while let Some(last) = next {
            match self.sources.index_ending_in(last).await {
                Ok(index) => next = index.parent,
                Err(hole) if hole.miss.silence.is_some() => return Err(hole.into()),
                Err(hole) => {
                    known.push(hole.mark.position);
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn marks_at(&self, position: Position) -> impl Iterator<Item = Mark> {
        let (first, last) = (Mark { position, hash: [0; 32] }, Mark { position, hash: [0xff; 32] });
        self.pool.entries.range(first..=last).map(|(&mark, _)| mark)
    }

    /// The entry, and those before it as far as the pool shows them.
    fn ancestors(&self, mark: Mark) -> impl Iterator<Item = Mark> {
        std::iter::successors(Some(mark), |mark| self.pool.entries.get(mark)?.parent)
    }

    /// An entry that may never have been confirmed may be a loser, whose ids clients know as other batches'. So such an entry is
    /// kept only if it tells clients nothing, and no confirmed entry has its slot.
    fn may_keep(&self, chain: &Chain, confirmed: &BTreeSet<Mark>) -> bool {
        let is_confirmed = |mark: &Mark| {
            confirmed.contains(mark) || chain.tip.needs.is_met_by(self.holders.get(mark).copied().unwrap_or_default())
        };
        let tells_nothing =
            |edit: &Edit| matches!(edit, Edit::Note | Edit::Term { .. } | Edit::Gap(_) | Edit::Start { .. });
        let mut unconfirmed = chain.entries.iter().rev().take_while(|entry| !is_confirmed(&entry.mark));
        unconfirmed.all(|entry| {
            entry.edits().iter().all(tells_nothing)
                && !self.marks_at(entry.position()).any(|rival| is_confirmed(&rival))
        })
    }

    async fn refuse_conflict(&self, chain: &Chain, confirmed: &BTreeSet<Mark>) -> Result<()> {
        let beneath =
            confirmed.iter().filter(|mark| mark.position <= chain.position() && mark.position.era >= chain.label().era);
        let foreign = self.pool.entries.values().filter(|entry| entry.ledger != self.ledger);
        let mut checked = BTreeSet::from_iter(foreign.filter_map(|entry| entry.parent));
        for &mark in beneath.rev() {
            if !checked.contains(&mark) && !self.sources.is_on(chain, mark).await? {
                return Err(Error::Refused(format!(
                    "the copies hold two histories that were both confirmed. Choose one with --at {} or --at {mark}",
                    chain.head()
                )));
            }
            checked.extend(self.pool.entries.get(&mark).and_then(|entry| entry.parent));
        }
        Ok(())
    }

    pub async fn left_behind(&self, kept: &Chain) -> Result<LeftBehind> {
        let (mut left, confirmed) = (LeftBehind::default(), self.pool.confirmed());
        let is_off = |entry: &&Arc<Entry>| entry.ledger == self.ledger && kept.has(entry.mark) == Some(false);
        for entry in self.pool.entries.values().filter(is_off) {
            left.add(entry, confirmed.contains(&entry.mark), kept);
        }
        for &first in self.pool.packs.keys().filter(|first| !kept.has_packed(**first, self.copies.pack_entries)) {
            let entries = self.pool.pack(first).await?;
            let new = entries.iter().filter(is_off).filter(|entry| !self.pool.entries.contains_key(&entry.mark));
            new.for_each(|entry| left.add(entry, true, kept));
        }
        Ok(left)
    }
}

impl LeftBehind {
    fn add(&mut self, entry: &Entry, is_attested: bool, kept: &Chain) {
        self.entries += usize::from(entry.position() > kept.position());
        for edit in entry.edits() {
            self.ids.extend(edit.last_ids());
            self.attested_ids.extend(edit.last_ids().into_iter().filter(|_| is_attested));
            self.doomed.extend(edit.cancels());
            match edit {
                Edit::Term { leader, .. } => self.epoch = self.epoch.max(leader.epoch),
                Edit::Body { queue, id, .. } => drop(self.doomed.insert((queue, id))),
                Edit::Gap(Some(restore)) => {
                    self.epoch = self.epoch.max(restore.epoch);
                    self.doomed.extend(restore.lose);
                }
                _ => {}
            }
        }
    }
}
