//! The order in which one queue's uploads were sealed at this coordinator, which is the order of their ids.
//!
//! A leader admits an upload, and a standby passes its seal on, only once every earlier one is saved or refused.
//!
//! An upload that names its id takes no place here. Its id says where it goes, and it may wait for one that ends later.

use std::collections::BTreeSet;

use tokio::sync::watch;

/// The numbers of the sealed uploads that are not done with. A later seal has a higher number.
#[derive(Default)]
pub(crate) struct Line(watch::Sender<BTreeSet<u64>>);

/// An upload is in the line until this is dropped.
pub(crate) struct Place {
    line: Line,
    number: u64,
}

impl Line {
    pub fn join(&self) -> Place {
        let mut number = 0;
        self.0.send_modify(|numbers| {
            number = numbers.last().map_or(0, |last| last + 1);
            numbers.insert(number);
        });
        Place { line: Line(self.0.clone()), number }
    }
}

impl Place {
    /// Waits until every earlier upload has left the line.
    pub fn wait_for_earlier(&self) -> impl Future<Output = ()> + use<> {
        let (mut line, number) = (self.line.0.subscribe(), self.number);
        async move { _ = line.wait_for(|numbers| numbers.range(..number).next().is_none()).await }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.line.0.send_modify(|numbers| _ = numbers.remove(&self.number));
    }
}
