//! Every tie that docs/internals/cut-tree.md relies on is in the links of each size. The list is made by walking the slices in
//! order, and shares none of the layout's arithmetic.

use std::collections::HashMap;

use ark_bls12_381::Fr;
use tutti_circuit::{AtSize, Circuit, Port, Ports, Variable};

use super::CUT;
use crate::gadgets::TUPLE_VALUES;
use crate::{Cut, Design, Params, PaymentField, Payments, Role, Rollup};

/// Each linked port, and the port that stands for its cycle.
fn cycles<F: PaymentField>(size: &AtSize<F>) -> HashMap<Port, Port> {
    let layouts = Vec::from_iter((0..size.shape().active).map(|slice| size.layout(slice).unwrap()));
    let port = |(slice, cell)| (slice, layouts[slice as usize].template.variable(cell));
    let mut next = HashMap::new();
    for (slice, layout) in (0..).zip(&layouts) {
        for link in &layout.links {
            assert_eq!(next.insert(port((slice, link.cell)), port(link.successor)), None, "a port has two links");
        }
    }
    let mut cycles = HashMap::new();
    for first in Vec::from_iter(next.keys().copied()) {
        let mut port = first;
        while let Some(successor) = next.remove(&port) {
            cycles.insert(std::mem::replace(&mut port, successor), first);
        }
        assert_eq!(port, first, "a cycle does not close");
    }
    cycles
}

/// The pairs of ports that must be equal, if so many slices are active.
fn needed<R: Design>(circuit: &Payments<R>, active: u32) -> Vec<(Port, Port)> {
    let (kinds, (head_steps, head)) = (circuit.cut_kinds.get().unwrap(), &circuit.cut_parts().unwrap().1.head);
    let ports = |role| &kinds.of(role).ports;
    let slices = |role| (0..active).filter(move |&slice| circuit.role(slice) == role);
    let public = |k: usize| (0, ports(Role::Head).public[k]);
    let zero_beside = |(slice, _): Port| (slice, ports(circuit.role(slice)).public[0]);
    let of_head: HashMap<_, _> = head_steps.step().shared.iter().zip(&ports(Role::Head).shared[0]).collect();
    let in_head = |variable: Variable| (0, *of_head[&variable]);
    let shared = |role| {
        let of = |slice| ports(role).shared.iter().flatten().map(move |&variable| (slice, variable));
        Vec::from_iter(slices(role).flat_map(of))
    };

    let mut pairs = Vec::new();
    let mut carry = |mut port: Port, k: usize, roles: &[Role]| {
        for slice in roles.iter().flat_map(|&role| slices(role)) {
            let Ports { entering, leaving, .. } = ports(circuit.role(slice));
            pairs.push((std::mem::replace(&mut port, (slice, leaving[k])), (slice, entering[k])));
        }
        port
    };
    let mut ends = Vec::new();
    let domain = R::CARRIES_DOMAIN.then(|| public(7));
    for (k, first) in
        [public(1)].into_iter().chain(head.first_clock.iter().copied().map(in_head)).chain(domain).enumerate()
    {
        ends.push((carry(first, k, &[Role::Slots]), in_head(head.end[k])));
    }
    let [_, _, reads, writes] =
        [0, 1, 2, 3].map(|k| carry(in_head(head.products.carried()[k]), k, &[Role::Collector, Role::Tree]));
    carry(in_head(head.first_number), 4, &[Role::Tree]);
    if circuit.has_blobs() {
        carry(public(4), 4, &[Role::Collector]);
        let [sum, count, ..] = [0, 1, 2, 3].map(|k| carry(in_head(head.evaluation[k]), 5 + k, &[Role::Collector]));
        ends.extend([(sum, public(5)), (count, public(6))]);
    }
    if R::HAS_TALLY {
        let [timings_hash, bridge_value] = [0, 1].map(|k| carry(in_head(head.tally[k]), 9 + k, &[Role::Collector]));
        ends.extend([(timings_hash, in_head(head.hashed[1])), (bridge_value, public(9))]);
        ends.extend([(public(1), in_head(head.hashed[0])), (in_head(head.end[4]), public(8))]);
    }
    pairs.extend(ends.into_iter().chain([(reads, writes), (in_head(head.end[0]), public(3))]));
    for roots in [head.roots, head.claimed_roots] {
        pairs.extend(roots.map(in_head).into_iter().zip([public(0), public(2)]));
    }

    let branches = shared(Role::Tree);
    let (used, spare) = branches.split_at(head.branches.as_flattened().len());
    pairs.extend(used.iter().copied().zip(head.branches.as_flattened().iter().copied().map(in_head)));
    pairs.extend(spare.as_chunks().0.iter().map(|&[_, _, times, _]| (times, zero_beside(times))));

    let (slots, collected) = (shared(Role::Slots), shared(Role::Collector));
    let before_tuples = 1 + usize::from(circuit.has_blobs()) + 3 * usize::from(R::HAS_TALLY);
    let mut collected = collected.chunks(before_tuples + TUPLE_VALUES);
    for slot in slots.chunks(ports(Role::Slots).shared[0].len() / R::SLOTS_PER_STEP as usize) {
        pairs.extend(slot.iter().rev().copied().zip(collected.next().unwrap().iter().rev().copied()));
    }
    pairs.extend(collected.flat_map(|unfed| &unfed[..before_tuples]).map(|&port| (port, zero_beside(port))));
    pairs
}

