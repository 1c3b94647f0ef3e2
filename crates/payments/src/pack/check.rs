//! The packer's judgement of payments, before any of them is in the batch.

use super::Packer;
use crate::{Invalid, Overlay, PackError, Packable};

/// What is known of some payments' signatures.
pub(super) enum Signatures {
    Unknown,
    Good,
}

impl<R: Packable> Packer<'_, R> {
    /// Completes the payments, and finds the first that is invalid, unless the packer is unchecked.
    pub(super) fn check(
        &self,
        payments: &[R::Operation],
        signatures: Signatures,
    ) -> Result<Vec<R::Operation>, PackError> {
        if payments.len() > self.room() {
            let slots = u64::from(self.slots()) + payments.len() as u64;
            return Err(PackError::Full { slots, capacity: self.slots_max });
        }
        self.state.read_ahead(payments);
        let mut overlay = Overlay::new(self.state);
        self.pending.iter().for_each(|payment| overlay.apply(payment));
        let (mut funded, mut unfunded) = (Vec::with_capacity(payments.len()), None);
        for &payment in payments {
            let payment = R::complete(payment, &overlay);
            if !self.unchecked
                && let Err(why) = self.check_funds(&payment, &overlay)
            {
                unfunded = Some((funded.len(), why));
                break;
            }
            funded.push((payment, overlay.leaf(R::accounts(&payment)[0]).unwrap_or_default()));
            overlay.apply(&payment);
        }
        if !self.unchecked {
            let verdicts = match signatures {
                Signatures::Unknown => R::verify_all(self.state.domain, &funded),
                Signatures::Good => Vec::new(),
            };
            let unsigned = verdicts.into_iter().enumerate().find_map(|(index, verdict)| Some((index, verdict.err()?)));
            if let Some((index, why)) = unsigned.or(unfunded) {
                return Err(PackError::Invalid { index: self.payments() + index, why });
            }
            if payments.iter().filter_map(R::bridge_words).count() > self.bridge_room() {
                return Err(PackError::BridgeFull);
            }
        }
        Ok(funded.into_iter().map(|(payment, _)| payment).collect())
    }

    /// Applies every rule but the signature's.
    fn check_funds(&self, payment: &R::Operation, overlay: &Overlay<R>) -> Result<(), Invalid> {
        overlay.judge(payment)?;
        self.notes.as_ref().map_or(Ok(()), |notes| notes.cut().check(R::accounts(payment)))
    }
}
