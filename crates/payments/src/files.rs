//! The packer's files: payments and a state in, a batch and the next state out.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tutti_circuit::batch::Word;

use crate::json::{self, Settings};
use crate::{
    CheckpointWords, Invalid, PackError, Packing, Payment, PaymentField, Snapshot, State, Target, UndoLog, batch,
};

type Bn254 = ark_bn254::Fr;
type Bls12_381 = ark_bls12_381::Fr;

/// The files of `tutti payments pack`.
#[derive(Clone, Copy, Debug)]
pub struct PackFiles<'a> {
    /// The state. It is replaced once the batch is safely written, unless the packing is unchecked.
    pub state: &'a Path,
    /// The accounts to start from. Give this only if there is no state yet.
    pub genesis: Option<&'a Path>,
    /// The signed payments.
    pub payments: &'a Path,
    /// Where the batch goes.
    pub out: &'a Path,
}

/// What was packed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Packed {
    /// How many payments.
    pub payments: usize,
    /// The batch's length.
    pub bytes: usize,
    /// The public inputs that its proof will have.
    pub public_inputs: Vec<Word>,
}

/// Why the files cannot be packed or rewound. The state is as it was.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum FileError {
    #[error("cannot read {}: {error}", .path.display())]
    Read { path: PathBuf, error: io::Error },
    #[error("cannot write {}: {error}", .path.display())]
    Write { path: PathBuf, error: io::Error },
    #[error("{}: {error}; docs/payments.md gives the format", .path.display())]
    Json { path: PathBuf, error: serde_json::Error },
    #[error("{} is damaged, or is not a payments state on {curve}; restore it from a copy", .path.display())]
    Damaged { path: PathBuf, curve: &'static str },
    #[error("there is no state at {}; give --genesis to start one", .0.display())]
    NoState(PathBuf),
    #[error("{} already holds a state; leave out --genesis to go on from it, or name another file", .0.display())]
    StateExists(PathBuf),
    #[error("there is no curve `{0}`; choose bn254 or bls12-381")]
    Curve(String),
    #[error("{} has accounts on {found}, and this program is built for {expected}", .path.display())]
    OtherCurve { path: PathBuf, found: String, expected: &'static str },
    #[error("the cluster would refuse the batch, so nothing was written: {0}")]
    WouldBeRefused(String),
    #[error(
        "{0}. If it was packed before, in a batch that will never be proven, take that batch back first, \
         with `tutti payments rewind`"
    )]
    NonceUsed(PackError),
    #[error("{} is damaged; restore it from a copy", .0.display())]
    DamagedUndo(PathBuf),
    #[error("the undo log goes back only {batches} batches")]
    TooFarBack { batches: usize },
    #[error(
        "this state never reached that checkpoint, or the way there has been deleted from {}; \
         check that this is the state that the batch was packed from", .0.display()
    )]
    NeverReached(PathBuf),
    #[error(transparent)]
    Pack(#[from] PackError),
}

/// Packs a file of payments. The curve and the chain id are those of the state, or of the genesis.
///
/// `admit` sees the batch before anything is written, and may say why the cluster would refuse it.
pub fn pack_files(
    files: PackFiles,
    packing: Packing,
    admit: impl FnOnce(&Bytes) -> Result<(), String>,
) -> Result<Packed, FileError> {
    match (files.genesis, files.state.exists()) {
        (None, false) => Err(FileError::NoState(files.state.into())),
        (Some(_), true) => Err(FileError::StateExists(files.state.into())),
        (None, true) => {
            let bytes = read(files.state)?;
            if bytes.starts_with(&State::<Bls12_381>::prefix()) {
                pack(State::<Bls12_381>::decode(files.state, bytes)?, files, packing, admit)
            } else {
                pack(State::<Bn254>::decode(files.state, bytes)?, files, packing, admit)
            }
        }
        (Some(path), false) => {
            let bytes = read(path)?;
            let settings = Settings::read(&bytes).map_err(json_error(path))?;
            match settings.curve.as_deref().unwrap_or(Bn254::NAME) {
                Bn254::NAME => pack(genesis::<Bn254>(path, &bytes, &settings)?, files, packing, admit),
                Bls12_381::NAME => pack(genesis::<Bls12_381>(path, &bytes, &settings)?, files, packing, admit),
                other => Err(FileError::Curve(other.into())),
            }
        }
    }
}