fn assert_tied<R: Design>(circuit: &Payments<R>) {
    for size in AtSize::all(circuit) {
        let (cycles, active) = (cycles(&size), size.shape().active);
        let cycle = |port: Port| *cycles.get(&port).unwrap_or(&port);
        for (from, to) in needed(circuit, active) {
            assert_eq!(cycle(from), cycle(to), "with {active} slices, {from:?} is not tied to {to:?}");
        }

        // Each slot's whole claim goes to one place of a plain slice, in order. Any other place's multipliers are zero.
        if circuit.signatures.is_none() {
            continue;
        }
        let ports = |role| &circuit.cut_kinds.get().unwrap().of(role).ports;
        let each = |role, values: usize| {
            let of = move |slice| {
                let claims = ports(role).shared.iter().flat_map(move |step| step.chunks(values));
                claims.map(move |ports| (slice, Vec::from_iter(ports.iter().map(|&port| cycle((slice, port))))))
            };
            (0..active).filter(move |&slice| circuit.role(slice) == role).flat_map(of)
        };
        let mut slots = each(Role::Slots, ports(Role::Slots).shared[0].len() / R::SLOTS_PER_STEP as usize).peekable();
        for (slice, place) in each(Role::Signatures, R::CLAIM_VALUES) {
            if slots.next_if(|(_, slot)| slot[..R::CLAIM_VALUES] == place).is_none() {
                let is_zero = |&port: &Port| port == cycle((slice, ports(Role::Signatures).public[0]));
                assert!(place[R::MULTIPLIERS].iter().all(is_zero), "slice {slice} has a free place");
            }
        }
        assert_eq!(slots.next(), None, "no plain slice checks this slot");
    }
}

#[test]
fn each_size_has_every_tie_across_several_collectors() {
    for (blobs, hash_slices) in [(true, 1), (false, 1), (true, 0), (false, 0)] {
        let (cut, hash_slices) = (Some(Cut { entries_log2: 8, ..CUT }), Some(hash_slices));
        let params =
            Params { per_slice: Some(2), hash_slices, blobs, cut, sizes: 4, ..Params::new(15, 2048, Some(2401)) };
        let circuit = Payments::<Fr>::new(params).unwrap();
        // So the smallest size feeds some collectors nothing.
        assert!(circuit.cut_parts().unwrap().0.collectors().len() >= 3);
        assert_tied(&circuit);
    }
}

#[test]
fn each_size_of_rollup_has_every_tie_across_several_collectors() {
    let cut = Some(Cut { entries_log2: 8, ..CUT });
    let params = Params { per_slice: Some(4), cut, sizes: 4, ..Params::new(15, 1024, Some(1201)).for_rollup() };
    let circuit = Rollup::new(params).unwrap();
    assert!(circuit.cut_parts().unwrap().0.collectors().len() >= 3);
    assert_tied(&circuit);
}
