//! The files that a command is told to write. A wrong name must not destroy anything, so a result replaces a file only
//! if that is empty, or is an earlier result of the same kind.

use std::fs::File;
use std::io::{ErrorKind, Read};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use tutti_files::{Error, Output, check_apart, folder_of};
use tutti_payments::{BLOB_BYTES, BLOBS_MAX, Bridge, RollupRules, decode_blobs, decode_records};
use tutti_solidity::{rollup, settlement};

use crate::receipt::Receipt;

/// How much of a file is read to tell what it is. A batch's blobs fit, and so do their openings.
const HEAD_BYTES: u64 = (BLOBS_MAX as u64 + 1) * BLOB_BYTES as u64;
/// How a batch starts, with a checksum or without, unless its circuit has a format of its own.
const BATCH_MAGIC: &[u8] = b"tutti/b";
pub const USUAL_BATCH: Kind = Kind::Batch(BATCH_MAGIC);

/// What a command writes.
#[derive(Clone, Copy)]
pub enum Kind<'a> {
    /// A batch that starts as these bytes do.
    Batch(&'a [u8]),
    Blobs,
    Openings,
    BridgeList,
    Verifier,
    Settlement,
    #[cfg_attr(not(feature = "circom"), allow(dead_code, reason = "only `prove` writes one"))]
    Receipt,
    #[cfg_attr(not(feature = "circom"), allow(dead_code, reason = "only `prove` writes it"))]
    CallData,
}

/// Fails if writing `outputs` would replace another of them, any of `kept` or a file inside one, or a file of another
/// kind. Call it before anything is changed.
pub fn check(outputs: &[(Output, Kind)], kept: &[PathBuf]) -> Result<()> {
    check_apart(&Vec::from_iter(outputs.iter().map(|(output, _)| output.clone())), kept)?;
    for (output, kind) in outputs {
        let Some(path) = output.place() else { continue };
        let head = head(&path)?;
        let what = if head.is_empty() {
            continue;
        } else if is_stored(&path, *kind) {
            "a file that a ledger, an archive or a state keeps".to_owned()
        } else if kind.describes(&path, &head) || (output.is_stream() && may_be_a_log(&path, &head)) {
            continue;
        } else {
            format!("a file that is not {}", kind.name())
        };
        bail!(Error::WouldDestroy { output: output.name().into(), what });
    }
    Ok(())
}

/// A batch's file, and those of its blobs, their openings and its bridge list if it has any. A stream has none beside it.
pub fn of_batch<'a>(batch: &Output, kind: Kind<'a>, has_blobs: bool, has_bridge: bool) -> Vec<(Output, Kind<'a>)> {
    let beside = [
        ("blobs", Kind::Blobs, has_blobs),
        ("blobs.json", Kind::Openings, has_blobs),
        ("bridge", Kind::BridgeList, has_bridge),
    ];
    let beside = beside.into_iter().filter(|&(.., has)| has && !batch.is_stream());
    let beside = beside.map(|(ending, kind, _)| (Output::new(&batch.name().with_added_extension(ending)), kind));
    [(batch.clone(), kind)].into_iter().chain(beside).collect()
}

impl Kind<'_> {
    fn name(self) -> &'static str {
        match self {
            Kind::Batch(_) => "a batch",
            Kind::Blobs => "a batch's blobs",
            Kind::Openings => "the openings of blobs",
            Kind::BridgeList => "a bridge list",
            Kind::Verifier => "a verifier as it was exported",
            Kind::Settlement => "a settlement contract as this release exports it",
            Kind::Receipt => "a receipt",
            Kind::CallData => "a call to a verifier",
        }
    }

    /// A contract that someone has edited is their own work, and no longer of its kind.
    fn describes(self, path: &Path, head: &[u8]) -> bool {
        match self {
            Kind::Batch(like) => [BATCH_MAGIC, like.get(..BATCH_MAGIC.len()).unwrap_or(BATCH_MAGIC)]
                .iter()
                .any(|start| head.starts_with(start)),
            Kind::Blobs => decode_blobs(head).is_ok() || decode_records::<RollupRules>(head).is_ok(),
            Kind::BridgeList => Bridge::decode_list(head).is_some(),
            Kind::Openings => serde_json::from_slice::<serde_json::Value>(head)
                .is_ok_and(|json| json["point"].is_string() && json["blobs"].is_array()),
            Kind::Verifier => str::from_utf8(head).ok().and_then(tutti_solidity::keys_of).is_some(),
            Kind::Settlement => {
                [settlement(false), settlement(true), rollup()].iter().any(|source| source.as_bytes() == head)
            }
            Kind::Receipt => Receipt::read(path).is_ok(),
            Kind::CallData => {
                head.starts_with(crate::receipt::to_hex(&tutti_solidity::verify_call(0, &[], &[])[..4]).as_bytes())
            }
        }
    }
}

/// The start of a file, or nothing if there is none. A file that cannot be read may be anything.
fn head(path: &Path) -> Result<Vec<u8>, Error> {
    let mut head = Vec::new();
    match File::open(path).and_then(|file| file.take(HEAD_BYTES).read_to_end(&mut head)) {
        Err(error) if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Err(Error::Read { path: path.into(), error })
        }
        _ => Ok(head),
    }
}

/// Whether this is a saved batch's body, or the blobs that a state keeps. Only their places tell those from results.
fn is_stored(path: &Path, kind: Kind) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let has_digest = name.split(['.', 'x', '-']).any(|part| hex::decode(part).is_ok_and(|bytes| bytes.len() == 32));
    match kind {
        // A body's chunks are in a folder for their upload. Earlier versions had none. A mirror writes them among its spares first.
        Kind::Batch(_) => {
            let is_among_bodies = folder_of(path).ancestors().take(2).any(|folder| folder.ends_with("bodies"));
            let is_a_mirrors = folder_of(path)
                .ancestors()
                .take(3)
                .any(|it| it.ends_with("chain/bodies") || it.ends_with("spare-files"));
            is_a_mirrors || (is_among_bodies && (has_digest || name.starts_with("body.")))
        }
        Kind::Blobs | Kind::BridgeList => {
            has_digest && folder_of(path).extension().is_some_and(|extension| extension == "blobs")
        }
        _ => false,
    }
}

/// A shell's `>>` erases nothing, so a result may follow any text that Tutti does not read back.
fn may_be_a_log(path: &Path, head: &[u8]) -> bool {
    const READ_BACK: [&str; 6] = ["token", "tokens", ".json", ".toml", "verifying-key.hex", "verifying-keys.txt"];
    let text = String::from_utf8_lossy(head);
    // The head may end inside a character.
    !text.trim_end_matches(char::REPLACEMENT_CHARACTER).contains(['\0', char::REPLACEMENT_CHARACTER])
        && !text.contains("-----BEGIN ")
        && !READ_BACK.iter().any(|ending| path.to_string_lossy().ends_with(ending))
}
