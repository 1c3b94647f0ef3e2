//! Telling an invalid batch from a wrong worker. When a worker refuses a slice's input, or says that the circuit's code
//! crashed on it, the coordinator builds that witness itself: a *check*. Only a failed check fails the batch.
//!
//! A crash may be the fault of the coordinator's machine as well as of a worker's. So a check that crashes fails the batch
//! only if the slice also crashes on a worker that was given ample time, a *second* worker fails at it too unless the
//! cluster has only one, and no worker has built it. A worker that says it has, and then does not deliver, can be outvoted.

use std::collections::BTreeSet;
use std::time::Duration;

use tutti_protocol::SliceId;

use super::{Effect, Phase, ProvingBatch, SliceState};
use crate::workers::{Author, WorkerId};
use crate::{Action, Failure, Outcome};

/// A worker has refused a slice, or says that the circuit's code crashed on it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Complaint {
    slice: SliceId,
    author: Author,
    is_crash: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Check {
    Pending,
    /// The circuit's code has crashed in it, and it goes on trying. This is the reason, if the batch fails for that.
    Crashed(String),
    Passed,
    Failed(String),
}

impl ProvingBatch {
    /// A worker says that the slice's input is invalid. Until the coordinator has checked, another worker tries the slice.
    pub fn on_refusal(&mut self, slice: SliceId, author: Author) {
        if self.add_complaint(Complaint { slice, author, is_crash: false }) {
            self.doubt(slice, author.worker);
        }
        self.apply_check_results();
    }

    /// A worker says that the circuit's code crashed on the slice's input, or passed a limit. That convicts nobody.
    pub fn on_crash(&mut self, slice: SliceId, author: Author, now: Duration) {
        self.add_complaint(Complaint { slice, author, is_crash: true });
        self.doubt(slice, author.worker);
        if slice >= self.first_invalid_slice() {
            return; // It no longer matters, and must not hold back the earlier slices, which do.
        }
        let was_confirmed = self.crashes.is_confirmed(slice);
        let suspect = self.crashes.on_report(slice, author.worker, now);
        if !was_confirmed && self.awaits_second(slice) {
            self.crashes.retry_now(slice, now);
        }
        self.request_check(Some(suspect));
        self.apply_check_results();
    }

    pub fn on_checked(&mut self, slice: Option<SliceId>, result: Result<(), String>, now: Duration) {
        match (slice, &result) {
            (Some(slice), Ok(())) => self.crashes.on_built(slice),
            (Some(slice), Err(_)) => self.suspect_earlier_slice(slice),
            (None, _) => {}
        }
        self.checks.insert(slice, result.map_or_else(Check::Failed, |()| Check::Passed));
        self.stop_failing_authors();
        self.apply_check_results();
        if self.phase == Phase::Checking {
            self.on_inconsistent(now);
        }
    }

    /// Only the slices before an invalid one matter. So the first of them that is in doubt takes any later suspect's place,
    /// and its check ends either the batch or the hold.
    fn suspect_earlier_slice(&mut self, invalid: SliceId) {
        if let Some(earlier) = self.first_in_doubt_before(invalid)
            && self.crashes.replace_suspect(invalid, earlier)
        {
            self.request_check(Some(earlier));
        }
    }

    pub fn on_check_crashed(&mut self, slice: SliceId, reason: String, now: Duration) {
        let Some(check @ Check::Pending) = self.checks.get_mut(&Some(slice)) else { return };
        *check = Check::Crashed(reason);
        if !self.crashes.has_had_long_try(slice) || self.awaits_second(slice) {
            self.crashes.retry_now(slice, now);
        }
        self.apply_check_results();
    }

    /// Takes note of the only live worker, if the cluster is meant to have no other.
    pub fn set_lone_worker(&mut self, worker: Option<WorkerId>) {
        if std::mem::replace(&mut self.lone_worker, worker) != worker {
            self.apply_check_results();
        }
    }

    /// The slices that wait for a second worker to confirm their crash, each with the worker that was first.
    pub fn first_confirmers(&self) -> impl Iterator<Item = (SliceId, WorkerId)> {
        let waiting = self.checks.keys().flatten().filter(|&&slice| self.awaits_second(slice));
        waiting.flat_map(|&slice| self.crashes.confirmers(slice).map(move |worker| (slice, worker)))
    }

