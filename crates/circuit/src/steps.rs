//! One slice's rows: a step, several times over, with a state passed along.
//!
//! The steps *carry* the state, and after it any [`BatchValues`]: the inputs, and then the accumulators.
//!
//! | Rows | Hold |
//! |---|---|
//! | the first | in slice 0 the public inputs: the first state, the last, and the batch's own values; elsewhere zeros |
//! | then | each accumulator's start, as a constant |
//! | then | the steps |
//! | the last | one *port* each, on wire C, under no gate |
//!
//! A port is a variable that may be tied to another slice: a public input, a start, a carried value as it enters or
//! leaves, or a value that a step shares. A link starts at its variable's last cell, so every link is on wire C. Then
//! only one of the three permutation columns differs from slice to slice, however many links there are.

use std::collections::BTreeSet;
use std::ops::Range;
use std::slice::ChunksMut;

use ark_ff::PrimeField;
use rayon::prelude::*;

use crate::layout::chain_copies;
use crate::{
    BatchValues, Gate, Port, Program, Row, RowSolver, ShapeError, Template, UNUSED, Unsatisfied, Variable, Witness,
};

/// A program that maps a state to the next.
pub struct Step<F> {
    /// The rows. It has no public inputs.
    pub program: Program<F>,
    /// Distinct inputs of the program.
    pub state_in: Vec<Variable>,
    /// As many of its variables.
    pub state_out: Vec<Variable>,
    /// The values that belong to one batch. Those that it takes are distinct from each other, and from the state's.
    pub batch: BatchValues<F>,
    /// Other variables that are to be tied to another slice's. A [`Chain`](crate::Chain) ties none.
    pub shared: Vec<Variable>,
}

impl<F: PrimeField> Step<F> {
    /// How many steps fit in a slice of `2^rows_log2` rows.
    pub fn count_max(&self, rows_log2: u32) -> u32 {
        let rows = (1usize << rows_log2.min(31)).saturating_sub(self.rows(0));
        (rows / (self.rows(1) - self.rows(0)).max(1)) as u32
    }

    /// The rows of a slice with this many steps.
    pub fn rows(&self, count: u32) -> usize {
        // Public inputs and starts are their own ports. Each carried value has a port at each end of the slice.
        let once = self.public_inputs() + self.batch.accumulators.len() + 2 * self.carried_in().len();
        once + count as usize * (self.program.template().rows.len() + self.shared.len())
    }

    fn public_inputs(&self) -> usize {
        2 * self.state_in.len() + self.batch.public_inputs()
    }

    /// The variables that have the carried values before the step.
    fn carried_in(&self) -> Vec<Variable> {
        let accumulators = self.batch.accumulators.iter().map(|accumulator| &accumulator.before);
        self.state_in.iter().chain(&self.batch.inputs).chain(accumulators).copied().collect()
    }

    /// The variables that have them after it.
    fn carried_out(&self) -> Vec<Variable> {
        let accumulators = self.batch.accumulators.iter().map(|accumulator| &accumulator.after);
        self.state_out.iter().chain(&self.batch.inputs).chain(accumulators).copied().collect()
    }
}

/// The steps of one slice. Many slices can share them.
pub struct Steps<F> {
    step: Step<F>,
    count: u32,
}

/// The variables of a slice of [`Steps`] that may be tied to other slices.
#[derive(Clone, Debug)]
pub struct Ports {
    /// In slice 0, the public inputs.
    pub public: Vec<Variable>,
    /// In slice 0, each carried value as the batch starts: a public input, or an accumulator's start.
    pub first: Vec<Variable>,
    /// In slice 0, the public input that has each carried value as the batch ends, if there is one.
    pub last: Vec<Option<Variable>>,
    /// The carried values before the slice's first step.
    pub entering: Vec<Variable>,
    /// The carried values after its last.
    pub leaving: Vec<Variable>,
    /// For each step, its [`Step::shared`].
    pub shared: Vec<Vec<Variable>>,
}

impl Ports {
    /// The copies that take the `k`th carried value from the start of the batch, through the slices `0..slices`, to its
    /// end.
    pub fn copies(&self, k: usize, slices: u32) -> impl Iterator<Item = [Port; 2]> + use<> {
        chain_copies(slices, self.first[k], self.last[k], [self.entering[k], self.leaving[k]])
    }
}

