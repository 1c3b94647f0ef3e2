//! Packing payments as they come down a pipe.

use std::io::Read;
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::Duration;

use tutti_files::Ending;

use crate::Packable;
use crate::operations::each_payment;

/// How many payments may have been read and not yet packed.
const PAYMENTS_WAITING_MAX: usize = 4096;
/// How long a payment waits for others, so that a trickle, too, fills the vector lanes. The pipe's end cuts the wait short.
const GATHERING_TIME: Duration = Duration::from_millis(200);
/// Enough payments end the wait too: half of those that still fit, within these bounds. Many at once cost less each,
/// and few leave less work between the last payment and the seal.
const PAYMENTS_ENOUGH_MIN: usize = 128;
const PAYMENTS_ENOUGH_MAX: usize = 1024;

/// Payments that a thread of its own reads, so that packing never waits for a line while there is other work.
pub(crate) struct Arrivals<R: Packable> {
    payments: Receiver<serde_json::Result<R::Operation>>,
    /// Rings whenever enough payments have come, and is closed at the pipe's end.
    bell: Receiver<()>,
}

impl<R: Packable> Arrivals<R> {
    pub fn new(pipe: Box<dyn Read + Send>, ending: Ending, mut room: usize) -> Self {
        let ((sender, payments), (ringer, bell)) = (sync_channel(PAYMENTS_WAITING_MAX), sync_channel(1));
        std::thread::spawn(move || {
            let mut count = 0;
            let read = each_payment::<R>(pipe, ending, |payment| {
                let is_wanted = sender.send(Ok(payment)).is_ok();
                count += 1;
                if count == (room / 2).clamp(PAYMENTS_ENOUGH_MIN, PAYMENTS_ENOUGH_MAX) {
                    (room, count) = (room.saturating_sub(count), 0);
                    let _ = ringer.try_send(());
                }
                is_wanted
            });
            if let Err(error) = read {
                let _ = sender.send(Err(error));
            }
        });
        Arrivals { payments, bell }
    }
}

/// Gives all the payments that have come, so that they are checked together.
impl<R: Packable> Iterator for Arrivals<R> {
    type Item = serde_json::Result<Vec<R::Operation>>;

    fn next(&mut self) -> Option<Self::Item> {
        let first = self.payments.recv().ok()?;
        let _ = self.bell.recv_timeout(GATHERING_TIME);
        Some([first].into_iter().chain(self.payments.try_iter().take(PAYMENTS_WAITING_MAX)).collect())
    }
}
