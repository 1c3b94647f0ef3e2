//! Helping the slices that will hold up the round.
//!
//! Several times a beat the leader works out when each slice will be done. The last ones get their pieces dealt out
//! again among their workers and one more, if that brings the end of the round nearer. Help for a worker that is
//! merely at the slow end of normal is rationed, since on a crowded host everybody looks like that by turns.

use tutti_work::{Pieces, SliceId};

use super::{Phase, Proof};
use crate::cluster::{Cluster, Lane, WorkerId};
use crate::{Cause, cost};

/// A new plan must save this many beats, and this share of the time left.
const GAIN_BEATS_MIN: f32 = 0.5;
const GAIN_SHARE_MIN: f32 = 0.1;

/// When a slice will be done, in beats from now, and how slow its last worker is.
#[derive(Clone, Copy, Debug)]
struct Forecast {
    slice: SliceId,
    finish: f32,
    slowness: f32,
}

/// A way to share out a slice's missing pieces.
#[derive(Debug)]
struct Plan {
    shares: Vec<(WorkerId, Pieces)>,
    finish: f32,
    /// The work that it adds to what the round needs.
    overhead: f32,
}

impl Proof {
    /// Looks for slices that are behind their peers, and gets them help.
    pub fn review(&mut self, cluster: &mut Cluster) {
        if self.phase != Phase::Collecting || self.open == 0 || cluster.pace.msm_seconds().is_none() {
            return;
        }
        let mut forecasts: Vec<_> = self.slices().filter_map(|slice| self.forecast(slice, cluster)).collect();
        let (mut bound, crowd) = self.par(&forecasts);
        forecasts.retain(|forecast| forecast.finish > bound + GAIN_BEATS_MIN);
        forecasts.sort_by(|a, b| b.finish.total_cmp(&a.finish));
        for forecast in forecasts {
            // The round cannot end before `bound` whatever is done for this slice.
            if forecast.finish <= bound + GAIN_BEATS_MIN {
                break;
            }
            bound = bound.max(self.help(forecast, crowd, cluster));
        }
    }

    /// The duplicate work that went on slices whose workers are all still there.
    pub fn waste(&self, cluster: &Cluster) -> f32 {
        // This leader saw only what was left of each slice, so more than a peer's work does not mean work done twice.
        if self.is_inherited {
            return 0.0;
        }
        let due = self.work_due(cluster);
        let is_calm = |&slice: &SliceId| !matches!(self.trouble(slice, cluster), Some(Cause::Lost | Cause::Silent));
        self.slices().filter(is_calm).map(|slice| (self.slots[slice as usize].work - due).max(0.0)).sum()
    }

    /// What is wrong with a slice, if it is more than being at the slow end of normal.
    pub(super) fn trouble(&self, slice: SliceId, cluster: &Cluster) -> Option<Cause> {
        let slot = &self.slots[slice as usize];
        if slot.runners.iter().any(|&id| !cluster[id].is_responsive()) {
            Some(Cause::Silent)
        } else if slot.has_lost_worker {
            Some(Cause::Lost)
        } else {
            slot.is_rescued.then_some(Cause::Slow)
        }
    }

    /// When a typical slice will be done, and how much slower than usual its worker is.
    fn par(&self, forecasts: &[Forecast]) -> (f32, f32) {
        let middle = |value: fn(&Forecast) -> f32, done: f32| {
            let mut values: Vec<f32> = forecasts.iter().map(value).collect();
            values.resize(values.len() + self.slots.len() - self.open, done);
            // With fewer than three slices there are no peers, and history is the only judge.
            if values.len() < 3 {
                return done;
            }
            // The lower third, so that there are still sound peers when half of them stall.
            let index = values.len() / 3;
            values.select_nth_unstable_by(index, f32::total_cmp).1.max(done)
        };
        (middle(|forecast| forecast.finish, 0.0), middle(|forecast| forecast.slowness, 1.0))
    }

    /// Nothing, if the slice is done or has a piece that nobody can work on.
    fn forecast(&self, slice: SliceId, cluster: &Cluster) -> Option<Forecast> {
        let owed = self.owed(slice, cluster);
        if owed.is_empty() {
            return None;
        }
        let mut soonest = [Forecast { slice, finish: f32::INFINITY, slowness: 1.0 }; 12];
        for &worker in self.slots[slice as usize].runners.iter().filter(|&&id| cluster[id].is_responsive()) {
            let mut lane = self.lane(worker, slice, 1.0, cluster);
            for piece in self.asked_of(worker, slice, cluster).0.iter() {
                let finish = lane.push(piece);
                if finish < soonest[piece as usize].finish {
                    soonest[piece as usize] = Forecast { slice, finish, slowness: lane.slowness };
                }
            }
        }
        let last = owed.iter().map(|piece| soonest[piece as usize]).max_by(|a, b| a.finish.total_cmp(&b.finish));
        last.filter(|forecast| forecast.finish.is_finite())
    }

