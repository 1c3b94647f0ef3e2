//! A slot: the rows that take a checkpoint through one payment, or past one that is only padding.

use tutti_circuit::{BatchValues, Builder, Gate, Step, UNUSED, Variable};

use super::access::Accesses;
use super::eddsa::{Claim, SignatureInputs, Signed};
use super::{Bits, hash};
use crate::filled::{Filled, Played};
use crate::payment::{domain, shifted};
use crate::poseidon::{Input, input};
use crate::record::{AMOUNT_SHIFT, TO_SHIFT};
use crate::signature::challenge;
use crate::{Checkpoint, Cut, DEPTH, PaymentField, RECORD_MARK, Signature};

/// All that a prover chooses for a slot. Numbers are field elements, since nothing but the gates limits them.
#[derive(Clone, Copy, Debug)]
pub struct Slot<F: PaymentField> {
    pub before: Checkpoint<F>,
    /// 1, or 0 for padding. Padding proves a valid payment in some other tree, and leaves the checkpoint as it is.
    pub real: F,
    pub amount: F,
    pub nonce: F,
    pub sender_key: [F; 2],
    /// The sender's balance after the payment.
    pub balance_left: F,
    pub sender: Leg<F>,
    pub receiver_key_hash: F,
    /// The receiver's word after the payment.
    pub receiver_word: F,
    /// In the tree that the debit leaves.
    pub receiver: Leg<F>,
    pub signature: Signature<F>,
    pub challenge: F::BigInt,
}

impl<F: PaymentField> Slot<F> {
    /// `None` for padding.
    pub(crate) fn of(filled: &Filled<F>, chain_id: u64) -> Option<Self> {
        let Played { moved, receiver_key_hash, siblings, .. } = filled.played?;
        let (payment, [sender, receiver]) =
            (moved.operation, [moved.sender, moved.receiver].map(Option::unwrap_or_default));
        let amount = F::from(payment.amount);
        Some(Slot {
            before: filled.before,
            real: F::ONE,
            amount,
            nonce: payment.nonce.into(),
            sender_key: sender.keys,
            balance_left: F::from(sender.funds[0].balance) - amount,
            sender: Leg { index: payment.from.into(), siblings: siblings[0] },
            receiver_key_hash,
            receiver_word: receiver.funds[0].word::<F>() + shifted::<F>(payment.amount, 32),
            receiver: Leg { index: payment.to.into(), siblings: siblings[1] },
            signature: payment.signature,
            challenge: challenge(payment.signature.r8, sender.keys, payment.message(chain_id)).into_bigint(),
        })
    }

    pub(crate) fn signed(&self) -> Signed<F> {
        Signed { key: self.sender_key, signature: self.signature, challenge: self.challenge }
    }
}

/// Where an account is.
#[derive(Clone, Copy, Debug)]
pub struct Leg<F> {
    pub index: F,
    pub siblings: [F; DEPTH],
}

/// The variables that take a [`Slot`]'s values.
pub struct SlotInputs {
    before: [Variable; 2],
    real: Variable,
    amount: Bits,
    nonce: Bits,
    balance_left: Bits,
    sender: LegInputs,
    receiver_key_hash: Variable,
    receiver_word: Bits,
    receiver: LegInputs,
    claim: Claim,
    /// `None` if a plain slice checks the claim.
    signature: Option<SignatureInputs>,
    /// The sender, the receiver and the amount, as numbers.
    published: [Variable; 3],
    /// If the tree is cut, these stand in for the root.
    pub(crate) accesses: Option<Accesses>,
}

/// Where a slot's signature is checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Checked {
    InTheSlot,
    InAPlainSlice,
}

impl Checked {
    /// Where [`Params::hash_slices`](crate::Params::hash_slices) puts it.
    pub fn of(hash_slices: u32) -> Self {
        if hash_slices == 0 { Checked::InTheSlot } else { Checked::InAPlainSlice }
    }
}

/// The rows of a slot. Its state is the root, then the payments hash.
///
/// It shares its signature's claim, if a plain slice checks that. With `blobs` it then shares `real`, and its record.
pub(crate) fn slot_step<F: PaymentField>(chain_id: u64, checked: Checked, blobs: bool) -> (Step<F>, SlotInputs) {
    any_slot_step(chain_id, checked, blobs, None)
}

