//! One slice's rows, gathered from the runs that it overlaps.
//!
//! The circuit's rows are the head's runs, and then the body's, once or once for each step. Slices take them in that
//! order and are filled to the last row, so a cut may fall anywhere, even inside a long sum.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use ark_ff::PrimeField;
use rustc_hash::FxHashMap;
use tutti_circuit::{Link, Row, Shape, Template, UNUSED, Variable};

use super::{Lowered, LoweredRun};
use crate::encoding::{Numbering, Stored};
use crate::hints::{Hint, Hints, Value};
use crate::lower::{Origin, Rows};
use crate::slice::plan::{self, Action, Plan};
use crate::sum::{Sum, Wire};
use crate::{SetupError, Steps};

/// The rows of one run that fall in one slice.
#[derive(Clone)]
pub(super) struct Piece {
    run: LoweredRun,
    /// Counts the runs in the circuit's order, so each step's copy of a run has its own number.
    place: u32,
    step: Option<u32>,
    rows: Range<u32>,
}

/// What a variable is called outside its piece. All the variables with one name are copies of each other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Name {
    /// A wire of the whole circuit, which several runs share.
    Wire(u64),
    /// A run's own variable, with cells on both sides of a cut.
    Cut { place: u32, variable: Variable },
}

/// A variable that other slices have too.
pub(super) struct Crossing {
    pub link: Link,
    /// Whether an earlier slice has it, which then most likely works it out.
    pub is_incoming: bool,
}

pub(super) struct Assembled<F> {
    pub template: Template<F>,
    pub named: FxHashMap<Name, Variable>,
    /// For each variable, the index of the first piece that has it, and its variable in that piece's run.
    origins: Vec<(u32, Variable)>,
    pieces: Vec<Piece>,
    /// By their offset in the temporary file.
    runs: BTreeMap<u64, Rows<F>>,
    steps: Option<Steps>,
}

impl<F: PrimeField> Lowered<F> {
    /// Each active slice's pieces.
    pub(super) fn pieces(&self, shape: Shape) -> Vec<Vec<Piece>> {
        let copies = 0..self.steps.map_or(1, |steps| steps.capacity);
        let body = copies.flat_map(|copy| self.body.iter().map(move |&run| (run, self.steps.map(|_| copy))));
        let mut slices = vec![Vec::new(); shape.active as usize];
        let mut rows_placed = 0;
        for (place, (run, step)) in (0..).zip(self.head.iter().map(|&run| (run, None)).chain(body)) {
            let mut start = 0;
            while start < run.rows {
                let room = shape.rows() - rows_placed % shape.rows();
                let count = (run.rows - start).min(room as u32);
                slices[rows_placed / shape.rows()].push(Piece { run, place, step, rows: start..start + count });
                start += count;
                rows_placed += count as usize;
            }
        }
        slices
    }

    pub(super) fn assemble(&self, pieces: &[Piece]) -> Result<Assembled<F>, SetupError> {
        let mut runs = BTreeMap::new();
        for piece in pieces {
            if let Entry::Vacant(entry) = runs.entry(piece.run.extent.offset) {
                entry.insert(self.scratch.load::<Rows<F>>(piece.run.extent)?);
            }
        }
        let mut gates = Numbering::new();
        let mut rows = Vec::new();
        let mut labels = Vec::new();
        let mut named = FxHashMap::default();
        let mut origins = vec![(0, UNUSED)];
        for (index, piece) in (0..).zip(pieces) {
            let run = &runs[&piece.run.extent.offset];
            let is_cut = piece.cut_variables(run);
            let name = |variable: Variable| match run.origins[variable as usize] {
                Origin::SharedWire(wire) => Some(Name::Wire(piece.wire(self.steps, wire))),
                _ => is_cut[variable as usize].then_some(Name::Cut { place: piece.place, variable }),
            };
            let mut slice_variable = |variable: Variable| {
                let mut fresh = || {
                    origins.push((index, variable));
                    origins.len() as Variable - 1
                };
                match name(variable) {
                    Some(name) => *named.entry(name).or_insert_with(fresh),
                    None => fresh(),
                }
            };
            labels.push((rows.len() as u32, piece.label(run)));
            let mut gate_numbers = vec![None; run.gates.len()];
            let mut variables = vec![None; run.origins.len()];
            variables[UNUSED as usize] = Some(UNUSED);
            for &Row { gate, wires } in &run.rows[piece.rows.start as usize..piece.rows.end as usize] {
                rows.push(Row {
                    gate: *gate_numbers[gate as usize].get_or_insert_with(|| gates.number(run.gates[gate as usize])),
                    wires: wires.map(|v| *variables[v as usize].get_or_insert_with(|| slice_variable(v))),
                });
            }
        }
        let mut template = Template { gates: gates.items, rows, variables: origins.len() as u32, labels };
        // The circuit's first run is its public inputs.
        template.rewire(pieces.iter().filter(|piece| piece.place == 0).map(|piece| piece.rows.len()).sum());
        Ok(Assembled { template, named, origins, pieces: pieces.to_vec(), runs, steps: self.steps })
    }

