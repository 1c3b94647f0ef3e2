//! The steps' inputs, from JSON.

use std::collections::BTreeMap;
use std::ops::Range;

use ark_ff::PrimeField;
use num_bigint::Sign;
use rayon::prelude::*;
use serde_json::{Map, Value};
use tutti_files::json;

use super::pack::at;
use super::step::{ACCUMULATORS_OUT, NAME_CHARS_SHOWN, STATE_OUT_NAMES, Signals, Step};
use crate::encoding::element;
use crate::{PackError, StepError};

const VALUE_CHARS_SHOWN: usize = 100;

/// A step's signals, each flattened.
type Named<F> = BTreeMap<String, Vec<F>>;

/// Some consecutive steps.
pub(super) struct Inputs<F> {
    /// The first one's index in its batch.
    pub start: usize,
    /// Its `step_in` and `batch_in`.
    pub first: Vec<F>,
    pub steps: Vec<StepInputs<F>>,
}

pub(super) struct StepInputs<F> {
    /// In the order of the signals.
    pub private: Vec<F>,
    /// With `batch_out`.
    step_out: Option<Vec<F>>,
}

impl<F: PrimeField> Inputs<F> {
    pub fn parse(
        start: usize,
        first: Vec<F>,
        steps: &[Map<String, Value>],
        signals: &Signals,
        circuit: &Step<F>,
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
pub(super) fn signals<F: PrimeField>(first: &Map<String, Value>, step: &Step<F>) -> Result<Signals, PackError> {
    step.signals(named::<F>(0, first)?.into_keys()).map_err(at(0))
}

/// What a step says that it ends at, if it does. It must give `batch_out` with `step_out`, if the circuit has both.
fn given_out<F: PrimeField>(
    index: usize,
    step: &Map<String, Value>,
    circuit: &Step<F>,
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
    carried.extend(signal(index, ACCUMULATORS_OUT, step.get(ACCUMULATORS_OUT), accumulators, circuit)?);
    Ok(Some(carried))
}

/// The values of a signal that has the form of this one of the [public inputs](Step::public_signals). A signal that is
/// not given has none.
pub(super) fn signal<F: PrimeField>(
    step: usize,
    name: &str,
    value: Option<&Value>,
    (input, places): (&str, Range<u32>),
    circuit: &Step<F>,
) -> Result<Vec<F>, PackError> {
    let mut named = Named::new();
    if let Some(value) = value {
        flatten(step, name, value, &mut named)?;
    }
    // A bus's fields go in the order in which they are declared, which only the circuit knows.
    let mut by_place = BTreeMap::new();
    for (field, values) in named {
        let unknown = || at(step)(StepError::UnknownField(field.chars().take(NAME_CHARS_SHOWN).collect()));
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
        return Err(PackError::OtherSignals { step: index });
    }
    for (values, (name, length)) in named.values().zip(&signals.0) {
        check_length(name, *length, values).map_err(at(index))?;
    }
    Ok(named.into_values().flatten().collect())
}

/// Whether this is the name of something that a step gives, and not of something that it takes.
fn is_output(name: &str) -> bool {
    STATE_OUT_NAMES.contains(&name) || name == ACCUMULATORS_OUT
}

fn named<F: PrimeField>(index: usize, step: &Map<String, Value>) -> Result<Named<F>, PackError> {
    let mut named = Named::new();
    for (name, value) in step.iter().filter(|&(name, _)| !is_output(name)) {
        flatten(index, name, value, &mut named)?;
    }
    Ok(named)
}

/// Arrays of numbers are one signal. The fields of a bus are signals of their own, such as `points[0].x`.
fn flatten<F: PrimeField>(step: usize, name: &str, value: &Value, named: &mut Named<F>) -> Result<(), PackError> {
    let shown = || name.chars().take(NAME_CHARS_SHOWN).collect();
    match (value, shape(value).ok_or_else(|| at(step)(StepError::Ragged(shown())))?) {
        (Value::Object(fields), _) => {
            fields.iter().try_for_each(|(key, v)| flatten(step, &format!("{name}.{key}"), v, named))
        }
        (Value::Array(items), Shape { holds_buses: true, .. }) => {
            items.iter().enumerate().try_for_each(|(k, item)| flatten(step, &format!("{name}[{k}]"), item, named))
        }
        _ => {
            let mut numbers = Vec::new();
            push_numbers(value, &mut numbers).map_err(|value| PackError::Number {
                place: format!("step {step}: a value of `{name}`"),
                value: value.to_string().chars().take(VALUE_CHARS_SHOWN).collect(),
            })?;
            // A signal of length zero is none. `"p.x"` and `"p": {"x": …}` name one signal.
            let is_repeated = !numbers.is_empty() && named.insert(name.to_owned(), numbers).is_some();
            if is_repeated { Err(at(step)(StepError::Repeated(shown()))) } else { Ok(()) }
        }
    }
}

/// What every item of an array must have in common with the others.
#[derive(PartialEq)]
struct Shape {
    /// Of the arrays that nest, from the innermost.
    lengths: Vec<usize>,
    holds_buses: bool,
}

/// `None` if the value is a ragged array. No signal is ragged, so flattening one would put values in the wrong places.
fn shape(value: &Value) -> Option<Shape> {
    let Some([first, rest @ ..]) = value.as_array().map(Vec::as_slice) else {
        let lengths = if value.is_array() { vec![0] } else { vec![] };
        return Some(Shape { lengths, holds_buses: value.is_object() });
    };
    let mut common = shape(first).filter(|common| rest.iter().all(|item| shape(item).as_ref() == Some(common)))?;
    common.lengths.push(1 + rest.len());
    Some(common)
}

/// The error is the first value that is no number.
fn push_numbers<'a, F: PrimeField>(value: &'a Value, numbers: &mut Vec<F>) -> Result<(), &'a Value> {
    match value {
        Value::Array(items) => items.iter().try_for_each(|item| push_numbers(item, numbers)),
        _ => number(value).map(|number| numbers.push(number)).ok_or(value),
    }
}

/// An integer, or a [string of one](json::integer). It may be negative, but is never reduced: a value above the
/// field's order was most likely meant for another curve.
fn number<F: PrimeField>(value: &Value) -> Option<F> {
    let (sign, bytes) = match value {
        Value::Bool(bit) => return Some((*bit).into()),
        Value::Number(number) => return number.as_i128().map(F::from),
        _ => json::integer(value.as_str()?)?.to_bytes_le(),
    };
    element::<F>(&bytes).map(|magnitude| if sign == Sign::Minus { -magnitude } else { magnitude })
}

fn check_length<F>(name: &str, expected: usize, values: &[F]) -> Result<(), StepError> {
    match values.len() {
        actual if actual == expected => Ok(()),
        actual => Err(StepError::SignalLength { name: name.to_owned(), expected, actual }),
    }
}
