//! The packer's files: payments and a state in, a batch and the next state out.

use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use bytes::Bytes;
use tutti_circuit::batch::{Word, to_word};
use tutti_files::{Access, Draft, Ending, Sink, Transaction};

use crate::genesis::{self, Purpose};
use crate::json::{self, Settings};
use crate::pipe::Arrivals;
use crate::state::{StateKind, check_before_saving, check_pages};
use crate::{
    BlobError, Blobs, CheckpointWords, DEPTH, Escape, Invalid, PackError, Packable, Packer, Packing, Payment,
    PaymentField, RollupRules, Sealed, State, StateFile, Tally, Target, UndoLog, batch,
};

type Bn254 = ark_bn254::Fr;
type Bls12_381 = ark_bls12_381::Fr;

/// The files of `tutti payments pack`.
pub struct PackFiles<'a> {
    /// The state. It moves on once the batch is safely written, unless the packing is unchecked.
    pub state: &'a Path,
    /// The accounts to start from. Give this only if there is no state yet.
    pub genesis: Option<&'a Path>,
    /// The signed payments.
    pub payments: Source<'a>,
    /// Where the batch goes.
    pub out: Sink<'a>,
}

/// Where payments come from.
pub enum Source<'a> {
    /// A file that has them all.
    File(&'a Path),
    /// They are packed as they come, and the batch ends when the pipe does.
    Pipe(Box<dyn Read + Send>),
    /// The same, from a writer that may die. The pipe must hold one list, or end with the JSON string `"end"`.
    MarkedPipe(Box<dyn Read + Send>),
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
    /// The file of its blobs, if the packing asks for them. Their openings are beside it.
    pub blobs: Option<PathBuf>,
    /// The file that keeps its payments, if they came from a pipe.
    pub kept: Option<PathBuf>,
}

/// What a rewind has done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rewound {
    /// Where the state is now.
    pub checkpoint: CheckpointWords,
    /// The [kept](Packed::kept) payments of the batches that it has undone, the oldest first.
    pub kept: Vec<PathBuf>,
    /// Those of other batches that started where it has been: one whose packer died at the seal, or that was undone earlier.
    /// Each is followed by those that go on from it.
    pub abandoned: Vec<PathBuf>,
}

