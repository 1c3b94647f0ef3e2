//! What every daemon asks of the machine that it runs on.

use std::io;

use tokio::signal::unix::{SignalKind, signal};

/// The machine's name, which a node goes by unless it is given another.
pub fn name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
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
