//! Follows a Tutti queue, and settles each proof on Ethereum together with its blobs. docs/building/settler.md is its manual.
//!
//! The settler stores nothing. Each turn reads the contract's state and the operator's nonce from one block, and gives the
//! steps that follow that state the nonces that follow that nonce. So a settler that has restarted, a second settler, and
//! one that has seen a reorg all give a step the same nonce, and the chain takes that step once.
//!
//! This crate knows nothing of circuits or provers, and verifies no proof: the contract does.

mod abi;
mod backlog;
mod blobs;
mod bridge;
mod chain;
mod contract;
mod fees;
mod gas;
mod metrics;
mod options;
mod pool;
mod proof;
mod route;
mod rpc;
mod sender;
mod settler;
mod signer;
mod step;
mod verifiers;
mod withdrawals;

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use tracing::{error, info, warn};

use crate::options::Options;
use crate::settler::Settler;

/// After a turn that failed, the pause is this many times as long.
const PAUSES_AFTER_FAILURE: u32 = 5;

#[tokio::main(flavor = "current_thread")]
async fn main() -> ExitCode {
    // The level is fixed: below it, alloy logs URLs, which may hold a provider's key.
    tracing_subscriber::fmt()
        .with_max_level(tracing::Level::INFO)
        .with_target(false)
        .with_writer(std::io::stderr)
        .init();
    match run(Options::parse()).await {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            error!("{error:#}");
            ExitCode::FAILURE
        }
    }
}

/// Only wrong settings end the settler. Whatever else goes wrong is logged once, and tried again.
async fn run(options: Options) -> Result<()> {
    let mut settler = Settler::connect(&options).await?;
    let page = metrics::serve(options.metrics).await?;
    let mut last_problem = None;
    loop {
        let problem = settler.turn(&options).await.err().map(|error| format!("{error:#}"));
        match &problem {
            _ if problem == last_problem => {}
            Some(problem) => warn!("{problem}"),
            None => info!("working again"),
        }
        let figures = settler.figures();
        page.send_replace(figures.to_text(&options.queue, problem.is_some()));
        if options.until.is_some_and(|last| figures.confirmed >= last) {
            return Ok(());
        }
        let pauses = if problem.is_some() { PAUSES_AFTER_FAILURE } else { 1 };
        last_problem = problem;
        tokio::time::sleep(options.poll_period() * pauses).await;
    }
}
