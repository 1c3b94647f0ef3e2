//! The plan, judged in a model of etcd. Members leave and join again between writes; all stop at any point; some disks go bad.
//! Those who are started must then be able to elect a leader, and whoever they can elect must hold every acknowledged write.

use std::collections::{BTreeMap, HashSet};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::tests::{addresses, stopped};
use super::*;
use crate::disk::roster::Member;

/// A member's id is its place, and ten more for each rejoin.
type Id = u64;
/// An entry of the log, with its term.
type Entry = (u64, Step);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    /// The empty entry with which a term begins.
    Elected,
    Heartbeat,
    Write,
    Remove(Id),
    AddLearner(Id),
    Promote(Id),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    id: Id,
    log: Vec<Entry>,
    /// How much of its log the disk knows to be committed.
    commit: usize,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct World {
    disks: Vec<Option<Node>>,
    leader: usize,
    term: u64,
    /// The leader's log in its memory. It sends entries before it has stored them.
    log: Vec<Entry>,
    commit: usize,
    /// All that any leader has committed.
    committed: Vec<Entry>,
    /// Whether a learner hears nothing while it is promoted. Its guard stops it, but a message may come late.
    stops_learners: bool,
}

fn place_of(id: Id) -> usize {
    id as usize % 10
}

/// The entries that the leaders make, as the members at `places` rejoin one after another, with `between` at each step.
fn script(places: [u64; 2], between: &[Step]) -> Vec<Step> {
    let ids = [places[0], places[1] + if places[0] == places[1] { 10 } else { 0 }];
    let changes = ids.into_iter().flat_map(|id| [Step::Remove(id), Step::AddLearner(id + 10), Step::Promote(id + 10)]);
    between.iter().copied().chain(changes.flat_map(|change| [&[change], between].concat())).collect()
}

/// Whether each member votes, after `log`.
fn roles(size: usize, log: &[Entry]) -> BTreeMap<Id, bool> {
    let mut roles: BTreeMap<_, _> = (0..size as Id).map(|id| (id, true)).collect();
    for (_, step) in log {
        match *step {
            Step::Remove(id) => roles.remove(&id),
            Step::AddLearner(id) => roles.insert(id, false),
            Step::Promote(id) => roles.insert(id, true),
            _ => None,
        };
    }
    roles
}

fn voters(size: usize, log: &[Entry]) -> Vec<Id> {
    roles(size, log).into_iter().filter_map(|(id, votes)| votes.then_some(id)).collect()
}

impl Node {
    fn empty(id: Id) -> Self {
        Self { id, log: Vec::new(), commit: 0 }
    }

    fn end(&self) -> (u64, u64) {
        (self.log.last().map_or(2, |(term, _)| *term), self.log.len() as u64)
    }

    fn can_lead(&self, size: usize) -> bool {
        voters(size, &self.log[..self.commit]).contains(&self.id)
    }

    /// etcd's rule: most of the voters that it knows to be committed run, with no better log.
    fn can_win(&self, size: usize, running: &[&Node]) -> bool {
        let voters = voters(size, &self.log[..self.commit]);
        let votes = running.iter().filter(|other| voters.contains(&other.id) && other.end() <= self.end()).count();
        voters.contains(&self.id) && votes > voters.len() / 2
    }

    fn disk(&self, size: usize) -> Disk {
        let addresses = addresses(size);
        let members = |log| {
            let member = |(id, votes)| (id, Member { peer_url: addresses[place_of(id)].peer_url(), votes });
            roles(size, log).into_iter().map(member).collect()
        };
        Disk::Holds(Log {
            cluster_id: 1,
            member_id: self.id,
            end: self.end(),
            last_write: self
                .log
                .iter()
                .rposition(|(_, step)| *step != Step::Heartbeat)
                .map_or(0, |last| last as u64 + 1),
            members: members(&self.log[..self.commit]),
            members_at_end: members(&self.log),
        })
    }
}

