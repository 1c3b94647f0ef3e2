//! The leader's picture of one worker.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tutti_protocol::{Ability, JobId, KeySetId, NamedKeys, Order, RunId, SrsId, Tag, TaskId, Usage};

use super::signs::{Contact, CrashStreak};
use super::slow_zones::AnswerTimes;
use super::speed::Pace;
use crate::event::Outbox;
use crate::{Action, LinkId};

const PROBLEMS_MAX: usize = 16;
const PROBLEM_CHARS_MAX: usize = 300;

/// How a worker is doing, as far as the leader can tell.
///
/// ```text
///         inventory               a probe waits              it waits on
///  Gone ────────────▶ Responsive ──────────────▶ Suspected ─────────────▶ Down
///                     ▲ │  ▲  ▲    its answer        │                     │
///       a task ends   │ │  │  └──────────────────────┘                     │
///                     │ ▼  └───────────────────────────────────────────────┘
///                     Hung: a task is past the hard limit        a prompt answer to a new probe
/// ```
///
/// Every state leads to `Gone` when the connection ends, or when the worker is dismissed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Health {
    #[default]
    Gone,
    Responsive,
    /// A probe has timed out. The worker still counts as alive, but its tasks go to others.
    Suspected,
    /// A probe has been unanswered for so long that the worker no longer counts as alive.
    Down,
    /// The worker answers probes, but its task has passed the hard limit.
    Hung,
}

/// Why a worker is in quarantine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Offence {
    /// It was proven wrong. A restart ends this quarantine, since that is how an operator would mend the worker.
    WrongReply,
    /// It abandoned a run again and again. The fault may be its network's, so this is shown as a suspension. A restart
    /// is one way to abandon a run, and so does not end it.
    Flapping,
    /// It had a part in a slice of a valid batch that failed again and again. The fault may be another author's, or the
    /// leader's, so this is shown as a *suspension*, and not as a quarantine. A restart ends it.
    Suspect,
}

/// A time in which a worker is given no work.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Quarantine {
    pub offence: Offence,
    pub until: Duration,
}

/// The order of the batches, for the whole fleet or for one worker.
#[derive(Debug, Default)]
pub(crate) struct Briefing {
    /// The most urgent comes first.
    pub batches: Vec<JobId>,
    /// How many of the first are crowded.
    pub crowded: u32,
    /// The batch whose challenge is about to come.
    pub expected: Option<JobId>,
}

/// The task that a worker should be running, going by its orders and its reports.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Running {
    pub run: RunId,
    pub task: TaskId,
    pub srs: SrsId,
    pub cost: f32,
    /// How many of the worker's cores the task runs on.
    pub cores: f32,
    pub since: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct Worker {
    pub name: Arc<str>,
    pub host: Arc<str>,
    /// See [`tutti_protocol::Hello`] for these two.
    pub zone: Arc<str>,
    pub is_transient: bool,
    pub kernels: Arc<str>,
    pub release: Arc<str>,
    pub link: Option<LinkId>,
    pub health: Health,
    pub contact: Contact,
    pub answer_times: AnswerTimes,
    /// Whether it wants to stop, or an operator wants it to.
    pub is_draining: bool,
    /// Whether it has said that it is draining. It will then tell the next leader too.
    pub knows_of_drain: bool,
    /// Whether it was transient, and not expected back, at the last tick.
    pub was_given_up: bool,
    /// Whether it has been given up and has had no link since, so that its place in the list may be reused.
    pub is_forgotten: bool,
    /// What the worker says is wrong with the stores of sets of keys, for an operator to read. It decides nothing.
    pub problems: Vec<(KeySetId, String)>,

    /// The random number that its process chose at start.
    pub boot: Option<u32>,
    /// Counts its restarts and quarantines. Blame does not pass from one incarnation to the next.
    pub incarnation: u32,
    pub quarantine: Option<Quarantine>,
    /// How many quarantines it has had for wrong replies.
    pub convictions: u32,
    /// How many suspensions it has had since an operator restarted it, or a proof last verified.
    pub suspensions: u32,
    /// How many suspensions it has had for flapping, since it last got through a batch without abandoning a run.
    pub flappings: u32,
    /// How often it has abandoned each run since a batch last ended. New links and restarts do not clear this.
    pub abandoned: BTreeMap<RunId, u32>,
    pub crash_streaks: BTreeMap<KeySetId, CrashStreak>,

    pub cores: u32,
    /// See [`tutti_protocol::Inventory`] for these two.
    pub disk_bytes: u64,
    pub point_ns: u32,
    /// For each set of keys in service: its SRS, and whether the worker can prove with it. That is `None` while the
    /// worker is opening the set.
    abilities: FxHashMap<KeySetId, (SrsId, Option<Ability>)>,
    /// What follows from `abilities`, until that changes.
    digest: OnceCell<Digest>,
    /// How fast it has been with each SRS that it has used. An SRS fixes the curve and the size of a slice.
    pub paces: BTreeMap<SrsId, Pace>,
    /// When the inputs that it has been sent should have arrived. Until then it is not taken to be late.
    pub inputs_sent_by: Duration,
    /// When the witnesses that it was given with a raised limit must have ended.
    pub long_tries_end_by: Duration,
    /// What it has been told of the batches since its last inventory.
    pub briefing: Option<Briefing>,
    pub running: Option<Running>,
    /// When it reported a task, if its next has not been predicted since. A prediction looks at all its runs, so none is
    /// made until `running` is read.
    pub unpredicted_since: Option<Duration>,
    /// The worker's last report with a stale tag. A hung worker may repeat such a report, which must not restart its
    /// task's timer.
    pub last_stale_report: Option<(Tag, TaskId)>,
    pub usage: Usage,
}

