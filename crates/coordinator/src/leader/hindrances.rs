//! The reasons to refuse a batch that the scheduler cannot see: those of the ledger, and of this coordinator's keys.

use tutti_api::Queue;
use tutti_ledger::View;
use tutti_records::QueueName;

use super::Leader;

/// One look at a leader, for any number of queues.
pub(crate) struct Hindrances<'a> {
    leader: &'a Leader,
    pub view: View,
    /// Why this leader cannot save any queue's batches.
    pub obstacle: Option<String>,
}

impl Leader {
    pub fn hindrances(&self) -> Hindrances<'_> {
        let trouble = self.context.ledger.health().trouble;
        let obstacle = trouble.map(|why| format!("the leader cannot save batches: {why}"));
        Hindrances { leader: self, view: self.term.view(), obstacle }
    }
}

impl Hindrances<'_> {
    /// The ledger's own words can name any queue, so a token for one queue is not given them.
    pub fn for_scope(self, scope: Option<&QueueName>) -> Self {
        let discreet = |why| if scope.is_some() { "the leader cannot save batches now".into() } else { why };
        Hindrances { obstacle: self.obstacle.map(discreet), ..self }
    }

    /// Adds to the scheduler's view of a queue what the scheduler does not know.
    pub fn complete(&self, queue: &mut Queue) {
        let (leader, state) = (self.leader, self.view.state());
        let sets = state.queue(&queue.name).map(|record| &record.sets);
        let unusable = sets.and_then(|sets| match leader.context.keyring.get(&sets[sets.current])? {
            Ok(keys) => keys.flaw.clone(),
            Err(unopened) => Some(unopened.to_string()),
        });
        for why in leader.why_no_room(state, &queue.name).into_iter().chain(self.obstacle.clone()).chain(unusable) {
            queue.admitting = false;
            queue.problems.push(why);
        }
        // The ids that a restore skipped may lie behind the batches that wait.
        if !state.restores().is_empty() {
            queue.last_accepted = queue.last_accepted.max(state.progress(&queue.name).last_accepted);
        }
    }

    /// What is wrong with a queue's bodies, its room in the ledger, its keys, or its checks.
    pub fn problems(&self, queue: &str) -> Vec<String> {
        let (leader, state) = (self.leader, self.view.state());
        let mut problems = leader.lost_body_problems(queue);
        problems.extend(self.obstacle.clone().into_iter().chain(leader.why_no_room(state, queue)));
        let sets = state.queue(queue).into_iter().map(|record| &record.sets);
        for set in sets.flat_map(|sets| sets.in_service().map(move |index| &sets[index])) {
            match leader.context.keyring.get(set) {
                Some(Ok(keys)) => {
                    problems.extend(keys.flaw.clone().into_iter().chain(keys.splitters.problem()));
                    problems.extend(keys.checker.problem().into_iter().chain(keys.store.problems()));
                }
                Some(Err(unopened)) => problems.push(unopened.to_string()),
                None => {}
            }
        }
        problems
    }
}
