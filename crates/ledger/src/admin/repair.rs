//! The two commands that write to a sound log as a coordinator would: a repair, and a change of the number of mirrors.

use tokio::time::sleep;
use tutti_records::Edit;

use super::init::refuse_count;
use super::reach::{attest, for_writing};
use crate::copies::{Copies, mirror_name};
use crate::copying::{Check, Copying};
use crate::error::{Error, Result};
use crate::layout::Position;
use crate::log::Log;
use crate::survey::Grace;
use crate::takeover::{Bid, Takeover};
use crate::waiting::RETRY_PAUSE;

/// How often a change of the mirrors is tried, since coordinators may bid against it.
const ATTEMPTS: u32 = 10;

/// Begins a new era, which keeps every entry that may have been confirmed. Returns that era's first position.
pub async fn repair(copies: &Copies) -> Result<Position> {
    let copies = for_writing(copies).await?;
    let log = Log::new(copies.sources(), None);
    let takeover = Takeover { copies: &copies, log: &log, heard: &[] };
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
        return Ok(());
    }
    if let Some(&number) = absent.first() {
        let advice = "start its coordinator with the new --coordinators, or name its --data-dir";
        return Err(Error::Refused(format!("{} does not answer; {advice}", mirror_name(number))));
    }
    fill_mirrors(&takeover).await?;
    let mut result = Ok(());
    for attempt in 1..=ATTEMPTS {
        result = append_mirrors(&takeover, count).await;
        if !matches!(result, Err(Error::Unavailable(_))) {
            break;
        }
        sleep(RETRY_PAUSE * attempt).await;
    }
    result
}

/// Copies the confirmed chain to each mirror. A stopped one has nobody else to do that.
async fn fill_mirrors(takeover: &Takeover<'_>) -> Result<()> {
    let (survey, _) = takeover.survey(Grace::AMPLE).await?;
    let Some(chain) = takeover.log.chain() else { return Ok(()) };
    for link in &takeover.copies.mirrors {
        if !link.head().await?.is_stand_in {
            // A mirror that cannot be filled refuses the append, if it is needed for that.
            if let Err(error) = Copying::new(&chain, &survey.sources, link.store()).everything(Check::Names).await {
                tracing::warn!("{}", error.of(&mirror_name(link.number)));
            }
        }
    }
    Ok(())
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
