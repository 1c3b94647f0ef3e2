//! Tutti's command line, and the launcher of a cluster on one machine.
//!
//! It is a library too: a program with a circuit of its own passes its [`Circuits`] to [`main`], and gets every
//! command. Answers go to stdout, and progress and logs to stderr. Wherever test keys are made or shown, they are
//! called insecure.
//!
//! This crate knows nothing of how a proof is made or scheduled. Beyond starting the daemons and tending the ledger's
//! copies, it sees a cluster only as any client does.
//!
//! # Example
//!
//! The whole of the `tutti` program. `examples/overdraft` in the repository passes a circuit of its own instead.
//!
//! ```
//! use tutti::{Builtin, Circuits, Request};
//!
//! fn program() -> std::process::ExitCode {
//!     tutti::main(Builtin)
//! }
//!
//! // `Circuits` turns the command line's flags into a recipe, from which every node builds the circuit.
//! let flags = Request { circuit: Some("random".into()), slices: Some(4), ..Request::default() };
//! assert_eq!(Builtin.recipe(&flags)?.kind, "random");
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod autoscale;
mod bench;
mod blocking;
mod builtin;
#[cfg(feature = "circom")]
mod circom;
mod circuits;
mod closed_pipe;
mod commands;
mod connection;
mod credentials;
mod description;
mod example;
mod files;
mod filling;
mod keys;
mod ledger;
mod local;
mod log_queue;
mod logs;
mod outputs;
mod panics;
mod pipes;
mod private_folder;
mod progress;
mod python_json;
mod real_keys;
mod receipt;
mod removed;
mod roster;
mod secrecy;
mod settings;
mod shape;
mod timing;
mod traffic;
mod unfinished;
mod words;
mod work_folder;

use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Result;
pub use builtin::Builtin;
pub use circuits::{Circuits, Request};
use clap::{CommandFactory, FromArgMatches};
use commands::{Cli, Command};
pub use filling::Filling;
pub use local::{LAUNCHER_VARIABLE, Port};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
pub use shape::{Fleet, Size};
pub use traffic::Traffic;
pub use tutti_keys::{Catalog, CurveName};
pub use tutti_payments::Filled;

/// Saves a batch, and its blobs if it has any.
pub type Keep<'a> = dyn FnMut(&bytes::Bytes, Option<&tutti_payments::Blobs>) -> anyhow::Result<()> + 'a;

/// Runs the command in this process's arguments, with `circuits` as the circuits that it knows.
pub fn main(circuits: impl Circuits + 'static) -> ExitCode {
    if tutti_executor::is_executor() {
        panics::withhold_values();
        tutti_executor::serve(&circuits);
    }
    let _even_after_a_panic = logs::FlushOnDrop;
    closed_pipe::ends_quietly(|| {
        run(Arc::new(circuits)).unwrap_or_else(|error| {
            logs::write(format!("error: {error:#}\n").as_bytes());
            ExitCode::FAILURE
        })
    })
}

fn run(circuits: Arc<dyn Circuits>) -> Result<ExitCode> {
    local::end_with_launcher()?;
    let args: Vec<_> = std::env::args_os().collect();
    let matches =
        settings::apply(commands::help::grouped(removed::refused(Cli::command())), &args)?.get_matches_from(args);
    let cli = Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    cli.logs.install()?;
    if matches!(cli.command, Command::Coordinator(_) | Command::Worker(_)) {
        panics::withhold_values();
    }
    tutti_kernels::Backend::configured()?;
    allow_many_files();
    if matches!(cli.command, Command::Coordinator(_) | Command::Ledger(_)) {
        // Otherwise a flood of connections fills the heap of each of the runtime's threads in turn.
        tutti_kernels::share_one_heap_between_threads();
    }
    if matches!(cli.command, Command::Coordinator(_) | Command::Worker(_) | Command::Ledger(_)) {
        logs::never_block()?;
    }

    let runtime = cli.command.runtime().enable_all().build()?;
    let result = runtime.block_on(cli.run(circuits));
    // An interrupted command may have left a long computation on another thread.
    runtime.shutdown_background();
    result
}

/// The usual soft limit of 1,024 files is too few for a thousand workers' sockets. If it stays, `up` says so.
pub fn allow_many_files() {
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}