    /// The variables, in the order in which to ask for them as hints: first those that come from outside the slice.
    /// Otherwise the lowest wire comes first, since circom numbers a component's inputs before its inner signals.
    pub(super) fn by_preference(&self, slice: &Assembled<F>, crossings: &[Crossing]) -> impl Iterator<Item = Variable> {
        let mut is_incoming = vec![false; slice.template.variables as usize];
        for Crossing { link, is_incoming: incoming } in crossings {
            is_incoming[slice.template.variable(link.cell) as usize] = *incoming;
        }
        let first_input = 1 + self.r1cs.outputs;
        let inputs = first_input..(first_input + self.r1cs.public_inputs).saturating_add(self.r1cs.private_inputs);
        let rank = |variable: Variable| {
            let (piece, run, origin) = slice.origin(variable);
            let (is_input, wire) = match run.origins[origin as usize] {
                Origin::OwnWire(wire) | Origin::SharedWire(wire) => (inputs.contains(&wire), wire),
                Origin::Factor(factor) => (false, run.factors[factor as usize].wires().max().unwrap_or(0)),
                Origin::PartialSum { .. } => (false, Wire::MAX),
            };
            (!(is_input || is_incoming[variable as usize]), piece.step, wire, variable)
        };
        let mut ranks: Vec<_> = (UNUSED + 1..slice.template.variables).map(rank).collect();
        ranks.sort_unstable();
        ranks.into_iter().map(|(.., variable)| variable)
    }
}

impl Piece {
    /// Which wire of the whole circuit a wire of this run's R1CS is.
    fn wire(&self, steps: Option<Steps>, wire: Wire) -> u64 {
        steps.zip(self.step).map_or(wire.into(), |(steps, step)| steps.circuit_wire(step, wire))
    }

    /// Flags the run's variables that have a cell outside this piece.
    fn cut_variables<F>(&self, run: &Rows<F>) -> Vec<bool> {
        let mut is_cut = vec![false; run.origins.len()];
        let outside = run.rows[..self.rows.start as usize].iter().chain(&run.rows[self.rows.end as usize..]);
        outside.flat_map(|row| row.wires).for_each(|variable| is_cut[variable as usize] = true);
        is_cut
    }

    fn label<F>(&self, run: &Rows<F>) -> String {
        match self.step {
            Some(step) => format!("step {step}"),
            None => format!("a constraint on wires up to {}", run.highest_wire),
        }
    }
}

impl<F: PrimeField> Assembled<F> {
    /// Where `pack` finds the hints that a plan asks for.
    pub fn hints(&self, plan: &Plan<F>) -> Hints<F> {
        let mut sources = Sources { slice: self, values: Vec::new(), numbers: FxHashMap::default() };
        let mut constants = Numbering::new();
        // By gate and column: the factor that makes the divisor zero.
        let mut poles = FxHashMap::default();
        let hint = |&action: &Action| match action {
            Action::Solve(_) => None,
            Action::Value(variable) => Some(Hint::Value(sources.of_variable(variable))),
            Action::Bit { variable, roots } => {
                let one = constants.number(plan.roots[roots as usize][1].0);
                Some(Hint::Bit { value: sources.of_variable(variable), one })
            }
            Action::Divide(cell) => {
                let Row { gate, wires } = self.template.rows[cell.row as usize];
                let [constant, slope] = plan::divisor(&self.template.gates[gate as usize], cell.column);
                let pole = *poles.entry((gate, cell.column)).or_insert_with(|| constants.number(-constant / slope));
                let factor = sources.of_variable(wires[1 - cell.column as usize]);
                Some(Hint::IfEqual { factor, pole, value: sources.of_variable(wires[cell.column as usize]) })
            }
        };
        let hints = plan.actions.iter().filter_map(hint).collect();
        Hints { hints, values: sources.values, constants: constants.items.into_iter().map(Stored).collect() }
    }

    fn origin(&self, variable: Variable) -> (&Piece, &Rows<F>, Variable) {
        let (piece, origin) = self.origins[variable as usize];
        let piece = &self.pieces[piece as usize];
        (piece, &self.runs[&piece.run.extent.offset], origin)
    }
}

/// Lists the values that a slice's hints need, each after those that it is made of.
struct Sources<'a, F> {
    slice: &'a Assembled<F>,
    values: Vec<Value<F>>,
    /// By a piece's place and a variable of its run.
    numbers: FxHashMap<(u32, Variable), u32>,
}

impl<F: PrimeField> Sources<'_, F> {
    fn of_variable(&mut self, variable: Variable) -> u32 {
        let (piece, run, origin) = self.slice.origin(variable);
        self.of_run_variable(piece, run, origin)
    }

    fn of_run_variable(&mut self, piece: &Piece, run: &Rows<F>, variable: Variable) -> u32 {
        if let Some(&number) = self.numbers.get(&(piece.place, variable)) {
            return number;
        }
        let wire = |wire| Value::Wire(piece.wire(self.slice.steps, wire));
        let value = match run.origins[variable as usize] {
            Origin::OwnWire(own) | Origin::SharedWire(own) => wire(own),
            Origin::Factor(factor) => {
                let mut push = |own| {
                    self.values.push(wire(own));
                    self.values.len() as u32 - 1
                };
                Value::Sum(run.factors[factor as usize].renamed(&mut push))
            }
            Origin::PartialSum { .. } => {
                let terms: Sum<F> = run.expand(variable);
                Value::Sum(terms.renamed(|operand| self.of_run_variable(piece, run, operand)))
            }
        };
        self.values.push(value);
        self.numbers.insert((piece.place, variable), self.values.len() as u32 - 1);
        self.values.len() as u32 - 1
    }
}
