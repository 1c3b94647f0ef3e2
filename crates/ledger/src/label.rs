//! A copy's label, which says whose copy it is, and the markers that close its eras.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tutti_records::{LedgerId, digest};
use tutti_store::{BODIES, Fault, Store};

use crate::entry::{FORMAT, Slot};
use crate::error::{Error, Result};
use crate::layout::{self, LABEL};
use crate::object::{self, Stored, decode, encode};

/// Says whose copy this is. Only a copy with a ledger's label is written to by that ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// The ledger's id.
    pub ledger: LedgerId,
    /// The era of the last restore, or 0. Earlier eras are closed.
    pub era: u64,
}

/// What a copy has in place of its label.
#[derive(Clone, Copy)]
pub enum Labelled {
    Absent,
    Damaged,
    As { label: Label, was_mended: bool },
}

impl Labelled {
    pub fn label(self) -> Option<Label> {
        if let Labelled::As { label, .. } = self { Some(label) } else { None }
    }

    /// The label, if it is this ledger's.
    pub fn of(self, ledger: LedgerId) -> Result<Label> {
        let why = match self {
            Labelled::As { label, .. } if label.ledger == ledger => return Ok(label),
            Labelled::As { .. } => "it belongs to another ledger",
            Labelled::Damaged => "its label is damaged. If an archive stays so, run `tutti ledger init --new-archive`",
            Labelled::Absent => NO_LABEL,
        };
        Err(Error::Unavailable(why.into()))
    }
}

pub const NO_LABEL: &str = "it holds no ledger. If it is not mounted, mount it. For a new cluster or an upgrade, run `tutti \
                            ledger init`. If the archive is lost for good, run `tutti ledger init --new-archive`, or `tutti \
                            ledger restore` if most mirrors are lost too";

impl Label {
    pub(crate) fn object(self) -> Bytes {
        object::wrap(&encode(&(FORMAT, self)))
    }

    pub(crate) fn of_object(object: Bytes) -> Option<Label> {
        decode::<(u32, Label)>(&object::open(object)?.payload).map(|(_, label)| label)
    }
}

pub async fn get(store: &dyn Store) -> Result<Labelled, Fault> {
    let opened = match object::get(store, LABEL).await? {
        Stored::Absent => return Ok(Labelled::Absent),
        Stored::Damaged => return Ok(Labelled::Damaged),
        Stored::Readable(opened) => opened,
    };
    if let Some(format) = decode::<u32>(&opened.payload).filter(|&format| format > FORMAT) {
        return Err(Fault::Down(format!("it has format {format}, which only a later version of Tutti reads")));
    }
    let labelled = |(_, label): (u32, Label)| Labelled::As { label, was_mended: opened.was_mended };
    Ok(decode(&opened.payload).map_or(Labelled::Damaged, labelled))
}

/// The ledger that a copy's last readable entry belongs to.
pub async fn owner_of_entries(store: &dyn Store) -> Result<Option<LedgerId>, Fault> {
    for position in layout::loose(store).await?.into_iter().rev() {
        if let Some(slot) = Slot::get(store, position).await?.slot() {
            return Ok(Some(slot.entry.ledger));
        }
    }
    Ok(None)
}

/// Brings the label of one of this ledger's copies up to `least`, mends it if need be, and returns it.
pub async fn raise(store: &dyn Store, least: Label) -> Result<Label> {
    let raised = match get(store).await? {
        Labelled::Damaged if owner_of_entries(store).await? == Some(least.ledger) => least,
        Labelled::As { label, was_mended: false } if label.ledger == least.ledger && label.era >= least.era => {
            return Ok(label);
        }
        labelled => Label { era: labelled.of(least.ledger)?.era.max(least.era), ..least },
    };
    store.put(LABEL, raised.object()).await?;
    Ok(raised)
}

/// Creates those of these eras' markers that the copy lacks.
pub async fn mark_eras(store: &dyn Store, eras: &[u64]) -> Result<(), Fault> {
    if eras.is_empty() {
        return Ok(());
    }
    let present = layout::markers(store).await?;
    for &era in eras.iter().filter(|era| !present.contains(era)) {
        store.create(&layout::marker(era), object::wrap(&[])).await?;
    }
    Ok(())
}

/// Puts an object in place of a damaged one, or of a closed era's loser. What was there is kept, unless it is part of a body,
/// which must not outlive its batch.
pub async fn replace(store: &dyn Store, name: &str, object: Bytes) -> Result<(), Fault> {
    set_aside(store, name, Some(&object)).await?;
    store.put(name, object).await
}

/// Keeps the object of this name under another too, unless it is the `successor` already.
pub async fn set_aside(store: &dyn Store, name: &str, successor: Option<&Bytes>) -> Result<(), Fault> {
    match store.get(name).await {
        Ok(Some(old)) if Some(&old) != successor && !name.starts_with(BODIES) => {
            store.create(&layout::set_aside(name, &digest(&old)), old).await.map(drop)
        }
        Ok(_) | Err(Fault::Damaged) => Ok(()),
        Err(fault) => Err(fault),
    }
}

/// Has a mirror refuse every entry of an earlier era than this. The mirror sees the call even if its disk has the marker.
pub async fn close_mirror(mirror: &dyn Store, era: u64) -> Result<(), Fault> {
    mirror.create(&layout::marker(era), object::wrap(&[])).await.map(drop)
}
