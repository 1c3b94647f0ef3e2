//! The steps of an import, in order.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use tutti_ledger::View;
use tutti_ledger::admin::{self, Copies, Founder};
use tutti_ledger::predecessor::imported_epoch;
use tutti_records::{BatchId, BodyRef, Edit, LedgerId, Seed, checksum};
use tutti_store::Store;

use crate::choose::{self, Restoring};
use crate::compare::Comparison;
use crate::convert::{Conversion, Converted, Sink};
use crate::error::{Error, Result};
use crate::old::Head;
use crate::places::{Findings, Places};
use crate::summary::Summary;

/// An old ledger that has been found. It is shown as the name of its latest copy.
pub struct Source(Findings);

/// Opens all the old data in these places, and writes nothing. `None` if they have never held an old ledger.
pub async fn find(places: Places) -> Result<Option<Source>> {
    let mut findings = Findings::gather(places).await?;
    Ok(choose::sort(&mut findings)?.then_some(Source(findings)))
}

impl Source {
    /// Makes a ledger with this many mirrors out of the latest copy. It is refused if any of `copies` has a ledger already.
    pub async fn import(self, copies: &Copies, mirrors: u8, restoring: Option<Restoring>) -> Result<Summary> {
        let conversion = Conversion { findings: &self.0, restoring: restoring.as_ref() };
        choose::check(&self.0, conversion.restoring)?;
        let ledger = id_of(&self.0.copies[0].head);
        let start = Edit::Start { ledger, mirrors, old_slot: self.0.old_slot.clone() };

        // The comparison indexes every id and key. With no folder for that index, it stays in memory.
        let scratch = tempfile::tempdir().ok();
        let copies = scratch.iter().fold(copies.clone(), |copies, it| copies.with_cache(it.path().join("cache.redb")));
        let mut founder = Founder::begin(&copies, start.clone()).await?;
        let Converted { queues, unowned_keys } = conversion.run(&mut founder).await?;
        let founded = founder.finish().await?;

        let mut comparison = Comparison::new(founded.view(), &start);
        conversion.run(&mut comparison).await?;
        let last_ids = comparison.finish().await?.last_ids();
        founded.label().await?;
        Ok(Summary { source: self.to_string(), ledger, last_ids, queues, unowned_keys })
    }

    /// Fails unless the ledger in this archive was imported from this old one, which has not been led since.
    pub async fn check_is_imported(&self, archive: Arc<dyn Store>) -> Result<()> {
        let (latest, imported_epoch) = (&self.0.copies[0].head, imported_epoch(&*archive).await?);
        let status = admin::status(&Copies::new(archive)).await?;
        let state = status.view.as_ref().map(View::state);
        let is_imported = imported_epoch >= Some(latest.epoch)
            && state
                .is_some_and(|state| state.ledger() == id_of(latest) && state.last_ids().covers(&latest.last_ids()));
        if is_imported { Ok(()) } else { Err(Error::NotImported(self.to_string())) }
    }
}

impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.copies[0].name)
    }
}

impl Sink for Founder {
    async fn edit(&mut self, edit: Edit) -> Result<()> {
        Ok(self.push(edit).await?)
    }

    async fn body(&mut self, _: &str, _: BatchId, body: Bytes, seed: Seed) -> Result<BodyRef> {
        Ok(Founder::body(self, body, seed).await?)
    }
}

/// A ledger from before there were queues had no id. It gets one from its contents, so that every run writes the same bytes.
fn id_of(head: &Head) -> LedgerId {
    let random = u64::from_le_bytes(*checksum(&(head.epoch, head.salt)).first_chunk().expect("a digest is longer"));
    head.binding.map_or(LedgerId { made_ms: 0, random }, |(id, _)| id)
}
