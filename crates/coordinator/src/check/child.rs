//! The process that runs one check. Its standard input is a socket to the coordinator, so a circuit may print.

use std::io::{Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, mpsc};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use tutti_circuit::batch::from_word;
use tutti_circuit::{Broken, MACHINE_TROUBLE_EXIT_CODE, Split, check, check_slice};
use tutti_keys::{Catalog, CurveName, KeyStore, NamedCurve};
use tutti_prover::{Bls12_381, Bn254};

use super::message::{COMMAND, Reply, Request};
use super::watchdog::{UntimedKeyStore, Watchdog};

/// Lets the coordinator and its ledger member go first on a busy machine.
const NICENESS: i32 = 5;
/// The most of a reason, or of a panic's message, that goes into a batch's outcome.
const REASON_BYTES_MAX: usize = 1000;

/// Whether a coordinator started this process to run a check. If so, `main` must call [`run_check_process`].
pub fn is_check_process() -> bool {
    std::env::args_os().nth(1).is_some_and(|command| command == COMMAND)
}

/// Runs the check that the parent process sends, and exits.
pub fn run_check_process(catalog: &dyn Catalog) -> ! {
    let Err(error) = serve(catalog) else { std::process::exit(0) };
    give_up(error)
}

/// Exits in a way that says nothing about the batch.
fn give_up(error: anyhow::Error) -> ! {
    eprintln!("error: {error:#}");
    std::process::exit(MACHINE_TROUBLE_EXIT_CODE)
}

fn serve(catalog: &dyn Catalog) -> Result<()> {
    // If the coordinator died before this line, reading from it or replying to it fails.
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    // If memory runs out, the kernel should kill this process and not the coordinator. Neither line is essential.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    let _ = rustix::process::nice(NICENESS);

    let mut coordinator = UnixStream::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    let request = receive(&mut coordinator).context("only a coordinator runs this command")?;
    match request.circuit.curve {
        CurveName::Bn254 => answer::<Bn254>(request, catalog, &mut coordinator),
        CurveName::Bls12_381 => answer::<Bls12_381>(request, catalog, &mut coordinator),
    }
}

fn answer<C: NamedCurve>(request: Request, catalog: &dyn Catalog, coordinator: &mut UnixStream) -> Result<()> {
    let Request { circuit: source, slice, public_inputs, inputs, threads, limits } = request;
    rayon::ThreadPoolBuilder::new().num_threads(threads as usize).build_global()?;
    let circuit = C::circuit(catalog, &source.recipe(Arc::new(UntimedKeyStore(KeyStore::open(&source.store)?)))?)?;
    if !circuit.footprint().own_templates {
        // A circuit may lay its slices out on first use. The digest does that now, before the batch's time counts.
        ensure!(tutti_circuit::digest(&*circuit)? == source.digest, "the circuit is no longer that of the keys");
    }
    let public_inputs = public_inputs.iter().map(|word| from_word(word).context("a public input is not reduced"));
    let split = Split { public_inputs: public_inputs.collect::<Result<_>>()?, inputs };

    let watchdog = Watchdog::start(limits)?;
    send(coordinator, &Reply::Ready)?;
    let (finished, finish) = mpsc::channel();
    rayon::spawn(move || {
        let checked = catch_unwind(AssertUnwindSafe(|| match slice {
            Some(slice) => check_slice(&*circuit, slice, &split.inputs[0], &split.public_inputs).map(drop),
            None => check(&*circuit, &split),
        }));
        let _ = finished.send(match checked {
            Ok(Err(Broken::Unavailable(error))) => give_up(error.into()),
            Ok(result) => Reply::Checked(result.map_err(|broken| shortened(&broken.to_string()))),
            Err(panic) => Reply::Panicked(shortened(message_of(&*panic))),
        });
    });
    send(coordinator, &watchdog.wait_for(&finish)?)
}

fn receive(coordinator: &mut UnixStream) -> Result<Request> {
    coordinator.peer_addr()?;
    let mut bytes = Vec::new();
    coordinator.read_to_end(&mut bytes)?;
    Ok(postcard::from_bytes(&bytes)?)
}

fn send(coordinator: &mut UnixStream, reply: &Reply) -> Result<()> {
    Ok(coordinator.write_all(format!("{}\n", serde_json::to_string(reply)?).as_bytes())?)
}

fn message_of(panic: &(dyn std::any::Any + Send)) -> &str {
    let formatted = panic.downcast_ref::<String>().map(String::as_str);
    formatted.or_else(|| panic.downcast_ref::<&str>().copied()).unwrap_or("no message")
}

fn shortened(text: &str) -> String {
    text[..text.floor_char_boundary(REASON_BYTES_MAX)].to_owned()
}
