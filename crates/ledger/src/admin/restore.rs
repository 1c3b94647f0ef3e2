//! A restore: a repair that may give entries up. It keeps one whole chain, and never merges two.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use tutti_records::{BatchId, Edit, LastIds, LedgerId, QueueName, Restore};
use tutti_store::Store;

use super::init::{refuse_last_ids, refuse_used};
use super::reach::attest;
use super::reading::{Gathered, Reading, describe};
use crate::abandoned::{Abandoned, Traces};
use crate::append::Appender;
use crate::body;
use crate::chain::Chain;
use crate::copies::{ARCHIVE, Copies, mirror_name};
use crate::copying::{Bounded, Check, Copying};
use crate::entry::Entry;
use crate::error::{Error, Result};
use crate::label::{self, Label};
use crate::layout::{BACKUP_END, LABEL, Position};
use crate::sources::Sources;
use crate::view::View;

/// What the operator has asked for.
#[derive(Clone, Debug, Default)]
pub struct Wishes {
    /// The last id that any client of each queue was given.
    pub last_ids: LastIds,
    /// The entry to go on from, as an error has named it.
    pub at: Option<String>,
    /// What becomes of the batches that wait at that entry.
    pub waiting: Option<Waiting>,
    /// The Unix time, in milliseconds.
    pub now_ms: u64,
    /// The id and the number of mirrors of a new ledger, which the restore then makes in an empty archive.
    pub fork: Option<(LedgerId, u8)>,
}

/// What becomes of a batch that waits in the kept chain. It may have been cancelled in the entries that are lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Waiting {
    /// It shows as lost.
    Lose,
    /// It is proven.
    Prove,
}

/// What a restore will do. Nothing has been written yet.
pub struct Plan {
    copies: Copies,
    /// The backups are read once, so the restore acts on what the plan has shown.
    backups: Gathered,
    wishes: Wishes,
    outcome: Outcome,
}

struct Outcome {
    /// The copies that answered, as those of the kept chain's ledger.
    copies: Copies,
    sources: Arc<Sources>,
    /// Each copy and backup that was read, and its last entry.
    ends: Vec<(String, Option<Position>)>,
    damaged: Vec<Position>,
    kept: Arc<Chain>,
    passed_over: Option<Arc<Chain>>,
    restore: Restore,
    abandoned: Abandoned,
    traces: Traces,
}

/// Reads every copy and backup, and works out the restore.
pub async fn plan_restore(copies: &Copies, from: Vec<Arc<dyn Store>>, wishes: Wishes) -> Result<Plan> {
    refuse_last_ids(&wishes.last_ids)?;
    let backups = Gathered::of_backups(&from, copies).await?;
    let outcome = work_out(copies, &backups, &wishes, true).await?;
    Ok(Plan { copies: copies.clone(), backups, wishes, outcome })
}

impl Plan {
    /// Writes the restore. If it is interrupted, only another restore can finish it.
    pub async fn carry_out(&self) -> Result<View> {
        let planned = work_out(&self.copies, &self.backups, &self.wishes, true).await?;
        if planned.restore.last_ids != self.outcome.restore.last_ids
            || planned.restore.lose != self.outcome.restore.lose
        {
            return Err(has_changed());
        }
        planned.require_all_of(&self.outcome).await?;
        if self.wishes.fork.is_some() {
            return planned.fork().await;
        }
        let label = Label { ledger: planned.kept.state().ledger(), era: planned.restore.era };
        let archive = Bounded(self.copies.archive.clone());
        archive.put(LABEL, label.object()).await.map_err(|fault| Error::from(fault).of(ARCHIVE))?;
        for link in &planned.copies.mirrors {
            let labelled = Bounded(link.store()).put(LABEL, label.object()).await;
            labelled.map_err(|fault| Error::from(fault).of(&mirror_name(link.number)))?;
        }
        // Only now can no coordinator confirm anything more, so this is the reading that counts.
        let closed = self.copies.only(planned.copies.numbers());
        let mut outcome = work_out(&closed, &self.backups, &self.wishes, false).await?;
        outcome.require_all_of(&self.outcome).await?;
        if outcome.restore.era > label.era + 1 && outcome.restore.era > self.wishes.now_ms {
            return Err(Error::Refused("another restore or a repair is under way; run the restore again".into()));
        }
        outcome.restore.era = label.era;
        outcome.write(label).await
    }
}

fn has_changed() -> Error {
    Error::Refused(
        "the copies have changed since the plan was made; stop the clients, and run the restore again".into(),
    )
}

impl Outcome {
    /// Fails unless this keeps each entry and each waiting batch that the operator was `shown` as kept.
    async fn require_all_of(&self, shown: &Outcome) -> Result<()> {
        let is_promised = |batch: &(QueueName, BatchId)| {
            shown.kept.state().batch(&batch.0, batch.1).is_some() && !shown.restore.lose.contains(batch)
        };
        let keeps_entries = self.sources.is_on(&self.kept, shown.kept.head()).await?;
        if keeps_entries && !self.restore.lose.iter().any(is_promised) { Ok(()) } else { Err(has_changed()) }
    }

