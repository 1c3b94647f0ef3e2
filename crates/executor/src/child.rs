//! The executor's own process. Its standard input is a socket to its parent, so a circuit may print.

use std::io::{Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use ark_ff::PrimeField;
use bytes::Bytes;
use parking_lot::Mutex;
use rayon::ThreadPoolBuilder;
use rustix::process::Signal;
use serde::de::DeserializeOwned;
use tutti_circuit::{
    AssetHash, AssetSource, Assets, Broken, Circuit, Example, MACHINE_TROUBLE_EXIT_CODE, Recipe, Split, Unavailable,
    check, check_slice, dry_run,
};
use tutti_keys::{Catalog, CurveName, NamedCurve};
use tutti_prover::{Bls12_381, Bn254};

use crate::message::{Allowances, COMMAND, PIECE_VALUES, Purpose, Question, Reply, Request, Setup, VALUE_BYTES, send};
use crate::splitting::{Splitting, digests};
use crate::{Failure, SplitBatch, signals};

/// Lets a coordinator and its ledger member go before a check on a busy machine.
const CHECK_NICENESS: i32 = 5;
/// The most of a reason, or of a panic's message, that is passed on.
const REASON_BYTES_MAX: usize = 1000;

/// Whether this process was started as an executor. If so, `main` must call [`serve`].
pub fn is_executor() -> bool {
    std::env::args_os().nth(1).is_some_and(|command| command == COMMAND)
}

/// Answers the parent process until that ends this one.
pub fn serve(catalog: &dyn Catalog) -> ! {
    if let Err(error) = start(catalog) {
        eprintln!("error: {error:#}");
    }
    std::process::exit(MACHINE_TROUBLE_EXIT_CODE)
}

fn start(catalog: &dyn Catalog) -> Result<()> {
    // If the parent died before this line, reading from it fails.
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    signals::give_up_if_sent_one()?;
    // If memory runs out, the kernel should kill this process and not its parent. Neither of these is essential.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    let _ = std::fs::write("/proc/self/comm", "tutti-executor");
    tutti_kernels::unmap_large_blocks_when_freed();

    let socket = UnixStream::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    socket.peer_addr().context("only a worker or a coordinator runs this command")?;
    let setup: Setup = receive(&socket)?;
    if setup.purpose == Purpose::Check {
        let _ = rustix::process::nice(CHECK_NICENESS);
    }
    // This thread becomes a pool of its own, so that parallel loops stay on it unless a request gives them more.
    let _pool = ThreadPoolBuilder::new().num_threads(1).use_current_thread().build()?;
    let parent = Arc::new(Parent(Mutex::new(socket)));
    match setup.curve {
        CurveName::Bn254 => answer_all::<Bn254>(setup, catalog, &parent, |value| value.0.0),
        CurveName::Bls12_381 => answer_all::<Bls12_381>(setup, catalog, &parent, |value| value.0.0),
    }
}

fn answer_all<C: NamedCurve>(
    setup: Setup,
    catalog: &dyn Catalog,
    parent: &Arc<Parent>,
    words_of: impl Fn(C::Scalar) -> [u64; 4],
) -> Result<()> {
    let (circuit, allowances) = match open::<C>(setup, catalog, parent.clone()) {
        Ok(opened) => opened,
        Err(error) => return Ok(send(&*parent.0.lock(), &failed(Failure::Unavailable(format!("{error:#}"))))?),
    };
    tutti_kernels::release_free_heap();
    send(&*parent.0.lock(), &Reply::Opened(allowances))?;
    let mut arriving = Arriving::default();
    loop {
        let Request { threads, question } = receive(&parent.0.lock())?;
        if let Question::Append(bytes) = question {
            arriving.body.reserve(bytes);
            (&*parent.0.lock()).take(bytes as u64).read_to_end(&mut arriving.body)?;
            continue;
        }
        let pool = (threads > 1).then(|| ThreadPoolBuilder::new().num_threads(threads as usize).build()).transpose()?;
        let answer = || answer(&circuit, &mut arriving, question);
        let answered = catch_unwind(AssertUnwindSafe(|| match &pool {
            Some(pool) => pool.install(answer),
            None => answer(),
        }));
        let answered = answered.unwrap_or_else(|panic| Err(panicked(&*panic)));
        let Answer { reply, inputs, mut values } = answered.unwrap_or_else(|failure| failed(failure).into());
        let mut socket = parent.0.lock();
        send(&*socket, &reply)?;
        inputs.into_iter().try_for_each(|input| socket.write_all(&input))?;
        if matches!(reply, Reply::Finished { .. } | Reply::Digests(_) | Reply::Refused(_)) {
            arriving = Arriving::default();
            tutti_kernels::release_free_heap();
        }
        // The values go from the end, and their memory is freed as they go, so that the two processes together hold
        // the witness only once.
        let mut piece = Vec::with_capacity(PIECE_VALUES * VALUE_BYTES);
        while !values.is_empty() {
            piece.clear();
            for value in values.drain(values.len().saturating_sub(PIECE_VALUES)..).rev() {
                piece.extend_from_slice(words_of(value).map(u64::to_ne_bytes).as_flattened());
            }
            values.shrink_to_fit();
            socket.write_all(&piece)?;
        }
    }
}

type Opened<F> = (Arc<dyn Circuit<F>>, Allowances);

fn open<C: NamedCurve>(setup: Setup, catalog: &dyn Catalog, parent: Arc<Parent>) -> Result<Opened<C::Scalar>> {
    let recipe = Recipe { kind: setup.kind, params: setup.params.parse()?, assets: Assets::new(setup.assets, parent) };
    let circuit = C::circuit(catalog, &recipe)?;
    if setup.purpose == Purpose::Check && !circuit.footprint().own_templates {
        // A circuit may lay its slices out on first use. The digest does that now, before the batch's time counts.
        ensure!(tutti_circuit::digest(&*circuit)? == setup.circuit_digest, "the circuit is no longer that of the keys");
    }
    let began = cpu_time::ProcessTime::now();
    if setup.purpose != Purpose::Split {
        circuit.prepare()?;
    }
    let extra_witness = circuit.extra_witness_time() / circuit.shape().active;
    Ok((circuit, Allowances { preparing: began.elapsed(), extra_witness }))
}

/// The batch that is being split as it comes.
#[derive(Default)]
struct Arriving<F: PrimeField> {
    body: Vec<u8>,
    splitting: Option<Splitting<F>>,
    /// See [`Splitting::finish`].
    spent: Vec<Bytes>,
}

/// A reply, and what follows it.
struct Answer<F> {
    reply: Reply,
    inputs: Vec<Bytes>,
    values: Vec<F>,
}

impl<F> From<Reply> for Answer<F> {
    fn from(reply: Reply) -> Self {
        Answer { reply, inputs: Vec::new(), values: Vec::new() }
    }
}

fn answer<F: PrimeField>(
    shared: &Arc<dyn Circuit<F>>,
    arriving: &mut Arriving<F>,
    question: Question,
) -> Result<Answer<F>, Failure> {
    let circuit = &**shared;
    let unavailable = |why: &str| Failure::Unavailable(why.into());
    match question {
        Question::Split { body, digest } if blake3::hash(&body) != digest => {
            Err(unavailable("the batch was damaged on its way here"))
        }
        Question::Split { body, .. } => {
            // The error's own text may quote the batch, and must not reach a log.
            let split = circuit.split(&body).map_err(|_| unavailable("the circuit cannot split the batch"))?;
            Ok(Reply::Split(SplitBatch::new(circuit, split).summary()).into())
        }
        Question::Append(_) => unreachable!("it has no answer"),
        Question::Advance | Question::Finish | Question::FinishSaved => {
            let begin = if matches!(question, Question::FinishSaved) { Splitting::of_saved } else { Splitting::new };
            let mut splitting = arriving.splitting.take().unwrap_or_else(|| begin(shared.clone()));
            let step = match question {
                Question::Advance => {
                    splitting.advance(&arriving.body).inspect(|_| arriving.splitting = Some(splitting))
                }
                _ => splitting.finish(&std::mem::take(&mut arriving.body).into(), &mut arriving.spent),
            };
            let (reply, inputs) = step.unwrap_or_else(|refusal| (Reply::Refused(refusal), Vec::new()));
            Ok(Answer { inputs, ..reply.into() })
        }
        Question::FinishWithDigests => {
            let digests = digests(shared, &std::mem::take(&mut arriving.body).into());
            Ok(digests.map_or_else(Reply::Refused, Reply::Digests).into())
        }
        Question::Witness { slice, input } => {
            let began = cpu_time::ProcessTime::now();
            let values = circuit.witness(slice, &input)?.values;
            let reply = Reply::Witness { values: values.len(), cpu_time: began.elapsed() };
            Ok(Answer { values, ..reply.into() })
        }
        Question::Check { slice, batch } => {
            // Only a bad bit does this. The leader compares an invalid batch with the ledger's copy, and so finds that bit.
            let not_reduced = || Failure::Invalid("a public input is not reduced".into());
            let public_inputs = batch.public_values().ok_or_else(not_reduced)?;
            let checked = match slice {
                Some(slice) => check_slice(circuit, slice, &batch.inputs[0], &public_inputs).map(drop),
                None => check(circuit, &Split { public_inputs, inputs: batch.inputs }),
            };
            match checked {
                Ok(()) => Ok(Reply::Done.into()),
                Err(Broken::Unavailable(error)) => Err(Failure::Unavailable(error.0)),
                Err(broken) => Err(Failure::Invalid(broken.to_string())),
            }
        }
        Question::Example(slice) => match circuit.example(slice).map_err(|error| Failure::Unavailable(error.0))? {
            Example::Batch(body) => {
                let mut split =
                    circuit.split(&body).map_err(|_| unavailable("the circuit cannot split its example"))?;
                (0..).zip(&mut split.inputs).filter(|(other, _)| *other != slice).for_each(|(_, input)| input.clear());
                Ok(Reply::Example(SplitBatch::new(circuit, split)).into())
            }
            Example::DummyInputs(inputs) if inputs.is_empty() => Err(unavailable("the circuit's example is empty")),
            Example::DummyInputs(inputs) => {
                let reply = Reply::DummyInputs(inputs.iter().map(Bytes::len).collect());
                Ok(Answer { inputs, ..reply.into() })
            }
        },
        Question::ExampleBody => match circuit.example(0).map_err(|error| Failure::Unavailable(error.0))? {
            Example::Batch(body) => {
                let reply = Reply::ExampleBody(Some(body.len()));
                Ok(Answer { inputs: vec![body], ..reply.into() })
            }
            Example::DummyInputs(_) => Ok(Reply::ExampleBody(None).into()),
        },
        Question::DryRun { slice, input } => {
            dry_run(circuit, slice, &input)?;
            Ok(Reply::Done.into())
        }
    }
}

/// The socket to the parent. The circuit's threads take turns to ask for their files on it.
struct Parent(Mutex<UnixStream>);

impl AssetSource for Parent {
    fn read(&self, name: &str, _: &AssetHash) -> Result<Bytes, Unavailable> {
        let socket = self.0.lock();
        send(&*socket, &Reply::NeedsAsset(name.into())).map_err(|error| Unavailable(error.to_string()))?;
        let asset: Result<Bytes, String> = receive(&socket).map_err(|error| Unavailable(error.to_string()))?;
        asset.map_err(Unavailable)
    }
}

fn receive<T: DeserializeOwned>(mut socket: &UnixStream) -> Result<T> {
    let mut length = [0; 8];
    socket.read_exact(&mut length).context("the executor's parent has ended")?;
    let mut message = vec![0; u64::from_le_bytes(length) as usize];
    socket.read_exact(&mut message)?;
    Ok(postcard::from_bytes(&message)?)
}

fn panicked(panic: &(dyn std::any::Any + Send)) -> Failure {
    let formatted = panic.downcast_ref::<String>().map(String::as_str);
    Failure::Panicked(formatted.or_else(|| panic.downcast_ref::<&str>().copied()).unwrap_or("no message").into())
}

fn failed(mut failure: Failure) -> Reply {
    if let Failure::Invalid(text) | Failure::Panicked(text) | Failure::Unavailable(text) = &mut failure {
        text.truncate(text.floor_char_boundary(REASON_BYTES_MAX));
    }
    Reply::Failed(failure)
}
