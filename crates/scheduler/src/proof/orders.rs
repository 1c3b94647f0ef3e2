//! Seeing that somebody is working on every piece that is owed.

use tutti_work::{Piece, Pieces, Round, SliceId};

use super::{Phase, Proof};
use crate::cluster::{Cluster, Lane, Run, WorkerId};
use crate::cost::Readiness;
use crate::{Assignment, Cause, Claim, Note, Order};

/// A worker that is waiting to stop is asked only if anybody else would take this many beats longer.
const DRAINING_BEATS: f32 = 100.0;

impl Proof {
    /// Takes a worker's word for what it already has of a slice.
    pub fn adopt(&mut self, worker: WorkerId, claim: Claim, cluster: &mut Cluster) {
        let Some(slot) = self.slots.get(claim.run.slice as usize) else { return };
        self.may_have_gap = true;
        if slot.doubts(worker) > 0 || slot.was_refused_by(worker) {
            cluster.send(worker, Order::Discard(claim.run));
        } else if cluster[worker].run(claim.run).is_none() {
            let run = self.add_run(worker, claim.run.slice, cluster);
            (run.kept, run.begun) = (claim.kept, claim.begun);
            for piece in claim.kept.iter() {
                run.readiness.complete(piece);
            }
        }
    }

    /// Lets go of the workers for now. The pieces that are in stay, and so do the inputs that the workers have.
    pub fn suspend(&mut self, cluster: &mut Cluster) {
        for slot in &mut self.slots {
            for worker in slot.runners.drain(..) {
                cluster[worker].claims.push(Claim { run: slot.id, kept: Pieces::NONE, begun: Pieces::NONE });
            }
        }
    }

    /// A worker's run is gone. What it had delivered stays.
    pub fn lose(&mut self, worker: WorkerId, slice: SliceId, cluster: &mut Cluster) {
        let slot = &mut self.slots[slice as usize];
        slot.remove_runner(worker, cluster);
        slot.tries.lost += 1;
        (slot.has_lost_worker, self.may_have_gap) = (true, true);
    }

    /// A worker has lost the slice's key, so it cannot do what it was asked.
    pub fn withdraw(&mut self, worker: WorkerId, slice: SliceId, cluster: &mut Cluster) {
        if cluster[worker].run(self.slots[slice as usize].id).is_some() {
            (self.slots[slice as usize].has_lost_worker, self.may_have_gap) = (true, true);
            self.ask(worker, slice, Pieces::NONE, Pieces::NONE, cluster);
        }
    }

    /// Finds a worker for whatever is owed and that no responsive worker has been asked for.
    pub fn cover_all(&mut self, has_new_silence: bool, cluster: &mut Cluster) {
        if std::mem::take(&mut self.may_have_gap) || has_new_silence {
            self.slices().for_each(|slice| self.cover(slice, cluster));
        }
    }

    /// Has each hung worker that is asked for nothing race for a piece of round 1, to show that it works again.
    pub fn try_hung_workers(&mut self, cluster: &mut Cluster) {
        if self.round != Round::Wires || self.phase != Phase::Collecting {
            return;
        }
        for id in cluster.ids() {
            let worker = &cluster[id];
            if !worker.hung || !worker.is_present() || worker.next_piece(u64::MAX).is_some() {
                continue;
            }
            let trial = worker.keys.keys().filter(|&&slice| worker.holds(slice)).find_map(|&slice| {
                let slot = &self.slots[slice as usize];
                // An input that another worker has survived, unless no other can take it.
                let is_only_hope = || !cluster.holders(slice).any(|holder| cluster[holder].is_alive());
                let is_safe = !slot.have.is_empty() || (is_only_hope() && !self.is_held_back(slice));
                let piece = self.owed(slice, cluster).iter().last()?;
                (is_safe && !slot.runners.contains(&id)).then_some((slice, piece))
            });
            if let Some((slice, piece)) = trial {
                self.ask(id, slice, piece.into(), Pieces::NONE, cluster);
            }
        }
    }

