//! `tutti generate`: made-up traffic.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use tutti_files::{Access, Output};
use tutti_payments::StateFile;

use crate::keys;
use crate::{Circuits, Traffic, outputs};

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
        let state = self.keys.generator_state();
        let has_blobs = keys.payments_params().is_ok_and(|params| params.blobs);
        let out = Output::new(&self.out);
        outputs::check_all(&outputs::of_batch(&out, has_blobs), &StateFile::paths(&state))?;
        // Another circuit's own batches may be JSON.
        if keys.payments_params().is_ok() {
            outputs::check_not_json(&out)?;
        }
        keys.generate_and_keep(&state, self.traffic, &mut |batch, blobs| {
            if let Some(blobs) = blobs {
                let kept = blobs.keep(&state)?;
                if out.is_stream() {
                    blobs.save_openings(&kept)?;
                    eprintln!("The blobs are in {}.", kept.display());
                } else {
                    let path = self.out.with_added_extension("blobs");
                    blobs.save(&path)?;
                    blobs.save_openings(&path)?;
                }
            }
            Ok(out.write(batch, Access::Private)?)
        })
    }
}
