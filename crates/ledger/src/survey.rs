//! Reads the end of the log from the archive and the mirrors, learns what their entries attest, and halts at a loss.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, try_join};
use tokio::time::{Instant, timeout_at};
use tutti_store::{Fault, Store};

use crate::calls::MirrorLink;
use crate::chain::Chain;
use crate::choice::{Findings, Seen, Standing, Stray};
use crate::copies::{ARCHIVE, Copies, mirror_name};
use crate::entry::{Entry, Mark, Slot, Taken};
use crate::error::{Error, Result};
use crate::evidence::{self, Evidence};
use crate::label::{self, Label};
use crate::layout::{self, BACKUP_END, BACKUP_RENEWED, LOG, Position};
use crate::log::Log;
use crate::object::{self, Stored, decode};
use crate::quorum::{MirrorSet, Needs};
use crate::sources::Sources;
use crate::waiting::{PATIENCE, within};

pub const IS_BACKUP: &str = "it is a backup, and so may lack later ids. If most mirrors are whole, move it away, and run `tutti \
                             ledger init --new-archive`. Otherwise run `tutti ledger restore`";

/// How long a survey waits for the other mirrors once it has heard enough.
#[derive(Clone, Copy)]
pub struct Grace(Duration);

impl Grace {
    pub const NONE: Grace = Grace(Duration::ZERO);
    pub const BRIEF: Grace = Grace(Duration::from_millis(20));
    pub const AMPLE: Grace = Grace(Duration::from_secs(2));
}

/// The end of one copy.
pub struct Shown {
    pub label: Label,
    /// The highest era that it names.
    pub era: u64,
    pub loose: BTreeSet<Position>,
    /// From its last slot down to one that is confirmed, or that attests its parent.
    pub slots: Vec<Slot>,
    /// The slots among those that cannot be read.
    pub damaged: Vec<Position>,
    /// The last of those slots that another ledger's leader has filled, before it saw the label. That is a loser too.
    pub foreign: Option<Position>,
    pub is_settled: bool,
    /// The last entry that a mirror tells a fresh check of. Its disk may have more, from a write that has not returned.
    pub announced: Option<Position>,
    pub evidence: Vec<Evidence>,
    /// Whether a backup has been copied into the archive's place.
    pub is_backup: bool,
}

impl Shown {
    pub async fn of_store(copies: &Copies, store: &dyn Store, known: Option<Position>) -> Result<Shown> {
        let (labelled, markers, names, end) =
            try_join!(label::get(store), layout::markers(store), store.list(LOG), object::get(store, BACKUP_END))?;
        let (label, era) = (labelled.of(copies.ledger()?)?, markers.last().copied().unwrap_or(0));
        let is_backup = is_backup(store, label, end).await?;
        Ok(Shown { is_backup, ..Shown::read(store, label, era, &names, known).await? })
    }

    pub async fn of_mirror(link: &MirrorLink, known: Option<Position>) -> Result<Shown> {
        let (head, names) = try_join!(link.head(), link.list(LOG))?;
        let label = head.label.ok_or_else(|| Error::Unavailable("it has no label yet".into()))?;
        Ok(Shown {
            is_settled: head.is_settled,
            announced: head.last,
            ..Shown::read(link, label, head.era, &names, known).await?
        })
    }

    async fn read(
        store: &dyn Store,
        label: Label,
        era: u64,
        names: &[String],
        known: Option<Position>,
    ) -> Result<Shown> {
        let mut loose = BTreeSet::from_iter(names.iter().filter_map(|name| Position::of_name(name)));
        let (mut slots, mut damaged, mut foreign) = (Vec::<Slot>::new(), Vec::new(), None);
        for position in loose.clone().into_iter().rev().take_while(|position| position.era >= label.era) {
            let is_known = known.is_some_and(|known| position <= known);
            match Slot::get(store, position).await? {
                Taken::By { slot, .. } if slot.entry.ledger == label.ledger => slots.push(slot),
                Taken::By { .. } => foreign = foreign.or(Some(position)),
                Taken::Damaged if !is_known && is_misnamed(store, position).await? => drop(loose.remove(&position)),
                Taken::Damaged => damaged.push(position),
                Taken::Free => {}
            }
            if is_known || slots.last().is_some_and(|slot| slot.entry.attests) {
                break;
            }
        }
        let era = loose.last().map_or(0, |last| last.era).max(era).max(label.era);
        let (evidence, announced) = (evidence::read_among(store, names).await?, None);
        Ok(Shown {
            label,
            era,
            loose,
            slots,
            damaged,
            foreign,
            is_settled: true,
            announced,
            evidence,
            is_backup: false,
        })
    }

