//! A high-water mark that others keep for a coordinator, whose own may be lost together with its ledger.
//!
//! Those who keep it are not trusted, so it is signed, with a secret that they lack and that is not on the ledger's disk.
//! They can only bring back a mark that was true, and no such mark halts a ledger that has lost nothing.

use bytes::Bytes;
use tokio::sync::watch;
use tutti_protocol::{LedgerId, LedgerIdentity};

use crate::high_water::Mark;
use crate::schema::{LastRestore, decode, encode};
use crate::{Digest, Error, Ledger};

/// Signs a coordinator's marks, and checks those that come back.
#[derive(Clone)]
pub struct MarkSigner {
    ledger: Ledger,
    subject: Subject,
    secret: Digest,
}

/// The ledger whose marks are signed.
#[derive(Clone)]
enum Subject {
    Embedded(LedgerId),
    /// Whichever the coordinator has last found in its store, if any. It may be replaced while the coordinator runs.
    Replicated(watch::Receiver<Option<LedgerIdentity>>),
}

impl Ledger {
    /// A signer for this ledger, which must be [bound](Ledger::bind).
    pub async fn mark_signer(&self, secret: Digest) -> Result<MarkSigner, Error> {
        Ok(MarkSigner { ledger: self.clone(), subject: Subject::Embedded(self.identity().await?.id), secret })
    }

    /// A signer for whichever ledger is in this store, which `identity` follows. It has a new mark only once for each
    /// batch, and a mark halts only a ledger that has lost a change, or would give out one of its ids again.
    pub fn last_ids_signer(&self, secret: Digest, identity: watch::Receiver<Option<LedgerIdentity>>) -> MarkSigner {
        MarkSigner { ledger: self.clone(), subject: Subject::Replicated(identity), secret }
    }

    /// Whether this coordinator has seen the ledger give out an id since it was made or restored. It asks nobody.
    pub fn is_known_to_be_used(&self) -> bool {
        self.high_water.mark().is_of_used_ledger()
    }
}

impl MarkSigner {
    /// The first mark for a keeper that already has `kept`.
    ///
    /// The mark of a replicated ledger that has only been restored would not halt an old copy of the original. So it
    /// takes no other's place.
    pub async fn first(&self, kept: Option<&Bytes>) -> Bytes {
        if matches!(self.subject, Subject::Replicated(_)) && kept.is_some_and(|kept| self.verify(kept).is_some()) {
            self.ledger.high_water.wait_for(|mark| mark.is_of_used_ledger().then_some(())).await;
        }
        self.next(None).await
    }

    /// The mark, signed, once it has moved on from `last`.
    pub async fn next(&self, last: Option<&Bytes>) -> Bytes {
        let last = last.and_then(|last| self.verify(last)).map(|(_, mark)| mark);
        let high_water = &self.ledger.high_water;
        let mut identity = match &self.subject {
            &Subject::Embedded(id) => {
                return high_water.wait_for(|mark| (last.as_ref() != Some(mark)).then(|| self.sign(id, mark))).await;
            }
            Subject::Replicated(identity) => identity.clone(),
        };
        let is_news =
            |mark: &Mark| last.as_ref().is_none_or(|last| last.last_ids != mark.last_ids && mark.is_of_used_ledger());
        loop {
            // The mark passes a restore before the identity does, and a restore may change the ledger's id.
            let known = *identity.borrow_and_update();
            let sign = |mark: &Mark| {
                let known = known.filter(|known| known.restore_epoch == mark.restore.epoch && is_news(mark))?;
                Some(self.sign(known.id, mark))
            };
            tokio::select! {
                biased;
                signed = high_water.wait_for(sign) => return signed,
                Ok(()) = identity.changed() => {}
            }
        }
    }

    /// Halts the ledger if it is behind a mark that was signed earlier. Any other bytes are ignored.
    pub async fn check(&self, signed: &Bytes) -> Result<(), Error> {
        let Some((id, mark)) = self.verify(signed) else { return Ok(()) };
        match (&self.subject, id) {
            (&Subject::Embedded(own), Some(id)) if id == own => self.ledger.check_against(&mark).await.map(drop),
            (Subject::Embedded(own), Some(id)) => {
                self.ledger.check_successor_of(&mark, id.made_ms <= own.made_ms).await
            }
            _ => self.check_last_ids(id, &mark).await,
        }
    }

    /// Whether this coordinator has seen every id of this signed mark given out. It asks nobody. The ledger may have given
    /// them to other batches, which only [`MarkSigner::check`] can tell.
    pub fn has_seen_ids_of(&self, signed: &Bytes) -> bool {
        let seen = self.ledger.high_water.mark().last_ids;
        self.verify(signed).is_some_and(|(_, mark)| mark.last_ids.first_beyond(&seen).is_none())
    }

    /// A ledger that has gone back and grown again has the mark's ids too. So it must have passed the mark's revision,
    /// unless its restore has skipped those ids.
    async fn check_last_ids(&self, id: Option<LedgerId>, mark: &Mark) -> Result<(), Error> {
        let is_skipped_by = |restore: &LastRestore| mark.last_ids.first_beyond(&restore.last_ids).is_none();
        if is_skipped_by(&self.ledger.high_water.mark().restore) {
            return Ok(());
        }
        if !self.ledger.is_known_to_be_used() {
            self.ledger.check_successor_of(mark, false).await?;
        }
        let (own_id, restore) = self.ledger.id_and_restore().await?;
        // A later restore that has given out no id may only have been tried out.
        let may_be_a_trial = mark.restore.epoch > restore.epoch && !mark.is_of_used_ledger();
        if is_skipped_by(&restore) || may_be_a_trial {
            return Ok(());
        }
        // A restore may change the ledger's id. Any other newer ledger may have been begun by mistake.
        let was_restored_and_used = mark.restore.epoch > 0 && mark.is_of_used_ledger();
        if id == Some(own_id) || was_restored_and_used {
            self.ledger.check_against(mark).await?;
        } else if id.is_some_and(|id| id.made_ms < own_id.made_ms) {
            self.ledger.check_successor_of(mark, true).await?;
        }
        Ok(())
    }

    fn sign(&self, id: LedgerId, mark: &Mark) -> Bytes {
        let bytes = encode(&(Some(id), mark));
        [&bytes, &blake3::keyed_hash(&self.secret, &bytes).as_bytes()[..]].concat().into()
    }

    fn verify(&self, signed: &Bytes) -> Option<(Option<LedgerId>, Mark)> {
        let (bytes, signature) = signed.split_last_chunk::<{ blake3::OUT_LEN }>()?;
        let is_ours = blake3::keyed_hash(&self.secret, bytes) == *signature; // In constant time.
        is_ours.then(|| decode("", &signed.slice_ref(bytes)).ok())?
    }
}
