//! The copies between slices: the checkpoint from each slot to the next, each signature's claim to its plain slice, and
//! each record to its binding slice.
//!
//! A full-size circuit has 200,000 such copies, and a worker needs only those of its own slices. So a slice's links
//! are worked out when they are asked for. Each copy ties just two ports, and each of the two links to the other.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use tutti_circuit::{Ends, Layout, Link, Ports, SliceId, Steps, Template, Variable, connect};

use crate::gadgets::{CARRIED_COUNT, SHARED_PER_SLOT};
use crate::{Arrangement, PaymentField};

/// What all the slices of one kind have in common.
pub(crate) struct Kind<F> {
    pub template: Arc<Template<F>>,
    pub ports: Ports,
    pub ends: FxHashMap<Variable, Ends>,
}

impl<F: PaymentField> Kind<F> {
    pub fn new(steps: &Steps<F>) -> Self {
        Self::of(steps.lay_out())
    }

    pub fn of((template, ports): (Template<F>, Ports)) -> Self {
        let Ports { public, entering, leaving, shared, .. } = &ports;
        let ends = template.ends([public, entering, leaving].into_iter().chain(shared).flatten().copied());
        Kind { template: Arc::new(template), ports, ends: ends.into_iter().collect() }
    }

    /// The links from some of this kind's ports, each to the port at the same place in `to`.
    fn links(&self, from: &[Variable], (slice, other, to): (SliceId, &Self, &[Variable])) -> Vec<Link> {
        assert_eq!(from.len(), to.len(), "each port has a partner");
        from.iter().zip(to).map(|(from, to)| self.ends[from].link_to(slice, other.ends[to])).collect()
    }
}

/// A circuit's templates.
pub(crate) struct Kinds<F> {
    /// That of the hash slices, or of the slices with whole payments.
    pub slots: Kind<F>,
    pub plain: Option<Kind<F>>,
    pub binding: Option<Kind<F>>,
}

impl<F: PaymentField> Kinds<F> {
    pub fn layout(&self, arrangement: &Arrangement, slice: SliceId) -> Layout<F> {
        match (&self.binding, &self.plain) {
            (Some(binding), _) if arrangement.is_binding(slice) => self.binding_layout(binding, arrangement, slice),
            (_, Some(plain)) if arrangement.is_plain(slice) => self.plain_layout(plain, arrangement, slice),
            _ => self.slots_layout(arrangement, slice),
        }
    }

    fn slots_layout(&self, arrangement: &Arrangement, slice: SliceId) -> Layout<F> {
        let slots = &self.slots;
        let mut links = self.checkpoint_links(arrangement, slice);
        for slot in arrangement.payments(slice) {
            let (claim, record) = self.shared_by(arrangement, slot);
            if let Some((plain, plain_slice)) = self.plain.as_ref().zip(arrangement.plain_slice_of(slice)) {
                let checked = &plain.ports.shared[(slot - arrangement.payments(plain_slice).start) as usize];
                links.extend(slots.links(claim, (plain_slice, plain, checked)));
            }
            if let Some(binding) = &self.binding {
                let binding_slice = arrangement.binding_slice_of(slot);
                links.extend(slots.links(record, (binding_slice, binding, record_ports(binding, arrangement, slot))));
            }
        }
        Layout { template: slots.template.clone(), links }
    }

    fn plain_layout(&self, plain: &Kind<F>, arrangement: &Arrangement, slice: SliceId) -> Layout<F> {
        let mut links = Vec::new();
        for (slot, checked) in arrangement.payments(slice).zip(&plain.ports.shared) {
            let (claim, _) = self.shared_by(arrangement, slot);
            links.extend(plain.links(checked, (arrangement.slice_of(slot), &self.slots, claim)));
        }
        Layout { template: plain.template.clone(), links }
    }

    fn binding_layout(&self, binding: &Kind<F>, arrangement: &Arrangement, slice: SliceId) -> Layout<F> {
        let mut layout = among_themselves(binding, arrangement).swap_remove(slice as usize);
        if slice == 0 {
            layout.links.extend(self.first_checkpoint_links(arrangement));
            layout.links.extend(self.last_checkpoint_links(arrangement));
        }
        for slot in arrangement.payments(slice) {
            let (_, record) = self.shared_by(arrangement, slot);
            let made = (arrangement.slice_of(slot), &self.slots, record);
            layout.links.extend(binding.links(record_ports(binding, arrangement, slot), made));
        }
        layout
    }

