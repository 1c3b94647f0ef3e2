//! A test for each rule of docs/internals/cut-tree.md. Each forgery proves something false, and breaks no gate or copy but its
//! rule's. So the forgery fails with the rule, and would pass without it.

use ark_bls12_381::Fr;
use ark_ff::{AdditiveGroup, Field};
use rayon::prelude::*;
use tutti_circuit::{Circuit, Gate, Port};

use super::forger::{Forgery, Outcome, PRODUCTS, TIE, Target, change, tick};
use super::system::System;
use super::{ACCOUNTS, CUT, genesis, packing, params, payments};
use crate::field::hash;
use crate::{CHAIN_ID_DEFAULT, Cut, Params, State};

/// An account that has nothing.
const POOR: u32 = 2;
/// The account that forgeries mint for, and its entry, which is the third of the second tree slice.
const THIEF: u32 = 136;
const LOOT: usize = 34;
/// What the slots carry, and what the collectors and the tree slices do.
const PAYMENTS_HASH: usize = 0;
const DIGEST: usize = 1;
const TIME: usize = 2;
const R: usize = 0;
const READS: usize = 2;
const WRITES: usize = 3;
const NUMBER: usize = 4;

/// Three slices of two slots. The smallest size ends after the first.
fn target() -> Target {
    Target::new(params(), 1)
}

fn start() -> State<Fr> {
    let mut state = genesis();
    change(&mut state, POOR, |funds| funds.balance = 0);
    state
}

fn empty(target: &Target) -> Forgery<'_> {
    Forgery::new(target, start())
}

fn minted(target: &Target) -> Forgery<'_> {
    empty(target).pay(0, [0, 1]).mint(THIEF, 1000)
}

/// The forgery starts at the true root, and only `rule` stands in its way.
#[track_caller]
fn stopped_only_by<'a>(rule: &str, forgery: &Forgery<'a>) -> Outcome<'a> {
    let outcome = forgery.prove();
    assert_eq!(outcome.broken, [rule]);
    assert_eq!(outcome.public_inputs[0], start().checkpoint().root);
    outcome
}

/// The same, and it ends at the root of the forger's own accounts.
#[track_caller]
fn reaches_its_root_but_for(rule: &str, forgery: &Forgery) {
    assert_eq!(stopped_only_by(rule, forgery).public_inputs[2], forgery.state.checkpoint().root);
}

fn imbalance(target: &Target, forgery: &Forgery) -> Fr {
    let (outcome, [reads, writes]) = (forgery.prove(), target.products());
    outcome.at(reads) - outcome.at(writes)
}

/// The forgery whose products agree, if their difference is linear in its one free value.
fn balanced<'a>(target: &Target, forgery: impl Fn(Fr) -> Forgery<'a>) -> Forgery<'a> {
    let [at_0, at_1] = [Fr::ZERO, Fr::ONE].map(|x| imbalance(target, &forgery(x)));
    forgery(at_0 / (at_0 - at_1))
}

#[test]
fn an_honest_forger_breaks_nothing_and_says_what_the_packer_says() {
    for size in 0..3 {
        let target = Target::new(params(), size);
        let outcome = empty(&target).pay(0, [0, 1]).pay(target.slots() as usize - 1, [1, THIEF]).prove();
        assert_eq!(outcome.broken, [""; 0]);
        let batch = start().pack(&payments(&[(0, 1), (1, THIEF)]), packing(&target.circuit)).unwrap();
        assert_eq!(outcome.public_inputs[..4], target.circuit.split(&batch).unwrap().public_inputs[..4]);
    }
}

