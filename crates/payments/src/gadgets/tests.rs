//! A cheating prover against the gates alone: no packer, no decoder and no early check is in its way.
//!
//! Each cheat is as consistent as it can be, and each test asks that exactly the expected constraints break. So taking
//! any of those constraints out makes a test fail.

use std::collections::BTreeSet;

use ark_ec::twisted_edwards::{Affine, TECurveConfig};
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{AdditiveGroup, BigInteger, Field, PrimeField};
use tutti_circuit::batch::{from_word, to_word};
use tutti_circuit::{Builder, Gate, Row, Step, Template, UNUSED, Variable, Witness};

use super::{Bits, Checked, Leg, Slot, SlotInputs, curve, signature_step, slot_step};
use crate::field::{Exponent, hash};
use crate::payment::{domain, shifted};
use crate::signature::{Statement, challenge, multiples_of_base, reduced, small_order_points, verify_in_lanes};
use crate::test_accounts::{test_keys, test_secret};
use crate::tree::{self, Place, ROOT};
use crate::{Checkpoint, DEPTH, Funds, Invalid, Payment, PaymentField, Point, Signature};

const CHAIN_ID: u64 = 7;
const FUNDS: [(u64, u32); 4] = [(100, 5), (u64::MAX - 10, 0), (50, u32::MAX), (u64::MAX, u32::MAX - 1)];