/// The answers that would otherwise take a pass over all the sets of keys.
#[derive(Debug, Default)]
struct Digest {
    /// The sets that the worker cannot prove with, or is still opening.
    lacking: BTreeSet<KeySetId>,
    has_answered_for_any: bool,
    /// For each SRS in service: whether it is unable to prove with every set, and how many of the largest runs fit in memory.
    by_srs: BTreeMap<SrsId, (bool, u32)>,
}

impl Worker {
    pub fn new(name: Arc<str>, now: Duration) -> Worker {
        Worker { name, contact: Contact::new(now), cores: 1, ..Worker::default() }
    }

    /// Stores the problems that the worker reports, cut to a bounded size and without control characters.
    pub fn set_problems(&mut self, problems: &[(KeySetId, String)]) {
        self.problems = problems.iter().take(PROBLEMS_MAX).map(|(set, problem)| (*set, fit_to_show(problem))).collect();
    }

    /// Keeps what is known about these sets of keys, and forgets all others.
    pub fn follow_key_sets(&mut self, sets: &[NamedKeys]) {
        let mut known = std::mem::take(&mut self.abilities);
        self.digest.take();
        for keys in sets {
            self.abilities.insert(keys.id(), known.remove(&keys.id()).unwrap_or((keys.srs, None)));
        }
        self.crash_streaks.retain(|set, _| self.abilities.contains_key(set));
        self.paces.retain(|&srs, _| sets.iter().any(|keys| keys.srs == srs));
    }

    /// Replaces all that the worker has said about the sets of keys.
    pub fn set_abilities(&mut self, abilities: &[(KeySetId, Ability)]) {
        self.abilities.values_mut().for_each(|(_, ability)| *ability = None);
        self.digest.take();
        abilities.iter().for_each(|(set, ability)| self.set_ability(*set, ability));
    }

    pub fn set_ability(&mut self, set: KeySetId, ability: &Ability) {
        if let Some((_, known)) = self.abilities.get_mut(&set) {
            self.digest.take();
            *known = Some(match ability {
                Ability::Able { runs_max } => Ability::Able { runs_max: 1.max(*runs_max) },
                Ability::Unable(reason) => Ability::Unable(fit_to_show(reason)),
            });
        }
    }

    /// `None` while the worker is opening the set.
    pub fn ability(&self, set: KeySetId) -> Option<&Ability> {
        self.abilities.get(&set)?.1.as_ref()
    }

    pub fn is_able(&self, set: KeySetId) -> bool {
        matches!(self.ability(set), Some(Ability::Able { .. }))
    }

    pub fn is_unable(&self, set: KeySetId) -> bool {
        matches!(self.ability(set), Some(Ability::Unable(_)))
    }

    /// The sets that it cannot prove with, or is still opening.
    pub fn lacking_sets(&self) -> impl Iterator<Item = KeySetId> {
        self.digest().lacking.iter().copied()
    }

