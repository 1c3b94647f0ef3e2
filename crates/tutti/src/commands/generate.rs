//! `tutti generate`: made-up traffic.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;

use crate::keys::{self, GENERATOR_STATE};
use crate::{Circuits, Traffic, files};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    keys: keys::Location,
    #[command(flatten)]
    traffic: Traffic,
    /// Where to write the batch
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl Options {
    pub async fn run(self, circuits: &Arc<dyn Circuits>) -> Result<()> {
        let keys = self.keys.open(circuits).await?;
        files::write(&self.out, &keys.generate(&self.keys.dir.join(GENERATOR_STATE), self.traffic)?)
    }
}