impl<F: PrimeField> Steps<F> {
    /// `count` steps, or one if that is zero.
    ///
    /// # Panics
    /// If the step's variables are not as [`Step`] says.
    pub fn new(step: Step<F>, count: u32) -> Self {
        assert_eq!(step.state_in.len(), step.state_out.len(), "a step must give a state of the size that it takes");
        // Otherwise a carried value would be tied to nothing from one step to the next.
        let (carried_in, carried_out) = (step.carried_in(), step.carried_out());
        let distinct: BTreeSet<_> = carried_in.iter().collect();
        assert_eq!(distinct.len(), carried_in.len(), "each value that a step takes needs a variable of its own");
        let variables = UNUSED + 1..step.program.template().variables;
        let mut named = carried_in.iter().chain(&carried_out).chain(&step.shared);
        assert!(named.all(|variable| variables.contains(variable)), "a step's state is made of its own variables");
        Steps { step, count: count.max(1) }
    }

    /// The steps themselves, if they fit in a slice of `2^rows_log2` rows.
    pub fn within(self, rows_log2: u32) -> Result<Self, ShapeError> {
        if self.count > self.step.count_max(rows_log2) {
            return Err(ShapeError::TooFewRows { needed: self.rows(), rows_log2 });
        }
        Ok(self)
    }

    /// The step that is repeated.
    pub fn step(&self) -> &Step<F> {
        &self.step
    }

    /// How many steps there are.
    pub fn count(&self) -> u32 {
        self.count
    }

    /// How many rows they take.
    pub fn rows(&self) -> usize {
        self.step.rows(self.count)
    }

    /// How many variables they have.
    pub fn variables(&self) -> u32 {
        self.first_variable(self.count)
    }

    /// How many public inputs slice 0 has, if it is made of these steps.
    pub fn public_inputs(&self) -> u32 {
        self.step.public_inputs() as u32
    }

    /// A slice's witness, with only its constants and `public_inputs` set. Those are empty for all slices but slice 0.
    /// Set each step's inputs through [`Steps::values_mut`], then call [`Steps::run`] or [`Steps::solve`].
    pub fn blank(&self, public_inputs: &[F]) -> Witness<F> {
        // On all threads, since the page faults are a good part of a witness's time.
        let mut values: Vec<_> = rayon::iter::repeat_n(F::ZERO, self.variables() as usize).collect();
        let (public, starts) = values[1..].split_at_mut(self.step.public_inputs());
        public[..public_inputs.len()].copy_from_slice(public_inputs);
        for (value, accumulator) in starts.iter_mut().zip(&self.step.batch.accumulators) {
            *value = accumulator.start;
        }
        Witness { values }
    }

