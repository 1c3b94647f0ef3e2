//! The leader's search among the entries that a restore has abandoned: for proofs, cancels, revocations and idempotency keys, and
//! for ids that the restore has not skipped.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::try_join_all;
use tokio::time::{sleep, timeout};
use tutti_records::{Edit, LastIds, Reply, Request, decide};
use tutti_store::Store;

use crate::abandoned::Pool;
use crate::chain::Chain;
use crate::copying::{Bounded, Check};
use crate::entry::Entry;
use crate::error::{Error, Result};
use crate::holdings::Search;
use crate::label;
use crate::layout::{self, BACKUP_END, Position, SET_ASIDE};
use crate::node::Node;
use crate::object::{self, Stored};
use crate::sources::Sources;
use crate::survey::is_backup;
use crate::tenure::Tenure;
use crate::waiting::{PATIENCE, within};

const FIRST_TRIES_MAX: u64 = 10;

/// Searches whenever a copy lists other abandoned entries than before, and whenever a batch that was in doubt has got its
/// outcome, which may be that it is lost. Returns at a halt, which ends the term.
pub async fn keep_salvaging<F: Future<Output = Result<Reply>>>(tenure: &Tenure, submit: impl Fn(Request) -> F) {
    let (node, mut searched, mut tries) = (&tenure.node, None, 0);
    if tenure.chain().label().era == 0 {
        return std::future::pending().await;
    }
    node.spawn(delete_left_over(node.clone()));
    let given_before = tenure.chain().state().last_ids();
    loop {
        node.wants_search.set(false);
        let (chain, reachable) = (tenure.chain(), node.reachable());
        let (copies, mut stores, mut listed) = (node.copies.only(reachable), Vec::new(), BTreeSet::new());
        for (mirror, store) in copies.mirrors.iter().map(|link| Some(link.number)).chain([None]).zip(copies.stores()) {
            let list = async {
                label::get(&*store).await?.of(chain.label().ledger)?;
                Ok::<_, Error>((layout::loose(&*store).await?, store.list(SET_ASIDE).await?))
            };
            if let Ok((loose, aside)) = within(PATIENCE, list).await {
                let loose = loose.into_iter().filter(|&it| is_abandoned(&chain, it)).map(Position::name);
                listed.extend(loose.chain(aside).map(|name| (mirror, name)));
                stores.push((mirror, Arc::new(Bounded(store)) as Arc<dyn Store>));
            }
        }
        let is_new =
            searched.as_ref().is_none_or(|(old, doubts)| !listed.is_subset(old) || *doubts != in_doubt(&chain));
        if is_new {
            match search(tenure, &chain, &given_before, &stores, &submit).await {
                Ok(()) => searched = Some((listed, in_doubt(&chain))),
                Err(Error::Halted(_)) => return,
                Err(_) => {}
            }
        }
        // A copy that keeps failing must not keep the ledger out of service.
        tries += 1;
        if searched.is_none() && tries < FIRST_TRIES_MAX {
            sleep(node.options.periods.heartbeat).await;
            continue;
        }
        node.is_salvaging.set(false);
        let has_news = async {
            while !node.wants_search.get()
                && node.reachable() == reachable
                && in_doubt(&tenure.chain()) == in_doubt(&chain)
            {
                sleep(node.options.periods.heartbeat).await;
            }
        };
        let _ = timeout(node.options.periods.tend, has_news).await;
        sleep(node.options.periods.heartbeat).await;
    }
}

/// Deletes the `backup-end` that an earlier release's restore has left in the archive. Any later term tries again.
async fn delete_left_over(node: Arc<Node>) {
    let archive = &*node.copies.archive;
    let delete = async {
        let end = object::get(archive, BACKUP_END).await?;
        if !matches!(end, Stored::Absent)
            && !is_backup(archive, label::get(archive).await?.of(node.copies.ledger()?)?, end).await?
        {
            archive.delete(BACKUP_END).await?;
        }
        Ok::<_, Error>(())
    };
    let _ = within(PATIENCE, delete).await;
}

/// A rival in one of the chain's own slots is set aside when its copy is tended, and is found there.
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
    given_before: &LastIds,
    stores: &[(Option<u8>, Arc<dyn Store>)],
    submit: &impl Fn(Request) -> F,
) -> Result<()> {
    let (node, mut pool): (&Node, _) = (&tenure.node, Pool::default());
    let search = Search { pack_entries: node.options.pack_entries, beyond: Some(chain) };
    for (mirror, store) in stores {
        pool.add(store, *mirror, |position| is_abandoned(chain, position), search).await?;
    }
    vouch_for_mirrored(&mut pool, node.sources()).await;
    let abandoned = pool.abandoned(chain, node.sources(), chain.label().era, Check::Names).await?;
    let traces = abandoned.traces(chain).await?;
    for evidence in traces.evidence.values().filter(|evidence| evidence.is_kept_by(chain) == Some(false)) {
        tracing::warn!("{}", evidence.complaint(chain));
    }
    node.log.note(traces.evidence_beyond(given_before));
    if let halted @ Err(Error::Halted(_)) = node.log.check_evidence(node.sources()).await {
        node.note_survey(&halted);
        return halted;
    }
    // An entry that may never have been confirmed can only take rights away: a worker's, or a batch's to its proof.
    let takes_away = |edit: &Edit| matches!(edit, Edit::Revoke(_)) || edit.cancels().is_some();
    offer(tenure, &abandoned.unconfirmed(), takes_away, submit).await?;
    // A proof can be checked only once its verifying key is back, and an idempotency key belongs to the id whose proof is.
    for wants_proofs in [false, true, false] {
        for nth in 0..abandoned.runs() {
            let is_wanted = |edit: &Edit| edit.may_be_salvaged() && edit.proof().is_some() == wants_proofs;
            offer(tenure, &abandoned.run(chain, nth).await?, is_wanted, submit).await?;
        }
    }
    Ok(())
}

/// A killed leader leaves its last proof unattested. That was confirmed if most of its own chain's mirrors hold it.
pub async fn vouch_for_mirrored(pool: &mut Pool, sources: &Sources) {
    let (confirmed, read) = (pool.confirmed(), Vec::from_iter(pool.entries.values().cloned()));
    for entry in read.iter().filter(|entry| !confirmed.contains(&entry.mark)) {
        let holders = pool.holders.get(&entry.mark).copied().unwrap_or_default();
        if holders.len() > 0 && entry.edits().iter().any(|edit| edit.proof().is_some()) {
            let traced = sources.trace(entry.mark, &[], &read).await;
            pool.vouched.extend(traced.is_ok_and(|chain| chain.tip.needs.is_met_by(holders)).then_some(entry.mark));
        }
    }
}

async fn offer<F: Future<Output = Result<Reply>>>(
    tenure: &Tenure,
    entries: &[Arc<Entry>],
    is_wanted: impl Fn(&Edit) -> bool,
    submit: &impl Fn(Request) -> F,
) -> Result<()> {
    let (node, mut requests) = (&tenure.node, Vec::new());
    let view = node.log.view_of(tenure.chain());
    for entry in entries {
        for edit in entry.edits().into_iter().filter(&is_wanted) {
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
