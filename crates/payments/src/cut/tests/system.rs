//! One size of a circuit as its key sees it: gates, and wires that copies make equal. It knows nothing of steps.

use std::collections::{BTreeMap, BTreeSet};

use ark_bls12_381::Fr;
use ark_ff::{AdditiveGroup, Field, PrimeField, Zero};
use num_bigint::BigUint;
use tutti_circuit::{Gate, Layout, Port, SliceId, UNUSED, scaled};

/// Some variables that copies make equal, in any slices.
pub type Wire = usize;

#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub slice: SliceId,
    /// Without the step's number.
    pub label: &'a str,
    pub gate: &'a Gate<Fr>,
    pub wires: [Wire; 3],
    /// The wire of its newest variable: its result, if it has one.
    pub newest: Wire,
}

#[derive(Clone)]
pub struct System<'a> {
    /// All but those of the public inputs, and those with no gate.
    pub rows: Vec<Row<'a>>,
    /// The two ends of every link, the untied ones too.
    pub links: Vec<[Port; 2]>,
    wires: Vec<Wire>,
    /// Where each slice's variables start in `wires`.
    starts: Vec<usize>,
}

impl<'a> System<'a> {
    /// Each `untied` port is taken out of its cycle, whose other ports stay equal.
    pub fn new(layouts: &'a [Layout<Fr>], untied: &[Port]) -> Self {
        let mut starts = vec![0];
        let mut links = Vec::new();
        for (slice, Layout { template, links: own }) in (0..).zip(layouts) {
            starts.push(starts[slice as usize] + template.variables as usize);
            let port = |(slice, cell)| (slice, layouts[slice as usize].template.variable(cell));
            links.extend(own.iter().map(|link| [(slice, link.cell), link.successor].map(port)));
        }
        let index = |(slice, variable): Port| starts[slice as usize] + variable as usize;
        let next: BTreeMap<Port, Port> = links.iter().map(|&[from, to]| (from, to)).collect();
        assert_eq!(next.len(), links.len(), "a port has two links");
        assert!(next.keys().eq(BTreeSet::from_iter(next.values())), "the links leave no permutation");

        let mut wires = Vec::from_iter(0..starts[layouts.len()]);
        for &port in next.keys().filter(|port| !untied.contains(port)) {
            let cycle = std::iter::successors(Some(port), |at| Some(next[at]).filter(|&next| next != port));
            wires[index(port)] = cycle.filter(|port| !untied.contains(port)).map(index).min().unwrap();
        }
        let mut rows = Vec::new();
        for (slice, Layout { template, .. }) in (0..).zip(layouts) {
            for (number, row) in (0..).zip(&template.rows) {
                let (gate, label) = (&template.gates[row.gate as usize], template.label(number));
                let label = label.split_once(": ").map_or(label, |(_step, label)| label);
                let wire = |variable| wires[index((slice, variable))];
                if *gate != Gate::ZERO && (slice, label) != (0, "public inputs") {
                    let newest = wire(row.wires.into_iter().max().unwrap_or(UNUSED));
                    rows.push(Row { slice, label, gate, wires: row.wires.map(wire), newest });
                }
            }
        }
        // The head's rows come last, but for its constants, so that none is solved for an operand from another slice.
        rows.sort_by_key(|row| row.slice == 0 && row.label != "starts");
        System { rows, links, wires, starts }
    }

    pub fn wire(&self, (slice, variable): Port) -> Wire {
        self.wires[self.starts[slice as usize] + variable as usize]
    }

    pub fn nothing_known(&self) -> Vec<Option<Fr>> {
        vec![None; self.wires.len()]
    }

    /// Works out every wire that follows from the known ones, a row at a time.
    pub fn propagate(&self, known: &mut [Option<Fr>]) {
        let mut open = Vec::from_iter(&self.rows);
        loop {
            let before = open.len();
            open.retain(|row| !row.solve(known));
            if open.len() == before {
                return;
            }
        }
    }

