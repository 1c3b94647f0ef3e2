//! What is costly to start, and so is kept between batches. All sets of keys share one bound, so that a coordinator's memory does
//! not follow the count of sets.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// An item that took a second to start outlasts one that took no time, and was used this many seconds later.
const START_WEIGHT: u32 = 100;

pub(crate) struct Idle<Kind, T> {
    items_max: usize,
    /// Each with its worth, which is the time of its last use, put off by what its start took.
    items: Mutex<Vec<(Kind, T, Instant)>>,
}

impl<Kind: PartialEq, T> Idle<Kind, T> {
    pub const fn new(items_max: usize) -> Self {
        Idle { items_max, items: Mutex::new(Vec::new()) }
    }

    /// The one of this kind that was used last.
    pub fn take(&self, kind: &Kind) -> Option<T> {
        let mut items = self.items.lock();
        let last = items.iter().rposition(|(its_kind, ..)| its_kind == kind)?;
        Some(items.remove(last).1)
    }

    pub fn count(&self, kind: &Kind) -> usize {
        self.items.lock().iter().filter(|(its_kind, ..)| its_kind == kind).count()
    }

    /// Keeps an item, and drops the one that is worth least if there are then too many.
    pub fn keep(&self, kind: Kind, item: T, start_time: Duration) {
        let mut items = self.items.lock();
        items.push((kind, item, Instant::now() + start_time * START_WEIGHT));
        let least = (0..items.len()).min_by_key(|&index| items[index].2).filter(|_| items.len() > self.items_max);
        let _dropped = least.map(|least| items.remove(least));
        drop(items);
    }

    pub fn clear(&self, kind: &Kind) {
        self.items.lock().retain(|(its_kind, ..)| its_kind != kind);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_of_cheap_items_pushes_out_only_its_own_oldest() {
        let idle = Idle::new(3);
        idle.keep(0, "costly", Duration::from_secs(1000));
        (1..100).for_each(|kind| idle.keep(kind, "cheap", Duration::ZERO));
        assert_eq!(Vec::from_iter((0..100).filter(|kind| idle.take(kind).is_some())), [0, 98, 99]);
    }
}