    pub fn has(&self, mark: Mark) -> bool {
        self.slots.iter().any(|slot| slot.entry.mark == mark)
    }
}

/// Whether a copy with this label and this `backup-end` is a backup. An earlier release's restore left that object in the archive.
pub async fn is_backup(store: &dyn Store, label: Label, end: Stored) -> Result<bool, Fault> {
    let is_past = |end: Mark| end.position.era < label.era;
    match end {
        Stored::Absent => Ok(false),
        Stored::Readable(end) if decode(&end.payload).is_some_and(is_past) => {
            object::is_taken(store, BACKUP_RENEWED).await
        }
        _ => Ok(true),
    }
}

/// Whether the slot holds a sound entry of another position, as after a bad bit in a name. That hides no entry of this position.
pub async fn is_misnamed(store: &dyn Store, position: Position) -> Result<bool, Fault> {
    let slot = object::get(store, &position.name()).await?.readable().and_then(|it| Slot::decode(&it.payload));
    Ok(slot.is_some_and(|slot| slot.entry.position() != position))
}

pub struct Survey {
    pub archive: Result<Shown>,
    pub mirrors: BTreeMap<u8, Shown>,
    /// Why each other mirror has shown nothing.
    pub silent: BTreeMap<u8, Error>,
    /// The copies that answered.
    pub sources: Arc<Sources>,
}

impl Survey {
    pub async fn read(copies: &Copies, log: &Log, grace: Grace) -> Survey {
        let chain = log.chain();
        let known = chain.as_ref().map(|chain| chain.position());
        let needs = chain.map_or(Needs::most_of(copies.mirrors.len() as u8), |chain| chain.tip.needs);
        let archive = within(PATIENCE, Shown::of_store(copies, &*copies.archive, known));
        let (archive, (mirrors, silent)) = futures::join!(archive, read_mirrors(copies, known, needs, grace));
        let mut stores =
            Vec::from_iter(copies.only(mirrors.keys().copied().collect()).mirrors.iter().map(MirrorLink::store));
        stores.extend(archive.is_ok().then(|| copies.archive.clone()));
        let archive = archive.map_err(|error| error.of(ARCHIVE));
        Survey { archive, mirrors, silent, sources: log.reader.sources.among(stores) }
    }

    /// A survey of the one mirror among `copies`.
    pub fn of_one(copies: &Copies, shown: Shown) -> Survey {
        let link = &copies.mirrors[0];
        Survey {
            archive: Err(Error::Unavailable("it was not asked".into()).of(ARCHIVE)),
            mirrors: BTreeMap::from([(link.number, shown)]),
            silent: BTreeMap::new(),
            sources: Sources::new(vec![link.store()], copies.pack_entries),
        }
    }

    pub fn shown(&self) -> impl Iterator<Item = &Shown> {
        self.archive.iter().chain(self.mirrors.values())
    }

    /// The era of the last restore that any copy knows. What lies in earlier eras is abandoned, or is beneath that restore.
    pub fn restored(&self) -> u64 {
        self.shown().map(|shown| shown.label.era).max().unwrap_or(0)
    }

    /// The entries that were read, and are not from before the last restore, oldest first.
    pub fn entries(&self) -> Vec<Arc<Entry>> {
        let all = self.shown().flat_map(|shown| shown.slots.iter().cloned().flat_map(Slot::entries));
        let by_mark = BTreeMap::from_iter(all.map(|entry| (entry.mark, entry)));
        by_mark.into_values().filter(|entry| entry.position().era >= self.restored()).collect()
    }

    /// Has the log take all that the copies attest, the entries that others have `heard` to be confirmed, and its own memory.
    pub async fn learn(&self, log: &Log, heard: &[Mark]) -> Result<()> {
        let (entries, ledger) = (self.entries(), self.shown().next().map(|shown| shown.label.ledger));
        let remembered = log.open_evidence().into_iter().filter(|it| Some(it.ledger) == ledger).map(|it| it.mark);
        let attested = BTreeSet::from_iter(entries.iter().filter_map(|entry| entry.attested()));
        let told = heard.iter().copied().chain(remembered).filter(|mark| mark.position.era >= self.restored());
        for mark in attested.into_iter().rev().chain(told) {
            log.confirm(mark, &self.sources, &entries).await?;
        }
        Ok(())
    }

