//! Dividing what a worker has written to its socket among its reports, so that each batch is charged for its own.
//!
//! One packet may carry the reports of many batches, as when a new leader asks for all the replies that a worker has kept.

use tutti_protocol::Report;

/// What TLS adds to a record. A report brings at most one.
const RECORD_BYTES: u64 = 22;

/// The bytes that have been read from one link's socket, and are not charged to a report yet.
#[derive(Default)]
pub(crate) struct Uncharged(u64);

impl Uncharged {
    /// Each of `reports` has its frame's size, and gets a share of the rest of what was `read`. The socket is read ahead of the
    /// frames, so all beyond TLS's own bytes is kept for the reports to come.
    pub fn charge(&mut self, read: u64, reports: &mut [(Report, u64)]) {
        self.0 = (self.0 + read).saturating_sub(reports.iter().map(|(_, bytes)| bytes).sum());
        for (left, (_, bytes)) in (1..=reports.len() as u64).rev().zip(reports) {
            let share = RECORD_BYTES.min(self.0.div_ceil(left));
            (*bytes, self.0) = (*bytes + share, self.0 - share);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn charged(uncharged: &mut Uncharged, read: u64, frames: &[u64]) -> Vec<u64> {
        let mut reports = Vec::from_iter(frames.iter().map(|&bytes| (Report::Draining, bytes)));
        uncharged.charge(read, &mut reports);
        reports.into_iter().map(|(_, bytes)| bytes).collect()
    }

    #[test]
    fn a_report_is_not_charged_for_the_others_in_its_packet() {
        let uncharged = &mut Uncharged::default();
        assert_eq!(charged(uncharged, 62, &[40]), [62]);
        assert_eq!(charged(uncharged, 1022, &[100, 400, 500]), [108, 407, 507]);
        // One record of 10,000 bytes is decoded in two turns.
        assert_eq!(charged(uncharged, 10_022, &[100]), [122]);
        assert_eq!(charged(uncharged, 0, &[4900, 5000]), [4900, 5000]);
    }
}
