//! Groups a circuit's constraints into runs that share few wires.
//!
//! circom numbers wires component by component, but writes all the linear constraints last. Sorting by highest wire
//! brings each component's constraints together again. A run then ends where the fewest wires would cross, which is
//! mostly between two large components. Lowering can neither remove a shared wire nor follow a constant through it.

use std::cmp::Reverse;

use rayon::prelude::*;

use crate::sum::Wire;

/// Bounds a run's memory where constraints are long, as `--O2` makes them.
const RUN_BYTES_MAX: u64 = 64 << 20;

pub(super) struct Sorter {
    /// Each constraint's highest wire, and its index.
    order: Vec<(Wire, u32)>,
    /// For each wire, the highest wire that shares a constraint with it.
    reaches: Vec<Wire>,
}

impl Sorter {
    pub fn new(wires: u32, constraints: u32) -> Self {
        Sorter { order: Vec::with_capacity(constraints as usize), reaches: vec![0; wires as usize] }
    }

    /// Takes the next constraint's wires. `None` if one is out of range.
    pub fn add(&mut self, wires: &[Wire]) -> Option<()> {
        let highest = wires.iter().copied().max().unwrap_or(0);
        for &wire in wires {
            let reach = self.reaches.get_mut(wire as usize)?;
            *reach = highest.max(*reach);
        }
        self.order.push((highest, self.order.len() as u32));
        Some(())
    }

    /// At least one run. `bytes` gives a constraint's length.
    pub fn into_runs(self, constraints_max: usize, bytes: impl Fn(u32) -> u64) -> Vec<Vec<u32>> {
        let Sorter { mut order, reaches } = self;
        let crossings = crossings(reaches);
        order.par_sort_unstable();
        let mut runs = Vec::new();
        let mut rest = &order[..];
        loop {
            let mut run_bytes = 0;
            let has_room = |&&(_, index): &&(Wire, u32)| {
                let is_full = run_bytes >= RUN_BYTES_MAX;
                run_bytes += bytes(index);
                !is_full
            };
            let longest = rest.iter().take(constraints_max).take_while(has_room).count();
            if longest == rest.len() {
                runs.push(rest);
                break;
            }
            let cost = |&length: &usize| {
                let (last, _) = rest[length - 1];
                let (next, _) = rest[length];
                (crossings[last as usize] + u32::from(last == next), Reverse(length))
            };
            let length = (longest.div_ceil(2)..=longest).min_by_key(cost).expect("a run has room for one constraint");
            runs.extend(rest.split_off(..length));
        }
        // In the sorted order, lowering would leave wires that no single row fixes, and batches would be far larger.
        let in_file_order = |run: &[(Wire, u32)]| {
            let mut indices: Vec<_> = run.iter().map(|&(_, index)| index).collect();
            indices.sort_unstable();
            indices
        };
        runs.into_par_iter().map(in_file_order).collect()
    }
}

/// For each wire, how many wires up to it reach beyond it.
fn crossings(reaches: Vec<Wire>) -> Vec<u32> {
    // Until the loop gets to a wire, its place counts the lower wires whose reach ends there.
    let mut counts = vec![0; reaches.len()];
    let mut open = 0;
    for (wire, reach) in reaches.into_iter().enumerate() {
        if reach as usize > wire {
            open += 1;
            counts[reach as usize] += 1;
        }
        open -= counts[wire];
        counts[wire] = open;
    }
    counts
}
