//! Telling an executor's crash from a signal that was sent to it. The status with which it ends would be the same.

use std::io;

use nix::sys::signal::{SigSet, Signal};
use tutti_circuit::MACHINE_TROUBLE_EXIT_CODE;

/// The signals that a process brings on itself. An executor dies of one only if it has.
pub(crate) const CRASH_SIGNALS: [Signal; 6] =
    [Signal::SIGABRT, Signal::SIGSEGV, Signal::SIGBUS, Signal::SIGILL, Signal::SIGFPE, Signal::SIGTRAP];

/// Has this process give up as for any trouble of the machine, if it is sent one of [`CRASH_SIGNALS`]. It must have only
/// one thread so far.
///
/// All its threads block them, so one that is sent waits for a thread that is started here. A crash still ends the process,
/// since `abort` unblocks its signal, and so does the kernel for a fault.
pub(crate) fn give_up_if_sent_one() -> io::Result<()> {
    let signals = SigSet::from_iter(CRASH_SIGNALS);
    signals.thread_block()?;
    let wait = move || {
        if let Ok(signal) = signals.wait() {
            eprintln!("error: the executor was sent {signal}");
            std::process::exit(MACHINE_TROUBLE_EXIT_CODE);
        }
    };
    std::thread::Builder::new().name("signals".into()).spawn(wait).map(drop)
}
