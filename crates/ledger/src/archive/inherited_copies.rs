//! A restore with neither an archive nor a backup goes on from the lost ledger's ids, under a new ledger's id. So each
//! coordinator notes which ledger it served last, and gives such a successor that ledger's second copies.

use std::sync::Arc;

use super::segment::{FOLDER, SegmentName};
use super::{Archive, Fault, Found, append_checksum};
use crate::schema::{BINDING, Binding, RESTORED_FROM};
use crate::{Error, LastIds, Ledger};

/// The note is beside the ledgers' top folders.
const NOTE_TOP: &str = "served";
const NOTE_PATH: &str = "last/ledger";

impl Ledger {
    /// The outer error is the store's, and the inner one the second copies'.
    pub(crate) async fn inherit_second_copies(&self) -> Result<Result<(), Fault>, Error> {
        let Some(copies) = self.archive.as_ref().and_then(|archive| archive.second_copies.as_ref()) else {
            return Ok(Ok(()));
        };
        let (id, restore) = self.id_and_restore().await?;
        let is_from_nothing = self.record(RESTORED_FROM).await? == Some((0_u64, 0_u64));
        match self.record(BINDING).await? {
            Some(own @ Binding::Bound { id: bound, .. }) if bound == id => {
                Ok(copies.begin_to_serve(own, is_from_nothing.then_some(&restore.last_ids)).await)
            }
            _ => Err(Error::Restoring),
        }
    }
}

impl Archive {
    /// Notes the ledger `own`, once that has its predecessor's copies up to `inherited`, if it is a successor.
    async fn begin_to_serve(self: &Arc<Self>, own: Binding, inherited: Option<&LastIds>) -> Result<(), Fault> {
        let notes = self.shelf_in(NOTE_TOP.into());
        match (Found::open(NOTE_PATH, notes.get_small(NOTE_PATH).await?), own, inherited) {
            (Found::Sound(last), ..) if last == own => return Ok(()),
            (Found::Sound(Binding::Bound { key: last_key, id: last }), Binding::Bound { key, id }, Some(last_ids))
                if last_key == key =>
            {
                let (from, to) = (self.shelf(last), self.shelf(id));
                let segments = from.segments().await?.into_iter().map(|(queue, first)| SegmentName::of(&queue, first));
                // The successor gives any later id to another batch.
                let segments = segments.filter(|name| *name.ids().end() <= last_ids.of(&name.queue));
                let files = Vec::from_iter(segments.map(|name| name.file()));
                to.make().await?;
                self.objects.copy(&from.path(FOLDER), &to.path(FOLDER), files).await?;
            }
            _ => {}
        }
        notes.make().await?;
        notes.put(NOTE_PATH, append_checksum(NOTE_PATH, &own)).await
    }
}
