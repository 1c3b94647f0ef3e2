//! A cheat for each rule of the signatures' rows, on the layout of `rollup`, at every size. Each breaks no gate or copy
//! but its rule's. So it fails with the rule, and would pass without it.

mod forger;
mod multipliers;
mod sums;

use rayon::prelude::*;

use self::forger::Batch;
use crate::Kind::Payment;
use crate::rollup::tests::forger::{Draft, Target, secret};
use crate::rollup::tests::params;
use crate::rollup::tests::rules::{FRIEND, SUM, THIEF, VICTIM};

fn at_every_size(test: impl Fn(&Target) + Sync) {
    (0..params().sizes as usize).into_par_iter().for_each(|size| test(&Target::new(size)));
}

/// The thief takes the victim's balance, in this slot.
fn forged_in(target: &Target, slot: u64) -> Batch<'_> {
    Batch::new(target, slot, Draft { signer: secret(THIEF), ..Draft::new(Payment, VICTIM, THIEF, 1000) })
}

fn forged(target: &Target) -> Batch<'_> {
    forged_in(target, target.slots() as u64 - 1)
}

/// The thief's own payment. It serves cheats that forge nothing, but prove another equation.
fn own_in(target: &Target, slot: u64) -> Batch<'_> {
    Batch::new(target, slot, Draft::new(Payment, THIEF, FRIEND, 5))
}

fn own(target: &Target) -> Batch<'_> {
    own_in(target, target.slots() as u64 - 1)
}

#[test]
fn the_forger_can_prove_its_own_payment_and_a_forgery_in_any_slot_breaks_only_the_sum() {
    at_every_size(|target| {
        assert_eq!(own(target).broken(), [""; 0]);
        (0..target.slots() as u64).into_par_iter().for_each(|slot| assert_eq!(forged_in(target, slot).broken(), [SUM]));
    });
}
