//! `tutti outcomes`: the ordered record, to read or to follow.

use std::io::Write;

use anyhow::Result;

use crate::connection::{BRIEFLY, Connection, PATIENTLY};

#[derive(clap::Args)]
pub struct Options {
    /// Start after this batch: the last one that you have dealt with. It is an error if the next has been pruned
    #[arg(long, value_name = "ID", default_value_t = 0)]
    after: u64,
    /// Keep printing new outcomes, through any failover
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        let client = self.connection.client(if self.follow { PATIENTLY } else { BRIEFLY })?;
        let mut follower = client.follow(self.after);
        loop {
            let outcomes = follower.next_page().await?;
            for outcome in &outcomes {
                if writeln!(std::io::stdout(), "{}", serde_json::to_string(outcome)?).is_err() {
                    return Ok(()); // The reader has had enough.
                }
            }
            match outcomes.last() {
                Some(_) => {}
                None if self.follow => follower.wait().await?,
                None => return Ok(()),
            }
        }
    }
}
