//! A dishonest prover. It chooses any values that it likes, and lets the rows work out the rest.

use std::collections::BTreeSet;

use ark_bls12_381::Fr;
use ark_ff::{AdditiveGroup, Field, MontFp, PrimeField};
use tutti_circuit::{Circuit, Layout, Port, Ports, SliceId, Steps, Variable};

use super::system::{System, Wire};
use crate::circuit::LateSlices;
use crate::gadgets::{Head, Leg, Slot, TUPLE_VALUES};
use crate::payment::shifted;
use crate::signature::challenge;
use crate::slices::Map;
use crate::test_accounts::test_secret;
use crate::{CHAIN_ID_DEFAULT, Cut, Funds, Params, Payment, Payments, Role, Signature, State, tree};

/// What [`Outcome::broken`] calls the copy between the two products, and any copy that a forgery has untied.
pub const PRODUCTS: &str = "the products agree";
pub const TIE: &str = "the tie";

/// One size of a circuit, and where things are in it.
pub struct Target {
    pub circuit: Payments<Fr>,
    pub size: usize,
    pub layouts: Vec<Layout<Fr>>,
}

impl Target {
    pub fn new(params: Params, size: usize) -> Self {
        let circuit = Payments::new(params).unwrap();
        let at_size = tutti_circuit::AtSize::all(&circuit).swap_remove(size);
        let layouts = (0..at_size.shape().active).map(|slice| at_size.layout(slice).unwrap()).collect();
        Target { circuit, size, layouts }
    }

    pub fn map(&self) -> &Map {
        self.circuit.cut_parts().unwrap().0
    }

    fn late(&self) -> &LateSlices<Fr> {
        self.circuit.cut_parts().unwrap().1
    }

    pub fn slots(&self) -> u64 {
        self.map().sizes[self.size].slots
    }

    pub fn ports(&self, slice: SliceId) -> &Ports {
        &self.circuit.cut_kinds.get().unwrap().of(self.map().role(slice)).ports
    }

    pub fn entering(&self, slice: SliceId, k: usize) -> Port {
        (slice, self.ports(slice).entering[k])
    }

    pub fn public(&self, k: usize) -> Port {
        (0, self.ports(0).public[k])
    }

    pub fn in_head(&self, pick: impl Fn(&Head) -> Variable) -> Port {
        in_step(&self.late().head.0, 0, 0, pick(&self.late().head.1))
    }

    /// What a slot shares with its collector: `real`, the record, and the tuples.
    pub fn in_slot(&self, slot: u64) -> Vec<Port> {
        let slice = self.map().slice_of(slot);
        let shared = &self.ports(slice).shared[(slot - self.map().slots(slice).start) as usize];
        shared[shared.len() - 2 - TUPLE_VALUES..].iter().map(|&variable| (slice, variable)).collect()
    }

    /// The same, on the collector's side. The last collector may have rows beyond the last slot.
    pub fn in_collector(&self, slot: u64) -> Vec<Port> {
        let slice = self.map().collector_of(slot);
        let all = self.ports(slice).shared.iter().flatten().map(|&variable| (slice, variable));
        all.skip((slot - self.map().slots(slice).start) as usize * (2 + TUPLE_VALUES)).take(2 + TUPLE_VALUES).collect()
    }

    /// The product of all reads, and that of all writes.
    pub fn products(&self) -> [Port; 2] {
        let last = self.map().tree_slices().end - 1;
        [2, 3].map(|k| (last, self.ports(last).leaving[k]))
    }

    /// The newest variable of each row with this label, in order.
    pub fn results(&self, slice: SliceId, label: &str) -> Vec<Port> {
        let template = &self.layouts[slice as usize].template;
        let rows =
            (0..).zip(&template.rows).filter(|&(row, _)| template.label(row).split_once(": ").unzip().1 == Some(label));
        rows.map(|(_, row)| (slice, row.wires.into_iter().max().unwrap())).collect()
    }
}

fn in_step(steps: &Steps<Fr>, slice: SliceId, step: u32, variable: Variable) -> Port {
    (slice, steps.variables() - (steps.count() - step) * steps.step().program.template().variables + variable)
}

/// A slot, and its accesses.
#[derive(Clone, Copy)]
pub struct Paid {
    pub slot: Slot<Fr>,
    pub gaps: [Fr; 2],
}

/// All that a prover chooses. Left alone, it is honest.
#[derive(Clone)]
pub struct Forgery<'a> {
    target: &'a Target,
    /// As the payments so far leave it.
    pub state: State<Fr>,
    /// `None` is padding.
    pub slots: Vec<Option<Paid>>,
    /// By entry. Those beyond the cut's are in spare branches.
    pub last_times: Vec<Fr>,
    pub old: Vec<Fr>,
    pub new: Vec<Fr>,
    /// Values that overrule the rows which make them.
    overruled: Vec<(Port, Fr)>,
    untied: Vec<Port>,
}

