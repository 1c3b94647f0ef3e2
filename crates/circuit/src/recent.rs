//! Working something out once for each shared template, in a pass over a circuit's slices.

use std::collections::VecDeque;
use std::sync::Arc;

use ark_ff::PrimeField;

use crate::{Circuit, Template};

/// A value for each of the latest templates: as many as a circuit's slices share.
pub struct RecentTemplates<F, T> {
    known: VecDeque<(Arc<Template<F>>, T)>,
    count_max: usize,
}

impl<F: PrimeField, T> RecentTemplates<F, T> {
    /// With no values yet.
    pub fn new(circuit: &dyn Circuit<F>) -> Self {
        RecentTemplates { known: VecDeque::new(), count_max: circuit.footprint().shared_templates() }
    }

    /// The template's value, which `compute` gives if it is not known.
    pub fn get_or_insert_with(&mut self, template: &Arc<Template<F>>, compute: impl FnOnce() -> T) -> &T {
        if let Some(index) = self.known.iter().position(|(known, _)| Arc::ptr_eq(known, template)) {
            return &self.known[index].1;
        }
        if self.known.len() == self.count_max {
            self.known.pop_front();
        }
        self.known.push_back((template.clone(), compute()));
        &self.known[self.known.len() - 1].1
    }
}
