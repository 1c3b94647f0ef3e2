//! Which ledger to serve, if the coordinators do not all keep the same one.
//!
//! Every ledger gives out the ids 1, 2, 3 and so on. If workers served two, at once or in turn, two batches would get
//! one id. So all workers make the same choice, whatever the order in which they list or reach the coordinators:
//!
//! 1. A replicated ledger comes before an embedded one. Then one that has given out ids comes before an unused one, an
//!    older one before a newer, and a later restore of one ledger before an earlier.
//! 2. A coordinator that is down still counts with the ledger that it last named, so no other takes that one's place.
//! 3. An embedded ledger is served only once every coordinator has named its own. A replicated one waits only until the
//!    ledgers of most coordinators are known. Each coordinator says how many keep its own, so one of three is enough. A
//!    restored ledger does not wait, since it has forgotten its coordinators, and the disaster may have taken most of them.
//! 4. The first ledger may itself be the stray one, such as a trial restore. So no ledger is served while as many coordinators
//!    keep another replicated one that has given out ids. Counting only ever stops the service: workers remember different
//!    things of dead coordinators, so by choosing the larger side they could serve two ledgers. A ledger whose coordinators are
//!    all down does not stop a later restore.
//! 5. A restore from an archive alone is the same ledger in another *store*, and nothing says which store is the later.
//!    So while linked coordinators name two stores, one is served only if most of the list are linked and name it. Dead
//!    coordinators have no say here, so they stop no real restore, and no two workers find different majorities.
//!
//! A ledger that was replaced must not hold the workers for ever. So rule 2 no longer holds for one that a coordinator has
//! left for a later restore, or for the ledger that most name. Any other move may be a mistake. Nor does the rule hold for a
//! coordinator whose authority is no longer trusted.
//!
//! A restore with no backup makes a newer ledger, and a paused coordinator seems to keep the old one. So a replicated ledger
//! that most of the coordinators name also comes before any whose last restore, if it has had one, was earlier.
//! With fewer than most, a coordinator that still names the old ledger must answer a new call, or it counts as down.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tutti_protocol::{LedgerConflict, LedgerIdentity};

/// What the worker knows of each of its coordinators' ledgers, by the coordinator's address.
pub(crate) struct Ledgers(BTreeMap<String, Coordinator>);

#[derive(Default)]
struct Coordinator {
    /// The ledger that it named last.
    ledger: Option<LedgerIdentity>,
    /// Whether it has said that this ledger has given out no id.
    is_unused: bool,
    /// The most coordinators that it has said keep that ledger.
    keepers: usize,
    /// The store that it has named for that ledger, on a link that is still open. The release before names none.
    store: Option<u64>,
    /// The one that it named before that, and the earlier ones that others still name.
    replaced: Vec<LedgerIdentity>,
    /// Whether TLS has failed with it. It is then another cluster's, whatever its ledger.
    is_foreign: bool,
    /// Whether it has named a ledger on a link that is still open.
    is_linked: bool,
    /// What it has been told on that link.
    told: Option<LedgerConflict>,
}

impl Ledgers {
    pub fn new(addresses: &[String]) -> Self {
        Ledgers(addresses.iter().map(|address| (address.clone(), Coordinator::default())).collect())
    }

    /// Notes that the coordinator at `address` keeps `ledger`.
    pub fn note_ledger(&mut self, address: &str, ledger: LedgerIdentity) {
        let named = Vec::from_iter(self.0.values().filter_map(|coordinator| coordinator.ledger));
        let coordinator = self.coordinator(address);
        if coordinator.ledger != Some(ledger) {
            coordinator.replaced.retain(|it| *it != ledger && named.contains(it));
            coordinator.replaced.extend(coordinator.ledger.replace(ledger));
            coordinator.keepers = 1;
            coordinator.store = None;
        }
        coordinator.is_linked = true;
        coordinator.is_unused = false;
    }

