//! What clients were told, and which of it the faults have destroyed. Only that may be denied.

use std::collections::{BTreeMap, BTreeSet};

use tutti_ledger::BatchId;

use super::copies::{self, Copies, Outcome, Verdict};

/// The promise that is broken, and how.
pub type Judgement = Result<(), (&'static str, String)>;

pub fn require(holds: bool, promise: &'static str, what: impl FnOnce() -> String) -> Judgement {
    if holds { Ok(()) } else { Err((promise, what())) }
}

#[derive(Default)]
pub struct Referee {
    /// By job: the batch that was uploaded.
    pub uploads: Vec<u64>,
    ids: BTreeMap<BatchId, Told>,
    /// The highest id that any answer has shown to be given out.
    pub last_id: BatchId,
    /// The highest id that a restore of this ledger has skipped. A trial restore does not count.
    pub last_skipped: BatchId,
    /// By batch: the id that it must get again if it is repeated.
    repeats: BTreeMap<u64, BatchId>,
    /// The ids that anyone has tried to cancel, and those that were promised to fail.
    pub cancels_asked: BTreeSet<BatchId>,
    cancels: BTreeSet<BatchId>,
    pub revoked: BTreeSet<String>,
    /// All that any backup has held.
    pub backed_up: Copies,
    /// The jobs for which a leader has begun to publish an outcome.
    pub published: BTreeSet<u64>,
    /// The batches whose outcomes the faults have destroyed.
    lost_outcomes: BTreeSet<u64>,
    /// The batches that had an upload of which the faults left too little to prove it.
    incomplete: BTreeSet<u64>,
    /// The jobs whose seeds have been without a copy.
    seedless: BTreeSet<u64>,
    /// How often faults have struck both the ledger's disks and its archive.
    pub losses: u32,
    /// What was left after the last time.
    left: Copies,
}

#[derive(Debug)]
struct Told {
    batch: u64,
    outcome: Option<Outcome>,
    state: State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// It must show.
    Kept,
    /// Only a coordinator's second copy has it. It may show as lost until the cluster is whole, and must not be erased.
    Aside,
    /// No copy was left, or only in a backup.
    Destroyed,
}

impl Told {
    fn is_in(&self, copies: &Copies, uploads: &[u64]) -> bool {
        match self.outcome {
            Some(outcome) => copies.has(&outcome.tag()),
            None => (0..).zip(uploads).any(|(job, &batch)| batch == self.batch && copies.can_conclude(job, batch)),
        }
    }
}

impl Referee {
    /// A client that asked after so many `losses` is told a batch's id.
    pub fn acknowledged(&mut self, batch: u64, id: BatchId, is_repeat: bool, losses: u32) -> Judgement {
        // The upload that took the id may have lost its body or its seed before anyone was told.
        if is_repeat && self.incomplete.contains(&batch) {
            self.ids.entry(id).or_insert(Told { batch, outcome: None, state: State::Destroyed });
        }
        self.note(batch, id, losses)?;
        let first = if losses == self.losses { *self.repeats.entry(batch).or_insert(id) } else { id };
        require(first == id, "repeat", || format!("batch {batch} has the ids {first} and {id}"))
    }

    fn note(&mut self, batch: u64, id: BatchId, losses: u32) -> Judgement {
        self.last_id = self.last_id.max(id);
        let told = self.ids.entry(id).or_insert(Told { batch, outcome: None, state: State::Kept });
        // The answer was on its way when the faults struck.
        if losses < self.losses && !told.is_in(&self.left, &self.uploads) {
            told.state = State::Destroyed;
        }
        require(told.batch == batch, "P1", || format!("batch {batch} got id {id}, which batch {} has", told.batch))
    }

    /// A client that asked after so many `losses` reads an outcome. `was_kept` is [`Referee::kept`] as it asked.
    pub fn shown(&mut self, id: BatchId, bytes: &[u8], losses: u32, was_kept: &BTreeSet<BatchId>) -> Judgement {
        let is_kept = self.is_kept(id) && was_kept.contains(&id);
        let Some(outcome @ Outcome { job, verdict }) = Outcome::parse(bytes) else {
            require(bytes == copies::lost(id), "P3", || format!("id {id} has an outcome that nobody published"))?;
            require(id <= self.last_skipped, "loss", || format!("id {id} shows as lost, and no restore skipped it"))?;
            return require(!is_kept, "loss", || format!("id {id} shows as lost, and has a copy: {:?}", self.ids[&id]));
        };
        let batch = self.uploads[job as usize];
        // Places that have all gone back may hold an earlier upload under this id, of which nobody was told.
        let is_earlier = |told: &Told| told.batch != batch && self.uploads[job as usize..].contains(&told.batch);
        if self.ids.get(&id).is_some_and(|told| told.state == State::Destroyed && is_earlier(told)) {
            return Ok(());
        }
        let is_lost = self.ids.get(&id).is_some_and(|told| told.state == State::Destroyed && told.batch != batch);
        let was_taken_back = is_lost && self.backed_up.has(&copies::record(job, batch));
        require(!was_taken_back, "taken back", || format!("a backup has given id {id} to batch {batch}"))?;
        self.note(batch, id, losses)?;
        match verdict {
            Verdict::Proof => {}
            Verdict::ProofWithNewSeed if self.seedless.contains(&job) => {}
            Verdict::ProofWithNewSeed | Verdict::ProofWithKnownSeed => {
                return Err(("seed", format!("id {id} has a {verdict:?}")));
            }
            Verdict::Cancelled | Verdict::InDoubt => {
                require(self.cancels_asked.contains(&id), "cancel", || format!("nobody cancelled id {id}"))?;
            }
        }
        let breaks_promise = verdict.is_proof() && self.cancels.contains(&id);
        require(!breaks_promise, "cancel", || format!("id {id} was cancelled, and yet has a proof"))?;

        let told = self.ids.get_mut(&id).expect("it has just been noted");
        if let Some(earlier) = told.outcome.filter(|&earlier| earlier != outcome) {
            // A cancel can be lost with every copy of it. But no id ever has two proofs, and no proof is denied.
            let may_change = !is_kept && (verdict == Verdict::InDoubt || !earlier.verdict.is_proof());
            require(may_change, "P3", || format!("id {id} had the outcome {earlier:?}, and has {outcome:?}"))?;
        }
        if verdict != Verdict::InDoubt {
            told.outcome = Some(outcome);
            if losses < self.losses && !told.is_in(&self.left, &self.uploads) {
                told.state = State::Destroyed;
            }
        }
        Ok(())
    }

    /// An operator is told that the batch will fail, and has no proof in any ledger.
    pub fn promised_to_fail(&mut self, id: BatchId, losses: u32) -> Judgement {
        self.cancels.extend((losses == self.losses).then_some(id));
        let outcome = self.ids.get(&id).and_then(|told| told.outcome);
        require(outcome.is_none_or(|it| !it.verdict.is_proof()), "cancel", || {
            format!("id {id} has a proof, and yet was cancelled")
        })
    }

    pub fn is_kept(&self, id: BatchId) -> bool {
        self.ids.get(&id).is_some_and(|told| told.state == State::Kept)
    }

    pub fn kept(&self) -> BTreeSet<BatchId> {
        self.ids.keys().copied().filter(|&id| self.is_kept(id)).collect()
    }

    /// Whatever no fault has destroyed must have a copy in `place`.
    pub fn check_copies(&self, copies: &Copies, place: &str) -> Judgement {
        let erased = self.ids.iter().find(|(_, it)| it.state != State::Destroyed && !it.is_in(copies, &self.uploads));
        require(erased.is_none(), "loss", || format!("{place} has no copy of {erased:?}"))?;
        let erased = self.revoked.iter().find(|name| !copies.has(name));
        require(erased.is_none(), "loss", || format!("{place} has no copy of {erased:?}"))
    }

    /// Faults have struck both places. A restore can find what is `left`, and the coordinators have more `aside`.
    pub fn lose_all_but(&mut self, left: Copies, aside: &Copies) {
        for told in self.ids.values_mut().filter(|told| !told.is_in(&left, &self.uploads)) {
            let is_aside = told.state != State::Destroyed && told.is_in(aside, &self.uploads);
            told.state = if is_aside { State::Aside } else { State::Destroyed };
        }
        self.seedless.extend((0..self.uploads.len() as u64).filter(|&job| !left.has(&copies::seed_tag(job))));
        let lost = self.published.extract_if(.., |&job| !left.has_outcome(job));
        self.lost_outcomes.extend(lost.map(|job| self.uploads[job as usize]));
        let incomplete =
            (0..).zip(&self.uploads).filter(|&(job, &batch)| job != batch && !left.can_conclude(job, batch));
        self.incomplete.extend(incomplete.map(|(_, batch)| batch));
        self.revoked.retain(|name| left.has(name));
        // Neither a cancel nor an idempotency key has a tag, so either may be gone.
        self.cancels.clear();
        self.repeats.clear();
        (self.losses, self.left) = (self.losses + 1, left);
    }

    /// A leader may have been about to delete a body, just as the faults destroyed that batch's outcome.
    pub fn allow_for_deletions(&mut self, copies: &Copies) {
        for told in
            self.ids.values_mut().filter(|told| told.outcome.is_none() && self.lost_outcomes.contains(&told.batch))
        {
            if !told.is_in(copies, &self.uploads) {
                told.state = State::Destroyed;
            }
        }
    }

    /// The outcomes that are here must show from now on. Returns how many had been lost.
    pub fn regain(&mut self, copies: &Copies) -> usize {
        let is_back =
            |told: &&mut Told| told.state != State::Kept && told.outcome.is_some_and(|it| copies.has(&it.tag()));
        self.ids.values_mut().filter(is_back).map(|told| told.state = State::Kept).count()
    }

    /// Each outcome that a client has read, and that has a copy here.
    pub fn outcomes_in(&self, copies: &Copies) -> BTreeMap<BatchId, String> {
        let tags = self.ids.iter().filter_map(|(&id, told)| Some((id, told.outcome?.tag())));
        tags.filter(|(_, tag)| copies.has(tag)).collect()
    }
}
