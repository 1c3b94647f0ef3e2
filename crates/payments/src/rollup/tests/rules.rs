//! A cheat for each rule of docs/internals/rollup-circuit.md, at every size. Each proves something false, and breaks no gate or copy
//! but its rule's. So it fails with the rule, and would pass without it.

use ark_ff::{AdditiveGroup, Field};
use rayon::prelude::*;

use super::forger::{Accounts, Draft, Forgery, Outcome, POINT, PRODUCTS, TIE, Target, key, two_to};
use super::{CUT, DOMAIN};
use crate::Kind::{self, Deposit, Exit, Payment, SignUp, Withdrawal};
use crate::parts::Fr;
use crate::parts::hash::compress;
use crate::parts::signature::Secret;

/// These have 1,000 each. The victim shares the thief's leaf.
pub const THIEF: u32 = 2;
pub const VICTIM: u32 = 3;
pub const FRIEND: u32 = 21;
const WORN_OUT: u32 = 40;
/// It has no key, and nothing.
pub const NEWCOMER: u32 = 49;
/// Where the slots' state has the fees and the domain, and where the collectors' has the tally.
const FEES: usize = 4;
const SIGNED_DOMAIN: usize = 5;
const TIMINGS_HASH: usize = 9;
const BRIDGE_VALUE: usize = 10;
/// The label of a plain slice's last row.
pub const SUM: &str = "the sum is zero";

pub fn start() -> Accounts {
    let count = CUT.accounts_max() as usize;
    let mut accounts = Accounts { keys: vec![Fr::ZERO; count], words: vec![Fr::ZERO; count / 2] };
    for account in [THIEF, VICTIM, FRIEND, WORN_OUT] {
        accounts.keys[account as usize] = key(account);
        accounts.add(account, Fr::from(1000u64 << 32));
    }
    accounts.add(WORN_OUT, u32::MAX.into());
    accounts
}

/// Each size is given its last slot, and an empty forgery.
fn at_every_size(test: impl Fn(&Target, usize, Forgery) + Sync) {
    (0..3)
        .into_par_iter()
        .map(Target::new)
        .for_each(|target| test(&target, target.slots() - 1, Forgery::new(&target, start())));
}

/// The forgery goes from the true root to that of the forger's own accounts, and only `rule` stands in its way.
#[track_caller]
fn stopped_only_by(rule: &str, forgery: Forgery) -> Outcome {
    let outcome = forgery.prove();
    assert_eq!(outcome.broken, [rule]);
    assert_eq!([outcome.public_inputs[0], outcome.public_inputs[2]], [start().root(), forgery.new.root()]);
    outcome
}

fn of_thief(kind: Kind, amount: i64) -> Draft {
    Draft::new(kind, THIEF, if kind == Payment { FRIEND } else { THIEF }, amount)
}

#[test]
fn an_honest_forger_breaks_nothing_and_gives_the_public_inputs_of_the_formulas() {
    let drafts = [
        Draft { fee: Fr::from(3), ..of_thief(Payment, 970) },
        Draft { fee: Fr::from(7), ..of_thief(Withdrawal, 5) },
        of_thief(Exit, 1000),
        Draft::new(Exit, WORN_OUT, WORN_OUT, 1000),
        Draft::new(Deposit, VICTIM, VICTIM, (1u64 << 58) - 5000),
        Draft::new(SignUp, NEWCOMER, NEWCOMER, 9),
    ];
    at_every_size(|_, last, empty| {
        assert_eq!(empty.prove().broken, [""; 0]);
        for draft in drafts {
            let forgery = empty.clone().apply(last, draft);
            let (outcome, record, point) = (forgery.prove(), forgery.slots[last].record(), Fr::from(POINT));
            assert_eq!(outcome.broken, [""; 0]);
            let listed = (Fr::ONE - draft.kinds[0]) * (record * point + draft.kinds[4] * draft.key);
            let ends = [start().root(), Fr::ZERO, forgery.new.root(), compress(Fr::ZERO, record)];
            let others = [point, record, Fr::ONE, DOMAIN.into(), draft.fee * Fr::from(10), listed];
            assert_eq!(outcome.public_inputs, [&ends[..], &others].concat());
        }
    });
}

#[test]
fn a_slot_has_one_kind() {
    at_every_size(|_, last, empty| {
        // The receiver gains twice what the sender loses.
        let kinds = [2, -1, 0, 0, 0].map(Fr::from);
        stopped_only_by("kind is bits", empty.apply(last, Draft { kinds, ..of_thief(Payment, 60) }));
    });
}

