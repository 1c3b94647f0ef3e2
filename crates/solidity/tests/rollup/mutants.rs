//! Shows that the tests can fail: each rule of the contract is broken in turn, in its Solidity.
//!
//! All the mutants are planted in one source, so that solc runs once. `MUTANT` is true only at a mutant's own block number.

use std::panic::catch_unwind;
use std::sync::LazyLock;

use crate::evm::compile;
use crate::game::{SEEDS, play};
use crate::threats::*;
use crate::world::PLANTED;

struct Mutant {
    /// What the contract then does.
    name: &'static str,
    /// The first `old` after `within` becomes `new`, in which `OLD` stands for it.
    within: &'static str,
    old: &'static str,
    new: &'static str,
    /// It must fail.
    test: fn(),
}

const fn edit(name: &'static str, [within, old, new]: [&'static str; 3], test: fn()) -> Mutant {
    Mutant { name, within, old, new, test }
}

/// Makes a condition false.
const fn without(name: &'static str, [within, condition]: [&'static str; 2], test: fn()) -> Mutant {
    edit(name, [within, condition, "(!MUTANT && (OLD))"], test)
}

/// Leaves a statement out.
const fn skip(name: &'static str, [within, statement]: [&'static str; 2], test: fn()) -> Mutant {
    edit(name, [within, statement, "if (!MUTANT) { OLD }"], test)
}

/// Runs a statement just before the proof is verified. `CLAIMED` is the public inputs that the proof itself has.
const fn trusting(name: &'static str, statement: &'static str, test: fn()) -> Mutant {
    edit(name, ["function advance(", "verifier.verify(", statement], test)
}

const UNPROVABLE: fn() = a_request_that_could_not_be_proven_is_refused;
const INDICES: fn() = after_the_last_index_only_sign_ups_revert;
const QUEUE: fn() = no_request_can_be_altered_swapped_repeated_dropped_or_invented;
const LISTS: fn() = the_blobs_the_list_and_the_fees_must_be_those_that_were_proven;
const REPLAY: fn() = a_batch_counts_once_and_only_for_this_contract_on_this_chain;
const RECIPIENT: fn() = a_recipient_that_reverts_or_reenters_harms_nobody;
const OWNER: fn() = only_the_owner_uses_an_index_so_a_reorg_that_swaps_sign_ups_loses_nothing;
const FREEZE: fn() = a_request_that_waits_over_seven_days_freezes_the_contract_for_good;
const ESCAPE: fn() = an_escape_counts_once_and_only_for_the_last_root;
const REFUND: fn() = a_freeze_refunds_each_unserved_request_once;
const NOTICE: fn() = an_exit_on_day_22_of_a_notice_beats_the_new_verifier;
const BAR: fn() = a_bar_counts_at_once_and_restarts_the_notice;
const STOLEN: fn() = the_governor_replaces_a_stolen_key_that_settled_the_highest_id;

/// The game must find each of these too, by a broken promise.
#[rustfmt::skip]
const OF_THE_ACCOUNTING: [Mutant; 26] = [
    trusting("takes any domain", "if (MUTANT) publicInputs[7] = CLAIMED[7]; OLD", REPLAY),
    trusting("does not bind the blobs", "if (MUTANT) publicInputs[5] = CLAIMED[5]; OLD", LISTS),
    trusting("does not bind the fees", "if (MUTANT) publicInputs[8] = CLAIMED[8]; OLD", LISTS),
    trusting("does not bind the list", "if (MUTANT) publicInputs[9] = CLAIMED[9]; OLD", LISTS),
    trusting("takes any old state", "if (MUTANT) (publicInputs[0], publicInputs[1]) = (CLAIMED[0], CLAIMED[1]); OLD", REPLAY),
    without("does not compare a request", ["function cross(", "queue[next].record != asked"], QUEUE),
    without("does not compare a key", ["function cross(", "key != (kind == SIGN_UP ? keys[uint24(record)] : 0)"], QUEUE),
    edit("skips requests", ["function cross(", "if (next == end", "while (MUTANT && next < end && queue[next].record != asked) next++; OLD"], QUEUE),
    without("takes any key", ["function signUp(", "key == 0 || key >= R"], UNPROVABLE),
    without("has no cap", ["function received(", "msg.value != 0 && address(this).balance >= GWEI_LIMIT * 1 gwei"], UNPROVABLE),
    without("takes a fraction of a gwei", ["function received(", "msg.value % 1 gwei != 0"], UNPROVABLE),
    edit("pays in a settlement", ["function cross(", "value = addmod(", "if (MUTANT && kind <= EXIT) payFirst(uint24(record), accounts[uint24(record)].owner); OLD"], RECIPIENT),
    edit("pays before it clears", ["function claim(", "uint64 amount =", "if (MUTANT) payFirst(index, to); OLD"], RECIPIENT),
    without("settles after a freeze", ["// First, since the openings and the requests", "frozen()"], FREEZE),
    without("never freezes", ["function frozen(", "head < tail"], FREEZE),
    without("lets an escape come early", ["function escape(", "!frozen()"], ESCAPE),
    skip("does not mark an escape", ["function escape(", "accounts[index].escaped = true;"], ESCAPE),
    without("does not check a path", ["function escape(", "node != root"], ESCAPE),
    without("refunds early", ["function refund(", "!frozen()"], REFUND),
    skip("does not mark a refund", ["function refund(", "request.refunded = true;"], REFUND),
    without("refunds a served request", ["function refund(", "number < head"], REFUND),
    edit("has no refunds", ["function refund(", "number >= tail", "MUTANT || OLD"], REFUND),
    skip("lets anyone deposit", ["function deposit(", "checkOwner(index);"], OWNER),
    skip("lets anyone request an exit", ["function requestExit(", "checkOwner(index);"], OWNER),
    skip("lets anyone claim", ["function claim(", "checkOwner(index);"], OWNER),
    edit("gives a week's notice", ["contract Rollup is", "+ NOTICE", "+ (MUTANT ? FREEZE_DELAY : NOTICE)"], NOTICE),
];

