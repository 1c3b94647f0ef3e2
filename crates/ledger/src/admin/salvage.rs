//! Takes in a backup that has turned up after a restore.

use std::sync::Arc;

use tutti_records::Restore;
use tutti_store::Store;

use super::reach::{attested, identify, label};
use crate::abandoned::Pool;
use crate::copies::{ARCHIVE, Copies};
use crate::copying::{Bounded, Check};
use crate::error::{Error, Result};
use crate::evidence;
use crate::holdings::Search;
use crate::layout::MIRROR_NUMBER;
use crate::log::Log;
use crate::object;
use crate::salvage::vouch_for_mirrored;
use crate::sources::Sources;

const TWO_HISTORIES: &str = "there are two histories: --from comes from a restore that this ledger does not know. All its ids have \
                             been skipped, so the ledger goes on. To take its proofs or its log, restore with --last-id too";

/// Sets the abandoned entries of these backups aside in the copies, where the leader finds them, and returns how many there are.
/// If a backup shows entries or ids that the ledger neither has nor has skipped, the ledger halts.
pub async fn add_abandoned(copies: &Copies, from: Vec<Arc<dyn Store>>) -> Result<usize> {
    let ledger = identify(copies).await?.ledger;
    let copies = copies.of_ledger(ledger);
    let log = Log::new(copies.sources(), None);
    let (survey, chain) = attested(&copies, &log).await?;
    survey.archive.as_ref().map_err(Error::clone)?;
    let (copies, mut count) = (copies.only(survey.mirrors.keys().copied().collect()), 0);
    let mut has_other_history = false;
    for backup in from {
        let label = label(&*backup).await?.filter(|label| label.ledger == ledger);
        let label = label.ok_or_else(|| Error::Refused("--from is no backup of this ledger".into()))?;
        // It may be a mirror's disk, whose last entry clients may have heard of.
        let (backup, mut pool): (Arc<dyn Store>, _) = (Arc::new(Bounded(backup)), Pool::default());
        let search = Search { pack_entries: copies.pack_entries, beyond: None };
        pool.add(&backup, Some(0), |_| true, search).await.map_err(|fault| Error::from(fault).of("--from"))?;
        if object::is_taken(&*backup, MIRROR_NUMBER).await.map_err(|fault| Error::from(fault).of("--from"))? {
            vouch_for_mirrored(&mut pool, &Sources::new(vec![backup.clone()], copies.pack_entries)).await;
        }
        let abandoned = pool.abandoned(&chain, &survey.sources, chain.label().era, Check::Contents).await?;
        count += abandoned.save(&chain, &copies).await.map_err(|fault| Error::from(fault).of(ARCHIVE))?;
        let off_chain = pool.abandoned(&chain, &survey.sources, u64::MAX, Check::Contents).await?;
        let mut shown = evidence::read(&*backup).await?;
        shown.extend(off_chain.traces(&chain).await?.evidence.into_values());
        // A fast clock gives an earlier restore the later era. A halt would then keep no id from being given twice.
        let is_skipped = |restore: &Restore| shown.iter().all(|it| restore.last_ids.covers(&it.last_ids));
        let restore = chain.state().restores().last().filter(|restore| (1..label.era).contains(&restore.era));
        match restore.is_some_and(is_skipped) {
            true => has_other_history = true,
            false => log.note(shown),
        }
    }
    let Err(error) = survey.findings(&log, &[]).await else {
        return if has_other_history { Err(Error::Refused(TWO_HISTORIES.into())) } else { Ok(count) };
    };
    evidence::spread(&copies, &log.open_evidence()).await;
    Err(if let Error::Halted(why) = error { Error::Refused(why) } else { error })
}
