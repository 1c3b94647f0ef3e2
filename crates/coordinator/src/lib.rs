//! The coordinator daemon: a thin shell of HTTP, sockets and tasks around the scheduler and the ledger.
//!
//! A batch goes through these steps:
//!
//! 1. `api::submit` receives the upload, and passes it on as it comes if another coordinator leads.
//! 2. `Leader::submit` gives the scheduler each slice's input as it comes, and saves the batch in the ledger at the end.
//! 3. `Leader::act` does what the scheduler asks: it sends orders, combines replies, and publishes the outcome.
//! 4. `api::outcomes` answers the client from the ledger.
//!
//! Invariants:
//!
//! - A worker's report alone never fails a batch: `check` confirms the fault, in a child process.
//! - Nor does the leader's memory alone: `leader::publish` goes back to the ledger. A leader that finds itself wrong,
//!   or gets nowhere, steps aside and restarts.
//! - Every coordinator keeps a link to every worker, and stands for election. A leader's state in memory ends with its
//!   term.
//! - Every decision about a batch is the scheduler's. The leader only carries out its actions.
//! - Nothing is told to a client from memory alone: a published outcome comes from a confirmed view of the ledger, and
//!   any other answer follows a fresh one. Only a client's request asks for a fresh view.
//!
//! Imports run one way: `api`, `links` and `ledger_watch` use `node`, which uses `leader`, and all of them use the rest.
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
//!     if tutti_executor::is_executor() {
//!         tutti_executor::serve(&*circuits);
//!     }
//!     tutti_coordinator::run(cli.options, circuits).await
//! }
//!
//! let line = "coordinator --workers 64 --keys keys --credentials credentials --data-dir data --archive archive";
//! let cli = Cli::try_parse_from(line.split(' '))?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod api;
mod check;
mod clock;
mod copies;
mod credentials;
mod disk;
mod followers;
mod handover;
mod head_starts;
mod idle;
mod key_loans;
mod keyring;
mod leader;
mod leader_contact;
mod ledger_contact;
mod ledger_threads;
mod ledger_watch;
mod lending;
mod limits;
mod link_threads;
mod linked_workers;
mod links;
mod members;
mod metrics;
mod node;
mod options;
mod outcome;
mod partials;
mod problem;
mod proof_system;
mod real_keys;
mod restart;
mod roster;
mod sent_bytes;
mod splitters;
mod stray;
mod takeover;
mod upload;
mod watchdog;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::sync::watch;
use tracing::{error, info};
use tutti_keys::{Catalog, KeySet, KeyStore};
use tutti_net::{Acceptor, Connector};
use tutti_store::remote::Tls;

pub use crate::copies::check_archive_apart;
use crate::credentials::Credentials;
use crate::disk::DiskGauge;
use crate::key_loans::Lenders;
use crate::keyring::Keyring;
use crate::members::MemberWatch;
use crate::node::Node;
pub use crate::options::Options;
pub use crate::outcome::{PUBLIC_INPUTS_MAX, is_receipt_sound};

/// How long a coordinator that was asked to stop goes on with the uploads that are near their answer.
const SHUTDOWN_TIME_MAX: Duration = Duration::from_secs(5);
/// A new ledger has no queue until its first leader adds `default`. A coordinator waits this long for that, before it says
/// that it is ready.
const FIRST_QUEUE_WAIT_MAX: Duration = Duration::from_secs(5);

