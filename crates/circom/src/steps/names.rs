//! The names of a circuit's input signals. The wasm knows them, and so does a table in the keys, which needs no compiling.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use ark_ff::PrimeField;
use serde::{Deserialize, Serialize};

use crate::calculator::Calculator;
use crate::files::sym;
use crate::signals::{shown, signal_and_path};
use crate::{StepError, Steps};

/// What Nova-Scotia calls the state that enters a step, and what Sonobe does.
pub(crate) const STATE_IN_NAMES: [&str; 2] = ["step_in", "ivc_input"];
pub(crate) const STATE_OUT_NAMES: [&str; 2] = ["step_out", "ivc_output"];
/// The signals for the values that belong to one batch. A step need have none.
pub(crate) const ACCUMULATORS_OUT: &str = "batch_out";
pub(crate) const ACCUMULATORS_IN: &str = "batch_in";
pub(crate) const CONSTANTS: &str = "batch_constants";

/// The private input signals in some order, with how many values each takes. A step's inputs follow that order.
#[derive(Clone)]
pub(crate) struct Signals(pub Vec<(String, usize)>);

/// Looks a step's input signals up.
pub(crate) trait Names: Sync {
    /// The state, the accumulators and the constants, each with the places that it must have among the public inputs.
    fn public_signals(&self) -> [(&'static str, Range<u32>); 3];

    /// Where an input signal, or a field of one that is a bus, is among the public inputs. `None` if it is not.
    fn places(&self, name: &str) -> Result<Option<Range<u32>>, StepError>;

    /// How many values each of these signals takes: 0 if there is none of that name.
    fn lengths(&self, names: &[String]) -> Result<Vec<u32>, StepError>;

    /// How many values the private input signals take.
    fn private_inputs(&self) -> usize;

    /// A private input signal that is not among these, if that can be told. The wasm cannot list its signals.
    fn missing(&self, _given: &[(String, usize)]) -> Option<String> {
        None
    }

    /// Looks up the private input signals by name, and checks that none is missing.
    fn signals(&self, names: Vec<String>) -> Result<Signals, StepError> {
        let public = self.public_signals().map(|(name, _)| name);
        let signal = |(length, name): (u32, String)| match length {
            1.. if !public.contains(&signal_and_path(&name).0) => Ok((name, length as usize)),
            _ => Err(StepError::UnknownSignal(shown(&name))),
        };
        let signals = self.lengths(&names)?.into_iter().zip(names).map(signal).collect::<Result<Vec<_>, _>>()?;
        match signals.iter().map(|(_, length)| length).sum() {
            actual if actual == self.private_inputs() => Ok(Signals(signals)),
            actual => {
                Err(StepError::InputCount { expected: self.private_inputs(), actual, missing: self.missing(&signals) })
            }
        }
    }
}

/// [`Names::public_signals`], from the name of the state and the lengths of the three.
pub(crate) fn public_signals(state_in: &'static str, lengths: [u32; 3]) -> [(&'static str, Range<u32>); 3] {
    let [state, accumulators, constants] = lengths;
    let carried = state + accumulators;
    [(state_in, 0..state), (ACCUMULATORS_IN, state..carried), (CONSTANTS, carried..carried + constants)]
}

/// The places of a step's input signals among all its inputs, of which the public ones come first.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SignalTable {
    /// Those of the state, the accumulators and the constants.
    public_lengths: [u32; 3],
    /// Every name that the wasm knows.
    pub(crate) places: BTreeMap<String, Range<u32>>,
    /// The signals that are no buses, in order. They take each place once.
    pub(crate) plain: Vec<(String, Range<u32>)>,
    /// Whether the compiler has left each input its wire, so that the constraints see every value.
    pub(crate) are_all_wires: bool,
}

impl SignalTable {
    /// Reads the names from the `.sym` file. `None` unless the wasm agrees with all of them.
    pub(crate) fn new<F: PrimeField>(sym: &Path, steps: &Steps, calculator: &Calculator) -> Option<Self> {
        let mut probe = calculator.start().ok()?;
        let (outputs, count) = (steps.carried(), probe.inputs().ok()?);
        let signals = sym::main_signals(sym, outputs as usize + count as usize).ok()?;
        let inputs = signals.get(outputs as usize..).filter(|inputs| inputs.len() == count as usize)?;

        let mut places = BTreeMap::<String, Range<u32>>::new();
        for (place, (name, _)) in (0..).zip(inputs) {
            for end in name.match_indices(['[', '.']).map(|(end, _)| end).chain([name.len()]) {
                places.entry(name[..end].to_owned()).or_insert(place..place).end = place + 1;
            }
        }
        places.retain(|name, places| probe.signal_length(name) == Ok(places.len() as u32));
        let mut plain: Vec<_> = inputs.iter().map(|(name, _)| without_last_indices(name)).collect();
        plain.dedup();
        let plain = plain.into_iter().map(|name| Some((name.to_owned(), places.get(name)?.clone())));
        let plain: Vec<_> = plain.collect::<Option<_>>()?;
        plain.iter().flat_map(|(_, places)| places.clone()).eq(0..count).then_some(())?;

        // Each input gets a mark, which must show in the wire that the file names. The last would start the step.
        let mark = |place: u32| -F::from(place + 1);
        for (name, places) in &plain {
            probe.set(name, &Vec::from_iter((places.start..places.end.min(count - 1)).map(mark))).ok()?;
        }
        for (place, wire) in (0..count - 1).zip(inputs).filter_map(|(place, (_, wire))| Some((place, (*wire)?))) {
            (probe.wire(wire) == Ok(mark(place))).then_some(())?;
        }
        let wires = 1 + outputs..steps.step_wires;
        let are_all_wires = inputs.iter().map(|(_, wire)| *wire).eq(wires.take(inputs.len()).map(Some));
        let public_lengths = [steps.state_length, steps.accumulators, steps.constants];
        Some(SignalTable { public_lengths, places, plain, are_all_wires })
    }

    pub(crate) fn public_inputs(&self) -> u32 {
        self.public_lengths.iter().sum()
    }

    /// How many values all the input signals take.
    pub(crate) fn inputs(&self) -> u32 {
        self.plain.last().map_or(0, |(_, places)| places.end)
    }
}

impl Names for SignalTable {
    fn public_signals(&self) -> [(&'static str, Range<u32>); 3] {
        let state_in = STATE_IN_NAMES[usize::from(!self.places.contains_key(STATE_IN_NAMES[0]))];
        public_signals(state_in, self.public_lengths)
    }

    fn places(&self, name: &str) -> Result<Option<Range<u32>>, StepError> {
        Ok(self.places.get(name).filter(|places| places.start < self.public_inputs()).cloned())
    }

    fn lengths(&self, names: &[String]) -> Result<Vec<u32>, StepError> {
        Ok(names.iter().map(|name| self.places.get(name).map_or(0, |places| places.len() as u32)).collect())
    }

    fn missing(&self, given: &[(String, usize)]) -> Option<String> {
        let is_given = |place| given.iter().any(|(name, _)| self.places[name].contains(&place));
        let missing =
            self.plain.iter().find(|(_, places)| places.start >= self.public_inputs() && !is_given(places.start));
        missing.map(|(name, _)| name.clone())
    }

    fn private_inputs(&self) -> usize {
        (self.inputs() - self.public_inputs()) as usize
    }
}

/// `points[1].x` for `points[1].x[0][2]`.
fn without_last_indices(name: &str) -> &str {
    let field = name.rfind('.').unwrap_or(0);
    name[field..].find('[').map_or(name, |index| &name[..field + index])
}