    /// Which wires of a `witness` a prover cannot change and still have the same values on the `given` ones,
    /// unless it finds a collision of the hash.
    pub fn fixed_by(&self, given: &[Wire], witness: &[Fr]) -> Vec<Option<Fr>> {
        let mut known = self.nothing_known();
        given.iter().for_each(|&wire| known[wire] = Some(witness[wire]));
        let mut made_by = vec![None; known.len()];
        self.rows.iter().rev().for_each(|row| made_by[row.newest] = Some(row));
        let mut open = Vec::from_iter(&self.rows);
        loop {
            let before = open.len();
            for row in open.iter().rev() {
                if known[row.newest].is_some() {
                    row.fixed_by_result(&made_by, &known, witness)
                        .into_iter()
                        .for_each(|wire| known[wire] = Some(witness[wire]));
                }
            }
            open.retain(|row| !row.solve(&mut known));
            if open.len() == before {
                return known;
            }
        }
    }
}

impl Row<'_> {
    /// If the row depends on one unknown, and is linear in that, finds it. Says whether it now depends on none.
    pub fn solve(&self, known: &mut [Option<Fr>]) -> bool {
        let (column, slope) = match self.unknowns(known)[..] {
            [] => return true,
            [(column, Some(slope))] => (column, slope),
            _ => return false,
        };
        let rest = self.gate.evaluate(self.wires.map(|wire| known[wire].unwrap_or_default()));
        known[self.wires[column]] = Some(if slope == Fr::NEG_ONE { rest } else { -rest / slope });
        true
    }

    /// The column of each unknown that the row depends on, and its slope if the row is linear in it.
    pub fn unknowns(&self, known: &[Option<Fr>]) -> Vec<(usize, Option<Fr>)> {
        let (gate, values) = (self.gate, self.wires.map(|wire| known[wire]));
        let slope = |linear: Fr, fifth: Fr, other: Option<Fr>| {
            let other = other.or(gate.qm.is_zero().then_some(Fr::ZERO))?;
            fifth.is_zero().then(|| linear + scaled(gate.qm, other))
        };
        let slopes = [slope(gate.qa, gate.qa5, values[1]), slope(gate.qb, gate.qb5, values[0]), Some(gate.qc)];
        (0..3).zip(slopes).filter(|&(column, slope)| values[column].is_none() && slope != Some(Fr::ZERO)).collect()
    }

    /// A hash fixes its inputs. A sum fixes its one unknown term, or its bits if they make a word or are all zero.
    fn fixed_by_result(&self, made_by: &[Option<&Row>], known: &[Option<Fr>], witness: &[Fr]) -> Vec<Wire> {
        if !self.gate.is_plain() {
            return self.unknowns(known).iter().map(|&(column, _)| self.wires[column]).collect();
        }
        let mut terms = BTreeMap::new();
        for (column, slope) in self.unknowns(known) {
            let Some(slope) = slope else { return Vec::new() };
            expand(self.wires[column], slope, made_by, known, &mut terms);
        }
        terms.retain(|_, weight| !weight.is_zero());
        let is_bit = |&wire: &Wire| {
            let is_bit_gate = |gate| [Gate::ZERO.qm(1).qa(-1), Gate::ZERO.qm(1).qb(-1)].contains(gate);
            made_by[wire].is_some_and(|row| row.wires[..2] == [wire; 2] && is_bit_gate(row.gate))
        };
        let weights = Vec::from_iter(terms.values().map(|&weight| BigUint::from(weight)));
        let is_binary =
            BTreeSet::from_iter(weights.iter().filter(|weight| weight.count_ones() == 1)).len() == terms.len();
        let has_one_reading = terms.keys().all(is_bit)
            && weights.iter().sum::<BigUint>() < Fr::MODULUS.into()
            && (is_binary || terms.keys().all(|&bit| witness[bit].is_zero()));
        if terms.len() == 1 || has_one_reading { terms.into_keys().collect() } else { Vec::new() }
    }
}

/// Adds `weight` times an unknown wire to `terms`, as a sum of unknown wires that no linear row makes.
fn expand(wire: Wire, weight: Fr, made_by: &[Option<&Row>], known: &[Option<Fr>], terms: &mut BTreeMap<Wire, Fr>) {
    let linear = made_by[wire].and_then(|row| {
        let slopes = row.unknowns(known).into_iter().map(|(column, slope)| Some((row.wires[column], slope?)));
        slopes.collect::<Option<Vec<_>>>().filter(|slopes| slopes.contains(&(wire, Fr::NEG_ONE)))
    });
    let Some(slopes) = linear else { return *terms.entry(wire).or_default() += weight };
    for (operand, slope) in slopes.into_iter().filter(|&(operand, _)| operand != wire) {
        expand(operand, weight * slope, made_by, known, terms);
    }
}