    /// A leader that was killed has left its last entry unattested, but most mirrors show that the entry was confirmed.
    pub async fn learn_from_mirrors(&self, log: &Log) -> Result<()> {
        let (entries, known) = (self.entries(), log.chain());
        for entry in
            entries.iter().rev().take_while(|it| known.as_ref().is_none_or(|known| it.position() > known.position()))
        {
            let holds = |shown: &Shown| shown.has(entry.mark) && shown.announced >= Some(entry.position());
            let holders = self.mirrors.iter().filter(|(_, shown)| holds(shown)).map(|(&number, _)| number);
            if let Ok(chain) = self.sources.trace(entry.mark, known.as_slice(), &entries).await
                && chain.tip.needs.is_met_by(holders.collect())
            {
                return log.take(chain, &self.sources).await;
            }
        }
        Ok(())
    }

    /// The last entry in any copy that changes what clients are told, whether or not it is confirmed.
    pub fn last_change(&self) -> Option<Mark> {
        self.entries().iter().rfind(|entry| entry.is_change()).map(|entry| entry.mark)
    }

    /// Learns as [`Survey::learn`] does, and sorts out the entries that follow. A hole is a loss only if enough copies answered.
    pub async fn findings(&self, log: &Log, heard: &[Mark]) -> Result<Findings> {
        self.refuse_backup()?;
        let stored = self.shown().flat_map(|shown| shown.evidence.iter().map(|it| (shown.label.ledger, it)));
        let (own, strange): (Vec<_>, Vec<_>) = stored.partition(|(ledger, evidence)| evidence.ledger == *ledger);
        log.note(own.into_iter().map(|(_, evidence)| evidence.clone()));
        let mut learned = self.learn(log, heard).await;
        if learned.is_ok() && log.chain().is_some_and(|chain| chain.position().era >= self.restored()) {
            self.note_closed_eras(log).await;
            learned = log.check_evidence(&self.sources).await;
            if let Some(chain) = log.chain().filter(|_| learned.is_ok() && !strange.is_empty()) {
                // This log lasts only for the survey, so the evidence is forgotten once its finder has taken it back.
                let passing = Log::new(self.sources.clone(), None);
                passing.note(strange.into_iter().map(|(_, evidence)| evidence.clone()));
                learned = passing.check_keeps_memory(&chain, &self.sources).await.map(drop);
            }
        }
        let archive = self.archive.as_ref().map_err(Error::clone)?;
        let findings = match learned {
            Ok(()) => self.sort_out(log, archive).await,
            Err(error) => Err(error),
        };
        let is_heard = |needs: Needs| needs.is_met_by(self.mirrors.keys().copied().collect());
        let named = (!self.silent.is_empty()).then(|| Needs::most_of((self.mirrors.len() + self.silent.len()) as u8));
        match (findings, log.chain().map(|chain| chain.tip.needs).or(named)) {
            (Err(Error::Halted(_)), Some(needs)) if !is_heard(needs) => Err(self.too_few(needs)),
            (findings, _) => findings,
        }
    }

    /// A copy that has missed the last restore may show ids which that restore has not skipped.
    async fn note_closed_eras(&self, log: &Log) {
        for shown in self.shown().filter(|shown| shown.label.era < self.restored()) {
            let read = Vec::from_iter(shown.slots.iter().cloned().flat_map(Slot::entries));
            let Some(mark) = read.iter().filter_map(|entry| entry.attested()).max() else { continue };
            let traced = self.sources.trace(mark, &[], &read).await;
            log.note(
                [traced.map_or_else(|_| Evidence::among(shown.label.ledger, mark, &read), |it| Evidence::of(&it))],
            );
        }
    }

    pub fn refuse_backup(&self) -> Result<()> {
        match &self.archive {
            Ok(archive) if archive.is_backup => Err(Error::Unavailable(IS_BACKUP.into()).of(ARCHIVE)),
            _ => Ok(()),
        }
    }

