//! What every daemon asks of the machine that it runs on.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::OnceLock;

use rustix::process::{Resource, WaitOptions, getrlimit, wait};
use tokio::signal::unix::{SignalKind, signal};

static FLUSH_LOG: OnceLock<fn()> = OnceLock::new();

/// The machine's name, which a node goes by unless it is given another.
pub fn name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// How many files this process may have open.
pub fn open_files_max() -> usize {
    getrlimit(Resource::Nofile).current.and_then(|files| files.try_into().ok()).unwrap_or(usize::MAX)
}

/// The first process of a container inherits every orphan, which stays a zombie until it is reaped. Call this only while
/// no child of this process is being waited for.
pub fn reap_orphans() {
    while std::process::id() == 1 && matches!(wait(WaitOptions::NOHANG), Ok(Some(_))) {}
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

/// Sets what [`flush_log`] does, in a program whose log is buffered.
pub fn flush_log_with(flush: fn()) {
    FLUSH_LOG.get_or_init(|| flush);
}

/// Call it before the process ends, since its last lines say why.
pub fn flush_log() {
    FLUSH_LOG.get().inspect(|flush| flush());
}

/// Aborts the process, once its log is written.
pub fn abort() -> ! {
    flush_log();
    std::process::abort()
}

/// Executes this very program again, once its log is written, with the same arguments and process id and with one more
/// variable. That works even if its file has since been replaced or deleted. It returns only if it fails.
pub fn restart(variable: &str, value: impl ToString) -> io::Error {
    flush_log();
    let mut args = std::env::args_os();
    let name = args.next().unwrap_or_default();
    Command::new("/proc/self/exe").arg0(name).args(args).env(variable, value.to_string()).exec()
}

/// A [`restart`] ends the threads of the run before it, which kills their executors, and nobody is left to wait for those.
pub fn collect_ended_children() {
    while let Ok(Some(_)) = wait(WaitOptions::NOHANG) {}
}

/// Linux names a process after the path that it executed, so after a [`restart`], `ps` would show "exe".
pub fn restore_process_name() {
    let program = std::env::args_os().next().unwrap_or_default();
    let _ = std::fs::write("/proc/self/comm", Path::new(&program).file_name().unwrap_or_default().as_encoded_bytes());
}
