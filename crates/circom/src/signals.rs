//! The values of input signals, from JSON as snarkjs takes it.

use std::collections::BTreeMap;
use std::ops::Bound;

use ark_ff::PrimeField;
use num_bigint::Sign;
use serde_json::Value;
use tutti_files::json;

use crate::StepError;
use crate::encoding::element;

const NAME_CHARS_SHOWN: usize = 80;
const VALUE_CHARS_SHOWN: usize = 100;

/// Signals by their names, each flattened.
pub(crate) type Named<F> = BTreeMap<String, Vec<F>>;

/// Arrays of numbers are one signal. The fields of a bus are signals of their own, such as `points[0].x`.
pub(crate) fn flatten<F: PrimeField>(name: &str, value: &Value, named: &mut Named<F>) -> Result<(), StepError> {
    match (value, shape(value).ok_or_else(|| StepError::Ragged(shown(name)))?) {
        (Value::Object(fields), _) => {
            fields.iter().try_for_each(|(key, v)| flatten(&format!("{name}.{key}"), v, named))
        }
        (Value::Array(items), Shape { holds_buses: true, .. }) => {
            items.iter().enumerate().try_for_each(|(k, item)| flatten(&format!("{name}[{k}]"), item, named))
        }
        _ => {
            let mut numbers = Vec::new();
            push_numbers(value, &mut numbers).map_err(|value| StepError::Number {
                name: shown(name),
                value: value.to_string().chars().take(VALUE_CHARS_SHOWN).collect(),
            })?;
            // A signal of length zero is none.
            if !numbers.is_empty() {
                check_not_given(name, named)?;
                named.insert(name.to_owned(), numbers);
            }
            Ok(())
        }
    }
}

/// `"p.x"` and `"p": {"x": …}` name one signal, and a flat `"p": […]` has that signal too.
fn check_not_given<F>(name: &str, named: &Named<F>) -> Result<(), StepError> {
    let mut wholes = name.match_indices(['[', '.']).map(|(end, _)| &name[..end]).chain([name]);
    if wholes.any(|whole| named.contains_key(whole)) {
        return Err(StepError::Repeated(shown(name)));
    }
    let later = named.range::<str, _>((Bound::Excluded(name), Bound::Unbounded)).map(|(other, _)| other);
    let part =
        later.take_while(|other| other.starts_with(name)).find(|other| other[name.len()..].starts_with(['[', '.']));
    part.map_or(Ok(()), |part| Err(StepError::Repeated(shown(part))))
}

/// `step_in` and `[1].x`, for `step_in[1].x`.
pub(crate) fn signal_and_path(name: &str) -> (&str, &str) {
    name.split_at(name.find(['[', '.']).unwrap_or(name.len()))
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

pub(crate) fn check_length<F>(name: &str, expected: usize, values: &[F]) -> Result<(), StepError> {
    match values.len() {
        actual if actual == expected => Ok(()),
        actual => Err(StepError::SignalLength { name: name.to_owned(), expected, actual }),
    }
}

/// As much of a name as an error quotes.
pub(crate) fn shown(name: &str) -> String {
    name.chars().take(NAME_CHARS_SHOWN).collect()
}
