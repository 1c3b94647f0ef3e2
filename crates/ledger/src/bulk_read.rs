//! Reading a whole folder of the store while every change waits, as a catch-up and a replay do.
//!
//! A page's range depends on the page before it, so each costs a round trip. But most records are numbered with no gaps, and
//! their next ranges can be guessed. The guessed ranges leave no gap either, so a wrong guess only costs time.

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;

use crate::ledger::PAGE_ENTRIES_MAX;
use crate::pages::Pages;
use crate::store::{Key, only};
use crate::{Error, Ledger};

const RANGES_AT_ONCE: u64 = 8;
/// A page that is not full needs no second read.
const NUMBERS_IN_A_RANGE: u64 = PAGE_ENTRIES_MAX as u64 - 1;
/// Heavier pages are read one at a time. Several would share the link, and outlast the time limit that each has.
const LIGHT_PAGE_BYTES_MAX: usize = 4 << 20;

impl Ledger {
    /// As [`Ledger::read_all`]. Each page counts as progress, so that a long read is not taken for a call that hangs.
    pub(crate) async fn read_in_bulk(&self, keys: Range<Key>) -> Result<Vec<(Key, Bytes)>, Error> {
        let (mut pages, mut entries) = (Pages::new(keys.clone(), PAGE_ENTRIES_MAX), Vec::new());
        while let Some(page) = self.read_page(&mut pages).await? {
            self.note_progress();
            let is_light = page.iter().map(|(_, value)| value.len()).sum::<usize>() <= LIGHT_PAGE_BYTES_MAX;
            let mut last = page.get(PAGE_ENTRIES_MAX - 1).filter(|_| is_light).map(|(key, _)| key.clone());
            entries.extend(page);
            while let Some(ranges) = last.and_then(|last| ranges_after(&last, &keys.end)) {
                let found = try_join_all(ranges.iter().map(|range| self.read_all(range.clone()))).await?;
                self.note_progress();
                let read_up_to = ranges.last().expect("there are ranges").end.clone();
                pages = Pages::new(read_up_to..keys.end.clone(), PAGE_ENTRIES_MAX);
                last = found.last().and_then(|page| page.last()).map(|(key, _)| key.clone());
                entries.extend(found.into_iter().flatten());
            }
        }
        Ok(entries)
    }
}

/// The ranges that follow `last`, if that key ends in a number and they all come before `end`.
fn ranges_after(last: &str, end: &str) -> Option<Vec<Range<Key>>> {
    let (folder, digits) = last.rsplit_once('/')?;
    let number = u64::from_str_radix(digits, 16).ok().filter(|number| format!("{number:016x}") == digits)?;
    let bound = |k: u64| Some(only(&format!("{folder}/{:016x}", number.checked_add(k * NUMBERS_IN_A_RANGE)?)).end);
    (0..RANGES_AT_ONCE).map(|k| Some(bound(k)?..bound(k + 1).filter(|bound| **bound < *end)?)).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::store::{MemoryStore, Transaction};
    use crate::{Options, schema};

    #[tokio::test]
    async fn every_key_is_read_once_and_in_order_whatever_is_guessed() {
        let store = Arc::<MemoryStore>::default();
        let ids = (1..5000).chain((5000..90_000).step_by(97)).chain(u64::MAX - 600..u64::MAX);
        let strays = (0..600).map(|stray| format!("{}/{stray}", schema::outcome("a", 700)));
        let keys = ids.flat_map(|id| ["a", "a-b"].map(|queue| schema::outcome(queue, id))).chain(strays);
        store.apply(Transaction { puts: keys.map(|key| (key, Bytes::new())).collect(), ..Transaction::default() });
        let ledger = Ledger::new(store.clone(), Options::default());
        for end in [schema::outcome("a", 3000), "z".into()] {
            let keys = "a".into()..end;
            assert!(ledger.read_in_bulk(keys.clone()).await == Ok(store.scan(keys, usize::MAX)));
        }
    }
}