    /// The same, for a ledger that has given out no id.
    pub fn note_unused_ledger(&mut self, address: &str, ledger: LedgerIdentity) {
        self.note_ledger(address, ledger);
        self.coordinator(address).is_unused = true;
    }

    pub fn note_store(&mut self, address: &str, store: u64) {
        self.coordinator(address).store = Some(store);
    }

    /// Whether another coordinator keeps a ledger that was restored later than this one's, or may have been.
    pub fn is_left_behind(&self, address: &str) -> bool {
        let mut named = self.0.values().filter_map(|coordinator| coordinator.ledger);
        let Some(own) = self.0[address].ledger else { return false };
        named.any(|it| it.restore_epoch > own.restore_epoch) || self.is_in_two_stores(own)
    }

    pub fn note_keepers(&mut self, address: &str, count: u32) {
        let coordinator = self.coordinator(address);
        coordinator.keepers = coordinator.keepers.max(count as usize);
    }

    pub fn note_foreign(&mut self, address: &str) {
        self.coordinator(address).is_foreign = true;
    }

    pub fn note_closed_link(&mut self, address: &str) {
        let coordinator = self.coordinator(address);
        coordinator.is_linked = false;
        coordinator.store = None;
        coordinator.told = None;
    }

    /// Forgets all that the coordinator at `address` has said. Its link must be closed.
    pub fn forget(&mut self, address: &str) {
        *self.coordinator(address) = Coordinator::default();
    }

    /// Whether the worker may follow the coordinator at `address`.
    pub fn is_served(&self, address: &str) -> bool {
        self.0[address].is_linked && matches!(self.conflict(address), None | Some(LedgerConflict::Ignores(_)))
    }

    /// What the coordinator at `address` must be told, if that has changed since the last call.
    pub fn take_news(&mut self, address: &str) -> Option<Option<LedgerConflict>> {
        let conflict = self.conflict(address);
        let told = std::mem::replace(&mut self.coordinator(address).told, conflict.clone());
        (told != conflict).then_some(conflict)
    }

    fn conflict(&self, address: &str) -> Option<LedgerConflict> {
        if !self.0[address].is_linked {
            return None;
        }
        let is_unused = |ledger| self.0.values().filter(|it| it.ledger == Some(ledger)).all(|it| it.is_unused);
        let rank = |it: LedgerIdentity| (it.is_embedded, is_unused(it), it.id, Reverse(it.restore_epoch));
        let (chosen_address, chosen) = self.candidates().min_by_key(|&(_, ledger)| rank(ledger))?;
        let unheard = self.0.iter().find(|(_, coordinator)| coordinator.ledger.is_none());
        if let Some((unheard, _)) = unheard
            && (chosen.is_embedded || (chosen.restore_epoch == 0 && !self.knows_most(chosen)))
        {
            return Some(LedgerConflict::Awaits(unheard.clone()));
        }
        let rival = self.candidates().find(|&(at, it)| {
            let may_go_on = self.0[at].is_linked || it.restore_epoch >= chosen.restore_epoch;
            let has_as_many = self.count_naming(it) >= self.count_naming(chosen);
            it != chosen && !it.is_embedded && !is_unused(it) && may_go_on && has_as_many
        });
        if let Some((rival_address, _)) = rival {
            let other = if self.0[address].ledger == Some(chosen) { rival_address } else { chosen_address };
            return Some(LedgerConflict::Awaits(other.into()));
        }
        if self.0[address].ledger == Some(chosen) && self.is_in_two_stores(chosen) {
            return self.conflict_of_stores(address, chosen);
        }
        // Two embedded ledgers are never the same one, even if one began as a copy of the other's file.
        let keeps_chosen = |other: &str| {
            if chosen.is_embedded { other == chosen_address } else { self.0[other].ledger == Some(chosen) }
        };
        if !keeps_chosen(address) {
            return Some(LedgerConflict::Serves(chosen_address.into()));
        }
        let ignored = self.0.iter().find(|(other, coordinator)| coordinator.is_linked && !keeps_chosen(other));
        ignored.map(|(other, _)| LedgerConflict::Ignores(other.clone()))
    }

