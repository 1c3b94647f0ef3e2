//! Makes a ledger: an empty one, one that holds an import, or an archive for mirrors that have lost theirs. The label is written
//! last, so until then the archive is only down.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use tutti_records::{BatchId, BodyRef, Edit, LastIds, LedgerId, Restore, Seed, UploadId};
use tutti_store::{BODIES, Store};

use super::reach::{confirmed, identify, label};
use super::strict::Strict;
use crate::body::{CHUNK_BYTES, CHUNKS_AT_ONCE, Seal};
use crate::calls::Head;
use crate::chain::{Chain, Tip};
use crate::copies::{ARCHIVE, Copies, ROLL_CALL_PATIENCE, mirror_name};
use crate::copying::{Bounded, Check, Copying};
use crate::entry::{Entry, Slot};
use crate::error::{Error, Result};
use crate::label::{self, Label, Labelled};
use crate::layout::{self, CHAIN, ERAS, LABEL, LOG, PACKS, Part, Position, SET_ASIDE};
use crate::log::Log;
use crate::object::{self, encode};
use crate::pack::Pack;
use crate::sources::Sources;
use crate::survey::{Grace, Survey};
use crate::view::View;
use crate::waiting::{PATIENCE, RETRY_PAUSE};

/// An import's entry takes no more edits once it is this large. A read of one old outcome reads its whole pack.
const ENTRY_BYTES: usize = 16 << 10;
const NO_CONFIRMED_ENTRY: &str = "the mirrors have a label, but no confirmed entry that goes with it. If no client was ever given \
                                  an id, stop the coordinators, delete `chain` in each --data-dir, and run `tutti ledger init`. \
                                  Otherwise run `tutti ledger restore`, with any backup";

/// Makes an empty ledger, whose ids begin after `last_ids`. False if the archive has a ledger already.
pub async fn init(copies: &Copies, ledger: LedgerId, mirrors: u8, last_ids: Option<LastIds>) -> Result<bool> {
    if label(&*copies.archive).await.map_err(|error| error.of(ARCHIVE))?.is_some() {
        return Ok(false);
    }
    last_ids.iter().try_for_each(refuse_last_ids)?;
    let founded = async {
        let ledger = claim_id(copies, ledger, mirrors).await?;
        let mut founder = Founder::begin(copies, Edit::Start { ledger, mirrors, old_slot: None }).await?;
        if let Some(last_ids) = last_ids {
            founder.push(Edit::Gap(Some(Restore { epoch: ledger.made_ms, last_ids, ..Restore::default() }))).await?;
        }
        founder.finish().await?.label().await
    };
    founded.await.map(|()| true)
}

/// The id of whichever run has written the first entry, so that runs at the same time write the same bytes.
async fn claim_id(copies: &Copies, ledger: LedgerId, mirrors: u8) -> Result<LedgerId> {
    refuse_count(mirrors)?;
    refuse_used(copies).await?;
    let (archive, start) = (Bounded(copies.archive.clone()), Edit::Start { ledger, mirrors, old_slot: None });
    let first = Slot { entry: Entry::new(ledger, Position::default(), None, vec![start]), parent: None };
    archive.create(&Position::default().name(), first.object()).await?;
    // An interrupted fork leaves the first entry of a ledger that is in use.
    let is_fork = layout::loose(&archive).await?.last().is_some_and(|last| last.era > 0);
    Ok(Slot::get(&archive, Position::default())
        .await?
        .slot()
        .filter(|_| !is_fork)
        .map_or(ledger, |first| first.entry.ledger))
}

pub(super) fn refuse_count(mirrors: u8) -> Result<()> {
    let refusal = || Error::Refused(format!("a ledger has one, three or five coordinators, and not {mirrors}"));
    [1, 3, 5].contains(&mirrors).then_some(()).ok_or_else(refusal)
}

pub(super) fn refuse_last_ids(last_ids: &LastIds) -> Result<()> {
    let refusal = || Error::Refused("that --last-id leaves no id to give out".into());
    last_ids.iter().all(|(_, id)| id < BatchId::MAX).then_some(()).ok_or_else(refusal)
}

