//! What a batch does about refusals and crashes: it gathers the evidence, and acts on what `findings` makes of that.
//!
//! The rest of the scheduler asks what follows: [`ProvingBatch::withheld_slices`], [`ProvingBatch::barred_workers`], and
//! whether the batch has ended. `tries` times the long tries, and the coordinator's `check` runs the checks.

use std::collections::BTreeSet;
use std::time::Duration;

use tutti_protocol::SliceId;

use super::findings::{Check, Complaint, Finding};
use super::{Effect, Phase, ProvingBatch, SliceState};
use crate::workers::{Author, WorkerId};
use crate::{Action, Failure, Outcome};

/// How a worker's try of a witness has failed.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Ending {
    /// The circuit's code crashed, or passed a limit.
    Crash,
    /// The machine ended it.
    Interruption,
    /// This worker fails on valid batches too, so that shows nothing.
    AsEver,
}

/// Taking evidence.
impl ProvingBatch {
    /// A worker says that the slice's input is invalid. Until the coordinator has checked, another worker tries the slice.
    pub fn on_refusal(&mut self, slice: SliceId, author: Author) {
        if self.inquiry.add_complaint(Complaint { slice, author, is_crash: false }) {
            self.doubt(slice, author.worker);
        }
        self.act_on_findings();
    }

    pub fn on_check_ate_memory(&mut self, slice: SliceId) {
        self.inquiry.eaters.insert(slice);
    }

    /// A worker could not build a slice's witness. That convicts nobody. The input may be the cause however the try ended,
    /// so it is checked and held back.
    pub fn on_no_witness(&mut self, slice: SliceId, author: Author, ending: Ending, now: Duration) {
        let confirms = self.tries.is_long(slice, author.worker)
            && match ending {
                Ending::Crash => true,
                Ending::Interruption => self.inquiry.eaters.contains(&slice),
                Ending::AsEver => false,
            };
        self.inquiry.add_complaint(Complaint { slice, author, is_crash: true });
        self.doubt(slice, author.worker);
        if slice >= self.first_invalid_slice() {
            return; // It no longer matters, and must not hold back the earlier slices, which do.
        }
        let before = self.finding(slice);
        let suspect = self.tries.on_report(slice, author.worker, now);
        if confirms {
            self.inquiry.confirmations.insert((slice, author.worker));
        }
        if (before, self.finding(slice)) == (Finding::OnTrial, Finding::AwaitsSecond) {
            self.retry_now(slice, now);
        }
        self.request_check(Some(suspect));
        self.act_on_findings();
    }

    pub fn on_checked(&mut self, slice: Option<SliceId>, result: Result<(), String>, now: Duration) {
        match (slice, &result) {
            (Some(slice), Ok(())) => self.tries.on_built(slice),
            (Some(slice), Err(_)) => self.suspect_earlier_slice(slice),
            (None, _) => {}
        }
        self.inquiry.checks.insert(slice, result.map_or_else(Check::Failed, |()| Check::Passed));
        self.stop_failing_authors();
        self.act_on_findings();
        if self.phase == Phase::Checking {
            self.on_inconsistent(now);
        }
    }

    pub fn on_check_crashed(&mut self, slice: SliceId, failure: Failure, now: Duration) {
        let Some(check @ Check::Pending) = self.inquiry.checks.get_mut(&Some(slice)) else { return };
        *check = Check::Crashed(failure);
        if !self.tries.has_had_long_try(slice) || self.finding(slice) == Finding::AwaitsSecond {
            self.retry_now(slice, now);
        }
        self.act_on_findings();
    }

    /// Takes note of who is alive, at each tick. `lone_worker` is the only live worker, if the cluster is meant to have
    /// no other.
    pub fn review_findings(
        &mut self,
        lone_worker: Option<WorkerId>,
        is_alive: impl Fn(WorkerId) -> bool,
        now: Duration,
    ) {
        if std::mem::replace(&mut self.inquiry.lone_worker, lone_worker) != lone_worker {
            self.act_on_findings();
        }
        self.outvote_builders(is_alive);
        if let Some(slice) = self.earlier_trial().filter(|&slice| self.finding(slice) != Finding::Built)
            && self.tries.make_suspect(slice)
        {
            self.retry_now(slice, now);
        }
    }

