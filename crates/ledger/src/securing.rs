//! A batch's entry does not show that its save has ended: the copies may have lacked the body by then. So whoever answers a repeat
//! looks for the body as the first save does.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};
use tutti_records::{BatchId, BodyRef};
use tutti_store::Store;

use crate::chain::Chain;
use crate::copying::Copying;
use crate::error::{Error, Result};
use crate::node::Node;
use crate::quorum::{MirrorSet, Needs};
use crate::waiting::{PATIENCE, RETRY_PAUSE};
use crate::{label, layout};

/// Returns once the archive and most mirrors have shown this confirmed batch's body, or the batch needs none. A copy that lacks a
/// part gets it from the others.
pub async fn secure(node: &Node, queue: &str, id: BatchId) -> Result<()> {
    let needed = |chain: &Chain| {
        chain.state().batch(queue, id).filter(|batch| !batch.is_cancelled())?;
        chain.state().body(queue, id)
    };
    let chain = node.log.until(|_| true).await;
    let Some(body) = needed(&chain) else { return Ok(()) };
    let enough = async {
        let numbers = node.copies.mirrors.iter().map(|link| Some(link.number)).chain([None]);
        let chain = &*chain;
        let checks = numbers.zip(node.copies.stores()).map(|(number, store)| async move {
            while complete(node, chain, &store, body).await.is_err() {
                sleep(RETRY_PAUSE).await;
            }
            number
        });
        let (mut checks, mut done) = (FuturesUnordered::from_iter(checks), Vec::new());
        let needs = Needs::most_of(chain.state().mirrors());
        while !(done.contains(&None) && needs.is_met_by(MirrorSet::from_iter(done.iter().flatten().copied()))) {
            done.push(checks.next().await?);
        }
        Some(())
    };
    // A restore may drop a batch that has no outcome.
    let is_finished = |later: &Chain| later.label() == chain.label() && needed(later).is_none();
    let lacking = "the archive or most mirrors lack this batch's body, and cannot be given it; send it again";
    tokio::select! {
        biased;
        _ = node.log.until(is_finished) => Ok(()),
        found = timeout(PATIENCE, enough) => found.ok().flatten().ok_or_else(|| Error::Unavailable(lacking.into())),
    }
}

async fn complete(node: &Node, chain: &Chain, store: &Arc<dyn Store>, body: BodyRef) -> Result<()> {
    let folder = layout::upload_folder(body.upload);
    let (listed, labelled) = futures::try_join!(store.list(&folder), label::get(&**store))?;
    labelled.of(chain.label().ledger)?;
    Copying::new(chain, node.sources(), store.clone()).body(body, &BTreeSet::from_iter(listed)).await
}
