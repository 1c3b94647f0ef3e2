//! `tutti up`: a local cluster, until it is told to stop.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};
use tutti_circuit::Recipe;

use crate::keys::{Keys, Location, Settings};
use crate::local::{self, Cluster, Role, detach};
use crate::words::counted;
use crate::{Circuits, logs};

#[derive(clap::Args)]
pub struct Options {
    /// Where the cluster keeps everything. If one has run there before, it resumes
    #[arg(long)]
    dir: PathBuf,
    /// Return once the cluster is ready, and leave it running until `tutti down`
    // Lets a script go on once the cluster is ready, and know by the exit code. Off, since the cluster then outlives
    // the terminal, and needs `tutti down`. Turn it on in scripts. There is no gain to measure:
    // journal/local-cluster.md.
    #[arg(long)]
    detach: bool,
    #[command(flatten)]
    cluster: local::Options,
}

impl Options {
    pub async fn run(self, logs: &logs::Options, circuits: &Arc<dyn Circuits>) -> Result<ExitCode> {
        if self.detach {
            if !detach::is_launcher() {
                return detach::start_launcher().await;
            }
            detach::leave_session()?;
        }
        self.launch(logs, circuits).await?;
        Ok(ExitCode::SUCCESS)
    }

    async fn launch(self, logs: &logs::Options, circuits: &Arc<dyn Circuits>) -> Result<()> {
        let mut interruption = std::pin::pin!(tutti_net::host::interruption()?);
        let mut child_ended = signal(SignalKind::child())?;
        let mut cluster = tokio::select! {
            () = &mut interruption => return Ok(()),
            cluster = Cluster::start(&self.dir, &self.cluster, logs, circuits) => cluster?,
        };
        tokio::select! {
            () = &mut interruption => {
                cluster.stop().await;
                return Ok(());
            }
            keys = self.keys_in_service(circuits) => match keys {
                Ok((store, keys)) => self.greet(&cluster, &store, &keys)?,
                Err(error) => eprintln!("\nReady, but the keys that are in service cannot be shown: {error:#}"),
            },
        }
        if self.detach {
            detach::report_ready(&cluster.dir)?;
        }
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

    /// The default queue's current keys, and where they are.
    async fn keys_in_service(&self, circuits: &Arc<dyn Circuits>) -> Result<(String, Keys)> {
        let location = Location { settings: Settings::default(), dir: self.dir.clone(), keys: None, queue: None };
        let store = location.store().await?;
        let keys = Keys::open(&store, circuits).await?;
        Ok((store, keys))
    }

    fn greet(&self, cluster: &Cluster, store: &str, keys: &Keys) -> Result<()> {
        let (dir, description) = (self.dir.display(), &cluster.description);
        let workers = counted(cluster.nodes(Role::Worker).count(), "worker");
        let coordinators = counted(description.urls.len(), "coordinator");
        eprintln!("\nReady: {workers} and {coordinators} prove {keys}.");
        keys.warning().iter().for_each(|warning| eprintln!("{warning}."));
        #[cfg(feature = "circom")]
        crate::circom::advice(keys.recipe()).iter().for_each(|advice| eprintln!("{advice}"));
        eprintln!("\n{}", keys.forecast(cluster.fleet)?);
        eprintln!("\n  Dashboard   {}/#token={}", description.urls[0], description.token);
        match packed_from(keys.recipe()) {
            Some(input) => eprintln!("  A batch     tutti circom pack --dir {dir} {input} --out batch"),
            None => eprintln!("  A batch     tutti generate --dir {dir} --seed 1 --out batch"),
        }
        eprintln!("  Its proof   tutti submit --dir {dir} batch --wait > receipt.json");
        eprintln!("  Check it    tutti verify --key {store}/{} receipt.json", keys.file_for_verifiers());
        let stop = if self.detach { format!("`tutti down --dir {dir}`") } else { "Ctrl-C".into() };
        eprintln!("\nThe nodes' logs are in {dir}/logs. {stop} stops the cluster.");
        Ok(())
    }
}

/// The file that a batch is packed from, if the circuit is circom's.
#[cfg(feature = "circom")]
fn packed_from(recipe: &Recipe) -> Option<&'static str> {
    let steps = tutti_circom::Params::of(recipe).ok()?.steps;
    Some(if steps.is_some() { "INPUTS.json" } else { "WITNESS.wtns" })
}

#[cfg(not(feature = "circom"))]
fn packed_from(_: &Recipe) -> Option<&'static str> {
    None
}
