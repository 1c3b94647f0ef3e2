//! Takes in a backup that has turned up after a restore.

use std::sync::Arc;

use tutti_store::Store;

use super::reach::{attested, identify, label};
use crate::abandoned::Pool;
use crate::copies::{ARCHIVE, Copies};
use crate::copying::{Bounded, Check};
use crate::error::{Error, Result};
use crate::evidence;
use crate::log::Log;

/// Sets the abandoned entries of these backups aside in the copies, where the leader finds them, and returns how many there are.
/// If a backup shows entries or ids that the ledger neither has nor has skipped, the ledger halts.
pub async fn add_abandoned(copies: &Copies, from: Vec<Arc<dyn Store>>) -> Result<usize> {
    let ledger = identify(copies).await?.ledger;
    let copies = copies.of_ledger(ledger);
    let log = Log::new(copies.sources(), None);
    let (survey, chain) = attested(&copies, &log).await?;
    survey.archive.as_ref().map_err(Error::clone)?;
    let (copies, mut count) = (copies.only(survey.mirrors.keys().copied().collect()), 0);
    for backup in from {
        if label(&*backup).await?.is_none_or(|label| label.ledger != ledger) {
            return Err(Error::Refused("--from is no backup of this ledger".into()));
        }
        // It may be a mirror's disk, whose last entry clients may have heard of.
        let (backup, mut pool): (Arc<dyn Store>, _) = (Arc::new(Bounded(backup)), Pool::default());
        pool.add(&backup, Some(0), |_| true).await.map_err(|fault| Error::from(fault).of("--from"))?;
        let abandoned = pool.abandoned(&chain, &survey.sources, chain.label().era, Check::Contents).await?;
        count += abandoned.save(&chain, &copies).await.map_err(|fault| Error::from(fault).of(ARCHIVE))?;
        let off_chain = pool.abandoned(&chain, &survey.sources, u64::MAX, Check::Contents).await?;
        log.note(off_chain.traces(&chain).await?.evidence.into_values());
        log.note(evidence::read(&*backup).await?);
    }
    let Err(error) = survey.findings(&log, &[]).await else { return Ok(count) };
    evidence::spread(&copies, &log.open_evidence()).await;
    Err(if let Error::Halted(why) = error { Error::Refused(why) } else { error })
}
