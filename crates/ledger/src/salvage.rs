//! The leader's search for proofs, revocations and idempotency keys among the entries that a restore has abandoned.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::try_join_all;
use tokio::time::{sleep, timeout};
use tutti_records::{Edit, Reply, Request, decide};
use tutti_store::Store;

use crate::abandoned::Pool;
use crate::chain::Chain;
use crate::copying::Bounded;
use crate::entry::Entry;
use crate::error::{Error, Result};
use crate::label;
use crate::layout::{self, Position};
use crate::tenure::Tenure;
use crate::waiting::{PATIENCE, within};

const FIRST_TRIES_MAX: u64 = 10;

/// Searches whenever a copy lists other abandoned entries than before, and whenever a batch that was in doubt has got its
/// outcome, which may be that it is lost.
pub async fn keep_salvaging<F: Future<Output = Result<Reply>>>(tenure: &Tenure, submit: impl Fn(Request) -> F) {
    let (node, mut searched, mut tries) = (&tenure.node, None, 0);
    if tenure.chain().label().era == 0 {
        return std::future::pending().await;
    }
    loop {
        let chain = tenure.chain();
        let (mut stores, mut listed) = (Vec::<Arc<dyn Store>>::new(), BTreeSet::new());
        for store in node.copies.only(node.reachable()).stores() {
            let list = async {
                label::get(&*store).await?.of(chain.label().ledger)?;
                Ok::<_, Error>(layout::loose(&*store).await?)
            };
            if let Ok(loose) = within(PATIENCE, list).await {
                listed.extend(loose.into_iter().filter(|&position| is_abandoned(&chain, position)));
                stores.push(Arc::new(Bounded(store)));
            }
        }
        let now = Some((listed, in_doubt(&chain)));
        if now != searched && search(tenure, &chain, &stores, &submit).await.is_ok() {
            searched = now;
        }
        // A copy that keeps failing must not keep the ledger out of service.
        tries += 1;
        if searched.is_none() && tries < FIRST_TRIES_MAX {
            sleep(node.options.periods.heartbeat).await;
            continue;
        }
        node.is_salvaging.set(false);
        let _ = timeout(node.options.periods.tend, node.log.until(|later| in_doubt(later) != in_doubt(&chain))).await;
        sleep(node.options.periods.heartbeat).await;
    }
}

fn is_abandoned(chain: &Chain, position: Position) -> bool {
    position.era < chain.label().era && !chain.passes(position)
}

fn in_doubt(chain: &Chain) -> usize {
    let state = chain.state();
    state.waiting().filter(|&(queue, id, _)| state.batch(queue, id).is_some_and(|batch| batch.is_in_doubt)).count()
}

async fn search<F: Future<Output = Result<Reply>>>(
    tenure: &Tenure,
    chain: &Chain,
    stores: &[Arc<dyn Store>],
    submit: &impl Fn(Request) -> F,
) -> Result<()> {
    let (mut pool, pack_entries) = (Pool::default(), tenure.node.options.pack_entries);
    for store in stores {
        pool.add(store, |position| is_abandoned(chain, position)).await?;
    }
    let confirmed = pool.confirmed();
    let loose = Vec::from_iter(pool.entries.values().filter(|entry| confirmed.contains(&entry.mark)).cloned());
    // A proof can be checked only once its verifying key is back.
    for wants_proofs in [false, true] {
        for &first in pool.packs.keys().filter(|first| is_abandoned(chain, first.plus(pack_entries - 1))) {
            let mut entries = pool.pack(first).await?;
            entries.retain(|entry| is_abandoned(chain, entry.position()));
            offer(tenure, &entries, wants_proofs, submit).await?;
        }
        offer(tenure, &loose, wants_proofs, submit).await?;
    }
    Ok(())
}

async fn offer<F: Future<Output = Result<Reply>>>(
    tenure: &Tenure,
    entries: &[Arc<Entry>],
    wants_proofs: bool,
    submit: &impl Fn(Request) -> F,
) -> Result<()> {
    let (node, mut requests) = (&tenure.node, Vec::new());
    let view = node.log.view_of(tenure.chain());
    let is_wanted = |edit: &Edit| edit.may_be_salvaged() && edit.proof().is_some() == wants_proofs;
    for entry in entries.iter().filter(|entry| entry.ledger == view.state().ledger()) {
        for edit in entry.edits().into_iter().filter(is_wanted) {
            let request = || Request::Salvage { era: entry.position().era, edit: edit.clone() };
            let is_new = !decide(view.state(), &view.earlier(request().subjects()).await?, request()).0.is_empty();
            if is_new
                && edit
                    .proof()
                    .is_none_or(|(queue, id, it)| (node.options.is_receipt_sound)(view.state(), queue, id, it))
            {
                requests.push(request());
            }
            tokio::task::yield_now().await;
        }
    }
    try_join_all(requests.into_iter().map(submit)).await.map(drop)
}
