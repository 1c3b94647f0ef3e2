//! The working memory that a prover's runs share.
//!
//! A half-done quotient holds more than twice the memory of a resting run, and a worker seldom has two at once. So the
//! budget has room for only a few. When one more is worked on, the one that was put aside longest ago loses its
//! progress. That costs NTTs, never an MSM.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use tutti_kernels::Scalar;

use super::Quotient;
use crate::slice::Slice;
use crate::slice::budget::Plan;

pub(in crate::slice) struct Room<F: Scalar> {
    plan: Plan,
    /// How many runs are alive.
    tenants: AtomicUsize,
    /// Those that may hold working memory. The latest to be worked on is last.
    occupants: Mutex<Occupants<F>>,
}

type Occupants<F> = VecDeque<Weak<Mutex<Quotient<F>>>>;

/// A run's quotient, in its prover's [`Room`].
pub(in crate::slice) struct Tenant<F: Scalar> {
    room: Arc<Room<F>>,
    quotient: Arc<Mutex<Quotient<F>>>,
}

impl<F: Scalar> Room<F> {
    pub fn new(plan: Plan) -> Arc<Self> {
        Arc::new(Room { plan, tenants: AtomicUsize::new(0), occupants: Mutex::default() })
    }

    /// Whether a quotient must hold as little as it can, and pay for that in NTTs.
    pub fn is_short(&self) -> bool {
        self.tenants.load(Ordering::Relaxed) > self.plan.roomy_runs_max
    }

    fn occupants(&self) -> MutexGuard<'_, Occupants<F>> {
        self.occupants.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<F: Scalar> Tenant<F> {
    pub fn new(slice: Arc<Slice<F>>) -> Self {
        let room = slice.room.clone();
        if room.tenants.fetch_add(1, Ordering::Relaxed) == room.plan.roomy_runs_max {
            // The others may have spread into this run's memory.
            evict(&mut room.occupants(), 0);
        }
        Tenant { room, quotient: Arc::new(Mutex::new(Quotient::new(slice))) }
    }

    /// The quotient, for a use that needs no working memory.
    pub fn visit(&self) -> MutexGuard<'_, Quotient<F>> {
        self.quotient.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The quotient, with room to work on it.
    pub fn occupy(&self) -> MutexGuard<'_, Quotient<F>> {
        let (mut occupants, own) = (self.room.occupants(), Arc::downgrade(&self.quotient));
        occupants.retain(|other| other.strong_count() > 0 && !other.ptr_eq(&own));
        occupants.push_back(own);
        evict(&mut occupants, self.room.plan.quotients_max);
        drop(occupants);
        self.visit()
    }
}

impl<F: Scalar> Drop for Tenant<F> {
    fn drop(&mut self) {
        self.room.tenants.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Takes the working memory of all but the latest `kept`.
fn evict<F: Scalar>(occupants: &mut Occupants<F>, kept: usize) {
    for quotient in occupants.drain(..occupants.len().saturating_sub(kept)).filter_map(|weak| weak.upgrade()) {
        // A locked one is in use on another thread. A caller that works on several at once must budget for them.
        if let Ok(mut quotient) = quotient.try_lock() {
            quotient.shed();
        }
    }
}
