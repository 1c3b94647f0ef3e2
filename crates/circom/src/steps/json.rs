//! The steps as JSON: in one file, or one after another from a pipe.

use std::io::{BufReader, Read, Write};
use std::path::Path;
use std::sync::mpsc::{RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use ark_ff::PrimeField;
use bytes::Bytes;
use serde::Deserialize;
use serde_json::{Deserializer, Map, Value};
use tutti_circuit::Timer;

use super::left_over::LeftOver;
use crate::{BatchStart, Circom, Limits, PackError};

/// How many steps may have been read and not yet run.
const STEPS_WAITING_MAX: usize = 256;
/// How often a quiet pipe lets the timer run.
const TICK: Duration = Duration::from_millis(20);

pub(super) type StepJson = Map<String, Value>;

/// The start of the inputs. More steps may follow it, each an object of its own.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Opening {
    #[serde(alias = "ivc_input")]
    step_in: Value,
    batch_constants: Option<Value>,
    #[serde(default)]
    steps: Vec<StepJson>,
}

/// What to do about a batch that may not fill, or may overflow.
#[derive(Clone, Copy, Debug)]
pub struct Filling<'a> {
    /// When to pad, if at all before the end.
    pub timer: Option<Timer>,
    /// The file for the steps that do not fit. They are written unchecked, one on each line. Those that it has
    /// already must come again: first, in a batch that starts where theirs ended, or in the same input as before.
    /// One packer may use it at a time.
    pub left_over: &'a Path,
}

impl<F: PrimeField> Circom<F> {
    /// Packs `{"step_in": [...], "steps": [{"signal": value, ...}, ...]}`, if every step is valid. Some or all of the
    /// steps may follow that object instead. See [`StepPacker`](crate::StepPacker).
    pub fn pack_steps(&self, json: &[u8], limits: Limits) -> Result<Bytes, PackError> {
        self.params.steps.ok_or(PackError::NotSteps)?;
        let mut json = Deserializer::from_slice(json);
        let Opening { step_in, batch_constants, mut steps } = Opening::deserialize(&mut json)?;
        for step in json.into_iter() {
            steps.push(step?);
        }
        let mut packer = self.step_packer(&BatchStart { step_in, batch_constants }, limits)?;
        packer.extend(&steps)?;
        packer.finish()
    }

    /// [`Circom::pack_steps`] for steps that are still to come: it writes each slice's input as soon as its steps have
    /// been read. It returns the whole batch too. After an error, what was written is no batch.
    ///
    /// Without `filling`, a step that does not fit is an error.
    pub fn stream_steps(
        &self,
        json: impl Read + Send + 'static,
        out: impl Write,
        filling: Option<Filling>,
        limits: Limits,
    ) -> Result<Bytes, PackError> {
        self.stream_steps_and_keep(json, out, |_| Ok(()), filling, limits)
    }

    /// [`Circom::stream_steps`], for a batch that is sealed only once `keep` has taken all of it.
    pub fn stream_steps_and_keep(
        &self,
        json: impl Read + Send + 'static,
        mut out: impl Write,
        keep: impl FnOnce(&[u8]) -> std::io::Result<()>,
        filling: Option<Filling>,
        limits: Limits,
    ) -> Result<Bytes, PackError> {
        self.params.steps.ok_or(PackError::NotSteps)?;
        let mut left_over = filling.map(|filling| LeftOver::open(filling.left_over)).transpose()?;
        let opened = Instant::now();
        let mut json = BufReader::new(json);
        let Opening { step_in, batch_constants, mut steps } =
            Opening::deserialize(&mut Deserializer::from_reader(&mut json))?;
        let (sender, arrivals) = sync_channel(STEPS_WAITING_MAX);
        std::thread::spawn(move || read_steps(json, &sender));

        let mut batch = Vec::new();
        let mut write = |batch: &mut Vec<u8>, part: Bytes| {
            batch.extend(&part);
            out.write_all(&part).and_then(|()| out.flush()).map_err(PackError::Write)
        };
        let mut packer = self.step_packer(&BatchStart { step_in, batch_constants }, limits)?;
        loop {
            if let Some(left_over) = &mut left_over {
                left_over.take_excess(&mut steps, packer.room())?;
            }
            packer.extend(&steps)?;
            // The timer must not take the room of steps that have come, and only wait for their turn.
            let waiting: Vec<_> = arrivals.try_iter().take(STEPS_WAITING_MAX).collect();
            if let Some(timer) = filling.and_then(|filling| filling.timer).filter(|_| waiting.is_empty()) {
                packer.pad_on_timer(timer, opened.elapsed())?;
            }
            write(&mut batch, packer.take()?)?;

            // All that have come are run together, on all cores.
            steps = waiting.into_iter().collect::<Result<_, _>>()?;
            if steps.is_empty() {
                match arrivals.recv_timeout(TICK) {
                    Ok(step) => steps.push(step?),
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => break,
                }
            }
        }
        let states = packer.states();
        let end = packer.finish()?;
        let seal = || write(&mut batch, end).and_then(|()| keep(&batch).map_err(PackError::Write));
        match left_over {
            Some(left_over) => left_over.seal_and_save(&states, seal)?,
            None => seal()?,
        }
        Ok(batch.into())
    }
}

fn read_steps(json: impl Read, sender: &SyncSender<serde_json::Result<StepJson>>) {
    for step in Deserializer::from_reader(json).into_iter() {
        let is_last = step.is_err();
        if sender.send(step).is_err() || is_last {
            return;
        }
    }
}
