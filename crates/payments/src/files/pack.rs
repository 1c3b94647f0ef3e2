//! Packing from files and pipes: payments and a state in, a batch and the next state out.

use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use bytes::Bytes;
use tutti_circuit::batch::{Word, to_word};
use tutti_files::{Access, Draft, Ending, Sink, Transaction, exists};

use super::saving::Saving;
use super::{AnyState, NO_DOMAIN, not_payments, open_rollup};
use crate::disk::{create_folder, json_error, read};
use crate::genesis::Purpose;
use crate::operations::parse_batch;
use crate::pipe::Arrivals;
use crate::state::check_before_saving;
use crate::undo::Note;
use crate::{
    Blobs, FileError, Invalid, PackError, Packable, Packer, Packing, RollupRules, Sealed, State, StateFile, UndoLog,
    batch,
};

/// From so many payments on, the state's save starts before the seal. If the batch then cannot be written, the file keeps
/// the old state, but its free pages have changed. A smaller batch would gain only milliseconds.
const EARLY_SAVE_PAYMENTS_MIN: usize = 1024;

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
    // Neither the empty tree nor a rebuilt one has anything of a domain in it.
    let is_rebuilt =
        || UndoLog::of_rules::<RollupRules>(files.state).last_noted(Note::Unbound, &[rollup.checkpoint_words()]);
    let is_unbound = rollup.domain() == NO_DOMAIN || rollup.checkpoint() == State::empty(NO_DOMAIN).checkpoint();
    let domain = match (rollup.domain(), domain) {
        (NO_DOMAIN, None) => return Err(FileError::NoDomain(state.into())),
        (its, Some(domain)) if its != domain && !is_unbound && is_rebuilt()?.is_none() => {
            return Err(FileError::OtherDomain(state.into()));
        }
        (its, domain) => domain.unwrap_or(its),
    };
    pack(rollup.with_domain(domain), files, Packing { blobs: true, ..packing }, admit)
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
    let access = if batch_file.map_or(Ok(false), exists)? { Access::Usual } else { Access::Private };
    let mut out = Transaction::begin(out, &inputs, access)?;
    let room = packing.slots_max() as usize;
    let (input, packing) = match payments {
        Source::File(path) => {
            let payments = parse_batch::<R>(&read(path)?).map_err(json_error(path))?;
            let packing = packing.for_payments::<R>(payments.len());
            (Input::Whole(payments), packing)
        }
        Source::Pipe(pipe) => (Input::Piped(Arrivals::<R>::new(pipe, Ending::Closed, room)), packing),
        Source::MarkedPipe(pipe) => (Input::Piped(Arrivals::<R>::new(pipe, Ending::Marked, room)), packing),
    };
    admit(&state.packer(packing).finish()).map_err(FileError::WouldBeRefused)?;
    if packing.blobs {
        create_folder(&files.state.with_added_extension("blobs"))?;
    }
    let log = UndoLog::of_rules::<R>(files.state);
    if !exists(files.state)? && !packing.unchecked {
        log.keep_genesis(&state)?;
    }
    let (before, first) = (state.snapshot(), state.checkpoint());

    let saving = (!packing.unchecked).then(|| Saving::start(files.state, state.clone()));

    let mut packer = state.packer(packing);
    // The header opens the upload, so it does not wait for a payment.
    out.write(&packer.take())?;
    let filled = match input {
        Input::Whole(payments) => {
            let early = saving.as_ref().filter(|_| payments.len() >= EARLY_SAVE_PAYMENTS_MIN).map(Saving::early);
            let sealed = packer.seal_with(&payments, early).map_err(explain::<R>);
            let fees = payments.iter().map(R::fee).sum();
            sealed.map(|sealed| Filled { payments: payments.len(), fees, draft: None, sealed })
        }
        // Here the state is saved after the seal, which somebody is waiting for.
        Input::Piped(arrivals) => fill(packer, arrivals, &mut out, (!packing.unchecked).then_some(&log)),
    };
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
    let saving = saving.inspect(|saving| saving.commit(&state));
    let opened = blobs.as_ref().map(|(path, blobs)| blobs.save_openings(path)).transpose();
    let saved = saving.map(|saving| saving.wait().map(|()| log.forget_genesis())).transpose();
    let saved = saved.map_err(|error| FileError::StateBehind { error: error.into(), circuit: R::KIND });
    saved.and(opened.map_err(|error| FileError::NoOpenings { error: error.into(), circuit: R::KIND }))?;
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

enum Input<R: Packable> {
    Whole(Vec<R::Operation>),
    Piped(Arrivals<R>),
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
    arrivals: Arrivals<R>,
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
            packer.extend(&payments).map_err(explain::<R>)?;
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

fn explain<R: Packable>(error: PackError) -> FileError {
    match error {
        PackError::Invalid { why: Invalid::Nonce { nonce, expected }, .. } if nonce < expected => {
            FileError::NonceUsed { error, circuit: R::KIND }
        }
        PackError::Invalid { why: Invalid::RequestNumber { number, expected }, .. } if number < expected => {
            FileError::NonceUsed { error, circuit: R::KIND }
        }
        PackError::Full { .. } | PackError::BridgeFull => FileError::TooMany(error),
        error => error.into(),
    }
}