    async fn sort_out(&self, log: &Log, archive: &Shown) -> Result<Findings> {
        let (entries, restored) = (self.entries(), self.restored());
        let confirmed = log.chain().filter(|chain| chain.position().era >= restored);
        let mut chains = Vec::from_iter(confirmed.clone());
        let mut losers = BTreeSet::new();
        for entry in &entries {
            let is_loser = match &confirmed {
                Some(chain) if entry.position() <= chain.position() => chain.has(entry.mark) == Some(false),
                _ if entry.position().slot > 0 && entry.parent.is_some_and(|parent| losers.contains(&parent)) => true,
                Some(chain) if entry.position() == chain.position().plus(1) && entry.parent != Some(chain.head()) => {
                    true
                }
                _ => {
                    let traced = self.sources.trace(entry.mark, &chains, &entries).await;
                    let chain = traced.map_err(|hole| log.halt_at(hole, &entries))?;
                    let is_loser = confirmed.as_ref().is_some_and(|confirmed| {
                        chain.position().era == confirmed.position().era && chain.has(confirmed.head()) == Some(false)
                    });
                    if !is_loser {
                        log.check_keeps_memory(&chain, &self.sources).await?;
                        chains.push(chain);
                    }
                    is_loser
                }
            };
            losers.extend(is_loser.then_some(entry.mark));
        }

        let Some(last) = chains.last().map(|chain| chain.position()) else {
            let why =
                if restored > 0 { "a restore is under way, or was cut short" } else { "no copy has its first entry" };
            return Err(log.halt(why.into(), &entries));
        };
        let mut damaged = self.shown().flat_map(|shown| &shown.damaged);
        if let Some(position) = damaged.find(|&&position| position > last) {
            return Err(log.halt(format!("the entry {position} is damaged in every copy that has it"), &entries));
        }

        let holds = |shown: &Shown, held: &Chain| {
            chains.iter().any(|chain| shown.has(chain.head()) && chain.has(held.head()) == Some(true))
        };
        let seen = chains.iter().map(|chain| {
            let is_confirmed = confirmed.as_ref().is_some_and(|confirmed| confirmed.head() == chain.head());
            let holders = self.mirrors.iter().filter(|(_, shown)| is_confirmed || holds(shown, chain));
            Seen {
                chain: chain.clone(),
                is_archived: is_confirmed || holds(archive, chain),
                holders: holders.map(|(&it, _)| it).collect(),
            }
        });
        let standing = |shown: &Shown| {
            let loser = shown.slots.iter().map(|slot| slot.entry.mark).find(|mark| losers.contains(mark));
            let damage = shown.damaged.first().map(|&position| (position, Stray::Damage));
            Standing {
                era: shown.era,
                stray: loser.map(|mark| mark.position).max(shown.foreign).map(|at| (at, Stray::Loser)).or(damage),
            }
        };
        Ok(Findings {
            seen: seen.collect(),
            archive: standing(archive),
            mirrors: self.mirrors.iter().map(|(&number, shown)| (number, standing(shown))).collect(),
            settled: settled(&self.mirrors),
            restored,
        })
    }

    /// The error for a survey that has not heard from enough mirrors.
    pub fn too_few(&self, needs: Needs) -> Error {
        let why_not = |number| match (self.mirrors.get(&number), self.silent.get(&number)) {
            (Some(shown), _) if shown.is_settled => None,
            (Some(_), _) => Some(format!("{} has only just started", mirror_name(number))),
            (None, Some(error)) => Some(error.clone().of(&mirror_name(number)).to_string()),
            (None, None) => Some(format!("{} was not reached", mirror_name(number))),
        };
        let reasons = Vec::from_iter((0..needs.before.max(needs.after)).filter_map(why_not)).join("; ");
        Error::Unavailable(format!("the ledger needs most of its {} mirrors, but {reasons}", needs.after))
    }
}

fn settled(mirrors: &BTreeMap<u8, Shown>) -> MirrorSet {
    mirrors.iter().filter(|(_, shown)| shown.is_settled).map(|(&number, _)| number).collect()
}

async fn read_mirrors(
    copies: &Copies,
    known: Option<Position>,
    needs: Needs,
    grace: Grace,
) -> (BTreeMap<u8, Shown>, BTreeMap<u8, Error>) {
    let reads = copies.mirrors.iter().map(|link| async move { (link.number, Shown::of_mirror(link, known).await) });
    let mut reads = FuturesUnordered::from_iter(reads);
    let no_answer = || Error::Unavailable("it has not answered".into());
    let mut silent = BTreeMap::from_iter(copies.mirrors.iter().map(|link| (link.number, no_answer())));
    let (mut mirrors, mut deadline) = (BTreeMap::new(), Instant::now() + PATIENCE);
    while let Ok(Some((number, shown))) = timeout_at(deadline, reads.next()).await {
        match shown {
            Ok(shown) => drop((silent.remove(&number), mirrors.insert(number, shown))),
            Err(error) => drop(silent.insert(number, error)),
        }
        if needs.is_met_by(mirrors.keys().copied().collect()) {
            let grace = if needs.is_met_by(settled(&mirrors)) { grace } else { Grace::AMPLE };
            deadline = deadline.min(Instant::now() + grace.0);
        }
    }
    (mirrors, silent)
}