#[test]
fn the_products_refuse_a_mint_a_stale_read_and_an_empty_leaf() {
    let target = target();
    reaches_its_root_but_for(PRODUCTS, &minted(&target));

    // The credit finds its entry as it was before the debit: in a payment to oneself, and in one to a neighbour.
    for (to, gap) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let (mut forgery, skipped) = (empty(&target).pay(0, [0, to]), empty(&target).mint(to, 60));
        let paid = forgery.slots[0].as_mut().unwrap();
        paid.slot.receiver.siblings = crate::tree::path(to).map(|place| skipped.state.tree.node(place));
        paid.slot.receiver_word = skipped.state.funds(to).unwrap().word();
        paid.gaps[1] = Fr::from(gap);
        (forgery.new, forgery.state) = (skipped.new, skipped.state);
        reaches_its_root_but_for(PRODUCTS, &forgery);
    }
    stopped_only_by(PRODUCTS, &paid_to_no_account(&target));
}

/// A payment of 0 to an account that the forger has made up, in an entry that it then leaves untouched.
fn paid_to_no_account(target: &Target) -> Forgery<'_> {
    let mut forgery = empty(target);
    forgery.state = State::for_tests(ACCOUNTS + 1, CHAIN_ID_DEFAULT);
    change(&mut forgery.state, POOR, |funds| funds.balance = 0);
    let (mut forgery, entry) = (forgery.pay_as(0, 0, 0, [0, ACCOUNTS], [0, ACCOUNTS]), ACCOUNTS as usize / 4);
    (forgery.last_times[entry], forgery.new[entry]) = (Fr::ZERO, forgery.old[entry]);
    forgery
}

/// The poor account spends in an earlier slot what it gets in a later one. Each is given with the time before it.
fn spent_before_the_income(target: &Target, spending: (usize, u32), income: (usize, u32)) -> Forgery<'_> {
    empty(target).pay_as(income.0, income.1, 60, [0, POOR], [0, POOR]).pay_as(
        spending.0,
        spending.1,
        60,
        [POOR, 9],
        [POOR, 9],
    )
}

#[test]
fn rule_01_a_gap_is_range_checked() {
    reaches_its_root_but_for("gap", &spent_before_the_income(&target(), (0, 0), (1, 2)));
}

#[test]
fn rule_02_a_read_is_strictly_earlier_than_its_write() {
    let target = target();
    let [read, _, written, _] = *target.in_slot(0).last_chunk().unwrap();
    let forgery = paid_to_no_account(&target);
    let own_write = forgery.prove().at(written);
    stopped_only_by("tags", &forgery.overrule(read, own_write));
}

#[test]
fn rule_03_time_starts_at_a_constant_and_is_carried_between_slices() {
    let target = target();
    // A fraction of a tick moves every access to the next entry.
    let moved = empty(&target).pay_as(0, 0, 60, [0, 9], [4, 13]);
    reaches_its_root_but_for(
        "starts",
        &moved.overrule(target.in_head(|head| head.first_clock[1]), tick().inverse().unwrap()),
    );

    for slot in [0, 2] {
        let [earlier, later] = [slot, slot + 2].map(|slot| target.entering(target.map().slice_of(slot as u64), TIME));
        let reordered = spent_before_the_income(&target, (slot, 2), (slot + 2, 0));
        reaches_its_root_but_for(TIE, &reordered.untie(earlier, 2).untie(later, 0));
    }
}

#[test]
fn rule_04_an_entrys_number_is_range_checked() {
    let target = target();
    // The excess of the number counts as one tick.
    let mut forgery = empty(&target).pay_as(0, 0, 60, [0, 9 + (4 << 24)], [0, 9]);
    forgery.slots[0].as_mut().unwrap().gaps[1] += Fr::ONE;
    forgery.last_times[2] += Fr::ONE;
    reaches_its_root_but_for("receiver: index", &forgery);
}

#[test]
fn rule_05_the_entry_in_a_tag_is_the_one_that_was_signed() {
    let target = target();
    let [_, _, written, _] = *target.in_slot(0).last_chunk().unwrap();
    let diverted = empty(&target).pay_as(0, 0, 60, [0, 8], [0, THIEF]);
    reaches_its_root_but_for("tags", &diverted.overrule(written, Fr::from(LOOT as u64) + tick().double()));
}

