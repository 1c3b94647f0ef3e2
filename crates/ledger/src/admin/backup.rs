//! A backup is one more copy, which ends at an attested entry and names that entry.

use std::collections::{BTreeSet, VecDeque};
use std::slice;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};
use tutti_store::{Memory, Store};

use super::reach::{attested, identify, label};
use super::sifted::Sifted;
use crate::abandoned::backup_end;
use crate::body;
use crate::chain::Chain;
use crate::copies::{ARCHIVE, Copies};
use crate::copying::{Bounded, Check, Copying, Filled};
use crate::entry::Mark;
use crate::error::{Error, Result};
use crate::indexes::Indexes;
use crate::label::Labelled;
use crate::layout::{self, BACKUP_END, BACKUP_RENEWED, LABEL, MIRROR_NUMBER, Position};
use crate::log::Log;
use crate::object::{self, encode};
use crate::older::Round;
use crate::pack::Pack;
use crate::quorum::MirrorSet;
use crate::runs::{Runs, pieces};
use crate::survey::{Shown, Survey, is_backup};
use crate::view::View;
use crate::waiting::{PATIENCE, RETRY_PAUSE, Signal, within};

const BACKUP: &str = "the backup";
const LACKS_A_BODY: &str = "the backup lacks the body of a waiting batch, which no copy could give. If the cluster was killed, \
                            name its mirrors too";
/// An object that is written to the backup, and looked for in the archive.
const PROBE: &str = "backup-probe";
/// How often a backup looks again for the `Note` that attests the log's last change.
const LOOKS_MAX: usize = 10;
/// How often it begins again because a batch that it was copying has been published.
const ROUNDS_MAX: usize = 100;
const ROUNDS_PER_ENTRIES: usize = 4;
/// A backup that follows the ledger reads so many of its old packs in each period.
const PACKS_IN_A_PERIOD: u64 = 8;

/// Brings `out` up to the ledger's last attested entry, and reads all that `out` had before.
pub async fn backup(copies: &Copies, out: Arc<dyn Store>) -> Result<View> {
    let copies = copies.of_ledger(identify(copies).await?.ledger);
    advance(&copies, &Log::new(copies.sources(), None), &out, &mut None, Check::Contents).await
}

/// Keeps `out` up with the ledger, and tells the result of each round. Beside that, it reads the packs that `out` had before, a
/// few in each period.
pub async fn follow(
    copies: &Copies,
    out: Arc<dyn Store>,
    every: Duration,
    mut told: impl FnMut(Result<&View, &Error>),
) -> ! {
    let copies = loop {
        match identify(copies).await {
            Ok(label) => break copies.of_ledger(label.ledger),
            Err(error) => told(Err(&error)),
        }
        sleep(every).await;
    };
    let (log, mut whole_at, (latest, damage)) = (Log::new(copies.sources(), None), None, Default::default());
    let (latest, damage): (&Signal<Option<View>>, &Signal<Option<Error>>) = (&latest, &damage);
    let rounds = async {
        loop {
            let result = advance(&copies, &log, &out, &mut whole_at, Check::Names).await;
            latest.change(|latest| *latest = result.clone().ok().or(latest.take()));
            told(result.and_then(|view| damage.get().map_or(Ok(view), Err)).as_ref());
            sleep(every).await;
        }
    };
    futures::join!(rounds, read_old_packs(&out, every, latest, damage)).0
}

/// Reads each pack that the backup has after its first round, and mends it. `damage` is set while that fails for any pack.
async fn read_old_packs(
    out: &Arc<dyn Store>,
    every: Duration,
    latest: &Signal<Option<View>>,
    damage: &Signal<Option<Error>>,
) {
    let read = async |numbers| {
        let (view, began) = (latest.find(Clone::clone).await, Instant::now());
        let copying = Copying::new(&view.chain, &view.reader.sources, Sifted::of(out.clone(), |it| !it.was_mended));
        let result = async {
            crate::label::get(&*copying.target).await?.of(copying.label.ledger)?;
            copying.copy_runs(numbers, Check::Names).await
        };
        let result = result.await.map_err(|error| error.of(BACKUP));
        // The rounds keep at least half of a narrow link.
        sleep(every.max(began.elapsed())).await;
        result
    };
    let view = latest.find(Clone::clone).await;
    let count = Runs::of(&view.chain, view.reader.sources.pack_entries).count();
    // A pass over many packs outlasts many a process, so each begins at another place.
    let start = u64::from_le_bytes(*view.chain.head().hash.first_chunk().expect("a hash is longer")) % count.max(1);
    let mut unread = pieces(start..count, PACKS_IN_A_PERIOD).chain(pieces(0..start, PACKS_IN_A_PERIOD)).peekable();
    let mut lost = VecDeque::new();
    while unread.peek().is_some() || !lost.is_empty() {
        for numbers in lost.pop_front().into_iter().chain(unread.next()) {
            let result = loop {
                match read(numbers.clone()).await {
                    Ok(result) => break result,
                    Err(error) => damage.set(Some(error)),
                }
            };
            match result {
                Ok(()) => damage.change(|damage| drop(damage.take_if(|_| lost.is_empty()))),
                Err(error) => {
                    lost.push_back(numbers);
                    damage.set(Some(not_whole(error)));
                }
            }
        }
    }
}

