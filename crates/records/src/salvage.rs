//! What returns from the entries that a restore has abandoned: proofs, the keys that verify them, cancels, revocations and
//! idempotency keys. Settings, sets of keys and the ends of chains never do.

use bytes::Bytes;

use crate::batch::Cancel;
use crate::earlier::Earlier;
use crate::edit::{Edit, Subject};
use crate::state::State;

/// The edits that repeat what the ledger lacks of an abandoned, attested edit of this era.
pub(crate) fn salvage(state: &State, earlier: &Earlier, era: u64, edit: &Edit) -> Vec<Edit> {
    if let Edit::Revoke(worker) = edit {
        return Vec::from_iter((!state.revoked().contains(worker)).then(|| edit.clone()));
    }
    if let Some((queue, keys)) = edit.verifying_keys() {
        let is_lacking = |key: &&[u8]| state.standing(queue).is_some() && !state.keeps_verifying_key(queue, key);
        let keep = |key| Edit::VerifyingKey { queue: queue.clone(), key: Bytes::copy_from_slice(key) };
        return keys.into_iter().filter(is_lacking).map(keep).collect();
    }
    Vec::from_iter(salvage_of_id(state, earlier, era, edit))
}

fn salvage_of_id(state: &State, earlier: &Earlier, era: u64, edit: &Edit) -> Option<Edit> {
    let (queue, id) = edit.id()?;
    // Only the restore that abandoned the edit counts. An id beyond its last may have gone to another batch since, even if a
    // later restore has lost that one too.
    let restore = state.restores().iter().find(|restore| restore.era > era)?;
    if id > restore.last_ids.get(queue) {
        return None;
    }
    let known = state.given_id(earlier, queue, id)?.batch;
    if let Some((hash, (_, request))) = edit.key() {
        // The key of a lost batch is free, and its client may have used it again. Of two lost batches, the later keeps it.
        let held = earlier.0.get(&Subject::Key { queue: queue.clone(), hash }).and_then(Edit::key);
        let is_lost = |id| state.is_lost(earlier, queue, id);
        let is_unused = held.is_none_or(|(_, (held, _))| is_lost(held) && (held < id || !is_lost(id)));
        let is_same_batch = known.is_none_or(|known| known.matches(request));
        return (is_unused && is_same_batch).then(|| Edit::Key { queue: queue.clone(), hash, id, request });
    }
    if edit.cancels().is_some() {
        // The batch is in doubt, so it will show as lost.
        let waiting = state.batch(queue, id).filter(|batch| batch.is_in_doubt && !batch.is_cancelled())?;
        let reason = if let Edit::Cancel { reason, .. } = edit { *reason } else { Cancel::Asked };
        let is_same_batch = edit.fingerprint().is_none_or(|batch| batch.digest == waiting.digest);
        return is_same_batch.then(|| Edit::Cancel { queue: queue.clone(), id, reason });
    }
    let (.., outcome) = edit.proof()?;
    let batch = edit.fingerprint().or(known);
    let is_lost = state.outcome(earlier, queue, id)?.is_lost();
    let is_same_batch = known.is_none() || known == batch;
    (is_lost && is_same_batch).then(|| Edit::Found { queue: queue.clone(), id, batch, outcome: outcome.clone() })
}
