//! Checking that a step's public signals are in the order that its slots assume.
//!
//! circom numbers signals as they are declared, and only its `.sym` file says which output is which. With `step_out` and
//! `batch_out` the other way round, or another output in place of either, every constraint would hold, and the keys
//! would prove something else.

use std::path::Path;

use super::names::{ACCUMULATORS_IN, ACCUMULATORS_OUT, CONSTANTS, STATE_IN_NAMES, STATE_OUT_NAMES};
use crate::files::sym;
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
            let signal = name.split(['[', '.']).next().unwrap_or_default();
            *wire == Some(index as u32 + 1) && expected[index].contains(&signal)
        };
        if found.len() == expected.len() && found.iter().enumerate().all(matches) {
            Ok(())
        } else {
            Err(SetupError::SignalOrder)
        }
    }
}
