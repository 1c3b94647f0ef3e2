//! The files that a command is told to write. A wrong name must not destroy what cannot be made again.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use tutti_payments::STATE_MAGIC;

use crate::{files, pipes};

/// How much of a file is read to tell what it is. A certificate and its key fit.
const HEAD_BYTES: u64 = 4096;
/// How a circuit, its witness calculator, a witness, powers of tau and a proving key start.
const CIRCOM_MAGICS: [&str; 5] = ["r1cs", "\0asm", "wtns", "ptau", "zkey"];

/// Fails if writing `outputs` would replace another of them, any of `kept` or a file inside one, or a file that no
/// command's output may replace. Call it before anything is changed.
pub fn check(outputs: &[PathBuf], kept: &[PathBuf]) -> Result<()> {
    let (streams, outputs): (Vec<_>, Vec<_>) =
        outputs.iter().partition(|path| pipes::is_standard_output(path) || files::is_stream(path));
    for stream in streams {
        if let Some(file) = outputs.iter().find(|file| goes_to(stream, file)) {
            bail!("another output goes to {} too, so nothing was changed; name another file", file.display());
        }
        let stream = if pipes::is_standard_output(stream) { Path::new("/dev/stdout") } else { stream };
        if stream.is_file() {
            check_spares(stream, kept.iter())?;
        }
    }
    for (index, output) in outputs.iter().enumerate() {
        check_spares(output, kept.iter().chain(outputs[..index].iter().copied()))?;
    }
    Ok(())
}

/// Fails if `output` leads to one of `others`, to a file inside one, or to a file that may be the only copy.
fn check_spares<'a>(output: &Path, mut others: impl Iterator<Item = &'a PathBuf>) -> Result<()> {
    let place = place_of(output);
    let other = others.find(|other| place.starts_with(place_of(other))).map(|other| other.display().to_string());
    if let Some(what) = other.as_deref().or_else(|| irreplaceable(&place)) {
        bail!("writing {} would destroy {what}, so nothing was changed; name another file", output.display());
    }
    Ok(())
}

/// Whether a stream is redirected to this file.
fn goes_to(stream: &Path, file: &Path) -> bool {
    if pipes::is_standard_output(stream) {
        return files::receives_standard_output(file);
    }
    let identity = |path: &Path| path.metadata().ok().map(|found| (found.dev(), found.ino()));
    identity(file).is_some_and(|file| identity(stream) == Some(file))
}

/// Fails if a packer's batch would replace JSON, or share a file or the standard output with what is left over.
pub fn check_packed(batch: &Path, left_over: Option<&Path>) -> Result<()> {
    ensure!(left_over != Some(Path::new("-")), "what is left over is read again, so --left-over must name a file");
    if !pipes::is_standard_output(batch) {
        if let Some(file) = left_over.filter(|file| file.is_file() && goes_to(batch, file)) {
            bail!("the batch goes to {} too, so nothing was changed; name another file", file.display());
        }
        return check_not_json(batch);
    }
    let is_shared = left_over.is_some_and(pipes::is_standard_output);
    ensure!(!is_shared, "only one output can go to the standard output, so nothing was changed; name a file");
    Ok(())
}

/// Fails if the file for a batch holds JSON. That may be a genesis, or another batch's payments or steps.
pub fn check_not_json(batch: &Path) -> Result<()> {
    let is_json = !files::is_stream(batch) && matches!(head(batch).trim_ascii_start(), [b'[' | b'{', ..]);
    ensure!(!is_json, "writing {} would destroy JSON, which is no batch; name another file", batch.display());
    Ok(())
}

/// A batch's file, and those of its blobs and their openings if it has any. A stream has none beside it.
pub fn of_batch(path: &Path, has_blobs: bool) -> Vec<PathBuf> {
    let extensions = if has_blobs && !files::is_stream(path) { &["blobs", "blobs.json"][..] } else { &[] };
    [path.to_owned()].into_iter().chain(extensions.iter().map(|it| path.with_added_extension(it))).collect()
}

/// The start of a file, or nothing if it cannot be read.
fn head(path: &Path) -> Vec<u8> {
    let mut head = Vec::new();
    let _ = File::open(path).and_then(|file| file.take(HEAD_BYTES).read_to_end(&mut head));
    head
}

/// The one name of a file that has several, through links or `..`. The file need not exist.
fn place_of(path: &Path) -> PathBuf {
    let target = files::follow_links(path);
    let in_its_folder = || Some(files::folder_of(&target).canonicalize().ok()?.join(target.file_name()?));
    path.canonicalize().ok().or_else(in_its_folder).unwrap_or_else(|| path.into())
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
    } else if path.ends_with("manifest.json") || path.ends_with("verifying-key.hex") || is_in_key_store(path) {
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
    let folder = files::folder_of(path);
    folder.ends_with("objects") && folder.with_file_name("manifest.json").exists()
}
