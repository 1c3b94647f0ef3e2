//! What the gates and the copies of each size determine.
//!
//! 1. The challenge `r` fixes every factor of the two products, so none can be chosen after it.
//! 2. With the point, the domain and each `R8`, it fixes every public input and every `z`.
//! 3. With each `w`, which is fixed only modulo `L`, it fixes every digit that a place adds.
//! 4. With each group's `s`, no other wire can move, but for those that no slot and no access reaches.
//! 5. A pair's `z` fix every key, `R8` and challenge of its group, up to that pair's.

mod linear;
mod reader;

use std::collections::HashSet;

use ark_ff::AdditiveGroup;
use rayon::prelude::*;
use tutti_circuit::{Port, SliceId};

use self::reader::{Reader, SIGNED_DIGIT};
use super::forger::{CHAIN, Draft, Forgery, Target, first_variable};
use super::params;
use super::rules::{FRIEND, NEWCOMER, SUM, THIEF, VICTIM, start};
use crate::Kind::{Deposit, Exit, Payment, SignUp, Withdrawal};
use crate::cut::tests::system::{System, Wire};
use crate::gadgets::TUPLE_VALUES;
use crate::parts::Fr;
use crate::parts::multipliers::{MULTIPLIERS, SHARED};
use crate::{Params, Role};

/// Which of a slot's shared values are its key and `R8`, `z`'s limbs, and `w`'s halves.
const POINTS: std::ops::Range<usize> = 0..2;
const Z: std::ops::Range<usize> = 2..SHARED - 2;
const W: std::ops::Range<usize> = SHARED - 2..SHARED;
/// How many digits a group's `s` has.
const S_DIGITS: usize = 90;

/// One size, with an honest witness.
struct Sample {
    target: Target,
    witnesses: Vec<Vec<Fr>>,
    last_times: Vec<Fr>,
    is_full: bool,
}

impl Sample {
    /// Only every `stride`th slot has an operation.
    fn new(target: Target, stride: usize) -> Self {
        let with_fee = |draft| Draft { fee: 3.into(), ..draft };
        let drafts = [
            with_fee(Draft::new(Payment, THIEF, FRIEND, 5)),
            Draft::new(SignUp, NEWCOMER, NEWCOMER, 70),
            with_fee(Draft::new(Withdrawal, FRIEND, FRIEND, 6)),
            Draft::new(Deposit, VICTIM, VICTIM, 0),
            Draft::new(Exit, NEWCOMER, NEWCOMER, 70),
            Draft::new(Payment, VICTIM, THIEF, 9),
        ];
        let filled = (0..target.slots()).step_by(stride).zip(drafts.iter().chain(&drafts[2..4]).chain([&drafts[0]; 4]));
        let forgery = filled.fold(Forgery::new(&target, start()), |forgery, (slot, &draft)| forgery.apply(slot, draft));
        let (outcome, last_times) = (forgery.prove(), forgery.last_times);
        assert_eq!(outcome.broken, [""; 0]);
        Sample { target, witnesses: outcome.witnesses, last_times, is_full: stride == 1 }
    }