/// Fills an archive that has no sound label from most mirrors, and returns the last entry that it got.
pub async fn new_archive(copies: &Copies) -> Result<Position> {
    let labelled =
        label::get(&Bounded(copies.archive.clone())).await.map_err(|fault| Error::from(fault).of(ARCHIVE))?;
    if labelled.label().is_some() {
        return Err(Error::Refused(
            "the archive holds a ledger already, and coordinators refill it by themselves".into(),
        ));
    }
    let no_mirror =
        |_| Error::Refused("no mirror holds a ledger; name the mirrors with --coordinators or --data-dir".into());
    let label =
        identify(copies).await.map_err(|error| if let Error::Refused(_) = error { error } else { no_mirror(error) })?;
    let copies = copies.of_ledger(label.ledger);
    let log = Log::new(copies.sources(), None);
    let survey = Survey::read(&copies, &log, Grace::AMPLE).await;
    let Some(chain) = confirmed(&survey, &log).await? else {
        let silent = survey.silent.iter().next().map(|(&number, error)| error.clone().of(&mirror_name(number)));
        return Err(silent.unwrap_or_else(|| Error::Refused(NO_CONFIRMED_ENTRY.into())));
    };
    if !chain.tip.needs.is_met_by(survey.mirrors.keys().copied().collect()) {
        return Err(survey.too_few(chain.tip.needs));
    }
    let heard = copies.mirrors.iter().filter(|link| survey.mirrors.contains_key(&link.number));
    let heard = heard.map(|link| Strict::unless_lost(&copies, mirror_name(link.number), link.store()));
    let sources = Sources::new(heard.collect(), copies.pack_entries);
    // A late write may have landed in the emptied archive. A rival to an attested entry is a loser, and is set aside.
    let copying = Copying { open_era: u64::MAX, ..Copying::new(&chain, &sources, copies.archive.clone()) };
    if label::owner_of_entries(&*copying.target).await?.is_some_and(|owner| owner != label.ledger) {
        return Err(Error::Refused("the archive holds entries of another ledger; give an empty place".into()));
    }
    // The next bidder adds the entries that are not attested yet.
    let fill = async {
        // A fork's first entries name another ledger. The last one goes first, and shows whose an interrupted run's are.
        let _always_closed = copying.place(&chain.last_slot(), false).await?;
        let _bodies = copying.everything(Check::Contents).await?;
        copying.surviving_bodies().await.map_err(|error| match error {
            Error::BodyLost { .. } => Error::Refused(
                "a mirror has failed to read a waiting batch's body, and no other has it. Try again, or give --lost if it is \
                 gone for good"
                    .into(),
            ),
            error => error,
        })
    };
    fill.await.map_err(|error| error.of(ARCHIVE))?;
    let object = Label { era: survey.restored(), ..label }.object();
    match labelled {
        Labelled::Damaged => label::replace(&*copying.target, LABEL, object).await?,
        _ => drop(copying.target.create(LABEL, object).await?),
    }
    Ok(chain.position())
}

/// Writes a new ledger's first entries straight into its archive.
pub struct Founder {
    copies: Copies,
    archive: Bounded,
    chain: Arc<Chain>,
    edits: Vec<Edit>,
    bytes: usize,
    bodies: u64,
}

/// A new ledger that lacks only its label.
pub struct Founded {
    archive: Bounded,
    view: View,
}

impl Founder {
    /// Begins with this [`Edit::Start`]. Another run with the same edits writes the same bytes, and so does no harm.
    pub async fn begin(copies: &Copies, start: Edit) -> Result<Founder> {
        let Edit::Start { ledger, mirrors, .. } = start else { panic!("a ledger begins with `Start`") };
        refuse_count(mirrors)?;
        refuse_used(copies).await?;
        let archive = Bounded(copies.archive.clone());
        let chain = Chain::new(None, vec![Entry::new(ledger, Position::default(), None, vec![start])]);
        Ok(Founder { copies: copies.clone(), archive, chain, edits: Vec::new(), bytes: 0, bodies: 0 })
    }

