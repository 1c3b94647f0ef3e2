//! Checking an operator's last ids against a backup, before a restore writes anything.

use std::collections::BTreeMap;

use super::BackupError;
use super::file::{Item, Reader};
use crate::queue::QUEUES_MAX;
use crate::schema::{Binding, Standing};
use crate::{BatchId, FORMAT_WRITTEN, LastIds, QueueName, check_queue_name};

/// More lost ids than this is taken for a typing error: it is 30 years of a batch every 90 s.
const LOST_MAX: u64 = 10_000_000;

/// What a backup holds, in outline, and where each queue will go on from.
#[derive(Default)]
pub struct Plan {
    pub format: u32,
    /// `None` if there is no backup.
    pub binding: Option<Binding>,
    pub epoch: u64,
    pub standings: BTreeMap<QueueName, Standing>,
    /// The last ids in the backup.
    pub saved: LastIds,
    /// For every queue, the last id that will never be given out again.
    pub last_ids: LastIds,
}

impl Plan {
    pub fn new(backup: Option<&mut Reader>, given: &LastIds) -> Result<Self, BackupError> {
        let mut plan = Plan { format: FORMAT_WRITTEN, last_ids: given.clone(), ..Plan::default() };
        if let Some(backup) = backup {
            plan.read(backup)?;
        }
        if plan.last_ids.0.len() > QUEUES_MAX {
            return Err(BackupError::TooManyQueues);
        }
        for (queue, &given) in &plan.last_ids.0 {
            check_queue_name(queue).map_err(BackupError::QueueName)?;
            let saved = plan.saved.of(queue);
            if given.checked_sub(saved).is_none_or(|lost| lost > LOST_MAX) || given == BatchId::MAX {
                return Err(BackupError::LastId { queue: queue.clone(), given, saved });
            }
        }
        Ok(plan)
    }

    fn read(&mut self, backup: &mut Reader) -> Result<(), BackupError> {
        let Some(Item::Head { binding, epoch }) = backup.item()? else { return Err(BackupError::NotABackup) };
        (self.format, self.binding, self.epoch) = (backup.format, Some(binding), epoch);
        while let Some(item) = backup.item()? {
            let Item::Queue { name, standing, is_removed } = item else { continue };
            let saved = standing.progress.last_accepted;
            if !is_removed && !self.last_ids.0.contains_key(&name) {
                return Err(BackupError::NoLastId { queue: name, saved });
            }
            self.last_ids.0.entry(name.clone()).or_insert(saved);
            self.saved.0.insert(name.clone(), saved);
            self.standings.insert(name, standing);
        }
        Ok(())
    }
}
