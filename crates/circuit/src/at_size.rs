//! One size of a circuit, as a circuit of its own.

use ark_ff::PrimeField;
use bytes::Bytes;

use crate::{
    BatchError, Circuit, Example, Footprint, Layout, Link, NoWitness, Shape, SliceId, Split, Unavailable, Witness,
};

/// One size of a circuit, as a circuit of its own: what that size's verifying key commits to.
pub struct AtSize<'a, F> {
    whole: &'a dyn Circuit<F>,
    active: u32,
}

impl<'a, F: PrimeField> AtSize<'a, F> {
    /// Each size of `whole`, the smallest first.
    pub fn all(whole: &'a dyn Circuit<F>) -> Vec<Self> {
        whole.sizes().iter().map(|size| AtSize { whole, active: size.active }).collect()
    }

    /// The size with so many active slices, if `whole` has one.
    pub fn new(whole: &'a dyn Circuit<F>, active: usize) -> Option<Self> {
        whole.sizes().position(active).map(|_| AtSize { whole, active: active as u32 })
    }

    /// A slice's links, if they are not those that it has in the whole circuit.
    pub fn other_links(&self, slice: SliceId) -> Result<Option<Vec<Link>>, Unavailable> {
        if self.active == self.whole.shape().active { Ok(None) } else { self.whole.links_at(self.active, slice) }
    }
}

impl<F: PrimeField> Circuit<F> for AtSize<'_, F> {
    fn shape(&self) -> Shape {
        Shape { active: self.active, ..self.whole.shape() }
    }

    fn layout(&self, slice: SliceId) -> Result<Layout<F>, Unavailable> {
        let Layout { template, links } = self.whole.layout(slice)?;
        Ok(Layout { template, links: self.other_links(slice)?.unwrap_or(links) })
    }

    fn footprint(&self) -> Footprint {
        self.whole.footprint()
    }

    fn batch_bytes_max(&self) -> usize {
        self.whole.batch_bytes_max()
    }

    fn split(&self, batch: &Bytes) -> Result<Split<F>, BatchError> {
        self.whole.split(batch)
    }

    fn witness(&self, slice: SliceId, input: &[u8]) -> Result<Witness<F>, NoWitness> {
        self.whole.witness(slice, input)
    }

    fn example(&self, slice: SliceId) -> Result<Example, Unavailable> {
        self.whole.example(slice)
    }
}
