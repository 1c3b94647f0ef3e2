//! What all the copies and backups hold between them, and which chain a restore keeps.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use tutti_records::{Edit, LastIds, LedgerId};
use tutti_store::{Fault, Store};

use super::reach::agree;
use super::strict::Strict;
use crate::abandoned::Pool;
use crate::chain::Chain;
use crate::copies::{ARCHIVE, Copies, mirror_name};
use crate::entry::{Entry, Mark, Slot};
use crate::error::{Error, Result};
use crate::evidence::{self, Evidence};
use crate::holdings::Search;
use crate::indexes::Indexes;
use crate::label::{self, Label};
use crate::layout::{self, MIRROR_NUMBER, Position};
use crate::object::{self, Stored, decode};
use crate::quorum::MirrorSet;
use crate::sources::Sources;
use crate::vouching::{self, needs_voucher};

const BEGIN_ANEW: &str = "give a backup with --from, or begin anew with `tutti ledger init --last-id`";

/// What some copies or backups hold.
#[derive(Clone, Default)]
pub struct Gathered {
    pub pool: Pool,
    /// The highest era that any of them names.
    pub era: u64,
    /// Each one's name, and its last entry.
    pub ends: Vec<(String, Option<Position>)>,
    /// The entries that an archive or a backup has in their slots.
    archived: Vec<Mark>,
    /// Those that a leader has [vouched](vouching) for.
    vouched: Vec<Mark>,
    evidence: Vec<Evidence>,
    labels: Vec<(String, Label)>,
    stores: Vec<Arc<dyn Store>>,
}

/// All that the copies and the backups hold.
pub struct Reading {
    /// The mirrors that answered.
    pub copies: Copies,
    pub sources: Arc<Sources>,
    pub all: Gathered,
    ledger: LedgerId,
    confirmed: BTreeSet<Mark>,
    /// Other ledgers' entries, and their parents. Their positions say nothing of this ledger's.
    foreign: BTreeSet<Mark>,
    is_fork: bool,
}

/// A whole chain that a restore may keep.
struct Candidate {
    chain: Arc<Chain>,
    /// A longer one, of whose end the copies cannot tell whether it was confirmed.
    undecided: Option<Arc<Chain>>,
}

/// Whether a restore keeps an entry that nothing shows to be confirmed. The worst comes last.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    Keep,
    Ask,
    Drop,
}

impl Gathered {
    pub async fn of_backups(from: &[Arc<dyn Store>], copies: &Copies) -> Result<Gathered> {
        let mut all = Gathered::default();
        for (store, nth) in from.iter().zip(1..) {
            // It may be a mirror's disk or an archive, whose last entry clients may have heard of.
            let name = format!("backup {nth}");
            let strict = Strict::unless_lost(copies, name.clone(), store.clone());
            let number = object::get(&*strict, MIRROR_NUMBER).await.map_err(|fault| Error::from(fault).of(&name))?;
            let is_mirror = !matches!(number, Stored::Absent);
            let mirror = number.readable().and_then(|opened| decode(&opened.payload));
            let held = all.add(name, mirror, store.clone(), copies).await?;
            all.archived.extend(held.into_iter().filter(|_| !is_mirror));
            if all.labels.len() < nth {
                return Err(Error::Refused(format!("backup {nth} holds no ledger; check --from")));
            }
        }
        Ok(all)
    }

    /// Returns the entries that the copy has in their slots.
    async fn add(
        &mut self,
        name: String,
        mirror: Option<u8>,
        store: Arc<dyn Store>,
        copies: &Copies,
    ) -> Result<Vec<Mark>> {
        let store = Strict::unless_lost(copies, name.clone(), store);
        let search = Search { pack_entries: copies.pack_entries, beyond: None };
        let read = async {
            let label = match label::get(&*store).await?.label() {
                Some(label) => Some(label),
                None => label::owner_of_entries(&*store).await?.map(|ledger| Label { ledger, era: 0 }),
            };
            let (markers, evidence) = (layout::markers(&*store).await?, evidence::read(&*store).await?);
            if let Some(label) = label {
                self.vouched.extend(vouching::read(&*store, label.ledger).await?);
            }
            Ok::<_, Error>((label, markers, evidence, self.pool.add(&store, mirror, |_| true, search).await?))
        };
        let (label, markers, evidence, held) = read.await.map_err(|error| error.of(&name))?;
        let marks = self.pool.entries.keys().chain(&self.pool.vouched).chain(evidence.iter().map(|it| &it.mark));
        let positions = marks.map(|mark| mark.position);
        let eras = positions.chain(self.pool.packs.newest()).map(|position| position.era);
        self.era = eras.chain(markers).chain(label.map(|it| it.era)).fold(self.era, u64::max);
        self.labels.extend(label.map(|label| (name.clone(), label)));
        self.ends.push((name, held.last().map(|mark| mark.position)));
        self.evidence.extend(evidence);
        self.stores.push(store);
        Ok(held)
    }