    /// Each step's values, indexed by the step's own variables.
    pub fn values_mut<'a>(&self, witness: &'a mut Witness<F>) -> ChunksMut<'a, F> {
        witness.values[self.first_variable(0) as usize..].chunks_mut(self.step.program.template().variables as usize)
    }

    /// Solves the steps one after another, from the values that are `carried` into the slice: the state, the batch's
    /// inputs, and its accumulators. Returns those that leave the slice.
    pub fn run(&self, witness: &mut Witness<F>, carried: &[F]) -> Result<Vec<F>, Unsatisfied> {
        let (carried_in, carried_out) = (self.step.carried_in(), self.step.carried_out());
        let mut carried = carried.to_vec();
        for (instance, values) in self.values_mut(witness).enumerate() {
            carried_in.iter().zip(&carried).for_each(|(&variable, &value)| values[variable as usize] = value);
            self.step.program.solve(values).map_err(|unsatisfied| Unsatisfied { instance, ..unsatisfied })?;
            carried = carried_out.iter().map(|&variable| values[variable as usize]).collect();
        }
        Ok(carried)
    }

    /// Solves the steps all at once, which is faster, if the caller has set the values carried into each one.
    /// If those are not what leaves the step before, it is the slice's gates that will not hold.
    /// [`Program::solve_with`] says what a `solver` does.
    pub fn solve(&self, witness: &mut Witness<F>, solver: Option<&dyn RowSolver<F>>) -> Result<(), Unsatisfied> {
        self.step.program.solve_with(&mut witness.values[self.first_variable(0) as usize..], solver)
    }

    /// The slice's rows, and its ports.
    pub fn lay_out(&self) -> (Template<F>, Ports) {
        let Step { program, batch, shared, .. } = &self.step;
        let (carried_in, carried_out) = (self.step.carried_in(), self.step.carried_out());
        let step = program.template();
        let mut gates: Vec<_> = step.gates.iter().copied().chain([Gate::ZERO.qa(1), Gate::ZERO]).collect();
        let (public_gate, port_gate) = (gates.len() as u32 - 2, gates.len() as u32 - 1);

        let public = Vec::from_iter(1..=self.public_inputs());
        let mut rows = Vec::with_capacity(self.rows());
        rows.extend(public.iter().map(|&variable| Row { gate: public_gate, wires: [variable, UNUSED, variable] }));
        let mut labels = vec![(0, "public inputs".to_owned())];
        for (accumulator, variable) in batch.accumulators.iter().zip(self.starts()) {
            labels.push((rows.len() as u32, "an accumulator's start".to_owned()));
            rows.push(Row { gate: gates.len() as u32, wires: [UNUSED, UNUSED, variable] });
            gates.push(Gate::ZERO.qc(1).qk(-accumulator.start));
        }

        let entering: Vec<_> = carried_in.iter().map(|variable| self.first_variable(0) + variable).collect();
        let mut carried = entering.clone();
        let mut shared_by_step = Vec::new();
        for index in 0..self.count {
            // Each variable of the step gets its place in the slice, but what it carries in is the step before's.
            let mut places: Vec<_> = (self.first_variable(index)..self.first_variable(index + 1)).collect();
            places[UNUSED as usize] = UNUSED;
            carried_in.iter().zip(&carried).for_each(|(&variable, &place)| places[variable as usize] = place);
            let place = |&variable: &Variable| places[variable as usize];
            carried = carried_out.iter().map(place).collect();
            shared_by_step.push(shared.iter().map(place).collect());

            let first_row = rows.len() as u32;
            labels.extend(step.labels.iter().map(|(row, label)| (first_row + row, format!("step {index}: {label}"))));
            rows.extend(step.rows.iter().map(|row| Row { gate: row.gate, wires: row.wires.each_ref().map(place) }));
        }

        let (first, last) = self.ends_of_the_batch(&public);
        let ports = Ports { public, first, last, entering, leaving: carried, shared: shared_by_step };
        labels.push((rows.len() as u32, "ports".to_owned()));
        let variables = ports.entering.iter().chain(&ports.leaving).chain(ports.shared.iter().flatten());
        rows.extend(variables.map(|&variable| Row { gate: port_gate, wires: [UNUSED, UNUSED, variable] }));
        (Template { gates, rows, variables: self.variables(), labels }, ports)
    }

    /// [`Ports::first`] and [`Ports::last`], given the variables of the public inputs.
    fn ends_of_the_batch(&self, public: &[Variable]) -> (Vec<Variable>, Vec<Option<Variable>>) {
        let Step { state_in, batch, .. } = &self.step;
        let (first_state, rest) = public.split_at(state_in.len());
        let (last_state, rest) = rest.split_at(state_in.len());
        let (inputs, results) = rest[batch.reserved as usize..].split_at(batch.inputs.len());
        let first = first_state.iter().chain(inputs).copied().chain(self.starts()).collect();

        let mut last: Vec<_> = last_state.iter().copied().map(Some).collect();
        last.extend(inputs.iter().map(|_| None));
        let mut results = results.iter().copied();
        for accumulator in &batch.accumulators {
            last.push(if accumulator.is_public { results.next() } else { None });
        }
        (first, last)
    }

    /// The variables of the accumulators' starts. They follow [`UNUSED`] and the public inputs.
    fn starts(&self) -> Range<Variable> {
        let first = 1 + self.public_inputs();
        first..first + self.step.batch.accumulators.len() as u32
    }

    /// After the starts, each step has a block of variables.
    fn first_variable(&self, step: u32) -> Variable {
        self.starts().end + step * self.step.program.template().variables
    }
}
