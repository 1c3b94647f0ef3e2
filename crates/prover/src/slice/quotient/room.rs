//! The working memory that a prover's runs share.
//!
//! A quotient that is half done holds more than twice the memory of a resting run, and two seldom are at once. So the
//! budget has room for few, and when one more is worked on, the one that was put aside longest ago loses its progress.
//! That costs NTTs, never an MSM.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use tutti_kernels::Scalar;

use super::Quotient;

pub(in crate::slice) struct Room<F: Scalar> {
    quotients_max: usize,
    /// The latest to be worked on is last.
    quotients: Mutex<VecDeque<Weak<Mutex<Quotient<F>>>>>,
}

/// A quotient that shares a [`Room`].
pub(in crate::slice) struct Tenant<F: Scalar> {
    room: Arc<Room<F>>,
    quotient: Arc<Mutex<Quotient<F>>>,
}

impl<F: Scalar> Room<F> {
    pub fn new(quotients_max: usize) -> Arc<Self> {
        Arc::new(Room { quotients_max, quotients: Mutex::default() })
    }
}

impl<F: Scalar> Tenant<F> {
    pub fn new(room: Arc<Room<F>>, quotient: Quotient<F>) -> Self {
        Tenant { room, quotient: Arc::new(Mutex::new(quotient)) }
    }

    /// The quotient, for a use that needs no working memory.
    pub fn visit(&self) -> MutexGuard<'_, Quotient<F>> {
        self.quotient.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The quotient, with room to work on it.
    pub fn occupy(&self) -> MutexGuard<'_, Quotient<F>> {
        let mut quotients = self.room.quotients.lock().unwrap_or_else(PoisonError::into_inner);
        let own = Arc::downgrade(&self.quotient);
        quotients.retain(|other| other.strong_count() > 0 && !other.ptr_eq(&own));
        quotients.push_back(own);
        let excess = quotients.len().saturating_sub(self.room.quotients_max);
        for other in quotients.drain(..excess).filter_map(|other| other.upgrade()) {
            // One that is locked is being worked on by another thread, which is its caller's to budget for.
            if let Ok(mut other) = other.try_lock() {
                other.shed();
            }
        }
        drop(quotients);
        self.visit()
    }
}
