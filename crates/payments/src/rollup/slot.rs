//! The rows of a hash slice's step: a pair of slots. docs/internals/rollup-circuit.md has the rules, and the argument.
//!
//! All that the prover chooses is an input here, and for padding all but `r8` are zero.

use ark_ff::{AdditiveGroup, Field};
use tutti_circuit::{BatchValues, Builder, Gate, Step, UNUSED, Variable};

use super::RollupRules;
use super::operation::{DOMAIN_SHIFT, FEE_SHIFT, FEE_UNIT_GWEI, KIND_SHIFT, Kind, NONCE_SHIFT};
use crate::clock::TIME_SHIFT;
use crate::filled::{Filled, Played};
use crate::gadgets::slot_state;
use crate::parts::multipliers::{self, Claim};
use crate::parts::range::assert_within;
use crate::parts::signature::base_key;
use crate::parts::{Fr, hash};
use crate::payment::leaf_word;
use crate::record::{AMOUNT_SHIFT, TO_SHIFT};
use crate::{AMOUNT_BITS, Cut, FEE_BITS, Rules};

/// An account's word is `nonce + 2^BALANCE_SHIFT·balance`, and a leaf's is `even + 2^ODD_SHIFT·odd`.
const BALANCE_SHIFT: u32 = 32;
const ODD_SHIFT: u32 = 128;

const ZERO: Gate<Fr> = Gate::ZERO;

/// The inputs of a pair of slots.
pub struct PairInputs {
    /// As [`slot_state`] orders them.
    state: Vec<Variable>,
    pub(super) slots: [Inputs<Variable>; 2],
}

/// All that a prover chooses for a slot: variables, or their values. Nothing but the gates limits those.
#[derive(Clone, Debug, Default)]
pub(super) struct Inputs<T> {
    /// One bit for each of [`Kind::ALL`]. Padding has none set.
    pub kinds: [T; 5],
    pub amount: T,
    pub fee: T,
    /// The sender's nonce before the operation is their sum. Only a request may have the last.
    pub nonce: T,
    pub is_last_nonce: T,
    /// The sender's balance after the debit.
    pub left: T,
    /// The `x` of the sender's key, after any sign-up.
    pub key: T,
    /// Those of the account that shares the sender's leaf.
    pub other_key: T,
    pub other_word: T,
    /// The `x` of the signature's `R8`.
    pub r8: T,
    pub receiver_key_hash: T,
    /// That of the receiver's whole leaf, after the credit.
    pub receiver_word: T,
    /// The debit's, and the credit's.
    pub legs: [Leg<T>; 2],
}

/// Where an account is, and when its entry was last written.
#[derive(Clone, Debug, Default)]
pub(super) struct Leg<T> {
    /// The index's bits below the cut, lowest first.
    pub bits: Vec<T>,
    pub entry: T,
    /// From the leaf up to the cut.
    pub siblings: Vec<T>,
    pub gap: T,
}

/// What passes from slot to slot, but for the signatures' chain, which passes from pair to pair.
#[derive(Clone, Copy)]
struct State {
    payments_hash: Variable,
    digest: Variable,
    time: Variable,
    fees: Variable,
}

/// Each slot shares its claim, and then what a [collector](crate::gadgets::collector_step) takes.
pub(super) fn pair_step(cut: Cut, time_bits: u32) -> (Step<Fr>, PairInputs) {
    let mut builder = Builder::new();
    let state_in @ [payments_hash, digest, time, chain, fees, domain] = [(); 6].map(|()| builder.input());
    let mut state = State { payments_hash, digest, time, fees };
    let [(first, first_claim, first_collected), (second, second_claim, second_collected)] =
        [(); 2].map(|()| slot(&mut builder, cut, time_bits, domain, &mut state));
    let (chain, [first_shared, second_shared]) = multipliers::pair(&mut builder, chain, [first_claim, second_claim]);
    // A port can be in only one cycle, so the domain leaves in a variable of its own.
    let domain = builder.labelled("domain", |builder| builder.compute(ZERO.qa(1), domain, UNUSED));

    let state_out = vec![state.payments_hash, state.digest, state.time, chain, state.fees, domain];
    let shared = [&first_shared[..], &first_collected, &second_shared, &second_collected].concat();
    let step = Step {
        program: builder.finish(),
        state_in: state_in.to_vec(),
        state_out,
        batch: BatchValues::default(),
        shared,
    };
    (step, PairInputs { state: state_in.to_vec(), slots: [first, second] })
}

/// A slot's kind, and the sums of its bits that the rows need. Each is a bit.
struct Kinds {
    bits: [Variable; 5],
    signed: Variable,
    /// A deposit or a sign-up.
    enters: Variable,
    real: Variable,
}

