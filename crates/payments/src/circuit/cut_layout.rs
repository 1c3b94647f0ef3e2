//! The copies between slices, when the tree is cut.
//!
//! Ports that must be equal form a *cycle*, in which each links to the next. No port is in two cycles.
//! Only the links of the head and of the collectors depend on the size, so every size shares the other slices' keys.

use std::ops::Range;

use tutti_circuit::{Layout, Port, Ports, SliceId, Steps, Variable};

use super::LateSlices;
use super::layout::Kind;
use crate::gadgets::{Gates, Head, TUPLE_VALUES};
use crate::slices::Map;
use crate::{PaymentField, Role};

const HEAD: SliceId = 0;
/// Where the [slots' state](crate::design::slot_state) has the values that are public.
const PAYMENTS_HASH: usize = 0;
const FEES: usize = 4;
const DOMAIN: usize = 5;

type Cycle = Vec<Port>;

/// A circuit's templates.
pub(crate) struct CutKinds<F> {
    head: Kind<F>,
    collector: Kind<F>,
    tree: Kind<F>,
    slots: Kind<F>,
    plain: Option<Kind<F>>,
    /// Where the variables of the head's one step start, among those of its slice.
    head_offset: Variable,
    /// How many values a slot shares with its plain slice, and which of them are multipliers.
    claim: (usize, Range<usize>),
}

impl<F: PaymentField> CutKinds<F> {
    pub fn new<R: Gates<Field = F>>(late: &LateSlices<F>, slots: &Steps<F>, plain: Option<&R::Plain>) -> Self {
        let head = Kind::new(&late.head.0);
        CutKinds {
            head_offset: head.ports.shared[0][0] - late.head.0.step().shared[0],
            head,
            collector: Kind::new(&late.collector),
            tree: Kind::new(&late.tree.0),
            slots: Kind::new(slots),
            plain: plain.map(R::lay_out_plain).map(Kind::of),
            claim: (if plain.is_some() { R::CLAIM_VALUES } else { 0 }, R::MULTIPLIERS),
        }
    }

    pub fn layout(&self, map: &Map, head: &Head, size: usize, slice: SliceId) -> Layout<F> {
        let ends = |(slice, variable): Port| self.of(map.role(slice)).ends[&variable];
        let kind = self.of(map.role(slice));
        let mut links = Vec::with_capacity(kind.ends.len());
        let mut is_linked = vec![0_u64; (kind.template.variables as usize).div_ceil(64)];
        Wiring { kinds: self, map, head, size }.visit_cycles(slice, |cycle| {
            for (k, &port) in cycle.iter().enumerate().filter(|(_, port)| port.0 == slice && cycle.len() > 1) {
                let (word, bit) = (&mut is_linked[port.1 as usize / 64], 1 << (port.1 % 64));
                assert_eq!(*word & bit, 0, "a port of slice {slice} is in two cycles");
                *word |= bit;
                let next = *cycle.get(k + 1).unwrap_or(&cycle[0]);
                links.push(kind.ends[&port.1].link_to(next.0, ends(next)));
            }
        });
        links.shrink_to_fit();
        Layout { template: kind.template.clone(), links }
    }

    pub fn of(&self, role: Role) -> &Kind<F> {
        match role {
            Role::Head => &self.head,
            Role::Collector => &self.collector,
            Role::Tree => &self.tree,
            Role::Slots => &self.slots,
            Role::Signatures => self.plain.as_ref().expect("the map has plain slices only if the circuit does"),
        }
    }
}

/// The cycles of one size.
struct Wiring<'a, F> {
    kinds: &'a CutKinds<F>,
    map: &'a Map,
    head: &'a Head,
    size: usize,
}

