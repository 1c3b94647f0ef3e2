//! What the circuit `rollup` adds: a mempool that makes the blocks. The rest of the sequencer reads their files as it
//! would any other mempool's.
//!
//! ```text
//! users ──routes──▶ mempool ──blocks/N.open──▶ sequencer ──▶ cluster
//! contract ──watcher──▶ ┘ ▲─────── seals ─────────┘
//! ```

mod blocks;
#[path = "../../../../settler/src/chain.rs"]
mod chain;
mod contract;
mod limits;
mod mempool;
mod reproving;
mod requests;
mod returned;
mod routes;
#[path = "../../../../settler/src/rpc.rs"]
mod rpc;
mod taken_apart;
mod watcher;

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::Address;
use anyhow::{Context, Result, bail, ensure};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Mutex, mpsc};
use tokio_util::task::AbortOnDropHandle;
use tracing::{info, warn};
use tutti_client::api::spell_state;
use tutti_payments::{
    BRIDGE_RECORDS_MAX, Blobs, CheckpointWords, FEE_BITS, Overlay, Packing, RollupRules, Rules, State,
};

use self::contract::Contract;
use self::mempool::{Mempool, Policy};
use self::reproving::Reproving;
use self::watcher::{Overtaken, Seen, Watcher};
use crate::cluster::Cluster;
use crate::folder::{Folder, exists};
use crate::receipt::PinnedKeys;
use crate::sequencer::Sequencer;

type Accounts = State<RollupRules>;

/// Whoever holds this lock sees only what is on disk.
type Shared = Arc<Mutex<Mempool>>;

#[derive(clap::Args)]
#[group(id = "bridge", requires_all = ["rpc", "contract", "listen"])]
pub struct Options {
    /// An Ethereum node's JSON-RPC, over HTTP
    #[arg(long, required = false, value_name = "URL", env = "TUTTI_RPC", hide_env_values = true)]
    rpc: String,
    /// The rollup's contract
    #[arg(long, required = false, value_name = "ADDRESS")]
    contract: Address,
    /// Where to serve users
    #[arg(long, required = false, value_name = "HOST:PORT")]
    listen: String,
    /// How often to close a block, unless it is empty or fills sooner
    #[arg(long, value_name = "SECONDS", value_parser = cadence, default_value = "12")]
    cadence: Duration,
    /// Users' operations are refused while so many closed blocks are not settled. The contract's requests wait behind those
    #[arg(long, value_name = "BLOCKS", value_parser = clap::value_parser!(u64).range(1..), default_value_t = 64)]
    unsettled_max: u64,
    /// The least fee of a payment, in tens of gwei
    #[arg(long, value_name = "FEE", value_parser = clap::value_parser!(u32).range(..1 << FEE_BITS), default_value_t = 10)]
    least_payment_fee: u32,
    /// The least fee of a withdrawal, in tens of gwei. Settling one takes about 6,300 gas
    #[arg(long, value_name = "FEE", value_parser = clap::value_parser!(u32).range(..1 << FEE_BITS), default_value_t = 1000)]
    least_withdrawal_fee: u32,
    /// How many operations or other requests one address may send in a second, and how many connections it may hold.
    /// Behind a proxy, all users share its address
    #[arg(long, value_name = "COUNT", default_value = "100")]
    rate: std::num::NonZeroU32,
}

fn cadence(text: &str) -> Result<Duration> {
    let seconds = text.parse()?;
    ensure!((0.01..=3600.0).contains(&seconds), "give from 0.01 to 3600");
    Ok(Duration::from_secs_f64(seconds))
}

/// Whether a folder's state is of the circuit `rollup`.
pub fn is_in(folder: &Folder) -> Result<bool> {
    Ok(exists(folder.state())? && folder.hold_state()?.describe()?.0 == RollupRules::KIND)
}

