use std::time::Duration;

use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tutti_protocol::{HeldKeys, Inventory, SrsId};

use super::Placement;
use crate::Tuning;
use crate::workers::{WorkerId, Workers};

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
        let id = workers.add(&number.to_string(), Duration::ZERO, Duration::ZERO);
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
        let before = placement.homes.to_vec();
        // Each of six workers comes up twice: it goes away, and it returns.
        let mut turns: Vec<_> = (0..6).chain(0..6).map(WorkerId).collect();
        turns.shuffle(rng);
        for id in turns {
            if workers[id].is_staying() {
                workers.disconnect(id, Duration::ZERO);
            } else {
                workers.on_inventory(id, &Inventory::default(), Duration::ZERO);
            }
            placement.choose_homes(&workers, true, &Tuning::default());
        }
        assert_eq!(placement.homes, before, "seed {seed}");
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
        let id = workers.add(&number.to_string(), Duration::ZERO, Duration::ZERO);
        placement.add_worker(id);
        workers.on_inventory(id, &Inventory::default(), Duration::ZERO);
        placement.on_inventory(id, &HeldKeys { slices: (0..128).collect(), ..HeldKeys::default() });
    }
    placement.choose_homes(&workers, true, &Tuning::default());

    let mut loads = [0.0f32; 4];
    for (home, cost) in placement.homes.iter().zip(costs) {
        loads[home.unwrap().index()] += cost;
        assert!(loads.iter().all(|most| loads.iter().all(|least| most - least <= 1.0)), "{loads:?}");
    }
}
