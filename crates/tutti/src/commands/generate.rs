//! `tutti generate`: made-up traffic.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;

use crate::keys;
use crate::{Circuits, Traffic, files};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    keys: keys::Location,
    #[command(flatten)]
    traffic: Traffic,
    /// Where to write the batch. With keys that have blobs, those go to FILE.blobs, and their openings to FILE.blobs.json
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl Options {
    pub async fn run(self, circuits: &Arc<dyn Circuits>) -> Result<()> {
        let keys = self.keys.open(circuits).await?;
        let (batch, blobs) = keys.generate_with_blobs(&self.keys.generator_state(), self.traffic)?;
        if let Some(blobs) = blobs {
            let path = self.out.with_added_extension("blobs");
            blobs.save(&path)?;
            blobs.save_openings(&path)?;
        }
        files::write_private(&self.out, &batch)
    }
}
