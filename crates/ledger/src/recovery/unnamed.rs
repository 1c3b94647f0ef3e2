//! An *unnamed state*: a sound file in `states/`, beyond the log's last sound entry. Its own entry is damaged, or was never written.
//!
//! It counts in a restore only if its revisions show that it has come through that last entry. Even then its last change may
//! be one of which no client was told, and whose slot went to another. Any earlier change had been confirmed before the next was made.

use super::records::{Records, requests_in};
use crate::archive::{History, Shelf};
use crate::schema::{self, Standing};
use crate::{Cancel, Error, format};

/// The unnamed states that are of this `history`, each without what may have been taken back.
pub async fn unnamed_states(archive: &Shelf, history: &History) -> Result<Vec<Records>, Error> {
    if history.last.is_none() && history.base.is_some() {
        return Ok(Vec::new()); // A checkpoint with no entry shows of no state that it is the later.
    }
    let last = history.last.as_ref().map(|entry| entry.mark.clone()).unwrap_or_default();
    let states = archive.sound_states(history.last_slot + 1..=u64::MAX).await;
    let mut unnamed = Vec::new();
    for mut state in states.map_err(|fault| archive.refusal(fault))? {
        format::check_entries(&state.0)?;
        let (restore, revision) = state.position()?;
        if restore == last.restore && !last.revision.is_bypassed_by(revision, &state.0)? {
            if revision != last.revision {
                doubt_last_change(&mut state)?;
            }
            unnamed.push(state);
        }
    }
    Ok(unnamed)
}

/// Drops each waiting batch that the state's last change may have saved, with its idempotency key. A cancel that it may have
/// made stays, but in doubt.
fn doubt_last_change(state: &mut Records) -> Result<(), Error> {
    for (queue, id, mut record) in state.waiting()? {
        let mut standing: Standing = state.or_default(&schema::standing(&queue))?;
        if record.batch.is_cancelled() {
            record.batch.cancel = Cancel::InDoubt;
            state.put(schema::batch(&queue, id), &record);
        } else if id == standing.progress.last_accepted {
            standing.progress.last_accepted -= 1;
            state.put(schema::standing(&queue), &standing);
            state.0.remove(&schema::batch(&queue, id));
            state.0.retain(|key, value| {
                let is_loose_key = schema::requests(&queue).contains(key);
                !is_loose_key || requests_in(key, value).is_ok_and(|keys| keys.values().all(|&(of, _)| of != id))
            });
        }
    }
    Ok(())
}
