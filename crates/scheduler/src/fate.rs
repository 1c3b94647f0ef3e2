//! What becomes of one request to save a batch, at the coordinator that has it: which try comes next, and when an answer is true.
//!
//! ```text
//!            ┌── other keys, or a new executor ──┐
//!            ▼                                   │
//!  ┌──────▶ Try ─────────────────────────────────┴──▶ Confirm ──┐
//!  │         │ ◀────────────────────────────────────────────────┘
//!  │         ├──▶ LookUp, if an earlier term may have saved the batch
//!  │         ▼
//! Wait ◀─────┴──▶ Answer, NoLeader or HangUp
//! ```
//!
//! An answer is always true: a refusal means that this request saved nothing. If a leader is lost after the seal, the request is
//! *in doubt*. Only an id ends that, or a later term, since an earlier one can then write no more.

use std::time::Duration;

use tutti_records::KeySetIndex;

/// How long a request waits for there to be a leader. A change of leader takes less, so clients do not notice one.
pub const LEADER_WAIT_MAX: Duration = Duration::from_secs(4);
/// How long a request that is in doubt waits for a leader that can tell.
const DOUBT_TIME_MAX: Duration = Duration::from_secs(15);

/// One request's fate. Its times are on any one clock.
#[derive(Clone, Debug, Default)]
pub struct Fate {
    /// The term of the latest try, or 0 if that found no leader.
    epoch: u64,
    splits: Splits,
    /// The last term that may have saved the batch.
    doubt: Option<u64>,
    /// How the latest try ended, while the ledger is asked.
    undecided: Option<Ending>,
    /// An open upload has none: it waits for a leader for as long as it stays open.
    deadline: Option<Duration>,
}

/// The splits that this coordinator has made of the body, as the leader of one term.
#[derive(Clone, Debug, Default)]
struct Splits {
    epoch: u64,
    /// The sets of keys that take batches, in the order in which they are tried.
    sets: Vec<KeySetIndex>,
    /// How many of those the body does not fit.
    misfits: usize,
    /// What has gone wrong under the next set.
    was_refused: bool,
    had_trouble: bool,
}

/// How to split the body in one try.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Split {
    /// The keys.
    pub key_set: KeySetIndex,
    /// Whether to take a new executor. One may have a bad bit, or be killed, so no batch is blamed on the word of one.
    pub afresh: bool,
}

/// How a step ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The batch has its id.
    Saved,
    /// A term has refused it.
    Refused {
        /// Whether that term has looked the id or the key up, and found that this batch is not saved.
        is_sure: bool,
    },
    /// This coordinator's term would refuse it, on what it remembers.
    Objected,
    /// The circuit does not take it, under the keys that were tried.
    Misfit,
    /// It was not split, and nothing shows that to be its own fault.
    Trouble,
    /// The queue's keys changed while it was split.
    KeysChanged,
    /// No leader has acted on this try, and none ever will.
    Undelivered,
    /// The leader was lost, and may have saved the batch if it had the seal.
    Lost,
    /// The answer to [`Step::LookUp`].
    LookedUp {
        /// False also if the ledger could not tell.
        is_absent: bool,
    },
}

/// What to do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Give the upload to the leader, which may be this coordinator.
    Try,
    /// Check in a fresh view that this term still leads, and that no other copy of the batch is saved. Then refuse it.
    Confirm,
    /// Look for the batch in a fresh view.
    LookUp,
    /// Wait until the leader changes, or a moment has passed, and try again.
    Wait,
    /// Give the client the latest id or refusal.
    Answer,
    /// Say that nothing is saved, since no leader answers.
    NoLeader,
    /// Close the connection, since no answer would be sure to be true.
    HangUp,
}

impl Fate {
    /// Begins a try in this coordinator's own term. `sets` take the queue's batches, the current one first.
    pub fn try_here(&mut self, epoch: u64, sets: Vec<KeySetIndex>) -> Split {
        if (epoch, &sets) != (self.splits.epoch, &self.splits.sets) || self.splits.misfits == sets.len() {
            self.splits = Splits { epoch, sets, ..Splits::default() };
        }
        self.epoch = epoch;
        let Splits { sets, misfits, was_refused, had_trouble, .. } = &self.splits;
        Split { key_set: sets[*misfits], afresh: *was_refused || *had_trouble }
    }

