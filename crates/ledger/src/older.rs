//! Makes one copy hold the chain's older packs, which may be millions.
//!
//! A copy is asked for its packs by their names, a *stretch* at a time. Its `chain/packed` says how many stretches it has been
//! found to have. That object goes back with the copy, and is lost with it. So a usual round looks only at the runs beyond those,
//! at the oldest run, and at a few stretches in turn. Any gap among the stretches voids the object, and all are looked at again.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use futures::future::try_join_all;

use crate::copying::{Check, Copying};
use crate::entry::{Mark, Slot};
use crate::error::{Error, Result};
use crate::indexes::Indexes;
use crate::label::Label;
use crate::layout::{self, PACKED, Part, Position};
use crate::object::{self, decode, encode};
use crate::pack::{self, Index, Pack};
use crate::runs::{Runs, pieces};

/// A stretch has this many runs for each entry of a pack, which makes 1,024, and fewer in tests.
const STRETCH_RUNS_PER_ENTRY: u64 = 4;
/// So many stretches are asked for at once, and so many are looked at again in each round.
const STRETCHES_AT_ONCE: u64 = 4;
/// A pack's objects, in the order of their names.
const PARTS: [Part; 3] = [Part::Entries, Part::Index, Part::State];

/// What a copy has of some runs.
#[derive(Default)]
struct Found {
    /// The numbers of the runs whose entries or index it lacks.
    lacking: BTreeSet<u64>,
    /// The number of the pack before the last, if it lacks that pack's state.
    stateless: Option<u64>,
    /// The names of the states that it no longer needs.
    old_states: Vec<String>,
}

/// What one round does besides copying.
#[derive(Clone, Copy)]
pub struct Round {
    /// Picks the stretches that are looked at again. The next turn takes the next ones.
    pub turn: u64,
    /// Whether the copy may have another history's packs.
    pub compares_hashes: bool,
    pub deletes_states: bool,
}

