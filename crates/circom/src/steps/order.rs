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

impl Steps {
    pub(crate) fn check_order(&self, sym: &Path) -> Result<(), SetupError> {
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
        match self.first_mismatch(&names, |_, _| true) {
            Some([output, input]) => Err(SetupError::OtherLayout { output, input }),
            None => Ok(()),
        }
    }

    /// The same check for keys that were made without it. Fields that only have other names as they come out may well
    /// be chained as their author meant. So such keys are refused only if a field goes in at another place.
    pub(crate) fn check_stored_order(&self, assets: &Assets) -> Result<(), SetupError> {
        let Some(names) = sym::first_names(assets, 2 * self.carried())? else { return Ok(()) };
        let is_elsewhere = |path: &str, inputs: &[String]| inputs.iter().any(|input| signal_and_path(input).1 == path);
        match self.first_mismatch(&names, is_elsewhere) {
            Some([output, input]) => Err(SetupError::CrossedKeys { output, input }),
            None => Ok(()),
        }
    }

    /// The first output that is chained to an input with another path, and that input. `names` are those of the wires
    /// from 1 on. `counts` is given the output's path, and all of the input's signal.
    fn first_mismatch(&self, names: &[String], counts: impl Fn(&str, &[String]) -> bool) -> Option<[String; 2]> {
        let (state, carried) = (self.state_length as usize, self.carried() as usize);
        let pairs = [0..state, state..carried].map(|places| (&names[places.clone()], &names[carried..][places]));
        // A flat array has nothing but places, so it goes with any layout.
        pairs.into_iter().filter(|(outputs, inputs)| !is_flat(outputs) && !is_flat(inputs)).find_map(
            |(outputs, inputs)| {
                let differs = |(output, input): &(&String, &String)| {
                    let path = signal_and_path(output).1;
                    path != signal_and_path(input).1 && counts(path, inputs)
                };
                outputs.iter().zip(inputs).find(differs).map(|(output, input)| [shown(output), shown(input)])
            },
        )
    }
}

fn is_flat(names: &[String]) -> bool {
    names.len() == 1 || names.iter().enumerate().all(|(place, name)| signal_and_path(name).1 == format!("[{place}]"))
}
