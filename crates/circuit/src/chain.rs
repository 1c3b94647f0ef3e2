//! The common shape of a rollup's circuit: one step, repeated, with a state passed along.
//!
//! With a state of `n` values, every active slice has the same template:
//!
//! | Rows | Wire A | Wire B |
//! |---|---|---|
//! | `0..n` | in slice 0 the first state, elsewhere zeros | the state that enters the slice |
//! | `n..2n` | in slice 0 the last state, elsewhere zeros | the state that leaves it |
//! | the rest | the steps | |
//!
//! The first `2n` rows have `Qa = 1`, so they are the public inputs. Wire B is there to give each value of the state
//! a cell even if the step ignores it.

use std::collections::BTreeSet;
use std::slice::ChunksMut;
use std::sync::{Arc, OnceLock};

use ark_ff::PrimeField;
use rayon::prelude::*;

use crate::{
    Gate, Layout, Port, Program, Row, Shape, ShapeError, SliceId, Template, UNUSED, Unsatisfied, Variable, Witness,
    connect,
};

/// A program that maps a state to the next.
pub struct Step<F> {
    /// The rows. It has no public inputs.
    pub program: Program<F>,
    /// Distinct inputs of the program.
    pub state_in: Vec<Variable>,
    /// As many of its variables.
    pub state_out: Vec<Variable>,
}

impl<F: PrimeField> Step<F> {
    /// How many steps fit in a slice of `2^rows_log2` rows.
    pub fn count_max(&self, rows_log2: u32) -> u32 {
        let rows = (1usize << rows_log2.min(31)).saturating_sub(2 * self.state_in.len());
        (rows / self.program.template().rows.len().max(1)) as u32
    }
}

/// A step, repeated through every active slice. The public inputs are the first state, then the last.
pub struct Chain<F> {
    step: Step<F>,
    steps_per_slice: u32,
    shape: Shape,
    layouts: OnceLock<Vec<Layout<F>>>,
}

impl<F: PrimeField> Chain<F> {
    /// Runs `steps_per_slice` steps in each of the first `active` slices. The rows are laid out on first use.
    ///
    /// # Panics
    /// If the step's state is not as [`Step`] says.
    pub fn new(
        step: Step<F>,
        steps_per_slice: u32,
        rows_log2: u32,
        slices: u32,
        active: u32,
    ) -> Result<Self, ShapeError> {
        assert_eq!(step.state_in.len(), step.state_out.len(), "a step must give a state of the size that it takes");
        // Otherwise a value of the state would be tied to nothing from one step to the next.
        let distinct: BTreeSet<_> = step.state_in.iter().collect();
        assert_eq!(distinct.len(), step.state_in.len(), "each value of a step's state needs a variable of its own");
        let variables = UNUSED + 1..step.program.template().variables;
        let mut state = step.state_in.iter().chain(&step.state_out);
        assert!(state.all(|variable| variables.contains(variable)), "a step's state is made of its own variables");
        let shape = Shape { rows_log2, slices, active, public_inputs: 2 * step.state_in.len() as u32 }.checked()?;
        let steps_per_slice = steps_per_slice.max(1);
        if steps_per_slice > step.count_max(rows_log2) {
            let needed = steps_per_slice as usize * step.program.template().rows.len() + shape.public_inputs as usize;
            return Err(ShapeError::TooFewRows { needed, rows_log2 });
        }
        Ok(Chain { step, steps_per_slice, shape, layouts: OnceLock::new() })
    }

    /// For [`Circuit::shape`](crate::Circuit::shape).
    pub fn shape(&self) -> Shape {
        self.shape
    }

    /// For [`Circuit::layout`](crate::Circuit::layout).
    pub fn layout(&self, slice: SliceId) -> Layout<F> {
        self.layouts.get_or_init(|| self.lay_out())[slice as usize].clone()
    }

    /// The step that is repeated.
    pub fn step(&self) -> &Step<F> {
        &self.step
    }

    /// How many steps each active slice runs.
    pub fn steps_per_slice(&self) -> u32 {
        self.steps_per_slice
    }

    /// A slice's witness, with nothing set but `public_inputs`, which is empty for all slices but slice 0.
    /// Set each step's inputs through [`Chain::steps_mut`], then call [`Chain::run`] or [`Chain::solve`].
    pub fn blank(&self, public_inputs: &[F]) -> Witness<F> {
        // On all threads, since the page faults are a good part of a witness's time.
        let mut values: Vec<_> =
            rayon::iter::repeat_n(F::ZERO, self.first_variable(self.steps_per_slice) as usize).collect();
        values[1..self.first_variable(0) as usize][..public_inputs.len()].copy_from_slice(public_inputs);
        Witness { values }
    }