pub struct Outcome<'a> {
    /// The label of each gate that does not hold, and [`PRODUCTS`] or [`TIE`] for each such copy.
    pub broken: Vec<&'a str>,
    pub public_inputs: Vec<Fr>,
    pub system: System<'a>,
    /// By [`Wire`].
    pub witness: Vec<Fr>,
}

impl Outcome<'_> {
    pub fn at(&self, port: Port) -> Fr {
        self.witness[self.system.wire(port)]
    }
}

impl<'a> Forgery<'a> {
    pub fn new(target: &'a Target, state: State<Fr>) -> Self {
        let (map, cut) = (target.map(), target.map().cut);
        let entries = map.tree_slices().len() * map.branches_per_slice() * cut.entries_per_branch();
        let old = Vec::from_iter((0..entries as u32).map(|entry| state.tree.node((cut.height.into(), entry))));
        let (slots, last_times) = (vec![None; target.slots() as usize], vec![Fr::ZERO; entries]);
        Forgery { target, state, slots, last_times, new: old.clone(), old, overruled: vec![], untied: vec![] }
    }

    /// An honest payment of 60, if the slots are filled in order.
    pub fn pay(self, slot: usize, accounts: [u32; 2]) -> Self {
        let time = 2 * self.slots[..slot].iter().flatten().count() as u32;
        self.pay_as(slot, time, 60, accounts, accounts)
    }

    /// A payment that follows `time`, names the `signed` accounts, and is applied to the `actual` ones.
    pub fn pay_as(mut self, slot: usize, time: u32, amount: u64, signed: [u32; 2], actual: [u32; 2]) -> Self {
        let paid = applied(&mut self.state, amount, signed, actual);
        let gaps = [0, 1].map(|k| {
            let (entry, now) = (self.copy_entry(actual[k]), Fr::from(time + 1 + k as u32));
            now - std::mem::replace(&mut self.last_times[entry], now) - Fr::ONE
        });
        self.slots[slot] = Some(Paid { slot: paid, gaps });
        self
    }

    /// Gives an account money from nowhere, and claims that its entry was last written at time 1.
    pub fn mint(mut self, account: u32, amount: u64) -> Self {
        change(&mut self.state, account, |funds| funds.credit(amount));
        let entry = self.copy_entry(account);
        self.last_times[entry] = Fr::ONE;
        self
    }

    /// Gives a wire this value, whatever the row that makes it says.
    pub fn overrule(mut self, port: Port, value: impl Into<Fr>) -> Self {
        self.overruled.push((port, value.into()));
        self
    }

    /// Gives a port this value, whatever the ports that it is tied to have.
    pub fn untie(mut self, port: Port, value: impl Into<Fr>) -> Self {
        self.untied.push(port);
        self.overrule(port, value)
    }

    pub fn prove(&self) -> Outcome<'a> {
        let (target, products) = (self.target, self.target.products());
        let system = System::new(&target.layouts, &[&self.untied[..], &products].concat());
        let mut known = system.nothing_known();
        for (port, value) in self.of_slots().into_iter().chain(self.of_tree()).chain(self.overruled.clone()) {
            known[system.wire(port)] = Some(value);
        }
        system.propagate(&mut known);
        let forced = |port| known[system.wire(port)].expect("a prover's choices leave it no other");
        let public_inputs = (0..7).map(|k| forced(target.public(k))).collect();
        let _ = products.map(forced);