    /// A hung worker's last piece of round 1 is never cancelled, since it could not show otherwise that it works.
    fn is_on_trial(&self, id: WorkerId, slice: SliceId, cluster: &Cluster) -> bool {
        cluster[id].hung
            && Round::Wires.pieces().iter().any(|piece| self.asked_of(id, slice, cluster).0 == piece.into())
    }

    /// Starts a phase: one worker for each slice, and nothing left over from the phase before.
    pub(super) fn send_orders(&mut self, cluster: &mut Cluster) {
        let mut leftovers = Vec::new();
        for slot in &self.slots {
            for &worker in &slot.runners {
                if self.is_on_trial(worker, slot.id.slice, cluster) {
                    continue;
                }
                let run = cluster[worker].run_mut(slot.id).expect("a runner has a run");
                if !(std::mem::take(&mut run.urgent) | std::mem::take(&mut run.filler)).is_empty() {
                    leftovers.push((worker, slot.id.slice));
                }
            }
        }
        // Slices that have no choice of worker go first, so that the others can avoid those who are then busy.
        let (plain, rest): (Vec<_>, Vec<_>) = self.slices().partition(|&slice| self.has_one_choice(slice, cluster));
        plain.into_iter().chain(rest).for_each(|slice| self.cover(slice, cluster));
        for (worker, slice) in leftovers {
            if self.asked_of(worker, slice, cluster) == (Pieces::NONE, Pieces::NONE) {
                self.ask(worker, slice, Pieces::NONE, Pieces::NONE, cluster);
            }
        }
    }

    pub(super) fn cover(&mut self, slice: SliceId, cluster: &mut Cluster) {
        if self.owed(slice, cluster).is_empty() {
            return;
        }
        self.ask_for_claims(slice, cluster);
        let uncovered = self.uncovered(slice, cluster);
        if uncovered.is_empty() {
            return;
        }
        let slot = &self.slots[slice as usize];
        let chosen = self.choose(slice, uncovered, cluster);
        let doubts = chosen.map_or(usize::MAX, |worker| slot.doubts(worker));
        if self.phase == Phase::Collecting && doubts > 0 {
            let is_better = |id| !slot.was_refused_by(id) && slot.doubts(id) < doubts;
            cluster.press_for_key(slice, |cluster, id| is_better(id) && self.has_room(id, slice, cluster));
        }
        let Some(worker) = chosen else {
            self.may_have_gap = true;
            self.suspect_poison(slice, cluster);
            return self.seek_second_opinion(cluster);
        };
        let cause = match slot {
            _ if cluster[worker].run(slot.id).is_some() => None,
            _ if self.phase == Phase::Auditing || slot.is_in_doubt() => Some(Cause::Doubted),
            _ => self.trouble(slice, cluster),
        };
        let (urgent, filler) = self.asked_of(worker, slice, cluster);
        let filler = filler | self.filler(slice, cluster);
        self.ask(worker, slice, urgent | uncovered, filler, cluster);
        if let Some(cause) = cause {
            self.note_stand_in(worker, slice, uncovered, cause, cluster);
        }
    }

    /// Tells everybody else who was asked for a piece that it is in.
    pub(super) fn cancel(&mut self, slice: SliceId, piece: Piece, cluster: &mut Cluster) {
        let id = self.slots[slice as usize].id;
        for index in 0..self.slots[slice as usize].runners.len() {
            let worker = self.slots[slice as usize].runners[index];
            let run = *cluster[worker].run(id).expect("a runner has a run");
            if (run.urgent | run.filler | run.begun).contains(piece) && !self.is_on_trial(worker, slice, cluster) {
                self.ask(worker, slice, run.urgent - piece, run.filler - piece, cluster);
            }
        }
    }

