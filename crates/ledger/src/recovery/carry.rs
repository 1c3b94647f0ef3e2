//! Filling the holes in a later copy of the ledger from an earlier copy of the same history.
//!
//! A history deletes only what it prunes, and an idempotency key only as it packs that key. So whatever else the later copy
//! lacks, it has lost.

use std::collections::BTreeSet;

use super::records::{Kind, Records, requests_in};
use crate::schema::Record;
use crate::store::Key;
use crate::{BatchId, Error, census, schema};

/// Gives `later` what it has lost of `earlier`. A pruned outcome counts as lost if it `is_unfiled`.
pub fn carry_over(later: &mut Records, earlier: &Records, is_unfiled: impl Fn(&str) -> bool) -> Result<(), Error> {
    let mut hashes = BTreeSet::new();
    for (key, value) in &later.0 {
        if let Kind::Requests(queue) = Kind::of(key)? {
            hashes.extend(requests_in(key, value)?.into_keys().map(|hash| (queue, hash)));
        }
    }
    let is_kept = |queue: &str, id: BatchId| {
        let outcome = schema::outcome(queue, id);
        let is_only_copy = earlier.has(&outcome) && is_unfiled(&outcome);
        Ok::<_, Error>(id <= later.progress(queue)?.last_accepted && (id > later.last_pruned(queue)? || is_only_copy))
    };
    let waited = |queue: &str, id: BatchId| {
        Ok::<_, Error>(earlier.get::<Record>(&schema::batch(queue, id))?.is_some_and(|record| !record.is_concluded()))
    };
    let mut lost = Records::default();
    for (key, value) in earlier.0.iter().filter(|(key, _)| !later.has(key)) {
        let is_lost = match Kind::of(key)? {
            Kind::Batch(queue, id) => {
                is_kept(queue, id)?
                    && (id <= later.progress(queue)?.last_published
                        || !later.has(&schema::outcome(queue, id))
                        || !waited(queue, id)?)
            }
            // Only a restore writes an outcome before its turn.
            Kind::Outcome(queue, id) => {
                is_kept(queue, id)? && (id <= later.progress(queue)?.last_published || !waited(queue, id)?)
            }
            Kind::Requests(queue) => {
                for (hash, request @ (id, _)) in requests_in(key, value)? {
                    if !hashes.contains(&(queue, hash)) && id <= later.progress(queue)?.last_accepted {
                        lost.put(schema::hashed_request(queue, hash), &request);
                    }
                }
                false
            }
            // An earlier standing would give ids out again.
            Kind::Standing(_) => return Err(census::missing(key)),
            Kind::Queue(_) | Kind::Pruned(_) | Kind::Permanent => true,
            Kind::Other => false,
        };
        if is_lost {
            lost.0.insert(key.clone(), value.clone());
        }
    }
    later.0.extend(lost.0);
    Ok(())
}

/// Checks that an earlier copy may stand in for each of these damaged values. It may not for one that changes.
pub fn check_replaceable<'a>(damaged: impl IntoIterator<Item = &'a Key>) -> Result<(), Error> {
    for key in damaged {
        if !schema::is_written_once(key) && !matches!(Kind::of(key)?, Kind::Batch(..) | Kind::Permanent) {
            return Err(Error::Damaged(format!("{key} does not match its checksum")));
        }
    }
    Ok(())
}
