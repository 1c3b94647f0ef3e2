//! One turn: read the chain, read the queue, withdraw what has left the route between them, and offer the next steps.

use std::cmp::Ordering;
use std::rc::Rc;

use alloy_primitives::B256;
use anyhow::{Context, Result, bail, ensure};
use tracing::{info, warn};

use crate::backlog::Backlog;
use crate::chain::{Node, wait_for};
use crate::contract::{Contract, Position};
use crate::metrics::Figures;
use crate::options::Options;
use crate::pool::Pool;
use crate::proof::Proof;
use crate::route::{Route, Rules};
use crate::rpc;
use crate::sender::{Pooled, Sender, Unsendable};
use crate::step::Step;
use crate::verifiers::Verifiers;
use crate::withdrawals::Withdrawals;

/// The most batches that settlers put in one block, which is the highest `--in-flight-max`.
const BATCHES_PER_BLOCK_MAX: u64 = 16;

pub struct Settler {
    contract: Contract,
    backlog: Backlog,
    verifiers: Verifiers,
    sender: Sender,
    withdrawals: Withdrawals,
    rules: Rules,
    confirmations: u64,
    in_flight_max: usize,
    position: Position,
    /// The last batch that is deep enough, and the head at which that was read.
    confirmed: (u64, B256),
    /// The head and the last proof of the last turn that went well. Until one changes, there is nothing to offer.
    done_for: Option<(B256, u64)>,
}

impl Settler {
    pub async fn connect(options: &Options) -> Result<Settler> {
        // First, since the cluster's client chooses the process's provider of TLS.
        let cluster = options.cluster()?;
        let node = Node(rpc::connect(&options.rpc, None).context("cannot use --rpc")?);
        let contract = wait_for(|| Contract::connect(node.clone(), options.contract)).await;
        let pool = Rc::new(Pool::new(contract.clone(), options)?);
        let settler = Settler {
            backlog: Backlog::new(cluster, options.receipts()?, options.hold_after),
            verifiers: Verifiers::new(contract.clone(), &options.verifier),
            sender: Sender::new(pool.clone(), options),
            withdrawals: Withdrawals::new(pool, options),
            rules: Rules { hold_after: options.hold_after, has_blobs: options.blobs.is_some() },
            confirmations: options.confirmations,
            in_flight_max: options.in_flight_max.into(),
            position: wait_for(|| contract.position(None)).await,
            confirmed: (0, B256::ZERO),
            done_for: None,
            contract,
        };
        let Contract { chain_id, operator, .. } = settler.contract;
        info!(chain_id, %operator, last_batch = settler.position.last_batch, "following {}", options.queue);
        Ok(settler)
    }

    /// The queue is read even if the node is down, so that the lag shows. While the chain or the queue cannot be read,
    /// withdrawals go on, but no step is sent: the queue may have been rewound since it was read.
    pub async fn turn(&mut self, options: &Options) -> Result<()> {
        let done_for = self.done_for.take();
        let chain = self.read_chain().await;
        let confirmed = self.read_confirmed().await.context("cannot tell which batches are confirmed");
        let at = self.position;
        let queue = self.backlog.read(at.last_batch).await.context("cannot read the queue");
        if queue.is_err()
            && let Some(cluster) = options.cluster_again()
        {
            self.backlog.set_client(cluster);
        }
        let route = self.backlog.route(at.last_batch, at.state, self.rules);
        let route = route.unwrap_or_else(|| Route::unknown(self.rules));
        let tended = self.withdrawals.tend(&route, &mut self.sender.offers, &at).await;
        chain.and(tended).and(queue)?;
        route.obstacle.map_or(Ok(()), Err)?;
        let seen = Some((at.block_hash, self.backlog.last_proven()));
        if seen != done_for {
            let mut steps = Vec::new();
            let planned = plan(&route.proofs, &mut self.verifiers, &at, self.in_flight_max, &mut steps).await;
            let (ids, blobs_max) = (batch_ids(&route.proofs), route.blobs_max);
            let offered = self.offer(&steps, &ids, blobs_max).await;
            let unsendable = offered.as_ref().err().and_then(|error| error.downcast_ref::<Unsendable>());
            let unplanned = planned.is_err().then_some(at.nonce + steps.len() as u64..u64::MAX);
            self.withdrawals.note_try(unsendable.map(|it| it.nonces.clone()).or(unplanned).unwrap_or_default());
            offered.and(planned)?;
        }
        self.done_for = seen;
        confirmed
    }

    async fn read_chain(&mut self) -> Result<()> {
        let now = self.contract.position(Some(self.position)).await?;
        let before = std::mem::replace(&mut self.position, now);
        self.sender.forget_before(now.nonce);
        if now.last_batch < before.last_batch {
            warn!(from = before.last_batch, to = now.last_batch, "a reorg has undone batches; going back");
        } else if now.last_batch > before.last_batch {
            info!(batch = now.last_batch, block = now.block_number, "included");
        }
        Ok(())
    }

