//! How each copy stands.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use tutti_records::BatchId;
use tutti_store::{BODIES, Store};

use super::reach::{identify, label};
use super::sifted::Sifted;
use crate::abandoned::Pool;
use crate::body::Seal;
use crate::chain::Chain;
use crate::copies::{ARCHIVE, Copies, mirror_name};
use crate::copying::{Bounded, Check, Copying};
use crate::error::{Error, Result};
use crate::holdings::Search;
use crate::label::Label;
use crate::layout::{self, Position};
use crate::log::Log;
use crate::pack;
use crate::survey::{Grace, Shown, Survey};
use crate::view::View;

/// How long an entry that some copy has may take to reach the others.
const APPEND_PATIENCE: Duration = Duration::from_millis(500);

/// The ledger and its copies.
#[derive(Debug)]
pub struct Status {
    /// The ledger as of the last entry that any copy attests.
    pub view: Option<View>,
    /// The archive, and then each mirror that was named.
    pub copies: Vec<CopyStatus>,
    /// Why no coordinator could take over from these copies. Mirrors that were not named count as sound.
    pub problem: Option<String>,
}

/// One copy.
#[derive(Debug)]
pub struct CopyStatus {
    /// "the archive" or "mirror N".
    pub name: String,
    /// Its number, if it is a mirror.
    pub mirror: Option<u8>,
    /// Its label, if it answered with this ledger's.
    pub label: Option<Label>,
    /// Its last entry.
    pub last: Option<Position>,
    /// Why it does not answer, or what it lacks.
    pub problem: Option<String>,
}

/// Reads the end of each copy, and only the names of the rest. It takes a copy's word for the old packs that it has been found to
/// have, and so costs the same at any age. It writes nothing.
pub async fn status(copies: &Copies) -> Result<Status> {
    status_by(copies, Check::Names).await
}

/// The same, but it reads every object, and so finds any damage.
pub async fn audit(copies: &Copies) -> Result<Status> {
    status_by(copies, Check::Contents).await
}

async fn status_by(copies: &Copies, check: Check) -> Result<Status> {
    let label = match label(&*copies.archive).await {
        Ok(Some(label)) => label,
        _ => identify(copies).await?,
    };
    let copies = copies.of_ledger(label.ledger);
    let log = Log::new(copies.sources(), None);
    let survey = Survey::read(&copies, &log, Grace::AMPLE).await;
    let problem = match survey.findings(&log, &[]).await {
        Err(error @ Error::Halted(_)) => Some(error),
        Err(_) if log.has_lacked.get() && !log.open_evidence().is_empty() && copies.mirrors.is_empty() => {
            Some(log.halt("the archive has evidence of entries or ids that it lacks".into(), &[]))
        }
        Err(error) if survey.archive.is_err() || survey.refuse_backup().is_err() || !copies.mirrors.is_empty() => {
            Some(error)
        }
        Ok(findings) if findings.takeover().is_none() && !copies.mirrors.is_empty() => {
            let needs = findings.seen[0].chain.tip.needs;
            let forked = || Error::Unavailable("the copies disagree, so the next bidder will repair the log".into());
            let named = findings.counted(needs).with(copies.numbers().others());
            match (needs.is_met_by(findings.counted(needs)), needs.is_met_by(named)) {
                (true, _) => Some(forked()),
                (false, is_possible) => (!is_possible).then(|| survey.too_few(needs)),
            }
        }
        _ => None,
    };

    // Each copy must have the last change that any has, since that may be confirmed. One that is under way gets a moment.
    let mut chain = log.chain();
    if let Some(last) =
        survey.last_change().filter(|last| chain.as_ref().is_some_and(|it| it.position() < last.position))
    {
        chain = survey.sources.trace(last, chain.as_slice(), &survey.entries()).await.ok().or(chain);
        sleep(APPEND_PATIENCE).await;
    }
    let problem = problem.or(survey.learn_from_mirrors(&log).await.err());
    let problem = problem.or(check_abandoned(&copies, &survey, &log).await.err());
    let heads = copies.roll_call().await;
    let mirrors = copies.mirrors.iter().map(|link| {
        let shown = survey.mirrors.get(&link.number).ok_or_else(|| survey.silent[&link.number].clone());
        (mirror_name(link.number), Some(link.number), link.store(), shown)
    });
    let archive = (ARCHIVE.into(), None, copies.archive.clone(), survey.archive.as_ref().map_err(Error::clone));
    let all = Vec::from_iter([archive].into_iter().chain(mirrors));
    let statuses = all.into_iter().map(|(name, mirror, store, shown): (String, _, _, Result<&Shown>)| {
        let is_failing =
            heads.iter().any(|(number, head)| Some(*number) == mirror && head.as_ref().is_ok_and(|it| it.is_failing));
        let (copies, chain, survey) = (&copies, &chain, &survey);
        async move {
            let problem = match (&shown, chain) {
                (Err(error), _) => Some(error.to_string()),
                _ if is_failing => Some("its disk hangs, or fails writes".into()),
                (Ok(_), Some(chain)) => {
                    let copying = |store| Copying::new(chain, &survey.sources, store);
                    let problem = async {
                        let lacking = lack(copies, copying(store.clone()), check).await?;
                        if lacking.is_some() || check == Check::Names {
                            return Ok(lacking);
                        }
                        if let Some(first) = copying(store.clone()).rival_pack().await? {
                            return Ok(Some(format!("it has another history's pack {first}. Run `tutti ledger mend`")));
                        }
                        let sifted = Sifted::of(store, |_| true);
                        let lacking =
                            lack(copies, copying(sifted.clone()), check).await?.filter(|_| sifted.has_met_damage());
                        Ok(lacking.map(|what| format!("it has damaged objects, so {what}. Run `tutti ledger mend`")))
                    };
                    problem.await.unwrap_or_else(|error: Error| Some(error.to_string()))
                }
                (Ok(_), None) => None,
            };
            let shown = shown.ok();
            let (label, last) = (shown.map(|shown| shown.label), shown.and_then(|shown| shown.loose.last().copied()));
            CopyStatus { name, mirror, label, last, problem }
        }
    });
    let copies = join_all(statuses).await;
    let view = log.chain().map(|chain| View::offline(chain, survey.sources.clone(), None));
    Ok(Status { view, copies, problem: problem.map(|error| error.to_string()) })
}

