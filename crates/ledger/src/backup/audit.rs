//! Reading a new backup back, so that one with a hole never takes the place of a whole one.

use std::collections::BTreeMap;
use std::path::Path;

use super::BackupError;
use super::file::{Item, Reader};
use crate::census::{self, Census};
use crate::schema::{self, decode};
use crate::{BatchId, Ledger};

impl Ledger {
    /// Checks that the backup in `path`, which has just been taken, accounts for every queue and every id.
    pub(super) async fn audit_backup(&self, path: &Path) -> Result<(), BackupError> {
        // A backup finds the queues by their standings.
        for queue in self.queue_records().await?.keys() {
            self.standing(queue).await?;
        }
        let (mut census, mut queues, mut pruned) = (Census::default(), Vec::new(), BTreeMap::new());
        let mut file = Reader::open(path)?;
        while let Some(item) = file.item()? {
            match item {
                Item::Queue { name, standing, .. } => {
                    census.note(&schema::standing(&name));
                    queues.push((name, standing.progress));
                }
                Item::Entry { key, value } if key == schema::pruned(schema::last_part(&key)) => {
                    pruned.insert(key.clone(), decode::<BatchId>(&key, &value)?);
                }
                Item::Entry { key, .. } => census.note(&key),
                _ => {}
            }
        }
        for (queue, progress) in queues {
            let last_pruned = pruned.get(&schema::pruned(&queue)).copied().unwrap_or(0);
            if let Some(key) = census.missing(&queue, progress, last_pruned).first() {
                return Err(census::missing(key).into());
            }
        }
        Ok(())
    }
}