    /// Takes the best plan that is worth its cost, if there is one, and returns when the slice will be done.
    fn help(&mut self, forecast: Forecast, crowd: f32, cluster: &mut Cluster) -> f32 {
        let slice = forecast.slice;
        let slot = &self.slots[slice as usize];
        let is_crawling = forecast.slowness >= cluster.allowance.crawling() * crowd;
        // A disputed slice stays with one worker, so that a second wrong reply has one author.
        if !slot.doubted.is_empty() && !is_crawling {
            return forecast.finish;
        }
        let trouble = self.trouble(slice, cluster);
        let is_rescue = trouble.is_none() && is_crawling && cluster.allowance.has_rescue();
        let is_free = trouble.is_some() || is_rescue;
        let finish_max = forecast.finish - GAIN_BEATS_MIN.max(GAIN_SHARE_MIN * forecast.finish);
        let plans = self.plans(slice, crowd, cluster).into_iter();
        let worthwhile =
            plans.filter(|plan| plan.finish <= finish_max && (is_free || cluster.allowance.covers(plan.overhead)));
        let score = |plan: &Plan| plan.finish + plan.overhead / 20.0;
        let Some(plan) = worthwhile.min_by(|a, b| score(a).total_cmp(&score(b))) else { return forecast.finish };
        if is_rescue {
            cluster.allowance.spend_rescue();
            self.slots[slice as usize].is_rescued = true;
        } else if !is_free {
            cluster.allowance.spend(plan.overhead);
        }
        let cause = trouble.unwrap_or(Cause::Slow);
        for &(worker, share) in &plan.shares {
            self.reassign(worker, slice, share, cause, cluster);
        }
        plan.finish
    }

    /// The slice's pieces dealt among those who are working on it, with each worker that could join them.
    fn plans(&self, slice: SliceId, crowd: f32, cluster: &Cluster) -> Vec<Plan> {
        let able = cluster.holders(slice).filter(|&id| self.is_able(id, slice, cluster));
        let lanes = able.map(|id| (id, self.lane(id, slice, crowd, cluster)));
        let (team, others): (Vec<_>, Vec<_>) =
            lanes.partition(|&(id, _)| !self.asked_of(id, slice, cluster).0.is_empty());
        let (owed, sharers_max) = (self.owed(slice, cluster), cluster.config.tactics.sharers_max);
        let joined = others.iter().map(|&other| {
            let mut plan = deal(owed, team.iter().copied().chain([other]).collect(), sharers_max);
            let (_, share) = plan.shares[team.len()];
            plan.overhead = other.1.work(share) - share.iter().map(cost::own).sum::<f32>();
            plan
        });
        joined.chain((team.len() > 1).then(|| deal(owed, team.clone(), sharers_max))).collect()
    }

    /// Gives a worker its share. It also keeps the piece in its hands, which it may yet finish first.
    fn reassign(&mut self, worker: WorkerId, slice: SliceId, share: Pieces, cause: Cause, cluster: &mut Cluster) {
        let (urgent, filler) = self.asked_of(worker, slice, cluster);
        let wanted = urgent.iter().next().map_or(share, |in_hand| share | in_hand);
        if wanted != urgent {
            self.ask(worker, slice, wanted, filler, cluster);
            if urgent.is_empty() {
                self.note_stand_in(worker, slice, share, cause, cluster);
            }
        }
    }
}

/// Gives each piece in turn to the worker that would have it done soonest.
fn deal(pieces: Pieces, mut lanes: Vec<(WorkerId, Lane)>, sharers_max: usize) -> Plan {
    let mut plan =
        Plan { shares: lanes.iter().map(|&(id, _)| (id, Pieces::NONE)).collect(), finish: 0.0, overhead: 0.0 };
    for piece in pieces.iter() {
        let has_room = plan.shares.iter().filter(|(_, share)| !share.is_empty()).count() < sharers_max;
        let open = (0..lanes.len()).filter(|&index| has_room || !plan.shares[index].1.is_empty());
        // Where nobody can share, the one who takes the first piece takes all.
        let finish = |index: usize| lanes[index].1.finish(if sharers_max == 1 { pieces } else { piece.into() });
        let Some(index) = open.min_by(|&a, &b| finish(a).total_cmp(&finish(b))) else { break };
        plan.shares[index].1 = plan.shares[index].1 | piece;
        plan.finish = plan.finish.max(lanes[index].1.push(piece));
    }
    plan
}
