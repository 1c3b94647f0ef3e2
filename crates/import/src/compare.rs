//! Checking the new ledger, as a coordinator will read it, against a second conversion of the old data.

use bytes::Bytes;
use tutti_ledger::View;
use tutti_records::{BatchId, BodyRef, Earlier, Edit, Seed, State, Subject, apply};

use crate::convert::Sink;
use crate::error::{Error, Result};

/// How many outcomes and idempotency keys are looked up at once. An outcome has a few kB, and at most 256 KiB.
const SUBJECTS_MAX: usize = 1024;

pub struct Comparison {
    view: View,
    state: State,
    /// The edits that have yet to be looked up.
    expected: Earlier,
}

impl Comparison {
    pub fn new(view: View, start: &Edit) -> Self {
        let mut state = State::default();
        apply(&mut state, start);
        Self { view, state, expected: Earlier::default() }
    }

    /// Call this after the last edit.
    pub async fn finish(mut self) -> Result<State> {
        self.look_up().await?;
        (self.state == *self.view.state()).then_some(self.state).ok_or_else(|| Error::Differs("the state".into()))
    }

    async fn look_up(&mut self) -> Result<()> {
        let expected = std::mem::take(&mut self.expected).0;
        let found = self.view.earlier(expected.keys().cloned().collect()).await?.0;
        match expected.iter().find(|(subject, edit)| found.get(subject) != Some(edit)) {
            None => Ok(()),
            Some((Subject::Key { queue, .. }, _)) => Err(Error::Differs(format!("an idempotency key of `{queue}`"))),
            Some((Subject::Accepted { queue, id } | Subject::Outcome { queue, id }, _)) => Err(differs(queue, *id)),
        }
    }
}

impl Sink for Comparison {
    async fn edit(&mut self, edit: Edit) -> Result<()> {
        apply(&mut self.state, &edit);
        self.expected.note(&edit);
        if self.expected.0.len() >= SUBJECTS_MAX { self.look_up().await } else { Ok(()) }
    }

    async fn body(&mut self, queue: &str, id: BatchId, body: Bytes, seed: Seed) -> Result<BodyRef> {
        let place = self.view.state().body(queue, id).ok_or_else(|| differs(queue, id))?;
        (self.view.body(queue, id).await? == (body, seed)).then_some(place).ok_or_else(|| differs(queue, id))
    }
}

fn differs(queue: &str, id: BatchId) -> Error {
    Error::Differs(format!("batch {id} of `{queue}`"))
}
