//! The batches that this sequencer has sealed, and has seen no outcome of. A reorg must cancel them.
//!
//! Otherwise each would be proven, and be the queue's last proof until the new block had one. A settler would settle it,
//! which cannot be undone. The list is kept since an id alone does not show whose batch it is.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tracing::{info, warn};
use tutti_client::{Client, Error, Rewind};
use tutti_payments::{Packable, Packing, State};

use crate::cluster::Cluster;
use crate::folder::{read_checked, write_checked};

/// How long `rewind` waits for the answer to each request.
const REWIND_PATIENCE: Duration = Duration::from_secs(15);

/// A file with the list, the oldest batch first.
pub struct SealedBatches(pub PathBuf);

#[derive(Serialize, Deserialize)]
struct Sealed {
    batch_id: u64,
    cluster: Cluster,
    #[serde(default)]
    blobs: bool,
    is_abandoned: bool,
}

impl Sealed {
    fn is(&self, cluster: &Cluster, batch_id: u64) -> bool {
        self.cluster.is_same_queue(cluster) && self.batch_id == batch_id
    }
}

impl SealedBatches {
    pub fn has(&self, cluster: &Cluster, batch_id: u64) -> Result<bool> {
        Ok(self.read()?.iter().any(|sealed| sealed.is(cluster, batch_id)))
    }

    /// Call this before the seal, so that no crash leaves a saved batch off the list.
    pub fn add(&self, cluster: &Cluster, batch_id: u64, blobs: bool) -> Result<()> {
        self.change(|list| {
            list.retain(|sealed| !sealed.is(cluster, batch_id));
            list.push(Sealed { batch_id, cluster: cluster.clone(), blobs, is_abandoned: false });
            list.sort_by_key(|sealed| sealed.batch_id);
        })
    }

    pub fn remove(&self, cluster: &Cluster, is_meant: impl Fn(u64) -> bool) -> Result<()> {
        self.change(|list| list.retain(|sealed| !sealed.cluster.is_same_queue(cluster) || !is_meant(sealed.batch_id)))
    }

    pub fn abandon_all(&self) -> Result<()> {
        self.change(|list| list.iter_mut().for_each(|sealed| sealed.is_abandoned = true))
    }

    /// Cancels each abandoned batch where it was sent. `state` is the accounts after the last proof.
    pub async fn cancel_where_sent<R: Packable>(&self, state: &mut State<R>) -> Result<()> {
        let mut outcome = Ok(());
        for sealed in self.abandoned()? {
            let attempt = async {
                self.stop(&sealed, &sealed.cluster.pinned_client()?.with_patience(REWIND_PATIENCE), state).await
            };
            outcome = outcome.and(attempt.await.with_context(|| format!("cannot cancel batch {}", sealed.batch_id)));
        }
        outcome
    }

    /// Cancels this queue's abandoned batches. Its coordinators may have moved since those were sent.
    pub async fn cancel_in<R: Packable>(&self, cluster: &Cluster, client: &Client, state: &mut State<R>) -> Result<()> {
        for sealed in self.abandoned()?.filter(|sealed| sealed.cluster.is_same_queue(cluster)) {
            self.stop(&sealed, client, state)
                .await
                .with_context(|| format!("cannot cancel batch {}", sealed.batch_id))?;
        }
        Ok(())
    }

    /// A batch that the cluster lacks may still be on its way, for any length of time. So an empty batch races it for its
    /// id, and the winner is cancelled.
    async fn stop<R: Packable>(&self, sealed: &Sealed, client: &Client, state: &mut State<R>) -> Result<()> {
        let &Sealed { batch_id, ref cluster, blobs, .. } = sealed;
        if !cancel(client, batch_id).await? {
            info!(batch_id, "taking its id, since the cluster may still be saving it");
            let empty = state.packer(Packing { blobs, ..Packing::default() }).finish();
            match client.submit_as(batch_id, empty, Rewind::No).await {
                Ok(_) | Err(Error::IdIsTaken { .. }) => _ = cancel(client, batch_id).await?,
                // The cluster would refuse the abandoned batch too.
                Err(Error::IdIsAhead { .. } | Error::Rejected { status: 404 | 410 | 422, .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        self.remove(cluster, |id| id == batch_id)
    }

    fn abandoned(&self) -> Result<impl Iterator<Item = Sealed>> {
        Ok(self.read()?.into_iter().filter(|sealed| sealed.is_abandoned))
    }

    fn read(&self) -> Result<Vec<Sealed>> {
        Ok(read_checked(&self.0)?.unwrap_or_default())
    }

    fn change(&self, change: impl FnOnce(&mut Vec<Sealed>)) -> Result<()> {
        let mut list = self.read()?;
        change(&mut list);
        write_checked(&self.0, &list)
    }
}

/// Returns whether the cluster has the batch.
async fn cancel(client: &Client, batch_id: u64) -> Result<bool> {
    match client.cancel(batch_id).await {
        Ok(()) => info!(batch_id, "cancelled"),
        Err(Error::Rejected { status: 404, .. }) => return Ok(false),
        Err(Error::Rejected { status: 409 | 410, .. }) => {
            warn!(batch_id, "it is too late to cancel; a settler must be held back with --hold-after");
        }
        Err(error) => return Err(error.into()),
    }
    Ok(true)
}