    /// Whether a slice would fail the batch for its crashes, if they were not only one worker's word.
    fn awaits_second(&self, slice: SliceId) -> bool {
        self.is_crash_confirmed(slice) && !self.is_crash_seconded(slice)
    }

    /// Whether a slice that nobody has built has crashed in its check, and on a worker that was given ample time.
    fn is_crash_confirmed(&self, slice: SliceId) -> bool {
        matches!(self.checks.get(&Some(slice)), Some(Check::Crashed(_)))
            && self.crashes.is_confirmed(slice)
            && !self.slices[slice as usize].has_witness()
    }

    /// A refusal counts too, since its worker is not given the slice again.
    fn is_crash_seconded(&self, slice: SliceId) -> bool {
        let refusers = self.refusals().filter(|&(refused, _)| refused == slice).map(|(_, author)| author.worker);
        let workers = BTreeSet::from_iter(self.crashes.confirmers(slice).chain(refusers));
        workers.len() > 1 || self.lone_worker.is_some_and(|worker| workers.contains(&worker))
    }

    /// The lowest slice whose crashes are enough to fail the batch.
    fn first_fatal_crash(&self) -> Option<SliceId> {
        let mut checked = self.checks.keys().flatten().copied();
        checked.find(|&slice| self.is_crash_confirmed(slice) && self.is_crash_seconded(slice))
    }

    /// The first slice in doubt before a fatal crash, if its check has crashed too. A crash on the leader alone shows no
    /// flaw, so workers must try that slice before it is known which one the reason names.
    fn earlier_trial(&self) -> Option<SliceId> {
        let earlier = self.first_in_doubt_before(self.first_fatal_crash()?)?;
        matches!(self.checks.get(&Some(earlier)), Some(Check::Crashed(_))).then_some(earlier)
    }

    /// Gives the slice of [`Self::earlier_trial`] its long tries, unless they have begun or a worker has built it.
    pub fn begin_earlier_trial(&mut self, now: Duration) {
        if let Some(slice) = self.earlier_trial().filter(|&slice| !self.slices[slice as usize].has_witness()) {
            self.crashes.make_suspect(slice, now);
        }
    }

    /// Fails the batch if a slice has crashed in its check, and on more workers than say that they have built it, unless
    /// one of those may yet deliver it. Otherwise one liar could keep a poisoned batch in its queue for ever.
    pub fn outvote_builders(&mut self, is_alive: impl Fn(WorkerId) -> bool) {
        let is_outvoted = |&slice: &SliceId| {
            let SliceState { builders, missing, .. } = &self.slices[slice as usize];
            let may_deliver =
                |&worker: &WorkerId| is_alive(worker) && !self.slice_doubts.contains_key(&(slice, worker));
            let votes = self.crashes.confirmers(slice).filter(|worker| !builders.contains(worker)).count();
            votes > builders.len() && !missing.is_empty() && !builders.iter().any(may_deliver)
        };
        let crashed = self.checks.iter().filter(|(_, check)| matches!(check, Check::Crashed(_)));
        if let Some(slice) = crashed.filter_map(|(&slice, _)| slice).find(is_outvoted)
            && self.checks.get(&None) != Some(&Check::Passed)
        {
            self.slices[slice as usize].builders.clear();
            self.apply_check_results();
        }
    }

    /// The refused slices, each with the worker that refused it.
    pub fn refusals(&self) -> impl Iterator<Item = (SliceId, Author)> {
        self.complaints.iter().filter(|it| !it.is_crash).map(|it| (it.slice, it.author))
    }

    /// The workers on which a slice has crashed that nobody has built, though it has passed its check.
    pub fn workers_that_cannot_build(&self) -> BTreeSet<WorkerId> {
        let is_stuck = |slice: SliceId| {
            self.checks.get(&Some(slice)) == Some(&Check::Passed)
                && self.crashes.is_confirmed(slice)
                && !self.slices[slice as usize].has_witness()
        };
        self.complaints.iter().filter(|it| it.is_crash && is_stuck(it.slice)).map(|it| it.author.worker).collect()
    }