    /// Begins a try that splits nothing here: in the term of this epoch, or in none.
    pub fn try_in(&mut self, epoch: Option<u64>) {
        self.epoch = epoch.unwrap_or(0);
    }

    /// Whether the request may have saved the batch, though it has no id.
    pub fn is_in_doubt(&self) -> bool {
        self.doubt.is_some()
    }

    /// Takes the end of one step, and gives the next. `sealed_at` is `None` while the upload is open.
    pub fn after(&mut self, ending: Ending, now: Duration, sealed_at: Option<Duration>) -> Step {
        let (splits, is_past_doubt) = (&mut self.splits, self.doubt.is_some_and(|doubt| self.epoch > doubt));
        match ending {
            Ending::Saved => return Step::Answer,
            Ending::Refused { is_sure: true } if is_past_doubt => return Step::Answer,
            Ending::KeysChanged => *splits = Splits::default(),
            Ending::Trouble if !splits.had_trouble => splits.had_trouble = true,
            Ending::Misfit if !splits.was_refused => splits.was_refused = true,
            Ending::Misfit => {
                (splits.misfits, splits.was_refused, splits.had_trouble) = (splits.misfits + 1, false, false);
                return if splits.misfits < splits.sets.len() { Step::Try } else { Step::Confirm };
            }
            Ending::Trouble | Ending::Objected => return Step::Confirm,
            // The ledger can tell, even if the new leader can do nothing.
            Ending::Refused { .. } | Ending::Undelivered | Ending::Lost if is_past_doubt => {
                self.undecided = Some(ending);
                return Step::LookUp;
            }
            Ending::Refused { .. } | Ending::Undelivered | Ending::Lost => return self.decide(ending, now, sealed_at),
            Ending::LookedUp { is_absent } => {
                self.doubt.take_if(|_| is_absent);
                let ending = self.undecided.take().expect("a look-up follows a try");
                return self.decide(ending, now, sealed_at);
            }
        }
        Step::Try
    }

