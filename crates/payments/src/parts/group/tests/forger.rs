//! A prover that lies about signatures. It shares no code with the honest one's running sums, and never uses the
//! victim's secret.

use std::collections::HashMap;
use std::sync::Arc;

use ark_ec::twisted_edwards::{Affine, Projective};
use ark_ec::{AdditiveGroup, AffineRepr, CurveConfig, CurveGroup};
use ark_ed_on_bls12_381::JubjubConfig;
use ark_ff::{Field, PrimeField};
use tutti_circuit::{Gate, Layout, Port, Row, RowSolver, SliceId, Template, Variable};

use super::super::rows::{POSITIONS, Sum, Z_DIGITS};
use super::super::{PLACE, POSITION, place_start, position_start};
use crate::Role;
use crate::cut::tests::system::System;
use crate::parts::multipliers::{LIMB_DIGITS, LIMBS, SHARED, digits, halves, signed};
use crate::parts::signature::Secret;
use crate::parts::subgroup::{BASE, point_with_x};
use crate::parts::{Fr, table};
use crate::rollup::tests::forger::{CHAIN, Draft, Forgery, Target, secret};
use crate::rollup::tests::rules::{THIEF, start};

pub type Point = Projective<JubjubConfig>;

/// A batch of one operation and padding, in which all but the signatures is honest.
#[derive(Clone)]
pub struct Batch<'a> {
    pub target: &'a Target,
    pub slot: u64,
    witnesses: Vec<Vec<Fr>>,
    /// Each linked port's successor.
    links: Arc<HashMap<Port, Port>>,
    /// The operation's `R8`.
    r8: Known,
    lies: Vec<(Variable, Fr)>,
}

impl<'a> Batch<'a> {
    pub fn new(target: &'a Target, slot: u64, draft: Draft) -> Self {
        Self::of(target, slot, Forgery::new(target, start()).apply(slot as usize, draft))
    }

    pub fn of(target: &'a Target, slot: u64, forgery: Forgery) -> Self {
        assert_eq!(target.circuit.slots.0.count(), 1, "a hash slice is one pair");
        let links = Arc::new(target.links().map(<(_, _)>::from).collect());
        let witnesses = forgery.prove().witnesses;
        Batch { target, slot, witnesses, links, r8: Known::of(1), lies: Vec::new() }.with_r8(Known::of(42))
    }

    pub fn with_r8(&self, r8: Known) -> Self {
        Batch { r8, ..self.clone() }.lie([(self.shared()[1], r8.point.into_affine().x)])
    }

    /// Gives these variables of the operation's pair these values, whatever its rows and hints say.
    pub fn lie(&self, lies: impl IntoIterator<Item = (Variable, Fr)>) -> Self {
        let (mut batch, program) = (self.clone(), &self.target.circuit.slots.0.step().program);
        batch.lies.extend(lies);
        let own = self.hash_slice();
        for slice in self.target.slices(Role::Slots).filter(|&slice| slice >= own) {
            let liar = Liar { gates: program.written_gates(), lies: if slice == own { &batch.lies } else { &[] } };
            let _ = program.solve_with(&mut batch.witnesses[slice as usize][self.step_start()..], Some(&liar));
            let leaving = (slice, self.target.ports(slice).leaving[CHAIN]);
            let cycle = std::iter::successors(Some(self.links[&leaving]), |port| Some(self.links[port]));
            for (slice, variable) in cycle.take_while(|&port| port != leaving) {
                batch.witnesses[slice as usize][variable as usize] = batch.at(leaving);
            }
        }
        batch
    }

    pub fn hash_slice(&self) -> SliceId {
        self.target.map().slice_of(self.slot)
    }

    /// The operation's plain slice, and its place there.
    pub fn place(&self) -> (SliceId, usize) {
        let slice = self.target.map().plain_slice_of(self.slot).unwrap();
        (slice, (self.slot - self.target.map().slots(slice).start) as usize)
    }

