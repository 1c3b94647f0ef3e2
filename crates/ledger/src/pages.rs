//! Reading many keys, a page at a time.
//!
//! etcd walks every key in a range, however few are asked for. If each page's range went to the last key, the work would
//! grow with the square of the ledger's size. So after a full page, the next range ends with the keys that begin as all
//! of that page's do. When those are used up, the ranges widen again, by one character at a time: a wider step would take
//! in most of the ledger, again and again.

use std::ops::Range;

use bytes::Bytes;

use crate::store::{Key, only};

/// A cursor over a range of keys. Its ranges leave no gap, wherever they end.
pub(crate) struct Pages {
    rest: Range<Key>,
    page_entries: usize,
    /// The next range ends with the keys that begin so.
    prefix: String,
}

impl Pages {
    pub fn new(keys: Range<Key>, page_entries: usize) -> Self {
        Self { rest: keys, page_entries, prefix: String::new() }
    }

    /// The range to read the next page from; `None` at the end.
    pub fn range(&self) -> Option<Range<Key>> {
        let bound = format!("{}{}", self.prefix, char::MAX);
        let is_bounded = !self.prefix.is_empty() && self.rest.start < bound && bound < self.rest.end;
        let end = if is_bounded { bound } else { self.rest.end.clone() };
        (!self.rest.is_empty()).then(|| self.rest.start.clone()..end)
    }

    /// Moves past the page that was read from [`Pages::range`].
    pub fn advance(&mut self, page: &[(Key, Bytes)]) {
        let Some(range) = self.range() else { return };
        if let Some((last, _)) = page.get(self.page_entries - 1) {
            let pairs = page[0].0.chars().zip(last.chars());
            self.prefix = pairs.map_while(|(first, last)| (first == last).then_some(first)).collect();
            self.rest.start = only(last).end;
        } else {
            self.prefix.pop();
            self.rest.start = range.end;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::store::{MemoryStore, Transaction};

    #[test]
    fn etcd_walks_each_key_of_an_old_ledger_only_a_few_times() {
        let keys = Vec::from_iter((1..=500_000).map(|id| crate::schema::outcome("default", id)));
        let (mut pages, mut walked) = (Pages::new("a".into().."z".into(), 256), 0);
        while let Some(range) = pages.range() {
            let [start, end] = [range.start, range.end].map(|bound| keys.partition_point(|key| *key < bound));
            walked += end - start;
            pages.advance(&Vec::from_iter(keys[start..end].iter().take(256).map(|key| (key.clone(), Bytes::new()))));
        }
        assert!(walked < 25 * keys.len(), "{walked}");
    }

    proptest! {
        #[test]
        fn every_key_is_read_once_and_in_order(
            keys in prop::collection::btree_set("[ab/é\u{10FFFF}\0]{0,6}", 0..60),
            page_entries in 1..5usize,
        ) {
            let store = MemoryStore::default();
            store.apply(Transaction { puts: keys.into_iter().map(|key| (key, Bytes::new())).collect(), ..Transaction::default() });
            let all = || "/".to_owned().."éb".to_owned();
            let (mut pages, mut read) = (Pages::new(all(), page_entries), Vec::new());
            while let Some(keys) = pages.range() {
                let page = store.scan(keys, page_entries);
                pages.advance(&page);
                read.extend(page);
            }
            prop_assert_eq!(read, store.scan(all(), usize::MAX));
        }
    }
}
