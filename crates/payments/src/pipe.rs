//! Packing payments as they come down a pipe.

use std::io::Read;
use std::sync::mpsc::{Receiver, sync_channel};

use crate::{Payment, PaymentField, json};

/// How many payments may have been read and not yet packed.
const PAYMENTS_WAITING_MAX: usize = 4096;

/// Payments that a thread of its own reads, so that packing never waits for a line while there is other work.
pub(crate) struct Arrivals<F>(Receiver<serde_json::Result<Payment<F>>>);

impl<F: PaymentField> Arrivals<F> {
    pub fn new(pipe: Box<dyn Read + Send>) -> Self {
        let (sender, receiver) = sync_channel(PAYMENTS_WAITING_MAX);
        std::thread::spawn(move || {
            let read = json::each_payment(pipe, |payment| sender.send(Ok(payment)).is_ok());
            if let Err(error) = read {
                let _ = sender.send(Err(error));
            }
        });
        Arrivals(receiver)
    }
}

/// Gives all the payments that have come, so that they are checked on all cores.
impl<F> Iterator for Arrivals<F> {
    type Item = serde_json::Result<Vec<Payment<F>>>;

    fn next(&mut self) -> Option<Self::Item> {
        let first = self.0.recv().ok()?;
        Some([first].into_iter().chain(self.0.try_iter().take(PAYMENTS_WAITING_MAX)).collect())
    }
}