    /// The variables that the operation's slot shares with its place.
    pub fn shared(&self) -> &[Variable] {
        let shared = &self.target.circuit.slots.0.step().shared;
        &shared[self.slot as usize % 2 * shared.len() / 2..][..SHARED]
    }

    /// The results of a pair's rows with this label.
    pub fn results(&self, label: &str) -> Vec<Variable> {
        results(self.target.circuit.slots.0.step().program.template(), label)
    }

    /// The value of a variable of the operation's pair.
    pub fn value(&self, variable: Variable) -> Fr {
        self.witnesses[self.hash_slice() as usize][self.step_start() + variable as usize]
    }

    /// The rules that the batch breaks, if its plain slices are filled in as well as they can be.
    pub fn broken(&self) -> Vec<String> {
        self.broken_with(self.plan(), &[])
    }

    /// The same with this plan for the operation's plain slice. A copy of an `untied` port has a name of its own.
    pub fn broken_with(&self, plan: Plan, untied: &[Port]) -> Vec<String> {
        let mut witnesses = self.witnesses.clone();
        for slice in self.target.slices(Role::Signatures) {
            let plan = if slice == self.place().0 { plan.clone() } else { self.plan_of(slice) };
            witnesses[slice as usize] = plan.witness(&self.target.layouts[slice as usize].template);
        }
        self.target.broken(&witnesses, untied)
    }

    /// The operation's plain slice, as the copies demand it.
    pub fn plan(&self) -> Plan {
        self.plan_of(self.place().0)
    }

    fn plan_of(&self, slice: SliceId) -> Plan {
        let known = [Known::of(1), Known::of(secret(THIEF)), self.r8];
        let mut plan = Plan { terms: vec![Term::new(known[0], &[0; POSITIONS])], ..Plan::default() };
        for (place, ports) in self.target.ports(slice).shared.iter().enumerate() {
            let is_fed = place < self.target.map().slots(slice).count();
            let value = |&port: &Variable| self.at(self.links[&(slice, port)]);
            let [key, r8] = [0, 1].map(|k| {
                let x = if is_fed { value(&ports[k]) } else { BASE.x };
                let others = || Known::unknown(point_with_x(x).map_or(Point::ZERO, point));
                known.into_iter().find(|known| known.point.into_affine().x == x).unwrap_or_else(others)
            });
            let all_digits = |ports: &[Variable], count| {
                let of = |port| digits(if is_fed { signed(value(port)).try_into().unwrap() } else { 0 }, 7, count);
                Vec::from_iter(ports.iter().flat_map(of))
            };
            let (z, w) = ports[2..].split_at(LIMBS);
            plan.eighths.extend([r8.eighth(), key.eighth()].map(|known| known.point));
            plan.terms.push(Term::new(r8.eighth(), &all_digits(z, LIMB_DIGITS)));
            plan.terms.push(Term::new(key, &all_digits(w, Z_DIGITS)));
        }
        plan.balanced()
    }

    fn step_start(&self) -> usize {
        let steps = &self.target.circuit.slots.0;
        (steps.variables() - steps.step().program.template().variables) as usize
    }

    fn at(&self, (slice, variable): Port) -> Fr {
        self.witnesses[slice as usize][variable as usize]
    }
}

/// Solves rows as they are written, but puts its lies in place before each.
struct Liar<'a> {
    gates: &'a [Gate<Fr>],
    lies: &'a [(Variable, Fr)],
}

impl RowSolver<Fr> for Liar<'_> {
    fn solve_c(&self, rows: &[Row], values: &mut [Fr], _: usize) {
        let lie = |values: &mut [Fr]| self.lies.iter().for_each(|&(variable, lie)| values[variable as usize] = lie);
        lie(values);
        for &Row { gate, wires: [a, b, c] } in rows {
            values[c as usize] = self.gates[gate as usize].evaluate([values[a as usize], values[b as usize], Fr::ZERO]);
            lie(values);
        }
    }
}