/// So the row of "one kind at most" has no cheat of its own. With two kinds `real` is not 1, and the record must then
/// be 0. But the record is a sum of numbers in range, which cannot wrap, and each kind adds at least 2^124.
#[test]
fn the_record_alone_refuses_two_kinds() {
    at_every_size(|_, last, empty| {
        (0..32u32).into_par_iter().filter(|set| set.count_ones() > 1).for_each(|set| {
            let least = empty.clone().with(last, |slot| slot.kinds = [0, 1, 2, 3, 4].map(|k| Fr::from(set >> k & 1)));
            assert!(least.prove().broken.contains(&"padding has no record".into()), "{set:05b}");
        });
    });
}

#[test]
fn the_amount_the_fee_and_what_is_left_are_in_range() {
    at_every_size(|_, last, empty| {
        let cheats = [
            ("amount", of_thief(Payment, -60)),
            // Its record is that of a deposit of nothing, with a fee.
            ("amount", Draft::new(Deposit, THIEF, FRIEND, 1u64 << 58)),
            ("fee", Draft { fee: Fr::from(-6), ..of_thief(Payment, 0) }),
            ("no overdraft", of_thief(Payment, 1001)),
            ("no overdraft", of_thief(Withdrawal, 1001)),
            ("no overdraft", Draft { fee: Fr::ONE, ..of_thief(Payment, 991) }),
        ];
        cheats.into_iter().for_each(|(rule, draft)| drop(stopped_only_by(rule, empty.clone().apply(last, draft))));
        // One more than the largest fee would make a payment's record that of a withdrawal.
        let rich = empty.apply(last - 1, of_thief(Deposit, 1 << 30));
        stopped_only_by("fee", rich.apply(last, Draft { fee: two_to(18), ..of_thief(Payment, 60) }));
    });
}

#[test]
fn a_leafs_word_has_one_reading() {
    at_every_size(|_, last, empty| {
        // Each cheat reads the thief's leaf as if the thief had 500 more.
        let (overdrawn, more) = (empty.clone().apply(last, of_thief(Payment, 1500)), Fr::from(500));
        let from_the_other = overdrawn.clone().with(last, |slot| {
            (slot.left, slot.other_word) = (slot.left + more, slot.other_word - more / two_to(96));
        });
        stopped_only_by("the other word", from_the_other);
        let from_the_nonce =
            overdrawn.with(last, |slot| (slot.left, slot.nonce) = (slot.left + more, slot.nonce - more * two_to(32)));
        stopped_only_by("nonce", from_the_nonce);
        let exit = empty.apply(last, of_thief(Exit, 1500));
        stopped_only_by(
            "last nonce is a bit",
            exit.with(last, |slot| (slot.left, slot.is_last_nonce) = (Fr::ZERO, -more * two_to(32))),
        );
    });
}

#[test]
fn the_last_nonce_cannot_be_raised() {
    at_every_size(|_, last, empty| {
        let forgery = empty.apply(last, Draft::new(Payment, WORN_OUT, FRIEND, 0));
        assert_eq!(forgery.new.funds(WORN_OUT), [0, 1001].map(Fr::from));
        stopped_only_by("nonce not the last", forgery);
    });
}

#[test]
fn a_request_takes_no_fee_and_an_exit_leaves_nothing() {
    at_every_size(|_, last, empty| {
        let deposit = Draft { fee: Fr::from(100), ..Draft::new(Deposit, VICTIM, VICTIM, 0) };
        assert_eq!(
            stopped_only_by("a fee only if signed", empty.clone().apply(last, deposit)).public_inputs[8],
            Fr::from(1000)
        );
        stopped_only_by("an exit leaves nothing", empty.apply(last, Draft::new(Exit, VICTIM, VICTIM, 999)));
    });
}

#[test]
fn only_a_sign_up_changes_a_key_and_only_from_zero() {
    at_every_size(|_, last, empty| {
        let sign_up =
            |account, key| empty.clone().apply(last, Draft { key, ..Draft::new(SignUp, account, account, 0) });
        stopped_only_by(PRODUCTS, sign_up(VICTIM, key(THIEF)));
        // The record would then not fix whether a key has been written.
        stopped_only_by("a new key is not 0", sign_up(NEWCOMER, Fr::ZERO));
        for (kind, account) in [(Deposit, VICTIM), (Deposit, THIEF), (Payment, THIEF)] {
            let mut forgery = empty.clone();
            forgery.new.keys[VICTIM as usize] = key(THIEF);
            stopped_only_by(PRODUCTS, forgery.apply(last, Draft::new(kind, account, account, 0)));
        }
    });
}

