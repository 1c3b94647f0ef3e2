//! The steps' inputs, from JSON.

use std::collections::BTreeMap;

use ark_ff::PrimeField;
use num_bigint::BigUint;
use rayon::prelude::*;
use serde::Deserialize;
use serde_json::{Map, Value};

use super::pack::at;
use super::step::{Signals, Step};
use crate::encoding::element;
use crate::{PackError, StepError, Steps};

/// What Nova-Scotia calls the state that leaves a step, and what Sonobe does.
const STATE_OUT_NAMES: [&str; 2] = ["step_out", "ivc_output"];
const VALUE_CHARS_SHOWN: usize = 100;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Json {
    #[serde(alias = "ivc_input")]
    step_in: Value,
    steps: Vec<Map<String, Value>>,
}

/// A step's signals, each flattened.
type Named<F> = BTreeMap<String, Vec<F>>;

pub(super) struct Inputs<F> {
    /// The first `step_in`.
    pub first: Vec<F>,
    pub signals: Signals,
    /// At least one.
    pub steps: Vec<StepInputs<F>>,
}

pub(super) struct StepInputs<F> {
    /// In the order of the signals.
    pub private: Vec<F>,
    step_out: Option<Vec<F>>,
}

impl<F: PrimeField> Inputs<F> {
    pub fn parse(json: &[u8], step: &Step<F>, shape: Steps) -> Result<Self, PackError> {
        let Json { step_in, steps } = serde_json::from_slice(json)?;
        if !(1..=shape.capacity as usize).contains(&steps.len()) {
            return Err(PackError::StepCount { steps: steps.len(), capacity: shape.capacity });
        }
        let signals = step.signals(named::<F>(0, &steps[0])?.into_keys()).map_err(at(0))?;
        let parse = |(index, step): (usize, &Map<String, Value>)| {
            let given = STATE_OUT_NAMES.iter().find_map(|&name| Some(state(index, name, step.get(name)?, shape)));
            Ok(StepInputs { private: inputs(index, step, &signals)?, step_out: given.transpose()? })
        };
        let steps: Vec<_> = steps.par_iter().enumerate().map(parse).collect();
        let steps = steps.into_iter().collect::<Result<_, PackError>>()?;
        Ok(Inputs { first: state(0, "step_in", &step_in, shape)?, signals, steps })
    }

    /// The state that a step starts from, if it is given.
    pub fn state_before(&self, index: usize) -> Option<&[F]> {
        index.checked_sub(1).map_or(Some(&self.first), |previous| self.steps[previous].step_out.as_deref())
    }
}

fn state<F: PrimeField>(step: usize, name: &str, value: &Value, shape: Steps) -> Result<Vec<F>, PackError> {
    let mut named = Named::new();
    flatten(step, name, value, &mut named)?;
    let state = named.remove(name).unwrap_or_default();
    check_length(name, shape.state_length as usize, &state).map_err(at(step))?;
    Ok(state)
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

fn named<F: PrimeField>(index: usize, step: &Map<String, Value>) -> Result<Named<F>, PackError> {
    let mut named = Named::new();
    for (name, value) in step.iter().filter(|&(name, _)| !STATE_OUT_NAMES.contains(&name.as_str())) {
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
    let magnitude: F = element(&BigUint::parse_bytes(digits.as_bytes(), radix)?.to_bytes_le())?;
    Some(sign * magnitude)
}

fn check_length<F>(name: &str, expected: usize, values: &[F]) -> Result<(), StepError> {
    match values.len() {
        actual if actual == expected => Ok(()),
        actual => Err(StepError::SignalLength { name: name.to_owned(), expected, actual }),
    }
}
