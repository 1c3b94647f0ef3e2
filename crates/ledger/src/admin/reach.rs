//! How a command finds out whose copies it has been given, and what they attest.

use std::sync::Arc;

use tutti_records::Edit;
use tutti_store::Store;

use crate::append::Appender;
use crate::chain::Chain;
use crate::copies::{ARCHIVE, Copies, mirror_name};
use crate::error::{Error, Result};
use crate::label::{self, Label, Labelled, NO_LABEL};
use crate::layout::LABEL;
use crate::log::Log;
use crate::survey::{Grace, Survey};
use crate::waiting::{PATIENCE, within};

/// The label of an archive, a mirror's disk or a backup, if it has one.
pub async fn label(store: &dyn Store) -> Result<Option<Label>> {
    match within(PATIENCE, label::get(store)).await? {
        Labelled::Damaged => Err(Error::Unavailable("its label is damaged".into())),
        labelled => Ok(labelled.label()),
    }
}

/// The label of the archive, or else of the mirrors. All that have one must agree on the ledger.
pub async fn identify(copies: &Copies) -> Result<Label> {
    let (archive, heads) = futures::join!(label(&*copies.archive), copies.roll_call());
    let of_mirrors = heads.into_iter().filter_map(|(number, head)| Some((mirror_name(number), head.ok()?.label?)));
    let labels = Vec::from_iter(archive.iter().flatten().map(|&label| (ARCHIVE.into(), label)).chain(of_mirrors));
    agree(&labels)?.ok_or_else(|| archive.err().unwrap_or(Error::Unavailable(NO_LABEL.into())).of(ARCHIVE))
}

/// The highest of these copies' labels.
pub fn agree(labels: &[(String, Label)]) -> Result<Option<Label>> {
    if let Some((first, label)) = labels.first()
        && let Some((other, _)) = labels.iter().find(|(_, other)| other.ledger != label.ledger)
    {
        return Err(Error::Refused(format!("{first} and {other} belong to different ledgers; leave one of them out")));
    }
    Ok(labels.iter().map(|&(_, label)| label).max_by_key(|label| label.era))
}

/// The copies that a command may write to. An empty mirror gets the label, as a running coordinator's would.
pub async fn for_writing(copies: &Copies) -> Result<Copies> {
    let label = identify(copies).await?;
    let copies = copies.of_ledger(label.ledger).answering(label).await;
    for link in &copies.mirrors {
        within(PATIENCE, link.put(LABEL, label.object()))
            .await
            .map_err(|it| Error::from(it).of(&mirror_name(link.number)))?;
    }
    Ok(copies)
}

/// Surveys whichever copies answer, and returns the chain up to the last entry that they show to be confirmed.
pub async fn attested(copies: &Copies, log: &Log) -> Result<(Survey, Arc<Chain>)> {
    let survey = Survey::read(copies, log, Grace::AMPLE).await;
    let nothing =
        || survey.archive.as_ref().err().cloned().unwrap_or(Error::Unavailable("no copy attests an entry".into()));
    let chain = confirmed(&survey, log).await?.ok_or_else(nothing)?;
    Ok((survey, chain))
}

/// The chain up to the last entry since any restore that the survey shows to be confirmed.
pub async fn confirmed(survey: &Survey, log: &Log) -> Result<Option<Arc<Chain>>> {
    survey.learn(log, &[]).await?;
    survey.learn_from_mirrors(log).await?;
    Ok(log.chain().filter(|chain| chain.position().era >= survey.restored()))
}

/// Attests a command's last entry. A coordinator that takes the slot first does as much.
pub async fn attest(chain: &Chain, appender: &Appender) {
    let _ = appender.try_append(&chain.followed_by(vec![Edit::Note]).0).await;
    appender.linger().await;
}
