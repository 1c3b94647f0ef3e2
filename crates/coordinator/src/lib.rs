//! The coordinator daemon: a thin shell of HTTP, sockets and tasks around the scheduler and the ledger.
//!
//! A batch goes through these steps:
//!
//! 1. `api::submit` reads the upload, and forwards it if another coordinator leads.
//! 2. `Leader::submit` splits it into one input for each slice, offers it to the scheduler and saves it in the ledger.
//! 3. `Leader::act` does what the scheduler asks: it sends orders, combines replies, and publishes the outcome.
//! 4. `api::outcomes` answers the client from the ledger.
//!
//! Invariants:
//!
//! - A worker's report alone never fails a batch: `check` confirms the fault, in a child process.
//! - Every coordinator keeps a link to every worker, and stands for election. A leader's state in memory ends with its
//!   term.
//! - A term proves with one set of keys. Switching to another takes a new term: see `leader::keys`.
//! - Nothing is told to a client from memory alone: ids and outcomes come from the ledger, and a leader has the ledger
//!   confirm its term before it describes the cluster.
//!
//! Imports run one way: `links`, `api` and the two `_watch` modules use `node`, which uses `leader`, and all of them
//! use the rest.
//!
//! This crate knows nothing of workers' insides, or of any one circuit.
//!
//! # Example
//!
//! A program that is only a coordinator. `tutti::main` does this for `tutti coordinator`.
//!
//! ```
//! use std::sync::Arc;
//! use clap::Parser;
//!
//! #[derive(Parser)]
//! struct Cli {
//!     #[command(flatten)]
//!     options: tutti_coordinator::Options,
//! }
//!
//! async fn serve(cli: Cli, circuits: Arc<dyn tutti_keys::Catalog>) -> anyhow::Result<()> {
//!     // The coordinator starts this same program again to check a batch.
//!     if tutti_coordinator::is_check_process() {
//!         tutti_coordinator::run_check_process(&*circuits);
//!     }
//!     tutti_coordinator::run(cli.options, circuits).await
//! }
//!
//! let line = "coordinator --workers 64 --keys keys --credentials credentials --data-dir data";
//! let cli = Cli::try_parse_from(line.split(' '))?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod api;
mod check;
mod credentials;
mod health;
mod keyring;
mod keyring_watch;
mod leader;
mod ledger_contact;
mod ledger_watch;
mod limits;
mod links;
mod metrics;
mod node;
mod options;
mod outcome;
mod problem;
mod proof_system;
mod roster;
mod timeline;
mod worker_counts;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tracing::{info, warn};
use tutti_keys::{Catalog, KeySet, KeyStore};
use tutti_ledger::Ledger;
use tutti_net::{Acceptor, Connector};

pub use crate::check::{is_check_process, run_check_process};
use crate::keyring::Keyring;
use crate::node::Node;
pub use crate::options::Options;
pub use crate::outcome::{PUBLIC_INPUTS_MAX, lost_in_restore};

/// How long a coordinator that was asked to stop goes on with the uploads that it has begun.
const SHUTDOWN_TIME_MAX: Duration = Duration::from_secs(5);
/// A coordinator that takes longer than this to start opens its API port, to tell clients why. Until then the kernel
/// refuses their connections, and they try another coordinator at once.
const SILENT_START_MAX: Duration = Duration::from_secs(5);

/// Runs a coordinator until SIGINT or SIGTERM. A leader then resigns, so that a standby takes over at once.
///
/// It starts this same program to check suspect batches, so `main` must first ask [`is_check_process`].
pub async fn run(options: Options, catalog: Arc<dyn Catalog>) -> anyhow::Result<()> {
    let identity = tutti_net::credentials::coordinator(&options.credentials)?;
    let tokens = api::watch_tokens(options.credentials.clone())?;
    let api_tls = options
        .api_tls
        .then(|| tutti_net::credentials::api_tls(&options.credentials, options.api_names()))
        .transpose()?;

    let keys = KeySet::open(KeyStore::open(&options.keys)?.with_own_copy(&options.data_dir)?).await?;
    let key = tutti_ledger::digest(&keys.manifest.verifying_key);
    let ledger = open_ledger(&options)?.with_mark_file(&options.mark_file(), key);
    let node =
        Arc::new(Node::new(&options, Keyring::new(&options, keys, catalog), ledger, Connector::new(&identity)?)?);
    let acceptor =
        Acceptor::new(&identity, node.keyring.first.manifest.digest().0)?.refusing(node.credentials.revoked());
    if !options.ledger.is_empty() {
        let ledger = tutti_guard::Cluster { members: options.ledger.clone(), credentials: options.credentials.clone() };
        tokio::spawn(ledger_watch::watch_members(node.clone(), ledger));
    }
    let listen = |address| tutti_net::listen(address).with_context(|| format!("cannot listen on {address}"));
    let start = async {
        ledger_watch::establish_contact(&node, key, options.ledger.is_empty()).await?;
        tokio::spawn(ledger_watch::watch_progress(node.clone(), key));
        tokio::spawn(node.clone().follow_revocations());
        keyring_watch::open_at_start(&node).await?;
        tokio::spawn(keyring_watch::keep(node.clone()));
        node.contact.wait_for_rollback_checks().await;
        anyhow::Ok(())
    };
    let explain_delay = async {
        tokio::time::sleep(SILENT_START_MAX).await;
        api::serve(api::routes_while_starting(node.clone()), listen(options.api)?, tokens.clone(), api_tls.clone())
            .await;
        anyhow::Ok(())
    };
    tokio::select! {
        started = start => started?,
        failed = explain_delay => failed?,
    }

    let (api_listener, node_listener) = (listen(options.api)?, listen(options.listen)?);
    let interruption = tutti_net::host::interruption()?;
    info!(name = node.name, api = %options.api, listen = %options.listen, "serving");

    if !options.api_tls && !options.api.ip().is_loopback() {
        warn!("the API is plain HTTP, so the token can be read on the network; give --api-tls");
    }

    let _links = links::start(node.clone(), node_listener, acceptor)?;
    if !options.ledger.is_empty() {
        tokio::spawn(api::check_in(node.clone()));
    }
    let mut campaign = tokio::spawn(node.clone().campaign(options.advertised()));
    tokio::select! {
        () = api::serve(api::routes(node.clone()), api_listener, tokens, api_tls) => {}
        ended = &mut campaign => ended?,
        () = interruption => {}
    }

    info!("stopping");
    let _uploads = tokio::time::timeout(SHUTDOWN_TIME_MAX, node.uploads.wait_until_idle()).await;
    campaign.abort();
    if let Some(leader) = node.leader() {
        leader.term.resign().await;
    }
    Ok(())
}

fn open_ledger(options: &Options) -> anyhow::Result<Ledger> {
    Ok(if options.ledger.is_empty() {
        Ledger::embedded(&options.data_dir)?
    } else {
        Ledger::etcd(&options.ledger, &options.credentials)?
    })
}