/// Limits and encodings that the game does not reach.
#[rustfmt::skip]
const OTHERS: [Mutant; 16] = [
    without("has no last index", ["function signUp(", "accountCount == ACCOUNTS_MAX"], INDICES),
    skip("keeps the fee of a sign-up", ["function signUp(", "accounts[TREASURY].owed += signUpFee;"], UNPROVABLE),
    without("takes a record of kind 0 or 1", ["function cross(", "kind < WITHDRAWAL"], LISTS),
    without("takes a record that is not reduced", ["function cross(", "kind > SIGN_UP"], LISTS),
    without("takes a list with a spare word", ["function cross(", "bridge.length % 2 != 0"], LISTS),
    skip("does not move the head", ["function cross(", "head = next;"], QUEUE),
    without("takes requests after a freeze", ["function enqueue(", "frozen()"], FREEZE),
    edit("freezes a second early", ["function frozen(", "+ FREEZE_DELAY", "OLD - (MUTANT ? 1 : 0)"], FREEZE),
    without("takes words that are not reduced", ["function escape(", "words >= R"], ESCAPE),
    without("lets any index escape", ["function escape(", "index >= accountCount"], ESCAPE),
    without("refunds a request that was never made", ["function refund(", "number >= tail"], REFUND),
    without("pays the zero address", ["function claim(", "to == address(0)"], RECIPIENT),
    without("ignores a failed payment", ["function claim(", "!isPaid"], RECIPIENT),
    skip("keeps a barred verifier allowed", ["contract Rollup is", "delete allowedFrom[verifier_];"], BAR),
    without("lets anyone replace the operator", ["function setOperator(", "msg.sender != governor"], STOLEN),
    skip("keeps a thief's id", ["function setOperator(", "lastBatchId = lastBatchId_;"], STOLEN),
];

const PAY_FIRST: &str = "function payFirst(uint32 index, address to) private {
    (bool isPaid,) = to.call{value: uint256(accounts[index].owed) * 1 gwei}('');
    require(isPaid);
    accounts[index].owed = 0;
}
function checkOwner(";

/// Each with its block number.
fn all() -> impl Iterator<Item = (u64, &'static Mutant)> {
    (1..).zip(OF_THE_ACCOUNTING.iter().chain(&OTHERS))
}

static CODE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut source = tutti_solidity::rollup().replace("function checkOwner(", PAY_FIRST);
    for (number, Mutant { name, within, old, new, .. }) in all() {
        let place = source.find(within).and_then(|start| Some(start + source[start..].find(old)?));
        let place = place.unwrap_or_else(|| panic!("the mutant that {name} no longer fits the source"));
        let new = new.replace("MUTANT", &format!("(block.number == {number})"));
        let new = new.replace("CLAIMED", "abi.decode(proof, (uint256[10]))").replace("OLD", old);
        source.replace_range(place..place + old.len(), &new);
    }
    compile(&source, "Rollup")
});

#[test]
fn a_negative_test_catches_each_mutant() {
    let mut controlled = Vec::new();
    for (number, &Mutant { name, test, .. }) in all() {
        // The same test must pass while every mutant sleeps.
        if !controlled.contains(&(test as usize)) {
            PLANTED.set(Some((&CODE, 0)));
            test();
            controlled.push(test as usize);
        }
        PLANTED.set(Some((&CODE, number)));
        assert!(catch_unwind(test).is_err(), "no test notices if the contract {name}");
    }
}

#[test]
fn the_game_catches_each_mutant_of_the_accounting() {
    for (number, Mutant { name, .. }) in all().take(OF_THE_ACCOUNTING.len()) {
        PLANTED.set(Some((&CODE, number)));
        let failure = (0..SEEDS).find_map(|seed| Some((seed, catch_unwind(|| play(seed)).err()?)));
        let (seed, panic) = failure.unwrap_or_else(|| panic!("no game notices if the contract {name}"));
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        let promise = message.and_then(|message| message.split_once("promise: ")?.1.lines().next());
        println!(
            "If the contract {name}, seed {seed} breaks: {}",
            promise.expect("a promise, and not the game itself")
        );
    }
}