    /// Takes a slice out of [`Finding::Built`] if it has crashed on more workers than say that they have built it, unless
    /// one of those may yet deliver it. Otherwise one liar could keep a poisoned batch in its queue for ever.
    fn outvote_builders(&mut self, is_alive: impl Fn(WorkerId) -> bool) {
        let is_outvoted = |&slice: &SliceId| {
            let SliceState { builders, missing, .. } = &self.slices[slice as usize];
            let may_deliver =
                |&worker: &WorkerId| is_alive(worker) && !self.slice_doubts.contains_key(&(slice, worker));
            let votes = self.inquiry.confirmers(slice).filter(|worker| !builders.contains(worker)).count();
            votes > builders.len() && !missing.is_empty() && !builders.iter().any(may_deliver)
        };
        let outvoted = self.checked_slices().filter(|&slice| self.finding(slice).has_check_crashed()).find(is_outvoted);
        if let Some(slice) = outvoted.filter(|_| !self.inquiry.is_batch_valid()) {
            self.slices[slice as usize].builders.clear();
            self.act_on_findings();
        }
    }
}

/// What the findings mean for the batch, and for its workers.
impl ProvingBatch {
    pub(super) fn finding(&self, slice: SliceId) -> Finding {
        self.inquiry.finding(slice, self.slices.get(slice as usize).is_some_and(SliceState::has_witness))
    }

    /// The slices that are not [`Finding::Unchecked`], lowest first.
    fn checked_slices(&self) -> impl Iterator<Item = SliceId> {
        self.inquiry.checks.keys().flatten().copied()
    }

    fn slices_found(&self, finding: Finding) -> impl Iterator<Item = SliceId> {
        self.checked_slices().filter(move |&slice| self.finding(slice) == finding)
    }

    /// Why the batch must fail, if it must.
    ///
    /// One bad payment can make later slices invalid too, and the reason must name the first. So an invalid or poisoned
    /// slice fails the batch only once each slice before it has a reply, or has passed a check. The slice of
    /// [`Self::earlier_trial`] gives the reason in a poisoned slice's place, once workers have crashed on it or refused it.
    fn failure(&self) -> Option<Failure> {
        let is_decisive = |slice| match self.finding(slice) {
            Finding::Unchecked | Finding::Checking | Finding::Valid => false,
            Finding::Invalid | Finding::Poisoned => self.first_in_doubt_before(slice).is_none(),
            Finding::OnTrial | Finding::AwaitsSecond | Finding::Built => {
                self.earlier_trial() == Some(slice) && self.inquiry.is_seconded(slice)
            }
        };
        self.inquiry.checks.iter().find_map(|(slice, check)| match check {
            Check::Failed(reason) if slice.is_none_or(is_decisive) => Some(Failure::Invalid(reason.clone())),
            Check::Crashed(failure) if slice.is_none_or(is_decisive) => Some(failure.clone()),
            _ => None,
        })
    }

    /// The first slice in doubt before a poisoned one, if its check has crashed too. A crash on the leader alone shows no
    /// flaw, so workers must try that slice before it is known which one the reason names.
    fn earlier_trial(&self) -> Option<SliceId> {
        let earlier = self.first_in_doubt_before(self.first_poisoned_slice()?)?;
        self.finding(earlier).has_check_crashed().then_some(earlier)
    }

    /// The slices that no further worker may be given for now: those from the first invalid one on, those held back after
    /// crashes, the unbuilt ones beside a slice that is on trial, and those of an unsaved batch that may be invalid.
    /// With a poisoned slice only the reason is open, so it is all slices but an earlier one whose check has crashed.
    pub fn withheld_slices(&self, now: Duration) -> BTreeSet<SliceId> {
        if self.first_poisoned_slice().is_some() {
            let is_due =
                |&slice: &SliceId| !self.tries.holds_back(slice, self.slices[slice as usize].has_witness(), now);
            let to_try = self.earlier_trial().filter(is_due);
            return (0..self.slices.len() as SliceId).filter(|&slice| Some(slice) != to_try).collect();
        }
        let (first_invalid, on_trial) = (self.first_invalid_slice(), self.slices_on_trial());
        let is_withheld = |&slice: &SliceId| {
            let has_witness = self.slices[slice as usize].has_witness();
            slice >= first_invalid
                || self.tries.holds_back(slice, has_witness, now)
                || !(has_witness || on_trial.is_empty() || on_trial.contains(&slice))
                || self.awaits_save(slice)
        };
        (0..self.slices.len() as SliceId).filter(is_withheld).collect()
    }

