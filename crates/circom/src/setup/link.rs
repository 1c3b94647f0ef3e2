//! Copy constraints between slices: the cycles of all the variables with one name are joined into one.

use std::collections::BTreeMap;

use rayon::prelude::*;
use tutti_circuit::{Cell, Link, SliceId};

use super::assemble::{Assembled, Crossing, Name};

/// A variable that other slices may have too.
#[derive(Clone, Copy)]
pub(super) struct Port {
    name: Name,
    slice: SliceId,
    first: Cell,
    last: Cell,
}

pub(super) fn ports<F: ark_ff::PrimeField>(slice: usize, assembled: &Assembled<F>) -> Vec<Port> {
    let mut ends = vec![None; assembled.template.variables as usize];
    for (cell, variable) in assembled.template.cells() {
        ends[variable as usize].get_or_insert([cell; 2])[1] = cell;
    }
    let port = |(&name, &variable)| {
        let [first, last] = ends[variable as usize].expect("a variable is made for a cell");
        Port { name, slice: slice as SliceId, first, last }
    };
    assembled.named.iter().map(port).collect()
}

/// Each slice's crossings, from each slice's ports. A name that is among the `aliases` stands for another.
pub(super) fn connect(ports: &[Vec<Port>], aliases: &BTreeMap<Name, Name>) -> Vec<Vec<Crossing>> {
    let mut crossings: Vec<_> = ports.iter().map(|_| Vec::new()).collect();
    let renamed = |port: &Port| Port { name: *aliases.get(&port.name).unwrap_or(&port.name), ..*port };
    let mut ports: Vec<_> = ports.iter().flatten().map(renamed).collect();
    ports.par_sort_unstable_by_key(|port| (port.name, port.slice, port.first));
    for copies in ports.chunk_by(|a, b| a.name == b.name).filter(|copies| copies.len() > 1) {
        // Each variable's cycle is cut after its last cell, which then leads to the next variable's first.
        for (index, port) in copies.iter().enumerate() {
            let next = &copies[(index + 1) % copies.len()];
            let link = Link { cell: port.last, successor: (next.slice, next.first) };
            crossings[port.slice as usize].push(Crossing { link, is_incoming: index > 0 });
        }
    }
    crossings
}