    /// The sets that it cannot prove with yet, has reported a problem with, or has crashed on. One may come twice.
    pub fn troubled_sets(&self) -> impl Iterator<Item = KeySetId> {
        let reported = self.problems.iter().map(|(set, _)| set);
        self.lacking_sets().chain(reported.chain(self.crash_streaks.keys()).copied())
    }

    /// Whether it has yet to show that it was alive after its inventory was sent.
    pub fn owes_first_answer(&self) -> bool {
        self.contact.owes_first_answer
    }

    /// Whether it can prove with each set of this SRS, unless `other` is known to be unable to.
    pub fn is_as_able_as(&self, other: &Worker, srs: SrsId) -> bool {
        self.digest().lacking.iter().all(|set| self.abilities[set].0 != srs || other.is_unable(*set))
    }

    /// Whether it has just started, and has not yet opened any of the sets of keys in service.
    pub fn is_starting(&self) -> bool {
        !self.abilities.is_empty() && !self.digest().has_answered_for_any
    }

    /// Whether a set in service uses this SRS, and the worker is unable to prove with each one that does.
    pub fn has_no_use_for(&self, srs: SrsId) -> bool {
        self.digest().by_srs.get(&srs).is_some_and(|&(is_useless, _)| is_useless)
    }

    /// Whether a set in service uses this SRS.
    pub fn uses(&self, srs: SrsId) -> bool {
        self.digest().by_srs.contains_key(&srs)
    }

    /// How many runs of a set fit in its memory. There is no limit until it has said.
    pub fn runs_max(&self, set: KeySetId) -> u32 {
        runs_max_of(self.ability(set))
    }

    /// The same, for the largest runs of any set with this SRS.
    pub fn runs_max_for(&self, srs: SrsId) -> u32 {
        self.digest().by_srs.get(&srs).map_or(u32::MAX, |&(_, runs_max)| runs_max)
    }

    fn digest(&self) -> &Digest {
        self.digest.get_or_init(|| {
            let mut digest = Digest::default();
            for (&set, (srs, ability)) in &self.abilities {
                digest.lacking.extend((!matches!(ability, Some(Ability::Able { .. }))).then_some(set));
                digest.has_answered_for_any |= ability.is_some();
                let (is_useless, runs_max) = digest.by_srs.entry(*srs).or_insert((true, u32::MAX));
                *is_useless &= matches!(ability, Some(Ability::Unable(_)));
                *runs_max = runs_max_of(ability.as_ref()).min(*runs_max);
            }
            digest
        })
    }

    /// Whether it is in quarantine for a fault that is known to be its own.
    pub fn is_blamed(&self) -> bool {
        self.quarantine.is_some_and(|quarantine| quarantine.offence == Offence::WrongReply)
    }

    /// Whether it can be counted on for work.
    pub fn is_alive(&self) -> bool {
        matches!(self.health, Health::Responsive | Health::Suspected) && self.quarantine.is_none()
    }

    /// Whether it counts towards the workers that a new batch needs. One that is only in a long try does, though that
    /// passes the hard limit. Otherwise one queue's endless witness would get every queue's batches refused.
    pub fn counts_for_admission(&self, now: Duration) -> bool {
        self.is_alive() || self.is_in_long_try(now)
    }

    /// Whether it is past the hard limit, but within a longer one that the leader gave it.
    pub fn is_in_long_try(&self, now: Duration) -> bool {
        self.health == Health::Hung && self.quarantine.is_none() && now < self.long_tries_end_by
    }

    /// Whether an order sent now would be acted on.
    pub fn is_responsive(&self) -> bool {
        self.is_alive() && self.health == Health::Responsive
    }

    /// Whether it can be counted on for later batches.
    pub fn is_staying(&self) -> bool {
        self.is_alive() && !self.is_draining
    }
}

impl Outbox {
    /// An order for a worker that is not connected is dropped: its inventory will show what it needs to be told.
    pub fn send(&mut self, worker: &Worker, order: Order) {
        self.0.extend(worker.link.map(|link| Action::Send(link, order)));
    }
}

fn runs_max_of(ability: Option<&Ability>) -> u32 {
    if let Some(&Ability::Able { runs_max }) = ability { runs_max } else { u32::MAX }
}

fn fit_to_show(text: &str) -> String {
    text.chars().filter(|c| !c.is_control()).take(PROBLEM_CHARS_MAX).collect()
}