    /// The ids that the stored evidence shows to have been given out.
    pub fn evident_ids(&self) -> LastIds {
        self.evidence.iter().flat_map(|evidence| evidence.last_ids.iter()).collect()
    }
}

impl Reading {
    /// Adds the copies to the backups. A fork reads no copy.
    pub async fn of(copies: &Copies, backups: &Gathered, is_fork: bool) -> Result<Reading> {
        let (mut all, mut read) = (backups.clone(), MirrorSet::default());
        if !is_fork {
            let heads = copies.roll_call().await;
            copies.require(copies.numbers(), &heads)?;
            read = heads.iter().filter(|(_, head)| head.is_ok()).map(|&(number, _)| number).collect();
            for link in &copies.only(read).mirrors {
                all.add(mirror_name(link.number), Some(link.number), link.store(), copies).await?;
            }
            let held = all.add(ARCHIVE.into(), None, copies.archive.clone(), copies).await?;
            all.archived.extend(held);
        }
        let label =
            agree(&all.labels)?.ok_or_else(|| Error::Refused(format!("no copy holds a ledger; {BEGIN_ANEW}")))?;
        let (sources, confirmed) = (Sources::new(all.stores.clone(), copies.pack_entries), all.pool.confirmed());
        let copies = copies.only(read).of_ledger(label.ledger).with_stand_ins(label);
        let foreign = all.pool.entries.values().filter(|entry| entry.ledger != label.ledger);
        let foreign = foreign.flat_map(|entry| entry.parent.into_iter().chain([entry.mark])).collect();
        Ok(Reading { copies, sources, all, ledger: label.ledger, confirmed, foreign, is_fork })
    }

    /// The chain to keep, and any longer one that an earlier restore has passed over. With `is_proving`, the operator has said
    /// that nobody cancelled a waiting batch.
    pub async fn choose(&self, at: Option<&str>, is_proving: bool) -> Result<(Arc<Chain>, Option<Arc<Chain>>)> {
        let why = || at.map_or("no copy has a whole chain".into(), |at| format!("no whole chain ends at {at}"));
        let found = self.longest(Position::default()..Position::start_of(u64::MAX), at, is_proving).await?;
        let mut kept = found.ok_or_else(|| Error::Refused(format!("{}; {BEGIN_ANEW}", why())))?;
        if at.is_some() {
            return Ok((kept.chain, None));
        }
        // A restore after which nobody has led stands in no longer log's way.
        let (latest, mut passed_over) = (kept.chain.clone(), None);
        for era in latest.state().restores().iter().rev().map(|restore| restore.era) {
            let Some(&parent) = latest.tip.closed.iter().rfind(|last| last.position.era < era) else { break };
            let longer = self.longest(parent.position.plus(1)..Position::start_of(era), None, is_proving).await?;
            match longer {
                Some(it) if self.is_idle_since(era) && self.sources.is_on(&it.chain, parent).await? => kept = it,
                None if self.is_idle_since(era) => continue,
                longer => passed_over = longer.map(|it| it.chain),
            }
            break;
        }
        // A restore's era is a time, and a clock may be wrong. So of two restores that know nothing of each other, either may be later.
        if let Some(other) = passed_over.as_ref().filter(|other| {
            !latest.state().last_ids().covers(&other.state().last_ids())
                && other.state().restores().iter().any(|restore| !latest.state().restores().contains(restore))
        }) && !self.is_fork
        {
            return Err(two_histories(&latest, other.head(), Some(other)));
        }
        if !self.is_fork {
            self.refuse_conflict(&kept.chain).await?;
        }
        if let Some(longer) = kept.undecided.filter(|longer| longer.has(kept.chain.head()) == Some(true)) {
            // A fork has no client yet, who could know an id as another batch's.
            if self.is_fork {
                return Ok((longer, passed_over));
            }
            return Err(Error::Refused(format!(
                "too few copies are left to tell whether clients heard of the entry {}. Bring back another copy. Or keep that \
                 entry with --at {} if its client had its answer, and otherwise give it up with --at {}",
                describe(&longer),
                longer.head(),
                kept.chain.head()
            )));
        }
        Ok((kept.chain, passed_over))
    }

