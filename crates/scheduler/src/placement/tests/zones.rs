use std::collections::BTreeSet;
use std::time::Duration;

use tutti_protocol::{HeldKeys, Inventory, SliceId, SrsId};

use crate::Config;
use crate::event::Outbox;
use crate::placement::Placement;
use crate::workers::{WorkerId, Workers};

const SLICES: u32 = 240;
const EVEN: [(&str, u32); 3] = [("a", 8), ("b", 8), ("c", 8)];

/// One leader's view of a fleet that should have 24 workers of eight cores.
struct Fleet {
    placement: Placement,
    workers: Workers,
    config: Config,
    now: Duration,
    /// The zone whose disks are full.
    full_zone: Option<&'static str>,
}

impl Fleet {
    /// So many workers in each zone, with empty disks.
    fn new(zones: &[(&str, u32)]) -> Fleet {
        let (placement, workers) = (Placement::new(SrsId(0), 0), Workers::default());
        let mut fleet = Fleet { placement, workers, config: Config::new(24), now: Duration::ZERO, full_zone: None };
        fleet.placement.resize(SLICES);
        zones.iter().for_each(|&(zone, count)| (0..count).for_each(|_| _ = fleet.add(zone, 8, Vec::new())));
        fleet
    }

    fn settled(zones: &[(&str, u32)]) -> Fleet {
        let mut fleet = Fleet::new(zones);
        fleet.settle();
        fleet
    }

    fn add(&mut self, zone: &str, cores: u32, slices: Vec<SliceId>) -> WorkerId {
        let name = self.workers.len().to_string();
        let id = self.workers.add(&name, |_| false, self.now, &self.config.tuning);
        self.placement.add_worker(id);
        (self.workers[id].host, self.workers[id].zone) = (name.into(), zone.into());
        self.workers.on_inventory(id, &Inventory { cores, ..Inventory::default() }, self.now);
        self.placement.on_inventory(id, &HeldKeys { slices, ..HeldKeys::default() });
        id
    }

    fn plan(&mut self) {
        self.placement.replicate_keys(&self.workers, &[], &self.config, self.now, &mut Outbox::default());
    }

    /// Plans, and lets the keys come. Returns how many did.
    fn settle(&mut self) -> usize {
        self.plan();
        let mut fetched = 0;
        for id in self.workers.ids().filter(|&id| self.full_zone != Some(&self.workers[id].zone)) {
            for slice in self.placement.disks[id.index()].to_fetch.clone() {
                self.placement.on_key_held(id, slice);
                fetched += 1;
            }
        }
        self.placement.choose_homes(&self.workers, None, &self.config.tuning);
        fetched
    }

    /// Meets the workers that another leader had in these zones.
    fn meet(&mut self, earlier: &Fleet, zones: &[&str]) {
        for id in earlier.workers.ids().filter(|&id| zones.contains(&&*earlier.workers[id].zone)) {
            self.add(&earlier.workers[id].zone, 8, earlier.placement.held_by(id).iter().copied().collect());
        }
    }

    /// The different numbers of copies that keys have in a zone.
    fn copies_in(&self, zone: &str) -> BTreeSet<usize> {
        let count = |holders: &Vec<WorkerId>| holders.iter().filter(|&&id| &*self.workers[id].zone == zone).count();
        self.placement.holders.iter().map(count).collect()
    }

    fn keys_max(&self) -> usize {
        self.workers.ids().map(|id| self.placement.held_by(id).len()).max().unwrap()
    }
}

#[test]
fn three_even_zones_each_hold_two_copies() {
    let fleet = Fleet::settled(&EVEN);
    assert_eq!(["a", "b", "c"].map(|zone| Vec::from_iter(fleet.copies_in(zone))), [[2]; 3]);
    assert_eq!(fleet.keys_max(), 60);
}

#[test]
fn uneven_zones_and_the_workers_of_none_each_hold_every_key_on_at_most_twice_the_disk() {
    let fleet = Fleet::settled(&[("a", 14), ("b", 3), ("", 7)]);
    assert!(["a", "b", ""].iter().all(|zone| !fleet.copies_in(zone).contains(&0)));
    assert!(fleet.keys_max() <= 2 * 60);
}

#[test]
fn a_zone_of_one_small_machine_holds_only_its_share_and_the_other_keys_count_as_confined() {
    let mut fleet = Fleet::new(&[("a", 23)]);
    let small = fleet.add("b", 2, Vec::new());
    fleet.settle();
    fleet.plan();
    let held = fleet.placement.held_by(small).len();
    assert!((15..=17).contains(&held), "{held}");
    assert_eq!(fleet.placement.confined.unwrap().keys, SLICES as usize - held);
}