#[test]
fn rule_06_entries_are_numbered_from_a_constant_across_slices() {
    let target = target();
    let moved = empty(&target).pay_as(0, 0, 60, [0, 9], [4, 13]);
    reaches_its_root_but_for("starts", &moved.overrule(target.in_head(|head| head.first_number), -1));
    let diverted = empty(&target).pay_as(0, 0, 60, [0, 8], [0, THIEF]);
    reaches_its_root_but_for(TIE, &diverted.untie(target.entering(target.map().tree_slices().end - 1, NUMBER), 0));
}

#[test]
fn rule_07_one_bit_says_whether_a_slot_is_real() {
    let target = target();
    let mut unlisted = empty(&target).pay(0, [0, THIEF]);
    unlisted.slots[0].as_mut().unwrap().slot.real = Fr::ZERO;
    let unlisted = unlisted.untie(target.in_collector(0)[0], 1);
    reaches_its_root_but_for(TIE, &unlisted);
    assert_eq!(unlisted.prove().public_inputs[3], Fr::ZERO);
}

#[test]
fn rule_08_rows_that_no_slot_feeds_are_padding_and_have_no_record() {
    for size in 0..2 {
        let target = Target::new(params(), size);
        for slot in [target.slots(), 11] {
            let ports = target.in_collector(slot);
            let mut forgery = minted(&target).untie(ports[0], 1);
            forgery.last_times[LOOT] = Fr::from(2);
            let (old, new, tag) =
                (forgery.old[LOOT], forgery.new[LOOT], |time| Fr::from(LOOT as u64) + tick() * Fr::from(time));
            for (&port, value) in ports[2..].iter().zip([tag(0), old, tag(1), new, tag(1), new, tag(2), new]) {
                forgery = forgery.overrule(port, value);
            }
            reaches_its_root_but_for(TIE, &forgery);
            assert_eq!(stopped_only_by(TIE, &empty(&target).untie(ports[1], 77)).public_inputs[5], Fr::from(77));
        }
    }
}

#[test]
fn rule_09_the_trees_and_the_fingerprints_have_the_same_values() {
    let target = target();
    let (mut hashed_only, branch) = (minted(&target), LOOT / 8);
    let root = hashed_only.state.tree.node(CUT.root_of_branch(branch));
    hashed_only.last_times[LOOT] = Fr::ZERO;
    let in_head = target.in_head(|head| head.branches[branch][1]);
    reaches_its_root_but_for("node", &hashed_only.clone().overrule(in_head, root));
    reaches_its_root_but_for(TIE, &hashed_only.untie(in_head, root));

    let mut overpaid = empty(&target).pay(0, [0, THIEF]).mint(THIEF, 1000);
    overpaid.last_times[LOOT] = Fr::from(2);
    let written = overpaid.new[LOOT];
    reaches_its_root_but_for(TIE, &overpaid.untie(*target.in_collector(0).last().unwrap(), written));
}

#[test]
fn rule_10_both_products_start_at_one_and_are_carried() {
    let target = target();
    let [reads, writes] = [READS, WRITES].map(|k| target.in_head(|head| head.products.carried()[k]));
    reaches_its_root_but_for("starts", &minted(&target).overrule(reads, 0).overrule(writes, 0));
    for slice in target.map().collectors().chain(target.map().tree_slices()) {
        let zeroed = minted(&target).untie(target.entering(slice, READS), 0).untie(target.entering(slice, WRITES), 0);
        reaches_its_root_but_for(TIE, &zeroed);
    }
}

#[test]
fn rule_11_every_slices_r_is_the_hashed_one() {
    let target = target();
    // The payment's credit reads what its debit wrote, so one `r` makes a factor of each product zero.
    let (honest, ports) = (minted(&target).prove(), target.in_collector(0));
    let zeroing = -honest.at(ports[4]) - honest.at(target.in_head(|head| head.products.s)) * honest.at(ports[5]);
    reaches_its_root_but_for(TIE, &minted(&target).untie(target.entering(1, R), zeroing));

    let last = target.entering(target.map().tree_slices().end - 1, R);
    reaches_its_root_but_for(TIE, &balanced(&target, |r| minted(&target).mint(20, 1).untie(last, r)));
}

