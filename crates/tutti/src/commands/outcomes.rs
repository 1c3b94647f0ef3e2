//! `tutti outcomes`: the ordered record, to read or to follow.

use std::fs::File;
use std::io::{ErrorKind, Write, stdout};
use std::os::fd::AsFd;

use anyhow::{Context, Result};

use crate::connection::{BRIEFLY, Connection, PATIENTLY};

const CANNOT_WRITE: &str = "cannot write the outcomes, so this copy is not whole";

#[derive(clap::Args)]
pub struct Options {
    /// Start after this batch: the last one that you have dealt with. It is an error if the next has been pruned
    #[arg(long, value_name = "ID", default_value_t = 0)]
    after: u64,
    /// Fail unless the queue has given this id out. Name the last that you were given, to notice a ledger that has gone back
    #[arg(long, value_name = "ID", default_value_t = 0)]
    at_least: u64,
    /// Keep printing new outcomes, through any failover
    // Gives each outcome as it is published, with no polling. Off, since the command then never ends. Turn it on to
    // feed another program, or an archive. There is no gain to measure. No journal entry covers the switch; the
    // client's is journal/client.md.
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        let client = self.connection.client(if self.follow { PATIENTLY } else { BRIEFLY })?;
        let mut follower = client.at_least(self.at_least).follow(self.after);
        loop {
            let outcomes = follower.next_page().await?;
            for outcome in &outcomes {
                match writeln!(stdout(), "{}", serde_json::to_string(outcome)?) {
                    Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(()), // The reader has had enough.
                    written => written.context(CANNOT_WRITE)?,
                }
            }
            match outcomes.last() {
                Some(_) => {}
                None if self.follow => follower.wait().await?,
                None => return sync_output().context(CANNOT_WRITE),
            }
        }
    }
}

/// The copy may be the only one after a prune, and some file systems report a full disk only now.
fn sync_output() -> std::io::Result<()> {
    let output = File::from(stdout().as_fd().try_clone_to_owned()?);
    if output.metadata()?.is_file() { output.sync_all() } else { Ok(()) }
}