fn not_whole(lost: Error) -> Error {
    Error::Refused(format!("the backup is not whole, since {lost}"))
}

/// Succeeds only if `out` is whole, and the copies have just shown that it lacks no confirmed change. `whole_at` is where
/// it ended when that last held. `old_packs` says how the packs that `out` had before are checked.
async fn advance(
    copies: &Copies,
    log: &Log,
    out: &Arc<dyn Store>,
    whole_at: &mut Option<Mark>,
    old_packs: Check,
) -> Result<View> {
    let out: Arc<dyn Store> = Arc::new(Bounded(out.clone()));
    // The backup's end is read first, since another backup to the same place may be moving it.
    let end = backup_end(&*out).await.map_err(|fault| Error::from(fault).of(BACKUP))?;
    let (mut survey, mut chain, is_current) = settled_end(copies, log, end).await?;
    // A reading that waits for a silent copy is old when it ends, and the bodies that waited then may be gone.
    let answering = &those_that_answered(copies, &survey);
    let is_claimed = end.is_some_and(|end| end.position.era >= chain.label().era);
    if !is_claimed {
        refuse_own_copy(copies, &*out).await.map_err(|error| error.of(BACKUP))?;
    }
    // A place that has lost its label has been emptied, whatever was written there afterwards.
    let was_empty = refuse_stranger(&survey, &chain, &*out, end).await.map_err(|error| error.of(BACKUP))?;
    if was_empty {
        *whole_at = None;
    }
    if !is_claimed {
        claim(&*out, end).await.map_err(|error| error.of(BACKUP))?;
    }
    let check = if whole_at.is_some() { Check::Names } else { Check::Contents };
    if [end, *whole_at] == [Some(chain.head()); 2] {
        return is_current.map(|()| View::offline(chain, survey.sources, None));
    }
    // Each round must be quicker than the last, or batches are published faster than their bodies are copied.
    let (mut bodies, mut copied) = (Ok(()), BTreeSet::new());
    for round in 0..ROUNDS_MAX {
        let copying = Copying::new(&chain, &survey.sources, out.clone());
        copying.heading().await.map_err(|error| error.of(BACKUP))?;
        bodies = copying.more_bodies(check, &mut copied).await;
        if !matches!(bodies, Err(Error::BodyLost { .. })) {
            break;
        }
        // Proofs must not wait for bodies: a restore takes them from beyond the backup's end too.
        if round % ROUNDS_PER_ENTRIES == ROUNDS_PER_ENTRIES - 1 {
            let _lost = copy_entries(&copying, Check::Names, end).await.map_err(|error| error.of(BACKUP))?;
        }
        let (later_survey, later, _) = settled_end(answering, log, end).await?;
        if later.head() == chain.head() {
            break;
        }
        if later.label() != chain.label() {
            claim(&*out, end).await.map_err(|error| error.of(BACKUP))?;
        }
        (survey, chain) = (later_survey, later);
    }
    let copying = Copying::new(&chain, &survey.sources, out.clone());
    let mut packs = copy(&copying, check, end.min(*whole_at)).await.map_err(|error| error.of(BACKUP))?;
    // The bodies of the earlier end have gone, and may have made room.
    if bodies.is_err() {
        bodies = copying.more_bodies(check, &mut copied).await;
    }
    if old_packs == Check::Contents && !(was_empty && end.is_none()) {
        let sifting = Copying::new(&chain, &survey.sources, Sifted::of(out, |it| !it.was_mended));
        packs = sifting.older_packs(Check::Names).await.map_err(|error| error.of(BACKUP))?;
    }
    copying.heading().await.map_err(|error| error.of(BACKUP))?;
    packs.map_err(not_whole)?;
    bodies.map_err(|error| match error {
        Error::BodyLost { .. } => Error::Refused(LACKS_A_BODY.into()),
        error => error.of(BACKUP),
    })?;
    *whole_at = Some(chain.head());
    is_current.map(|()| View::offline(chain, survey.sources, None))
}

