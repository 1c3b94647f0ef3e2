//! A batch's payments as EIP-4844 blobs, and all that a transaction needs to carry them. docs/building/blobs.md has the formats.
//!
//! The order of the work matters. The batch ends with the *point*, which is a hash of the blobs' commitments, so those
//! come before the seal. The openings at that point are needed only once there is a proof, so they come after.

mod encoding;
mod kzg;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Once, OnceLock};

use ark_bls12_381::Fr;
use ark_ff::{AdditiveGroup, PrimeField};
use rayon::prelude::*;
use serde_json::{Value, json};
use sha2::{Digest as _, Sha256};
use sha3::{Digest as _, Keccak256};
use tutti_circuit::batch::{WORD_BYTES, Word, from_word, to_word};
use tutti_files::{Access, Output, exists, folder_of, follow_links, look, sync_folder};

pub use self::encoding::{decode_blobs, decode_records, encode_blobs};
use self::kzg::PointBytes;
use crate::disk::{create_folder, read};
use crate::record::BLOB_WORDS;
use crate::{BlobError, FileError, RECORDS_PER_BLOB, words};

/// The first byte of a blob's versioned hash.
const KZG_VERSION: u8 = 1;

/// What else a batch of `rollup` publishes, and its point binds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bridge {
    /// The root after the batch.
    pub root: Word,
    /// For each record that is not a payment: that record, and then a sign-up's key or 0.
    pub list: Vec<[Word; 2]>,
}

impl Bridge {
    /// Where the list lies, given the file of the batch's blobs: `NAME.bridge` beside `NAME.blobs`.
    pub fn path(blobs: &Path) -> PathBuf {
        blobs.with_extension("bridge")
    }

    /// Reads the list that lies beside a file of blobs.
    pub fn read_list(blobs: &Path) -> Result<Vec<[Word; 2]>, FileError> {
        let path = Self::path(blobs);
        Self::decode_list(&read(&path)?).ok_or(FileError::BridgeList(path))
    }

    /// A list's file is its words, one after another.
    pub fn decode_list(bytes: &[u8]) -> Option<Vec<[Word; 2]>> {
        let (words, rest) = bytes.as_chunks::<WORD_BYTES>();
        let (pairs, odd) = words.as_chunks();
        let fits =
            |[record, key]: &[Word; 2]| record.starts_with(&[0; WORD_BYTES / 2]) && from_word::<Fr>(key).is_some();
        (rest.is_empty() && odd.is_empty() && pairs.iter().all(fits)).then(|| pairs.to_vec())
    }
}

/// One batch's blobs, committed to.
#[derive(Clone, Debug)]
pub struct Blobs {
    bytes: Vec<u8>,
    /// The coefficients of each blob's polynomial in turn.
    words: Vec<Fr>,
    commitments: Vec<PointBytes>,
    bridge: Option<Bridge>,
    point: Word,
    /// The mode of the openings that [`Blobs::save`] has deleted.
    openings_mode: OnceLock<fs::Permissions>,
}

impl Blobs {
    /// Starts to load Ethereum's trusted setup, which takes about a tenth of a second, on a thread of its own. Call it well before
    /// the first seal, which would otherwise wait for that.
    pub fn prepare() {
        static STARTED: Once = Once::new();
        STARTED.call_once(|| drop(std::thread::spawn(kzg::load)));
    }

    /// Commits to blobs, on all threads, for the batch that goes from the first payments hash to the second. It does
    /// not check that they hold payments.
    pub fn commit(bytes: Vec<u8>, payments_hashes: [Word; 2]) -> Result<Self, BlobError> {
        Self::commit_with(bytes, payments_hashes, None)
    }

    /// [`Blobs::commit`] for either circuit.
    pub fn commit_with(bytes: Vec<u8>, payments_hashes: [Word; 2], bridge: Option<Bridge>) -> Result<Self, BlobError> {
        let words = encoding::words_of(&bytes)?;
        let commitments = words.par_chunks(BLOB_WORDS).map(kzg::commit).collect();
        Ok(Self::new(bytes, words, commitments, payments_hashes, bridge))
    }

