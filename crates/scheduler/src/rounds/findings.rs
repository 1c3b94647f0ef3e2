//! Whose fault is a refusal or a crash: the batch's, a worker's, or the leader's?
//!
//! When a worker refuses a slice's input, or says that the circuit's code crashed on it, the leader builds that witness
//! itself: a *check*. Each slice is in one state, its [`Finding`]:
//!
//! ```text
//!            a complaint             the check passes
//!  Unchecked ──────────▶ Checking ─┬─────────────────▶ Valid      the fault of the workers that complained
//!                           │      │ the check fails
//!         the check crashes │      └─────────────────▶ Invalid    the batch's fault
//!                           ▼
//!                        OnTrial ──────┐
//!        a long try crashes │          │ a worker builds the slice
//!                           ▼          ├─────────────▶ Built      the fault of the leader, and of those workers
//!                     AwaitsSecond ────┤
//!   a second worker's long  │          │
//!   try crashes, or a       │          │
//!   second worker refuses   ▼          │
//!                       Poisoned ──────┘                          the batch's fault
//! ```
//!
//! Only `Invalid` and `Poisoned` fail a batch, and the way to each leads through the leader's own check. So does the one
//! other way to fail here: a failed check of the whole batch, which `disputes` asks for.
//!
//! Evidence comes in any order, so the state is never stored: [`Inquiry::finding`] works it out. Three things undo a step:
//!
//! - A check that no longer matters is stopped, and its slice is `Unchecked` again.
//! - Workers that say they have built a slice, and do not deliver, can be outvoted. The slice then leaves `Built`.
//! - In a cluster of one worker, that worker is its own second, but only while no other worker is alive.
//!
//! `inquiry` gathers the evidence, and acts on the findings.

use std::collections::{BTreeMap, BTreeSet};

use tutti_protocol::SliceId;

use crate::workers::{Author, WorkerId};

/// What the evidence says of one slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Finding {
    Unchecked,
    Checking,
    Valid,
    Invalid,
    /// The check has crashed, which alone may be the fault of the leader's machine.
    OnTrial,
    /// One worker's long try has crashed too. Two faulty machines look the same, so no time limit ends this state:
    /// journal/inquiry.md.
    AwaitsSecond,
    Poisoned,
    /// The check has crashed, but a worker says that it has built the witness.
    Built,
}

/// The evidence about one batch.
#[derive(Debug, Default)]
pub(super) struct Inquiry {
    pub complaints: Vec<Complaint>,
    /// The leader's own checks, by slice. `None` is the whole batch.
    pub checks: BTreeMap<Option<SliceId>, Check>,
    /// The long tries that have crashed. A crash within the usual limit may only show that a witness is slow, and a
    /// try that its machine has interrupted shows nothing, unless its slice is among the `eaters`.
    pub confirmations: BTreeSet<(SliceId, WorkerId)>,
    /// The slices that have taken more memory in their checks than any sound witness does.
    pub eaters: BTreeSet<SliceId>,
    /// The worker that may confirm a crash alone, since there is no second one even when all is well.
    pub lone_worker: Option<WorkerId>,
}

/// A worker has refused a slice, or says that the circuit's code crashed on it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Complaint {
    pub slice: SliceId,
    pub author: Author,
    pub is_crash: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Check {
    Pending,
    /// The circuit's code has crashed in the check, which goes on trying. This is the outcome, if the batch fails for that.
    Crashed(crate::Failure),
    Passed,
    Failed(String),
}

impl Finding {
    pub fn has_check_crashed(self) -> bool {
        matches!(self, Finding::OnTrial | Finding::AwaitsSecond | Finding::Poisoned | Finding::Built)
    }
}

impl Inquiry {
    /// A slice's state. It `is_built` if a worker says so, and has not been outvoted.
    pub fn finding(&self, slice: SliceId, is_built: bool) -> Finding {
        match self.checks.get(&Some(slice)) {
            None => Finding::Unchecked,
            Some(Check::Pending) => Finding::Checking,
            Some(Check::Passed) => Finding::Valid,
            Some(Check::Failed(_)) => Finding::Invalid,
            Some(Check::Crashed(_)) if is_built => Finding::Built,
            Some(Check::Crashed(_)) if !self.is_confirmed(slice) => Finding::OnTrial,
            Some(Check::Crashed(_)) if !self.is_seconded(slice) => Finding::AwaitsSecond,
            Some(Check::Crashed(_)) => Finding::Poisoned,
        }
    }