    /// The copy between the products is left out, since it is what the challenge tests.
    fn system(&self, untied: &[Port]) -> System<'_> {
        System::new(&self.target.layouts, &[untied, &self.target.products()].concat())
    }

    /// The first claim that the system does not bear out.
    fn check(&self, system: &System) -> Result<(), String> {
        let (target, wire) = (&self.target, |port| system.wire(port));
        let mut witness = vec![Fr::ZERO; system.nothing_known().len()];
        for (slice, values) in (0..).zip(&self.witnesses) {
            (0..).zip(values).for_each(|(variable, &value)| witness[wire((slice, variable))] = value);
        }
        let reader = Reader::new(system, witness);
        self.check_multipliers(system, &reader)?;

        let mut known = reader.constants();
        let mut step = |given: Vec<Wire>, fixed: Vec<Wire>, what: &str| {
            reader.deduce(&mut known, given);
            if fixed.into_iter().all(|wire| known[wire]) { Ok(()) } else { Err(format!("{what} is free")) }
        };
        let of_slots = |values: std::ops::Range<usize>| {
            let steps =
                target.slices(Role::Slots).flat_map(|it| target.ports(it).shared.iter().map(move |step| (it, step)));
            let slots = steps.flat_map(|(slice, step)| step.chunks(step.len() / 2).map(move |slot| (slice, slot)));
            Vec::from_iter(
                slots.flat_map(|(slice, slot)| slot[values.clone()].iter().map(move |&it| wire((slice, it)))),
            )
        };
        let r = wire(target.in_head(target.late().head.1.products.r));
        step(vec![r], target.products().map(wire).to_vec(), "a factor of the products")?;
        let given = [of_slots(1..2), [4, 7].map(|k| wire(target.public(k))).to_vec()].concat();
        step(given, (0..10).map(|k| wire(target.public(k))).chain(of_slots(Z)).collect(), "a public input or a z")?;

        let in_numbers = system.rows.iter().filter(|row| row.label == "the digits make the number");
        let in_numbers = HashSet::<Wire>::from_iter(in_numbers.flat_map(|row| row.wires));
        let digits = reader.spans.iter().filter(|&(_, &span)| span == SIGNED_DIGIT).map(|(&digit, _)| digit);
        let (of_places, of_s): (Vec<_>, Vec<_>) = digits.partition(|digit| in_numbers.contains(digit));
        assert_eq!(of_s.len(), S_DIGITS * target.slices(Role::Signatures).count());
        step(of_slots(W), of_places, "a place's digit")?;

        reader.follow(&mut known, self.unreached(system));
        let loose = self.is_full.then(|| reader.first_loose(&known, SUM)).flatten();
        loose.map_or(Ok(()), |row| Err(format!("a wire of `{}` can move, in slice {}", row.label, row.slice)))
    }

    /// Claim 5.
    fn check_multipliers(&self, system: &System, reader: &Reader) -> Result<(), String> {
        let rows = |label| system.rows.iter().filter(move |row| row.label == label);
        // The rest of a chain, above its two z.
        let excesses =
            Vec::from_iter(rows("z: the excess").flat_map(|row| row.wires).filter(|it| !reader.spans.contains_key(it)));
        // What each slot's w is a multiple of.
        let products = rows("w: modulo P").filter(|row| row.gate.qm != Fr::ZERO);
        let challenges =
            Vec::from_iter(products.flat_map(|row| row.wires).filter(|wire| reader.hashes.contains_key(wire)));
        assert_eq!(challenges.len(), self.target.slots());

        for slice in self.target.slices(Role::Signatures) {
            let (slots, places) = (self.target.map().slots(slice), &self.target.ports(slice).shared);
            let of_places = |range: std::ops::Range<usize>, values: std::ops::Range<usize>| {
                places[range]
                    .iter()
                    .flat_map(move |place| place[values.clone()].iter().map(move |&it| system.wire((slice, it))))
            };
            for end in (2..=slots.clone().count()).step_by(2) {
                // With no constants, since a chain that restarts must not count as fixed.
                let mut known = vec![false; system.nothing_known().len()];
                reader.follow(&mut known, of_places(end - 2..end, Z).chain(excesses.clone()).collect());
                let challenges = challenges[slots.start as usize..][..end].iter().copied();
                if !of_places(0..end, POINTS).chain(challenges).all(|wire| known[wire]) {
                    return Err(format!(
                        "the z of slot {} leave out an earlier signature",
                        slots.start as usize + end - 1
                    ));
                }
            }
        }
        Ok(())
    }

    /// What a prover chooses in vain: in places and collectors that no slot feeds, and in subtrees that no access touches.
    fn unreached(&self, system: &System) -> Vec<Wire> {
        let (target, (steps, inputs)) = (&self.target, &self.target.late().tree);
        let unfed = |role, values: usize, chosen: std::ops::Range<usize>| {
            let of = move |slice: SliceId| {
                let fed = target.map().slots(slice).filter(|&slot| slot < target.slots() as u64).count();
                let (all, chosen) =
                    (target.ports(slice).shared.iter().flat_map(move |step| step.chunks(values)), chosen.clone());
                all.skip(fed).flat_map(move |ports| ports[chosen.clone()].iter().map(move |&port| (slice, port)))
            };
            target.slices(role).flat_map(of)
        };
        let collected = target.map().collected_values();
        let ports = unfed(Role::Signatures, SHARED, POINTS).chain(unfed(
            Role::Collector,
            collected,
            collected - TUPLE_VALUES..collected,
        ));

        let branches = target
            .slices(Role::Tree)
            .flat_map(|slice| (0..steps.count()).map(move |step| (slice, first_variable(steps, step))));
        let old = branches
            .flat_map(|(slice, first)| inputs.nodes[inputs.entries.len()..].iter().map(move |it| (slice, first + it)));
        let untouched =
            old.enumerate().filter(|&(entry, _)| self.last_times.get(entry).is_none_or(|&time| time == Fr::ZERO));
        let shifts = system.rows.iter().filter(|row| row.label == "shift only if untouched").map(|row| row.newest);
        ports.chain(untouched.map(|(_, port)| port)).map(|port| system.wire(port)).chain(shifts).collect()
    }
}