impl World {
    fn new(size: usize, stops_learners: bool) -> Self {
        let disks = (0..size as Id).map(|id| Some(Node::empty(id))).collect();
        Self { disks, leader: 0, term: 2, log: Vec::new(), commit: 0, committed: Vec::new(), stops_learners }
    }

    fn with(&self, change: impl FnOnce(&mut Self)) -> Self {
        let mut next = self.clone();
        change(&mut next);
        next
    }

    /// A member stops before its guard asks for its removal.
    fn running(&self) -> Vec<&Node> {
        let has_left = |id| self.log.iter().any(|(_, step)| *step == Step::Remove(id));
        self.disks.iter().flatten().filter(|node| !has_left(node.id) && !self.is_stopped_learner(node.id)).collect()
    }

    /// The barrier after a promotion keeps a later leader from taking it for uncommitted, so that one sends nothing either.
    fn is_stopped_learner(&self, id: Id) -> bool {
        self.stops_learners && self.log[self.commit..].iter().any(|(_, step)| *step == Step::Promote(id))
    }

    /// All that can happen next, but for an election.
    fn successors(&self, script: &[Step]) -> Vec<Self> {
        let mut next = Vec::from_iter(self.propose(script).into_iter().chain(self.commit_more()));
        for id in roles(self.disks.len(), &self.committed).into_keys() {
            match &self.disks[place_of(id)] {
                None => next.push(self.with(|world| world.disks[place_of(id)] = Some(Node::empty(id)))),
                Some(node) if node.id != id => next.push(self.with(|world| world.disks[place_of(id)] = None)),
                Some(_) => {}
            }
        }
        for node in self.running() {
            let (place, shared) = (place_of(node.id), self.shared_with(node));
            let shortest = shared + usize::from(shared < node.log.len());
            for length in (shortest..=self.log.len()).filter(|&length| place != self.leader || length == self.log.len())
            {
                let commit = node.commit.max(self.commit.min(length));
                let node = Node { id: node.id, log: self.log[..length].to_vec(), commit };
                next.push(self.with(|world| world.disks[place] = Some(node)));
            }
        }
        next.retain(|world| world != self);
        next
    }

    fn shared_with(&self, node: &Node) -> usize {
        self.log.iter().zip(&node.log).take_while(|(ours, theirs)| ours == theirs).count()
    }

    fn propose(&self, script: &[Step]) -> Option<Self> {
        let size = self.disks.len();
        let step = *script.get(self.log.iter().filter(|(_, step)| *step != Step::Elected).count())?;
        let may_change = self.log[self.commit..].iter().all(|(_, step)| matches!(step, Step::Write | Step::Heartbeat));
        let is_allowed = match step {
            Step::Remove(id) => {
                let works = |node: &&Node| node.id != id && node.log == self.log && node.can_lead(size);
                may_change
                    && place_of(id) != self.leader
                    && self.running().into_iter().filter(works).count() >= quorum(size)
            }
            Step::AddLearner(_) => may_change,
            Step::Promote(id) => {
                let is_enrolled =
                    |node: &Node| node.id == id && roles(size, &node.log[..node.commit]).contains_key(&id);
                may_change && self.disks[place_of(id)].as_ref().is_some_and(is_enrolled)
            }
            _ => true,
        };
        is_allowed.then(|| self.with(|world| world.log.push((self.term, step))))
    }

    /// Entries of earlier terms are committed only with one of the leader's own.
    fn commit_more(&self) -> Option<Self> {
        let commit = 1 + (self.commit..self.log.len()).find(|&index| self.log[index].0 == self.term)?;
        let voters = voters(self.disks.len(), &self.log[..self.commit]);
        let holders: Vec<_> = self.disks.iter().flatten().filter(|node| self.shared_with(node) >= commit).collect();
        let is_stored = holders.iter().any(|node| place_of(node.id) == self.leader)
            && holders.iter().filter(|node| voters.contains(&node.id)).count() > voters.len() / 2;
        is_stored.then(|| {
            self.with(|world| {
                world.commit = commit;
                world.committed.extend(self.log[..commit].iter().skip(self.committed.len()));
            })
        })
    }

