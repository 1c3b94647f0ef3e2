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
//! - Nothing is told to a client from memory alone: ids and outcomes come from the ledger, and a leader has the ledger
//!   confirm its term before it describes the cluster.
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
//! let line = "coordinator --workers 64 --keys keys --credentials credentials --data-dir data";
//! let cli = Cli::try_parse_from(line.split(' '))?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod api;
mod archive;
mod check;
mod credentials;
mod handover;
mod keyring;
mod leader;
mod leader_contact;
mod ledger_contact;
mod ledger_watch;
mod limits;
mod link_threads;
mod linked_workers;
mod links;
mod metrics;
mod node;
mod options;
mod outcome;
mod problem;
mod proof_system;
mod real_keys;
mod restart;
mod splitters;
mod takeover;
mod twin_keys;
mod upload;
mod vetting;
mod watchdog;

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tracing::{error, info};
use tutti_keys::{Catalog, KeySet, KeyStore};
use tutti_ledger::objects::Folder;
use tutti_ledger::{Archive, Ledger, WithoutArchive};
use tutti_net::{Acceptor, Connector};

pub use crate::archive::{check_archive_apart, open_archive};
use crate::keyring::Keyring;
use crate::node::Node;
pub use crate::options::Options;
pub use crate::outcome::{PUBLIC_INPUTS_MAX, lost_in_restore};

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
    let identity = tutti_net::credentials::coordinator(&options.credentials)?;
    anyhow::ensure!(
        !options.serve_without_archive || !options.ledger.is_empty(),
        "--serve-without-archive needs a replicated --ledger, since a lone coordinator's disk would have the only copy"
    );
    check_members(&options)?;
    options.mark_file.as_deref().map(check_mark_file).transpose()?;
    let keys = KeySet::open(KeyStore::open(&options.keys)?.with_own_copy(&options.data_dir)?).await?;
    let key = tutti_ledger::digest(&keys.manifest.verifying_key);
    if keys.manifest.kind() != tutti_api::KeyKind::Test {
        real_keys::check(&options, "these keys are real")?;
    }
    options.archive.as_ref().map(|archive| check_archive_apart(archive, &options.data_dir)).transpose()?;
    let ledger =
        open_ledger(&options)?.with_mark_file(&options.mark_file(), key).keeping_outcomes(options.outcomes_kept());
    let keyring = Keyring::new(&options, keys, catalog);
    let node = Arc::new(Node::new(options, keyring, ledger, Connector::new(&identity)?)?);
    let mut serve_clients = Box::pin(api::serve(node.clone(), api::routes(node.clone())));
    tokio::select! {
        biased;
        Err(error) = &mut serve_clients => return Err(error),
        started = ledger_watch::start(&node) => started.map_err(|error| advise(&node.options, error))?,
    }

    let interruption = tutti_net::host::interruption()?;
    let acceptor = Acceptor::new(&identity, node.credentials.admissions.clone())?.of_coordinator(&node.name);
    let _links = links::start(node.clone(), acceptor)?;
    start_watchdog(node.clone())?;
    let mut campaign = tokio::spawn(node.clone().campaign());
    tokio::spawn(finish_starting(node.clone()));
    let ledger = node.ledger.clone();
    tokio::spawn(tutti_net::keep_running("keeps the pruned outcomes", move || ledger.clone().keep_pruned_outcomes()));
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
    }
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

async fn finish_starting(node: Arc<Node>) {
    let mut queues = node.queues.subscribe();
    let _ = tokio::time::timeout(FIRST_QUEUE_WAIT_MAX, queues.wait_for(|queues| !queues.is_empty())).await;
    node.started.send_replace(true);
    info!(name = node.name, api = %node.options.api, listen = %node.options.listen, "serving");
}

/// Completes the advice for an embedded ledger that is empty or has gone back. Any other error stays as it is.
fn advise(options: &Options, error: anyhow::Error) -> anyhow::Error {
    let dir = options.data_dir.display();
    match error.downcast_ref() {
        Some(tutti_ledger::Error::WentBack(_)) => {}
        Some(tutti_ledger::Error::Undeclared) => return anyhow::anyhow!("{error} with `--data-dir {dir}`"),
        _ => return error,
    }
    anyhow::anyhow!(
        "{error}. Give both commands `--data-dir {dir}`. Or, to give out old ids again on purpose, delete that folder and any \
         --mark-file, and run `tutti ledger init`"
    )
}

/// Fails if the guards would refuse every body, since a majority of this list may be none of the ledger's.
fn check_members(options: &Options) -> anyhow::Result<()> {
    let cluster = tutti_guard::Cluster { members: options.ledger.clone(), credentials: options.credentials.clone() };
    anyhow::ensure!(
        options.ledger.is_empty() || cluster.addresses().is_ok(),
        "--ledger needs three or five different addresses; give it the same list as the members' --members"
    );
    Ok(())
}

/// Fails if no mark could ever be saved in `path`, since the operator counts on it. A full disk may get room again.
fn check_mark_file(path: &Path) -> anyhow::Result<()> {
    let name = path.display();
    // Each mark is renamed into place, so it would replace a link, on the link's own disk.
    let is_plain = path.symlink_metadata().ok().is_none_or(|found| found.is_file());
    anyhow::ensure!(is_plain, "--mark-file must name the file itself, and {name} is a link, a folder or a device");
    let probe = path.with_added_extension("probe");
    let written = path.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| fs::write(&probe, ""));
    let _ = fs::remove_file(probe);
    match written {
        Err(error) if !matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => anyhow::bail!(
            "cannot write the --mark-file {name}: {error}. Let this user write to its folder. Under systemd, name that \
             folder in the unit's ReadWritePaths= too"
        ),
        _ => Ok(()),
    }
}

/// Gives an archive the second copies of pruned outcomes that a coordinator keeps in its `--data-dir`.
pub fn with_second_copies(archive: Archive, data_dir: &std::path::Path) -> Archive {
    let folder = data_dir.join("pruned-outcomes");
    archive.with_second_copies(Arc::new(Folder::new(folder.clone())), &folder.display().to_string())
}

fn open_ledger(options: &Options) -> anyhow::Result<Ledger> {
    let ledger = match options.ledger.is_empty() {
        true => Ledger::embedded(&options.data_dir)?,
        false => Ledger::etcd(&options.ledger, &options.credentials)?.awaiting_restore(),
    };
    let choice = if options.serve_without_archive { WithoutArchive::Serve } else { WithoutArchive::Refuse };
    let ledger = ledger.when_without_archive(choice);
    Ok(match &options.archive {
        Some(location) => {
            ledger.awaiting_declaration().with_archive(with_second_copies(open_archive(location)?, &options.data_dir))
        }
        None if options.ledger.is_empty() => ledger.awaiting_declaration().with_epochs_from_the_clock(),
        None => ledger.awaiting_declaration(),
    })
}