    /// Each step's values, indexed by the step's own variables.
    pub fn steps_mut<'a>(&self, witness: &'a mut Witness<F>) -> ChunksMut<'a, F> {
        witness.values[self.first_variable(0) as usize..].chunks_mut(self.step.program.template().variables as usize)
    }

    /// Solves the steps one after another, from `state`. Returns the state that leaves the slice.
    pub fn run(&self, witness: &mut Witness<F>, state: &[F]) -> Result<Vec<F>, Unsatisfied> {
        let mut state = state.to_vec();
        for (instance, values) in self.steps_mut(witness).enumerate() {
            self.step.state_in.iter().zip(&state).for_each(|(&variable, &value)| values[variable as usize] = value);
            self.step.program.solve(values).map_err(|unsatisfied| Unsatisfied { instance, ..unsatisfied })?;
            state = self.step.state_out.iter().map(|&variable| values[variable as usize]).collect();
        }
        Ok(state)
    }

    /// Solves the steps all at once, which is faster, if the caller has set the state that enters each one.
    /// If one is not the state that leaves the step before, it is the slice's gates that will not hold.
    pub fn solve(&self, witness: &mut Witness<F>) -> Result<(), Unsatisfied> {
        self.step.program.solve(&mut witness.values[self.first_variable(0) as usize..])
    }

    /// After [`UNUSED`] and the public inputs, each step has a block of variables.
    fn first_variable(&self, step: u32) -> Variable {
        1 + self.shape.public_inputs + step * self.step.program.template().variables
    }

    fn lay_out(&self) -> Vec<Layout<F>> {
        let template = Arc::new(self.template());
        let state_len = self.step.state_in.len();
        let (entering, leaving) = template.rows[..2 * state_len].split_at(state_len);
        let pairs = entering.iter().zip(leaving).map(|(entering, leaving)| (entering.wires, leaving.wires));
        let copies = pairs.flat_map(|([first, enters, _], [last, leaves, _])| {
            chain_copies(self.shape.active, [first, last], [enters, leaves])
        });
        connect(&vec![template.clone(); self.shape.active as usize], &copies.collect::<Vec<_>>())
    }

    fn template(&self) -> Template<F> {
        let Step { program, state_in, state_out } = &self.step;
        let step = program.template();
        let public_rows = self.shape.public_inputs as usize;
        let mut rows = Vec::with_capacity(public_rows + self.steps_per_slice as usize * step.rows.len());
        rows.resize(public_rows, Row { gate: step.gates.len() as u32, wires: [UNUSED; 3] });
        let mut labels = vec![(0, "public inputs".to_owned())];

        let entering: Vec<_> = state_in.iter().map(|variable| self.first_variable(0) + variable).collect();
        let mut state = entering.clone();
        for index in 0..self.steps_per_slice {
            // Each variable of the step gets its place in the slice, but the state is that of the step before.
            let mut places: Vec<_> = (self.first_variable(index)..self.first_variable(index + 1)).collect();
            places[UNUSED as usize] = UNUSED;
            state_in.iter().zip(&state).for_each(|(&variable, &place)| places[variable as usize] = place);
            state = state_out.iter().map(|&variable| places[variable as usize]).collect();

            let first_row = rows.len() as u32;
            labels.extend(step.labels.iter().map(|(row, label)| (first_row + row, format!("step {index}: {label}"))));
            rows.extend(step.rows.iter().map(|&row| Row { wires: row.wires.map(|v| places[v as usize]), ..row }));
        }
        for ((row, public), port) in rows.iter_mut().zip(1..).zip(entering.into_iter().chain(state)) {
            row.wires = [public, port, UNUSED];
        }
        let gates = step.gates.iter().copied().chain([Gate::ZERO.qa(1)]).collect();
        Template { gates, rows, variables: self.first_variable(self.steps_per_slice), labels }
    }
}

/// The copies that carry one value from slice 0's `first`, through each slice's `enters` and `leaves`, to its `last`.
pub(crate) fn chain_copies(
    active: u32,
    [first, last]: [Variable; 2],
    [enters, leaves]: [Variable; 2],
) -> impl Iterator<Item = [Port; 2]> {
    let between = (1..active).map(move |slice| [(slice - 1, leaves), (slice, enters)]);
    between.chain([[(0, first), (0, enters)], [(active - 1, leaves), (0, last)]])
}