    /// Rule 5, for a coordinator of a ledger that is in two stores.
    fn conflict_of_stores(&self, address: &str, ledger: LedgerIdentity) -> Option<LedgerConflict> {
        let own = self.0[address].store;
        let (other, _) = self.stores_of(ledger).find(|&(_, store)| Some(store) != own)?;
        let do_most_name = |store| 2 * self.stores_of(ledger).filter(|it| it.1 == store).count() > self.0.len();
        Some(match self.stores_of(ledger).find(|&(_, store)| do_most_name(store)) {
            Some((_, store)) if Some(store) == own => LedgerConflict::Ignores(other.into()),
            Some((served, _)) => LedgerConflict::Serves(served.into()),
            None => LedgerConflict::Awaits(other.into()),
        })
    }

    fn is_in_two_stores(&self, ledger: LedgerIdentity) -> bool {
        BTreeSet::from_iter(self.stores_of(ledger).map(|(_, store)| store)).len() > 1
    }

    /// The store that each linked coordinator of this ledger has named, with that coordinator's address.
    fn stores_of(&self, ledger: LedgerIdentity) -> impl Iterator<Item = (&str, u64)> {
        let keepers = self.0.iter().filter(move |(_, coordinator)| coordinator.ledger == Some(ledger));
        keepers.filter_map(|(address, coordinator)| Some((address.as_str(), coordinator.store?)))
    }

    /// Whether most coordinators are known either to keep `chosen`, or to keep another ledger.
    fn knows_most(&self, chosen: LedgerIdentity) -> bool {
        let heard = self.0.values().filter(|coordinator| coordinator.ledger.is_some() || coordinator.is_foreign);
        let (same, others): (Vec<_>, Vec<_>) = heard.partition(|coordinator| coordinator.ledger == Some(chosen));
        let keepers = same.iter().map(|coordinator| coordinator.keepers).fold(same.len(), usize::max);
        keepers.saturating_add(others.len()) > self.0.len() / 2
    }

    /// The ledgers to choose from, each with the address of a coordinator that keeps it.
    fn candidates(&self) -> impl Iterator<Item = (&str, LedgerIdentity)> {
        let of_most = self.in_use().find(|&(_, ledger)| !ledger.is_embedded && self.do_most_name(ledger));
        let restore_epoch_min = of_most.map_or(0, |(_, ledger)| ledger.restore_epoch);
        self.in_use().filter(move |(_, ledger)| ledger.restore_epoch >= restore_epoch_min)
    }

    /// The ledgers that may still give out ids, in the same form.
    fn in_use(&self) -> impl Iterator<Item = (&str, LedgerIdentity)> {
        self.0.iter().filter_map(|(address, coordinator)| {
            let ledger = coordinator.ledger?;
            let is_meant = |to: LedgerIdentity| to.restore_epoch > ledger.restore_epoch || self.do_most_name(to);
            let is_replaced = self.moves_from(ledger).any(is_meant);
            (coordinator.is_linked || !is_replaced).then_some((address.as_str(), ledger))
        })
    }

    /// The ledgers that coordinators have gone over to from this one, in one move or in several.
    fn moves_from(&self, ledger: LedgerIdentity) -> impl Iterator<Item = LedgerIdentity> {
        self.0.values().filter(move |it| it.replaced.contains(&ledger)).filter_map(|it| it.ledger)
    }

    fn do_most_name(&self, ledger: LedgerIdentity) -> bool {
        2 * self.count_naming(ledger) > self.0.len()
    }

    fn count_naming(&self, ledger: LedgerIdentity) -> usize {
        self.0.values().filter(|coordinator| coordinator.ledger == Some(ledger)).count()
    }