#[test]
fn rule_12_s_is_a_hash_too() {
    let target = target();
    let mut frozen = empty(&target).overrule(target.in_head(|head| head.products.s), 1);
    frozen.last_times[LOOT] = Fr::ONE;
    frozen.new[LOOT] -= tick();
    assert_ne!(stopped_only_by("challenge", &frozen).public_inputs[2], start().checkpoint().root);
}

#[test]
fn rule_13_the_new_root_is_hashed_into_the_challenge() {
    let target = target();
    let forgery = balanced(&target, |wrecked| {
        let mut forgery = empty(&target).mint(THIEF, 1000).untie(target.in_head(|head| head.claimed_roots[1]), 0);
        (forgery.last_times[5], forgery.new[5]) = (Fr::ONE, wrecked);
        forgery
    });
    assert_ne!(stopped_only_by(TIE, &forgery).public_inputs[2], start().checkpoint().root);
}

#[test]
fn rule_14_last_times_are_range_checked_before_they_are_packed() {
    let target = target();
    // These two times leave their word at zero, and so the challenge as it was. The imbalance is quadratic in `x`.
    let forgery = |amount, x: Fr| {
        let mut forgery = empty(&target).mint(THIEF, amount);
        forgery.last_times[LOOT..][..2].copy_from_slice(&[x, -x * Fr::from(1 << target.map().time_bits())]);
        forgery
    };
    let solved = (1000..1064).find_map(|amount| {
        let [below, c, above] = [1, 2, 3].map(|x| imbalance(&target, &forgery(amount, Fr::from(x))));
        let (twice_a, b) = (above + below - c.double(), (above - below) / Fr::from(2));
        Some(forgery(amount, Fr::from(2) + ((b.square() - twice_a.double() * c).sqrt()? - b) / twice_a))
    });
    reaches_its_root_but_for("last time", &solved.unwrap());
}

/// An honest batch with padding, with a payment in each slice, and with a touched entry in the first and last branches.
fn honest(target: &Target) -> Outcome<'_> {
    empty(target).pay(0, [0, 1]).pay(1, [1, 9]).pay(3, [9, 9]).pay(4, [200, THIEF]).prove()
}

/// Whether `r` leaves a prover no choice in either product, but for where the padding goes. `system` may lack some rule.
fn challenge_fixes_the_products(target: &Target, honest: &Outcome, system: &System) -> bool {
    let mut witness = honest.witness.clone();
    system.links.iter().for_each(|&[port, _]| witness[system.wire(port)] = honest.at(port));
    let given = (0..target.slots()).map(|slot| target.in_slot(slot)[0]).chain([target.in_head(|head| head.products.r)]);
    let fixed = system.fixed_by(&Vec::from_iter(given.map(|port| system.wire(port))), &witness);
    target.products().into_iter().all(|product| fixed[system.wire(product)].is_some())
}

#[test]
fn the_challenge_fixes_every_wire_that_reaches_a_fingerprint() {
    for target in [target(), Target::new(params(), 2), with_a_spare_branch()] {
        for outcome in [honest(&target), empty(&target).prove()] {
            assert_eq!(outcome.broken, [""; 0]);
            assert!(challenge_fixes_the_products(&target, &outcome, &outcome.system));
        }
    }
}

/// Whether the challenge still fixes the products if some operands, each of a row of its own, have another weight.
fn is_fixed_with_weight(target: &Target, honest: &Outcome, operands: &[(usize, usize)], weight: Fr) -> bool {
    let gates = Vec::from_iter(operands.iter().map(|&(row, column)| {
        let mut selectors = honest.system.rows[row].gate.selectors();
        selectors[column] = weight;
        (row, Gate::from(selectors))
    }));
    let mut system = honest.system.clone();
    gates.iter().for_each(|(row, gate)| system.rows[*row].gate = gate);
    challenge_fixes_the_products(target, honest, &system)
}

