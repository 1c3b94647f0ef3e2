//! The steps as JSON: in one file, or one after another from a pipe.

use std::io::{Read, Write};
use std::path::Path;
use std::sync::mpsc::{RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use ark_ff::PrimeField;
use bytes::Bytes;
use serde::Deserialize;
use serde_json::{Deserializer, Map, Value};
use tutti_circuit::Timer;
use tutti_files::json::{self, Exact, Object};
use tutti_files::{Access, Sink, Transaction};

use super::left_over::LeftOver;
use crate::{BatchStart, Circom, Limits, PackError};

/// How many steps may have been read and not yet run.
const STEPS_WAITING_MAX: usize = 256;
/// How often a quiet pipe lets the timer run.
const TICK: Duration = Duration::from_millis(20);

pub(super) type StepJson = Map<String, Value>;

/// A step as a user wrote it.
#[derive(Deserialize)]
#[serde(from = "Object<Exact>")]
pub(super) struct TypedStep(pub StepJson);

impl From<Object<Exact>> for TypedStep {
    fn from(Object(signals): Object<Exact>) -> Self {
        TypedStep(signals.into_iter().map(|(name, Exact(value))| (name, value)).collect())
    }
}

/// The start of the inputs. More steps may follow it, each an object of its own.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with a step_in")]
struct Opening {
    #[serde(alias = "ivc_input")]
    step_in: Exact,
    batch_constants: Option<Exact>,
    #[serde(default)]
    steps: Vec<TypedStep>,
}

impl Opening {
    fn into_parts(self) -> (BatchStart, Vec<StepJson>) {
        let start = BatchStart { step_in: self.step_in.0, batch_constants: self.batch_constants.map(|it| it.0) };
        (start, self.steps.into_iter().map(|step| step.0).collect())
    }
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
        let mut json = Deserializer::from_slice(json::text(json));
        let (start, mut steps) = Opening::deserialize(&mut json)?.into_parts();
        for step in json.into_iter::<TypedStep>() {
            steps.push(step?.0);
        }
        let mut packer = self.step_packer(&start, limits)?;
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
        self.stream_steps_to(json, Sink::Pipe(Box::new(out)), filling, limits)
    }

    /// [`Circom::stream_steps`], to a pipe or to a file.
    pub fn stream_steps_to(
        &self,
        json: impl Read + Send + 'static,
        out: Sink,
        filling: Option<Filling>,
        limits: Limits,
    ) -> Result<Bytes, PackError> {
        self.params.steps.ok_or(PackError::NotSteps)?;
        let left_over = filling.map(|filling| filling.left_over);
        // Steps have private inputs.
        let mut out = Transaction::begin(out, left_over, &[], Access::Private)?;
        let mut left_over = left_over.map(|path| LeftOver::read(path, &out)).transpose()?;
        let opened = Instant::now();
        let mut json = json::piped_text(json).map_err(serde_json::Error::io)?;
        let (start, mut steps) = Opening::deserialize(&mut Deserializer::from_reader(&mut json))?.into_parts();
        let (sender, arrivals) = sync_channel(STEPS_WAITING_MAX);
        std::thread::spawn(move || read_steps(json, &sender));

        let mut packer = self.step_packer(&start, limits)?;
        loop {
            if let Some(left_over) = &mut left_over {
                left_over.take_excess(&mut steps, packer.room());
            }
            packer.extend(&steps)?;
            // The timer must not take the room of steps that have come, and only wait for their turn.
            let waiting: Vec<_> = arrivals.try_iter().take(STEPS_WAITING_MAX).collect();
            if let Some(timer) = filling.and_then(|filling| filling.timer).filter(|_| waiting.is_empty()) {
                packer.pad_on_timer(timer, opened.elapsed())?;
            }
            out.write(&packer.take()?)?;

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
        let batch = match left_over {
            Some(left_over) => left_over.seal(out, &end, &states)?,
            None => out.seal(&end, &[], None)?,
        };
        Ok(batch.into())
    }
}

fn read_steps(json: impl Read, sender: &SyncSender<serde_json::Result<StepJson>>) {
    for step in Deserializer::from_reader(json).into_iter::<TypedStep>() {
        let is_last = step.is_err();
        if sender.send(step.map(|step| step.0)).is_err() || is_last {
            return;
        }
    }
}