    /// The slices that have been disputed or refused, or that wait for a second worker, and may yet be valid.
    pub fn doubted_slices(&self) -> impl Iterator<Item = SliceId> {
        let refused = self.refusals().map(|(slice, _)| slice);
        let crashed = self.first_confirmers().map(|(slice, _)| slice);
        let first_invalid = self.first_invalid_slice();
        self.disputed.iter().copied().chain(refused.chain(crashed).filter(move |&slice| slice < first_invalid))
    }

    /// The slices that no further worker may be given for now: those from the first invalid one on, those held back after
    /// crashes, the unbuilt ones beside a slice that is on trial, and those of an unsaved batch that may be invalid.
    /// After a fatal crash only the reason is still open, so it is all of them but an earlier one whose check has crashed.
    pub fn withheld_slices(&self, now: Duration) -> BTreeSet<SliceId> {
        if self.first_fatal_crash().is_some() {
            let is_due =
                |&slice: &SliceId| !self.crashes.holds_back(slice, self.slices[slice as usize].has_witness(), now);
            let to_try = self.earlier_trial().filter(is_due);
            return (0..self.slices.len() as SliceId).filter(|&slice| Some(slice) != to_try).collect();
        }
        let (first_invalid, on_trial) = (self.first_invalid_slice(), self.slices_on_trial());
        let is_withheld = |&slice: &SliceId| {
            let has_witness = self.slices[slice as usize].has_witness();
            slice >= first_invalid
                || self.crashes.holds_back(slice, has_witness, now)
                || !(has_witness || on_trial.is_empty() || on_trial.contains(&slice))
                || self.awaits_save(slice)
        };
        (0..self.slices.len() as SliceId).filter(is_withheld).collect()
    }

    /// The unbuilt slices that have crashed on a worker and in their checks. The batch fails unless a worker builds them, so
    /// a long try of any other slice would only keep a worker from that. An invalid batch fails without them.
    fn slices_on_trial(&self) -> BTreeSet<SliceId> {
        let is_on_trial = |&slice: &SliceId| {
            matches!(self.checks.get(&Some(slice)), Some(Check::Crashed(_)))
                && !self.slices[slice as usize].has_witness()
                && !self.has_invalid_slice()
        };
        self.complaints.iter().filter(|it| it.is_crash).map(|it| it.slice).filter(is_on_trial).collect()
    }

    pub fn has_invalid_slice(&self) -> bool {
        self.checks.values().any(|check| matches!(check, Check::Failed(_)))
    }

    /// Convicts the workers that refused a slice which has passed its check, and fails the batch if a check has shown
    /// it invalid. Otherwise it asks for the checks that a fatal crash, or else refusals, still call for.
    pub(super) fn apply_check_results(&mut self) {
        self.convict_false_refusers(false);
        if let Some(reason) = self.failure() {
            let failure = Failure::Invalid(reason.into());
            self.stop_checks(|_| true);
            self.effects.push(Effect::Ended(Outcome::Failure(failure)));
        } else if let Some(crashed) = self.first_fatal_crash() {
            self.check_slices_before(crashed);
        } else if !self.complaints.is_empty() {
            self.check_refused_slices();
        }
    }

    /// Checks the next slice that may be invalid before one that has crashed. Checks of later ones would only delay that.
    fn check_slices_before(&mut self, crashed: SliceId) {
        self.stop_checks(|slice| slice > Some(crashed));
        if let Some(earlier) = self.first_in_doubt_before(crashed) {
            self.request_check(Some(earlier));
        }
    }

    /// One bad payment can have hundreds of slices refused, and only the first decides. So of the refused slices that
    /// have no reply, only the lowest is checked. One that has a reply is checked at once, to convict a false refuser.
    fn check_refused_slices(&mut self) {
        let first_invalid = self.first_invalid_slice();
        let refused = self.refusals().map(|(slice, _)| slice).filter(|&slice| slice < first_invalid);
        let (answered, unanswered): (Vec<_>, Vec<_>) = refused.partition(|&slice| self.has_reply(slice));
        let lowest = unanswered.into_iter().min();
        if let Some(lowest) = lowest.filter(|&lowest| !self.checks.contains_key(&Some(lowest))) {
            let has_crashed = self.complaints.iter().any(|it| it.is_crash);
            self.stop_checks(|slice| !has_crashed && slice > Some(lowest));
        }
        for slice in lowest.into_iter().chain(answered) {
            self.request_check(Some(slice));
        }
    }

