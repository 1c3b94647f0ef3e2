//! Finds the damage in a copy by reading all of it, and mends that at once. A coordinator's scrub takes days over an aged ledger.

use std::collections::BTreeSet;

use bytes::Bytes;
use tutti_records::digest;
use tutti_store::{Fault, Store};

use super::reach::{attested, for_writing};
use super::sifted::Sifted;
use crate::copies::{ARCHIVE, Copies, mirror_name};
use crate::copying::{Check, Copying};
use crate::error::{Error, Result};
use crate::layout::{Position, SET_ASIDE};
use crate::log::Log;
use crate::quorum::MIRRORS_MAX;

/// Gives the archive, and each mirror, all that it lacks or has damaged. A copy that fails holds up no other.
pub async fn mend(copies: &Copies) -> Result<()> {
    let (named, copies) = (copies.numbers(), for_writing(copies).await?);
    let mirrors = copies.mirrors.iter().map(|link| (mirror_name(link.number), link.store()));
    let (log, mut result) = (Log::new(copies.sources(), None), Ok(()));
    for (name, store) in [(ARCHIVE.into(), copies.archive.clone())].into_iter().chain(mirrors) {
        let mending = async {
            let target = Sifted::of(store, |it| !it.was_mended);
            let (survey, chain) = attested(&copies, &log).await?;
            survey.refuse_backup()?;
            let copying = Copying::new(&chain, &survey.sources, target);
            copying.heading().await?;
            rewrite_set_aside(&*copying.target).await?;
            copying.last_pack(Check::Contents).await?;
            let bodies = copying.everything(Check::Names).await?;
            copying.replace_rival_packs(0).await?;
            if bodies.is_err() {
                require_bodies(&copying, &copies, &log).await?;
            }
            let mut damaged = survey.archive.iter().chain(survey.mirrors.values()).flat_map(|shown| &shown.damaged);
            let is_sound_nowhere = |&&at: &&Position| survey.entries().iter().all(|entry| entry.position() < at);
            if let Some(position) = damaged.find(is_sound_nowhere) {
                return Err(Error::Refused(format!("the entry {position} is damaged in every copy that has it")));
            }
            Ok(survey)
        };
        // A copy that was not heard may have what this one still lacks.
        let mended = mending.await.map_err(|error: Error| error.of(&name)).and_then(|mut survey| {
            let silent = survey.silent.pop_first().map(|(number, error)| error.of(&mirror_name(number)));
            survey.archive.and(silent.map_or(Ok(()), Err))
        });
        result = result.and(mended);
    }
    let silent = (0..MIRRORS_MAX).find(|&number| named.has(number) && !copies.numbers().has(number));
    let unmended =
        |number| Error::Unavailable("it does not answer, and was not mended".into()).of(&mirror_name(number));
    result.and(silent.map(unmended).map_or(Ok(()), Err))
}

/// Fails at a body that cannot be copied, unless its batch has got its outcome meanwhile.
async fn require_bodies(copying: &Copying<'_>, copies: &Copies, log: &Log) -> Result<()> {
    for (queue, id, body) in Vec::from_iter(copying.chain.state().waiting()) {
        if let Err(error) = copying.body(body, &BTreeSet::new()).await
            && attested(copies, log).await?.1.state().body(queue, id) == Some(body)
        {
            return Err(Error::Refused(format!("the body of batch {id} of `{queue}` was not mended: {error}")));
        }
    }
    Ok(())
}

/// No copy can mend what was set aside. Members would count such an object as lacking for ever, unless it is written again.
async fn rewrite_set_aside(store: &dyn Store) -> Result<(), Fault> {
    for name in store.list(SET_ASIDE).await? {
        let bytes = match store.get(&name).await {
            Err(Fault::Damaged) => Some(Bytes::new()),
            bytes => bytes?,
        };
        if let Some(bytes) = bytes.filter(|bytes| !name.ends_with(&hex::encode(&digest(bytes)[..8]))) {
            store.put(&name, bytes).await?;
        }
    }
    Ok(())
}
