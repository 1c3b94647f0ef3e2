//! Ending quietly when the reader of our output has gone, as in `tutti status | head -1`.
//!
//! `println!` panics then. The usual cure is to restore SIGPIPE, but that would also kill a daemon whose log reader
//! restarts, and would skip the destructors that stop a local cluster. So the panic is silenced, and unwinds as usual.

use std::any::Any;
use std::panic::{self, AssertUnwindSafe};
use std::process::ExitCode;

/// What a shell reports for a program that SIGPIPE ended. The answer was not delivered, so this is no success.
const EXIT_CODE: u8 = 128 + 13;

/// Runs a command.
pub fn ends_quietly(command: impl FnOnce() -> ExitCode) -> ExitCode {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if !is_closed_pipe(panic.payload()) {
            report(panic);
        }
    }));
    match panic::catch_unwind(AssertUnwindSafe(command)) {
        Ok(code) => code,
        Err(payload) if is_closed_pipe(&*payload) => EXIT_CODE.into(),
        Err(payload) => panic::resume_unwind(payload),
    }
}

/// The standard library's message is all that tells this panic from another. An end-to-end test pins it.
fn is_closed_pipe(payload: &(dyn Any + Send)) -> bool {
    let cause = std::io::Error::from(rustix::io::Errno::PIPE).to_string();
    payload
        .downcast_ref::<String>()
        .is_some_and(|text| text.starts_with("failed printing to") && text.ends_with(&cause))
}
