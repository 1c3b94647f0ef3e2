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

use super::inputs::is_output;
use super::step::STATE_IN_NAMES;
use crate::{BatchStart, Circom, Limits, PackError};

/// How many steps may have been read and not yet run.
const STEPS_WAITING_MAX: usize = 256;
/// How often a quiet pipe lets the timer run.
const TICK: Duration = Duration::from_millis(20);

type StepJson = Map<String, Value>;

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
    /// The file for the steps that do not fit. They are written unchecked, one on each line, before the batch's end.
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
        if let Some(Filling { left_over: path, .. }) = filling {
            check_replaceable(path).map_err(|error| PackError::LeftOver { path: path.into(), error })?;
        }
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
        let mut left_over = Vec::new();
        loop {
            if filling.is_some() {
                left_over.extend(steps.split_off(steps.len().min(packer.room())));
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
        let end = packer.finish()?;
        let seal = || write(&mut batch, end).and_then(|()| keep(&batch).map_err(PackError::Write));
        match filling {
            Some(Filling { left_over: path, .. }) => save_and_seal(path, left_over, seal)?,
            None => seal()?,
        }
        Ok(batch.into())
    }
}

/// Fails if there is a file here that [`save`] cannot have written.
fn check_replaceable(path: &Path) -> std::io::Result<()> {
    let is_step = |line: &[u8]| {
        serde_json::from_slice::<StepJson>(line)
            .is_ok_and(|step| !STATE_IN_NAMES.iter().any(|&name| step.contains_key(name)))
    };
    let holds_steps = match std::fs::metadata(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => true,
        found => found?.is_file() && std::fs::read(path)?.split_inclusive(|&byte| byte == b'\n').all(is_step),
    };
    holds_steps.then_some(()).ok_or_else(|| std::io::Error::other("it holds something else; name another file"))
}

/// Steps from a pipe cannot be read again, so this replaces the file in one step, and syncs it. Only its owner may read
/// it, since it has private inputs. A step's `batch_out` is of no use in another batch, so none keeps its outputs.
fn save(path: &Path, steps: Vec<StepJson>) -> std::io::Result<()> {
    let line = |mut step: StepJson| {
        step.retain(|name, _| !is_output(name));
        format!("{}\n", Value::Object(step))
    };
    replace(path, String::from_iter(steps.into_iter().map(line)).as_bytes())
}

/// Saves the steps that are left over, and then seals the batch. If that fails, the file gets back what it had, since
/// those steps are then in no batch.
fn save_and_seal(
    path: &Path,
    steps: Vec<StepJson>,
    seal: impl FnOnce() -> Result<(), PackError>,
) -> Result<(), PackError> {
    let failed = |error| PackError::LeftOver { path: path.into(), error };
    let earlier = if path.is_file() { std::fs::read(path).map_err(failed)? } else { Vec::new() };
    save(path, steps).map_err(failed)?;
    seal().or_else(|error| replace(path, &earlier).map_err(failed).and(Err(error)))
}

fn replace(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    let path = &path.canonicalize().unwrap_or_else(|_| path.into()); // A link stays a link.
    let folder = path.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."));
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    std::fs::File::open(folder)?.sync_all()
}

fn read_steps(json: impl Read, sender: &SyncSender<serde_json::Result<StepJson>>) {
    for step in Deserializer::from_reader(json).into_iter() {
        let is_last = step.is_err();
        if sender.send(step).is_err() || is_last {
            return;
        }
    }
}