    /// While the node does not say, no more batches are confirmed.
    async fn read_confirmed(&mut self) -> Result<()> {
        let (now, (was_confirmed, read_at)) = (self.position, self.confirmed);
        if read_at == now.block_hash {
            return Ok(());
        }
        let answer = self.contract.settled_at(now.block_number.saturating_sub(self.confirmations - 1)).await;
        // A governor may have set the last id back, so an id alone does not say which batch the deep block has.
        let is_ours = |&(id, state): &(u64, _)| match id.cmp(&now.last_batch) {
            Ordering::Less => self.backlog.end_of(id).is_none_or(|end| end == state),
            Ordering::Equal => state == now.state,
            Ordering::Greater => false,
        };
        let known = answer.as_ref().ok().copied().flatten().filter(is_ours).map(|(id, _)| id);
        let confirmed = known.or(Some(was_confirmed).filter(|&id| id <= now.last_batch)).unwrap_or(0);
        if confirmed > was_confirmed {
            info!(batch = confirmed, "confirmed");
        }
        self.confirmed = (confirmed, if answer.is_ok() { now.block_hash } else { read_at });
        // A silence must not have the whole queue read again.
        let surely_deep = now.last_batch.saturating_sub(self.confirmations.saturating_mul(BATCHES_PER_BLOCK_MAX));
        self.backlog.start_after(if known.is_some() { confirmed } else { confirmed.max(surely_deep) });
        answer.map(drop)
    }

    async fn offer(&mut self, steps: &[Step], route: &[u64], blobs_max: usize) -> Result<()> {
        // A node's pool takes an account's transactions with blobs, or those without, but not both at once.
        let alike = steps.iter().take_while(|step| step.has_blobs() == steps[0].has_blobs());
        let mut settled = 0;
        for (nonce, step) in (self.position.nonce..).zip(alike.take(self.in_flight_max)) {
            // The steps after a withdrawal, or after a transaction that may do something else, would revert.
            if !self.withdrawals.make_way(nonce, route[settled], blobs_max, &self.position).await? {
                break;
            }
            settled += usize::from(matches!(step, Step::Settle { .. }));
            let last_check = async || check_route(&mut self.backlog, route, self.position, self.rules).await;
            let pooled = self.sender.offer(step, nonce, &self.position, last_check).await;
            match pooled.with_context(|| format!("cannot {step}"))? {
                Pooled::Ours | Pooled::Alike => {}
                Pooled::Another | Pooled::NotYet => break,
                Pooled::Outdated => return self.withdraw_from(nonce).await,
            }
        }
        Ok(())
    }

    /// Withdraws this settler's transactions from a nonce on, since the plan has changed there.
    async fn withdraw_from(&mut self, first: u64) -> Result<()> {
        while let Some((&nonce, offer)) = self.sender.offers.range(first..).next() {
            self.withdrawals.withdraw(nonce, offer.step.blob_count(), &self.position).await?;
            self.sender.offers.remove(&nonce);
        }
        Ok(())
    }

    pub fn figures(&self) -> Figures {
        Figures {
            proven: self.backlog.last_proven(),
            included: self.position.last_batch,
            confirmed: self.confirmed.0,
            lag_batches: self.backlog.count(),
            lag: self.backlog.longest_wait(),
            raises: self.sender.raises,
            is_at_cap: self.sender.is_at_cap(),
            oldest_request: self.position.oldest_request,
        }
    }
}

/// Adds steps until there are `count`. Those that were added before an error are good.
async fn plan(
    route: &[&Proof],
    verifiers: &mut Verifiers,
    at: &Position,
    count: usize,
    steps: &mut Vec<Step>,
) -> Result<()> {
    let mut in_use = at.verifier;
    let mut barred_key = None;
    for (place, &proof) in route.iter().enumerate() {
        let Proof { batch_id, key, .. } = *proof;
        if steps.len() >= count {
            break;
        }
        let found = if barred_key == Some(key) { Ok(None) } else { verifiers.find(key, in_use, at).await };
        let Some(verifier) = found.with_context(|| format!("cannot settle batch {batch_id}"))? else {
            // The later proofs do not need an empty batch.
            if proof.start == proof.end && place + 1 < route.len() {
                barred_key = Some(key);
                continue;
            }
            bail!(
                "cannot settle batch {batch_id}: found no allowed verifier for the key {key}. Deploy one, and have the governor \
                 allow it. If one is allowed already, name it with --verifier. A rollup's contract takes it only 30 days later: \
                 until then, switch back to the old keys, and have the sequencer prove the unsettled blocks again"
            );
        };
        if verifier.address != in_use {
            in_use = verifier.address;
            steps.push(Step::ChangeVerifier(in_use));
        }
        steps.push(Step::Settle { proof: Box::new(proof.clone()), is_routed: verifier.is_router });
    }
    Ok(())
}

/// Fails unless the route still begins with these batches. The node or the signer may have taken minutes since it was read.
async fn check_route(backlog: &mut Backlog, planned: &[u64], at: Position, rules: Rules) -> Result<()> {
    backlog.read(at.last_batch).await.context("cannot read the queue")?;
    let route = backlog.route(at.last_batch, at.state, rules).unwrap_or_else(|| Route::unknown(rules));
    route.obstacle.map_or(Ok(()), Err)?;
    ensure!(batch_ids(&route.proofs).starts_with(planned), "the queue may have been rewound meanwhile");
    Ok(())
}

fn batch_ids(proofs: &[&Proof]) -> Vec<u64> {
    proofs.iter().map(|proof| proof.batch_id).collect()
}
