//! How a coordinator's process opens its ledger, and keeps it compared with the archive, as the real daemon does.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use tutti_ledger::objects::Objects;
use tutti_ledger::store::Store;
use tutti_ledger::{Archive, Error, Ledger, Options, WithoutArchive};

use super::{Step, World};
use crate::wall_clock::options;
use crate::{Defect, model};

const PROGRESS_PERIOD: Duration = Duration::from_millis(250);

impl World<'_> {
    pub(super) fn open_ledger(&self, store: Arc<dyn Store>, objects: Arc<dyn Objects>) -> Ledger {
        let is_lone = self.scenario.coordinators == 1;
        let takeover_after = options().takeover_after.filter(|_| !is_lone);
        let ledger = Ledger::new(store, Options { chunk_bytes: 128, takeover_after, ..options() });
        if self.scenario.archive.is_none() || self.scenario.defect == Some(Defect::NoArchive) {
            return ledger;
        }
        let archive = Archive::new(
            objects,
            "of the simulator",
            |_| "lost, which the referee refuses".into(),
            |_| unreachable!("no operator names last ids"),
        );
        let choice = if self.serves_on() { WithoutArchive::Serve } else { WithoutArchive::Refuse };
        if is_lone { ledger.alone() } else { ledger }
            .when_without_archive(choice)
            .awaiting_declaration()
            .with_archive(archive)
    }

    /// Whether the ledger goes on while its archive fails.
    pub(super) fn serves_on(&self) -> bool {
        self.scenario.coordinators > 1 && self.scenario.archive.is_some_and(|archive| archive.serves_on)
    }

    /// Binds the ledger, says when that has first succeeded, and then reads its progress for as long as the process lives.
    pub(super) fn watch_ledger(&mut self, index: usize) {
        let (ledger, post, coordinator) = (self.ledger_of(index), self.post.clone(), &mut self.coordinators[index]);
        let mut bound = Some(Step::Coordinator(index, coordinator.term, super::coordinator::News::Bound));
        coordinator.watching.spawn(async move {
            let mut must_bind = true;
            loop {
                let read =
                    if must_bind { ledger.bind(model::KEY).await } else { ledger.all_progress().await.map(drop) };
                must_bind = read.is_err();
                let step = match read {
                    Ok(()) => bound.take(),
                    Err(Error::WentBack(halt)) => Some(Step::Halted(halt.why)),
                    Err(_) => None,
                };
                step.into_iter().for_each(|step| _ = post.send(step));
                sleep(PROGRESS_PERIOD).await;
            }
        });
    }
}