impl Kinds {
    fn new(builder: &mut Builder<Fr>) -> Self {
        let bits: [_; 5] =
            builder.labelled("kind is bits", |builder| builder.input_bits(5)).try_into().expect("there are five");
        let [pays, withdraws, exits, deposits, signs_up] = bits;
        builder.labelled("one kind at most", |builder| {
            let (signed, enters) = (builder.add(pays, withdraws), builder.add(deposits, signs_up));
            let request = builder.add(exits, enters);
            let real = builder.add(signed, request);
            builder.assert_bit(real);
            Kinds { bits, signed, enters, real }
        })
    }
}

/// Also gives what the slot shares with its collector.
fn slot(
    builder: &mut Builder<Fr>,
    cut: Cut,
    time_bits: u32,
    domain: Variable,
    state: &mut State,
) -> (Inputs<Variable>, Claim, Vec<Variable>) {
    let Kinds { bits: kinds @ [pays, withdraws, exits, _, signs_up], signed, enters, real } = Kinds::new(builder);
    let [key, other_key, r8, receiver_key_hash, receiver_word, is_last_nonce] = [(); 6].map(|()| builder.input());
    let amount = number(builder, "amount", (1 << AMOUNT_BITS) - 1);
    let fee = number(builder, "fee", (1 << FEE_BITS) - 1);
    let left = number(builder, "no overdraft", (1 << AMOUNT_BITS) - 1);
    let other_word = number(builder, "the other word", (1 << (BALANCE_SHIFT + AMOUNT_BITS)) - 1);
    let lower_nonce = number(builder, "nonce", u128::from(u32::MAX) - 1);
    let nonce = builder.labelled("last nonce is a bit", |builder| {
        builder.assert_bit(is_last_nonce);
        builder.add(lower_nonce, is_last_nonce)
    });
    // Raising the last nonce would carry into the balance.
    zero_if(builder, "nonce not the last", signed, is_last_nonce);
    zero_unless(builder, "a fee only if signed", signed, fee);
    zero_if(builder, "an exit leaves nothing", exits, left);
    let new_key = builder.labelled("new key", |builder| builder.mul(signs_up, key));
    builder.labelled("a new key is not 0", |builder| builder.divide(ZERO.qm(1).qc(-1), new_key, signs_up));

    let mut legs = [(); 2].map(|()| Leg::new(builder, cut, time_bits));
    let (debit, credit) = builder.labelled("leaves", |builder| {
        let [is_odd, receiver_is_odd] = [legs[0].bits[0], legs[1].bits[0]];
        let more = two_to(ODD_SHIFT) - Fr::ONE;
        // `word` if the account is even, and otherwise 2^128 times that.
        let in_place = |builder: &mut Builder<Fr>, word, is_odd| builder.compute(ZERO.qa(1).qm(more), word, is_odd);

        let before_raise = builder.add_scaled(nonce, two_to(BALANCE_SHIFT), left);
        let word = builder.add(before_raise, signed);
        let own = in_place(builder, word, is_odd);
        let other = builder.compute(ZERO.qa(two_to(ODD_SHIFT)).qm(-more), other_word, is_odd);
        let debited = builder.add(own, other);

        let leaving = builder.compute(ZERO.qa(1).qm(-1), amount, enters);
        let taken = builder.add_scaled(leaving, FEE_UNIT_GWEI, fee);
        let undone = builder.compute(ZERO.qa(two_to(BALANCE_SHIFT)).qb(-1), taken, signed);
        let undone = in_place(builder, undone, is_odd);
        let undebited = builder.add(debited, undone);

        // A sign-up's old key is zero. Any other operation's is its new one.
        let old_key = builder.sub(key, new_key);
        let debit = [(old_key, undebited), (key, debited)].map(|(key, word)| {
            let difference = builder.sub(other_key, key);
            let swap = builder.mul(is_odd, difference);
            let (even, odd) = (builder.add(key, swap), builder.sub(other_key, swap));
            let key_hash = hash::gadget(builder, even, odd);
            hash::gadget(builder, key_hash, word)
        });

        // No credit can overflow, so the receiver's word is not taken apart.
        let gives = builder.add(pays, enters);
        let given = builder.compute(ZERO.qm(two_to(BALANCE_SHIFT)), amount, gives);
        let given = in_place(builder, given, receiver_is_odd);
        let uncredited = builder.sub(receiver_word, given);
        (debit, [uncredited, receiver_word].map(|word| hash::gadget(builder, receiver_key_hash, word)))
    });
    let (from, debit) = legs[0].access(builder, debit, state.time, 1);
    let (to, credit) = legs[1].access(builder, credit, state.time, 2);

    // Each field's range is exact, so the sum names just one operation.
    let record = builder.labelled("record", |builder| {
        let kind = |number: Kind| Fr::from((number as u128) << KIND_SHIFT);
        let terms = [
            (to, two_to(TO_SHIFT)),
            (amount, two_to(AMOUNT_SHIFT)),
            (fee, two_to(FEE_SHIFT)),
            (pays, kind(Kind::Payment)),
            (withdraws, kind(Kind::Withdrawal)),
            (exits, kind(Kind::Exit)),
            (enters, kind(Kind::Deposit)),
            (signs_up, kind(Kind::SignUp) - kind(Kind::Deposit)),
        ];
        terms.into_iter().fold(from, |sum, (term, weight)| builder.add_scaled(sum, weight, term))
    });
    zero_unless(builder, "padding has no record", real, record);
    let claim = builder.labelled("claim", |builder| {
        let signed_nonce = builder.mul(signed, nonce);
        let with_nonce = builder.add_scaled(record, two_to(NONCE_SHIFT), signed_nonce);
        let message = builder.add_scaled(with_nonce, two_to(DOMAIN_SHIFT), domain);
        // The sender's key, or that of the secret 1 for a request and for padding.
        let signer = builder.compute(ZERO.qm(1).qa(-base_key()).qk(base_key()), signed, key);
        Claim { key: signer, r8, message }
    });

    state.payments_hash = builder.labelled("payments hash", |builder| {
        let extended = hash::gadget(builder, state.payments_hash, record);
        builder.select(real, state.payments_hash, extended)
    });
    // A new value and the record fix the old value, and the challenge takes the payments hashes, which fix the records.
    state.digest = builder.labelled("digest", |builder| {
        let extended =
            [debit[3], credit[3]].into_iter().fold(state.digest, |digest, new| hash::gadget(builder, digest, new));
        builder.select(real, state.digest, extended)
    });
    state.time = builder.labelled("clock", |builder| builder.add_scaled(state.time, 2, real));
    state.fees = builder.labelled("fees", |builder| builder.add_scaled(state.fees, FEE_UNIT_GWEI, fee));
    let (timing, is_listed) = builder.labelled("for the tally", |builder| {
        let gaps = builder.add_scaled(legs[0].gap, two_to(time_bits), legs[1].gap);
        (builder.add_scaled(real, 2, gaps), builder.sub(real, pays))
    });

    let collected = [&[real, record, timing, is_listed, new_key][..], &debit, &credit].concat();
    let nonce = lower_nonce;
    let inputs = Inputs {
        kinds,
        amount,
        fee,
        nonce,
        is_last_nonce,
        left,
        key,
        other_key,
        other_word,
        r8,
        receiver_key_hash,
        receiver_word,
        legs,
    };
    (inputs, claim, collected)
}

