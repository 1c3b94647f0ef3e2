//! Works out which wires two witnesses must agree on, from the gates and the copies alone.
//!
//! [`Reader::deduce`] is a proof, unless the prover can find a collision of the hash. It has these rules:
//! - A row that is linear in its one unknown fixes that.
//! - A hash's result fixes its inputs.
//! - Rows that are linear in their unknowns fix whatever linear algebra gives.
//! - A sum of digits is cut where its parts cannot overlap, and a few bits are tried in every way.

use ark_ff::{AdditiveGroup, Field};
use rustc_hash::FxHashMap;
use tutti_circuit::{Builder, Gate, fifth_power};

use super::linear::{Form, add_to, minus_inverse, parts, unmoved};
use crate::cut::tests::system::{Row, System, Wire};
use crate::parts::{Fr, hash, range};

/// So many bits of one sum are tried in every way.
const BITS_TRIED_MAX: usize = 8;
/// The span of a digit from −3 to 3.
pub const SIGNED_DIGIT: u8 = 6;

pub struct Reader<'a> {
    /// All but those that only check a bit or a digit in base 5. In these, such a digit's wire stands for its value.
    rows: Vec<(Gate<Fr>, Row<'a>)>,
    witness: Vec<Fr>,
    /// The rows that each wire is in.
    uses: Vec<Vec<usize>>,
    /// For each digit, how far apart its least value and its greatest are.
    pub spans: FxHashMap<Wire, u8>,
    /// For each hash's result, its left input and its permutation's inputs.
    pub hashes: FxHashMap<Wire, Vec<Wire>>,
}

impl<'a> Reader<'a> {
    pub fn new(system: &System<'a>, witness: Vec<Fr>) -> Self {
        let roots = five_roots();
        let (mut spans, mut rows) = (FxHashMap::default(), Vec::new());
        for row @ &Row { gate, wires: [a, b, _], .. } in &system.rows {
            // A polynomial has no more roots than its degree.
            let has = |roots: &[Fr]| roots.iter().all(|&t| gate.evaluate([t, t, Fr::ZERO]) == Fr::ZERO);
            match (a == b && gate.qc == Fr::ZERO && gate.qm != Fr::ZERO, gate.is_plain()) {
                (true, true) if has(&[Fr::ZERO, Fr::ONE]) => drop(spans.insert(a, 1)),
                (true, false) if has(&roots) => drop(spans.insert(a, 4)),
                _ => rows.push((*gate, *row)),
            }
        }
        for (gate, Row { wires, .. }) in &mut rows {
            for (wire, linear, fifth) in
                [(wires[0], &mut gate.qa, &mut gate.qa5), (wires[1], &mut gate.qb, &mut gate.qb5)]
            {
                if spans.get(&wire) == Some(&4) {
                    let terms = roots.map(|t| *linear * t + *fifth * fifth_power(t));
                    (*linear, *fifth) = (terms[1] - terms[0], Fr::ZERO);
                    assert!(gate.qm == Fr::ZERO && terms.windows(2).all(|terms| terms[1] - terms[0] == *linear));
                }
            }
        }
        let mut uses = vec![Vec::new(); witness.len()];
        for (index, (_, row)) in rows.iter().enumerate() {
            row.wires.iter().for_each(|&wire| uses[wire].push(index));
        }
        let mut reader = Reader { hashes: hashes(&system.rows), rows, witness, uses, spans };
        reader.spans.extend(reader.signed_digits().into_iter().map(|digit| (digit, SIGNED_DIGIT)));
        reader
    }

    /// The wires that the rows fix by themselves: the constants.
    pub fn constants(&self) -> Vec<bool> {
        let mut known = vec![false; self.witness.len()];
        let first = self.rows.iter().filter_map(|(gate, row)| self.only_unknown(gate, row, &known)).collect();
        self.follow(&mut known, first);
        known
    }

    /// Marks the `given` wires, and all that follows by the first two rules.
    pub fn follow(&self, known: &mut [bool], mut given: Vec<Wire>) {
        while let Some(wire) = given.pop() {
            if !std::mem::replace(&mut known[wire], true) {
                given.extend(self.hashes.get(&wire).into_iter().flatten());
                let rows = self.uses[wire].iter().map(|&index| &self.rows[index]);
                given.extend(rows.filter_map(|(gate, row)| self.only_unknown(gate, row, known)));
            }
        }
    }

