//! The files that a command is told to write. A wrong name must not destroy what cannot be made again.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use tutti_files::{Error, Output, check_apart, folder_of, json};
use tutti_payments::STATE_MAGIC;

/// How much of a file is read to tell what it is. A certificate and its key fit.
const HEAD_BYTES: u64 = 4096;
/// How a circuit, its witness calculator, a witness, powers of tau and a proving key start.
const CIRCOM_MAGICS: [&str; 5] = ["r1cs", "\0asm", "wtns", "ptau", "zkey"];

/// Fails if writing `outputs` would replace another of them, any of `kept` or a file inside one, or a file that no
/// command's output may replace. Call it before anything is changed.
pub fn check(outputs: &[PathBuf], kept: &[PathBuf]) -> Result<()> {
    check_all(&Vec::from_iter(outputs.iter().map(|path| Output::new(path))), kept)
}

/// [`check`], for all that a packer writes: the batch, and any blobs.
pub fn check_packed(batch: &Output, has_blobs: bool, kept: &[PathBuf]) -> Result<()> {
    check_all(&of_batch(batch, has_blobs), kept)?;
    check_not_json(batch)
}

/// [`check`], for outputs that have been looked at already.
pub fn check_all(outputs: &[Output], kept: &[PathBuf]) -> Result<()> {
    check_apart(outputs, kept)?;
    for output in outputs {
        if let Some(what) = output.place().as_deref().and_then(irreplaceable) {
            bail!(Error::WouldDestroy { output: output.name().into(), what: what.into() });
        }
    }
    Ok(())
}

/// Fails if the file for a batch holds JSON. That may be a genesis, or another batch's payments or steps.
pub fn check_not_json(batch: &Output) -> Result<()> {
    let name = batch.name();
    let is_json = !batch.is_stream() && matches!(json::text(&head(name)).trim_ascii_start(), [b'[' | b'{', ..]);
    ensure!(!is_json, "writing {} would destroy JSON, which is no batch; name another file", name.display());
    Ok(())
}

/// A batch's file, and those of its blobs and their openings if it has any. A stream has none beside it.
pub fn of_batch(batch: &Output, has_blobs: bool) -> Vec<Output> {
    let endings = if has_blobs && !batch.is_stream() { &["blobs", "blobs.json"][..] } else { &[] };
    let beside = endings.iter().map(|ending| Output::new(&batch.name().with_added_extension(ending)));
    [batch.clone()].into_iter().chain(beside).collect()
}

/// The start of a file, or nothing if it cannot be read.
fn head(path: &Path) -> Vec<u8> {
    let mut head = Vec::new();
    let _ = File::open(path).and_then(|file| file.take(HEAD_BYTES).read_to_end(&mut head));
    head
}

/// What a file is, if it is of a kind that may be the only copy.
fn irreplaceable(path: &Path) -> Option<&'static str> {
    let head = head(path);
    if head.is_empty() {
        None
    } else if head.starts_with(STATE_MAGIC) {
        Some("a state of payments")
    } else if head.starts_with(b"redb") {
        Some("a ledger")
    } else if head.starts_with(b"tutti ledger ") {
        Some("a backup of a ledger")
    } else if String::from_utf8_lossy(&head).contains("-----BEGIN ") {
        Some("a private key or a certificate")
    } else if path.ends_with("token") {
        Some("a token")
    } else if path.ends_with("coordinator/tokens") {
        Some("the list of tokens")
    } else if ["manifest.json", "verifying-key.hex", "verifying-keys.txt"].iter().any(|file| path.ends_with(file))
        || is_in_key_store(path)
    {
        Some("a part of a set of keys")
    } else if CIRCOM_MAGICS.iter().any(|magic| head.starts_with(magic.as_bytes()))
        || path.extension().is_some_and(|extension| extension == "circom" || extension == "sym")
    {
        Some("a file of circom's or snarkjs's")
    } else {
        None
    }
}

fn is_in_key_store(path: &Path) -> bool {
    let folder = folder_of(path);
    folder.ends_with("objects") && folder.with_file_name("manifest.json").exists()
}