impl Leg<Variable> {
    fn new(builder: &mut Builder<Fr>, cut: Cut, time_bits: u32) -> Self {
        Leg {
            bits: builder.labelled("index is bits", |builder| builder.input_bits(cut.height.into())),
            entry: number(builder, "entry", cut.entries() as u128 - 1),
            siblings: Vec::new(),
            gap: number(builder, "gap", (1 << time_bits) - 1),
        }
    }

    /// Hashes a leaf's old value and its new one up to the cut, at so many `ticks` after `time`.
    /// Gives the account's index, and the tag and the value of the read and of the write.
    fn access(
        &mut self,
        builder: &mut Builder<Fr>,
        leaf: [Variable; 2],
        time: Variable,
        ticks: u32,
    ) -> (Variable, [Variable; 4]) {
        let [old, new] = builder.labelled("path", |builder| {
            self.bits[RollupRules::LEAF_HEIGHT..].iter().fold(leaf, |nodes, &is_right| {
                let (sibling, parents) = hash::level(builder, is_right, nodes);
                self.siblings.push(sibling);
                parents
            })
        });
        // The entry is the index's top digit, so the sender has signed the very entry that is accessed.
        let index = builder.labelled("index", |builder| builder.pack(&[&self.bits[..], &[self.entry]].concat()));
        builder.labelled("tags", |builder| {
            let tick = two_to(TIME_SHIFT);
            let written = builder.compute(ZERO.qa(1).qb(tick).qk(tick * Fr::from(ticks)), self.entry, time);
            // One tick more than the gap, or an access could read its own write.
            let read = builder.compute(ZERO.qa(1).qb(-tick).qk(-tick), written, self.gap);
            (index, [read, old, written, new])
        })
    }
}