    fn coordinator(&mut self, address: &str) -> &mut Coordinator {
        self.0.get_mut(address).expect("the worker dials only the coordinators in its list")
    }
}

#[cfg(test)]
mod tests {
    use tutti_protocol::LedgerId;

    use super::*;

    const ADDRESSES: [&str; 3] = ["a", "b", "c"];
    const ORDERS: [[usize; 3]; 6] = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];

    fn replicated(made_ms: u64) -> LedgerIdentity {
        LedgerIdentity { id: LedgerId { made_ms, random: 0 }, restore_epoch: 0, is_embedded: false }
    }

    fn embedded(made_ms: u64) -> LedgerIdentity {
        LedgerIdentity { is_embedded: true, ..replicated(made_ms) }
    }

    fn linked_to(kept: [LedgerIdentity; 3]) -> Ledgers {
        let mut ledgers = Ledgers::new(&ADDRESSES.map(String::from));
        for (address, ledger) in ADDRESSES.into_iter().zip(kept) {
            ledgers.note_ledger(address, ledger);
        }
        ledgers
    }

    fn served(ledgers: &Ledgers) -> String {
        ADDRESSES.into_iter().filter(|address| ledgers.is_served(address)).collect()
    }

    #[test]
    fn no_order_of_coming_and_going_has_another_ledger_served() {
        for (kept, right) in [
            ([embedded(2), embedded(1), embedded(3)], "b"),
            ([embedded(1), embedded(1), embedded(1)], "a"),
            ([embedded(1), replicated(2), replicated(2)], "bc"),
            ([replicated(1), replicated(1), replicated(1)], "abc"),
            ([replicated(1), replicated(1), replicated(2)], "ab"),
        ] {
            for order in ORDERS {
                let mut ledgers = Ledgers::new(&order.map(|k| ADDRESSES[k].into()));
                let is_right = |ledgers: &Ledgers| served(ledgers).chars().all(|address| right.contains(address));
                for k in order {
                    ledgers.note_ledger(ADDRESSES[k], kept[k]);
                    assert!(is_right(&ledgers), "{kept:?} in the order {order:?}");
                }
                assert_eq!(served(&ledgers), right);
                for k in order {
                    ledgers.note_closed_link(ADDRESSES[k]);
                    assert!(is_right(&ledgers), "{kept:?} in the order {order:?}");
                }
            }
        }
    }

    #[test]
    fn one_coordinator_of_a_replicated_ledger_is_enough_and_is_told_nothing() {
        let mut ledgers = Ledgers::new(&ADDRESSES.map(String::from));
        ledgers.note_ledger("c", replicated(1));
        ledgers.note_keepers("c", 3);
        assert_eq!((served(&ledgers), ledgers.take_news("c")), ("c".into(), None));
    }

    #[test]
    fn one_coordinator_of_a_restored_ledger_is_enough() {
        let mut ledgers = Ledgers::new(&ADDRESSES.map(String::from));
        ledgers.note_ledger("c", LedgerIdentity { restore_epoch: 9, ..replicated(1) });
        assert_eq!(served(&ledgers), "c");
    }

    #[test]
    fn a_restored_ledger_is_served_instead_of_its_original() {
        let restored = LedgerIdentity { restore_epoch: 9, ..replicated(1) };
        let mut ledgers = linked_to([replicated(1), restored, restored]);
        ledgers.note_keepers("a", 3);
        assert_eq!(served(&ledgers), "bc");
        ["b", "c"].into_iter().for_each(|address| ledgers.note_closed_link(address));
        assert_eq!(served(&ledgers), "");
        ["b", "c"].into_iter().for_each(|address| ledgers.forget(address));
        assert_eq!(served(&ledgers), "a");
    }

    #[test]
    fn workers_wait_for_the_only_coordinator_of_a_restored_ledger() {
        let restored = LedgerIdentity { restore_epoch: 9, ..replicated(1) };
        let mut ledgers = linked_to([replicated(1), restored, replicated(1)]);
        ledgers.note_closed_link("b");
        assert_eq!(served(&ledgers), "");
        ledgers.forget("b");
        assert_eq!(served(&ledgers), "ac");
    }

    #[test]
    fn one_coordinator_with_a_stray_ledger_takes_no_worker_and_holds_none_once_it_is_mended() {
        for stray in [replicated(1), LedgerIdentity { restore_epoch: 9, ..replicated(2) }] {
            let mut ledgers = linked_to([replicated(2); 3]);
            ledgers.note_ledger("c", stray);
            assert_eq!(served(&ledgers), "");
            assert_eq!(ledgers.take_news("a"), Some(Some(LedgerConflict::Awaits("c".into()))));
            ledgers.note_closed_link("a");
            assert_eq!(served(&ledgers), "");
            ledgers.note_ledger("c", replicated(2));
            assert_eq!(served(&ledgers), "bc");
        }
    }

    #[test]
    fn dead_coordinators_stop_no_restore_however_many_follow() {
        let mut ledgers = linked_to([replicated(1); 3]);
        ["a", "b"].into_iter().for_each(|address| ledgers.note_closed_link(address));
        for restore_epoch in [8, 9] {
            ledgers.note_ledger("c", LedgerIdentity { restore_epoch, ..replicated(1) });
            assert_eq!(served(&ledgers), "c");
            assert!(ledgers.is_left_behind("a"));
        }
    }

    /// A restore from nothing makes a newer ledger, which ranks behind the lost one.
    #[test]
    fn a_lost_ledger_stays_replaced_through_further_restores() {
        let mut ledgers = linked_to([replicated(1); 3]);
        ["a", "b"].into_iter().for_each(|address| ledgers.note_closed_link(address));
        for restore_epoch in 1..100 {
            ledgers.note_ledger("c", LedgerIdentity { restore_epoch, ..replicated(2) });
            assert_eq!(served(&ledgers), "c");
            assert!(ledgers.0["c"].replaced.len() <= 2);
        }
    }

    #[test]
    fn a_dead_coordinator_does_not_hold_workers_to_a_ledger_that_was_replaced() {
        let mut ledgers = linked_to([replicated(1); 3]);
        ledgers.note_closed_link("a");
        ledgers.note_ledger("b", LedgerIdentity { restore_epoch: 9, ..replicated(2) });
        assert_eq!(served(&ledgers), "c");
        ledgers.note_closed_link("c");
        assert_eq!(served(&ledgers), "b");
    }

    #[test]
    fn a_ledger_that_was_not_restored_replaces_another_only_once_most_have_gone_over() {
        let mut ledgers = linked_to([replicated(1); 3]);
        ["a", "b"].into_iter().for_each(|address| ledgers.note_closed_link(address));
        ledgers.note_unused_ledger("c", replicated(2));
        assert_eq!(served(&ledgers), "");
        ledgers.note_unused_ledger("b", replicated(2));
        assert_eq!(served(&ledgers), "bc");
    }

    #[test]
    fn an_unused_ledger_comes_last_of_its_kind() {
        for (right, made_ms, chosen) in [(replicated(2), 1, "a"), (replicated(2), 3, "a"), (embedded(2), 3, "bc")] {
            let mut ledgers = linked_to([right, replicated(made_ms), replicated(made_ms)]);
            ["b", "c"].into_iter().for_each(|address| ledgers.note_unused_ledger(address, replicated(made_ms)));
            assert_eq!(served(&ledgers), chosen);
        }
    }

    /// A restore with no backup gives the ledger a new id. "c" is paused, so it says nothing, and its link stays open.
    #[test]
    fn a_paused_coordinator_does_not_hold_workers_to_a_ledger_that_was_replaced() {
        let restored = LedgerIdentity { restore_epoch: 9, ..replicated(2) };
        let mut ledgers = linked_to([replicated(1); 3]);
        ledgers.note_ledger("a", restored);
        assert_eq!(served(&ledgers), "bc", "one coordinator may have been given another ledger by mistake");
        ledgers.note_ledger("b", restored);
        assert_eq!(served(&ledgers), "ab");
        assert_eq!(served(&linked_to([restored, restored, replicated(1)])), "ab", "a new worker chooses the same");
        assert_eq!(served(&linked_to([replicated(2), replicated(2), replicated(1)])), "", "that one is no restore");
    }

    /// One ledger, whose coordinators name these stores. `None` is a coordinator of the release before.
    fn in_stores(stores: [Option<u64>; 3]) -> Ledgers {
        let mut ledgers = linked_to([replicated(1); 3]);
        for (address, store) in ADDRESSES.into_iter().zip(stores) {
            store.into_iter().for_each(|store| ledgers.note_store(address, store));
        }
        ledgers
    }

    #[test]
    fn of_two_stores_with_one_ledger_only_that_of_most_linked_coordinators_is_served() {
        let mut ledgers = in_stores([1, 1, 2].map(Some));
        assert_eq!(served(&ledgers), "ab");
        assert_eq!(ledgers.take_news("a"), Some(Some(LedgerConflict::Ignores("c".into()))));
        assert_eq!(ledgers.take_news("c"), Some(Some(LedgerConflict::Serves("a".into()))));
        ledgers.note_closed_link("a");
        assert_eq!(served(&ledgers), "", "another worker may have seen the first go over");
        assert_eq!(ledgers.take_news("b"), Some(Some(LedgerConflict::Awaits("c".into()))));
        ledgers.note_store("c", 1);
        assert_eq!(served(&ledgers), "bc");
        assert_eq!(served(&in_stores([None, Some(1), Some(2)])), "");
    }

    #[test]
    fn coordinators_that_are_down_or_paused_hold_no_worker_from_a_new_store() {
        let mut ledgers = in_stores([1, 1, 2].map(Some));
        ledgers.note_closed_link("a");
        assert!(ledgers.is_left_behind("b"), "a new call must show whether it is paused");
        ledgers.note_closed_link("b");
        assert_eq!((served(&ledgers), ledgers.is_left_behind("c")), ("c".into(), false));
    }

    /// `b` cannot reach the members, so it goes on naming the store that they have lost.
    #[test]
    #[should_panic(expected = "known issue: nobody is served")]
    fn a_coordinator_that_is_cut_off_beside_a_dead_one_holds_no_worker_from_a_new_store() {
        let mut ledgers = in_stores([1, 1, 2].map(Some));
        ledgers.note_closed_link("a");
        assert_eq!(served(&ledgers), "c", "known issue: nobody is served");
    }

    #[test]
    fn a_coordinator_that_names_no_store_is_served_beside_those_that_do() {
        let mut ledgers = in_stores([None, None, Some(1)]);
        assert_eq!(served(&ledgers), "abc");
        assert!(ADDRESSES.into_iter().all(|it| ledgers.take_news(it).is_none() && !ledgers.is_left_behind(it)));
    }

    #[test]
    fn a_conflict_is_told_once_on_each_link_and_so_is_its_end() {
        let mut ledgers = linked_to([embedded(1), replicated(2), replicated(2)]);
        let serves_b = Some(Some(LedgerConflict::Serves("b".into())));
        assert_eq!([ledgers.take_news("a"), ledgers.take_news("a")], [serves_b.clone(), None]);
        assert_eq!(ledgers.take_news("b"), Some(Some(LedgerConflict::Ignores("a".into()))));
        ledgers.note_closed_link("a");
        assert_eq!(ledgers.take_news("b"), Some(None));
        ledgers.note_ledger("a", embedded(1));
        assert_eq!(ledgers.take_news("a"), serves_b);
    }
}
