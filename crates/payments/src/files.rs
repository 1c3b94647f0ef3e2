//! The packer's files: a state of any circuit and curve, and what can be done with one.

mod pack;
mod rebuild;
mod saving;

use std::path::Path;

use tutti_files::exists;

pub use self::pack::{PackFiles, Packed, Source, pack_files, pack_rollup};
pub use self::rebuild::{rebuild_files, rebuild_rollup};
use crate::disk::{json_error, read};
use crate::genesis::{self, Purpose};
use crate::json::Settings;
use crate::state::{StateKind, check_before_saving, check_pages};
use crate::{
    CheckpointWords, Escape, FileError, Packable, PaymentField, Rewound, RollupRules, State, StateFile, Tally, Target,
    UndoLog,
};

type Bn254 = ark_bn254::Fr;
type Bls12_381 = ark_bls12_381::Fr;

/// Gives a state to code that is generic over its rules.
macro_rules! with_any_state {
    ($any:expr, |$state:pat_param| $work:expr) => {
        match $any {
            AnyState::Bn254($state) => $work,
            AnyState::Bls12_381($state) => $work,
            AnyState::Rollup($state) => $work,
        }
    };
}

/// Blobs do not give the domain, so a state that was rebuilt from them has this until it is packed from.
const NO_DOMAIN: u128 = 0;

/// The state in a file, or the empty one if there is no such file.
pub(crate) fn open_rollup(path: &Path) -> Result<State<RollupRules>, FileError> {
    if exists(path)? { State::open(path) } else { Ok(State::empty(NO_DOMAIN)) }
}

pub(crate) fn not_payments(state: &Path) -> FileError {
    let found = StateKind::of::<RollupRules>().to_string();
    FileError::OtherKind { path: state.into(), found, expected: format!("`{}`", crate::KIND) }
}

/// What an account of the `rollup` state in a file needs in order to escape, and the checkpoint that the state is at.
pub fn escape_from_file(path: &Path, account: u32) -> Result<(Escape, CheckpointWords), FileError> {
    let state = State::<RollupRules>::open(path)?;
    let escape = state.escape(account).ok_or(FileError::NoAccount(account))?;
    state.check().map(|()| (escape, state.checkpoint_words()))
}

/// Reads all of a state's file, and fails if any of that is damaged. Other work notices only what it reads.
///
/// It takes turns with the commands that change the state.
pub fn check_file(path: &Path) -> Result<(CheckpointWords, Tally), FileError> {
    let _unchanging = StateFile::hold_still(path)?;
    check_pages(path)?;
    with_any_state!(AnyState::load(path)?, |state| state
        .check_all()
        .map(|()| (state.checkpoint_words(), state.tally())))
}

/// A state of the circuit and the curve that its file names.
pub(crate) enum AnyState {
    Bn254(State<Bn254>),
    Bls12_381(State<Bls12_381>),
    Rollup(State<RollupRules>),
}

impl AnyState {
    /// The state in the file `state`, or the first one if there is a genesis and no such file.
    pub fn open(state: &Path, genesis_file: Option<&Path>, purpose: Purpose) -> Result<Self, FileError> {
        match (genesis_file, exists(state)?) {
            (None, false) => Err(FileError::NoState(state.into())),
            (Some(_), true) => Err(FileError::StateExists(state.into())),
            (None, true) => Self::load(state),
            (Some(path), false) => {
                let bytes = read(path)?;
                let settings = Settings::read(&bytes).map_err(json_error(path))?;
                match settings.curve.as_deref().unwrap_or(Bn254::NAME) {
                    Bn254::NAME => genesis::state(path, &bytes, &settings, purpose).map(Self::Bn254),
                    Bls12_381::NAME => genesis::state(path, &bytes, &settings, purpose).map(Self::Bls12_381),
                    other => Err(FileError::Curve(other.into())),
                }
            }
        }
    }

    fn load(path: &Path) -> Result<Self, FileError> {
        match StateKind::of_file(path)? {
            kind if kind == StateKind::of::<RollupRules>() => State::open(path).map(Self::Rollup),
            kind if kind == StateKind::of::<Bls12_381>() => State::open(path).map(Self::Bls12_381),
            _ => State::open(path).map(Self::Bn254),
        }
    }
}