/// The row and the column of each operand of the plain rows with this label: all that goes into their hashes.
fn operands(system: &System, slice: u32, label: &str) -> Vec<(usize, usize)> {
    let rows = system
        .rows
        .iter()
        .enumerate()
        .filter(|(_, row)| (row.slice, row.label) == (slice, label) && row.gate.is_plain());
    let cells = rows.flat_map(|(index, row)| (0..3).map(move |column| (index, row, column)));
    let read =
        cells.filter(|&(_, row, column)| row.wires[column] != row.newest && row.gate.selectors()[column] != Fr::ZERO);
    read.map(|(index, _, column)| (index, column)).collect()
}

#[test]
fn rule_15_the_challenge_hashes_every_access_every_last_time_and_both_roots() {
    let target = target();
    let honest = honest(&target);
    let needless = |operands: &[(usize, usize)]| {
        let is_needless = |&k: &usize| is_fixed_with_weight(&target, &honest, &operands[k..=k], Fr::ZERO);
        (operands.len(), (0..operands.len()).into_par_iter().filter(is_needless).collect::<Vec<_>>())
    };
    // In the second slot. The fifth operand is `real`, which is 1 in every word that the digest takes.
    // The seventh to the tenth are the values. An access's old and new value share a path, so each fixes the other.
    let digest = &operands(&honest.system, target.map().slice_of(1), "digest")[12..];
    assert_eq!(needless(digest), (12, vec![4, 6, 7, 8, 9]));
    assert!(digest[6..10].chunks(2).all(|both| !is_fixed_with_weight(&target, &honest, both, Fr::ZERO)));
    // In the first branch.
    let last_times = operands(&honest.system, target.map().tree_slices().start, "hash of the last times");
    assert_eq!(needless(&last_times[..last_times.len() / 4]), (15, vec![]));
    // The last two are `r`, as `s` takes it.
    assert_eq!(needless(&operands(&honest.system, 0, "challenge")), (15, vec![13, 14]));
}

#[test]
fn rule_16_the_digest_is_carried_between_slices_and_to_the_head() {
    let target = target();
    let honest = honest(&target);
    let entering = [2, 4].map(|slot| target.entering(target.map().slice_of(slot), DIGEST));
    for port in entering.into_iter().chain([target.in_head(|head| head.end[DIGEST])]) {
        let untied: Vec<Port> = [port].into_iter().chain(target.products()).collect();
        assert!(!challenge_fixes_the_products(&target, &honest, &System::new(&target.layouts, &untied)));
    }
}

#[test]
fn rule_17_each_packed_word_is_below_the_fields_order() {
    // With times of 5 bits, a branch of 64 entries has a word that is as long as it may be.
    let target = Target::new(Params { rows_log2: 15, cut: Some(Cut { branch_log2: 6, ..CUT }), ..params() }, 1);
    let honest = honest(&target);
    let (system, shift) = (&honest.system, Fr::from(1 << target.map().time_bits()));
    let mut packing = operands(system, target.map().tree_slices().start, "hash of the last times").into_iter();
    let highest = packing.find(|&(row, column)| system.rows[row].gate.selectors()[column] == shift).unwrap();
    assert!(is_fixed_with_weight(&target, &honest, &[highest], shift));
    assert!(!is_fixed_with_weight(&target, &honest, &[highest], shift.square()));
}

#[test]
fn rule_18_a_node_above_a_touched_entry_is_not_shifted() {
    let target = target();
    // The forger's own tree has money in the poor account.
    let overdrawn = Forgery::new(&target, genesis()).pay(0, [POOR, THIEF]);
    let of_root = *target.results(0, "shift only if untouched").last().unwrap();
    let shift = start().checkpoint().root - genesis().checkpoint().root;
    stopped_only_by("shift only if untouched", &overdrawn.clone().overrule(of_root, shift));

    // Nor can the head be told that the branches are untouched.
    let [first, other] = [0, LOOT / 8].map(|branch| target.in_head(|head| head.branches[branch][2]));
    stopped_only_by(TIE, &overdrawn.overrule(of_root, shift).untie(first, 0).untie(other, 0));
}

