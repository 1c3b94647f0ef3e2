//! Reading the whole of a running member's copy, to check each entry against its checksum.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use tutti_ledger::etcd::messages::{KeyValue, Range, RangeAnswer};
use tutti_ledger::etcd::{CallError, Client};
use tutti_ledger::is_revision;

const CALL_TIME_MAX: Duration = Duration::from_secs(10);
/// A page of the chunks that an earlier release kept in etcd is then 8 MiB.
const PAGE_ENTRIES_MAX: i64 = 64;
/// How much of a damaged key is shown. A flipped length can make one very long.
const KEY_BYTES_SHOWN_MAX: usize = 100;
const ENTRIES_KEPT_MAX: usize = 64;

/// The damaged entries of one copy.
#[derive(Default)]
pub struct Damage {
    /// The key of each, and a hash of its value.
    all: BTreeSet<(Bytes, u32)>,
    /// The first few, whole.
    pub first: Vec<KeyValue>,
}

impl Damage {
    pub fn check(&mut self, entry: &KeyValue) {
        if !entry.is_intact() {
            let key = Bytes::copy_from_slice(&entry.key[..entry.key.len().min(KEY_BYTES_SHOWN_MAX)]);
            self.all.insert((key, crc32c::crc32c(&entry.value)));
            if self.first.len() < ENTRIES_KEPT_MAX {
                self.first.push(entry.clone());
            }
        }
    }

    /// The damage in words, if there is any. Two copies get the same words only if they have the same damage.
    pub fn describe(&self) -> Option<String> {
        let (first, _) = self.all.first()?;
        let add = |sum, (key, hash): &(Bytes, u32)| crc32c::crc32c_append(sum ^ hash, key);
        let fingerprint = self.all.iter().fold(0, add);
        let others = if self.all.len() > 1 { format!(", with {} more", self.all.len() - 1) } else { String::new() };
        Some(format!("the entry {} fails its checksum{others} [{fingerprint:08x}]", first.escape_ascii()))
    }
}

/// Checks every entry that the member had before the call, and still has. Also returns their [count].
pub async fn scrub(etcd: &Client) -> Result<(Damage, u64), CallError> {
    let (mut damage, mut entries) = (Damage::default(), 0);
    let mut cursor = Some(Cursor::first());
    while let Some(at) = cursor {
        let page = etcd.call(at.range(), CALL_TIME_MAX).await?;
        page.kvs.iter().for_each(|entry| damage.check(entry));
        entries += count(&page.kvs);
        cursor = at.after(&page);
    }
    Ok((damage, entries))
}

/// Leaves out the revisions. They have a bound of their own, and nothing that an operator does makes them fewer.
fn count(entries: &[KeyValue]) -> u64 {
    entries.iter().filter(|entry| !is_revision(&entry.key)).count() as u64
}

/// The [count] that a scrub would give, from etcd's index alone.
pub async fn count_quickly(etcd: &Client) -> Result<u64, CallError> {
    let all = etcd.call(Range::count_all(0), CALL_TIME_MAX).await?.count;
    let keys = tutti_ledger::revision_keys();
    let revisions = Range { key: keys.start.into(), range_end: keys.end.into(), ..Range::count_all(0) };
    Ok((all - etcd.call(revisions, CALL_TIME_MAX).await?.count).max(0) as u64)
}

/// Where the next page begins.
///
/// etcd walks its index over the whole of a range, however few entries are asked for. So asking each time for all that
/// is left would take quadratic time. A page is instead taken from the keys that begin as the last page's keys did.
/// When those are used up, the prefix loses just one byte, even if the page was empty.
pub struct Cursor {
    start: Vec<u8>,
    /// How many bytes of `start` the page's keys begin with.
    prefix_bytes: usize,
}

impl Cursor {
    pub fn first() -> Self {
        Self { start: Range::NO_BOUND.into(), prefix_bytes: 0 }
    }

    /// The first key after all that have the prefix; `None` if there is no prefix.
    fn end(&self) -> Option<Vec<u8>> {
        let (last, rest) = self.start[..self.prefix_bytes].split_last()?;
        Some([rest, &[last.checked_add(1)?]].concat())
    }

    pub fn range(&self) -> Range {
        let (key, range_end) = (self.start.clone().into(), self.end().map_or(Range::NO_BOUND, Bytes::from));
        Range { key, range_end, limit: PAGE_ENTRIES_MAX, serializable: true, ..Range::default() }
    }