    /// Saves the body of a batch that waits.
    pub async fn body(&mut self, bytes: Bytes, seed: Seed) -> Result<BodyRef> {
        let (upload, mut chunks) = (UploadId { epoch: 0, number: self.bodies }, Vec::new());
        self.bodies += 1;
        for (chunk, offset) in bytes.chunks(CHUNK_BYTES).zip((0..).step_by(CHUNK_BYTES)) {
            let (object, hash) = object::wrap_pieces(&[chunk]);
            self.archive.put(&layout::chunk(upload, offset, &hash), object).await?;
            chunks.push((chunk.len() as u64, hash));
        }
        let (body, object) = Seal { seed, chunks }.object(upload);
        self.archive.put(&layout::seal(body), object).await?;
        Ok(body)
    }

    /// Adds an edit.
    pub async fn push(&mut self, edit: Edit) -> Result<()> {
        let stands_alone = matches!(edit, Edit::Gap(_) | Edit::Note);
        if stands_alone {
            self.end_entry().await?;
        }
        self.bytes += encode(&edit).len();
        self.edits.push(edit);
        if stands_alone || self.bytes >= ENTRY_BYTES { self.end_entry().await } else { Ok(()) }
    }

    async fn end_entry(&mut self) -> Result<()> {
        if self.edits.is_empty() {
            return Ok(());
        }
        let pack_entries = self.copies.pack_entries;
        (self.chain, self.bytes) = (self.chain.followed_by(std::mem::take(&mut self.edits)).0, 0);
        if let Some(pack) = Pack::due(&self.chain, pack_entries) {
            pack.write(&self.archive).await?;
            if let Some(slot) = pack.first().slot.checked_sub(2 * pack_entries) {
                self.archive.delete(&Position { era: 0, slot }.part(Part::State)).await?;
            }
            self.chain = self.chain.packed_to(pack.tip.expect("a new pack has its state"));
        }
        Ok(())
    }

    /// Deletes what an interrupted run with other edits has left. All that is listed before there is a label is some run's.
    async fn delete_left_overs(&self) -> Result<()> {
        let (names, pack_entries) = (self.archive.list(CHAIN).await?, self.copies.pack_entries);
        if label::get(&self.archive).await?.label().is_some() {
            return Ok(());
        }
        let waiting = BTreeSet::from_iter(self.chain.state().waiting().map(|(.., body)| body.upload));
        let is_left_over = |name: &&String| match (Position::of_name(name), Position::of_part(name)) {
            (Some(position), _) => self.chain.slot_at(position).is_none(),
            (_, Some((first, _))) => !self.chain.has_packed(first, pack_entries),
            _ if name.starts_with(BODIES) => layout::upload_of(name).is_some_and(|it| !waiting.contains(&it)),
            _ => name.starts_with(ERAS) || name.starts_with(SET_ASIDE),
        };
        // A fork's `Gap` has the last name in the log, and must outlast the packs, which would pass for a used ledger's.
        let (slots, others): (Vec<_>, Vec<_>) = names.iter().filter(is_left_over).partition(|it| it.starts_with(LOG));
        for name in others.into_iter().chain(slots) {
            self.archive.delete(name).await?;
        }
        Ok(())
    }

    /// Writes the last entries, and reads the ledger back from the archive.
    pub async fn finish(mut self) -> Result<Founded> {
        self.push(Edit::Note).await?;
        let (archive, chain) = (&self.archive, &self.chain);
        let writes = stream::iter(0..chain.entries.len()).map(|index| async move {
            archive.put(&chain.entries[index].position().name(), chain.slot(index).object()).await
        });
        writes.buffered(CHUNKS_AT_ONCE).try_collect::<()>().await?;
        self.delete_left_overs().await?;
        let sources = Sources::new(vec![self.copies.archive.clone()], self.copies.pack_entries);
        let read_back = sources.trace(chain.head(), &[], &[]).await?;
        if read_back.state() != chain.state() {
            return Err(Error::Unavailable("it does not give back the state that was written".into()).of(ARCHIVE));
        }
        Ok(Founded { archive: self.archive, view: View::offline(read_back, sources, self.copies.cache) })
    }
}

