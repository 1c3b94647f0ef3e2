//! The state from the genesis and the blobs alone. Signatures are not in the blobs: the proof answers for them.
//!
//! Nor are nonces, so a batch's blobs apply just as well twice, out of order or in part. Only a payments hash tells. Each
//! covers all the payments before it, and a batch's point hashes those at its two ends.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::path::{Path, PathBuf};

use ark_bls12_381::Fr;
use serde::Deserialize;
use serde::de::Error;
use tutti_circuit::batch::{Word, from_word};
use tutti_files::{exists, folder_of};

use crate::disk::read;
use crate::files::{AnyState, NO_DOMAIN, not_payments, open_rollup};
use crate::genesis::Purpose;
use crate::json::{Element, Fields, Number};
use crate::record::accounts_of;
use crate::undo::Note;
use crate::{
    Blobs, Bridge, CheckpointWords, FileError, Invalid, Kind, Operation, Overlay, Packable, State, StateFile, UndoLog,
    decode_records,
};

/// By account.
type Keys = HashMap<u32, Fr>;

/// Applies each file of blobs, a batch's in each, to the state in a file, and returns the checkpoint that it is then at.
/// Give `genesis` only if there is no state yet. After an error the state and its undo log are as they were.
///
/// It needs `ends_at`, unless the last file is named by its point, or has its openings beside it.
pub fn rebuild_files(
    state: &Path,
    genesis: Option<&Path>,
    batches: &[PathBuf],
    ends_at: Option<CheckpointWords>,
) -> Result<CheckpointWords, FileError> {
    let state_file = StateFile::lock(state)?;
    let state = state_file.path();
    match AnyState::open(state, genesis, Purpose::Other)? {
        AnyState::Bls12_381(first) => rebuild(first, state, batches, ends_at),
        AnyState::Bn254(_) => Err(FileError::BlobsOnBn254),
        AnyState::Rollup(_) => Err(not_payments(state)),
    }
}

/// [`rebuild_files`] for `rollup`. If there is no state yet, it starts from the empty tree. Blobs lack the keys of sign-ups.
/// Those come from the batch's [bridge list](Bridge::path), or else from a file `keys.json` in its folder.
pub fn rebuild_rollup(
    state: &Path,
    batches: &[PathBuf],
    ends_at: CheckpointWords,
) -> Result<CheckpointWords, FileError> {
    let state_file = StateFile::lock(state)?;
    let state = state_file.path();
    rebuild(open_rollup(state)?, state, batches, Some(ends_at))
}

fn rebuild<R: Packable<Field = Fr>>(
    mut rebuilt: State<R>,
    state: &Path,
    batches: &[PathBuf],
    ends_at: Option<CheckpointWords>,
) -> Result<CheckpointWords, FileError> {
    let log = UndoLog::of_rules::<R>(state);
    log.all_or_none(|log| {
        let mut listed = HashMap::new();
        for path in batches {
            let keys = match listed.entry(folder_of(path)) {
                Entry::Occupied(keys) => keys.into_mut(),
                Entry::Vacant(keys) if R::HAS_BRIDGE => keys.insert(listed_keys(folder_of(path))?),
                Entry::Vacant(keys) => keys.insert(Keys::new()),
            };
            // The end vouches for every file, and a name that looks like a point may be any other hash.
            let point = if ends_at.is_some() { None } else { named_point(path)? };
            apply_file(&mut rebuilt, path, keys, point, log)?;
        }
        match (ends_at, batches.last()) {
            (Some(end), _) if end != rebuilt.checkpoint_words() => Err(FileError::OtherEnd(rebuilt.checkpoint_words())),
            (None, Some(last)) if named_point(last)?.is_none() => Err(FileError::EndUnknown(last.clone())),
            _ => Ok(()),
        }
    })?;
    if ends_at.is_some() || !batches.is_empty() {
        log.note(Note::Settled, rebuilt.checkpoint_words())?;
    }
    if R::HAS_BRIDGE && rebuilt.domain() == NO_DOMAIN {
        log.note(Note::Unbound, rebuilt.checkpoint_words())?;
    }
    rebuilt.write(state)?;
    Ok(rebuilt.checkpoint_words())
}