    /// Replaces what a worker is asked for.
    pub(super) fn ask(&mut self, id: WorkerId, slice: SliceId, urgent: Pieces, filler: Pieces, cluster: &mut Cluster) {
        let run_id = self.slots[slice as usize].id;
        let urgent = urgent - self.slots[slice as usize].have;
        let is_new = cluster[id].run(run_id).is_none();
        if is_new {
            self.add_run(id, slice, cluster);
        }
        let (now, worker) = (cluster.now, &mut cluster[id]);
        if worker.work_to_next_report(self.rank).is_none() {
            worker.progress_at = now;
        }
        // As in the worker's agenda, a run that becomes urgent goes to the back of the queue.
        let index = worker.runs.iter().position(|run| run.id == run_id).expect("it was just added");
        let mut run = worker.runs.remove(index);
        let place = if run.urgent.is_empty() { worker.runs.len() } else { index };
        let settled = urgent | filler | self.slots[slice as usize].have;
        (run.urgent, run.filler, run.kept, run.begun) = (urgent, filler, run.kept - settled, run.begun - settled);
        worker.runs.insert(place, run);

        let input = is_new.then(|| self.slots[slice as usize].input.clone());
        let challenges = self.challenges[..self.round as usize].iter().map(|all| all[slice as usize].clone()).collect();
        let assignment =
            Assignment { run: run_id, rank: self.rank, serial: run.serial, input, challenges, urgent, filler };
        cluster.send(id, Order::Assign(assignment));
    }

    pub(super) fn asked_of(&self, worker: WorkerId, slice: SliceId, cluster: &Cluster) -> (Pieces, Pieces) {
        cluster[worker].run(self.slots[slice as usize].id).map(|run| (run.urgent, run.filler)).unwrap_or_default()
    }

    pub(super) fn lane(&self, worker: WorkerId, slice: SliceId, crowd: f32, cluster: &Cluster) -> Lane {
        let id = self.slots[slice as usize].id;
        let mut lane = cluster[worker].lane(id, self.rank, cluster.now, cluster.pace.beat(self.round), crowd);
        if cluster[worker].draining && cluster[worker].run(id).is_none() {
            lane.free_at += DRAINING_BEATS;
        }
        lane
    }

    /// Whether a worker could be asked for the slice's pieces now.
    pub(super) fn is_able(&self, id: WorkerId, slice: SliceId, cluster: &Cluster) -> bool {
        let (slot, worker) = (&self.slots[slice as usize], &cluster[id]);
        if !worker.is_responsive() || slot.was_refused_by(id) {
            return false;
        }
        if self.is_held_back(slice) && !slot.runners.contains(&id) {
            return false;
        }
        if self.phase == Phase::Auditing {
            return id != slot.authors[Piece::Z as usize].worker;
        }
        worker.holds(slice) && self.has_room(id, slice, cluster)
    }

    /// A worker serves a bounded number of a batch's slices, unless a second opinion is needed.
    fn has_room(&self, id: WorkerId, slice: SliceId, cluster: &Cluster) -> bool {
        let (slot, worker) = (&self.slots[slice as usize], &cluster[id]);
        let is_entitled = slot.runners.contains(&id) || worker.own.contains(&slice) || slot.is_in_doubt();
        let served = || worker.runs.iter().filter(|run| run.id.job == self.job).count();
        is_entitled || served() < cluster.config.slices_per_worker_max as usize
    }

    pub(super) fn note_stand_in(
        &mut self,
        id: WorkerId,
        slice: SliceId,
        pieces: Pieces,
        cause: Cause,
        cluster: &mut Cluster,
    ) {
        self.slots[slice as usize].stand_in = Some(cause);
        self.stats.stand_ins += 1;
        let (job, round, pieces) = (self.job, self.round, pieces.iter().collect());
        cluster.note(Note::StandIn { job, slice, round, worker: cluster.name(id), pieces, cause });
    }

    fn has_one_choice(&self, slice: SliceId, cluster: &Cluster) -> bool {
        let primary = cluster.placement.primaries[slice as usize];
        match self.slots[slice as usize].runners[..] {
            [] => primary.is_some_and(|id| self.is_able(id, slice, cluster)),
            [runner] => self.is_able(runner, slice, cluster),
            _ => false,
        }
    }

    fn uncovered(&self, slice: SliceId, cluster: &Cluster) -> Pieces {
        let responsive = self.slots[slice as usize].runners.iter().filter(|&&id| cluster[id].is_responsive());
        responsive.fold(self.owed(slice, cluster), |rest, &id| rest - self.asked_of(id, slice, cluster).0)
    }