#[test]
fn rule_19_an_untouched_entry_is_in_neither_product() {
    let target = target();
    let (mut forgery, slice) = (minted(&target), target.map().tree_slices().start);
    let honest = forgery.prove();
    let [r, s] = [0, 1].map(|k| honest.at(target.in_head(|head| head.products.carried()[k])));
    // Entry 7 gets a value whose fingerprint is zero. Its parent, the first node to be hashed, is shifted to hide that.
    let true_parent = hash(forgery.old[6], forgery.old[7]);
    forgery.old[7] = -(r + Fr::from(7)) / s;
    forgery.new[7] = forgery.old[7];
    let shift = true_parent - hash(forgery.old[6], forgery.old[7]);
    let forgery = forgery.overrule(target.results(slice, "shift only if untouched")[0], shift);
    reaches_its_root_but_for(PRODUCTS, &forgery);
    reaches_its_root_but_for("touched", &forgery.overrule(target.results(slice, "touched")[2 * 7], 1));
}

#[test]
fn rule_20_an_untouched_entry_keeps_its_value() {
    let target = target();
    let mut forgery = minted(&target);
    forgery.last_times[LOOT] = Fr::ZERO;
    let (new, value) = (target.results(target.map().tree_slices().end - 1, "new entry")[2 * 2 + 1], forgery.new[LOOT]);
    reaches_its_root_but_for("new entry", &forgery.overrule(new, value));
}

/// 32 branches, in three slices of eleven.
fn with_a_spare_branch() -> Target {
    let target = Target::new(Params { rows_log2: 15, cut: Some(Cut { entries_log2: 8, ..CUT }), ..params() }, 1);
    assert_eq!((target.map().tree_slices().len(), target.map().branches_per_slice()), (3, 11));
    target
}

#[test]
fn rule_21_a_spare_branch_is_untouched() {
    let target = with_a_spare_branch();
    let last = target.map().tree_slices().end - 1;
    let forgery = balanced(&target, |value| {
        let mut forgery = minted(&target).untie((last, target.ports(last).shared[10][2]), 1);
        (forgery.last_times[256], forgery.new[256]) = (Fr::ONE, value);
        forgery
    });
    reaches_its_root_but_for(TIE, &forgery);
}

#[test]
fn rule_22_each_smaller_sizes_exit_is_tied_to_its_return() {
    let target = Target::new(params(), 2);
    for size in 0..2 {
        // The slice after the size's end agrees with its return. Both forget the payment.
        let entering = target.entering(target.map().slice_of(target.map().sizes[size].slots), PAYMENTS_HASH);
        let back = target.in_head(|head| head.switchboard[size][1][PAYMENTS_HASH]);
        let unlisted = empty(&target).pay(0, [0, THIEF]).untie(entering, 0).untie(back, 0);
        assert_eq!(stopped_only_by(TIE, &unlisted).public_inputs[2..4], [unlisted.state.checkpoint().root, Fr::ZERO]);
    }
}

#[test]
fn rule_23_a_sizes_own_exit_and_both_roots_are_tied_to_the_public_inputs() {
    for size in 0..3 {
        let target = Target::new(params(), size);
        let paid = empty(&target).pay(0, [0, THIEF]);
        let any_hash =
            paid.clone().untie(target.in_head(|head| head.end[PAYMENTS_HASH]), 77).untie(target.public(3), 77);
        assert_eq!(stopped_only_by(TIE, &any_hash).public_inputs[3], Fr::from(77));
        for root in [0, 2] {
            assert_eq!(paid.clone().untie(target.public(root), 77).prove().broken, [TIE]);
        }
    }
}