/// The same, or given a cut and the bits of a time, the rows of a slot that hashes only up to the cut.
///
/// Such a slot's state is the payments hash, the digest and the time. It shares its claim as above, then `real`, with
/// `blobs` its record, and last its accesses' tuples.
pub(crate) fn any_slot_step<F: PaymentField>(
    chain_id: u64,
    checked: Checked,
    blobs: bool,
    cut: Option<(Cut, u32)>,
) -> (Step<F>, SlotInputs) {
    let mut builder = Builder::new();
    let (inputs, [state_in, state_out]) = SlotInputs::new(&mut builder, chain_id, checked, cut);
    let mut shared = if checked == Checked::InTheSlot { Vec::new() } else { inputs.claim.variables() };
    shared.extend((blobs || cut.is_some()).then_some(inputs.real));
    shared.extend(blobs.then(|| builder.labelled("record", |builder| inputs.record(builder))));
    shared.extend(inputs.accesses.iter().flat_map(|accesses| &accesses.tuples));
    (Step { program: builder.finish(), state_in, state_out, batch: BatchValues::default(), shared }, inputs)
}

impl SlotInputs {
    /// Also gives the slot's state, before it and after it.
    fn new<F: PaymentField>(
        builder: &mut Builder<F>,
        chain_id: u64,
        checked: Checked,
        cut_and_time_bits: Option<(Cut, u32)>,
    ) -> (Self, [Vec<Variable>; 2]) {
        let (cut, time_bits) = cut_and_time_bits.unzip();
        let [root, payments_hash, real, key_x, key_y, receiver_key_hash] = [(); 6].map(|()| builder.input());
        let (amount_bits, amount) = Bits::with_number(builder, "amount of 64 bits", 64);
        let (nonce_bits, nonce) = Bits::with_number(builder, "nonce of 32 bits", 32);
        // One more would carry into the balance.
        builder.labelled("nonce not the last", |builder| builder.assert_differs(nonce, u32::MAX));
        let (left_bits, left) = Bits::with_number(builder, "no overdraft", 64);
        let (word_bits, word) = Bits::with_number(builder, "no overflow", 96);

        // A word is nonce + 2^32·balance.
        let (sum, two_32) = (Gate::ZERO.qa(1), shifted::<F>(1, 32));
        let (sender, debit) = builder.labelled("sender", |builder| {
            let key_hash = hash(builder, input(key_x), input(key_y));
            let balance = builder.add(left, amount);
            LegInputs::update(
                builder,
                cut,
                key_hash,
                [(sum.qb(two_32), nonce, balance), (sum.qb(two_32).qk(1), nonce, left)],
            )
        });
        let (receiver, credit) = builder.labelled("receiver", |builder| {
            LegInputs::update(builder, cut, receiver_key_hash, [(sum.qb(-two_32), word, amount), input(word)])
        });
        if cut.is_none() {
            // Otherwise a payment to oneself could credit the balance from before the debit.
            builder.labelled("credit follows debit", |builder| builder.assert_equal(debit.new_root, credit.old_root));
        }

        // All four parts have been range-checked, so the sum names just one payment.
        let data = builder.labelled("data", |builder| {
            let accounts = builder.add_scaled(debit.index, two_32, credit.index);
            let rest = builder.compute(Gate::ZERO.qa(shifted::<F>(1, 64)).qb(shifted::<F>(1, 128)), amount, nonce);
            builder.add(accounts, rest)
        });
        let message = (sum.qk(domain::<F>(chain_id)), data, UNUSED);
        let claim = builder.labelled("signature", |builder| Claim::hash(builder, [key_x, key_y], message));
        let signature = (checked == Checked::InTheSlot)
            .then(|| builder.labelled("signature", |builder| SignatureInputs::verify(builder, claim)));
        let extended = builder.labelled("payments hash", |builder| hash(builder, input(payments_hash), input(data)));

        builder.labelled("real or padding", |builder| builder.assert_bit(real));
        let accesses = time_bits.map(|time_bits| {
            let changes = [&debit, &credit].map(|update| [update.entry, update.old_root, update.new_root]);
            Accesses::new(builder, time_bits, [real, data], changes)
        });
        let state = if let Some(Accesses { before, after, .. }) = &accesses {
            let next = builder.labelled("checkpoint", |builder| builder.select(real, payments_hash, extended));
            [vec![payments_hash, before[0], before[1]], vec![next, after[0], after[1]]]
        } else {
            builder.labelled("sender in the tree", |builder| {
                let difference = builder.sub(debit.old_root, root);
                builder.constrain(Gate::ZERO.qm(1), [real, difference, UNUSED]);
            });
            let after = builder.labelled("checkpoint", |builder| {
                vec![builder.select(real, root, credit.new_root), builder.select(real, payments_hash, extended)]
            });
            [vec![root, payments_hash], after]
        };
        let inputs = SlotInputs {
            before: [root, payments_hash],
            real,
            amount: amount_bits,
            nonce: nonce_bits,
            balance_left: left_bits,
            sender,
            receiver_key_hash,
            receiver_word: word_bits,
            receiver,
            claim,
            signature,
            published: [debit.index, credit.index, amount],
            accesses,
        };
        (inputs, state)
    }