    /// Gives up those checks without an answer that pass a test.
    pub(super) fn stop_checks(&mut self, is_needless: impl Fn(Option<SliceId>) -> bool) {
        let is_running = |check: &Check| matches!(check, Check::Pending | Check::Crashed(_));
        for (slice, _) in self.checks.extract_if(.., |&slice, check| is_running(check) && is_needless(slice)) {
            self.effects.push(Effect::Act(Action::StopCheck { job: self.job, slice }));
        }
    }

    /// Convicts those that refused a slice which is known to be valid: any slice, if the batch `is_proven`.
    pub(super) fn convict_false_refusers(&mut self, is_proven: bool) {
        let has_passed = |scope| self.checks.get(&scope) == Some(&Check::Passed);
        let is_valid = |slice| is_proven || has_passed(None) || has_passed(Some(slice));
        for Complaint { slice, author, .. } in self.complaints.extract_if(.., |it| !it.is_crash && is_valid(it.slice)) {
            self.effects.push(Effect::Convict(author, format!("it refused slice {slice}, which is valid")));
        }
    }

    /// Only a saved batch is checked, since only that can fail. The checks of any other begin once it is saved.
    pub(super) fn request_check(&mut self, slice: Option<SliceId>) {
        if !self.checks.contains_key(&slice) && self.id.is_some() {
            self.effects.push(Effect::Act(Action::Check { job: self.job, slice }));
        }
        self.checks.entry(slice).or_insert(Check::Pending);
    }

    /// Why the batch must fail, if it must.
    ///
    /// One bad payment can make later slices invalid too, and the reason must name the first. So an invalid slice fails
    /// the batch only once each slice before it has a reply, or has passed a check. So does a fatal crash. An earlier
    /// slice that crashes in its check gives the reason in its place, once workers have crashed on it or refused it too.
    fn failure(&self) -> Option<&str> {
        let is_decisive = |slice| self.first_in_doubt_before(slice).is_none();
        let is_decisive_crash = |slice| {
            (self.first_fatal_crash() == Some(slice) && is_decisive(slice))
                || (self.earlier_trial() == Some(slice) && self.is_crash_seconded(slice))
        };
        self.checks.iter().find_map(|(slice, check)| match check {
            Check::Failed(reason) if slice.is_none_or(is_decisive) => Some(reason.as_str()),
            Check::Crashed(reason) if slice.is_some_and(is_decisive_crash) => Some(reason.as_str()),
            _ => None,
        })
    }

    /// The lowest slice before this one that is not known to be valid.
    fn first_in_doubt_before(&self, slice: SliceId) -> Option<SliceId> {
        (0..slice).find(|&earlier| !self.is_known_valid(earlier))
    }

    fn is_known_valid(&self, slice: SliceId) -> bool {
        self.has_reply(slice) || self.checks.get(&Some(slice)) == Some(&Check::Passed)
    }

    fn has_reply(&self, slice: SliceId) -> bool {
        self.slices[slice as usize].missing != self.table.replies()
    }

    /// The lowest slice that has failed its check. If none has, it is past the last.
    fn first_invalid_slice(&self) -> SliceId {
        let mut failed = self.checks.iter().filter(|(_, check)| matches!(check, Check::Failed(_)));
        failed.find_map(|(&slice, _)| slice).unwrap_or(SliceId::MAX)
    }

    /// Returns whether the worker had not made this complaint before.
    fn add_complaint(&mut self, new: Complaint) -> bool {
        let gist = |it: &Complaint| (it.slice, it.author.worker, it.is_crash);
        let is_new = self.complaints.iter().all(|known| gist(known) != gist(&new));
        self.complaints.extend(is_new.then_some(new));
        is_new
    }

    /// A batch that may be invalid gets no more work until it is saved, and can be checked. But while only one worker
    /// has complained, others may try the slices that it named. If they build them, the work goes on.
    fn awaits_save(&self, slice: SliceId) -> bool {
        let unchecked = if self.id.is_none() { &self.complaints[..] } else { &[] };
        let mut standing = unchecked.iter().filter(|it| !self.slices[it.slice as usize].has_witness());
        let Some(first) = standing.clone().next() else { return false };
        let is_one_workers_word = standing.clone().all(|it| it.author.worker == first.author.worker);
        !(is_one_workers_word && standing.any(|it| it.slice == slice))
    }
}
