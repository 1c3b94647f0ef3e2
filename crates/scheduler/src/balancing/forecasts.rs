//! The forecasts that one plan goes by. A small batch has few of a large fleet's workers, so each is made only if it is needed.

use std::cell::OnceCell;
use std::ops::{Index, IndexMut};

use super::Forecast;
use crate::workers::WorkerId;

pub(crate) struct Forecasts<'a> {
    /// The workers that have runs of the batch, in order.
    own: Vec<WorkerId>,
    /// By worker.
    made: Vec<OnceCell<Box<Forecast>>>,
    make: Box<dyn Fn(WorkerId) -> Forecast + 'a>,
}

impl<'a> Forecasts<'a> {
    pub fn new(workers: usize, own: Vec<WorkerId>, make: impl Fn(WorkerId) -> Forecast + 'a) -> Self {
        Forecasts { own, made: vec![OnceCell::new(); workers], make: Box::new(make) }
    }

    /// Those of the workers that have runs of the batch.
    pub fn own(&self) -> impl Iterator<Item = (WorkerId, &Forecast)> {
        self.own.iter().map(|&id| (id, &self[id]))
    }

    pub fn is_own(&self, id: WorkerId) -> bool {
        self.own.binary_search(&id).is_ok()
    }

    /// Those of the whole fleet.
    pub fn all(&self) -> impl Iterator<Item = (WorkerId, &Forecast)> {
        (0..self.made.len() as u32).map(WorkerId).map(|id| (id, &self[id]))
    }
}

impl Index<WorkerId> for Forecasts<'_> {
    type Output = Forecast;
    fn index(&self, id: WorkerId) -> &Forecast {
        self.made[id.index()].get_or_init(|| (self.make)(id).into())
    }
}

/// A worker whose forecast is changed has a part in the batch from then on.
impl IndexMut<WorkerId> for Forecasts<'_> {
    fn index_mut(&mut self, id: WorkerId) -> &mut Forecast {
        if let Err(place) = self.own.binary_search(&id) {
            self.own.insert(place, id);
        }
        let _ = self.index(id);
        self.made[id.index()].get_mut().expect("it has just been made")
    }
}
