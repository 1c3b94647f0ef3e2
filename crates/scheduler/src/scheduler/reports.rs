//! What the leader does with each kind of report. Nothing in one is trusted to be in range or in order.

use tutti_work::Piece;

use super::Scheduler;
use crate::cluster::WorkerId;
use crate::{Hello, Order, Progress, Report, RunId, Tag};

/// Reports of progress beyond this are ignored until a piece comes, so that one worker cannot set the cluster's pace.
const MARKS_BETWEEN_PIECES_MAX: u32 = 40;

impl Scheduler {
    pub(super) fn take_report(&mut self, id: WorkerId, report: Report) {
        let beat = self.beat();
        if self.cluster.hear(id, &report, beat) {
            self.tick_soon();
        }
        match report {
            Report::Hello(hello) => self.take_hello(id, &hello),
            _ if !self.cluster[id].greeted => {}
            _ if report.is_oversized() => self.convict(id, "its report was longer than any can be".into()),
            Report::Here | Report::Echo(_) => {}
            Report::Mark(_) if self.cluster[id].marks >= MARKS_BETWEEN_PIECES_MAX => {}
            Report::Mark(progress) => {
                self.cluster[id].marks += 1;
                if let Some(run) = self.take_progress(id, &progress) {
                    self.with_proof(run.job, |proof, cluster| proof.take_mark(id, run.slice, &progress, cluster));
                }
            }
            Report::Piece { progress, bytes, usage } => {
                let Some(run) = self.take_progress(id, &progress) else { return };
                self.cluster.note_delivery(id, run, progress.piece);
                self.with_proof(run.job, |proof, cluster| {
                    if let Some(usage) = usage {
                        cluster[id].usage = usage;
                        proof.take_usage(usage);
                    }
                    proof.take_piece(id, run.slice, &progress, bytes, cluster);
                });
            }
            Report::Refused { tag, .. } => {
                if let Some(run) = self.find_run(id, Piece::A, tag) {
                    self.with_proof(run.job, |proof, cluster| proof.take_refusal(id, run.slice, cluster));
                }
            }
            Report::Failed => self.convict(id, "its prover failed".into()),
            Report::KeyHeld(slice) => self.cluster.set_held(id, slice, true),
            Report::KeyLost(slice) if slice < self.cluster.config.slices => {
                self.cluster.set_held(id, slice, false);
                self.proofs.iter_mut().for_each(|proof| proof.withdraw(id, slice, &mut self.cluster));
                self.tick_soon();
            }
            Report::KeyLost(_) => {}
            Report::Draining => self.drain(id),
        }
    }

    /// A hello replaces all that was believed of the worker.
    fn take_hello(&mut self, id: WorkerId, hello: &Hello) {
        self.take_runs_from(id);
        self.cluster.greet(id, hello);
        if self.cluster[id].quarantined_until.is_some() {
            return;
        }
        for &claim in &hello.runs {
            let job = claim.run.job;
            if !self.jobs.iter().any(|known| known.key == job) {
                self.cluster.send(id, Order::Forget(job));
                continue;
            }
            if !self.cluster[id].jobs.contains(&job) {
                self.cluster[id].jobs.push(job);
            }
            match self.proofs.iter_mut().find(|proof| proof.job == job) {
                Some(proof) => proof.adopt(id, claim, &mut self.cluster),
                None => self.cluster[id].claims.push(claim),
            }
            if self.is_finished(job) {
                self.shelve(id, job);
            }
        }
    }

    /// Learns the worker's pace from a report, and finds the run that it is about unless it is stale.
    fn take_progress(&mut self, id: WorkerId, progress: &Progress) -> Option<RunId> {
        let cluster = &mut self.cluster;
        let worker = &mut cluster.workers[id.0 as usize];
        worker.progress_at = cluster.now;
        cluster.pace.observe(progress, &mut worker.slowness);
        self.tick_at = self.tick_at.min(self.cluster.now + self.tick_gap());
        self.find_run(id, progress.piece, progress.tag)
    }

    fn find_run(&self, id: WorkerId, piece: Piece, tag: Tag) -> Option<RunId> {
        let is_meant =
            |run: &RunId| self.proofs.iter().any(|proof| proof.job == run.job && proof.expects(run.slice, piece, tag));
        self.cluster[id].runs.iter().map(|run| run.id).find(is_meant)
    }
}