/// Takes the state in a file to `target`, by its undo log, and returns the checkpoint that it is then at.
pub fn rewind_file(path: &Path, target: Target) -> Result<CheckpointWords, FileError> {
    Ok(StateFile::lock(path)?.rewind(target)?.checkpoint)
}

impl StateFile {
    /// As [`UndoLog::prune`], but it refuses to delete a record that the state needs in order to reach `proven`.
    /// It also deletes the kept payments of abandoned batches, once no rewind can make any of them valid again.
    pub fn prune(&self, proven: CheckpointWords, keep: usize) -> Result<usize, FileError> {
        with_any_state!(AnyState::load(self.path())?, |state| prune(&state, self.path(), proven, keep))
    }

    /// As [`rewind_file`].
    pub fn rewind(&self, target: Target) -> Result<Rewound, FileError> {
        with_any_state!(self.state_or_genesis()?, |state| rewind(state, self.path(), target))
    }

    /// The names of the state's circuit and of its curve, its [domain](State::domain), and its undo log.
    pub fn describe(&self) -> Result<(&'static str, &'static str, u128, UndoLog), FileError> {
        fn describe<R: Packable>(state: &State<R>, path: &Path) -> (&'static str, &'static str, u128, UndoLog) {
            (R::KIND, R::Field::NAME, state.domain(), UndoLog::of_rules::<R>(path))
        }
        Ok(with_any_state!(self.state_or_genesis()?, |state| describe(&state, self.path())))
    }

    /// Has `make` advance the state, or the `first` if there is none yet, and saves that once `keep` has kept what was
    /// made. It reads only the accounts that are needed. Trust what `make` has seen only once `keep` is called.
    pub fn advance<R: Packable, T, E: From<FileError>>(
        &self,
        first: impl FnOnce() -> State<R>,
        make: impl FnOnce(&mut State<R>) -> Result<T, E>,
        keep: impl FnOnce(&T) -> Result<(), E>,
    ) -> Result<T, E> {
        check_before_saving(self.path())?;
        let mut state = if exists(self.path()).map_err(FileError::from)? { State::open(self.path())? } else { first() };
        let before = state.snapshot();
        let made = make(&mut state);
        // The record goes first, so that the state can be taken to the end of any batch that was kept.
        let made = state.check().map_err(E::from).and(made)?;
        UndoLog::of_rules::<R>(self.path()).record(&before, &state)?;
        keep(&made)?;
        state.write(self.path())?;
        Ok(made)
    }

    fn state_or_genesis(&self) -> Result<AnyState, FileError> {
        let genesis = if exists(self.path())? { None } else { UndoLog::of(self.path()).genesis()? };
        AnyState::load(genesis.as_deref().unwrap_or(self.path()))
    }
}

fn prune<R: Packable>(state: &State<R>, path: &Path, proven: CheckpointWords, keep: usize) -> Result<usize, FileError> {
    let log = UndoLog::of_rules::<R>(path);
    let batches = log.route(state.checkpoint_words(), proven)?.forward.len();
    if batches > keep {
        return Err(FileError::BehindTheProof { batches, circuit: R::KIND });
    }
    let deleted = log.prune(proven, keep)?;
    // A log that ends sooner may have lost a record, and the batches before that one would pass for abandoned.
    if log.batches_up_to(proven)? >= keep {
        log.delete_spent_payments(state)?;
    }
    Ok(deleted)
}

fn rewind<R: Packable>(mut state: State<R>, path: &Path, target: Target) -> Result<Rewound, FileError> {
    let log = UndoLog::of_rules::<R>(path);
    let rewound = log.rewind(&mut state, target)?;
    state.write(path)?;
    log.forget_genesis();
    Ok(rewound)
}

impl<F: PaymentField> State<F> {
    /// The first state, from a file of accounts.
    pub fn load_genesis(path: &Path) -> Result<Self, FileError> {
        let bytes = read(path)?;
        let settings = Settings::read(&bytes).map_err(json_error(path))?;
        match settings.curve.as_deref().unwrap_or(Bn254::NAME) {
            curve if curve == F::NAME => genesis::state(path, &bytes, &settings, Purpose::Start),
            curve => Err(FileError::OtherCurve { path: path.into(), found: curve.into(), expected: F::NAME }),
        }
    }
}
