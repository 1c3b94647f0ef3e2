//! One turn: read the chain, read the queue, and offer the steps that lead from the one to the other.

use alloy_primitives::B256;
use anyhow::{Context, Result};
use tracing::{info, warn};

use crate::backlog::Backlog;
use crate::contract::{Contract, Position};
use crate::metrics::Figures;
use crate::options::Options;
use crate::sender::{Pooled, Sender};
use crate::step::Step;
use crate::verifiers::Verifiers;

pub struct Settler {
    contract: Contract,
    backlog: Backlog,
    verifiers: Verifiers,
    sender: Sender,
    confirmations: u64,
    in_flight_max: usize,
    position: Position,
    /// The last batch that is deep enough, and the head at which that was read.
    confirmed: (u64, B256),
    /// The head and the last proof of the last turn that went well. Until one changes, there is nothing to do.
    done_for: Option<(B256, u64)>,
}

impl Settler {
    pub async fn connect(options: &Options) -> Result<Settler> {
        // First, since the cluster's client chooses the process's provider of TLS.
        let cluster = options.cluster()?;
        let contract = Contract::connect(&options.rpc, options.contract).await?;
        let mut settler = Settler {
            backlog: Backlog::new(cluster, 0),
            verifiers: Verifiers::new(contract.clone(), &options.verifier),
            sender: Sender::new(contract.clone(), options)?,
            confirmations: options.confirmations,
            in_flight_max: options.in_flight_max.into(),
            position: contract.position(None).await?,
            confirmed: (0, B256::ZERO),
            done_for: None,
            contract,
        };
        let Contract { chain_id, operator, .. } = settler.contract;
        info!(chain_id, %operator, last_batch = settler.position.last_batch, "following {}", options.queue);
        settler.read_chain().await?;
        Ok(settler)
    }

    /// The queue is read even if the node is down, so that the lag shows. What has been read is settled even if the
    /// cluster is down.
    pub async fn turn(&mut self) -> Result<()> {
        let done_for = self.done_for.take();
        let chain = self.read_chain().await;
        let queue = self.backlog.read().await.context("cannot read the queue");
        chain?;
        let seen = Some((self.position.block_hash, self.backlog.last_proven()));
        if seen != done_for {
            let mut steps = Vec::new();
            let planned = self.plan(&mut steps).await;
            self.offer(&steps).await?;
            planned?;
        }
        queue?;
        self.done_for = seen;
        Ok(())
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

        let (was_confirmed, read_at) = self.confirmed;
        if read_at != now.block_hash {
            let deep = now.block_number.saturating_sub(self.confirmations - 1);
            let confirmed = self.contract.last_batch_at(deep).await?.min(now.last_batch);
            if confirmed > was_confirmed {
                info!(batch = confirmed, "confirmed");
            }
            self.confirmed = (confirmed, now.block_hash);
            self.backlog.start_after(confirmed);
        }
        Ok(())
    }

    /// Adds the next steps. Those that were added before an error are good.
    async fn plan(&mut self, steps: &mut Vec<Step>) -> Result<()> {
        let at = &self.position;
        let mut in_use = at.verifier;
        for proof in self.backlog.route(at.last_batch, at.state)?.into_iter().take(self.in_flight_max) {
            let verifier = self.verifiers.find(proof.key, in_use, at).await;
            let verifier = verifier.with_context(|| format!("cannot settle batch {}", proof.batch_id))?;
            if verifier.address != in_use {
                in_use = verifier.address;
                steps.push(Step::ChangeVerifier(in_use));
            }
            steps.push(Step::Settle { proof: Box::new(proof.clone()), is_routed: verifier.is_router });
        }
        Ok(())
    }

    async fn offer(&mut self, steps: &[Step]) -> Result<()> {
        // A node's pool takes an account's transactions with blobs, or those without, but not both at once.
        let alike = steps.iter().take_while(|step| step.has_blobs() == steps[0].has_blobs());
        for (nonce, step) in (self.position.nonce..).zip(alike.take(self.in_flight_max)) {
            let pooled =
                self.sender.offer(step, nonce, &self.position).await.with_context(|| format!("cannot {step}"))?;
            // The other transaction may do something else, and all that followed it would then revert.
            if pooled == Pooled::Another {
                break;
            }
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
        }
    }
}
