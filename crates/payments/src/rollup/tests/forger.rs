//! A dishonest prover. It chooses any field elements that it likes, and lets the rows work out the rest.

use std::collections::{BTreeSet, HashMap};

use ark_ff::{AdditiveGroup, Field, PrimeField};
use tutti_circuit::{AtSize, Circuit, Layout, Port, Ports, SliceId, Steps, Variable};

use super::{CUT, DOMAIN, params};
use crate::circuit::LateSlices;
use crate::cut::tests::system::{System, Wire};
use crate::parts::Fr;
use crate::parts::hash::compress;
use crate::parts::signature::{Secret, Signed, base_key, keys};
use crate::rollup::slot::{Inputs, Leg};
use crate::slices::Map;
use crate::{DEPTH, Kind, Params, Role, Rollup, RollupRules, Rules};

/// What [`Outcome::broken`] calls the copy between the two products, and a copy that a forgery has untied.
pub const PRODUCTS: &str = "the products agree";
pub const TIE: &str = "the tie";
/// Where the slots' state has the signatures' chain.
pub const CHAIN: usize = 3;
pub const POINT: u64 = 5;

/// One size of the circuit, and where things are in it.
pub struct Target {
    pub circuit: Rollup,
    pub size: usize,
    pub layouts: Vec<Layout<Fr>>,
}

impl Target {
    pub fn new(size: usize) -> Self {
        Self::of(params(), size)
    }

    pub fn of(params: Params, size: usize) -> Self {
        let circuit = Rollup::new(params).unwrap();
        let at_size = AtSize::all(&circuit).swap_remove(size);
        let layouts = (0..at_size.shape().active).map(|slice| at_size.layout(slice).unwrap()).collect();
        Target { circuit, size, layouts }
    }

    pub fn map(&self) -> &Map {
        self.circuit.cut_parts().unwrap().0
    }

    pub fn late(&self) -> &LateSlices<Fr> {
        self.circuit.cut_parts().unwrap().1
    }

    pub fn slots(&self) -> usize {
        self.map().sizes[self.size].slots as usize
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

    pub fn in_head(&self, variable: Variable) -> Port {
        (0, first_variable(&self.late().head.0, 0) + variable)
    }

    /// A slot's ports in its collector: `real`, the record, the timing, whether it is listed, the key, and the tuples.
    pub fn in_collector(&self, slot: usize) -> Vec<Port> {
        let (slice, values) = (self.map().collector_of(slot as u64), self.map().collected_values());
        let all = self.ports(slice).shared.iter().flatten().map(|&variable| (slice, variable));
        all.skip((slot - self.map().slots(slice).start as usize) * values).take(values).collect()
    }

    /// The product of all reads, and that of all writes.
    pub fn products(&self) -> [Port; 2] {
        let last = self.map().tree_slices().end - 1;
        [2, 3].map(|k| (last, self.ports(last).leaving[k]))
    }

    /// The two ends of every link.
    pub fn links(&self) -> impl Iterator<Item = [Port; 2]> {
        let port = |(slice, cell)| (slice, self.layouts[slice as usize].template.variable(cell));
        let links = (0..).zip(&self.layouts).flat_map(|(slice, layout)| layout.links.iter().map(move |it| (slice, it)));
        links.map(move |(slice, link)| [(slice, link.cell), link.successor].map(port))
    }

    /// [`Outcome::broken`], for any witnesses.
    pub fn broken(&self, witnesses: &[Vec<Fr>], untied: &[Port]) -> Vec<String> {
        let mut broken = BTreeSet::new();
        for ((slice, Layout { template, .. }), values) in (0..).zip(&self.layouts).zip(witnesses) {
            for (number, row) in (0..).zip(&template.rows).skip(if slice == 0 { 10 } else { 0 }) {
                if template.gates[row.gate as usize].evaluate(row.wires.map(|v| values[v as usize])) != Fr::ZERO {
                    let label = template.label(number);
                    broken.insert(label.split_once(": ").map_or(label, |(_step, label)| label));
                }
            }
        }
        let at = |(slice, variable): Port| witnesses[slice as usize][variable as usize];
        for ends in self.links().filter(|&[from, to]| at(from) != at(to)) {
            let is_among = |ports: &[Port]| ends.iter().any(|end| ports.contains(end));
            broken.insert(if is_among(&self.products()) {
                PRODUCTS
            } else if is_among(untied) {
                TIE
            } else {
                "another copy"
            });
        }
        broken.into_iter().map(String::from).collect()
    }

    pub fn slices(&self, role: Role) -> impl Iterator<Item = SliceId> {
        (0..self.layouts.len() as SliceId).filter(move |&slice| self.map().role(slice) == role)
    }
}

pub fn first_variable(steps: &Steps<Fr>, step: u32) -> Variable {
    steps.variables() - (steps.count() - step) * steps.step().program.template().variables
}

pub fn two_to(exponent: u64) -> Fr {
    Fr::from(2).pow([exponent])
}

pub fn secret(account: u32) -> Secret {
    Secret::from(1000 + account)
}

pub fn key(account: u32) -> Fr {
    keys(&[secret(account)])[0]
}

/// The accounts below the cut's entries, as field elements that nothing limits.
#[derive(Clone)]
pub struct Accounts {
    pub keys: Vec<Fr>,
    /// One for each leaf.
    pub words: Vec<Fr>,
}

impl Accounts {
    pub fn node(&self, height: usize, index: usize) -> Fr {
        if index << height >= self.keys.len() {
            RollupRules::empty(height)
        } else if height == 1 {
            compress(self.key_hash(index), self.words[index])
        } else {
            compress(self.node(height - 1, 2 * index), self.node(height - 1, 2 * index + 1))
        }
    }