    fn decide(&mut self, ending: Ending, now: Duration, sealed_at: Option<Duration>) -> Step {
        self.splits = Splits::default();
        match (ending, self.doubt, sealed_at) {
            (Ending::Refused { .. }, None, _) => return Step::Answer,
            (Ending::Lost, None, Some(_)) => {
                (self.doubt, self.deadline) = (Some(self.epoch), Some(now + DOUBT_TIME_MAX))
            }
            (Ending::Lost, Some(doubt), _) => self.doubt = Some(doubt.max(self.epoch)),
            _ => self.deadline = self.deadline.or(sealed_at.map(|at| at + LEADER_WAIT_MAX)),
        }
        match (self.deadline.is_some_and(|deadline| now >= deadline), self.doubt) {
            (false, _) => Step::Wait,
            (true, None) => Step::NoLeader,
            (true, Some(_)) => Step::HangUp,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEALED: Option<Duration> = Some(Duration::ZERO);
    const SURE: Ending = Ending::Refused { is_sure: true };
    const UNSURE: Ending = Ending::Refused { is_sure: false };

    fn at(fate: &mut Fate, epoch: u64, ending: Ending, seconds: u64) -> Step {
        fate.try_in(Some(epoch));
        fate.after(ending, Duration::from_secs(seconds), SEALED)
    }

    /// The splits that are made, as keys and freshness, until these endings have led to a refusal.
    fn splits_until_refused(endings: &[Ending]) -> Vec<(KeySetIndex, bool)> {
        let (mut fate, mut splits) = (Fate::default(), Vec::new());
        for (tries, &ending) in (1..).zip(endings) {
            let Split { key_set, afresh } = fate.try_here(1, vec![7, 3]);
            splits.push((key_set, afresh));
            let expected = if tries == endings.len() { Step::Confirm } else { Step::Try };
            assert_eq!(fate.after(ending, Duration::ZERO, SEALED), expected);
        }
        splits
    }

    #[test]
    fn a_batch_is_blamed_only_after_two_executors_have_refused_it_under_each_set_of_keys() {
        use Ending::{KeysChanged, Misfit, Trouble};
        assert_eq!(splits_until_refused(&[Misfit; 4]), [(7, false), (7, true), (3, false), (3, true)]);
        assert_eq!(splits_until_refused(&[Trouble, Misfit, Trouble]), [(7, false), (7, true), (7, true)]);
        let splits = splits_until_refused(&[Misfit, Misfit, KeysChanged, Ending::Objected]);
        assert_eq!(splits, [(7, false), (7, true), (3, false), (7, false)]);
    }

    #[test]
    fn only_an_id_or_a_later_term_ends_a_doubt() {
        let mut doubted = Fate::default();
        assert_eq!(at(&mut doubted, 5, Ending::Lost, 0), Step::Wait);
        let next = |epoch, ending| at(&mut doubted.clone(), epoch, ending, 1);
        assert_eq!([next(5, Ending::Saved), next(5, SURE), next(6, SURE)], [Step::Answer, Step::Wait, Step::Answer]);
        for (is_absent, step) in [(true, Step::Answer), (false, Step::Wait)] {
            let mut fate = doubted.clone();
            assert_eq!(at(&mut fate, 6, UNSURE, 1), Step::LookUp);
            assert_eq!(fate.after(Ending::LookedUp { is_absent }, Duration::from_secs(1), SEALED), step);
        }
        assert_eq!(at(&mut doubted, 5, SURE, 15), Step::HangUp);
    }

    #[test]
    fn an_upload_waits_for_a_leader_until_soon_after_its_seal() {
        let mut fate = Fate::default();
        assert_eq!(fate.after(Ending::Lost, Duration::from_secs(999), None), Step::Wait);
        assert!(!fate.is_in_doubt());
        assert_eq!(at(&mut fate, 0, Ending::Undelivered, 3), Step::Wait);
        assert_eq!(at(&mut fate, 0, Ending::Undelivered, 4), Step::NoLeader);
    }

    /// Plays every run of up to seven steps, against terms that save or do not whenever they are lost.
    #[test]
    fn no_refusal_is_given_while_a_lost_term_may_have_saved_the_batch() {
        fn play(fate: &Fate, step: Step, (epoch, unsure_of): (u64, Option<u64>), depth: u64) {
            let tries = [Ending::Saved, SURE, UNSURE, Ending::Undelivered, Ending::Lost];
            let look_ups = [true, false].map(|is_absent| Ending::LookedUp { is_absent });
            let moves: Vec<_> = match step {
                _ if depth == 7 => return,
                Step::LookUp => look_ups.map(|ending| (epoch, ending)).into(),
                _ => [epoch, epoch + 1].iter().flat_map(|&epoch| tries.map(|ending| (epoch, ending))).collect(),
            };
            for (epoch, ending) in moves {
                let is_cleared = unsure_of < Some(epoch) && [SURE, look_ups[0]].contains(&ending);
                let is_lost = |ending| ending == Some(Ending::Lost);
                let unsure_of = unsure_of.filter(|_| !is_cleared);
                let mut fate = fate.clone();
                let was_lost = is_lost(fate.undecided);
                let next = at(&mut fate, epoch, ending, 4 * depth);
                let has_lost = was_lost || is_lost(Some(ending)) && next != Step::LookUp;
                let unsure_of = if has_lost { Some(epoch) } else { unsure_of };
                match next {
                    Step::Answer | Step::NoLeader => assert!(ending == Ending::Saved || unsure_of.is_none()),
                    Step::HangUp => assert!(unsure_of.is_some()),
                    _ => play(&fate, next, (epoch, unsure_of), depth + 1),
                }
            }
        }
        play(&Fate::default(), Step::Try, (1, None), 0);
    }
}