#[test]
fn a_signed_operation_needs_the_senders_key_its_nonce_and_the_domain() {
    at_every_size(|target, last, empty| {
        for kind in [Payment, Withdrawal] {
            for signer in [Secret::ONE, super::forger::secret(THIEF)] {
                stopped_only_by(
                    SUM,
                    empty.clone().apply(last, Draft { signer, ..Draft::new(kind, VICTIM, THIEF, 60) }),
                );
            }
        }
        // A replay: the second payment claims the first one's nonce, and a balance that makes up for that.
        let twice = empty.clone().apply(last - 1, of_thief(Payment, 60)).apply(last, of_thief(Payment, 60));
        stopped_only_by(
            "no overdraft",
            twice.with(last, |slot| (slot.nonce, slot.left) = (Fr::ZERO, slot.left + two_to(32).inverse().unwrap())),
        );

        // Both slots of the last slice are signed for another rollup.
        let elsewhere = Draft { domain: 1, ..Draft::new(Payment, VICTIM, THIEF, 60) };
        let entering = target.entering(target.map().slice_of(last as u64), SIGNED_DOMAIN);
        let outcome = stopped_only_by(TIE, empty.apply(last - 1, elsewhere).apply(last, elsewhere).untie(entering, 1));
        assert_eq!(outcome.public_inputs[7], DOMAIN.into());
    });
}

#[test]
fn an_index_names_the_account_that_changes() {
    at_every_size(|_, last, empty| {
        // With this for its lowest bit, the receiver gains twice the amount.
        let mut forgery = empty.clone().apply(last, Draft::new(Payment, FRIEND, THIEF, 60));
        forgery.new.add(THIEF, Fr::from(60u64 << 32));
        let word = forgery.new.words[THIEF as usize / 2];
        let bit = (two_to(128) - Fr::ONE).inverse().unwrap();
        stopped_only_by(
            "index is bits",
            forgery.with(last, |slot| (slot.legs[1].bits[0], slot.receiver_word) = (bit, word)),
        );

        // An entry beyond the tree has the tag of a true one at a later time.
        let mut forgery = empty.apply(last, Draft::new(Payment, FRIEND, THIEF, 60));
        forgery.last_times[THIEF as usize >> CUT.height] += Fr::ONE;
        let later = |slot: &mut crate::rollup::slot::Inputs<Fr>| {
            slot.legs[1].entry += two_to(24);
            slot.legs[1].gap += Fr::ONE;
        };
        stopped_only_by("entry", forgery.with(last, later));
    });
}

#[test]
fn gaps_and_last_times_are_in_range() {
    at_every_size(|target, last, empty| {
        // The thief spends a deposit that comes later.
        let funded = empty.clone().apply_after(last, Fr::from(2), of_thief(Deposit, 5000));
        stopped_only_by("gap", funded.apply_after(last - 1, Fr::ZERO, of_thief(Payment, 6000)));

        // These two times leave their word at zero, and so the challenge as it was. The imbalance is quadratic in `x`.
        let minted = |amount: u64, x: Fr| {
            let mut forgery = empty.clone();
            forgery.new.add(THIEF, Fr::from(amount << 32));
            forgery.last_times[..2].copy_from_slice(&[x, -x * two_to(target.map().time_bits().into())]);
            forgery
        };
        let imbalance = |forgery: Forgery| {
            let witnesses = forgery.prove().witnesses;
            let [reads, writes] = target.products().map(|(slice, port)| witnesses[slice as usize][port as usize]);
            reads - writes
        };
        let solved = (1000..1064).find_map(|amount| {
            let [below, c, above] = [1, 2, 3].map(|x| imbalance(minted(amount, Fr::from(x))));
            let (twice_a, b) = (above + below - c.double(), (above - below) / Fr::from(2));
            Some(minted(amount, Fr::from(2) + ((b.square() - twice_a.double() * c).sqrt()? - b) / twice_a))
        });
        stopped_only_by("last time", solved.unwrap());
    });
}

