//! What every daemon asks of the machine that it runs on.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use rustix::process::{Resource, getrlimit};
use tokio::signal::unix::{SignalKind, signal};

/// The machine's name, which a node goes by unless it is given another.
pub fn name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// How many files this process may have open.
pub fn open_files_max() -> usize {
    getrlimit(Resource::Nofile).current.and_then(|files| files.try_into().ok()).unwrap_or(usize::MAX)
}

/// Catches SIGINT and SIGTERM from now on. The future resolves at the first of them.
pub fn interruption() -> io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// This very program with the same arguments, even if its file has since been replaced or deleted. Executing it restarts
/// the daemon under the same process id.
pub fn this_program() -> Command {
    let mut args = std::env::args_os();
    let mut command = Command::new("/proc/self/exe");
    command.arg0(args.next().unwrap_or_default()).args(args);
    command
}

/// Linux names a process after the path that it executed, so after [`this_program`], `ps` would show "exe".
pub fn restore_process_name() {
    let program = std::env::args_os().next().unwrap_or_default();
    let _ = std::fs::write("/proc/self/comm", Path::new(&program).file_name().unwrap_or_default().as_encoded_bytes());
}