    fn elections(&self) -> Vec<Self> {
        let running = self.running();
        let elect = |node: &&Node| {
            self.with(|world| {
                (world.leader, world.term, world.commit) = (place_of(node.id), self.term + 1, node.commit);
                world.log = [&node.log[..], &[(world.term, Step::Elected)]].concat();
            })
        };
        running.iter().filter(|node| node.can_win(self.disks.len(), &running)).map(elect).collect()
    }

    /// The log up to the last write that may have been acknowledged.
    fn acknowledged(&self) -> &[Entry] {
        &self.committed[..self.committed.iter().rposition(|(_, step)| *step == Step::Write).map_or(0, |last| last + 1)]
    }
}

fn reports(disks: &[Option<Node>]) -> Vec<Report> {
    let disk = |node: &Option<Node>| node.as_ref().map_or(Disk::Blank, |node| node.disk(disks.len()));
    disks.iter().enumerate().map(|(place, node)| stopped(disks.len(), place, disk(node))).collect()
}

/// Judges the plan for `reports`, in which the usable disks are `disks`, and says whether there is one.
fn judge(reports: &[Report], disks: &[Option<Node>], acknowledged: &[Entry]) -> bool {
    let Some(round) = Round::plan(reports) else { return false };
    let size = disks.len();
    let parts = || round.starts.iter().zip(disks).enumerate();
    let from_disk = parts().filter(|(_, (start, _))| **start == Start::FromDisk);
    let mut started: Vec<_> = from_disk.map(|(_, (_, node))| node.clone().expect("a bad disk is started")).collect();
    if let Some(learner) = started.iter_mut().find(|node| round.learner_to_lead(reports) == Some(place_of(node.id))) {
        learner.commit = 1 + learner.log.iter().position(|(_, step)| *step == Step::Promote(learner.id)).unwrap();
    }
    let first = started.iter().max_by_key(|node| (node.can_lead(size), node.end(), node.commit)).unwrap();
    let electorate = voters(size, &first.log[..first.commit]);
    for (place, _) in parts().filter(|(_, (start, _))| matches!(start, Start::Blank(_))) {
        started.extend(electorate.iter().find(|&&id| place_of(id) == place).map(|&id| Node::empty(id)));
    }
    let started: Vec<_> = started.iter().collect();
    let winners: Vec<_> = started.iter().filter(|node| node.can_win(size, &started)).collect();
    assert!(!winners.is_empty(), "nobody can lead: {round:?} for {disks:?}");
    assert!(winners.iter().all(|node| node.log.starts_with(acknowledged)), "a write is lost: {round:?} for {disks:?}");
    let keeps_commits = |winner: &&&Node| started.iter().all(|node| winner.log.starts_with(&node.log[..node.commit]));
    assert!(winners.iter().all(keeps_commits), "a commit is taken back: {round:?} for {disks:?}");
    true
}

/// With no more bad disks than are allowed, the guards never wait.
fn judge_within_allowance(reports: &[Report], disks: &[Option<Node>], world: &World) {
    assert!(judge(reports, disks, world.acknowledged()), "the guards wait: {disks:?}");
}