    fn new(
        bytes: Vec<u8>,
        words: Vec<Fr>,
        commitments: Vec<PointBytes>,
        payments_hashes: [Word; 2],
        bridge: Option<Bridge>,
    ) -> Self {
        let hashes = Vec::from_iter(commitments.iter().map(versioned_hash));
        let hashed = match &bridge {
            // contracts/BlobSettlement.sol does the same.
            None => [&payments_hashes[..], &hashes].concat(),
            // As `abi.encode` has three words and two arrays: it gives where each array starts, and then its length first.
            Some(Bridge { root, list }) => {
                let (list, number) = (list.as_flattened(), |number: usize| to_word(Fr::from(number as u64)));
                let starts = [5, 6 + hashes.len()].map(|words| number(words * WORD_BYTES));
                [&payments_hashes[..], &[*root], &starts, &[number(hashes.len())], &hashes, &[number(list.len())], list]
                    .concat()
            }
        };
        let point = to_word(Fr::from_be_bytes_mod_order(&Keccak256::digest(hashed.as_flattened())));
        Blobs { bytes, words, commitments, bridge, point, openings_mode: OnceLock::new() }
    }

    /// The bridge list, in `rollup`.
    pub fn bridge(&self) -> Option<&Bridge> {
        self.bridge.as_ref()
    }

    /// That list's value: it starts at 0, and each word makes it `value·point + word`.
    pub fn bridge_value(&self) -> Option<Word> {
        let (element, list) = (|word: &Word| Fr::from_be_bytes_mod_order(word), self.bridge()?.list.as_flattened());
        Some(to_word(list.iter().fold(Fr::ZERO, |value, word| value * element(&self.point) + element(word))))
    }

    /// The blobs, one after another. An empty batch has none.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// How many blobs there are.
    pub fn count(&self) -> usize {
        self.commitments.len()
    }

    /// Where the circuit and the contract both evaluate the blobs' polynomial.
    pub fn point(&self) -> Word {
        self.point
    }

    /// The value there of the polynomial that has all the blobs' words as its coefficients.
    pub fn value(&self) -> Word {
        let point = Fr::from_be_bytes_mod_order(&self.point);
        to_word(self.words.iter().rev().fold(Fr::ZERO, |sum, word| sum * point + word))
    }

    /// Each blob's commitment and its opening at the point, for the contract, and its cell proofs (EIP-7594), without
    /// which a node does not take it.
    pub fn openings(&self) -> Value {
        let hex = |bytes: &[u8]| format!("0x{}", hex::encode(bytes));
        let open = |(words, commitment): (&[Fr], &PointBytes)| {
            let (value, proof) = kzg::open(words, Fr::from_be_bytes_mod_order(&self.point));
            let cell_proofs = kzg::cell_proofs(words);
            json!({
                "versioned_hash": hex(&versioned_hash(commitment)),
                "commitment": hex(commitment.as_slice()),
                "value": hex(&to_word(value)),
                "proof": hex(proof.as_slice()),
                "cell_proofs": Vec::from_iter(cell_proofs.iter().map(|proof| hex(proof.as_slice()))),
            })
        };
        let blobs: Vec<_> = self.words.par_chunks(BLOB_WORDS).zip(&self.commitments).map(open).collect();
        json!({ "point": hex(&self.point), "blobs": blobs })
    }

    /// Writes the blobs durably to `STATE.blobs/POINT.blobs`, which no other batch's replace, and returns that path.
    /// Do this before the seal: no chain takes the proof without them.
    pub fn keep(&self, state: &Path) -> Result<PathBuf, FileError> {
        let folder = follow_links(state).with_added_extension("blobs");
        let path = folder.join(format!("0x{}.blobs", hex::encode(self.point)));
        create_folder(&folder)?;
        self.write(&path).map(|()| path)
    }

    /// Any bridge list goes [beside the blobs](Bridge::path), and first, so that whoever finds those finds it too.
    fn write(&self, path: &Path) -> Result<(), FileError> {
        if let Some(Bridge { list, .. }) = &self.bridge {
            Output::new(&Bridge::path(path)).write(list.as_flattened().as_flattened(), Access::Usual)?;
        }
        Ok(Output::new(path).write(&self.bytes, Access::Usual)?)
    }

