//! Checking that a step's public signals are in the order that its slots assume.
//!
//! circom numbers signals as they are declared, and only its `.sym` file says which output is which. The slots chain
//! values by their places. With `step_out` and `batch_out` the other way round, another output in place of either, or a
//! bus whose fields come out in another order than they go in, every constraint would hold, and the keys would prove
//! something else.

use std::path::Path;

use tutti_circuit::Assets;

use super::names::{ACCUMULATORS_IN, ACCUMULATORS_OUT, CONSTANTS, STATE_IN_NAMES, STATE_OUT_NAMES};
use crate::files::sym;
use crate::signals::{shown, signal_and_path};
use crate::{SetupError, Steps};

/// What becomes of a state whose fields only have other names as they come out.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Renaming {
    Refused,
    /// For keys that exist already. They may well be chained as their author meant.
    Allowed,
}

impl Steps {
    pub(crate) fn check_order(&self, sym: &Path, renaming: Renaming) -> Result<(), SetupError> {
        let signals: [(&[&str], u32); 5] = [
            (&STATE_OUT_NAMES, self.state_length),
            (&[ACCUMULATORS_OUT], self.accumulators),
            (&STATE_IN_NAMES, self.state_length),
            (&[ACCUMULATORS_IN], self.accumulators),
            (&[CONSTANTS], self.constants),
        ];
        let expected: Vec<_> =
            signals.into_iter().flat_map(|(names, length)| (0..length).map(move |_| names)).collect();
        let found = sym::main_signals(sym, expected.len()).map_err(|_| SetupError::NoNames)?;
        let matches = |(index, (name, wire)): (usize, &(String, Option<u32>))| {
            *wire == Some(index as u32 + 1) && expected[index].contains(&signal_and_path(name).0)
        };
        if found.len() != expected.len() || !found.iter().enumerate().all(matches) {
            return Err(SetupError::SignalOrder);
        }
        let names = Vec::from_iter(found.into_iter().map(|(name, _)| name));
        match self.first_mismatch(&names, renaming) {
            Some([output, input]) => Err(SetupError::OtherLayout { output, input }),
            None => Ok(()),
        }
    }

    /// The same check for keys that were made without it. They are refused only if a field goes in at another place.
    pub(crate) fn check_stored_order(&self, assets: &Assets) -> Result<(), SetupError> {
        let Some(names) = sym::first_names(assets, 2 * self.carried())? else { return Ok(()) };
        match self.first_mismatch(&names, Renaming::Allowed) {
            Some([output, input]) => Err(SetupError::CrossedKeys { output, input }),
            None => Ok(()),
        }
    }

    /// The path of each value of the state, such as `.balance`, by the keys' assets. `None` if it has nothing but places.
    pub fn state_fields(&self, assets: &Assets) -> Result<Option<Vec<String>>, SetupError> {
        let Some(names) = sym::first_names(assets, 2 * self.carried())? else { return Ok(None) };
        let ends = [self.carried() as usize, 0].map(|start| &names[start..][..self.state_length as usize]);
        let named = ends.into_iter().find(|end| !is_flat(end));
        Ok(named.map(|end| end.iter().map(|name| signal_and_path(name).1.to_owned()).collect()))
    }

    /// The first output that is chained to an input with another path, and that input. `names` are those of the wires
    /// from 1 on.
    fn first_mismatch(&self, names: &[String], renaming: Renaming) -> Option<[String; 2]> {
        let (state, carried) = (self.state_length as usize, self.carried() as usize);
        let pairs = [0..state, state..carried].map(|places| (&names[places.clone()], &names[carried..][places]));
        // A flat array has nothing but places, so it goes with any layout.
        pairs.into_iter().filter(|(outputs, inputs)| !is_flat(outputs) && !is_flat(inputs)).find_map(
            |(outputs, inputs)| {
                let differs = |(output, input): &(&String, &String)| {
                    let path = signal_and_path(output).1;
                    let has_path = |input: &String| signal_and_path(input).1 == path;
                    !has_path(input) && (renaming == Renaming::Refused || inputs.iter().any(has_path))
                };
                outputs.iter().zip(inputs).find(differs).map(|(output, input)| [shown(output), shown(input)])
            },
        )
    }
}

fn is_flat(names: &[String]) -> bool {
    names.len() == 1 || names.iter().enumerate().all(|(place, name)| signal_and_path(name).1 == format!("[{place}]"))
}