    pub fn is_confirmed(&self, slice: SliceId) -> bool {
        self.confirmers(slice).next().is_some()
    }

    /// A refusal counts too, since its worker is not given the slice again.
    pub fn is_seconded(&self, slice: SliceId) -> bool {
        let refusers = self.refusals().filter(|&(refused, _)| refused == slice).map(|(_, worker)| worker);
        let workers = BTreeSet::from_iter(self.confirmers(slice).chain(refusers));
        workers.len() > 1 || self.lone_worker.is_some_and(|worker| workers.contains(&worker))
    }

    /// The workers whose long try of a slice has crashed.
    pub fn confirmers(&self, slice: SliceId) -> impl Iterator<Item = WorkerId> {
        self.confirmations.iter().filter(move |&&(crashed, _)| crashed == slice).map(|&(_, worker)| worker)
    }

    /// The refused slices, each with the worker that refused it.
    pub fn refusals(&self) -> impl Iterator<Item = (SliceId, WorkerId)> {
        self.complaints.iter().filter(|it| !it.is_crash).map(|it| (it.slice, it.author.worker))
    }

    /// Whether the whole batch has passed a check.
    pub fn is_batch_valid(&self) -> bool {
        self.checks.get(&None) == Some(&Check::Passed)
    }

    /// Returns whether the worker had not made this complaint before.
    pub fn add_complaint(&mut self, new: Complaint) -> bool {
        let gist = |it: &Complaint| (it.slice, it.author.worker, it.is_crash);
        let is_new = self.complaints.iter().all(|known| gist(known) != gist(&new));
        self.complaints.extend(is_new.then_some(new));
        is_new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLICE: SliceId = 1;

    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Word {
        None,
        Refusal,
        Crash,
        LongCrash,
    }

    /// Each of three workers says its word twice. All three have also crashed on another slice, which must not count.
    fn inquiry(check: Option<Check>, words: [Word; 3], lone_worker: Option<WorkerId>) -> Inquiry {
        let mut inquiry = Inquiry { lone_worker, ..Inquiry::default() };
        inquiry.checks.extend(check.map(|check| (Some(SLICE), check)));
        for (worker, word) in (0..).map(WorkerId).zip(words).cycle().take(6) {
            let mut author = Author::default();
            author.worker = worker;
            if word != Word::None {
                inquiry.add_complaint(Complaint { slice: SLICE, author, is_crash: word != Word::Refusal });
            }
            inquiry.confirmations.extend((word == Word::LongCrash).then_some((SLICE, worker)));
            inquiry.confirmations.insert((SLICE + 1, worker));
        }
        inquiry
    }

    fn all_words() -> impl Iterator<Item = [Word; 3]> {
        let words = [Word::None, Word::Refusal, Word::Crash, Word::LongCrash];
        (0..64).map(move |n| [words[n % 4], words[n / 4 % 4], words[n / 16]])
    }

    #[test]
    fn no_words_of_workers_change_a_finding_unless_the_check_has_crashed() {
        for (check, expected) in [
            (None, Finding::Unchecked),
            (Some(Check::Pending), Finding::Checking),
            (Some(Check::Passed), Finding::Valid),
            (Some(Check::Failed(String::new())), Finding::Invalid),
        ] {
            for words in all_words() {
                let inquiry = inquiry(check.clone(), words, Some(WorkerId(0)));
                assert_eq!([false, true].map(|is_built| inquiry.finding(SLICE, is_built)), [expected; 2], "{words:?}");
            }
        }
    }

    #[test]
    fn a_crashed_check_needs_a_long_try_and_a_second_worker_and_no_builder() {
        for (words, is_lone) in all_words().flat_map(|words| [(words, false), (words, true)]) {
            let inquiry = inquiry(
                Some(Check::Crashed(crate::Failure::Crashed(String::new()))),
                words,
                is_lone.then_some(WorkerId(0)),
            );
            let count = |word| words.iter().filter(|&&it| it == word).count();
            let expected = match (count(Word::LongCrash), count(Word::Refusal)) {
                (0, _) => Finding::OnTrial,
                (1, 0) if !(is_lone && words[0] == Word::LongCrash) => Finding::AwaitsSecond,
                _ => Finding::Poisoned,
            };
            assert_eq!(inquiry.finding(SLICE, false), expected, "{words:?}, lone: {is_lone}");
            assert_eq!(inquiry.finding(SLICE, true), Finding::Built, "{words:?}, lone: {is_lone}");
        }
    }
}