impl<F: PaymentField> Wiring<'_, F> {
    /// Each cycle that passes through a slice, once, and perhaps some others. The slots have millions, so those take no memory.
    fn visit_cycles(&self, slice: SliceId, mut visit: impl FnMut(&[Port])) {
        let (slots, role) = (self.map.slots(slice), self.map.role(slice));
        let fed = match role {
            Role::Collector => slots.start..self.map.sizes[self.size].slots.clamp(slots.start, slots.end),
            _ => slots.clone(),
        };
        let mut cycles = Vec::new();
        match role {
            Role::Head => {
                cycles.extend(self.roots());
                cycles.extend(self.carried_after_the_seal());
                cycles.extend(self.map.tree_slices().flat_map(|slice| self.branches(slice)));
                cycles.extend(self.state_before(0));
                cycles.extend(self.map.sizes[..=self.size].iter().flat_map(|size| self.state_before(size.slots)));
            }
            Role::Collector => {
                cycles.extend(self.carried_after_the_seal());
                cycles.push(self.unfed_slots(slice, (fed.end - fed.start) as usize));
            }
            Role::Tree => {
                cycles.extend(self.carried_after_the_seal());
                cycles.extend(self.branches(slice));
                cycles.push(self.spare_branches(slice));
            }
            Role::Slots => cycles.extend([slots.start, slots.end].into_iter().flat_map(|slot| self.state_before(slot))),
            Role::Signatures => cycles.push(self.unfed_places(slice, (slots.end - slots.start) as usize)),
        }
        cycles.iter().for_each(|cycle| visit(cycle));
        for slot in fed {
            if role != Role::Collector {
                self.claim(slot).into_iter().flatten().for_each(|pair| visit(&pair));
            }
            if role != Role::Signatures {
                self.collected(slot).for_each(|pair| visit(&pair));
            }
        }
    }

    /// Each root is a public input, is hashed from the branches, and is hashed into the challenge.
    fn roots(&self) -> [Cycle; 2] {
        let Head { roots, claimed_roots, .. } = self.head;
        [0, 1].map(|k| vec![self.public(2 * k), self.in_head(roots[k]), self.in_head(claimed_roots[k])])
    }

    /// Carries the slots' state to a slot that starts a slice, or to the end of this size.
    ///
    /// Where some size ends, the slice before links to that size's exit, and the slice after to its return.
    fn state_before(&self, slot: u64) -> Vec<Cycle> {
        let ports = &self.kinds.slots.ports;
        let ending = self.map.sizes.iter().position(|size| size.slots == slot);
        let cycle = |k: usize| {
            let entering = || (self.map.slice_of(slot), ports.entering[k]);
            if slot == 0 {
                return match k {
                    PAYMENTS_HASH => {
                        let hashed = self.head.hashed.first().map(|&variable| self.in_head(variable));
                        [self.public(1), entering()].into_iter().chain(hashed).collect()
                    }
                    DOMAIN => vec![self.public(7), entering()],
                    _ => vec![self.in_head(self.head.first_clock[k - 1]), entering()],
                };
            }
            let leaving = (self.map.slice_of(slot - 1), ports.leaving[k]);
            let Some(size) = ending else { return vec![leaving, entering()] };
            let [exit, back] = self.head.switchboard[size].each_ref().map(|ports| self.in_head(ports[k]));
            if size < self.size {
                return vec![leaving, exit, entering(), back];
            }
            let public = match k {
                PAYMENTS_HASH => Some(self.public(3)),
                FEES => Some(self.public(8)),
                _ => None,
            };
            [leaving, exit, self.in_head(self.head.end[k])].into_iter().chain(public).collect()
        };
        (0..ports.entering.len()).map(cycle).collect()
    }

    /// Carries the challenge and the products from the head through the collectors and the tree slices, the entries'
    /// numbers through the tree slices, and the blobs' evaluation and any tally through the collectors.
    fn carried_after_the_seal(&self) -> Vec<Cycle> {
        let mut cycles = Vec::new();
        // Gives the ports that have the value at the end, which are no cycle yet.
        let mut carry = |k: usize, first: Port, slices: Range<SliceId>| {
            let mut equal = vec![first];
            for slice in slices {
                let ports = &self.kinds.of(self.map.role(slice)).ports;
                equal.push((slice, ports.entering[k]));
                if ports.leaving[k] != ports.entering[k] {
                    cycles.push(std::mem::replace(&mut equal, vec![(slice, ports.leaving[k])]));
                }
            }
            equal
        };
        let (collectors, tree_slices) = (self.map.collectors(), self.map.tree_slices());
        let products = self.head.products.carried();
        let [r, s, reads, writes] =
            std::array::from_fn(|k| carry(k, self.in_head(products[k]), collectors.start..tree_slices.end));
        let mut ends = vec![r, s, [reads, writes].concat()];
        carry(products.len(), self.in_head(self.head.first_number), tree_slices);
        if self.map.blobs {
            ends.push(carry(products.len(), self.public(4), collectors.clone()));
            let [sum, count, _, _] = std::array::from_fn(|k| {
                carry(products.len() + 1 + k, self.in_head(self.head.evaluation[k]), collectors.clone())
            });
            ends.extend([[sum, vec![self.public(5)]].concat(), [count, vec![self.public(6)]].concat()]);
        }
        if self.map.has_tally {
            let first = products.len() + 1 + self.head.evaluation.len();
            let results = [self.in_head(self.head.hashed[1]), self.public(9)];
            for (k, (&start, result)) in (first..).zip(self.head.tally.iter().zip(results)) {
                ends.push([carry(k, self.in_head(start), collectors.clone()), vec![result]].concat());
            }
        }
        cycles.extend(ends);
        cycles
    }

    /// Ties each branch of a tree slice to the head.
    fn branches(&self, slice: SliceId) -> Vec<Cycle> {
        let in_head = self.head.branches[self.map.branches(slice)].as_flattened();
        let own = self.kinds.tree.ports.shared.iter().flatten();
        own.zip(in_head).map(|(&own, &in_head)| vec![(slice, own), self.in_head(in_head)]).collect()
    }

    /// A tree slice's steps beyond the last branch are hashed into no challenge. So their entries must be untouched.
    fn spare_branches(&self, slice: SliceId) -> Cycle {
        let spare = &self.kinds.tree.ports.shared[self.map.branches(slice).len()..];
        self.zeros(slice, spare.iter().map(|shared| shared[2]))
    }

    /// A collector's rows that no slot of this size feeds must be padding, and have no record.
    fn unfed_slots(&self, slice: SliceId, fed: usize) -> Cycle {
        let slots = self.kinds.collector.ports.shared.iter().flat_map(|step| step.chunks(self.map.collected_values()));
        self.zeros(slice, slots.skip(fed).flat_map(|ports| &ports[..ports.len() - TUPLE_VALUES]).copied())
    }

    /// A plain slice's places that no slot feeds must add nothing to its sum, or they could cancel a forgery.
    fn unfed_places(&self, slice: SliceId, fed: usize) -> Cycle {
        let (values, multipliers) = self.kinds.claim.clone();
        if multipliers.is_empty() {
            return Cycle::new();
        }
        let places = self.kinds.of(Role::Signatures).ports.shared.iter().flat_map(|step| step.chunks(values));
        self.zeros(slice, places.skip(fed).flat_map(|ports| &ports[multipliers.clone()]).copied())
    }

    /// In any slice but the head, the gate of a public input's row holds its variable at zero.
    fn zeros(&self, slice: SliceId, variables: impl Iterator<Item = Variable>) -> Cycle {
        let zero = self.kinds.of(self.map.role(slice)).ports.public[0];
        [zero].into_iter().chain(variables).map(|variable| (slice, variable)).collect()
    }

    /// Ties a slot to its collector.
    fn collected(&self, slot: u64) -> impl Iterator<Item = [Port; 2]> {
        let collector = self.map.collector_of(slot);
        let theirs =
            nth(&self.kinds.collector.ports, self.map.collected_values(), slot - self.map.slots(collector).start);
        pairs((self.map.slice_of(slot), self.shared_by(slot).1), (collector, theirs))
    }

    /// Ties a slot to the plain slice that checks its signature, if there is one.
    fn claim(&self, slot: u64) -> Option<impl Iterator<Item = [Port; 2]>> {
        let plain = self.map.plain_slice_of(slot)?;
        let theirs =
            nth(&self.kinds.of(Role::Signatures).ports, self.kinds.claim.0, slot - self.map.slots(plain).start);
        Some(pairs((self.map.slice_of(slot), self.shared_by(slot).0), (plain, theirs)))
    }

    /// A slot's ports in its own slice: those for a plain slice, and those for a collector.
    fn shared_by(&self, slot: u64) -> (&[Variable], &[Variable]) {
        let (claim, place) = (self.kinds.claim.0, slot % u64::from(self.map.counts.per_slice));
        nth(&self.kinds.slots.ports, claim + self.map.collected_values(), place).split_at(claim)
    }

    fn public(&self, index: usize) -> Port {
        (HEAD, self.kinds.head.ports.public[index])
    }

    fn in_head(&self, variable: Variable) -> Port {
        (HEAD, self.kinds.head_offset + variable)
    }
}

/// The ports of a slice's slot at this place, if each slot shares so many values. A step may have several slots.
fn nth(ports: &Ports, values: usize, place: u64) -> &[Variable] {
    let (place, per_step) = (place as usize, ports.shared[0].len() / values);
    &ports.shared[place / per_step][place % per_step * values..][..values]
}

fn pairs(
    (slice, own): (SliceId, &[Variable]),
    (other, theirs): (SliceId, &[Variable]),
) -> impl Iterator<Item = [Port; 2]> {
    assert_eq!(own.len(), theirs.len(), "each port has a partner");
    own.iter().zip(theirs).map(move |(&own, &theirs)| [(slice, own), (other, theirs)])
}
