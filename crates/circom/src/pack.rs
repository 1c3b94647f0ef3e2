//! From the steps' JSON inputs to a batch.

use std::collections::BTreeMap;

use ark_ff::PrimeField;
use num_bigint::BigUint;
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::batch::{self, Outline, Part, encode_numbers};
use crate::{Circom, PackError, Signals, StepError};

const STEP_OUT: &str = "step_out";
const VALUE_CHARS_SHOWN: usize = 100;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Inputs {
    step_in: Value,
    steps: Vec<Map<String, Value>>,
}

/// A step's signals, each flattened.
type Named<F> = BTreeMap<String, Vec<F>>;

impl<F: PrimeField> Circom<F> {
    /// Packs `{"step_in": [...], "steps": [{"signal": value, ...}, ...]}`, with values as snarkjs takes them.
    ///
    /// The batch needs the state after each slice. If a slice's last step has a `"step_out"`, that is taken on trust
    /// and the slice's steps are not run; the cluster fails the batch if it is wrong. Otherwise they run here, in turn.
    pub fn pack(&self, json: &[u8]) -> Result<Vec<u8>, PackError> {
        let Inputs { step_in, steps } = serde_json::from_slice(json)?;
        if !(1..=self.capacity()).contains(&steps.len()) {
            return Err(PackError::StepCount { steps: steps.len(), capacity: self.capacity() });
        }
        let first = named::<F>(0, &steps[0])?;
        let names: Vec<_> = first.keys().map(String::as_str).collect();
        let signals = self.step.signals(names.iter().copied()).map_err(at(0))?;
        let mut state = self.state(0, "step_in", &step_in)?;

        let outline = Outline {
            names: &names.join(" "),
            steps: steps.len() as u64,
            start: &encode_numbers(&state),
            filler: &encode_numbers(&inputs::<F>(0, &steps[0], &signals)?),
        };
        let mut bytes = [self.header.to_vec(), batch::encode(&outline)].concat();
        for (slice, steps) in steps.chunks(self.steps_per_slice()).enumerate() {
            let inputs = self.pack_slice(slice * self.steps_per_slice(), steps, &signals, &mut state)?;
            bytes.extend(batch::encode(&Part { inputs: &inputs, end: &encode_numbers(&state) }));
        }
        Ok(bytes)
    }

    /// Encodes the inputs of one slice's steps, and moves `state` past them.
    fn pack_slice(
        &self,
        first: usize,
        steps: &[Map<String, Value>],
        signals: &Signals,
        state: &mut Vec<F>,
    ) -> Result<Vec<u8>, PackError> {
        let claimed = steps[steps.len() - 1].get(STEP_OUT);
        let mut bytes = Vec::new();
        for (index, step) in (first..).zip(steps) {
            let inputs = inputs(index, step, signals)?;
            if claimed.is_none() {
                *state = self.step.wires(state, signals, &inputs).map_err(at(index))?[1..=state.len()].to_vec();
            }
            bytes.extend(encode_numbers(&inputs));
        }
        if let Some(claimed) = claimed {
            *state = self.state(first + steps.len() - 1, STEP_OUT, claimed)?;
        }
        Ok(bytes)
    }

    fn state(&self, step: usize, name: &str, value: &Value) -> Result<Vec<F>, PackError> {
        let mut named = Named::new();
        flatten(step, name, value, &mut named)?;
        let state = named.remove(name).unwrap_or_default();
        check_length(name, self.step.state_length(), &state).map_err(at(step))?;
        Ok(state)
    }
}

/// A step's private inputs, in the order of `signals`.
fn inputs<F: PrimeField>(index: usize, step: &Map<String, Value>, signals: &Signals) -> Result<Vec<F>, PackError> {
    let named = named(index, step)?;
    if !named.keys().eq(signals.0.iter().map(|&(name, _)| name)) {
        return Err(PackError::OtherSignals { step: index });
    }
    for (values, &(name, length)) in named.values().zip(&signals.0) {
        check_length(name, length, values).map_err(at(index))?;
    }
    Ok(named.into_values().flatten().collect())
}

fn named<F: PrimeField>(index: usize, step: &Map<String, Value>) -> Result<Named<F>, PackError> {
    let mut named = Named::new();
    for (name, value) in step.iter().filter(|&(name, _)| name != STEP_OUT) {
        flatten(index, name, value, &mut named)?;
    }
    Ok(named)
}

/// Arrays of numbers are one signal. The fields of a bus are signals of their own, such as `points[0].x`.
fn flatten<F: PrimeField>(step: usize, name: &str, value: &Value, named: &mut Named<F>) -> Result<(), PackError> {
    match value {
        Value::Object(fields) => {
            fields.iter().try_for_each(|(key, v)| flatten(step, &format!("{name}.{key}"), v, named))
        }
        Value::Array(items) if holds_buses(value) => {
            items.iter().enumerate().try_for_each(|(k, item)| flatten(step, &format!("{name}[{k}]"), item, named))
        }
        Value::Array(items) => items.iter().try_for_each(|item| flatten(step, name, item, named)),
        _ => {
            let number = number(value).ok_or_else(|| PackError::Number {
                place: format!("step {step}: a value of `{name}`"),
                value: value.to_string().chars().take(VALUE_CHARS_SHOWN).collect(),
            })?;
            named.entry(name.to_owned()).or_default().push(number);
            Ok(())
        }
    }
}

fn holds_buses(value: &Value) -> bool {
    value.is_object() || value.get(0).is_some_and(holds_buses)
}

/// An integer, or a string of one in decimal or in hex. It may be negative, but is never reduced: a value above the
/// field's order was most likely meant for another curve.
fn number<F: PrimeField>(value: &Value) -> Option<F> {
    let text = match value {
        Value::Bool(bit) => return Some((*bit).into()),
        Value::Number(number) => return number.as_i128().map(F::from),
        _ => value.as_str()?,
    };
    let (sign, text) = text.strip_prefix('-').map_or((F::ONE, text), |text| (-F::ONE, text));
    let (radix, digits) = text.strip_prefix("0x").map_or((10, text), |digits| (16, digits));
    let magnitude: F = batch::element(&BigUint::parse_bytes(digits.as_bytes(), radix)?.to_bytes_le())?;
    Some(sign * magnitude)
}

fn check_length<F>(name: &str, expected: usize, values: &[F]) -> Result<(), StepError> {
    match values.len() {
        actual if actual == expected => Ok(()),
        actual => Err(StepError::SignalLength { name: name.to_owned(), expected, actual }),
    }
}

fn at(step: usize) -> impl Fn(StepError) -> PackError {
    move |error| PackError::Step { step, error }
}
