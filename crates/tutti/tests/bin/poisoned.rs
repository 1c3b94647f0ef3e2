//! `tutti-poisoned`, for tests only: `tutti`, with circuits whose witness code goes wrong when a batch tells it to.
//!
//! To poison a batch, append `POISON`, one of the letters in [`suffer`] or `r` to refuse, and a slice's number as one byte. The marker
//! travels with that slice's input. With the number 255 it travels with every input. After `x`, a letter in place of
//! the number poisons the split itself.
//! Keys and unmarked batches are the same as `tutti`'s. But while the current folder has a file `broken-split`, every
//! split aborts, as in a broken release. With a file `strict-split`, a circuit aborts on each batch that it would refuse.
//! With a file `ballast`, which must be there at the setup, a batch may end in that file's bytes. So a tiny circuit can have a large body.
//!
//! A marker may go in front of the batch instead. Then every slice but the first gets its input as soon as the batch's
//! bytes have come, even if its upload stays open. So tests can have early work with a circuit that is tiny.
//!
//! A node can also go wrong by itself. If its variable `POISON_SCRIPT` names a file, each witness that it builds takes a
//! letter from the end of that file, while there are any. Each split does so from the file `split-script` in the current
//! folder. With `POISON_NO_EXAMPLE`, its circuits fail to make their example.
//! With a file `expects-slow` in the working folder, they say that every witness is slow, and with `broken-layout` each layout panics.
//! With `endless-layout`, no layout ends in a circuit of four slices.
//! With `POISON_SMALL_MACHINE`, a batch that eats memory is killed at once.

use std::fs::File;
use std::hint::black_box;
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ark_ff::PrimeField;
use bytes::Bytes;
use rustix::process::{Signal, getpid, kill_process};
use tutti::{Builtin, Catalog, Circuits, CurveName, Request, Traffic};
use tutti_circuit::{
    BatchError, Circuit, Example, Layout, NoWitness, Recipe, Refusal, Shape, SliceId, Split, Splitter, Unavailable,
    Witness,
};

const MAGIC: &[u8] = b"POISON";
const MARKER_BYTES: usize = MAGIC.len() + 2;
const EVERY_SLICE: u8 = u8::MAX;
/// So that a test does not take the machine down, a process that has eaten this much is killed as the kernel would.
const EATEN_MIB_MAX: usize = 1024;
const SLOW_WITNESS_TIME: Duration = Duration::from_secs(2);

fn main() -> ExitCode {
    tutti::main(PoisonedCircuits)
}

fn suffer(letter: u8, input: &[u8]) {
    match letter {
        b'a' => std::process::abort(),
        b'p' => panic!("the input is poison: {}", hex::encode(input)),
        b'l' => loop {
            std::hint::spin_loop();
        },
        b'd' => loop {
            std::thread::park(); // As in a deadlock.
        },
        // As when the system refuses a small block.
        b'n' => std::alloc::handle_alloc_error(std::alloc::Layout::new::<[u8; 4096]>()),
        b'm' => {
            let mib = if std::env::var_os("POISON_SMALL_MACHINE").is_some() { 1 } else { EATEN_MIB_MAX };
            (0..mib).for_each(|_| _ = black_box(vec![1_u8; 1 << 20].leak()));
            kill_process(getpid(), Signal::KILL).expect("a process may kill itself");
        }
        // Slow, but sound.
        b's' => {
            let until = thread_time() + SLOW_WITNESS_TIME;
            while thread_time() < until {}
        }
        _ => {}
    }
}

/// Executors share the file, and may be killed at any moment. So it is locked, and changed in one step.
fn take_scripted_letter(script: impl AsRef<Path>) -> Option<u8> {
    let mut file = File::options().read(true).write(true).open(script).ok()?;
    file.lock().ok()?;
    let (rest, mut letter) = (file.seek(SeekFrom::End(-1)).ok()?, [0]);
    file.read_exact(&mut letter).and_then(|()| file.set_len(rest)).ok()?;
    Some(letter[0])
}

fn thread_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

/// The bytes before the marker, and the marker's letter and slice if there is one.
fn take_marker(bytes: &[u8]) -> (&[u8], Option<(u8, u8)>) {
    match bytes.split_last_chunk::<MARKER_BYTES>() {
        Some((rest, [magic @ .., letter, slice])) if magic == MAGIC => (rest, Some((*letter, *slice))),
        _ => (bytes, None),
    }
}

fn has_marker_in_front(batch: &[u8]) -> bool {
    batch.len() >= MARKER_BYTES && batch.starts_with(MAGIC)
}

struct EarlySplitter<F> {
    circuit: Arc<Poisoned<F>>,
    has_given_inputs: bool,
}