    /// The unbuilt slices that have crashed on a worker and in their checks. The batch fails unless a worker builds them, so
    /// a long try of any other slice would only keep a worker from that. An invalid batch fails without them.
    fn slices_on_trial(&self) -> BTreeSet<SliceId> {
        let crashed = self.inquiry.complaints.iter().filter(|it| it.is_crash).map(|it| it.slice);
        crashed.filter(|&slice| self.is_on_trial(slice)).collect()
    }

    pub fn is_on_trial(&self, slice: SliceId) -> bool {
        matches!(self.finding(slice), Finding::OnTrial | Finding::AwaitsSecond) && !self.has_invalid_slice()
    }

    /// A batch that may be invalid gets no more work until it is saved, and can be checked. But while only one worker
    /// has complained, others may try the slices that it named. If they build them, the work goes on.
    fn awaits_save(&self, slice: SliceId) -> bool {
        let unchecked = if self.id.is_none() { &self.inquiry.complaints[..] } else { &[] };
        let mut standing = unchecked.iter().filter(|it| !self.slices[it.slice as usize].has_witness());
        let Some(first) = standing.clone().next() else { return false };
        let is_one_workers_word = standing.clone().all(|it| it.author.worker == first.author.worker);
        !(is_one_workers_word && standing.any(|it| it.slice == slice))
    }

    /// Who may not be given which slice: a worker that has refused it, or whose crash on it awaits a second worker's.
    pub fn barred_workers(&self) -> impl Iterator<Item = (SliceId, WorkerId)> {
        let confirmers = |slice| self.inquiry.confirmers(slice).map(move |worker| (slice, worker));
        self.inquiry.refusals().chain(self.slices_found(Finding::AwaitsSecond).flat_map(confirmers))
    }

    /// The slices that have been disputed or refused, or that wait for a second worker, and may yet be valid.
    pub fn doubted_slices(&self) -> impl Iterator<Item = SliceId> {
        let first_invalid = self.first_invalid_slice();
        let barred = self.barred_workers().map(|(slice, _)| slice);
        self.disputed.iter().copied().chain(barred.filter(move |&slice| slice < first_invalid))
    }

    pub fn has_invalid_slice(&self) -> bool {
        self.inquiry.checks.values().any(|check| matches!(check, Check::Failed(_)))
    }

    /// The lowest slice that has failed its check. If none has, it is past the last.
    fn first_invalid_slice(&self) -> SliceId {
        self.slices_found(Finding::Invalid).next().unwrap_or(SliceId::MAX)
    }

    fn first_poisoned_slice(&self) -> Option<SliceId> {
        self.slices_found(Finding::Poisoned).next()
    }

    /// The lowest slice before this one that has neither had a reply nor passed a check.
    fn first_in_doubt_before(&self, slice: SliceId) -> Option<SliceId> {
        (0..slice).find(|&earlier| !self.has_reply(earlier) && self.finding(earlier) != Finding::Valid)
    }

    fn has_reply(&self, slice: SliceId) -> bool {
        self.slices[slice as usize].missing != self.table.replies()
    }
}

/// Acting on the findings, and seeking the evidence that is still missing.
impl ProvingBatch {
    /// Convicts the workers that refused a slice which has passed its check, and fails the batch if a check has shown
    /// it invalid. Otherwise it asks for the checks that a poisoned slice, or else refusals, still call for.
    pub(super) fn act_on_findings(&mut self) {
        self.convict_false_refusers(false);
        if let Some(failure) = self.failure() {
            self.stop_checks(|_| true);
            self.effects.push(Effect::Ended(Outcome::Failure(failure)));
        } else if let Some(poisoned) = self.first_poisoned_slice() {
            self.check_slices_before(poisoned);
        } else if !self.inquiry.complaints.is_empty() {
            self.check_refused_slices();
        }
    }