#[test]
fn every_size_determines_its_witness_and_its_multipliers() {
    let cases = Vec::from_iter((0..params().sizes as usize).flat_map(|size| [(size, 1), (size, 3)]));
    cases.into_par_iter().for_each(|(size, stride)| {
        let sample = Sample::new(Target::new(size), stride);
        assert_eq!(sample.check(&sample.system(&[])), Ok(()), "size {size}, with every {stride} slot filled");
    });
}

#[test]
fn so_does_a_size_where_a_group_ends_inside_a_hash_slice() {
    let target = Target::of(Params { rows_log2: 15, per_slice: Some(4), sizes: 1, ..params() }, 0);
    assert_eq!(target.map().slots(target.map().plain_slice_of(0).unwrap()), 0..10);
    let sample = Sample::new(target, 1);
    assert_eq!(sample.check(&sample.system(&[])), Ok(()));
}

/// One link of each kind that fixes a value. The last hash slice's state has passed the switchboard and another slice.
#[test]
fn each_link_that_is_taken_away_is_noticed() {
    let sample = Sample::new(Target::new(1), 1);
    let target = &sample.target;
    let (hashes, [plain, collector, tree]) = (
        target.slices(Role::Slots).last().unwrap(),
        [Role::Signatures, Role::Collector, Role::Tree].map(|role| target.slices(role).next().unwrap()),
    );
    let [of_hashes, of_collector, of_tree] = [hashes, collector, tree].map(|slice| target.ports(slice));
    let by_slice = [
        (0, &target.ports(0).public[..]),
        (hashes, &of_hashes.entering),
        (hashes, &of_hashes.shared[0][of_hashes.shared[0].len() / 2..]),
        (plain, &target.ports(plain).shared.last().unwrap()[MULTIPLIERS]),
        // The next is the hash of the timings, whose end fixes its start.
        (collector, &of_collector.entering[..9]),
        (tree, &of_tree.entering),
        (tree, &of_tree.shared[0]),
    ];
    let ports = Vec::from_iter(by_slice.iter().flat_map(|&(slice, ports)| ports.iter().map(move |&it| (slice, it))));
    let missed = ports.into_par_iter().filter(|&port| sample.check(&sample.system(&[port])).is_ok());
    assert_eq!(Vec::from_par_iter(missed), []);
}

#[test]
fn rows_that_are_taken_away_are_noticed() {
    let sample = Sample::new(Target::new(0), 1);
    let cases = [
        ("digest: the left input is added", "a factor of the products is free"),
        ("one kind at most", "a factor of the products is free"),
        ("z: one reading", "a z is free"),
        ("the step", "can move"),
        ("w: k's limbs", "can move"),
    ];
    cases.into_par_iter().for_each(|(label, why)| {
        let mut system = sample.system(&[]);
        system.rows.retain(|row| row.label != label);
        assert!(sample.check(&system).is_err_and(|found| found.contains(why)), "{label}");
    });
}

/// Nothing is free then, and honest batches would still pass.
#[test]
fn a_chain_that_restarts_within_a_group_is_noticed() {
    let sample = Sample::new(Target::new(1), 1);
    let (mut system, slice) = (sample.system(&[]), sample.target.slices(Role::Slots).last().unwrap());
    let [chain, start] =
        [slice, sample.target.map().slice_of(0)].map(|it| system.wire(sample.target.entering(it, CHAIN)));
    for row in system.rows.iter_mut().filter(|row| row.slice == slice) {
        row.wires = row.wires.map(|wire| if wire == chain { start } else { wire });
    }
    assert_eq!(sample.check(&system), Err("the z of slot 5 leave out an earlier signature".into()));
}