    /// Writes the blobs to `path`, durably, once it has deleted any openings beside it, which are another batch's.
    /// If that name may be used again, [keep](Blobs::keep) them first.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        let openings = follow_links(&path.with_added_extension("json"));
        if let Some(old) = look(&openings)?.filter(fs::Metadata::is_file) {
            self.openings_mode.get_or_init(|| old.permissions());
            let deleted = fs::remove_file(&openings).and_then(|()| sync_folder(folder_of(&openings)));
            deleted.map_err(|error| FileError::Write { path: openings, error })?;
        }
        self.write(path)
    }

    /// Works out the [openings](Blobs::openings), and writes them beside the blobs, to `path` with `.json` added.
    /// They get the mode of those that [`Blobs::save`] deleted. A new file gets that of the blobs.
    pub fn save_openings(&self, path: &Path) -> Result<(), FileError> {
        let file = path.with_added_extension("json");
        let of_blobs = look(path)?.filter(fs::Metadata::is_file).map(|blobs| blobs.permissions());
        let mode = if exists(&file)? { None } else { self.openings_mode.get().cloned().or(of_blobs) };
        let access = if mode.is_some() { Access::Private } else { Access::Usual };
        Output::new(&file).write(self.openings().to_string().as_bytes(), access)?;
        let _ = mode.map(|mode| fs::set_permissions(&file, mode)); // Some file systems have no modes.
        Ok(())
    }
}

/// The blobs of a batch that is filling. Each is committed to once it is full, so the seal waits for one at most.
#[derive(Default)]
pub(crate) struct OpenBlobs {
    /// Those that are in no blob yet.
    pub records: Vec<u128>,
    bytes: Vec<u8>,
    words: Vec<Fr>,
    commitments: Vec<PointBytes>,
}

impl OpenBlobs {
    /// Commits to each blob that is full.
    pub fn commit_full(&mut self) {
        self.commit(self.records.len() - self.records.len() % RECORDS_PER_BLOB as usize);
    }

    /// Commits to the last blob too. No record may follow.
    pub fn commit_all(&mut self) {
        self.commit(self.records.len());
    }

    /// What [`Blobs::commit`] makes of all the records' encoding.
    pub fn seal(mut self, payments_hashes: [Word; 2], bridge: Option<Bridge>) -> Blobs {
        self.commit_all();
        Blobs::new(self.bytes, self.words, self.commitments, payments_hashes, bridge)
    }

    fn commit(&mut self, count: usize) {
        for records in self.records.drain(..count).as_slice().chunks(RECORDS_PER_BLOB as usize) {
            let mut words = words(records);
            words.resize(BLOB_WORDS, Fr::ZERO);
            let (commitment, bytes) = rayon::join(|| kzg::commit(&words), || encoding::blob(&words));
            self.commitments.push(commitment);
            self.bytes.extend(bytes);
            self.words.extend(words);
        }
    }
}

/// What the EVM's `blobhash` gives.
fn versioned_hash(commitment: &PointBytes) -> Word {
    let mut hash: Word = Sha256::digest(commitment.as_slice()).into();
    hash[0] = KZG_VERSION;
    hash
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RECORD_MARK;

    #[test]
    fn blobs_that_fill_in_steps_are_those_that_are_made_at_once() {
        for count in [0, RECORDS_PER_BLOB, 2 * RECORDS_PER_BLOB + 1] {
            let records = Vec::from_iter((0..count).map(|k| RECORD_MARK + u128::from(k)));
            let mut open = OpenBlobs::default();
            for some in records.chunks(5001) {
                open.records.extend(some);
                open.commit_full();
            }
            assert_eq!(open.commitments.len() as u32, count / RECORDS_PER_BLOB);
            let hashes = [[1; 32], [2; 32]];
            let [in_steps, at_once] = [open.seal(hashes, None), Blobs::commit(encode_blobs(&records), hashes).unwrap()]
                .map(|Blobs { bytes, words, commitments, point, .. }| (bytes, words, commitments, point));
            assert!(in_steps == at_once, "{count} records");
        }
    }
}
