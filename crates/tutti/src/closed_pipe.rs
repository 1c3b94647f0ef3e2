//! Ending quietly when the reader of our output has gone, as in `tutti status | head -1`.
//!
//! `println!` panics then. The usual cure is to restore SIGPIPE, but that would also kill a daemon whose log reader
//! restarts, and would skip the destructors that stop a local cluster. So the panic is silenced, and unwinds as usual.
//! Any other failure to print, such as a full disk, is reported as an error.

use std::any::Any;
use std::io::Write;
use std::panic::{self, AssertUnwindSafe};
use std::process::ExitCode;

/// What a shell reports for a program that SIGPIPE ended. The answer was not delivered, so this is no success.
const EXIT_CODE: u8 = 128 + 13;

/// Runs a command.
pub fn ends_quietly(command: impl FnOnce() -> ExitCode) -> ExitCode {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if failed_print(panic.payload()).is_none() {
            report(panic);
        }
    }));
    let payload = match panic::catch_unwind(AssertUnwindSafe(command)) {
        Ok(code) => return code,
        Err(payload) => payload,
    };
    let closed_pipe = std::io::Error::from(rustix::io::Errno::PIPE).to_string();
    match failed_print(&*payload) {
        Some(message) if message.ends_with(&closed_pipe) => EXIT_CODE.into(),
        Some(message) => {
            let _ = writeln!(std::io::stderr(), "error: {message}");
            ExitCode::FAILURE
        }
        None => panic::resume_unwind(payload),
    }
}

/// The standard library's message is all that tells this panic from another. An end-to-end test pins it.
fn failed_print(payload: &(dyn Any + Send)) -> Option<&String> {
    payload.downcast_ref::<String>().filter(|text| text.starts_with("failed printing to"))
}