#[test]
fn in_every_state_of_three_members_with_a_bad_disk_a_leader_is_elected_and_has_every_write() {
    for (places, stops_learners) in [([2, 1], true), ([2, 2], true), ([2, 1], false), ([2, 2], false)] {
        let script = script(places, &[Step::Write]);
        let first = World::new(3, stops_learners);
        let (mut worlds, mut unvisited) = (HashSet::from([first.clone()]), vec![first]);
        while let Some(world) = unvisited.pop() {
            unvisited.extend(world.successors(&script).into_iter().filter(|next| worlds.insert(next.clone())));
        }
        assert!(worlds.iter().any(|world| world.committed.len() == script.len()));

        let ever: HashSet<_> = worlds.iter().flat_map(|world| world.disks.iter().flatten()).collect();
        let mut judged = HashSet::new();
        for world in &worlds {
            let acknowledged = world.acknowledged();
            for (place, now) in world.disks.iter().enumerate() {
                let was_earlier = |old: &Node| match now {
                    Some(now) if now.id == old.id => old.log.len() <= now.log.len() && old.commit <= now.commit,
                    Some(now) => old.id < now.id,
                    None => world.committed.contains(&(world.term, Step::Remove(old.id))),
                };
                let earlier = ever.iter().filter(|old| place_of(old.id) == place && was_earlier(old));
                for bad in earlier.map(|&old| Some(old.clone())).chain([None]) {
                    let disks = world.with(|world| world.disks[place] = bad).disks;
                    let outline =
                        |node: &Option<Node>| node.as_ref().map(|node| (node.id, node.log.len(), node.commit));
                    if judged.insert((Vec::from_iter(disks.iter().map(outline)), acknowledged.len())) {
                        judge_within_allowance(&reports(&disks), &disks, world);
                    }
                }
                // With two lost the guards may wait, but must not go on without a write.
                let mut alone = vec![None; 3];
                alone[place].clone_from(now);
                judge(&reports(&alone), &alone, acknowledged);
            }
        }
    }
}

/// There are too many states to visit with elections, or with five members. So these are walks through them.
#[test]
fn with_elections_failed_starts_foreign_disks_and_five_members_the_same_holds() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for (size, stops_learners) in [[(3, false), (5, false)].repeat(150), [(3, true), (5, true)].repeat(150)].concat() {
        let places = [(); 2].map(|()| rng.random_range(0..size as u64));
        let script = script(places, &[Step::Write, Step::Heartbeat]);
        let mut past = vec![World::new(size, stops_learners)];
        for _ in 0..200 {
            let world = past.last().unwrap();
            let next = if rng.random_ratio(1, 20) { world.elections() } else { world.successors(&script) };
            let Some(world) = next.choose(&mut rng).cloned() else { continue };
            for _ in 0..3 {
                let (disks, reports) = stop_and_spoil(&world, &past, &mut rng);
                if disks.iter().flatten().count() >= quorum(size) {
                    judge_within_allowance(&reports, &disks, &world);
                } else {
                    judge(&reports, &disks, world.acknowledged()); // Too few logs may be left to tell the ledger by.
                }
            }
            past.push(world);
        }
    }
}

/// The disks that can be used, and the guards' reports, once as many disks as are allowed have gone bad.
fn stop_and_spoil(world: &World, past: &[World], rng: &mut impl Rng) -> (Vec<Option<Node>>, Vec<Report>) {
    let size = world.disks.len();
    let (mut disks, mut reports) = (world.disks.clone(), reports(&world.disks));
    reports.iter_mut().for_each(|report| report.recovery.number = 1);
    let sound = reports.clone();
    for _ in 0..size / 2 {
        let place = rng.random_range(0..size);
        let (report, old) = (&mut reports[place], past.choose(rng).unwrap().disks[place].clone());
        let old_disk = old.as_ref().map_or(Disk::Blank, |node| node.disk(size));
        // Another history's log may be at any term.
        let foreign = |cluster_id| match old_disk.clone() {
            Disk::Holds(log) => State::Stopped(Disk::Holds(Log { cluster_id, end: (99, log.end.1), ..log })),
            blank => State::Stopped(blank),
        };
        (*report, disks[place]) = (sound[place].clone(), None);
        match rng.random_range(0..8) {
            0 => report.flaw = Some(format!("flaw {place}")),
            1 => report.state = foreign(2),
            2 => (report.state, report.recovery.number) = (foreign(1), 0),
            3 => report.state = sound[(place + 1) % size].state.clone(),
            4 | 5 => report.state = State::Stopped(Disk::Blank),
            _ => (report.state, disks[place]) = (State::Stopped(old_disk), old),
        }
    }
    for report in &mut reports {
        (report.failures, report.trouble) = (rng.random_range(0..3), rng.random::<bool>().then(String::new));
    }
    (disks, reports)
}