/// Fails if a copy has abandoned entries with ids that the ledger has still to give out. A leader halts at those too.
async fn check_abandoned(copies: &Copies, survey: &Survey, log: &Log) -> Result<()> {
    let Some(chain) = log.chain().filter(|chain| chain.label().era > 0) else { return Ok(()) };
    let mirrors = copies.mirrors.iter().filter(|link| survey.mirrors.contains_key(&link.number));
    let archive = survey.archive.is_ok().then(|| (None, copies.archive.clone()));
    let (mut pool, era) = (Pool::default(), chain.label().era);
    for (mirror, store) in mirrors.map(|link| (Some(link.number), link.store())).chain(archive) {
        let search = Search { pack_entries: copies.pack_entries, beyond: Some(&chain) };
        pool.add(&(Arc::new(Bounded(store)) as Arc<dyn Store>), mirror, |position| position.era < era, search).await?;
    }
    let abandoned = pool.abandoned(&chain, &survey.sources, era, Check::Names).await?;
    log.note(abandoned.traces(&chain).await?.evidence_beyond(&chain.state().last_ids()));
    log.check_evidence(&survey.sources).await
}

/// What the copy still lacks of the chain.
async fn lack(copies: &Copies, copying: Copying<'_>, check: Check) -> Result<Option<String>> {
    let (chain, target, pack_entries): (&Chain, &dyn Store, _) =
        (copying.chain, &*copying.target, copying.sources.pack_entries);
    let loose = layout::loose(target).await?;
    // The copy may have packed entries that are loose in this chain.
    let mut packed = Vec::new();
    for mark in chain.entries.iter().map(|entry| entry.mark).filter(|mark| !loose.contains(&mark.position)) {
        if !packed.contains(&mark) {
            packed = pack::held_marks(target, mark.position.pack(pack_entries)).await?;
        }
        if !packed.contains(&mark) {
            return Ok(Some(format!("it still lacks the entry {}", mark.position)));
        }
    }
    let known = if check == Check::Names { copying.known_runs().await? } else { 0 };
    if let Some(first) = copying.oldest_lacking(known).await? {
        return Ok(Some(format!("it still lacks old entries, from {first} on")));
    }
    let listed = BTreeSet::from_iter(target.list(BODIES).await?);
    for (queue, id, body) in chain.state().waiting() {
        let chunks = Seal::read(copying.sources, body).await.map(|seal| seal.names(body.upload));
        let mut names = chunks.into_iter().flatten().map(|(name, _)| name).chain([layout::seal(body)]);
        if names.any(|name| !listed.contains(&name)) && waits_still(copies, queue, id).await {
            return Ok(Some(format!("it still lacks the body of batch {id} of `{queue}`")));
        }
    }
    Ok(None)
}

/// Whether the batch waits at the very end of the log. Its body goes as soon as its outcome is confirmed.
async fn waits_still(copies: &Copies, queue: &str, id: BatchId) -> bool {
    let log = Log::new(copies.sources(), None);
    let findings = Survey::read(copies, &log, Grace::BRIEF).await.findings(&log, &[]).await;
    findings.iter().flat_map(|findings| &findings.seen).all(|seen| seen.chain.state().batch(queue, id).is_some())
}
