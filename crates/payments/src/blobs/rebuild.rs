//! The state from the genesis and the blobs alone. Signatures are not in the blobs: the proof answers for them.
//!
//! Nor are nonces, so a batch's blobs apply just as well twice, out of order or in part. Only a payments hash tells. Each
//! covers all the payments before it, and a batch's point hashes those at its two ends.

use std::path::{Path, PathBuf};

use ark_bls12_381::Fr;
use serde::Deserialize;
use serde::de::Error;
use tutti_circuit::batch::Word;

use super::{Blobs, decode_blobs};
use crate::field::hash;
use crate::files::{AnyState, read, replace};
use crate::genesis::Purpose;
use crate::pack::Overlay;
use crate::{CheckpointWords, FileError, Invalid, Payment, State, StateFile, UndoLog};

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
    let _lock = StateFile::lock(state)?;
    let AnyState::Bls12_381(mut rebuilt) = AnyState::open(state, genesis, Purpose::Other)? else {
        return Err(FileError::BlobsOnBn254);
    };
    UndoLog::of(state).all_or_none(|log| {
        for path in batches {
            // The end vouches for every file, and a name that looks like a point may be any other hash.
            let point = if ends_at.is_some() { None } else { named_point(path)? };
            apply_file(&mut rebuilt, path, point, log)?;
        }
        match (ends_at, batches.last()) {
            (Some(end), _) if end != rebuilt.checkpoint_words() => Err(FileError::OtherEnd(rebuilt.checkpoint_words())),
            (None, Some(last)) if named_point(last)?.is_none() => Err(FileError::EndUnknown(last.clone())),
            _ => Ok(()),
        }
    })?;
    replace(state, &rebuilt.to_bytes())?;
    Ok(rebuilt.checkpoint_words())
}

fn apply_file(
    state: &mut State<Fr>,
    path: &Path,
    point: Option<(Word, String)>,
    log: &UndoLog,
) -> Result<(), FileError> {
    let no_blobs = |error| FileError::Blobs { path: path.into(), error };
    let (bytes, before, [_, start]) = (read(path)?, state.snapshot(), state.checkpoint_words());
    if let Err((index, why)) = state.apply_records(&decode_blobs(&bytes).map_err(no_blobs)?) {
        return Err(FileError::DoesNotFollow { path: path.into(), index, why });
    }
    if let Some((point, named_by)) = point
        && Blobs::commit(bytes, [start, state.checkpoint_words()[1]]).map_err(no_blobs)?.point() != point
    {
        return Err(FileError::OtherPoint { path: path.into(), named_by });
    }
    log.record(&before, state)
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
    if !path.exists() {
        return Ok(None);
    }
    let openings = serde_json::from_str::<Openings>(&tutti_files::text::decode(&read(&path)?));
    match openings.and_then(|openings| word(&openings.point).ok_or_else(|| Error::custom("the point is not 32 bytes")))
    {
        Ok(point) => Ok(Some((point, path.display().to_string()))),
        Err(error) => Err(FileError::Read { path, error: error.into() }),
    }
}

impl State<Fr> {
    /// Advances past a batch, given its [records](decode_blobs). If one cannot be a valid payment here, this gives its
    /// index and the reason, and the state is as it was.
    pub fn apply_records(&mut self, records: &[u128]) -> Result<(), (usize, Invalid)> {
        let mut funds = Overlay::new(self);
        let mut payments_hash = self.payments_hash;
        for (index, &record) in records.iter().enumerate() {
            let mut payment = Payment::of_record(record);
            let (sender, receiver) = (funds.get(payment.from), funds.get(payment.to));
            payment.nonce = sender.unwrap_or_default().nonce;
            payment.check_funds(sender, receiver).map_err(|why| (index, why))?;
            funds.apply(&payment);
            payments_hash = hash(payments_hash, payment.data());
        }
        let changed = funds.into_changed();
        self.set_funds(changed.into_iter());
        self.payments_hash = payments_hash;
        Ok(())
    }
}
