//! A run starts with the whole circuit's links, and learns its batch's size with the first challenge. No task reads a
//! link before that.

use std::sync::Arc;

use tutti_circuit::{AtSize, Circuit, Layout};
use tutti_kernels::Scalar;

use super::{ComputeError, SliceRun};
use crate::Curve;
use crate::slice::memory::loaded::LoadedSlice;

/// The size whose links a run has, and what it takes to give the run those of another.
pub(in crate::slice) struct RunSize<F: Scalar> {
    circuit: Arc<dyn Circuit<F>>,
    in_whole: Arc<LoadedSlice<F>>,
    /// The active slices of a smaller size, or `None` for the whole circuit.
    smaller: Option<u32>,
}

impl<F: Scalar> RunSize<F> {
    pub fn whole(circuit: Arc<dyn Circuit<F>>, in_whole: Arc<LoadedSlice<F>>) -> Self {
        RunSize { circuit, in_whole, smaller: None }
    }

    fn load(&self, smaller: Option<u32>) -> Result<Arc<LoadedSlice<F>>, ComputeError> {
        let Some(active) = smaller else { return Ok(self.in_whole.clone()) };
        let LoadedSlice { fixed, template, .. } = &*self.in_whole;
        let size = AtSize::new(&*self.circuit, active as usize).filter(|_| fixed.id < active);
        let Some(links) = size.ok_or(ComputeError::UnknownSize { active })?.other_links(fixed.id)? else {
            return Ok(self.in_whole.clone());
        };
        let layout = Layout { template: fixed.tables().template.clone(), links };
        Ok(Arc::new(LoadedSlice::new(template.clone(), fixed.id, &layout)))
    }
}

impl<C: Curve> SliceRun<C> {
    /// Takes the links of the size that the first challenge names.
    pub(super) fn set_size(&mut self, smaller: Option<u32>) -> Result<(), ComputeError> {
        if smaller != self.size.smaller {
            let loaded = self.size.load(smaller)?;
            self.size.smaller = smaller;
            self.slice.fixed = loaded.fixed.clone();
            self.lease.move_to(loaded);
            self.product = None;
        }
        Ok(())
    }
}
