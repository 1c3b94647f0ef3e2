//! The steps' inputs, from JSON.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ark_ff::PrimeField;
use rayon::prelude::*;
use serde_json::{Map, Value};

use super::names::{ACCUMULATORS_OUT, Names, STATE_OUT_NAMES, Signals};
use crate::signals::{Named, check_length, flatten, shown};
use crate::{PackError, StepError};

/// Some consecutive steps.
pub(crate) struct Inputs<F> {
    /// The first one's index in its batch.
    pub start: usize,
    /// Its `step_in` and `batch_in`.
    pub first: Vec<F>,
    pub steps: Vec<StepInputs<F>>,
}

pub(crate) struct StepInputs<F> {
    /// In the order of the signals.
    pub private: Vec<F>,
    /// With `batch_out`.
    pub step_out: Option<Vec<F>>,
}

impl<F: PrimeField> Inputs<F> {
    pub fn parse(
        start: usize,
        first: Vec<F>,
        steps: &[Map<String, Value>],
        signals: &Signals,
        circuit: &dyn Names,
    ) -> Result<Self, PackError> {
        let parse = |(offset, step): (usize, &Map<String, Value>)| {
            let index = start + offset;
            Ok(StepInputs { private: inputs(index, step, signals)?, step_out: given_out(index, step, circuit)? })
        };
        let steps: Vec<_> = steps.par_iter().enumerate().map(parse).collect();
        Ok(Inputs { start, first, steps: steps.into_iter().collect::<Result<_, PackError>>()? })
    }

    /// The steps' indices in their batch.
    pub fn range(&self) -> Range<usize> {
        self.start..self.start + self.steps.len()
    }

    /// The state that a step starts from, if it is given.
    pub fn state_before(&self, index: usize) -> Option<&[F]> {
        match index.checked_sub(self.start + 1) {
            Some(previous) => self.steps[previous].step_out.as_deref(),
            None => Some(&self.first),
        }
    }
}

/// The signals that a batch's first step names. Every other step must name the same.
pub(crate) fn signals<F: PrimeField>(first: &Map<String, Value>, step: &dyn Names) -> Result<Signals, PackError> {
    step.signals(named::<F>(0, first)?.into_keys().collect()).map_err(at(0))
}

/// What a step says that it ends at, if it does. It must give `batch_out` with `step_out`, if the circuit has both.
fn given_out<F: PrimeField>(
    index: usize,
    step: &Map<String, Value>,
    circuit: &dyn Names,
) -> Result<Option<Vec<F>>, PackError> {
    let mut state_names = STATE_OUT_NAMES.into_iter().filter(|&name| step.contains_key(name));
    let state_name = state_names.next();
    if let Some(other_name) = state_names.next() {
        return Err(at(index)(StepError::Repeated(other_name.into())));
    }
    if state_name.is_none() && !step.contains_key(ACCUMULATORS_OUT) {
        return Ok(None);
    }
    let state_name = state_name.unwrap_or(STATE_OUT_NAMES[0]);
    let [state, accumulators, _] = circuit.public_signals();
    let mut carried = signal(index, state_name, step.get(state_name), state, circuit)?;
    carried.extend(signal::<F>(index, ACCUMULATORS_OUT, step.get(ACCUMULATORS_OUT), accumulators, circuit)?);
    Ok(Some(carried))
}

/// The values of a signal that has the form of this one of the [public inputs](Step::public_signals). A signal that is
/// not given has none.
pub(crate) fn signal<F: PrimeField>(
    step: usize,
    name: &str,
    value: Option<&Value>,
    (input, places): (&str, Range<u32>),
    circuit: &dyn Names,
) -> Result<Vec<F>, PackError> {
    let mut named = Named::new();
    if let Some(value) = value {
        flatten(name, value, &mut named).map_err(at(step))?;
    }
    // A bus's fields go in the order in which they are declared, which only the circuit knows.
    let mut by_place = BTreeMap::new();
    for (field, values) in named {
        let unknown = || at(step)(StepError::UnknownField(shown(&field)));
        let own_places = match &field[name.len()..] {
            "" => places.clone(),
            path => circuit.places(&format!("{input}{path}")).map_err(at(step))?.ok_or_else(unknown)?,
        };
        check_length(&field, own_places.len(), &values).map_err(at(step))?;
        if !own_places.zip(values).all(|(place, value)| by_place.insert(place, value).is_none()) {
            return Err(unknown());
        }
    }
    let values = Vec::from_iter(by_place.into_values());
    check_length(name, places.len(), &values).map_err(at(step))?;
    Ok(values)
}

/// A step's private inputs, in the order of `signals`.
fn inputs<F: PrimeField>(index: usize, step: &Map<String, Value>, signals: &Signals) -> Result<Vec<F>, PackError> {
    let named = named(index, step)?;
    if !named.keys().eq(signals.0.iter().map(|(name, _)| name)) {
        let (own, first) = (BTreeSet::from_iter(named.keys()), signals.0.iter().map(|(name, _)| name).collect());
        let name = own.symmetric_difference(&first).next().expect("both lists are sorted, and they differ");
        return Err(PackError::OtherSignals { step: index, name: shown(name) });
    }
    for (values, (name, length)) in named.values().zip(&signals.0) {
        check_length(name, *length, values).map_err(at(index))?;
    }
    Ok(named.into_values().flatten().collect())
}

/// Whether a step says where it ends.
pub(crate) fn gives_state(step: &Map<String, Value>) -> bool {
    step.keys().any(|name| is_output(name))
}

/// Whether this is the name of something that a step gives, and not of something that it takes.
fn is_output(name: &str) -> bool {
    STATE_OUT_NAMES.contains(&name) || name == ACCUMULATORS_OUT
}

fn named<F: PrimeField>(index: usize, step: &Map<String, Value>) -> Result<Named<F>, PackError> {
    let mut named = Named::new();
    for (name, value) in step.iter().filter(|&(name, _)| !is_output(name)) {
        flatten(name, value, &mut named).map_err(at(index))?;
    }
    Ok(named)
}

pub(crate) fn at(step: usize) -> impl Fn(StepError) -> PackError {
    move |error| PackError::Step { step, error }
}