    fn with_gap(&self) -> Arc<Chain> {
        let ledger = self.restore.fork.map_or(self.kept.state().ledger(), |(ledger, _)| ledger);
        let edits = vec![Edit::Gap(Some(self.restore.clone()))];
        self.kept.extended(&[Entry::new(ledger, Position::start_of(self.restore.era), Some(self.kept.head()), edits)]).0
    }

    async fn copy_to(&self, target: Arc<dyn Store>, name: &str) -> Result<()> {
        let copying = Copying { open_era: self.restore.era, ..Copying::new(&self.kept, &self.sources, target) };
        let copy = async {
            match copying.everything(Check::Contents).await? {
                Err(Error::BodyLost { .. }) => {}
                bodies => return bodies,
            }
            // A batch that is lost or cancelled needs no body.
            let chain = self.with_gap();
            for (queue, id, body) in chain.state().waiting() {
                if chain.state().batch(queue, id).is_some_and(|batch| !batch.is_cancelled()) {
                    let lacking = format!("the body of batch {id} of `{queue}` was not copied; run the restore again");
                    copying.body(body, &BTreeSet::new()).await.map_err(|_| Error::Unavailable(lacking))?;
                }
            }
            Ok(())
        };
        copy.await.map_err(|error| error.of(name))
    }

    async fn write(&self, label: Label) -> Result<View> {
        let (copies, chain) = (&self.copies, self.with_gap());
        self.abandoned.save(&self.kept, copies).await?;
        self.copy_to(copies.archive.clone(), ARCHIVE).await?;
        for link in &copies.mirrors {
            if !link.head().await?.is_stand_in {
                self.copy_to(link.store(), &mirror_name(link.number)).await?;
            }
        }
        Bounded(copies.archive.clone()).delete(BACKUP_END).await?;
        label::raise(&Bounded(copies.archive.clone()), label).await?;
        let appender = Appender::new(copies);
        appender.try_append(&chain).await?;
        attest(&chain, &appender).await;
        Ok(View::offline(chain, copies.sources(), None))
    }

    /// Makes a new ledger of the chain, and labels it last.
    async fn fork(&self) -> Result<View> {
        let (archive, chain) = (Bounded(self.copies.archive.clone()), self.with_gap().followed_by(vec![Edit::Note]).0);
        // The `Gap` goes first, so that what an interrupted run leaves is known for a fork's.
        for index in [2, 1].map(|from_end| chain.entries.len() - from_end) {
            archive.put(&chain.entries[index].position().name(), chain.slot(index).object()).await?;
        }
        self.copy_to(self.copies.archive.clone(), ARCHIVE).await?;
        archive.create(LABEL, chain.label().object()).await?;
        Ok(View::offline(chain, Sources::new(vec![self.copies.archive.clone()], self.copies.pack_entries), None))
    }
}

/// With `is_strict`, the wishes must cover all that the copies show. Without it, the restore does so by itself.
async fn work_out(copies: &Copies, backups: &Gathered, wishes: &Wishes, is_strict: bool) -> Result<Outcome> {
    if wishes.fork.is_some() {
        refuse_used(copies).await?;
    }
    let reading = Reading::of(copies, backups, wishes.fork.is_some()).await?;
    let (kept, passed_over) = reading.choose(wishes.at.as_deref(), wishes.waiting == Some(Waiting::Prove)).await?;
    if wishes.fork.is_none() {
        copies.require(kept.tip.needs.all().without(copies.numbers()), &[])?;
    }
    let (state, damaged) = (kept.state(), reading.damage_beyond(&kept).await?);
    let abandoned = reading.all.pool.abandoned(&kept, &reading.sources, u64::MAX, Check::Contents).await?;
    let (left, evident_ids) = (abandoned.traces(&kept).await?, reading.all.evident_ids());
    let attested_ids =
        LastIds::from_iter(state.last_ids().iter().chain(left.confirmed_ids.iter()).chain(evident_ids.iter()));
    let in_service =
        Vec::from_iter(state.queues().into_iter().filter(|queue| !queue.is_removed).map(|queue| (&queue.name, 0)));
    let names_all = in_service.iter().all(|(queue, _)| wishes.last_ids.0.contains_key(*queue));
    if is_strict && wishes.fork.is_none() && !(names_all && wishes.last_ids.covers(&attested_ids)) {
        let least = LastIds::from_iter(attested_ids.iter().chain(wishes.last_ids.iter()).chain(in_service));
        let why = format!(
            "a restore needs the last id that any client of each queue was given; the copies show at least {least}"
        );
        return Err(Error::Refused(why));
    }
    let (mut lose, shows_later_era) = (Vec::new(), reading.shows_later_era(&kept));
    for (queue, id, body) in state.waiting() {
        let batch = (QueueName::from(queue), id);
        if state.batch(queue, id).is_some_and(|it| it.is_cancelled()) {
            // An earlier restore that never saw this cancel may have had the batch proven.
            lose.extend(shows_later_era.then_some(batch));
            continue;
        }
        let is_lost = match (wishes.waiting, body::read(&reading.sources, body).await) {
            _ if left.doomed.contains(&batch) => true,
            (_, Err(Error::BodyLost { is_certain: true, .. })) | (Some(Waiting::Lose), _) => true,
            (_, Err(_)) => {
                return Err(Error::Unavailable(format!(
                    "a copy has failed to read the body of batch {id} of `{queue}`, and no other has it. Try again, or give \
                     --lost if it is gone for good"
                )));
            }
            (None, _) if is_strict && wishes.fork.is_none() => {
                return Err(Error::Refused(format!(
                    "batch {id} of `{queue}` still waits, and an entry that is lost may have cancelled it. Give --waiting prove \
                     if nobody cancelled a waiting batch, and otherwise --waiting lose"
                )));
            }
            _ => false,
        };
        lose.extend(is_lost.then_some(batch));
    }
    let restore = Restore {
        era: wishes.now_ms.max(reading.all.era + 1),
        epoch: wishes.now_ms.max(state.epoch().max(left.epoch) + 1),
        last_ids: attested_ids.iter().chain(left.ids.iter()).chain(wishes.last_ids.iter()).collect(),
        lose,
        fork: wishes.fork,
    };
    let Reading { copies, sources, all, .. } = reading;
    Ok(Outcome { copies, sources, ends: all.ends, damaged, kept, passed_over, restore, abandoned, traces: left })
}