    /// The same, by all the rules.
    pub fn deduce(&self, known: &mut [bool], mut given: Vec<Wire>) {
        while !given.is_empty() {
            self.follow(known, given);
            let linear = self.rows.iter().filter(|(gate, row)| is_linear(gate, row, known));
            let mut forms = Vec::from_iter(linear.map(|(gate, row)| self.slopes(gate, row, known)));
            forms.retain(|form| !form.is_empty());
            let sums = self.sums_of_digits(&forms);
            let parts = Vec::from_iter(sums.iter().flat_map(|sum| parts(sum, |digit| self.spans[&digit])));
            given = parts.iter().filter(|part| self.has_one_way(part, &sums)).flat_map(Form::keys).copied().collect();
            forms.extend(parts);
            given.extend(unmoved(forms));
        }
    }

    /// The first row with an unknown that can move a little, while the digits stay. The rows with the label `check` are
    /// left out. This shows no more than that each wire has finitely many values.
    pub fn first_loose(&self, known: &[bool], check: &str) -> Option<Row<'a>> {
        let mut known = known.to_vec();
        self.spans.keys().for_each(|&digit| known[digit] = true);
        let rows = || self.rows.iter().filter(|(_, row)| row.label != check);
        let forms = Vec::from_iter(rows().map(|(gate, row)| self.slopes(gate, row, &known)));
        unmoved(forms.clone()).into_iter().for_each(|wire| known[wire] = true);
        rows().zip(forms).find(|(_, form)| form.keys().any(|&wire| !known[wire])).map(|((_, row), _)| *row)
    }

    fn only_unknown(&self, gate: &Gate<Fr>, row: &Row, known: &[bool]) -> Option<Wire> {
        let slopes = is_linear(gate, row, known).then(|| self.slopes(gate, row, known))?;
        slopes.keys().next().copied().filter(|_| slopes.len() == 1)
    }

    /// The row's derivative by each unknown.
    fn slopes(&self, gate: &Gate<Fr>, row: &Row, known: &[bool]) -> Form {
        let [a, b, _] = row.wires.map(|wire| self.witness[wire]);
        let slope = |linear: Fr, fifth: Fr, own: Fr, other: Fr| {
            let of_fifth = if fifth == Fr::ZERO { fifth } else { Fr::from(5) * fifth * own.square().square() };
            linear + gate.qm * other + of_fifth
        };
        let mut form = Form::new();
        for (column, &wire) in row.wires.iter().enumerate().filter(|&(_, &wire)| !known[wire]) {
            *form.entry(wire).or_default() += match column {
                0 => slope(gate.qa, gate.qa5, a, b),
                1 => slope(gate.qb, gate.qb5, b, a),
                _ => gate.qc,
            };
        }
        form.retain(|_, slope| *slope != Fr::ZERO);
        form
    }

    /// What these forms say of the digits alone. The first form that can writes each other wire as a sum of digits.
    fn sums_of_digits(&self, forms: &[Form]) -> Vec<Form> {
        let mut written = FxHashMap::from_iter(self.spans.keys().map(|&digit| (digit, Form::from([(digit, Fr::ONE)]))));
        let (mut open, mut sums) = (Vec::from_iter(forms), Vec::new());
        loop {
            let before = open.len();
            open.retain(|form| {
                let mut others = form.iter().filter(|(wire, _)| !written.contains_key(wire));
                let (other, None) = (others.next(), others.next()) else { return true };
                let (mut sum, scale) = (Form::new(), other.map_or(Fr::ONE, |(_, &slope)| minus_inverse(slope)));
                for (wire, slope) in *form {
                    written.get(wire).into_iter().for_each(|digits| add_to(&mut sum, scale * slope, digits));
                }
                match other {
                    Some((&wire, _)) => drop(written.insert(wire, sum)),
                    None => sums.extend((!sum.is_empty()).then_some(sum)),
                }
                false
            });
            if open.len() == before {
                return sums;
            }
        }
    }

    /// Whether a part has only a few bits, and flipping any of them changes it, or another sum of those bits.
    fn has_one_way(&self, part: &Form, sums: &[Form]) -> bool {
        if part.len() > BITS_TRIED_MAX || part.keys().any(|digit| self.spans[digit] != 1) {
            return false;
        }
        let within =
            Vec::from_iter(sums.iter().filter(|sum| sum.keys().all(|bit| part.contains_key(bit))).chain([part]));
        (1..1u32 << part.len()).all(|flips| {
            let flipped = || part.keys().enumerate().filter(|(k, _)| flips >> k & 1 == 1).map(|(_, bit)| bit);
            let change = |sum: &Form, bit| sum.get(bit).map(|weight| (Fr::ONE - self.witness[*bit].double()) * weight);
            within.iter().any(|sum| flipped().filter_map(|bit| change(sum, bit)).sum::<Fr>() != Fr::ZERO)
        })
    }

    /// Each `d` with the rows `q = d²`, `u = q² − 7q` and `u² = 36q`.
    fn signed_digits(&self) -> Vec<Wire> {
        let squared = |wire: Wire, linear: i8, qc: i8| {
            let rows = self.uses[wire].iter().map(|&index| &self.rows[index]);
            let is_it = |gate: &Gate<Fr>| gate.qa(gate.qa + gate.qb).qb(0) == Gate::ZERO.qm(1).qa(linear).qc(qc);
            rows.filter(|(gate, row)| row.wires[..2] == [wire; 2] && is_it(gate)).map(|(_, row)| row.wires[2]).next()
        };
        let is_digit =
            |d: Wire| squared(d, 0, -1).is_some_and(|q| squared(q, -7, -1).and_then(|u| squared(u, 0, -36)) == Some(q));
        self.rows.iter().map(|(_, row)| row.wires).filter(|&[a, b, _]| a == b && is_digit(a)).map(|[d, ..]| d).collect()
    }
}

