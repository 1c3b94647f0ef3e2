//! The parent's side of splitting a batch as it comes.

use bytes::Bytes;
use tutti_circuit::{BatchError, SliceId};
use tutti_keys::KeySet;

use crate::message::{Input, Purpose, Question, Reply};
use crate::meter::Meter;
use crate::parent::{Executor, garbled};
use crate::{Failure, Limits, SplitBatch, SplitDigests};

/// The inner error is the circuit's refusal of the batch.
pub type SplitResult<T> = Result<Result<T, BatchError>, Failure>;

/// An executor that runs a circuit's [`Splitter`](tutti_circuit::Splitter), on one batch after another. A batch is over
/// once it is finished or refused. After a [`Failure`], drop it. All its methods block.
pub struct Splitter {
    executor: Executor,
    /// This batch's inputs, by the numbers of [`Input::Same`].
    received: Vec<Bytes>,
    received_bytes: u64,
}

impl Splitter {
    /// Waits until a new executor has built the circuit. Linux kills it when the thread that calls this ends.
    ///
    /// The error is [`Failure::Trouble`] if there is no process, and [`Failure::Unavailable`] if that builds no circuit.
    pub fn start(keys: &KeySet, is_wanted: &dyn Fn() -> bool) -> Result<Splitter, Failure> {
        let spawned = Executor::spawn(keys, Purpose::Split).map_err(Failure::Trouble)?;
        let executor = spawned.open(keys, Purpose::Split, is_wanted)?;
        Ok(Splitter { executor, received: Vec::new(), received_bytes: 0 })
    }

    /// Adds a piece to the body, and returns each input that no later byte can change, once.
    pub fn advance(&mut self, piece: Bytes, limits: Limits) -> SplitResult<Vec<(SliceId, Bytes)>> {
        let meter = &mut self.executor.meter(limits);
        match self.ask(piece, Question::Advance, meter)? {
            Ok(Reply::Advanced { slices, inputs }) => {
                Ok(Ok(slices.into_iter().zip(self.receive(inputs, meter)?).collect()))
            }
            Ok(_) => Err(garbled()),
            Err(refusal) => Ok(Err(refusal)),
        }
    }

    /// Adds the rest of the body, and ends the batch.
    pub fn finish(&mut self, rest: Bytes, limits: Limits) -> SplitResult<SplitBatch> {
        self.finish_by(Question::Finish, rest, limits)
    }

    /// Splits a whole batch that is saved already.
    pub fn split_saved(&mut self, body: Bytes, limits: Limits) -> SplitResult<SplitBatch> {
        self.finish_by(Question::FinishSaved, body, limits)
    }

    fn finish_by(&mut self, question: Question, rest: Bytes, limits: Limits) -> SplitResult<SplitBatch> {
        let meter = &mut self.executor.meter(limits);
        match self.ask(rest, question, meter)? {
            Ok(Reply::Finished { mut batch, inputs }) => {
                batch.inputs = self.receive(inputs, meter)?;
                self.forget_batch();
                Ok(Ok(batch))
            }
            Ok(_) => Err(garbled()),
            Err(refusal) => Ok(Err(refusal)),
        }
    }

    /// Splits a whole batch, and leaves its inputs in the executor.
    pub fn digests(&mut self, body: Bytes, limits: Limits) -> SplitResult<SplitDigests> {
        match self.ask(body, Question::FinishWithDigests, &mut self.executor.meter(limits))? {
            Ok(Reply::Digests(digests)) => Ok(Ok(digests)),
            Ok(_) => Err(garbled()),
            Err(refusal) => Ok(Err(refusal)),
        }
    }

    fn ask(&mut self, more: Bytes, question: Question, meter: &mut Meter) -> SplitResult<Reply> {
        if self.executor.has_ended() {
            return Err(Failure::Trouble("its process was killed while it waited; check the machine's memory".into()));
        }
        self.executor.append(&more)?;
        match self.executor.ask_within(question, meter)? {
            Reply::Refused(refusal) => {
                self.forget_batch();
                Ok(Err(refusal))
            }
            // Many short calls could fill the memory between them, and a short call is not polled.
            reply => self.executor.poll(meter).map(|()| Ok(reply)),
        }
    }

    fn receive(&mut self, inputs: Vec<Input>, meter: &mut Meter) -> Result<Vec<Bytes>, Failure> {
        let receive_one = |input| match input {
            Input::Same(number) => self.received.get(number).cloned().ok_or_else(garbled),
            Input::New { bytes } => {
                // Inputs that overlap take more memory here than in the executor.
                self.received_bytes = self.received_bytes.saturating_add(bytes as u64);
                if self.received_bytes >> 20 > meter.limits.memory_mib {
                    return Err(Failure::OutOfMemory(meter.limits.memory_mib));
                }
                let mut input = vec![0; bytes];
                self.executor.fill(&mut input, meter)?;
                let input = Bytes::from(input);
                self.received.push(input.clone());
                Ok(input)
            }
        };
        inputs.into_iter().map(receive_one).collect()
    }

    fn forget_batch(&mut self) {
        (self.received, self.received_bytes) = (Vec::new(), 0);
    }
}
