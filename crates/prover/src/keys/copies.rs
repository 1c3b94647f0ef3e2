//! A key's place for its shifted copies. `slice::memory::shifted` decides how many it gets, and when.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use tutti_kernels::{Group, ShiftedBases, Shifting};

use crate::budget::Cached;

pub(crate) struct ShiftedKey<G: Group>(Mutex<Option<Cached<Copies<G>>>>);

pub(crate) struct Copies<G: Group> {
    pub count: usize,
    /// `None` while a thread is making a part, and once all are made.
    unfinished: Mutex<Option<Shifting<G>>>,
    pub finished: OnceLock<ShiftedBases<G>>,
}

impl<G: Group> ShiftedKey<G> {
    pub fn get(&self) -> Option<Arc<Copies<G>>> {
        self.place().as_ref()?.get()
    }

    pub fn place(&self) -> MutexGuard<'_, Option<Cached<Copies<G>>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<G: Group> Default for ShiftedKey<G> {
    fn default() -> Self {
        ShiftedKey(Mutex::new(None))
    }
}

impl<G: Group> Copies<G> {
    pub fn new(shifting: Shifting<G>) -> Self {
        Copies { count: shifting.copies(), unfinished: Mutex::new(Some(shifting)), finished: OnceLock::new() }
    }

    pub fn unfinished(&self) -> MutexGuard<'_, Option<Shifting<G>>> {
        self.unfinished.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