/// Runs a coordinator until SIGINT or SIGTERM. A leader then resigns, so that a standby takes over at once.
///
/// It starts this same program to split and check batches, so `main` must first ask [`tutti_executor::is_executor`].
/// If it comes to doubt its own memory, it executes this program again, with the same arguments and process id.
pub async fn run(options: Options, catalog: Arc<dyn Catalog>) -> anyhow::Result<()> {
    tutti_net::host::restore_process_name();
    options.check_ledger()?;
    let identity = tutti_net::credentials::coordinator(&options.credentials)?;
    let (credentials, tls) = (Credentials::load(&options)?, Tls::load(&options.credentials)?);
    let _lock = copies::lock_data_dir(&options.data_dir).await?;
    let disk = DiskGauge::start(options.data_dir.clone())?;
    let partials = Arc::default();
    let (ledger_threads, _ledger_threads_run) = ledger_threads::start()?;
    let ledger = {
        let _entered = ledger_threads.enter();
        copies::open_ledger(&options, &tls, Arc::clone(&partials))?
    };

    // The other coordinators may need this mirror, however long the rest of the start takes.
    let acceptor = Acceptor::new(&identity, credentials.admissions.clone())?;
    let (started_node, for_links) = watch::channel(None);
    let acceptor = acceptor.with_mirror(tls.server_config());
    let _links = links::start(&options, acceptor, (ledger.mirror(), ledger_threads), for_links)?;

    let keys = KeySet::open(KeyStore::open(&options.keys)?.with_own_copy(&options.data_dir)?).await?;
    if keys.manifest.kind() != tutti_api::KeyKind::Test {
        real_keys::check(&options, "these keys are real")?;
    }
    let connector = Connector::new(&identity)?;
    let lenders =
        Lenders { ledger: ledger.clone(), connector: connector.clone(), addresses: options.coordinators.clone() };
    let (keyring, members) =
        (Keyring::new(&options, keys, catalog, lenders), MemberWatch::new(options.ledger.clone(), tls));
    let node = Arc::new(Node::new(options, credentials, connector, keyring, ledger, disk, members, partials)?);
    let mut serve_clients = Box::pin(api::serve(node.clone(), api::routes(node.clone())));
    tokio::select! {
        biased;
        Err(error) = &mut serve_clients => return Err(error),
        started = ledger_watch::start(&node) => started?,
    }

    let interruption = tutti_net::host::interruption()?;
    started_node.send_replace(Some(links::Served::new(node.clone())));
    start_watchdog(node.clone())?;
    let mut campaign = tokio::spawn(node.clone().campaign());
    tokio::spawn(finish_starting(node.clone()));
    tokio::spawn(follow_uploads(node.clone()));
    tokio::select! {
        Err(error) = serve_clients => return Err(error),
        ended = &mut campaign => {
            ended?;
            return Err(node.restarts.restart()).context("cannot execute this program again; start it again");
        }
        () = interruption => {}
    }

    info!("stopping");
    let _ = tokio::time::timeout(SHUTDOWN_TIME_MAX, node.uploads.wait_for_answers()).await;
    campaign.abort();
    if let Some(leader) = node.leader() {
        leader.term.resign().await;
        info!("resigned");
    }
    node.ledger.close();
    Ok(())
}

fn start_watchdog(node: Arc<Node>) -> std::io::Result<()> {
    let watch = move || {
        let why = loop {
            if node.watchdog.on_poll(node.restarts.count()) {
                break "the scheduler has stopped running";
            }
            if !node.uploads.has_intact_limits() {
                break "its limits for uploads do not match their checksum; test this machine's memory";
            }
            if !node.ledger.is_intact() {
                break "its copy of the ledger is damaged in memory, or a task has panicked; test this machine's memory";
            }
            std::thread::sleep(watchdog::POLL_PERIOD);
        };
        error!("stepping aside and restarting, since {why}");
        let error = node.restarts.restart();
        error!(%error, "cannot execute this program again; start it again");
        tutti_net::host::flush_log();
        std::process::exit(1);
    };
    std::thread::Builder::new().name("watchdog".into()).spawn(watch).map(drop)
}

async fn follow_uploads(node: Arc<Node>) {
    node.head_starts.keep_following(&node.ledger, &node.keyring, || node.leader().is_none()).await;
}

async fn finish_starting(node: Arc<Node>) {
    let mut queues = node.queues.subscribe();
    let _ = tokio::time::timeout(FIRST_QUEUE_WAIT_MAX, queues.wait_for(|queues| !queues.is_empty())).await;
    node.started.send_replace(true);
    info!(name = node.name, api = %node.options.api, listen = %node.options.listen, "serving");
}
