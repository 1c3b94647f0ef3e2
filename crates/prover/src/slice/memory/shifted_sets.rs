//! A slice's place for the sums of its wires' sets of rows, in each copy of its key.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use tutti_kernels::{Group, ShiftedBases};

use crate::budget::Cached;
use crate::keys::copies::Copies;

pub struct ShiftedSets<G: Group>(Mutex<Sets<G>>);

struct Sets<G: Group> {
    /// The sums are used with no other copies, so a key that is read from disk again gets new sums too.
    made_from: Weak<Copies<G>>,
    by_wire: [Option<Cached<ShiftedBases<G>>>; 3],
}

impl<G: Group> ShiftedSets<G> {
    pub fn get(&self, copies: &Arc<Copies<G>>, column: usize) -> Option<Arc<ShiftedBases<G>>> {
        let sets = self.sets();
        sets.by_wire[column].as_ref().filter(|_| sets.is_made_from(copies))?.get()
    }

    /// Drops the sums, unless they are made from these copies.
    pub fn switch_to(&self, copies: &Arc<Copies<G>>) {
        let mut sets = self.sets();
        if !sets.is_made_from(copies) {
            *sets = Sets { made_from: Arc::downgrade(copies), by_wire: Default::default() };
        }
    }

    /// Keeps a wire's sums, unless the slice has switched to other copies meanwhile.
    pub fn insert(&self, copies: &Arc<Copies<G>>, column: usize, sums: Cached<ShiftedBases<G>>) -> Option<()> {
        let mut sets = self.sets();
        sets.is_made_from(copies).then(|| sets.by_wire[column] = Some(sums))
    }

    /// Whether the copies that it last switched to are still there.
    pub fn has_copies(&self) -> bool {
        self.sets().made_from.strong_count() > 0
    }

    fn sets(&self) -> MutexGuard<'_, Sets<G>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<G: Group> Default for ShiftedSets<G> {
    fn default() -> Self {
        ShiftedSets(Mutex::new(Sets { made_from: Weak::new(), by_wire: Default::default() }))
    }
}

impl<G: Group> Sets<G> {
    fn is_made_from(&self, copies: &Arc<Copies<G>>) -> bool {
        self.made_from.as_ptr() == Arc::as_ptr(copies)
    }
}