        // What is still unknown counts for nothing: the tuples that no slot feeds, for one.
        for row in &system.rows {
            let operands = Vec::<Wire>::from_iter(row.unknowns(&known).iter().map(|&(column, _)| row.wires[column]));
            operands.into_iter().filter(|&wire| wire != row.newest).for_each(|wire| known[wire] = Some(Fr::ZERO));
            row.solve(&mut known);
        }
        let witness = Vec::from_iter(known.into_iter().map(Option::unwrap_or_default));
        let gates = system.rows.iter().filter(|row| row.gate.evaluate(row.wires.map(|wire| witness[wire])) != Fr::ZERO);
        let links = system.links.iter().filter(|&&[from, to]| witness[system.wire(from)] != witness[system.wire(to)]);
        let copies = links.map(|[from, _]| if products.contains(from) { PRODUCTS } else { TIE });
        let broken = Vec::from_iter(BTreeSet::from_iter(gates.map(|row| row.label).chain(copies)));
        Outcome { broken, public_inputs, system, witness }
    }

    fn of_slots(&self) -> Vec<(Port, Fr)> {
        let (circuit, map) = (&self.target.circuit, self.target.map());
        let ((slots, inputs), (signatures, signature)) = (&circuit.slots, circuit.signatures.as_ref().unwrap());
        // The old payments hash, and the blobs' point.
        let mut chosen = vec![(self.target.public(1), Fr::ZERO), (self.target.public(4), Fr::from(5))];
        for (index, paid) in (0..).zip(&self.slots) {
            let Paid { slot, gaps } = paid.unwrap_or(Paid { slot: circuit.padding, gaps: [Fr::ZERO; 2] });
            let place = |slice| (slice, (index - map.slots(slice).start) as u32);
            chosen.extend(assigned(slots, place(map.slice_of(index)), |values| {
                inputs.assign(values, &slot);
                let bits = &inputs.accesses.as_ref().unwrap().gaps;
                bits.iter().zip(gaps).for_each(|(bits, gap)| bits.assign(values, gap.into_bigint()));
            }));
            let plain = place(map.plain_slice_of(index).unwrap());
            chosen.extend(assigned(signatures, plain, |values| signature.assign(values, &slot.signed())));
        }
        // A plain slice may have more steps than slots.
        for slice in (0..self.target.layouts.len() as u32).filter(|&slice| map.role(slice) == Role::Signatures) {
            for step in map.slots(slice).count() as u32..signatures.count() {
                chosen.extend(assigned(signatures, (slice, step), |values| {
                    signature.assign(values, &circuit.padding.signed())
                }));
            }
        }
        chosen
    }

    /// This prover knows the whole tree, so it shifts no node.
    fn of_tree(&self) -> Vec<(Port, Fr)> {
        let (target, map, (steps, inputs)) = (self.target, self.target.map(), &self.target.late().tree);
        let shifts =
            [0].into_iter().chain(map.tree_slices()).flat_map(|slice| target.results(slice, "shift only if untouched"));
        let mut chosen = Vec::from_iter(shifts.map(|shift| (shift, Fr::ZERO)));
        for (height, &[sibling, _]) in (map.cut.top_height()..).zip(&target.late().head.1.path) {
            chosen.push((target.in_head(|_| sibling), self.state.tree.node((height, 1))));
        }
        let mut entries = 0..;
        for place in map.tree_slices().flat_map(|slice| (0..steps.count()).map(move |step| (slice, step))) {
            chosen.extend(assigned(steps, place, |values| {
                for ((inputs, &old), entry) in
                    inputs.entries.iter().zip(&inputs.nodes[inputs.entries.len()..]).zip(&mut entries)
                {
                    inputs.time.assign(values, Fr::into_bigint(self.last_times[entry]));
                    values[old as usize] = self.old[entry];
                    values[inputs.change as usize] = self.new[entry] - self.old[entry];
                }
            }));
        }
        chosen
    }

    /// Takes the new value of an account's entry from the state, and gives the entry's number.
    fn copy_entry(&mut self, account: u32) -> usize {
        let place = Cut::entry_of(self.target.map().cut, account);
        self.new[place.1 as usize] = self.state.tree.node(place);
        place.1 as usize
    }
}

/// The values that `assign` gives to one step's variables, but for those that the step before carries in.
fn assigned(steps: &Steps<Fr>, (slice, step): (SliceId, u32), assign: impl FnOnce(&mut [Fr])) -> Vec<(Port, Fr)> {
    const UNSET: Fr = MontFp!("123456789123456789123456789123456789");
    let mut values = vec![UNSET; steps.step().program.template().variables as usize];
    assign(&mut values);
    let set =
        (0..).zip(values).filter(|(variable, value)| *value != UNSET && !steps.step().state_in.contains(variable));
    set.map(|(variable, value)| (in_step(steps, slice, step, variable), value)).collect()
}

/// Applies a payment to the `actual` accounts, and gives its slot. The actual sender signs for the `signed` accounts.
fn applied(state: &mut State<Fr>, amount: u64, [from, to]: [u32; 2], actual: [u32; 2]) -> Slot<Fr> {
    let [sender, receiver] = actual.map(|account| state.accounts()[account as usize]);
    let message =
        Payment { from, to, amount, nonce: sender.funds.nonce, ..Payment::<Fr>::default() }.message(CHAIN_ID_DEFAULT);
    let signature = Signature::new(test_secret::<Fr>(actual[0]), sender.key, message);
    let mut leg = |index: u32, account, apply: fn(&mut Funds, u64)| {
        change(state, account, |funds| apply(funds, amount));
        Leg { index: index.into(), siblings: tree::path(account).map(|place| state.tree.node(place)) }
    };
    Slot {
        sender: leg(from, actual[0], Funds::debit),
        receiver: leg(to, actual[1], Funds::credit),
        before: state.checkpoint(),
        real: Fr::ONE,
        amount: amount.into(),
        nonce: sender.funds.nonce.into(),
        sender_key: sender.key,
        balance_left: Fr::from(sender.funds.balance) - Fr::from(amount),
        receiver_key_hash: crate::field::hash(receiver.key[0], receiver.key[1]),
        receiver_word: state.funds(actual[1]).unwrap().word(),
        signature,
        challenge: challenge(signature.r8, sender.key, message).into_bigint(),
    }
}

pub fn change(state: &mut State<Fr>, account: u32, apply: impl FnOnce(&mut Funds)) {
    let mut leaf = state.tree.leaf(account);
    apply(&mut leaf.funds[0]);
    state.set_leaves(&[(account, leaf)]);
}

/// What one unit of time adds to a tag.
pub fn tick() -> Fr {
    shifted(1, crate::clock::TIME_SHIFT)
}
