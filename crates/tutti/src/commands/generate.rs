//! `tutti generate`: made-up traffic.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use tutti_files::{Access, Output};
use tutti_payments::{KIND, RollupRules, Rules, StateFile};

use super::payments::packing_of;
use crate::keys;
use crate::outputs::Kind;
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
        let out = Output::new(&self.out);
        let check = |kind: Kind, has_blobs, has_bridge| {
            outputs::check(&outputs::of_batch(&out, kind, has_blobs, has_bridge), &StateFile::paths(&state))
        };
        // Payments leave an undo record before they are kept. Only a batch shows how another circuit's batches start.
        if let kind @ (KIND | RollupRules::KIND) = keys.recipe().kind.as_str() {
            check(outputs::USUAL_BATCH, packing_of(&keys, kind)?.blobs, kind != KIND)?;
        }
        keys.generate_and_keep(&state, self.traffic, &mut |batch, blobs| {
            check(Kind::Batch(batch), blobs.is_some(), blobs.is_some_and(|blobs| blobs.bridge().is_some()))?;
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