/// An input from 0 to `most`.
pub(super) fn number(builder: &mut Builder<Fr>, label: &str, most: u128) -> Variable {
    let number = builder.input();
    builder.labelled(label, |builder| assert_within(builder, number, 0..=most));
    number
}

fn zero_if(builder: &mut Builder<Fr>, label: &str, bit: Variable, value: Variable) {
    builder.labelled(label, |builder| builder.constrain(ZERO.qm(1), [bit, value, UNUSED]));
}

fn zero_unless(builder: &mut Builder<Fr>, label: &str, bit: Variable, value: Variable) {
    builder.labelled(label, |builder| builder.constrain(ZERO.qb(1).qm(-1), [bit, value, UNUSED]));
}

fn two_to(exponent: u32) -> Fr {
    crate::payment::shifted(1, exponent)
}

impl PairInputs {
    /// Sets the inputs among one step's values.
    pub(super) fn assign(&self, values: &mut [Fr], cut: Cut, slots: &[Filled<RollupRules>]) {
        let state = slot_state::<RollupRules>(slots[0].before.payments_hash, slots[0].clock);
        self.state.iter().zip(state).for_each(|(&variable, value)| values[variable as usize] = value);
        for (variables, filled) in self.slots.iter().zip(slots) {
            let chosen = filled.played.map_or_else(Inputs::padding, |played| Inputs::of(&played, cut));
            variables.with(&chosen).for_each(|(variable, value)| values[variable as usize] = value);
        }
    }
}

impl Inputs<Variable> {
    /// Each variable, with its value. A list that has too few values is filled with zeros.
    pub fn with(&self, values: &Inputs<Fr>) -> impl Iterator<Item = (Variable, Fr)> {
        fn lists<T: Copy>(inputs: &Inputs<T>) -> impl Iterator<Item = Vec<T>> {
            let &Inputs { amount, fee, nonce, is_last_nonce, left, key, other_key, other_word, r8, .. } = inputs;
            let of_sender = vec![amount, fee, nonce, is_last_nonce, left, key, other_key, other_word, r8];
            let legs =
                inputs.legs.iter().flat_map(|leg| [leg.bits.clone(), leg.siblings.clone(), vec![leg.entry, leg.gap]]);
            [inputs.kinds.to_vec(), of_sender, vec![inputs.receiver_key_hash, inputs.receiver_word]]
                .into_iter()
                .chain(legs)
        }
        let filled = |values: Vec<Fr>| values.into_iter().chain(std::iter::repeat(Fr::ZERO));
        lists(self).zip(lists(values)).flat_map(move |(variables, values)| variables.into_iter().zip(filled(values)))
    }
}

impl Inputs<Fr> {
    pub fn padding() -> Self {
        Inputs { r8: base_key(), ..Inputs::default() }
    }

    /// An invalid operation gets the values that break its own rule.
    pub fn of(&Played { moved, receiver_key_hash, siblings, gaps }: &Played<RollupRules>, cut: Cut) -> Self {
        let (operation, height) = (moved.operation, usize::from(cut.height));
        let [sender, receiver] = [moved.sender, moved.receiver].map(Option::unwrap_or_default);
        let (side, is_signed) = (operation.from as usize % 2, operation.kind.is_signed());
        let nonce = if is_signed { operation.nonce } else { sender.funds[side].nonce };
        let leg = |k: usize| {
            let index = RollupRules::accounts(&operation)[k];
            Leg {
                bits: (0..height).map(|bit| Fr::from(index >> bit & 1 == 1)).collect(),
                entry: cut.entry_of(index).1.into(),
                siblings: siblings[k][RollupRules::LEAF_HEIGHT..height].to_vec(),
                gap: gaps[k].into(),
            }
        };
        let given = Fr::from(operation.given()) * two_to(BALANCE_SHIFT + operation.to % 2 * ODD_SHIFT);
        Inputs {
            kinds: Kind::ALL.map(|kind| (kind == operation.kind).into()),
            amount: operation.amount.into(),
            fee: operation.fee.into(),
            nonce: nonce.min(u32::MAX - 1).into(),
            is_last_nonce: (nonce == u32::MAX).into(),
            left: Fr::from(sender.funds[side].balance) - Fr::from(operation.taken()),
            key: if operation.kind == Kind::SignUp { operation.key } else { sender.keys[side] },
            other_key: sender.keys[1 - side],
            other_word: sender.funds[1 - side].word(),
            r8: if is_signed { operation.signature.r8[0] } else { base_key() },
            receiver_key_hash,
            receiver_word: leaf_word::<Fr>(receiver.funds) + given,
            legs: [leg(0), leg(1)],
        }
    }
}