    /// The cursor that follows `page`; `None` if that was the last.
    pub fn after(&self, page: &RangeAnswer) -> Option<Self> {
        if !page.more {
            return Some(Self { start: self.end()?, prefix_bytes: self.prefix_bytes - 1 });
        }
        // A damaged entry's key may be anything. If the whole page is damaged, enough has been found.
        let is_listing = page.kvs.iter().all(|entry| entry.value.is_empty());
        let keys: Vec<_> =
            page.kvs.iter().filter(|entry| is_listing || entry.is_intact()).map(|entry| &entry.key[..]).collect();
        let (first, last) = (*keys.first()?, *keys.last()?);
        let prefix_bytes = first.iter().zip(last).take_while(|(a, b)| a == b).count();
        (*last >= *self.start).then(|| Self { start: [last, b"\0"].concat(), prefix_bytes })
    }
}

#[cfg(test)]
mod tests {
    use tutti_ledger::etcd::with_checksum;

    use super::*;

    #[test]
    fn revisions_do_not_fill_a_members_memory() {
        let keys = ["outcome/revision/0000000000000001", "revision/0000000000000001", "revoked/worker"];
        assert_eq!(count(&keys.map(|key| KeyValue { key: key.into(), ..KeyValue::default() })), 2);
    }

    #[test]
    fn the_pages_hold_each_key_once_and_etcd_walks_few_others() {
        let counted = (0..20_000).flat_map(|id| [format!("a/{id:016x}"), format!("a/{id:016x}/more")]);
        let hashed = (0..20_000_u32).map(|id| format!("b/{:08x}", crc32c::crc32c(&id.to_le_bytes())));
        assert_scrub_walks_few(counted.chain(hashed).chain(["A".into(), "a".into(), "z".into()]).collect());
    }

    #[test]
    fn etcd_walks_each_key_of_an_old_ledger_only_a_few_times() {
        assert_scrub_walks_few((1..=500_000).map(|id| format!("a/{id:016x}")).collect());
    }

    /// A member that restarts waits for a whole scrub of the others, and must work within 120 s.
    #[test]
    #[should_panic(expected = "known issue: a restarted member waits for a scrub of the whole ledger")]
    fn a_member_of_a_ledger_that_has_kept_three_years_joins_again_in_time() {
        // Three entries for each of 350,000 batches a year.
        const MONTHS: u32 = 36;
        const ENTRIES_A_MONTH: u32 = 3 * 350_000 / 12;
        // The processor time of a call, with its share of the rest: journal/bugs/old-ledger-member-joins-late.md.
        const CALL_TIME: Duration = Duration::from_millis(3);
        let calls = MONTHS * assert_scrub_walks_few((1..=ENTRIES_A_MONTH).map(|id| format!("a/{id:016x}")).collect());
        assert!(
            CALL_TIME * calls < Duration::from_secs(120),
            "known issue: a restarted member waits for a scrub of the whole ledger, in {calls} calls"
        );
    }

    /// Returns how many calls the scrub makes.
    fn assert_scrub_walks_few(keys: BTreeSet<String>) -> u32 {
        let entry = |key: &String| KeyValue {
            key: key.clone().into(),
            value: with_checksum(key, b""),
            version: 1,
            ..KeyValue::default()
        };
        let entries: Vec<_> = keys.iter().map(entry).collect();

        let (mut seen, mut walked, mut calls) = (Vec::new(), 0, 0);
        let mut cursor = Some(Cursor::first());
        while let Some(at) = cursor {
            let Range { key, range_end, limit, .. } = at.range();
            let start = entries.partition_point(|entry| entry.key < key);
            let end = entries.partition_point(|entry| range_end == Range::NO_BOUND || entry.key < range_end);
            let kvs: Vec<_> = entries[start..end].iter().take(limit as usize).cloned().collect();
            walked += end - start;
            calls += 1;
            seen.extend(kvs.iter().map(|entry| entry.key.clone()));
            cursor = at.after(&RangeAnswer { more: kvs.len() < end - start, kvs, ..RangeAnswer::default() });
        }
        assert!(seen.iter().eq(keys.iter()));
        assert!(walked < 40 * keys.len(), "{walked}");
        calls
    }
}