fn apply_file<R: Packable<Field = Fr>>(
    state: &mut State<R>,
    path: &Path,
    listed: &Keys,
    point: Option<(Word, String)>,
    log: &UndoLog,
) -> Result<(), FileError> {
    let no_blobs = |error| FileError::Blobs { path: path.into(), error };
    let (bytes, before, [_, start]) = (read(path)?, state.snapshot(), state.checkpoint_words());
    let list = if R::HAS_BRIDGE && exists(Bridge::path(path))? { Bridge::read_list(path)? } else { Vec::new() };
    let mut in_list = list.iter().filter(|[_, key]| *key != Word::default()).filter_map(|[_, key]| from_word(key));
    let records = decode_records::<R>(&bytes).map_err(no_blobs)?;
    let sign_ups =
        records.iter().filter_map(|&record| Operation::of_record(record).filter(|it| it.kind == Kind::SignUp));
    let keys = sign_ups.map_while(|sign_up| in_list.next().or(listed.get(&sign_up.from).copied()));
    let applied = state.apply_records_with(&records, keys);
    state.check()?;
    applied.map_err(|(index, why)| FileError::DoesNotFollow { path: path.into(), index, why })?;
    if let Some((point, named_by)) = point
        && Blobs::commit(bytes, [start, state.checkpoint_words()[1]]).map_err(no_blobs)?.point() != point
    {
        return Err(FileError::OtherPoint { path: path.into(), named_by });
    }
    log.record(&before, state)
}

/// The keys in a folder's `keys.json`, if it has one. That has an object for each sign-up that the contract has logged.
fn listed_keys(folder: &Path) -> Result<Keys, FileError> {
    #[derive(Deserialize)]
    struct SignUp {
        index: Number<u32>,
        key: Element<Fr>,
    }
    let path = folder.join("keys.json");
    let bytes = if exists(&path)? { read(&path)? } else { Vec::new() };
    let text = tutti_files::text::decode(&bytes);
    let sign_ups = serde_json::Deserializer::from_str(&text).into_iter::<Fields<SignUp>>();
    let keys = sign_ups.map(|read| read.map(|Fields(SignUp { index, key })| (index.0, key.0)));
    keys.collect::<Result<_, _>>().map_err(|error| FileError::Json { path, error })
}

/// The point in the name of a file of blobs, or else in the openings beside it, and which of those has it.
fn named_point(path: &Path) -> Result<Option<(Word, String)>, FileError> {
    #[derive(Deserialize)]
    struct Openings {
        point: String,
    }
    let word = |text: &str| Word::try_from(hex::decode(text.strip_prefix("0x")?).ok()?).ok();
    if let Some(point) = path.file_stem().and_then(|stem| word(stem.to_str()?)) {
        return Ok(Some((point, "its name".into())));
    }
    let path = path.with_added_extension("json");
    if !exists(&path)? {
        return Ok(None);
    }
    let openings = serde_json::from_str::<Openings>(&tutti_files::text::decode(&read(&path)?));
    match openings.and_then(|openings| word(&openings.point).ok_or_else(|| Error::custom("the point is not 32 bytes")))
    {
        Ok(point) => Ok(Some((point, path.display().to_string()))),
        Err(error) => Err(FileError::Read { path, error: error.into() }),
    }
}

impl<R: Packable<Field = Fr>> State<R> {
    /// Advances past a batch, given its [records](decode_records). If one cannot be a valid payment here, this gives its
    /// index and the reason, and the state is as it was.
    pub fn apply_records(&mut self, records: &[u128]) -> Result<(), (usize, Invalid)> {
        self.apply_records_with(records, std::iter::empty())
    }

    /// The same, given the keys of the batch's sign-ups too. It takes whatever the circuit does, and so more than a packer.
    pub fn apply_records_with(
        &mut self,
        records: &[u128],
        mut keys: impl Iterator<Item = Fr>,
    ) -> Result<(), (usize, Invalid)> {
        Overlay::new(self).read_ahead(records.iter().flat_map(|&record| accounts_of(record)));
        self.apply_each(records, |overlay, &record| {
            let operation = R::of_record(record, overlay, &mut keys)?;
            match overlay.check(&operation) {
                // The gates of `rollup` leave it to the contract to keep a credit in range.
                Ok(()) | Err(Invalid::Balance { .. }) => overlay.apply(&operation),
                Err(why) => return Err(why),
            }
            Ok(operation)
        })
    }
}