#[test]
fn fewer_copies_than_zones_are_obeyed_and_go_to_different_zones() {
    let mut fleet = Fleet::new(&EVEN);
    fleet.config.tuning.key_copies = Some(2);
    assert!(fleet.settle() <= 2 * SLICES as usize + 2);
    assert!(["a", "b", "c"].iter().all(|zone| fleet.copies_in(zone) == [0, 1].into()));
}

#[test]
fn a_fleet_that_is_told_its_zones_later_fills_each_and_drops_no_zones_last_copy() {
    let mut fleet = Fleet::settled(&[("", 24)]);
    fleet.workers.ids().for_each(|id| fleet.workers[id].zone = if id.0 < 3 { "a" } else { "b" }.into());
    fleet.settle();
    for _ in 0..10 {
        fleet.placement.drop_surplus_keys(&fleet.workers, |_, _| false, &fleet.config, &mut Outbox::default());
    }
    assert!(!fleet.copies_in("a").contains(&0));
    assert_eq!(fleet.settle(), 0);
}

#[test]
fn the_copies_of_a_zone_whose_disks_are_full_go_to_another_until_it_is_mended() {
    let mut fleet = Fleet { full_zone: Some("b"), ..Fleet::new(&[("a", 12), ("b", 12)]) };
    for _ in 0..3 {
        fleet.settle();
        fleet.now += fleet.config.tuning.absence_max;
    }
    assert_eq!((fleet.copies_in("a"), fleet.placement.confined.unwrap().keys), ([6].into(), SLICES as usize));
    fleet.full_zone = None;
    fleet.settle();
    fleet.plan();
    assert!(fleet.placement.confined.is_none());
}

#[test]
fn a_new_leader_copies_the_keys_of_an_absent_zone_only_if_it_stays_away() {
    let earlier = Fleet::settled(&EVEN);
    for (returning, fetched) in [(&["a"][..], 0), (&[], 2 * SLICES as usize)] {
        let mut fleet = Fleet::new(&[]);
        fleet.meet(&earlier, &["b", "c"]);
        assert_eq!(fleet.settle(), 0);
        fleet.meet(&earlier, returning);
        fleet.now += fleet.config.tuning.absence_max;
        assert_eq!(fleet.settle(), fetched);
    }
}

#[test]
fn a_new_leader_delays_no_copy_that_is_needed() {
    assert_eq!(Fleet::new(&EVEN[1..]).settle(), 6 * SLICES as usize, "a new fleet");

    let earlier = Fleet::settled(&EVEN);
    let without_zone = || {
        let mut fleet = Fleet::new(&[]);
        fleet.meet(&earlier, &["b", "c"]);
        fleet
    };
    let mut fleet = without_zone();
    fleet.workers.ids().for_each(|id| fleet.workers[id].is_transient = true);
    assert_eq!(fleet.settle(), 0, "a transient fleet that has just lost a zone");
    fleet.now += fleet.config.tuning.absence_max;
    assert_eq!(fleet.settle(), 2 * SLICES as usize, "a transient fleet");

    let mut fleet = without_zone();
    fleet.settle();
    fleet.workers.disconnect(WorkerId(0), fleet.now);
    fleet.workers[WorkerId(0)].boot = None;
    assert!(fleet.settle() >= 60, "a worker that has gone for good");
    let newcomer = fleet.add("a", 8, Vec::new());
    fleet.settle();
    assert!(fleet.placement.held_by(newcomer).len() >= 60, "a newcomer");

    let mut fleet = without_zone();
    fleet.placement.holders[7].clone().into_iter().for_each(|id| _ = fleet.placement.remove_key(id, 7));
    fleet.settle();
    assert!(fleet.placement.holders[7].len() >= 2, "a key with no live holder");
}

#[test]
fn a_newcomers_first_keys_are_its_share_of_the_homes_and_no_other_slice_moves() {
    let mut fleet = Fleet::settled(&[("a", 8), ("b", 8), ("c", 7)]);
    let (before, newcomer) = (fleet.placement.homes(0).to_vec(), fleet.add("c", 8, Vec::new()));
    fleet.plan();
    let first = BTreeSet::from_iter(fleet.placement.disks[newcomer.index()].to_fetch[..10].iter().copied());
    first.iter().for_each(|&slice| fleet.placement.on_key_held(newcomer, slice));
    fleet.placement.choose_homes(&fleet.workers, None, &fleet.config.tuning);
    let moved = (0..SLICES).filter(|&slice| fleet.placement.homes(0)[slice as usize] != before[slice as usize]);
    assert_eq!(BTreeSet::from_iter(moved), first);
    assert_eq!(fleet.placement.home_slices()[newcomer.index()].len(), 10);
}