    pub fn root(&self) -> Fr {
        self.node(DEPTH, 0)
    }

    fn key_hash(&self, leaf: usize) -> Fr {
        compress(self.keys[2 * leaf], self.keys[2 * leaf + 1])
    }

    /// An account's nonce and balance, if its leaf's word has only honest ones.
    pub fn funds(&self, account: u32) -> [Fr; 2] {
        let limbs = self.words[account as usize / 2].into_bigint().0;
        let [low, high] = [0, 1].map(|k| u128::from(limbs[account as usize % 2 * 2 + k]));
        let word = low | high << 64;
        [Fr::from(word as u32), Fr::from(word >> 32)]
    }

    pub fn add(&mut self, account: u32, to_word: Fr) {
        self.words[account as usize / 2] += to_word * two_to(128 * u64::from(account % 2));
    }
}

/// An operation whose numbers nothing limits.
#[derive(Clone, Copy)]
pub struct Draft {
    pub kinds: [Fr; 5],
    pub from: u32,
    pub to: u32,
    pub amount: Fr,
    pub fee: Fr,
    /// A sign-up's.
    pub key: Fr,
    pub signer: Secret,
    pub domain: u128,
}

impl Draft {
    pub fn new(kind: Kind, from: u32, to: u32, amount: impl Into<Fr>) -> Self {
        let kinds = Kind::ALL.map(|each| Fr::from(each == kind));
        Draft {
            kinds,
            from,
            to,
            amount: amount.into(),
            fee: Fr::ZERO,
            key: key(from),
            signer: secret(from),
            domain: DOMAIN,
        }
    }
}

#[derive(Clone)]
pub struct Slot {
    pub(super) inputs: Inputs<Fr>,
    signer: Secret,
    domain: u128,
}

/// All that a prover chooses. Left alone, it is honest.
#[derive(Clone)]
pub struct Forgery<'a> {
    target: &'a Target,
    pub old: Accounts,
    /// As the operations so far leave them.
    pub new: Accounts,
    pub slots: Vec<Slot>,
    /// By entry.
    pub last_times: Vec<Fr>,
    untied: Vec<(Port, Fr)>,
}

pub struct Outcome {
    /// The label of each gate that does not hold, and [`PRODUCTS`] or [`TIE`] for each such copy.
    pub broken: Vec<String>,
    pub public_inputs: Vec<Fr>,
    /// By slice.
    pub witnesses: Vec<Vec<Fr>>,
}

impl<'a> Forgery<'a> {
    pub fn new(target: &'a Target, accounts: Accounts) -> Self {
        let slots = vec![Slot { inputs: Inputs::padding(), signer: Secret::ONE, domain: DOMAIN }; target.slots()];
        let last_times = vec![Fr::ZERO; CUT.entries()];
        Forgery { target, old: accounts.clone(), new: accounts, slots, last_times, untied: Vec::new() }
    }

    /// Applies an operation as the rows would, if the slots are filled in order.
    pub fn apply(self, slot: usize, draft: Draft) -> Self {
        let real = self.slots[..slot].iter().flat_map(|slot| slot.inputs.kinds).sum::<Fr>();
        self.apply_after(slot, real.double(), draft)
    }

