use std::time::Duration;

use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tutti_protocol::Inventory;

use super::Placement;
use crate::Tuning;
use crate::workers::{WorkerId, Workers};

const SLICES: u32 = 16;
const WORKERS: u32 = 20;

/// Each slice starts on the worker of its own number, and three others hold its key.
fn cluster(rng: &mut impl Rng) -> (Placement, Workers, Vec<Inventory>) {
    let (mut placement, mut workers) = (Placement::new(SLICES), Workers::default());
    let mut inventories = vec![Inventory { runs_max: 7, ..Inventory::default() }; WORKERS as usize];
    for slice in 0..SLICES {
        inventories[slice as usize].home_slices.push(slice);
        for holder in (0..WORKERS).filter(|&other| other != slice).choose_multiple(rng, 3).into_iter().chain([slice]) {
            inventories[holder as usize].keys.push(slice);
        }
    }
    for (number, inventory) in inventories.iter().enumerate() {
        let id = workers.add(&number.to_string(), Duration::ZERO, Duration::ZERO);
        placement.add_worker(id);
        workers.on_inventory(id, inventory, Duration::ZERO);
        placement.on_inventory(id, inventory);
    }
    (placement, workers, inventories)
}

#[test]
fn restarts_in_any_order_leave_every_slice_where_it_was() {
    for seed in 0..500 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut placement, mut workers, inventories) = cluster(rng);
        let before = placement.homes().to_vec();
        // Each of six workers comes up twice: it goes away, and it returns.
        let mut turns: Vec<_> = (0..6).chain(0..6).map(WorkerId).collect();
        turns.shuffle(rng);
        for id in turns {
            if workers[id].is_staying() {
                workers.disconnect(id, Duration::ZERO);
            } else {
                workers.on_inventory(id, &inventories[id.index()], Duration::ZERO);
            }
            placement.choose_homes(&workers, true, &Tuning::default());
        }
        assert_eq!(placement.homes(), before, "seed {seed}");
    }
}
