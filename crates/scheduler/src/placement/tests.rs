mod zones;

use std::time::Duration;

use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tutti_protocol::{HeldKeys, Inventory, SrsId};

use super::Placement;
use crate::event::Outbox;
use crate::workers::{WorkerId, Workers};
use crate::{Config, Tuning};

const SLICES: u32 = 16;
const WORKERS: u32 = 20;

/// Each slice starts on the worker of its own number, and three others hold its key.
fn cluster(rng: &mut impl Rng) -> (Placement, Workers) {
    let (mut placement, mut workers) = (Placement::new(SrsId(0), 0), Workers::default());
    placement.resize(SLICES);
    let mut inventories = vec![HeldKeys::default(); WORKERS as usize];
    for slice in 0..SLICES {
        inventories[slice as usize].home_slices.push(slice);
        for holder in (0..WORKERS).filter(|&other| other != slice).choose_multiple(rng, 3).into_iter().chain([slice]) {
            inventories[holder as usize].slices.push(slice);
        }
    }
    for (number, inventory) in inventories.iter().enumerate() {
        let id = workers.add(&number.to_string(), |_| true, Duration::ZERO, &crate::Tuning::default());
        placement.add_worker(id);
        workers.on_inventory(id, &Inventory::default(), Duration::ZERO);
        placement.on_inventory(id, inventory);
    }
    (placement, workers)
}

#[test]
fn restarts_in_any_order_leave_every_slice_where_it_was() {
    for seed in 0..500 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut placement, mut workers) = cluster(rng);
        let before = placement.homes(0).to_vec();
        // Each of six workers comes up twice: it goes away, and it returns.
        let mut turns: Vec<_> = (0..6).chain(0..6).map(WorkerId).collect();
        turns.shuffle(rng);
        for id in turns {
            if workers[id].is_staying() {
                workers.disconnect(id, Duration::ZERO);
            } else {
                workers.on_inventory(id, &Inventory::default(), Duration::ZERO);
            }
            placement.choose_homes(&workers, None, &Tuning::default());
        }
        assert_eq!(placement.homes(0), before, "seed {seed}");
    }
}

/// Dealt out by count, every cheap slice would go to the same worker.
#[test]
fn slices_of_unlike_cost_are_spread_by_cost_and_so_is_every_prefix_of_them() {
    let costs = Vec::from_iter([1.0, 1.0, 1.0, 0.75].into_iter().cycle().take(128));
    let (mut placement, mut workers) = (Placement::new(SrsId(0), 0), Workers::default());
    placement.resize(128);
    placement.set_costs(costs.iter().copied());
    for number in 0..4 {
        let id = workers.add(&number.to_string(), |_| true, Duration::ZERO, &crate::Tuning::default());
        placement.add_worker(id);
        workers.on_inventory(id, &Inventory::default(), Duration::ZERO);
        placement.on_inventory(id, &HeldKeys { slices: (0..128).collect(), ..HeldKeys::default() });
    }
    placement.choose_homes(&workers, None, &Tuning::default());

    let mut loads = [0.0f32; 4];
    for (home, cost) in placement.homes(0).iter().zip(costs) {
        loads[home.unwrap().index()] += cost;
        assert!(loads.iter().all(|most| loads.iter().all(|least| most - least <= 1.0)), "{loads:?}");
    }
}

/// Machines come and go under new names, so that keys are copied and homes move.
#[test]
fn every_size_stays_evenly_spread_while_machines_are_replaced() {
    const SIZES: [u32; 12] = [41, 71, 116, 181, 266, 371, 491, 631, 791, 966, 1161, 1376];
    const MACHINES: u32 = 128;
    let (config, now, rng) = (Config::new(MACHINES), Duration::ZERO, &mut ChaCha8Rng::seed_from_u64(1));
    let (mut placement, mut workers) = (Placement::new(SrsId(0), 0), Workers::default());
    placement.resize(SIZES[11]);
    placement.smaller_sizes = SIZES[..11].to_vec();
    for number in 0..2 * MACHINES {
        if number >= MACHINES {
            let lost = workers.live_ids().choose(rng).unwrap();
            workers.disconnect(lost, now);
            workers[lost].boot = None;
        }
        let id = workers.add(&number.to_string(), |_| true, now, &crate::Tuning::default());
        placement.add_worker(id);
        workers[id].host = number.to_string().into();
        workers.on_inventory(id, &Inventory { cores: 8, ..Inventory::default() }, now);
        if number + 1 < MACHINES {
            continue;
        }
        placement.replicate_keys(&workers, &[], &config, now, &mut Outbox::default());
        for id in workers.ids() {
            placement.disks[id.index()].to_fetch.clone().into_iter().for_each(|slice| placement.on_key_held(id, slice));
        }
        placement.choose_homes(&workers, None, &config.tuning);
        let busiest = |size: u32| {
            let counts =
                placement.home_slices().into_iter().map(|slices| slices.partition_point(|&slice| slice < size));
            counts.max().unwrap() as u32
        };
        let is_even = SIZES.iter().all(|&size| busiest(size) <= size.div_ceil(MACHINES) + 1);
        assert!(is_even && busiest(SIZES[0]) == 1, "after machine {number}: {:?}", SIZES.map(busiest));
    }
}

/// The store lacks the last slice's key, so in the end every worker waits for that one.
#[test]
fn a_key_that_never_comes_keeps_no_worker_from_fetching_a_lost_one() {
    let (mut placement, mut workers) = cluster(&mut ChaCha8Rng::seed_from_u64(0));
    placement.resize(SLICES + 1);
    let (config, mut now) = (Config::new(WORKERS), Duration::ZERO);
    let mut pass = |placement: &mut Placement, workers: &Workers| {
        now += config.tuning.absence_max;
        placement.replicate_keys(workers, &[], &config, now, &mut Outbox::default());
        for id in workers.live_ids() {
            let to_fetch = placement.disks[id.index()].to_fetch.clone();
            to_fetch.into_iter().filter(|&slice| slice < SLICES).for_each(|slice| placement.on_key_held(id, slice));
        }
    };
    (0..20).for_each(|_| pass(&mut placement, &workers));
    placement.holders[0].iter().for_each(|&id| workers.disconnect(id, Duration::ZERO));
    pass(&mut placement, &workers);
    assert!(placement.holders[0].iter().any(|&id| workers[id].is_alive()));
}