/// Reads a file of signed payments. It does not check them.
pub fn read_payments<F: PaymentField>(path: &Path) -> Result<Vec<Payment<F>>, FileError> {
    json::payments(&read(path)?).map_err(json_error(path))
}

/// Takes the state in a file to `target`, by its undo log, and returns the checkpoint that it is then at.
pub fn rewind_file(path: &Path, target: Target) -> Result<CheckpointWords, FileError> {
    let bytes = read(path)?;
    if bytes.starts_with(&State::<Bls12_381>::prefix()) {
        rewind(State::<Bls12_381>::decode(path, bytes)?, path, target)
    } else {
        rewind(State::<Bn254>::decode(path, bytes)?, path, target)
    }
}

fn rewind<F: PaymentField>(mut state: State<F>, path: &Path, target: Target) -> Result<CheckpointWords, FileError> {
    UndoLog::of(path).rewind(&mut state, target)?;
    replace(path, &state.to_bytes())?;
    Ok(state.checkpoint_words())
}

fn genesis<F: PaymentField>(path: &Path, bytes: &[u8], settings: &Settings) -> Result<State<F>, FileError> {
    Ok(State::genesis(json::accounts(bytes).map_err(json_error(path))?, settings.chain_id())?)
}

fn pack<F: PaymentField>(
    mut state: State<F>,
    files: PackFiles,
    packing: Packing,
    admit: impl FnOnce(&Bytes) -> Result<(), String>,
) -> Result<Packed, FileError> {
    let payments = read_payments(files.payments)?;
    let before = state.snapshot();
    let batch = state.pack(&payments, packing).map_err(|error| match error {
        PackError::Invalid { why: Invalid::Nonce { nonce, expected }, .. } if nonce < expected => {
            FileError::NonceUsed(error)
        }
        error => error.into(),
    })?;
    admit(&batch).map_err(FileError::WouldBeRefused)?;
    // The batch goes first: after a crash in between, packing again gives the same batch.
    replace(files.out, &batch)?;
    if !packing.unchecked {
        state.save(files.state, &before)?;
    }
    let public_inputs = batch::claimed_public_inputs(&batch);
    Ok(Packed { payments: payments.len(), bytes: batch.len(), public_inputs })
}

impl<F: PaymentField> State<F> {
    /// The first state, from a file of accounts.
    pub fn load_genesis(path: &Path) -> Result<Self, FileError> {
        let bytes = read(path)?;
        let settings = Settings::read(&bytes).map_err(json_error(path))?;
        match settings.curve.as_deref().unwrap_or(Bn254::NAME) {
            curve if curve == F::NAME => genesis(path, &bytes, &settings),
            curve => Err(FileError::OtherCurve { path: path.into(), found: curve.into(), expected: F::NAME }),
        }
    }

    /// Reads a state's file.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        Self::decode(path, read(path)?)
    }

    /// Replaces the file at `path`, once its undo log holds the way back to `before`. After a crash the file holds the
    /// old state or the new one, whole.
    pub fn save(&self, path: &Path, before: &Snapshot) -> Result<(), FileError> {
        UndoLog::of(path).record(before, self)?;
        replace(path, &self.to_bytes())
    }

    fn decode(path: &Path, bytes: Vec<u8>) -> Result<Self, FileError> {
        Self::from_bytes(&bytes).ok_or_else(|| FileError::Damaged { path: path.into(), curve: F::NAME })
    }
}

pub(crate) fn read(path: &Path) -> Result<Vec<u8>, FileError> {
    fs::read(path).map_err(|error| FileError::Read { path: path.into(), error })
}

pub(crate) fn replace(path: &Path, bytes: &[u8]) -> Result<(), FileError> {
    let replace = || {
        let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
        let mut file = tempfile::Builder::new().make_in(folder, |path| File::create_new(path))?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(folder)?.sync_all()
    };
    replace().map_err(|error| FileError::Write { path: path.into(), error })
}

fn json_error(path: &Path) -> impl FnOnce(serde_json::Error) -> FileError {
    move |error| FileError::Json { path: path.into(), error }
}