    /// The pieces that a slice's worker may compute ahead of their round, and that nobody has yet.
    fn filler(&self, slice: SliceId, cluster: &Cluster) -> Pieces {
        let slot = &self.slots[slice as usize];
        if !cluster.config.tactics.fill_waits || self.round >= Round::Quotient || self.phase != Phase::Collecting {
            return Pieces::NONE;
        }
        let early = ((Pieces::from(Piece::H3) | Piece::H4) & cluster.config.pieces) - slot.have;
        let runs = slot.runners.iter().filter_map(|&id| cluster[id].run(slot.id));
        runs.fold(early, |rest, run| rest - run.kept - run.begun)
    }

    /// Asks first for what workers have kept, and then for what they have begun.
    fn ask_for_claims(&mut self, slice: SliceId, cluster: &mut Cluster) {
        let slot = &self.slots[slice as usize];
        let runs = slot.runners.iter().filter_map(|&id| Some((id, *cluster[id].run(slot.id)?)));
        let claimants: Vec<_> =
            runs.filter(|(id, run)| !(run.kept | run.begun).is_empty() && cluster[*id].is_responsive()).collect();
        let mut rest = self.owed(slice, cluster);
        let kept = claimants.iter().map(|(id, run)| (*id, run.kept));
        let begun =
            claimants.iter().filter(|(id, _)| self.is_able(*id, slice, cluster)).map(|(id, run)| (*id, run.begun));
        for (id, claimed) in kept.chain(begun).collect::<Vec<_>>() {
            let is_own_audit = self.phase == Phase::Auditing && !self.is_able(id, slice, cluster);
            if !(claimed & rest).is_empty() && !is_own_audit {
                let (urgent, filler) = self.asked_of(id, slice, cluster);
                self.ask(id, slice, urgent | (claimed & rest), filler, cluster);
                rest = rest - claimed;
            }
        }
    }

    /// The worker to do `pieces` alone: the slice's own while all is well, or else the least doubted and soonest done.
    fn choose(&self, slice: SliceId, pieces: Pieces, cluster: &Cluster) -> Option<WorkerId> {
        let slot = &self.slots[slice as usize];
        let is_able = |id: &WorkerId| self.is_able(*id, slice, cluster);
        let best = |workers: &mut dyn Iterator<Item = WorkerId>| {
            let timed = workers.filter(is_able).map(|id| (id, self.lane(id, slice, 1.0, cluster).finish(pieces)));
            timed.min_by(|a, b| slot.doubts(a.0).cmp(&slot.doubts(b.0)).then(a.1.total_cmp(&b.1))).map(|(id, _)| id)
        };
        let is_fresh = slot.runners.is_empty() && !slot.has_lost_worker;
        let usual = match slot.runners[..] {
            [] => cluster.placement.primaries[slice as usize].filter(is_able).filter(|_| is_fresh),
            [runner] => Some(runner).filter(is_able),
            _ => best(&mut slot.runners.iter().copied()),
        };
        // An audit needs no key, so if no holder can do it anybody may.
        let anybody = || (self.phase == Phase::Auditing).then(|| best(&mut cluster.ids())).flatten();
        usual.filter(|&id| slot.doubts(id) == 0).or_else(|| best(&mut cluster.holders(slice))).or_else(anybody)
    }

    fn add_run<'a>(&mut self, id: WorkerId, slice: SliceId, cluster: &'a mut Cluster) -> &'a mut Run {
        let slot = &mut self.slots[slice as usize];
        slot.runners.push(id);
        let (serial, none) = (cluster.next_serial(), Pieces::NONE);
        let worker = &mut cluster[id];
        if !worker.jobs.contains(&self.job) {
            worker.jobs.push(self.job);
        }
        let readiness = Readiness::default();
        worker.runs.push_mut(Run {
            id: slot.id,
            rank: self.rank,
            serial,
            urgent: none,
            filler: none,
            kept: none,
            begun: none,
            delivered: none,
            readiness,
        })
    }
}