/// Copies the entries, given the `end` up to which the backup is whole. The inner result names old entries that no copy has.
async fn copy_entries(copying: &Copying<'_>, check: Check, end: Option<Mark>) -> Result<Result<()>> {
    copying.last_pack(check).await?;
    let may_lack_more = check == Check::Contents || end < copying.chain.base_mark();
    let round = Round { turn: copying.runs().count(), compares_hashes: false, deletes_states: false };
    let packs = if may_lack_more { copying.keep_packs(round).await? } else { Ok(()) };
    if copying.entries(&layout::loose(&*copying.target).await?, check, |_| false).await? == Filled::Forked {
        return Err(off_the_chain());
    }
    Ok(packs)
}

/// The same, and then it moves the backup's end, and deletes what only the earlier end needed.
async fn copy(copying: &Copying<'_>, check: Check, end: Option<Mark>) -> Result<Result<()>> {
    let packs = copy_entries(copying, check, end).await?;
    if backup_end(&*copying.target).await? < Some(copying.chain.head()) {
        copying.target.put(BACKUP_END, object::wrap(&encode(&copying.chain.head()))).await?;
    }
    copying.free_slots(&layout::loose(&*copying.target).await?).await?;
    copying.sweep().await.map(|()| packs)
}

/// The attested chain, once it has every change that the copies showed at first, or once nobody seems to attest those.
/// The inner result says why that chain may lack a confirmed change.
async fn settled_end(copies: &Copies, log: &Log, end: Option<Mark>) -> Result<(Survey, Arc<Chain>, Result<()>)> {
    let (mut survey, mut chain) = attested(copies, log).await?;
    // An earlier backup may have heard mirrors that are silent now. Its end was confirmed, if the copies have that entry.
    if let Some(end) = end.filter(|end| end.position > chain.position()) {
        match survey.sources.trace(end, slice::from_ref(&chain), &survey.entries()).await {
            Ok(longer) if longer.has(chain.head()) == Some(true) => {
                log.take(longer.clone(), &survey.sources).await?;
                chain = longer;
            }
            _ => check_is_heard(&survey, &chain)?,
        }
    }
    let damaged = survey.archive.iter().flat_map(|archive| archive.damaged.iter().copied()).max();
    let changed = survey.last_change().map(|mark| mark.position).max(damaged);
    for _ in 0..LOOKS_MAX {
        if Some(chain.position()) >= changed {
            break;
        }
        sleep(2 * RETRY_PAUSE).await;
        (survey, chain) = attested(copies, log).await?;
    }
    let left_out = changed.filter(|&changed| changed > chain.position());
    let keeps_evidence = check_evidence(&survey, &chain).await;
    let is_current = check_is_heard(&survey, &chain).and(keeps_evidence).and_then(|()| match left_out {
        Some(change) if chain.tip.needs.is_met_by(may_hold(&survey, change)) => Err(Error::Refused(
            "the backup lacks the log's last change, which only the mirrors can show to be confirmed. Name them too, with \
             --coordinators, or with --data-dir if they are stopped"
                .into(),
        )),
        _ => Ok(()),
    });
    // Nobody else packs this log in memory.
    while let Some(base) = Pack::due(&chain, copies.pack_entries).and_then(|pack| pack.tip) {
        log.pack_to(base.clone());
        chain = chain.packed_to(base);
    }
    Ok((survey, chain, is_current))
}

/// Fails in a halt. The backup is made all the same, since a restore may need it.
async fn check_evidence(survey: &Survey, chain: &Chain) -> Result<()> {
    for evidence in survey.shown().flat_map(|shown| &shown.evidence) {
        if !evidence.is_found_kept_by(chain, &survey.sources).await? {
            let why = evidence.complaint(chain);
            return Err(Error::Refused(format!("the backup is not current: the ledger is halted, because {why}")));
        }
    }
    Ok(())
}

fn those_that_answered(copies: &Copies, survey: &Survey) -> Copies {
    let mut answering = copies.only(survey.mirrors.keys().copied().collect());
    if survey.archive.is_err() {
        // It has no label, and so counts as down at once.
        answering.archive = Arc::new(Memory::default());
    }
    answering
}

