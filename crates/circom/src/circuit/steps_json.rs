//! The steps as JSON: in one file, or one after another from a pipe.

use std::fmt;
use std::io::{Read, Write};
use std::sync::mpsc::{SyncSender, sync_channel};

use ark_ff::PrimeField;
use bytes::Bytes;
use serde::{Deserialize, de};
use serde_json::{Deserializer, Map, Value};
use tutti_files::json::{Exact, Object};
use tutti_files::{Access, END_MARK, Ending, Piece, Progress, Sink, Transaction, text};

use crate::steps::inputs::gives_state;
use crate::{BatchStart, Circom, Limits, PackError, RunBy};

/// How many steps may have been read and not yet run.
const STEPS_WAITING_MAX: usize = 256;

type StepJson = Map<String, Value>;

/// A step as a user wrote it.
#[derive(Deserialize)]
#[serde(from = "Object<Exact>")]
struct TypedStep(pub StepJson);

impl From<Object<Exact>> for TypedStep {
    fn from(Object(signals): Object<Exact>) -> Self {
        TypedStep(signals.into_iter().map(|(name, Exact(value))| (name, value)).collect())
    }
}

/// What follows the [`Opening`]: a step, or none for the end's mark.
struct StepOrEnd(Option<StepJson>);

impl<'de> Deserialize<'de> for StepOrEnd {
    fn deserialize<D: de::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(StepOrEndVisitor).map(StepOrEnd)
    }
}

struct StepOrEndVisitor;

impl<'de> de::Visitor<'de> for StepOrEndVisitor {
    type Value = Option<StepJson>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: de::MapAccess<'de>>(self, signals: A) -> Result<Self::Value, A::Error> {
        TypedStep::deserialize(de::value::MapAccessDeserializer::new(signals)).map(|step| Some(step.0))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Self::Value, E> {
        if text == END_MARK { Ok(None) } else { Err(E::invalid_type(de::Unexpected::Other("a string"), &self)) }
    }
}

/// The start of the inputs. More steps may follow it, each an object of its own.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with a step_in")]
struct Opening {
    #[serde(alias = "ivc_input")]
    step_in: Exact,
    batch_constants: Option<Exact>,
    #[serde(default, deserialize_with = "listed")]
    steps: Option<Vec<TypedStep>>,
}

/// Refuses `null`, which an `Option` would take for no steps.
fn listed<'de, D: de::Deserializer<'de>>(deserializer: D) -> Result<Option<Vec<TypedStep>>, D::Error> {
    Vec::deserialize(deserializer).map(Some)
}

impl Opening {
    fn into_parts(self) -> (BatchStart, Vec<StepJson>) {
        let start = BatchStart { step_in: self.step_in.0, batch_constants: self.batch_constants.map(|it| it.0) };
        (start, self.steps.into_iter().flatten().map(|step| step.0).collect())
    }
}

impl<F: PrimeField> Circom<F> {
    /// Packs `{"step_in": [...], "steps": [{"signal": value, ...}, ...]}`. Some or all of the steps may follow that
    /// object instead. The cluster runs the steps only if every one gives its state. See [`StepPacker`](crate::StepPacker).
    pub fn pack_steps(&self, json: &[u8], run_by: impl Into<RunBy>) -> Result<Bytes, PackError> {
        self.params.steps.ok_or(PackError::NotSteps)?;
        let json = text::decode(json);
        let mut json = Deserializer::from_str(&json);
        let (start, mut steps) = Opening::deserialize(&mut json)?.into_parts();
        for step in json.into_iter::<StepOrEnd>() {
            steps.extend(step?.0);
        }
        let run_by = match run_by.into() {
            RunBy::Cluster | RunBy::ClusterSkippingAsserts if !steps.iter().all(gives_state) => {
                RunBy::Packer(Limits::default())
            }
            run_by => run_by,
        };
        let mut packer = self.step_packer(&start, run_by)?;
        packer.extend(&steps)?;
        packer.finish()
    }

    /// [`Circom::pack_steps`] for steps that are still to come: it writes each slice's input as soon as its steps have
    /// been read. It returns the whole batch too. After an error, what was written is no batch.
    ///
    /// A step that does not fit is an error, so a batch never holds only a part of its input.
    pub fn stream_steps(
        &self,
        json: impl Read + Send + 'static,
        out: impl Write,
        run_by: impl Into<RunBy>,
    ) -> Result<Bytes, PackError> {
        self.stream_steps_to(json, Sink::Pipe(Box::new(out)), run_by)
    }

    /// [`Circom::stream_steps`], to a pipe or to a file.
    pub fn stream_steps_to(
        &self,
        json: impl Read + Send + 'static,
        out: Sink,
        run_by: impl Into<RunBy>,
    ) -> Result<Bytes, PackError> {
        self.stream_steps_until(json, Ending::Closed, out, run_by)
    }

    /// [`Circom::stream_steps_to`], with a choice of what seals the batch. A writer that may die needs [`Ending::Marked`].
    pub fn stream_steps_until(
        &self,
        json: impl Read + Send + 'static,
        ending: Ending,
        out: Sink,
        run_by: impl Into<RunBy>,
    ) -> Result<Bytes, PackError> {
        self.params.steps.ok_or(PackError::NotSteps)?;
        // Steps have private inputs.
        let mut out = Transaction::begin(out, &[], Access::Private)?;
        let mut json = text::piped(json);
        let opening = Opening::deserialize(&mut Deserializer::from_reader(&mut json))?;
        let piece = if opening.steps.is_some() { Piece::List } else { Piece::Item };
        let (start, mut steps) = opening.into_parts();
        let (sender, arrivals) = sync_channel(STEPS_WAITING_MAX);
        std::thread::spawn(move || read_steps(json, ending, piece, &sender).or_else(|error| sender.send(Err(error))));

        let mut packer = self.step_packer(&start, run_by)?;
        loop {
            packer.extend(&steps)?;
            out.write(&packer.take()?)?;
            let Ok(next) = arrivals.recv() else { break };
            // All that have come are run together, on all cores.
            steps = [next].into_iter().chain(arrivals.try_iter().take(STEPS_WAITING_MAX)).collect::<Result<_, _>>()?;
        }
        Ok(out.seal(&packer.finish()?)?.into())
    }
}

/// Sends each step as it comes, until none is wanted.
fn read_steps(
    json: impl Read,
    ending: Ending,
    opening: Piece,
    sender: &SyncSender<serde_json::Result<StepJson>>,
) -> serde_json::Result<()> {
    let mut progress = ending.after(Progress::Empty, opening)?;
    for later in Deserializer::from_reader(json).into_iter() {
        let StepOrEnd(step) = later?;
        progress = ending.after(progress, if step.is_some() { Piece::Item } else { Piece::End })?;
        if step.is_some_and(|step| sender.send(Ok(step)).is_err()) {
            break;
        }
    }
    ending.check(progress)
}