#[test]
fn the_products_refuse_a_mint_and_a_stale_read() {
    at_every_size(|_, last, empty| {
        let mut minted = empty.clone().apply(last, of_thief(Payment, 60));
        minted.new.add(THIEF, two_to(40));
        stopped_only_by(PRODUCTS, minted);

        // The second payment finds the thief's leaf as it was before the first.
        let mut twice = empty.apply(last - 1, of_thief(Payment, 1000));
        twice.new.add(THIEF, Fr::from(1000u64 << 32) - Fr::ONE);
        twice.last_times[0] = Fr::ZERO;
        stopped_only_by(PRODUCTS, twice.apply(last, of_thief(Payment, 1000)));
    });
}

#[test]
fn padding_adds_nothing() {
    at_every_size(|_, last, empty| {
        let published =
            stopped_only_by("padding has no record", empty.clone().with(last, |slot| slot.amount = Fr::ONE));
        assert_eq!(published.public_inputs[5], two_to(48));
        // A fee is part of the record, so two rules stand in its way.
        assert_eq!(
            empty.with(last, |slot| slot.fee = Fr::ONE).prove().broken,
            ["a fee only if signed", "padding has no record"]
        );
    });
}

#[test]
fn the_fees_are_those_of_the_slots() {
    at_every_size(|target, last, empty| {
        for slot in [0, last as u64] {
            let entering = target.entering(target.map().slice_of(slot), FEES);
            assert_eq!(stopped_only_by(TIE, empty.clone().untie(entering, 77)).public_inputs[8], Fr::from(77));
        }
    });
}

#[test]
fn the_bridge_list_is_that_of_the_slots() {
    at_every_size(|target, last, empty| {
        let [_, record, _, is_listed, new_key, ..] = target.in_collector(last)[..] else { unreachable!() };
        let deposit = empty.clone().apply(last, of_thief(Deposit, 60));
        let sign_up = empty.clone().apply(last, Draft::new(SignUp, NEWCOMER, NEWCOMER, 0));
        let entering = target.entering(target.map().collectors().start, BRIDGE_VALUE);
        let cheats = [
            (&deposit, is_listed, Fr::ZERO),
            (&deposit, record, empty.clone().apply(last, of_thief(Deposit, 1)).slots[last].record()),
            (&sign_up, new_key, key(THIEF)),
            (&deposit, entering, Fr::ONE),
        ];
        for (honest, port, value) in cheats {
            let forged = stopped_only_by(TIE, honest.clone().untie(port, value));
            assert_ne!(forged.public_inputs[9], honest.prove().public_inputs[9]);
        }

        // Rows that no slot of this size feeds.
        if target.size < 2 {
            let [_, _, _, is_listed, new_key, ..] = target.in_collector(last + 1)[..] else { unreachable!() };
            assert_eq!(
                stopped_only_by(TIE, empty.untie(is_listed, 1).untie(new_key, 99)).public_inputs[9],
                Fr::from(99)
            );
        }
    });
}

#[test]
fn the_challenge_depends_on_each_record_each_gap_and_each_new_value() {
    at_every_size(|target, last, empty| {
        let challenge = |forgery: Forgery| {
            let (_, r) = target.in_head(target.late().head.1.products.r);
            forgery.prove().witnesses[0][r as usize]
        };
        let honest = empty.apply(last, of_thief(Withdrawal, 60));
        let others = [
            // A withdrawal's receiver gains nothing, so only the record differs.
            honest.clone().with(last, |slot| slot.legs[1].bits[0] = Fr::ONE),
            honest.clone().with(last, |slot| slot.legs[0].gap += Fr::ONE),
            honest.clone().with(last, |slot| slot.legs[1].gap += Fr::ONE),
            honest.clone().with(last, |slot| slot.left += Fr::ONE),
            honest.clone().with(last, |slot| slot.receiver_word += Fr::ONE),
            honest.clone().untie(target.entering(target.map().collectors().start, TIMINGS_HASH), 1),
            honest.clone().untie(target.in_head(target.late().head.1.hashed[0]), 1),
        ];
        let r = challenge(honest.clone());
        others.into_iter().enumerate().for_each(|(case, other)| assert_ne!(challenge(other), r, "case {case}"));

        // Only a copy keeps the prover from drawing the challenge from a word of its own, whatever its slots are.
        let head = &target.late().head.1;
        for word in [head.end[0], head.end[1], head.hashed[0], head.hashed[1]] {
            let chosen = honest.clone().untie(target.in_head(word), 1);
            assert_ne!(challenge(chosen.clone()), r);
            stopped_only_by(TIE, chosen);
        }
    });
}