/// A point, and the multiple of `B8` that the forger knows to be in it. The rest is a multiple of the victim's key.
#[derive(Clone, Copy, Default)]
pub struct Known {
    pub point: Point,
    pub log: Secret,
}

impl Known {
    pub fn of(log: impl Into<Secret>) -> Self {
        let log = log.into();
        Known { point: BASE * log, log }
    }

    pub fn unknown(point: Point) -> Self {
        Known { point, log: Secret::ZERO }
    }

    pub fn times(self, factor: Secret) -> Self {
        Known { point: self.point * factor, log: self.log * factor }
    }

    pub fn eighth(self) -> Self {
        self.times(JubjubConfig::COFACTOR_INV)
    }
}

/// A table and some digits, and what each digit truly adds to the sum.
#[derive(Clone)]
pub struct Term {
    pub table: [Fr; 3],
    pub digits: Vec<Fr>,
    pub moves: Vec<Known>,
}

impl Term {
    pub fn new(known: Known, digits: &[i128]) -> Self {
        let multiples = [-3, -2, -1, 0, 1, 2, 3].map(|digit: i8| {
            // A negative factor would be reduced, which suits only a point of the subgroup.
            let Known { point, log } = known.times(digit.abs().into());
            if digit < 0 { Known { point: -point, log: -log } } else { Known { point, log } }
        });
        Term {
            table: table_of(known.point),
            digits: digits.iter().map(|&digit| digit.into()).collect(),
            moves: digits.iter().map(|&digit| multiples[(digit + 3) as usize]).collect(),
        }
    }

    pub fn small_digits(&self) -> Vec<i128> {
        self.digits.iter().map(|&digit| signed(digit).try_into().unwrap()).collect()
    }
}

/// All that the forger chooses in a plain slice.
#[derive(Clone, Default)]
pub struct Plan {
    /// That of `B8`, and then for each place that of `R8` and that of the key.
    pub terms: Vec<Term>,
    /// One for each term but the first.
    pub eighths: Vec<Point>,
    /// Values that overrule all else.
    pub lies: Vec<(Variable, Fr)>,
    /// The label of rows that give no value, unless no other row does.
    pub ignored: &'static str,
}

impl Plan {
    /// The same, with the `s` that cancels all that the forger knows.
    pub fn balanced(mut self) -> Self {
        let log = |term: &Term| term.moves.iter().rfold(Secret::ZERO, |high, it| high * Secret::from(7) + it.log);
        let s = halves(&signed(-self.terms[1..].iter().map(log).sum::<Secret>())).0;
        self.terms[0] = Term::new(Known::of(1), &Vec::from_iter(s.into_iter().flat_map(|it| digits(it, 7, Z_DIGITS))));
        self
    }

    /// What must be added at a position for the last sum to be zero.
    pub fn missing_at(&self, j: usize) -> Point {
        -self.sums()[self.terms.len() - 1][0] * Secret::from(7).pow([j as u64]).inverse().unwrap()
    }

    /// The running sum after each digit of each term.
    pub fn sums(&self) -> Vec<Vec<Point>> {
        let mut sums = Vec::from_iter(self.terms.iter().map(|term| vec![Point::ZERO; term.moves.len()]));
        let mut sum = Point::ZERO;
        for j in (0..POSITIONS).rev() {
            sum = sum.double().double().double() - sum;
            for (term, sums) in self.terms.iter().zip(&mut sums).filter(|(term, _)| j < term.moves.len()) {
                sum += term.moves[j].point;
                sums[j] = sum;
            }
        }
        sums
    }

    /// Gives the sum after a term's digit this `r` and `y`.
    pub fn lie_about_sum(&mut self, term: usize, j: usize, values: [Fr; 2]) {
        let sum = variables(term, j).1;
        self.lies.extend([sum.quartic.r, sum.y].into_iter().zip(values));
    }