impl fmt::Display for Plan {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Outcome { ends, damaged, kept, passed_over, restore, traces, .. } = &self.outcome;
        for (name, last) in ends {
            let extent = last.map_or("is empty".into(), |last| format!("ends at the entry {last}"));
            writeln!(formatter, "Read {name}, which {extent}.")?;
        }
        for name in (0..kept.tip.needs.all().len() as u8).map(mirror_name) {
            if restore.fork.is_none() && ends.iter().all(|(read, _)| *read != name) {
                writeln!(formatter, "Did NOT read {name}, which counts as lost.")?;
            }
        }
        if !damaged.is_empty() {
            let slots = Vec::from_iter(damaged.iter().map(Position::to_string)).join(", ");
            writeln!(formatter, "These entries are damaged in every copy that has them: {slots}.")?;
        }
        let abandoned = traces.marks.len();
        writeln!(
            formatter,
            "The log goes on from the entry {}, and {abandoned} later entries are given up.",
            kept.head()
        )?;
        if let Some(longer) = passed_over {
            writeln!(
                formatter,
                "An earlier restore passed over a longer log, which ends at {}. --at {} would keep that log, and give up all \
                 that was saved since that restore.",
                describe(longer),
                longer.head()
            )?;
        }
        for queue in &traces.changed {
            writeln!(formatter, "A change of `{queue}` or of its keys is given up.")?;
        }
        for (&era, evidence) in &traces.evidence {
            let Some(first) = kept.state().restores().iter().find(|restore| restore.era > era) else { continue };
            for (queue, _) in evidence.last_ids.iter().filter(|&(queue, id)| id > first.last_ids.get(queue)) {
                writeln!(
                    formatter,
                    "An earlier restore had too low an id for `{queue}`. The older proofs of the ids after {} stay lost, since \
                     other batches may have had those ids since.",
                    first.last_ids.get(queue)
                )?;
            }
        }
        for (queue, last_id) in restore.last_ids.iter() {
            let (state, ids) =
                (kept.state(), |ids: Vec<BatchId>| Vec::from_iter(ids.iter().map(u64::to_string)).join(", "));
            let is_lost = |&id: &BatchId| restore.lose.contains(&(queue.clone(), id));
            let (lost, waiting): (Vec<_>, Vec<_>) = state.batches(queue).map(|(id, _)| id).partition(is_lost);
            write!(formatter, "`{queue}`: the next id is {}.", last_id.saturating_add(1))?;
            match state.progress(queue).last_accepted + 1 {
                first if first < last_id => write!(formatter, " Ids {first} to {last_id} show as lost.")?,
                first if first == last_id => write!(formatter, " Id {first} shows as lost.")?,
                _ => {}
            }
            if !lost.is_empty() {
                write!(formatter, " These waiting batches show as lost: {}.", ids(lost))?;
            }
            if !waiting.is_empty() {
                write!(formatter, " These still wait: {}.", ids(waiting))?;
            }
            writeln!(formatter)?;
        }
        write!(
            formatter,
            "A lost id gets its proof back if any copy has that, and no earlier restore had too low an id. Later changes of queues and keys must be repeated."
        )
    }
}
