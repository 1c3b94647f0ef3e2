//! `tutti up`: a local cluster, until it is told to stop.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

use crate::local::{self, Cluster, Role};
use crate::{Circuits, circom, logs};

#[derive(clap::Args)]
pub struct Options {
    /// Where the cluster keeps everything. If one has run there before, it resumes
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    cluster: local::Options,
}

impl Options {
    pub async fn run(self, logs: &logs::Options, circuits: &Arc<dyn Circuits>) -> Result<()> {
        let mut interruption = std::pin::pin!(tutti_net::host::interruption()?);
        let mut child_ended = signal(SignalKind::child())?;
        let mut cluster = tokio::select! {
            () = &mut interruption => return Ok(()),
            cluster = Cluster::start(&self.dir, &self.cluster, logs, circuits) => cluster?,
        };
        self.greet(&cluster)?;
        loop {
            tokio::select! {
                () = &mut interruption => break,
                _ = child_ended.recv() => for (node, status) in cluster.newly_ended() {
                    tracing::warn!(node = node.name, %status, "ended; its argv in cluster.json brings it back");
                },
            }
        }
        cluster.stop().await;
        Ok(())
    }

    fn greet(&self, cluster: &Cluster) -> Result<()> {
        let (dir, description) = (self.dir.display(), &cluster.description);
        let (workers, coordinators) = (cluster.nodes(Role::Worker).count(), description.urls.len());
        eprintln!("\nReady: {workers} workers and {coordinators} coordinator(s) prove {}.", cluster.keys);
        description.warning.iter().for_each(|warning| eprintln!("{warning}."));
        circom::advice(cluster.keys.recipe()).iter().for_each(|advice| eprintln!("{advice}"));
        eprintln!("\n{}", cluster.keys.forecast(cluster.fleet)?);
        eprintln!("\n  Dashboard   {}/#token={}", description.urls[0], description.token);
        match tutti_circom::Params::of(cluster.keys.recipe()).map(|params| params.steps) {
            Ok(None) => eprintln!("  A batch     tutti circom pack --dir {dir} WITNESS.wtns --out batch"),
            Ok(Some(_)) => eprintln!("  A batch     tutti circom pack --dir {dir} INPUTS.json --out batch"),
            Err(_) => eprintln!("  A batch     tutti generate --dir {dir} --seed 1 --out batch"),
        }
        eprintln!("  Its proof   tutti submit --dir {dir} batch --wait > receipt.json");
        eprintln!("  Check it    tutti verify --key {dir}/keys/verifying-key.hex receipt.json");
        eprintln!("\nThe nodes' logs are in {dir}/logs. Ctrl-C stops the cluster.");
        Ok(())
    }
}
