//! Writing a damaged entry again from an earlier copy, when no running member has a better copy to give
//! (journal/bugs/known-damage-reached-every-member.md).
//!
//! The earlier copy may be old, or even another ledger's. So its value is used only if the damaged entry itself vouches for
//! it: the revision is the same, and so is either the value or the checksum.

use std::path::PathBuf;
use std::time::Duration;

use tutti_ledger::etcd::Client;
use tutti_ledger::etcd::messages::KeyValue;
use tutti_ledger::etcd::requests::to_rewrite;

use crate::scrub::scrub;
use crate::{Error, disk};

const CALL_TIME_MAX: Duration = Duration::from_secs(10);

/// Mends, on every member, the entries that are damaged on `member` and that one of `copies` has whole. Says whether there were any.
pub async fn mend(member: &Client, copies: &[PathBuf]) -> Result<bool, Error> {
    if copies.is_empty() {
        return Ok(false);
    }
    let mut damaged = scrub(member).await?.0.first;
    let mut has_mended = false;
    for copy in copies {
        // A copy that cannot be read is kept, so a later attempt may still use it.
        let records = disk::records(copy, damaged.iter().map(|entry| entry.key.clone()).collect()).await;
        for sound in
            records.inspect_err(|error| tracing::warn!(%error, ?copy, "cannot read a copy")).unwrap_or_default()
        {
            let Some(position) = damaged.iter().position(|entry| is_original_of(&sound, entry)) else { continue };
            let key = String::from_utf8_lossy(&sound.key);
            let rewrite = to_rewrite(&key, &damaged.swap_remove(position), sound.value_without_checksum());
            if member.call(rewrite, CALL_TIME_MAX).await?.succeeded {
                tracing::warn!(%key, "mended an entry that the running members had damaged; test their disks and memory");
                has_mended = true;
            }
        }
    }
    Ok(has_mended)
}

fn is_original_of(sound: &KeyValue, damaged: &KeyValue) -> bool {
    let value = sound.value_without_checksum();
    let checksum = &sound.value[value.len()..];
    let is_alike = damaged.value.starts_with(&value) || damaged.value.ends_with(checksum);
    sound.key == damaged.key && sound.mod_revision == damaged.mod_revision && is_alike
}

#[cfg(test)]
mod tests {
    use tutti_ledger::etcd::with_checksum;

    use super::*;

    #[test]
    fn an_older_value_never_mends_a_later_one() {
        let entry = |value| KeyValue { key: "key".into(), value, mod_revision: 3, ..KeyValue::default() };
        let [older, later] = [b"count 2", b"count 3"].map(|value| entry(with_checksum("key", value)));
        for bit in 0..later.value.len() * 8 {
            let mut flipped = later.value.to_vec();
            flipped[bit / 8] ^= 1 << (bit % 8);
            let damaged = entry(flipped.into());
            assert!(is_original_of(&later, &damaged));
            assert!(!is_original_of(&KeyValue { mod_revision: 2, ..older.clone() }, &damaged), "bit {bit}");
        }
    }
}
