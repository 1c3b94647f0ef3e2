//! The order in which one queue's uploads were sealed at this coordinator.

use std::time::Instant;

use tokio::sync::watch;

/// The time of the seal of each upload that has no answer yet.
#[derive(Default)]
pub(crate) struct Line(watch::Sender<Vec<Instant>>);

/// An upload is in the line until this is dropped.
pub(crate) struct Place<'a> {
    line: &'a Line,
    sealed_at: Instant,
}

impl Line {
    pub fn join(&self, sealed_at: Instant) -> Place<'_> {
        self.0.send_modify(|seals| seals.push(sealed_at));
        Place { line: self, sealed_at }
    }

    /// Waits until every upload that was sealed before this time has its answer.
    pub async fn wait_for_earlier(&self, sealed_at: Instant) {
        let _ = self.0.subscribe().wait_for(|seals| seals.iter().all(|&other| other >= sealed_at)).await;
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.line.0.send_modify(|seals| {
            if let Some(index) = seals.iter().position(|&at| at == self.sealed_at) {
                seals.swap_remove(index);
            }
        });
    }
}
