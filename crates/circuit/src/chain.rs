//! The common shape of a rollup's circuit: the same [`Steps`] in every slice, with a state passed from each to the next.

use std::sync::{Arc, OnceLock};

use ark_ff::PrimeField;

use crate::{Layout, Link, Shape, ShapeError, Size, SizedLayouts, Sizes, SliceId, Step, Steps, connect};

/// A step, repeated through every active slice. The public inputs are the first state, the last, and then any
/// [`BatchValues`](crate::BatchValues).
pub struct Chain<F> {
    steps: Steps<F>,
    shape: Shape,
    sizes: Sizes,
    layouts: OnceLock<SizedLayouts<F>>,
}

impl<F: PrimeField> Chain<F> {
    /// Runs `steps_per_slice` steps in each of the first `active` slices. The rows are laid out on first use.
    ///
    /// # Panics
    /// If the step's state is not as [`Step`] says, or if it reserves public inputs.
    pub fn new(
        step: Step<F>,
        steps_per_slice: u32,
        rows_log2: u32,
        slices: u32,
        active: u32,
    ) -> Result<Self, ShapeError> {
        assert_eq!(step.batch.reserved, 0, "a chain would tie reserved public inputs to nothing");
        let steps = Steps::new(step, steps_per_slice);
        let shape = Shape { rows_log2, slices, active, public_inputs: steps.public_inputs() }.checked()?;
        let sizes = Sizes::one(size(&steps, active));
        Ok(Chain { steps: steps.within(rows_log2)?, shape, sizes, layouts: OnceLock::new() })
    }

    /// The same chain with `count` sizes. A size may end after any slice, and its capacity counts steps.
    pub fn with_sizes(self, count: u32) -> Result<Self, ShapeError> {
        let sizes = Sizes::choose((1..=self.shape.active).map(|active| size(&self.steps, active)), count)?;
        Ok(Chain { sizes, layouts: OnceLock::new(), ..self })
    }

    /// For [`Circuit::shape`](crate::Circuit::shape).
    pub fn shape(&self) -> Shape {
        self.shape
    }

    /// For [`Circuit::layout`](crate::Circuit::layout).
    pub fn layout(&self, slice: SliceId) -> Layout<F> {
        self.layouts().layout(slice)
    }

    /// For [`Circuit::sizes`](crate::Circuit::sizes).
    pub fn sizes(&self) -> &Sizes {
        &self.sizes
    }

    /// For [`Circuit::links_at`](crate::Circuit::links_at).
    pub fn links_at(&self, active: u32, slice: SliceId) -> Option<Vec<Link>> {
        self.layouts().links_at(active, slice)
    }

    /// The steps of each slice, which make its witness.
    pub fn steps(&self) -> &Steps<F> {
        &self.steps
    }

    fn layouts(&self) -> &SizedLayouts<F> {
        self.layouts.get_or_init(|| {
            let (template, ports) = self.steps.lay_out();
            let template = Arc::new(template);
            SizedLayouts::new(&self.sizes, |active| {
                let copies = (0..ports.first.len()).flat_map(|k| ports.copies(k, active));
                connect(&vec![template.clone(); active as usize], &copies.collect::<Vec<_>>())
            })
        })
    }
}

fn size<F: PrimeField>(steps: &Steps<F>, active: u32) -> Size {
    Size { active, capacity: u64::from(active) * u64::from(steps.count()) }
}
