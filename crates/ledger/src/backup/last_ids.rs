//! Checking an operator's last ids against a backup, before a restore writes anything.

use super::BackupError;
use super::checked::Backup;
use crate::queue::QUEUES_MAX;
use crate::{BatchId, LastIds, check_queue_name};

/// More lost ids than this is taken for a typing error: it is 30 years of a batch every 90 s.
const LOST_MAX: u64 = 10_000_000;

/// For every queue, the last id that will never be given out again.
pub fn complete(given: &LastIds, backup: &Backup) -> Result<LastIds, BackupError> {
    let (mut last_ids, saved) = (given.clone(), backup.last_ids());
    for (name, queue) in &backup.queues {
        let is_removed = queue.record.as_ref().is_some_and(|record| record.is_removed);
        if !is_removed && !given.0.contains_key(name) {
            return Err(BackupError::NoLastId { queue: name.clone(), saved: saved.of(name) });
        }
        last_ids.0.entry(name.clone()).or_insert(saved.of(name));
    }
    if last_ids.0.len() > QUEUES_MAX {
        return Err(BackupError::TooManyQueues);
    }
    for (queue, &given) in &last_ids.0 {
        check_queue_name(queue).map_err(BackupError::QueueName)?;
        let saved = saved.of(queue);
        if given.checked_sub(saved).is_none_or(|lost| lost > LOST_MAX) || given == BatchId::MAX {
            return Err(BackupError::LastId { queue: queue.clone(), given, saved });
        }
    }
    Ok(last_ids)
}