/// Fails unless a group that has every confirmed entry has answered, and has come as far as the chain. The chain itself may
/// be only a memory.
fn check_is_heard(survey: &Survey, chain: &Chain) -> Result<()> {
    let has_come = |shown: &Shown| shown.loose.last() >= Some(&chain.position());
    let mirrors = survey.mirrors.iter().filter(|(_, shown)| has_come(shown)).map(|(&number, _)| number);
    match &survey.archive {
        _ if chain.tip.needs.is_met_by(mirrors.collect()) => Ok(()),
        Ok(archive) if has_come(archive) => Ok(()),
        Ok(_) => Err(Error::Unavailable(format!(
            "it lacks the entry {}, and so do most mirrors, or they are silent",
            chain.position()
        ))
        .of(ARCHIVE)),
        Err(error) => Err(error.clone()),
    }
}

/// The mirrors that have something in this slot, or have not been heard.
fn may_hold(survey: &Survey, slot: Position) -> MirrorSet {
    let lacking = survey.mirrors.iter().filter(|(_, shown)| !shown.loose.contains(&slot)).map(|(&number, _)| number);
    MirrorSet::from_iter(lacking).others()
}

/// Refuses the archive and the mirrors, however they are spelled.
async fn refuse_own_copy(copies: &Copies, out: &dyn Store) -> Result<()> {
    let is_no_copy = match crate::label::get(out).await? {
        Labelled::Absent => true,
        Labelled::Damaged => false,
        Labelled::As { label, .. } => is_backup(out, label, object::get(out, BACKUP_END).await?).await?,
    };
    if is_no_copy {
        return Ok(());
    }
    out.put(PROBE, Bytes::new()).await?;
    let in_archive = within(PATIENCE, copies.archive.get(PROBE)).await;
    out.delete(PROBE).await?;
    if in_archive?.is_some() || out.get(MIRROR_NUMBER).await?.is_some() {
        return Err(Error::Refused("--out is one of the ledger's own copies; give another place".into()));
    }
    Ok(())
}

/// Shows `out` to be a backup before it gets an entry or a later label, so that an update which is cut short leaves no archive.
async fn claim(out: &dyn Store, end: Option<Mark>) -> Result<()> {
    out.create(if end.is_some() { BACKUP_RENEWED } else { BACKUP_END }, object::wrap(&[])).await?;
    Ok(())
}

/// Labels an empty place, and refuses one that holds anything but a part of this chain. True if it was empty.
async fn refuse_stranger(survey: &Survey, chain: &Chain, out: &dyn Store, end: Option<Mark>) -> Result<bool> {
    let was_empty = out.create(LABEL, chain.label().object()).await?;
    if crate::label::get(out).await?.label().is_some_and(|label| label.ledger != chain.label().ledger) {
        return Err(Error::Refused("--out holds another ledger; give an empty place".into()));
    }
    match end {
        Some(end) if !survey.sources.is_on(chain, end).await? => Err(off_the_chain()),
        _ => Ok(was_empty),
    }
}

fn off_the_chain() -> Error {
    Error::Refused(
        "--out holds entries that the ledger lacks. Keep that backup, give it to `tutti ledger restore --from`, and back up to \
         an empty place"
            .into(),
    )
}

/// Reads every entry and every waiting body of a backup, and returns the ledger that the backup holds.
pub async fn check(backup: Arc<dyn Store>) -> Result<View> {
    let backup = Arc::new(Bounded(backup));
    for _ in 1..LOOKS_MAX {
        // A backup that follows the ledger deletes the bodies that its earlier end needed.
        let (end, result) = (backup_end(&*backup).await?, check_once(backup.clone()).await);
        if result.is_ok() || backup_end(&*backup).await? == end {
            return result;
        }
    }
    check_once(backup).await
}

async fn check_once(backup: Arc<dyn Store>) -> Result<View> {
    let no_ledger = || Error::Refused("there is no backup of a ledger in that place".into());
    let ledger = label(&*backup).await.map_err(|error| error.of(BACKUP))?.ok_or_else(no_ledger)?.ledger;
    let copies = Copies::new(backup).of_ledger(ledger);
    let sources = copies.sources();
    let chain = match backup_end(&*copies.archive).await? {
        Some(end) => sources.trace(end, &[], &[]).await?,
        None => attested(&copies, &Log::new(sources.clone(), None)).await?.1,
    };
    let mut indexes = Indexes::new(&sources, chain.base_mark(), Position::default());
    while !indexes.has_ended() {
        let batch = indexes.batch(|_| true).await?;
        try_join_all(batch.iter().map(|(index, last)| sources.run_to_copy(index.first, *last))).await?;
    }
    for (queue, id, body) in chain.state().waiting() {
        let lacking = |_| Error::Refused(format!("the backup lacks the body of batch {id} of `{queue}`"));
        body::read(&sources, body).await.map_err(lacking)?;
    }
    Ok(View::offline(chain, sources, None))
}