/// Serves users, and gets every block up to `last_block` proven. What `asked` leaves out comes from the cluster's keys.
pub async fn run(
    folder: Folder,
    options: Options,
    cluster: Cluster,
    keys: &PinnedKeys,
    asked: Packing,
    last_block: u64,
) -> Result<()> {
    Blobs::prepare();
    let is_new = !exists(folder.progress())? && !exists(folder.state())?;
    let packing = packing(&cluster, asked, is_new).await?;
    let contract = Contract::connect(&options.rpc, options.contract, Seen::read(&folder)?.chain_id).await?;
    let genesis = if exists(folder.progress())? { None } else { Some(genesis(&folder, &contract).await?) };
    let mut sequencer = Sequencer::open(folder.clone(), |_| genesis.context("progress.json is missing"))?;
    let is_ours = sequencer.proven().1.domain() == contract.domain();
    ensure!(is_ours, "this folder is another contract's; check --rpc and --contract");
    sequencer.keep_receipts_of_deleted_blocks(&cluster, keys).await?;

    let Options { cadence, unsettled_max, least_payment_fee, least_withdrawal_fee, rate, .. } = options;
    let policy =
        Policy { cadence, slots: packing.slots_max() as usize, unsettled_max, least_payment_fee, least_withdrawal_fee };
    // The capacity limits only new blocks. One that was closed under larger keys is the cluster's to take or refuse.
    let packing = Packing { capacity: None, ..packing };
    let (mempool, seals, watcher) = loop {
        let (proven, state) = sequencer.proven();
        let (mempool, seals) = Mempool::recover(folder.clone(), policy, proven, state)?;
        let mempool = Arc::new(Mutex::new(mempool));
        let mut watcher = Watcher::new(contract.clone(), folder.clone(), mempool.clone(), cadence)?;
        let is_current = sequencer.has_sent_the_last_batch(&cluster).await?;
        let Err(error) = watcher.start(is_current).await else { break (mempool, seals, watcher) };
        let Overtaken(old_blocks) = error.downcast()?;
        take_apart_after(&mut sequencer, &folder, old_blocks[0].block - 1).await?;
        old_blocks.iter().try_for_each(|old| taken_apart::put_back(&folder, old))?;
    };
    let (posts, posted) = mpsc::channel(limits::CONNECTIONS_MAX);
    let routes = routes::Routes::new(mempool.clone(), posts, &contract, rate);

    let listener = TcpListener::bind(&options.listen).await.context("cannot listen at --listen")?;
    let mut stop = signal(SignalKind::terminate())?;
    println!("Listening on http://{}", listener.local_addr()?);
    let mut reproving = Reproving { contract, folder: folder.clone(), mempool: mempool.clone(), tried: None };
    // Tasks of their own, since packing holds this thread.
    let committing = AbortOnDropHandle::new(tokio::spawn(mempool::commit_posts(mempool, posted)));
    let watching = AbortOnDropHandle::new(tokio::spawn(watcher.watch()));
    let _serving = AbortOnDropHandle::new(tokio::spawn(routes.serve(listener)));
    let proving = async {
        let cluster = cluster.identified().await?;
        loop {
            let block = tokio::select! {
                ended = sequencer.telling(seals.clone()).run(&cluster, keys, packing, last_block) => return ended,
                block = reproving.until_stuck(&cluster) => block,
            };
            warn!(block, "the contract refuses its keys, and the queue has left those, so it will be proven again");
            sequencer = Sequencer::open(folder.clone(), |_| bail!("progress.json is missing"))?;
            let last_kept = sequencer.proven().0.min(block - 1);
            sequencer.rewind(last_kept, None, "").await?;
        }
    };
    tokio::select! {
        ended = proving => ended,
        ended = committing => ended?,
        ended = watching => ended?,
        _ = stop.recv() => Ok(()),
    }
}

/// Only a rollup that is new is refused for its keys. One that has begun would freeze if its sequencer did not start.
async fn packing(cluster: &Cluster, asked: Packing, is_new: bool) -> Result<Packing> {
    let status = cluster.client()?.status().await?;
    let circuit = status.circuit.context("the cluster has not opened this queue's keys")?;
    ensure!(circuit.kind == RollupRules::KIND, "the queue's circuit is `{}`; check --url and --queue", circuit.kind);
    let Packing { per_slice, capacity, cut, .. } = Packing::of_params(&circuit.params)?;
    ensure!(
        !is_new || status.insecure_keys || capacity.is_none_or(|slots| slots >= BRIDGE_RECORDS_MAX),
        "these keys have fewer than {BRIDGE_RECORDS_MAX} slots, so strangers could make more requests than batches can serve, \
         and freeze the rollup. Make larger keys, or for a trial, use `setup --insecure-test-keys`"
    );
    let capacity = asked.capacity.into_iter().chain(capacity).min();
    ensure!(capacity != Some(0), "--capacity must be at least 1");
    Ok(Packing { per_slice: asked.per_slice.or(per_slice), capacity, blobs: true, cut: asked.cut.or(cut), ..asked })
}

/// A new folder starts where the contract is: at the empty tree, or at a state that was rebuilt into it.
async fn genesis(folder: &Folder, contract: &Contract) -> Result<Accounts> {
    ensure!(folder.last_block()? == 0, "progress.json is missing, but this folder has blocks; put that file back");
    let domain = contract.domain();
    let state = if exists(folder.state())? { State::load(&folder.state())? } else { State::empty(domain) };
    let settled = contract.position_for_a_new_folder(Overlay::new(&state).tally().requests).await?.settled;
    ensure!(
        state.checkpoint_words() == settled,
        "the contract has settled batches that this folder lacks. Use the folder that made them, or else run \
         `tutti rollup rebuild --state {} --ends-at {} ARCHIVE`",
        folder.state().display(),
        spell_state(&settled)
    );
    Ok(state.with_domain(domain))
}

/// [`Sequencer::rewind`], and the blocks after `block` are taken apart. The next run takes what is still valid of them.
pub async fn rewind(folder: Folder, block: u64, chain_end: Option<CheckpointWords>, queue: &str) -> Result<()> {
    let mut sequencer = Sequencer::<RollupRules>::open(folder.clone(), |_| bail!("progress.json is missing"))?;
    if chain_end.is_some() {
        // To take a queue over, the blocks need not change.
        let (proven, _) = sequencer.proven();
        return sequencer.rewind(block.min(proven), chain_end, queue).await;
    }
    let settled = Seen::read(&folder)?.settled_block;
    ensure!(
        block >= settled,
        "the contract had settled block {settled} at the last run, so that block cannot be replaced. If a reorg has undone \
         that, run the sequencer first"
    );
    take_apart_after(&mut sequencer, &folder, block).await
}

async fn take_apart_after(sequencer: &mut Sequencer<RollupRules>, folder: &Folder, block: u64) -> Result<()> {
    // Blocks that have no receipt yet are sent again as they are, since their old proofs may still be settled.
    let last_proven = sequencer.proven().0.min(block);
    sequencer.rewind(last_proven, None, "").await?;
    let count = taken_apart::after(folder, block, last_proven, sequencer.proven().1)?;
    info!("{count} signed operations wait in {}", folder.returned().display());
    Ok(())
}