    fn witness(&self, template: &Arc<Template<Fr>>) -> Vec<Fr> {
        let mut chosen = Vec::new();
        for (index, (term, sums)) in self.terms.iter().zip(self.sums()).enumerate() {
            for (j, &point) in sums.iter().enumerate() {
                let (digit, sum) = variables(index, j);
                chosen.extend([sum.quartic.r, sum.y].into_iter().zip(r_and_y(point)).chain([(digit, term.digits[j])]));
            }
            let Some(index) = index.checked_sub(1) else { continue };
            let (start, eighth) = (place_start(index as u32 / 2), self.eighths[index].into_affine());
            let inputs = PLACE.1.terms[index % 2].table.into_iter().chain(PLACE.1.eighths[index % 2]);
            chosen.extend(inputs.map(|input| start + input).zip(term.table.into_iter().chain([eighth.x, eighth.y])));
        }
        let layouts = [Layout { template: template.clone(), links: Vec::new() }];
        let system = System::new(&layouts, &[]);
        let mut known = system.nothing_known();
        chosen.iter().chain(&self.lies).for_each(|&(variable, value)| known[variable as usize] = Some(value));
        let mut heeded = system.clone();
        heeded.rows.retain(|row| row.label != self.ignored);
        heeded.propagate(&mut known);
        system.propagate(&mut known);
        known.into_iter().map(Option::unwrap_or_default).collect()
    }
}

/// A term's digit, and the sum after it.
fn variables(term: usize, j: usize) -> (Variable, Sum) {
    let Some(index) = term.checked_sub(1) else {
        return (position_start(j) + POSITION.1.digit, POSITION.1.after.shifted(position_start(j)));
    };
    let (start, rows) = (place_start(index as u32 / 2), &PLACE.1.terms[index % 2]);
    (start + rows.digits[j], rows.sums[j].shifted(start))
}

/// The newest variable of each row with this label, in order.
pub fn results(template: &Template<Fr>, label: &str) -> Vec<Variable> {
    let rows = (0..).zip(&template.rows).filter(|&(row, _)| template.label(row) == label);
    rows.map(|(_, row)| row.wires.into_iter().max().unwrap()).collect()
}

pub fn point([x, y]: [Fr; 2]) -> Point {
    Affine::new_unchecked(x, y).into_group()
}

pub fn r_and_y(point: Point) -> [Fr; 2] {
    [point.x / point.y, point.y / point.z]
}

pub fn table_of(point: Point) -> [Fr; 3] {
    let Affine { x, y } = point.into_affine();
    table::fit(&table::multiples(&[[x, y]]))[0]
}

/// The root of `x³ + a·x² + b·x + c`, if it has exactly one. That is then a root of `x^P − x` too.
pub fn root_of_cubic([a, b, c]: [Fr; 3]) -> Option<Fr> {
    let product = |u: [Fr; 3], v: [Fr; 3]| {
        let mut w = [Fr::ZERO; 5];
        (0..9).for_each(|k| w[k / 3 + k % 3] += u[k / 3] * v[k % 3]);
        for k in [4, 3] {
            (w[k - 1], w[k - 2], w[k - 3]) = (w[k - 1] - a * w[k], w[k - 2] - b * w[k], w[k - 3] - c * w[k]);
        }
        [w[0], w[1], w[2]]
    };
    let [one, x] = [[1, 0, 0], [0, 1, 0]].map(|polynomial| polynomial.map(Fr::from));
    let bits = ark_ff::BitIteratorBE::new(Fr::MODULUS);
    let power = bits.fold(one, |power, bit| product(product(power, power), if bit { x } else { one }));
    let inverse = power[2].inverse()?;
    let [g0, g1] = [power[0] * inverse, (power[1] - Fr::ONE) * inverse];
    let x = ((a - g1) * g0 - c) * (b - g0 - (a - g1) * g1).inverse()?;
    (((x + a) * x + b) * x + c == Fr::ZERO).then_some(x)
}