fn is_linear(gate: &Gate<Fr>, row: &Row, known: &[bool]) -> bool {
    let [a, b, _] = row.wires.map(|wire| known[wire]);
    (a || gate.qa5 == Fr::ZERO) && (b || gate.qb5 == Fr::ZERO) && (a || b || gate.qm == Fr::ZERO)
}

/// What a range's digit holds for the values 0 to 4.
fn five_roots() -> [Fr; 5] {
    let mut builder = Builder::new();
    let number = builder.input();
    range::assert_within(&mut builder, number, 0..=4);
    let program = builder.finish();
    [0, 1, 2, 3, 4].map(|value| program.witness(&[(number, value.into())]).unwrap().values[number as usize + 1])
}

/// Finds each run of rows that is the permutation, and then adds one more wire to its result.
fn hashes(rows: &[Row]) -> FxHashMap<Wire, Vec<Wire>> {
    let mut builder = Builder::new();
    let inputs = [builder.input(), builder.input()];
    hash::gadget(&mut builder, inputs[0], inputs[1]);
    let program = builder.finish();
    // Wires A and B may have changed places.
    let is_like =
        |gate: &Gate<Fr>, its: &Gate<Fr>| [*its, its.qa(its.qb).qb(its.qa).qa5(its.qb5).qb5(its.qa5)].contains(gate);
    let rounds = &program.template().rows[2..hash::ROWS - 1];
    let gates = Vec::from_iter(rounds.iter().map(|row| &program.template().gates[row.gate as usize]));
    let found = rows.windows(gates.len() + 1).filter_map(|rows| {
        let [rounds @ .., last_round, sum] = rows else { unreachable!() };
        let is_permutation = rounds.iter().chain([last_round]).zip(&gates).all(|(row, its)| is_like(row.gate, its));
        let is_sum =
            sum.wires.contains(&last_round.newest) && sum.gate.selectors()[..3].iter().all(|q| q.square() == Fr::ONE);
        (is_permutation && is_sum).then(|| (sum.newest, [&sum.wires[..], &rounds[0].wires[..2]].concat()))
    });
    found.collect()
}
