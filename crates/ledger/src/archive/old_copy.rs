//! How a standby finds out that it has an old copy of the archive, mounted under the right name.
//!
//! Such a copy looks like an archive that has gone back, which the next leader must fill again. So a standby whose log
//! stands still behind the store leaves a *question* in the store, and the leader answers once it has seen its own log level.
//! If the standby's log has not moved even then, there are two, and the standby does not lead until it has.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Archive, Fault, Freshness, Tail, Verdict};
use crate::schema::{ARCHIVE_QUESTION, decode, encode};
use crate::store::Transaction;
use crate::{Error, Ledger};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Question {
    nonce: u64,
    is_answered: bool,
}

/// The end of a log that is behind the store.
#[derive(Clone)]
pub struct Standstill {
    tail: Tail,
    nonce: u64,
    is_old_copy: bool,
}

impl Standstill {
    /// The fault, if this verdict is on a log that is known to be an old copy.
    pub fn fault(&self, verdict: &Verdict) -> Option<Fault> {
        let is_same = matches!(verdict, Verdict::ArchiveBehind { tail: Some(tail) } if *tail == self.tail);
        (self.is_old_copy && is_same).then_some(Fault::OldCopy)
    }
}

impl Ledger {
    /// A standby's next step, while its archive lacks changes.
    pub(super) async fn ask_about_lag(&self, archive: &Arc<Archive>) -> Result<(), Error> {
        let question = self.question().await?;
        let (Verdict::ArchiveBehind { tail: Some(tail) }, _) = self.compare(archive, Freshness::Now).await? else {
            return Ok(());
        };
        let known = archive.watch.known().standstill.clone().filter(|known| known.tail == tail && tail.entry.is_ok());
        let standstill = match known {
            None => Standstill { tail, nonce: rand::random(), is_old_copy: false },
            Some(known) if question == Some(Question { nonce: known.nonce, is_answered: true }) => {
                Standstill { is_old_copy: true, ..known }
            }
            Some(known) => {
                if !known.is_old_copy && question.is_none_or(|other| other.is_answered) {
                    let own = encode(&Question { nonce: known.nonce, is_answered: false });
                    self.commit(&Transaction::default().put(ARCHIVE_QUESTION, own)).await?;
                }
                known
            }
        };
        archive.watch.known().standstill = Some(standstill);
        Ok(())
    }

    /// The leader's part. Its log must be seen level after the question was asked.
    pub(crate) async fn answer_about_lag(&self, archive: &Arc<Archive>, fenced: Transaction) -> Result<(), Error> {
        if let Some(question) = self.question().await?.filter(|question| !question.is_answered)
            && let (Verdict::Level { .. }, _) = self.compare(archive, Freshness::Now).await?
        {
            self.commit(&fenced.put(ARCHIVE_QUESTION, encode(&Question { is_answered: true, ..question }))).await?;
        }
        Ok(())
    }

    /// One that is damaged is asked again.
    async fn question(&self) -> Result<Option<Question>, Error> {
        Ok(self.get(ARCHIVE_QUESTION).await?.and_then(|value| decode(ARCHIVE_QUESTION, &value).ok()))
    }
}