/// Why the files cannot be packed, rewound or rebuilt. Unless it says otherwise, the state is as it was.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum FileError {
    #[error("cannot read {}: {error}", .path.display())]
    Read { path: PathBuf, error: io::Error },
    #[error("cannot write {}: {error}", .path.display())]
    Write { path: PathBuf, error: io::Error },
    #[error("{}: {error}; docs/building/payments.md gives the format, or for `rollup` docs/building/rollup-operations.md", .path.display())]
    Json { path: PathBuf, error: serde_json::Error },
    #[error(
        "the payments from the pipe: {0}; docs/building/payments.md gives the format, or for `rollup` docs/building/rollup-operations.md"
    )]
    PipedJson(serde_json::Error),
    #[error(
        "{error}. The batch was written; once it is proven, `tutti payments rewind` takes the state to its end, and \
         `tutti payments open` makes the openings of any blobs"
    )]
    StateBehind { error: Box<FileError> },
    #[error("{} is damaged, or is not a state; restore it from a copy", .0.display())]
    Damaged(PathBuf),
    #[error("{} is a state of {found}, and not of {expected}; check the file's name and the command", .path.display())]
    OtherKind { path: PathBuf, found: String, expected: String },
    #[error("{} has no contract yet; give --chain-id and --contract", .0.display())]
    NoDomain(PathBuf),
    #[error("{} is for another contract or chain; check --chain-id and --contract, or leave them out", .0.display())]
    OtherDomain(PathBuf),
    #[error("there is no account {0}, since the tree has room for 2^{DEPTH}")]
    NoAccount(u32),
    #[error("there is no state at {}; give --genesis to start one", .0.display())]
    NoState(PathBuf),
    #[error("{} already holds a state; leave out --genesis to go on from it, or name another file", .0.display())]
    StateExists(PathBuf),
    #[error("another command is changing {}; wait until it has ended", .0.display())]
    InUse(PathBuf),
    #[error("there is no curve `{0}`; choose bn254 or bls12-381")]
    Curve(String),
    #[error("{} has accounts on {found}, and this program is built for {expected}", .path.display())]
    OtherCurve { path: PathBuf, found: String, expected: &'static str },
    #[error(
        "the keys in {} are not on the curve for {curve}, so their funds could never move. They are all keys for {suits}. \
         Give that as the genesis's \"curve\" and the cluster's --curve, or make keys for {curve}", .path.display()
    )]
    KeysOfAnotherCurve { path: PathBuf, curve: &'static str, suits: &'static str },
    #[error(
        "the key of account {index} in {} is not on the curve for {curve}, so its funds could never move; give its x and \
         then its y, as docs/building/payments.md says", .path.display()
    )]
    KeyOffCurve { path: PathBuf, index: usize, curve: &'static str },
    #[error("the cluster would refuse the batch, so nothing was written: {0}")]
    WouldBeRefused(String),
    #[error(
        "{0}. If it was packed before, in a batch that will never be proven, take that batch back first, \
         with `tutti payments rewind`"
    )]
    NonceUsed(PackError),
    #[error("{0}. This one was not sealed, so none of its payments was packed")]
    TooMany(PackError),
    #[error("{} is damaged; restore it from a copy", .0.display())]
    DamagedUndo(PathBuf),
    #[error(
        "the state lacks the last {batches} proven batches, and needs their records, so none was deleted; \
         take it forward first, with `tutti payments rewind`"
    )]
    BehindTheProof { batches: usize },
    #[error(
        "the undo log no longer goes back to the genesis, so this state has had proofs; \
         check that this is its cluster, or give the last receipt"
    )]
    GenesisPruned,
    #[error("the undo log goes back only {batches} batches")]
    TooFarBack { batches: usize },
    #[error(
        "this state never reached that checkpoint, or the way there has been deleted from {}; \
         check that this is the state that the batch was packed from", .0.display()
    )]
    NeverReached(PathBuf),
    #[error("blobs need BLS12-381, and these accounts are on BN254; their genesis must say `\"curve\": \"bls12-381\"`")]
    BlobsOnBn254,
    #[error("{} is not one batch's blobs: {error}; docs/building/blobs.md gives the format", .path.display())]
    Blobs { path: PathBuf, error: BlobError },
    #[error("{} is not a bridge list; docs/building/rollup-operations.md gives the format", .0.display())]
    BridgeList(PathBuf),
    #[error(
        "payment {index} of {} is invalid here: {why}; give every batch's blobs once, in the order of settlement",
        .path.display()
    )]
    DoesNotFollow { path: PathBuf, index: usize, why: Invalid },
    #[error(
        "{} is not the whole batch that starts here, by the point in {named_by}; give every batch's blobs once, in the \
         order of settlement. If that is not its point, give --ends-at", .path.display()
    )]
    OtherPoint { path: PathBuf, named_by: String },
    #[error(
        "nothing shows that {} is the whole batch that comes next, since neither its name nor any openings beside it \
         have its point; give --ends-at, with the contract's root and payments hash", .0.display()
    )]
    EndUnknown(PathBuf),
    #[error(
        "the batches end at 0x{},0x{} and not at --ends-at; check the genesis, and give every batch's blobs once, whole, \
         and in the order of settlement", hex::encode(.0[0]), hex::encode(.0[1])
    )]
    OtherEnd(CheckpointWords),
    #[error(
        "{error}. The batch and its blobs were written; once it is proven, `tutti payments open` makes the openings"
    )]
    NoOpenings { error: Box<FileError> },
    #[error(transparent)]
    Pack(#[from] PackError),
    #[error(transparent)]
    Output(#[from] tutti_files::Error),
}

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

/// Packs a file of payments. The curve and the chain id are those of the state, or of the genesis. If another command is
/// changing the state, this waits for it.
///
/// `admit` sees an empty batch from the state before anything is written, and may say why the cluster would refuse it.
pub fn pack_files(
    files: PackFiles,
    packing: Packing,
    admit: impl FnOnce(&Bytes) -> Result<(), String>,
) -> Result<Packed, FileError> {
    if packing.blobs {
        Blobs::prepare();
    }
    let state_file = StateFile::lock(files.state)?;
    let files = PackFiles { state: state_file.path(), ..files };
    let purpose = if packing.unchecked { Purpose::Other } else { Purpose::Start };
    match AnyState::open(files.state, files.genesis, purpose)? {
        AnyState::Bn254(_) if packing.blobs => Err(FileError::BlobsOnBn254),
        AnyState::Bn254(state) => pack(state, files, packing, admit),
        AnyState::Bls12_381(state) => pack(state, files, packing, admit),
        AnyState::Rollup(_) => Err(not_payments(files.state)),
    }
}

/// [`pack_files`] for `rollup`, which always has blobs. If there is no state yet, it starts from the empty tree.
///
/// `domain` is [the contract's](crate::domain_of). A state that has been packed from knows that already.
pub fn pack_rollup(
    state: &Path,
    domain: Option<u128>,
    operations: Source,
    out: Sink,
    packing: Packing,
    admit: impl FnOnce(&Bytes) -> Result<(), String>,
) -> Result<Packed, FileError> {
    Blobs::prepare();
    let state_file = StateFile::lock(state)?;
    let files = PackFiles { state: state_file.path(), genesis: None, payments: operations, out };
    let rollup = open_rollup(files.state)?;
    let domain = match (rollup.domain(), domain) {
        (NO_DOMAIN, None) => return Err(FileError::NoDomain(state.into())),
        (NO_DOMAIN, Some(domain)) => domain,
        (its, Some(domain)) if its != domain => return Err(FileError::OtherDomain(state.into())),
        (its, _) => its,
    };
    pack(rollup.with_domain(domain), files, Packing { blobs: true, ..packing }, admit)
}

/// Blobs do not give the domain, so a state that was rebuilt from them has this until it is packed from.
const NO_DOMAIN: u128 = 0;

/// The state in a file, or the empty one if there is no such file.
pub(crate) fn open_rollup(path: &Path) -> Result<State<RollupRules>, FileError> {
    if path.exists() { State::open(path) } else { Ok(State::empty(NO_DOMAIN)) }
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
        match (genesis_file, state.exists()) {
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

/// Reads a file of signed payments. It does not check them.
pub fn read_payments<F: PaymentField>(path: &Path) -> Result<Vec<Payment<F>>, FileError> {
    read_operations::<F>(path)
}

/// [`read_payments`] for either circuit.
pub fn read_operations<R: Packable>(path: &Path) -> Result<Vec<R::Operation>, FileError> {
    json::parse_operations::<R>(&read(path)?).map_err(json_error(path))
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
        let mut state = if self.path().exists() { State::open(self.path())? } else { first() };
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
        let genesis = UndoLog::of(self.path()).genesis().filter(|_| !self.path().exists());
        AnyState::load(genesis.as_deref().unwrap_or(self.path()))
    }
}

fn prune<R: Packable>(state: &State<R>, path: &Path, proven: CheckpointWords, keep: usize) -> Result<usize, FileError> {
    let log = UndoLog::of_rules::<R>(path);
    let batches = log.route(state.checkpoint_words(), proven)?.forward.len();
    if batches > keep {
        return Err(FileError::BehindTheProof { batches });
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

fn pack<R: Packable>(
    mut state: State<R>,
    files: PackFiles,
    packing: Packing,
    admit: impl FnOnce(&Bytes) -> Result<(), String>,
) -> Result<Packed, FileError> {
    check_before_saving(files.state)?;
    let inputs = files.kept();
    let PackFiles { payments, out, .. } = files;
    let batch_file = if let Sink::File(path) = out { Some(path) } else { None };
    // A file that is there already keeps the mode that its owner gave it.
    let access = if batch_file.is_some_and(Path::exists) { Access::Usual } else { Access::Private };
    let mut out = Transaction::begin(out, &inputs, access)?;
    let keeps_payments = !matches!(payments, Source::File(_)) && !packing.unchecked;
    let room = packing.slots_max() as usize;
    let (arrivals, packing): (Box<dyn Iterator<Item = _>>, _) = match payments {
        Source::File(path) => {
            let payments = json::parse_batch::<R>(&read(path)?).map_err(json_error(path))?;
            let packing = packing.for_payments::<R>(payments.len());
            (Box::new([Ok(payments)].into_iter()), packing)
        }
        Source::Pipe(pipe) => (Box::new(Arrivals::<R>::new(pipe, Ending::Closed, room)), packing),
        Source::MarkedPipe(pipe) => (Box::new(Arrivals::<R>::new(pipe, Ending::Marked, room)), packing),
    };
    admit(&state.packer(packing).finish()).map_err(FileError::WouldBeRefused)?;
    if packing.blobs {
        create_folder(&files.state.with_added_extension("blobs"))?;
    }
    let log = UndoLog::of_rules::<R>(files.state);
    if !files.state.exists() && !packing.unchecked {
        log.keep_genesis(&state)?;
    }
    let (before, first) = (state.snapshot(), state.checkpoint());

    let mut packer = state.packer(packing);
    // The header opens the upload, so it does not wait for a payment.
    out.write(&packer.take())?;
    let filled = fill(packer, arrivals, &mut out, keeps_payments.then_some(&log));
    // An account that could not be read makes a payment look invalid.
    let Filled { payments, fees, draft, sealed: Sealed { bytes: end, checkpoint: last, blobs } } =
        state.check().and(filled)?;

    // Payments from a pipe cannot be read again. So before the batch is sealed, they are saved, and
    // so are its blobs, and the record that can take the state to its end. The state and the openings would hold the seal up.
    let save_blobs = || blobs.map(|blobs| save_blobs(&blobs, files.state, batch_file).map(|path| (path, blobs)));
    let keep = || draft.map(|draft| log.keep_payments(&before, state.checkpoint_words(), draft));
    let record = || log.record(&before, &state);
    let (kept, (blobs, recorded)) = rayon::join(keep, || rayon::join(save_blobs, record));
    let (kept, blobs, ()) = (kept.transpose()?, blobs.transpose()?, recorded?);
    let batch = out.seal(&end)?;
    let save_state = || {
        let saved = (!packing.unchecked).then(|| state.write(files.state).map(|()| log.forget_genesis()));
        saved.transpose().map_err(|error| FileError::StateBehind { error: error.into() })
    };
    let open_blobs = || blobs.as_ref().map(|(path, blobs)| blobs.save_openings(path)).transpose();
    let (saved, opened) = rayon::join(save_state, open_blobs);
    saved.and(opened.map_err(|error| FileError::NoOpenings { error: error.into() }))?;
    let mut public_inputs: Vec<_> = batch::public_inputs(first, last).into_iter().map(to_word).collect();
    if let Some((_, blobs)) = &blobs {
        let word = |number: u128| to_word(R::Field::from(number));
        public_inputs.extend([blobs.point(), blobs.value(), word(payments as u128)]);
        public_inputs.extend(
            blobs.bridge_value().into_iter().flat_map(|value| [word(state.domain()), word(fees.into()), value]),
        );
    }
    let blobs = blobs.map(|(path, _)| path);
    // A command that is about to end need not wait for so much memory to be freed.
    rayon::spawn(|| drop((state, before)));
    Ok(Packed { payments, bytes: batch.len(), public_inputs, blobs, kept })
}

/// A batch whose end has not been sent.
struct Filled<F> {
    payments: usize,
    fees: u64,
    draft: Option<Draft>,
    sealed: Sealed<F>,
}

/// Packs and sends payments as they arrive. Meanwhile, another thread writes them to a draft in `log`, if that is given.
fn fill<R: Packable>(
    mut packer: Packer<R>,
    arrivals: impl Iterator<Item = serde_json::Result<Vec<R::Operation>>>,
    out: &mut Transaction,
    log: Option<&UndoLog>,
) -> Result<Filled<R::Field>, FileError> {
    std::thread::scope(|scope| {
        let (to_draft, groups) = mpsc::channel();
        let drafting = scope.spawn(|| log.map_or(Ok(None), |log| log.draft_payments::<R>(groups)));
        let mut fees = 0;
        for payments in arrivals {
            let payments = payments.map_err(FileError::PipedJson)?;
            let _ = to_draft.send(payments.clone()); // If that thread has failed, its result says why.
            fees += payments.iter().map(R::fee).sum::<u64>();
            packer.extend(&payments).map_err(explain)?;
            out.write(&packer.take())?;
        }
        drop(to_draft);
        let (payments, sealed) = (packer.payments(), packer.seal());
        Ok(Filled { payments, fees, draft: drafting.join().expect("writing a draft does not panic")?, sealed })
    })
}

impl PackFiles<'_> {
    /// The files and folders that no output may replace.
    fn kept(&self) -> Vec<PathBuf> {
        let payments = if let Source::File(path) = self.payments { Some(path) } else { None };
        let inputs = self.genesis.into_iter().chain(payments).map(PathBuf::from);
        StateFile::paths(self.state).into_iter().chain(inputs).collect()
    }
}

/// Keeps the blobs beside the state, and copies them beside the batch if that is a file. Returns the last of those.
fn save_blobs(blobs: &Blobs, state: &Path, batch_file: Option<&Path>) -> Result<PathBuf, FileError> {
    let kept = blobs.keep(state)?;
    let Some(batch_file) = batch_file else { return Ok(kept) };
    let path = batch_file.with_added_extension("blobs");
    blobs.save(&path).map(|()| path)
}

fn explain(error: PackError) -> FileError {
    match error {
        PackError::Invalid { why: Invalid::Nonce { nonce, expected }, .. } if nonce < expected => {
            FileError::NonceUsed(error)
        }
        PackError::Full { .. } | PackError::BridgeFull => FileError::TooMany(error),
        error => error.into(),
    }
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

pub(crate) fn read(path: &Path) -> Result<Vec<u8>, FileError> {
    fs::read(path).map_err(|error| FileError::Read { path: path.into(), error })
}

pub(crate) fn replace(path: &Path, bytes: &[u8]) -> Result<(), FileError> {
    tutti_files::replace(path, bytes, Access::Usual).map_err(|error| FileError::Write { path: path.into(), error })
}

pub(crate) fn create_folder(path: &Path) -> Result<(), FileError> {
    tutti_files::create_folder(path).map_err(|error| FileError::Write { path: path.into(), error })
}

fn json_error(path: &Path) -> impl FnOnce(serde_json::Error) -> FileError {
    move |error| FileError::Json { path: path.into(), error }
}
