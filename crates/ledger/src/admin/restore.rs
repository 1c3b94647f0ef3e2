//! A restore: a repair that may give entries up. It keeps one whole chain, and never merges two.

use std::fmt;
use std::sync::Arc;

use tutti_records::{BatchId, Edit, LastIds, LedgerId, QueueName, Restore};
use tutti_store::Store;

use super::reach::attest;
use super::reading::Reading;
use super::salvage::copy_abandoned;
use crate::append::Appender;
use crate::body;
use crate::chain::Chain;
use crate::copies::{ARCHIVE, Copies, mirror_name};
use crate::copying::{Bounded, Check, Copying};
use crate::entry::Entry;
use crate::error::{Error, Result};
use crate::label::{self, Label};
use crate::layout::{LABEL, Position};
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
    from: Vec<Arc<dyn Store>>,
    wishes: Wishes,
    outcome: Outcome,
}

struct Outcome {
    /// The copies that answered, as those of the kept chain's ledger.
    copies: Copies,
    sources: Arc<Sources>,
    kept: Arc<Chain>,
    restore: Restore,
    abandoned: usize,
}

/// Reads every copy and backup, and works out the restore.
pub async fn plan_restore(copies: &Copies, from: Vec<Arc<dyn Store>>, wishes: Wishes) -> Result<Plan> {
    let from = Vec::from_iter(from.into_iter().map(|store| Arc::new(Bounded(store)) as Arc<dyn Store>));
    let outcome = work_out(copies, &from, &wishes, true).await?;
    Ok(Plan { copies: copies.clone(), from, wishes, outcome })
}

impl Plan {
    /// Writes the restore. If it is interrupted, only another restore can finish it.
    pub async fn carry_out(&self) -> Result<View> {
        let planned = work_out(&self.copies, &self.from, &self.wishes, true).await?;
        if (&planned.restore.last_ids, &planned.restore.lose)
            != (&self.outcome.restore.last_ids, &self.outcome.restore.lose)
        {
            return Err(Error::Refused(
                "the ledger has changed since the plan was made; stop the clients, and run the restore again".into(),
            ));
        }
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
        let mut outcome = work_out(&closed, &self.from, &self.wishes, false).await?;
        if outcome.restore.era > label.era + 1 && outcome.restore.era > self.wishes.now_ms {
            return Err(Error::Refused("another restore or a repair is under way; run the restore again".into()));
        }
        outcome.restore.era = label.era;
        outcome.write(label, &self.from).await
    }
}

impl Outcome {
    fn with_gap(&self) -> Arc<Chain> {
        let ledger = self.restore.fork.map_or(self.kept.state().ledger(), |(ledger, _)| ledger);
        let edits = vec![Edit::Gap(Some(self.restore.clone()))];
        self.kept.extended(&[Entry::new(ledger, Position::start_of(self.restore.era), Some(self.kept.head()), edits)]).0
    }

    async fn copy_to(&self, target: Arc<dyn Store>, name: &str) -> Result<()> {
        let copying = Copying { open_era: self.restore.era, ..Copying::new(&self.kept, &self.sources, target) };
        match copying.everything(Check::Contents).await.map_err(|error| error.of(name))? {
            Ok(()) | Err(Error::BodyLost { .. }) => Ok(()),
            Err(error) => Err(error.of(name)),
        }
    }

    async fn write(&self, label: Label, from: &[Arc<dyn Store>]) -> Result<View> {
        let (copies, chain) = (&self.copies, self.with_gap());
        self.copy_to(copies.archive.clone(), ARCHIVE).await?;
        for link in &copies.mirrors {
            if !link.head().await?.is_stand_in {
                self.copy_to(link.store(), &mirror_name(link.number)).await?;
            }
        }
        copy_abandoned(copies, &chain, &[from, &copies.stores()[..copies.mirrors.len()]].concat()).await?;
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
async fn work_out(copies: &Copies, from: &[Arc<dyn Store>], wishes: &Wishes, is_strict: bool) -> Result<Outcome> {
    let reading = Reading::of(copies, from, wishes.fork.is_some()).await?;
    let kept = reading.choose(wishes.at.as_deref()).await?;
    let (needs, state) = (kept.tip.needs, kept.state());
    if wishes.fork.is_none() && !needs.is_met_by(reading.copies.numbers()) {
        return Err(Error::Refused(format!(
            "a restore needs most of the ledger's {} mirrors. Name them with --coordinators or --data-dir, or give --lost if \
             their disks are gone for good",
            needs.after
        )));
    }
    let left = reading.left_behind(&kept).await?;
    let attested_ids = LastIds::from_iter(state.last_ids().iter().chain(left.attested_ids.iter()));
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
    if wishes.last_ids.iter().any(|(_, id)| id == BatchId::MAX) {
        return Err(Error::Refused("that --last-id leaves no id to give out".into()));
    }
    let mut lose = Vec::new();
    for (queue, id, body) in
        state.waiting().filter(|&(queue, id, _)| state.batch(queue, id).is_some_and(|it| !it.is_cancelled()))
    {
        let batch = (QueueName::from(queue), id);
        let is_lost = match (wishes.waiting, body::read(&reading.sources, body).await) {
            _ if left.doomed.contains(&batch) => true,
            (_, Err(Error::BodyLost { is_certain: true, .. })) | (Some(Waiting::Lose), _) => true,
            (_, Err(_)) => {
                return Err(Error::Unavailable(format!("a copy failed while the body of batch {id} was read")));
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
        era: wishes.now_ms.max(reading.era + 1),
        epoch: wishes.now_ms.max(state.epoch().max(left.epoch) + 1),
        last_ids: attested_ids.iter().chain(left.ids.iter()).chain(wishes.last_ids.iter()).collect(),
        lose,
        fork: wishes.fork,
    };
    Ok(Outcome { copies: reading.copies, sources: reading.sources, kept, restore, abandoned: left.entries })
}

impl fmt::Display for Plan {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Outcome { kept, restore, abandoned, .. } = &self.outcome;
        writeln!(
            formatter,
            "The log goes on from the entry {}, and {abandoned} later entries are given up.",
            kept.head()
        )?;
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
            "A lost id gets its proof back if any copy has that. Later changes of queues and keys must be repeated."
        )
    }
}