    /// The same, after any `time`.
    pub fn apply_after(mut self, slot: usize, time: Fr, draft: Draft) -> Self {
        let Draft {
            kinds: kinds @ [pays, withdraws, _, deposits, signs_up],
            from,
            to,
            amount,
            fee,
            signer,
            domain,
            ..
        } = draft;
        let enters = deposits + signs_up;
        let ([nonce, balance], [other_nonce, other_balance]) = (self.new.funds(from), self.new.funds(from ^ 1));
        let taken = amount * (Fr::ONE - enters) + fee * Fr::from(10);
        if signs_up == Fr::ONE {
            self.new.keys[from as usize] = draft.key;
        }
        let debit = self.access(from, pays + withdraws - taken * two_to(32), time + Fr::ONE);
        let credit = self.access(to, amount * (pays + enters) * two_to(32), time + Fr::from(2));
        let is_last_nonce = Fr::from(nonce == Fr::from(u32::MAX));
        let inputs = Inputs {
            kinds,
            amount,
            fee,
            nonce: nonce - is_last_nonce,
            is_last_nonce,
            left: balance - taken,
            key: self.new.keys[from as usize],
            other_key: self.new.keys[from as usize ^ 1],
            other_word: other_nonce + other_balance * two_to(32),
            r8: Fr::ZERO,
            receiver_key_hash: self.new.key_hash(to as usize / 2),
            receiver_word: self.new.words[to as usize / 2],
            legs: [debit, credit],
        };
        self.slots[slot] = Slot { inputs, signer, domain };
        self
    }

    fn access(&mut self, account: u32, to_word: Fr, now: Fr) -> Leg<Fr> {
        self.new.add(account, to_word);
        let (height, index) = (usize::from(CUT.height), account as usize);
        Leg {
            bits: (0..height).map(|bit| Fr::from(index >> bit & 1 == 1)).collect(),
            entry: Fr::from(account >> height),
            siblings: (1..height).map(|level| self.new.node(level, index >> level ^ 1)).collect(),
            gap: now - std::mem::replace(&mut self.last_times[index >> height], now) - Fr::ONE,
        }
    }

    /// Changes what was chosen for a slot. Its signature follows.
    pub(super) fn with(mut self, slot: usize, change: impl FnOnce(&mut Inputs<Fr>)) -> Self {
        change(&mut self.slots[slot].inputs);
        self
    }

    /// Gives a port this value, whatever the ports that it is tied to have.
    pub fn untie(mut self, port: Port, value: impl Into<Fr>) -> Self {
        self.untied.push((port, value.into()));
        self
    }

    pub fn prove(&self) -> Outcome {
        let (target, products) = (self.target, self.target.products());
        let untied = Vec::from_iter(self.untied.iter().map(|&(port, _)| port));
        let system = System::new(&target.layouts, &[&untied[..], &products].concat());
        let chosen = [(1, Fr::ZERO), (4, POINT.into()), (7, DOMAIN.into())].map(|(k, value)| (target.public(k), value));
        let wires = chosen.iter().chain(&self.untied).map(|&(port, value)| (system.wire(port), value)).collect();
        let mut run = Run { forgery: self, system: &system, wires, witnesses: vec![Vec::new(); target.layouts.len()] };
        let signed = Vec::from_iter(self.slots.iter().map(Slot::signed));
        // The first pass finds the constants, the second the roots, and the third the challenge.
        for _ in 0..3 {
            run.head();
            run.slots(&signed);
            target.slices(Role::Collector).for_each(|slice| run.steps(slice, &target.late().collector, |_, _| {}));
            run.tree();
        }
        run.plain(&signed);
        let public_inputs = Vec::from_iter((0..10).map(|k| run.wires[&system.wire(target.public(k))]));
        let mut witnesses = run.witnesses;
        witnesses[0][1..=10].copy_from_slice(&public_inputs);
        Outcome { broken: target.broken(&witnesses, &untied), public_inputs, witnesses }
    }
}

impl Slot {
    /// What the rows make of the inputs, written again from docs/internals/rollup-circuit.md.
    pub fn record(&self) -> Fr {
        let Inputs { kinds, amount, fee, legs, .. } = &self.inputs;
        let [from, to] =
            legs.each_ref().map(|leg| leg.bits.iter().rev().fold(leg.entry, |high, bit| high.double() + bit));
        let kind: Fr = (1u32..).zip(kinds).map(|(number, bit)| Fr::from(number) * bit).sum();
        from + to * two_to(24) + *amount * two_to(48) + *fee * two_to(106) + kind * two_to(124)
    }

    fn signed(&self) -> Signed {
        let Inputs { kinds: [pays, withdraws, ..], nonce, is_last_nonce, key, .. } = self.inputs;
        let is_signed = pays + withdraws;
        let message =
            |domain| self.record() + is_signed * (nonce + is_last_nonce) * two_to(127) + Fr::from(domain) * two_to(159);
        if is_signed == Fr::ZERO {
            return Signed { key: base_key(), ..Signed::by_one(message(self.domain)) };
        }
        Signed { key, ..Signed::new(self.signer, message(self.domain)) }
    }
}

/// Solves the slices in turn. Each takes its ports' values from `wires`, and leaves its results there.
struct Run<'a> {
    forgery: &'a Forgery<'a>,
    system: &'a System<'a>,
    wires: HashMap<Wire, Fr>,
    witnesses: Vec<Vec<Fr>>,
}