/// Runs each test on both fields.
macro_rules! on_both_fields {
    ($($test:ident),* $(,)?) => {
        mod bn254 { $(#[test] fn $test() { super::$test::<ark_bn254::Fr>() })* }
        mod bls12_381 { $(#[test] fn $test() { super::$test::<ark_bls12_381::Fr>() })* }
    };
}
on_both_fields!(
    honest_payments_at_the_edges_pass,
    money_cannot_be_made,
    nonces_cannot_be_bent,
    a_signature_binds_its_signer_chain_and_every_field,
    the_gates_and_the_packer_agree_on_odd_signatures,
    paths_must_be_those_of_the_root,
    padding_changes_nothing_and_excuses_nothing,
    a_slot_shares_its_payments_record_and_padding_shares_zero,
    no_variable_can_change_alone,
    a_prover_chooses_only_the_slot_and_its_bits_are_bits,
    products_match_the_library,
    the_two_pieces_have_the_constraints_of_the_whole,
);

struct Bench<F: PaymentField> {
    step: Step<F>,
    inputs: SlotInputs,
    keys: Vec<Point<F>>,
}

/// The first leaves of a tree. They may be the hashes of anything.
struct Tree<F>(Vec<F>);

impl<F: PaymentField> Tree<F> {
    fn node(&self, (height, index): Place) -> F {
        match self.0.get((index as usize) << height) {
            None => F::constants().empty[height],
            Some(&leaf) if height == 0 => leaf,
            Some(_) => hash(self.node((height - 1, 2 * index)), self.node((height - 1, 2 * index + 1))),
        }
    }
}

impl<F: PaymentField> Bench<F> {
    fn new() -> Self {
        let (step, inputs) = slot_step(CHAIN_ID, Checked::InTheSlot, true);
        Bench { step, inputs, keys: test_keys(0..FUNDS.len() as u32) }
    }

    fn tree(&self, words: &[F]) -> Tree<F> {
        Tree(self.keys.iter().zip(words).map(|(&[x, y], &word)| hash(hash(x, y), word)).collect())
    }

    fn words() -> [F; 4] {
        FUNDS.map(|(balance, nonce)| Funds { nonce, balance }.word())
    }

    fn pay(&self, from: usize, to: usize, amount: impl Into<F>) -> Slot<F> {
        self.pay_with_nonce(from, to, amount.into(), FUNDS[from].1.into())
    }

    /// Field arithmetic with no checks. The balance is whatever makes the sender's leaf right for this nonce.
    fn pay_with_nonce(&self, from: usize, to: usize, amount: F, nonce: F) -> Slot<F> {
        let (mut words, two_32) = (Self::words(), shifted::<F>(1, 32));
        let (before, balance) = (self.tree(&words), (words[from] - nonce) / two_32);
        words[from] += F::ONE - amount * two_32;
        let leg =
            |tree: &Tree<F>, index| Leg { index: F::from(index), siblings: tree::path(index).map(|at| tree.node(at)) };
        let slot = Slot {
            before: Checkpoint { root: before.node(ROOT), payments_hash: F::from(9) },
            real: F::ONE,
            amount,
            nonce,
            sender_key: self.keys[from],
            balance_left: balance - amount,
            sender: leg(&before, from as u32),
            receiver_key_hash: hash(self.keys[to][0], self.keys[to][1]),
            receiver_word: words[to] + amount * two_32,
            receiver: leg(&self.tree(&words), to as u32),
            signature: Signature::default(),
            challenge: F::BigInt::default(),
        };
        signed(slot, Signature::new(test_secret::<F>(from as u32), self.keys[from], message(&slot)))
    }

    fn solve(&self, slot: &Slot<F>) -> Witness<F> {
        let mut values = vec![F::ZERO; self.step.program.template().variables as usize];
        self.inputs.assign(&mut values, slot);
        let verdict = self.step.program.solve(&mut values);
        let witness = Witness { values };
        assert_eq!(verdict.is_ok(), self.step.program.template().check(0, &witness, &[]).is_ok());
        witness
    }

    /// The labels of all the rows that do not hold.
    fn broken(&self, slot: &Slot<F>) -> Vec<&str> {
        let (template, witness) = (self.step.program.template(), self.solve(slot));
        let rows = (0..).zip(&template.rows);
        let broken =
            rows.filter(|(_, row)| template.gates[row.gate as usize].evaluate(witness.wires(row.wires)) != F::ZERO);
        broken.map(|(row, _)| template.label(row)).collect::<BTreeSet<_>>().into_iter().collect()
    }

    fn after(&self, slot: &Slot<F>) -> Checkpoint<F> {
        let witness = self.solve(slot);
        let [root, payments_hash] = [0, 1].map(|k| witness.values[self.step.state_out[k] as usize]);
        Checkpoint { root, payments_hash }
    }
}

fn message<F: PaymentField>(slot: &Slot<F>) -> F {
    let parts = [(slot.sender.index, 0), (slot.receiver.index, 32), (slot.amount, 64), (slot.nonce, 128)];
    parts.into_iter().map(|(part, bits)| part * shifted::<F>(1, bits)).sum::<F>() + domain::<F>(CHAIN_ID)
}

/// The slot with this signature, and the challenge that the gates will find for it.
fn signed<F: PaymentField>(slot: Slot<F>, signature: Signature<F>) -> Slot<F> {
    Slot { signature, challenge: challenge(signature.r8, slot.sender_key, message(&slot)).into_bigint(), ..slot }
}

fn honest_payments_at_the_edges_pass<F: PaymentField>() {
    let bench = Bench::<F>::new();
    for (from, to, amount) in [(0, 2, 100), (0, 1, 10), (0, 0, 100), (3, 3, u64::MAX), (1, 0, 0)] {
        let slot = bench.pay(from, to, amount);
        assert_eq!(bench.broken(&slot), [""; 0]);
        let mut words = Bench::<F>::words();
        words[from] += F::ONE - shifted::<F>(amount, 32);
        words[to] += shifted::<F>(amount, 32);
        let payments_hash = hash(slot.before.payments_hash, message(&slot) - domain::<F>(CHAIN_ID));
        assert_eq!(bench.after(&slot), Checkpoint { root: bench.tree(&words).node(ROOT), payments_hash });
    }
}

fn money_cannot_be_made<F: PaymentField>() {
    let bench = Bench::<F>::new();
    assert_eq!(bench.broken(&bench.pay(0, 2, 101)), ["no overdraft"]);
    assert_eq!(bench.broken(&bench.pay(0, 0, 101)), ["no overdraft"]);
    assert_eq!(bench.broken(&bench.pay(0, 1, 11)), ["no overflow"]);
    assert_eq!(bench.broken(&bench.pay(0, 2, F::NEG_ONE)), ["amount of 64 bits"]);

    // A payment to oneself that credits the leaf from before the debit.
    let stale = Slot { receiver_word: Bench::<F>::words()[0] + shifted::<F>(7, 32), ..bench.pay(0, 0, 7) };
    assert_eq!(bench.broken(&stale), ["credit follows debit"]);
    let richer = Slot { balance_left: F::from(1000), ..bench.pay(0, 2, 7) };
    assert_eq!(bench.broken(&richer), ["credit follows debit", "sender in the tree"]);
}

fn nonces_cannot_be_bent<F: PaymentField>() {
    let bench = Bench::<F>::new();
    assert_eq!(bench.broken(&bench.pay(2, 0, 1)), ["nonce not the last"]);
    for nonce in [4, 6] {
        // The leaf can only be right with a balance that is no whole number; with the true balance it is wrong.
        let slot = bench.pay_with_nonce(0, 2, F::ONE, F::from(nonce));
        assert_eq!(bench.broken(&slot), ["no overdraft"]);
        let slot = Slot { balance_left: F::from(99), ..slot };
        assert_eq!(bench.broken(&slot), ["credit follows debit", "sender in the tree"]);
    }
    // Borrowing from the nonce, to add to the balance.
    let borrowed = bench.pay_with_nonce(0, 2, F::from(101), F::from(5) - shifted::<F>(1, 32));
    assert_eq!(bench.broken(&borrowed), ["nonce of 32 bits"]);
}

fn a_signature_binds_its_signer_chain_and_every_field<F: PaymentField>() {
    let bench = Bench::<F>::new();
    let good = bench.pay(0, 2, 1);
    let sign = |signer, message| Signature::new(test_secret::<F>(signer), good.sender_key, message);
    for cheat in [
        signed(good, sign(1, message(&good))),
        signed(good, sign(0, message(&good) + shifted::<F>(1, 160))),
        signed(good, sign(0, message(&good) - shifted::<F>(1, 224))),
        signed(good, sign(0, message(&good) - shifted::<F>(1, 128))),
        signed(good, sign(0, message(&good) + F::ONE)),
        signed(bench.pay(0, 2, 2), good.signature),
        signed(bench.pay(0, 1, 1), good.signature),
    ] {
        assert_eq!(bench.broken(&cheat), ["signature: equation"]);
    }
    // Another payment's signature along with its challenge.
    let replayed = Slot { signature: good.signature, challenge: good.challenge, ..bench.pay(0, 2, 2) };
    assert_eq!(bench.broken(&replayed), ["signature: challenge bits"]);
    // A thief's own key, for another's account.
    let stolen = Slot { sender_key: bench.keys[1], ..good };
    let stolen = signed(stolen, Signature::new(test_secret::<F>(1), bench.keys[1], message(&good)));
    assert_eq!(bench.broken(&stolen), ["credit follows debit", "sender in the tree"]);
}

/// How to make a signature by hand, for account 0.
struct Forgery<F: PaymentField> {
    key: Point<F>,
    secret: Exponent<F>,
    /// `R8` gains a point of order 2.
    twisted: bool,
    /// `S` gains the order of the subgroup.
    unreduced_s: bool,
    /// `h` gains the field's modulus.
    unreduced_h: bool,
}

impl<F: PaymentField> Forgery<F> {
    /// What the gates and the packer say of it. It tries nonces until each unreduced number fits its bits.
    fn verdicts(&self) -> (Vec<String>, Result<(), Invalid>) {
        let mut bench = Bench::<F>::new();
        bench.keys[0] = self.key;
        let slot = bench.pay(0, 2, 1);
        let order: F = from_word::<F>(&to_word(Exponent::<F>::NEG_ONE)).unwrap() + F::ONE;
        let attempt = |nonce: u64| {
            let r8 = multiples_of_base::<F>(&[nonce.into()])[0].map(|x| if self.twisted { -x } else { x });
            let h = challenge(r8, self.key, message(&slot));
            let (mut challenge, mut h) = (h.into_bigint(), reduced(h));
            if self.unreduced_h {
                challenge.add_with_carry(&F::MODULUS);
                h += reduced(F::NEG_ONE) + Exponent::<F>::ONE;
            }
            let s = Exponent::<F>::from(nonce) + Exponent::<F>::from(8) * h * self.secret;
            let s = from_word::<F>(&to_word(s)).unwrap() + if self.unreduced_s { order } else { F::ZERO };
            let fits = challenge.num_bits() <= F::MODULUS_BIT_SIZE
                && s.into_bigint().num_bits() <= order.into_bigint().num_bits();
            fits.then_some(Slot { signature: Signature { r8, s }, challenge, ..slot })
        };
        let slot = (1..).find_map(attempt).unwrap();
        let verdict = slot.signature.verify(self.key, message(&slot));
        let statement = Statement { key: self.key, message: message(&slot) };
        assert_eq!(verify_in_lanes(&[(statement, slot.signature)])[0], verdict);
        (bench.broken(&slot).into_iter().map(String::from).collect(), verdict)
    }
}

fn the_gates_and_the_packer_agree_on_odd_signatures<F: PaymentField>() {
    let (key, secret) = (test_keys::<F>(0..1)[0], test_secret::<F>(0));
    let honest = || Forgery { key, secret, twisted: false, unreduced_s: false, unreduced_h: false };
    let refused = |label: &str, why| (vec![format!("signature: {label}")], Err(why));
    assert_eq!(honest().verdicts(), (vec![], Ok(())));
    // Negating both coordinates adds the point of order 2.
    assert_eq!(Forgery { key: key.map(|x| -x), ..honest() }.verdicts(), (vec![], Ok(())));
    assert_eq!(Forgery { twisted: true, ..honest() }.verdicts(), refused("equation", Invalid::Signature));
    assert_eq!(Forgery { unreduced_s: true, ..honest() }.verdicts(), refused("S bits", Invalid::SignatureUnreduced));
    assert_eq!(Forgery { unreduced_h: true, ..honest() }.verdicts(), refused("challenge bits", Invalid::Signature));

    for key in small_order_points::<F>() {
        let anyones = Forgery { key, secret: Exponent::<F>::ZERO, ..honest() };
        assert_eq!(anyones.verdicts(), refused("key of large order", Invalid::KeyOfSmallOrder));
    }
    let (broken, packer) = Forgery { key: [5, 6].map(F::from), ..honest() }.verdicts();
    assert!(broken.contains(&"signature: key on the curve".into()));
    assert_eq!(packer, Err(Invalid::KeyOffCurve));
}

fn paths_must_be_those_of_the_root<F: PaymentField>() {
    let bench = Bench::<F>::new();
    let good = bench.pay(0, 2, 1);
    let resigned = |slot: Slot<F>| signed(slot, Signature::new(test_secret::<F>(0), slot.sender_key, message(&slot)));
    let elsewhere = Slot { before: Checkpoint { root: F::ONE, ..good.before }, ..good };
    assert_eq!(bench.broken(&elsewhere), ["sender in the tree"]);
    for height in [0, DEPTH - 1] {
        let mut slot = good;
        slot.receiver.siblings[height] += F::ONE;
        assert_eq!(bench.broken(&slot), ["credit follows debit"]);
    }
    // Signed for account 1, and paid to account 2's leaf.
    let diverted = resigned(Slot { receiver: Leg { index: F::ONE, ..good.receiver }, ..good });
    assert_eq!(bench.broken(&diverted), ["credit follows debit"]);
    let beyond = resigned(Slot { receiver: Leg { index: F::from(2 + (1 << DEPTH)), ..good.receiver }, ..good });
    assert!(bench.broken(&beyond).contains(&"receiver: index"));

    // An empty leaf is zero, which is no account's hash.
    let mut words = Bench::<F>::words();
    words[0] += F::ONE - shifted::<F>(1, 32);
    let debited = bench.tree(&words);
    let receiver = Leg { index: F::from(9), siblings: tree::path(9).map(|place| debited.node(place)) };
    let empty = resigned(Slot { receiver, receiver_key_hash: F::ZERO, receiver_word: shifted(1, 32), ..good });
    assert_eq!(bench.broken(&empty), ["credit follows debit"]);
}

fn padding_changes_nothing_and_excuses_nothing<F: PaymentField>() {
    let bench = Bench::<F>::new();
    let before = Checkpoint { root: F::from(123), payments_hash: F::from(456) };
    let padding = Slot { real: F::ZERO, before, ..bench.pay(0, 2, 1) };
    assert_eq!((bench.broken(&padding), bench.after(&padding)), (vec![], before));
    assert_eq!(bench.broken(&Slot { real: F::from(2), ..bench.pay(0, 2, 1) }), ["real or padding"]);
    assert_eq!(bench.broken(&Slot { real: F::ZERO, ..bench.pay(0, 2, 101) }), ["no overdraft"]);
}

fn a_slot_shares_its_payments_record_and_padding_shares_zero<F: PaymentField>() {
    let bench = Bench::<F>::new();
    let shared = |slot: &Slot<F>| {
        let witness = bench.solve(slot);
        Vec::from_iter(bench.step.shared.iter().map(|&variable| witness.values[variable as usize]))
    };
    let slot = bench.pay(3, 2, u64::MAX - 50);
    let record = Payment::<F> { from: 3, to: 2, amount: u64::MAX - 50, ..Payment::default() }.record();
    assert_eq!(bench.broken(&slot), [""; 0]);
    assert_eq!(shared(&slot), [F::ONE, F::from(record)]);
    assert_eq!(shared(&Slot { real: F::ZERO, ..slot }), [F::ZERO; 2]);
}

fn no_variable_can_change_alone<F: PaymentField>() {
    let bench = Bench::<F>::new();
    let (template, mut witness) = (bench.step.program.template(), bench.solve(&bench.pay(0, 2, 1)));
    let mut bound = vec![false; witness.values.len()];
    for row in &template.rows {
        for variable in row.wires.map(|variable| variable as usize) {
            witness.values[variable] += F::ONE;
            bound[variable] |= template.gates[row.gate as usize].evaluate(witness.wires(row.wires)) != F::ZERO;
            witness.values[variable] -= F::ONE;
        }
    }
    let free: Vec<_> = (0..).zip(bound).filter_map(|(variable, bound)| (!bound).then_some(variable)).collect();
    assert_eq!(free, [UNUSED]);
}

/// Read from the rows alone, with no help from the builder: once the slot's own values are chosen, each other variable
/// is the only unknown of some row, which is linear in it. So no group of variables can change together either.
fn a_prover_chooses_only_the_slot_and_its_bits_are_bits<F: PaymentField>() {
    let bench = Bench::<F>::new();
    let (template, slot) = (bench.step.program.template(), bench.pay(0, 2, 1));
    let assigned = |slot: &Slot<F>, blank: F| {
        let mut values = vec![blank; template.variables as usize];
        bench.inputs.assign(&mut values, slot);
        values
    };
    let (chosen, again) = (assigned(&slot, F::ZERO), assigned(&slot, F::ONE));
    let mut is_known: Vec<_> = chosen.iter().zip(again).map(|(&value, again)| value == again).collect();
    // The challenge is assigned for a plain slice's sake. Here the rows must fix it.
    let challenge = F::from_bigint(slot.challenge).unwrap();
    is_known[chosen.iter().position(|&value| value == challenge).unwrap()] = false;
    let (is_chosen, witness) = (is_known.clone(), bench.solve(&slot));

    let mut bits = BTreeSet::new();
    for row in &template.rows {
        let (gate, [a, b, c]) = (template.gates[row.gate as usize], row.wires);
        let is_bit = [Gate::ZERO.qm(1).qa(-1), Gate::ZERO.qm(1).qb(-1)].contains(&gate);
        bits.extend((a == b && is_bit).then_some(a));
        let reads = [[gate.qa, gate.qa5, gate.qm], [gate.qb, gate.qb5, gate.qm], [gate.qc; 3]];
        let unknown: Vec<_> =
            (0..3).filter(|&k| reads[k] != [F::ZERO; 3] && !is_known[row.wires[k] as usize]).collect();
        let (variable, slope) = match unknown[..] {
            [] => continue,
            [0] if gate.qa5 == F::ZERO => (a, gate.qa + gate.qm * witness.values[b as usize]),
            [1] if gate.qb5 == F::ZERO => (b, gate.qb + gate.qm * witness.values[a as usize]),
            [2] => (c, gate.qc),
            _ => panic!("{row:?} leaves a choice"),
        };
        assert!(variable != UNUSED && slope != F::ZERO, "{row:?} leaves a choice");
        is_known[variable as usize] = true;
    }
    assert!(is_known[1..].iter().all(|&known| known));
    // The checkpoint, the sender's key, the receiver's key hash, R8 and the siblings.
    let wide = (0..template.variables).filter(|variable| is_chosen[*variable as usize] && !bits.contains(variable));
    assert_eq!(wide.count(), 2 + 2 + 1 + 2 + 2 * DEPTH);
}

fn products_match_the_library<F: PaymentField>() {
    assert!(F::Curve::COEFF_A.legendre().is_qr() && F::Curve::COEFF_D.legendre().is_qnr(), "the law is complete");
    let mut builder = Builder::<F>::new();
    let bits = Bits(builder.input_bits(F::MODULUS_BIT_SIZE as usize));
    let [q, q3] = [(); 2].map(|()| [builder.input(), builder.input()]);
    let s_bits = Exponent::<F>::MODULUS_BIT_SIZE as usize;
    let products =
        [curve::odd_multiple(&mut builder, &bits.0, q, q3), curve::multiple_of_base(&mut builder, &bits.0[..s_bits])];
    let program = builder.finish();

    let base = <F::Curve as TECurveConfig>::GENERATOR;
    let coordinates = |point: Affine<F::Curve>| [point.x, point.y];
    let order = F::BigInt::from_bits_le(&Exponent::<F>::MODULUS.to_bits_le());
    let ones = F::BigInt::from_bits_le(&vec![true; bits.0.len()]);
    for k in
        [0u8.into(), 1u8.into(), 2u8.into(), order, ones, F::NEG_ONE.into_bigint(), hash(F::ONE, F::ONE).into_bigint()]
    {
        let mut values = vec![F::ZERO; program.template().variables as usize];
        bits.assign(&mut values, k);
        let points = [base, base.mul_bigint([3]).into_affine()].map(coordinates).concat();
        [q, q3].concat().into_iter().zip(points).for_each(|(variable, value)| values[variable as usize] = value);
        program.solve(&mut values).unwrap();
        let expected =
            [base.mul_bigint(k).double() + base, base.mul_bigint(F::BigInt::from_bits_le(&k.to_bits_le()[..s_bits]))];
        assert_eq!(
            products.map(|point| point.map(|v| values[v as usize])),
            expected.map(|p| coordinates(p.into_affine()))
        );
    }
}

/// The other tests attack the whole slot. This shows that the two pieces, with their claims tied, are the same system
/// of equations: row for row, under one renaming of the variables.
fn the_two_pieces_have_the_constraints_of_the_whole<F: PaymentField>() {
    let [whole, hashes] = [Checked::InTheSlot, Checked::InAPlainSlice].map(|at| slot_step::<F>(CHAIN_ID, at, false).0);
    let signature = signature_step::<F>().0;
    let [all, in_hashes, in_signature] = [&whole, &hashes, &signature].map(|step| step.program.template());
    assert!(in_signature.is_plain());

    // The whole slot makes the signature's own variables, and its rows, straight after the challenge and its hash.
    let claim = &hashes.shared;
    let challenge = claim[claim.len() - 1];
    assert_eq!(signature.shared, Vec::from_iter(1..=claim.len() as u32));
    let signature_variables = in_signature.variables - 1 - claim.len() as u32;
    let from_hashes = |variable| if variable <= challenge { variable } else { variable + signature_variables };
    let from_signature = |variable: Variable| match variable.checked_sub(1) {
        None => UNUSED,
        Some(index) => claim.get(index as usize).copied().unwrap_or(challenge + variable - claim.len() as u32),
    };
    let mut pieces = equations(in_hashes, from_hashes);
    let cut = 1 + in_hashes.rows.iter().position(|row| row.wires.contains(&challenge)).unwrap();
    pieces.splice(cut..cut, equations(in_signature, from_signature));
    assert!(pieces == equations(all, |variable| variable));
    assert_eq!(Vec::from_iter(hashes.state_in.into_iter().map(from_hashes)), whole.state_in);
    assert_eq!(Vec::from_iter(hashes.state_out.into_iter().map(from_hashes)), whole.state_out);
}

/// Each row as a polynomial, whatever the order of its wires: the variables of each term, and its coefficient.
fn equations<F: PaymentField>(
    template: &Template<F>,
    rename: impl Fn(Variable) -> Variable,
) -> Vec<BTreeSet<(Vec<Variable>, F)>> {
    let equation = |row: &Row| {
        let [a, b, c] = row.wires.map(&rename);
        let terms = [vec![a], vec![b], vec![c], vec![a.min(b), a.max(b)], vec![a; 5], vec![b; 5], vec![]];
        terms.into_iter().zip(template.gates[row.gate as usize].selectors()).filter(|term| term.1 != F::ZERO).collect()
    };
    template.rows.iter().map(equation).collect()
}
