//! The state from the genesis and the blobs alone. Signatures are not in the blobs: the proof answers for them.

use std::path::{Path, PathBuf};

use ark_bls12_381::Fr;

use super::decode_blobs;
use crate::field::hash;
use crate::files::{AnyState, read, replace};
use crate::pack::Overlay;
use crate::{CheckpointWords, FileError, Invalid, Payment, State, StateFile, UndoLog};

/// Applies each file of blobs, a batch's in each, to the state in a file, and returns the checkpoint that it is then at.
/// Give `genesis` only if there is no state yet. After an error the state is as it was.
pub fn rebuild_files(state: &Path, genesis: Option<&Path>, batches: &[PathBuf]) -> Result<CheckpointWords, FileError> {
    let _lock = StateFile::lock(state)?;
    let AnyState::Bls12_381(mut rebuilt) = AnyState::open(state, genesis)? else {
        return Err(FileError::BlobsOnBn254);
    };
    for path in batches {
        let records = decode_blobs(&read(path)?).map_err(|error| FileError::Blobs { path: path.clone(), error })?;
        let before = rebuilt.snapshot();
        if let Err((index, why)) = rebuilt.apply_records(&records) {
            return Err(FileError::DoesNotFollow { path: path.clone(), index, why });
        }
        UndoLog::of(state).record(&before, &rebuilt)?;
    }
    replace(state, &rebuilt.to_bytes())?;
    Ok(rebuilt.checkpoint_words())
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