impl Run<'_> {
    fn head(&mut self) {
        let (old, (steps, head)) = (&self.forgery.old, &self.forgery.target.late().head);
        self.steps(0, steps, |_, values| {
            for (number, &node) in head.nodes.iter().enumerate().skip(1) {
                let depth = number.ilog2() as usize;
                values[node as usize] = old.node(CUT.top_height() - depth, number - (1 << depth));
            }
            for (height, &[sibling, parent]) in (CUT.top_height()..).zip(&head.path) {
                (values[sibling as usize], values[parent as usize]) = (old.node(height, 1), old.node(height + 1, 0));
            }
        });
        let results = [
            &head.roots[..],
            &head.first_clock,
            &head.products.carried(),
            &head.evaluation,
            &head.tally,
            &[head.first_number],
        ];
        results.concat().into_iter().for_each(|variable| self.publish(self.forgery.target.in_head(variable)));
    }

    fn slots(&mut self, signed: &[Signed]) {
        let (Forgery { target, slots, .. }, (steps, inputs)) = (self.forgery, &self.forgery.target.circuit.slots);
        for slice in target.slices(Role::Slots) {
            self.steps(slice, steps, |step, values| {
                for (slot, variables) in (target.map().slots(slice).start as usize + 2 * step..).zip(&inputs.slots) {
                    let chosen = Inputs { r8: signed[slot].signature.r8[0], ..slots[slot].inputs.clone() };
                    variables.with(&chosen).for_each(|(variable, value)| values[variable as usize] = value);
                }
            });
            target.ports(slice).shared.iter().flatten().for_each(|&variable| self.publish((slice, variable)));
        }
    }

    fn tree(&mut self) {
        let (Forgery { target, old, new, last_times, .. }, (steps, inputs)) =
            (self.forgery, &self.forgery.target.late().tree);
        for slice in target.slices(Role::Tree) {
            self.steps(slice, steps, |step, values| {
                let branch = target.map().branches(slice).start + step;
                for (number, &node) in inputs.nodes.iter().enumerate().skip(1) {
                    let (depth, top) = (number.ilog2() as usize, usize::from(CUT.height + CUT.branch_log2));
                    values[node as usize] = old.node(top - depth, (branch << depth) + number - (1 << depth));
                }
                for (entry, inputs) in (branch << CUT.branch_log2..).zip(&inputs.entries) {
                    inputs.time.assign(values, last_times.get(entry).copied().unwrap_or_default().into_bigint());
                    values[inputs.change as usize] =
                        new.node(CUT.height.into(), entry) - old.node(CUT.height.into(), entry);
                }
            });
            target.ports(slice).shared.iter().flatten().for_each(|&variable| self.publish((slice, variable)));
        }
    }

    fn plain(&mut self, signed: &[Signed]) {
        let target = self.forgery.target;
        for slice in target.slices(Role::Signatures) {
            let slots = target.map().slots(slice);
            let hashes = target.map().slice_of(slots.start);
            let earlier = &signed[target.map().slots(hashes).start as usize..slots.start as usize];
            let chain = self.wires[&self.system.wire(target.entering(hashes, CHAIN))];
            let chain = earlier.iter().map(Signed::challenge).fold(chain, compress);
            let group = target.circuit.signatures.as_ref().unwrap();
            self.witnesses[slice as usize] =
                group.witness(chain, &signed[slots.start as usize..slots.end as usize]).0.values;
        }
    }

    fn steps(&mut self, slice: SliceId, steps: &Steps<Fr>, choose: impl Fn(usize, &mut [Fr])) {
        let (step, ports, mut witness) = (steps.step(), self.forgery.target.ports(slice), steps.blank(&[]));
        let at =
            |&variable: &Variable| self.wires.get(&self.system.wire((slice, variable))).copied().unwrap_or_default();
        let mut carried = Vec::from_iter(ports.entering.iter().map(at));
        for (index, values) in steps.values_mut(&mut witness).enumerate() {
            let shared = step.shared.iter().zip(ports.shared[index].iter().map(at));
            shared
                .chain(step.state_in.iter().zip(carried))
                .for_each(|(&variable, value)| values[variable as usize] = value);
            choose(index, values);
            let _judged_later = step.program.solve(values);
            carried = step.state_out.iter().map(|&variable| values[variable as usize]).collect();
        }
        self.witnesses[slice as usize] = witness.values;
        ports.leaving.iter().for_each(|&variable| self.publish((slice, variable)));
    }

    fn publish(&mut self, port @ (slice, variable): Port) {
        self.wires.insert(self.system.wire(port), self.witnesses[slice as usize][variable as usize]);
    }
}