    /// The payment's record, or zero for padding. Its three parts have been range-checked, so it names just one payment.
    fn record<F: PaymentField>(&self, builder: &mut Builder<F>) -> Variable {
        let [from, to, amount] = self.published;
        let accounts = builder.add_scaled(from, shifted::<F>(1, TO_SHIFT), to);
        let with_amount = Gate::ZERO.qa(1).qb(shifted::<F>(1, AMOUNT_SHIFT)).qk(RECORD_MARK);
        let record = builder.compute(with_amount, accounts, amount);
        builder.mul(self.real, record)
    }

    /// Sets the inputs among one slot's values.
    pub fn assign<F: PaymentField>(&self, values: &mut [F], slot: &Slot<F>) {
        for (variable, value) in [
            (self.before[0], slot.before.root),
            (self.before[1], slot.before.payments_hash),
            (self.real, slot.real),
            (self.receiver_key_hash, slot.receiver_key_hash),
        ] {
            values[variable as usize] = value;
        }
        for (bits, number) in [
            (&self.amount, slot.amount),
            (&self.nonce, slot.nonce),
            (&self.balance_left, slot.balance_left),
            (&self.receiver_word, slot.receiver_word),
        ] {
            bits.assign(values, number.into_bigint());
        }
        self.sender.assign(values, &slot.sender);
        self.receiver.assign(values, &slot.receiver);
        match &self.signature {
            Some(signature) => signature.assign(values, &slot.signed()),
            None => self.claim.assign(values, &slot.signed()),
        }
    }
}

struct LegInputs {
    index: Bits,
    siblings: Vec<Variable>,
}

/// One leaf's change, as the rows see it.
struct Update {
    index: Variable,
    /// The index's bits above the cut, as a number. With no cut it is [`UNUSED`].
    entry: Variable,
    /// These are the entry's values, if there is a cut.
    old_root: Variable,
    new_root: Variable,
}

impl LegInputs {
    /// Hashes an account's old and new word up one path: both share the index's bits, and the siblings.
    fn update<F: PaymentField>(
        builder: &mut Builder<F>,
        cut: Option<Cut>,
        key_hash: Variable,
        words: [Input<F>; 2],
    ) -> (Self, Update) {
        let (height, depth) = cut.map_or((DEPTH, DEPTH), |cut| (cut.height.into(), cut.top_height()));
        let (bits, entry, index) = builder.labelled("index", |builder| {
            let bits = builder.input_bits(depth);
            let entry = cut.map(|_| builder.pack(&bits[height..]));
            // The entry is the index's top digit, so the sender has signed the very entry that is accessed.
            let index = builder.pack(&[&bits[..height], entry.as_slice()].concat());
            (Bits(bits), entry.unwrap_or(UNUSED), index)
        });
        let siblings = Vec::from_iter((0..height).map(|_| builder.input()));
        let [old_root, new_root] = words.map(|word| {
            let leaf = hash(builder, input(key_hash), word);
            bits.0.iter().zip(&siblings).fold(leaf, |node, (&is_right, &sibling)| {
                // The shift swaps the two, or is zero.
                let difference = builder.sub(sibling, node);
                let shift = builder.mul(is_right, difference);
                hash(builder, (Gate::ZERO.qa(1).qb(1), node, shift), (Gate::ZERO.qa(1).qb(-1), sibling, shift))
            })
        });
        (LegInputs { index: bits, siblings }, Update { index, entry, old_root, new_root })
    }

    fn assign<F: PaymentField>(&self, values: &mut [F], leg: &Leg<F>) {
        self.index.assign(values, leg.index.into_bigint());
        self.siblings.iter().zip(leg.siblings).for_each(|(&variable, value)| values[variable as usize] = value);
    }
}
