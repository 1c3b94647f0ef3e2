//! The files of a batch with blobs, and the state that they rebuild.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use ark_bls12_381::Fr;
use tempfile::TempDir;
use tutti_payments::*;

const PACKING: Packing = Packing { unchecked: false, per_slice: Some(2), capacity: None, blobs: true, cut: None };

fn fixture(curve: &str, name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(curve).join(name)
}

/// Packs a curve's fixtures from their genesis.
fn pack(curve: &str, state: &Path, out: Sink) -> Result<Packed, FileError> {
    let [genesis, payments] = ["accounts.json", "payments.json"].map(|name| fixture(curve, name));
    let files = PackFiles { state, genesis: Some(&genesis), payments: Source::File(&payments), out };
    pack_files(files, PACKING, |_| Ok(()))
}

#[test]
fn blobs_rebuild_the_packers_state_however_the_batches_were_padded() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("state");
    let mut state = State::<Fr>::for_tests(3, CHAIN_ID_DEFAULT);
    state.save(&path, &state.snapshot()).unwrap();
    let mut files = Vec::new();
    for count in [30, 0, 5] {
        let payments = state.make_up_payments(1, count, None);
        let mut packer = state.packer(PACKING);
        for payment in payments {
            packer.pad_to(packer.slots() + payment.nonce % 2);
            packer.push(payment).unwrap();
        }
        let file = folder.path().join(format!("{count}.blobs"));
        let blobs = packer.seal().blobs.unwrap();
        blobs.save(&file).and_then(|()| blobs.save_openings(&file)).unwrap();
        files.push(file);
    }
    let middle = rebuild_files(&path, None, &files[..1], None).unwrap();
    assert_eq!(rebuild_files(&path, None, &files[1..], None).unwrap(), state.checkpoint_words());
    assert!(State::load(&path).unwrap() == state);
    assert_eq!(rewind_file(&path, Target::Back(1)).unwrap(), middle);
}

/// The same payments were packed as one batch, and settled as two. Either cut may be the one that `keep` counts.
#[test]
fn a_rebuild_with_another_cut_lets_no_prune_delete_what_is_to_be_kept() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("state");
    let mut state = State::<Fr>::for_tests(3, CHAIN_ID_DEFAULT);
    let (genesis, mut settled) = (state.snapshot(), State::<Fr>::for_tests(3, CHAIN_ID_DEFAULT));
    state.save(&path, &genesis).unwrap();
    let payments = state.make_up_payments(1, 2, None);
    let mut packer = state.packer(PACKING);
    let mut files = Vec::new();
    for (number, payment) in payments.into_iter().enumerate() {
        packer.push(payment).unwrap();
        let (mut alone, file) = (settled.packer(PACKING), folder.path().join(format!("{number}.blobs")));
        alone.push(payment).unwrap();
        alone.seal().blobs.unwrap().save(&file).unwrap();
        files.push(file);
    }
    packer.seal();
    let (log, end) = (UndoLog::of(&path), state.checkpoint_words());
    log.record(&genesis, &state).unwrap();

    rebuild_files(&path, None, &files, Some(end)).unwrap();
    assert_eq!([1, 0].map(|keep| log.prune(end, keep).unwrap()), [0, 2]);
}

#[test]
fn a_rebuild_that_meets_bad_blobs_leaves_the_state_alone() {
    let folder = TempDir::new().unwrap();
    let [state, good, bad] = ["state", "good", "bad"].map(|name| folder.path().join(name));
    rebuild_files(&state, Some(&fixture("bls12-381", "accounts.json")), &[], None).unwrap();
    let before = fs::read(&state).unwrap();
    let paying = |to, amount| encode_blobs(&[Payment::<Fr> { to, amount, ..Payment::default() }.record()]);
    fs::write(&good, paying(1, 1)).unwrap();
    let cases = [
        (paying(1, u64::MAX), "the sender's balance is"),
        (paying(1000, 0), "there is no account 1000"),
        (vec![0; BLOB_BYTES], "blob 0 has no payments"),
    ];
    for (bytes, words) in cases {
        fs::write(&bad, bytes).unwrap();
        let error = rebuild_files(&state, None, &[good.clone(), bad.clone()], None).unwrap_err().to_string();
        assert!(error.contains(words) && error.contains("bad"), "{error}");
        assert_eq!(fs::read(&state).unwrap(), before);
    }
}

#[test]
fn accounts_on_bn254_have_no_blobs() {
    let folder = TempDir::new().unwrap();
    let [state, out] = ["state", "batch"].map(|name| folder.path().join(name));
    assert!(matches!(pack("bn254", &state, Sink::File(&out)), Err(FileError::BlobsOnBn254)));
    let rebuilt = rebuild_files(&state, Some(&fixture("bn254", "accounts.json")), &[], None);
    assert!(matches!(rebuilt, Err(FileError::BlobsOnBn254)));
}

/// A pipe that notes, at each write, which kinds of file are in a folder.
struct Watching {
    folder: PathBuf,
    seen: std::sync::mpsc::Sender<Vec<String>>,
}

impl Write for Watching {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let extension =
            |entry: io::Result<fs::DirEntry>| entry.unwrap().path().extension().unwrap().display().to_string();
        self.seen.send(fs::read_dir(&self.folder)?.map(extension).collect()).unwrap();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn the_blobs_are_saved_before_the_seal_and_opened_after_it() {
    let folder = TempDir::new().unwrap();
    let (seen, writes) = std::sync::mpsc::channel();
    let pipe = Watching { folder: folder.path().join("state.blobs"), seen };
    let packed = pack("bls12-381", &folder.path().join("state"), Sink::Pipe(Box::new(pipe))).unwrap();
    assert_eq!(writes.iter().last().unwrap(), ["blobs"]);

    // With one blob, the value of its opening is the polynomial's.
    let openings = fs::read(packed.blobs.unwrap().with_added_extension("json")).unwrap();
    let openings: serde_json::Value = serde_json::from_slice(&openings).unwrap();
    assert_eq!(openings["point"], format!("0x{}", hex::encode(packed.public_inputs[4])));
    assert_eq!(openings["blobs"][0]["value"], format!("0x{}", hex::encode(packed.public_inputs[5])));
}

#[test]
fn a_packer_with_no_key_still_stops_at_six_blobs() {
    let mut state = State::<Fr>::for_tests(3, CHAIN_ID_DEFAULT);
    assert_eq!(state.packer(PACKING).room(), 49_152);
}