impl Founded {
    /// The ledger as the archive gives it back.
    pub fn view(&self) -> View {
        self.view.clone()
    }

    /// Writes the label, after which coordinators use the ledger.
    pub async fn label(&self) -> Result<()> {
        let chain = &self.view.chain;
        self.archive.create(LABEL, chain.label().object()).await?;
        label::raise(&self.archive, chain.label()).await?;
        let last = Slot::get(&self.archive, chain.position()).await?.slot();
        if label(&self.archive).await? != Some(chain.label()) || last.is_none_or(|last| last.entry.mark != chain.head())
        {
            return Err(Error::Refused(
                "another `init` has run at the same time; check with `tutti ledger status`".into(),
            ));
        }
        Ok(())
    }
}

/// Refuses copies that hold a ledger, or what is left of one that has been in use.
pub(super) async fn refuse_used(copies: &Copies) -> Result<()> {
    refuse_used_mirrors(copies).await?;
    let archive = Bounded(copies.archive.clone());
    if label(&archive).await.map_err(|error| error.of(ARCHIVE))?.is_some() {
        return Err(Error::Refused("the archive holds a ledger already".into()));
    }
    if has_been_led(&archive).await? {
        let advice =
            "Run `tutti ledger init --new-archive` or `tutti ledger restore`. To give it up, move `chain` away";
        return Err(Error::Refused(format!("the archive has lost its label, but holds a ledger. {advice}")));
    }
    Ok(())
}

/// A new cluster's coordinators may all be started later, and then each call is turned away at once. Any other silence may hide a
/// ledger, unless it is that of a coordinator which is just starting.
async fn refuse_used_mirrors(copies: &Copies) -> Result<()> {
    let began = Instant::now();
    loop {
        let (asked, heads) = (Instant::now(), copies.roll_call().await);
        let is_used = |head: &Head| head.label.is_some() || head.last.is_some();
        if let Some((number, _)) = heads.iter().find(|(_, head)| head.as_ref().is_ok_and(is_used)) {
            return Err(Error::Refused(format!(
                "{} holds a ledger, so no new one is made. Check the archive's place. If its archive is lost for good, run \
                 `tutti ledger init --new-archive`",
                mirror_name(*number)
            )));
        }
        let runs_none = heads.iter().all(|(_, head)| head.is_err()) && asked.elapsed() < ROLL_CALL_PATIENCE;
        match copies.require(copies.numbers(), &heads) {
            Err(_) if runs_none => return Ok(()),
            Err(_) if began.elapsed() < PATIENCE => sleep(RETRY_PAUSE).await,
            result => return result,
        }
    }
}

/// Whether the copy shows more than an interrupted `init`, import or fork leaves.
async fn has_been_led(store: &dyn Store) -> Result<bool> {
    for position in layout::loose(store).await?.into_iter().rev() {
        let slot = Slot::get(store, position).await?.slot();
        for edit in slot.into_iter().flat_map(Slot::entries).flat_map(|entry| entry.edits()) {
            match edit {
                // Nobody has led a fork that ends here, so the entries beneath are only copies.
                Edit::Gap(Some(Restore { fork: Some(_), .. })) => return Ok(false),
                Edit::Term { .. } | Edit::Accept { .. } | Edit::Publish { .. } | Edit::Drop { .. } => return Ok(true),
                _ => {}
            }
        }
    }
    let packs = store.list(PACKS).await?;
    for name in packs.iter().rev().filter(|name| matches!(Position::of_part(name), Some((_, Part::State)))) {
        if let Some(tip) = object::get(store, name).await?.readable().and_then(|it| Tip::decode(&it.payload)) {
            return Ok(tip.state.leader().is_some() || tip.position().era > 0);
        }
    }
    Ok(false)
}