impl Copying<'_> {
    pub fn runs(&self) -> Runs {
        Runs::of(self.chain, self.sources.pack_entries)
    }

    fn stretch(&self) -> u64 {
        STRETCH_RUNS_PER_ENTRY * self.sources.pack_entries
    }

    /// At least the newest stretch is looked at in every round.
    fn runs_to_know(&self) -> u64 {
        (self.runs().count() / self.stretch()).saturating_sub(1) * self.stretch()
    }

    /// One round, whose cost does not grow with the chain unless the copy lacks packs. The inner result names a pack whose entries
    /// no copy has, which holds up no other.
    pub async fn keep_packs(&self, round: Round) -> Result<Result<()>> {
        let (runs, stretch, due) = (self.runs(), self.stretch(), self.runs_to_know());
        let count = runs.count();
        let mut known = self.known_runs().await?;
        let stretches = known / stretch;
        let sample = (0..STRETCHES_AT_ONCE.min(stretches))
            .map(|nth| (round.turn % stretches * STRETCHES_AT_ONCE + nth) % stretches * stretch)
            .map(|first| self.first_gap(first..first + stretch, round.deletes_states));
        if try_join_all(sample).await?.iter().any(Option::is_some) {
            known = 0;
        }
        if known == 0 && due > 0 {
            self.target.delete(PACKED).await?;
        }
        let mut gap = self.first_gap(known..count, round.deletes_states).await?;
        let with_states = (0..count).rev().filter(|&number| runs.is_pack(number)).take(2).last();
        let oldest = gap.into_iter().chain(with_states).min().unwrap_or(count);
        if let lost @ Err(_) = self.copy_runs(oldest..count, Check::Names).await? {
            return Ok(lost);
        }
        if round.compares_hashes || known == 0 && due > 0 {
            self.replace_rival_packs(known).await?;
        }
        // The copy may have been emptied while it was filled.
        if let Some(filled) = gap.filter(|&gap| gap < due) {
            gap = self.first_gap(filled..due, round.deletes_states).await?;
        }
        let whole = gap.map_or(due, |gap| due.min(gap - gap % stretch));
        if whole > known {
            self.target.put(PACKED, object::wrap(&encode(&(self.chain.label(), whole)))).await?;
        }
        Ok(Ok(()))
    }

    /// How many of the oldest runs the copy has been found to have since the last restore, if it still has the first.
    pub async fn known_runs(&self) -> Result<u64> {
        let most = self.runs_to_know();
        if most == 0 {
            return Ok(0);
        }
        let stored = object::get(&*self.target, PACKED).await?.readable();
        Ok(match stored.and_then(|opened| decode::<(Label, u64)>(&opened.payload)) {
            Some((label, count)) if label == self.chain.label() && self.look(0..1).await?.lacking.is_empty() => {
                count.min(most)
            }
            _ => 0,
        })
    }

    /// The first slot of the oldest run that the copy lacks, from this number on.
    pub async fn oldest_lacking(&self, from: u64) -> Result<Option<Position>> {
        let runs = self.runs();
        Ok(self.first_gap(from..runs.count(), false).await?.map(|number| *runs.nth(number).start()))
    }

    async fn first_gap(&self, numbers: Range<u64>, deletes_states: bool) -> Result<Option<u64>> {
        for some in pieces(numbers, STRETCHES_AT_ONCE * self.stretch()) {
            let found = self.look(some).await?;
            if deletes_states && !found.old_states.is_empty() {
                self.delete(found.old_states.into_iter()).await?;
            }
            if let Some(&gap) = found.lacking.first() {
                return Ok(Some(gap));
            }
        }
        Ok(None)
    }

    async fn look(&self, numbers: Range<u64>) -> Result<Found> {
        let (runs, mut found) = (&self.runs(), Found::default());
        let (packs, ends): (Vec<_>, Vec<_>) = numbers.partition(|&number| runs.is_pack(number));
        let first_of = |number| *runs.nth(number).start();
        // Abandoned packs may lie between two eras.
        let eras = packs.chunk_by(|&one, &other| first_of(one).era == first_of(other).era);
        let stretches = Vec::from_iter(eras.flat_map(|era| era.chunks(self.stretch() as usize)));
        let names =
            |numbers: &[u64]| Vec::from_iter(numbers.iter().flat_map(|&it| PARTS.map(|part| first_of(it).part(part))));
        let names = Vec::from_iter(stretches.into_iter().map(names));
        let answers =
            try_join_all(names.iter().map(|names| self.target.has_each(names, Duration::MAX))).await?.concat();
        let with_states = runs.with_states();
        for (&number, &[has_entries, has_index, has_state]) in packs.iter().zip(answers.as_chunks().0) {
            let first = first_of(number);
            found.lacking.extend((!has_entries || !has_index).then_some(number));
            found.stateless = found.stateless.or((!has_state && with_states.get(1) == Some(&first)).then_some(number));
            found.old_states.extend((has_state && !with_states.contains(&first)).then(|| first.part(Part::State)));
        }
        if !ends.is_empty() {
            let loose = layout::loose(&*self.target).await?;
            let is_loose = |run: RangeInclusive<Position>| {
                loose.range(run.clone()).count() as u64 == run.end().slot - run.start().slot + 1
            };
            found.lacking.extend(ends.into_iter().filter(|&number| !is_loose(runs.nth(number))));
        }
        Ok(found)
    }

    /// Copies all the packs, and the loose ends of the closed eras among them. The result is that of [`Copying::keep_packs`].
    pub async fn older_packs(&self, check: Check) -> Result<Result<()>> {
        self.copy_runs(0..self.runs().count(), check).await
    }

    /// The same, for the runs with these numbers.
    pub async fn copy_runs(&self, numbers: Range<u64>, check: Check) -> Result<Result<()>> {
        let (runs, mut above, mut result) = (self.runs(), None, Ok(()));
        for some in pieces(numbers, STRETCHES_AT_ONCE * self.stretch()).rev() {
            let wanted = match check {
                Check::Names => self.look(some).await.map(|it| it.lacking.into_iter().chain(it.stateless).collect())?,
                Check::Contents => BTreeSet::from_iter(some),
            };
            let Some((&oldest, &newest)) = wanted.first().zip(wanted.last()) else { continue };
            let firsts = BTreeSet::from_iter(wanted.iter().map(|&number| *runs.nth(number).start()));
            let mut indexes = self.indexes_of(&runs, oldest..newest + 1, above).await?;
            while !indexes.has_ended() {
                let batch = indexes.batch(|first| firsts.contains(&first)).await?;
                above = batch.last().and_then(|(index, _)| index.parent).or(above);
                let copied = try_join_all(batch.iter().map(|(index, last)| self.copy_run(index, *last))).await?;
                result = copied.into_iter().fold(result, Result::and);
            }
        }
        Ok(result)
    }

    async fn indexes_of(&self, runs: &Runs, numbers: Range<u64>, above: Option<Mark>) -> Result<Indexes<'_>> {
        if numbers.is_empty() {
            return Ok(Indexes::new(self.sources, None, Position::default()));
        }
        let last = self.sources.mark_at(self.chain, *runs.nth(numbers.end - 1).end(), above).await?;
        Ok(Indexes::new(self.sources, last, *runs.nth(numbers.start).start()))
    }

    /// The first slot of the newest of the chain's packs from before its last restore under whose name the copy has another
    /// history's.
    pub async fn rival_pack(&self) -> Result<Option<Position>> {
        let mut indexes = self.indexes_before_restore(0).await?;
        while !indexes.has_ended() {
            if let Some((index, _)) = self.rivals_among(indexes.all_at_hand().await?).await?.first() {
                return Ok(Some(index.first));
            }
        }
        Ok(None)
    }

    /// Sets all such packs aside, from this number on, and copies the chain's own.
    pub async fn replace_rival_packs(&self, from: u64) -> Result<()> {
        let (mut indexes, mut result) = (self.indexes_before_restore(from).await?, Ok(()));
        while !indexes.has_ended() {
            for (index, last) in self.rivals_among(indexes.all_at_hand().await?).await? {
                result = result.and(self.copy_run(&index, last).await?);
            }
        }
        result
    }

    async fn indexes_before_restore(&self, from: u64) -> Result<Indexes<'_>> {
        let runs = self.runs();
        self.indexes_of(&runs, from..runs.count_before(self.chain.label().era), None).await
    }

    async fn rivals_among(&self, mut own: Vec<(Index, Mark)>) -> Result<Vec<(Index, Mark)>> {
        own.retain(|(_, last)| last.position.ends_a_pack(self.sources.pack_entries));
        let held = try_join_all(own.iter().map(|(index, _)| Index::get(&*self.target, index.first))).await?;
        let rivals =
            own.into_iter().zip(held).filter(|((_, last), held)| held.as_ref().is_some_and(|it| !it.has(*last)));
        Ok(rivals.map(|(own, _)| own).collect())
    }

    /// Reads and mends the loose ends of the closed eras before the last pack, which no pack will ever replace.
    pub async fn closed_ends(&self) -> Result<()> {
        let base = self.chain.base_mark().map(|base| base.position);
        let is_loose =
            |last: &&Mark| Some(last.position) < base && !last.position.ends_a_pack(self.sources.pack_entries);
        for &last in Vec::from_iter(self.chain.tip.closed.iter().filter(is_loose)) {
            self.copy_run(&self.sources.index_ending_in(last).await?, last).await??;
        }
        Ok(())
    }

    async fn copy_run(&self, index: &Index, last: Mark) -> Result<Result<()>> {
        let is_pack = last.position.ends_a_pack(self.sources.pack_entries);
        let entries = match self.sources.run_to_copy(index.first, last).await {
            Ok(entries) if is_pack => {
                let keeps_state = self.runs().with_states().get(1) == Some(&index.first);
                let tip = if keeps_state { self.sources.tip(last).await.ok() } else { None };
                return Ok(Ok(Pack { entries, tip }.write(&*self.target).await?));
            }
            Ok(entries) => entries,
            // The index still leads to the earlier packs, and still shows which keys are taken.
            Err(hole) if is_pack => {
                pack::ensure(&*self.target, &index.first.part(Part::Index), &index.encode()).await?;
                let why = format!("no copy that answers has the entries {} to {}", index.first, hole.mark.position);
                return Ok(Err(match hole.miss.silence {
                    Some(fault) => Error::Unavailable(format!("{why}, and one copy cannot be used: {fault}")),
                    None => Error::Refused(why),
                }));
            }
            Err(hole) => return Err(hole.into()),
        };
        let mut parent = match index.parent {
            Some(parent) => Some(self.sources.entry(parent).await?),
            None => None,
        };
        for entry in entries {
            let slot = Slot { parent: parent.replace(entry.clone()), entry };
            let _always_closed = self.place(&slot, true).await?;
        }
        Ok(Ok(()))
    }
}