    /// The whole chain that ends latest within this range, of those that may be kept.
    async fn longest(&self, range: Range<Position>, at: Option<&str>, is_proving: bool) -> Result<Option<Candidate>> {
        let (pool, pack_entries) = (&self.all.pool, self.copies.pack_entries);
        let read = Vec::from_iter(pool.entries.values().cloned());
        let before = |end: Position| {
            let pack_ends = pool.packs.newest_first(end).map(|first| first.plus(pack_entries - 1));
            let slot = pool.entries.range(..Mark { position: end, hash: [0; 32] }).next_back();
            pack_ends.take(2).find(|&it| it < end).max(slot.map(|(mark, _)| mark.position))
        };
        let positions = std::iter::successors(before(range.end), |&position| before(position));
        let (mut holes, mut lost_packs, mut undecided) = (BTreeSet::new(), Vec::new(), None);
        for position in positions.take_while(|position| range.contains(position)) {
            let mut marks = Vec::from_iter(self.marks_at(position));
            let mut packed = None;
            if position.ends_a_pack(pack_entries) {
                packed = pool.pack(position.pack(pack_entries)).await?.last().map(|entry| entry.mark);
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
                    Ok(chain) if at.is_some() || Some(mark) == packed => {
                        return Ok(Some(Candidate { chain, undecided }));
                    }
                    Ok(chain) => match self.judge(&chain, is_proving) {
                        Verdict::Keep => return Ok(Some(Candidate { chain, undecided })),
                        Verdict::Ask => undecided = undecided.or(Some(chain)),
                        Verdict::Drop => {}
                    },
                    Err(hole) if hole.miss.silence.is_some() => return Err(hole.into()),
                    Err(hole) => holes
                        .extend(self.ancestors(mark).chain([hole.mark]).filter(|it| it.position >= hole.mark.position)),
                }
            }
        }
        Ok(None)
    }

    /// Whether the chain has a hole beneath its last state, as that of a mirror has which was still catching up. `known` has the
    /// holes that have been found so far.
    async fn lacks_pack(&self, chain: &Chain, known: &mut Vec<Position>) -> Result<bool> {
        let base = chain.base_mark();
        if known.iter().any(|&hole| chain.passes(hole) && base.is_some_and(|base| hole <= base.position)) {
            return Ok(true);
        }
        let mut indexes = Indexes::new(&self.sources, base, Position::default());
        loop {
            match indexes.next().await {
                Ok(Some(_)) => {}
                Ok(None) => return Ok(false),
                Err(hole) if hole.miss.silence.is_some() => return Err(hole.into()),
                Err(hole) => {
                    known.push(hole.mark.position);
                    return Ok(true);
                }
            }
        }
    }

    fn marks_at(&self, position: Position) -> impl Iterator<Item = Mark> {
        let (first, last) = (Mark { position, hash: [0; 32] }, Mark { position, hash: [0xff; 32] });
        self.all.pool.entries.range(first..=last).map(|(&mark, _)| mark).filter(|mark| !self.foreign.contains(mark))
    }

    /// The entry, and those before it as far as the pool shows them.
    fn ancestors(&self, mark: Mark) -> impl Iterator<Item = Mark> {
        std::iter::successors(Some(mark), |mark| self.all.pool.entries.get(mark)?.parent)
    }

    /// An entry that may never have been confirmed may be a loser, whose ids clients know as other batches'.
    fn judge(&self, chain: &Chain, is_proving: bool) -> Verdict {
        let holders = |mark: Mark| self.all.pool.holders.get(&mark).copied().unwrap_or_default();
        let is_confirmed = |mark: Mark| self.confirmed.contains(&mark) || chain.tip.needs.is_met_by(holders(mark));
        let tells_nothing = |edit: &Edit| {
            matches!(edit, Edit::Note | Edit::Term { .. } | Edit::Gap(_) | Edit::Start { .. } | Edit::Drop { .. })
        };
        let verdict = |entry: &Arc<Entry>| {
            let (position, edits) = (entry.position(), entry.edits());
            let is_rival = |other: &Mark| {
                (other.position == position || other.position.era > position.era)
                    && chain.has(*other) != Some(true)
                    && !self.foreign.contains(other)
            };
            let is_lacking = |other: &Mark| other.position >= position && chain.has(*other) != Some(true);
            // A takeover would keep the archive's entry, unless a confirmed one shows that the archive has gone back. A batch
            // that nobody cancelled would get the same proof again.
            let is_safe =
                self.all.archived.contains(&entry.mark) && !needs_voucher(entry) && !self.known_marks().any(is_lacking)
                    || is_proving && edits.iter().all(|edit| tells_nothing(edit) || edit.proof().is_some());
            if self.marks_at(position).any(is_confirmed) {
                Verdict::Drop
            } else if edits.iter().all(tells_nothing) || is_safe && !self.all.pool.entries.keys().any(is_rival) {
                Verdict::Keep
            } else if holders(entry.mark).len() > 0 {
                Verdict::Ask
            } else {
                Verdict::Drop
            }
        };
        let is_in_doubt = |entry: &&Arc<Entry>| !is_confirmed(entry.mark) && !self.all.vouched.contains(&entry.mark);
        let unconfirmed = chain.entries.iter().rev().take_while(is_in_doubt);
        unconfirmed.map(verdict).max().unwrap_or(Verdict::Keep)
    }

    /// The entries that anything shows to be confirmed, though they may be in no copy.
    fn known_marks(&self) -> impl Iterator<Item = &Mark> {
        let evidence = self.all.evidence.iter().filter(|evidence| evidence.ledger == self.ledger);
        self.confirmed.difference(&self.foreign).chain(evidence.map(|evidence| &evidence.mark))
    }

    /// Whether nobody has led from this era on. No client has then heard that an id is lost, and sent its batch again.
    fn is_idle_since(&self, era: u64) -> bool {
        let is_idle = |edit: &Edit| matches!(edit, Edit::Note | Edit::Gap(_));
        let mut since = self.all.pool.entries.values().filter(|entry| entry.position().era >= era);
        self.all.pool.packs.newest().is_none_or(|first| first.era < era)
            && since.all(|entry| entry.edits().iter().all(is_idle))
    }

    async fn refuse_conflict(&self, chain: &Chain) -> Result<()> {
        let entries = &self.all.pool.entries;
        let is_beneath = |mark: &&Mark| mark.position <= chain.position() && mark.position.era >= chain.label().era;
        let mut checked = self.foreign.clone();
        for &mark in self.confirmed.iter().filter(is_beneath).rev() {
            if !checked.contains(&mark) && !self.sources.is_on(chain, mark).await? {
                let other = self.sources.trace(mark, &[], &Vec::from_iter(entries.values().cloned())).await;
                return Err(two_histories(chain, mark, other.ok().as_deref()));
            }
            checked.extend(entries.get(&mark).and_then(|entry| entry.parent));
        }
        Ok(())
    }

    /// The slots after the chain that are damaged wherever they are. It fails at one that a disk has failed to read, since that may pass.
    pub async fn damage_beyond(&self, chain: &Chain) -> Result<Vec<Position>> {
        let is_lost = |&position: &Position| position > chain.position() && self.marks_at(position).next().is_none();
        let lost = Vec::from_iter(self.all.pool.damaged.iter().copied().filter(is_lost));
        for position in lost.iter().filter(|_| !self.copies.has_lost_mirrors) {
            for ((name, _), store) in self.all.ends.iter().zip(&self.all.stores) {
                let is_sound =
                    Slot::get(&**store, *position).await?.slot().is_some_and(|it| it.entry.ledger == self.ledger);
                if is_sound || store.get(&position.name()).await == Err(Fault::Damaged) {
                    return Err(Strict::fault(name, &position.name()).into());
                }
            }
        }
        Ok(lost)
    }

    /// Whether anything shows that the ledger went on in a later era than the chain's.
    pub fn shows_later_era(&self, chain: &Chain) -> bool {
        self.known_marks().any(|mark| mark.position.era > chain.position().era)
    }
}

fn two_histories(chain: &Chain, mark: Mark, other: Option<&Chain>) -> Error {
    Error::Refused(format!(
        "the copies hold two histories that were both confirmed: {}, and {}. Choose one with --at {} or --at {mark}",
        describe(chain),
        other.map_or(format!("{mark}, which is not whole"), describe),
        chain.head()
    ))
}

/// The chain's last entry, and how far each queue has come there.
pub fn describe(chain: &Chain) -> String {
    let state = chain.state();
    let queue = |(queue, last_id): (&tutti_records::QueueName, _)| {
        format!("`{queue}` is at batch {last_id}, with {} waiting", state.batches(queue).count())
    };
    format!("{} ({})", chain.head(), Vec::from_iter(state.last_ids().iter().map(queue)).join("; "))
}
