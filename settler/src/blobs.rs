//! Reads a batch's blobs and its bridge list from the packer's folder, and works out what the contract and the node want with them.
//!
//! Only the blobs are sure to be on disk once a batch is sealed, so the packer's own openings are not used.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, io, thread};

use alloy_eips::eip4844::{BLS_MODULUS, BYTES_PER_BLOB, Bytes48, kzg_to_versioned_hash};
use alloy_eips::eip7594::BlobTransactionSidecarEip7594 as Sidecar;
use alloy_primitives::{Address, B256, U256, keccak256};
use alloy_sol_types::SolValue;
use anyhow::{Context, Result, ensure};
use c_kzg::{Blob, CELLS_PER_EXT_BLOB, KzgSettings};
use tokio::sync::Semaphore;

use crate::bridge;
use crate::proof::{Binding, Proof};

/// c-kzg passes blobs and their cells by value.
const STACK_BYTES: usize = 16 << 20;
pub const BLOBS_MAX: usize = 6;
/// Less than a block's time, since no transaction is withdrawn meanwhile.
const READ_TIME_MAX: Duration = Duration::from_secs(5);
/// A read that hangs cannot be stopped, and keeps its thread.
const READS_MAX: usize = 16;
static READS: Semaphore = Semaphore::const_new(READS_MAX);

#[derive(Default)]
pub struct Opened {
    /// Each blob's value at the point, its commitment, and the proof of that value.
    pub openings: Vec<u8>,
    pub sidecar: Sidecar,
    /// In `rollup`, two words for each record that is no payment.
    pub bridge: Vec<U256>,
    pub owners: Owners,
}

/// Who made each of a batch's sign-ups, by the account's index, if its sequencer has said so.
pub type Owners = BTreeMap<u32, Address>;

pub fn open(folder: &Path, proof: &Proof, Binding { point, fees, .. }: Binding) -> Result<Opened> {
    let path = folder.join(format!("{point}.blobs"));
    let bridge = fees.map(|_| read_bridge(&path.with_extension("bridge"))).transpose()?;
    let has_sign_ups = bridge.iter().flat_map(|list| bridge::requests(list)).any(|it| it.sign_up.is_some());
    let owners = if has_sign_ups { read_owners(&path.with_extension("owners"))? } else { Owners::new() };
    let read = || {
        let opened = open_all(&read_in_time(path.clone())?, point)?;
        let is_bound = draw_point(proof, &opened.sidecar.commitments, bridge.as_deref()) == point;
        let suspects = if bridge.is_some() { "they or the bridge list beside them" } else { "they" };
        ensure!(is_bound, "{suspects} are damaged, or another batch's");
        Ok(Opened { bridge: bridge.unwrap_or_default(), owners, ..opened })
    };
    read().with_context(|| format!("cannot use the blobs in {}", path.display()))
}

fn read_bridge(path: &Path) -> Result<Vec<U256>> {
    let read = || {
        let bytes = read_in_time(path.into())?;
        let (words, rest) = bytes.as_chunks::<{ U256::BYTES }>();
        ensure!(rest.is_empty(), "no bridge list has {} bytes", bytes.len());
        Ok(words.iter().copied().map(U256::from_be_bytes).collect())
    };
    read().with_context(|| format!("cannot use the bridge list in {}", path.display()))
}

fn read_owners(path: &Path) -> Result<Owners> {
    let read = || match read_in_time(path.into()) {
        Err(error) if error.downcast_ref().is_some_and(|it: &io::Error| it.kind() == io::ErrorKind::NotFound) => {
            anyhow::Ok(Owners::new())
        }
        bytes => Ok(serde_json::from_slice(&bytes?)?),
    };
    read().with_context(|| format!("cannot use the owners of its sign-ups in {}", path.display()))
}

/// Blobs of zeros. Their commitments and their proofs are all the point at infinity.
pub fn empty(count: usize) -> Sidecar {
    let infinity = Bytes48::right_padding_from(&[0xc0]);
    Sidecar::new(vec![Default::default(); count], vec![infinity; count], vec![infinity; count * CELLS_PER_EXT_BLOB])
}

fn read_in_time(path: PathBuf) -> Result<Vec<u8>> {
    let permit =
        READS.try_acquire().ok().context("its reads hang; if the folder has been mended, restart the settler")?;
    let (sender, bytes) = mpsc::channel();
    thread::Builder::new().spawn(move || {
        let _too_late = sender.send(fs::read(path));
        drop(permit);
    })?;
    Ok(bytes.recv_timeout(READ_TIME_MAX).ok().context("its read hangs; check the folder's disk or server")??)
}

fn open_all(bytes: &[u8], point: B256) -> Result<Opened> {
    let (blobs, rest) = bytes.as_chunks::<BYTES_PER_BLOB>();
    ensure!(rest.is_empty() && blobs.len() <= BLOBS_MAX, "no batch's blobs have {} bytes", bytes.len());
    let parts = thread::scope(|scope| {
        let start =
            |blob| thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, move || open_one(blob, point));
        let threads = blobs.iter().map(start).collect::<Result<Vec<_>, _>>()?;
        threads.into_iter().map(|thread| thread.join().expect("c-kzg does not panic")).collect::<Result<Vec<_>>>()
    })?;
    let mut all = Opened::default();
    for mut part in parts {
        all.openings.append(&mut part.openings);
        all.sidecar.blobs.append(&mut part.sidecar.blobs);
        all.sidecar.commitments.append(&mut part.sidecar.commitments);
        all.sidecar.cell_proofs.append(&mut part.sidecar.cell_proofs);
    }
    Ok(all)
}

fn open_one(bytes: &[u8; BYTES_PER_BLOB], point: B256) -> Result<Opened> {
    let setup: &KzgSettings = c_kzg::ethereum_kzg_settings(0);
    let blob = Blob::from_bytes(bytes)?;
    let commitment = setup.blob_to_kzg_commitment(&blob).context("they are damaged")?;
    let (proof, value) = setup.compute_kzg_proof(&blob, &point.0.into())?;
    let (_, cell_proofs) = setup.compute_cells_and_kzg_proofs(&blob)?;
    let cell_proofs = cell_proofs.iter().map(|proof| Bytes48::new(**proof)).collect();
    Ok(Opened {
        openings: [&value[..], &commitment[..], &proof[..]].concat(),
        sidecar: Sidecar::new(vec![bytes.into()], vec![Bytes48::new(*commitment)], cell_proofs),
        ..Opened::default()
    })
}

/// As contracts/BlobSettlement.sol does, or with a bridge list, contracts/Rollup.sol.
fn draw_point(Proof { start, end, .. }: &Proof, commitments: &[Bytes48], bridge: Option<&[U256]>) -> B256 {
    let hashes = Vec::from_iter(commitments.iter().map(|commitment| kzg_to_versioned_hash(commitment.as_slice())));
    let hash = keccak256(match bridge {
        None => (start.paymentsHash, end.paymentsHash, hashes).abi_encode_packed(),
        Some(bridge) => (start.paymentsHash, end.paymentsHash, end.root, hashes, bridge).abi_encode_params(),
    });
    (U256::from_be_bytes(hash.0) % BLS_MODULUS).into()
}
