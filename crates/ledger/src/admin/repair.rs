//! The two commands that write to a sound log as a coordinator would: a repair, and a change of the number of mirrors.

use std::collections::BTreeMap;

use tokio::time::sleep;
use tutti_records::Edit;

use super::init::refuse_count;
use super::reach::{attest, for_writing};
use crate::copies::{Copies, mirror_name};
use crate::copying::{Check, Copying};
use crate::error::{Error, Result};
use crate::layout::Position;
use crate::log::Log;
use crate::quorum::Needs;
use crate::survey::Grace;
use crate::takeover::{Bid, Takeover};
use crate::waiting::{PATIENCE, RETRY_PAUSE, within};

/// How often a change of the mirrors is tried, since coordinators may bid against it.
const ATTEMPTS: u32 = 10;

/// Begins a new era, which keeps every entry that may have been confirmed. Returns that era's first position.
pub async fn repair(copies: &Copies) -> Result<Position> {
    let copies = for_writing(copies).await?;
    let log = Log::new(copies.sources(), None);
    let takeover = Takeover { copies: &copies, log: &log, heard: &[] };
    // A mirror that cannot be filled refuses the append, if it is needed for that.
    fill_mirrors(&takeover).await?;
    let (chain, appender) = takeover.repair().await?;
    attest(&chain, &appender).await;
    Ok(chain.position())
}

/// Fills the first `count` mirrors, and has the log name that many. Once this returns, any others may go.
pub async fn set_mirrors(copies: &Copies, count: u8) -> Result<()> {
    refuse_count(count)?;
    let copies = for_writing(copies).await?;
    let heads = copies.roll_call().await;
    let is_there =
        |number| heads.iter().any(|(it, head)| *it == number && head.as_ref().is_ok_and(|head| !head.is_stand_in));
    let absent = Vec::from_iter((0..count).filter(|&number| !is_there(number)));
    let log = Log::new(copies.sources(), None);
    let takeover = Takeover { copies: &copies, log: &log, heard: &[] };
    let (_, findings) = takeover.survey(Grace::AMPLE).await?;
    if findings.seen.iter().all(|seen| seen.chain.tip.needs.before == count && seen.chain.tip.needs.after == count) {
        return require_filled(&takeover, count).await;
    }
    if let Some(&number) = absent.first() {
        let advice = "start its coordinator with the new --coordinators, or name its --data-dir";
        return Err(Error::Refused(format!("{} does not answer; {advice}", mirror_name(number))));
    }
    require_filled(&takeover, count).await?;
    let mut result = Ok(());
    for attempt in 1..=ATTEMPTS {
        result = append_mirrors(&takeover, count).await;
        if !matches!(result, Err(Error::Unavailable(_))) {
            break;
        }
        sleep(RETRY_PAUSE * attempt).await;
    }
    result?;
    // Batches may have been saved meanwhile, on the mirrors that are to go.
    require_filled(&takeover, count).await
}

/// Fails unless most of the first `count` mirrors have all that the ledger needs.
async fn require_filled(takeover: &Takeover<'_>, count: u8) -> Result<()> {
    let failures = fill_mirrors(takeover).await?;
    let filled = takeover.copies.numbers().without(failures.keys().copied().collect());
    if Needs::most_of(count).is_met_by(filled) {
        return Ok(());
    }
    let reason = |number| match failures.get(&number) {
        Some(error) => format!("{} cannot be filled: {error}", mirror_name(number)),
        None => format!("{} does not answer", mirror_name(number)),
    };
    let reasons = Vec::from_iter((0..count).filter(|&number| !filled.has(number)).map(reason)).join("; ");
    Err(Error::Refused(format!("no coordinator may go yet, since {reasons}")))
}

/// Copies the confirmed chain to each mirror, and returns the failures. A stopped mirror has nobody else to do that.
async fn fill_mirrors(takeover: &Takeover<'_>) -> Result<BTreeMap<u8, Error>> {
    let (survey, mut failures) = (takeover.survey(Grace::AMPLE).await?.0, BTreeMap::new());
    let Some(chain) = takeover.log.chain() else { return Ok(failures) };
    for link in &takeover.copies.mirrors {
        let fill = async {
            if within(PATIENCE, link.head()).await?.is_stand_in {
                return Ok(());
            }
            let copying = Copying::new(&chain, &survey.sources, link.store());
            let _bodies = copying.everything(Check::Names).await?;
            copying.replace_rival_packs(0).await?;
            copying.surviving_bodies().await
        };
        failures.extend(fill.await.err().map(|error| (link.number, error)));
    }
    Ok(failures)
}

async fn append_mirrors(takeover: &Takeover<'_>, count: u8) -> Result<()> {
    let Bid::Won(mut chain, appender) = takeover.bid("tutti ledger mirrors", "", &[], Grace::BRIEF, |_| false).await?
    else {
        takeover.repair().await?;
        return Err(Error::Unavailable("the ledger's copies keep disagreeing".into()));
    };
    // The first `Note` needs only the new mirrors, and the second shows that to everybody.
    for edit in [Edit::Mirrors(count), Edit::Note, Edit::Note] {
        chain = chain.followed_by(vec![edit]).0;
        appender.try_append(&chain).await?;
    }
    appender.linger().await;
    Ok(())
}