    /// Checks the next slice that may be invalid before a poisoned one. Checks of later ones would only delay that.
    fn check_slices_before(&mut self, poisoned: SliceId) {
        self.stop_checks(|slice| slice > Some(poisoned));
        if let Some(earlier) = self.first_in_doubt_before(poisoned) {
            self.request_check(Some(earlier));
        }
    }

    /// One bad payment can have hundreds of slices refused, and only the first decides. So of the refused slices that
    /// have no reply, only the lowest is checked. One that has a reply is checked at once, to convict a false refuser.
    fn check_refused_slices(&mut self) {
        let first_invalid = self.first_invalid_slice();
        let refused = self.inquiry.refusals().map(|(slice, _)| slice).filter(|&slice| slice < first_invalid);
        let (answered, unanswered): (Vec<_>, Vec<_>) = refused.partition(|&slice| self.has_reply(slice));
        let lowest = unanswered.into_iter().min();
        if let Some(lowest) = lowest.filter(|&lowest| !self.inquiry.checks.contains_key(&Some(lowest))) {
            let has_crashed = self.inquiry.complaints.iter().any(|it| it.is_crash);
            self.stop_checks(|slice| !has_crashed && slice > Some(lowest));
        }
        for slice in lowest.into_iter().chain(answered) {
            self.request_check(Some(slice));
        }
    }

    /// Only the slices before an invalid one matter. So the first of them that is in doubt takes any later suspect's place,
    /// and its check ends either the batch or the hold.
    fn suspect_earlier_slice(&mut self, invalid: SliceId) {
        if let Some(earlier) = self.first_in_doubt_before(invalid)
            && self.tries.replace_suspect(invalid, earlier)
        {
            self.request_check(Some(earlier));
        }
    }

    /// A crash takes two workers to confirm, so if none has yet, they may try side by side.
    fn retry_now(&mut self, slice: SliceId, now: Duration) {
        let is_shared = !self.inquiry.is_confirmed(slice);
        self.tries.retry_now(slice, is_shared, now);
    }

    /// Only a saved batch is checked, since only that can fail. The checks of any other begin once it is saved.
    pub(super) fn request_check(&mut self, slice: Option<SliceId>) {
        if !self.inquiry.checks.contains_key(&slice) && self.id.is_some() {
            self.effects.push(Effect::Act(Action::Check { job: self.job, slice }));
        }
        self.inquiry.checks.entry(slice).or_insert(Check::Pending);
    }

    /// Begins the checks that have waited for the batch to be saved.
    pub(super) fn begin_checks(&mut self) {
        for &slice in self.inquiry.checks.keys() {
            self.effects.push(Effect::Act(Action::Check { job: self.job, slice }));
        }
    }

    /// Gives up those checks without an answer that pass a test.
    pub(super) fn stop_checks(&mut self, is_needless: impl Fn(Option<SliceId>) -> bool) {
        let is_running = |check: &Check| matches!(check, Check::Pending | Check::Crashed(_));
        for (slice, _) in self.inquiry.checks.extract_if(.., |&slice, check| is_running(check) && is_needless(slice)) {
            self.effects.push(Effect::Act(Action::StopCheck { job: self.job, slice }));
        }
    }

    /// Convicts those that refused a slice which is known to be valid: any slice, if the batch `is_proven`.
    pub(super) fn convict_false_refusers(&mut self, is_proven: bool) {
        let has_passed = |scope| self.inquiry.checks.get(&scope) == Some(&Check::Passed);
        let is_valid = |slice| is_proven || has_passed(None) || has_passed(Some(slice));
        for Complaint { slice, author, .. } in
            self.inquiry.complaints.extract_if(.., |it| !it.is_crash && is_valid(it.slice))
        {
            self.effects.push(Effect::Convict(author, format!("it refused slice {slice}, which is valid")));
        }
    }
}
