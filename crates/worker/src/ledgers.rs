//! Which ledger to serve, if the coordinators do not all keep the same one.
//!
//! Every ledger gives out the ids 1, 2, 3 and so on. If workers served two, two batches would get one id. So a worker serves
//! the ledger that most of its coordinators last named. A coordinator that is down still counts, so no other ledger takes
//! the place of one that is only stopped.

use std::collections::BTreeMap;

use tutti_protocol::LedgerId;

/// The ledger that each of the worker's coordinators last named, by the coordinator's address.
pub(crate) struct Ledgers(BTreeMap<String, Option<LedgerId>>);

impl Ledgers {
    pub fn new(addresses: &[String]) -> Self {
        Ledgers(addresses.iter().map(|address| (address.clone(), None)).collect())
    }

    pub fn note(&mut self, address: &str, ledger: LedgerId) {
        *self.0.get_mut(address).expect("the worker dials only the coordinators in its list") = Some(ledger);
    }

    /// Whether the worker may follow the coordinator at `address`.
    pub fn is_served(&self, address: &str) -> bool {
        let own = self.0[address];
        own.is_some() && 2 * self.0.values().filter(|&&ledger| ledger == own).count() > self.0.len()
    }

    /// Whether the worker serves another ledger than the one that the coordinator at `address` has named.
    pub fn serves_another_than(&self, address: &str) -> bool {
        self.0[address].is_some() && !self.is_served(address) && self.0.keys().any(|other| self.is_served(other))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADDRESSES: [&str; 3] = ["a", "b", "c"];

    /// The coordinators that are served once these have named these ledgers, in this order.
    fn served(named: &[(&str, u64)]) -> String {
        let mut ledgers = Ledgers::new(&ADDRESSES.map(String::from));
        for &(address, made_ms) in named {
            ledgers.note(address, LedgerId { made_ms, random: 0 });
        }
        ADDRESSES.into_iter().filter(|address| ledgers.is_served(address)).collect()
    }

    #[test]
    fn only_the_ledger_of_most_coordinators_is_served() {
        assert_eq!(served(&[]), "");
        assert_eq!(served(&[("c", 1)]), "");
        assert_eq!(served(&[("c", 1), ("a", 2)]), "");
        assert_eq!(served(&[("c", 1), ("a", 2), ("b", 3)]), "");
        assert_eq!(served(&[("c", 1), ("a", 1)]), "ac");
        assert_eq!(served(&[("c", 1), ("a", 2), ("b", 2)]), "ab");
    }

    #[test]
    fn a_new_ledger_is_served_once_most_coordinators_have_gone_over() {
        let before = [("a", 1), ("b", 1), ("c", 1), ("a", 2)];
        assert_eq!(served(&before), "bc");
        assert_eq!(served(&[&before[..], &[("b", 2)]].concat()), "ab");
    }
}