    /// A slot's ports in its own slice: those for a plain slice, and those for a binding slice. Either may be empty.
    fn shared_by(&self, arrangement: &Arrangement, slot: u64) -> (&[Variable], &[Variable]) {
        let shared = &self.slots.ports.shared[(slot % u64::from(arrangement.per_slice)) as usize];
        shared.split_at(shared.len() - if self.binding.is_some() { SHARED_PER_SLOT } else { 0 })
    }

    /// Ties a slice's checkpoints to those of its neighbours, and the batch's first and last to the public inputs.
    fn checkpoint_links(&self, arrangement: &Arrangement, slice: SliceId) -> Vec<Link> {
        let kind = &self.slots;
        let Ports { entering, leaving, .. } = &kind.ports;
        let (head, [first, last]) = self.public_checkpoints();
        let payments = arrangement.payments(slice);
        let mut links = Vec::new();
        if slice == 0 {
            links.extend(self.first_checkpoint_links(arrangement));
        }
        if payments.start == 0 {
            links.extend(kind.links(entering, (0, head, first)));
        } else {
            links.extend(kind.links(entering, (arrangement.slice_of(payments.start - 1), kind, leaving)));
        }
        if slice == 0 {
            links.extend(self.last_checkpoint_links(arrangement));
        }
        if payments.end == arrangement.slots() {
            links.extend(kind.links(leaving, (0, head, last)));
        } else {
            links.extend(kind.links(leaving, (arrangement.slice_of(payments.end), kind, entering)));
        }
        links
    }

    /// Slice 0's links to the checkpoint that enters the first slot.
    fn first_checkpoint_links(&self, arrangement: &Arrangement) -> Vec<Link> {
        let (head, [first, _]) = self.public_checkpoints();
        head.links(first, (arrangement.slice_of(0), &self.slots, &self.slots.ports.entering))
    }

    /// Slice 0's links to the checkpoint that leaves the last slot.
    fn last_checkpoint_links(&self, arrangement: &Arrangement) -> Vec<Link> {
        let (head, [_, last]) = self.public_checkpoints();
        head.links(last, (arrangement.slice_of(arrangement.slots() - 1), &self.slots, &self.slots.ports.leaving))
    }

    /// Slice 0's kind, with its ports for the batch's first checkpoint and for its last.
    fn public_checkpoints(&self) -> (&Kind<F>, [&[Variable]; 2]) {
        let head = self.binding.as_ref().unwrap_or(&self.slots);
        (head, [&head.ports.public[..2], &head.ports.public[2..4]])
    }
}

/// A slot's ports in its binding slice. Each step there takes the slots of one other slice.
fn record_ports<'a, F>(binding: &'a Kind<F>, arrangement: &Arrangement, slot: u64) -> &'a [Variable] {
    let place = (slot % arrangement.slots_per_binding_slice()) as usize;
    let per_step = arrangement.per_slice as usize;
    &binding.ports.shared[place / per_step][place % per_step * SHARED_PER_SLOT..][..SHARED_PER_SLOT]
}

/// The binding's slices, with the copies that leave no binding slice.
fn among_themselves<F: PaymentField>(binding: &Kind<F>, arrangement: &Arrangement) -> Vec<Layout<F>> {
    let (ports, slices) = (&binding.ports, arrangement.binding_slices);
    let mut copies: Vec<_> = (0..ports.first.len()).flat_map(|k| ports.copies(k, slices)).collect();

    // The last slice may have a few steps that no slot feeds. A prover could put any record there, so they are tied
    // to the count's start, which is zero.
    let last = slices - 1;
    let slots = arrangement.payments(last);
    let steps_fed = ((slots.end - slots.start) / u64::from(arrangement.per_slice)) as usize;
    let zero = (last, ports.first[CARRIED_COUNT]);
    copies.extend(ports.shared[steps_fed..].iter().flatten().map(|&spare| [zero, (last, spare)]));
    connect(&vec![binding.template.clone(); slices as usize], &copies)
}