impl<F: PrimeField> Splitter<F> for EarlySplitter<F> {
    fn advance(&mut self, body: &[u8]) -> Result<Vec<(SliceId, Bytes)>, BatchError> {
        if !has_marker_in_front(body) {
            return Ok(Vec::new());
        }
        match self.circuit.split(&Bytes::copy_from_slice(body)) {
            Ok(split) if !self.has_given_inputs => {
                self.has_given_inputs = true;
                Ok((0..).zip(split.inputs).skip(1).collect())
            }
            Err(error) if self.has_given_inputs || matches!(error, BatchError::OtherCircuit(_)) => Err(error),
            _ => Ok(Vec::new()),
        }
    }

    fn finish(self: Box<Self>, body: &Bytes) -> Result<Split<F>, BatchError> {
        self.circuit.split(body)
    }
}

struct Poisoned<F>(Arc<dyn Circuit<F>>);

impl<F: PrimeField> Circuit<F> for Poisoned<F> {
    fn shape(&self) -> Shape {
        self.0.shape()
    }

    fn layout(&self, slice: SliceId) -> Result<Layout<F>, Unavailable> {
        assert!(!std::fs::exists("broken-layout").unwrap(), "the layout is broken");
        while std::fs::exists("endless-layout").unwrap() && self.shape().active == 4 {
            std::thread::sleep(Duration::from_millis(100));
        }
        self.0.layout(slice)
    }

    fn cost(&self, slice: SliceId) -> f32 {
        self.0.cost(slice)
    }

    fn extra_witness_time(&self) -> Duration {
        if std::fs::exists("expects-slow").unwrap() { SLOW_WITNESS_TIME * self.shape().active } else { Duration::ZERO }
    }

    fn footprint(&self) -> tutti_circuit::Footprint {
        self.0.footprint()
    }

    fn state_length(&self) -> usize {
        self.0.state_length()
    }

    fn batch_bytes_max(&self) -> usize {
        self.0.batch_bytes_max() + MARKER_BYTES + ballast().len()
    }

    fn split(&self, batch: &Bytes) -> Result<Split<F>, BatchError> {
        if std::fs::exists("broken-split").unwrap() {
            std::process::abort();
        }
        if let Some(letter) = take_scripted_letter("split-script") {
            suffer(letter, batch);
        }
        let batch = batch.strip_suffix(&ballast()[..]).unwrap_or(batch);
        let front = if has_marker_in_front(batch) { MARKER_BYTES } else { 0 };
        let batch = Bytes::from([&batch[front..], &batch[..front]].concat());
        let (rest, marker) = take_marker(&batch);
        let split = self.0.split(&batch.slice_ref(rest));
        if split.is_err() && std::fs::exists("strict-split").unwrap() {
            std::process::abort();
        }
        let mut split = split?;
        let Some((letter, victim)) = marker else { return Ok(split) };
        if letter == b'x' {
            suffer(victim, rest);
        }
        for (slice, input) in split.inputs.iter_mut().enumerate() {
            if victim == EVERY_SLICE || slice == usize::from(victim) {
                *input = [input, &batch[rest.len()..]].concat().into();
            }
        }
        Ok(split)
    }

    fn splitter(self: Arc<Self>) -> Box<dyn Splitter<F>> {
        Box::new(EarlySplitter { circuit: self, has_given_inputs: false })
    }

    fn witness(&self, slice: SliceId, input: &[u8]) -> Result<Witness<F>, NoWitness> {
        let (input, marker) = take_marker(input);
        match marker.map(|(letter, _)| letter).or_else(|| take_scripted_letter(std::env::var_os("POISON_SCRIPT")?)) {
            Some(b'r') => return Err(Refusal(format!("the input is refused: {}", hex::encode(input))).into()),
            Some(letter) => suffer(letter, input),
            None => {}
        }
        self.0.witness(slice, input)
    }

    fn example(&self, slice: SliceId) -> Result<Example, Unavailable> {
        match std::env::var_os("POISON_NO_EXAMPLE") {
            Some(_) => Err(Unavailable("the example's file cannot be read".into())),
            None => self.0.example(slice),
        }
    }
}

fn ballast() -> Vec<u8> {
    std::fs::read("ballast").unwrap_or_default()
}

struct PoisonedCircuits;

impl Catalog for PoisonedCircuits {
    fn bn254(&self, recipe: &Recipe) -> Result<Arc<dyn Circuit<ark_bn254::Fr>>> {
        Ok(Arc::new(Poisoned(Builtin.bn254(recipe)?)))
    }

    fn bls12_381(&self, recipe: &Recipe) -> Result<Arc<dyn Circuit<ark_bls12_381::Fr>>> {
        Ok(Arc::new(Poisoned(Builtin.bls12_381(recipe)?)))
    }
}

impl Circuits for PoisonedCircuits {
    fn recipe(&self, request: &Request) -> Result<Recipe> {
        Builtin.recipe(request)
    }

    fn generate(&self, curve: CurveName, recipe: &Recipe, state: &Path, traffic: Traffic) -> Result<Bytes> {
        Builtin.generate(curve, recipe, state, traffic)
    }
}
